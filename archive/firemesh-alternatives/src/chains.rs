//! The recent verified updates of every unit, and the detection of conflicts among them.

use std::collections::{BTreeMap, VecDeque};
use std::hint::black_box;
use std::time::Duration;

use firemesh_log::{Certificate, HashedUpdate, Run, VerifiedBundle, is_conflict};
use firemesh_proto::common::replica::ChainStore;
use firemesh_types::{KeyId, Monotonic, Slot, UnitId};

/// Updates kept in memory for each unit. Older ones are on disk.
pub const CHAIN_DEPTH: usize = 16;
/// Segment ends kept for each unit.
const MAX_TIP_COUNT: usize = 16;
/// A tip keeps its whole bundle in memory, and lasting congestion leaves one in most bundles.
const MAX_TIP_BYTES: usize = 8 << 20;
const TIP_TRIM_INTERVAL: Duration = Duration::from_secs(5);

/// Returns whether `slot` is so soon after a rotation that a chain may hold updates of both keys.
pub fn is_near_rotation(certificate: &Certificate, slot: Slot) -> bool {
    certificate.key.epoch > 0 && slot <= certificate.first_slot + CHAIN_DEPTH as Slot
}

/// An update, with the bundle that verifies it.
#[derive(Clone)]
pub struct Held {
    pub slot: Slot,
    pub bundle: VerifiedBundle,
    run_index: u8,
    update_index: u8,
}

impl Held {
    pub fn get_run_index(&self) -> usize {
        self.run_index.into()
    }

    /// Returns `None` if the bundle has no update of `unit` in `slot`.
    pub fn find(bundle: &VerifiedBundle, unit: UnitId, slot: Slot) -> Option<Self> {
        let run_index = bundle
            .runs()
            .iter()
            .position(|run| run.certificate.key.unit == unit)?;
        let update_index = bundle.runs()[run_index]
            .updates
            .iter()
            .position(|update| update.slot() == slot)?;
        Some(Self {
            slot,
            bundle: bundle.clone(),
            run_index: run_index as u8,
            update_index: update_index as u8,
        })
    }

    pub fn get_run(&self) -> &Run {
        &self.bundle.runs()[usize::from(self.run_index)]
    }

    pub fn get_update(&self) -> &HashedUpdate {
        &self.get_run().updates[usize::from(self.update_index)]
    }

    pub fn get_key(&self) -> KeyId {
        self.get_run().certificate.key
    }
}

/// The newest update under a unit's current key.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub slot: Slot,
    pub received_at: Monotonic,
    /// How many new updates arrived with it, itself included.
    pub run_length: u8,
    /// The same for the head before it.
    pub previous_run_length: u8,
}

/// What became of one inserted update.
#[derive(Default)]
pub struct Insertion {
    pub is_new: bool,
    /// A bundle with an update that contradicts the inserted one.
    pub rival: Option<VerifiedBundle>,
}

/// A break in the chains that this node holds.
#[derive(Clone, Copy, Debug)]
pub struct Gap {
    /// The last slot before it, or 0 for a unit that had no update.
    pub first_slot: Slot,
    /// Longer than [`CHAIN_DEPTH`] / 2 slots.
    pub is_long: bool,
}

#[derive(Default)]
pub struct Chains {
    next_tip_trim_at: Monotonic,
    chains: Vec<Chain>,
    /// Apart from `chains`, because digests scan it many times a second.
    heads: Vec<PackedHead>,
    gap: Option<Gap>,
}

const MAX_PACKED_LENGTH: u8 = 15;

/// An optional [`Head`] in half the bytes. A slot fits in 56 bits, because it is near the present.
#[derive(Clone, Copy, Default)]
struct PackedHead {
    /// The low byte holds the two run lengths, and is 0 for no head.
    slot_and_run_length: u64,
    received_at: Monotonic,
}

#[derive(Clone, Default)]
struct Chain {
    /// By increasing key epoch, then slot.
    recent: VecDeque<Held>,
    /// Updates that no held update links to. A fork that is hidden behind a gap ends in one.
    /// Each has the slot of the update that followed it.
    tips: Vec<(Held, Slot)>,
}

