//! The most threatening drones as MAVLink ADSB_VEHICLE reports, for the unit's own autopilot.

mod outage;
mod prediction;
mod reported;
mod velocity;
mod warnings;
mod zones;

use std::collections::BTreeSet;
use std::num::NonZeroU8;
use std::thread;
use std::time::Duration;

use firemesh_alerts::{AgedFix, AlertConfig, compute_closest_approach};
use firemesh_interop::geoid::Geoid;
use firemesh_interop::mavlink::{make_adsb_vehicle, make_pilot_warning};
use firemesh_types::{Fix, GnssFix, Trust, UnitId, UnitKind, UnitProfile};
use serde::Deserialize;

use self::outage::{OutageAnnouncer, describe_outage};
use self::prediction::predict_late_fix;
use self::reported::{ReportedConflict, list_reported_conflicts};
use self::velocity::VelocityEstimator;
use self::warnings::list_warnings;
use self::zones::ZoneAnnouncer;
use super::{Track, copy_tracks};
use crate::adsb::list_tracks;
use crate::alerts::{AlertEvaluator, find_stand_down};
use crate::clock::read_monotonic_clock;
use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;
use crate::link::LinkAddress;
use crate::position::{
    Autopilot, GeoidSeparation, OwnPosition, PositionConfig, PositionSource, TakeoffFile,
    get_default_system_id, start_duty_updates,
};
use crate::setting::{SettingError, ensure_setting};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// ArduPilot drops a report over 5 s old. PX4 ignores the age, so older ones must not be sent.
const MAX_AGE_MS: u64 = 4000;
/// A unit in conflict is reported at its predicted position up to this age, as long as an ADS-B track lasts.
const MAX_PREDICTION_AGE_MS: u64 = 10_000;
/// The warnings are sent once in this many report intervals.
const WARNING_PERIOD: usize = 10;
/// After this time a last position says nothing about where a drone is.
const MAX_WARNING_AGE_MS: u64 = 60_000;
const MAX_VEHICLE_COUNT: u8 = 50;
/// ArduPlane refuses to arm with a reported vehicle within this distance, and ArduCopter within 100 m.
const PARKING_RADIUS_M: f64 = 300.0;
/// The error of a resting drone's speed.
const MAX_PARKED_SPEED_MPS: f64 = 1.0;
/// The error of two receivers' heights.
const MAX_PARKED_HEIGHT_M: f64 = 15.0;
const MAX_GROUND_SLOPE: f64 = 0.3;
/// Two 50-byte reports a second, at 10 bits a byte, may fill half of a serial link. More would
/// wait in the port's buffer, and arrive older than they say.
const BAUD_PER_VEHICLE: u32 = 2000;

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

impl TrafficConfig {
    pub(crate) fn validate(&self, position: Option<&PositionConfig>) -> Result<(), SettingError> {
        if let Some(position_link) = position.and_then(PositionConfig::get_link) {
            let is_autopilot = matches!(position, Some(PositionConfig::Mavlink { .. }));
            ensure_setting!(
                "output.mavlink.link",
                is_autopilot && *position_link == self.link
                    || !position_link.shares_port_with(&self.link),
                "link {} is the port of the position source, {position_link}; only \
                 [position.mavlink] can share one, with the same link",
                self.link
            );
        }
        let vehicle_count = self.vehicle_count;
        ensure_setting!(
            "output.mavlink.vehicle_count",
            (1..=MAX_VEHICLE_COUNT).contains(&vehicle_count),
            "vehicle_count is {vehicle_count}; expected 1 to {MAX_VEHICLE_COUNT}"
        );
        if let LinkAddress::Serial { baud_rate, .. } = self.link {
            let max_vehicle_count = baud_rate / BAUD_PER_VEHICLE;
            ensure_setting!(
                "output.mavlink.vehicle_count",
                u32::from(vehicle_count) <= max_vehicle_count,
                "vehicle_count is {vehicle_count}; {baud_rate} baud carries at most {max_vehicle_count}"
            );
        }
        Ok(())
    }
}

