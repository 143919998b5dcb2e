//! What units say beside their positions: emergencies, duty states, orders, texts, receipts and zones.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{
    KeyId, MAX_REPORTED_TRACK_COUNT, MAX_UNIT_COUNT, ReportedTrack, Trust, UnitId, UnitSet, UnixMs,
    Zone,
};

pub const MAX_TEXT_BYTES: usize = 200;
/// The limit of a unit's name and of a division's.
pub const MAX_LABEL_BYTES: usize = 64;

/// A hash of the unit and of what it said, so it stays the same when a successor key signs again.
/// With fewer bytes, an issuer could find two orders that share their receipts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MessageId(pub [u8; 20]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DutyState {
    #[default]
    OnDuty,
    Landed,
    OffShift,
    Released,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReceiptState {
    /// The message is on the unit's disk.
    Received,
    /// A person has confirmed it.
    Acknowledged,
}

/// Signatures and files hold the variant's index, so new variants go last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessageBody {
    /// Of the signer's unit. `text` may be empty.
    Emergency {
        text: String,
    },
    /// Ends an emergency, or withdraws a zone.
    Cancellation {
        target: MessageId,
        /// Set if the signer's node repeats the cancellation of this unit, whose key was retired.
        on_behalf_of: Option<UnitId>,
    },
    Receipt {
        message: MessageId,
        state: ReceiptState,
    },
    Duty {
        unit: UnitId,
        state: DutyState,
    },
    Order {
        text: String,
        addressees: UnitSet,
        supersedes: Option<MessageId>,
    },
    /// The receipts that the issuer of `order` has verified. It replaces them.
    Tally {
        order: MessageId,
        received: UnitSet,
        acknowledged: UnitSet,
    },
    /// To every unit with the command role.
    Text {
        text: String,
    },
    /// An empty `division` takes the unit out of its division.
    Division {
        unit: UnitId,
        division: String,
    },
    /// An empty `name` withdraws an earlier one.
    Name {
        unit: UnitId,
        name: String,
    },
    Zone(Box<Zone>),
    /// The aircraft that the signer hears. It replaces the signer's earlier one.
    Traffic(Vec<ReportedTrack>),
    /// The signer took `successor`, which supersedes `order`, before it knew that order's key to be retired.
    Supersession {
        order: MessageId,
        successor: MessageId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub id: MessageId,
    pub key: KeyId,
    /// As the signer claims it. `None` if it had no time.
    pub time_ms: Option<UnixMs>,
    /// Orders the messages that replace each other. It is the signer's best time, or above that of
    /// every competitor that the signer held. A repeated value proves nothing against the key.
    pub serial: u64,
    pub body: MessageBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownMessage {
    pub message: Message,
    /// The present trust in the key. Unless the message can only add alarms or addressees, it was trusted when the node took it.
    pub trust: Trust,
}

/// Why a node did not sign, or did not save, what its user asked for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageRefusal {
    #[error("{name} has {length} bytes of UTF-8; the limit is {limit}")]
    TooLong {
        name: &'static str,
        length: usize,
        limit: usize,
    },
    #[error("{0} contains the character {1:?}, which is not text")]
    InvalidCharacter(&'static str, char),
    #[error("{0} is empty")]
    Empty(&'static str),
    #[error("the traffic report has an invalid track, or over {MAX_REPORTED_TRACK_COUNT}")]
    InvalidTraffic,
    #[error("the zone's shape is invalid: {0}")]
    InvalidShape(&'static str),
    #[error(
        "this unit may have {0} unexpired zones of that kind, with the withdrawn ones; to make \
         room, withdraw or renew the first to expire, and give the new one a later expiry"
    )]
    TooManyZones(usize),
    #[error(
        "this node has no time yet, from its receiver or a neighbour, so it cannot date an expiry"
    )]
    NoTime,
    #[error(
        "this node's time differs from its neighbours', so it cannot date an expiry; use another node"
    )]
    DisputedTime,
    #[error("unit {0} is not enrolled")]
    UnknownUnit(UnitId),
    #[error("this node holds no such message with the id {0}")]
    UnknownMessage(MessageId),
    #[error("only a unit that is certified with the command role may {0}")]
    NoCommandRole(&'static str),
    #[error("the order {0} is not addressed to this unit")]
    NotAddressed(MessageId),
    #[error(
        "this node's key is revoked, replaced or marked, so it signs only emergencies and on_duty"
    )]
    RetiredKey,
    #[error(
        "this unit has sent too many such messages, and may send one more every {interval_s} s"
    )]
    TooFrequent { interval_s: u64 },
    #[error(
        "other messages under this node's key have the highest possible serial, so the key is \
         stolen; rotate it"
    )]
    Outranked,
    #[error(
        "command has not received the oldest of this unit's last {0} texts, which one more would displace"
    )]
    UnreceivedTexts(usize),
    #[error(
        "this unit has {0} orders of the last 24 hours, and one more would displace the order {1}, \
         which is in force; supersede that one, or use another node with the command role"
    )]
    TooManyOrders(usize, MessageId),
    #[error("the order {0} has already superseded that order; read it, and supersede it instead")]
    AlreadySuperseded(MessageId),
    #[error(
        "cannot save the message in the node's state directory: {0}; the node spreads it only \
         while it runs"
    )]
    NotSaved(String),
    #[error("the protocol did not take the message")]
    Unavailable,
}

