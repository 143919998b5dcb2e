//! The API's error response.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub struct ErrorBody {
    pub error: String,
    /// The node has signed the request's messages and spreads them, but they are not on its disk.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_signed: bool,
}

/// Of an [`ApiError`] whose messages are signed. The client gets 503 and `is_signed`.
pub(super) const UNSAVED_STATUS: StatusCode = StatusCode::INSUFFICIENT_STORAGE;

/// An extension of a response with `is_signed`.
#[derive(Clone)]
pub(super) struct SignedMarker;

#[derive(Debug)]
pub(super) struct ApiError(pub StatusCode, pub String);

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let Self(status, error) = self;
        let is_signed = status == UNSAVED_STATUS;
        let mut response = (status, Json(ErrorBody { error, is_signed })).into_response();
        if is_signed {
            *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
            response.extensions_mut().insert(SignedMarker);
        }
        if status == StatusCode::UNAUTHORIZED {
            let challenge = HeaderValue::from_static("Bearer");
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, challenge);
        }
        response
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self(rejection.status(), rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self(rejection.status(), rejection.body_text())
    }
}
