//! Other drones as ADSB_VEHICLE reports.

use firemesh_types::{Fix, UnitProfile};
use mavlink::dialects::common::{
    ADSB_VEHICLE_DATA, AdsbAltitudeType, AdsbEmitterType, AdsbFlags, MavMessage,
};

use crate::velocity::to_course_and_speed;

/// A unit's address is this plus its roster index. ArduPilot refuses addresses over 24 bits.
const ICAO_ADDRESS_BASE: u32 = 0xF0_0000;
const CALLSIGN_LENGTH: usize = 8;

/// Describes `fix` to an autopilot at `own_fix`, whose sea-level height is its ellipsoid height
/// minus `geoid_separation_m`.
///
/// ArduPilot reads fields whose flag is clear, and takes the "unknown" values literally. So an
/// unknown velocity is sent as zero, and an unknown altitude as that of `own_fix`.
pub fn make_adsb_vehicle(
    profile: &UnitProfile,
    fix: &Fix,
    own_fix: &Fix,
    geoid_separation_m: f64,
    age_ms: u64,
) -> MavMessage {
    let position = fix.to_gnss_fix();
    let mut flags = AdsbFlags::ADSB_FLAGS_VALID_COORDS | AdsbFlags::ADSB_FLAGS_VALID_CALLSIGN;
    flags.set(
        AdsbFlags::ADSB_FLAGS_VALID_ALTITUDE,
        fix.altitude_hae_m.is_some(),
    );
    // PX4 ignores a report without a heading, so a hovering drone has heading zero.
    flags.set(
        AdsbFlags::ADSB_FLAGS_VALID_HEADING | AdsbFlags::ADSB_FLAGS_VALID_VELOCITY,
        fix.ground_velocity.is_some(),
    );
    flags.set(
        AdsbFlags::ADSB_FLAGS_VERTICAL_VELOCITY_VALID,
        fix.climb.is_some(),
    );
    let (heading, speed_mps) =
        to_course_and_speed(position.ground_velocity_mps.unwrap_or_default());
    let altitude_mm = (fix.altitude_hae_m.or(own_fix.altitude_hae_m)).map_or(i32::MAX, |hae_m| {
        ((f64::from(hae_m) - geoid_separation_m) * 1000.0).round() as i32
    });
    MavMessage::ADSB_VEHICLE(ADSB_VEHICLE_DATA {
        ICAO_address: ICAO_ADDRESS_BASE + u32::from(profile.unit.0),
        lat: (position.latitude_deg * 1e7).round() as i32,
        lon: (position.longitude_deg * 1e7).round() as i32,
        altitude: altitude_mm,
        altitude_type: AdsbAltitudeType::ADSB_ALTITUDE_TYPE_GEOMETRIC,
        heading,
        hor_velocity: (speed_mps * 100.0).round() as u16,
        ver_velocity: (position.climb_mps.unwrap_or(0.0) * 100.0).round() as i16,
        callsign: encode_callsign(&profile.callsign).into(),
        emitter_type: AdsbEmitterType::ADSB_EMITTER_TYPE_UAV,
        tslc: u8::try_from(age_ms.div_ceil(1000)).unwrap_or(u8::MAX),
        flags,
        squawk: 0,
    })
}

/// Keeps the last letters and digits, because callsigns of one fleet differ at the end.
fn encode_callsign(callsign: &str) -> [u8; CALLSIGN_LENGTH + 1] {
    let mut characters = callsign.to_ascii_uppercase().into_bytes();
    characters.retain(u8::is_ascii_alphanumeric);
    let suffix = &characters[characters.len().saturating_sub(CALLSIGN_LENGTH)..];
    let mut field = [0; CALLSIGN_LENGTH + 1];
    field[..suffix.len()].copy_from_slice(suffix);
    field
}