impl DutyState {
    pub fn is_stood_down(self) -> bool {
        self != Self::OnDuty
    }
}

impl MessageBody {
    pub fn get_text(&self) -> Option<&str> {
        match self {
            Self::Emergency { text } | Self::Order { text, .. } | Self::Text { text } => Some(text),
            _ => None,
        }
    }

    pub fn get_zone(&self) -> Option<&Zone> {
        match self {
            Self::Zone(zone) => Some(zone),
            _ => None,
        }
    }

    /// Returns whether it is of use only for seconds, so that nodes neither store nor reconcile it.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Traffic(_))
    }

    /// Returns whether it can only add alarms. Such a message counts whatever the trust in its key.
    pub fn is_alarming(&self) -> bool {
        matches!(
            self,
            Self::Emergency { .. }
                | Self::Duty {
                    state: DutyState::OnDuty,
                    ..
                }
        )
    }

    /// Returns the message that this one answers.
    pub fn get_target(&self) -> Option<MessageId> {
        match self {
            Self::Cancellation { target: id, .. }
            | Self::Receipt { message: id, .. }
            | Self::Tally { order: id, .. }
            | Self::Supersession { order: id, .. } => Some(*id),
            _ => None,
        }
    }

    /// Returns the order that this order replaces.
    pub fn get_superseded_order(&self) -> Option<MessageId> {
        match self {
            Self::Order { supersedes, .. } => *supersedes,
            _ => None,
        }
    }

    /// Returns the unit whose duty state, division or name it sets.
    pub fn get_subject(&self) -> Option<UnitId> {
        match self {
            Self::Duty { unit, .. } | Self::Division { unit, .. } | Self::Name { unit, .. } => {
                Some(*unit)
            }
            _ => None,
        }
    }

    /// Returns the state that a tally lists for `unit`.
    pub fn get_tallied_state(&self, unit: UnitId) -> Option<ReceiptState> {
        match self {
            Self::Tally { acknowledged, .. } if acknowledged.contains(unit) => {
                Some(ReceiptState::Acknowledged)
            }
            Self::Tally { received, .. } if received.contains(unit) => Some(ReceiptState::Received),
            _ => None,
        }
    }

    /// Checks the limits, which receivers enforce too.
    pub fn validate(&self) -> Result<(), MessageRefusal> {
        if let Some(unit) = (self.get_subject()).filter(|unit| unit.to_index() >= MAX_UNIT_COUNT) {
            return Err(MessageRefusal::UnknownUnit(unit));
        }
        match self {
            Self::Order { text, .. } | Self::Text { text } if text.trim().is_empty() => {
                Err(MessageRefusal::Empty("text"))
            }
            Self::Order { addressees, .. } if addressees.is_empty() => {
                Err(MessageRefusal::Empty("the list of addressees"))
            }
            Self::Division { division, .. } => {
                check_text("division", division, MAX_LABEL_BYTES, &[])
            }
            Self::Name { name, .. } => check_text("name", name, MAX_LABEL_BYTES, &[]),
            Self::Traffic(tracks)
                if tracks.len() > MAX_REPORTED_TRACK_COUNT
                    || !tracks.iter().all(ReportedTrack::is_valid) =>
            {
                Err(MessageRefusal::InvalidTraffic)
            }
            Self::Zone(zone) => {
                check_text("name", &zone.name, MAX_LABEL_BYTES, &[]).and(zone.validate())
            }
            _ => (self.get_text()).map_or(Ok(()), |text| {
                check_text("text", text, MAX_TEXT_BYTES, &['\n', '\t'])
            }),
        }
    }
}

/// Refuses what a terminal would execute, and what XML cannot hold.
fn check_text(
    name: &'static str,
    text: &str,
    limit: usize,
    allowed_controls: &[char],
) -> Result<(), MessageRefusal> {
    let length = text.len();
    if length > limit {
        return Err(MessageRefusal::TooLong {
            name,
            length,
            limit,
        });
    }
    let is_invalid = |character: &char| {
        character.is_control() && !allowed_controls.contains(character)
            || matches!(character, '\u{fffe}' | '\u{ffff}')
    };
    (text.chars().find(is_invalid)).map_or(Ok(()), |character| {
        Err(MessageRefusal::InvalidCharacter(name, character))
    })
}

impl MessageId {
    pub const MIN: Self = Self([0; 20]);
    pub const MAX: Self = Self([u8::MAX; 20]);
}

impl fmt::Display for MessageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for MessageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for MessageId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        (hex::FromHex::from_hex(text).map(Self))
            .map_err(|_| format!("the message id {text:?} is not 40 hexadecimal digits"))
    }
}