/// PX4 tracks 10 conflicts and ignores any more.
fn get_default_vehicle_count() -> u8 {
    10
}

pub(super) fn start_output(
    config: &TrafficConfig,
    handle: &NodeHandle,
    alerts: &AlertEvaluator,
    source: PositionSource,
    radio_interface: Option<&str>,
) -> anyhow::Result<()> {
    config.validate(None)?;
    let (alerts, thresholds) = (alerts.clone(), *alerts.get_config());
    let has_duty_source = source.autopilot.is_some();
    let vehicle_count = config.vehicle_count;
    let autopilot = match source.autopilot {
        Some(autopilot) if autopilot.link.address == config.link => autopilot,
        _ => Autopilot::start(
            config.link.clone(),
            config.system_id,
            radio_interface,
            handle.clone(),
            source.own_position.clone(),
            None,
            match alerts.get_log_directory().filter(|_| !has_duty_source) {
                Some(directory) => TakeoffFile::open(&directory)?,
                None => TakeoffFile::default(),
            },
        )?,
    };
    if !has_duty_source {
        start_duty_updates(autopilot.clone(), handle.clone())?;
    }
    let output = (
        format!("mavlink {}", config.link),
        autopilot.link.health.clone(),
    );
    handle.update_state(|state| state.outputs.push(output));
    let mut sender = TrafficSender {
        handle: handle.clone(),
        autopilot,
        own_position: source.own_position,
        receiver_separation: source.geoid_separation,
        geoid: Geoid::default(),
        velocities: VelocityEstimator::default(),
        outages: OutageAnnouncer::default(),
        zones: ZoneAnnouncer::default(),
    };
    spawn_essential_thread("traffic", move || {
        for round in 0.. {
            let own_fix = sender.get_own_fix();
            let mut drones = copy_other_drones(&sender.handle);
            drones
                .iter_mut()
                .for_each(|track| sender.fill_velocity(track));
            let resting_units = list_resting_units(&drones, &sender.handle, &alerts);
            if let Some(own) = own_fix.filter(|_| sender.autopilot.is_on_ground()) {
                drones.retain(|track| !is_left_out_on_ground(track, &resting_units, &own.fix));
            }
            let mut conflicts = sender.list_reported_conflicts(own_fix, &thresholds);
            if let Some(own) = own_fix.filter(|_| round % WARNING_PERIOD == 0) {
                let own = sender.fill_own_altitude(own);
                for warning in list_warnings(&own, &drones, &resting_units, &conflicts, &thresholds)
                {
                    sender.autopilot.send_message(&warning);
                }
            }
            conflicts.retain(|conflict| !conflict.is_known_to_autopilot);
            // Unauthenticated tracks leave half of the reports to the mesh's.
            conflicts.truncate(usize::from(vehicle_count).div_ceil(2));
            let unit_count = usize::from(vehicle_count) - conflicts.len();
            sender.announce_outage(&alerts);
            sender.announce_zone(own_fix, &thresholds);
            let threat_indexes = select_threats(
                &drones,
                &resting_units,
                own_fix,
                &thresholds,
                unit_count,
                round,
            );
            // Even pacing keeps a serial link's and the autopilot's queues short.
            for rank in 0..usize::from(vehicle_count) {
                if let Some(conflict) = conflicts.get(rank) {
                    sender.send_vehicle(&conflict.profile, conflict.aged_fix, own_fix);
                } else if let Some(&unit_index) = threat_indexes.get(rank - conflicts.len()) {
                    sender.send_report(unit_index, own_fix);
                }
                thread::sleep(REPORT_INTERVAL / u32::from(vehicle_count));
            }
        }
    })?;
    Ok(())
}

