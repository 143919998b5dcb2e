//! The BaseStation (SBS) lines that readsb and every dump1090 serve on port 30003.

use super::{AdsbAddress, AdsbHeight, AdsbReport, PRESSURE_HEIGHT_ERROR_M, clean_callsign};
use crate::velocity::{MPS_PER_KNOT, to_ground_velocity_mps};

const METRES_PER_FOOT: f64 = 0.3048;
const FIELD_COUNT: usize = 22;

/// Returns `None` for anything but a whole `MSG` line. Its times are not read, because they are
/// in the receiver's time zone.
pub fn parse_basestation_line(line: &[u8]) -> Option<AdsbReport> {
    let fields = Vec::from_iter(str::from_utf8(line).ok()?.split(',').map(str::trim));
    if fields.len() < FIELD_COUNT || fields[0] != "MSG" {
        return None;
    }
    // With `--gnss`, a height or a rate from GNSS ends in `H`.
    let parse_number = |index: usize| {
        let value: f64 = fields[index].trim_end_matches('H').parse().ok()?;
        value.is_finite().then_some(value)
    };
    Some(AdsbReport {
        address: AdsbAddress::parse(fields[4])?,
        callsign: clean_callsign(fields[10]),
        height: parse_number(11).map(|feet| AdsbHeight {
            metres: feet * METRES_PER_FOOT,
            error_m: if fields[11].ends_with('H') {
                0.0
            } else {
                PRESSURE_HEIGHT_ERROR_M
            },
        }),
        ground_velocity_mps: parse_number(12)
            .and_then(|knots| to_ground_velocity_mps(knots * MPS_PER_KNOT, parse_number(13))),
        position_deg: parse_number(14).zip(parse_number(15)).map(Into::into),
        climb_mps: parse_number(16).map(|feet_per_minute| feet_per_minute * METRES_PER_FOOT / 60.0),
        is_on_ground: parse_number(21).map(|flag| flag != 0.0),
        ..AdsbReport::default()
    })
}
