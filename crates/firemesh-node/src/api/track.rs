//! `GET /v1/units/{id}/track`.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use firemesh_interop::time::try_format_time;
use firemesh_types::{COORDINATE_STEPS_PER_DEGREE, Trust, UnitId};
use serde::Serialize;

use super::context::Context;
use super::error::ApiError;
use super::snapshot::Snapshot;
use crate::tracks::TrackPoint;

#[derive(Serialize)]
pub(super) struct Track {
    id: UnitId,
    trust: Trust,
    points: Vec<Point>,
}

#[derive(Serialize)]
pub(super) struct Point {
    fix_time: Option<String>,
    latitude_deg: f64,
    longitude_deg: f64,
}

impl From<TrackPoint> for Point {
    fn from(point: TrackPoint) -> Self {
        Self {
            fix_time: try_format_time(point.time_ms),
            latitude_deg: f64::from(point.latitude) / COORDINATE_STEPS_PER_DEGREE,
            longitude_deg: f64::from(point.longitude) / COORDINATE_STEPS_PER_DEGREE,
        }
    }
}

pub(super) async fn get_track(
    State(context): State<Arc<Context>>,
    id: Result<Path<UnitId>, PathRejection>,
) -> Result<Json<Track>, ApiError> {
    let Path(id) = id?;
    let snapshot = Snapshot::capture(&context.node);
    let unit = snapshot.find_unit(id);
    let unit =
        unit.ok_or_else(|| ApiError(StatusCode::NOT_FOUND, format!("unit {id} is not enrolled")))?;
    let points = context.node.read_state(|state| state.tracks.get_points(id));
    Ok(Json(Track {
        id,
        trust: snapshot.get_trust(unit),
        points: points.into_iter().map(Point::from).collect(),
    }))
}
