//! How the replica keeps a protocol's store of linked logs in step with keys and time.

use firemesh_types::{Monotonic, UnitId};

pub trait ChainStore {
    fn new(now: Monotonic) -> Self;

    fn poll(&mut self, _now: Monotonic) {}

    /// The unit's key is no longer current.
    fn clear_head(&mut self, _unit: UnitId) {}

    /// The unit's updates were made under a time that was ahead.
    fn remove_unit(&mut self, _unit: UnitId) {}
}

impl ChainStore for () {
    fn new(_now: Monotonic) -> Self {}
}
