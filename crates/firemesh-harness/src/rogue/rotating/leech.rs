//! `leech`: lies in requests, digests, notices, uplinks, names and surveys, so that honest nodes spend airtime.

use std::sync::Arc;
use std::time::Duration;

use firemesh_dissemination::parameters::MAX_TAG_COUNT;
use firemesh_dissemination::wire::broadcast::{Broadcast, Digest, REPORT_COUNT};
use firemesh_dissemination::wire::item::{NoticeKind, Tips, encode_notice};
use firemesh_dissemination::wire::request::{RecordFilter, Request};
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_link::frame::{FrameKind, Header};
use firemesh_log::Identity;
use firemesh_proto::Output;
use firemesh_replica::coverage::Coverage;
use firemesh_replica::parameters::MIN_SHARED_UNIT_LIMIT;
use firemesh_sync::records::RecordDigest;
use firemesh_types::{FeedEvent, FrameType, KeyId, Slot, UnitId};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::frames::{decode_uplink, get_frame, replace_sender};
use super::observer::Observer;
use super::steering::{Lie, Steering};
use super::transmitter::{Transmitter, build_broadcast};
use crate::rogue::Role;
use crate::rogue::behavior::{Behavior, Context, Pacer};

/// A rogue that filled its queue would be a flooder, which the scenario scripts separately.
const REQUEST_RATE_HZ: f64 = 40.0;
const DIGEST_RATE_HZ: f64 = 8.0;
/// Too few to count as a flood.
const FALSE_NAME_RATE_HZ: f64 = 4.0;
const FALSE_GAP_SLOT_COUNT: Slot = 20;
const FRAMED_UNIT_COUNT: usize = 3;
const FRAMING_PROBABILITY: f64 = 0.3;
/// Enough to use up the allowance for signed requests.
const SIGNING_PROBABILITY: f64 = 0.025;
const LISTED_COUNT: usize = 16;

pub struct Leech {
    transmitter: Transmitter,
    observer: Observer,
    steering: Steering,
    /// Each has its own budget at a holder.
    identities: Vec<Arc<Identity>>,
    /// Some updates that honest nodes hold, for false tips.
    shown_updates: Vec<(KeyId, Slot)>,
    requests: Pacer,
    digests: Pacer,
    false_names: Pacer,
    overheard_uplink: Vec<u8>,
}

impl Leech {
    pub fn new(role: &Role, context: &Context) -> Self {
        Self {
            transmitter: Transmitter::default(),
            observer: Observer::default(),
            steering: Steering::new(Lie::Deaf),
            identities: role.decode_identities(&context.boot.identity),
            shown_updates: Vec::new(),
            requests: Pacer::new(REQUEST_RATE_HZ, context.now),
            digests: Pacer::new(DIGEST_RATE_HZ, context.now),
            false_names: Pacer::new(FALSE_NAME_RATE_HZ, context.now),
            overheard_uplink: Vec::new(),
        }
    }

    /// Claims that honest updates have other hashes, so that their holders publish evidence.
    fn encode_false_tips(&mut self, context: &mut Context) -> Vec<u8> {
        self.shown_updates.sort_unstable();
        self.shown_updates.dedup_by_key(|(key, _)| key.unit);
        let tips = self
            .shown_updates
            .drain(..)
            .map(|(key, slot)| (key, slot, 0));
        let tips = Tips {
            salt: context.rng.random(),
            tips: tips.collect(),
        };
        encode_notice(
            &context.boot.identity,
            context.get_slot(),
            NoticeKind::Tips,
            &tips.encode(),
        )
    }

    fn send_digest(&mut self, context: &mut Context) {
        let notice = match context.rng.random_range(0..8) {
            0 | 1 => Some(self.encode_false_tips(context)),
            2 => Some(encode_false_coverage(context)),
            _ => None,
        };
        let mut broadcast = build_false_digest(context);
        // False listings expose their sender, so every second leech keeps its other lies credible.
        if let Some(digest) = &mut broadcast.digest
            && context.get_unit().0 % 2 == 1
        {
            digest.items.clear();
        }
        broadcast.items.extend(notice.as_deref());
        // The skipped tokens look like lost frames, which asks for more parity.
        for _ in 0..3 {
            self.transmitter.take_stamp(context);
        }
        let frame = self.transmitter.encode_broadcast(context, broadcast, &[]);
        context.broadcast_frame(frame, FrameType::Junk);
    }
}

/// Claims to have been apart from all but a few units, so that their holders publish tips.
fn encode_false_coverage(context: &mut Context) -> Vec<u8> {
    let (slot, unit_count) = (context.get_slot(), context.boot.roster.certificates.len());
    let slots = slot.saturating_sub(FALSE_GAP_SLOT_COUNT)..slot;
    let mut intervals = vec![Vec::new(); unit_count];
    for _ in 0..MIN_SHARED_UNIT_LIMIT {
        intervals[context.rng.random_range(0..unit_count)] = vec![slots.clone()];
    }
    let content = Coverage { slots, intervals }.encode();
    encode_notice(&context.boot.identity, slot, NoticeKind::Coverage, &content)
}

