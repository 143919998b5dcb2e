//! gpsd's JSON protocol: time-position-velocity (TPV) reports.
//!
//! gpsd reports a 3D fix whenever GGA has an altitude, and drops some datums, so the receiver's
//! own sentences are read too. They can withdraw a height or a fix, and add VTG's velocity,
//! which gpsd reports only beside RMC.

use std::collections::VecDeque;

use firemesh_types::UnixMs;
use serde::Deserialize;

use crate::datum_confirmation::{REMEDY, describe_unknown_datum};
use crate::epoch::{EpochAssembler, Observation, ReceiverEpoch, compute_distance_m};
use crate::gpsd_selection::{DeviceFix, DeviceSelector};
use crate::nmea::NmeaDecoder;
use crate::time::{DAY_MS, parse_time};
use crate::velocity::to_ground_velocity_mps;

/// Returns what a client sends after connecting, to receive reports. With `device`, gpsd sends no
/// other receiver's sentences, which could not be told from that one's.
pub fn format_watch_request(device: Option<&str>) -> String {
    const OPTIONS: &str = r#""enable":true,"json":true,"nmea":true"#;
    // A name with `#` is of a receiver behind another gpsd, and is not one that gpsd can watch.
    match device.filter(|device| !device.contains('#')) {
        None => format!("?WATCH={{{OPTIONS}}};\n"),
        Some(device) => {
            let name = serde_json::Value::from(device);
            // gpsd omits its list if it lacks the device.
            format!("?WATCH={{{OPTIONS},\"device\":{name}}};?DEVICES;\n")
        }
    }
}

/// gpsd's manual says that time may be wrong until this many consecutive 3D fixes.
const SETTLING_FIX_COUNT: u8 = 3;
/// Sentences name no device, so they count only this many reports after another device's last.
const SHARED_STREAM_REPORT_COUNT: u8 = 30;
/// Until then, any device's GSA of a 2D fix withdraws the heights for this long.
const SHARED_2D_TIMEOUT_MS: u64 = 5000;
/// A sentence of a report's time is that device's if their positions differ only by rounding.
const MAX_ROUNDING_ERROR_M: f64 = 0.5;
/// Spans two epochs of four receivers.
const DEGRADED_OBSERVATION_COUNT: usize = 16;
const MODE_UNKNOWN: u8 = 0;
const MODE_2D: u8 = 2;
const MODE_3D: u8 = 3;
/// GNSS with dead reckoning. Only a binary receiver has it, whose sentences gpsd makes up, and
/// gpsd 3.22 calls that fix "estimated" in them.
const STATUS_SENSOR_FUSION: u8 = 6;
/// Dead reckoning, surveyed or entered by hand, and simulated.
const UNMEASURED_STATUSES: [u8; 3] = [5, 7, 8];
/// gpsd names a receiver's datum and does not convert it. PZ-90 and NAD83, whose code in DTM is
/// NAR, are within about 2 m of WGS 84.
const WGS84_DATUM_NAMES: [&str; 7] = ["WGS84", "WGS 84", "W84", "PE90", "P90", "NAD83", "NAR"];

/// Reads one of gpsd's devices, because the reports of two would mix into one epoch.
#[derive(Debug, Default)]
pub struct GpsdDecoder {
    selector: DeviceSelector,
    receiver: Receiver,
    /// From any declaration of another datum until the receiver is known to be on WGS 84.
    expects_other_datum: bool,
    warning: Option<String>,
}

