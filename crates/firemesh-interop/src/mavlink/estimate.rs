//! Where an autopilot believes that it is, with or without GNSS. It is never signed.

use firemesh_types::GnssFix;
use mavlink::MavHeader;

use super::{MavMessage, is_from_autopilot};

#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    /// It has no ellipsoid height.
    pub position: GnssFix,
    pub altitude_msl_m: f64,
    pub uptime_ms: u32,
}

/// Returns the estimate in a GLOBAL_POSITION_INT from the autopilot of `system_id`.
pub fn decode_estimate(header: MavHeader, system_id: u8, message: &MavMessage) -> Option<Estimate> {
    let MavMessage::GLOBAL_POSITION_INT(data) = message else {
        return None;
    };
    let to_mps = |cm_per_s: i16| f64::from(cm_per_s) / 100.0;
    // An estimator that has no position yet sends zeros.
    (is_from_autopilot(header, system_id) && (data.lat, data.lon) != (0, 0)).then(|| Estimate {
        position: GnssFix {
            latitude_deg: f64::from(data.lat) / 1e7,
            longitude_deg: f64::from(data.lon) / 1e7,
            altitude_hae_m: None,
            ground_velocity_mps: Some([data.vx, data.vy].map(to_mps)),
            climb_mps: Some(-to_mps(data.vz)),
        },
        altitude_msl_m: f64::from(data.alt) / 1000.0,
        uptime_ms: data.time_boot_ms,
    })
}
