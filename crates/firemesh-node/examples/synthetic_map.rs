//! Serves the map over a made-up incident, for work on the map and for its browser tests.
//!
//! Usage: `synthetic_map UNIT_COUNT [API_TABLE]`, where `API_TABLE` is the TOML text of `[api]`.
//! Prints the map's URL. Each line of standard input is a [`Command`] in JSON, which is answered
//! with `applied`.

#[path = "../tests/api/incident.rs"]
mod incident;

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;
use std::{env, io, thread};

use anyhow::Context;
use firemesh_node::api;
use firemesh_node::clock::read_monotonic_clock;
use firemesh_types::{FeedEvent, Fix, GnssFix, KeyId, PictureEntry, Report, Trust, UnitId, UnixMs};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Command {
    /// The unit reports this from now on, as trusted.
    Report(FixedReport),
    /// The node verifies this one update, under a key that it knows to be retired.
    RetiredKeyReport(FixedReport),
    /// The unit has published a notice that it runs without GNSS time.
    NoTimeNotice(UnitId),
}

#[derive(Deserialize)]
struct FixedReport {
    unit: UnitId,
    #[serde(default)]
    key_epoch: u16,
    /// Metres east of the fire's eastern edge.
    east_m: f64,
    #[serde(default)]
    east_mps: f64,
}

fn main() -> anyhow::Result<()> {
    let unit_count = env::args()
        .nth(1)
        .context("UNIT_COUNT is missing")?
        .parse()?;
    let config = toml::from_str(&env::args().nth(2).unwrap_or_default())?;
    let node = incident::create_node(unit_count);
    println!("http://{}/", api::start_server(&config, node.clone())?);
    let (sender, lines) = mpsc::channel();
    // `sender` keeps the channel open after the end of the input.
    let input_sender = sender.clone();
    thread::spawn(move || {
        io::stdin()
            .lines()
            .try_for_each(|line| input_sender.send(line))
    });
    let mut reports = BTreeMap::new();
    loop {
        let line = lines.recv_timeout(Duration::from_millis(incident::SLOT_MS.into()));
        let command = line.ok().transpose()?;
        let command = command.as_deref().map(serde_json::from_str).transpose()?;
        let has_command = command.is_some();
        node.update_state(|state| {
            let now_ms = (state.get_gnss_time_ms(read_monotonic_clock()))
                .expect("the incident sets the time");
            match command {
                Some(Command::Report(report)) => drop(reports.insert(report.unit, report)),
                Some(Command::NoTimeNotice(unit)) => {
                    state.status.no_time_ages_ms.insert(unit, 0);
                }
                Some(Command::RetiredKeyReport(report)) => {
                    state.apply_event(&FeedEvent::RetiredKeyReport(build_entry(&report, now_ms)));
                }
                None => {}
            }
            incident::move_units(state, now_ms);
            for report in reports.values() {
                state.apply_event(&FeedEvent::Shown(build_entry(report, now_ms)));
            }
        });
        if has_command {
            println!("applied");
        }
    }
}

fn build_entry(report: &FixedReport, now_ms: UnixMs) -> PictureEntry {
    let [north_m, east_m] = incident::compute_edge_point_m(0.0, 0.0);
    let [latitude_deg, longitude_deg] = incident::to_degrees([north_m, east_m + report.east_m]);
    let fix = GnssFix {
        latitude_deg,
        longitude_deg,
        altitude_hae_m: Some(500.0),
        ground_velocity_mps: Some([0.0, report.east_mps]),
        climb_mps: Some(0.0),
    };
    PictureEntry {
        key: KeyId {
            unit: report.unit,
            epoch: report.key_epoch,
        },
        sequence: now_ms as u64 / u64::from(incident::SLOT_MS),
        hash: [0; 16],
        report: Report {
            fix: Fix::quantize(now_ms, &fix),
            has_fix: true,
        },
        trust: Trust::Trusted,
        suspicion: None,
        is_from_before_restart: false,
        age_offset_ms: 0,
    }
}
