//! The events of a run, for the charts and their table.

use std::collections::BTreeMap;

use firemesh_types::UnitId;
use maud::{Markup, html};

use super::format_node;
use crate::interval::MILLISECOND;
use crate::record::{DiskMode, TruthEvent};
use crate::world::World;

/// Events within this time of each other share a marker.
const RESOLUTION_MICROS: i64 = 500 * MILLISECOND;
const NAMED_NODE_COUNT: usize = 3;

pub struct Event {
    pub time_s: f64,
    pub description: String,
}

pub fn list_events(world: &World) -> Vec<Event> {
    let truth = world
        .events
        .iter()
        .filter_map(|(time, event)| Some((*time, describe_event(event)?)));
    let jammers = world.header.jammers.iter().flat_map(|jammer| {
        let changes = [
            (Some(jammer.start_s), "jammer on"),
            (jammer.end_s, "jammer off"),
        ];
        changes.into_iter().filter_map(|(time_s, action)| {
            Some((world.to_time(time_s?), (action.to_owned(), Vec::new())))
        })
    });
    let mut markers = BTreeMap::<i64, BTreeMap<String, Vec<UnitId>>>::new();
    for (time, (action, units)) in truth
        .chain(jammers)
        .filter(|&(time, _)| world.start < time && time < world.end)
    {
        markers
            .entry((time - world.start) / RESOLUTION_MICROS)
            .or_default()
            .entry(action)
            .or_default()
            .extend(units);
    }
    let describe_action = |(action, units): (String, Vec<UnitId>)| match units.len() {
        0 => action,
        1..=NAMED_NODE_COUNT => format!(
            "{action}: {}",
            units
                .iter()
                .map(|unit| format_node(world, unit.to_index()))
                .collect::<Vec<_>>()
                .join(", ")
        ),
        count => format!("{action}: {count} nodes"),
    };
    let events = markers.into_iter().map(|(index, actions)| Event {
        time_s: (index * RESOLUTION_MICROS) as f64 / 1e6,
        description: actions
            .into_iter()
            .map(describe_action)
            .collect::<Vec<_>>()
            .join("; "),
    });
    events.collect()
}

pub fn render_table(events: &[Event]) -> Markup {
    html! {
        @if !events.is_empty() {
            table {
                tr { th.number { "marker" } th.number { "time (s)" } th width="80%" { "event" } }
                @for (index, event) in events.iter().enumerate() {
                    tr { td.number { (index + 1) } td.number { (event.time_s) } td { (event.description) } }
                }
            }
        }
    }
}

fn describe_event(event: &TruthEvent) -> Option<(String, Vec<UnitId>)> {
    let (action, units) = match event {
        TruthEvent::Started { unit, disk, .. } => match disk {
            DiskMode::Intact => ("start with an intact disk", vec![*unit]),
            DiskMode::PowerLoss => ("start after a power loss", vec![*unit]),
            DiskMode::Old => ("start with an old disk", vec![*unit]),
            DiskMode::Empty => ("start with an empty disk", vec![*unit]),
        },
        TruthEvent::Killed { unit } => ("kill", vec![*unit]),
        TruthEvent::UnscriptedOutage(description) => {
            return Some((format!("unscripted outage ({description})"), Vec::new()));
        }
        TruthEvent::Paused { unit } => ("pause", vec![*unit]),
        TruthEvent::Resumed { unit } => ("resume", vec![*unit]),
        TruthEvent::PartitionStarted { .. } => ("partition", Vec::new()),
        TruthEvent::PartitionEnded { .. } => ("heal", Vec::new()),
        TruthEvent::GnssLost { unit } => ("GNSS lost", vec![*unit]),
        TruthEvent::GnssRestored { unit } => ("GNSS restored", vec![*unit]),
        TruthEvent::ReceptionLost { unit } => ("reception lost", vec![*unit]),
        TruthEvent::ReceptionRestored { unit } => ("reception restored", vec![*unit]),
        TruthEvent::ClockStepped { unit, .. } => ("clock step", vec![*unit]),
        TruthEvent::RogueStarted { unit, behavior } => {
            return Some((format!("rogue starts ({behavior})"), vec![*unit]));
        }
        TruthEvent::RogueEnded { unit } => ("rogue stops", vec![*unit]),
        TruthEvent::KeyRotated { new_key } => ("key rotation", vec![new_key.unit]),
        TruthEvent::Revoked { keys, .. } => {
            ("revocation", keys.iter().map(|key| key.unit).collect())
        }
        _ => return None,
    };
    Some((action.to_owned(), units))
}
