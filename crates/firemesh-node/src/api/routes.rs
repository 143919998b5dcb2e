//! The API's paths.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router, middleware};

use super::context::Context;
use super::error::ApiError;
use super::{
    access, adsb, assets, events, fleet, geojson, idempotency, local_account, message_requests,
    metrics, proof, records, track, usng, zones,
};
use crate::clock::read_monotonic_clock;
use crate::handle::Command;

const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
pub(super) const JSON_CONTENT_TYPE: &str = "application/json";

type SharedContext = State<Arc<Context>>;

pub(super) fn build_router(context: Arc<Context>) -> Router {
    let message_router = (message_requests::build_router().merge(zones::build_router()))
        .route_layer(middleware::from_fn_with_state(
            context.clone(),
            idempotency::deduplicate_request,
        ))
        .route_layer(middleware::from_fn_with_state(
            context.clone(),
            local_account::refuse_other_accounts,
        ));
    Router::new()
        .route("/v1/picture", get(get_picture))
        .route("/v1/picture.geojson", get(get_picture_geojson))
        .route("/v1/status", get(get_status))
        .route("/v1/links", get(get_links))
        .route("/v1/fleet", get(fleet::get_fleet))
        .route("/v1/alerts", get(get_alerts))
        .route("/v1/messages", get(get_messages))
        .merge(message_router)
        .route("/v1/adsb", get(adsb::get_aircraft))
        .route("/v1/perimeter", get(get_perimeter))
        .route("/v1/events", get(events::stream_events))
        .route("/v1/units/{id}/track", get(track::get_track))
        .route("/v1/units/{id}/proof", get(proof::get_proof))
        .route("/v1/units/{id}/proof.json", get(proof::describe_proof))
        .route("/v1/usng", get(usng::convert_position))
        .route(
            "/v1/records",
            get(records::export_records).post(records::submit_records),
        )
        .route("/v1/basemap", get(get_basemap))
        .route("/v1/basemap/{zoom}/{x}/{y}", get(get_tile))
        .route("/metrics", get(get_metrics))
        .method_not_allowed_fallback(refuse_method)
        .route_layer(middleware::from_fn_with_state(
            context.clone(),
            access::authorize_request,
        ))
        .with_state(context.clone())
        .merge(assets::build_asset_router().method_not_allowed_fallback(refuse_method))
        .fallback(refuse_unknown_path)
        .layer(middleware::from_fn_with_state(
            context,
            access::refuse_other_sites,
        ))
        .layer(middleware::map_response(add_common_headers))
}

async fn get_picture(State(context): SharedContext) -> impl IntoResponse {
    context.open_picture().into_response(JSON_CONTENT_TYPE)
}

async fn get_picture_geojson(State(context): SharedContext) -> impl IntoResponse {
    context
        .open_geojson_picture()
        .into_response(geojson::CONTENT_TYPE)
}

async fn get_status(State(context): SharedContext) -> impl IntoResponse {
    Json(context.build_status())
}

async fn get_links(State(context): SharedContext) -> Result<impl IntoResponse, ApiError> {
    let model = (context.request_reply(|reply| Command::ExportLinkModel { reply })).await?;
    let message = "this node's protocol measures no links";
    (model.map(Json)).ok_or_else(|| ApiError(StatusCode::NOT_FOUND, message.to_owned()))
}

async fn get_alerts(State(context): SharedContext) -> impl IntoResponse {
    context.open_alerts().into_response(JSON_CONTENT_TYPE)
}

async fn get_messages(State(context): SharedContext) -> impl IntoResponse {
    context.open_messages().into_response(JSON_CONTENT_TYPE)
}

async fn get_perimeter(State(context): SharedContext) -> Result<impl IntoResponse, ApiError> {
    let perimeter = context
        .alerts
        .load_perimeter()
        .map_err(|error| ApiError(StatusCode::INTERNAL_SERVER_ERROR, error))?
        .ok_or_else(|| {
            ApiError(
                StatusCode::NOT_FOUND,
                "this node holds no perimeter".to_owned(),
            )
        })?;
    let now_ms = context
        .node
        .read_state(|state| state.get_gnss_time_ms(read_monotonic_clock()));
    Ok(geojson::convert_perimeter(&perimeter, now_ms))
}

async fn get_metrics(State(context): SharedContext) -> Result<impl IntoResponse, ApiError> {
    let text = metrics::encode_metrics(&context.build_status(), &context.alerts.build_report())
        .map_err(|error| ApiError(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?;
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}

async fn get_basemap(State(context): SharedContext) -> impl IntoResponse {
    let source = context.basemap.as_ref();
    if let Some(source) = source
        .filter(|source| source.get_basemap().is_none())
        .cloned()
    {
        // The map must load without its basemap too.
        let _ = (context.tile_reader)
            .run_read(move || source.load_basemap().is_ok())
            .await;
    }
    Json(source.and_then(|source| source.get_basemap().cloned()))
}

async fn get_tile(
    State(context): SharedContext,
    coordinates: Result<Path<(u8, u32, u32)>, PathRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Path((zoom, x, y)) = coordinates?;
    let basemap = context.basemap.clone();
    let read_tile = move || basemap?.load_basemap().ok()?.read_tile(zoom, x, y);
    let (content_type, bytes) = (context.tile_reader.run_read(read_tile).await?)
        .ok_or_else(|| ApiError(StatusCode::NOT_FOUND, format!("no tile {zoom}/{x}/{y}")))?;
    Ok(([(header::CONTENT_TYPE, content_type)], bytes))
}

async fn refuse_method(method: Method, uri: Uri) -> ApiError {
    let message = format!("{} does not take the method {method}", uri.path());
    ApiError(StatusCode::METHOD_NOT_ALLOWED, message)
}

async fn refuse_unknown_path(uri: Uri) -> ApiError {
    ApiError(
        StatusCode::NOT_FOUND,
        format!(
            "unknown path {}; /v1/openapi.json lists the paths",
            uri.path()
        ),
    )
}

/// A cached response would show old positions with their old, small ages.
async fn add_common_headers(mut response: Response) -> Response {
    for (name, value) in [
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ] {
        response
            .headers_mut()
            .insert(name, HeaderValue::from_static(value));
    }
    response
}
