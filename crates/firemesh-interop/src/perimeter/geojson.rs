//! GeoJSON.

use geo::LineString;
use geojson::{GeoJson, Geometry, GeometryValue, JsonObject, JsonValue, Position};
use serde::Deserialize;

use super::datum::check_datum;
use super::{ImportError, PerimeterFile};

pub fn parse(text: &str) -> Result<PerimeterFile, ImportError> {
    let features = match serde_json::from_str(text)? {
        GeoJson::FeatureCollection(collection) => {
            check_datum(collection.foreign_members.as_ref())?;
            if (collection.foreign_members.as_ref())
                .is_some_and(|members| has_other_pages(members, collection.features.len()))
            {
                return Err(ImportError::PagedDownload);
            }
            collection.features
        }
        GeoJson::Feature(feature) => vec![feature],
        GeoJson::Geometry(geometry) => vec![geometry.into()],
    };
    if serde_json::from_str::<TransferStatus>(text)?.is_incomplete() {
        return Err(ImportError::IncompleteDownload);
    }
    let mut file = PerimeterFile::default();
    for feature in features {
        check_datum(feature.foreign_members.as_ref())?;
        let properties = feature.properties.unwrap_or_default();
        let mut rings = Vec::new();
        if let Some(geometry) = &feature.geometry {
            collect_rings(geometry, &mut rings, &mut file.ignored_geometry_count)?;
        }
        let attributes = properties.iter().filter_map(|(key, value)| match value {
            JsonValue::String(text) => Some((key.as_str(), text.clone())),
            JsonValue::Number(number) => Some((key.as_str(), number.to_string())),
            _ => None,
        });
        file.push_feature(&Vec::from_iter(attributes), rings);
    }
    Ok(file)
}

/// Reads the paging of OGC API Features and WFS. A count outweighs the links, because some servers
/// link to a next page that is empty.
fn has_other_pages(members: &JsonObject, feature_count: usize) -> bool {
    let counts = ["numberMatched", "totalFeatures"].map(|name| {
        let count = members.get(name)?;
        count.as_u64().or_else(|| count.as_str()?.parse().ok())
    });
    // A count below `feature_count` is not the total.
    if let Some(total_count) = counts.into_iter().flatten().max()
        && total_count >= feature_count as u64
    {
        return total_count > feature_count as u64;
    }
    let links = members.get("links").and_then(JsonValue::as_array);
    (links.into_iter().flatten())
        .any(|link| matches!(link["rel"].as_str(), Some("next" | "prev" | "previous")))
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

fn collect_rings(
    geometry: &Geometry,
    rings: &mut Vec<LineString>,
    ignored_count: &mut usize,
) -> Result<(), ImportError> {
    check_datum(geometry.foreign_members.as_ref())?;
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
