//! Sends records, proofs and silent heads as items, and assembles received fragments.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_dissemination::context::Context;
use firemesh_dissemination::state::outbox::{GenerationId, Outgoing};
use firemesh_dissemination::state::store::assemblies::compute_request_id;
use firemesh_dissemination::wire::broadcast::Digest;
use firemesh_dissemination::wire::item::{Fragment, Item, compute_item_id, encode_fragments};
use firemesh_link::budget::Budget;
use firemesh_link::radio::Ticket;
use firemesh_log::{compress_record, decode_bundle_slot, expand_record};
use firemesh_replica::item::ItemId;
use firemesh_replica::ledger::HeadItem;
use firemesh_replica::{RecordError, Replica};
use firemesh_sync::records::{HeldRecord, RecordKind, compute_record_id};
use firemesh_types::{FrameType, UnitId};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::composition::add_record;
use crate::parameters::*;
use crate::tasks::key_spread::perimeter_transfer::offer_perimeter;
use crate::wire::record::encode_record_frame;

/// Ranks among the items that are not bundles. Notices have the lowest.
pub const URGENT_RANK: u32 = 100;
const PERIMETER_RANK: u32 = 101;
const CERTIFICATE_RANK: u32 = 102;
const BULK_RANK: u32 = 103;
/// The share of the channel at which one holder sends a perimeter.
const PERIMETER_SHARE: f64 = 0.07;
/// The chances that a holder starts while another is sending, and that it stops for one of the
/// other's fragments. Neither is certain, so that a rogue's fragments silence no holder.
const PERIMETER_OVERLAP_PROBABILITY: f64 = 0.2;
const PERIMETER_YIELD_PROBABILITY: f64 = 0.5;
/// The fallback windows in which a locked-out node offers records after a start or a submission, the first
/// of them that are for the hop key, and the frames in each.
pub const MAX_BLIND_OFFER_COUNT: u32 = 60;
const BLIND_HOP_KEY_COUNT: u32 = 4;
const BLIND_FRAME_COUNT: usize = 3;
/// Those frames deliver a submission of up to this many records. A larger one is also sent in turn, at
/// this share of the channel.
const MAX_BLIND_RECORD_COUNT: usize = 12;
const BULK_OFFER_SHARE: f64 = 0.02;
/// Nothing acknowledges a pass. With one more for each doubling of the records, they all arrive at 40% loss.
const MIN_BULK_PASS_COUNT: usize = 8;
/// The perimeter is sent in one of this many windows.
const BLIND_PERIMETER_INTERVAL: u32 = 3;

#[derive(Default)]
pub struct Assembler {
    /// The valid records that were completed since the caller last took them, new or not.
    pub record_ids: Vec<u64>,
}

impl Assembler {
    /// Returns the bundle item of a silent head, if `fragment` completes one.
    pub fn add_fragment(
        &mut self,
        context: &mut Context,
        sender: UnitId,
        fragment: Fragment,
        is_named: bool,
    ) -> Option<Arc<[u8]>> {
        if !fragment.is_proof && fragment.count > 1 {
            context.outbox.perimeter.heard_ms = Some(context.now_ms);
            // Of the holders that have started together, one goes on.
            if sender < context.get_own_unit()
                && context.rng.random_bool(PERIMETER_YIELD_PROBABILITY)
            {
                context.outbox.perimeter.fragments.clear();
            }
        }
        let assembled =
            (context.store.assemblies).add_fragment(context.now_ms, sender, fragment, is_named)?;
        let bytes = assembled.bytes;
        // No record or proof has version 0, which is the first byte of a bundle item.
        if let Some(Item::Bundle(encoded)) = Item::decode(&bytes) {
            // A live bundle is forwarded whole, so it must fit a frame.
            let age_ms = context.get_slot_age_ms(decode_bundle_slot(encoded)?);
            return (age_ms >= LIVE_MS && assembled.is_from_one_sender).then(|| bytes.into());
        }
        let bytes = expand_record(&bytes);
        match add_record(context, fragment.is_proof, &bytes) {
            Err(RecordError::Invalid) if assembled.is_from_one_sender => {
                context.blame_sender(sender)
            }
            Err(RecordError::Invalid) => {}
            Err(RecordError::UnknownKey(key)) => {
                if let Some(peer) = context.peers.get_mut(sender) {
                    peer.unknown_key = Some(key);
                }
            }
            Ok(()) => {
                context.store.assemblies.remove_record(fragment.checksum);
                if !fragment.is_proof {
                    self.record_ids.push(compute_record_id(&bytes));
                    context.replica.adopt_certificate(context.time.now, &bytes);
                }
            }
        }
        None
    }
}

