//! Saves signature checks when they have fallen a whole period behind.
//!
//! A unit's newer signature covers its older updates through the hash chain. So a bundle whose
//! members all have a newer one in the same job needs no check of its own: its runs are put in
//! front of theirs. A node that is short of processor time then lags by a period, not ever more.

use std::collections::HashMap;

use firemesh_log::{Bundle, MAX_RUN_LENGTH, Run};
use firemesh_types::UpdateHash;

/// Folds superseded bundles into their successors, and returns them.
pub fn fold_superseded<T>(queued: &mut Vec<(Bundle, T)>) -> Vec<Bundle> {
    queued.sort_by_key(|(bundle, _)| bundle.slot());
    let mut folded = Vec::new();
    if queued.first().map(|(bundle, _)| bundle.slot() + 1)
        >= queued.last().map(|(bundle, _)| bundle.slot())
    {
        return folded;
    }
    // By the update that it continues: the index of a run's bundle, and of the run in it.
    let mut successors: HashMap<UpdateHash, (usize, usize)> = HashMap::new();
    for (bundle_index, (bundle, _)) in queued.iter().enumerate() {
        for (run_index, run) in bundle.runs().iter().enumerate() {
            successors.extend(
                run.updates[0]
                    .update()
                    .previous
                    .map(|link| (link.hash, (bundle_index, run_index))),
            );
        }
    }
    let mut runs: Vec<Vec<Run>> = queued
        .iter()
        .map(|(bundle, _)| bundle.runs().to_vec())
        .collect();
    let mut is_folded = vec![false; queued.len()];
    for index in 0..queued.len() {
        let find_successor = |run: &Run| {
            let (bundle_index, run_index) = *successors.get(run.head().hash())?;
            let successor = &runs[bundle_index][run_index];
            let fits = successor.certificate.key == run.certificate.key
                && successor.updates[0].update().previous == Some(run.head().to_link())
                && successor.updates.len() + run.updates.len() <= MAX_RUN_LENGTH / 2;
            fits.then_some((bundle_index, run_index))
        };
        let Some(targets) = runs[index]
            .iter()
            .map(find_successor)
            .collect::<Option<Vec<_>>>()
        else {
            continue;
        };
        for (run, (bundle_index, run_index)) in
            std::mem::take(&mut runs[index]).into_iter().zip(targets)
        {
            runs[bundle_index][run_index]
                .updates
                .insert_many(0, run.updates);
        }
        is_folded[index] = true;
    }
    for (((bundle, entry), runs), is_folded) in
        std::mem::take(queued).into_iter().zip(runs).zip(is_folded)
    {
        if is_folded {
            folded.push(bundle);
        } else {
            queued.push((
                Bundle::new(bundle.slot(), runs, bundle.seal().clone()).unwrap_or(bundle),
                entry,
            ));
        }
    }
    folded
}

#[cfg(test)]
mod tests {
    use firemesh_log::{Authority, HashedUpdate, Identity, Scheme, Update, VerifyJob};
    use firemesh_types::{Report, UnitKind};

    use super::*;

    /// Returns one bundle for each second update of a chain in slots 1 to 6.
    fn sign_chain(identity: &Identity) -> Vec<(Bundle, ())> {
        let mut previous = None;
        let mut make_update = |slot| {
            let update = HashedUpdate::new(
                &identity.certificate,
                Update {
                    slot,
                    report: Report::default(),
                    previous,
                },
            );
            previous = Some(update.to_link());
            update
        };
        let sign_pair = |slot: u64| {
            let run = Run {
                certificate: identity.certificate.clone(),
                updates: [make_update(slot - 1), make_update(slot)].into(),
            };
            let seal = identity.sign_update(Scheme::Aggregate, run.head());
            (Bundle::new(slot, vec![run], seal).unwrap(), ())
        };
        [2, 4, 6].map(sign_pair).into()
    }

    #[test]
    fn one_check_covers_the_updates_of_superseded_bundles() {
        let identity = Authority::new(&[1; 32], 500)
            .enroll("crew", UnitKind::Crew, &[2; 32])
            .unwrap();
        let mut queued = sign_chain(&identity);
        assert_eq!(fold_superseded(&mut queued).len(), 2);
        let bundles = queued.into_iter().map(|(bundle, ())| bundle).collect();
        let [Ok(verified)] = &VerifyJob {
            bundles,
            weight_seed: [3; 32],
        }
        .run()[..] else {
            panic!("expected one valid bundle")
        };
        assert_eq!(
            verified.runs()[0]
                .updates
                .iter()
                .map(HashedUpdate::slot)
                .collect::<Vec<_>>(),
            [1, 2, 3, 4, 5, 6]
        );
    }

    #[test]
    fn a_bundle_before_a_gap_keeps_its_own_check() {
        let identity = Authority::new(&[1; 32], 500)
            .enroll("crew", UnitKind::Crew, &[2; 32])
            .unwrap();
        let mut queued = sign_chain(&identity);
        queued.remove(1);
        assert!(fold_superseded(&mut queued).is_empty());
        assert_eq!(queued.len(), 2);
    }
}
