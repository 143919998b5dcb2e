//! ADS-B input from a receiver's BaseStation port, and its reports to the mesh. An autopilot's input
//! comes with its other messages.

mod reporter;

use std::time::Duration;
use std::{io, thread};

use firemesh_alerts::{AgedFix, ReportedAircraft, compute_fix_age_ms};
use firemesh_interop::adsb::{AdsbAddress, AdsbReport, AdsbTrack, BaseStationReader, merge_tracks};
use firemesh_types::{MessageBody, Monotonic};
use serde::Deserialize;

use self::reporter::{Reporter, Situation};
use crate::clock::{read_monotonic_clock, read_wall_clock_ms};
use crate::essential_thread::spawn_essential_thread;
use crate::handle::{Command, NodeHandle};
use crate::link::{Link, LinkAddress, LinkOptions, read_lines};
use crate::shared::NodeState;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// An aircraft near an older position is not near the fleet.
const MAX_UNIT_AGE_MS: u64 = 300_000;
/// `firemesh status` names a longer delay of the receiver's lines.
const MAX_LINE_DELAY: Duration = Duration::from_secs(3);

/// The `[adsb]` table.
#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdsbConfig {
    pub link: Option<LinkAddress>,
    /// The transponders of enrolled units, which would otherwise conflict with themselves.
    pub ignored_addresses: Vec<AdsbAddress>,
    pub report_to_mesh: bool,
}

impl Default for AdsbConfig {
    fn default() -> Self {
        Self {
            link: None,
            ignored_addresses: Vec::new(),
            report_to_mesh: true,
        }
    }
}

pub(crate) fn start_receiver(config: &AdsbConfig, handle: &NodeHandle) -> io::Result<()> {
    handle
        .update_state(|state| (state.adsb.ignored_addresses).clone_from(&config.ignored_addresses));
    if config.report_to_mesh {
        let node = handle.clone();
        spawn_essential_thread("adsb-reports", move || report_tracks(&node))?;
    }
    let Some(address) = &config.link else {
        return Ok(());
    };
    // A receiver is silent under an empty sky.
    let options = LinkOptions {
        silence_timeout: None,
        radio_interface: None,
    };
    let node = handle.clone();
    let link = Link::start(address.clone(), options, move |link, reader| {
        let mut parser = BaseStationReader::default();
        read_lines(reader, |line| {
            let now = read_monotonic_clock();
            let report = parser.parse_line(now, read_wall_clock_ms(), line);
            // An empty line is the receiver's heartbeat.
            if report.is_some() || line.trim_ascii().is_empty() {
                link.health.record_message();
            }
            if let Some(report) = report {
                if report.age > MAX_LINE_DELAY {
                    link.health.record_problem(format!(
                        "the receiver's lines arrive over {} s late; use a faster link",
                        MAX_LINE_DELAY.as_secs()
                    ));
                }
                node.update_state(|state| add_report(state, now, report));
            }
        })
    })?;
    handle.update_state(|state| state.outputs.push((format!("adsb {address}"), link.health)));
    Ok(())
}

pub(crate) fn add_report(state: &mut NodeState, now: Monotonic, report: AdsbReport) {
    if state.adsb.is_full() {
        // The receiver is at this unit. A viewer has no position, and takes that of another unit.
        let own_unit = state.units.get(state.own_unit.to_index());
        let mut units = own_unit.into_iter().chain(&state.units).flatten();
        let fix = units.find_map(|unit| unit.entry?.report.fix);
        state.adsb.fleet_position = fix.map(|fix| fix.to_gnss_fix());
    }
    state.adsb.add_report(now, report);
}

/// Returns the tracks to check for conflicts. No report hides one that differs from it.
pub(crate) fn list_tracks(state: &NodeState, now: Monotonic) -> Vec<AdsbTrack> {
    let mut tracks = state.adsb.list_tracks(now);
    tracks.extend(list_reported_tracks(state, now));
    merge_tracks(tracks, AdsbTrack::covers)
}

/// Returns one track for each address and position.
pub(crate) fn list_shown_tracks(state: &NodeState, now: Monotonic) -> Vec<AdsbTrack> {
    merge_tracks(list_tracks(state, now), AdsbTrack::is_beside)
}

fn list_reported_tracks(state: &NodeState, now: Monotonic) -> Vec<AdsbTrack> {
    let Some(now_ms) = state.get_gnss_time_ms(now) else {
        return Vec::new();
    };
    let mut tracks = state.traffic_reports.list_tracks(now_ms);
    tracks.retain(|track| !state.adsb.ignored_addresses.contains(&track.address));
    for track in &mut tracks {
        track.age_ms += state.compute_time_uncertainty_ms();
    }
    tracks
}

fn report_tracks(node: &NodeHandle) {
    let mut reporter = Reporter::default();
    loop {
        thread::sleep(POLL_INTERVAL);
        let now = read_monotonic_clock();
        let Some(situation) = node.read_state(|state| capture_situation(state, now)) else {
            reporter = Reporter::default();
            continue;
        };
        let draw = f64::from(getrandom::u32().unwrap_or(u32::MAX)) / f64::from(u32::MAX);
        let tracks = reporter.select_tracks(now, &situation, draw);
        if !tracks.is_empty() {
            node.send_command(Command::SendTransient(MessageBody::Traffic(tracks)));
        }
    }
}

/// Returns `None` while the node hears no aircraft, or has no time to date a report.
fn capture_situation(state: &NodeState, now: Monotonic) -> Option<Situation> {
    let own_tracks = Some(state.adsb.list_tracks(now)).filter(|tracks| !tracks.is_empty())?;
    let now_ms = state.get_gnss_time_ms(now)?;
    let entries = state.units.iter().flatten().filter_map(|unit| unit.entry);
    let recent_entries = entries.filter(|entry| {
        compute_fix_age_ms(entry, state.slot_ms, now_ms)
            .is_some_and(|age_ms| age_ms <= MAX_UNIT_AGE_MS)
    });
    Some(Situation {
        own_unit: state.own_unit,
        own_tracks,
        reported_tracks: list_reported_tracks(state, now),
        unit_fixes: recent_entries
            .filter_map(|entry| entry.report.fix)
            .collect(),
    })
}

pub(crate) fn convert_track(track: &AdsbTrack) -> ReportedAircraft {
    ReportedAircraft {
        address: track.address.0,
        reporter: track.reporter,
        aged_fix: AgedFix {
            fix: track.fix,
            age_ms: track.age_ms,
        },
        height_error_m: track.height_error_m,
    }
}
