//! Bounds the memory of all keys' tables. A key without one verifies more slowly, with the same result.
//!
//! A table is evicted only after a long disuse. So a fleet that exceeds the capacity keeps a stable
//! set of tables, where least-recently-used eviction would rebuild one for each signature.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use crate::curve::G2Affine;
use crate::table::{KeyTable, TableSize};

/// Holds the small tables of 2,048 keys, in 14 MB.
pub static TABLE_CACHE: TableCache = TableCache::new(2048);

/// A table costs about this many verifications without one. A silent unit's key never reaches it.
const MIN_USE_COUNT: u64 = 4;
/// A table is idle after this many uses of other keys for each table of the capacity.
const IDLE_USES_PER_TABLE: u64 = 8;

pub struct TableCache {
    capacity_bytes: AtomicUsize,
    idle_use_count: u64,
    /// Of all keys. It is the cache's clock.
    use_count: AtomicU64,
    residents: Mutex<Residents>,
}

/// The state that the clones of one key share.
#[derive(Default)]
pub struct CacheEntry {
    table: Mutex<Option<Arc<KeyTable>>>,
    /// Since the last eviction.
    miss_count: AtomicU64,
    last_use: AtomicU64,
}

struct Residents {
    /// The next candidate for eviction comes first.
    queue: VecDeque<(Weak<CacheEntry>, TableSize)>,
    used_bytes: usize,
}

/// Lowers the process's budget for tables to that of `small_table_count` keys.
pub fn limit_table_count(small_table_count: usize) {
    TABLE_CACHE.limit_capacity(small_table_count);
}

impl CacheEntry {
    pub fn get_table(&self) -> Option<Arc<KeyTable>> {
        lock(&self.table).clone()
    }
}

impl TableCache {
    const fn new(small_table_count: usize) -> Self {
        Self {
            capacity_bytes: AtomicUsize::new(small_table_count * TableSize::Small.count_bytes()),
            idle_use_count: small_table_count as u64 * IDLE_USES_PER_TABLE,
            use_count: AtomicU64::new(0),
            residents: Mutex::new(Residents {
                queue: VecDeque::new(),
                used_bytes: 0,
            }),
        }
    }

    fn limit_capacity(&self, small_table_count: usize) {
        let capacity_bytes = small_table_count * TableSize::Small.count_bytes();
        self.capacity_bytes.fetch_min(capacity_bytes, Relaxed);
    }

    /// Counts one use of the key of `points`, and returns its table if it has or earns one.
    pub fn use_table(
        &self,
        entry: &Arc<CacheEntry>,
        points: &[G2Affine; 2],
    ) -> Option<Arc<KeyTable>> {
        (entry.last_use).store(self.use_count.fetch_add(1, Relaxed), Relaxed);
        entry.get_table().or_else(|| {
            let is_frequent = entry.miss_count.fetch_add(1, Relaxed) + 1 >= MIN_USE_COUNT;
            let build_table = || KeyTable::new(points, TableSize::Small);
            is_frequent.then(|| self.insert_table(entry, TableSize::Small, build_table))?
        })
    }

    /// Returns the key's table, or `None` if it has none and there is no room.
    pub fn insert_table(
        &self,
        entry: &Arc<CacheEntry>,
        size: TableSize,
        build_table: impl FnOnce() -> KeyTable,
    ) -> Option<Arc<KeyTable>> {
        let mut residents = lock(&self.residents);
        if let Some(table) = entry.get_table() {
            return Some(table);
        }
        let now = self.use_count.load(Relaxed);
        while residents.used_bytes + size.count_bytes() > self.capacity_bytes.load(Relaxed) {
            let (candidate, candidate_size) = residents.queue.pop_front()?;
            if let Some(held) = candidate.upgrade() {
                if now < held.last_use.load(Relaxed) + self.idle_use_count {
                    residents.queue.push_back((candidate, candidate_size));
                    return None;
                }
                *lock(&held.table) = None;
                held.miss_count.store(0, Relaxed);
            }
            residents.used_bytes -= candidate_size.count_bytes();
        }
        residents.used_bytes += size.count_bytes();
        residents.queue.push_back((Arc::downgrade(entry), size));
        entry.last_use.store(now, Relaxed);
        // Only the users of this key wait for the build.
        let mut table = lock(&entry.table);
        drop(residents);
        Some(table.insert(Arc::new(build_table())).clone())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Uses each key `round_count` times in turn, and returns the indices of those with a table.
    fn use_keys(cache: &TableCache, keys: &[Arc<CacheEntry>], round_count: u64) -> Vec<usize> {
        for key in (0..round_count).flat_map(|_| keys) {
            cache.use_table(key, &[G2Affine::get_generator(); 2]);
        }
        Vec::from_iter((0..keys.len()).filter(|index| keys[*index].get_table().is_some()))
    }

    #[test]
    fn only_frequent_keys_get_tables_and_only_idle_ones_lose_them() {
        let cache = TableCache::new(4);
        let keys = Vec::from_iter((0..10).map(|_| Arc::default()));
        assert_eq!(use_keys(&cache, &keys, MIN_USE_COUNT - 1), []);
        for _ in 0..50 {
            assert_eq!(use_keys(&cache, &keys, 1), [0, 1, 2, 3]);
        }
        use_keys(&cache, &keys[2..6], 20);
        assert_eq!(use_keys(&cache, &keys, 0), [2, 3, 4, 5]);
    }

    #[test]
    fn dropped_keys_free_their_room_at_once_within_a_lowered_capacity() {
        let cache = TableCache::new(5);
        cache.limit_capacity(2);
        for _ in 0..3 {
            let keys = [(); 3].map(|()| Arc::default());
            assert_eq!(use_keys(&cache, &keys, MIN_USE_COUNT), [0, 1]);
        }
    }
}
