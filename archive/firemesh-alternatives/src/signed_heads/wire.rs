//! The frames that carry Ed25519-signed heads and records.

use firemesh_log::{Run, Seal};
use firemesh_types::{Slot, UnitId};

use crate::aggregate::wire::run::WireRun;
use firemesh_log::bits::{BitReader, BitWriter, expand_truncated};

/// A frame's first byte: the wire version in the high bits, and the kind in the low ones.
pub(crate) mod kind {
    pub const HEADS: u8 = 0xe0;
    pub const RECORD: u8 = 0xe1;
    pub const PROOF: u8 = 0xe2;
    pub const DIGEST: u8 = 0xe3;
    pub const PULL: u8 = 0xe4;
    pub const RECORD_PULL: u8 = 0xe5;
}

pub(crate) const UNIT_BITS: u32 = 13;
/// A slot is sent as its low bits, which the receiver completes from its own time.
pub(crate) const SLOT_BITS: u32 = 20;

/// A signed update with the fixes before it, in about 105 bytes. It needs no history.
pub(crate) struct WireHead {
    pub unit: UnitId,
    pub slot: Slot,
    pub run: WireRun,
    pub seal: Seal,
}

/// Returns a frame with one head. `append_head` adds more.
pub fn encode_head_frame(run: &Run, seal: &Seal) -> Vec<u8> {
    let updates: Vec<_> = run.updates.iter().map(|update| update.update()).collect();
    let mut writer = BitWriter::default();
    writer.write_bits(8, kind::HEADS.into());
    writer.write_bits(UNIT_BITS, run.certificate.key.unit.0.into());
    writer.write_bits(SLOT_BITS, run.head().slot());
    WireRun::new(&run.certificate, None, &updates).write(&mut writer, 0);
    writer.write_bytes(seal.as_bytes());
    writer.finish()
}

/// Returns false, and changes nothing, if the result would exceed `max_frame_bytes`.
pub(crate) fn append_head(frame: &mut Vec<u8>, head_frame: &[u8], max_frame_bytes: usize) -> bool {
    let addition = &head_frame[usize::from(!frame.is_empty())..];
    let fits = frame.len() + addition.len() <= max_frame_bytes;
    if fits {
        frame.extend(addition);
    }
    fits
}

/// Removes the first head from `body`, which is what follows the kind byte.
pub(crate) fn decode_head(body: &mut &[u8], current_slot: Slot) -> Option<WireHead> {
    let mut reader = BitReader::new(body);
    let head = WireHead {
        unit: read_unit(&mut reader)?,
        slot: read_slot(&mut reader, current_slot)?,
        run: WireRun::read(&mut reader, 0)?,
        seal: Seal::Ed25519(reader.read_array()?),
    };
    *body = reader.into_remainder();
    Some(head)
}

pub(crate) fn read_unit(reader: &mut BitReader) -> Option<UnitId> {
    Some(UnitId(reader.read_bits(UNIT_BITS)? as u16))
}

pub(crate) fn read_slot(reader: &mut BitReader, current_slot: Slot) -> Option<Slot> {
    Some(expand_truncated(
        reader.read_bits(SLOT_BITS)?,
        SLOT_BITS,
        current_slot,
    ))
}