impl ChainStore for Chains {
    fn new(now: Monotonic) -> Self {
        Self {
            next_tip_trim_at: now,
            ..Self::default()
        }
    }

    fn poll(&mut self, now: Monotonic) {
        if now >= self.next_tip_trim_at {
            self.next_tip_trim_at = now + TIP_TRIM_INTERVAL;
            self.trim_tips(MAX_TIP_BYTES);
        }
    }

    fn clear_head(&mut self, unit: UnitId) {
        if let Some(head) = self.heads.get_mut(unit.to_index()) {
            *head = PackedHead::default();
        }
    }

    fn remove_unit(&mut self, unit: UnitId) {
        *self.get_chain_mut(unit) = Chain::default();
        self.clear_head(unit);
    }
}

impl Chains {
    pub fn get_head(&self, unit: UnitId) -> Option<Head> {
        self.heads.get(unit.to_index())?.unpack()
    }

    /// Returns the unit's recent updates by increasing key epoch, then slot.
    pub fn iter_recent(&self, unit: UnitId) -> impl DoubleEndedIterator<Item = &Held> {
        self.chains
            .get(unit.to_index())
            .into_iter()
            .flat_map(|chain| &chain.recent)
    }

    /// Returns the unit's recent update in `slot`, under its newest key that has one.
    pub fn get(&self, unit: UnitId, slot: Slot) -> Option<&Held> {
        self.iter_recent(unit).rfind(|held| held.slot == slot)
    }

    pub fn get_newest(&self, unit: UnitId) -> Option<&Held> {
        self.get(unit, self.get_head(unit)?.slot)
    }

    pub fn get_tip(&self, unit: UnitId, slot: Slot) -> Option<&Held> {
        self.chains
            .get(unit.to_index())?
            .iter_tips()
            .find(|held| held.slot == slot)
    }

    /// Returns an update in memory that contradicts `update`.
    pub fn find_rival(&self, update: &HashedUpdate) -> Option<&Held> {
        self.chains
            .get(update.key().unit.to_index())?
            .find_rival(update)
    }

    /// Returns the tips that an update in `slot` or later has followed.
    pub fn iter_tips_since(&self, slot: Slot) -> impl Iterator<Item = &Held> {
        let tips = self.chains.iter().flat_map(|chain| &chain.tips);
        tips.filter(move |(_, next_slot)| *next_slot >= slot)
            .map(|(held, _)| held)
    }

    /// Returns the unit's recent updates and tips.
    pub fn iter_held(&self, unit: UnitId) -> impl Iterator<Item = &Held> {
        self.chains
            .get(unit.to_index())
            .into_iter()
            .flat_map(Chain::iter_held)
    }

    /// Returns whether this boot has certainly held nothing that confirms or denies `slot`.
    pub fn is_in_gap(&self, unit: UnitId, slot: Slot) -> bool {
        let mut tips = self
            .chains
            .get(unit.to_index())
            .into_iter()
            .flat_map(|chain| &chain.tips);
        tips.any(|(tip, next_slot)| tip.slot < slot && slot + 1 < *next_slot)
    }

    /// Returns the union of the gaps that have ended since the last call.
    pub fn take_gap(&mut self) -> Option<Gap> {
        self.gap.take()
    }

    /// Keeps `held` in memory, so that a rival that arrives later yields a proof.
    pub fn add_tip(&mut self, held: Held) {
        self.get_chain_mut(held.get_key().unit).add_tip(held, 0);
    }

    pub fn remove_tips_before(&mut self, slot: Slot) {
        for chain in &mut self.chains {
            chain.tips.retain(|(tip, _)| tip.slot >= slot);
        }
    }

