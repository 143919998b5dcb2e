//! The requests under `/v1/zones`.

mod list;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use firemesh_alerts::compute_fix_age_ms;
use firemesh_interop::time::try_format_time;
use firemesh_interop::zone::ZoneGeometry;
use firemesh_types::{Fix, MessageRefusal, UnitId, UnixMs, Zone, ZoneKind};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use self::list::{ListedZone, build_body};
use super::context::Context;
use super::error::ApiError;
use super::geojson;
use super::message_requests::{EmptyRequest, JsonBody, SharedContext, parse_id, refuse_request};
use super::messages::Signature;
use super::snapshot::Snapshot;
pub use super::zone_plan::{SavedZones, ZoneImport};
use super::zone_plan::{ZonePlan, plan_withdrawal, plan_zones};
use crate::clock::read_monotonic_clock;
use crate::handle::NodeHandle;
use crate::position::find_unsigned_fix;
use crate::shared::NodeState;
use crate::zones::{ZoneView, read_signing_time_ms};

pub const MAX_ZONE_LIFETIME_S: u32 = 14 * 24 * 3600;
/// Holds a key's whole quota, once it is simplified.
const MAX_BODY_BYTES: usize = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ZonesRequest {
    pub zones: Vec<ZoneRequest>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub import: Option<ZoneImport>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ZoneRequest {
    pub kind: ZoneKind,
    #[serde(default)]
    pub name: String,
    pub geometry: ZoneGeometry,
    pub radius_m: Option<f64>,
    pub lifetime_s: Option<u32>,
    pub replaces: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "type", rename = "FeatureCollection")]
pub struct ZoneFeatures {
    /// The unit from whose last position the distances are measured.
    pub unit_id: UnitId,
    /// Of that position. `None` if it is unknown.
    #[serde(default)]
    pub position_age_ms: Option<u64>,
    /// The nearest first.
    pub features: Vec<ZoneFeature>,
    /// Apart from `features`, so that no GIS draws them.
    pub withdrawn: Vec<ZoneFeature>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "type", rename = "Feature")]