/// The lowest is sent first, so that many certificates delay no proof, revocation, key change or perimeter.
pub fn get_rank(record: &HeldRecord) -> u32 {
    match record.kind {
        RecordKind::Revocation | RecordKind::Proof => URGENT_RANK,
        RecordKind::Certificate if record.replaces_key => URGENT_RANK,
        RecordKind::Certificate => CERTIFICATE_RANK,
        RecordKind::Perimeter => PERIMETER_RANK,
        RecordKind::HopKey | RecordKind::RosterCertificate => BULK_RANK,
    }
}

/// Returns the bytes that it queued.
pub fn queue_record(context: &mut Context, record: &HeldRecord) -> usize {
    let rank = get_rank(record);
    if !has_room(context, rank) {
        return 0;
    }
    context.outbox.has_proof |= record.kind == RecordKind::Proof;
    queue_items(context, encode_record_fragments(context, record), rank)
}

/// Starts to send the fragments in `request_ids`, or all if it has none. Few holders do while another
/// is sending. Returns the bytes that it will queue.
pub fn queue_perimeter(
    context: &mut Context,
    record: &HeldRecord,
    request_ids: &[ItemId],
) -> usize {
    let stream = &context.outbox.perimeter;
    if !stream.fragments.is_empty()
        || stream
            .heard_ms
            .is_some_and(|heard_ms| context.now_ms - heard_ms < ROUND_MS)
            && !context.rng.random_bool(PERIMETER_OVERLAP_PROBABILITY)
    {
        return 0;
    }
    let fragments = select_perimeter_fragments(context, record, request_ids);
    let byte_count = fragments.iter().map(Vec::len).sum();
    context.outbox.perimeter.fragments = fragments.into_iter().map(Arc::from).collect();
    byte_count
}

pub fn get_perimeter(context: &Context) -> Option<HeldRecord> {
    let mut records = context.replica.records.iter();
    (records.find(|record| record.kind == RecordKind::Perimeter)).cloned()
}

/// Returns the fragments in `request_ids`, or all if it has none.
pub fn select_perimeter_fragments(
    context: &mut Context,
    record: &HeldRecord,
    request_ids: &[ItemId],
) -> Vec<Vec<u8>> {
    let mut fragments = encode_record_fragments(context, record);
    let checksum = compute_item_id(&record.bytes);
    let is_requested = |bytes: &Vec<u8>| {
        matches!(Item::decode(bytes), Some(Item::Fragment(fragment))
            if request_ids.contains(&compute_request_id(checksum, fragment.index)))
    };
    if fragments.iter().any(is_requested) {
        fragments.retain(is_requested);
    }
    // An interrupted stream would otherwise repeat the same fragments.
    let start = context.rng.random_range(0..fragments.len());
    fragments.rotate_left(start);
    fragments
}

/// Queues the next fragment of the perimeter when it is due.
pub fn advance_perimeter(context: &mut Context) {
    if !context.outbox.perimeter.fragments.is_empty()
        && count_queued_bytes(context, PERIMETER_RANK) == 0
        && context.is_due(context.outbox.perimeter.next_ms)
        && let Some(bytes) = context.outbox.perimeter.fragments.pop_front()
    {
        let rate = PERIMETER_SHARE * context.load.get_bytes_per_s();
        context.outbox.perimeter.next_ms =
            context.now_ms + (1000.0 * bytes.len() as f64 / rate) as Ms;
        let id = compute_item_id(&bytes);
        queue_item(context, bytes, PERIMETER_RANK);
        if let Some(item) = context.outbox.queue.iter_mut().find(|item| item.id == id) {
            item.sends.is_sent_once = true;
        }
    }
}

/// As `queue_record`, for a record that many nodes lack. It goes before bundles, because a member
/// that sends it after its round only repeats the next round's members.
pub fn push_record(context: &mut Context, record: &HeldRecord) -> usize {
    let (byte_count, outbox) = (queue_record(context, record), &mut context.outbox);
    let cost = PUSH_CREDIT_FACTOR * byte_count as f64;
    (outbox.credit_budget).set_rate(
        context.load.get_member_rate(RECORD_SHARE),
        PUSH_CREDIT_BYTES,
    );
    if outbox.credit_budget.try_spend(context.time.now, cost) {
        outbox.push_credit += cost;
    }
    byte_count
}

