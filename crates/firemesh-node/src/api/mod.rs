//! The HTTP API and the live map.

mod access;
mod config;
mod error;
mod picture;
mod server;
mod snapshot;
mod time;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::ensure;
use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router, middleware};

pub use self::access::read_token_file;
pub use self::config::*;
pub use self::error::ErrorBody;
pub use self::picture::*;
use self::snapshot::Snapshot;
use crate::handle::NodeHandle;

/// Serves the API on a thread of its own until the process ends. Returns the bound address.
pub fn start(config: &ApiConfig, node: NodeHandle) -> anyhow::Result<SocketAddr> {
    let token = config
        .token_file
        .as_deref()
        .map(read_token_file)
        .transpose()?;
    ensure!(
        token.is_some() || config.listen.ip().is_loopback(),
        "api.listen = \"{}\" is not a loopback address, so api.token_file is required",
        config.listen
    );
    let context = Arc::new(Context {
        node,
        token,
        config: config.clone(),
    });
    let router = Router::new()
        .route("/v1/picture", get(get_picture))
        .layer(middleware::from_fn_with_state(
            context.clone(),
            access::authorize_request,
        ))
        .with_state(context);
    server::spawn_server(config.listen, router)
}

struct Context {
    node: NodeHandle,
    token: Option<String>,
    config: ApiConfig,
}

async fn get_picture(State(context): State<Arc<Context>>) -> Json<Picture> {
    Json(Picture::build(
        &Snapshot::capture(&context.node),
        context.config.stale_after_ms,
    ))
}
