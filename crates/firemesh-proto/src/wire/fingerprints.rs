//! Short salted hashes of runs, in groups with a digest each.
//!
//! The author chooses the salt, so it can give two runs one fingerprint. Only a digest shows that it
//! has published what a listener holds.

use firemesh_link::frame::compute_mac;
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_log::{MAX_RUN_LENGTH, Run};
use firemesh_types::{KeyId, Slot, UnitId, UpdateHash};

pub const MEAN_FINGERPRINT_BYTES: usize = 3;
const FINGERPRINT_BITS: u32 = 12;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fingerprints {
    /// Chosen after the runs were signed, so that no signer can prepare a collision.
    pub salt: u32,
    pub groups: Vec<FingerprintGroup>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FingerprintGroup {
    pub fingerprints: Vec<(RunSpan, u16)>,
    pub digest: [u8; 16],
}

/// The slots of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunSpan {
    pub key: KeyId,
    pub last_slot: Slot,
    pub first_slot: Slot,
}

/// A run up to one of its updates. It keeps all 256 bits of the hashes.
#[derive(Clone, Copy)]
pub struct RunHash {
    pub span: RunSpan,
    hash: UpdateHash,
    hash_suffixes: u128,
}

impl RunSpan {
    pub fn new(run: &Run) -> Self {
        Self {
            key: run.certificate.key,
            last_slot: run.head().slot(),
            first_slot: run.updates[0].slot(),
        }
    }
}

impl RunHash {
    /// Returns `None` if `run` has no update in `last_slot`.
    pub fn new(run: &Run, last_slot: Slot) -> Option<Self> {
        let update = (run.updates.iter()).find(|update| update.slot() == last_slot)?;
        Some(Self {
            span: RunSpan {
                last_slot,
                ..RunSpan::new(run)
            },
            hash: *update.hash(),
            hash_suffixes: run.combine_hash_suffixes(last_slot),
        })
    }

    pub fn compute_fingerprint(&self, salt: u32) -> u16 {
        let suffixes = self.hash_suffixes.to_le_bytes();
        let [high, low, ..] = compute_mac(&self.hash, salt.into(), &suffixes);
        u16::from_be_bytes([high, low]) >> (u16::BITS - FINGERPRINT_BITS)
    }
}

impl FingerprintGroup {
    pub fn new(salt: u32, runs: &[RunHash]) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(b"firemesh v3 digest of some runs ");
        hasher.update(&salt.to_le_bytes());
        for run in runs {
            (hasher.update(&run.hash)).update(&run.hash_suffixes.to_le_bytes());
        }
        let mut digest = [0; 16];
        hasher.finalize_xof().fill(&mut digest);
        let fingerprints = (runs.iter()).map(|run| (run.span, run.compute_fingerprint(salt)));
        Self {
            fingerprints: fingerprints.collect(),
            digest,
        }
    }
}

impl Fingerprints {
    pub fn encode(&self) -> Vec<u8> {
        let mut writer = BitWriter::default();
        writer.write_bits(u32::BITS, self.salt.into());
        writer.write_unsigned(1, self.groups.len() as u64);
        let mut previous = [0; 4];
        for group in &self.groups {
            writer.write_unsigned(2, group.fingerprints.len() as u64);
            for (span, fingerprint) in &group.fingerprints {
                let fields = [
                    span.key.unit.0.into(),
                    span.key.epoch.into(),
                    span.last_slot as i64,
                    (span.last_slot - span.first_slot) as i64,
                ];
                for (field, previous) in fields.into_iter().zip(&mut previous) {
                    writer.write_signed(0, field - std::mem::replace(previous, field));
                }
                writer.write_bits(FINGERPRINT_BITS, (*fingerprint).into());
            }
            writer.write_bytes(&group.digest);
        }
        writer.finish()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = BitReader::new(bytes);
        let (salt, mut fields) = (reader.read_bits(u32::BITS)? as u32, [0; 4]);
        let group_count = reader.read_unsigned(1)?;
        let read_group = |_| {
            Some(FingerprintGroup {
                fingerprints: (0..reader.read_unsigned(2)?)
                    .map(|_| read_fingerprint(&mut reader, &mut fields))
                    .collect::<Option<_>>()?,
                digest: reader.read_array()?,
            })
        };
        let groups = (0..group_count).map(read_group).collect::<Option<_>>()?;
        Some(Self { salt, groups })
    }
}

/// `fields` are those of the previous span, from which each is coded as a difference.
fn read_fingerprint(reader: &mut BitReader, fields: &mut [u64; 4]) -> Option<(RunSpan, u16)> {
    for field in fields.iter_mut() {
        *field = field.checked_add_signed(reader.read_signed(0)?)?;
    }
    let [unit, epoch, last_slot, slot_difference] = *fields;
    let span = RunSpan {
        key: KeyId {
            unit: UnitId(unit.try_into().ok()?),
            epoch: epoch.try_into().ok()?,
        },
        last_slot,
        first_slot: last_slot.checked_sub(slot_difference)?,
    };
    let fingerprint = reader.read_bits(FINGERPRINT_BITS)? as u16;
    (slot_difference < MAX_RUN_LENGTH as u64).then_some((span, fingerprint))
}
