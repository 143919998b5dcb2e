//! The `[api]` table of a node's configuration.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub const DEFAULT_LISTEN_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 7600);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// Port 0 selects a free port. Any address but loopback requires `token_file`.
    pub listen: SocketAddr,
    /// A file that holds the bearer token that every client must send.
    pub token_file: Option<PathBuf>,
    /// A position older than this is shown as stale.
    pub stale_after_ms: u32,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            listen: DEFAULT_LISTEN_ADDRESS,
            token_file: None,
            stale_after_ms: 5000,
        }
    }
}

impl ApiConfig {
    /// Makes each relative path relative to `base_directory`.
    pub fn resolve_paths(&mut self, base_directory: &Path) {
        if let Some(path) = &mut self.token_file {
            *path = base_directory.join(&*path);
        }
    }
}
