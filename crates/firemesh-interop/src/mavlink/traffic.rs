//! Other drones as ADSB_VEHICLE reports.

use firemesh_types::{Fix, UnitProfile};
use mavlink::dialects::common::{
    ADSB_VEHICLE_DATA, AdsbAltitudeType, AdsbEmitterType, AdsbFlags, MavMessage, MavSeverity,
    STATUSTEXT_DATA,
};

use crate::velocity::to_course_and_speed;

/// A unit's address is this plus its roster index. ArduPilot refuses addresses over 24 bits.
const ICAO_ADDRESS_BASE: u32 = 0xF0_0000;
const CALLSIGN_LENGTH: usize = 8;
const COMPASS_POINTS: [&str; 8] = ["N", "NE", "E", "SE", "S", "SW", "W", "NW"];

/// Describes `fix` to an autopilot at `own_fix`, whose sea-level height is its ellipsoid height
/// minus `geoid_separation_m`.
///
/// ArduPilot takes the "unknown" values literally, and PX4 ignores a report unless its altitude,
/// heading and velocity are all flagged valid. So an unknown altitude is sent as that of `own_fix`,
/// which the autopilot must avoid. An unknown velocity is zero and not flagged valid.
pub fn make_adsb_vehicle(
    profile: &UnitProfile,
    fix: &Fix,
    own_fix: &Fix,
    geoid_separation_m: f64,
    age_ms: u64,
) -> MavMessage {
    let position = fix.to_gnss_fix();
    let altitude_hae_m = fix.altitude_hae_m.or(own_fix.altitude_hae_m);
    let mut flags = AdsbFlags::ADSB_FLAGS_VALID_COORDS | AdsbFlags::ADSB_FLAGS_VALID_CALLSIGN;
    flags.set(
        AdsbFlags::ADSB_FLAGS_VALID_HEADING | AdsbFlags::ADSB_FLAGS_VALID_VELOCITY,
        fix.ground_velocity.is_some(),
    );
    flags.set(
        AdsbFlags::ADSB_FLAGS_VALID_ALTITUDE,
        altitude_hae_m.is_some(),
    );
    flags.set(
        AdsbFlags::ADSB_FLAGS_VERTICAL_VELOCITY_VALID,
        fix.climb.is_some(),
    );
    let (heading, speed_mps) =
        to_course_and_speed(position.ground_velocity_mps.unwrap_or_default());
    let altitude_mm = altitude_hae_m.map_or(i32::MAX, |hae_m| {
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
        callsign: shorten_callsign(&profile.callsign).as_str().into(),
        emitter_type: AdsbEmitterType::ADSB_EMITTER_TYPE_UAV,
        tslc: u8::try_from(age_ms.div_ceil(1000)).unwrap_or(u8::MAX),
        flags,
        squawk: 0,
    })
}

/// Returns a text such as "Drone ALPHA untrusted, 300m NE", which autopilots pass to the pilot.
pub fn make_traffic_warning(
    profile: &UnitProfile,
    fix: &Fix,
    own_fix: &Fix,
    cause: &str,
) -> MavMessage {
    let (bearing_centidegrees, distance_m) = to_course_and_speed(own_fix.compute_offset_m(fix));
    let direction = COMPASS_POINTS[(usize::from(bearing_centidegrees) + 2250) / 4500 % 8];
    let callsign = shorten_callsign(&profile.callsign);
    make_pilot_warning(&format!(
        "Drone {callsign} {cause}, {distance_m:.0}m {direction}"
    ))
}

/// Returns a STATUSTEXT with the first 50 bytes of `text`.
pub fn make_pilot_warning(text: &str) -> MavMessage {
    MavMessage::STATUSTEXT(STATUSTEXT_DATA {
        severity: MavSeverity::MAV_SEVERITY_WARNING,
        text: text.into(),
        ..STATUSTEXT_DATA::default()
    })
}

/// Keeps the last letters and digits, because callsigns of one fleet differ at the end.
fn shorten_callsign(callsign: &str) -> String {
    let mut characters = callsign.to_ascii_uppercase();
    characters.retain(|character| character.is_ascii_alphanumeric());
    characters.split_off(characters.len().saturating_sub(CALLSIGN_LENGTH))
}
