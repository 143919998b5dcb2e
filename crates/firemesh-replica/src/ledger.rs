//! Each unit's head and latest runs, and the test of every new run against them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use firemesh_log::{Checkpoint, MAX_SPAN_RUN_COUNT, Run};
use firemesh_types::{KeyId, Slot, UnitId, UpdateHash, mix_pair, prefetch};

use crate::directory::Directory;
use crate::item::{ItemId, split_bundle_item};

/// A whole span, its checkpoint, and the runs that can overtake a late one.
const DEPTH: usize = MAX_SPAN_RUN_COUNT + 4;
/// The greatest lag that counts, in slots.
pub(crate) const MAX_LAG: u64 = 1 << 24;

/// A unit's newest run under its current key.
#[derive(Clone)]
pub struct Head {
    pub key: KeyId,
    /// When the run was made, by the node's time: `signed_slot` less the age offset of `item`.
    pub slot: Slot,
    pub signed_slot: Slot,
    /// From [`Run::get_max_used_slot`].
    pub max_used_slot: Slot,
    /// When a neighbour sent it without an age offset, or else 0.
    pub received_slot: Slot,
    pub run_length: u8,
    /// False if the signer has had no fix since its start.
    pub has_position: bool,
    pub hash: UpdateHash,
    /// The largest bundle that holds the run.
    pub item: Arc<HeadItem>,
}

impl Head {
    pub fn new(run: &Run, item: Arc<HeadItem>) -> Self {
        let signed_slot = run.head().slot();
        Self {
            key: run.certificate.key,
            slot: signed_slot.saturating_sub(split_bundle_item(&item.bytes).0.offset_slot_count),
            signed_slot,
            max_used_slot: run.get_max_used_slot(),
            received_slot: 0,
            run_length: run.updates.len() as u8,
            has_position: run.head().update().report.fix.is_some(),
            hash: *run.head().hash(),
            item,
        }
    }

    /// Any run of a later key is later.
    pub(crate) fn get_order(&self) -> (u16, Slot) {
        (self.key.epoch, self.slot)
    }

    /// Returns whether the head has the current key, and the unit's last position may have an earlier one.
    pub fn may_follow_last_position(&self, directory: &Directory) -> bool {
        !self.has_position && self.key.epoch > 0 && directory.is_current(self.key)
    }

    /// Returns the weighted number of slots by which the head precedes `cutoff`.
    pub(crate) fn compute_lag(&self, cutoff: Slot) -> u64 {
        match cutoff.saturating_sub(self.slot) {
            0 => 0,
            lag => lag.min(MAX_LAG) * (1 + mix_pair(cutoff, self.key.unit.0.into()) % 32),
        }
    }
}

pub struct HeadItem {
    pub id: ItemId,
    pub member_count: usize,
    pub bytes: Arc<[u8]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Comparison {
    Known,
    New,
    /// A held run overlaps it, or lies inside its link.
    Conflicting,
}

#[derive(Default)]
pub struct Ledger {
    heads: Vec<Option<Head>>,
    /// Each unit's latest run under a retired key, while it is later than the head, or that has no position.
    reports: BTreeMap<UnitId, Head>,
    /// By unit, then by increasing slot.
    runs: Vec<VecDeque<RunSummary>>,
}

struct RunSummary {
    slot: Slot,
    epoch: u16,
    length: u8,
    hash: UpdateHash,
    hash_suffixes: Option<[u8; 16]>,
    checkpoint: Option<Checkpoint>,
}

impl RunSummary {
    fn get_first_slot(&self) -> Slot {
        self.slot + 1 - Slot::from(self.length)
    }
}

impl Ledger {
    pub fn get_head(&self, unit: UnitId) -> Option<&Head> {
        self.heads.get(unit.to_index())?.as_ref()
    }

    /// Returns the later of the unit's head and its report under a retired key.
    pub fn get_latest_head(&self, unit: UnitId) -> Option<&Head> {
        (self
            .reports
            .get(&unit)
            .into_iter()
            .chain(self.get_head(unit)))
        .max_by_key(|head| head.get_order())
    }

    /// As `get_latest_head`, but the report also counts beside a current head that has no position.
    pub fn get_last_position(&self, unit: UnitId, directory: &Directory) -> Option<&Head> {
        let latest = self.get_latest_head(unit)?;
        let report = self.reports.get(&unit);
        (report.filter(|_| latest.may_follow_last_position(directory))).or(Some(latest))
    }

