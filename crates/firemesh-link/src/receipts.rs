//! Tells the senders of data which of their frames arrived.
//!
//! A receipt names a sender's latest frame, and has a bit for each of those before it. So it proves
//! a loss whatever the delay is, and any later receipt replaces a lost one.

use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_types::UnitId;

use crate::parameters::*;

const COUNT_BITS: u32 = 3;
pub const MAX_RECEIPT_COUNT: usize = (1 << COUNT_BITS) - 1;
const UNIT_BITS: u32 = 13;
const SEQUENCE_BITS: u32 = 7;
const MASK_BITS: u32 = 12;
pub const RECEIPT_BYTES: usize = ((UNIT_BITS + SEQUENCE_BITS + MASK_BITS) / 8) as usize;
const MAX_SENDER_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub sender: UnitId,
    /// The low bits of the latest frame's sequence number.
    sequence: u16,
    /// Bit `n` is set if the frame `n + 1` before it arrived.
    mask: u16,
}

/// The senders that await receipts from this node, least recent first.
#[derive(Default)]
pub struct ReceiptLog {
    senders: Vec<Sender>,
}

struct Sender {
    unit: UnitId,
    sequence: u16,
    /// Bit `n` is set if the frame `n` before `sequence` arrived.
    mask: u64,
    /// When its last frame that asks for a receipt arrived.
    asked_ms: Ms,
    /// That frame's sequence number, until a receipt from any node has covered it.
    unanswered: Option<u16>,
}

impl Receipt {
    pub fn new(sender: UnitId, sequence: u16, mask: u16) -> Self {
        Self {
            sender: UnitId(sender.0 % (1 << UNIT_BITS)),
            sequence: sequence % (1 << SEQUENCE_BITS),
            mask: mask % (1 << MASK_BITS),
        }
    }

    /// Returns the latest frame's full sequence number, if the sender is at `current_sequence`.
    pub fn expand_sequence(&self, current_sequence: u16) -> u16 {
        let age = current_sequence.wrapping_sub(self.sequence) % (1 << SEQUENCE_BITS);
        current_sequence.wrapping_sub(age)
    }

    /// Returns whether the frame arrived, or `None` if the receipt does not cover it.
    pub fn has_frame(&self, sequence: u16) -> Option<bool> {
        let age = self.sequence.wrapping_sub(sequence) % (1 << SEQUENCE_BITS);
        (u32::from(age) <= MASK_BITS).then(|| age == 0 || self.mask >> (age - 1) & 1 == 1)
    }

    /// `receipts` has at most `MAX_RECEIPT_COUNT` elements.
    pub fn write_list(writer: &mut BitWriter, receipts: &[Self]) {
        writer.write_bits(COUNT_BITS, receipts.len() as u64);
        for receipt in receipts {
            writer.write_bits(UNIT_BITS, receipt.sender.0.into());
            writer.write_bits(SEQUENCE_BITS, receipt.sequence.into());
            writer.write_bits(MASK_BITS, receipt.mask.into());
        }
    }

    pub fn read_list(reader: &mut BitReader) -> Option<Vec<Self>> {
        let count = reader.read_bits(COUNT_BITS)?;
        let read_receipt = |_| {
            Some(Self {
                sender: UnitId(reader.read_bits(UNIT_BITS)? as u16),
                sequence: reader.read_bits(SEQUENCE_BITS)? as u16,
                mask: reader.read_bits(MASK_BITS)? as u16,
            })
        };
        (0..count).map(read_receipt).collect()
    }
}

impl ReceiptLog {
    /// Takes any authentic frame with a sequence number. Data frames and probes ask for a receipt.
    pub fn observe_frame(&mut self, now_ms: Ms, unit: UnitId, sequence: u16, is_asking: bool) {
        let index = self.senders.iter().position(|sender| sender.unit == unit);
        let mut sender = index.map_or_else(
            || Sender {
                unit,
                sequence,
                mask: 0,
                asked_ms: NEVER,
                unanswered: None,
            },
            |index| self.senders.remove(index),
        );
        // A radio's latency can reorder frames.
        match u32::from(sender.sequence.wrapping_sub(sequence)) {
            age @ 0..=MASK_BITS => sender.mask |= 1 << age,
            _ => {
                let step_count = sequence.wrapping_sub(sender.sequence);
                sender.mask = sender.mask.unbounded_shl(step_count.into()) | 1;
                sender.sequence = sequence;
            }
        }
        if is_asking {
            (sender.asked_ms, sender.unanswered) = (now_ms, Some(sequence));
        }
        if self.senders.len() == MAX_SENDER_COUNT {
            self.senders.remove(0);
        }
        self.senders.push(sender);
    }

    /// Takes receipts that are on air. A jammer takes a frame at all listeners alike, so their senders have them too.
    pub fn observe_receipts(&mut self, receipts: &[Receipt]) {
        for sender in &mut self.senders {
            let covers_frame = |sequence: &mut u16| {
                (receipts.iter()).any(|receipt| {
                    receipt.sender == sender.unit && receipt.has_frame(*sequence) == Some(true)
                })
            };
            sender.unanswered.take_if(covers_frame);
        }
    }

    /// Returns each sender that no receipt has answered, and when it asked.
    pub fn iter_unanswered(&self) -> impl Iterator<Item = (UnitId, Ms)> {
        (self.senders.iter())
            .filter(|sender| sender.unanswered.is_some())
            .map(|sender| (sender.unit, sender.asked_ms))
    }

    /// Returns receipts for up to `max_count` senders that have asked since `since_ms`, for a frame that is about to be sent.
    pub fn take_receipts(&mut self, since_ms: Ms, max_count: usize) -> Vec<Receipt> {
        let mut senders = Vec::from_iter(
            self.senders
                .iter_mut()
                .filter(|sender| sender.asked_ms >= since_ms),
        );
        senders.sort_by_key(|sender| (sender.unanswered.is_none(), -sender.asked_ms));
        let take_receipt = |sender: &mut Sender| {
            sender.unanswered = None;
            Receipt::new(sender.unit, sender.sequence, (sender.mask >> 1) as u16)
        };
        (senders.into_iter().take(max_count.min(MAX_RECEIPT_COUNT)))
            .map(take_receipt)
            .collect()
    }
}
