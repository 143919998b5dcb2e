//! GeoJSON, with the property names of the interagency perimeter service (WFIGS).

use geo::LineString;
use geojson::{GeoJson, Geometry, GeometryValue, JsonObject, JsonValue, Position};
use serde::Deserialize;

use super::{Feature, ImportError, PerimeterFile};
use crate::time::parse_time;

const NAME_PROPERTIES: [&str; 4] = [
    "poly_IncidentName",
    "attr_IncidentName",
    "IncidentName",
    "name",
];
/// `poly_DateCurrent` is not listed: it is the time of the last edit, which can be months later.
const MAPPED_TIME_PROPERTIES: [&str; 2] = ["poly_PolygonDateTime", "PolygonDateTime"];

pub fn parse(text: &str) -> Result<PerimeterFile, ImportError> {
    let features = match serde_json::from_str(text)? {
        GeoJson::FeatureCollection(collection) => collection.features,
        GeoJson::Feature(feature) => vec![feature],
        GeoJson::Geometry(geometry) => vec![geometry.into()],
    };
    if serde_json::from_str::<TransferStatus>(text)?.is_incomplete() {
        return Err(ImportError::IncompleteDownload);
    }
    let mut file = PerimeterFile::default();
    for feature in features {
        let properties = feature.properties.unwrap_or_default();
        let mut rings = Vec::new();
        if let Some(geometry) = &feature.geometry {
            collect_rings(geometry, &mut rings, &mut file.ignored_geometry_count)?;
        }
        let mapped_time = find_property(&properties, &MAPPED_TIME_PROPERTIES);
        let mapped_time_ms =
            mapped_time.and_then(|time| time.as_i64().or_else(|| parse_time(time.as_str()?).ok()));
        if let (Some(time), None) = (mapped_time, mapped_time_ms) {
            file.unreadable_time = Some(time.to_string());
        }
        file.features.push(Feature {
            name: find_property(&properties, &NAME_PROPERTIES)
                .and_then(JsonValue::as_str)
                .map(|name| name.trim().to_owned()),
            mapped_time_ms,
            rings,
        });
    }
    Ok(file)
}

/// ArcGIS sets the flag on the collection or in its `properties`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct TransferStatus {
    exceeded_transfer_limit: Option<bool>,
    properties: Option<Box<TransferStatus>>,
}

impl TransferStatus {
    fn is_incomplete(&self) -> bool {
        self.exceeded_transfer_limit == Some(true)
            || self.properties.as_deref().is_some_and(Self::is_incomplete)
    }
}

fn find_property<'a>(properties: &'a JsonObject, names: &[&str]) -> Option<&'a JsonValue> {
    names.iter().find_map(|name| {
        properties
            .iter()
            .find(|(key, value)| key.eq_ignore_ascii_case(name) && !value.is_null())
            .map(|(_, value)| value)
    })
}

fn collect_rings(
    geometry: &Geometry,
    rings: &mut Vec<LineString>,
    ignored_count: &mut usize,
) -> Result<(), ImportError> {
    let polygons = match &geometry.value {
        GeometryValue::Polygon { coordinates } => std::slice::from_ref(coordinates),
        GeometryValue::MultiPolygon { coordinates } => coordinates,
        GeometryValue::GeometryCollection { geometries } => {
            return (geometries.iter())
                .try_for_each(|member| collect_rings(member, rings, ignored_count));
        }
        _ => {
            *ignored_count += 1;
            return Ok(());
        }
    };
    for ring in polygons.iter().flatten() {
        rings.push(
            ring.iter()
                .map(convert_position)
                .collect::<Result<_, _>>()?,
        );
    }
    Ok(())
}

fn convert_position(position: &Position) -> Result<[f64; 2], serde_json::Error> {
    (position.as_slice().first_chunk().copied()).ok_or_else(|| {
        serde::de::Error::invalid_length(position.len(), &"a longitude and a latitude")
    })
}
