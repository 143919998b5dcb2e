//! Keys that sign conflicting updates are marked and stay marked. Honest keys never are.

use std::collections::BTreeSet;

use firemesh_types::KeyId;
use rayon::prelude::*;

use super::{Evidence, SPREAD_MICROS};
use crate::findings::{Clause, Findings, Violation};
use crate::interval::{FOREVER, IntervalSet, MILLISECOND, SECOND, Window};
use crate::link::LinkRule;
use crate::network::Components;
use crate::record::{DiskMode, HarnessMicros, Promise, SignedUpdate, TruthEvent};
use crate::report::INFINITE_MS;
use crate::summary::{Fact, list_known_times};
use crate::world::STARTUP_MICROS;

const MAX_CONFLICT_GAP_MICROS: u64 = 30 * 60 * SECOND as u64;

/// An update that conflicts with another one was delivered to an honest node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Receipt {
    pub key: KeyId,
    pub update_index: usize,
    pub time: HarnessMicros,
    pub recipient: usize,
}

/// One update that a component holds, through its earliest receipt there.
#[derive(Clone, Copy)]
struct Holding<'a> {
    update: &'a SignedUpdate,
    receipt: &'a Receipt,
}

/// Checks that conflicts lead to marks, and returns the longest detection time in milliseconds.
pub fn check_conflicts(evidence: &Evidence, mut receipts: Vec<Receipt>) -> (Findings, Option<u64>) {
    add_labelled_receipts(evidence, &mut receipts);
    receipts.par_sort_unstable();
    receipts
        .par_chunk_by(|first, second| first.key == second.key)
        .map(|receipts| check_key(evidence, receipts))
        .reduce(Default::default, |first, second| {
            (first.0.merge(second.0), first.1.max(second.1))
        })
}

/// Checks every mark that an honest node made.
pub fn check_marks(evidence: &Evidence) -> Findings {
    let mut findings = Findings::default();
    let mut marked_keys = BTreeSet::new();
    for observer in evidence.world.list_honest_nodes() {
        for (key, time) in evidence.summaries[observer].list_marks() {
            findings.add_checked(Promise::Accountability, 1);
            if evidence.world.is_key_exposed(key, time) {
                marked_keys.insert(key);
            } else {
                let violation = Violation {
                    time,
                    origin: Some(key.unit.to_index()),
                    observer,
                    sequence: None,
                    clause: Clause::HonestKeyMarked,
                };
                findings.add_violation(violation, || {
                    format!(
                        "it marked key epoch {}, which only an honest node holds",
                        key.epoch
                    )
                });
            }
        }
    }
    let persistence = marked_keys
        .into_par_iter()
        .map(|key| check_mark_persists(evidence, key));
    findings.merge(persistence.reduce(Findings::default, Findings::merge))
}

fn add_labelled_receipts(evidence: &Evidence, receipts: &mut Vec<Receipt>) {
    for &(time, ref event) in &evidence.world.events {
        if let &TruthEvent::Delivered {
            key,
            sequence,
            hash,
            ref recipients,
        } = event
            && let Some(log) = evidence.logs.get(key.unit.to_index())
            && let Some(update_index) = log.find_range(sequence, 0).find(|&index| {
                let update = &log.updates[index];
                update.is_contested && update.signed.key == key && update.signed.hash == hash
            })
        {
            let recipients = recipients.iter().map(|unit| unit.to_index());
            let listening = recipients.filter(|&index| {
                evidence
                    .world
                    .nodes
                    .get(index)
                    .is_some_and(|node| node.is_honest() && node.active.contains(time))
            });
            receipts.extend(listening.map(|recipient| Receipt {
                key,
                update_index,
                time,
                recipient,
            }));
        }
    }
}

fn check_key(evidence: &Evidence, receipts: &[Receipt]) -> (Findings, Option<u64>) {
    let Evidence {
        world,
        network,
        summaries,
        ..
    } = evidence;
    let key = receipts[0].key;
    let marked = list_known_times(summaries, Fact::Marked(key));
    let retired = list_known_times(summaries, Fact::Retired(key));
    // A node would not act on an update under a key that it knows to be retired.
    let receipts: Vec<(Receipt, HarnessMicros)> = receipts
        .iter()
        .filter(|receipt| !retired[receipt.recipient].contains(receipt.time))
        .map(|&receipt| (receipt, find_disk_loss(evidence, &receipt)))
        .collect();
    let first_times = receipts
        .chunk_by(|first, second| first.0.update_index == second.0.update_index)
        .map(|receipts| receipts[0].0.time);
    let honest_nodes = world.list_honest_nodes();
    let conflicts: Vec<_> = network
        .list_window_starts(first_times)
        .into_par_iter()
        .map(|start| Window::new(start, SPREAD_MICROS))
        .filter(|&window| {
            window.end <= world.end
                && receipts
                    .iter()
                    .any(|(receipt, _)| receipt.time <= window.start)
        })
        .filter(|&window| {
            honest_nodes.iter().any(|&index| {
                !marked[index].contains(window.start) && network.is_running(index, window)
            })
        })
        .map(|window| {
            let components = network.compute_components(window, LinkRule::Promised);
            (
                window,
                find_conflicts(evidence, &receipts, &components, window),
                components,
            )
        })
        .collect();
    let mut findings = Findings::default();
    // A node that marks the key before it has to took no time.
    let mut detection_ms_max = honest_nodes
        .iter()
        .any(|&index| marked[index].iter().next().is_some())
        .then_some(0);
    for observer in honest_nodes {
        let mut obligations = conflicts
            .iter()
            .filter_map(|(window, pairs, components)| {
                Some((window, pairs[components.get_label(observer)?]?))
            })
            .peekable();
        let Some(&(first_window, _)) = obligations.peek() else {
            continue;
        };
        findings.add_checked(Promise::Accountability, 1);
        let mark_time = marked[observer].iter().next().map(|(start, _)| start);
        let detection_ms = mark_time.map_or(INFINITE_MS, |time| {
            ((time - first_window.start).max(0) as u64).div_ceil(MILLISECOND as u64)
        });
        detection_ms_max = detection_ms_max.max(Some(detection_ms));
        if let Some((window, [first, second])) =
            obligations.find(|(window, _)| !marked[observer].contains(window.end))
        {
            let violation = Violation {
                time: window.end,
                origin: Some(key.unit.to_index()),
                observer,
                sequence: Some(second.update.sequence),
                clause: Clause::ConflictNotMarked,
            };
            findings.add_violation(violation, || {
                let [first, second] = [first, second].map(|Holding { update, receipt }| {
                    format!("node {} (sequence {} at {:.3} s)", receipt.recipient, update.sequence, world.to_seconds(receipt.time))
                });
                format!("no mark after 10 s connected to the recipients of a conflict, {first} and {second}")
            });
        }
    }
    (findings, detection_ms_max)
}

