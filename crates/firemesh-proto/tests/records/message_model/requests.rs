//! What the users of one node ask for.

use firemesh_types::{
    DutyState, Message, MessageBody, MessageId, PerimeterVertex, ReceiptState, UnitId, UnixMs,
    Zone, ZoneKind, ZoneShape,
};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::board::{Board, Fact};
use super::{COMMAND_COUNT, DAY_MS, NODE_COUNT, UNIT_COUNT};

#[derive(Clone, Copy, Debug)]
pub enum RequestKind {
    Emergency,
    /// Raises an emergency, and cancels it at the next request.
    BeaconTest,
    Cancellation,
    Order,
    Supersession,
    Text,
    Acknowledgement,
    Duty,
    Zone,
}

/// A key holds 16 open emergencies with different texts at most.
const EMERGENCY_TEXT_COUNT: u32 = 10;
const BEACON_TEXT: &str = "Beacon";

impl RequestKind {
    pub fn draw(rng: &mut impl Rng, node_index: usize) -> Self {
        use RequestKind::*;
        let kinds = [
            Emergency,
            BeaconTest,
            Cancellation,
            Text,
            Acknowledgement,
            Acknowledgement,
            Duty,
            Zone,
        ];
        match node_index < COMMAND_COUNT && rng.random_bool(0.5) {
            true => *[Order, Order, Supersession].choose(rng).unwrap(),
            false => *kinds.choose(rng).unwrap(),
        }
    }

    /// Returns `None` if `board` shows nothing that the request could refer to.
    pub fn draw_body(
        self,
        rng: &mut impl Rng,
        board: &Board,
        node_index: usize,
        now_ms: UnixMs,
    ) -> Option<MessageBody> {
        let (unit, is_command) = (UnitId(node_index as u16), node_index < COMMAND_COUNT);
        let text = format!("Text {}", rng.random::<u32>());
        let lacks_fact = |message: &Message, fact| !board.has_fact(message.id, fact);
        let messages = board.messages.values();
        Some(match self {
            Self::Emergency => MessageBody::Emergency {
                text: if rng.random_bool(0.1) {
                    format!("Danger {}", rng.random_range(0..EMERGENCY_TEXT_COUNT))
                } else {
                    String::new()
                },
            },
            Self::BeaconTest => {
                let text = BEACON_TEXT.to_owned();
                let body = MessageBody::Emergency { text };
                let mut open = messages.filter(|held| {
                    held.key.unit == unit && held.body == body && lacks_fact(held, Fact::Cancelled)
                });
                open.next()
                    .map(|beacon| create_cancellation(beacon.id))
                    .unwrap_or(body.clone())
            }
            Self::Cancellation => {
                let open = messages.filter(|held| {
                    matches!(
                        held.body,
                        MessageBody::Emergency { .. } | MessageBody::Zone(_)
                    ) && (is_command || held.key.unit == unit)
                        && lacks_fact(held, Fact::Cancelled)
                });
                create_cancellation(open.choose(rng)?.id)
            }
            Self::Order => MessageBody::Order {
                text,
                addressees: match rng.random_range(0..10) {
                    0 => (0..UNIT_COUNT as u16)
                        .map(UnitId)
                        .filter(|other| *other != unit)
                        .collect(),
                    _ => [UnitId(rng.random_range(COMMAND_COUNT..=NODE_COUNT) as u16)]
                        .into_iter()
                        .collect(),
                },
                supersedes: None,
            },
            Self::Supersession => {
                let orders = messages.filter_map(|held| match &held.body {
                    MessageBody::Order { addressees, .. } if lacks_fact(held, Fact::Superseded) => {
                        Some((held.id, addressees))
                    }
                    _ => None,
                });
                let (id, addressees) = orders.choose(rng)?;
                MessageBody::Order {
                    text,
                    addressees: addressees.clone(),
                    supersedes: Some(id),
                }
            }
            Self::Text => MessageBody::Text { text },
            Self::Acknowledgement => {
                let state = ReceiptState::Acknowledged;
                let pending = messages.filter(|held| {
                    let is_addressed = match &held.body {
                        MessageBody::Order { addressees, .. } => addressees.contains(unit),
                        MessageBody::Text { .. } => is_command && held.key.unit != unit,
                        body => matches!(body, MessageBody::Emergency { .. }),
                    };
                    is_addressed && lacks_fact(held, Fact::Answered(unit, state))
                });
                let message = pending.choose(rng)?.id;
                MessageBody::Receipt { message, state }
            }
            Self::Duty => MessageBody::Duty {
                unit: if is_command {
                    UnitId(rng.random_range(0..UNIT_COUNT) as u16)
                } else {
                    unit
                },
                state: *[DutyState::OnDuty, DutyState::OffShift]
                    .choose(rng)
                    .unwrap(),
            },
            Self::Zone => MessageBody::Zone(Box::new(Zone {
                kind: match is_command {
                    true => *[ZoneKind::SafetyZone, ZoneKind::DropZone]
                        .choose(rng)
                        .unwrap(),
                    false => ZoneKind::SpotFire,
                },
                name: text,
                shape: ZoneShape::Circle {
                    center: PerimeterVertex::default(),
                    radius_m: 100,
                },
                expiry_ms: now_ms + DAY_MS,
                drawing_tag: None,
                excluded_keys: Vec::new(),
            })),
        })
    }
}

fn create_cancellation(target: MessageId) -> MessageBody {
    MessageBody::Cancellation {
        target,
        on_behalf_of: None,
    }
}
