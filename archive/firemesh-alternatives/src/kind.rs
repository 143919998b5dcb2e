//! The selectable protocols.

use firemesh_log::Scheme;
use firemesh_proto::{Boot, Protocol};
use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, VariantNames};

use crate::aggregate::AggregateNode;
use crate::digest_pull::DigestPull;
use crate::flood::Flood;
use crate::upgrade::UpgradingNode;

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
    Rotating,
    /// Elected relays and delta coding. It does not recover from an overload.
    Aggregate,
    /// Signs every fix whatever the fleet's size. See `journal/fixes-per-signature.md`.
    AggregateEveryFix,
    /// Half-aggregated Ed25519 in place of the pairing aggregate. It saves about 30% of the CPU,
    /// but carries 250 units, not 900, so it suits only small fleets. See `journal/half-aggregate.md`.
    HalfAggregate,
    /// The baseline. See `journal/baseline.md`.
    DigestPull,
    /// A comparison peer. See `journal/baseline.md`.
    Flood,
}

impl ProtocolKind {
    pub fn start(self, boot: Boot) -> Box<dyn Protocol> {
        match self {
            Self::Rotating => Box::new(UpgradingNode::new(boot)),
            Self::Aggregate => Box::new(AggregateNode::new(boot, Scheme::Aggregate, None)),
            Self::AggregateEveryFix => {
                Box::new(AggregateNode::new(boot, Scheme::Aggregate, Some(1)))
            }
            Self::HalfAggregate => Box::new(AggregateNode::new(boot, Scheme::HalfAggregate, None)),
            Self::DigestPull => Box::new(DigestPull::new(&boot)),
            Self::Flood => Box::new(Flood::new(&boot)),
        }
    }
}

fn describe_unknown_name(name: &str) -> String {
    format!(
        "unknown protocol {name:?}; expected one of {}",
        ProtocolKind::VARIANTS.join(", ")
    )
}
