//! Verifies one unit's stored runs with few signature checks.
//!
//! A link or a checkpoint commits to earlier runs by hash. So only the newest run of each unbroken
//! stretch of the log needs its bundle's signature checked.

use std::collections::{HashMap, HashSet};

use firemesh_log::{Bundle, Checkpoint, Run, VerifyJob};
use firemesh_types::{KeyId, Slot, UnitId, UpdateHash};

/// Returns the authentic runs of `unit` in `bundles`, and the count of bundles that are invalid.
pub(super) fn authenticate_runs(
    bundles: Vec<Bundle>,
    unit: UnitId,
    weight_seed: [u8; 32],
) -> (Vec<Run>, usize) {
    let find_run = |bundle: &Bundle| {
        let mut runs = bundle.runs().iter();
        runs.find(|run| run.certificate.key.unit == unit).cloned()
    };
    let mut unchecked = Vec::from_iter(
        (bundles.into_iter()).filter_map(|bundle| Some((find_run(&bundle)?, bundle))),
    );
    let (mut signed_runs, mut invalid_count) = (Vec::new(), 0);
    // An invalid run commits to nothing, so the next pass checks those that relied on it.
    loop {
        let runs = unchecked.iter().map(|(run, _)| run).chain(&signed_runs);
        let committed = collect_committed_hashes(&Vec::from_iter(runs));
        let (runs, bundles): (Vec<_>, Vec<_>) = unchecked
            .extract_if(.., |(run, _)| {
                !committed.contains(&(run.certificate.key, *run.head().hash()))
            })
            .unzip();
        if runs.is_empty() {
            signed_runs.extend(unchecked.into_iter().map(|(run, _)| run));
            return (signed_runs, invalid_count);
        }
        let job = VerifyJob {
            bundles,
            weight_seed,
        };
        for (run, verdict) in runs.into_iter().zip(job.run()) {
            match verdict {
                Ok(_) => signed_runs.push(run),
                Err(_) => invalid_count += 1,
            }
        }
    }
}

/// Returns the hashes that `runs` commit to. Each is of an earlier slot, so there is no cycle.
/// A key vouches only for its own runs, or a stolen one could forge those of its successor.
fn collect_committed_hashes(runs: &[&Run]) -> HashSet<(KeyId, UpdateHash)> {
    let by_start: HashMap<(KeyId, Slot), &Run> = (runs.iter())
        .map(|&run| ((run.certificate.key, run.updates[0].slot()), run))
        .collect();
    let mut hashes = HashSet::new();
    for run in runs {
        let links = (run.updates.iter()).filter_map(|update| update.update().previous);
        let find_head = |slot| {
            let head = by_start.get(&(run.certificate.key, slot))?.head();
            Some((head.slot(), *head.hash()))
        };
        let covered = list_checkpoint_hashes(run, find_head).into_iter().flatten();
        let committed = links.map(|link| link.hash).chain(covered);
        hashes.extend(committed.map(|hash| (run.certificate.key, hash)));
    }
    hashes
}

/// Returns the heads that the checkpoint of `run` covers, if all are held and hash to it.
/// `find_head` returns the last slot and the hash of the same key's run that begins in a slot.
pub(super) fn list_checkpoint_hashes(
    run: &Run,
    find_head: impl Fn(Slot) -> Option<(Slot, UpdateHash)>,
) -> Option<Vec<UpdateHash>> {
    let (checkpoint, end_slot) = (run.get_checkpoint()?, run.updates[0].slot());
    let mut slot = end_slot.checked_sub(checkpoint.slot_count.into())?;
    let mut hashes = Vec::new();
    while slot < end_slot {
        let (head_slot, hash) = find_head(slot)?;
        hashes.push(hash);
        slot = head_slot.checked_add(1)?;
    }
    (slot == end_slot && Checkpoint::compute_digest(&hashes) == checkpoint.digest).then_some(hashes)
}
