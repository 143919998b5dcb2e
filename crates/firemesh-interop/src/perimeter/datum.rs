//! The `crs` member of GeoJSON from before RFC 7946, which GDAL and ArcGIS still write.

use serde_json::Value;

use super::ImportError;

/// Longitude and latitude in WGS84, or in a datum that is within about 2 m of it.
const EQUIVALENT_SYSTEMS: [(&str, &str); 18] = [
    ("OGC", "CRS84"),
    ("OGC", "CRS84H"),
    ("CRS", "84"),
    ("EPSG", "4326"), // WGS84
    ("EPSG", "4979"), // WGS84 with heights
    ("OGC", "CRS83"), // NAD83
    ("EPSG", "4269"), // NAD83, which the interagency perimeter service uses
    ("EPSG", "4152"), // NAD83(HARN)
    ("EPSG", "6318"), // NAD83(2011)
    ("EPSG", "6319"), // NAD83(2011) with heights
    ("EPSG", "4759"), // NAD83(NSRS2007)
    ("EPSG", "5498"), // NAD83 with NAVD88 heights
    ("EPSG", "4617"), // NAD83(CSRS)
    ("EPSG", "4258"), // ETRS89
    ("EPSG", "4283"), // GDA94
    ("EPSG", "7844"), // GDA2020
    ("EPSG", "4167"), // NZGD2000
    ("EPSG", "4674"), // SIRGAS 2000
];
/// Names without an authority.
const EQUIVALENT_NAMES: [&str; 5] = ["WGS84", "WGS 84", "CRS84", "NAD83", "ETRS89"];
/// What may follow the code in a link.
const LINK_SUFFIXES: [&str; 4] = ["", "PROJ4", "OGCWKT", "ESRIWKT"];

/// Refuses a `crs` that declares another coordinate reference system.
///
/// A conversion needs shift grids that depend on the region, so it is left to GIS tools.
pub(super) fn check_datum(crs: &Value) -> Result<(), ImportError> {
    let properties = &crs["properties"];
    let name_or_link = properties.get("name").unwrap_or(&properties["href"]);
    let name = match (crs, name_or_link, &properties["code"]) {
        (Value::Null, ..) => return Ok(()),
        (Value::String(name), ..) | (_, Value::String(name), _) => name.clone(),
        (.., Value::Number(code)) if crs["type"] == "EPSG" => format!("EPSG:{code}"),
        (.., Value::String(code)) if crs["type"] == "EPSG" => format!("EPSG:{code}"),
        _ => crs.to_string(),
    };
    let uppercase_name = name.trim().to_ascii_uppercase();
    // A compound system, such as `EPSG:4269+5703`, names its horizontal part first.
    let components = uppercase_name.trim_start_matches("URN:OGC:DEF:CRS,");
    let horizontal_name = components.split([',', '+']).next().unwrap_or_default();
    // For example `EPSG:4326`, `urn:ogc:def:crs:EPSG::4326` or a URL that ends in `/EPSG/0/4326`.
    let parts = Vec::from_iter(
        (horizontal_name.split([':', '/', '#', '.'])).filter(|part| !LINK_SUFFIXES.contains(part)),
    );
    let is_equivalent = EQUIVALENT_NAMES.contains(&uppercase_name.as_str())
        || (EQUIVALENT_SYSTEMS.iter())
            .any(|(authority, code)| parts.contains(authority) && parts.last() == Some(code));
    match is_equivalent {
        true => Ok(()),
        false => Err(ImportError::OtherDatum(name.chars().take(120).collect())),
    }
}
