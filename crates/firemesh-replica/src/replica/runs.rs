//! Shows verified runs.

use std::ops::Range;

use firemesh_clock::Time;
use firemesh_log::{HashedUpdate, Run, Update, VerifiedBundle};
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

    /// Shows each update of the run that is its unit's newest, unless it is from before the boot.
    pub fn show_run(
        &mut self,
        time: Time,
        bundle: &VerifiedBundle,
        run_index: usize,
        outputs: &mut Vec<Output>,
    ) {
        let Some(run) = self.get_showable_run(time, bundle, run_index) else {
            return;
        };
        let key = run.certificate.key;
        if key == self.get_own_key() && self.own_log.get_segment().is_empty() {
            self.own_log.skip_through(bundle.slot());
        }
        if key != self.get_own_key() {
            let Update { slot, report, .. } = run.head().update();
            let fix_ms = report.fix.filter(|_| report.has_fix).map(|fix| fix.time_ms);
            self.clock.observe_run(time, key.unit, *slot, fix_ms);
        }
        let trust = self.get_shown_trust(key);
        // The run's earlier updates can lie above the slot of its moved head.
        let has_moved = self.picture.has_moved(key.unit, run.head());
        for update in &run.updates {
            if has_moved || !self.picture.show(key, update, trust, time.unix_ms, outputs) {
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
            (self.picture).restore_update(key, run.head(), trust, outputs);
        } else if self.is_retired(key) && self.picture.is_ahead_of_entry(key.unit, run.head()) {
            // The head is the first of this boot, or was held back when its key was retired.
            self.publish_report(run, outputs);
        }
    }

    /// Shows the head of a run that was signed under a time `shift` slots ahead, flagged.
    /// It replaces an entry of its key in `replaced_slots`.
    pub fn restore_shifted_run(
        &mut self,
        run: &Run,
        (shift, replaced_slots): (Slot, &Range<Slot>),
        is_from_disk: bool,
        outputs: &mut Vec<Output>,
    ) {
        let (key, slot_ms) = (run.certificate.key, self.get_incident().slot_ms);
        // A retired key moves no entry, but its last position is better than none.
        let is_last_position = self.directory.get_trust(key) != Trust::Trusted
            && (is_from_disk || !self.picture.has_entry(key.unit));
        if !self.directory.is_current(key) && !is_last_position {
            return;
        }
        let trust = self.get_shown_trust(key);
        (self.picture).restore_shifted_update(
            (key, run.head()),
            (shift, replaced_slots, slot_ms),
            trust,
            is_from_disk,
            outputs,
        );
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
        (bundle.slot() <= time.slot + 1 && self.directory.is_current(run.certificate.key))
            .then_some(run)
    }
}
