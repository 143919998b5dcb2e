//! The selectable protocols.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, VariantNames};

use crate::aggregate::AggregateNode;
use crate::{Boot, Protocol};

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Display,
    EnumString,
    VariantNames,
    Serialize,
    Deserialize,
)]
#[strum(serialize_all = "kebab-case", parse_err_ty = String, parse_err_fn = describe_unknown_name)]
#[serde(rename_all = "kebab-case")]
pub enum ProtocolKind {
    #[default]
    Aggregate,
    /// Signs every fix whatever the fleet's size. See `journal/fixes-per-signature.md`.
    AggregateEveryFix,
}

impl ProtocolKind {
    pub fn start(self, boot: Boot) -> Box<dyn Protocol> {
        match self {
            Self::Aggregate => Box::new(AggregateNode::new(boot, None)),
            Self::AggregateEveryFix => Box::new(AggregateNode::new(boot, Some(1))),
        }
    }
}

fn describe_unknown_name(name: &str) -> String {
    format!(
        "unknown protocol {name:?}; expected one of {}",
        ProtocolKind::VARIANTS.join(", ")
    )
}
