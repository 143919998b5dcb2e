//! Lets the simulated nodes of one thread share the results of Ed25519 checks and of decoding.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::time::Duration;

/// Makes this thread cache its recent Ed25519 checks and decoded bundles. Off by default, because
/// a node handles each once. A simulator turns it on, so that one result serves every receiver
/// (journal/simulator-cpu.md).
pub fn enable_simulation_cache() {
    CACHE.set(Some(Cache::default()));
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
    CACHE.with_borrow(Option::is_some)
}

/// `inputs` is everything besides `signature` that the result depends on.
pub(crate) fn verify_cached(
    signature: &[u8; 64],
    inputs: [&[u8]; 4],
    verify: impl FnOnce() -> bool,
) -> bool {
    CACHE.with_borrow_mut(|cache| {
        let Some(Cache { checks }) = cache else {
            return verify();
        };
        add_modelled_time(CHECK_DURATION);
        match checks.get(signature) {
            Some((held_inputs, is_valid)) if *held_inputs == inputs => *is_valid,
            _ => {
                let is_valid = verify();
                clear_if_full(checks);
                checks.insert(*signature, (inputs.map(<[u8]>::to_vec), is_valid));
                is_valid
            }
        }
    })
}

const MAX_ENTRY_COUNT: usize = 1024;
/// Measured on a busy machine (journal/node-cpu.md).
const CHECK_DURATION: Duration = Duration::from_micros(50);

#[derive(Default)]
struct Cache {
    checks: HashMap<[u8; 64], ([Vec<u8>; 4], bool)>,
}

thread_local! {
    static CACHE: RefCell<Option<Cache>> = const { RefCell::new(None) };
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

    #[test]
    fn a_result_is_reused_only_when_enabled_and_only_for_equal_inputs() {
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
