//! Authenticates every run in a batch of segments, with few signature checks.
//!
//! It goes from the newest slot to the oldest. An authentic run's checkpoint vouches for the runs
//! before it, so a bundle needs its signature checked only if one of its runs is not vouched for.

use std::cmp::Reverse;
use std::collections::VecDeque;

use firemesh_log::archive::version_1::decode_segment;
use firemesh_log::{Bundle, Incident, Run, VerifyJob, archive, decode_bundle, decode_bundle_slot};
use firemesh_replica::directory::Directory;
use firemesh_types::{KeyId, Slot, UpdateHash};

use super::coverage::UnitCoverage;
use crate::history::authenticate::list_checkpoint_hashes;

pub(super) struct SegmentFile {
    pub bytes: Vec<u8>,
    pub correction_slot: Slot,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct BundleCounts {
    pub authentic: u64,
    /// Of the authentic ones, those that no checkpoint vouches for.
    pub signature_checked: u64,
    /// Of the authentic ones, those of a time that the node has since corrected. They close no gap.
    pub abandoned: u64,
    pub invalid: u64,
    /// Torn, damaged, or of an unknown key.
    pub unreadable: u64,
}

#[derive(Default)]
pub(super) struct BatchResult {
    pub counts: BundleCounts,
    /// By unit.
    pub coverages: Vec<UnitCoverage>,
}

enum Entry<'a> {
    Encoded(&'a [u8]),
    /// Of a segment of version 1.
    Decoded(Box<Bundle>),
}

/// The bundles that are still to be judged. Only those within reach of a checkpoint are decoded.
struct Backlog<'a> {
    directory: &'a Directory,
    /// Newest first, each with its slot and whether it is abandoned.
    entries: VecDeque<(Slot, bool, Entry<'a>)>,
    bundles: VecDeque<(Bundle, bool)>,
    /// By unit, in the order of `bundles`.
    runs: Vec<VecDeque<RunState>>,
    unreadable_count: u64,
}

struct RunState {
    key: KeyId,
    slots: [Slot; 2],
    hash: UpdateHash,
    is_vouched: bool,
}

impl BatchResult {
    pub fn merge(mut self, other: Self) -> Self {
        self.counts.authentic += other.counts.authentic;
        self.counts.signature_checked += other.counts.signature_checked;
        self.counts.abandoned += other.counts.abandoned;
        self.counts.invalid += other.counts.invalid;
        self.counts.unreadable += other.counts.unreadable;
        let unit_count = self.coverages.len().max(other.coverages.len());
        self.coverages.resize_with(unit_count, Default::default);
        for (coverage, other) in self.coverages.iter_mut().zip(other.coverages) {
            coverage.merge(other);
        }
        self
    }
}

pub(super) fn verify_batch(
    files: &[SegmentFile],
    incident: &Incident,
    directory: &Directory,
    weight_seed: [u8; 32],
) -> BatchResult {
    let mut backlog = Backlog::new(files, directory);
    let mut counts = BundleCounts::default();
    let mut coverages = vec![UnitCoverage::default(); directory.get_unit_count()];
    while let Some(group) = backlog.take_newest_slot() {
        let unvouched = group.iter().filter(|(_, _, is_vouched)| !is_vouched);
        let job = VerifyJob {
            bundles: Vec::from_iter(unvouched.map(|(bundle, ..)| bundle.clone())),
            weight_seed,
        };
        let mut verdicts = job.run().into_iter();
        for (bundle, is_abandoned, is_vouched) in group {
            if !is_vouched && !matches!(verdicts.next(), Some(Ok(_))) {
                counts.invalid += 1;
                continue;
            }
            counts.authentic += 1;
            counts.signature_checked += u64::from(!is_vouched);
            counts.abandoned += u64::from(is_abandoned);
            for run in bundle.runs() {
                backlog.vouch_for_checkpoint(run);
                if !is_abandoned {
                    coverages[run.certificate.key.unit.to_index()].add_run(incident, run);
                }
            }
        }
    }
    counts.unreadable = backlog.unreadable_count;
    BatchResult { counts, coverages }
}

impl<'a> Backlog<'a> {
    fn new(files: &'a [SegmentFile], directory: &'a Directory) -> Self {
        let (mut entries, mut unreadable_count) = (Vec::new(), 0);
        for file in files {
            let mut add_entry = |entry: Option<(Slot, Entry<'a>)>| match entry {
                Some((slot, entry)) => entries.push((slot, slot > file.correction_slot, entry)),
                None => unreadable_count += 1,
            };
            let bytes = archive::split_time_marks(&file.bytes).0;
            if let Some(encoded_bundles) = archive::read_entries(bytes) {
                let mut length = archive::FILE_HEADER.len();
                for encoded in encoded_bundles {
                    length += 2 + encoded.len();
                    add_entry(decode_bundle_slot(encoded).zip(Some(Entry::Encoded(encoded))));
                }
                if length < bytes.len() {
                    add_entry(None);
                }
            } else {
                for bundle in decode_segment(bytes, |key| directory.get_certificate(key).cloned()) {
                    add_entry(bundle.map(|bundle| (bundle.slot(), Entry::Decoded(bundle.into()))));
                }
            }
        }
        entries.sort_by_key(|(slot, ..)| Reverse(*slot));
        Self {
            directory,
            entries: entries.into(),
            bundles: VecDeque::new(),
            runs: Vec::from_iter((0..directory.get_unit_count()).map(|_| VecDeque::new())),
            unreadable_count,
        }
    }