/// Neighbours drop the broadcasts of a retired or marked key, but take the authority's records in
/// frames of their own from anyone. Sends one that `digest` may lack.
pub fn offer_records_in_frames(context: &mut Context, digest: &Digest, budget: &mut Budget) {
    let (own, other) = (context.replica.records.get_digest(), digest.records);
    let is_missing =
        |replica: &Replica, record: &HeldRecord| match (record.kind, record.enrolled_unit) {
            (_, Some(unit)) => unit >= digest.first_unknown_unit,
            (RecordKind::Perimeter, _) => own.perimeter_version > other.perimeter_version,
            _ => !replica.is_record_withheld(record.id),
        };
    if own == other || !budget.has_balance(context.time.now) {
        return;
    }
    let has_newer_perimeter = own.perimeter_version > other.perimeter_version;
    if has_newer_perimeter {
        offer_perimeter(context);
    }
    if send_random_record(context, is_missing) || has_newer_perimeter {
        budget.charge(1.0);
    }
}

/// As `offer_records_in_frames`, for one fallback window of a node that can read no digest.
/// It sends only what no neighbour is known to have. Its key
/// is retired, it cannot unwrap the hop key, or it has no GNSS time and refuses the keys that its neighbours use until a scheduled rotation.
pub fn offer_records_blindly(context: &mut Context) {
    context.replica.spread.blind_offer_count += 1;
    // One digest on the fallback key opens the gate, and a restart has lost `submitted_ids`.
    let offers_all_retirements = context.link.has_missed_hop_key(&context.replica)
        && (context.replica.directory).is_current(context.replica.get_own_key());
    let is_offered = |replica: &Replica, record: &HeldRecord| {
        record.kind != RecordKind::Perimeter
            && (replica.spread.submitted_ids.contains(&record.id)
                || offers_all_retirements
                    && (record.kind == RecordKind::Revocation || record.replaces_key)
                || replica.spread.retirement_gate.contains(record.id)
                || replica.is_withholding_records()
                    && record.kind != RecordKind::Certificate
                    && record.enrolled_unit.is_none())
            && (replica.spread.blind_offer_count > BLIND_HOP_KEY_COUNT
                || !replica.is_record_withheld(record.id))
    };
    let has_submission = !context.replica.spread.submitted_ids.is_empty();
    for index in 0..BLIND_FRAME_COUNT {
        let is_last = index + 1 == BLIND_FRAME_COUNT;
        // Neighbours probably have the earlier retirements, so those share only the last frame.
        let is_reserved = offers_all_retirements && has_submission && !is_last;
        let is_offered = |replica: &Replica, record: &HeldRecord| {
            is_offered(replica, record)
                && (!is_reserved || replica.spread.submitted_ids.contains(&record.id))
        };
        // The offers end, so a submission's many certificates must not crowd out its other records.
        let is_preferred = |replica: &Replica, record: &HeldRecord| {
            is_offered(replica, record)
                && (record.kind == RecordKind::Revocation
                    || index > 0 && record.enrolled_unit.is_none())
        };
        if is_last
            || !(has_submission || offers_all_retirements)
            || !send_random_record(context, is_preferred)
        {
            send_random_record(context, is_offered);
        }
    }
    let replica = &context.replica;
    if replica.directory.is_current(replica.get_own_key())
        && !context.link.has_missed_hop_key(replica)
        && (replica.spread.blind_offer_count).is_multiple_of(BLIND_PERIMETER_INTERVAL)
        && let Some(record) = get_perimeter(context)
    {
        queue_perimeter(context, &record, &[]);
    }
    if context.replica.spread.blind_offer_count > BLIND_HOP_KEY_COUNT
        && offer_large_submission(context)
    {
        let count = &mut context.replica.spread.blind_offer_count;
        *count = (MAX_BLIND_OFFER_COUNT - 1).min(*count);
    }
}

