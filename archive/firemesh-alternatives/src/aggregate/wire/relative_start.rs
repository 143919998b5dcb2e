//! The start of an explicit run, as its difference from an earlier member's in the same bundle.
//! The members of a bundle follow one relay, so they are near each other and share their fix time.

use firemesh_types::{Fix, Report};

use super::run::{
    ExplicitStart, FullReport, MAX_LATITUDE, MAX_LONGITUDE, MAX_TIME_MS, check_coordinate,
};
use firemesh_log::bits::{BitReader, BitWriter};

/// The code orders of age, latitude, longitude, altitude, and velocity north, east and up.
const FIELD_ORDERS: [u32; 7] = [0, 12, 12, 1, 2, 2, 0];
/// The fields from this index on are not differences, because units move independently.
const FIRST_VELOCITY_INDEX: usize = 4;

/// Returns whether `start` has this form: a current fix with the fields of `reference`, and no
/// link but to the slot before.
pub fn has_relative_form(start: &ExplicitStart, reference: &Fix) -> bool {
    let list_presence = |fix: &Fix| list_fields(fix).map(|field| field.is_some());
    let report = &start.report.0;
    report.has_fix
        && (report.fix).is_some_and(|fix| list_presence(&fix) == list_presence(reference))
        && start.previous.is_none_or(|(distance, _)| distance == 1)
}

/// [`has_relative_form`] is true for `start` and `reference`.
pub fn write_relative_start(writer: &mut BitWriter, start: &ExplicitStart, reference: &Fix) {
    writer.write_unsigned(0, start.key_epoch.into());
    writer.write_flag(start.previous.is_some());
    if let Some((_, hash)) = &start.previous {
        writer.write_bytes(hash);
    }
    let fields = start.report.0.fix.iter().flat_map(list_fields);
    for ((field, origin), order) in fields.zip(list_origins(reference)).zip(FIELD_ORDERS) {
        if let Some((value, origin)) = field.zip(origin) {
            writer.write_signed(order, value - origin);
        }
    }
}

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