/// The state of the device that is read.
#[derive(Debug, Default)]
struct Receiver {
    device: String,
    assembler: EpochAssembler,
    consecutive_fix_count: u8,
    last_counted_ms: UnixMs,
    sentences: NmeaDecoder,
    /// The latest epoch whose sentences gave no fix.
    no_fix_time_ms: Option<UnixMs>,
    /// Reports until `sentences` are this device's alone.
    shared_report_count: u8,
    /// Whether a GSA of a 2D fix has come since this device's last report.
    has_new_2d_gsa: bool,
    /// The time of the report that followed the latest such GSA.
    last_2d_time_ms: Option<UnixMs>,
    /// From the latest sky view that has one.
    used_satellite_count: Option<u16>,
    /// Without GSA, gpsd always counts zero.
    has_counted_satellites: bool,
    /// Any device's latest sentences without a fix, or with too few satellites for a height.
    degraded_observations: VecDeque<Observation>,
    /// The time and the position of the latest report that has both.
    last_fix: Option<DeviceFix>,
    /// A sentence has withdrawn `last_fix` after its report. It counts for the next epoch instead.
    has_late_withdrawal: bool,
}

impl GpsdDecoder {
    /// Reads only `device` if it is given, and otherwise a receiver that cannot be another unit's.
    pub fn new(device: Option<String>) -> Self {
        Self {
            selector: DeviceSelector::new(device),
            ..Self::default()
        }
    }

    /// Starts a new connection. What is known of gpsd's devices stays.
    pub fn reset_receiver(&mut self) {
        self.receiver = Receiver::default();
    }

    /// Refuses positions until a datum is declared, as after a reconnection that follows another.
    pub fn await_datum(&mut self) {
        self.expects_other_datum = true;
    }

    /// Returns whether the receiver was last known to use another datum than WGS 84.
    pub fn expects_other_datum(&self) -> bool {
        self.expects_other_datum
    }

    /// Returns the epochs that `line` completes. Other classes and malformed lines are skipped.
    pub fn decode_line(&mut self, line: &[u8]) -> Vec<ReceiverEpoch> {
        let mut epochs = Vec::new();
        if line.starts_with(b"$") {
            for ReceiverEpoch { epoch, .. } in self.receiver.sentences.decode_line(line) {
                self.receiver.no_fix_time_ms = epoch.fix.is_none().then_some(epoch.time_ms);
            }
            // Whichever device sent them, these may be about the one that is read.
            self.expects_other_datum |= self.receiver.sentences.take_new_other_datum();
            if let Some(observation) = self.receiver.sentences.take_degraded_observation() {
                self.receiver.has_late_withdrawal |=
                    observation.is_invalid && is_same_fix(self.receiver.last_fix, &observation);
                let observations = &mut self.receiver.degraded_observations;
                observations.truncate(DEGRADED_OBSERVATION_COUNT - 1);
                observations.push_front(observation);
            }
            self.receiver.has_new_2d_gsa |= self.receiver.sentences.take_2d_gsa();
            if let Some(velocity_mps) = self.receiver.sentences.take_vtg_velocity_mps()
                && self.receiver.shared_report_count == 0
            {
                self.receiver.assembler.push_untimed_velocity(velocity_mps);
            }
            return epochs;
        }
        match serde_json::from_slice(line) {
            Ok(Message::Tpv(report)) => self.handle_report(&report, &mut epochs),
            Ok(Message::Devices { devices }) => {
                if devices.is_empty() {
                    self.warning = Some("gpsd has no receiver; check its list of devices".into());
                }
                let paths = Vec::from_iter(devices.iter().map(|device| device.path.as_str()));
                self.selector.set_listed_devices(&paths);
            }
            Ok(Message::Device { path, activated: 0 }) => {
                self.selector.deselect_device(&path);
                if self.receiver.device == path {
                    self.reset_receiver();
                }
            }
            Ok(Message::Sky { device, used_count }) if device == self.receiver.device => {
                self.receiver.used_satellite_count =
                    used_count.or(self.receiver.used_satellite_count);
                self.receiver.has_counted_satellites |= used_count > Some(0);
            }
            Ok(Message::Device { .. } | Message::Sky { .. }) | Err(_) => {}
        }
        epochs
    }

    /// Returns the current epoch without the report that it still waits for.
    pub fn flush_epoch(&mut self) -> Option<ReceiverEpoch> {
        self.receiver.assembler.flush_epoch()
    }

