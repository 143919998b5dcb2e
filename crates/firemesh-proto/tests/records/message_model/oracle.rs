//! What the users were promised, and whether the boards keep it.

use std::collections::BTreeMap;

use firemesh_types::{Message, MessageBody, MessageId, ReceiptState, UnitId, UnixMs};

use super::board::{Board, Fact};
use super::{COMMAND_COUNT, DAY_MS, NODE_COUNT};

/// Nodes drop an expired message within this time.
const EXPIRY_MARGIN_MS: UnixMs = 5000;

struct Confirmation {
    node_index: usize,
    /// False once the disk that it was confirmed on is lost.
    is_on_disk: bool,
}

#[derive(Default)]
pub struct Oracle {
    /// Every message that a confirmed fact is about, with its expiry.
    targets: BTreeMap<MessageId, (Message, UnixMs)>,
    confirmations: BTreeMap<(MessageId, Fact), Confirmation>,
    /// The texts that command has been seen to receive.
    answered_ids: Vec<MessageId>,
}

impl Oracle {
    /// Takes the message `id`, which the node at `node_index` has confirmed at `now_ms` and shows on `board`.
    pub fn add_confirmed(
        &mut self,
        board: &Board,
        node_index: usize,
        id: MessageId,
        body: &MessageBody,
        now_ms: UnixMs,
    ) {
        let unit = UnitId(node_index as u16);
        let facts = match *body {
            MessageBody::Cancellation { target, .. } => vec![(target, Fact::Cancelled)],
            MessageBody::Receipt { message, state } => vec![(message, Fact::Answered(unit, state))],
            MessageBody::Order {
                supersedes: Some(order),
                ..
            } => vec![(id, Fact::Shown), (order, Fact::Superseded)],
            _ => vec![(id, Fact::Shown)],
        };
        for (target, fact) in facts {
            let Some(message) = board.messages.get(&target) else {
                assert!(
                    fact != Fact::Shown,
                    "node {node_index} does not show {body:?}"
                );
                continue;
            };
            let expiry_ms = match &message.body {
                MessageBody::Zone(zone) => zone.expiry_ms,
                MessageBody::Order { .. } | MessageBody::Text { .. } => {
                    message.time_ms.unwrap_or(now_ms) + DAY_MS
                }
                _ => UnixMs::MAX,
            };
            (self.targets.entry(target)).or_insert((message.clone(), expiry_ms));
            let is_on_disk = true;
            (self.confirmations).insert(
                (target, fact),
                Confirmation {
                    node_index,
                    is_on_disk,
                },
            );
        }
    }

    pub fn observe_disk_loss(&mut self, node_index: usize) {
        for confirmation in self.confirmations.values_mut() {
            confirmation.is_on_disk &= confirmation.node_index != node_index;
        }
    }

    /// Call it after a restart. What was only on lost disks is promised no longer.
    pub fn remove_destroyed(&mut self, boards: &[Board]) {
        self.confirmations.retain(|(id, fact), confirmation| {
            confirmation.is_on_disk || boards.iter().any(|board| board.has_fact(*id, *fact))
        });
    }

    /// Checks each confirmed fact at its own node, and if `is_converged` at all nodes.
    pub fn check_boards(
        &mut self,
        boards: &[Board],
        now_ms: UnixMs,
        is_converged: bool,
    ) -> Result<(), String> {
        (self.targets).retain(|_, (_, expiry_ms)| now_ms + EXPIRY_MARGIN_MS < *expiry_ms);
        (self.confirmations).retain(|(id, _), _| self.targets.contains_key(id));
        for ((id, fact), confirmation) in &self.confirmations {
            let (target, _) = &self.targets[id];
            let is_obliged = |index: &usize| {
                is_converged || confirmation.is_on_disk && *index == confirmation.node_index
            };
            for index in (0..NODE_COUNT).filter(is_obliged) {
                let board = &boards[index];
                let is_kept = board.has_fact(*id, *fact)
                    || !board.has_fact(*id, Fact::Shown)
                        && (*fact != Fact::Shown
                            || has_ended(boards, target)
                            || self.was_ended(*id));
                if !is_kept {
                    return Err(format!("node {index} lacks {fact:?} of {target:?}"));
                }
            }
        }
        Ok(())
    }

    /// Records the messages that have ended without a user's request, before any quota displaces them.
    pub fn observe_answers(&mut self, board: &Board) {
        for (id, (target, _)) in &self.targets {
            if matches!(target.body, MessageBody::Text { .. })
                && is_received_by_command(board, target)
                && !self.answered_ids.contains(id)
            {
                self.answered_ids.push(*id);
            }
        }
    }

    fn was_ended(&self, id: MessageId) -> bool {
        self.answered_ids.contains(&id)
            || [Fact::Cancelled, Fact::Superseded]
                .iter()
                .any(|fact| self.confirmations.contains_key(&(id, *fact)))
    }
}

/// Checks that `board` has the receipts which need no person.
pub fn check_receipts(board: &Board) -> Result<(), String> {
    let lacks_receipt = |message: &&Message| match &message.body {
        MessageBody::Order { addressees, .. } => (addressees.iter())
            .filter(|unit| unit.to_index() < NODE_COUNT)
            .any(|unit| !board.has_fact(message.id, Fact::Answered(unit, ReceiptState::Received))),
        MessageBody::Text { .. } => !is_received_by_command(board, message),
        _ => false,
    };
    let message = board.messages.values().find(lacks_receipt);
    message.map_or(Ok(()), |message| {
        Err(format!("a receipt of {message:?} is missing"))
    })
}

/// Returns whether a later message of the same key has replaced `target`.
fn has_ended(boards: &[Board], target: &Message) -> bool {
    let is_replacement = |other: &Message| {
        other.key.unit == target.key.unit
            && match (&target.body, &other.body) {
                (
                    MessageBody::Duty { unit, .. },
                    MessageBody::Duty {
                        unit: other_unit, ..
                    },
                ) => unit == other_unit && other.serial >= target.serial,
                // A repeated press says all that the earlier one said.
                (MessageBody::Emergency { .. }, _) => {
                    other.body == target.body && other.serial > target.serial
                }
                _ => false,
            }
    };
    (boards.iter()).any(|board| (board.messages.values()).any(is_replacement))
}

fn is_received_by_command(board: &Board, text: &Message) -> bool {
    ((0..COMMAND_COUNT as u16).map(UnitId))
        .filter(|unit| *unit != text.key.unit)
        .any(|unit| board.has_fact(text.id, Fact::Answered(unit, ReceiptState::Received)))
}
