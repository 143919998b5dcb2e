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

#[cfg(test)]
mod tests {
    use super::*;

    const SENDER: UnitId = UnitId(7);

    /// Returns a log in which `SENDER` has asked for a receipt with each of `sequences`, at time 0.
    fn create_log(sequences: &[u16]) -> ReceiptLog {
        let mut log = ReceiptLog::default();
        for sequence in sequences {
            log.observe_frame(0, SENDER, *sequence, true);
        }
        log
    }

    fn create_receipt(sequences: &[u16]) -> Receipt {
        create_log(sequences).take_receipts(0, 1)[0]
    }

    fn take_senders(log: &mut ReceiptLog, since_ms: Ms, max_count: usize) -> Vec<u16> {
        Vec::from_iter(
            log.take_receipts(since_ms, max_count)
                .iter()
                .map(|receipt| receipt.sender.0),
        )
    }

    #[test]
    fn a_receipt_covers_the_latest_frame_and_twelve_before_it_across_any_wrap_around() {
        for latest in [50u16, 130, 3, u16::MAX] {
            let received = [13, 12, 5, 1, 0].map(|age| latest.wrapping_sub(age));
            let receipt = create_receipt(&received);
            for sequence in (0..=12).map(|age| latest.wrapping_sub(age)) {
                let expected = Some(received.contains(&sequence));
                assert_eq!(
                    receipt.has_frame(sequence),
                    expected,
                    "sequence = {sequence}"
                );
            }
            assert_eq!(receipt.has_frame(latest.wrapping_sub(13)), None);
            assert_eq!(receipt.has_frame(latest.wrapping_add(1)), None);
        }
    }

    #[test]
    fn a_sequence_number_expands_until_the_sender_is_127_frames_ahead() {
        for latest in [0, 127, 1000, u16::MAX] {
            for age in [0, 1, 127] {
                assert_eq!(
                    Receipt::new(SENDER, latest, 0).expand_sequence(latest.wrapping_add(age)),
                    latest
                );
            }
        }
    }

    #[test]
    fn reordered_and_duplicate_frames_give_the_same_receipt() {
        let expected = create_receipt(&[u16::MAX - 7, 1, 4]);
        assert_eq!(create_receipt(&[4, u16::MAX - 7, 1]), expected);
        assert_eq!(create_receipt(&[1, 4, 4, 1, u16::MAX - 7]), expected);
    }

    #[test]
    fn no_frame_is_confirmed_after_a_jump_of_any_length_beyond_the_mask() {
        for sequence in 13..=u16::MAX - 12 {
            assert_eq!(
                create_receipt(&[0, sequence]),
                Receipt::new(SENDER, sequence, 0)
            );
        }
    }

    #[test]
    fn a_later_receipt_replaces_a_lost_one() {
        let mut log = create_log(&[10]);
        log.take_receipts(0, 1);
        assert_eq!(log.iter_unanswered().count(), 0);
        log.observe_frame(5, SENDER, 12, false);
        assert_eq!(log.iter_unanswered().count(), 0);
        assert_eq!(log.take_receipts(0, 1), [Receipt::new(SENDER, 12, 0b10)]);
    }

    #[test]
    fn an_overheard_receipt_answers_a_sender_only_if_it_confirms_the_frame() {
        for (receipt, is_answered) in [
            (Receipt::new(SENDER, 10, 0), true),
            (Receipt::new(SENDER, 11, 1), true),
            (Receipt::new(SENDER, 11, 0), false),
            (Receipt::new(SENDER, 9, u16::MAX), false),
            (Receipt::new(UnitId(8), 10, 0), false),
        ] {
            let mut log = create_log(&[10]);
            log.observe_receipts(&[receipt]);
            let expected = (!is_answered).then_some((SENDER, 0));
            assert_eq!(log.iter_unanswered().next(), expected, "{receipt:?}");
        }
    }

    #[test]
    fn unanswered_senders_go_first_and_then_the_most_recent() {
        let mut log = ReceiptLog::default();
        for unit in 0..10 {
            log.observe_frame(unit.into(), UnitId(unit), 0, true);
        }
        assert_eq!(take_senders(&mut log, 0, 2), [9, 8]);
        assert_eq!(take_senders(&mut log, 6, 7), [7, 6, 9, 8]);
        assert_eq!(take_senders(&mut log, 0, 10), [5, 4, 3, 2, 1, 0, 9]);
    }

    #[test]
    fn a_full_log_evicts_the_least_recent_sender() {
        let (mut log, last_unit) = (ReceiptLog::default(), MAX_SENDER_COUNT as u16);
        for unit in (0..last_unit).chain([0, last_unit]) {
            log.observe_frame(0, UnitId(unit), 0, true);
        }
        let units = Vec::from_iter(log.iter_unanswered().map(|(unit, _)| unit.0));
        assert_eq!(units, Vec::from_iter((2..last_unit).chain([0, last_unit])));
    }

    #[test]
    fn a_full_list_round_trips_and_a_truncated_one_is_rejected() {
        let receipts = [Receipt::new(UnitId(u16::MAX), u16::MAX, u16::MAX); MAX_RECEIPT_COUNT];
        let mut writer = BitWriter::default();
        Receipt::write_list(&mut writer, &receipts);
        let bytes = writer.finish();
        let read_prefix = |length| Receipt::read_list(&mut BitReader::new(&bytes[..length]));
        assert_eq!(read_prefix(bytes.len()), Some(receipts.to_vec()));
        assert!((0..bytes.len()).all(|length| read_prefix(length).is_none()));
    }

    #[test]
    fn no_received_sequence_number_causes_a_panic() {
        for sequence in 0..1 << SEQUENCE_BITS {
            let receipt = Receipt::new(SENDER, sequence, u16::MAX);
            for own_sequence in (0..256).chain(u16::MAX - 255..=u16::MAX) {
                let age = own_sequence.wrapping_sub(receipt.expand_sequence(own_sequence));
                assert!(age < 128, "age = {age}");
                assert_ne!(receipt.has_frame(own_sequence), Some(false));
            }
        }
    }
}
