//! `flood_messages`: a forwarder that signs ever newer messages of every kind that its key may send.
//!
//! Each is valid and displaces an earlier one, so a node that has no limit floods them all. None is
//! forged, because a node would then ignore the sender.

use std::time::Duration;

use firemesh_dissemination::wire::item::encode_fragments;
use firemesh_log::{MessageStamp, SignedMessage};
use firemesh_proto::Output;
use firemesh_types::{
    DutyState, MAX_TEXT_BYTES, MessageBody, MessageId, Monotonic, ReceiptState, UnixMs,
};
use rand::Rng;

use super::transmitter::Transmitter;
use crate::rogue::behavior::{Behavior, Context};

/// About half of a forwarder's rate. A rogue that filled its queue would be a jammer.
const BYTES_PER_S: f64 = 10_000.0;
/// Leaves a frame room for the tags of the neighbours.
const FRAME_PAYLOAD_BYTES: usize = 400;
/// A text of this age expires within a second, and so frees its share of the quota.
const EXPIRING_AGE_MS: UnixMs = 24 * 3_600_000 - 1000;

#[derive(Default)]
pub struct MessageFlood {
    transmitter: Transmitter,
    last_emergency: Option<SignedMessage>,
    last_serial: u64,
    next_frame_at: Monotonic,
}

impl Behavior for MessageFlood {
    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        Some(self.transmitter.restamp_output(context, output))
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        if context.now >= self.next_frame_at {
            let (mut items, mut byte_count) = (Vec::new(), 0);
            while byte_count < FRAME_PAYLOAD_BYTES {
                if let Some(message) = self.sign_message(context) {
                    byte_count += message.get_bytes().len();
                    items.extend(encode_fragments(
                        false,
                        message.get_bytes(),
                        2 * FRAME_PAYLOAD_BYTES,
                    ));
                }
            }
            self.next_frame_at =
                context.now + Duration::from_secs_f64(byte_count as f64 / BYTES_PER_S);
            if context.can_transmit() {
                let audience = context.situation.honest_neighbours.clone();
                self.transmitter.send_items(context, &items, audience);
            }
        }
        self.next_frame_at - context.now
    }

    fn is_relay(&self) -> bool {
        true
    }
}

impl MessageFlood {
    /// Returns `None` for a kind that the key may not send.
    fn sign_message(&mut self, context: &mut Context) -> Option<SignedMessage> {
        let (text, unit) = ("x".repeat(MAX_TEXT_BYTES), context.get_unit());
        let (mut time_ms, mut emergency) = (context.get_unix_ms(), None);
        let message = MessageId(context.rng.random());
        let body = match context.rng.random_range(0..9) {
            0 | 1 => MessageBody::Emergency { text },
            2 => {
                emergency = self.last_emergency.take();
                MessageBody::Cancellation {
                    target: emergency.as_ref()?.get_message().id,
                    on_behalf_of: None,
                }
            }
            3 => MessageBody::Text { text },
            4 => {
                time_ms -= EXPIRING_AGE_MS;
                MessageBody::Text { text }
            }
            5 => MessageBody::Duty {
                unit,
                state: DutyState::OnDuty,
            },
            6 => MessageBody::Receipt {
                message,
                state: ReceiptState::Received,
            },
            7 => MessageBody::Receipt {
                message,
                state: ReceiptState::Acknowledged,
            },
            _ => MessageBody::Order {
                text,
                addressees: context
                    .situation
                    .honest_neighbours
                    .iter()
                    .copied()
                    .collect(),
                supersedes: None,
            },
        };
        self.last_serial = (self.last_serial + 1).max(context.get_unix_ms() as u64);
        let stamp = MessageStamp {
            time_ms: Some(time_ms),
            serial: self.last_serial,
            nonce: 0,
        };
        let signed =
            SignedMessage::sign(&context.boot.identity, stamp, body, emergency.as_ref()).ok()?;
        if let MessageBody::Emergency { .. } = signed.get_message().body {
            self.last_emergency = Some(signed.clone());
        }
        Some(signed)
    }
}
