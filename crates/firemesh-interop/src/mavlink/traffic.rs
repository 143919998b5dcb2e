//! ADSB_VEHICLE reports: other aircraft for an autopilot, and those of its own receiver.

use std::time::Duration;

use firemesh_types::{Fix, UnitId, UnitKind, UnitProfile};
use mavlink::dialects::common::{
    ADSB_VEHICLE_DATA, AdsbAltitudeType, AdsbEmitterType, AdsbFlags, MavMessage, MavSeverity,
    STATUSTEXT_DATA,
};

use crate::adsb::{
    AdsbAddress, AdsbHeight, AdsbReport, AdsbTrack, PRESSURE_HEIGHT_ERROR_M, clean_callsign,
};
use crate::velocity::{to_course_and_speed, to_ground_velocity_mps};

/// A unit's address is this plus its roster index. ArduPilot refuses addresses over 24 bits.
const ICAO_ADDRESS_BASE: u32 = 0xF0_0000;
/// Unit ids from this one on stand for ADS-B aircraft, and are above those of any roster.
const FIRST_ADSB_UNIT: u16 = 0x8000;
/// MAVLink's GNSS height is above sea level, and no geoid is much farther from the ellipsoid.
const MAX_GEOID_SEPARATION_M: f64 = 100.0;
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
        // PX4 keeps a wider radius around every other type.
        emitter_type: match profile.kind {
            UnitKind::Aircraft => AdsbEmitterType::ADSB_EMITTER_TYPE_LIGHT,
            _ => AdsbEmitterType::ADSB_EMITTER_TYPE_UAV,
        },
        tslc: u8::try_from(age_ms.div_ceil(1000)).unwrap_or(u8::MAX),
        flags,
        squawk: 0,
    })
}

/// Gives `track` an address in the node's range, so that it overwrites none of the autopilot's own
/// tracks, and is recognized when the autopilot sends it back.
pub fn make_adsb_profile(track: &AdsbTrack) -> UnitProfile {
    UnitProfile {
        unit: UnitId(FIRST_ADSB_UNIT | track.address.0 as u16),
        callsign: track.format_name(),
        kind: UnitKind::Aircraft,
    }
}

/// Returns `None` for a report that a node has made. ArduPilot streams those with its own.
pub fn decode_adsb_vehicle(message: &MavMessage) -> Option<AdsbReport> {
    let MavMessage::ADSB_VEHICLE(data) = message else {
        return None;
    };
    let has = |flags| data.flags.contains(flags);
    let is_real = data.ICAO_address & !u32::from(u16::MAX) != ICAO_ADDRESS_BASE
        && !has(AdsbFlags::ADSB_FLAGS_SIMULATED);
    let has_height = has(AdsbFlags::ADSB_FLAGS_VALID_ALTITUDE) && data.altitude != i32::MAX;
    let has_velocity = has(AdsbFlags::ADSB_FLAGS_VALID_VELOCITY) && data.hor_velocity != u16::MAX;
    let has_heading = has(AdsbFlags::ADSB_FLAGS_VALID_HEADING) && data.heading != u16::MAX;
    let has_climb =
        has(AdsbFlags::ADSB_FLAGS_VERTICAL_VELOCITY_VALID) && data.ver_velocity != i16::MAX;
    let course_deg = has_heading.then_some(f64::from(data.heading) / 100.0);
    is_real.then(|| AdsbReport {
        address: AdsbAddress(data.ICAO_address),
        callsign: (data.callsign.to_str().ok().and_then(clean_callsign))
            .filter(|_| has(AdsbFlags::ADSB_FLAGS_VALID_CALLSIGN)),
        position_deg: has(AdsbFlags::ADSB_FLAGS_VALID_COORDS)
            .then(|| [data.lat, data.lon].map(|steps| f64::from(steps) / 1e7)),
        height: has_height.then(|| AdsbHeight {
            metres: f64::from(data.altitude) / 1000.0,
            error_m: match data.altitude_type {
                AdsbAltitudeType::ADSB_ALTITUDE_TYPE_GEOMETRIC => MAX_GEOID_SEPARATION_M,
                _ => PRESSURE_HEIGHT_ERROR_M,
            },
        }),
        ground_velocity_mps: to_ground_velocity_mps(
            f64::from(data.hor_velocity) / 100.0,
            course_deg,
        )
        .filter(|_| has_velocity),
        climb_mps: has_climb.then_some(f64::from(data.ver_velocity) / 100.0),
        is_on_ground: None,
        age: Duration::from_secs(data.tslc.into()),
        is_from_autopilot: true,
        may_be_repeated: true,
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
    let direction = get_compass_point(f64::from(bearing_centidegrees) / 100.0);
    let callsign = shorten_callsign(&profile.callsign);
    let kind = match profile.kind {
        UnitKind::Aircraft => "Aircraft",
        _ => "Drone",
    };
    make_pilot_warning(&format!(
        "{kind} {callsign} {cause}, {distance_m:.0}m {direction}"
    ))
}

/// `bearing_deg` is from 0 to 360.
pub fn get_compass_point(bearing_deg: f64) -> &'static str {
    COMPASS_POINTS[(bearing_deg / 45.0).round() as usize % 8]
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