/// Sends the next records of a large submission. Returns whether more remain.
fn offer_large_submission(context: &mut Context) -> bool {
    let replica = &context.replica;
    let submitted = (replica.spread.submitted_ids.iter()).filter_map(|id| replica.records.get(*id));
    let fitting = submitted.filter(|record| {
        record.kind != RecordKind::Perimeter && record.bytes.len() <= context.load.get_max_payload()
    });
    let records = Vec::from_iter(fitting.map(|record| record.bytes.clone()));
    if records.len() <= MAX_BLIND_RECORD_COUNT {
        return false;
    }
    let total_count = records.len() * (MIN_BULK_PASS_COUNT + records.len().ilog2() as usize);
    let mut balance_bytes = BULK_OFFER_SHARE * context.load.get_bytes_per_s();
    while balance_bytes > 0.0 && context.replica.spread.bulk_offer_count < total_count {
        let count = context.replica.spread.bulk_offer_count;
        // Each pass starts one record later, so that the same ones do not always end a window.
        let bytes = &records[(count + count / records.len()) % records.len()];
        let frame = encode_record_frame(context.get_own_unit(), bytes, 0);
        balance_bytes -= context.load.get_cost(frame.len());
        context.transmit(frame, FrameType::Record, Ticket::None);
        context.replica.spread.bulk_offer_count += 1;
    }
    context.replica.spread.bulk_offer_count < total_count
}

/// Returns whether it sent one. Half of the frames have an operator's record, however many others there are.
fn send_random_record(
    context: &mut Context,
    is_offered: impl Fn(&Replica, &HeldRecord) -> bool,
) -> bool {
    let prefers_submitted = context.rng.random::<bool>();
    let replica = &context.replica;
    let fitting = replica.records.iter().filter(|record| {
        record.kind != RecordKind::Proof
            && record.bytes.len() <= context.load.get_max_payload()
            && is_offered(replica, record)
    });
    let (mut records, others): (Vec<_>, Vec<_>) = (fitting.cloned())
        .partition(|record| prefers_submitted && replica.spread.submitted_ids.contains(&record.id));
    if records.is_empty() {
        records = others;
    }
    let Some(record) = records.choose(&mut context.rng) else {
        return false;
    };
    let frame = encode_record_frame(context.get_own_unit(), &record.bytes, 0);
    // Revoked devices can read frames of the type `Record`.
    let frame_type = match record.kind {
        RecordKind::Perimeter => FrameType::Relay,
        _ => FrameType::Record,
    };
    context.transmit(frame, frame_type, Ticket::None);
    true
}

/// Queues the unit's report under a retired key, or else its head. Returns the bytes that it queued.
pub fn queue_head(context: &mut Context, unit: UnitId) -> usize {
    let item = (context.replica.ledger.get_latest_head(unit)).map(|head| head.item.clone());
    item.map_or(0, |item| queue_head_item(context, &item))
}

/// Returns the bytes that it queued.
pub fn queue_head_item(context: &mut Context, item: &HeadItem) -> usize {
    if context.convergence.is_active(context.now_ms) || !has_room(context, CERTIFICATE_RANK) {
        return 0;
    }
    let bytes = item.bytes.clone();
    // A head from a file of version 1 can exceed a frame.
    match bytes.len() <= context.load.get_max_payload() {
        true => queue_item(context, bytes, CERTIFICATE_RANK),
        false => queue_items(
            context,
            encode_fragments(false, &bytes, get_fragment_length(context)),
            CERTIFICATE_RANK,
        ),
    }
}

/// Returns the id of the fragment that is sent last.
pub fn compute_last_item_id(context: &Context, record: &HeldRecord) -> ItemId {
    let fragments = encode_record_fragments(context, record);
    fragments.last().map_or(0, |bytes| compute_item_id(bytes))
}

/// Returns the size of all records and silent heads, with a lower limit.
pub fn count_sync_bytes(context: &Context) -> usize {
    let cutoff = context.timing.get_silence_cutoff(context.time.slot);
    let silent = context.replica.ledger.iter_silent_heads(cutoff);
    let lengths = BTreeMap::from_iter(silent.map(|head| (head.item.id, head.item.bytes.len())));
    let record_lengths = context
        .replica
        .records
        .iter()
        .map(|record| record.bytes.len());
    MIN_SYNC_BYTES.max(record_lengths.chain(lengths.into_values()).sum())
}

fn encode_record_fragments(context: &Context, record: &HeldRecord) -> Vec<Vec<u8>> {
    let is_proof = record.kind == RecordKind::Proof;
    let bytes = if is_proof {
        (*record.bytes).into()
    } else {
        compress_record(&record.bytes)
    };
    encode_fragments(is_proof, &bytes, get_fragment_length(context))
}

fn queue_items(context: &mut Context, fragments: Vec<Vec<u8>>, rank: u32) -> usize {
    fragments
        .into_iter()
        .map(|fragment| queue_item(context, fragment.into(), rank))
        .sum()
}

