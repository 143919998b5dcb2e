//! `GET /v1/units/{id}/track`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use firemesh_interop::time::try_format_time;
use firemesh_types::{COORDINATE_STEPS_PER_DEGREE, Trust, UnitId};
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::context::Context;
use super::error::ApiError;
use super::snapshot::Snapshot;
use crate::handle::NodeHandle;
use crate::tracks::TrackPoint;

/// After this time a request gets the points in memory, so that a hung disk cannot hold it.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(10);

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
    key_epoch: u16,
}

impl From<TrackPoint> for Point {
    fn from(point: TrackPoint) -> Self {
        Self {
            fix_time: try_format_time(point.time_ms),
            latitude_deg: f64::from(point.latitude) / COORDINATE_STEPS_PER_DEGREE,
            longitude_deg: f64::from(point.longitude) / COORDINATE_STEPS_PER_DEGREE,
            key_epoch: point.key_epoch,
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
    // One read at a time bounds the memory. A failed one leaves the track short, and is repeated.
    static RESTORE_LOCK: Mutex<()> = Mutex::const_new(());
    let restore = async {
        let (guard, node) = (RESTORE_LOCK.lock().await, context.node.clone());
        spawn_blocking(move || (restore_track(&node, id), drop(guard))).await
    };
    let _ = timeout(RESTORE_TIMEOUT, restore).await;
    let points = context.node.read_state(|state| state.tracks.get_points(id));
    Ok(Json(Track {
        id,
        trust: snapshot.get_trust(unit),
        points: points.into_iter().map(Point::from).collect(),
    }))
}

fn restore_track(node: &NodeHandle, unit: UnitId) -> std::io::Result<()> {
    if let Some(query) = node.read_state(|state| state.tracks.build_query(unit)) {
        let (points, read_from_ms) = query.read_points()?;
        node.update_state(|state| state.tracks.restore_points(unit, &points, read_from_ms));
    }
    Ok(())
}
