//! The status and the picture as text for a terminal.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use comfy_table::{CellAlignment, Table, presets};
use firemesh_interop::time::try_format_time;
use firemesh_node::alerts::{AlertKind, AlertReport};
use firemesh_node::api::{Condition, Picture, Status, to_variant_name};
use firemesh_node::history::fill::FillStatus;
use firemesh_types::{BackhaulStatus, SecondRadioStatus, TimeOrigin};

use super::message_display::format_assignment;

const UNKNOWN: &str = "unknown";
const PICTURE_HEADER: [&str; 11] = [
    "ID",
    "CALLSIGN",
    "KIND",
    "CONDITION",
    "AGE",
    "HEARD",
    "LATITUDE",
    "LONGITUDE",
    "HAE (m)",
    "SPEED (m/s)",
    "ALERTS",
];
const NUMERIC_COLUMNS: Range<usize> = 4..10;

pub fn format_status(status: &Status) -> String {
    let (mesh, protocol) = (&status.mesh, &status.mesh.protocol);
    let callsign = escape_controls(status.callsign.as_deref().unwrap_or(UNKNOWN));
    let mut time = status.time.as_deref().unwrap_or(UNKNOWN).to_owned();
    if status.time_source == Some(TimeOrigin::Neighbours) {
        time += " (from the neighbours)";
    }
    if protocol.has_time_conflict {
        time += " (the receiver or the neighbours contradict it)";
    }
    let role = match (protocol.is_relay, &mesh.primary_relay_callsign) {
        (true, _) => "this node".to_owned(),
        (false, Some(relay)) => escape_controls(relay),
        (false, None) => "none".to_owned(),
    };
    let format_percent = |fraction: f64| format!("{:.1}%", fraction * 100.0);
    let mut airtime = format!(
        "{} sent, {} heard{}",
        format_percent(mesh.sent_airtime_fraction),
        format_percent(mesh.heard_airtime_fraction),
        if protocol.is_congested {
            ", congested"
        } else {
            ""
        }
    );
    if let Some(thinning) = protocol.thinning {
        airtime += &format!(
            "; thinning: {} units and {} relays exceed the channel, so units over 1.5 km away update every {} s",
            thinning.unit_count,
            thinning.forwarder_count,
            f64::from(thinning.far_interval_ms) / 1000.0
        );
    }
    if let Some(repeater) = &mesh.broadcast_repeater {
        airtime += &format!(
            "; the radio repeats every broadcast ({})",
            to_variant_name(repeater)
        );
    }
    let unit_counts = status.unit_counts.iter().rev();
    let unit_counts =
        unit_counts.map(|(condition, &count)| (to_variant_name(condition), count as u64));
    let ages = status.age_ms.map_or(UNKNOWN.to_owned(), |age| {
        let [p50, p99, max] = [age.p50, age.p99, age.max].map(Some).map(format_age);
        format!("p50 {p50}, p99 {p99}, max {max}")
    });
    let perimeter = match (&status.perimeter, &status.perimeter_error) {
        (Some(perimeter), _) => format!(
            "{}, version {}, mapping age {}",
            escape_controls(&perimeter.name),
            perimeter.version,
            format_age(perimeter.mapped_age_ms)
        ),
        (None, error) => error.as_deref().unwrap_or("none").to_owned(),
    };
    let source = (status.position_source.as_ref()).map_or("not configured".to_owned(), |source| {
        format!(
            "{}: {}",
            escape_controls(&source.name),
            to_variant_name(&source.state)
        )
    });
    let mut hop_key = protocol.hop_key_epoch.to_string();
    if let Some(change) = protocol.pending_hop_key {
        let time = try_format_time(change.activation_ms).unwrap_or(UNKNOWN.to_owned());
        hop_key += &format!("; changes to {} at {time}", change.epoch);
    }
    if protocol.has_unreadable_traffic {
        hop_key += "; the node hears traffic, and lacks the keys to read it";
    }
    let mut own_updates = to_variant_name(&protocol.signing);
    if protocol.is_unheard {
        own_updates += "; no other unit confirms them";
    }
    if let Some(problem) = &protocol.radio_problem {
        airtime += &format!("; {}", escape_controls(problem));
    }
    let rows = [
        (
            "Node",
            format!("{callsign} (id {}), firemesh {}", status.id, status.version),
        ),
        ("GNSS time", time),
        ("Position source", source),
        ("Own updates", own_updates),
        (
            "Relay",
            format!("{role}; {} heard", protocol.heard_relay_count),
        ),
        (
            "Frame loss",
            protocol
                .frame_loss
                .map_or(UNKNOWN.to_owned(), format_percent),
        ),
        ("Airtime", airtime),
        ("Hop key epoch", hop_key),
        ("Units", format_counts(unit_counts)),
        ("Position age", ages),
        ("Perimeter", perimeter),
        (
            "Dropped frames",
            format_counts(protocol.dropped_frames.clone()),
        ),
    ];
    let unsaved = "records or last positions are not saved; the disk is full or has failed";
    let faults = protocol
        .has_unsaved_state
        .then(|| ("State", unsaved.to_owned()));
    let undelivered = (!mesh.undelivering_callsigns.is_empty()).then(|| {
        let names = escape_controls(&mesh.undelivering_callsigns.join(", "));
        let text = format!("the perimeter or messages that {names} announced have not arrived");
        ("Undelivered", text)
    });
    let conflict = (status.record_conflict.clone()).map(|text| ("Records", text));
    let source_problem = (status.position_source.as_ref())
        .and_then(|source| Some(("Source problem", escape_controls(source.problem.as_ref()?))));
    let output_problems = status.outputs.iter().filter_map(|output| {
        let (label, state) = match &output.problem {
            Some(problem) => ("Output problem", problem.as_str()),
            None => output.is_connected?.then_some(("Output", "connected"))?,
        };
        Some((label, escape_controls(&format!("{}: {state}", output.name))))
    });
    let restriction = (status.api_restriction.clone()).map(|text| ("Access", text));
    let problems = source_problem
        .into_iter()
        .chain(output_problems)
        .chain(restriction);
    let lines = (rows
        .into_iter()
        .chain(protocol.second_radio.iter().map(format_second_radio))
        .chain(protocol.backhaul.iter().flat_map(list_backhaul_rows))
        .chain(
            status
                .history_fill
                .map(|fill| ("History", describe_fill(fill))),
        )
        .chain(problems)
        .chain(faults)
        .chain(undelivered)
        .chain(conflict))
    .map(|(name, value)| format!("{name:<16}{value}"));
    Vec::from_iter(lines).join("\n")
}

