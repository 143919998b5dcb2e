//! The verified bundles of the node's last 30 minutes of operation, which are on disk. Encoded, they
//! take 7 kB a second for 600 units. Those that do not fit in memory are reloaded for each comparison.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use firemesh_log::archive::TimeMark;
use firemesh_log::{Bundle, BundleHeader, Run, archive, decode_bundle_header};
use firemesh_types::{KeyId, Slot, UnitId};

use crate::coverage_index::CoverageIndex;
use crate::directory::Directory;
use crate::history_cache::HistoryCache;
use crate::item::encode_bundle_item;
use crate::parameters::*;
use crate::reload_queue::{ReloadQueue, ReloadReason, ReloadRequest};
use crate::timing::Timing;
use crate::{Output, StateFile};

pub struct History {
    pub coverage: CoverageIndex,
    /// Earlier bundles have expired.
    pub oldest_slot: Slot,
    pub(crate) timing: Timing,
    cache: HistoryCache,
    reloads: ReloadQueue,
    /// Each file is named by the slot in which it was begun.
    segments: BTreeSet<Slot>,
    /// The slots of each file's bundles lie in this range.
    segment_slots: BTreeMap<Slot, Range<Slot>>,
    open_segment: Option<Slot>,
    /// The files from before a jump back, until they are marked.
    suspended_segments: Option<BTreeSet<Slot>>,
    /// Each unit's newest bundle item in the files of earlier boots that are of no abandoned time.
    stored_heads: BTreeMap<UnitId, (Slot, Arc<[u8]>)>,
    /// The files of earlier boots that are still to be read, oldest first.
    unread: Vec<Slot>,
    /// The file of an earlier boot that is being read, and the one that is being reloaded.
    read_segment: Option<Slot>,
    reloaded_segment: Option<Slot>,
    has_stored_bundles: bool,
    /// The last boot may have ended before it dealt with the gaps that closed from this slot on.
    unsearched_slot: Slot,
}

