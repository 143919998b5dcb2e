//! Answers a repeated request with the first one's response, so that it signs nothing twice.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use axum::http::response::Parts;
use axum::middleware::Next;
use axum::response::Response;
use serde_json::Value;

use super::context::{REPLY_TIMEOUT, create_timeout_error};
use super::error::{ApiError, SignedMarker};
use super::message_requests::{JsonBody, SharedContext};

const KEY_HEADER: &str = "idempotency-key";
const MAX_REQUEST_COUNT: usize = 1024;
/// The largest limit of any handler. Each applies its own too.
const MAX_BODY_BYTES: usize = 1 << 20;

/// Locked while the request runs. It has a response once the request has signed.
type ResponseSlot = tokio::sync::Mutex<Option<(Parts, Bytes)>>;

/// The latest requests with a key, the oldest first.
#[derive(Default)]
pub(super) struct RequestLog(Mutex<VecDeque<(blake3::Hash, Arc<ResponseSlot>)>>);

impl RequestLog {
    fn get_slot(&self, digest: blake3::Hash) -> Arc<ResponseSlot> {
        let mut entries = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        // Refused requests must not displace one that has signed.
        entries.retain_mut(|(_, slot)| {
            Arc::get_mut(slot).is_none_or(|unused| unused.get_mut().is_some())
        });
        if let Some((_, slot)) = entries.iter().find(|(held, _)| *held == digest) {
            return slot.clone();
        }
        if entries.len() == MAX_REQUEST_COUNT {
            entries.pop_front();
        }
        let slot = Arc::<ResponseSlot>::default();
        entries.push_back((digest, slot.clone()));
        slot
    }
}

/// The handlers set no timeout, because a command that waits for the protocol thread is still signed later.
pub(super) async fn deduplicate_request(
    context: SharedContext,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    (tokio::time::timeout(REPLY_TIMEOUT, run_once(context, request, next)).await)
        .unwrap_or_else(|_| Err(create_timeout_error()))
}

async fn run_once(
    context: SharedContext,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let key = request.headers().get(KEY_HEADER).cloned();
    let Some(key) = key.filter(|key| !key.is_empty() && !request.method().is_safe()) else {
        return Ok(next.run(request).await);
    };
    let (head, body) = request.into_parts();
    let JsonBody::<Value, MAX_BODY_BYTES>(body) =
        JsonBody::from_request(Request::from_parts(head.clone(), body), &()).await?;
    let body = body.to_string();
    // Another message under the same key is a new request, and so is never lost.
    let fields = [key.as_bytes(), head.uri.path().as_bytes(), body.as_bytes()];
    let slot = (context.requests).get_slot(blake3::hash(&fields.join(&b'\n')));
    let mut slot = slot.lock_owned().await;
    if let Some((head, body)) = slot.clone() {
        return Ok(Response::from_parts(head, body.into()));
    }
    // A task of its own outlasts the connection.
    let task = tokio::spawn(async move {
        let response = next.run(Request::from_parts(head, body.into())).await;
        let (head, body) = response.into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
        if head.status.is_success() || head.extensions.get::<SignedMarker>().is_some() {
            *slot = Some((head.clone(), body.clone()));
        }
        Response::from_parts(head, Body::from(body))
    });
    (task.await).map_err(|error| ApiError(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
}