    /// Removes the tips in the oldest bundles, until the remaining bundles fit in `max_bytes`.
    fn trim_tips(&mut self, max_bytes: usize) {
        let get_order = |held: &Held| (held.bundle.slot(), held.bundle.id());
        let tips = self.chains.iter().flat_map(Chain::iter_tips);
        let bundles: BTreeMap<_, _> = tips.map(|held| (get_order(held), &held.bundle)).collect();
        let mut byte_count = 0;
        let newest_excess = bundles.into_iter().rfind(|(_, bundle)| {
            byte_count += bundle.count_memory_bytes();
            byte_count > max_bytes
        });
        if let Some((order, _)) = newest_excess {
            for chain in &mut self.chains {
                chain.tips.retain(|(tip, _)| get_order(tip) > order);
            }
        }
    }

    /// Loads what inserting the updates of `unit` reads. A loop of only these loads overlaps their
    /// cache misses, which the reference counting in `insert` would serialize.
    pub(super) fn prefetch_unit(&self, unit: UnitId) {
        if let Some(chain) = self.chains.get(unit.to_index()) {
            let ends = [chain.recent.front(), chain.recent.back()];
            black_box((
                ends.map(|held| held.map(|held| held.slot)),
                self.get_head(unit).map(|head| head.slot),
            ));
        }
    }

    pub(super) fn insert(
        &mut self,
        now: Monotonic,
        bundle: &VerifiedBundle,
        (run_index, update_index): (usize, usize),
        is_current_key: bool,
    ) -> Insertion {
        let run = &bundle.runs()[run_index];
        let (key, update) = (run.certificate.key, &run.updates[update_index]);
        let slot = update.slot();
        let chain = self.get_chain_mut(key.unit);
        let mut insertion = Insertion::default();
        let newest = chain.recent.back();
        let extends_newest = newest
            .is_some_and(|held| Some(held.get_update().to_link()) == update.update().previous);
        let mut index = chain.recent.len();
        let mut gap = None;
        let make_held = || Held {
            slot,
            bundle: bundle.clone(),
            run_index: run_index as u8,
            update_index: update_index as u8,
        };
        if !extends_newest {
            let position = chain
                .recent
                .binary_search_by_key(&(key.epoch, slot), |held| (held.get_key().epoch, held.slot));
            if position.is_ok_and(|index| chain.recent[index].get_update().hash() == update.hash())
            {
                return insertion;
            }
            insertion.rival = chain.find_rival(update).map(|held| held.bundle.clone());
            match position {
                Err(0) if chain.recent.len() == CHAIN_DEPTH => return insertion,
                Err(free_index) => index = free_index,
                Ok(_) => return insertion,
            }
            if index == chain.recent.len() {
                gap = Some(Gap {
                    first_slot: newest.map_or(0, |held| held.slot),
                    is_long: newest.is_none_or(|held| slot > held.slot + CHAIN_DEPTH as Slot / 2),
                });
                if let Some(tip) = newest.cloned() {
                    chain.add_tip(tip, slot);
                }
            } else {
                chain.narrow_gap(make_held(), index);
            }
        }
        if chain.recent.len() == CHAIN_DEPTH {
            chain.recent.pop_front();
            index -= 1;
        }
        chain.recent.insert(index, make_held());
        if let Some(gap) = gap {
            let union = self.gap.get_or_insert(gap);
            union.first_slot = union.first_slot.min(gap.first_slot);
            union.is_long |= gap.is_long;
        }
        let head = self.get_head(key.unit);
        let is_same_run = |head: &Head| head.received_at == now;
        if is_current_key && head.is_none_or(|head| head.slot < slot) {
            self.heads[key.unit.to_index()] = PackedHead::pack(Head {
                slot,
                received_at: now,
                run_length: (head.filter(is_same_run).map_or(0, |head| head.run_length) + 1)
                    .min(MAX_PACKED_LENGTH),
                previous_run_length: head.map_or(MAX_PACKED_LENGTH, |head| {
                    if is_same_run(&head) {
                        head.previous_run_length
                    } else {
                        head.run_length
                    }
                }),
            });
        }
        insertion.is_new = true;
        insertion
    }

