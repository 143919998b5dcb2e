//! The bundles that a node holds in some recent slots.

use std::collections::BTreeSet;
use std::ops::Range;

use firemesh_link::frame::compute_mac;
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_types::Slot;

const FIRST_SLOT_ORDER: u32 = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inventory {
    pub slots: Range<Slot>,
    /// Chosen after the bundles were signed, so that no signer can aim at a collision.
    salt: u32,
    fingerprints: BTreeSet<u16>,
}

impl Inventory {
    pub fn new<'a>(
        slots: Range<Slot>,
        salt: u32,
        encoded_bundles: impl Iterator<Item = &'a [u8]>,
    ) -> Self {
        let fingerprints = encoded_bundles.map(|bytes| compute_fingerprint(salt, bytes));
        Self {
            slots,
            salt,
            fingerprints: fingerprints.collect(),
        }
    }

    pub fn contains(&self, encoded_bundle: &[u8]) -> bool {
        (self.fingerprints).contains(&compute_fingerprint(self.salt, encoded_bundle))
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut writer = BitWriter::default();
        writer.write_unsigned(FIRST_SLOT_ORDER, self.slots.start);
        writer.write_unsigned(4, self.slots.end - self.slots.start);
        writer.write_bits(u32::BITS, self.salt.into());
        writer.write_unsigned(4, self.fingerprints.len() as u64);
        for &fingerprint in &self.fingerprints {
            writer.write_bits(u16::BITS, fingerprint.into());
        }
        writer.finish()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = BitReader::new(bytes);
        let start = reader.read_unsigned(FIRST_SLOT_ORDER)?;
        Some(Self {
            slots: start..start.checked_add(reader.read_unsigned(4)?)?,
            salt: reader.read_bits(u32::BITS)? as u32,
            fingerprints: (0..reader.read_unsigned(4)?)
                .map(|_| Some(reader.read_bits(u16::BITS)? as u16))
                .collect::<Option<_>>()?,
        })
    }
}

fn compute_fingerprint(salt: u32, encoded_bundle: &[u8]) -> u16 {
    let [high, low, ..] = compute_mac(&[0; 16], salt.into(), encoded_bundle);
    u16::from_be_bytes([high, low])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_inventory_round_trips_and_no_prefix_decodes() {
        let bundles = [&b"first"[..], b"second"];
        let bytes = Inventory::new(3_600_000_000..3_600_000_008, 7, bundles.into_iter()).encode();
        let inventory = Inventory::decode(&bytes).unwrap();
        assert_eq!(inventory.slots, 3_600_000_000..3_600_000_008);
        assert!(bundles.iter().all(|bundle| inventory.contains(bundle)));
        assert!(!inventory.contains(b"third"));
        assert!((0..bytes.len()).all(|length| Inventory::decode(&bytes[..length]).is_none()));
    }
}
