//! Joins each aircraft's messages, which carry its position, velocity and callsign separately.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{Fix, GnssFix, Monotonic, UnitId};

use super::{AdsbAddress, AdsbHeight, AdsbReport};
use crate::distance::compute_distance_m;

pub const MAX_TRACK_COUNT: usize = 256;
/// A transponder repeats its position and its velocity twice a second.
pub(super) const MAX_AGE: Duration = Duration::from_secs(10);
/// ArduPilot repeats an aircraft's last report for this long, and does not increase its `tslc`.
const MAX_REPEAT_DURATION: Duration = Duration::from_secs(5);
/// A slower aircraft can report one position twice.
const MAX_HOVER_SPEED_MPS: f64 = 2.0;
/// In a full table, a metre of height counts as this many of distance.
const HEIGHT_WEIGHT: f64 = 10.0;

/// An airborne aircraft with a recent position.
#[derive(Clone, Debug, PartialEq)]
pub struct AdsbTrack {
    pub address: AdsbAddress,
    pub callsign: Option<String>,
    /// Its `time_ms` is zero.
    pub fix: Fix,
    pub height_error_m: f64,
    pub age_ms: u64,
    /// The unit's autopilot has it from its own receiver.
    pub is_known_to_autopilot: bool,
    /// `None` if this node hears it.
    pub reporter: Option<UnitId>,
}

#[derive(Clone, Debug, Default)]
pub struct AdsbTable {
    pub ignored_addresses: Vec<AdsbAddress>,
    /// A position of the fleet. A full table keeps the aircraft that are nearest to it.
    pub fleet_position: Option<GnssFix>,
    aircraft: BTreeMap<AdsbAddress, Aircraft>,
}

/// A value, when it arrived, and its age then.
type Sample<T> = Option<(T, Monotonic, Duration)>;

#[derive(Clone, Debug, Default)]
struct Aircraft {
    heard_at: Monotonic,
    callsign: Option<String>,
    position_deg: Sample<[f64; 2]>,
    height: Sample<AdsbHeight>,
    ground_velocity_mps: Sample<[f64; 2]>,
    climb_mps: Sample<f64>,
    is_on_ground: Sample<bool>,
    autopilot_report: Sample<()>,
    /// The latest position in a MAVLink message, with the arrival and the age of its first copy.
    first_copy: Sample<[f64; 2]>,
}

impl Aircraft {
    /// Returns the age of `report`, which for a repeated one counts from its first copy.
    fn measure_report_age(&mut self, now: Monotonic, report: &AdsbReport) -> Duration {
        let Some(position_deg) = report.position_deg.filter(|_| report.may_be_repeated) else {
            return report.age;
        };
        let is_hovering = (report.ground_velocity_mps)
            .is_some_and(|[north_mps, east_mps]| north_mps.hypot(east_mps) <= MAX_HOVER_SPEED_MPS);
        match self.first_copy {
            Some((first_deg, time, age)) if first_deg == position_deg && !is_hovering => {
                (age + (now - time)).clamp(report.age, report.age.max(MAX_REPEAT_DURATION))
            }
            _ => {
                self.first_copy = Some((position_deg, now, report.age));
                report.age
            }
        }
    }

    fn get_airborne_position_deg(&self, now: Monotonic) -> Option<([f64; 2], Duration)> {
        get_aged(self.position_deg, now)
            .filter(|_| get_recent(self.is_on_ground, now) != Some(true))
    }
}

impl AdsbTrack {
    /// Returns the callsign, or else the address.
    pub fn format_name(&self) -> String {
        (self.callsign.clone()).unwrap_or_else(|| self.address.to_string())
    }
}