fn describe_fill(fill: FillStatus) -> String {
    let state = match fill.pending_window_count {
        0 if let Some(time) = fill.retained_from_ms.and_then(try_format_time) => {
            format!("has had no room for the history before {time}")
        }
        _ if fill.is_complete => "has all that the connected peers hold".to_owned(),
        0 => "waits for a peer, or for a hub with a lower history.fill_hours".to_owned(),
        count => format!("{} s left to compare or fetch", 10 * count),
    };
    format!(
        "{state}; filled {} bundles and {} messages, refused {}",
        fill.bundle_count, fill.message_count, fill.invalid_count
    )
}

fn format_second_radio(radio: &SecondRadioStatus) -> (&'static str, String) {
    let loss =
        (radio.frame_loss).map_or(UNKNOWN.to_owned(), |loss| format!("{:.1}%", 100.0 * loss));
    let health = format!(
        "{} relays heard, frame loss {loss}, airtime {:.1}% sent, {} bundles imported",
        radio.heard_relay_count,
        100.0 * radio.sent_airtime_fraction,
        radio.sent_import_count
    );
    let net = radio.net.as_deref().unwrap_or("unnamed net");
    let state = radio.radio_problem.as_ref().unwrap_or(&health);
    ("Second radio", escape_controls(&format!("{net}: {state}")))
}

