//! The decoder of one process's feed. The format is described with the encoder.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use firemesh_types::{FeedEvent, KeyId, PictureEntry, Report, Slot, Trust, UnitId, UpdateHash};
use serde::de::DeserializeOwned;

use super::chunk::{ChunkReader, decode_items};
use super::feed::{CONTROL_TAG, Control, Cursor, ESCAPE, SEQUENCE_BIAS, SHOWN_TAG, get_feed_path};
use super::{HarnessMicros, validate_time};

/// The feed of one process. A missing file is an empty feed.
pub(crate) struct FeedReader {
    path: PathBuf,
}

/// One change of a node's picture or of what it knows.
#[derive(Debug, PartialEq)]
pub(crate) enum Change {
    Received {
        key: KeyId,
        sequence: Slot,
        hash_prefix: u8,
    },
    Shown(ShownEntry),
    Restored(ShownEntry),
    Enrolled(UnitId),
    /// The node's monotonic clock minus the harness's clock.
    ClockOffset(i64),
    /// `TimeSet` or an event about a key.
    Event(Box<FeedEvent>),
}

#[derive(Debug, PartialEq)]
pub(crate) struct ShownEntry {
    pub key: KeyId,
    pub sequence: Slot,
    pub trust: Trust,
    pub content: ShownContent,
}

#[derive(Debug, PartialEq)]
pub(crate) enum ShownContent {
    Fingerprint(u32),
    /// An entry without a fix, whose position may come from an earlier update.
    Explicit(Box<(UpdateHash, Report)>),
}

impl From<PictureEntry> for ShownEntry {
    fn from(entry: PictureEntry) -> Self {
        Self {
            key: entry.key,
            sequence: entry.sequence,
            trust: entry.trust,
            content: ShownContent::Explicit(Box::new((entry.hash, entry.report))),
        }
    }
}

impl FeedReader {
    pub fn new(output_directory: &Path, unit: UnitId, boot_index: u32) -> Self {
        Self {
            path: get_feed_path(output_directory, unit, boot_index),
        }
    }

    /// Visits `Made`, `HopKeyAdopted`, `RelayedOld` and the events about keys.
    pub fn read_summary(
        &self,
        mut visit: impl FnMut(HarnessMicros, FeedEvent) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.read_file(|reader| {
            while let Some(payload) = reader.read_chunk()? {
                decode_items(payload, &mut visit)?;
                reader.skip_chunk()?;
            }
            Ok(())
        })?;
        Ok(())
    }

    /// Visits the changes, and returns whether the file ends torn.
    pub fn read_changes(
        &self,
        mut visit: impl FnMut(HarnessMicros, Change),
    ) -> anyhow::Result<bool> {
        self.read_file(|reader| {
            // The summary is read for its checksum, so that damage anywhere in the file is found.
            while reader.read_chunk()?.is_some()
                && let Some(payload) = reader.read_chunk()?
            {
                decode_changes(payload, &mut visit)?;
            }
            Ok(())
        })
    }

    pub fn exists(&self) -> bool {
        self.path.exists()
    }

    pub fn get_file_name(&self) -> String {
        self.path
            .file_name()
            .unwrap_or_default()
            .display()
            .to_string()
    }

    fn read_file(
        &self,
        read: impl FnOnce(&mut ChunkReader) -> anyhow::Result<()>,
    ) -> anyhow::Result<bool> {
        if !self.exists() {
            return Ok(false);
        }
        ChunkReader::open(&self.path)
            .and_then(|mut reader| read(&mut reader).map(|()| reader.is_torn()))
            .with_context(|| format!("cannot read {}", self.path.display()))
    }
}

fn decode_changes(
    mut bytes: &[u8],
    visit: &mut impl FnMut(HarnessMicros, Change),
) -> anyhow::Result<()> {
    let mut cursor = Cursor::default();
    let (mut epoch, mut trust) = (0, Trust::Trusted);
    while let Some(&tag) = bytes.split_off_first() {
        let change = if tag < CONTROL_TAG {
            let sequence_step = match tag >> 3 & ESCAPE {
                ESCAPE => take_value::<i64>(&mut bytes)? as u64,
                field => u64::from(field).wrapping_sub(SEQUENCE_BIAS),
            };
            cursor.sequence = cursor.sequence.wrapping_add(sequence_step);
            cursor.unit = match tag & ESCAPE {
                ESCAPE => take_value(&mut bytes)?,
                field => cursor.unit.wrapping_add(field.into()),
            };
            let key = KeyId {
                unit: UnitId(cursor.unit),
                epoch: std::mem::take(&mut epoch),
            };
            let trust = std::mem::replace(&mut trust, Trust::Trusted);
            let sequence = cursor.sequence;
            if tag >= SHOWN_TAG {
                let content =
                    ShownContent::Fingerprint(u32::from_le_bytes(take_value(&mut bytes)?));
                Change::Shown(ShownEntry {
                    key,
                    sequence,
                    trust,
                    content,
                })
            } else {
                Change::Received {
                    key,
                    sequence,
                    hash_prefix: take_value(&mut bytes)?,
                }
            }
        } else if tag == CONTROL_TAG {
            match take_value::<Control<Box<FeedEvent>>>(&mut bytes)? {
                Control::TimeStep(step) => {
                    cursor.time = validate_time(cursor.time.saturating_add(step))?;
                    continue;
                }
                Control::Override {
                    epoch: next_epoch,
                    trust: next_trust,
                } => {
                    (epoch, trust) = (next_epoch, next_trust);
                    continue;
                }
                Control::ClockOffset(offset) => Change::ClockOffset(offset),
                Control::Enrolled(unit) => Change::Enrolled(unit),
                Control::Event(event) => match *event {
                    FeedEvent::Shown(entry) => Change::Shown(entry.into()),
                    FeedEvent::Restored(entry) => Change::Restored(entry.into()),
                    _ => Change::Event(event),
                },
            }
        } else {
            bail!("unknown tag {tag:#04x}");
        };
        visit(cursor.time, change);
    }
    Ok(())
}

fn take_value<Value: DeserializeOwned>(bytes: &mut &[u8]) -> postcard::Result<Value> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes)?;
    Ok(value)
}
