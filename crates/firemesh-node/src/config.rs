//! The node's configuration file.

pub mod checks;

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use firemesh_backhaul::BackhaulConfig;
use firemesh_proto::ProtocolKind;
use serde::Deserialize;
use toml::de::{DeTable, DeValue};

use crate::adsb::AdsbConfig;
use crate::api::ApiConfig;
use crate::output::OutputConfig;
use crate::position::{FixedPosition, PositionConfig};
use crate::radio::RadioConfig;
use crate::radio::second::SecondRadioConfig;
use crate::setting::{SettingError, ensure_setting};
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
    /// Linux's power_supply class, which has the host's batteries.
    #[serde(default = "get_default_power_supply_directory")]
    pub power_supply_directory: PathBuf,
    #[serde(default)]
    pub protocol: ProtocolKind,
    /// Only a node with a backhaul may lack it.
    pub radio: Option<RadioConfig>,
    pub second_radio: Option<SecondRadioConfig>,
    pub backhaul: Option<BackhaulConfig>,
    #[serde(default)]
    pub api: ApiConfig,
    pub position: Option<PositionConfig>,
    pub fixed_position: Option<FixedPosition>,
    #[serde(default)]
    pub adsb: AdsbConfig,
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
        config.validate().map_err(|error| {
            let line = find_line_number(&text, &error.key_path);
            anyhow!("{}, line {line}: {error}", path.display())
        })?;
        config.resolve_paths(path.parent().unwrap_or(Path::new("")));
        Ok(config)
    }

    /// Checks all that does not depend on the device.
    fn validate(&self) -> Result<(), SettingError> {
        if let Some(cot) = &self.output.cot {
            cot.validate()?;
        }
        if let Some(traffic) = &self.output.mavlink {
            traffic.validate(self.position.as_ref())?;
        }
        ensure_setting!(
            "radio",
            self.radio.is_some() || self.backhaul.is_some(),
            "missing table [radio.udp], which a node without [backhaul] needs"
        );
        ensure_setting!(
            "backhaul",
            self.backhaul
                .as_ref()
                .is_none_or(|backhaul| backhaul.listen.is_some() || !backhaul.hubs.is_empty()),
            "[backhaul] needs hubs to dial, or an address in listen"
        );
        if let Some(RadioConfig::Udp(radio)) = &self.radio {
            radio.validate()?;
        }
        if let Some(radio) = &self.second_radio {
            radio.validate(self.radio.as_ref())?;
        }
        if let Some(position) = &self.fixed_position {
            position.validate()?;
        }
        self.api.validate()
    }

    fn resolve_paths(&mut self, base_directory: &Path) {
        let resolve = |path: &mut PathBuf| *path = base_directory.join(&*path);
        resolve(&mut self.identity_file);
        resolve(&mut self.roster_file);
        resolve(&mut self.state_directory);
        resolve(&mut self.power_supply_directory);
        self.api.resolve_paths(base_directory);
        if let Some(server) = (self.output.cot.as_mut()).and_then(|cot| cot.tak_server.as_mut()) {
            server.resolve_paths(base_directory);
        }
        if let Some(position) = &mut self.position {
            position.resolve_paths(base_directory);
        }
    }
}

/// Returns the line of the deepest value on `key_path` that `text` has.
fn find_line_number(text: &str, key_path: &str) -> usize {
    let root = DeTable::parse(text).map(|table| DeValue::Table(table.into_inner()));
    let values = key_path.split('.').scan(root.as_ref().ok(), |table, key| {
        let value = (*table)?.get(key)?;
        *table = Some(value.get_ref());
        Some(value)
    });
    let offset = values.last().map_or(0, |value| value.span().start);
    1 + text
        .bytes()
        .take(offset)
        .filter(|byte| *byte == b'\n')
        .count()
}

fn get_default_identity_file() -> PathBuf {
    "identity.key".into()
}

fn get_default_roster_file() -> PathBuf {
    "roster.bin".into()
}

fn get_default_power_supply_directory() -> PathBuf {
    "/sys/class/power_supply".into()
}

fn get_default_state_directory() -> PathBuf {
    "state".into()
}
