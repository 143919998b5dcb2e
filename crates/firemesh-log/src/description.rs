//! What a certificate states about its unit.

use firemesh_types::{UnitKind, UnitRole};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "DescriptionData", into = "DescriptionData")]
pub struct UnitDescription {
    pub callsign: String,
    pub kind: UnitKind,
    pub role: Option<UnitRole>,
    /// The division at the time of issue.
    pub division: Option<String>,
    /// The unit's radio net, in lower case. The units without one share a net.
    pub net: Option<String>,
}

impl UnitDescription {
    /// Returns a description without a role, a division or a net.
    pub fn new(callsign: &str, kind: UnitKind) -> Self {
        Self {
            callsign: callsign.to_owned(),
            kind,
            role: None,
            division: None,
            net: None,
        }
    }
}

/// The first two variants have the bytes of the kind and callsign that the first release signed.
/// Each description has one encoding, because signatures are checked against a new serialization.
#[derive(Serialize, Deserialize)]
enum DescriptionData {
    Crew(String),
    Drone(String),
    Extended(
        String,
        UnitKind,
        Option<UnitRole>,
        Option<String>,
        Option<String>,
    ),
}

impl From<UnitDescription> for DescriptionData {
    fn from(description: UnitDescription) -> Self {
        let callsign = description.callsign;
        match (
            description.kind,
            description.role,
            description.division,
            description.net,
        ) {
            (UnitKind::Crew, None, None, None) => Self::Crew(callsign),
            (UnitKind::Drone, None, None, None) => Self::Drone(callsign),
            (kind, role, division, net) => Self::Extended(callsign, kind, role, division, net),
        }
    }
}

impl From<DescriptionData> for UnitDescription {
    fn from(data: DescriptionData) -> Self {
        let (callsign, kind, role, division, net) = match data {
            DescriptionData::Crew(callsign) => (callsign, UnitKind::Crew, None, None, None),
            DescriptionData::Drone(callsign) => (callsign, UnitKind::Drone, None, None, None),
            DescriptionData::Extended(callsign, kind, role, division, net) => {
                (callsign, kind, role, division, net)
            }
        };
        Self {
            callsign,
            kind,
            role,
            division,
            net,
        }
    }
}
