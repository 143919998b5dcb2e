//! The picture and the perimeter as GeoJSON (RFC 7946).

use axum::Json;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use firemesh_types::{PerimeterVertex, UnixMs};
use serde::Serialize;

use super::Picture;
use super::document::Document;
use crate::alerts::{LoadedPerimeter, PerimeterSummary};

pub(super) const CONTENT_TYPE: &str = "application/geo+json";

#[derive(Serialize)]
#[serde(tag = "type")]
pub(super) struct FeatureCollection<P> {
    features: Vec<Feature<P>>,
}

#[derive(Serialize)]
#[serde(tag = "type")]
struct Feature<P> {
    id: usize,
    geometry: Geometry,
    properties: P,
}

#[derive(Serialize)]
#[serde(tag = "type", content = "coordinates")]
enum Geometry {
    Point([f64; 2]),
    Polygon([Vec<[f64; 2]>; 1]),
}

/// Points have two coordinates, because a layer that mixes two and three gets heights of zero.
pub(super) fn convert_picture(picture: Picture) -> Document {
    let features = picture.units.into_iter().map(|unit| Feature {
        id: unit.id.to_index(),
        geometry: Geometry::Point([unit.longitude_deg, unit.latitude_deg]),
        properties: unit,
    });
    let head = FeatureCollection::<()> {
        features: Vec::new(),
    };
    Document::new(&head, &["features"])
        .with_list("features", features.collect(), |feature| feature.id as u32)
}

/// Each polygon is a feature, because the parts of a valid MultiPolygon may not overlap.
pub(super) fn convert_perimeter(
    loaded: &LoadedPerimeter,
    now_ms: Option<UnixMs>,
) -> FeatureCollection<PerimeterSummary> {
    let summary = loaded.summarize(now_ms);
    let features = loaded
        .perimeter
        .polygons
        .iter()
        .enumerate()
        .map(|(id, polygon)| Feature {
            id,
            geometry: Geometry::Polygon([to_counterclockwise_ring(polygon)]),
            properties: summary.clone(),
        });
    FeatureCollection {
        features: features.collect(),
    }
}

impl<P: Serialize> IntoResponse for FeatureCollection<P> {
    fn into_response(self) -> Response {
        ([(header::CONTENT_TYPE, CONTENT_TYPE)], Json(self)).into_response()
    }
}

fn to_counterclockwise_ring(polygon: &[PerimeterVertex]) -> Vec<[f64; 2]> {
    let vertices = polygon.iter().chain(polygon.first());
    let mut ring: Vec<_> = vertices.map(|vertex| vertex.to_degrees()).collect();
    let clockwise_area: f64 = (ring.array_windows())
        .map(|[from, to]| (to[0] - from[0]) * (to[1] + from[1]))
        .sum();
    if clockwise_area > 0.0 {
        ring.reverse();
    }
    ring
}
