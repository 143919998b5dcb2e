//! The requests that the protocol thread answers: a proof out, the authority's records in.

use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender, TryRecvError};
use std::time::Duration;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use firemesh_types::UnitId;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::context::Context;
use super::error::ApiError;
use crate::handle::Command;

pub const MAX_RECORD_FILE_BYTES: usize = 4 * 1024 * 1024;
/// No HTML form can send this type, so another site cannot post without a CORS preflight.
pub const RECORD_FILE_CONTENT_TYPE: &str = "application/octet-stream";

const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);
const REPLY_TIMEOUT: Duration = Duration::from_secs(20);
const REPLY_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Debug, Serialize, Deserialize)]
pub struct SubmitReceipt {
    pub record_count: usize,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ProofParameters {
    /// Defaults to the unit's newest marked key.
    key_epoch: Option<u16>,
}

pub(super) async fn get_proof(
    State(context): State<Arc<Context>>,
    id: Result<Path<UnitId>, PathRejection>,
    parameters: Result<Query<ProofParameters>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let (Path(id), key_epoch) = (id?, parameters?.key_epoch);
    let make_not_found_error = || {
        let key = key_epoch.map_or_else(String::new, |epoch| format!("key epoch {epoch} of "));
        ApiError(
            StatusCode::NOT_FOUND,
            format!("this node holds no proof against {key}unit {id}"),
        )
    };
    let key = context.node.read_state(|state| {
        let keys = state.marked_keys.iter().copied();
        keys.filter(|key| key.unit == id && key_epoch.is_none_or(|epoch| epoch == key.epoch))
            .max()
    });
    let key = key.ok_or_else(make_not_found_error)?;
    let proof = request_reply(&context, |reply| Command::ExportProof { key, reply }).await?;
    let disposition = format!("attachment; filename=\"unit-{id}-key-{}.proof\"", key.epoch);
    Ok((
        [(header::CONTENT_DISPOSITION, disposition)],
        proof.ok_or_else(make_not_found_error)?,
    ))
}

pub(super) async fn submit_records(
    State(context): State<Arc<Context>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<SubmitReceipt>, ApiError> {
    if headers
        .get(header::CONTENT_TYPE)
        .is_none_or(|value| value != RECORD_FILE_CONTENT_TYPE)
    {
        let message = format!("the Content-Type header must be {RECORD_FILE_CONTENT_TYPE}");
        return Err(ApiError(StatusCode::UNSUPPORTED_MEDIA_TYPE, message));
    }
    let _permit = context.upload_limit.acquire().await;
    let file = timeout(UPLOAD_TIMEOUT, to_bytes(body, MAX_RECORD_FILE_BYTES))
        .await
        .map_err(|_| {
            ApiError(
                StatusCode::REQUEST_TIMEOUT,
                format!("the upload took over {UPLOAD_TIMEOUT:?}"),
            )
        })?
        .map_err(|error| {
            let message = format!(
                "cannot read a record file of up to {MAX_RECORD_FILE_BYTES} bytes: {error}"
            );
            ApiError(StatusCode::PAYLOAD_TOO_LARGE, message)
        })?;
    let file = file.into();
    let record_count = request_reply(&context, |reply| Command::SubmitRecords { file, reply })
        .await?
        .map_err(|reason| ApiError(StatusCode::UNPROCESSABLE_ENTITY, reason))?;
    Ok(Json(SubmitReceipt { record_count }))
}

/// Polls for the reply, because a blocking receive would stall every other client.
async fn request_reply<T>(
    context: &Context,
    make_command: impl FnOnce(SyncSender<T>) -> Command,
) -> Result<T, ApiError> {
    let (sender, receiver) = mpsc::sync_channel(1);
    context.node.send_command(make_command(sender));
    let receive_reply = async move {
        loop {
            match receiver.try_recv() {
                Err(TryRecvError::Empty) => sleep(REPLY_POLL_INTERVAL).await,
                result => return result.ok(),
            }
        }
    };
    let reply = timeout(REPLY_TIMEOUT, receive_reply)
        .await
        .unwrap_or_default();
    reply.ok_or_else(|| {
        ApiError(
            StatusCode::SERVICE_UNAVAILABLE,
            "the protocol thread did not answer".to_owned(),
        )
    })
}
