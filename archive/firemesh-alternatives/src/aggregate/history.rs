//! Thirty minutes of verified updates on disk, and the search in them for hidden forks.
//!
//! Two chains of one key that overlap in time differ at the end of the shorter one. So relays
//! broadcast the ends of the segments that they hold ("tips"), and every listener compares them
//! with its own history. A mismatch pulls the other half of the proof.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use firemesh_log::{Bundle, Certificate, HashedUpdate, Scheme};
use firemesh_types::{KeyId, Monotonic, Slot, UnitId};

use super::bundle_encoder::{WrittenHeads, encode_bundle};
use super::context::{Context, ms};
use super::intake::{Intake, Source};
use super::survey::get_silence_cutoff;
use super::wire::bundle::{Resolver, WireBundle};
use super::wire::item::Tip;
use crate::replica::Replica;
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_proto::common::budget::Budget;
use firemesh_proto::common::directory::Directory;
use firemesh_proto::{Output, StateFile, StoredState};

pub const FILE_VERSION: u8 = 1;
/// Set in the version of a file whose seals are not aggregates, which no other scheme can parse.
const ED25519_VERSION_FLAG: u8 = 0x80;
pub const RETENTION_MS: u64 = 31 * 60 * 1000;
const SEGMENT_MS: u64 = 10_000;
pub const MIN_SEGMENT_COUNT: usize = (RETENTION_MS / SEGMENT_MS) as usize;
const APPEND_INTERVAL: Duration = ms(2000);
/// A bundle is written within this time of its slot.
const ARRIVAL_MS: u64 = 4000;
const HEADS_INTERVAL: Duration = ms(5000);
/// For each relay. Relays take turns, so that false tips from one cannot delay those of another.
const MAX_LOOKUP_COUNT: usize = 1024;
const MAX_FOUND_COUNT: usize = 4096;

/// A tip's unit and slot, and the relay that sent it.
type LookupKey = (UnitId, Slot, UnitId);

pub struct History {
    /// Each is named by the slot in which it was begun.
    segments: BTreeSet<Slot>,
    open_segment: Option<(Slot, WrittenHeads)>,
    unwritten: Vec<u8>,
    next_append_at: Monotonic,
    stored_heads: Vec<u8>,
    silent_heads: Vec<(UnitId, Slot)>,
    next_heads_at: Monotonic,
    /// The checksum and salt of each tip that waits for a segment.
    lookups: BTreeMap<LookupKey, (u32, u32)>,
    last_served_relay: UnitId,
    /// What the history holds at a tip, so that a repeated tip costs no load.
    found: HashMap<(Slot, UnitId), Option<HashedUpdate>>,
    /// The segments still to load for these lookups.
    loading: Option<(Vec<LookupKey>, Vec<Slot>)>,
    is_load_pending: bool,
    load_budget: Budget,
}

/// A tip that contradicts this node's history, and the relay that can supply its bundle.
pub struct Contradiction {
    pub relay: UnitId,
    pub tip: Tip,
}

impl History {
    pub fn new(stored: &StoredState) -> Self {
        Self {
            segments: stored.history_segments.iter().copied().collect(),
            open_segment: None,
            unwritten: Vec::new(),
            next_append_at: Monotonic::default(),
            stored_heads: stored.heads.clone(),
            silent_heads: Vec::new(),
            next_heads_at: Monotonic::default(),
            lookups: BTreeMap::new(),
            last_served_relay: UnitId(0),
            found: HashMap::new(),
            loading: None,
            is_load_pending: false,
            load_budget: Budget::new(5.0, 10.0),
        }
    }

    pub fn add_bundle(&mut self, context: &mut Context, bundle: &Bundle) {
        let slot = context.time.slot;
        if self.open_segment.as_ref().is_none_or(|(first_slot, _)| {
            first_slot.abs_diff(slot) >= to_slot_count(context, SEGMENT_MS)
        }) {
            self.begin_segment(context);
        }
        if let Some((_, written_heads)) = &mut self.open_segment
            && let Some(wire) = written_heads.encode(&context.replica, slot, bundle)
        {
            write_bundle(&mut self.unwritten, &wire);
        }
    }

