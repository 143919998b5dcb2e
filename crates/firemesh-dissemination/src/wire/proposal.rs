//! The forwarder set that a broadcast's sender uses for the round after the frame's.

use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_types::UnitId;

pub const MAX_FORWARDER_COUNT: usize = 32;
const RANK_BITS: u32 = 14;
/// The rank of a set that most of a sender's neighbours have computed.
pub const MAJORITY_RANK: u16 = (1 << RANK_BITS) - 1;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Proposal {
    /// In increasing order.
    pub forwarders: Vec<UnitId>,
    /// Without a majority, nodes use the set with the greatest.
    pub rank: u16,
    /// The hash of the set that the sender has computed itself, if its picture is complete.
    pub vote: Option<u8>,
}

impl Proposal {
    pub fn encode(&self) -> Vec<u8> {
        let mut writer = BitWriter::default();
        writer.write_bits(RANK_BITS, self.rank.into());
        writer.write_optional(self.vote, |writer, vote| {
            writer.write_bits(u8::BITS, vote.into())
        });
        writer.write_units(&self.forwarders);
        writer.finish()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = BitReader::new(bytes);
        let proposal = Self {
            rank: reader.read_bits(RANK_BITS)? as u16,
            vote: reader.read_optional(|reader| Some(reader.read_bits(u8::BITS)? as u8))?,
            forwarders: reader.read_units()?,
        };
        ((1..=MAX_FORWARDER_COUNT).contains(&proposal.forwarders.len())
            && reader.into_remainder().is_empty())
        .then_some(proposal)
    }
}
