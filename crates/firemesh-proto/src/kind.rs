//! The protocol's name in `--protocol` and in `node.toml`.

use std::str::FromStr;

use serde::{Deserialize, Serialize};
use strum::Display;

use crate::upgrade::UpgradingNode;
use crate::{Boot, Protocol};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Display, Serialize, Deserialize)]
#[strum(serialize_all = "kebab-case")]
#[serde(rename_all = "kebab-case", try_from = "String")]
pub enum ProtocolKind {
    #[default]
    Rotating,
}

impl ProtocolKind {
    pub fn start(self, boot: Boot) -> Box<dyn Protocol> {
        Box::new(UpgradingNode::new(boot))
    }
}

impl FromStr for ProtocolKind {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "rotating" => Ok(Self::Rotating),
            _ => Err(format!(
                "unknown protocol {name:?}; the only protocol is \"rotating\", and archive/README.md lists the commits that run earlier ones"
            )),
        }
    }
}

impl TryFrom<String> for ProtocolKind {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        name.parse()
    }
}
