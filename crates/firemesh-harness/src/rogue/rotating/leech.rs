//! `leech`: lies in requests, digests, notices, uplinks, names and link reports, so that honest nodes spend airtime.

use std::sync::Arc;
use std::time::Duration;

use firemesh_dissemination::parameters::MAX_TAG_COUNT;
use firemesh_dissemination::wire::broadcast::{Broadcast, Digest, REPORT_COUNT};
use firemesh_dissemination::wire::item::{NoticeKind, encode_notice};
use firemesh_dissemination::wire::request::Request;
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_link::frame::{FrameKind, Header};
use firemesh_log::Identity;
use firemesh_proto::Output;
use firemesh_proto::wire::fingerprints::{FingerprintGroup, Fingerprints, RunSpan};
use firemesh_proto::wire::inventory::{BundleList, Inventory};
use firemesh_proto::wire::sync_frame::{compute_request_tag, encode_sync_frame};
use firemesh_replica::coverage::Coverage;
use firemesh_sync::{Collection, Listing, RecordFilter, State, Status, Summary, SyncMessage};
use firemesh_types::{FeedEvent, FrameType, KeyId, Slot};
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
/// One notice of each kind in this many digests stays within an author's budget at 600 units.
const NOTICE_PERIOD_DIGEST_COUNT: u32 = 24;
const FALSE_GAP_SLOT_COUNT: Slot = 20;
/// The largest overlap that is urgent in any fleet.
const FALSE_OVERLAP_UNIT_COUNT: usize = 8;
const FRAMED_UNIT_COUNT: usize = 3;
const FRAMING_PROBABILITY: f64 = 0.3;
pub const SYNC_REQUEST_PROBABILITY: f64 = 0.25;
/// Enough to use up the allowance for signed requests.
const SIGNING_PROBABILITY: f64 = 0.025;
const LISTED_COUNT: usize = 16;

pub struct Leech {
    transmitter: Transmitter,
    observer: Observer,
    steering: Steering,
    /// Each has its own budget at a holder.
    identities: Vec<Arc<Identity>>,
    /// Some updates that honest nodes hold, for false fingerprints.
    shown_updates: Vec<(KeyId, Slot)>,
    requests: Pacer,
    digests: Pacer,
    digest_count: u32,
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
            digest_count: 0,
            false_names: Pacer::new(FALSE_NAME_RATE_HZ, context.now),
            overheard_uplink: Vec::new(),
        }
    }

    /// Claims that honest updates have other hashes, so that their holders publish evidence.
    fn encode_false_fingerprints(&mut self, context: &mut Context, kind: NoticeKind) -> Vec<u8> {
        self.shown_updates.sort_unstable();
        self.shown_updates.dedup_by_key(|(key, _)| key.unit);
        let fingerprints = self.shown_updates.drain(..).map(|(key, slot)| {
            let span = RunSpan {
                key,
                first_slot: slot,
                last_slot: slot,
            };
            (span, 0)
        });
        let content = Fingerprints {
            salt: context.rng.random(),
            groups: vec![FingerprintGroup {
                fingerprints: fingerprints.collect(),
                digest: [0; 16],
            }],
        };
        encode_notice(
            &context.boot.identity,
            context.get_slot(),
            kind,
            &content.encode(),
        )
    }

    fn send_digest(&mut self, context: &mut Context) {
        // False listings and notices beyond the budget expose their sender, so every second leech
        // keeps its other lies credible.
        let is_credible = context.get_unit().0 % 2 == 1;
        self.digest_count += 1;
        let period = if is_credible {
            NOTICE_PERIOD_DIGEST_COUNT
        } else {
            8
        };
        let notice = match self.digest_count % period {
            0 => Some(self.encode_false_fingerprints(context, NoticeKind::Fingerprints)),
            2 => Some(encode_false_coverage(context)),
            4 => Some(self.encode_false_fingerprints(context, NoticeKind::BackgroundFingerprints)),
            6 => Some(encode_empty_inventory(context)),
            _ => None,
        };
        let mut broadcast = build_false_digest(context);
        if let Some(digest) = &mut broadcast.digest
            && is_credible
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

/// Claims to have been apart from all but a few units, so that their holders publish fingerprints.
fn encode_false_coverage(context: &mut Context) -> Vec<u8> {
    let (slot, unit_count) = (context.get_slot(), context.boot.roster.certificates.len());
    let slots = slot.saturating_sub(FALSE_GAP_SLOT_COUNT)..slot;
    let mut intervals = vec![Vec::new(); unit_count];
    for _ in 0..FALSE_OVERLAP_UNIT_COUNT {
        intervals[context.rng.random_range(0..unit_count)] = vec![slots.clone()];
    }
    let coverage = Coverage { slots, intervals };
    let content = Inventory {
        coverage,
        bundles: None,
    }
    .encode();
    encode_notice(
        &context.boot.identity,
        slot,
        NoticeKind::GapInventory,
        &content,
    )
}

/// Claims to hold every unit in none of the known bundles, so that every run needs a fingerprint.
fn encode_empty_inventory(context: &mut Context) -> Vec<u8> {
    let (slot, unit_count) = (context.get_slot(), context.boot.roster.certificates.len());
    let slots = slot.saturating_sub(FALSE_GAP_SLOT_COUNT)..slot;
    let intervals = vec![vec![slots.clone()]; unit_count];
    let inventory = Inventory {
        coverage: Coverage { slots, intervals },
        bundles: Some(BundleList::new(0, std::iter::empty())),
    };
    encode_notice(
        &context.boot.identity,
        slot,
        NoticeKind::Inventory,
        &inventory.encode(),
    )
}

/// Claims to be far ahead or far behind in every collection.
fn build_false_summary(context: &mut Context) -> Summary {
    let is_ahead = context.rng.random();
    let count = if is_ahead { 10_000 } else { 0 };
    let checksum = if is_ahead { context.rng.random() } else { 0 };
    Summary {
        salt: context.rng.random(),
        states: [State {
            version: count,
            count,
            checksum,
        }; _],
        head_count: count as u16,
        silent_lag: if is_ahead { 0 } else { 1 << 30 },
    }
}

/// Lists items that do not exist, with a false summary.
pub fn build_false_digest(context: &mut Context) -> Broadcast<'static> {
    let digest = Digest {
        queued_count: 0,
        range_codes: context.rng.random(),
        items: (0..LISTED_COUNT)
            .map(|_| (context.rng.random::<u32>() << 1, false))
            .collect(),
        sync: build_false_summary(context),
    };
    Broadcast {
        is_flooded: true,
        // Every earlier frame had data and left in a clear dwell.
        sensor_reports: (1 << (2 * REPORT_COUNT)) / 3,
        digest: Some(digest),
        ..build_broadcast(context, Vec::new())
    }
}

