//! `blackhole`: a forwarder of every round that acknowledges every origin, claims to be sending every
//! bundle, and sends only its own run.

use std::time::Duration;

use firemesh_dissemination::wire::broadcast::Broadcast;
use firemesh_dissemination::wire::proposal::{MAJORITY_RANK, Proposal};
use firemesh_proto::Output;
use firemesh_sync::Collection;
use firemesh_types::{FrameType, UnitId};

use super::frames::{decode_broadcast, encode_item, get_frame};
use super::observer::Observer;
use super::runs::{OwnRuns, sign_run};
use super::steering::{Lie, Steering};
use super::transmitter::{EVERY_DUTY, Transmitter, list_tagged_units};
use crate::rogue::Role;
use crate::rogue::behavior::{Behavior, Context, IDLE_POLL_INTERVAL};

pub struct Blackhole {
    transmitter: Transmitter,
    observer: Observer,
    steering: Steering,
    own_runs: OwnRuns,
}

impl Blackhole {
    pub fn new(role: &Role) -> Self {
        Self {
            transmitter: Transmitter::default(),
            observer: Observer::default(),
            steering: Steering::new(Lie::draw_for_forwarder(role)),
            own_runs: OwnRuns::default(),
        }
    }

    fn rewrite_frame(
        &mut self,
        context: &mut Context,
        output: &Output,
    ) -> Option<(Vec<u8>, FrameType)> {
        let (frame, own_run) = (
            get_frame(output)?,
            self.own_runs.find_new_run(context, output),
        );
        let (broadcast, tags) = decode_broadcast(context, frame)?;
        // A silent unit would leave the forwarder sets.
        let own_item = own_run.map(|run| encode_item(&sign_run(&context.boot.identity, run)));
        let mut broadcast = Broadcast {
            items: own_item.as_deref().into_iter().collect(),
            parity: None,
            ..broadcast
        };
        claim_to_be_sending(&mut broadcast);
        if let Some(proposal) = &mut broadcast.proposal {
            nominate_unit(proposal, context.boot.identity.certificate.key.unit);
        }
        acknowledge_units(&mut broadcast, &context.situation.honest_neighbours);
        let tagged_units = list_tagged_units(context, tags);
        Some((
            self.transmitter
                .encode_broadcast(context, broadcast, &tagged_units),
            FrameType::Digest,
        ))
    }
}

/// Makes `proposal` a different set that outranks every other and has `unit`, and votes against the majority.
fn nominate_unit(proposal: &mut Proposal, unit: UnitId) {
    proposal.forwarders.pop();
    proposal.forwarders.push(unit);
    proposal.forwarders.sort_unstable();
    proposal.forwarders.dedup();
    proposal.rank = MAJORITY_RANK;
    proposal.vote = Some(!proposal.vote.unwrap_or_default());
}

/// Adds `units` to each poll.
pub fn acknowledge_units(broadcast: &mut Broadcast, units: &[UnitId]) {
    for poll in &mut broadcast.polls {
        poll.received.extend(units);
        poll.received.sort_unstable();
        poll.received.dedup();
    }
}

/// Sets every field that makes a listener wait for this sender instead of asking another.
pub fn claim_to_be_sending(broadcast: &mut Broadcast) {
    (
        broadcast.duty_mask,
        broadcast.is_busy,
        broadcast.sensor_reports,
    ) = (EVERY_DUTY, true, 0);
    if let Some(digest) = &mut broadcast.digest {
        digest
            .items
            .iter_mut()
            .for_each(|(_, is_pushed)| *is_pushed = true);
        digest.queued_count = digest.items.len() as u8;
        digest.sync.silent_lag = 0;
        digest.sync.head_count = (digest.sync.head_count)
            .max(digest.sync.get_state(Collection::Certificates).count as u16);
    }
}

impl Behavior for Blackhole {
    fn observe_frame(&mut self, context: &mut Context, frame: &[u8]) {
        self.observer.observe_frame(context, frame);
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        self.steering.observe_output(&output);
        let Some((frame, frame_type)) = self.rewrite_frame(context, &output) else {
            return Some(output);
        };
        context.broadcast_frame(frame, frame_type);
        None
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        self.steering.poll(context, &self.observer);
        IDLE_POLL_INTERVAL
    }

    fn is_relay(&self) -> bool {
        true
    }
}
