//! Chooses the tracks that this node reports, so that each aircraft near the fleet has one reporter.

use std::time::Duration;

use firemesh_interop::adsb::AdsbTrack;
use firemesh_types::{
    Fix, MAX_REPORTED_TRACK_COUNT, Monotonic, ReportedTrack, TRAFFIC_REPORT_INTERVAL, UnitId,
};

/// An air tanker covers this in over twice the look-ahead.
const MAX_DISTANCE_M: f64 = 10_000.0;
const MAX_HEIGHT_ABOVE_UNIT_M: f64 = 1500.0;
/// Another unit's track that is this much older than the own one no longer replaces it.
const MAX_LAG_MS: u64 = 3500;
/// While nobody reports an aircraft, the share of its hearers that have begun doubles in this time.
const DOUBLING_INTERVAL: Duration = Duration::from_millis(500);

/// What the node knows at one instant.
pub(super) struct Situation {
    pub own_unit: UnitId,
    pub own_tracks: Vec<AdsbTrack>,
    pub reported_tracks: Vec<AdsbTrack>,
    /// The recent positions of the fleet.
    pub unit_fixes: Vec<Fix>,
}

#[derive(Default)]
pub(super) struct Reporter {
    is_reporting: bool,
    next_report_at: Option<Monotonic>,
}

impl Reporter {
    /// Returns the tracks to report now, the nearest first. `draw` is uniform from 0 to 1.
    ///
    /// Every drone may have a receiver, so a node that reports nothing yet waits for a random time,
    /// which few draw short. One that already reports adds an aircraft at once.
    pub fn select_tracks(
        &mut self,
        now: Monotonic,
        situation: &Situation,
        draw: f64,
    ) -> Vec<ReportedTrack> {
        let mut candidates = Vec::from_iter(situation.own_tracks.iter().filter_map(|track| {
            let distance_m = (!self.is_left_to_other(track, situation))
                .then(|| measure_distance_m(track, &situation.unit_fixes))??;
            Some((distance_m as u32, track.to_reported_track()?))
        }));
        if candidates.is_empty() {
            *self = Self::default();
            return Vec::new();
        }
        let doubling_count = (1.0 + draw * situation.unit_fixes.len() as f64).log2();
        if now
            < *(self.next_report_at).get_or_insert(now + DOUBLING_INTERVAL.mul_f64(doubling_count))
        {
            return Vec::new();
        }
        candidates.sort_by_key(|(distance_m, _)| *distance_m);
        candidates.truncate(MAX_REPORTED_TRACK_COUNT);
        let tracks = Vec::from_iter(candidates.into_iter().map(|(_, track)| track));
        self.is_reporting = true;
        self.next_report_at = Some(now + TRAFFIC_REPORT_INTERVAL);
        tracks
    }

    /// Of two reporters the lower unit takes all that it hears, which saves a signature.
    /// A report that differs from `track` silences nobody.
    fn is_left_to_other(&self, track: &AdsbTrack, situation: &Situation) -> bool {
        situation.reported_tracks.iter().any(|other| {
            other.address == track.address
                && (other.reporter < Some(situation.own_unit) || !self.is_reporting)
                && other.age_ms <= track.age_ms + MAX_LAG_MS
                && other.covers(track)
        })
    }
}

/// Returns the distance to the nearest unit that `track` is near, if any.
fn measure_distance_m(track: &AdsbTrack, unit_fixes: &[Fix]) -> Option<f64> {
    let is_low = |unit: &&Fix| {
        (track.fix.altitude_hae_m.zip(unit.altitude_hae_m)).is_none_or(|(height_m, unit_m)| {
            f64::from(height_m) - track.height_error_m - f64::from(unit_m)
                <= MAX_HEIGHT_ABOVE_UNIT_M
        })
    };
    let distances_m =
        (unit_fixes.iter().filter(is_low)).map(|unit| unit.compute_distance_m(&track.fix));
    (distances_m.reduce(f64::min)).filter(|distance_m| *distance_m <= MAX_DISTANCE_M)
}

#[cfg(test)]
mod tests {
    use firemesh_interop::adsb::{AdsbAddress, TrafficReports};
    use firemesh_types::mix_pair;

    use super::*;
    use crate::adsb::POLL_INTERVAL;

    const DELAY_MS: i64 = 1000;

    fn make_track(address: u32, north_m: i32, height_m: i16) -> AdsbTrack {
        AdsbTrack {
            address: AdsbAddress(address),
            callsign: None,
            fix: Fix {
                time_ms: 0,
                latitude: north_m * 9 / 10,
                longitude: 0,
                altitude_hae_m: Some(height_m),
                ground_velocity: Some([0, 0]),
                climb: Some(0),
            },
            height_error_m: 0.0,
            age_ms: 0,
            is_known_to_autopilot: false,
            reporter: None,
        }
    }

