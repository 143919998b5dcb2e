//! What a self-contained run signs besides its fixes: a checkpoint of the log, a link report and an extension.

use firemesh_types::{Slot, UnitId, UpdateHash};

use crate::bits::{BitReader, BitWriter};
use crate::extension::{Extension, OrderTable};
use crate::format::truncate_hash;

/// The most runs between two checkpoints. It bounds the size of a fork's proof.
pub const MAX_SPAN_RUN_COUNT: usize = 16;
/// In place of a checkpoint's slot count, it announces `max_used_slot`. The checkpoint follows that.
const USED_SLOT_MARKER: u64 = 127;
/// Likewise for the extension, which follows `max_used_slot`.
const EXTENSION_MARKER: u64 = 126;
/// The most units that one link report lists.
pub const MAX_UNHEARD_COUNT: usize = 40;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Preamble {
    pub checkpoint: Option<Checkpoint>,
    pub link_report: Option<LinkReport>,
    /// `Some` while the signer's time is before slots that it has used: the last of them. It is higher
    /// after each jump back, so it orders the signer's runs where their slots do not.
    pub max_used_slot: Option<Slot>,
    pub extension: Extension,
}

/// Commits to the runs since the previous checkpoint. The first of them carries that checkpoint,
/// so each one commits to the whole segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// How many slots before the checkpoint's run are covered, below 126. Zero starts a segment.
    pub slot_count: u8,
    pub digest: UpdateHash,
}

/// What a unit has measured of its radio links.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkReport {
    /// The distance of the farthest crew and drone that it hears, on a logarithmic scale. Zero
    /// means none.
    pub range_codes: [u8; 2],
    /// The units that should be in range and are not heard, in increasing order. A list that
    /// contains its signer is inverted: the signer hears only the units in it.
    pub unheard: Vec<UnitId>,
}

impl LinkReport {
    pub fn is_inverted(&self, signer: UnitId) -> bool {
        self.unheard.contains(&signer)
    }
}

impl Checkpoint {
    pub const SEGMENT_START: Self = Self {
        slot_count: 0,
        digest: [0; 16],
    };

    /// `head_hashes` are the signed hashes of the covered runs, oldest first.
    pub fn compute_digest<'a>(head_hashes: impl IntoIterator<Item = &'a UpdateHash>) -> UpdateHash {
        let mut hasher = blake3::Hasher::new_keyed(b"firemesh v2 checkpoint digest   ");
        for hash in head_hashes {
            hasher.update(hash);
        }
        truncate_hash(hasher.finalize())
    }
}

impl Preamble {
    /// Returns `None` for an empty preamble, as [`crate::Run`] holds it.
    pub fn into_boxed(self) -> Option<Box<Self>> {
        (self != Self::default()).then(|| Box::new(self))
    }

    /// Returns what the bundle's next run has if it states no preamble. Neighbours answer an order together.
    pub(crate) fn to_successor(&self) -> Option<Box<Self>> {
        let extension = Extension {
            receipts: self.extension.receipts.clone(),
            health: None,
        };
        Self {
            extension,
            ..Self::default()
        }
        .into_boxed()
    }

    pub(crate) fn write(&self, writer: &mut BitWriter, orders: &mut OrderTable) {
        if let Some(slot) = self.max_used_slot {
            writer.write_optional(Some(slot), |writer, slot| {
                writer.write_bits(7, USED_SLOT_MARKER);
                writer.write_bytes(&slot.to_be_bytes());
            });
        }
        if self.extension != Extension::default() {
            writer.write_flag(true);
            writer.write_bits(7, EXTENSION_MARKER);
            self.extension.write(writer, orders);
        }
        writer.write_optional(self.checkpoint.as_ref(), |writer, checkpoint| {
            writer.write_bits(7, checkpoint.slot_count.into());
            if checkpoint.slot_count > 0 {
                writer.write_bytes(&checkpoint.digest);
            }
        });
        writer.write_optional(self.link_report.as_ref(), |writer, link_report| {
            writer.write_bytes(&link_report.range_codes);
            writer.write_units(&link_report.unheard);
        });
    }

    pub(crate) fn read(reader: &mut BitReader, orders: &mut OrderTable) -> Option<Self> {
        let mut slot_count = reader.read_optional(|reader| reader.read_bits(7))?;
        let mut max_used_slot = None;
        if slot_count == Some(USED_SLOT_MARKER) {
            max_used_slot = Some(Slot::from_be_bytes(reader.read_array()?));
            slot_count = reader.read_optional(|reader| reader.read_bits(7))?;
        }
        let mut extension = Extension::default();
        if slot_count == Some(EXTENSION_MARKER) {
            extension = Extension::read(reader, orders)?;
            slot_count = reader.read_optional(|reader| reader.read_bits(7))?;
        }
        Some(Self {
            max_used_slot,
            extension,
            checkpoint: match slot_count {
                None => None,
                Some(0) => Some(Checkpoint::SEGMENT_START),
                Some(EXTENSION_MARKER | USED_SLOT_MARKER) => return None,
                Some(slot_count) => Some(Checkpoint {
                    slot_count: slot_count as u8,
                    digest: reader.read_array()?,
                }),
            },
            link_report: reader.read_optional(|reader| {
                Some(LinkReport {
                    range_codes: reader.read_array()?,
                    unheard: (reader.read_units())
                        .filter(|units| units.len() <= MAX_UNHEARD_COUNT)?,
                })
            })?,
        })
    }
}