pub struct ZoneFeature {
    pub id: String,
    pub geometry: ZoneGeometry,
    pub properties: ZoneProperties,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ZoneProperties {
    pub kind: ZoneKind,
    pub name: String,
    pub label: String,
    pub radius_m: Option<f64>,
    pub expiry_time: Option<String>,
    pub signed_by: Signature,
    pub withdrawn_by: Option<Signature>,
    pub is_inside: Option<bool>,
    /// To the nearest edge.
    pub distance_m: Option<f64>,
    pub bearing_deg: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ZoneQuery {
    unit_id: Option<UnitId>,
}

impl ZoneRequest {
    pub fn to_zone(&self, now_ms: UnixMs) -> anyhow::Result<Zone> {
        let lifetime_s = self
            .lifetime_s
            .unwrap_or(self.kind.get_default_lifetime_s());
        anyhow::ensure!(
            (1..=MAX_ZONE_LIFETIME_S).contains(&lifetime_s),
            "lifetime_s is {lifetime_s}; expected 1 to {MAX_ZONE_LIFETIME_S}, which is 14 days"
        );
        Ok(Zone {
            kind: self.kind,
            name: self.name.trim().to_owned(),
            shape: self.geometry.to_shape(self.kind, self.radius_m)?,
            expiry_ms: now_ms + i64::from(lifetime_s) * 1000,
            drawing_tag: None,
            excluded_keys: Vec::new(),
        })
    }
}

pub(super) fn build_router() -> Router<Arc<Context>> {
    Router::new()
        .route("/v1/zones", get(list_zones).post(add_zones))
        .route("/v1/zones/{id}/withdrawal", post(withdraw_zone))
}

async fn list_zones(
    State(context): SharedContext,
    query: Result<Query<ZoneQuery>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let query = query.map_err(|error| ApiError(StatusCode::BAD_REQUEST, error.body_text()))?;
    let snapshot = Snapshot::capture(&context.node);
    let (unit_id, board) = (
        query.unit_id.unwrap_or(snapshot.own_unit),
        &snapshot.messages,
    );
    if query.unit_id.is_some() && snapshot.find_unit(unit_id).is_none() {
        let message = MessageRefusal::UnknownUnit(unit_id).to_string();
        return Err(ApiError(StatusCode::NOT_FOUND, message));
    }
    let (fix, position_age_ms) =
        ((context.node).read_state(|state| find_last_fix(state, unit_id))).unzip();
    let offsets = BTreeMap::from_iter(
        (board.iter_zone_indexes()).filter_map(|zone| Some((zone.id, zone.measure_offset(&fix?)?))),
    );
    let features = board.iter_zones().filter_map(|(shown, zone)| {
        let (id, (_, radius_m)) = (shown.message.id, ZoneGeometry::from_shape(&zone.shape));
        let offset = offsets.get(&id);
        let properties = ZoneProperties {
            kind: zone.kind,
            name: zone.name.clone(),
            label: zone.to_string(),
            radius_m,
            expiry_time: try_format_time(zone.expiry_ms),
            signed_by: Signature::build(&snapshot, shown),
            withdrawn_by: (board.get_cancellation(id))
                .map(|withdrawal| Signature::build(&snapshot, withdrawal)),
            is_inside: offset.map(|offset| offset.is_inside),
            distance_m: offset.map(|offset| offset.edge.distance_m.round()),
            bearing_deg: offset.map(|offset| offset.edge.bearing_deg.round() % 360.0),
        };
        let shown = board.share_message(id)?;
        Some(ListedZone { shown, properties })
    });
    let (mut features, withdrawn): (Vec<_>, _) =
        features.partition(|feature| feature.properties.withdrawn_by.is_none());
    features.sort_by_key(|ListedZone { properties, .. }| {
        let distance_m = (properties.distance_m).filter(|_| properties.is_inside == Some(false));
        distance_m.map(|distance_m| distance_m as u64)
    });
    let head = ZoneFeatures {
        unit_id,
        position_age_ms: position_age_ms.flatten(),
        features: Vec::new(),
        withdrawn: Vec::new(),
    };
    let body = build_body(&head, features, withdrawn);
    Ok(([(header::CONTENT_TYPE, geojson::CONTENT_TYPE)], body))
}

/// A crew whose node cannot sign still needs its way to a safety zone. Also returns the age.
fn find_last_fix(state: &NodeState, unit: UnitId) -> Option<(Fix, Option<u64>)> {
    let signed = (state.units.get(unit.to_index())?.as_ref()?.entry).and_then(|entry| {
        let now_ms = state.get_gnss_time_ms(read_monotonic_clock());
        let age_ms = now_ms.and_then(|now_ms| compute_fix_age_ms(&entry, state.slot_ms, now_ms));
        Some((entry.report.fix?, age_ms))
    });
    let unsigned = find_unsigned_fix(state, read_monotonic_clock())
        .filter(|own| unit == state.own_unit && (own.supersedes_entry || signed.is_none()));
    unsigned
        .map(|own| (own.aged_fix.fix, Some(own.aged_fix.age_ms)))
        .or(signed)
}

/// A repeated request or import renews its zones, and does not double them.
async fn add_zones(
    State(context): SharedContext,
    JsonBody(request): JsonBody<ZonesRequest, MAX_BODY_BYTES>,
) -> Result<Json<SavedZones>, ApiError> {
    if request.zones.is_empty() {
        return Err(MessageRefusal::Empty("zones").into());
    }
    let convert_requests = move |node: &NodeHandle| {
        let now_ms = read_signing_time_ms(node)?;
        let zones = (request.zones.iter().enumerate()).map(|(index, zone)| {
            let replaces = zone.replaces.as_deref().map(parse_id).transpose()?;
            let zone = (zone.to_zone(now_ms))
                .map_err(|error| refuse_request(format!("zones[{index}]: {error}")))?;
            Ok((zone, replaces))
        });
        let zones = zones.collect::<Result<Vec<_>, ApiError>>()?;
        Ok(move |view: &ZoneView| plan_zones(view, zones, request.import.as_ref()))
    };
    sign_plan(&context, convert_requests).await
}

async fn withdraw_zone(
    State(context): SharedContext,
    id: Result<Path<String>, PathRejection>,
    _: JsonBody<EmptyRequest>,
) -> Result<Json<SavedZones>, ApiError> {
    let id = parse_id(&id?)?;
    sign_plan(&context, move |_| {
        Ok(move |view: &ZoneView| plan_withdrawal(view, id))
    })
    .await
}

/// `prepare` may be slow. What it returns runs while no other request signs a zone.
async fn sign_plan<Planner: FnOnce(&ZoneView) -> Result<ZonePlan, ApiError>>(
    context: &Context,
    prepare: impl FnOnce(&NodeHandle) -> Result<Planner, ApiError> + Send + 'static,
) -> Result<Json<SavedZones>, ApiError> {
    let (node, (sender, store_result)) = (context.node.clone(), oneshot::channel());
    let sign = move || {
        let make_plan = prepare(&node)?;
        let view = ZoneView::open(&node);
        let (bodies, mut saved) = make_plan(&view)?;
        let ids = node.sign_messages(bodies, move |result| _ = sender.send(result))?;
        saved.ids = Vec::from_iter(ids.iter().map(ToString::to_string));
        Ok::<_, ApiError>(saved)
    };
    // A simplification would stall every other client.
    let saved = (tokio::task::spawn_blocking(sign).await)
        .map_err(|error| ApiError(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))??;
    (store_result.await).unwrap_or(Err(MessageRefusal::Unavailable))?;
    Ok(Json(saved))
}
