//! `GET /v1/events`: the picture, the alerts, the status and the messages as server-sent events.

use std::io;
use std::iter::once;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tokio::time::MissedTickBehavior;

use super::connections::Connection;
use super::context::Context;
use super::error::ApiError;
use super::send_queue::SendQueue;

const DEFAULT_INTERVAL_MS: u64 = 1000;
const INTERVAL_RANGE_MS: RangeInclusive<u64> = 250..=60_000;

type Chunks = Box<dyn Iterator<Item = io::Result<Bytes>> + Send>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Parameters {
    interval_ms: Option<u64>,
    /// A client of an earlier release may know only the other three events.
    #[serde(default)]
    messages: bool,
}

/// A picture is built only once the earlier events have left, so a slow client skips states and none queue.
pub(super) async fn stream_events(
    State(context): State<Arc<Context>>,
    Extension(connection): Extension<Connection>,
    Extension(send_queue): Extension<SendQueue>,
    parameters: Result<Query<Parameters>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Query(parameters) = parameters?;
    let event_count = 3 + usize::from(parameters.messages);
    let interval_ms = parameters.interval_ms.unwrap_or(DEFAULT_INTERVAL_MS);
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
        move |(context, send_queue, mut interval, index)| async move {
            let (name, data): (_, Chunks) = match index {
                0 => {
                    interval.tick().await;
                    if send_queue.wait_until_drained().await {
                        interval.reset();
                    }
                    ("picture", Box::new(context.open_picture()))
                }
                1 => ("alerts", Box::new(context.open_alerts())),
                2 => {
                    let status = serde_json::to_vec(&context.build_status());
                    (
                        "status",
                        Box::new(once(status.map(Bytes::from).map_err(Into::into))),
                    )
                }
                _ => ("messages", Box::new(context.open_messages())),
            };
            // Compact JSON has no line break, so it is one `data` line.
            let prefix = once(Ok(format!("event: {name}\ndata: ").into()));
            let event = stream::iter(prefix.chain(data).chain([Ok("\n\n".into())]));
            Some((
                event,
                (context, send_queue, interval, (index + 1) % event_count),
            ))
        },
    );
    let body = Body::from_stream(events.flatten());
    Ok(([(header::CONTENT_TYPE, "text/event-stream")], body))
}
