//! Who may call the API: the bearer token, and the guards against other web sites.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use subtle::ConstantTimeEq;

use super::connections::Connection;
use super::context::Context;
use super::error::ApiError;

pub(super) async fn authorize_request(
    State(context): State<Arc<Context>>,
    Extension(connection): Extension<Connection>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let is_reader = (context.read_token.as_ref())
        .is_some_and(|token| check_token(request.headers(), token).is_ok());
    if is_reader && !request.method().is_safe() {
        let message = "this token is the one of api.read_token_file, which may only read";
        return Err(ApiError(StatusCode::FORBIDDEN, message.to_owned()));
    }
    if let Some(token) = context.token.as_ref().filter(|_| !is_reader) {
        check_token(request.headers(), token)?;
    }
    connection.mark_authorized();
    let _guard = (!request.method().is_safe()).then(|| connection.protect_request());
    Ok(next.run(request).await)
}

/// Guards every path, also those that need no token.
pub(super) async fn refuse_other_sites(
    State(context): State<Arc<Context>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if context.token.is_none() {
        check_loopback_host(request.headers())?;
    }
    check_same_origin(request.headers())?;
    Ok(next.run(request).await)
}

fn get_header(headers: &HeaderMap, name: HeaderName) -> &str {
    let value = headers.get(name).and_then(|value| value.to_str().ok());
    value.unwrap_or_default()
}

fn check_token(headers: &HeaderMap, token: &str) -> Result<(), ApiError> {
    let is_authorized = get_header(headers, header::AUTHORIZATION)
        .split_once(' ')
        .is_some_and(|(scheme, offered)| {
            scheme.eq_ignore_ascii_case("bearer")
                && offered.as_bytes().ct_eq(token.as_bytes()).into()
        });
    if is_authorized {
        return Ok(());
    }
    let message = "the Authorization header must be \"Bearer\" and this node's token";
    Err(ApiError(StatusCode::UNAUTHORIZED, message.to_owned()))
}

/// Stops DNS rebinding: a page whose domain resolves to loopback still sends that domain as `Host`.
fn check_loopback_host(headers: &HeaderMap) -> Result<(), ApiError> {
    let authority = get_header(headers, header::HOST).parse::<Authority>();
    let is_loopback = authority.is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host
                .parse::<IpAddr>()
                .is_ok_and(|address| address.is_loopback())
    });
    if is_loopback {
        return Ok(());
    }
    let message = "without api.token_file, the Host header must be localhost or a loopback address";
    Err(ApiError(StatusCode::FORBIDDEN, message.to_owned()))
}

/// Stops cross-site posts, to which browsers always add `Origin`.
fn check_same_origin(headers: &HeaderMap) -> Result<(), ApiError> {
    let is_same_origin = get_header(headers, header::ORIGIN)
        .split_once("://")
        .is_some_and(|(_, origin)| origin.eq_ignore_ascii_case(get_header(headers, header::HOST)));
    if is_same_origin || !headers.contains_key(header::ORIGIN) {
        return Ok(());
    }
    let message = "the Origin header names another site than the Host header";
    Err(ApiError(StatusCode::FORBIDDEN, message.to_owned()))
}
