//! Emergencies, orders and receipts are shown in time, and only as their authors signed them.

mod shown;

use std::collections::BTreeMap;
use std::sync::OnceLock;

use firemesh_types::{Message, MessageBody, MessageId, ReceiptState, UnitId};
use rayon::prelude::*;

use self::shown::{Authorship, ShownMessages};
use super::{Evidence, SPREAD_MICROS};
use crate::findings::{Clause, Findings, Violation};
use crate::histogram::Histogram;
use crate::interval::{IntervalSet, MILLISECOND, SECOND, Window};
use crate::link::LinkRule;
use crate::network::Components;
use crate::record::{DiskMode, HarnessMicros, Promise, TruthEvent};
use crate::report::{MessageKind, Percentiles};
use crate::world::{STARTUP_MICROS, World};

const URGENT_MICROS: i64 = 3 * SECOND;
/// A node has saved what it has held for this long.
const STORE_MICROS: i64 = 3 * SECOND;

/// One message, or one state of a receipt, that `observers` must come to show.
struct Obligation {
    kind: MessageKind,
    origin: usize,
    /// When the user asked for it. For `Received`, when the addressee first showed the order.
    start: HarnessMicros,
    /// The times at which each observer shows it.
    observers: Vec<(usize, IntervalSet)>,
    /// The times at which each node can pass it on.
    holders: Vec<(usize, IntervalSet)>,
}

/// The windows of 10 s, with their components once any obligation needs them.
type Windows = BTreeMap<HarnessMicros, OnceLock<Components>>;

pub fn check_messages(
    evidence: &Evidence,
) -> anyhow::Result<(Findings, BTreeMap<MessageKind, Percentiles>)> {
    let authorship = Authorship::new(evidence);
    let (shown, mut findings) = ShownMessages::read_all(evidence, &authorship)?;
    let obligations = list_obligations(evidence, &shown);
    let boots = evidence.world.nodes.iter().flat_map(|node| &node.boots);
    // A window must also end where an observer stops showing a message.
    let shown_times = (obligations
        .iter()
        .flat_map(|obligation| &obligation.observers))
    .flat_map(|(_, times)| times.iter().map(|(_, end)| end))
    .filter(|end| *end <= evidence.world.end);
    let extra_starts =
        (boots.map(|boot| boot.start)).chain(shown_times.map(|end| end - SPREAD_MICROS));
    let starts = evidence
        .network
        .list_window_starts(extra_starts)
        .into_iter();
    let windows = Windows::from_iter(starts.map(|start| (start, OnceLock::new())));
    let results = Vec::from_par_iter(obligations.par_iter().map(|obligation| {
        let mut findings = Findings::default();
        let (histogram, late_nodes) = check_first_delivery(evidence, obligation, &mut findings);
        check_catch_up(evidence, obligation, &windows, &late_nodes, &mut findings);
        (findings, histogram)
    }));
    let mut histograms = BTreeMap::<_, Histogram<12>>::new();
    for (obligation, (other_findings, histogram)) in obligations.iter().zip(results) {
        findings = findings.merge(other_findings);
        histograms
            .entry(obligation.kind)
            .or_default()
            .merge(&histogram);
    }
    let latencies = (histograms.into_iter())
        .filter_map(|(kind, histogram)| Some((kind, histogram.compute_percentiles()?)));
    Ok((findings, latencies.collect()))
}

