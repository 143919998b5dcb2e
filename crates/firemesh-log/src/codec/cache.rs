//! The decoded bundles of the simulation cache.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use crate::Bundle;
use crate::simulation_cache::{add_modelled_time, clear_if_full, is_enabled};

/// Measured on a busy machine (journal/node-cpu.md).
const BYTE_DURATION: Duration = Duration::from_nanos(180);

thread_local! {
    static BUNDLES: RefCell<HashMap<Box<[u8]>, Bundle>> = RefCell::default();
}

/// `is_reusable` tells whether `decode` would resolve the same certificates as a cached bundle has.
pub(super) fn decode_cached<Error>(
    bytes: &[u8],
    is_reusable: impl FnOnce(&Bundle) -> bool,
    decode: impl FnOnce() -> Result<Bundle, Error>,
) -> Result<Bundle, Error> {
    if !is_enabled() {
        return decode();
    }
    add_modelled_time(BYTE_DURATION * bytes.len() as u32);
    BUNDLES.with_borrow_mut(|bundles| {
        if let Some(bundle) = bundles.get(bytes).filter(|bundle| is_reusable(bundle)) {
            return Ok(bundle.clone());
        }
        clear_if_full(bundles);
        decode().inspect(|bundle| _ = bundles.insert(bytes.into(), bundle.clone()))
    })
}
