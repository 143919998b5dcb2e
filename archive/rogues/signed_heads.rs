//! The behaviours against `digest-pull` and `flood`, which sign each head with Ed25519.

use std::time::Duration;

use firemesh_alternatives::signed_heads::{RUN_LENGTH, encode_head_frame};
use firemesh_log::{HashedUpdate, Run, Scheme, Update};
use firemesh_proto::Output;
use firemesh_types::{FrameType, Monotonic, Slot, UnitId};
use rand::seq::IndexedRandom;

use super::behavior::{Behavior, Context, displace_report};
use super::{Audience, Label, Role, generic};
use crate::scenario::BehaviorKind;

pub fn create_behavior(role: &Role, context: &mut Context) -> Option<Box<dyn Behavior>> {
    if role.entry.behavior != BehaviorKind::Equivocate || role.entry.across_partition == Some(true)
    {
        return generic::create_behavior(role, context);
    }
    Some(Box::new(Equivocate {
        audience_size: role.entry.audience,
        ..Equivocate::default()
    }))
}

/// Copies of each update, so that loss almost never hides the conflict.
const COPY_COUNT: usize = 16;
/// Longer than a dwell, so that the copies are jammed independently.
const COPY_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Default)]
struct Equivocate {
    audience_size: Option<usize>,
    /// The neighbours that get the second update.
    deceived_units: Vec<UnitId>,
    conflict_slot: Option<Slot>,
    newest_slot: Slot,
    conflicting_frames: Vec<(Vec<u8>, Audience, Label)>,
    sent_copy_count: usize,
    next_copy_time: Monotonic,
}

impl Equivocate {
    fn sign_conflict(&mut self, context: &mut Context, genuine: HashedUpdate) {
        let neighbours = &context.situation.honest_neighbours;
        let Some(report) =
            displace_report(genuine.update().report).filter(|_| neighbours.len() >= 2)
        else {
            return;
        };
        let deceived_count = self.audience_size.unwrap_or(neighbours.len() / 2);
        let deceived_units = neighbours.choose_multiple(&mut context.rng, deceived_count);
        self.deceived_units = deceived_units.copied().collect();
        self.conflict_slot = Some(genuine.slot());

        let identity = context.boot.identity.clone();
        let rival = context.hash_update(Update {
            report,
            ..*genuine.update()
        });
        context.report_update(&rival);
        for (update, audience) in [
            (rival, Audience::Only(self.deceived_units.clone())),
            (genuine, Audience::Except(self.deceived_units.clone())),
        ] {
            let run = Run {
                certificate: identity.certificate.clone(),
                updates: [update][..].into(),
                preamble: None,
            };
            let frame = encode_head_frame(&run, &identity.sign_update(Scheme::Ed25519, &update));
            let label = Label {
                key: update.key(),
                sequence: update.slot(),
                hash: *update.hash(),
                actors: Audience::ALL,
            };
            self.conflicting_frames.push((frame, audience, label));
        }
    }
}

impl Behavior for Equivocate {
    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        if let Some(update) = context.read_made_update(&output) {
            self.newest_slot = update.slot();
            if self.conflict_slot.is_none() {
                self.sign_conflict(context, update);
            }
        }
        let is_conflict_in_run = self
            .conflict_slot
            .is_some_and(|slot| self.newest_slot <= slot + RUN_LENGTH as Slot);
        match output {
            // The deceived must learn of the genuine chain from others, if at all.
            Output::Transmit { frame, frame_type } if is_conflict_in_run => {
                let audience = Audience::Except(self.deceived_units.clone());
                context.aim_frame(frame, frame_type, audience, Vec::new());
                None
            }
            output => Some(output),
        }
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        let is_repeating = self.conflict_slot.is_some() && self.sent_copy_count < COPY_COUNT;
        if is_repeating && context.now >= self.next_copy_time && context.can_transmit() {
            for (frame, audience, label) in self.conflicting_frames.clone() {
                context.aim_frame(frame, FrameType::Uplink, audience, vec![label]);
            }
            self.sent_copy_count += 1;
            self.next_copy_time = context.now + COPY_INTERVAL;
        }
        COPY_INTERVAL
    }
}