    pub fn poll(&mut self, context: &mut Context, intake: &mut Intake) {
        let now = context.time.now;
        for bundle in read_bundles(&std::mem::take(&mut self.stored_heads), &context.replica) {
            intake.add_bundle(context, bundle, Source::StoredHead);
        }
        if now >= self.next_append_at {
            self.next_append_at = now + APPEND_INTERVAL;
            self.append(context);
        }
        if now >= self.next_heads_at && !context.replica.picture.is_holding_back() {
            self.next_heads_at = now + HEADS_INTERVAL;
            self.store_silent_heads(context);
        }
        self.request_segment(context);
    }

    /// Returns the tips that contradict an update in memory. The others are looked up on disk.
    pub fn check_tips(
        &mut self,
        context: &Context,
        relay: UnitId,
        salt: u32,
        tips: &[Tip],
    ) -> Vec<Contradiction> {
        let (chains, directory) = (&context.replica.chains, &context.replica.directory);
        let uptime_ms = context.replica.get_uptime(context.time.now).as_millis() as u64;
        let boot_slot = (context.time.slot + 2).saturating_sub(to_slot_count(context, uptime_ms));
        let mut lookup_count = self.lookups.keys().filter(|key| key.2 == relay).count();
        let mut contradictions = Vec::new();
        for tip in tips {
            let Some(key) = (directory.get_current(tip.unit))
                .map(|certificate| certificate.key)
                .filter(|key| directory.get_proof(*key).is_none())
            else {
                continue;
            };
            let agreement = (chains.iter_held(tip.unit))
                .filter(|held| held.get_key() == key)
                .find_map(|held| tip.agrees_with(held.get_update(), salt));
            // Memory lacks what an earlier boot held, and what has left the recent updates.
            let may_be_on_disk = tip.slot <= boot_slot
                || chains
                    .iter_recent(tip.unit)
                    .next()
                    .is_some_and(|held| tip.slot < held.slot)
                    && !chains.is_in_gap(tip.unit, tip.slot);
            if let Some(agrees) = agreement {
                contradictions.extend((!agrees).then_some(Contradiction { relay, tip: *tip }));
            } else if may_be_on_disk
                && self.found.get(&(tip.slot, tip.unit)).is_none_or(|found| {
                    found.is_some_and(|update| tip.agrees_with(&update, salt) == Some(false))
                })
                && lookup_count < MAX_LOOKUP_COUNT
            {
                self.lookups
                    .insert((tip.unit, tip.slot, relay), (tip.checksum, salt));
                lookup_count += 1;
            }
        }
        contradictions
    }

    /// Searches a loaded segment. The evidence for each contradiction goes to `intake`.
    pub fn search_segment(
        &mut self,
        context: &Context,
        intake: &mut Intake,
        bytes: &[u8],
    ) -> Vec<Contradiction> {
        self.is_load_pending = false;
        let mut contradictions = Vec::new();
        for bundle in read_bundles(bytes, &context.replica) {
            for update in bundle.runs().iter().flat_map(|run| &run.updates) {
                let unit = update.key().unit;
                // A link confirms or denies the slots that it reaches back to.
                let first_slot = update
                    .update()
                    .previous
                    .map_or(update.slot(), |link| link.slot);
                if !context.replica.directory.is_current(update.key()) {
                    continue;
                }
                let keys = (unit, first_slot, UnitId(0))..=(unit, update.slot(), UnitId(u16::MAX));
                for ((_, slot, relay), (checksum, salt)) in
                    self.lookups.extract_if(keys, |_, _| true)
                {
                    let tip = Tip {
                        unit,
                        slot,
                        checksum,
                    };
                    self.found.insert((slot, unit), Some(*update));
                    if tip.agrees_with(update, salt) == Some(false) {
                        intake.add_bundle(
                            context,
                            bundle.clone(),
                            Source::StoredWitness(unit, update.slot()),
                        );
                        contradictions.push(Contradiction { relay, tip });
                    }
                }
            }
        }
        contradictions
    }

