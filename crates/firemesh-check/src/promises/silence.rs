//! A silent unit's last update reaches every connected node within 10 s.
//!
//! A unit is silent for a component, over a window, if the newest entry that its members show at
//! the end is one that a member showed from the start. Every entry involved is then over 10 s old,
//! so the replay keeps only those.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use firemesh_types::Slot;
use rayon::prelude::*;

use super::{Evidence, SPREAD_MICROS};
use crate::findings::{Clause, Findings, Violation};
use crate::interval::Window;
use crate::link::LinkRule;
use crate::network::Components;
use crate::record::HarnessMicros;
use crate::summary::Fact;

/// An observer showed one entry, or none, over `[start, end)`, and it was over 10 s old at the end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StaleSpan {
    pub origin: u16,
    pub observer: u16,
    pub start: HarnessMicros,
    pub end: HarnessMicros,
    pub sequence: Option<Slot>,
}

/// The windows that all origins share, with their components once any origin needs them.
type SharedWindows = BTreeMap<HarnessMicros, OnceLock<Components>>;

pub fn check_silent_units(evidence: &Evidence, mut spans: Vec<StaleSpan>) -> Findings {
    spans.par_sort_unstable();
    let shared_windows: SharedWindows = evidence
        .network
        .list_window_starts([])
        .into_iter()
        .map(|start| (start, OnceLock::new()))
        .collect();
    spans
        .par_chunk_by(|first, second| first.origin == second.origin)
        .map(|spans| check_origin(evidence, spans, &shared_windows))
        .reduce(Findings::default, Findings::merge)
}

fn check_origin(
    evidence: &Evidence,
    spans: &[StaleSpan],
    shared_windows: &SharedWindows,
) -> Findings {
    let mut findings = Findings::default();
    let mut remaining_spans: Vec<&[StaleSpan]> = spans
        .chunk_by(|first, second| first.observer == second.observer)
        .collect();
    let mut reported_sequences = vec![None; evidence.world.nodes.len()];
    let mut current: Vec<&StaleSpan> = Vec::new();
    for start in list_window_starts(spans, shared_windows) {
        let window = Window::new(start, SPREAD_MICROS);
        if window.end > evidence.world.end {
            break;
        }
        current.clear();
        for spans in &mut remaining_spans {
            while spans.first().is_some_and(|span| span.end <= window.end) {
                spans.split_off_first();
            }
            current.extend(spans.first().filter(|span| span.start <= window.end));
        }
        if current
            .iter()
            .all(|span| span.sequence == current[0].sequence)
        {
            continue;
        }
        let compute = || {
            evidence
                .network
                .compute_components(window, LinkRule::Promised)
        };
        let own_components = OnceLock::new();
        let components = shared_windows
            .get(&start)
            .unwrap_or(&own_components)
            .get_or_init(compute);
        let holders = find_holders(evidence, &current, components, window);
        for span in &current {
            let observer = usize::from(span.observer);
            if let Some(holder) = components
                .get_label(observer)
                .and_then(|label| holders[label])
                && span.sequence < holder.sequence
                && reported_sequences[observer] != holder.sequence
                && is_showable(evidence, holder, observer, window)
            {
                reported_sequences[observer] = holder.sequence;
                let violation = Violation {
                    time: window.end,
                    origin: Some(span.origin.into()),
                    observer,
                    sequence: holder.sequence,
                    clause: Clause::SilentUnitNotShown,
                };
                findings.add_violation(violation, || {
                    let shown = span.sequence.map_or("nothing".to_owned(), |sequence| format!("sequence {sequence}"));
                    format!("it shows {shown} after 10 s connected to node {}, which shows this last update", holder.observer)
                });
            }
        }
    }
    findings
}

/// Adds to the shared windows the time at which each update was first shown.
fn list_window_starts(spans: &[StaleSpan], shared_windows: &SharedWindows) -> Vec<HarnessMicros> {
    let mut first_times = BTreeMap::new();
    for span in spans
        .iter()
        .filter(|span| span.sequence.is_some() && span.end - span.start > SPREAD_MICROS)
    {
        let first_time = first_times.entry(span.sequence).or_insert(span.start);
        *first_time = span.start.min(*first_time);
    }
    let Some(&earliest) = first_times.values().min() else {
        return Vec::new();
    };
    let mut starts: Vec<_> = shared_windows
        .range(earliest..)
        .map(|(&start, _)| start)
        .chain(first_times.into_values())
        .collect();
    starts.sort_unstable();
    starts
}

/// Returns, for each component in which the origin is silent, a holder of its last update.
fn find_holders<'a>(
    evidence: &Evidence,
    current: &[&'a StaleSpan],
    components: &Components,
    window: Window,
) -> Vec<Option<&'a StaleSpan>> {
    let mut fresh_counts = vec![0; components.count];
    for label in (0..evidence.world.nodes.len()).filter_map(|index| components.get_label(index)) {
        fresh_counts[label] += 1;
    }
    let mut holders: Vec<Option<&StaleSpan>> = vec![None; components.count];
    for span in current {
        if let Some(label) = components.get_label(span.observer.into()) {
            fresh_counts[label] -= 1;
            if holders[label].is_none_or(|holder| {
                (holder.sequence, -holder.start) < (span.sequence, -span.start)
            }) {
                holders[label] = Some(span);
            }
        }
    }
    let counted = holders.into_iter().zip(fresh_counts);
    counted
        .map(|(holder, fresh_count)| {
            holder.filter(|holder| fresh_count == 0 && holder.start <= window.start)
        })
        .collect()
}

/// An update from the warm-up or from a thief has no deadline, and one under a key that the
/// observer knows to be retired must not be shown.
fn is_showable(evidence: &Evidence, holder: &StaleSpan, observer: usize, window: Window) -> bool {
    let Evidence {
        world,
        logs,
        summaries,
        ..
    } = evidence;
    let log = &logs[usize::from(holder.origin)];
    holder.sequence.is_some_and(|sequence| {
        world.get_slot_time(sequence) >= world.to_time(world.header.warmup_s)
            && log.updates[log.find_range(sequence, 0)]
                .iter()
                .all(|update| {
                    update.is_made
                        && !summaries[observer]
                            .list_known_times(Fact::Retired(update.signed.key))
                            .contains(window.end)
                })
    })
}