    /// Returns what the last line showed to be wrong with the setup.
    pub fn take_warning(&mut self) -> Option<String> {
        self.warning.take().or(self.selector.warning.take())
    }

    fn handle_report(&mut self, report: &TpvReport, epochs: &mut Vec<ReceiverEpoch>) {
        let time_ms = parse_time(&report.time).ok();
        let fix = time_ms.zip(report.get_position_deg());
        if !(self.selector).accept_report(&report.device, fix.filter(|_| report.mode == MODE_3D)) {
            if self.receiver.device != report.device {
                self.receiver.sentences = NmeaDecoder::default();
                self.receiver.shared_report_count = SHARED_STREAM_REPORT_COUNT;
            }
            return;
        }
        if self.receiver.device != report.device {
            self.reset_receiver();
            self.receiver.device.clone_from(&report.device);
        }
        let receiver = &mut self.receiver;
        let has_own_sentences = receiver.shared_report_count == 0;
        if let Some(datum) = report.datum.as_deref()
            && !WGS84_DATUM_NAMES.contains(&datum)
        {
            self.expects_other_datum = true;
            self.warning = Some(format!(
                "the receiver's positions are refused: gpsd names their datum {datum:?}; {REMEDY}"
            ));
        } else if has_own_sentences && receiver.sentences.has_other_datum() {
            self.expects_other_datum = true;
            self.warning = Some(format!(
                "the receiver's positions are refused: its sentences have named another datum, \
                 which gpsd does not convert; {REMEDY}"
            ));
        } else if report.datum.is_some()
            || has_own_sentences && receiver.sentences.has_declared_datum()
        {
            self.expects_other_datum = false;
        } else if self.expects_other_datum {
            let hint = match has_own_sentences {
                true => "",
                false => "; if another receiver named it, first set device in [position.gpsd]",
            };
            self.warning = Some(describe_unknown_datum() + hint);
        }
        // gpsd 3.22 reports a u-blox receiver's dead reckoning as a 2D fix.
        let is_extrapolated = report.mode == MODE_2D
            && receiver.has_counted_satellites
            && receiver.used_satellite_count == Some(0);
        let mut is_invalid = self.expects_other_datum || is_extrapolated;
        if let Some((fix_ms, _)) = fix
            && (std::mem::replace(&mut receiver.last_fix, fix))
                .is_some_and(|(last_ms, _)| last_ms != fix_ms)
        {
            is_invalid |= std::mem::take(&mut receiver.has_late_withdrawal)
                && report.status != Some(STATUS_SENSOR_FUSION);
        }
        if time_ms.is_some() && std::mem::take(&mut receiver.has_new_2d_gsa) {
            receiver.last_2d_time_ms = time_ms;
        }
        let is_height_assumed = if !has_own_sentences {
            receiver.shared_report_count -= 1;
            // What the other device sent after its last report must not count as this one's.
            if receiver.shared_report_count == 0 {
                receiver.sentences = NmeaDecoder::default();
            }
            let mut own_observations = (receiver.degraded_observations.iter())
                .filter(|observation| is_same_fix(fix, observation));
            is_invalid |= report.status != Some(STATUS_SENSOR_FUSION)
                && own_observations
                    .clone()
                    .any(|observation| observation.is_invalid);
            own_observations.any(|observation| !observation.is_invalid)
                || matches!(receiver.used_satellite_count, Some(1..=3))
                || (receiver.last_2d_time_ms.zip(time_ms)).is_some_and(|(last_ms, now_ms)| {
                    now_ms.abs_diff(last_ms) <= SHARED_2D_TIMEOUT_MS
                })
        } else {
            let is_withdrawn = receiver.no_fix_time_ms == time_ms
                || time_ms.is_some_and(|time_ms| receiver.sentences.has_invalid_sentence(time_ms));
            is_invalid |= is_withdrawn && report.status != Some(STATUS_SENSOR_FUSION);
            receiver.sentences.is_height_assumed()
        };
        // gpsd may split an epoch into several reports, and the first may not know the mode yet.
        if report.mode != MODE_UNKNOWN
            && let Some(time_ms) = time_ms
            && receiver.update_settling(time_ms, report.mode)
        {
            let mut observation = report.to_observation(time_ms);
            observation.is_invalid |= is_invalid;
            observation.is_2d |= is_height_assumed;
            receiver.assembler.push(observation, epochs);
        }
    }
}

