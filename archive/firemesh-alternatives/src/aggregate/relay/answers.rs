//! What neighbours have pulled, and the records to spread. One broadcast answer serves everyone.

use std::collections::{BTreeMap, BTreeSet};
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
use firemesh_proto::common::budget::Budget;
use firemesh_proto::common::records::{HeldRecord, RecordKind, compute_record_id};

/// Shares of the channel for one relay, before coding. A dozen relays may answer at once.
const ANSWER_SHARE: f64 = 0.035;
const PROOF_SHARE: f64 = 0.008;
/// A request that arrives this soon after its answer was made before the answer arrived.
const REPEAT_GUARD: Duration = ms(450);
/// A bundle that arrived this recently is still on its way through the stream.
const TRANSIT_GUARD: Duration = ms(200);
/// What a requester is charged for each head.
const HEAD_BYTES: usize = 30;
/// Items are queued this far ahead of the stream.
const LANE_BYTES: usize = 1200;
pub const RANK_STEP_BYTES: usize = 8000;
/// For a requester that has asked for more than a restart explains. It is served at a fraction of the rate.
pub const GREEDY_RANK: usize = 1000;
pub const BULK_HEAD_COUNT: usize = 150;
const GREEDY_COST_FACTOR: usize = 24;
/// Honest nodes seldom need a bundle again, so that counts more against the requester.
const REPEAT_COST_FACTOR: usize = 3;
const MAX_WHOLE_BUNDLE_COUNT: usize = 2;
const REQUEST_LIFETIME: Duration = ms(1000);
const MAX_BUNDLE_REQUEST_COUNT: usize = 32;
/// An answer is not the first copy, so it says nothing about the distance.
const ANSWER_HOP_COUNT: u8 = 1;

pub struct Answers {
    heads: BTreeMap<UnitId, HeadRequest>,
    /// When each unit was last answered for, and from which head.
    answered: BTreeMap<UnitId, (Monotonic, Slot)>,
    bundles: Vec<BundleRequest>,
    new_records: BTreeMap<(RecordKind, u64), HeldRecord>,
    requested_records: BTreeMap<(RecordKind, u64), (HeldRecord, usize)>,
    /// Ids of the bundles and records that were sent within the repeat guard.
    recent_ids: BTreeMap<u64, Monotonic>,
    /// The members that each of those bundles had in their explicit form.
    explicit_units: BTreeMap<u64, BTreeSet<UnitId>>,
    /// The units and bundles whose answers are in the lane.
    queued_units: Vec<UnitId>,
    queued_ids: Vec<u64>,
    busy_until: Monotonic,
    greedy_paused_until: Monotonic,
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

struct BundleRequest {
    bundle: VerifiedBundle,
    rank: usize,
    /// A requester that still needs the bundle then asks again.
    expires_at: Option<Monotonic>,
    /// The members to send in their explicit form.
    units: BTreeSet<UnitId>,
}

impl Answers {
    pub fn new(context: &Context) -> Self {
        let (answer_rate, proof_rate) = (
            get_byte_rate(context, ANSWER_SHARE),
            get_byte_rate(context, PROOF_SHARE),
        );
        Self {
            heads: BTreeMap::new(),
            answered: BTreeMap::new(),
            bundles: Vec::new(),
            new_records: BTreeMap::new(),
            requested_records: BTreeMap::new(),
            recent_ids: BTreeMap::new(),
            explicit_units: BTreeMap::new(),
            queued_units: Vec::new(),
            queued_ids: Vec::new(),
            busy_until: context.time.now,
            greedy_paused_until: context.time.now,
            answer_budget: Budget::new(answer_rate, answer_rate / 2.0),
            proof_budget: Budget::new(proof_rate, 4.0 * proof_rate),
        }
    }

