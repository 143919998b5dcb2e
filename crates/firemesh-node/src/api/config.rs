//! The `[api]` table of a node's configuration.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use firemesh_alerts::AlertConfig;
use serde::{Deserialize, Serialize};

use crate::setting::{SettingError, ensure_setting};

pub const DEFAULT_LISTEN_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 7600);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// Port 0 selects a free port. Any address but loopback requires `token_file`.
    pub listen: SocketAddr,
    /// A file that holds the bearer token that every client must send.
    pub token_file: Option<PathBuf>,
    /// A file that holds a second token, with which a client can read and cannot make the node sign.
    pub read_token_file: Option<PathBuf>,
    /// A position older than this is shown as stale.
    pub stale_after_ms: u32,
    pub alerts: AlertConfig,
    pub basemap: Option<BasemapConfig>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BasemapConfig {
    /// Holds Web Mercator raster tiles as `ZOOM/X/Y.png`, `.jpg` or `.webp`, with Y = 0 in the north.
    pub directory: PathBuf,
    /// The credit that the tiles' licence requires. The map shows it.
    #[serde(default)]
    pub attribution: String,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            listen: DEFAULT_LISTEN_ADDRESS,
            token_file: None,
            read_token_file: None,
            stale_after_ms: 5000,
            alerts: AlertConfig::default(),
            basemap: None,
        }
    }
}

impl ApiConfig {
    pub(crate) fn validate(&self) -> Result<(), SettingError> {
        ensure_setting!(
            "api.listen",
            self.token_file.is_some() || self.listen.ip().is_loopback(),
            "api.listen = \"{}\" is not a loopback address, so api.token_file is required",
            self.listen
        );
        ensure_setting!(
            "api.read_token_file",
            self.token_file.is_some() || self.read_token_file.is_none(),
            "api.read_token_file needs api.token_file"
        );
        ensure_setting!(
            "api.stale_after_ms",
            self.stale_after_ms > 0,
            "api.stale_after_ms must be positive"
        );
        (self.alerts.validate()).map_err(|error| SettingError {
            key_path: format!("api.alerts.{}", error.name),
            message: format!("api.alerts.{error}"),
        })
    }

    /// Makes each relative path relative to `base_directory`.
    pub fn resolve_paths(&mut self, base_directory: &Path) {
        for path in self.token_file.iter_mut().chain(&mut self.read_token_file) {
            *path = base_directory.join(&*path);
        }
        if let Some(basemap) = &mut self.basemap {
            basemap.directory = base_directory.join(&basemap.directory);
        }
    }
}
