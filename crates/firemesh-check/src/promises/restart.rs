//! The one exception to monotonicity: a restarted node may fall back to the newest update that it
//! or any connected honest node holds.

use firemesh_types::Slot;
use rayon::prelude::*;

use super::Evidence;
use super::deadline::DEADLINE_MICROS;
use crate::findings::{Clause, Findings, Violation};
use crate::interval::Window;
use crate::network::LinkRule;
use crate::record::{Change, HarnessMicros};
use crate::world::World;

/// A process's first entry for an origin is older than the previous process's last.
pub struct Regression {
    pub time: HarnessMicros,
    pub observer: usize,
    pub origin: usize,
    pub sequence: Slot,
    pub last_sequence: Slot,
}

/// Reads the feeds again, which a run without regressions does not need.
pub fn check_regressions(
    evidence: &Evidence,
    regressions: &[Regression],
) -> anyhow::Result<Findings> {
    let mut findings = Findings::default();
    if regressions.is_empty() {
        return Ok(findings);
    }
    let world = evidence.world;
    // A holder counts if it had the update, and a path, for the 3 s before or since the restart.
    let mut cases: Vec<(Window, &Regression)> = regressions
        .iter()
        .map(|regression| {
            let boot_start = world.nodes[regression.observer]
                .find_boot(regression.time)
                .map_or(regression.time, |boot| boot.start);
            (
                Window {
                    start: boot_start.max(regression.time - DEADLINE_MICROS),
                    end: regression.time,
                },
                regression,
            )
        })
        .collect();
    cases.sort_by_key(|(window, _)| window.start);
    let holders = world
        .list_honest_nodes()
        .into_par_iter()
        .map(|holder| Ok((holder, list_newer_holdings(world, holder, &cases)?)))
        .collect::<anyhow::Result<Vec<_>>>()?;
    let newer_holders: Vec<Option<usize>> = cases
        .par_iter()
        .enumerate()
        .map(|(case_index, (window, regression))| {
            // Safety holds from the moment at which the process starts, before it counts as running.
            let components =
                evidence
                    .network
                    .compute_components_with(*window, LinkRule::Promised, |index| {
                        index == regression.observer
                    });
            holders
                .iter()
                .find(|(holder, is_newer)| {
                    is_newer[case_index] && components.are_connected(*holder, regression.observer)
                })
                .map(|&(holder, _)| holder)
        })
        .collect();
    for ((_, regression), holder) in cases.into_iter().zip(newer_holders) {
        let &Regression {
            time,
            observer,
            origin,
            sequence,
            last_sequence,
        } = regression;
        if let Some(holder) = holder {
            let violation = Violation {
                time,
                origin: Some(origin),
                observer,
                sequence: Some(sequence),
                clause: Clause::SequenceDecreasedAfterRestart,
            };
            findings.add_violation(violation, || format!("it showed sequence {last_sequence} before its restart, and connected node {holder} holds a newer update"));
        }
    }
    Ok(findings)
}

/// Returns, for each case, whether `holder` showed a newer update at the start of its window.
fn list_newer_holdings(
    world: &World,
    holder: usize,
    cases: &[(Window, &Regression)],
) -> anyhow::Result<Vec<bool>> {
    let mut answers = Vec::with_capacity(cases.len());
    let mut answer_until = |time: HarnessMicros, sequences: &[Slot]| {
        while let Some((_, regression)) = cases
            .get(answers.len())
            .filter(|(window, _)| window.start < time)
        {
            answers.push(sequences[regression.origin] > regression.sequence);
        }
    };
    for boot in &world.nodes[holder].boots {
        let mut sequences = vec![0; world.nodes.len()];
        world.open_feed(holder, boot).read_changes(|time, change| {
            answer_until(time, &sequences);
            if let Change::Shown(entry) = change
                && let Some(sequence) = sequences.get_mut(entry.key.unit.to_index())
            {
                *sequence = entry.sequence;
            }
        })?;
        answer_until(boot.end, &sequences);
    }
    answers.resize(cases.len(), false);
    Ok(answers)
}
