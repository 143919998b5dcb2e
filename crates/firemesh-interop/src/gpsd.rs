//! gpsd's JSON protocol: time-position-velocity (TPV) reports.

use firemesh_types::UnixMs;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::epoch::{EpochAssembler, Observation, ReceiverEpoch};
use crate::time::parse_time;
use crate::velocity::to_ground_velocity_mps;

/// What a client sends after connecting, to receive reports.
pub const WATCH_REQUEST: &[u8] = b"?WATCH={\"enable\":true,\"json\":true};\n";

/// gpsd's manual says that time may be wrong until this many consecutive 3D fixes.
const SETTLING_FIX_COUNT: u8 = 3;
const MODE_2D: u8 = 2;
const MODE_3D: u8 = 3;
/// Dead reckoning, surveyed or entered by hand, and simulated.
const UNMEASURED_STATUSES: [u8; 3] = [5, 7, 8];

/// Reads one of gpsd's devices, because the reports of two would mix into one epoch.
#[derive(Debug, Default)]
pub struct GpsdDecoder {
    configured_device: Option<String>,
    /// The first device with a 3D fix, until gpsd closes it.
    selected_device: Option<String>,
    warning: Option<String>,
    assembler: EpochAssembler,
    consecutive_fix_count: u8,
    last_counted_ms: UnixMs,
}

impl GpsdDecoder {
    /// Reads only `device` if it is given, and otherwise the first device that has a 3D fix.
    pub fn new(device: Option<String>) -> Self {
        Self {
            configured_device: device,
            ..Self::default()
        }
    }

    /// Returns the epochs that `line` completes. Other classes and malformed lines are skipped.
    pub fn decode_line(&mut self, line: &[u8]) -> Vec<ReceiverEpoch> {
        let mut epochs = Vec::new();
        match serde_json::from_slice(line) {
            Ok(Message::Tpv(report)) => {
                if self.select_device(&report)
                    && let Ok(time_ms) = parse_time(&report.time)
                    && self.update_settling(time_ms, report.mode)
                {
                    self.assembler
                        .push(report.to_observation(time_ms), &mut epochs);
                }
            }
            Ok(Message::Device { path, activated: 0 })
                if self.selected_device.as_ref() == Some(&path) =>
            {
                *self = Self::new(self.configured_device.take());
            }
            Ok(Message::Devices { devices }) if devices.is_empty() => {
                self.warning = Some("gpsd has no receiver; check its list of devices".into());
            }
            _ => {}
        }
        epochs
    }

    /// Returns what the last line showed to be wrong with the setup.
    pub fn take_warning(&mut self) -> Option<String> {
        self.warning.take()
    }

    fn describe_ignored_fix(&self, ignored: &str) -> Option<String> {
        match (&self.configured_device, &self.selected_device) {
            (Some(configured), None) => Some(format!(
                "gpsd has a fix from {ignored:?}, and none from device = {configured:?}"
            )),
            (None, Some(selected)) => Some(format!(
                "gpsd serves several receivers: {selected:?} is read and {ignored:?} is ignored; \
                 set device in [position.gpsd]"
            )),
            _ => None,
        }
    }

    /// Returns whether `report` is from the device that is read.
    fn select_device(&mut self, report: &TpvReport) -> bool {
        let expected_device = (self.selected_device.as_ref()).or(self.configured_device.as_ref());
        if expected_device.is_some_and(|device| *device != report.device) {
            if report.mode >= MODE_2D {
                self.warning = self.describe_ignored_fix(&report.device);
            }
            return false;
        }
        if report.mode == MODE_3D && self.selected_device.is_none() {
            self.selected_device = Some(report.device.clone());
        }
        self.selected_device.is_some()
    }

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
    /// Part of the answer to the watch request.
    #[serde(rename = "DEVICES")]
    Devices { devices: Vec<IgnoredAny> },
}

/// The legacy `alt` field is not read, because its datum is undefined.
#[derive(Deserialize)]
struct TpvReport {
    #[serde(default)]
    device: String,
    mode: u8,
    status: Option<u8>,
    time: String,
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
    fn to_observation(&self, time_ms: UnixMs) -> Observation {
        let keep_if_3d = |value: Option<f64>| value.filter(|_| self.mode == MODE_3D);
        let altitude_hae_m = keep_if_3d(self.altitude_hae_m);
        let altitude_msl_m = keep_if_3d(self.altitude_msl_m);
        Observation {
            is_invalid: self.mode < MODE_2D
                || (self.status).is_some_and(|status| UNMEASURED_STATUSES.contains(&status)),
            position_deg: self.lat.zip(self.lon).map(Into::into),
            altitude_msl_m,
            altitude_hae_m,
            ground_velocity_mps: (self.speed)
                .and_then(|speed_mps| to_ground_velocity_mps(speed_mps, self.track)),
            climb_mps: keep_if_3d(self.climb),
            parts: [
                altitude_hae_m.or(altitude_msl_m).is_some(),
                self.speed.is_some(),
            ],
            ..Observation::from_time(time_ms)
        }
    }
}
