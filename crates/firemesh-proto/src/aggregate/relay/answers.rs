//! What neighbours have pulled, and the records to spread. One broadcast answer serves everyone.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_log::{Record, Run, VerifiedBundle};
use firemesh_types::{Monotonic, Slot, UnitId};

use super::forwarding::{get_byte_rate, push_bundle_item};
use crate::aggregate::bundle_encoder::{MAX_BASE_DISTANCE, encode_bundle};
use crate::aggregate::context::{Context, ms};
use crate::aggregate::stream::fragments::{Fragmenter, Lane};
use crate::aggregate::survey::get_head_slot;
use crate::aggregate::wire::item::Item;
use crate::aggregate::wire::pull::Pull;
use crate::common::budget::Budget;
use crate::common::records::{HeldRecord, RecordKind};

/// Shares of the channel for one relay, before coding. A dozen relays may answer at once.
const ANSWER_SHARE: f64 = 0.018;
const PROOF_SHARE: f64 = 0.008;
/// Up to this gap, the missed updates are cheaper than an explicit head.
const MAX_CATCH_UP_SLOTS: Slot = 8;
/// A request that arrives this soon after its answer was made before the answer arrived.
const REPEAT_GUARD: Duration = ms(450);
/// A bundle that arrived this recently is still on its way through the stream.
const TRANSIT_GUARD: Duration = ms(200);
/// What a requester is charged for each head.
const HEAD_BYTES: usize = 30;
/// Items are queued this far ahead of the stream.
const LANE_BYTES: usize = 1200;
const RANK_STEP_BYTES: usize = 8000;
const MAX_BUNDLE_REQUEST_COUNT: usize = 32;
/// An answer is not the first copy, so it says nothing about the distance.
const ANSWER_HOP_COUNT: u8 = 1;

pub struct Answers {
    heads: BTreeMap<UnitId, HeadRequest>,
    /// When each unit was last answered for, and from which head.
    answered: BTreeMap<UnitId, (Monotonic, Slot)>,
    /// Each with its rank.
    bundles: Vec<(VerifiedBundle, usize)>,
    new_records: BTreeMap<(RecordKind, u64), HeldRecord>,
    requested_records: BTreeMap<(RecordKind, u64), (HeldRecord, usize)>,
    /// Ids of the bundles and records that were sent within the repeat guard.
    recent_ids: BTreeMap<u64, Monotonic>,
    answer_budget: Budget,
    proof_budget: Budget,
}

/// Requests are served by rank: the bytes that the requester has recently asked for. So a small
/// repair overtakes a restarted node's catch-up, and both overtake a leech.
#[derive(Clone, Copy)]
struct HeadRequest {
    /// The head that the requester holds.
    slot: Slot,
    rank: usize,
}

impl Answers {
    pub fn new(context: &Context) -> Self {
        let (answer_rate, proof_rate) = (
            get_byte_rate(context, ANSWER_SHARE),
            get_byte_rate(context, PROOF_SHARE),
        );
        // A restarted node has about four seconds to get every head.
        let catch_up_rate =
            1000.0 + (context.replica.directory.get_unit_count() * HEAD_BYTES) as f64 / 3.0;
        Self {
            heads: BTreeMap::new(),
            answered: BTreeMap::new(),
            bundles: Vec::new(),
            new_records: BTreeMap::new(),
            requested_records: BTreeMap::new(),
            recent_ids: BTreeMap::new(),
            answer_budget: Budget::new(
                answer_rate.min(catch_up_rate),
                answer_rate.min(2.0 * catch_up_rate),
            ),
            proof_budget: Budget::new(proof_rate, 4.0 * proof_rate),
        }
    }

    /// Takes a record that this relay has just learned.
    pub fn push_new_record(&mut self, record: &HeldRecord) {
        self.new_records
            .insert((record.kind, record.id), record.clone());
    }

    /// Returns the bytes that this adds.
    fn request_record(&mut self, record: &HeldRecord, rank: usize) -> usize {
        let key = (record.kind, record.id);
        if self.recent_ids.contains_key(&record.id) || self.new_records.contains_key(&key) {
            return 0;
        }
        let is_new = !self.requested_records.contains_key(&key);
        let (_, held_rank) = self
            .requested_records
            .entry(key)
            .or_insert((record.clone(), rank));
        *held_rank = rank.min(*held_rank);
        if is_new { record.bytes.len() } else { 0 }
    }

    /// Returns the bytes that this adds.
    pub fn push_bundle(&mut self, bundle: VerifiedBundle, rank: usize) -> usize {
        if let Some((_, held_rank)) = self
            .bundles
            .iter_mut()
            .find(|(queued, _)| queued.id() == bundle.id())
        {
            *held_rank = rank.min(*held_rank);
            return 0;
        }
        if self.recent_ids.contains_key(&get_short_id(&bundle)) {
            return 0;
        }
        let byte_count = HEAD_BYTES * bundle.runs().len();
        self.bundles.push((bundle, rank));
        self.bundles.sort_by_key(|(_, rank)| *rank);
        self.bundles.truncate(MAX_BUNDLE_REQUEST_COUNT);
        byte_count
    }

