//! Lets simulated nodes share the results of pure functions.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::hash::{BuildHasherDefault, DefaultHasher, Hash};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use firemesh_types::Slot;

use crate::aggsig::SharedPeriod;

/// Makes this thread cache its recent Ed25519 checks and decoded bundles, and use every
/// [`SimulationCache`]. Off by default, because a node needs each result once, and because signing
/// is then not constant-time. A simulator turns it on, so that one result serves every node
/// (journal/simulator-cpu.md).
pub fn enable_simulation_cache() {
    IS_ENABLED.set(true);
}

/// Returns what this thread's Ed25519 checks and decoded bundles since the last call cost a real
/// node. It is the same whether or not the cache had them.
pub fn take_modelled_time() -> Duration {
    MODELLED_TIME.take()
}

pub(crate) fn add_modelled_time(duration: Duration) {
    MODELLED_TIME.set(MODELLED_TIME.get() + duration);
}

pub(crate) fn is_enabled() -> bool {
    IS_ENABLED.get()
}

/// Returns `None` outside a simulation.
pub(crate) fn get_shared_period(incident_id: &[u8; 16], slot: Slot) -> Option<Arc<SharedPeriod>> {
    static PERIODS: SimulationCache<([u8; 16], Slot), Arc<SharedPeriod>> =
        SimulationCache::new(256);
    let create_period = || Arc::new(SharedPeriod::new(incident_id, slot));
    is_enabled().then(|| PERIODS.get_or_compute(|| (*incident_id, slot), create_period))
}

/// Recent results of one function, for all threads. A key must determine its value.
#[derive(Debug)]
pub struct SimulationCache<Key, Value> {
    /// The current generation and the one before, which is dropped when the current one fills.
    generations: Mutex<[HashMap<Key, Value, BuildHasherDefault<DefaultHasher>>; 2]>,
    generation_capacity: usize,
}

impl<Key: Eq + Hash, Value: Clone> SimulationCache<Key, Value> {
    pub const fn new(generation_capacity: usize) -> Self {
        Self {
            generations: Mutex::new([const { HashMap::with_hasher(BuildHasherDefault::new()) }; 2]),
            generation_capacity,
        }
    }

    /// Calls only `compute`, unless this thread has called [`enable_simulation_cache`].
    pub fn get_or_compute(
        &self,
        build_key: impl FnOnce() -> Key,
        compute: impl FnOnce() -> Value,
    ) -> Value {
        if !is_enabled() {
            return compute();
        }
        let key = build_key();
        self.get(&key)
            .unwrap_or_else(|| self.get_or_insert(key, compute()))
    }

    pub(crate) fn get(&self, key: &Key) -> Option<Value> {
        let generations = self.generations.lock();
        let generations = generations.unwrap_or_else(PoisonError::into_inner);
        (generations.iter()).find_map(|generation| generation.get(key).cloned())
    }

    /// Of two threads that have computed one value at once, both get the first one's.
    pub(crate) fn get_or_insert(&self, key: Key, value: Value) -> Value {
        let generations = self.generations.lock();
        let mut generations = generations.unwrap_or_else(PoisonError::into_inner);
        if generations[0].len() >= self.generation_capacity {
            generations.swap(0, 1);
            generations[0].clear();
        }
        generations[0].entry(key).or_insert(value).clone()
    }
}

/// `inputs` is everything besides `signature` that the result depends on.
pub(crate) fn verify_cached(
    signature: &[u8; 64],
    inputs: [&[u8]; 4],
    verify: impl FnOnce() -> bool,
) -> bool {
    if !is_enabled() {
        return verify();
    }
    add_modelled_time(CHECK_DURATION);
    CHECKS.with_borrow_mut(|checks| match checks.get(signature) {
        Some((held_inputs, is_valid)) if *held_inputs == inputs => *is_valid,
        _ => {
            let is_valid = verify();
            clear_if_full(checks);
            checks.insert(*signature, (inputs.map(<[u8]>::to_vec), is_valid));
            is_valid
        }
    })
}

const MAX_ENTRY_COUNT: usize = 1024;
/// Measured on a busy machine (journal/node-cpu.md).
const CHECK_DURATION: Duration = Duration::from_micros(50);

/// By signature: the other inputs, and the verdict.
type Checks = HashMap<[u8; 64], ([Vec<u8>; 4], bool)>;

thread_local! {
    static IS_ENABLED: Cell<bool> = const { Cell::new(false) };
    static CHECKS: RefCell<Checks> = RefCell::default();
    static MODELLED_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub(crate) fn clear_if_full<Key, Value>(entries: &mut HashMap<Key, Value>) {
    if entries.len() >= MAX_ENTRY_COUNT {
        entries.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With `--test-threads 1`, an earlier test may have used this thread.
    fn reset_thread() {
        IS_ENABLED.set(false);
        take_modelled_time();
    }

    #[test]
    fn a_value_is_shared_only_when_enabled_and_for_two_generations() {
        reset_thread();
        let cache = SimulationCache::new(2);
        let get_value = |key: u8, value: u8| cache.get_or_compute(|| key, || value);
        assert_eq!([get_value(1, 10), get_value(1, 11)], [10, 11]);
        enable_simulation_cache();
        assert_eq!([1, 2, 3, 4].map(|key| get_value(key, key)), [1, 2, 3, 4]);
        assert_eq!([1, 5, 1, 4].map(|key| get_value(key, 0)), [1, 0, 0, 4]);
    }

    #[test]
    fn a_result_is_reused_only_when_enabled_and_only_for_equal_inputs() {
        reset_thread();
        let (signature, inputs) = ([3; 64], [&[1][..], &[2], &[3], &[4]]);
        assert!(verify_cached(&signature, inputs, || true));
        assert!(!verify_cached(&signature, inputs, || false));
        enable_simulation_cache();
        assert!(verify_cached(&signature, inputs, || true));
        assert!(verify_cached(&signature, inputs, || unreachable!()));
        assert_eq!(take_modelled_time(), 2 * CHECK_DURATION);
        assert!(!verify_cached(&[0; 64], inputs, || false));
        assert!(!verify_cached(
            &signature,
            [&[1], &[2], &[], &[3, 4]],
            || false
        ));
    }
}