    /// Loads the segments for the oldest lookups of the next relay, one at a time.
    fn request_segment(&mut self, context: &mut Context) {
        if self.is_load_pending
            || self.lookups.is_empty()
            || !self.load_budget.has_balance(context.time.now)
        {
            return;
        }
        let arrival_slots = to_slot_count(context, ARRIVAL_MS);
        let (searched, segments) = self.loading.get_or_insert_with(|| {
            let get_turn = |relay: UnitId| {
                relay
                    .0
                    .wrapping_sub(self.last_served_relay.0)
                    .wrapping_sub(1)
            };
            let (_, first_slot, relay) = (self.lookups.keys().copied())
                .min_by_key(|(_, slot, relay)| (get_turn(*relay), *slot))
                .unwrap_or((UnitId(0), 0, UnitId(0)));
            self.last_served_relay = relay;
            let last_slot = first_slot + arrival_slots;
            let covering = self.segments.range(..=first_slot).next_back();
            (
                (self.lookups.keys().copied())
                    .filter(|(_, slot, _)| (first_slot..=last_slot).contains(slot))
                    .collect(),
                self.segments
                    .range(first_slot + 1..=last_slot + arrival_slots)
                    .rev()
                    .chain(covering)
                    .copied()
                    .collect(),
            )
        });
        if let Some(segment) = segments.pop() {
            self.append(context);
            self.load_budget.charge(1.0);
            self.is_load_pending = true;
            context
                .outputs
                .push(Output::Load(StateFile::History(segment)));
            return;
        }
        if self.found.len() > MAX_FOUND_COUNT {
            self.found.clear();
        }
        for (unit, slot, relay) in searched.drain(..) {
            if self.lookups.remove(&(unit, slot, relay)).is_some() {
                self.found.insert((slot, unit), None);
            }
        }
        self.loading = None;
    }

    fn begin_segment(&mut self, context: &mut Context) {
        self.append(context);
        let slot = context.time.slot;
        let oldest_slot = slot.saturating_sub(to_slot_count(context, RETENTION_MS));
        // A segment of this name is from an earlier boot, and may end in a torn bundle.
        let mut removed = Vec::from_iter(self.segments.take(&slot));
        while let Some(expired) = take_expired(&mut self.segments, oldest_slot..slot) {
            if expired < oldest_slot {
                context.replica.chains.remove_tips_before(expired);
            }
            removed.push(expired);
        }
        context.outputs.extend(
            removed
                .into_iter()
                .map(|first_slot| Output::Remove(StateFile::History(first_slot))),
        );
        self.segments.insert(slot);
        self.open_segment = Some((slot, WrittenHeads::default()));
        self.unwritten.push(get_file_version(&context.replica));
    }

    fn append(&mut self, context: &mut Context) {
        if let Some((first_slot, _)) = self
            .open_segment
            .as_ref()
            .filter(|_| !self.unwritten.is_empty())
        {
            context.outputs.push(Output::Append {
                file: StateFile::History(*first_slot),
                bytes: std::mem::take(&mut self.unwritten),
            });
        }
    }

    /// Keeps silent units listed across a restart, even if no neighbour remembers them.
    fn store_silent_heads(&mut self, context: &mut Context) {
        let (replica, cutoff) = (
            &context.replica,
            get_silence_cutoff(context, context.time.slot),
        );
        let is_silent = |unit: &UnitId| {
            replica
                .chains
                .get_head(*unit)
                .is_some_and(|head| head.slot < cutoff)
        };
        let silent: Vec<_> = replica
            .directory
            .iter_current()
            .filter(is_silent)
            .filter_map(|unit| replica.chains.get_newest(unit))
            .collect();
        let silent_heads: Vec<_> = silent
            .iter()
            .map(|held| (held.get_key().unit, held.slot))
            .collect();
        if silent_heads == self.silent_heads {
            return;
        }
        self.silent_heads = silent_heads;
        let mut bytes = vec![get_file_version(replica)];
        for bundle in silent
            .iter()
            .map(|held| (held.bundle.id(), &held.bundle))
            .collect::<BTreeMap<_, _>>()
            .into_values()
        {
            encode_bundle(replica, context.time.slot, bundle, |_| None)
                .inspect(|wire| write_bundle(&mut bytes, wire));
        }
        context.outputs.push(Output::Store {
            file: StateFile::Heads,
            bytes,
        });
    }
}