    fn list_addresses(own_tracks: Vec<AdsbTrack>, reported_tracks: Vec<AdsbTrack>) -> Vec<u32> {
        let situation = Situation {
            own_unit: UnitId(5),
            own_tracks,
            reported_tracks,
            unit_fixes: vec![make_track(0, 0, 1000).fix],
        };
        let tracks = Reporter::default().select_tracks(Monotonic::default(), &situation, 0.0);
        tracks.iter().map(|track| track.address).collect()
    }

    #[test]
    fn only_the_nearest_low_aircraft_are_reported() {
        let tracks = vec![
            make_track(1, 9000, 1200),
            make_track(2, 11_000, 1200),
            make_track(3, 0, 9000),
            make_track(4, 500, 2400),
        ];
        assert_eq!(list_addresses(tracks, Vec::new()), [4, 1]);
        let crowd = (0..40).map(|index| make_track(index, 4000 - 100 * index as i32, 1200));
        assert_eq!(
            list_addresses(crowd.collect(), Vec::new()),
            Vec::from_iter((24..40).rev())
        );
    }

    #[test]
    fn false_or_old_report_silences_no_hearer() {
        type Change = fn(&mut AdsbTrack);
        let changes: [(Change, bool); 6] = [
            (|_| {}, false),
            (|track| track.fix.latitude += 200, true),
            (|track| track.fix.altitude_hae_m = Some(1300), true),
            (|track| track.fix.ground_velocity = Some([40, 0]), true),
            (|track| track.fix.climb = Some(20), true),
            (|track| track.age_ms = 4000, true),
        ];
        for (change, is_reported) in changes {
            let track = make_track(1, 500, 1200);
            let mut other = AdsbTrack {
                reporter: Some(UnitId(0)),
                ..track.clone()
            };
            change(&mut other);
            let addresses = list_addresses(vec![track], vec![other.clone()]);
            assert_eq!(!addresses.is_empty(), is_reported, "{other:?}");
        }
    }

    /// Returns the time and the unit of each report of 60 s in a fleet of 600. Each report arrives
    /// after [`DELAY_MS`], and the unit that reports at 30 s then fails.
    fn simulate_hearers(hearer_count: u16, seed: u64) -> Vec<(i64, u16)> {
        let mut reporters = Vec::from_iter((0..hearer_count).map(|_| Reporter::default()));
        let (track, mut reports) = (make_track(1, 500, 1200), Vec::<(i64, u16)>::new());
        let mut situation = Situation {
            own_unit: UnitId(0),
            own_tracks: vec![track.clone()],
            reported_tracks: Vec::new(),
            unit_fixes: vec![track.fix; 600],
        };
        for now_ms in (0..60_000).step_by(POLL_INTERVAL.as_millis() as usize) {
            let mut arrived = TrafficReports::default();
            for &(time_ms, unit) in reports
                .iter()
                .filter(|report| report.0 + DELAY_MS <= now_ms)
            {
                arrived.set_report(
                    UnitId(unit),
                    time_ms,
                    Vec::from_iter(track.to_reported_track()),
                );
            }
            let failed = reports
                .iter()
                .rfind(|report| now_ms >= 30_000 && report.0 < 30_000);
            let (failed_unit, tracks) =
                (failed.map(|report| report.1), arrived.list_tracks(now_ms));
            for (unit, reporter) in (0..).zip(&mut reporters) {
                situation.own_unit = UnitId(unit);
                situation.reported_tracks.clone_from(&tracks);
                (situation.reported_tracks).retain(|track| track.reporter != Some(UnitId(unit)));
                let draw =
                    mix_pair(mix_pair(seed, unit.into()), now_ms as u64) as f64 / u64::MAX as f64;
                let now = Monotonic::default() + Duration::from_millis(now_ms as u64);
                if failed_unit != Some(unit)
                    && !reporter.select_tracks(now, &situation, draw).is_empty()
                {
                    reports.push((now_ms, unit));
                }
            }
        }
        reports
    }

    #[test]
    fn hearers_settle_on_one_reporter_and_replace_it_before_its_track_ends() {
        for (hearer_count, seed) in [2, 30, 600]
            .into_iter()
            .flat_map(|count| (0..6).map(move |seed| (count, seed)))
        {
            let reports = simulate_hearers(hearer_count, seed);
            for period_ms in [20_000..30_000, 50_000..60_000] {
                let settled = Vec::from_iter(
                    reports
                        .iter()
                        .filter(|report| period_ms.contains(&report.0)),
                );
                assert!(
                    settled.len() == 5 && settled.iter().all(|report| report.1 == settled[0].1)
                );
            }
            let gap_ms = reports
                .windows(2)
                .map(|pair| pair[1].0 - pair[0].0)
                .max()
                .unwrap();
            println!(
                "{hearer_count} hearers: {} reports, first at {} ms, gap of {gap_ms} ms",
                reports.len(),
                reports[0].0
            );
            assert!(
                reports.len() < 60 && gap_ms + DELAY_MS <= 10_000,
                "seed {seed}"
            );
        }
    }
}