/// Returns when the recipient next starts without its disk intact.
fn find_disk_loss(evidence: &Evidence, receipt: &Receipt) -> HarnessMicros {
    let mut boots = evidence.world.nodes[receipt.recipient].boots.iter();
    boots
        .find(|boot| boot.start > receipt.time && boot.disk != DiskMode::Intact)
        .map_or(FOREVER, |boot| boot.start)
}

/// Returns, for each component, two conflicting updates that its members were delivered.
fn find_conflicts<'a>(
    evidence: &'a Evidence,
    receipts: &'a [(Receipt, HarnessMicros)],
    components: &Components,
    window: Window,
) -> Vec<Option<[Holding<'a>; 2]>> {
    let mut holdings = vec![Vec::<Holding>::new(); components.count];
    let mut conflicts = vec![None; components.count];
    for (receipt, disk_loss_time) in receipts {
        if (receipt.time..*disk_loss_time).contains(&window.start)
            && let Some(label) = components.get_label(receipt.recipient)
            && conflicts[label].is_none()
            && holdings[label]
                .last()
                .is_none_or(|last| last.receipt.update_index != receipt.update_index)
        {
            let update =
                &evidence.logs[receipt.key.unit.to_index()].updates[receipt.update_index].signed;
            let holding = Holding { update, receipt };
            let mut covered = holdings[label].iter().rev().take_while(|earlier| {
                earlier.update.sequence >= update.get_first_covered_sequence()
            });
            let conflicting = covered.find(|earlier| {
                update.conflicts_with(earlier.update)
                    && earlier.receipt.time.abs_diff(receipt.time) <= MAX_CONFLICT_GAP_MICROS
            });
            conflicts[label] = conflicting.map(|&conflicting| [conflicting, holding]);
            holdings[label].push(holding);
        }
    }
    conflicts
}

fn check_mark_persists(evidence: &Evidence, key: KeyId) -> Findings {
    let Evidence {
        world,
        network,
        summaries,
        ..
    } = evidence;
    let marked = list_known_times(summaries, Fact::Marked(key));
    let mut findings = Findings::default();
    for observer in world.list_honest_nodes() {
        for boots in world.nodes[observer]
            .boots
            .windows(2)
            .filter(|boots| marked[observer].contains(boots[0].end - 1))
        {
            let boot = boots[1];
            let startup = Window::new(boot.start, STARTUP_MICROS);
            let (window, is_required) = match boot.disk {
                DiskMode::Intact | DiskMode::PowerLoss => {
                    (startup, world.nodes[observer].active.covers(startup))
                }
                DiskMode::Old | DiskMode::Empty => {
                    let window = Window {
                        start: startup.end,
                        end: boot.start + SPREAD_MICROS,
                    };
                    (
                        window,
                        is_connected_to_any(
                            &network.compute_components(window, LinkRule::Promised),
                            observer,
                            &marked,
                            window,
                        ),
                    )
                }
            };
            if !is_required || window.end > world.end {
                continue;
            }
            findings.add_checked(Promise::Accountability, 1);
            if !marked[observer].contains(window.end) {
                let violation = Violation {
                    time: window.end,
                    origin: Some(key.unit.to_index()),
                    observer,
                    sequence: None,
                    clause: Clause::MarkLost,
                };
                findings.add_violation(violation, || {
                    format!(
                        "no mark on key epoch {} at {} s after a restart with disk {:?}",
                        key.epoch,
                        (window.end - boot.start) / SECOND,
                        boot.disk
                    )
                });
            }
        }
    }
    findings
}

fn is_connected_to_any(
    components: &Components,
    observer: usize,
    marked: &[IntervalSet],
    window: Window,
) -> bool {
    (0..marked.len()).any(|index| {
        components.are_connected(index, observer) && marked[index].contains(window.start)
    })
}
