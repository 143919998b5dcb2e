//! The options of `firemesh authority rotate` that change what a certificate states.

use clap::{Args, ValueEnum};
use firemesh_log::{UnitDescription, fold_callsign};
use firemesh_types::{UnitKind, UnitRole};

use super::unit_kind::parse_kind;

#[derive(Args)]
pub struct DescriptionChange {
    /// The role of the new keys [default: unchanged].
    #[arg(long)]
    role: Option<RoleArgument>,
    /// The kind of the new keys: crew, drone, aircraft, repeater or viewer [default: unchanged].
    #[arg(long, value_parser = |text: &str| parse_kind(text).map_err(|error| error.get_advice()))]
    kind: Option<UnitKind>,
    /// The radio net of the new keys, or "" for that of the units without one [default: unchanged].
    #[arg(long)]
    net: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum RoleArgument {
    Command,
    None,
}

impl DescriptionChange {
    pub fn apply_to(&self, description: &mut UnitDescription) {
        if let Some(role) = self.role {
            description.role = (role == RoleArgument::Command).then_some(UnitRole::Command);
        }
        if let Some(net) = &self.net {
            description.net = Some(fold_callsign(net.trim())).filter(|net| !net.is_empty());
        }
        description.kind = self.kind.unwrap_or(description.kind);
    }
}