/// Removes a segment outside `retained_slots`, future ones first. Thirty minutes' worth always stay,
/// so that a wrong time cannot erase the history.
fn take_expired(segments: &mut BTreeSet<Slot>, retained_slots: Range<Slot>) -> Option<Slot> {
    if segments.len() <= MIN_SEGMENT_COUNT {
        return None;
    }
    let future = segments.last().filter(|slot| **slot >= retained_slots.end);
    let past = segments
        .first()
        .filter(|slot| **slot < retained_slots.start);
    let expired = *future.or(past)?;
    segments.take(&expired)
}

fn to_slot_count(context: &Context, duration_ms: u64) -> Slot {
    duration_ms.div_ceil(context.replica.get_incident().slot_ms.into())
}

fn get_file_version(replica: &Replica) -> u8 {
    match replica.own_log.get_scheme() {
        Scheme::Aggregate => FILE_VERSION,
        Scheme::Ed25519 | Scheme::HalfAggregate => FILE_VERSION | ED25519_VERSION_FLAG,
    }
}

/// A file is its version and then bundles in their wire form, with full slot numbers.
fn write_bundle(file: &mut Vec<u8>, wire: &WireBundle) {
    let mut writer = BitWriter::default();
    wire.write(&mut writer, Slot::MAX);
    file.extend(writer.finish());
}

/// Returns the bundles up to the first that does not parse. They are not verified, so a damaged
/// file can lose evidence but not invent any.
fn read_bundles(file: &[u8], replica: &Replica) -> Vec<Bundle> {
    if file.first() != Some(&get_file_version(replica)) {
        return Vec::new();
    }
    Vec::from_iter(
        decode_segment(file, &replica.directory)
            .into_iter()
            .flatten(),
    )
}

/// Returns the unverified bundles of a file of version 1, and `None` for each unreadable part.
pub fn decode_segment(file: &[u8], directory: &Directory) -> Vec<Option<Bundle>> {
    let Some((&version, mut rest)) = file.split_first() else {
        return Vec::new();
    };
    let scheme = match version {
        FILE_VERSION => Scheme::Aggregate,
        _ if version == FILE_VERSION | ED25519_VERSION_FLAG => Scheme::HalfAggregate,
        _ => return vec![None],
    };
    let mut resolver = FileResolver {
        directory,
        updates: HashMap::new(),
    };
    let mut bundles = Vec::new();
    while !rest.is_empty() {
        let mut reader = BitReader::new(rest);
        let Some(wire) = WireBundle::read(&mut reader, 0, scheme) else {
            bundles.push(None);
            break;
        };
        rest = reader.into_remainder();
        let bundle = wire.resolve(&resolver).ok();
        let updates = (bundle.iter().flat_map(Bundle::runs)).flat_map(|run| &run.updates);
        resolver
            .updates
            .extend(updates.map(|update| ((update.key().unit, update.slot()), *update)));
        bundles.push(bundle);
    }
    bundles
}

struct FileResolver<'a> {
    directory: &'a Directory,
    updates: HashMap<(UnitId, Slot), HashedUpdate>,
}

impl Resolver for FileResolver<'_> {
    fn get_base(&self, unit: UnitId, slot: Slot) -> Option<(&Arc<Certificate>, &HashedUpdate)> {
        let update = self.updates.get(&(unit, slot))?;
        Some((self.get_certificate(update.key())?, update))
    }

    fn get_certificate(&self, key: KeyId) -> Option<&Arc<Certificate>> {
        self.directory.get_certificate(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_future_time_removes_only_the_oldest_segment_and_its_own_go_first() {
        let last_slot = MIN_SEGMENT_COUNT as Slot * 20;
        let mut segments: BTreeSet<Slot> = (0..=last_slot).step_by(20).collect();
        assert_eq!(take_expired(&mut segments, 0..last_slot + 1), None);
        assert_eq!(take_expired(&mut segments, 90_000..99_000), Some(0));
        assert_eq!(take_expired(&mut segments, 90_000..99_000), None);
        segments.insert(99_000);
        assert_eq!(take_expired(&mut segments, 40..last_slot + 1), Some(99_000));
    }
}