/// Asks a broadcaster for what it has listed and for all its parity, over the worst link.
pub fn encode_greedy_request(
    context: &mut Context,
    observer: &Observer,
    transmitter: &mut Transmitter,
    sender: &Identity,
) -> Option<Vec<u8>> {
    let (target, broadcaster) = observer.draw_broadcaster(context)?;
    let listed = broadcaster.digest.iter().flat_map(|digest| &digest.items);
    let slot = context.get_slot();
    let request = Request {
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
    };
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

/// Asks a broadcaster for all of one collection, with a tag or directly, or sends a false status in its name.
pub fn encode_greedy_sync_request(
    context: &mut Context,
    observer: &Observer,
    transmitter: &mut Transmitter,
    sender: &Identity,
) -> Option<Vec<u8>> {
    let (target, _) = observer.draw_broadcaster(context)?;
    let key = transmitter.get_send_key(context, sender, target)?;
    let certificates = &context.boot.roster.certificates;
    let first_index = context.rng.random_range(0..certificates.len());
    let listed = certificates[first_index..].iter().take(4 * LISTED_COUNT);
    let collections = [Collection::Heads, Collection::Certificates].repeat(3);
    let collection = *(Collection::ALL.iter().chain(&collections)).choose(&mut context.rng)?;
    let listing = match collection {
        Collection::Heads => Listing::Heads(
            listed
                .map(|certificate| (certificate.key.unit, 0))
                .collect(),
        ),
        Collection::Certificates => Listing::MissingUnits(vec![certificates[first_index].key.unit]),
        _ => Listing::Filter(RecordFilter::new(&[], context.rng.random(), 100)),
    };
    let (time_ms, choice) = (context.get_unix_ms(), context.rng.random_range(0..8));
    if choice == 0 {
        let status = Status {
            unknown_keys: vec![certificates[first_index].key],
            summary: Some(build_false_summary(context)),
            ..Status::default()
        };
        return Some(encode_sync_frame(target, &SyncMessage::Status(status), 0));
    }
    let message = SyncMessage::Request(firemesh_sync::Request {
        holder: target,
        time: (choice > 1).then_some(time_ms as u16),
        hop_key_epoch: 0,
        collection,
        listing,
        partial_record: None,
    });
    let tag = compute_request_tag(&key, time_ms, &message);
    Some(encode_sync_frame(
        sender.certificate.key.unit,
        &message,
        tag,
    ))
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
                    context.broadcast_frame(
                        Uplink::encode(&bundle, true, None, &[key]),
                        FrameType::Junk,
                    );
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
                if context.rng.random_bool(SYNC_REQUEST_PROBABILITY)
                    && let Some(frame) = encode_greedy_sync_request(
                        context,
                        &self.observer,
                        &mut self.transmitter,
                        sender,
                    )
                {
                    context.broadcast_frame(frame, FrameType::Junk);
                }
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