fn list_backhaul_rows(backhaul: &BackhaulStatus) -> Vec<(&'static str, String)> {
    let peers = backhaul.peers.iter().map(|peer| {
        let round_trip = peer
            .round_trip_ms
            .map_or(UNKNOWN.to_owned(), |time_ms| format!("{time_ms} ms"));
        let congestion = if peer.is_congested { ", congested" } else { "" };
        let callsign = escape_controls(&peer.callsign);
        (
            "Backhaul peer",
            format!("{callsign}, round trip {round_trip}{congestion}"),
        )
    });
    let hubs = backhaul.hubs.iter().map(|hub| {
        let state = hub.problem.as_deref().unwrap_or("connected");
        ("Hub", escape_controls(&format!("{}: {state}", hub.address)))
    });
    let (sent_count, skipped_count) = (backhaul.sent_import_count, backhaul.skipped_import_count);
    let imports = format!("{sent_count} bundles put on the radio, {skipped_count} left out");
    hubs.chain(peers).chain([("Imports", imports)]).collect()
}

/// Lists first the units with alerts, then those that are not live, then the oldest positions.
pub fn format_picture(picture: &Picture, report: &AlertReport) -> String {
    let mut alert_kinds = BTreeMap::<_, Vec<AlertKind>>::new();
    for alert in report.alerts.iter().flatten() {
        for &id in &alert.unit_ids {
            alert_kinds.entry(id).or_default().push(alert.kind);
        }
    }
    let mut rows = Vec::new();
    let others = (picture.units_without_position.iter())
        .filter(|unit| unit.is_in_roll_call() || alert_kinds.contains_key(&unit.id));
    for unit in others {
        let heard = match unit.key_epoch {
            None if !unit.is_waiting_for_first_fix => "never".to_owned(),
            _ => format_age(unit.last_heard_ms),
        };
        let condition = match unit.condition {
            Condition::NotHeard if unit.is_waiting_for_first_fix => Condition::NoFix,
            condition => condition,
        };
        let cells = vec![
            unit.id.to_string(),
            escape_controls(&unit.callsign),
            to_variant_name(&unit.kind),
            format_condition(condition),
            "-".to_owned(),
            heard,
        ];
        rows.push((unit.id, (condition, Reverse(u64::MAX)), cells));
    }
    for unit in &picture.units {
        let speed_mps = (unit.velocity_north_mps.zip(unit.velocity_east_mps))
            .map(|(north, east)| north.hypot(east));
        let cells = vec![
            unit.id.to_string(),
            escape_controls(&unit.callsign),
            to_variant_name(&unit.kind),
            format_condition(unit.condition),
            format_age(unit.age_ms),
            format_age(unit.last_heard_ms),
            format!("{:.5}", unit.latitude_deg),
            format!("{:.5}", unit.longitude_deg),
            unit.altitude_hae_m
                .map_or("-".to_owned(), |altitude| format!("{altitude:.0}")),
            speed_mps.map_or("-".to_owned(), |speed| format!("{speed:.1}")),
        ];
        rows.push((
            unit.id,
            (unit.condition, Reverse(unit.age_ms.unwrap_or(u64::MAX))),
            cells,
        ));
    }
    rows.sort_by_key(|(id, order, _)| {
        let most_urgent_kind = alert_kinds.get(id).map(|kinds| kinds[0]);
        (most_urgent_kind.is_none(), most_urgent_kind, *order)
    });
    let mut assignments = BTreeMap::from_iter(
        (picture.iter_assignments()).map(|(id, _, assignment)| (id, format_assignment(assignment))),
    );
    assignments.retain(|_, text| !text.is_empty());
    let mut header = PICTURE_HEADER.to_vec();
    header.extend(Some("ASSIGNMENT").filter(|_| !assignments.is_empty()));
    let rows = rows.into_iter().map(|(id, _, mut cells)| {
        let mut kinds = alert_kinds.remove(&id).unwrap_or_default();
        kinds.dedup();
        let names = kinds
            .iter()
            .map(|kind| to_variant_name(kind).to_uppercase());
        cells.resize(NUMERIC_COLUMNS.end, String::new());
        cells.push(Vec::from_iter(names).join(", "));
        cells.extend(assignments.remove(&id));
        cells
    });
    let table = format_table(&header, rows, NUMERIC_COLUMNS);
    let reports = (picture.retired_key_reports.iter()).map(|report| {
        format!(
            "\n{} has an unconfirmed later report under its retired key: {:.5}, {:.5}, age {}.",
            escape_controls(picture.find_callsign(report.id).unwrap_or_default()),
            report.latitude_deg,
            report.longitude_deg,
            format_age(report.age_ms)
        )
    });
    table + &String::from_iter(reports)
}