struct TrafficSender {
    handle: NodeHandle,
    autopilot: Autopilot,
    own_position: OwnPosition,
    receiver_separation: GeoidSeparation,
    geoid: Geoid,
    velocities: VelocityEstimator,
    outages: OutageAnnouncer,
    zones: ZoneAnnouncer,
}

impl TrafficSender {
    fn announce_outage(&mut self, alerts: &AlertEvaluator) {
        let outage = match self.autopilot.is_system_id_shared() {
            true => Some("firemesh: two vehicles share this system id"),
            false => alerts.get_incomplete_reason().and_then(describe_outage),
        };
        self.autopilot.set_node_health(outage.is_none());
        if let Some(text) = self.outages.select_text(outage) {
            self.autopilot.send_message(&make_pilot_warning(text));
        }
    }

    fn announce_zone(&mut self, own_fix: Option<AgedFix>, thresholds: &AlertConfig) {
        let own_fix = own_fix.filter(|own| own.age_ms <= MAX_WARNING_AGE_MS);
        for text in (self.zones.select_texts(&self.handle, own_fix, thresholds)).unwrap_or_default()
        {
            self.autopilot.send_message(&make_pilot_warning(&text));
        }
    }

    fn fill_velocity(&mut self, track: &mut Track) {
        if let Some(fix) = &mut track.entry.report.fix {
            self.velocities.fill_velocity(track.profile.unit, fix);
        }
    }

    /// The signed position stops moving when the node loses its fix or cannot sign. It serves only
    /// a node that has read none since its start.
    fn get_own_fix(&mut self) -> Option<AgedFix> {
        let (own_position, now) = (self.own_position.clone(), read_monotonic_clock());
        (own_position.get_newest(now, |position| self.get_separation_m(position)))
            .or_else(|| get_signed_fix(&self.handle))
    }

    /// The autopilot compares with its own estimated sea-level height, so the offset to that keeps
    /// the vertical spacing right. Estimates drift, and receivers' geoids differ by metres.
    fn get_separation_m(&mut self, position: &GnssFix) -> f64 {
        (self.own_position.get_height_offset_m())
            .unwrap_or_else(|| self.get_geoid_separation_m(position))
    }

    fn get_geoid_separation_m(&mut self, position: &GnssFix) -> f64 {
        self.receiver_separation.get_metres().unwrap_or_else(|| {
            (self.geoid).compute_separation_m(position.latitude_deg, position.longitude_deg)
        })
    }

    /// Returns `own` with its last known height and that height's age, unless the height is too old.
    fn fill_own_altitude(&mut self, own: AgedFix) -> AgedFix {
        let separation_m = self.get_separation_m(&own.fix.to_gnss_fix());
        let mut own = (self.own_position).fill_altitude(read_monotonic_clock(), own, separation_m);
        (own.fix.altitude_hae_m).take_if(|_| own.age_ms > MAX_WARNING_AGE_MS);
        own
    }

    fn send_report(&mut self, unit_index: usize, own_fix: Option<AgedFix>) -> Option<()> {
        let mut track = (self
            .handle
            .read_state(|state| copy_tracks(state, [unit_index])))
        .pop()?;
        self.fill_velocity(&mut track);
        self.send_vehicle(
            &track.profile,
            get_aged_fix(&track, MAX_PREDICTION_AGE_MS)?,
            own_fix,
        );
        Some(())
    }

    fn send_vehicle(&mut self, profile: &UnitProfile, aged_fix: AgedFix, own_fix: Option<AgedFix>) {
        let AgedFix { fix, age_ms } = predict_late_fix(aged_fix);
        // The autopilot ignores a report without an altitude.
        let own_fix = own_fix.map_or(fix, |own| self.fill_own_altitude(own).fix);
        let mut separation_m = self.get_separation_m(&own_fix.to_gnss_fix());
        if let Some(hae_m) = fix.altitude_hae_m {
            let geoid_separation_m = self.get_geoid_separation_m(&own_fix.to_gnss_fix());
            separation_m = (self.own_position).select_height_offset_m(
                hae_m.into(),
                separation_m,
                geoid_separation_m,
            );
        }
        let report = make_adsb_vehicle(profile, &fix, &own_fix, separation_m, age_ms);
        self.autopilot.send_message(&report);
    }

