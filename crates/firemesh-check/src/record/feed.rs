//! The encoder of one process's feed.
//!
//! A file holds pairs of chunks. The first of a pair has the rare events that the checker needs
//! before it replays any picture. The second has the picture's changes, each a tag byte and its
//! operands, and decodes without any earlier chunk.
//!
//! | tag | operands |
//! | --- | --- |
//! | `00sssuuu`, `Received` | the first byte of the hash |
//! | `01sssuuu`, `Shown` with a fix | a 32-bit fingerprint of the hash and the report |
//! | `10000000` | a postcard-encoded [`Control`] |
//!
//! `sss` is the step from the previous sequence number plus 3, and `uuu` is the step from the
//! previous unit. A field of all ones means that a postcard-encoded value precedes the operand.

use std::io;
use std::path::{Path, PathBuf};

use firemesh_types::{
    FeedEvent, KeyId, Monotonic, Report, Slot, Trust, UnitId, UpdateHash, append_postcard,
};
use serde::{Deserialize, Serialize};

use super::chunk::ChunkWriter;
use super::{HarnessMicros, get_record_directory};

pub(super) const RECEIVED_TAG: u8 = 0x00;
pub(super) const SHOWN_TAG: u8 = 0x40;
pub(super) const CONTROL_TAG: u8 = 0x80;
pub(super) const ESCAPE: u8 = 7;
pub(super) const SEQUENCE_BIAS: u64 = 3;
/// Changes of the node's clock offset below this are not recorded.
const CLOCK_RESOLUTION_MICROS: u64 = 1000;

/// Encodes the feed of one process of one node. Writers are independent and `Send`.
pub struct FeedWriter {
    file: ChunkWriter,
    summary: Vec<u8>,
    changes: Vec<u8>,
    cursor: Cursor,
    clock_offset_micros: Option<i64>,
}

/// What the next change is relative to. It is reset for each chunk.
#[derive(Default)]
pub(super) struct Cursor {
    pub time: HarnessMicros,
    pub unit: u16,
    pub sequence: Slot,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Control<Event> {
    TimeStep(i64),
    /// The node's monotonic clock minus the harness's clock.
    ClockOffset(i64),
    /// Applies to the next `Received` or `Shown`, in place of epoch 0 and `Trusted`.
    Override {
        epoch: u16,
        trust: Trust,
    },
    Enrolled(UnitId),
    Event(Event),
}

impl FeedWriter {
    /// `boot_index` is 0 for the node's first process and grows with each restart.
    pub fn create(output_directory: &Path, unit: UnitId, boot_index: u32) -> io::Result<Self> {
        Ok(Self {
            file: ChunkWriter::create(get_feed_path(output_directory, unit, boot_index))?,
            summary: Vec::new(),
            changes: Vec::new(),
            cursor: Cursor::default(),
            clock_offset_micros: None,
        })
    }

    /// Records that the node published `event` at `time`, when its own clock read `node_clock`.
    ///
    /// Every `Made` must reach the record if the update can have reached the air. A process that
    /// can be killed and holds its own writer therefore flushes before it transmits.
    pub fn push(
        &mut self,
        time: HarnessMicros,
        node_clock: Monotonic,
        event: &FeedEvent,
    ) -> io::Result<()> {
        self.push_clocks(time, node_clock);
        match event {
            FeedEvent::Received {
                key,
                sequence,
                hash,
            } => {
                self.push_update(RECEIVED_TAG, *key, *sequence, Trust::Trusted);
                self.changes.push(hash[0]);
            }
            FeedEvent::Shown(entry) if entry.report.has_fix => {
                self.push_update(SHOWN_TAG, entry.key, entry.sequence, entry.trust);
                self.changes
                    .extend(compute_fingerprint(&entry.hash, &entry.report).to_le_bytes());
            }
            FeedEvent::Enrolled(profile) => self.push_control(Control::Enrolled(profile.unit)),
            FeedEvent::Shown(_)
            | FeedEvent::Restored(_)
            | FeedEvent::TimeSet(_)
            | FeedEvent::TimeBoundSet(_)
            | FeedEvent::HealthReported(_)
            | FeedEvent::AgeOffsetSet { .. } => self.push_control(Control::Event(event)),
            FeedEvent::KeyReplaced(_) | FeedEvent::KeyRevoked(_) | FeedEvent::KeyMarked(_) => {
                self.push_control(Control::Event(event));
                append_postcard(&mut self.summary, &(time, event));
            }
            FeedEvent::Made { .. }
            | FeedEvent::HopKeyAdopted { .. }
            | FeedEvent::RelayedOld(_)
            | FeedEvent::MessageSigned(_)
            | FeedEvent::MessageShown(_)
            | FeedEvent::MessageRemoved(_) => {
                append_postcard(&mut self.summary, &(time, event));
            }
            // No promise concerns the other events.
            _ => {}
        }
        if self.summary.len() + self.changes.len() >= ChunkWriter::TARGET_BYTES {
            self.flush()?;
        }
        Ok(())
    }

    /// Writes the buffered events. Call it before the writer is dropped.
    pub fn flush(&mut self) -> io::Result<()> {
        self.file.append(&[&self.summary, &self.changes])?;
        self.summary.clear();
        self.changes.clear();
        self.cursor = Cursor::default();
        Ok(())
    }

