//! The compact, self-contained encoding of a bundle. The radio, proofs and the archive share it.

mod cache;
mod report;

use std::sync::Arc;

use firemesh_types::{KeyId, Slot, UnitId};
use smallvec::SmallVec;

use self::cache::decode_cached;
use self::report::ReportCoder;
use crate::bits::{BitReader, BitWriter};
use crate::extension::OrderTable;
use crate::{
    Bundle, Certificate, HashedUpdate, Link, MAX_BUNDLE_MEMBERS, MAX_RUN_LENGTH, Preamble, Run,
    Seal, Update, aggsig,
};

/// Finds the certificate of a key.
pub trait Resolve: Fn(KeyId) -> Option<Arc<Certificate>> {}

impl<Function: Fn(KeyId) -> Option<Arc<Certificate>>> Resolve for Function {}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CodecError {
    Malformed,
    UnknownKey(KeyId),
}

/// The slot and the members of an encoded bundle, which need no certificate to read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BundleHeader {
    pub slot: Slot,
    pub keys: Vec<KeyId>,
}

/// `bundle` has an aggregate seal, and each of its runs has consecutive slots.
pub fn encode_bundle(bundle: &Bundle) -> Vec<u8> {
    let mut writer = BitWriter::default();
    let keys = bundle.runs().iter().map(|run| run.certificate.key);
    writer.write_unsigned(SLOT_ORDER, bundle.slot());
    writer.write_units(&Vec::from_iter(keys.clone().map(|key| key.unit)));
    let has_epochs = keys.clone().any(|key| key.epoch > 0);
    writer.write_flag(has_epochs);
    for key in keys.filter(|_| has_epochs) {
        writer.write_unsigned(0, key.epoch.into());
    }
    write_body(writer, bundle)
}

pub fn decode_bundle(bytes: &[u8], resolve: impl Resolve) -> Result<Bundle, CodecError> {
    let mut reader = BitReader::new(bytes);
    let header = read_header(&mut reader).ok_or(CodecError::Malformed)?;
    let certificates = (header.keys.into_iter())
        .map(|key| resolve(key).ok_or(CodecError::UnknownKey(key)))
        .collect::<Result<_, _>>()?;
    read_body(reader, header.slot, certificates).ok_or(CodecError::Malformed)
}

/// As [`decode_bundle`] with borrowed certificates, which lets simulated nodes share the result.
pub fn decode_received_bundle<'a>(
    bytes: &[u8],
    resolve: impl Fn(KeyId) -> Option<&'a Arc<Certificate>>,
) -> Result<Bundle, CodecError> {
    let has_certificate = |run: &Run| resolve(run.certificate.key) == Some(&run.certificate);
    decode_cached(
        bytes,
        |bundle| bundle.runs().iter().all(has_certificate),
        || decode_bundle(bytes, |key| resolve(key).cloned()),
    )
}

pub fn decode_bundle_header(bytes: &[u8]) -> Option<BundleHeader> {
    read_header(&mut BitReader::new(bytes))
}

/// Returns the slot of an encoded bundle, which is cheaper to read than its members.
pub fn decode_bundle_slot(bytes: &[u8]) -> Option<Slot> {
    BitReader::new(bytes).read_unsigned(SLOT_ORDER)
}

/// Appends all of `bundle` but its slot and keys, which an uplink's header implies.
pub fn write_body(mut writer: BitWriter, bundle: &Bundle) -> Vec<u8> {
    let mut coder = ReportCoder::write_area(&mut writer, bundle.runs());
    let mut previous_length = 1;
    let (mut orders, mut usual_preamble) = (OrderTable::default(), None);
    for run in bundle.runs() {
        let first = &run.updates[0];
        let is_usual = run.updates.len() == previous_length
            && run.preamble == usual_preamble
            && first.opens_run();
        writer.write_flag(is_usual);
        if !is_usual {
            previous_length = run.updates.len();
            writer.write_unsigned(1, previous_length as u64 - 1);
            writer.write_flag(first.opens_run());
            if first.opens_run() {
                (run.preamble.as_deref().unwrap_or(&Preamble::default()))
                    .write(&mut writer, &mut orders);
            } else {
                writer.write_optional(first.update().previous, |writer, link| {
                    writer.write_unsigned(0, first.slot() - link.slot - 1);
                    writer.write_bytes(&link.hash);
                });
            }
            usual_preamble = run.preamble.as_deref().and_then(Preamble::to_successor);
        }
        coder.start_run(&run.certificate);
        for update in &run.updates {
            coder.write_report(&mut writer, update.slot(), &update.update().report);
        }
    }
    let mut bytes = writer.finish();
    bytes.extend(bundle.seal().as_bytes());
    bytes
}

/// The inverse of [`write_body`]. It refuses trailing bytes.
pub fn read_body(
    mut reader: BitReader,
    slot: Slot,
    certificates: Vec<Arc<Certificate>>,
) -> Option<Bundle> {
    let mut coder = ReportCoder::read_area(&mut reader, certificates.len())?;
    let mut runs = Vec::with_capacity(certificates.len());
    let mut length = 1;
    let (mut orders, mut usual_preamble) = (OrderTable::default(), None);
    for certificate in certificates {
        let is_usual = reader.read_flag()?;
        if !is_usual {
            length = (reader.read_unsigned(1)).filter(|count| *count < MAX_RUN_LENGTH as u64)? + 1;
        }
        let first_slot = slot.checked_sub(length - 1)?;
        let opens_run = is_usual || reader.read_flag()?;
        let (mut preamble, mut previous) = (None, None);
        if !opens_run {
            previous = reader.read_optional(|reader| {
                Some(Link {
                    slot: first_slot.checked_sub(reader.read_unsigned(0)? + 1)?,
                    hash: reader.read_array()?,
                })
            })?;
        } else if is_usual {
            preamble.clone_from(&usual_preamble);
        } else {
            preamble = Preamble::read(&mut reader, &mut orders)?.into_boxed();
        }
        if !is_usual {
            usual_preamble = preamble.as_deref().and_then(Preamble::to_successor);
        }
        coder.start_run(&certificate);
        let mut updates = SmallVec::with_capacity(length as usize);
        for slot in first_slot..=slot {
            let report = coder.read_report(&mut reader, slot)?;
            let update = match opens_run && slot == first_slot {
                true => HashedUpdate::open_run(&certificate, slot, report, preamble.as_deref()),
                false => HashedUpdate::new(
                    &certificate,
                    Update {
                        slot,
                        report,
                        previous,
                    },
                ),
            };
            previous = Some(update.to_link());
            updates.push(update);
        }
        runs.push(Run {
            certificate,
            updates,
            preamble,
        });
    }
    let signature = aggsig::Signature(reader.into_remainder().try_into().ok()?);
    Bundle::new(slot, runs, Seal::Aggregate(signature)).ok()
}

/// A 500 ms slot of this century takes 33 bits.
const SLOT_ORDER: u32 = 32;

fn read_header(reader: &mut BitReader) -> Option<BundleHeader> {
    let slot = reader.read_unsigned(SLOT_ORDER)?;
    let units = (reader.read_units()).filter(|units| units.len() <= MAX_BUNDLE_MEMBERS)?;
    let has_epochs = reader.read_flag()?;
    let read_key = |unit: UnitId| {
        let epoch = match has_epochs {
            true => reader.read_unsigned(0)?.try_into().ok()?,
            false => 0,
        };
        Some(KeyId { unit, epoch })
    };
    let keys = units.into_iter().map(read_key).collect::<Option<_>>()?;
    Some(BundleHeader { slot, keys })
}
