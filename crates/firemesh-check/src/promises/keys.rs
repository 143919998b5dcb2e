//! Key changes and hop keys spread in time, and a node that missed a hop key is excused.

use rayon::prelude::*;

use super::{Evidence, SPREAD_MICROS};
use crate::findings::{Clause, Findings, Violation};
use crate::interval::{FOREVER, IntervalSet, MILLISECOND, SECOND, Window};
use crate::link::LinkRule;
use crate::record::{DiskMode, HarnessMicros, Promise, TruthEvent};
use crate::summary::{Fact, list_known_times};

const HOP_KEY_MICROS: i64 = 20 * SECOND;
/// Nodes that adopt a hop key within this time of the first one made the change together.
const HOP_SWITCH_MICROS: i64 = 500 * MILLISECOND;
const OLD_DISK_AGE_MICROS: i64 = 20 * SECOND;

/// The harness handed `fact` to one node.
#[derive(Clone, Copy)]
struct Announcement {
    fact: Fact,
    time: HarnessMicros,
    node_index: usize,
}

/// Call it before [`exclude_nodes_without_key`]: the node that lacks a hop key is the one to be found.
pub fn check_hop_keys(evidence: &Evidence) -> Findings {
    check_announcements(evidence, |fact| matches!(fact, Fact::HopKey { .. }))
}

pub fn check_key_changes(evidence: &Evidence) -> Findings {
    check_announcements(evidence, |fact| matches!(fact, Fact::Retired(_)))
}

/// A node that missed a hop-key change is running only from 10 s after it regains a path.
pub fn exclude_nodes_without_key(evidence: &mut Evidence) {
    for announcement in list_announcements(evidence) {
        if matches!(announcement.fact, Fact::HopKey { .. }) {
            for (node_index, absence) in list_absences(evidence, announcement) {
                evidence
                    .network
                    .exclude(node_index, &IntervalSet::from_iter([absence]));
            }
        }
    }
}

fn list_announcements(evidence: &Evidence) -> Vec<Announcement> {
    let mut announcements = Vec::new();
    for &(time, ref event) in &evidence.world.events {
        let (facts, unit) = match event {
            TruthEvent::KeyRotated { new_key } => {
                (Vec::from_iter(Fact::from_new_key(*new_key)), new_key.unit)
            }
            TruthEvent::Revoked {
                keys,
                via,
                hop_key_epoch,
            } => (
                keys.iter()
                    .copied()
                    .map(Fact::Retired)
                    .chain([Fact::HopKey {
                        epoch: *hop_key_epoch,
                    }])
                    .collect(),
                *via,
            ),
            _ => continue,
        };
        announcements.extend(facts.into_iter().map(|fact| Announcement {
            fact,
            time,
            node_index: unit.to_index(),
        }));
    }
    announcements
}

fn check_announcements(evidence: &Evidence, is_selected: impl Fn(Fact) -> bool + Sync) -> Findings {
    let announcements = list_announcements(evidence)
        .into_par_iter()
        .filter(|announcement| is_selected(announcement.fact));
    announcements
        .map(|announcement| check_spread(evidence, announcement))
        .reduce(Findings::default, Findings::merge)
}

/// Checks that a node that is connected for long enough to one that knows a fact knows it too.
fn check_spread(evidence: &Evidence, announcement: Announcement) -> Findings {
    let Evidence {
        world,
        network,
        summaries,
        ..
    } = evidence;
    let (duration, rule, clause, origin, subject) = match announcement.fact {
        Fact::HopKey { epoch } => (
            HOP_KEY_MICROS,
            LinkRule::IgnoreKeyed,
            Clause::HopKeyNotAdopted,
            None,
            format!("use hop key {epoch}"),
        ),
        Fact::Retired(key) | Fact::Marked(key) => (
            SPREAD_MICROS,
            LinkRule::Promised,
            Clause::KeyChangeNotLearned,
            Some(key.unit.to_index()),
            format!("know that key epoch {} is retired", key.epoch),
        ),
    };
    let known = list_known_times(summaries, announcement.fact);
    let mut sources = known.clone();
    let handed_until = world.nodes[announcement.node_index]
        .find_boot(announcement.time)
        .map_or(0, |boot| boot.end);
    sources[announcement.node_index] = known[announcement.node_index]
        .iter()
        .chain([(announcement.time, handed_until)])
        .collect();
    let mut findings = Findings::default();
    let mut unreported = world.list_honest_nodes();
    findings.add_checked(Promise::Authenticity, unreported.len() as u64);
    for start in network.list_window_starts(
        sources
            .iter()
            .flat_map(IntervalSet::iter)
            .map(|(start, _)| start),
    ) {
        let window = Window::new(start, duration);
        let is_ignorant =
            |index: usize| !known[index].contains(window.end) && network.is_running(index, window);
        if start < announcement.time
            || window.end > world.end
            || !unreported.iter().any(|&index| is_ignorant(index))
        {
            continue;
        }
        let components = network.compute_components(window, rule);
        let source_nodes = components
            .find_members((0..sources.len()).filter(|&index| sources[index].contains(start)));
        unreported.retain(|&observer| {
            let source = components
                .get_label(observer)
                .and_then(|label| source_nodes[label])
                .filter(|_| is_ignorant(observer));
            if let Some(source) = source {
                let violation = Violation {
                    time: window.end,
                    origin,
                    observer,
                    sequence: None,
                    clause,
                };
                findings.add_violation(violation, || {
                    format!(
                        "it does not {subject} after {} s connected to node {source}, which has it",
                        duration / SECOND
                    )
                });
            }
            source.is_none()
        });
    }
    findings
}

