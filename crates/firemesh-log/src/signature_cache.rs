//! Lets the simulated nodes of one thread share the results of Ed25519 checks.

use std::cell::RefCell;
use std::collections::HashMap;

/// Makes this thread cache its recent Ed25519 checks of frames and records. Off by default, because
/// a node checks each signature once. A simulator turns it on, so that one check serves every
/// receiver (journal/simulator-cpu.md).
pub fn enable_signature_cache() {
    CACHE.set(Some(HashMap::new()));
}

/// The public key, the message and the signature: everything that the result depends on.
pub(crate) type SignatureCheck = ([u8; 32], [u8; 33], [u8; 64]);

pub(crate) fn verify_cached(check: SignatureCheck, verify: impl FnOnce() -> bool) -> bool {
    CACHE.with_borrow_mut(|cache| match cache {
        None => verify(),
        Some(results) => {
            if results.len() == MAX_RESULT_COUNT {
                results.clear();
            }
            *results.entry(check).or_insert_with(verify)
        }
    })
}

const MAX_RESULT_COUNT: usize = 1024;

thread_local! {
    static CACHE: RefCell<Option<HashMap<SignatureCheck, bool>>> = const { RefCell::new(None) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_is_reused_only_when_enabled_and_only_for_equal_inputs() {
        let check = ([1; 32], [2; 33], [3; 64]);
        assert!(verify_cached(check, || true));
        assert!(!verify_cached(check, || false));
        enable_signature_cache();
        assert!(verify_cached(check, || true));
        assert!(verify_cached(check, || unreachable!()));
        assert!(!verify_cached((check.0, [0; 33], check.2), || false));
    }
}
