//! An autopilot's position: GLOBAL_POSITION_INT, gated by GPS_RAW_INT.
//!
//! It is dated by the receiver's time in GPS_RAW_INT. SYSTEM_TIME is the autopilot's own clock, which
//! PX4 lets drift by 5 s, so it serves only where GPS_RAW_INT carries an uptime, as on ArduPilot.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_types::{Monotonic, UnixMs};
use mavlink::dialects::common::{
    COMMAND_LONG_DATA, GLOBAL_POSITION_INT_DATA, GPS_RAW_INT_DATA, GpsFixType, MavAutopilot,
    MavCmd, MavMessage, SYSTEM_TIME_DATA,
};
use mavlink::{MavHeader, MessageData};

use crate::epoch::{EpochAssembler, Observation, ReceiverEpoch};

const AUTOPILOT_COMPONENT_ID: u8 = 1;
/// GLOBAL_POSITION_INT has no validity flag, and the estimator keeps sending it without GNSS.
const GNSS_STATUS_TIMEOUT: Duration = Duration::from_millis(2500);
/// The least delayed of this many GPS_RAW_INT messages dates the positions.
const RECEIVER_SAMPLE_COUNT: usize = 10;
/// The years 1980 to 2200. A smaller timestamp is an uptime.
const UNIX_TIME_RANGE_MS: std::ops::Range<u64> = 315_532_800_000..7_258_118_400_000;

#[derive(Debug)]
pub struct MavlinkDecoder {
    system_id: u8,
    /// Known from its heartbeat.
    autopilot: Option<MavAutopilot>,
    assembler: EpochAssembler,
    gnss_status: Option<GnssStatus>,
    /// Unix time of the autopilot's boot, according to SYSTEM_TIME.
    boot_time_ms: Option<UnixMs>,
    /// The same according to the receiver, oldest first. A delay can only make a sample too early.
    receiver_boot_times_ms: VecDeque<UnixMs>,
    last_uptime_ms: u32,
}

#[derive(Clone, Copy, Debug)]
struct GnssStatus {
    received_at: Monotonic,
    dimension_count: u8,
    /// `None` once it has been sampled.
    time_ms: Option<UnixMs>,
    geoid_separation_m: Option<f64>,
}

impl MavlinkDecoder {
    /// Reads only the autopilot of `system_id`, because a link may carry other vehicles too.
    pub fn new(system_id: u8) -> Self {
        Self {
            system_id,
            autopilot: None,
            assembler: EpochAssembler::default(),
            gnss_status: None,
            boot_time_ms: None,
            receiver_boot_times_ms: VecDeque::new(),
            last_uptime_ms: 0,
        }
    }

    /// Returns the epochs that `message` completes.
    pub fn decode_message(
        &mut self,
        now: Monotonic,
        header: MavHeader,
        message: &MavMessage,
    ) -> Vec<ReceiverEpoch> {
        let mut epochs = Vec::new();
        if (header.system_id, header.component_id)
            != (self.system_id.into(), AUTOPILOT_COMPONENT_ID)
        {
            return epochs;
        }
        self.gnss_status
            .take_if(|status| now - status.received_at > GNSS_STATUS_TIMEOUT);
        match message {
            MavMessage::HEARTBEAT(heartbeat) => self.autopilot = Some(heartbeat.autopilot),
            MavMessage::GPS_RAW_INT(raw) => {
                self.gnss_status = Some(convert_gps_raw(now, raw, self.autopilot));
            }
            MavMessage::SYSTEM_TIME(time) => self.handle_system_time(time),
            MavMessage::GLOBAL_POSITION_INT(position) => {
                let interval_ms = position.time_boot_ms.saturating_sub(self.last_uptime_ms);
                self.observe_uptime(position.time_boot_ms);
                self.sample_receiver_time(now, interval_ms);
                if let Some(observation) = self.convert_position(position) {
                    self.assembler.push(observation, &mut epochs);
                }
            }
            _ => {}
        }
        epochs
    }

    fn handle_system_time(&mut self, time: &SYSTEM_TIME_DATA) {
        self.observe_uptime(time.time_boot_ms);
        // Without a fix, the autopilot's clock may come from a ground station or a battery.
        if self.get_dimension_count() > 0
            && let Some(time_ms) = to_unix_ms(time.time_unix_usec)
        {
            self.boot_time_ms = Some(time_ms - i64::from(time.time_boot_ms));
        }
    }