    fn list_reported_conflicts(
        &self,
        own_fix: Option<AgedFix>,
        thresholds: &AlertConfig,
    ) -> Vec<ReportedConflict> {
        let tracks = (self.handle).read_state(|state| list_tracks(state, read_monotonic_clock()));
        let own_fix = own_fix.filter(|own| own.age_ms <= MAX_WARNING_AGE_MS);
        own_fix.map_or_else(Vec::new, |own| {
            list_reported_conflicts(&tracks, &own, thresholds)
        })
    }
}

/// Returns the units of `drones` whose stand-down is in effect.
fn list_resting_units(
    drones: &[Track],
    handle: &NodeHandle,
    alerts: &AlertEvaluator,
) -> BTreeSet<UnitId> {
    let (board, flown_units) = (handle.get_message_board(), alerts.list_flown_units());
    let is_resting = |Track { profile, entry, .. }: &&Track| {
        !flown_units.contains(&profile.unit)
            && find_stand_down(&board, profile.unit)
                .is_some_and(|state| state.is_in_effect(profile.kind, entry.report.fix))
    };
    (drones.iter().filter(is_resting))
        .map(|track| track.profile.unit)
        .collect()
}

/// Returns the indexes of up to `vehicle_count` reportable drones, the most threatening first.
///
/// A liar can claim any position, so it never displaces a trusted drone that is in conflict, and
/// neither does one of `resting_units`. A late position counts only if it is in conflict, after the current ones that are.
/// Without a current `own_fix`, the drones that may be in conflict take turns from round to round.
fn select_threats(
    drones: &[Track],
    resting_units: &BTreeSet<UnitId>,
    mut own_fix: Option<AgedFix>,
    thresholds: &AlertConfig,
    vehicle_count: usize,
    round: usize,
) -> Vec<usize> {
    let is_current = own_fix.is_some_and(|own| own.age_ms <= MAX_AGE_MS);
    if let Some(own) = own_fix.as_mut().filter(|_| !is_current) {
        (own.fix.ground_velocity, own.fix.climb) = (None, None);
    }
    let mut threats: Vec<_> = (drones.iter())
        .filter_map(|track| {
            let fix = get_aged_fix(track, MAX_PREDICTION_AGE_MS)?;
            let (unit, kind) = (track.profile.unit, track.profile.kind);
            let rank = own_fix.map_or(0.0, |own| {
                compute_closest_approach(&own, &fix, &thresholds.get_separation(kind)).threat_rank
            });
            let is_late = fix.age_ms > MAX_AGE_MS;
            if is_late && (rank >= 1.0 || !is_current || resting_units.contains(&unit)) {
                return None;
            }
            let ratio = match track.entry.trust {
                _ if resting_units.contains(&unit) => rank + 1f64.next_up(),
                // No number of drones displaces a crewed aircraft in conflict.
                Trust::Trusted if kind == UnitKind::Aircraft && own_fix.is_some() && rank < 1.0 => {
                    rank - 1.0
                }
                Trust::Trusted if is_late => 1f64.next_down(),
                Trust::Trusted => rank,
                _ => rank.max(1.0),
            };
            Some((ratio, unit.to_index()))
        })
        .collect();
    threats.sort_by(|left, right| left.0.total_cmp(&right.0));
    let conflict_count = threats.partition_point(|&(ratio, _)| ratio <= 1.0);
    if !is_current && conflict_count > vehicle_count {
        // The order of the ratios changes between rounds, and would skip some drones.
        threats[..conflict_count].sort_by_key(|&(_, index)| index);
        threats[..conflict_count]
            .rotate_left(round % conflict_count * vehicle_count % conflict_count);
    }
    threats.truncate(vehicle_count);
    threats.into_iter().map(|(_, index)| index).collect()
}

