//! `GET /v1/events`: the picture, the alerts and the status as server-sent events.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::sse::Event;
use axum::response::{IntoResponse, Sse};
use futures_util::stream;
use serde::Deserialize;
use tokio::time::MissedTickBehavior;

use super::connections::Connection;
use super::context::Context;
use super::error::ApiError;
use super::send_queue::SendQueue;

const DEFAULT_INTERVAL_MS: u64 = 1000;
const INTERVAL_RANGE_MS: RangeInclusive<u64> = 250..=60_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Parameters {
    interval_ms: Option<u64>,
}

/// A picture is built only once the earlier events have left, so a slow client skips states and none queue.
pub(super) async fn stream_events(
    State(context): State<Arc<Context>>,
    Extension(connection): Extension<Connection>,
    Extension(send_queue): Extension<SendQueue>,
    parameters: Result<Query<Parameters>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let interval_ms = parameters?.interval_ms.unwrap_or(DEFAULT_INTERVAL_MS);
    if !INTERVAL_RANGE_MS.contains(&interval_ms) {
        let (minimum, maximum) = INTERVAL_RANGE_MS.into_inner();
        let message = format!("interval_ms is {interval_ms}; expected {minimum} to {maximum}");
        return Err(ApiError(StatusCode::BAD_REQUEST, message));
    }
    connection.mark_stream();
    let mut interval = tokio::time::interval(Duration::from_millis(interval_ms));
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let events = stream::unfold(
        (context, send_queue, interval, 0),
        async |(context, send_queue, mut interval, index)| {
            let event = match index {
                0 => {
                    interval.tick().await;
                    if send_queue.wait_until_drained().await {
                        interval.reset();
                    }
                    Event::default()
                        .event("picture")
                        .json_data(context.build_picture())
                }
                1 => Event::default()
                    .event("alerts")
                    .json_data(context.alerts.build_report()),
                _ => Event::default()
                    .event("status")
                    .json_data(context.build_status()),
            };
            Some((event, (context, send_queue, interval, (index + 1) % 3)))
        },
    );
    Ok(Sse::new(events))
}
