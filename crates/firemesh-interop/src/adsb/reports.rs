//! Joins the tracks that a node hears with those that other units report.

use std::collections::BTreeMap;

use firemesh_types::{MAX_REPORT_LEAD_MS, ReportedTrack, UnitId, UnixMs};

use super::table::MAX_AGE;
use super::{AdsbAddress, AdsbTrack};

/// How far two receivers' tracks of one aircraft differ, beyond what it does between their times.
const POSITION_TOLERANCE_M: f64 = 100.0;
const HEIGHT_TOLERANCE_M: f64 = 30.0;
const SPEED_TOLERANCE_MPS: f64 = 5.0;
const MAX_ACCELERATION_MPS2: f64 = 5.0;
const UNKNOWN_SPEED_MPS: f64 = 100.0;
/// The node's own track precedes a report that is up to this much younger.
const OWN_TRACK_PREFERENCE_MS: u64 = 2000;

/// Each unit's latest report, with its time.
#[derive(Clone, Debug, Default)]
pub struct TrafficReports(BTreeMap<UnitId, (UnixMs, Vec<ReportedTrack>)>);

impl TrafficReports {
    pub fn set_report(&mut self, reporter: UnitId, time_ms: UnixMs, tracks: Vec<ReportedTrack>) {
        self.0.insert(reporter, (time_ms, tracks));
    }

    pub fn remove_report(&mut self, reporter: UnitId) {
        self.0.remove(&reporter);
    }

    pub fn get_callsign(&self, reporter: UnitId, address: AdsbAddress) -> Option<&str> {
        let (_, tracks) = self.0.get(&reporter)?;
        let track = tracks.iter().find(|track| track.address == address.0)?;
        Some(&*track.callsign).filter(|callsign| !callsign.is_empty())
    }

    /// Leaves out a report from after `now_ms` and its tolerance, which a step of the time leaves behind.
    pub fn list_tracks(&self, now_ms: UnixMs) -> Vec<AdsbTrack> {
        let max_age_ms = MAX_AGE.as_millis() as u64;
        let mut tracks = Vec::new();
        for (&reporter, (time_ms, reported_tracks)) in &self.0 {
            let elapsed_ms = now_ms.saturating_sub(*time_ms);
            if !(-MAX_REPORT_LEAD_MS..=max_age_ms as i64).contains(&elapsed_ms) {
                continue;
            }
            tracks.extend(reported_tracks.iter().map(|track| AdsbTrack {
                address: AdsbAddress(track.address),
                callsign: Some(track.callsign.clone()).filter(|callsign| !callsign.is_empty()),
                fix: track.fix,
                height_error_m: track.height_error_m.into(),
                age_ms: elapsed_ms.max(0) as u64 + u64::from(track.age_ms),
                is_known_to_autopilot: false,
                reporter: Some(reporter),
            }));
        }
        tracks.retain(|track| track.age_ms <= max_age_ms);
        tracks
    }
}

impl AdsbTrack {
    /// Returns `None` for a track that no receiver would take.
    pub fn to_reported_track(&self) -> Option<ReportedTrack> {
        let track = ReportedTrack {
            address: self.address.0,
            callsign: self.callsign.clone().unwrap_or_default(),
            fix: self.fix,
            height_error_m: self.height_error_m.ceil() as u16,
            age_ms: self.age_ms.try_into().ok()?,
        };
        track.is_valid().then_some(track)
    }

    /// Returns whether both have one address, and `other`'s own speed explains the distance between them.
    pub fn is_beside(&self, other: &Self) -> bool {
        let velocity_mps = other.fix.to_gnss_fix().ground_velocity_mps;
        let speed_mps = velocity_mps.map_or(UNKNOWN_SPEED_MPS, |[north, east]| north.hypot(east));
        self.address == other.address
            && self.fix.compute_distance_m(&other.fix)
                <= POSITION_TOLERANCE_M + speed_mps * self.compute_interval_s(other)
    }

    /// Returns whether this track raises about the conflicts that `other` does. A false one does not.
    pub fn covers(&self, other: &Self) -> bool {
        let (first, second) = (self.fix.to_gnss_fix(), other.fix.to_gnss_fix());
        let interval_s = self.compute_interval_s(other);
        let tolerance_mps = SPEED_TOLERANCE_MPS + MAX_ACCELERATION_MPS2 * interval_s;
        // An unknown height counts as every level.
        let covers_height = first.altitude_hae_m.is_none_or(|height_m| {
            let change_m = second.climb_mps.unwrap_or(0.0).abs() * interval_s;
            second.altitude_hae_m.is_some_and(|other_m| {
                (height_m - other_m).abs() + other.height_error_m
                    <= self.height_error_m + HEIGHT_TOLERANCE_M + change_m
            })
        });
        self.is_beside(other)
            && covers_height
            && (first.ground_velocity_mps.zip(second.ground_velocity_mps)).is_none_or(
                |(own, other)| (own[0] - other[0]).hypot(own[1] - other[1]) <= tolerance_mps,
            )
            && (first.climb_mps.zip(second.climb_mps))
                .is_none_or(|(own, other)| (own - other).abs() <= tolerance_mps)
    }

    fn compute_interval_s(&self, other: &Self) -> f64 {
        self.age_ms.abs_diff(other.age_ms) as f64 / 1000.0
    }
}

/// Removes each report that a track before it makes redundant, so one that disagrees stays. The
/// result is ordered by address, and then has the best track first.
pub fn merge_tracks(
    mut tracks: Vec<AdsbTrack>,
    is_redundant: fn(&AdsbTrack, &AdsbTrack) -> bool,
) -> Vec<AdsbTrack> {
    tracks.sort_by_key(|track| {
        let handicap_ms = track.reporter.map_or(0, |_| OWN_TRACK_PREFERENCE_MS);
        (track.address, track.age_ms + handicap_ms)
    });
    let mut merged: Vec<AdsbTrack> = Vec::new();
    for track in tracks {
        let mut competitors =
            (merged.iter().rev()).take_while(|held| held.address == track.address);
        if !competitors.any(|held| is_redundant(held, &track)) {
            merged.push(track);
        }
    }
    merged
}