fn list_obligations(evidence: &Evidence, shown: &[ShownMessages]) -> Vec<Obligation> {
    let world = evidence.world;
    let mut obligations = Vec::new();
    let mut matched_ids = Vec::new();
    // The issuer of each order, and when each of its addressees was first asked to acknowledge it.
    let mut orders = BTreeMap::<MessageId, (usize, &MessageBody, BTreeMap<UnitId, _>)>::new();
    for &(start, ref event) in &world.events {
        let TruthEvent::MessageRequested { unit, body } = event else {
            continue;
        };
        let origin = unit.to_index();
        let (kind, addressees) = match body {
            _ if !world.nodes[origin].is_honest() => continue,
            MessageBody::Emergency { .. } => (MessageKind::Emergency, None),
            MessageBody::Order { addressees, .. } => (MessageKind::Order, Some(addressees)),
            _ => {
                if let Some((_, _, requests)) = body.get_target().and_then(|id| orders.get_mut(&id))
                {
                    requests.entry(*unit).or_insert(start);
                }
                continue;
            }
        };
        // A request that the node never signed is a message that nobody shows.
        let is_match = |(time, message): &&(HarnessMicros, Message)| {
            *time >= start - SECOND && message.body == *body && !matched_ids.contains(&message.id)
        };
        let signed = evidence.summaries[origin]
            .signed_messages
            .iter()
            .find(is_match);
        let id = signed.map(|(_, message)| message.id);
        matched_ids.extend(id);
        if let Some(id) = id.filter(|_| kind == MessageKind::Order) {
            orders.insert(id, (origin, body, BTreeMap::new()));
        }
        let times = world.list_honest_nodes().into_iter().map(|index| {
            (
                index,
                id.map_or_else(IntervalSet::default, |id| shown[index].list_times(id)),
            )
        });
        let mut observers = Vec::from_iter(times);
        let holders = observers.iter().map(|(index, times)| {
            let starts = times.iter().map(|(start, _)| start);
            let request = Some(start).filter(|_| *index == origin);
            (
                *index,
                list_holding_times(world, *index, starts.chain(request)),
            )
        });
        let holders = holders.collect();
        observers.retain(|(index, _)| {
            *index == origin || addressees.is_none_or(|units| units.contains(UnitId(*index as u16)))
        });
        obligations.push(Obligation {
            kind,
            origin,
            start,
            observers,
            holders,
        });
    }
    for (id, (issuer, body, requests)) in orders {
        let MessageBody::Order { addressees, .. } = body else {
            continue;
        };
        for unit in addressees.iter() {
            let origin = unit.to_index();
            let Some(node) = shown
                .get(origin)
                .filter(|_| world.nodes[origin].is_honest())
            else {
                continue;
            };
            let shown_starts = Vec::from_iter(node.list_times(id).iter().map(|(start, _)| start));
            let request_starts = Vec::from_iter(requests.get(&unit).copied());
            for (kind, state, starts) in [
                (MessageKind::Receipt, ReceiptState::Received, shown_starts),
                (
                    MessageKind::Acknowledgement,
                    ReceiptState::Acknowledged,
                    request_starts,
                ),
            ] {
                obligations.extend(starts.first().map(|&start| Obligation {
                    kind,
                    origin,
                    start,
                    observers: vec![(issuer, shown[issuer].list_receipt_times(id, unit, state))],
                    holders: vec![(
                        origin,
                        list_holding_times(world, origin, starts.iter().copied()),
                    )],
                }));
            }
        }
    }
    obligations
}

/// A node holds what it had at one of `starts` until a restart on a disk that may lack it.
fn list_holding_times(
    world: &World,
    node_index: usize,
    starts: impl Iterator<Item = HarnessMicros>,
) -> IntervalSet {
    let spans = starts.filter_map(|start| {
        let mut boots = (world.nodes[node_index].boots.iter()).skip_while(|boot| boot.end <= start);
        let first_end = boots.next()?.end;
        let keeping_boots = boots.take_while(|boot| {
            first_end - start >= STORE_MICROS
                && matches!(boot.disk, DiskMode::Intact | DiskMode::PowerLoss)
        });
        Some((
            start,
            keeping_boots.last().map_or(first_end, |boot| boot.end),
        ))
    });
    spans.collect()
}