/// Lists items that do not exist, and claims to be far ahead or far behind in records and heads.
pub fn build_false_digest(context: &mut Context) -> Broadcast<'static> {
    let is_ahead = context.rng.random();
    let count = if is_ahead { 1000 } else { 0 };
    let digest = Digest {
        queued_count: 0,
        range_codes: context.rng.random(),
        items: (0..LISTED_COUNT)
            .map(|_| (context.rng.random::<u32>() << 1, false))
            .collect(),
        records: RecordDigest {
            hop_key_epoch: count,
            perimeter_version: count,
            count,
            checksum: context.rng.random_range(0..=count),
        },
        head_count: count as u16,
        silent_lag: if is_ahead { 0 } else { 1 << 30 },
        urgent_counts: [count as u16; 2],
        certificate_checksum: 0,
        // Makes the neighbours send their certificates.
        first_unknown_unit: UnitId(context.rng.random_range(0..=context.get_unit().0)),
    };
    Broadcast {
        is_flooded: true,
        // Every earlier frame had data and left in a clear dwell.
        sensor_reports: (1 << (2 * REPORT_COUNT)) / 3,
        digest: Some(digest),
        ..build_broadcast(context, Vec::new())
    }
}

/// Asks a broadcaster for what it has listed, for all its parity, and at times for every record and
/// many heads, over the worst link.
pub fn encode_greedy_request(
    context: &mut Context,
    observer: &Observer,
    transmitter: &mut Transmitter,
    sender: &Identity,
) -> Option<Vec<u8>> {
    let (target, broadcaster) = observer.draw_broadcaster(context)?;
    let listed = broadcaster.digest.iter().flat_map(|digest| &digest.items);
    let slot = context.get_slot();
    let mut request = Request {
        is_signed: context.rng.random_bool(SIGNING_PROBABILITY),
        is_flooded: true,
        is_repeated: true,
        delivery_eighths: 1,
        items: listed
            .map(|(id, _)| *id)
            .choose_multiple(&mut context.rng, LISTED_COUNT),
        symbol_counts: (slot.saturating_sub(3)..=slot)
            .map(|slot| (slot, 0))
            .collect(),
        ..Request::default()
    };
    if context.rng.random_bool(0.25) {
        let certificates = &context.boot.roster.certificates;
        let first_index = context.rng.random_range(0..certificates.len());
        let listed = certificates[first_index..].iter().take(4 * LISTED_COUNT);
        request.heads = listed
            .map(|certificate| (certificate.key.unit, 0))
            .collect();
        request.certificate_bounds = vec![certificates[first_index].key.unit];
        request.records = Some(RecordFilter::new(&[], context.rng.random()));
    }
    let key = transmitter.get_send_key(context, sender, target)?;
    let mut frame = request.encode(
        sender.certificate.key.unit,
        target,
        context.get_unix_ms(),
        &key,
    );
    if request.is_signed {
        frame.extend(sender.sign_frame(&frame));
    }
    Some(frame)
}

impl Behavior for Leech {
    fn observe_frame(&mut self, context: &mut Context, frame: &[u8]) {
        self.observer.observe_frame(context, frame);
        if Header::decode(frame).is_some_and(|(header, _)| header.kind == FrameKind::Uplink) {
            frame.clone_into(&mut self.overheard_uplink);
        }
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        if let Output::Feed(FeedEvent::Shown(entry)) = &output
            && self.shown_updates.len() < LISTED_COUNT
        {
            self.shown_updates.push((entry.key, entry.sequence));
        }
        // Each neighbour that it recruits as a collector publishes a bundle of one member.
        if let Some(bundle) = get_frame(&output).and_then(|frame| decode_uplink(context, frame)) {
            let neighbours = context
                .situation
                .honest_neighbours
                .choose_multiple(&mut context.rng, MAX_TAG_COUNT);
            let keys = self
                .transmitter
                .list_send_keys(context, &Vec::from_iter(neighbours.copied()));
            for key in keys {
                if context.can_transmit() {
                    context.broadcast_frame(Uplink::encode(&bundle, true, &[key]), FrameType::Junk);
                }
            }
        }
        Some(self.transmitter.restamp_output(context, output))
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        self.steering.poll(context, &self.observer);
        for _ in 0..self.requests.take_due_count(context.now) {
            if context.can_transmit()
                && let Some(sender) = self.identities.choose(&mut context.rng)
                && let Some(frame) =
                    encode_greedy_request(context, &self.observer, &mut self.transmitter, sender)
            {
                // Copies in another unit's name make it seem to ask often.
                let forwarders = self.observer.broadcasters.keys().take(FRAMED_UNIT_COUNT);
                let victims = forwarders.chain(context.situation.honest_neighbours.first());
                if context.rng.random_bool(FRAMING_PROBABILITY)
                    && let Some(victim) = victims.choose(&mut context.rng)
                    && let Some(copy) = replace_sender(&frame, *victim)
                {
                    context.broadcast_frame(copy, FrameType::Junk);
                }
                context.broadcast_frame(frame, FrameType::Junk);
            }
        }
        for _ in 0..self.digests.take_due_count(context.now) {
            if context.can_transmit() {
                self.send_digest(context);
            }
        }
        // An uplink in a far unit's name suggests a long link, or a neighbour without a path.
        for _ in 0..self.false_names.take_due_count(context.now) {
            if context.can_transmit()
                && let Some(certificate) = context.boot.roster.certificates.choose(&mut context.rng)
                && let Some(frame) = replace_sender(&self.overheard_uplink, certificate.key.unit)
            {
                context.broadcast_frame(frame, FrameType::Junk);
            }
        }
        Duration::from_secs_f64(1.0 / REQUEST_RATE_HZ)
    }
}
