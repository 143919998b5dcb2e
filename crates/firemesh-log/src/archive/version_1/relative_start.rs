//! The start of an explicit run, as its difference from an earlier member's in the same bundle.

use firemesh_types::{Fix, Report};

use super::run::{
    ExplicitStart, FullReport, MAX_LATITUDE, MAX_LONGITUDE, MAX_TIME_MS, check_coordinate,
};
use crate::bits::BitReader;

/// The code orders of age, latitude, longitude, altitude, and velocity north, east and up.
const FIELD_ORDERS: [u32; 7] = [0, 12, 12, 1, 2, 2, 0];
/// The fields from this index on are not differences, because units move independently.
const FIRST_VELOCITY_INDEX: usize = 4;

pub fn read_relative_start(reader: &mut BitReader, reference: &Fix) -> Option<ExplicitStart> {
    let key_epoch = reader.read_unsigned(0)?.try_into().ok()?;
    let link_hash = reader.read_optional(BitReader::read_array)?;
    let mut fields = list_origins(reference);
    for (field, order) in fields.iter_mut().zip(FIELD_ORDERS) {
        if let Some(value) = field {
            *value += reader.read_signed(order)?;
        }
    }
    let [age_ms, latitude, longitude, altitude, north, east, up] = fields;
    let narrow = |field: Option<i64>| field.map(i16::try_from).transpose().ok();
    let fix = Fix {
        time_ms: age_ms.filter(|age_ms| (0..MAX_TIME_MS).contains(age_ms))?,
        latitude: check_coordinate(latitude?, MAX_LATITUDE)?,
        longitude: check_coordinate(longitude?, MAX_LONGITUDE)?,
        altitude_hae_m: narrow(altitude)?,
        ground_velocity: narrow(north)?.zip(narrow(east)?).map(Into::into),
        climb: narrow(up)?,
    };
    Some(ExplicitStart {
        key_epoch,
        previous: link_hash.map(|hash| (1, hash)),
        report: FullReport(Report {
            fix: Some(fix),
            has_fix: true,
        }),
    })
}

fn list_fields(fix: &Fix) -> [Option<i64>; 7] {
    [
        Some(fix.time_ms),
        Some(fix.latitude.into()),
        Some(fix.longitude.into()),
        fix.altitude_hae_m.map(i64::from),
        fix.ground_velocity.map(|[north, _]| north.into()),
        fix.ground_velocity.map(|[_, east]| east.into()),
        fix.climb.map(i64::from),
    ]
}

/// Returns the value that each field of a later member is relative to.
fn list_origins(reference: &Fix) -> [Option<i64>; 7] {
    let mut origins = list_fields(reference);
    for origin in origins[FIRST_VELOCITY_INDEX..].iter_mut().flatten() {
        *origin = 0;
    }
    origins
}