    pub fn is_busy(&self, now: Monotonic) -> bool {
        now < self.busy_until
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

    /// Queues a bundle with `unit` in its explicit form, or with all members so if there is none.
    /// Returns the bytes that this adds.
    pub fn push_bundle(
        &mut self,
        bundle: &VerifiedBundle,
        unit: Option<UnitId>,
        rank: usize,
        expires_at: Option<Monotonic>,
    ) -> usize {
        let sent_units = self.explicit_units.get(&get_short_id(bundle));
        let units: Vec<_> = (bundle.runs().iter().map(|run| run.certificate.key.unit))
            .filter(|member| unit.is_none_or(|unit| unit == *member))
            .filter(|member| sent_units.is_none_or(|units| !units.contains(member)))
            .collect();
        if units.is_empty() {
            return 0;
        }
        let index = self
            .bundles
            .iter()
            .position(|request| request.bundle.id() == bundle.id())
            .unwrap_or_else(|| {
                self.bundles.push(BundleRequest {
                    bundle: bundle.clone(),
                    rank,
                    expires_at,
                    units: BTreeSet::new(),
                });
                self.bundles.len() - 1
            });
        let request = &mut self.bundles[index];
        let unit_count = request.units.len();
        request.units.extend(units);
        request.rank = request.rank.min(rank);
        let byte_count = HEAD_BYTES * (request.units.len() - unit_count)
            + if unit_count == 0 {
                3 * bundle.runs().len()
            } else {
                0
            };
        self.bundles.sort_by_key(|request| request.rank);
        self.bundles.truncate(MAX_BUNDLE_REQUEST_COUNT);
        byte_count
    }

    /// Returns about how many bytes the pull adds to the answers. `base_rank` is the requester's,
    /// and `backlog` is how long the live lane has not been empty.
    pub fn add_requests(
        &mut self,
        context: &Context,
        pull: &Pull,
        base_rank: usize,
        backlog: Duration,
    ) -> usize {
        let (now, replica) = (context.time.now, &context.replica);
        let mut byte_count = 0;

        let rank = base_rank + pull.heads.len() * HEAD_BYTES / RANK_STEP_BYTES;
        for (unit, slot) in &pull.heads {
            let Some(head) = replica
                .chains
                .get_head(*unit)
                .filter(|head| head.slot > *slot && !context.is_outdated(head.slot))
            else {
                continue;
            };
            let is_in_transit = now - head.received_at < TRANSIT_GUARD + backlog
                && head.slot <= slot + Slot::from(head.run_length.max(context.schedule.cadence));
            let is_repeat = self.answered.get(unit).is_some_and(|(at, from_slot)| {
                now - *at < REPEAT_GUARD + backlog.min(REPEAT_GUARD) && from_slot <= slot
            });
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
        if base_rank >= GREEDY_RANK {
            // Heads keep its picture alive. The rest it can overhear or do without.
            return byte_count;
        }
        let whole = &pull.bundles[..pull.bundles.len().min(MAX_WHOLE_BUNDLE_COUNT)];
        for (entries, is_whole) in [(whole, true), (&pull.members[..], false)] {
            for (unit, slot) in entries {
                if let Some(held) = replica
                    .chains
                    .get(*unit, *slot)
                    .or_else(|| replica.chains.get_tip(*unit, *slot))
                {
                    byte_count += REPEAT_COST_FACTOR
                        * self.push_bundle(
                            &held.bundle,
                            (!is_whole).then_some(*unit),
                            base_rank,
                            Some(now + REQUEST_LIFETIME),
                        );
                }
            }
        }
        for certificate in pull
            .certificates
            .iter()
            .filter_map(|key| replica.directory.get_certificate(*key))
        {
            let record = HeldRecord::new(
                RecordKind::Certificate,
                &Record::Certificate(certificate.clone()).encode(),
            );
            // Nearly every node has the roster, and its certificates are the cheapest large answer to ask for.
            let is_from_roster = replica.records.get(record.id).is_none();
            byte_count += self.request_record(
                &record,
                if is_from_roster {
                    GREEDY_RANK
                } else {
                    base_rank
                },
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

    /// Queues the new records, of which key changes must precede the bundles that need them.
    pub fn send_new_records(&mut self, context: &Context, fragmenter: &mut Fragmenter) {
        let now = context.time.now;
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
    }

    /// Queues the new certificates that the explicit `heads` in the live lane cannot resolve without.
    pub fn send_certificates(
        &mut self,
        context: &Context,
        fragmenter: &mut Fragmenter,
        heads: &[(UnitId, Slot)],
    ) {
        for certificate in
            (heads.iter()).filter_map(|(unit, _)| context.replica.directory.get_current(*unit))
        {
            if self.new_records.is_empty() {
                return;
            }
            let id = compute_record_id(&Record::Certificate(certificate.clone()).encode());
            if let Some(record) = self.new_records.remove(&(RecordKind::Certificate, id)) {
                self.send_record(context, fragmenter, &record, Lane::Live);
            }
        }
    }

    /// An explicit head in the live lane answers every request for it.
    pub fn note_explicit_heads(&mut self, now: Monotonic, heads: &[(UnitId, Slot)]) {
        for (unit, slot) in heads {
            self.answered.insert(*unit, (now, 0));
            self.heads
                .entry(*unit)
                .and_modify(|request| request.slot = request.slot.max(*slot));
        }
    }

    pub fn fill_lanes(&mut self, context: &mut Context, fragmenter: &mut Fragmenter) {
        let now = context.time.now;
        if self
            .heads
            .values()
            .filter(|request| {
                request.rank < GREEDY_RANK && request.slot + MAX_BASE_DISTANCE < context.time.slot
            })
            .count()
            > BULK_HEAD_COUNT
        {
            self.busy_until = now + 2 * REPEAT_GUARD;
        }
        self.bundles
            .retain(|request| request.expires_at.is_none_or(|at| now < at));
        self.recent_ids
            .retain(|_, sent_at| now - *sent_at < REPEAT_GUARD);
        self.explicit_units
            .retain(|id, _| self.recent_ids.contains_key(id));
        // An answer counts as given from when its last byte has left the lane.
        if fragmenter.count_bytes(Lane::Answer) > 0 {
            for unit in &self.queued_units {
                self.answered.entry(*unit).and_modify(|(at, _)| *at = now);
            }
            self.recent_ids
                .extend(self.queued_ids.iter().map(|id| (*id, now)));
            return;
        }
        let chains = &context.replica.chains;
        self.heads
            .retain(|unit, request| get_head_slot(chains, *unit) > request.slot);
        self.queued_units.clear();
        self.queued_ids.clear();
        while fragmenter.count_bytes(Lane::Answer) < LANE_BYTES
            && self.answer_budget.has_balance(now)
        {
            let ranks = self
                .heads
                .values()
                .map(|request| request.rank)
                .chain(self.bundles.iter().map(|request| request.rank));
            let is_greedy = ranks
                .chain(self.requested_records.values().map(|(_, rank)| *rank))
                .all(|rank| rank >= GREEDY_RANK);
            // The budget stays nearly full for the others.
            if is_greedy && (self.answer_budget.get_spent() > 0.0 || now < self.greedy_paused_until)
            {
                return;
            }
            let answer = self
                .answer_record(context, fragmenter)
                .or_else(|| self.answer_bundle(context, fragmenter));
            let Some(length) = answer.or_else(|| self.answer_head(context, fragmenter)) else {
                return;
            };
            self.answer_budget.charge(length as f64);
            if is_greedy {
                self.greedy_paused_until = now
                    + Duration::from_secs_f64(
                        (GREEDY_COST_FACTOR * length) as f64 / get_byte_rate(context, ANSWER_SHARE),
                    );
            }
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
        let item = match record.kind {
            RecordKind::Proof => Item::Proof(&record.bytes),
            RecordKind::Certificate if context.replica.records.get(record.id).is_none() => {
                Item::Certificate(&record.bytes)
            }
            _ => Item::Record(&record.bytes),
        };
        tracing::trace!(kind = ?record.kind, length = record.bytes.len(), "item");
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
            .chain(self.bundles.iter().map(|request| request.rank));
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
        let rank = self.bundles.first()?.rank;
        if self.heads.values().any(|request| request.rank < rank) {
            return None;
        }
        let BundleRequest { bundle, units, .. } = self.bundles.remove(0);
        self.recent_ids
            .insert(get_short_id(&bundle), context.time.now);
        self.queued_ids.push(get_short_id(&bundle));
        self.explicit_units
            .entry(get_short_id(&bundle))
            .or_default()
            .extend(&units);
        // The bundle's own slot as the current one keeps every run whole.
        let wire = encode_bundle(&context.replica, bundle.slot(), &bundle, |run| {
            (!units.contains(&run.certificate.key.unit)).then_some(bundle.slot())
        })?;
        Some(push_bundle_item(
            context,
            fragmenter,
            Lane::Answer,
            wire,
            ANSWER_HOP_COUNT,
            false,
        ))
    }

    /// Sends the newest bundle of a requested unit, live units before silent ones. Its runs reach
    /// back to the requester's heads, so no older bundle is sent again.
    fn answer_head(&mut self, context: &mut Context, fragmenter: &mut Fragmenter) -> Option<usize> {
        let (replica, current_slot) = (&context.replica, context.time.slot);
        self.heads
            .retain(|unit, request| get_head_slot(&replica.chains, *unit) > request.slot);
        let next_bundles = self.heads.iter().filter_map(|(unit, request)| {
            Some((&replica.chains.get_newest(*unit)?.bundle, request.rank))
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
                self.queued_units.push(unit);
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
