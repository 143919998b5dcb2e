//! What a self-contained run signs besides its fixes: a checkpoint of the log, and a link survey.

use firemesh_types::{UnitId, UpdateHash};

use crate::bits::{BitReader, BitWriter};
use crate::format::truncate_hash;

/// The most runs between two checkpoints. It bounds the size of a fork's proof.
pub const MAX_SPAN_RUN_COUNT: usize = 16;
/// The most units that one survey lists.
pub const MAX_UNHEARD_COUNT: usize = 40;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Preamble {
    pub checkpoint: Option<Checkpoint>,
    pub survey: Option<Survey>,
}

/// Commits to the runs since the previous checkpoint. The first of them carries that checkpoint,
/// so each one commits to the whole segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// How many slots before the checkpoint's run are covered, below 128. Zero starts a segment.
    pub slot_count: u8,
    pub digest: UpdateHash,
}

/// What a unit has measured of its radio links.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Survey {
    /// The distance of the farthest crew and drone that it hears, on a logarithmic scale. Zero
    /// means none.
    pub range_codes: [u8; 2],
    /// The units that should be in range and are not heard, in increasing order.
    pub unheard: Vec<UnitId>,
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

    pub(crate) fn write(&self, writer: &mut BitWriter) {
        writer.write_optional(self.checkpoint.as_ref(), |writer, checkpoint| {
            writer.write_bits(7, checkpoint.slot_count.into());
            if checkpoint.slot_count > 0 {
                writer.write_bytes(&checkpoint.digest);
            }
        });
        writer.write_optional(self.survey.as_ref(), |writer, survey| {
            writer.write_bytes(&survey.range_codes);
            writer.write_units(&survey.unheard);
        });
    }

    pub(crate) fn read(reader: &mut BitReader) -> Option<Self> {
        Some(Self {
            checkpoint: reader.read_optional(|reader| match reader.read_bits(7)? as u8 {
                0 => Some(Checkpoint::SEGMENT_START),
                slot_count => Some(Checkpoint {
                    slot_count,
                    digest: reader.read_array()?,
                }),
            })?,
            survey: reader.read_optional(|reader| {
                Some(Survey {
                    range_codes: reader.read_array()?,
                    unheard: (reader.read_units())
                        .filter(|units| units.len() <= MAX_UNHEARD_COUNT)?,
                })
            })?,
        })
    }
}