    /// Returns the reports, and the heads before `cutoff`.
    pub fn iter_silent_heads(
        &self,
        cutoff: Slot,
        directory: &Directory,
    ) -> impl Iterator<Item = &Head> {
        let is_silent =
            move |head: &&Head| head.slot < directory.to_unit_cutoff(head.key.unit, cutoff);
        (self.iter_heads().filter(is_silent)).chain(self.reports.values())
    }

    /// Returns the reports, and then the heads.
    pub fn iter_reports_and_heads(&self) -> impl Iterator<Item = &Head> {
        self.reports.values().chain(self.iter_heads())
    }

    pub(crate) fn set_report(&mut self, report: Head) {
        self.reports.insert(report.key.unit, report);
    }

    /// Returns 0 if the unit has no head under its current key.
    pub fn get_head_slot(&self, unit: UnitId, directory: &Directory) -> Slot {
        let head = self
            .get_head(unit)
            .filter(|head| directory.is_current(head.key));
        head.map_or(0, |head| head.slot)
    }

    pub fn iter_heads(&self) -> impl Iterator<Item = &Head> + Clone {
        self.heads.iter().flatten()
    }

    pub fn set_head(&mut self, head: Head) {
        let index = head.key.unit.to_index();
        if self.heads.len() <= index {
            self.heads.resize(index + 1, None);
        }
        if (self.reports.get(&head.key.unit)).is_some_and(|report| {
            report.get_order() <= head.get_order() && (report.key == head.key || head.has_position)
        }) {
            self.reports.remove(&head.key.unit);
        }
        self.heads[index] = Some(head);
    }

    /// Call it when time has jumped back. The runs of the two times are compared in the history.
    pub(crate) fn remove_runs(&mut self) {
        self.runs.clear();
    }

    /// Returns the number of units with a head, and the weighted sum of the silent heads' ages. The
    /// weights change with `cutoff`, so that of two nodes that are each ahead in one unit, either
    /// sum is the lower at times. A unit without a head adds to neither, so rosters do not matter.
    pub fn summarize_heads(&self, cutoff: Slot, directory: &Directory) -> (u16, u64) {
        (self
            .iter_heads()
            .filter(|head| directory.is_current(head.key)))
        .fold((0, 0), |(count, sum), head| {
            let cutoff = directory.to_unit_cutoff(head.key.unit, cutoff);
            (count + 1, sum + head.compute_lag(cutoff))
        })
    }

    /// Returns whether `compare_run` sees every run that the ledger has had in the slots of `run`.
    pub fn covers_run(&self, run: &Run) -> bool {
        let runs = self.runs.get(run.certificate.key.unit.to_index());
        runs.is_some_and(|runs| {
            (runs.front()).is_some_and(|oldest| oldest.slot < get_claimed_slot(run))
                // The ledger lacks the link of a run that was cut.
                && runs.iter().all(|held| held.hash_suffixes.is_some())
        })
    }

    pub fn prefetch_unit(&self, unit: UnitId) {
        (self.heads.get(unit.to_index())).inspect(|head| prefetch(*head));
        (self.runs.get(unit.to_index())).inspect(|runs| prefetch(*runs));
    }

    /// It reads what `prefetch_unit` loads. A full list reuses the memory of its oldest run.
    pub(crate) fn prefetch_runs(&self, unit: UnitId) {
        if let Some(runs) = self.runs.get(unit.to_index()) {
            runs.front()
                .into_iter()
                .chain(runs.back())
                .for_each(prefetch);
        }
    }

    pub fn compare_run(&self, run: &Run) -> Comparison {
        let (key, head, first) = (run.certificate.key, run.head(), run.updates[0].update());
        let claimed_from = get_claimed_slot(run);
        let held_runs = self
            .runs
            .get(key.unit.to_index())
            .into_iter()
            .flatten()
            .rev();
        let (mut comparison, hash_suffixes) = (Comparison::New, combine_hash_suffixes(run));
        for held in held_runs.take_while(|held| held.slot >= claimed_from) {
            let has_other_content =
                (held.hash_suffixes.zip(hash_suffixes)).is_some_and(|(held, new)| held != new);
            if held.hash == *head.hash() && !has_other_content {
                return Comparison::Known;
            }
            let is_predecessor = first.previous.is_some_and(|link| link.hash == held.hash);
            if held.epoch == key.epoch && held.get_first_slot() <= head.slot() && !is_predecessor {
                comparison = Comparison::Conflicting;
            }
        }
        comparison
    }

