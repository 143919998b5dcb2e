//! Sends records, proofs and silent heads as items, and assembles received fragments.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_log::{compress_record, decode_bundle_slot, expand_record};
use firemesh_types::{FrameType, UnitId};
use rand::seq::IteratorRandom;

use crate::common::budget::Budget;
use crate::common::records::{HeldRecord, RecordKind, compute_record_id};
use crate::common::replica::RecordError;
use crate::rotating::context::Context;
use crate::rotating::parameters::*;
use crate::rotating::state::outbox::{GenerationId, Outgoing};
use crate::rotating::state::radio::Ticket;
use crate::rotating::wire::broadcast::Digest;
use crate::rotating::wire::item::{Fragment, Item, ItemId, compute_item_id, encode_fragments};
use crate::rotating::wire::record::encode_record_frame;

/// Ranks among the items that are not bundles. Notices have the lowest.
pub const URGENT_RANK: u32 = 100;
const CERTIFICATE_RANK: u32 = 101;
const BULK_RANK: u32 = 102;

#[derive(Default)]
pub struct Assembler {
    assemblies: Vec<Assembly>,
    /// The valid records that were completed since the caller last took them, new or not.
    pub record_ids: Vec<u64>,
}

/// The fragments of one record from one sender, so that a rogue corrupts only its own.
struct Assembly {
    sender: UnitId,
    checksum: u32,
    expiry_ms: Ms,
    parts: Vec<Option<Vec<u8>>>,
}

impl Assembler {
    /// Returns the bundle item of a silent head, if `fragment` completes one.
    pub fn add_fragment(
        &mut self,
        context: &mut Context,
        sender: UnitId,
        fragment: Fragment,
    ) -> Option<Arc<[u8]>> {
        let bytes = self.assemble(context.now_ms, sender, fragment)?;
        // No record or proof has version 0, which is the first byte of a bundle item.
        if let Some(Item::Bundle(encoded)) = Item::decode(&bytes) {
            // A live bundle is forwarded whole, so it must fit a frame.
            let age_ms = context.get_slot_age_ms(decode_bundle_slot(encoded)?);
            return (age_ms >= LIVE_MS).then(|| bytes.into());
        }
        let bytes = expand_record(&bytes);
        match context.add_record(fragment.is_proof, &bytes) {
            Err(RecordError::Invalid) => context.blame_sender(sender),
            Ok(()) if !fragment.is_proof => {
                self.record_ids.push(compute_record_id(&bytes));
                context.replica.adopt_certificate(context.time.now, &bytes);
            }
            _ => {}
        }
        None
    }

    fn assemble(&mut self, now_ms: Ms, sender: UnitId, fragment: Fragment) -> Option<Vec<u8>> {
        self.assemblies
            .retain(|assembly| now_ms < assembly.expiry_ms);
        let is_same = |assembly: &Assembly| {
            (assembly.sender, assembly.checksum, assembly.parts.len())
                == (sender, fragment.checksum, fragment.count.into())
        };
        let mut assembly = match self.assemblies.iter().position(is_same) {
            Some(index) => self.assemblies.remove(index),
            None => Assembly {
                sender,
                checksum: fragment.checksum,
                expiry_ms: now_ms + ASSEMBLY_TIMEOUT_MS,
                parts: vec![None; fragment.count.into()],
            },
        };
        if fragment.data.len() * assembly.parts.len() > MAX_ASSEMBLY_BYTES {
            return None;
        }
        assembly.parts[usize::from(fragment.index)] = Some(fragment.data.to_vec());
        if assembly.parts.iter().all(Option::is_some) {
            let bytes = Vec::from_iter(assembly.parts.into_iter().flatten().flatten());
            return (compute_item_id(&bytes) == fragment.checksum).then_some(bytes);
        }
        let own_indexes = Vec::from_iter(
            (0..self.assemblies.len()).filter(|index| self.assemblies[*index].sender == sender),
        );
        if own_indexes.len() == MAX_SENDER_ASSEMBLY_COUNT
            || self.assemblies.len() == MAX_ASSEMBLY_COUNT
        {
            self.assemblies
                .remove(own_indexes.first().copied().unwrap_or(0));
        }
        self.assemblies.push(assembly);
        None
    }
}

/// The lowest is sent first, so that many certificates delay no proof, revocation or key change.
pub fn get_rank(record: &HeldRecord) -> u32 {
    match record.kind {
        RecordKind::Revocation | RecordKind::Proof => URGENT_RANK,
        RecordKind::Certificate if record.replaces_key => URGENT_RANK,
        RecordKind::Certificate => CERTIFICATE_RANK,
        RecordKind::HopKey | RecordKind::Perimeter | RecordKind::RosterCertificate => BULK_RANK,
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
    let records = &context.replica.records;
    let (own, other) = (records.get_digest(), digest.records);
    let is_missing = |record: &&HeldRecord| match (record.kind, record.enrolled_unit) {
        (_, Some(unit)) => unit >= digest.first_unknown_unit,
        (RecordKind::Proof, _) => false,
        (RecordKind::Perimeter, _) => own.perimeter_version > other.perimeter_version,
        _ => true,
    };
    let fitting = (records.iter().filter(is_missing))
        .filter(|record| record.bytes.len() <= context.load.get_max_payload());
    if own != other
        && budget.has_balance(context.time.now)
        && let Some(record) = fitting.choose(&mut context.replica.rng)
    {
        budget.charge(1.0);
        let frame = encode_record_frame(context.get_own_unit(), &record.bytes, 0);
        // Revoked devices can read frames of the type `Record`.
        let frame_type = match record.kind {
            RecordKind::Perimeter => FrameType::Relay,
            _ => FrameType::Record,
        };
        context.transmit(frame, frame_type, Ticket::None);
    }
}

/// Returns the bytes that it queued.
pub fn queue_head(context: &mut Context, unit: UnitId) -> usize {
    let head = context.ledger.get_head(unit);
    let head = head.filter(|_| !context.convergence.is_active(context.now_ms));
    let Some(head) = head.filter(|_| has_room(context, CERTIFICATE_RANK)) else {
        return 0;
    };
    let bytes = head.item.bytes.clone();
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
    let silent = context
        .ledger
        .iter_heads()
        .filter(|head| head.slot < cutoff);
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

fn has_room(context: &Context, rank: u32) -> bool {
    let ahead =
        (context.outbox.queue.iter()).filter(|item| !item.generation.is_live && item.rank <= rank);
    ahead.map(|item| item.bytes.len()).sum::<usize>()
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