impl History {
    pub fn new(timing: Timing, unit_count: usize, stored_segments: &[Slot]) -> Self {
        let segments = BTreeSet::from_iter(stored_segments.iter().copied());
        Self {
            coverage: CoverageIndex::new(timing),
            unsearched_slot: (segments.last().unwrap_or(&0))
                .saturating_sub(timing.count_slots(SEARCH_TIMEOUT_MS)),
            oldest_slot: 0,
            timing,
            cache: HistoryCache::new(unit_count),
            reloads: ReloadQueue::default(),
            segment_slots: BTreeMap::new(),
            unread: segments.iter().copied().collect(),
            suspended_segments: None,
            stored_heads: BTreeMap::new(),
            segments,
            open_segment: None,
            read_segment: None,
            reloaded_segment: None,
            has_stored_bundles: false,
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.unread.is_empty() && self.read_segment.is_none()
    }

    /// Returns whether a bundle of an earlier boot has been read.
    pub fn has_stored_bundles(&self) -> bool {
        self.has_stored_bundles
    }

    /// Returns the encoded bundles of `slots` that are in memory, oldest first. Those from disk are not verified.
    pub fn iter_bundles(&self, slots: RangeInclusive<Slot>) -> impl Iterator<Item = &[u8]> {
        self.cache
            .iter_slots(slots)
            .flat_map(|(_, items)| items)
            .map(|item| &item[1..])
    }

    /// As `iter_bundles`, for those with a run of `key`.
    pub fn iter_bundles_of(
        &self,
        key: KeyId,
        slots: RangeInclusive<Slot>,
    ) -> impl Iterator<Item = &[u8]> {
        (self.iter_bundles(slots)).filter(move |bytes| {
            decode_bundle_header(bytes).is_some_and(|header| header.keys.contains(&key))
        })
    }

    /// Returns those of `slots` that have a bundle, in memory or not.
    pub fn iter_slots(&self, slots: Range<Slot>) -> impl DoubleEndedIterator<Item = Slot> {
        let slots = slots.start..slots.end.max(slots.start);
        self.cache.iter_slots(slots).map(|(slot, _)| *slot)
    }

    pub fn has_slot(&self, slot: Slot) -> bool {
        self.cache.iter_slots(slot..=slot).next().is_some()
    }

    /// The bundles of earlier slots are in memory only after a reload.
    pub fn get_first_resident_slot(&self) -> Slot {
        self.cache.get_first_resident_slot()
    }

    /// Has the evicted bundles of `slots` read that have one of `units`, or any unit for `None`.
    /// Does nothing if there are none. `slots` must be sorted by their starts.
    pub fn request_reload(
        &mut self,
        slots: impl IntoIterator<Item = Range<Slot>>,
        units: Option<impl IntoIterator<Item = UnitId>>,
        make_reason: impl FnOnce() -> ReloadReason,
    ) {
        let (end, mut evicted) = (self.get_first_resident_slot(), Vec::<Range<Slot>>::new());
        for range in slots.into_iter().take_while(|range| range.start < end) {
            match evicted.last_mut().filter(|last| range.start <= last.end) {
                Some(last) => last.end = last.end.max(range.end.min(end)),
                None => evicted.push(range.start..range.end.min(end)),
            }
        }
        if evicted.is_empty() {
            return;
        }
        let mut request = ReloadRequest {
            reason: make_reason(),
            slots: evicted,
            units: units.map(|units| Vec::from_iter(BTreeSet::from_iter(units))),
            segments: BTreeSet::new(),
        };
        let files =
            (self.segment_slots.iter()).filter(|(_, slots)| request.has_slot((*slots).clone()));
        request.segments = files.map(|(segment, _)| *segment).collect();
        if !request.segments.is_empty() {
            self.reloads.add_request(request);
        }
    }

    pub fn has_reload_request(&self) -> bool {
        !self.reloads.is_empty()
    }

    /// Returns the reason of a request whose bundles are now in memory. Otherwise reads the next file.
    pub fn poll_reloads(&mut self, outputs: &mut Vec<Output>) -> Option<ReloadReason> {
        let reason = self.reloads.take_finished();
        if reason.is_none() && self.is_loaded() && self.reloaded_segment.is_none() {
            self.reloaded_segment = self.reloads.get_next_segment();
            outputs.extend(
                (self.reloaded_segment).map(|segment| Output::Load(StateFile::History(segment))),
            );
        }
        reason
    }

    /// Only a bundle that `is_live` shows that its units have returned. A hole of under two
    /// `signing_interval`s, in slots, is a lost run.
    pub fn add_coverage(
        &mut self,
        bundle: &Bundle,
        signing_interval: Slot,
        is_live: bool,
        directory: &Directory,
    ) {
        let is_covered = |run: &&Run| !directory.is_thinned(run.certificate.key.unit);
        for run in bundle.runs().iter().filter(is_covered) {
            let (unit, slots) = (
                run.certificate.key.unit,
                run.updates[0].slot()..bundle.slot() + 1,
            );
            let max_hole_length = 2 * signing_interval * self.timing.recent_stride - 1;
            (self.coverage).insert_run(unit, slots, max_hole_length, is_live);
        }
    }

    /// `item` is a bundle of `slot`.
    pub fn append_item(
        &mut self,
        current_slot: Slot,
        slot: Slot,
        item: &Arc<[u8]>,
        outputs: &mut Vec<Output>,
    ) {
        self.append_to_segment(current_slot, &item[1..], outputs);
        self.insert_item(self.open_segment, slot, item.clone());
    }

    /// Writes a bundle to disk only, so that it does not count as one that the mesh has carried.
    pub fn append_to_segment(
        &mut self,
        current_slot: Slot,
        encoded_bundle: &[u8],
        outputs: &mut Vec<Output>,
    ) {
        let mut entry = Vec::new();
        archive::append_entry(&mut entry, encoded_bundle);
        self.append_entry(current_slot, entry, outputs);
    }

    fn append_entry(&mut self, current_slot: Slot, mut bytes: Vec<u8>, outputs: &mut Vec<Output>) {
        let segment_slot_count = self.timing.count_slots(HISTORY_SEGMENT_MS);
        let is_open = |first: &Slot| first.abs_diff(current_slot) < segment_slot_count;
        let segment = self.open_segment.filter(is_open).unwrap_or_else(|| {
            // A file of an earlier boot may end torn, so no bundle is appended to it.
            let segment = (current_slot..).find(|slot| self.segments.insert(*slot));
            bytes.splice(..0, archive::FILE_HEADER);
            segment.expect("the range has no end")
        });
        self.open_segment = Some(segment);
        let file = StateFile::History(segment);
        outputs.push(Output::Append { file, bytes });
    }

    /// Reads the files of earlier boots one at a time, newest first.
    pub fn request_segment(&mut self, outputs: &mut Vec<Output>) {
        if self.read_segment.is_none()
            && let Some(segment) = self.unread.pop()
        {
            self.read_segment = Some(segment);
            outputs.push(Output::Load(StateFile::History(segment)));
        }
    }

    /// Takes the answer to an [`Output::Load`].
    pub fn add_segment(&mut self, file: &[u8]) {
        if let Some(segment) = self.reloaded_segment.take() {
            return self.reload_bundles(segment, file);
        }
        let segment = self.read_segment.take();
        let is_abandoned = !archive::split_time_marks(file).1.is_empty();
        for bytes in archive::read_entries(file).into_iter().flatten() {
            if let Some(BundleHeader { slot, keys, .. }) = decode_bundle_header(bytes) {
                let item = Arc::<[u8]>::from(encode_bundle_item(bytes));
                for key in keys {
                    let head = self.stored_heads.get(&key.unit);
                    if !is_abandoned && head.is_none_or(|(head_slot, _)| *head_slot < slot) {
                        self.stored_heads.insert(key.unit, (slot, item.clone()));
                    }
                    (self.coverage).insert_run(
                        key.unit,
                        slot..slot + 1,
                        self.timing.get_max_signing_interval(),
                        slot >= self.unsearched_slot,
                    );
                }
                self.insert_item(segment, slot, item);
                self.has_stored_bundles = true;
            }
        }
    }

    fn reload_bundles(&mut self, segment: Slot, file: &[u8]) {
        for bytes in archive::read_entries(file).into_iter().flatten() {
            if let Some(header) = decode_bundle_header(bytes)
                && header.slot < self.get_first_resident_slot()
                && self.reloads.is_requested(segment, &header)
            {
                (self.cache).insert_item(header.slot, encode_bundle_item(bytes).into());
            }
        }
        self.reloads.finish_segment(segment);
    }

    /// Returns each unit's newest bundle item of the earlier boots, with its slot.
    pub(crate) fn take_stored_heads(&mut self) -> BTreeMap<UnitId, (Slot, Arc<[u8]>)> {
        std::mem::take(&mut self.stored_heads)
    }

    /// Keeps the newest files and their bundles however old they look, so that neither an outage of the
    /// node nor a wrong time deletes any.
    pub fn remove_expired(&mut self, current_slot: Slot, outputs: &mut Vec<Output>) {
        let oldest_slot = current_slot.saturating_sub(self.timing.count_slots(HISTORY_MS));
        while self.segments.len() as Ms > HISTORY_MS / HISTORY_SEGMENT_MS
            && let Some(&segment) = self.segments.first().filter(|first| **first < oldest_slot)
        {
            self.segments.remove(&segment);
            self.segment_slots.remove(&segment);
            outputs.push(Output::Remove(StateFile::History(segment)));
        }
        let first_segment = self.segments.first().copied().unwrap_or(Slot::MAX);
        self.oldest_slot =
            oldest_slot.min(first_segment.saturating_sub(self.timing.count_slots(LIVE_MS)));
        self.coverage.remove_before(self.oldest_slot);
        self.cache.remove_slots(..self.oldest_slot);
    }

    /// Removes the bundles and files from `first_slot` on, which are of a time that was ahead.
    pub fn remove_from(
        &mut self,
        first_slot: Slot,
        correction_slot: Slot,
        outputs: &mut Vec<Output>,
    ) {
        self.coverage.remove_from(first_slot);
        self.cache.remove_slots(first_slot..);
        self.segment_slots.split_off(&first_slot);
        self.unread.retain(|segment| *segment < first_slot);
        self.open_segment.take_if(|segment| *segment >= first_slot);
        // A later file may take the name.
        if let Some(suspended) = &mut self.suspended_segments {
            suspended.split_off(&first_slot);
        }
        for segment in self.segments.split_off(&first_slot) {
            outputs.push(mark_segment(segment, correction_slot));
            outputs.push(Output::Remove(StateFile::History(segment)));
        }
    }

    /// Call it when time has stepped back. The next bundle begins a file, so that none holds two times.
    pub(crate) fn suspend_segments(&mut self) {
        self.open_segment = None;
        self.suspended_segments = Some(self.segments.clone());
    }

    /// Call it once the heads are stored. A later boot takes the marked files as evidence of forks, and no heads from them.
    /// The files that have expired cannot be marked, so one that holds only the mark follows them into
    /// the archive, unless one of the corrected time may be there.
    pub(crate) fn mark_suspended_segments(
        &mut self,
        current_slot: Slot,
        correction_slot: Slot,
        outputs: &mut Vec<Output>,
    ) {
        let Some(suspended) = self.suspended_segments.take() else {
            return;
        };
        let segments = suspended.intersection(&self.segments);
        outputs.extend(segments.map(|segment| mark_segment(*segment, correction_slot)));
        if current_slot < correction_slot + self.timing.count_slots(HISTORY_MS)
            && let Some(segment) = (correction_slot..).find(|slot| !self.segments.contains(slot))
        {
            let (file, mark) = (
                StateFile::History(segment),
                TimeMark::Abandoned(correction_slot),
            );
            let bytes = [&archive::FILE_HEADER[..], &mark.encode()].concat();
            outputs.extend([Output::Append { file, bytes }, Output::Remove(file)]);
        }
    }

    /// Call it when the step is undone. Marked files may be in the archive, so a new file says so.
    pub fn undo_marks(
        &mut self,
        current_slot: Slot,
        correction_slot: Slot,
        outputs: &mut Vec<Output>,
    ) {
        self.suspended_segments = None;
        self.open_segment = None;
        self.append_entry(
            current_slot,
            TimeMark::Undone(correction_slot).encode(),
            outputs,
        );
        self.open_segment = None;
    }

    /// `segment` is the file that has the item.
    fn insert_item(&mut self, segment: Option<Slot>, slot: Slot, item: Arc<[u8]>) {
        if let Some(segment) = segment {
            let slots = self.segment_slots.entry(segment).or_insert(slot..slot);
            *slots = slots.start.min(slot)..slots.end.max(slot.saturating_add(1));
        }
        self.cache.insert_item(slot, item);
    }
}

fn mark_segment(segment: Slot, correction_slot: Slot) -> Output {
    Output::Append {
        file: StateFile::History(segment),
        bytes: TimeMark::Abandoned(correction_slot).encode(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit "Evidence that is gone".
    #[test]
    #[should_panic(expected = "the bundle has expired")]
    fn a_bundle_is_held_after_32_minutes_of_operation() {
        let timing = Timing::from_slot_ms(500);
        let is_held_after = |minute_count: Ms| {
            let mut history = History::new(timing, 1, &[]);
            for slot in 0..timing.count_slots(minute_count * 60_000) {
                history.append_item(slot, slot, &[0; 2].into(), &mut Vec::new());
                history.remove_expired(slot, &mut Vec::new());
            }
            history.iter_bundles(0..=0).count() == 1
        };
        assert!(is_held_after(30));
        assert!(is_held_after(32), "the bundle has expired");
    }
}
