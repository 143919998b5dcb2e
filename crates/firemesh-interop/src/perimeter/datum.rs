//! The `crs` member of GeoJSON from before RFC 7946, which GDAL and ArcGIS still write.

use geojson::{JsonObject, JsonValue};

use super::ImportError;

/// Longitude and latitude in WGS84, or in a datum that is within about 2 m of it.
const EQUIVALENT_SYSTEMS: [(&str, &str); 15] = [
    ("OGC", "CRS84"),
    ("OGC", "CRS84H"),
    ("CRS", "84"),
    ("EPSG", "4326"), // WGS84
    ("EPSG", "4979"), // WGS84 with heights
    ("OGC", "CRS83"), // NAD83
    ("EPSG", "4269"), // NAD83, which the interagency perimeter service uses
    ("EPSG", "4152"), // NAD83(HARN)
    ("EPSG", "6318"), // NAD83(2011)
    ("EPSG", "4617"), // NAD83(CSRS)
    ("EPSG", "4258"), // ETRS89
    ("EPSG", "4283"), // GDA94
    ("EPSG", "7844"), // GDA2020
    ("EPSG", "4167"), // NZGD2000
    ("EPSG", "4674"), // SIRGAS 2000
];

/// Refuses an object whose foreign `members` declare another coordinate reference system.
///
/// A conversion needs shift grids that depend on the region, so it is left to GIS tools.
pub(super) fn check_datum(members: Option<&JsonObject>) -> Result<(), ImportError> {
    let Some(crs) = members.and_then(|members| members.get("crs")) else {
        return Ok(());
    };
    let properties = &crs["properties"];
    let name = match (crs, &properties["name"], &properties["code"]) {
        (JsonValue::Null, ..) => return Ok(()),
        (JsonValue::String(name), ..) | (_, JsonValue::String(name), _) => name.clone(),
        (.., JsonValue::Number(code)) if crs["type"] == "EPSG" => format!("EPSG:{code}"),
        _ => crs.to_string(),
    };
    // For example `EPSG:4326`, `urn:ogc:def:crs:EPSG::4326` or a URL that ends in `/EPSG/0/4326`.
    let uppercase_name = name.trim().to_ascii_uppercase();
    let parts = Vec::from_iter(uppercase_name.split([':', '/']));
    let is_equivalent = EQUIVALENT_SYSTEMS
        .iter()
        .any(|(authority, code)| parts.contains(authority) && parts.last() == Some(code));
    match is_equivalent {
        true => Ok(()),
        false => Err(ImportError::OtherDatum(name.chars().take(120).collect())),
    }
}
