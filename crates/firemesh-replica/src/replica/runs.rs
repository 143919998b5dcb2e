//! Shows verified runs.

use std::cmp::Ordering;

use firemesh_clock::Time;
use firemesh_log::{HashedUpdate, Run, VerifiedBundle};
use firemesh_types::{FeedEvent, KeyId, Slot, Trust};

use crate::{Output, Replica};

impl Replica {
    /// Starts to load what the acceptance of `bundle` reads. Run by run, each cache miss would wait for the last.
    pub fn prefetch_members(&self, bundle: &VerifiedBundle) {
        let units = bundle.runs().iter().map(|run| run.head().key().unit);
        for unit in units.clone() {
            self.ledger.prefetch_unit(unit);
            self.picture.prefetch_unit(unit);
            self.clock.prefetch_unit(unit);
            self.history.coverage.prefetch_unit(unit);
        }
        units.for_each(|unit| self.ledger.prefetch_runs(unit));
    }

    /// Compares a run with its unit's head, by signed data alone. `Greater` is newer.
    ///
    /// A run that names `max_used_slot` follows every slot up to that. A stolen key could name any, so
    /// against a run that `is_live` that holds only in slots through which this node has run before.
    pub fn compare_with_head(&self, time: Time, run: &Run, is_live: bool) -> Ordering {
        let (key, slot) = (run.certificate.key, run.head().slot());
        let get_order =
            |slot: Slot, max_used_slot: Slot| (slot.max(max_used_slot), max_used_slot, slot);
        let order = get_order(slot, run.get_max_used_slot());
        // The entry is compared too, because after a restart it may be newer than the head.
        if (self.picture.max_used_slots.get(&key)).is_some_and(|used| order < get_order(0, *used))
            && (!is_live || self.passed_slots.iter().any(|range| range.contains(&slot)))
        {
            return Ordering::Less;
        }
        let Some(head) = self.ledger.get_head(key.unit) else {
            return Ordering::Greater;
        };
        if head.key != key {
            let get_order = |key: KeyId| (self.directory.is_current(key), key.epoch);
            return get_order(key).cmp(&get_order(head.key));
        }
        let has_offset = head.slot != head.signed_slot;
        let cutoff = self.get_silence_cutoff(time.slot);
        match slot.cmp(&head.signed_slot) {
            // It is a replay, in the slot that has now come.
            Ordering::Equal if is_live && has_offset => Ordering::Less,
            Ordering::Equal => Ordering::Equal,
            Ordering::Greater if is_live => Ordering::Greater,
            Ordering::Less if head.signed_slot > self.get_max_entry_slot(time, is_live) => {
                Ordering::Greater
            }
            Ordering::Less if head.slot >= cutoff && !has_offset => Ordering::Less,
            _ => order.cmp(&get_order(head.signed_slot, head.max_used_slot)),
        }
    }

    /// Returns the last slot whose entry holds against a run of an earlier one. A signer that has lost
    /// its disk names no used slot. Under a time that a spoofer has set back, the run is a replay.
    pub(super) fn get_max_entry_slot(&self, time: Time, is_live: bool) -> Slot {
        match is_live && self.clock.is_time_confirmed() {
            true => self.clock.get_max_peer_slot(time),
            false => Slot::MAX,
        }
    }

    /// Call it before showing a run that is newer than its unit's head.
    pub fn supersede_entry(&mut self, time: Time, run: &Run, is_live: bool) {
        let (key, max_slot) = (run.certificate.key, self.get_max_entry_slot(time, is_live));
        if self.directory.is_current(key) {
            (self.picture).supersede_entry(
                key,
                run.head().slot(),
                run.get_max_used_slot(),
                max_slot,
            );
        }
    }

