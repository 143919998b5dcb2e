//! The `node.toml` that each kind of unit is issued.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use clap::Args;
use firemesh_log::Identity;
use firemesh_node::config::NodeConfig;
use firemesh_node::position::PositionConfig;
use firemesh_types::UnitKind;

#[derive(Args)]
pub struct ConfigArguments {
    /// The node.toml to give to each unit.
    #[arg(long)]
    config: Option<PathBuf>,
    /// The node.toml to give to each drone, in place of --config.
    #[arg(long, value_name = "CONFIG")]
    drone_config: Option<PathBuf>,
}

#[derive(Default)]
pub struct NodeConfigs {
    crew: Option<String>,
    drone: Option<String>,
    repeater: Option<String>,
    viewer: Option<String>,
    /// `--config` has a `[fixed_position]`.
    has_fixed_position: bool,
    /// Both have one file, whose position source suits only one of them.
    has_shared_source: bool,
}

impl ConfigArguments {
    pub fn read_configs(&self) -> anyhow::Result<NodeConfigs> {
        let read_config = |path: &Path| {
            let config = NodeConfig::load(path)?;
            anyhow::Ok((std::fs::read_to_string(path)?, config))
        };
        let shared = self.config.as_deref().map(read_config).transpose()?;
        let drone = self.drone_config.as_deref().map(read_config).transpose()?;
        let (crew, config) = shared.unzip();
        Ok(NodeConfigs {
            has_fixed_position: config
                .as_ref()
                .is_some_and(|config| config.fixed_position.is_some()),
            has_shared_source: drone.is_none()
                && matches!(
                    config.and_then(|config| config.position),
                    Some(PositionConfig::Gpsd { .. } | PositionConfig::Mavlink { .. })
                ),
            drone: drone.map(|(text, _)| text).or(crew.clone()),
            repeater: crew.clone(),
            viewer: crew.clone(),
            crew,
        })
    }
}

impl NodeConfigs {
    pub fn with_defaults(mut self) -> Self {
        self.crew
            .get_or_insert(include_str!("crew.toml").to_owned());
        self.drone
            .get_or_insert(include_str!("drone.toml").to_owned());
        self.repeater
            .get_or_insert(include_str!("repeater.toml").to_owned());
        self.viewer
            .get_or_insert(include_str!("viewer.toml").to_owned());
        self
    }

    pub fn get_text(&self, kind: UnitKind) -> Option<&str> {
        match kind {
            UnitKind::Drone => self.drone.as_deref(),
            UnitKind::Repeater => self.repeater.as_deref(),
            UnitKind::Viewer => self.viewer.as_deref(),
            UnitKind::Crew | UnitKind::Aircraft => self.crew.as_deref(),
        }
    }

    pub fn check_kinds(&self, identities: &[Identity]) -> anyhow::Result<()> {
        let has_kind = |kind| (identities.iter()).any(|identity| identity.certificate.kind == kind);
        ensure!(
            !(self.has_shared_source && has_kind(UnitKind::Crew) && has_kind(UnitKind::Drone)),
            "--config would give crews and drones the same gpsd or MAVLink position source; give \
             the drones' file with --drone-config, even if it is the same"
        );
        ensure!(
            !self.has_fixed_position || identities.len() == 1 && has_kind(UnitKind::Repeater),
            "--config has a [fixed_position], so it suits only a single repeater"
        );
        Ok(())
    }
}