    fn push_clocks(&mut self, time: HarnessMicros, node_clock: Monotonic) {
        if time != self.cursor.time {
            self.push_control(Control::TimeStep(time - self.cursor.time));
            self.cursor.time = time;
        }
        let offset = node_clock.micros as i64 - time;
        if self
            .clock_offset_micros
            .is_none_or(|known| known.abs_diff(offset) >= CLOCK_RESOLUTION_MICROS)
        {
            self.push_control(Control::ClockOffset(offset));
            self.clock_offset_micros = Some(offset);
        }
    }

    fn push_update(&mut self, tag: u8, key: KeyId, sequence: Slot, trust: Trust) {
        if key.epoch != 0 || trust != Trust::Trusted {
            self.push_control(Control::Override {
                epoch: key.epoch,
                trust,
            });
        }
        let sequence_step = sequence.wrapping_sub(self.cursor.sequence);
        let sequence_field = sequence_step.wrapping_add(SEQUENCE_BIAS).min(ESCAPE.into()) as u8;
        let unit_field = key.unit.0.wrapping_sub(self.cursor.unit).min(ESCAPE.into()) as u8;
        self.changes.push(tag | sequence_field << 3 | unit_field);
        if sequence_field == ESCAPE {
            append_postcard(&mut self.changes, &(sequence_step as i64));
        }
        if unit_field == ESCAPE {
            append_postcard(&mut self.changes, &key.unit.0);
        }
        self.cursor.sequence = sequence;
        self.cursor.unit = key.unit.0;
    }

    fn push_control(&mut self, control: Control<&FeedEvent>) {
        self.changes.push(CONTROL_TAG);
        append_postcard(&mut self.changes, &control);
    }
}

/// An altered entry has the fingerprint of the signed update with probability 2^-32.
///
/// It hashes the postcard encoding of both arguments. That is written out here, because the
/// library's took 5% of a simulation.
pub(crate) fn compute_fingerprint(hash: &UpdateHash, report: &Report) -> u32 {
    let mut bytes = Varints {
        buffer: [0; 64],
        length: hash.len(),
    };
    bytes.buffer[..hash.len()].copy_from_slice(hash);
    bytes.push_flag(report.fix.is_some());
    if let Some(fix) = &report.fix {
        for value in [fix.time_ms, fix.latitude.into(), fix.longitude.into()] {
            bytes.push_signed(value);
        }
        bytes.push_optional(fix.altitude_hae_m.map(|altitude| [altitude]));
        bytes.push_optional(fix.ground_velocity);
        bytes.push_optional(fix.climb.map(|climb| [climb]));
    }
    bytes.push_flag(report.has_fix);
    xxhash_rust::xxh3::xxh3_64(&bytes.buffer[..bytes.length]) as u32
}

struct Varints {
    buffer: [u8; 64],
    length: usize,
}

impl Varints {
    fn push_byte(&mut self, byte: u8) {
        self.buffer[self.length] = byte;
        self.length += 1;
    }

    fn push_flag(&mut self, flag: bool) {
        self.push_byte(flag.into());
    }

    #[inline(always)]
    fn push_signed(&mut self, value: i64) {
        let mut zigzag = (value << 1 ^ value >> 63) as u64;
        while zigzag >= 0x80 {
            self.push_byte(zigzag as u8 | 0x80);
            zigzag >>= 7;
        }
        self.push_byte(zigzag as u8);
    }

    #[inline(always)]
    fn push_optional<const N: usize>(&mut self, values: Option<[i16; N]>) {
        self.push_flag(values.is_some());
        for value in values.into_iter().flatten() {
            self.push_signed(value.into());
        }
    }
}

pub(super) fn get_feed_path(output_directory: &Path, unit: UnitId, boot_index: u32) -> PathBuf {
    get_record_directory(output_directory).join(format!("feed-{unit}-{boot_index}.bin"))
}

#[cfg(test)]
mod tests {
    use firemesh_types::Fix;

    use super::*;

    #[test]
    fn fingerprint_is_the_hash_of_the_postcard_encoding() {
        let powers = (0..63).flat_map(|bit| [1 << bit, (1 << bit) - 1, -1 << bit, i64::MIN >> bit]);
        for (index, value) in powers.enumerate() {
            let small = value.clamp(i16::MIN.into(), i16::MAX.into()) as i16;
            let latitude = value.clamp(i32::MIN.into(), i32::MAX.into()) as i32;
            let fix = Fix {
                time_ms: value,
                latitude,
                longitude: !latitude,
                altitude_hae_m: (index % 3 > 0).then_some(small),
                ground_velocity: (index % 5 > 0).then_some([!small, small]),
                climb: (index % 7 > 0).then_some(small),
            };
            let report = Report {
                fix: (index % 11 > 0).then_some(fix),
                has_fix: index % 13 > 0,
            };
            let hash = std::array::from_fn(|byte| (index + byte) as u8);
            let bytes = postcard::to_stdvec(&(hash, report)).unwrap();
            let expected = xxhash_rust::xxh3::xxh3_64(&bytes) as u32;
            assert_eq!(compute_fingerprint(&hash, &report), expected, "{report:?}");
        }
    }
}
