//! ADS-B input from a receiver's BaseStation port. An autopilot's comes with its other messages.

use std::io;

use firemesh_alerts::{AgedFix, ReportedAircraft};
use firemesh_interop::adsb::{AdsbAddress, AdsbTrack, parse_basestation_line};
use serde::Deserialize;

use crate::clock::read_monotonic_clock;
use crate::handle::NodeHandle;
use crate::link::{Link, LinkAddress, LinkOptions, read_lines};

/// The `[adsb]` table.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdsbConfig {
    pub link: Option<LinkAddress>,
    /// The transponders of enrolled units, which would otherwise conflict with themselves.
    pub ignored_addresses: Vec<AdsbAddress>,
}

pub(crate) fn start_receiver(config: &AdsbConfig, handle: &NodeHandle) -> io::Result<()> {
    handle
        .update_state(|state| (state.adsb.ignored_addresses).clone_from(&config.ignored_addresses));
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
        read_lines(reader, |line| {
            let report = parse_basestation_line(line);
            // An empty line is the receiver's heartbeat.
            if report.is_some() || line.trim_ascii().is_empty() {
                link.health.record_message();
            }
            if let Some(report) = report {
                node.update_state(|state| state.adsb.add_report(read_monotonic_clock(), report));
            }
        })
    })?;
    handle.update_state(|state| state.outputs.push((format!("adsb {address}"), link.health)));
    Ok(())
}

pub(crate) fn convert_track(track: &AdsbTrack) -> ReportedAircraft {
    ReportedAircraft {
        address: track.address.0,
        aged_fix: AgedFix {
            fix: track.fix,
            age_ms: track.age_ms,
        },
        height_error_m: track.height_error_m,
    }
}
