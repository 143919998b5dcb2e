//! An autopilot's position: GLOBAL_POSITION_INT, if GPS_RAW_INT or GPS2_RAW has a fix that agrees.
//! Its height is corrected for its drift from the receiver's.
//!
//! It is dated by the receiver's time in GPS_RAW_INT. SYSTEM_TIME is the autopilot's own clock, which
//! PX4 lets drift by 5 s, so it serves only where GPS_RAW_INT carries an uptime, as on ArduPilot.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_types::{Monotonic, UnixMs};
use mavlink::MavHeader;
use mavlink::dialects::common::{
    GLOBAL_POSITION_INT_DATA, GPS_RAW_INT_DATA, GPS2_RAW_DATA, GpsFixType, MavAutopilot,
    MavMessage, SYSTEM_TIME_DATA,
};

use super::height_drift::{HeightDrift, HeightPair};
use super::{MAX_ACCELERATION_MPS2, is_from_autopilot};
use crate::distance::compute_distance_m;
use crate::epoch::{EpochAssembler, Observation, ReceiverEpoch, is_plausible};

/// GLOBAL_POSITION_INT has no validity flag, and the estimator keeps sending it without GNSS.
const GNSS_STATUS_TIMEOUT: Duration = Duration::from_millis(2500);
/// The least delayed of this many GPS_RAW_INT messages dates the positions.
const RECEIVER_SAMPLE_COUNT: usize = 10;
/// A sample that is this far ahead of the median is a wrong time, not a shorter delay.
const MAX_SAMPLE_LEAD_MS: i64 = 500;
/// An uptime that falls this far behind the monotonic clock may have restarted.
const MAX_UPTIME_LAG_MS: i64 = 2000;
/// How far the estimate may be from a receiver's fix horizontally, beyond the vehicle's movement
/// since that fix.
const MAX_ESTIMATE_ERROR_M: f64 = 25.0;
/// The same vertically, before the drift is removed. Barometric heights drift by up to 20 m an hour.
const MAX_HEIGHT_DRIFT_M: f64 = 100.0;
/// The age of a fix when the autopilot reports it, at most.
const RECEIVER_LATENCY: Duration = Duration::from_millis(500);
const UNKNOWN_SATELLITE_COUNT: u8 = u8::MAX;
/// The years 1980 to 2200. A smaller timestamp is an uptime.
const UNIX_TIME_RANGE_MS: std::ops::Range<u64> = 315_532_800_000..7_258_118_400_000;

#[derive(Debug)]
pub struct MavlinkDecoder {
    system_id: u8,
    /// Known from its heartbeat.
    autopilot: Option<MavAutopilot>,
    assembler: EpochAssembler,
    /// Of the first and the second receiver.
    gnss_statuses: [Option<GnssStatus>; 2],
    /// From each receiver. They outlast its status, because a first fix after an outage may be wrong.
    height_drifts: [Option<HeightDrift>; 2],
    /// Each receiver's latest message. It outlasts the status, so that a repetition cannot renew that.
    last_raws: [Option<GPS_RAW_INT_DATA>; 2],
    /// Some receivers always count zero.
    has_counted_satellites: [bool; 2],
    /// Unix time of the autopilot's boot, according to SYSTEM_TIME.
    boot_time_ms: Option<UnixMs>,
    /// The same according to the receiver, oldest first. A delay can only make a sample too early.
    receiver_boot_times_ms: VecDeque<UnixMs>,
    /// When the latest uptime arrived, and its value in milliseconds.
    last_uptime: Option<(Monotonic, u32)>,
    speeds: Option<CredibleSpeeds>,
}

/// An estimate's ground speed and vertical speed, as far as the vehicle can have reached them. A
/// spike's own speed would otherwise excuse its distance.
#[derive(Clone, Copy, Debug)]
struct CredibleSpeeds {
    uptime_ms: u32,
    ground_mps: f64,
    vertical_mps: f64,
}

impl CredibleSpeeds {
    fn new(estimate: &GLOBAL_POSITION_INT_DATA, previous: Option<Self>) -> Self {
        let mut speeds = Self {
            uptime_ms: estimate.time_boot_ms,
            ground_mps: to_mps(estimate.vx).hypot(to_mps(estimate.vy)),
            vertical_mps: to_mps(estimate.vz).abs(),
        };
        if let Some(previous) = previous {
            let interval_s = f64::from(speeds.uptime_ms.abs_diff(previous.uptime_ms)) / 1000.0;
            let gain_mps = MAX_ACCELERATION_MPS2 * interval_s;
            speeds.ground_mps = speeds.ground_mps.min(previous.ground_mps + gain_mps);
            speeds.vertical_mps = speeds.vertical_mps.min(previous.vertical_mps + gain_mps);
        }
        speeds
    }
}