    /// Adds a run that is not known. If a checkpoint then contradicts the runs that it covers,
    /// returns the slot and hash of each of them, and last of the checkpoint's run.
    pub fn insert_run(&mut self, run: &Run) -> Option<Vec<(Slot, UpdateHash)>> {
        let (key, slot) = (run.certificate.key, run.head().slot());
        if self.runs.len() <= key.unit.to_index() {
            self.runs
                .resize_with(key.unit.to_index() + 1, VecDeque::new);
        }
        let runs = &mut self.runs[key.unit.to_index()];
        if runs.len() == DEPTH {
            runs.pop_front_if(|oldest| oldest.slot < slot)?;
        }
        // Doubling would end at 32. A unit that has only a last run stays small.
        if runs.len() == runs.capacity() {
            let capacity = match runs.len() {
                0 => 1,
                1 => 4,
                _ => DEPTH,
            };
            runs.reserve_exact(capacity - runs.len());
        }
        let index = runs
            .iter()
            .rposition(|held| held.slot <= slot)
            .map_or(0, |index| index + 1);
        let summary = RunSummary {
            slot,
            epoch: key.epoch,
            length: run.updates.len() as u8,
            hash: *run.head().hash(),
            hash_suffixes: combine_hash_suffixes(run),
            checkpoint: run.get_checkpoint(),
        };
        runs.insert(index, summary);
        (index..runs.len()).find_map(|index| find_fork(runs, index))
    }
}

/// Returns the first slot of which `run` says anything.
fn get_claimed_slot(run: &Run) -> Slot {
    let first = run.updates[0].update();
    first.previous.map_or(first.slot, |link| link.slot)
}

/// Returns `None` for a run whose first updates a forwarder may have cut.
fn combine_hash_suffixes(run: &Run) -> Option<[u8; 16]> {
    (run.updates[0].opens_run()).then(|| run.combine_hash_suffixes(Slot::MAX).to_le_bytes())
}

fn find_fork(runs: &VecDeque<RunSummary>, index: usize) -> Option<Vec<(Slot, UpdateHash)>> {
    let last = &runs[index];
    let checkpoint = last
        .checkpoint
        .filter(|checkpoint| checkpoint.slot_count > 0)?;
    let mut next_slot = last.get_first_slot();
    let first_slot = next_slot.checked_sub(checkpoint.slot_count.into())?;
    let mut covered = Vec::new();
    for run in runs.range(..index).rev() {
        if run.epoch == last.epoch && run.slot + 1 == next_slot && next_slot > first_slot {
            covered.push((run.slot, run.hash));
            next_slot = run.get_first_slot();
        }
    }
    covered.reverse();
    let digest = Checkpoint::compute_digest(covered.iter().map(|(_, hash)| hash));
    covered.push((last.slot, last.hash));
    (next_slot == first_slot && digest != checkpoint.digest).then_some(covered)
}

#[cfg(test)]
mod tests {
    use firemesh_log::{Authority, HashedUpdate};
    use firemesh_types::{Report, UnitKind};

    use super::*;

    #[test]
    fn capacity_follows_the_run_count_and_never_exceeds_the_depth() {
        let identity = Authority::new(&[1; 32], 500).enroll("Crew", UnitKind::Crew, &[2; 32]);
        let (certificate, mut ledger) = (identity.unwrap().certificate, Ledger::default());
        let capacities = Vec::from_iter((1..=2 * DEPTH as Slot).map(|slot| {
            let update = HashedUpdate::open_run(&certificate, slot, Report::default(), None);
            ledger.insert_run(&Run {
                certificate: certificate.clone(),
                updates: [update].into_iter().collect(),
                preamble: None,
            });
            ledger.runs[0].capacity()
        }));
        assert_eq!(capacities[..5], [1, 4, 4, 4, DEPTH]);
        assert_eq!(capacities.last(), Some(&DEPTH));
    }
}