pub fn format_table(
    header: &[&str],
    rows: impl Iterator<Item = Vec<String>>,
    numeric_columns: Range<usize>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header);
    table.add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2));
        if numeric_columns.contains(&index) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

pub fn format_condition(condition: Condition) -> String {
    let name = to_variant_name(&condition);
    if condition == Condition::Live {
        name
    } else {
        name.to_uppercase()
    }
}

/// Rounds up, so that an age is never understated.
pub fn format_age(age_ms: Option<u64>) -> String {
    match age_ms {
        None => UNKNOWN.to_owned(),
        Some(age_ms @ ..100_000) => format!("{:.1} s", age_ms.div_ceil(100) as f64 / 10.0),
        Some(age_ms @ ..6_000_000) => format!("{} min", age_ms.div_ceil(60_000)),
        Some(age_ms) => format!("{:.1} h", age_ms.div_ceil(360_000) as f64 / 10.0),
    }
}

fn format_counts(counts: impl IntoIterator<Item = (String, u64)>) -> String {
    let counts = counts.into_iter().filter(|(_, count)| *count > 0);
    let items: Vec<_> = counts
        .map(|(name, count)| format!("{count} {name}"))
        .collect();
    if items.is_empty() {
        "none".to_owned()
    } else {
        items.join(", ")
    }
}

/// Keeps a callsign from sending commands to the terminal.
pub fn escape_controls(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn ages_round_up() {
        let ages_ms = [None, Some(0), Some(1001), Some(120_001), Some(7_200_001)];
        assert_eq!(
            ages_ms.map(format_age),
            ["unknown", "0.0 s", "1.1 s", "3 min", "2.1 h"]
        );
    }

    #[test]
    fn picture_lists_problems_first_without_control_characters() {
        let make_unit = |id: u16, callsign: &str, condition: &str, age_ms: u64| {
            json!({
                "id": id, "callsign": callsign, "kind": "crew", "condition": condition, "trust": "trusted",
                "key_epoch": 0, "sequence": 1, "has_fix": true, "age_ms": age_ms, "last_heard_ms": age_ms,
                "latitude_deg": 39.9, "longitude_deg": -121.2, "is_from_before_restart": false,
            })
        };
        let units = [
            make_unit(0, "A", "live", 500),
            make_unit(1, "B\u{1b}[2J\n", "live", 900),
            make_unit(2, "C", "untrusted", 100),
        ];
        let picture = json!({ "own_id": 0, "stale_after_ms": 5000, "units": units, "units_without_position": [] });
        let report = json!({ "has_perimeter": true, "never_heard_count": 0, "incomplete_reasons": [], "alerts": [] });
        let text = format_picture(
            &serde_json::from_value(picture).unwrap(),
            &serde_json::from_value(report).unwrap(),
        );
        let callsigns: Vec<_> = text
            .lines()
            .map(|line| line.split_whitespace().nth(1).unwrap())
            .collect();
        assert_eq!(callsigns, ["CALLSIGN", "C", "B\u{fffd}[2J\u{fffd}", "A"]);
    }
}