    /// Returns about how many bytes the pull adds to the answers. `spent_bytes` is the requester's.
    pub fn add_requests(&mut self, context: &Context, pull: &Pull, spent_bytes: usize) -> usize {
        let (now, replica) = (context.time.now, &context.replica);
        let mut byte_count = 0;
        let base_rank = spent_bytes / RANK_STEP_BYTES;
        let rank = base_rank + pull.heads.len() * HEAD_BYTES / RANK_STEP_BYTES;
        for (unit, slot) in &pull.heads {
            let Some(head) = replica
                .chains
                .get_head(*unit)
                .filter(|head| head.slot > *slot)
            else {
                continue;
            };
            let is_in_transit = now - head.received_at < TRANSIT_GUARD
                && head.slot <= slot + Slot::from(context.schedule.cadence);
            let is_repeat = self
                .answered
                .get(unit)
                .is_some_and(|(at, from_slot)| now - *at < REPEAT_GUARD && from_slot <= slot);
            if !is_in_transit && !is_repeat {
                byte_count += if self.heads.contains_key(unit) {
                    0
                } else {
                    HEAD_BYTES
                };
                let held = self
                    .heads
                    .entry(*unit)
                    .or_insert(HeadRequest { slot: *slot, rank });
                if (rank, *slot) < (held.rank, held.slot) {
                    *held = HeadRequest { slot: *slot, rank };
                }
            }
        }
        for (unit, slot) in &pull.bundles {
            if let Some(held) = replica
                .chains
                .get(*unit, *slot)
                .or_else(|| replica.chains.get_tip(*unit, *slot))
            {
                byte_count += self.push_bundle(held.bundle.clone(), base_rank);
            }
        }
        for certificate in pull
            .certificates
            .iter()
            .filter_map(|key| replica.directory.get_certificate(*key))
        {
            byte_count += self.request_record(
                &HeldRecord::new(
                    RecordKind::Certificate,
                    &Record::Certificate(certificate.clone()).encode(),
                ),
                base_rank,
            );
        }
        if let Some(checksums) = &pull.record_checksums {
            byte_count += replica
                .records
                .iter_differing(pull.time_ms as u8, checksums)
                .map(|record| self.request_record(record, base_rank))
                .sum::<usize>();
        }
        byte_count
    }

    pub fn fill_lanes(&mut self, context: &mut Context, fragmenter: &mut Fragmenter) {
        let now = context.time.now;
        self.recent_ids
            .retain(|_, sent_at| now - *sent_at < REPEAT_GUARD);
        while let Some(record) = self.pop_new_record(now, fragmenter) {
            let is_key_change = matches!(
                record.kind,
                RecordKind::Certificate | RecordKind::Revocation
            );
            self.send_record(
                context,
                fragmenter,
                &record,
                if is_key_change {
                    Lane::Live
                } else {
                    Lane::Answer
                },
            );
        }
        while fragmenter.count_bytes(Lane::Answer) < LANE_BYTES
            && self.answer_budget.has_balance(now)
        {
            let answer = self
                .answer_record(context, fragmenter)
                .or_else(|| self.answer_bundle(context, fragmenter));
            let Some(length) = answer.or_else(|| self.answer_head(context, fragmenter)) else {
                return;
            };
            self.answer_budget.charge(length as f64);
        }
    }

    /// Takes the most urgent new record whose lane and budget have room.
    fn pop_new_record(&mut self, now: Monotonic, fragmenter: &Fragmenter) -> Option<HeldRecord> {
        let has_proof_budget = self.proof_budget.has_balance(now);
        let key = *self.new_records.keys().find(|(kind, _)| match kind {
            RecordKind::Certificate | RecordKind::Revocation => {
                fragmenter.count_bytes(Lane::Live) < LANE_BYTES / 4
            }
            RecordKind::Proof => has_proof_budget,
            RecordKind::HopKey | RecordKind::Perimeter | RecordKind::RosterCertificate => {
                fragmenter.count_bytes(Lane::Bulk) < LANE_BYTES
            }
        })?;
        let record = self.new_records.remove(&key)?;
        self.proof_budget
            .charge(if record.kind == RecordKind::Proof {
                record.bytes.len() as f64
            } else {
                0.0
            });
        Some(record)
    }

    /// Hop keys and perimeters always take the bulk lane.
    fn send_record(
        &mut self,
        context: &Context,
        fragmenter: &mut Fragmenter,
        record: &HeldRecord,
        lane: Lane,
    ) {
        let item = if record.kind == RecordKind::Proof {
            Item::Proof(&record.bytes)
        } else {
            Item::Record(&record.bytes)
        };
        self.recent_ids.insert(record.id, context.time.now);
        fragmenter.push_item(
            if record.kind >= RecordKind::HopKey {
                Lane::Bulk
            } else {
                lane
            },
            item.encode(context.time.slot),
        );
    }

