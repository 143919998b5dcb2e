//! gpsd's JSON protocol: time-position-velocity (TPV) reports.

use firemesh_types::UnixMs;
use serde::Deserialize;

use crate::epoch::{EpochAssembler, Observation, ReceiverEpoch};
use crate::time::parse_time;
use crate::velocity::to_ground_velocity_mps;

/// What a client sends after connecting, to receive reports.
pub const WATCH_REQUEST: &[u8] = b"?WATCH={\"enable\":true,\"json\":true};\n";

/// gpsd's manual says that time may be wrong until this many consecutive 3D fixes.
const SETTLING_FIX_COUNT: u8 = 3;
const MODE_2D: u8 = 2;
const MODE_3D: u8 = 3;
const STATUS_DEAD_RECKONING: u8 = 5;
const STATUS_SIMULATED: u8 = 8;

#[derive(Debug, Default)]
pub struct GpsdDecoder {
    assembler: EpochAssembler,
    consecutive_fix_count: u8,
    last_counted_ms: UnixMs,
}

impl GpsdDecoder {
    /// Returns the epochs that `line` completes. Other classes and malformed lines are skipped.
    pub fn decode_line(&mut self, line: &[u8]) -> Vec<ReceiverEpoch> {
        let mut epochs = Vec::new();
        if let Ok(Message::Tpv(report)) = serde_json::from_slice(line)
            && let Ok(time_ms) = parse_time(&report.time)
            && self.update_settling(time_ms, report.mode)
        {
            self.assembler
                .push(report.to_observation(time_ms), &mut epochs);
        }
        epochs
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
}

/// The legacy `alt` field is not read, because its datum is undefined.
#[derive(Deserialize)]
struct TpvReport {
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
                || matches!(self.status, Some(STATUS_DEAD_RECKONING | STATUS_SIMULATED)),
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