/// Returns the intervals in which nodes are not running because they missed this hop key.
fn list_absences(
    evidence: &Evidence,
    announcement: Announcement,
) -> Vec<(usize, (HarnessMicros, HarnessMicros))> {
    let Evidence {
        world,
        network,
        summaries,
        ..
    } = evidence;
    let known = list_known_times(summaries, announcement.fact);
    let honest_nodes = world.list_honest_nodes();
    let Some(switch_time) = honest_nodes
        .iter()
        .filter_map(|&index| known[index].iter().next())
        .map(|(start, _)| start)
        .min()
    else {
        return Vec::new();
    };
    let notice = Window {
        start: announcement.time.min(switch_time),
        end: switch_time,
    };
    let notified = network.compute_components(notice, LinkRule::Promised);
    let mut nodes_without_key = Vec::new();
    for &index in &honest_nodes {
        if !notified.are_connected(index, announcement.node_index)
            && !known[index].overlaps(Window::new(switch_time, HOP_SWITCH_MICROS))
        {
            nodes_without_key.push((index, switch_time));
        }
        let boots = &world.nodes[index].boots;
        for (boot_index, boot) in boots
            .iter()
            .enumerate()
            .filter(|(_, boot)| boot.start > switch_time)
        {
            let is_key_on_disk =
                boots[..boot_index]
                    .last()
                    .is_some_and(|previous| match boot.disk {
                        DiskMode::Intact | DiskMode::PowerLoss => known[index].overlaps(Window {
                            start: previous.start,
                            end: previous.end - 1,
                        }),
                        DiskMode::Old => known[index].contains(previous.end - OLD_DISK_AGE_MICROS),
                        DiskMode::Empty => false,
                    });
            if !is_key_on_disk {
                nodes_without_key.push((index, boot.start));
            }
        }
    }
    let mut absences = Vec::new();
    let start_times = nodes_without_key.iter().map(|&(_, since)| since);
    let resume_times = world
        .nodes
        .iter()
        .flat_map(|node| node.active.iter())
        .map(|(start, _)| start);
    for start in network.list_window_starts(start_times.chain(resume_times)) {
        let mut is_waiting = vec![false; world.nodes.len()];
        nodes_without_key
            .iter()
            .filter(|&&(_, since)| since <= start)
            .for_each(|&(index, _)| is_waiting[index] = true);
        if !is_waiting.contains(&true) {
            continue;
        }
        let components = network.compute_components_with(
            Window::new(start, SPREAD_MICROS),
            LinkRule::Promised,
            |index| is_waiting[index],
        );
        let sources = components.find_members(
            honest_nodes
                .iter()
                .copied()
                .filter(|&index| known[index].contains(start)),
        );
        let regained = nodes_without_key.extract_if(.., |&mut (index, since)| {
            since <= start
                && (known[index].contains(start)
                    || components
                        .get_label(index)
                        .is_some_and(|label| sources[label].is_some()))
        });
        absences.extend(regained.map(|(index, since)| (index, (since, start + SPREAD_MICROS))));
    }
    absences.extend(
        nodes_without_key
            .into_iter()
            .map(|(index, since)| (index, (since, FOREVER))),
    );
    absences
}
