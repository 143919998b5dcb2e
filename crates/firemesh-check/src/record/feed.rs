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

use firemesh_types::{FeedEvent, KeyId, Monotonic, Report, Slot, Trust, UnitId, UpdateHash};
use postcard::ser_flavors::Flavor;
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
                append_value(&(time, event), &mut self.summary);
            }
            FeedEvent::Made { .. }
            | FeedEvent::HopKeyAdopted { .. }
            | FeedEvent::RelayedOld(_)
            | FeedEvent::MessageSigned(_)
            | FeedEvent::MessageShown(_)
            | FeedEvent::MessageRemoved(_) => {
                append_value(&(time, event), &mut self.summary);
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
            append_value(&(sequence_step as i64), &mut self.changes);
        }
        if unit_field == ESCAPE {
            append_value(&key.unit.0, &mut self.changes);
        }
        self.cursor.sequence = sequence;
        self.cursor.unit = key.unit.0;
    }

    fn push_control(&mut self, control: Control<&FeedEvent>) {
        self.changes.push(CONTROL_TAG);
        append_value(&control, &mut self.changes);
    }
}

/// An altered entry has the fingerprint of the signed update with probability 2^-32.
pub(crate) fn compute_fingerprint(hash: &UpdateHash, report: &Report) -> u32 {
    let (mut buffer, mut length) = ([0; 80], 0);
    serialize_bytes(&(hash, report), |byte| {
        buffer[length] = byte;
        length += 1;
    });
    xxhash_rust::xxh3::xxh3_64(&buffer[..length]) as u32
}

pub(super) fn get_feed_path(output_directory: &Path, unit: UnitId, boot_index: u32) -> PathBuf {
    get_record_directory(output_directory).join(format!("feed-{unit}-{boot_index}.bin"))
}

fn append_value(value: &impl Serialize, buffer: &mut Vec<u8>) {
    serialize_bytes(value, |byte| buffer.push(byte));
}

/// Encodes with postcard. Its own outputs call `memcpy` for each integer, which takes twice as long.
fn serialize_bytes(value: &impl Serialize, push_byte: impl FnMut(u8)) {
    struct ByteSink<Function>(Function);

    impl<Function: FnMut(u8)> Flavor for ByteSink<Function> {
        type Output = ();

        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.0(byte);
            Ok(())
        }

        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }

    postcard::serialize_with_flavor(value, ByteSink(push_byte)).expect("the sink cannot fail");
}