#[derive(Clone, Copy, Debug)]
struct GnssStatus {
    received_at: Monotonic,
    /// The uptime at `received_at`, according to the message before.
    uptime_ms: Option<i64>,
    dimension_count: u8,
    /// Whether the receiver has a 3D fix, whatever the estimate says.
    is_measured_3d: bool,
    time_ms: Option<UnixMs>,
    is_time_sampled: bool,
    geoid_separation_m: Option<f64>,
    measurement: Option<Measurement>,
    /// The uptime in the first estimate that was compared with `measurement`.
    compared_uptime_ms: Option<u32>,
    /// The greatest ground speed and vertical speed of the estimates compared with `measurement`.
    peak_speed_mps: f64,
    peak_climb_mps: f64,
    /// The estimate's height above this receiver's, if it makes the height unknown.
    disputed_difference_m: Option<f64>,
    /// The estimate's distance from this receiver's fix, if it withdraws that fix.
    disputed_distance_m: Option<f64>,
}

#[derive(Clone, Copy, Debug)]
struct Measurement {
    position_deg: [f64; 2],
    altitude_msl_m: f64,
    /// As the receiver states it.
    height_error_m: Option<f64>,
    speed_mps: Option<f64>,
}

impl GnssStatus {
    /// Lowers `dimension_count` to the dimensions in which `estimate` agrees with the fix.
    /// Only the first estimate after a fix is a sample of `height_drift`.
    fn compare_estimate(
        &mut self,
        now: Monotonic,
        estimate: &GLOBAL_POSITION_INT_DATA,
        speeds: CredibleSpeeds,
        other_receiver_m: Option<f64>,
        height_drift: &mut Option<HeightDrift>,
    ) {
        let Some(measurement) = self.measurement else {
            return;
        };
        let is_first = self.compared_uptime_ms.is_none();
        let first_uptime_ms = *self.compared_uptime_ms.get_or_insert(estimate.time_boot_ms);
        // After a stall of the link, several estimates arrive at once.
        let uptime_step_ms = estimate.time_boot_ms.saturating_sub(first_uptime_ms);
        let elapsed = (now - self.received_at).max(Duration::from_millis(uptime_step_ms.into()));
        let age_s = (elapsed + RECEIVER_LATENCY).as_secs_f64();
        let is_within_tolerance = |error_m: f64, limit_m: f64, speed_mps: f64| {
            error_m.abs() <= limit_m + speed_mps.abs() * age_s
        };
        let distance_m = compute_distance_m(
            measurement.position_deg,
            to_position_deg(estimate.lat, estimate.lon),
        );
        self.peak_speed_mps = self.peak_speed_mps.max(speeds.ground_mps);
        self.peak_climb_mps = self.peak_climb_mps.max(speeds.vertical_mps);
        // A diverged estimate has a wrong speed too, so the first must agree at the receiver's.
        let speed_mps = match measurement.speed_mps {
            Some(speed_mps) if is_first => speed_mps,
            speed_mps => self.peak_speed_mps.max(speed_mps.unwrap_or(0.0)),
        };
        let heights = HeightPair {
            estimate_m: to_metres(estimate.alt),
            receiver_m: measurement.altitude_msl_m,
            receiver_error_m: measurement.height_error_m,
        };
        if !is_within_tolerance(distance_m, MAX_ESTIMATE_ERROR_M, speed_mps) {
            if std::mem::take(&mut self.dimension_count) > 0 {
                self.disputed_distance_m = Some(distance_m);
            }
        } else if self.dimension_count == 3 {
            let climb_mps = self.peak_climb_mps;
            let margin_m = climb_mps * age_s;
            let is_height_confirmed = is_within_tolerance(
                heights.compute_difference_m(),
                MAX_HEIGHT_DRIFT_M,
                climb_mps,
            ) && {
                let drift = height_drift.get_or_insert(HeightDrift::new(now, heights));
                match is_first {
                    true => drift.accept_sample(now, heights, other_receiver_m, margin_m),
                    false => drift.agrees_with(heights, margin_m),
                }
            };
            if !is_height_confirmed {
                self.dimension_count = 2;
                self.disputed_difference_m = Some(heights.compute_difference_m());
            }
        }
    }
}