    fn get_chain_mut(&mut self, unit: UnitId) -> &mut Chain {
        if self.chains.len() <= unit.to_index() {
            self.chains.resize(unit.to_index() + 1, Chain::default());
            self.heads
                .resize(unit.to_index() + 1, PackedHead::default());
        }
        &mut self.chains[unit.to_index()]
    }
}

impl PackedHead {
    fn pack(head: Head) -> Self {
        Self {
            slot_and_run_length: head.slot << u8::BITS
                | u64::from(head.previous_run_length << 4 | head.run_length),
            received_at: head.received_at,
        }
    }

    fn unpack(&self) -> Option<Head> {
        let run_length = self.slot_and_run_length as u8 & MAX_PACKED_LENGTH;
        (run_length > 0).then_some(Head {
            slot: self.slot_and_run_length >> u8::BITS,
            received_at: self.received_at,
            run_length,
            previous_run_length: self.slot_and_run_length as u8 >> 4,
        })
    }
}

impl Chain {
    fn iter_tips(&self) -> impl Iterator<Item = &Held> {
        self.tips.iter().map(|(held, _)| held)
    }

    fn iter_held(&self) -> impl Iterator<Item = &Held> {
        self.recent.iter().chain(self.iter_tips())
    }

    fn find_rival(&self, update: &HashedUpdate) -> Option<&Held> {
        self.iter_held()
            .find(|held| held.get_key() == update.key() && is_conflict(held.get_update(), update))
    }

    /// Takes an update that belongs before `recent[index]`.
    fn narrow_gap(&mut self, held: Held, index: usize) {
        let (update, next) = (held.get_update(), &self.recent[index]);
        self.tips
            .retain(|(tip, _)| Some(tip.get_update().to_link()) != update.update().previous);
        for (_, next_slot) in self.tips.iter_mut().filter(|(tip, _)| tip.slot < held.slot) {
            *next_slot = held.slot.min(*next_slot);
        }
        if next.get_update().update().previous != Some(update.to_link()) {
            let next_slot = next.slot;
            self.add_tip(held, next_slot);
        }
    }

    fn add_tip(&mut self, held: Held, next_slot: Slot) {
        self.tips.retain(|(tip, _)| tip.slot != held.slot);
        if self.tips.len() == MAX_TIP_COUNT {
            self.tips.remove(0);
        }
        self.tips.push((held, next_slot));
    }
}

#[cfg(test)]
mod tests {
    use firemesh_log::{Authority, Bundle, Scheme, Update, VerifyJob};
    use firemesh_types::{Report, UnitKind};

    use super::*;

    #[test]
    fn trimming_keeps_the_newest_tips_that_fit() {
        let identity =
            (Authority::new(&[1; 32], 500).enroll("Crew", UnitKind::Crew, &[2; 32])).unwrap();
        let certificate = &identity.certificate;
        let bundles = [10, 20, 30, 40].map(|slot| {
            let update = Update {
                slot,
                report: Report::default(),
                previous: None,
            };
            let update = HashedUpdate::new(certificate, update);
            let run = Run {
                certificate: certificate.clone(),
                updates: [update][..].into(),
                preamble: None,
            };
            Bundle::new(
                slot,
                vec![run],
                identity.sign_update(Scheme::Aggregate, &update),
            )
            .unwrap()
        });
        let bundle_bytes = bundles[0].count_memory_bytes();
        let mut chains = Chains::default();
        for verdict in (VerifyJob {
            bundles: bundles.into(),
            weight_seed: [3; 32],
        })
        .run()
        {
            chains.insert(Monotonic::default(), &verdict.unwrap(), (0, 0), true);
        }
        for (max_bytes, expected) in [
            (3 * bundle_bytes, &[10, 20, 30][..]),
            (3 * bundle_bytes - 1, &[20, 30]),
            (0, &[]),
        ] {
            chains.trim_tips(max_bytes);
            let slots = Vec::from_iter(chains.iter_tips_since(0).map(|held| held.slot));
            assert_eq!(slots, expected);
        }
    }
}
