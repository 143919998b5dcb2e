//! A feature's attributes, under the names of the interagency perimeter service (WFIGS).

use firemesh_types::UnixMs;
use geo::LineString;
use jiff::Timestamp;
use jiff::fmt::rfc2822;

use super::{Feature, PerimeterFile};
use crate::time::parse_time;

const NAME_KEYS: [&str; 4] = [
    "poly_IncidentName",
    "attr_IncidentName",
    "IncidentName",
    "name",
];
/// `poly_DateCurrent` is not listed: it is the time of the last edit, which can be months later.
const MAPPED_TIME_KEYS: [&str; 2] = ["poly_PolygonDateTime", "PolygonDateTime"];

impl PerimeterFile {
    /// `attributes` are pairs of a key and a value.
    pub(super) fn push_feature(&mut self, attributes: &[(&str, String)], rings: Vec<LineString>) {
        let find_value = |keys: &[&str]| {
            keys.iter().find_map(|expected_key| {
                let mut values = (attributes.iter())
                    .filter(|(key, _)| key.eq_ignore_ascii_case(expected_key))
                    .map(|(_, value)| value.trim());
                values.find(|value| !value.is_empty())
            })
        };
        let mapped_time = find_value(&MAPPED_TIME_KEYS);
        let mapped_time_ms = mapped_time.and_then(parse_mapped_time);
        if let (Some(time), None) = (mapped_time, mapped_time_ms) {
            self.unreadable_time = Some(format!("{time:?}"));
        }
        self.features.push(Feature {
            name: find_value(&NAME_KEYS).map(str::to_owned),
            mapped_time_ms,
            rings,
        });
    }
}

/// Reads Unix milliseconds, RFC 3339, RFC 2822 and GDAL's `2022/07/01 10:00:00+00`.
fn parse_mapped_time(text: &str) -> Option<UnixMs> {
    // A shorter integer is more likely a date such as 20220701, or seconds.
    let unix_time_ms = text.parse().ok().filter(|_| text.len() >= 12);
    unix_time_ms
        .or_else(|| parse_time(&text.replace('/', "-")).ok())
        .or_else(|| {
            let time = rfc2822::DateTimeParser::new().parse_timestamp(text);
            time.ok().map(Timestamp::as_millisecond)
        })
}