fn get_fragment_length(context: &Context) -> usize {
    FRAGMENT_BYTES.min(context.load.get_max_payload())
}

fn count_queued_bytes(context: &Context, max_rank: u32) -> usize {
    let queued = context.outbox.queue.iter();
    let ahead = queued.filter(|item| !item.generation.is_live && item.rank <= max_rank);
    ahead.map(|item| item.bytes.len()).sum()
}

fn has_room(context: &Context, rank: u32) -> bool {
    count_queued_bytes(context, rank)
        < match context.is_member() || rank == URGENT_RANK {
            true => MAX_QUEUED_RECORD_BYTES,
            false => MAX_LISTENER_RECORD_BYTES,
        }
}

fn queue_item(context: &mut Context, bytes: Arc<[u8]>, rank: u32) -> usize {
    let (id, length) = (compute_item_id(&bytes), bytes.len());
    if context.outbox.is_queued(id)
        || context
            .outbox
            .was_sent_since(id, context.now_ms - RESEND_GUARD_MS)
    {
        return 0;
    }
    // The fragments of one record are useless apart.
    let sibling_count = match Item::decode(&bytes) {
        Some(Item::Fragment(fragment)) => fragment.count - 1,
        _ => 0,
    };
    context.outbox.push_item(Outgoing {
        id,
        bytes,
        generation: GenerationId {
            slot: context.time.slot,
            is_live: false,
        },
        rank,
        expiry_ms: context.now_ms + RECORD_EXPIRY_MS + FRAGMENT_EXPIRY_MS * sibling_count as Ms,
        sends: Default::default(),
    });
    length
}

#[cfg(test)]
mod tests {
    use firemesh_log::Authority;
    use firemesh_types::UnitKind;

    use super::*;
    use crate::Boot;
    use crate::composition::start_context;

    /// Returns the fragments that `holder` sends for `request_ids`, of which none may wait behind another.
    fn take_fragments(holder: &mut Context, request_ids: &[ItemId]) -> Vec<Arc<[u8]>> {
        let record = holder.replica.records.iter().next().unwrap().clone();
        queue_perimeter(holder, &record, request_ids);
        let mut fragments = Vec::new();
        while !holder.outbox.perimeter.fragments.is_empty() {
            holder.now_ms += 10;
            (0..2).for_each(|_| advance_perimeter(holder));
            assert!(holder.outbox.queue.len() <= 1);
            fragments.extend(holder.outbox.queue.drain(..).map(|item| item.bytes));
        }
        fragments
    }

    #[test]
    fn another_holder_completes_a_perimeter_after_a_gap_with_only_the_missing_fragments() {
        let mut authority = Authority::new(&[1; 32], 500);
        let identities = [2, 3, 4].map(|seed| {
            (authority.enroll(&format!("Crew {seed}"), UnitKind::Crew, &[seed; 32])).unwrap()
        });
        let roster = Arc::new(authority.build_roster());
        let [mut first, mut second, mut receiver] = identities.map(|identity| {
            start_context(&Boot {
                identity: Arc::new(identity),
                roster: roster.clone(),
                radio: Default::default(),
                may_relay: true,
                seed: [5; 32],
                now: Default::default(),
                wall_clock_ms: 0,
                stored: Default::default(),
            })
        });
        let payload = Vec::from_iter((0..11_000).map(|index| (index % 251) as u8));
        let record = authority.sign_perimeter(payload).unwrap().encode();
        add_record(&mut first, false, &record).unwrap();
        add_record(&mut second, false, &record).unwrap();
        let receive_fragments = |receiver: &mut Context, sender, fragments: &[Arc<[u8]>]| {
            for bytes in fragments {
                let Some(Item::Fragment(fragment)) = Item::decode(bytes) else {
                    panic!("not a fragment");
                };
                Assembler::default().add_fragment(receiver, UnitId(sender), fragment, false);
            }
        };

        let fragments = take_fragments(&mut first, &[]);
        receive_fragments(&mut receiver, 0, &fragments[4..]);
        receiver.now_ms += 60_000;
        receive_fragments(&mut receiver, 1, &fragments[3..4]);
        let ids = (receiver.store.assemblies).list_missing_ids(receiver.now_ms, UnitId(1));
        let missing = take_fragments(&mut second, &ids);
        assert_eq!(missing.len(), 3);
        receive_fragments(&mut receiver, 1, &missing);
        assert_eq!(receiver.replica.records.get_digest().perimeter_version, 1);
    }
}
