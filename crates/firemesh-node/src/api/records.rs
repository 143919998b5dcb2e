//! `/v1/records`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use futures_util::{TryStreamExt, stream};
use tokio::time::timeout;

use super::context::Context;
use super::error::ApiError;
use crate::handle::Command;
use crate::submission::SubmitReceipt;

/// Holds the certificates of the largest enrolment, with the longest callsigns.
pub const MAX_RECORD_FILE_BYTES: usize = 6 * 1024 * 1024;
/// No HTML form can send this type, so another site cannot post without a CORS preflight.
pub const RECORD_FILE_CONTENT_TYPE: &str = "application/octet-stream";

const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// The file of the largest incident has 5 MB, so it is encoded as the client reads it.
pub(super) async fn export_records(
    State(context): State<Arc<Context>>,
) -> Result<impl IntoResponse, ApiError> {
    let permit = context.export_limit.clone().acquire_owned().await;
    let snapshot = (context.request_reply(|reply| Command::ExportRecords { reply })).await?;
    let parts = snapshot.into_file_parts().map(move |part| {
        // The permit lasts as long as the body.
        let _permit = &permit;
        Ok::<_, Infallible>(part)
    });
    let headers = [(header::CONTENT_TYPE, RECORD_FILE_CONTENT_TYPE)];
    Ok((headers, Body::from_stream(stream::iter(parts))))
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
    let file = timeout(UPLOAD_TIMEOUT, read_file(body))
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
    let receipt = context
        .request_reply(|reply| Command::SubmitRecords { file, reply })
        .await?
        .map_err(|reason| ApiError(StatusCode::UNPROCESSABLE_ENTITY, reason))?;
    Ok(Json(receipt))
}

/// Copies each chunk at once, because a chunk of any size keeps a whole receive buffer alive.
async fn read_file(body: Body) -> anyhow::Result<Vec<u8>> {
    let (mut chunks, mut file) = (body.into_data_stream(), Vec::new());
    while let Some(chunk) = chunks.try_next().await? {
        let length = file.len() + chunk.len();
        anyhow::ensure!(length <= MAX_RECORD_FILE_BYTES, "length limit exceeded");
        file.extend_from_slice(&chunk);
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use firemesh_log::{Authority, MAX_CALLSIGN_BYTES, Record, encode_record_file};
    use firemesh_types::{MAX_UNIT_COUNT, UnitKind};

    use super::*;

    #[test]
    fn largest_enrolment_fits_a_submission() {
        let callsign = "A".repeat(MAX_CALLSIGN_BYTES);
        let identity = Authority::new(&[1; 32], 500).enroll(&callsign, UnitKind::Crew, &[2; 32]);
        let records = vec![Record::Certificate(identity.unwrap().certificate); MAX_UNIT_COUNT];
        // A high unit id takes one byte more.
        assert!(encode_record_file(&records).len() + MAX_UNIT_COUNT <= MAX_RECORD_FILE_BYTES);
    }
}