    /// Heads go first within a rank, except for the certificates that they may need.
    fn answer_record(&mut self, context: &Context, fragmenter: &mut Fragmenter) -> Option<usize> {
        let other_ranks = self
            .heads
            .values()
            .map(|request| request.rank)
            .chain(self.bundles.iter().map(|(_, rank)| *rank));
        let other_rank = other_ranks.min().unwrap_or(usize::MAX);
        let is_due = |kind: RecordKind, rank: usize| match kind {
            RecordKind::Certificate | RecordKind::Revocation => rank <= other_rank,
            RecordKind::Proof => rank < other_rank,
            RecordKind::HopKey | RecordKind::Perimeter | RecordKind::RosterCertificate => {
                rank < other_rank && fragmenter.count_bytes(Lane::Bulk) < LANE_BYTES
            }
        };
        let due = self
            .requested_records
            .iter()
            .filter(|((kind, _), (_, rank))| is_due(*kind, *rank));
        let key = *due.min_by_key(|(_, (_, rank))| *rank)?.0;
        let (record, _) = self.requested_records.remove(&key)?;
        self.send_record(context, fragmenter, &record, Lane::Answer);
        // The bulk lane has its own budget.
        Some(if record.kind >= RecordKind::HopKey {
            0
        } else {
            record.bytes.len()
        })
    }

    fn answer_bundle(
        &mut self,
        context: &mut Context,
        fragmenter: &mut Fragmenter,
    ) -> Option<usize> {
        let rank = self.bundles.first()?.1;
        if self.heads.values().any(|request| request.rank < rank) {
            return None;
        }
        let (bundle, _) = self.bundles.remove(0);
        self.note_answered(context.time.now, &bundle);
        self.recent_ids
            .insert(get_short_id(&bundle), context.time.now);
        // The bundle's own slot as the current one keeps every run whole.
        let wire = encode_bundle(&context.replica, bundle.slot(), &bundle, |_| None)?;
        Some(push_bundle_item(
            context,
            fragmenter,
            Lane::Answer,
            wire,
            ANSWER_HOP_COUNT,
            false,
        ))
    }

    /// Sends one bundle towards the requested heads: live units before silent ones.
    fn answer_head(&mut self, context: &mut Context, fragmenter: &mut Fragmenter) -> Option<usize> {
        let (replica, current_slot) = (&context.replica, context.time.slot);
        self.heads
            .retain(|unit, request| get_head_slot(&replica.chains, *unit) > request.slot);
        let find_next = |unit: UnitId, slot: Slot| {
            let is_recent = slot + MAX_CATCH_UP_SLOTS >= current_slot;
            replica
                .chains
                .get(unit, slot + 1)
                .filter(|held| is_recent && held.bundle.slot() > slot)
                .or_else(|| replica.chains.get_newest(unit))
        };
        let next_bundles = self.heads.iter().filter_map(|(unit, request)| {
            Some((&find_next(*unit, request.slot)?.bundle, request.rank))
        });
        let is_silent = |bundle: &VerifiedBundle| bundle.slot() + MAX_BASE_DISTANCE < current_slot;
        let bundle = next_bundles
            .min_by_key(|(bundle, rank)| (*rank, is_silent(bundle), bundle.slot()))?
            .0
            .clone();
        let get_known_slot = |run: &Run| {
            Some(
                self.heads
                    .get(&run.certificate.key.unit)
                    .map_or(bundle.slot(), |request| request.slot),
            )
        };
        let wire = encode_bundle(replica, current_slot, &bundle, get_known_slot);
        self.note_answered(context.time.now, &bundle);
        Some(push_bundle_item(
            context,
            fragmenter,
            Lane::Answer,
            wire?,
            ANSWER_HOP_COUNT,
            true,
        ))
    }

    fn note_answered(&mut self, now: Monotonic, bundle: &VerifiedBundle) {
        for unit in bundle.runs().iter().map(|run| run.certificate.key.unit) {
            if let Some(request) = self
                .heads
                .get_mut(&unit)
                .filter(|request| request.slot < bundle.slot())
            {
                let from_slot = std::mem::replace(&mut request.slot, bundle.slot());
                let answered = self.answered.entry(unit).or_insert((now, from_slot));
                let is_continued = now - answered.0 < REPEAT_GUARD;
                *answered = (
                    now,
                    if is_continued {
                        answered.1.min(from_slot)
                    } else {
                        from_slot
                    },
                );
            }
        }
    }
}

fn get_short_id(bundle: &VerifiedBundle) -> u64 {
    u128::from_be_bytes(bundle.id()) as u64
}
