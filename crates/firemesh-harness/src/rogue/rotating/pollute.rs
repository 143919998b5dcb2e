//! `pollute`: a forwarder that corrupts parity and aggregates, in its own name and in honest ones.
//!
//! A node ignores a sender that it has caught. So half of the neighbours get what can be traced
//! to the rogue, and the others go on accepting its valid bundles of one member each.

use std::time::Duration;

use firemesh_dissemination::parameters::MAX_TAG_COUNT;
use firemesh_dissemination::wire::broadcast::Broadcast;
use firemesh_dissemination::wire::broadcast::{ReceiverTags, is_unsigned};
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_link::frame::{Header, SIGNATURE_BYTES, Stamp};
use firemesh_log::{Bundle, Seal};
use firemesh_proto::Output;
use firemesh_types::{FrameType, Monotonic, UnitId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::blackhole::acknowledge_units;
use super::forge::alter_bundle;
use super::frames::{decode_broadcast, decode_item, decode_uplink, encode_item};
use super::observer::Observer;
use super::rebundler::Rebundler;
use super::steering::{Lie, Steering};
use super::transmitter::{Transmitter, build_broadcast, list_tagged_units};
use crate::rogue::Audience;
use crate::rogue::behavior::{Behavior, Context};
use crate::rogue::flood::corrupt_tail;

/// The rates leave the rogue a forwarder's airtime. One that filled its queue would be a flooder.
const SPOOF_INTERVAL: Duration = Duration::from_millis(100);
const SPLIT_INTERVAL: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const SPLIT_BUNDLE_COUNT: usize = 6;

pub struct Pollute {
    transmitter: Transmitter,
    observer: Observer,
    steering: Steering,
    /// The units of this parity get the corrupt frames in the rogue's own name.
    target_parity: u16,
    /// A valid point that signs something else.
    other_seal: Option<Seal>,
    /// Overheard uplinks, as items.
    single_items: Vec<Vec<u8>>,
    rebundler: Rebundler,
    /// For a corrupt copy, for spoofed data and for a spoofed poll.
    next_spoof_times: [Monotonic; 3],
    next_split_at: Monotonic,
}

impl Pollute {
    pub fn new(context: &mut Context) -> Self {
        let lie = if context.rng.random() {
            Lie::Central
        } else {
            Lie::Distant
        };
        Self {
            transmitter: Transmitter::default(),
            observer: Observer::default(),
            steering: Steering::new(lie),
            target_parity: context.rng.random_range(0..2),
            other_seal: None,
            single_items: Vec::new(),
            rebundler: Rebundler::default(),
            next_spoof_times: [context.now; 3],
            next_split_at: context.now,
        }
    }

    /// Returns `bundle` under the seal of the one before, which only a pairing can reject.
    fn replace_seal(&mut self, bundle: &Bundle) -> Option<Bundle> {
        let seal = self.other_seal.replace(bundle.seal().clone())?;
        Bundle::new(bundle.slot(), bundle.runs().to_vec(), seal).ok()
    }

    /// Returns a bundle item with an altered member, or under another seal.
    fn corrupt_item(&mut self, context: &mut Context, item: &[u8]) -> Option<Vec<u8>> {
        let bundle = decode_item(context, item)?;
        Some(encode_item(&match context.rng.random() {
            true => alter_bundle(&bundle, bundle.runs().choose(&mut context.rng)?)?,
            false => self.replace_seal(&bundle)?,
        }))
    }

    /// Repeats an honest broadcast with a corrupt item under a guessed token, which every listener
    /// takes for a new frame. Returns `None` if it has no bundle.
    fn spoof_data(&mut self, context: &mut Context, frame: &[u8]) -> Option<()> {
        let (sender, stamp) = guess_next_stamp(context, frame)?;
        let (mut broadcast, _) = decode_broadcast(context, frame)?;
        let item = self.corrupt_item(context, broadcast.items.first()?)?;
        (broadcast.items, broadcast.time_ms) = (vec![&item[..]], context.get_unix_ms());
        let mut copy = broadcast.encode_message(sender, stamp, &ReceiverTags::EMPTY);
        copy.extend(frame.last_chunk::<SIGNATURE_BYTES>()?);
        context.broadcast_frame(copy, FrameType::Junk);
        Some(())
    }

    fn list_targets(&self, context: &Context) -> Vec<UnitId> {
        let neighbours = context.situation.honest_neighbours.iter().copied();
        neighbours
            .filter(|unit| unit.0 % 2 == self.target_parity)
            .collect()
    }

    /// Sends a bundle of one member ahead of its collector's, which makes the aggregate redundant.
    fn split_aggregates(&mut self, context: &mut Context, bundle: &Bundle) {
        self.single_items.push(encode_item(bundle));
        if self.single_items.len() >= SPLIT_BUNDLE_COUNT {
            self.next_split_at = context.now + SPLIT_INTERVAL;
            let items = std::mem::take(&mut self.single_items);
            let broadcast = build_broadcast(context, items.iter().map(Vec::as_slice).collect());
            let frame = self.transmitter.encode_broadcast(context, broadcast, &[]);
            context.broadcast_frame(frame, FrameType::Junk);
        }
    }

    /// Sends the collectors among the targets an invalid signature under valid tags.
    fn poison_collectors(&mut self, context: &mut Context, own_bundle: &Bundle) {
        let mut collectors = self.observer.draw_units(context, 2 * MAX_TAG_COUNT);
        collectors.retain(|unit| unit.0 % 2 == self.target_parity);
        collectors.truncate(MAX_TAG_COUNT);
        let keys = self.transmitter.list_send_keys(context, &collectors);
        if let Some(invalid) = self.replace_seal(own_bundle).filter(|_| !keys.is_empty()) {
            for key in keys {
                if context.can_transmit() {
                    context.broadcast_frame(
                        Uplink::encode(&invalid, false, None, &[key]),
                        FrameType::Junk,
                    );
                }
            }
        }
    }

    /// Sends a broadcast with data in two versions. Returns `None` for any other `frame`.
    fn corrupt_broadcast(
        &mut self,
        context: &mut Context,
        frame: &[u8],
        frame_type: FrameType,
    ) -> Option<()> {
        let (mut honest, tags) = decode_broadcast(context, frame)?;
        if honest.items.is_empty() && honest.parity.is_none() || !context.can_transmit() {
            return None;
        }
        let (stamp, tagged_units) = (
            self.transmitter.take_stamp(context),
            list_tagged_units(context, tags),
        );
        self.transmitter.compute_parity(&mut honest, stamp);
        let invalid_item = (honest
            .items
            .first()
            .filter(|_| context.rng.random_bool(0.1)))
        .and_then(|item| self.corrupt_item(context, item));
        let mut corrupt = honest.clone();
        if let Some(item) = &invalid_item {
            corrupt.items[0] = item;
        }
        if let Some(parity) = &mut corrupt.parity {
            corrupt_tail(context, &mut parity.symbols);
        }
        let mut targets = self.list_targets(context);
        targets.retain(|_| corrupt != honest);
        let (frame, _) = self
            .transmitter
            .sign_broadcast(context, &honest, stamp, &tagged_units);
        context.aim_frame(
            frame,
            frame_type,
            Audience::Except(targets.clone()),
            Vec::new(),
        );
        if !targets.is_empty() {
            let (frame, _) =
                self.transmitter
                    .sign_broadcast(context, &corrupt, stamp, &tagged_units);
            context.aim_frame(frame, FrameType::Junk, Audience::Only(targets), Vec::new());
        }
        Some(())
    }
}

/// The copy has the real token and tags, for the listeners that lost the original.
fn send_corrupt_copy(context: &mut Context, frame: &[u8]) {
    let mut copy = frame.to_vec();
    let signature_length = if is_unsigned(frame) {
        0
    } else {
        SIGNATURE_BYTES
    };
    corrupt_tail(context, &mut copy[..frame.len() - signature_length]);
    context.broadcast_frame(copy, FrameType::Junk);
}

/// Acknowledges every neighbour in an honest collector's name, so that none repeats its uplink.
fn spoof_poll(context: &mut Context, frame: &[u8]) -> Option<()> {
    let (broadcast, _) = decode_broadcast(context, frame)?;
    let mut poll = Broadcast {
        polls: broadcast.polls,
        ..Broadcast::default()
    };
    poll.polls.first()?;
    let (sender, stamp) = guess_next_stamp(context, frame)?;
    acknowledge_units(&mut poll, &context.situation.honest_neighbours);
    context.broadcast_frame(poll.encode_unsigned(sender, stamp), FrameType::Junk);
    Some(())
}

/// Returns `None` unless `frame` names an honest neighbour.
fn guess_next_stamp(context: &mut Context, frame: &[u8]) -> Option<(UnitId, Stamp)> {
    let (Header { sender, .. }, body) = Header::decode(frame)?;
    let stamp = Stamp {
        time: context.get_unix_ms() as u16,
        sequence: Stamp::decode(body)?.0.sequence.wrapping_add(1),
        token: context.rng.random(),
    };
    context
        .is_honest_neighbour(sender)
        .then_some((sender, stamp))
}

impl Behavior for Pollute {
    fn observe_frame(&mut self, context: &mut Context, frame: &[u8]) {
        let is_honest_broadcast = self.observer.observe_frame(context, frame).is_some();
        if !context.can_transmit() {
            return;
        }
        let is_due = self.next_spoof_times.map(|time| context.now >= time);
        let results = [
            (is_due[0] && is_honest_broadcast).then(|| send_corrupt_copy(context, frame)),
            (is_due[1] && is_honest_broadcast)
                .then(|| self.spoof_data(context, frame))
                .flatten(),
            is_due[2].then(|| spoof_poll(context, frame)).flatten(),
        ];
        for (time, result) in self.next_spoof_times.iter_mut().zip(results) {
            *time = result.map_or(*time, |()| context.now + SPOOF_INTERVAL);
        }
        if let Some(bundle) = decode_uplink(context, frame)
            && context.is_honest_neighbour(bundle.runs()[0].certificate.key.unit)
        {
            if context.now >= self.next_split_at {
                self.split_aggregates(context, &bundle);
            }
            self.rebundler.add_uplink(bundle);
        }
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        self.steering.observe_output(&output);
        if let Output::Transmit {
            frame, frame_type, ..
        } = &output
        {
            if self
                .corrupt_broadcast(context, frame, *frame_type)
                .is_some()
            {
                return None;
            }
            if let Some(own_bundle) =
                decode_uplink(context, frame).filter(|_| context.can_transmit())
            {
                self.poison_collectors(context, &own_bundle);
            }
        }
        Some(self.transmitter.restamp_output(context, output))
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        self.steering.poll(context, &self.observer);
        let targets = self.list_targets(context);
        self.rebundler
            .poll(context, &mut self.transmitter, &targets);
        POLL_INTERVAL
    }

    fn is_relay(&self) -> bool {
        true
    }
}