    /// Shows each update of the run that is its unit's newest, unless it is from before the boot, or
    /// `is_outdated`.
    pub fn show_run(
        &mut self,
        time: Time,
        bundle: &VerifiedBundle,
        run_index: usize,
        is_outdated: bool,
        outputs: &mut Vec<Output>,
    ) {
        let Some(run) = self.get_showable_run(time, bundle, run_index) else {
            return;
        };
        let key = run.certificate.key;
        if key == self.get_own_key() && self.own_log.get_segment().is_empty() {
            self.own_log.skip_through(bundle.slot());
        }
        self.observe_extension(time.now, run, is_outdated, outputs);
        let trust = self.get_shown_trust(key);
        for update in &run.updates {
            if is_outdated || !self.picture.show(key, update, trust, time.unix_ms, outputs) {
                outputs.push(Output::Feed(FeedEvent::Received {
                    key,
                    sequence: update.slot(),
                    hash: *update.hash(),
                }));
            }
        }
    }

    /// Shows the run's head although it is from before the boot. Call it once no connected node
    /// can hold a newer one.
    pub fn release_run(
        &mut self,
        time: Time,
        bundle: &VerifiedBundle,
        run_index: usize,
        outputs: &mut Vec<Output>,
    ) {
        if let Some(run) = self.get_showable_run(time, bundle, run_index) {
            let key = run.certificate.key;
            self.picture.remove_held_back(key.unit);
            let trust = self.get_shown_trust(key);
            (self.picture).set_entry(key, run.head(), trust, time.unix_ms, outputs);
        } else {
            self.restore_run(time, bundle, run_index, outputs);
        }
    }

    /// Shows the run's head flagged as from before the restart. It stays held back.
    pub fn restore_run(
        &mut self,
        time: Time,
        bundle: &VerifiedBundle,
        run_index: usize,
        outputs: &mut Vec<Output>,
    ) {
        let run = &bundle.runs()[run_index];
        let key = run.certificate.key;
        // A retired key moves no entry, but its last position is better than none.
        let is_last_position =
            self.directory.get_trust(key) != Trust::Trusted && !self.picture.has_entry(key.unit);
        if is_last_position || self.get_showable_run(time, bundle, run_index).is_some() {
            let trust = self.get_shown_trust(key);
            (self.picture).restore_update(key, run.head(), trust, false, outputs);
        } else if self.is_retired(key) && self.picture.is_ahead_of_entry(key.unit, run.head()) {
            // The head is the first of this boot, or was held back when its key was retired.
            self.publish_report(run, outputs);
        }
    }

    /// Shows the head of a run that has an age offset, flagged. Its slot may not have come.
    pub fn restore_offset_run(&mut self, run: &Run, outputs: &mut Vec<Output>) {
        let key = run.certificate.key;
        // A retired key moves no entry, but its last position is better than none.
        let is_last_position =
            self.directory.get_trust(key) != Trust::Trusted && !self.picture.has_entry(key.unit);
        if is_last_position || self.directory.is_current(key) {
            let trust = self.get_shown_trust(key);
            self.picture.remove_held_back(key.unit);
            (self.picture).restore_update(key, run.head(), trust, true, outputs);
        }
    }

    /// Returns whether `update` may replace the head that the node passes on. A thief can sign any slot
    /// under a retired key, so that head does not advance past the entry, which such a key never moves.
    pub fn may_replace_head(&self, key: KeyId, update: &HashedUpdate) -> bool {
        !self.is_retired(key) || !self.picture.is_ahead_of_entry(key.unit, update)
    }

    /// One update from the far future would freeze its unit's entry.
    fn get_showable_run<'a>(
        &self,
        time: Time,
        bundle: &'a VerifiedBundle,
        run_index: usize,
    ) -> Option<&'a Run> {
        let run = &bundle.runs()[run_index];
        let key = run.certificate.key;
        let slot = bundle
            .slot()
            .saturating_sub(self.count_offset_slots(key.unit, bundle.slot()));
        (slot <= self.clock.get_max_peer_slot(time) && self.directory.is_current(key))
            .then_some(run)
    }
}