impl MavlinkDecoder {
    /// Reads only the autopilot of `system_id`, because a link may carry other vehicles too.
    pub fn new(system_id: u8) -> Self {
        Self {
            system_id,
            autopilot: None,
            assembler: EpochAssembler::default(),
            gnss_statuses: [None; 2],
            height_drifts: [None; 2],
            last_raws: Default::default(),
            has_counted_satellites: [false; 2],
            boot_time_ms: None,
            receiver_boot_times_ms: VecDeque::new(),
            last_uptime: None,
            speeds: None,
        }
    }

    /// Starts a new connection. The height's drift and the receivers' latest messages stay.
    pub fn reset_receiver(&mut self) {
        *self = Self {
            height_drifts: self.height_drifts,
            last_raws: std::mem::take(&mut self.last_raws),
            ..Self::new(self.system_id)
        };
    }

    /// Returns the epochs that `message` completes.
    pub fn decode_message(
        &mut self,
        now: Monotonic,
        header: MavHeader,
        message: &MavMessage,
    ) -> Vec<ReceiverEpoch> {
        let mut epochs = Vec::new();
        if !is_from_autopilot(header, self.system_id) {
            return epochs;
        }
        for status in &mut self.gnss_statuses {
            status.take_if(|status| now - status.received_at > GNSS_STATUS_TIMEOUT);
        }
        match message {
            MavMessage::HEARTBEAT(heartbeat) => self.autopilot = Some(heartbeat.autopilot),
            MavMessage::GPS_RAW_INT(raw) => self.handle_gps_raw(now, 0, raw),
            MavMessage::GPS2_RAW(raw) => self.handle_gps_raw(now, 1, &to_gps_raw(raw)),
            MavMessage::SYSTEM_TIME(time) => self.handle_system_time(now, time),
            MavMessage::GLOBAL_POSITION_INT(position) => {
                self.observe_uptime(now, position.time_boot_ms);
                self.sample_receiver_time(now, position.time_boot_ms.into());
                self.compare_estimate(now, position);
                if let Some(observation) = self.convert_position(position) {
                    self.assembler.push(observation, &mut epochs);
                }
            }
            _ => {}
        }
        epochs
    }

    /// Returns the estimate's height above the receiver's, while it leaves the height unknown.
    pub fn get_disputed_difference_m(&self) -> Option<f64> {
        let mut statuses = self.gnss_statuses.iter().flatten();
        (statuses.find_map(|status| status.disputed_difference_m))
            .filter(|_| self.get_dimension_count() < 3)
    }

    /// Returns why a receiver's fix does not count, if the estimate is the cause.
    pub fn describe_problem(&self) -> Option<String> {
        let mut statuses = self.gnss_statuses.iter().flatten();
        match self.get_disputed_difference_m() {
            Some(difference_m) => Some(format!(
                "the height is unknown: the autopilot's estimate is {difference_m:+.0} m from its receiver's"
            )),
            None => (statuses.find_map(|status| status.disputed_distance_m))
                .filter(|_| self.get_dimension_count() == 0)
                .map(|distance_m| {
                    format!("the autopilot's estimate is {distance_m:.0} m from its receiver's fix")
                }),
        }
    }

    fn compare_estimate(&mut self, now: Monotonic, estimate: &GLOBAL_POSITION_INT_DATA) {
        let speeds = *self
            .speeds
            .insert(CredibleSpeeds::new(estimate, self.speeds));
        let heights_m = self.gnss_statuses.map(|status| {
            Some(
                status
                    .filter(|status| status.is_measured_3d)?
                    .measurement?
                    .altitude_msl_m,
            )
        });
        for (index, drift) in self.height_drifts.iter_mut().enumerate() {
            if let Some(status) = &mut self.gnss_statuses[index] {
                status.compare_estimate(now, estimate, speeds, heights_m[1 - index], drift);
            }
        }
    }