    fn decode_from(&mut self, first_slot: Slot) {
        while let Some((_, is_abandoned, entry)) =
            self.entries.pop_front_if(|(slot, ..)| *slot >= first_slot)
        {
            let resolve = |key| self.directory.get_certificate(key).cloned();
            let Ok(bundle) = (match entry {
                Entry::Encoded(bytes) => decode_bundle(bytes, resolve),
                Entry::Decoded(bundle) => Ok(*bundle),
            }) else {
                self.unreadable_count += 1;
                continue;
            };
            for run in bundle.runs() {
                self.runs[run.certificate.key.unit.to_index()].push_back(RunState {
                    key: run.certificate.key,
                    slots: [run.updates[0].slot(), bundle.slot()],
                    hash: *run.head().hash(),
                    is_vouched: false,
                });
            }
            self.bundles.push_back((bundle, is_abandoned));
        }
    }

    /// Returns each bundle with whether it is abandoned, and whether all its runs are vouched for.
    fn take_newest_slot(&mut self) -> Option<Vec<(Bundle, bool, bool)>> {
        while self.bundles.is_empty() {
            self.decode_from(self.entries.front()?.0);
        }
        let (slot, mut group) = (self.bundles[0].0.slot(), Vec::new());
        while let Some((bundle, is_abandoned)) = self
            .bundles
            .pop_front_if(|(bundle, _)| bundle.slot() == slot)
        {
            let mut is_vouched = true;
            for run in bundle.runs() {
                let state = self.runs[run.certificate.key.unit.to_index()].pop_front();
                is_vouched &=
                    state.is_some_and(|state| state.is_vouched && state.hash == *run.head().hash());
            }
            group.push((bundle, is_abandoned, is_vouched));
        }
        Some(group)
    }

    /// `run` is authentic. A key vouches only for its own runs.
    fn vouch_for_checkpoint(&mut self, run: &Run) {
        let Some(checkpoint) = run.get_checkpoint() else {
            return;
        };
        self.decode_from((run.updates[0].slot()).saturating_sub(checkpoint.slot_count.into()));
        let key = run.certificate.key;
        let states = &mut self.runs[key.unit.to_index()];
        let find_head = |slot| {
            let state = (states.iter()).find(|state| state.slots[0] == slot && state.key == key)?;
            Some((state.slots[1], state.hash))
        };
        let hashes = list_checkpoint_hashes(run, find_head).unwrap_or_default();
        for state in states {
            state.is_vouched |= state.key == key && hashes.contains(&state.hash);
        }
    }
}