fn is_same_fix(fix: Option<DeviceFix>, observation: &Observation) -> bool {
    (fix.zip(observation.position_deg)).is_some_and(|((time_ms, own_deg), other_deg)| {
        time_ms.rem_euclid(DAY_MS) == observation.time_of_day_ms
            && compute_distance_m(own_deg, other_deg) <= MAX_ROUNDING_ERROR_M
    })
}

impl Receiver {
    /// Returns whether the receiver's time has settled.
    fn update_settling(&mut self, time_ms: UnixMs, mode: u8) -> bool {
        if self.consecutive_fix_count < SETTLING_FIX_COUNT {
            if mode < MODE_2D {
                self.consecutive_fix_count = 0;
            } else if mode == MODE_3D && time_ms != self.last_counted_ms {
                self.consecutive_fix_count += 1;
                self.last_counted_ms = time_ms;
            }
        }
        self.consecutive_fix_count == SETTLING_FIX_COUNT
    }
}

#[derive(Deserialize)]
#[serde(tag = "class")]
enum Message {
    #[serde(rename = "TPV")]
    Tpv(TpvReport),
    /// `activated` is 0 when gpsd closes the device. Otherwise it is a time, and does not parse.
    #[serde(rename = "DEVICE")]
    Device { path: String, activated: u8 },
    #[serde(rename = "SKY")]
    Sky {
        #[serde(default)]
        device: String,
        #[serde(rename = "uSat")]
        used_count: Option<u16>,
    },
    /// Part of the answer to the watch request.
    #[serde(rename = "DEVICES")]
    Devices { devices: Vec<ListedDevice> },
}

#[derive(Deserialize)]
struct ListedDevice {
    #[serde(default)]
    path: String,
}

/// The legacy `alt` field is not read, because its datum is undefined.
#[derive(Deserialize)]
struct TpvReport {
    #[serde(default)]
    device: String,
    mode: u8,
    status: Option<u8>,
    #[serde(default)]
    time: String,
    datum: Option<String>,
    lat: Option<f64>,
    lon: Option<f64>,
    #[serde(rename = "altHAE")]
    altitude_hae_m: Option<f64>,
    #[serde(rename = "altMSL")]
    altitude_msl_m: Option<f64>,
    speed: Option<f64>,
    track: Option<f64>,
    climb: Option<f64>,
}

impl TpvReport {
    fn get_position_deg(&self) -> Option<[f64; 2]> {
        self.lat.zip(self.lon).map(Into::into)
    }

    fn to_observation(&self, time_ms: UnixMs) -> Observation {
        let keep_if_3d = |value: Option<f64>| value.filter(|_| self.mode == MODE_3D);
        let altitude_hae_m = keep_if_3d(self.altitude_hae_m);
        let altitude_msl_m = keep_if_3d(self.altitude_msl_m);
        let ground_velocity_mps =
            (self.speed).and_then(|speed_mps| to_ground_velocity_mps(speed_mps, self.track));
        Observation {
            is_invalid: self.mode < MODE_2D
                || (self.status).is_some_and(|status| UNMEASURED_STATUSES.contains(&status)),
            is_2d: self.mode == MODE_2D,
            position_deg: self.get_position_deg(),
            altitude_msl_m,
            altitude_hae_m,
            ground_velocity_mps,
            climb_mps: keep_if_3d(self.climb),
            may_have_derived_climb: true,
            parts: [
                altitude_hae_m.or(altitude_msl_m).is_some(),
                // Before RMC arrives, gpsd derives a speed without a track from the positions.
                ground_velocity_mps.is_some(),
            ],
            ..Observation::from_time(time_ms)
        }
    }
}
