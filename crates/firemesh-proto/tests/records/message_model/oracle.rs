//! What the users were promised, and whether the boards keep it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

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
    /// The texts that command has received, and the emergencies that a later open one repeats.
    ended_ids: BTreeSet<MessageId>,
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
        // The known limit: a signer cannot spare a message that it has lost with its disk and not got back.
        let unknown = self.targets.values().filter(|(old, _)| {
            old.key.unit == unit
                && discriminant(&old.body) == discriminant(body)
                && !board.has_fact(old.id, Fact::Shown)
                && self
                    .confirmations
                    .get(&(old.id, Fact::Shown))
                    .is_some_and(|confirmation| !confirmation.is_on_disk)
                && !matches!(body, MessageBody::Order { .. })
        });
        self.ended_ids
            .extend(Vec::from_iter(unknown.map(|(old, _)| old.id)));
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
            let is_kept =
                confirmation.is_on_disk || boards.iter().any(|board| board.has_fact(*id, *fact));
            // A quota may have displaced the target with its cancellation.
            self.ended_ids
                .extend((!is_kept && *fact == Fact::Cancelled).then_some(id));
            is_kept
        });
    }

    /// Checks each confirmed fact at its own node, and if `is_converged` at all nodes.
    pub fn check_boards(
        &mut self,
        boards: &[Board],
        now_ms: UnixMs,
        is_converged: bool,
    ) -> Result<(), String> {
        boards.iter().for_each(|board| self.observe_endings(board));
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
                            || self.was_ended(*id)
                            || is_replaced(board, target));
                if !is_kept {
                    return Err(format!("node {index} lacks {fact:?} of {target:?}"));
                }
            }
        }
        Ok(())
    }

    /// Records the messages that have ended without a request of their own, before a quota displaces them.
    pub fn observe_endings(&mut self, board: &Board) {
        let open_emergencies = Vec::from_iter(board.messages.values().filter(|held| {
            matches!(held.body, MessageBody::Emergency { .. })
                && !board.has_fact(held.id, Fact::Cancelled)
        }));
        for (id, (target, _)) in &self.targets {
            let is_ended = match target.body {
                MessageBody::Text { .. } => is_received_by_command(board, target),
                MessageBody::Emergency { .. } => open_emergencies.iter().any(|open| {
                    (open.key.unit, &open.body) == (target.key.unit, &target.body)
                        && open.serial > target.serial
                }),
                _ => false,
            };
            self.ended_ids.extend(is_ended.then_some(id));
        }
    }

    fn was_ended(&self, id: MessageId) -> bool {
        self.ended_ids.contains(&id)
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

/// Returns whether `target` is a duty state that its signer has replaced.
fn is_replaced(board: &Board, target: &Message) -> bool {
    target.body.get_subject().is_some()
        && board.messages.values().any(|other| {
            (other.key.unit, other.body.get_subject())
                == (target.key.unit, target.body.get_subject())
                && other.serial >= target.serial
        })
}

fn is_received_by_command(board: &Board, text: &Message) -> bool {
    ((0..COMMAND_COUNT as u16).map(UnitId))
        .filter(|unit| *unit != text.key.unit)
        .any(|unit| board.has_fact(text.id, Fact::Answered(unit, ReceiptState::Received)))
}
