//! Frames that neighbours exchange without a relay.

use firemesh_log::{Scheme, Seal};
use firemesh_types::{Slot, UnitId};

use super::header::{FrameKind, Header};
use super::run::WireRun;
use firemesh_log::bits::{BitReader, BitWriter, expand_truncated};

/// The updates in one frame. They cover the time between two requests, so the chain has no gaps.
pub const DIRECT_RUN_LENGTH: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Direct {
    /// The units whose newest updates the sender asks for, in increasing order.
    Request(Vec<UnitId>),
    /// The sender's newest updates. The signature is the frame's only authentication.
    Update {
        slot: Slot,
        signature: Seal,
        run: Box<WireRun>,
    },
}

impl Direct {
    pub fn encode(&self, sender: UnitId) -> Vec<u8> {
        let mut writer = BitWriter::default();
        match self {
            Self::Request(units) => writer.write_units(units),
            Self::Update {
                slot,
                signature,
                run,
            } => {
                writer.write_bits(8, *slot);
                writer.write_bytes(signature.as_bytes());
                run.write(&mut writer, DIRECT_RUN_LENGTH);
            }
        }
        let is_update = matches!(self, Self::Update { .. });
        Header {
            kind: FrameKind::Direct,
            flags: [is_update, false, false, false, false],
            sender,
        }
        .encode(&writer.finish())
    }

    pub fn decode(
        header: &Header,
        body: &[u8],
        current_slot: Slot,
        scheme: Scheme,
    ) -> Option<Self> {
        let [is_update, ..] = header.flags;
        let mut reader = BitReader::new(body);
        if !is_update {
            return reader.read_units().map(Self::Request);
        }
        Some(Self::Update {
            slot: expand_truncated(reader.read_bits(8)?, 8, current_slot),
            signature: Seal::from_bytes(&reader.read_bytes(scheme.get_seal_length(1))?)?,
            run: WireRun::read(&mut reader, DIRECT_RUN_LENGTH)?.into(),
        })
    }
}