/// A crewed aircraft counts as parked only if it is stood down, because it may hover at a drop or a pickup.
fn is_left_out_on_ground(track: &Track, resting_units: &BTreeSet<UnitId>, own_fix: &Fix) -> bool {
    (track.profile.kind == UnitKind::Drone || resting_units.contains(&track.profile.unit))
        && (track.entry.report.fix).is_some_and(|fix| is_parked_beside(&fix, own_fix))
}

/// Returns whether `fix` is at rest on about the ground at `own_fix`. A hover looks the same, so
/// this counts only while the own drone is on the ground.
fn is_parked_beside(fix: &Fix, own_fix: &Fix) -> bool {
    let (position, distance_m) = (fix.to_gnss_fix(), own_fix.compute_distance_m(fix));
    distance_m <= PARKING_RADIUS_M
        && (position.ground_velocity_mps).is_some_and(|[north_mps, east_mps]| {
            north_mps
                .hypot(east_mps)
                .hypot(position.climb_mps.unwrap_or(0.0))
                <= MAX_PARKED_SPEED_MPS
        })
        && (fix.altitude_hae_m.zip(own_fix.altitude_hae_m)).is_some_and(|(other_m, own_m)| {
            f64::from(other_m) - f64::from(own_m)
                <= MAX_PARKED_HEIGHT_M + MAX_GROUND_SLOPE * distance_m
        })
}

fn copy_other_drones(handle: &NodeHandle) -> Vec<Track> {
    handle.read_state(|state| {
        let profiles = state.units.iter().flatten().map(|unit| &unit.profile);
        let drones =
            profiles.filter(|other| other.kind.is_airborne() && other.unit != state.own_unit);
        copy_tracks(state, drones.map(|drone| drone.unit.to_index()))
    })
}

fn get_signed_fix(handle: &NodeHandle) -> Option<AgedFix> {
    let mut tracks = handle.read_state(|state| copy_tracks(state, [state.own_unit.to_index()]));
    let track = tracks.pop()?;
    Some(AgedFix {
        fix: track.entry.report.fix?,
        age_ms: track.age_ms?,
    })
}

/// An untrusted drone is still in the air, and its claim is the only evidence of where.
fn get_aged_fix(track: &Track, max_age_ms: u64) -> Option<AgedFix> {
    Some(AgedFix {
        fix: track.entry.report.fix?,
        age_ms: track.age_ms.filter(|&age_ms| age_ms <= max_age_ms)?,
    })
}

#[cfg(test)]
mod tests {
    use firemesh_types::{FeedEvent, KeyId, PictureEntry, Report, TimeBase, UnitId, UnitProfile};

    use super::*;
    use crate::shared::NodeState;

