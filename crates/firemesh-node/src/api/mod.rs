//! The HTTP API and the live map.

mod access;
mod adsb;
mod assets;
mod basemap;
mod config;
mod connections;
mod context;
mod disk_reader;
mod document;
mod error;
mod events;
pub mod fleet;
mod geojson;
mod idempotency;
mod local_account;
mod message_requests;
pub mod messages;
mod metrics;
mod picture;
mod proof;
mod records;
mod routes;
mod send_queue;
mod server;
mod snapshot;
mod standbys;
mod status;
mod token;
pub mod topology;
mod track;
mod usng;
mod zone_plan;
pub mod zones;

use std::net::SocketAddr;
use std::sync::Arc;

pub use self::config::*;
pub use self::error::ErrorBody;
pub use self::message_requests::*;
pub use self::picture::*;
pub use self::records::{MAX_RECORD_FILE_BYTES, RECORD_FILE_CONTENT_TYPE};
pub(crate) use self::server::Server;
pub use self::status::*;
pub use self::token::read_token_file;
use crate::alerts::AlertEvaluator;
use crate::handle::NodeHandle;

/// Serves the API on a thread of its own until the process ends. Returns the bound address.
pub fn start_server(config: &ApiConfig, node: NodeHandle) -> anyhow::Result<SocketAddr> {
    let alerts = AlertEvaluator::new(config.alerts, node.clone())?;
    let server = bind(config, node, alerts)?;
    let address = server.get_address();
    server.start()?;
    Ok(address)
}

/// Listens. Clients wait in the backlog until [`Server::start`].
pub(crate) fn bind(
    config: &ApiConfig,
    node: NodeHandle,
    alerts: AlertEvaluator,
) -> anyhow::Result<Server> {
    let context = Arc::new(context::Context::new(config, node, alerts)?);
    Server::bind(config.listen, context)
}

/// Returns the name that the API's JSON gives a variant without fields, such as `no_fix`.
pub fn to_variant_name(variant: &impl serde::Serialize) -> String {
    let value = serde_json::to_value(variant).unwrap_or_default();
    value.as_str().unwrap_or_default().to_owned()
}