impl AdsbTable {
    pub fn add_report(&mut self, now: Monotonic, report: AdsbReport) {
        if self.ignored_addresses.contains(&report.address) {
            return;
        }
        let aircraft = self.aircraft.entry(report.address).or_default();
        aircraft.heard_at = now;
        let age = aircraft.measure_report_age(now, &report);
        aircraft.callsign = report.callsign.or(aircraft.callsign.take());
        update_sample(&mut aircraft.position_deg, report.position_deg, now, age);
        update_sample(&mut aircraft.height, report.height, now, age);
        update_sample(
            &mut aircraft.ground_velocity_mps,
            report.ground_velocity_mps,
            now,
            age,
        );
        update_sample(&mut aircraft.climb_mps, report.climb_mps, now, age);
        update_sample(&mut aircraft.is_on_ground, report.is_on_ground, now, age);
        update_sample(
            &mut aircraft.autopilot_report,
            report.is_from_autopilot.then_some(()),
            now,
            age,
        );
        if self.aircraft.len() > MAX_TRACK_COUNT {
            self.remove_least_relevant(now);
        }
    }

    pub fn is_full(&self) -> bool {
        self.aircraft.len() >= MAX_TRACK_COUNT
    }

    pub fn get_callsign(&self, address: AdsbAddress) -> Option<&str> {
        self.aircraft.get(&address)?.callsign.as_deref()
    }

    pub fn list_tracks(&self, now: Monotonic) -> Vec<AdsbTrack> {
        let build_track = |(&address, aircraft): (&AdsbAddress, &Aircraft)| {
            let ([latitude_deg, longitude_deg], age) = aircraft.get_airborne_position_deg(now)?;
            let height = get_recent(aircraft.height, now);
            let position = GnssFix {
                latitude_deg,
                longitude_deg,
                altitude_hae_m: height.map(|height| height.metres),
                ground_velocity_mps: get_recent(aircraft.ground_velocity_mps, now),
                climb_mps: get_recent(aircraft.climb_mps, now),
            };
            Some(AdsbTrack {
                address,
                callsign: aircraft.callsign.clone(),
                fix: Fix::quantize(0, &position)?,
                height_error_m: height.map_or(0.0, |height| height.error_m),
                age_ms: age.as_millis() as u64,
                is_known_to_autopilot: get_recent(aircraft.autopilot_report, now).is_some(),
                reporter: None,
            })
        };
        self.aircraft.iter().filter_map(build_track).collect()
    }

    /// Removes an aircraft that has no track, or else the farthest and highest, so that neither an
    /// airport nor airliners displace a helicopter.
    fn remove_least_relevant(&mut self, now: Monotonic) {
        let fleet = self.fleet_position;
        let fleet_height_m = fleet.and_then(|fleet| fleet.altitude_hae_m).unwrap_or(0.0);
        let get_rank = |aircraft: &Aircraft| {
            let position = aircraft.get_airborne_position_deg(now);
            let remoteness_m = position.map_or(u64::MAX, |(position_deg, _)| {
                let distance_m = fleet.map_or(0.0, |fleet| {
                    compute_distance_m([fleet.latitude_deg, fleet.longitude_deg], position_deg)
                });
                let height_m = get_recent(aircraft.height, now)
                    .map_or(0.0, |height| (height.metres - fleet_height_m).max(0.0));
                (distance_m + HEIGHT_WEIGHT * height_m) as u64
            });
            (remoteness_m, now - aircraft.heard_at)
        };
        let last = (self.aircraft.iter()).max_by_key(|(_, aircraft)| get_rank(aircraft));
        if let Some((&address, _)) = last {
            self.aircraft.remove(&address);
        }
    }
}

/// Keeps the newer value, because an autopilot repeats old reports beside a receiver's.
fn update_sample<T: Copy>(sample: &mut Sample<T>, value: Option<T>, now: Monotonic, age: Duration) {
    if let Some(value) = value
        && get_aged(*sample, now).is_none_or(|(_, held_age)| age <= held_age)
    {
        *sample = Some((value, now, age));
    }
}

fn get_aged<T>(sample: Sample<T>, now: Monotonic) -> Option<(T, Duration)> {
    let (value, time, age) = sample?;
    Some((value, age + (now - time))).filter(|(_, age)| *age <= MAX_AGE)
}

fn get_recent<T>(sample: Sample<T>, now: Monotonic) -> Option<T> {
    get_aged(sample, now).map(|(value, _)| value)
}
