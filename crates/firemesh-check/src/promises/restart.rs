//! The one exception to monotonicity: a restarted node may fall back to the newest update that it
//! or any connected honest node holds.

use firemesh_types::Slot;
use rayon::prelude::*;

use super::Evidence;
use super::deadline::DEADLINE_MICROS;
use crate::findings::{Clause, Findings, Violation};
use crate::interval::Window;
use crate::link::LinkRule;
use crate::record::{Change, DiskMode, HarnessMicros};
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
    let cases: Vec<(Window, &Regression)> = regressions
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
                    is_newer[case_index]
                        && (*holder == regression.observer
                            || components.are_connected(*holder, regression.observer))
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
            findings.add_violation(violation, || format!("it showed sequence {last_sequence} before its restart, and node {holder} holds a newer update"));
        }
    }
    Ok(findings)
}

/// Returns, for each case, whether `holder` held a newer update at the start of its window, or at
/// its end if it is the observer.
///
/// A node holds what it has verified or read from its disk, whether or not it shows it. It
/// still holds all of that after a restart on an intact disk.
fn list_newer_holdings(
    world: &World,
    holder: usize,
    cases: &[(Window, &Regression)],
) -> anyhow::Result<Vec<bool>> {
    let mut queries: Vec<(HarnessMicros, usize)> = (cases.iter().enumerate())
        .map(
            |(index, (window, regression))| match regression.observer == holder {
                true => (window.end, index),
                false => (window.start, index),
            },
        )
        .collect();
    queries.sort_unstable();
    let mut queries = queries.into_iter().peekable();
    let mut answers = vec![false; cases.len()];
    let mut answer_until = |time: HarnessMicros, sequences: &[Slot]| {
        while let Some((_, index)) = queries.next_if(|&(query_time, _)| query_time < time) {
            let regression = cases[index].1;
            answers[index] = sequences[regression.origin] > regression.sequence;
        }
    };
    let mut sequences = vec![0; world.nodes.len()];
    for boot in &world.nodes[holder].boots {
        if boot.disk != DiskMode::Intact {
            sequences.fill(0);
        }
        world.open_feed(holder, boot).read_changes(|time, change| {
            answer_until(time, &sequences);
            let (key, sequence) = match change {
                Change::Shown(entry) | Change::Restored(entry) => (entry.key, entry.sequence),
                Change::Received { key, sequence, .. } => (key, sequence),
                _ => return,
            };
            if let Some(held) = sequences.get_mut(key.unit.to_index()) {
                *held = sequence.max(*held);
            }
        })?;
        answer_until(boot.end, &sequences);
    }
    Ok(answers)
}