    fn create_node() -> NodeHandle {
        let time_base = TimeBase {
            offset_micros: 1_800_000_000_000_000,
        };
        let now_ms = time_base.to_unix_ms(read_monotonic_clock());
        let mut state = NodeState::new(UnitId(0), 500);
        state.apply_event(&FeedEvent::TimeSet(time_base));
        let (drone, trusted) = (UnitKind::Drone, Trust::Trusted);
        // Kind, trust, whether it has a fix, age in ms, steps north, and velocity steps north.
        let units = [
            (drone, trusted, true, 0, 0, 0),
            (drone, trusted, true, 0, 150, 0),
            (drone, trusted, true, 0, 300, -40),
            (drone, trusted, true, 0, 2000, 0),
            (drone, trusted, true, 10_500, 10, 0),
            (drone, trusted, false, 1000, 1000, 0),
            (drone, Trust::Untrusted, true, 0, 10, 0),
            (drone, Trust::Revoked, true, 0, 10, 0),
            (UnitKind::Crew, trusted, true, 0, 10, 0),
        ];
        for (index, (kind, trust, has_fix, age_ms, latitude, north_velocity)) in (0..).zip(units) {
            let (unit, callsign) = (UnitId(index), String::new());
            let fix = Some(Fix {
                time_ms: now_ms - age_ms,
                latitude,
                longitude: 0,
                altitude_hae_m: Some(100),
                ground_velocity: Some([north_velocity, 0]),
                climb: Some(0),
            });
            state.apply_event(&FeedEvent::Enrolled(UnitProfile {
                unit,
                callsign,
                kind,
            }));
            state.apply_event(&FeedEvent::Shown(PictureEntry {
                key: KeyId { unit, epoch: 0 },
                sequence: now_ms as u64 / 500,
                hash: [0; 16],
                report: Report { fix, has_fix },
                trust,
                suspicion: None,
                is_from_before_restart: false,
                age_offset_ms: 0,
            }));
        }
        NodeHandle::new(state, drop)
    }

    #[test]
    fn trusted_conflicts_rank_ahead_of_untrusted_drones_and_old_positions_are_left_out() {
        let node = create_node();
        let indexes = select_threats(
            &copy_other_drones(&node),
            &BTreeSet::new(),
            get_signed_fix(&node),
            &AlertConfig::default(),
            10,
            1,
        );
        assert_eq!(indexes, [2, 6, 7, 1, 5, 3]);
    }

    #[test]
    fn drone_of_unknown_velocity_does_not_displace_a_measured_conflict() {
        let node = create_node();
        node.update_state(|state| {
            // Drone 2 hovers 45 m away, and drone 1 is 110 m away.
            for (index, latitude, ground_velocity) in [(1, 100, None), (2, 40, Some([0, 0]))] {
                let mut entry = state.units[index].as_ref().unwrap().entry.unwrap();
                let fix = entry.report.fix.as_mut().unwrap();
                (fix.latitude, fix.ground_velocity) = (latitude, ground_velocity);
                entry.sequence += 1;
                state.apply_event(&FeedEvent::Shown(entry));
            }
        });
        let indexes = select_threats(
            &copy_other_drones(&node),
            &BTreeSet::new(),
            get_signed_fix(&node),
            &AlertConfig::default(),
            2,
            0,
        );
        assert_eq!(indexes, [2, 1]);
    }

    /// Returns the node's drones, with unit 1 changed.
    fn change_drone(node: &NodeHandle, change: impl FnOnce(&mut Track)) -> Vec<Track> {
        let mut drones = copy_other_drones(node);
        change(&mut drones[0]);
        drones
    }

    fn make_helicopter(track: &mut Track) {
        std::sync::Arc::make_mut(&mut track.profile).kind = UnitKind::Aircraft;
    }

    #[test]
    fn resting_drone_does_not_displace_a_flying_one_in_conflict() {
        let node = create_node();
        let drones = change_drone(&node, |track| {
            track.entry.report.fix.as_mut().unwrap().latitude = 0
        });
        let (resting_units, own_fix) = (BTreeSet::from([UnitId(1)]), get_signed_fix(&node));
        let indexes = select_threats(
            &drones,
            &resting_units,
            own_fix,
            &AlertConfig::default(),
            4,
            0,
        );
        assert_eq!(indexes, [2, 6, 7, 1]);
    }

    #[test]
    fn late_drone_is_reported_at_its_predicted_position_only_while_in_conflict() {
        let node = create_node();
        for (north_velocity, expected) in [(-20, true), (0, false)] {
            let drones = change_drone(&node, |track| {
                track.entry.report.fix.as_mut().unwrap().ground_velocity =
                    Some([north_velocity, 0]);
                track.age_ms = Some(8000);
            });
            let indexes = select_threats(
                &drones,
                &BTreeSet::new(),
                get_signed_fix(&node),
                &AlertConfig::default(),
                10,
                0,
            );
            assert_eq!(indexes.contains(&1), expected);
            let predicted = predict_late_fix(get_aged_fix(&drones[0], u64::MAX).unwrap());
            // 80 m are 72 steps.
            assert_eq!(predicted.fix.latitude, 150 - 72 * i32::from(expected));
            assert_eq!(predicted.age_ms, MAX_AGE_MS);
        }
    }