    fn handle_gps_raw(&mut self, now: Monotonic, receiver_index: usize, raw: &GPS_RAW_INT_DATA) {
        // An autopilot repeats its receiver's last fix at the stream's rate, with that fix's time.
        let previous = self.last_raws[receiver_index].replace(raw.clone());
        if raw.time_usec != 0 && previous.as_ref() == Some(raw) {
            return;
        }
        let mut status = convert_gps_raw(now, raw, self.autopilot);
        status.uptime_ms = self.extrapolate_uptime_ms(now);
        let has_counted_satellites = &mut self.has_counted_satellites[receiver_index];
        match raw.satellites_visible {
            0 if *has_counted_satellites => status.dimension_count = 0,
            0 | UNKNOWN_SATELLITE_COUNT => {}
            _ => *has_counted_satellites = true,
        }
        status.is_measured_3d = status.dimension_count == 3;
        self.gnss_statuses[receiver_index] = Some(status);
    }

    fn extrapolate_uptime_ms(&self, now: Monotonic) -> Option<i64> {
        let (received_at, uptime_ms) = self.last_uptime?;
        Some(i64::from(uptime_ms) + (now - received_at).as_millis() as i64)
    }

    fn handle_system_time(&mut self, now: Monotonic, time: &SYSTEM_TIME_DATA) {
        self.observe_uptime(now, time.time_boot_ms);
        // Without a fix, the autopilot's clock may come from a ground station or a battery.
        if (self.get_best_status())
            .is_some_and(|status| status.dimension_count > 0 && status.time_ms.is_none())
            && let Some(time_ms) = to_unix_ms(time.time_unix_usec)
        {
            self.boot_time_ms = Some(time_ms - i64::from(time.time_boot_ms));
        }
    }

    fn observe_uptime(&mut self, now: Monotonic, uptime_ms: u32) {
        // After a reboot during an outage of the link, the uptime can be higher than before.
        if (self.extrapolate_uptime_ms(now))
            .is_some_and(|expected_ms| expected_ms - i64::from(uptime_ms) > MAX_UPTIME_LAG_MS)
        {
            self.boot_time_ms = None;
            self.receiver_boot_times_ms.clear();
        }
        self.last_uptime = Some((now, uptime_ms));
    }

    /// Pairs a new receiver time with the uptime at its arrival. `next_uptime_ms` has just arrived.
    fn sample_receiver_time(&mut self, now: Monotonic, next_uptime_ms: i64) {
        // The first receiver with a fix.
        let mut statuses = self.gnss_statuses.iter_mut().flatten();
        let Some(status) = statuses.find(|status| status.dimension_count > 0) else {
            return;
        };
        if let Some(time_ms) = status.time_ms
            && !status.is_time_sampled
        {
            status.is_time_sampled = true;
            // A delay of the message before or after makes its estimate too low, and the sample too
            // late, so the higher estimate counts.
            let lowest_ms = next_uptime_ms - (now - status.received_at).as_millis() as i64;
            let uptime_ms =
                (status.uptime_ms.unwrap_or(next_uptime_ms)).clamp(lowest_ms, next_uptime_ms);
            if self.receiver_boot_times_ms.len() == RECEIVER_SAMPLE_COUNT {
                self.receiver_boot_times_ms.pop_front();
            }
            self.receiver_boot_times_ms.push_back(time_ms - uptime_ms);
        }
    }

    /// Returns the first of the receivers whose fix has the most dimensions.
    fn get_best_status(&self) -> Option<&GnssStatus> {
        (self.gnss_statuses.iter().flatten().rev()).max_by_key(|status| status.dimension_count)
    }

    fn get_dimension_count(&self) -> u8 {
        self.get_best_status()
            .map_or(0, |status| status.dimension_count)
    }

    /// With two receivers, the median of their heights and the estimate counts.
    fn compute_height_drift_m(&self) -> f64 {
        let drifts_m = [0, 1].map(|index| {
            self.gnss_statuses[index].filter(|status| status.dimension_count == 3)?;
            Some(self.height_drifts[index]?.get_correction_m())
        });
        match drifts_m {
            [Some(first_m), Some(second_m)] => {
                0.0_f64.clamp(first_m.min(second_m), first_m.max(second_m))
            }
            [first_m, second_m] => first_m.or(second_m).unwrap_or(0.0),
        }
    }

    fn get_receiver_boot_time_ms(&self) -> Option<UnixMs> {
        let mut samples_ms = Vec::from(self.receiver_boot_times_ms.clone());
        samples_ms.sort_unstable();
        let median_ms = *samples_ms.get(samples_ms.len().checked_sub(1)? / 2)?;
        (samples_ms.into_iter()).rfind(|sample_ms| sample_ms - median_ms <= MAX_SAMPLE_LEAD_MS)
    }

