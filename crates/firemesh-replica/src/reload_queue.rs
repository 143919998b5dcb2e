//! The comparisons that wait for evicted bundles, and the order in which their files are read.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use firemesh_log::BundleHeader;
use firemesh_types::{Slot, UnitId};

/// Beyond it the longest request is dropped, until the audit repeats it.
const MAX_REQUEST_COUNT: usize = 128;

/// What to do once the bundles are in memory.
pub enum ReloadReason {
    /// Compare this encoded bundle with them.
    Bundle(Arc<[u8]>),
    /// Act again on this item, which is an admitted notice.
    Notice(Arc<[u8]>),
    /// Publish an inventory of these slots.
    Inventory(Range<Slot>),
}

pub(crate) struct ReloadRequest {
    pub reason: ReloadReason,
    /// Disjoint, in increasing order.
    pub slots: Vec<Range<Slot>>,
    /// Sorted. `None` selects all units.
    pub units: Option<Vec<UnitId>>,
    /// The files that are still to be read.
    pub segments: BTreeSet<Slot>,
}

#[derive(Default)]
pub(crate) struct ReloadQueue(Vec<ReloadRequest>);

impl ReloadQueue {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_request(&mut self, request: ReloadRequest) {
        self.0.push(request);
        self.0.sort_by_key(|request| request.segments.len());
        self.0.truncate(MAX_REQUEST_COUNT);
    }

    /// Returns a file of the shortest request, so that no search of the whole history delays the last steps of a proof.
    pub fn get_next_segment(&self) -> Option<Slot> {
        (self.0.iter()).find_map(|request| request.segments.first().copied())
    }

    /// Returns whether a request awaits this bundle of `segment`. One reading serves all requests.
    pub fn is_requested(&self, segment: Slot, header: &BundleHeader) -> bool {
        self.0.iter().any(|request| {
            request.segments.contains(&segment)
                && request.has_slot(header.slot..header.slot.saturating_add(1))
                && request.units.as_ref().is_none_or(|units| {
                    (header.keys.iter()).any(|key| units.binary_search(&key.unit).is_ok())
                })
        })
    }

    pub fn finish_segment(&mut self, segment: Slot) {
        (self.0.iter_mut()).for_each(|request| _ = request.segments.remove(&segment));
    }

    pub fn take_finished(&mut self) -> Option<ReloadReason> {
        let index = (self.0.iter()).position(|request| request.segments.is_empty())?;
        Some(self.0.remove(index).reason)
    }
}

impl ReloadRequest {
    /// Returns whether the request has one of `slots`.
    pub fn has_slot(&self, slots: Range<Slot>) -> bool {
        let index = self.slots.partition_point(|own| own.end <= slots.start);
        self.slots
            .get(index)
            .is_some_and(|own| own.start < slots.end)
    }
}