    #[test]
    fn hovering_helicopter_is_not_taken_for_a_parked_drone() {
        let node = create_node();
        let own_fix = get_signed_fix(&node).unwrap().fix;
        let (drone, helicopter) = (
            &copy_other_drones(&node)[0],
            &change_drone(&node, make_helicopter)[0],
        );
        assert!(is_left_out_on_ground(drone, &BTreeSet::new(), &own_fix));
        assert!(!is_left_out_on_ground(
            helicopter,
            &BTreeSet::new(),
            &own_fix
        ));
        assert!(is_left_out_on_ground(
            helicopter,
            &BTreeSet::from([UnitId(1)]),
            &own_fix
        ));
    }

    #[test]
    fn adsb_conflict_hides_neither_an_enrolled_aircraft_nor_a_doubtful_drone() {
        let node = create_node();
        let (own, drones) = (
            get_signed_fix(&node).unwrap(),
            change_drone(&node, make_helicopter),
        );
        let conflicts = [0; 3].map(|_| ReportedConflict {
            profile: (*drones[0].profile).clone(),
            aged_fix: own,
            is_known_to_autopilot: false,
            threat_rank: 0.0,
        });
        let warnings = list_warnings(
            &own,
            &drones,
            &BTreeSet::new(),
            &conflicts,
            &AlertConfig::default(),
        );
        assert_eq!(warnings.len(), 4);
        for (warning, expected) in warnings
            .iter()
            .zip(["on ADS-B", "on ADS-B", "conflict", "lost"])
        {
            let firemesh_interop::mavlink::MavMessage::STATUSTEXT(status) = warning else {
                panic!("{warning:?}");
            };
            assert!(
                status.text.to_str().unwrap().contains(expected),
                "{status:?}"
            );
        }
    }

    #[test]
    fn only_a_resting_drone_near_the_ground_is_parked() {
        let own_fix = get_signed_fix(&create_node()).unwrap().fix;
        // Steps north, height above the own drone, velocity steps north, and climb steps.
        for (latitude, up_m, north_velocity, climb, expected) in [
            (9, 0, Some(0), None, true),
            (9, -40, Some(1), Some(1), true),
            (90, 40, Some(0), Some(0), true),
            (9, 40, Some(0), Some(0), false),
            (9, 0, Some(6), Some(0), false),
            (9, 0, Some(0), Some(4), false),
            (9, 0, None, Some(0), false),
            (900, 0, Some(0), Some(0), false),
        ] {
            let fix = Fix {
                latitude,
                altitude_hae_m: Some(100 + up_m),
                ground_velocity: north_velocity.map(|north| [north, 0]),
                climb,
                ..own_fix
            };
            assert_eq!(is_parked_beside(&fix, &own_fix), expected, "{fix:?}");
        }
    }

    #[test]
    fn drones_take_turns_while_the_own_position_is_old_or_unknown() {
        let node = create_node();
        let old_fix = get_signed_fix(&node).map(|own| AgedFix {
            age_ms: 200_000,
            ..own
        });
        for own_fix in [old_fix, None] {
            let rounds = [0, 1, 2].map(|round| {
                select_threats(
                    &copy_other_drones(&node),
                    &BTreeSet::new(),
                    own_fix,
                    &AlertConfig::default(),
                    2,
                    round,
                )
            });
            assert_eq!(rounds, [[1, 2], [3, 5], [6, 7]]);
        }
    }
}