    fn observe_uptime(&mut self, uptime_ms: u32) {
        // The two messages are stamped by different tasks, so a small step back is not a reboot.
        if uptime_ms.saturating_add(1000) < self.last_uptime_ms {
            self.boot_time_ms = None;
            self.receiver_boot_times_ms.clear();
        }
        self.last_uptime_ms = uptime_ms;
    }

    /// Pairs a new receiver time with the uptime that has just arrived, `interval_ms` after the last.
    fn sample_receiver_time(&mut self, now: Monotonic, interval_ms: u32) {
        let Some(status) = (self.gnss_status.as_mut()).filter(|status| status.dimension_count > 0)
        else {
            return;
        };
        if let Some(time_ms) = status.time_ms.take() {
            // A longer wait was this process's, and says nothing about the autopilot.
            let elapsed_ms =
                ((now - status.received_at).as_millis() as i64).min(interval_ms.into());
            if self.receiver_boot_times_ms.len() == RECEIVER_SAMPLE_COUNT {
                self.receiver_boot_times_ms.pop_front();
            }
            (self.receiver_boot_times_ms)
                .push_back(time_ms + elapsed_ms - i64::from(self.last_uptime_ms));
        }
    }

    fn get_dimension_count(&self) -> u8 {
        self.gnss_status.map_or(0, |status| status.dimension_count)
    }

    fn convert_position(&self, position: &GLOBAL_POSITION_INT_DATA) -> Option<Observation> {
        let receiver_boot_time_ms = self.receiver_boot_times_ms.iter().max().copied();
        let time_ms =
            receiver_boot_time_ms.or(self.boot_time_ms)? + i64::from(position.time_boot_ms);
        let is_3d = self.get_dimension_count() == 3;
        let altitude_msl_m = is_3d.then(|| f64::from(position.alt) / 1000.0);
        let separation_m = self
            .gnss_status
            .and_then(|status| status.geoid_separation_m);
        let to_mps = |cm_per_s: i16| f64::from(cm_per_s) / 100.0;
        Some(Observation {
            is_invalid: self.get_dimension_count() == 0,
            position_deg: Some([position.lat, position.lon].map(|steps| f64::from(steps) / 1e7)),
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

/// Returns the commands that make the autopilot of `system_id` send what the decoder needs.
pub fn make_stream_requests(system_id: u8) -> [MavMessage; 3] {
    [
        (GLOBAL_POSITION_INT_DATA::ID, 200_000.0),
        (GPS_RAW_INT_DATA::ID, 500_000.0),
        (SYSTEM_TIME_DATA::ID, 1_000_000.0),
    ]
    .map(|(message_id, interval_micros)| {
        MavMessage::COMMAND_LONG(COMMAND_LONG_DATA {
            command: MavCmd::MAV_CMD_SET_MESSAGE_INTERVAL,
            param1: message_id as f32,
            param2: interval_micros,
            target_system: system_id,
            target_component: AUTOPILOT_COMPONENT_ID,
            ..COMMAND_LONG_DATA::default()
        })
    })
}

fn convert_gps_raw(
    now: Monotonic,
    raw: &GPS_RAW_INT_DATA,
    autopilot: Option<MavAutopilot>,
) -> GnssStatus {
    GnssStatus {
        received_at: now,
        dimension_count: match raw.fix_type {
            GpsFixType::GPS_FIX_TYPE_NO_GPS
            | GpsFixType::GPS_FIX_TYPE_NO_FIX
            | GpsFixType::GPS_FIX_TYPE_STATIC => 0,
            // PX4 uses this value for "extrapolated".
            GpsFixType::GPS_FIX_TYPE_PPP if autopilot == Some(MavAutopilot::MAV_AUTOPILOT_PX4) => 0,
            GpsFixType::GPS_FIX_TYPE_2D_FIX => 2,
            _ => 3,
        },
        time_ms: to_unix_ms(raw.time_usec),
        // An absent extension field reads as zero.
        geoid_separation_m: (raw.alt_ellipsoid != 0)
            .then(|| (f64::from(raw.alt_ellipsoid) - f64::from(raw.alt)) / 1000.0),
    }
}

fn to_unix_ms(time_micros: u64) -> Option<UnixMs> {
    let time_ms = time_micros / 1000;
    UNIX_TIME_RANGE_MS
        .contains(&time_ms)
        .then_some(time_ms as UnixMs)
}
