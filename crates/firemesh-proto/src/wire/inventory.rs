//! What a node holds in a range of slots.

use std::collections::BTreeSet;

use firemesh_link::frame::compute_mac;
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_replica::coverage::Coverage;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inventory {
    pub coverage: Coverage,
    /// The bundles of the coverage's slots. `None` if they do not fit the notice.
    pub bundles: Option<BundleList>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BundleList {
    /// Chosen after the bundles were signed, so that no signer can prepare a collision.
    salt: u32,
    hashes: BTreeSet<u16>,
}

impl BundleList {
    pub fn new<'a>(salt: u32, encoded_bundles: impl Iterator<Item = &'a [u8]>) -> Self {
        let hashes = encoded_bundles.map(|bytes| hash_bundle(salt, bytes));
        Self {
            salt,
            hashes: hashes.collect(),
        }
    }

    pub fn contains(&self, encoded_bundle: &[u8]) -> bool {
        (self.hashes).contains(&hash_bundle(self.salt, encoded_bundle))
    }
}

impl Inventory {
    pub fn encode(&self) -> Vec<u8> {
        let mut writer = BitWriter::default();
        self.coverage.write(&mut writer);
        writer.write_optional(self.bundles.as_ref(), |writer, list| {
            writer.write_bits(u32::BITS, list.salt.into());
            writer.write_unsigned(4, list.hashes.len() as u64);
            (list.hashes.iter()).for_each(|hash| writer.write_bits(u16::BITS, (*hash).into()));
        });
        writer.finish()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = BitReader::new(bytes);
        let coverage = Coverage::read(&mut reader)?;
        let bundles = reader.read_optional(|reader| {
            Some(BundleList {
                salt: reader.read_bits(u32::BITS)? as u32,
                hashes: (0..reader.read_unsigned(4)?)
                    .map(|_| Some(reader.read_bits(u16::BITS)? as u16))
                    .collect::<Option<_>>()?,
            })
        })?;
        Some(Self { coverage, bundles })
    }
}

fn hash_bundle(salt: u32, encoded_bundle: &[u8]) -> u16 {
    let [high, low, ..] = compute_mac(&[0; 16], salt.into(), encoded_bundle);
    u16::from_be_bytes([high, low])
}