    fn convert_position(&self, position: &GLOBAL_POSITION_INT_DATA) -> Option<Observation> {
        let boot_time_ms = self.get_receiver_boot_time_ms().or(self.boot_time_ms)?;
        let time_ms = boot_time_ms + i64::from(position.time_boot_ms);
        let is_3d = self.get_dimension_count() == 3;
        let altitude_msl_m = is_3d.then(|| to_metres(position.alt) - self.compute_height_drift_m());
        let separation_m = self
            .get_best_status()
            .and_then(|status| status.geoid_separation_m);
        Some(Observation {
            is_invalid: self.get_dimension_count() == 0,
            position_deg: Some(to_position_deg(position.lat, position.lon)),
            altitude_msl_m,
            altitude_hae_m: (altitude_msl_m.zip(separation_m))
                .map(|(msl_m, separation_m)| msl_m + separation_m),
            ground_velocity_mps: Some([position.vx, position.vy].map(to_mps)),
            climb_mps: is_3d.then(|| -to_mps(position.vz)),
            parts: [true; 2],
            ..Observation::from_time(time_ms)
        })
    }
}

fn to_gps_raw(raw: &GPS2_RAW_DATA) -> GPS_RAW_INT_DATA {
    GPS_RAW_INT_DATA {
        time_usec: raw.time_usec,
        fix_type: raw.fix_type,
        lat: raw.lat,
        lon: raw.lon,
        alt: raw.alt,
        alt_ellipsoid: raw.alt_ellipsoid,
        v_acc: raw.v_acc,
        vel: raw.vel,
        satellites_visible: raw.satellites_visible,
        ..GPS_RAW_INT_DATA::default()
    }
}

fn convert_gps_raw(
    now: Monotonic,
    raw: &GPS_RAW_INT_DATA,
    autopilot: Option<MavAutopilot>,
) -> GnssStatus {
    let may_be_px4 = autopilot.is_none_or(|kind| kind == MavAutopilot::MAV_AUTOPILOT_PX4);
    let position_deg = to_position_deg(raw.lat, raw.lon);
    GnssStatus {
        received_at: now,
        uptime_ms: None,
        dimension_count: match raw.fix_type {
            GpsFixType::GPS_FIX_TYPE_NO_GPS
            | GpsFixType::GPS_FIX_TYPE_NO_FIX
            | GpsFixType::GPS_FIX_TYPE_STATIC => 0,
            // PX4 uses this value for "extrapolated".
            GpsFixType::GPS_FIX_TYPE_PPP if may_be_px4 => 0,
            GpsFixType::GPS_FIX_TYPE_2D_FIX => 2,
            _ => 3,
        },
        time_ms: to_unix_ms(raw.time_usec),
        is_measured_3d: false,
        is_time_sampled: false,
        compared_uptime_ms: None,
        peak_speed_mps: 0.0,
        peak_climb_mps: 0.0,
        disputed_difference_m: None,
        disputed_distance_m: None,
        // An absent extension field reads as zero, and some receivers' drivers copy `alt` into it.
        geoid_separation_m: (![0, raw.alt].contains(&raw.alt_ellipsoid))
            .then(|| to_metres(raw.alt_ellipsoid) - to_metres(raw.alt)),
        measurement: is_plausible(position_deg).then(|| Measurement {
            position_deg,
            altitude_msl_m: to_metres(raw.alt),
            height_error_m: (![0, u32::MAX].contains(&raw.v_acc))
                .then(|| f64::from(raw.v_acc) / 1000.0),
            speed_mps: (raw.vel != u16::MAX).then(|| to_mps(raw.vel)),
        }),
    }
}

fn to_position_deg(latitude: i32, longitude: i32) -> [f64; 2] {
    [latitude, longitude].map(|steps| f64::from(steps) / 1e7)
}

fn to_metres(millimetres: i32) -> f64 {
    f64::from(millimetres) / 1000.0
}

fn to_mps(cm_per_s: impl Into<f64>) -> f64 {
    cm_per_s.into() / 100.0
}

fn to_unix_ms(time_micros: u64) -> Option<UnixMs> {
    let time_ms = time_micros / 1000;
    UNIX_TIME_RANGE_MS
        .contains(&time_ms)
        .then_some(time_ms as UnixMs)
}
