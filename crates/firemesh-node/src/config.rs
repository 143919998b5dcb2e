//! The node's configuration file.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use firemesh_alternatives::ProtocolKind;
use serde::Deserialize;

use crate::api::ApiConfig;
use crate::output::OutputConfig;
use crate::position::PositionConfig;
use crate::radio::RadioConfig;
use crate::storage::HistoryConfig;

/// Relative paths in the file are relative to its directory.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    #[serde(default = "get_default_identity_file")]
    pub identity_file: PathBuf,
    #[serde(default = "get_default_roster_file")]
    pub roster_file: PathBuf,
    #[serde(default = "get_default_state_directory")]
    pub state_directory: PathBuf,
    #[serde(default)]
    pub protocol: ProtocolKind,
    pub radio: RadioConfig,
    #[serde(default)]
    pub api: ApiConfig,
    pub position: Option<PositionConfig>,
    #[serde(default)]
    pub output: OutputConfig,
    #[serde(default)]
    pub history: HistoryConfig,
}

impl NodeConfig {
    /// Reads `path` and resolves the relative paths in it. An error names the file, line and cause.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        let mut config: Self = toml::from_str(&text).with_context(|| path.display().to_string())?;
        ensure!(
            config.protocol == ProtocolKind::default()
                || matches!(config.radio, RadioConfig::StandIn(_)),
            "{}: protocol \"{}\" is only for `sim` and `run`, because it has known faults; remove the key `protocol`",
            path.display(),
            config.protocol
        );
        config.resolve_paths(path.parent().unwrap_or(Path::new("")));
        Ok(config)
    }

    /// Checks the ranges of the radio's and the API's values, as a node does at its start.
    pub fn validate(&self) -> anyhow::Result<()> {
        if let RadioConfig::Udp(radio) = &self.radio {
            radio.validate()?;
        }
        self.api.validate()
    }

    fn resolve_paths(&mut self, base_directory: &Path) {
        let resolve = |path: &mut PathBuf| *path = base_directory.join(&*path);
        resolve(&mut self.identity_file);
        resolve(&mut self.roster_file);
        resolve(&mut self.state_directory);
        self.api.resolve_paths(base_directory);
        if let Some(position) = &mut self.position {
            position.resolve_paths(base_directory);
        }
    }
}

fn get_default_identity_file() -> PathBuf {
    "identity.key".into()
}

fn get_default_roster_file() -> PathBuf {
    "roster.bin".into()
}

fn get_default_state_directory() -> PathBuf {
    "state".into()
}