/// Checks the observers that are connected to the origin until the deadline. Returns their
/// latencies, and those that are late.
fn check_first_delivery(
    evidence: &Evidence,
    obligation: &Obligation,
    findings: &mut Findings,
) -> (Histogram<12>, Vec<usize>) {
    let Evidence { world, network, .. } = evidence;
    let (origin, start) = (obligation.origin, obligation.start);
    let (duration, clause) = match obligation.kind {
        MessageKind::Emergency | MessageKind::Order => (URGENT_MICROS, Clause::LateMessage),
        MessageKind::Receipt | MessageKind::Acknowledgement => (SPREAD_MICROS, Clause::LateReceipt),
    };
    let (window, mut histogram) = (Window::new(start, duration), Histogram::default());
    let mut late_nodes = Vec::new();
    if start < world.to_time(world.header.warmup_s) || window.end > world.end {
        return (histogram, late_nodes);
    }
    let components = network.compute_components(window, LinkRule::Promised);
    for &(observer, ref times) in &obligation.observers {
        if !components.has_path(origin, observer) {
            continue;
        }
        let latency_micros =
            (times.find_next(start)).map(|(shown_at, _)| (shown_at - start).max(0));
        histogram.add(latency_micros.map(|micros| (micros as u64).div_ceil(MILLISECOND as u64)));
        findings.add_checked(Promise::Messages, 1);
        if !times.contains(window.end) {
            late_nodes.push(observer);
            findings.add_violation(obligation.to_violation(window, observer, clause), || {
                let outcome = match latency_micros {
                    Some(micros) if micros > duration => {
                        format!("shown after {} ms", micros / MILLISECOND)
                    }
                    Some(_) => "shown and withdrawn".to_owned(),
                    None => "never shown".to_owned(),
                };
                format!(
                    "the {} is due in {} s, and is {outcome}",
                    obligation.get_name(),
                    duration / SECOND
                )
            });
        }
    }
    (histogram, late_nodes)
}

/// Checks that an observer shows the message after any 10 s connected to a holder, itself included.
fn check_catch_up(
    evidence: &Evidence,
    obligation: &Obligation,
    windows: &Windows,
    late_nodes: &[usize],
    findings: &mut Findings,
) {
    let Evidence { world, network, .. } = evidence;
    let mut unreported = Vec::from_iter(&obligation.observers);
    unreported.retain(|(observer, _)| !late_nodes.contains(observer));
    findings.add_checked(Promise::Messages, unreported.len() as u64);
    for (&start, components) in windows.range(obligation.start..) {
        let window = Window::new(start, SPREAD_MICROS);
        // The 10 s of a node that restarts include its start.
        let is_present = |index: usize| {
            let running_start = start + STARTUP_MICROS;
            world.nodes[index].active.covers(window)
                && network.is_running(
                    index,
                    Window {
                        start: running_start,
                        ..window
                    },
                )
        };
        let is_missing = |(index, times): &(usize, IntervalSet)| {
            !times.contains(window.end) && is_present(*index)
        };
        if window.end > world.end || !unreported.iter().any(|observer| is_missing(observer)) {
            continue;
        }
        let components = components.get_or_init(|| {
            network.compute_components_with(window, LinkRule::Promised, is_present)
        });
        let holders = (obligation.holders.iter()).filter(|(_, times)| times.contains(start));
        let sources = components.find_members(holders.map(|(index, _)| *index));
        unreported.retain(|observer| {
            let source = (components.get_label(observer.0).and_then(|label| sources[label]))
                .filter(|_| is_missing(observer));
            if let Some(source) = source {
                let violation = obligation.to_violation(window, observer.0, Clause::MessageNotShown);
                findings.add_violation(violation, || {
                    let name = obligation.get_name();
                    format!("it lacks the {name} after 10 s connected to node {source}, which has had it")
                });
            }
            source.is_none()
        });
    }
}

impl Obligation {
    fn get_name(&self) -> String {
        crate::findings::format_name(self.kind)
    }

    fn to_violation(&self, window: Window, observer: usize, clause: Clause) -> Violation {
        Violation {
            time: window.end,
            origin: Some(self.origin),
            observer,
            sequence: None,
            clause,
        }
    }
}
