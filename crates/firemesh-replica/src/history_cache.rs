//! The part of the history that is in memory: all of the newest slots, and what was reloaded of older ones.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;
use std::sync::Arc;

use firemesh_log::SimulationCache;
use firemesh_types::Slot;

/// The whole history of about 750 units.
const MAX_RESIDENT_BYTES: usize = 16 << 20;
/// Each unit beyond this count takes its key's table, its track and its ledger from that, so that the
/// node stays within 64 MiB.
const FULL_CAPACITY_UNIT_COUNT: usize = 1200;
const BYTES_PER_UNIT: usize = 12 << 10;
/// The last 80 s of 2,400 units.
const MIN_RESIDENT_BYTES: usize = 2 << 20;
/// One unit's bundles of 30 minutes take up to half of this.
const MAX_RELOADED_BYTES: usize = 2 << 20;

pub(crate) struct HistoryCache {
    /// Bundle items by slot. An evicted slot keeps its entry.
    items: BTreeMap<Slot, Vec<Arc<[u8]>>>,
    /// Earlier slots are evicted.
    first_resident_slot: Slot,
    resident_byte_count: usize,
    max_resident_bytes: usize,
    /// The slot of each item of an evicted slot, in the order of insertion.
    reloaded_slots: VecDeque<Slot>,
    reloaded_byte_count: usize,
}

impl HistoryCache {
    pub fn new(unit_count: usize) -> Self {
        let unit_bytes = unit_count.saturating_sub(FULL_CAPACITY_UNIT_COUNT) * BYTES_PER_UNIT;
        Self {
            items: BTreeMap::new(),
            first_resident_slot: 0,
            resident_byte_count: 0,
            max_resident_bytes: MAX_RESIDENT_BYTES
                .saturating_sub(unit_bytes)
                .max(MIN_RESIDENT_BYTES),
            reloaded_slots: VecDeque::new(),
            reloaded_byte_count: 0,
        }
    }

    pub fn get_first_resident_slot(&self) -> Slot {
        self.first_resident_slot
    }

    pub fn iter_slots(
        &self,
        slots: impl RangeBounds<Slot>,
    ) -> impl DoubleEndedIterator<Item = (&Slot, &Vec<Arc<[u8]>>)> {
        self.items.range(slots)
    }

    pub fn insert_item(&mut self, slot: Slot, item: Arc<[u8]>) {
        // Simulated nodes share one copy.
        static ITEMS: SimulationCache<Arc<[u8]>, Arc<[u8]>> = SimulationCache::new(1 << 13);
        let item = ITEMS.get_or_compute(|| item.clone(), || item.clone());
        let items = self.items.entry(slot).or_default();
        if slot >= self.first_resident_slot {
            self.resident_byte_count += item.len();
            items.push(item);
        } else if !items.contains(&item) {
            self.reloaded_byte_count += item.len();
            self.reloaded_slots.push_back(slot);
            items.push(item);
        }
        while self.resident_byte_count > self.max_resident_bytes
            && let Some((slot, items)) = self.items.range_mut(self.first_resident_slot..).next()
        {
            self.resident_byte_count -= count_bytes(&std::mem::take(items));
            self.first_resident_slot = slot.saturating_add(1);
        }
        while self.reloaded_byte_count > MAX_RELOADED_BYTES
            && let Some(slot) = self.reloaded_slots.pop_front()
            && let Some(items) = self.items.get_mut(&slot)
        {
            self.reloaded_byte_count -= items.remove(0).len();
        }
    }

    pub fn remove_slots(&mut self, slots: impl RangeBounds<Slot> + Clone) {
        for (slot, items) in self.items.extract_if(slots.clone(), |_, _| true) {
            match slot >= self.first_resident_slot {
                true => self.resident_byte_count -= count_bytes(&items),
                false => self.reloaded_byte_count -= count_bytes(&items),
            }
        }
        self.reloaded_slots.retain(|slot| !slots.contains(slot));
        // The slots of a time that was ahead will come again.
        let end = self
            .items
            .last_key_value()
            .map_or(0, |(slot, _)| slot.saturating_add(1));
        self.first_resident_slot = self.first_resident_slot.min(end);
    }
}

fn count_bytes(items: &[Arc<[u8]>]) -> usize {
    items.iter().map(|item| item.len()).sum()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha12Rng;

    use super::*;

    #[test]
    fn large_roster_leaves_less_history_in_memory() {
        let count_resident_mib = |unit_count| {
            let mut cache = HistoryCache::new(unit_count);
            (0..20).for_each(|slot| cache.insert_item(slot, vec![slot as u8; 1 << 20].into()));
            20 - cache.get_first_resident_slot()
        };
        assert_eq!(
            [1200, 1800, 2400, 8192].map(count_resident_mib),
            [16, 8, 2, 2]
        );
    }

    #[test]
    fn memory_is_bounded_and_resident_slots_are_complete() {
        let mut rng = ChaCha12Rng::seed_from_u64(1);
        let (mut cache, mut inserted) = (HistoryCache::new(600), Vec::new());
        let mut eviction_count = 0;
        for step in 0..3000u64 {
            match rng.random_range(0..400) {
                0 => {
                    let first_slot = rng.random_range(0..=step);
                    cache.remove_slots(first_slot..);
                    inserted.retain(|slot| *slot < first_slot);
                }
                1 => {
                    cache.remove_slots(..step / 2);
                    inserted.retain(|slot| *slot >= step / 2);
                }
                draw => {
                    let slot = rng.random_range(if draw < 100 { 0 } else { step }..=step);
                    cache.insert_item(slot, step.to_le_bytes().repeat(1 << 14).into());
                    inserted.push(slot);
                }
            }
            let first_slot = cache.get_first_resident_slot();
            let [reloaded_count, resident_count] =
                [0..first_slot, first_slot..Slot::MAX].map(|slots| {
                    cache
                        .iter_slots(slots)
                        .map(|(_, items)| items.len())
                        .sum::<usize>()
                });
            assert!(reloaded_count << 17 <= MAX_RELOADED_BYTES);
            assert!(resident_count << 17 <= MAX_RESIDENT_BYTES);
            let expected_count = inserted.iter().filter(|slot| **slot >= first_slot).count();
            assert_eq!(resident_count, expected_count, "step {step}");
            eviction_count += usize::from(expected_count + reloaded_count < inserted.len());
        }
        assert!(eviction_count > 1000);
    }
}
