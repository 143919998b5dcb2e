//! The most threatening drones as MAVLink ADSB_VEHICLE reports, for the unit's own autopilot.

use std::num::NonZeroU8;
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use firemesh_alerts::{AgedFix, Separation, compute_closest_approach};
use firemesh_interop::geoid::Geoid;
use firemesh_interop::mavlink::make_adsb_vehicle;
use firemesh_types::{Trust, UnitKind};
use serde::Deserialize;

use super::{Track, copy_tracks};
use crate::handle::NodeHandle;
use crate::link::LinkAddress;
use crate::position::{Autopilot, GeoidSeparation, PositionSource, get_default_system_id};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// ArduPilot drops a report over 5 s old. PX4 ignores the age, so older ones must not be sent.
const MAX_AGE_MS: u64 = 4000;
const MAX_VEHICLE_COUNT: u8 = 50;

/// The `[output.mavlink]` table.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrafficConfig {
    /// If it equals the link of `[position.mavlink]`, both use one connection.
    pub link: LinkAddress,
    #[serde(default = "get_default_system_id")]
    pub system_id: NonZeroU8,
    #[serde(default = "get_default_vehicle_count")]
    pub vehicle_count: u8,
}

/// PX4 tracks 10 conflicts and ignores any more.
fn get_default_vehicle_count() -> u8 {
    10
}

pub(super) fn start(
    config: &TrafficConfig,
    handle: &NodeHandle,
    source: PositionSource,
) -> anyhow::Result<()> {
    let vehicle_count = config.vehicle_count;
    ensure!(
        (1..=MAX_VEHICLE_COUNT).contains(&vehicle_count),
        "vehicle_count is {vehicle_count}; expected 1 to {MAX_VEHICLE_COUNT}"
    );
    let autopilot = match source.autopilot {
        Some(autopilot) if autopilot.link.address == config.link => autopilot,
        _ => Autopilot::start(config.link.clone(), config.system_id, None)?,
    };
    let mut sender = TrafficSender {
        handle: handle.clone(),
        autopilot,
        receiver_separation: source.geoid_separation,
        geoid: Geoid::default(),
    };
    thread::Builder::new()
        .name("traffic".into())
        .spawn(move || {
            loop {
                let threat_indexes = sender.rank_threats();
                // Even pacing keeps a serial link's and the autopilot's queues short.
                for rank in 0..usize::from(vehicle_count) {
                    if let Some(&unit_index) = threat_indexes.get(rank) {
                        sender.send_report(unit_index);
                    }
                    thread::sleep(REPORT_INTERVAL / vehicle_count.into());
                }
            }
        })?;
    Ok(())
}

struct TrafficSender {
    handle: NodeHandle,
    autopilot: Autopilot,
    receiver_separation: GeoidSeparation,
    geoid: Geoid,
}

impl TrafficSender {
    /// Returns the indexes of the reportable drones, the most threatening first.
    fn rank_threats(&self) -> Vec<usize> {
        let Some(own_fix) = self.get_own_fix() else {
            return Vec::new();
        };
        let tracks = self.handle.read_state(|state| {
            let own_index = state.own_unit.to_index();
            copy_tracks(
                state,
                (0..state.units.len()).filter(|&index| index != own_index),
            )
        });
        let separation = Separation::default();
        let mut threats: Vec<_> = (tracks.iter())
            .filter_map(|track| {
                let approach =
                    compute_closest_approach(&own_fix, &get_reportable_fix(track)?, &separation);
                Some((approach.separation_ratio, track.profile.unit.to_index()))
            })
            .collect();
        threats.sort_by(|left, right| left.0.total_cmp(&right.0));
        threats.into_iter().map(|(_, index)| index).collect()
    }

    fn send_report(&mut self, unit_index: usize) -> Option<()> {
        let own_fix = self.get_own_fix()?.fix;
        let track = (self
            .handle
            .read_state(|state| copy_tracks(state, [unit_index])))
        .pop()?;
        let AgedFix { fix, age_ms } = get_reportable_fix(&track)?;
        // The autopilot compares with its own sea-level height, so its receiver's geoid is the one
        // that keeps the vertical spacing right. Receivers' geoids differ by metres.
        let separation_m = self.receiver_separation.get_metres().unwrap_or_else(|| {
            let position = own_fix.to_gnss_fix();
            (self.geoid).compute_separation_m(position.latitude_deg, position.longitude_deg)
        });
        let report = make_adsb_vehicle(&track.profile, &fix, &own_fix, separation_m, age_ms);
        self.autopilot.send_message(&report);
        Some(())
    }

    /// An old own position still says which drones are near, but is not extrapolated far.
    fn get_own_fix(&self) -> Option<AgedFix> {
        let mut tracks =
            (self.handle).read_state(|state| copy_tracks(state, [state.own_unit.to_index()]));
        let track = tracks.pop()?;
        Some(AgedFix {
            fix: track.entry.report.fix?,
            age_ms: track.age_ms.unwrap_or(MAX_AGE_MS).min(MAX_AGE_MS),
        })
    }
}

/// ADSB_VEHICLE has no field for distrust or for a lost fix, so such drones are left out.
fn get_reportable_fix(track: &Track) -> Option<AgedFix> {
    let entry = &track.entry;
    let is_reportable = track.profile.kind == UnitKind::Drone
        && entry.trust == Trust::Trusted
        && entry.report.has_fix;
    Some(AgedFix {
        fix: entry.report.fix.filter(|_| is_reportable)?,
        age_ms: track.age_ms.filter(|&age_ms| age_ms <= MAX_AGE_MS)?,
    })
}
