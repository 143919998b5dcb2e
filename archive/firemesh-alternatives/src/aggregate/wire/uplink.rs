//! An origin's newest signature, and the fixes that it covers, for one relay.

use firemesh_log::{Scheme, Seal};
use firemesh_types::{Slot, UnitId};

use super::header::{FrameKind, Header, append_tag};
use super::run::WireRun;
use firemesh_log::bits::{BitReader, BitWriter, expand_truncated};

const USUAL_RUN_LENGTH: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uplink {
    pub slot: Slot,
    pub signature: Seal,
    pub run: WireRun,
    /// The origin repeats the frame until the relay acknowledges it as a follower.
    pub is_joining: bool,
    /// The origin hears no other relay.
    pub is_dependent: bool,
    /// The origin signs in every slot, whatever the cadence.
    pub signs_every_slot: bool,
}

impl Uplink {
    /// The frame names no relay: the tag verifies at one only.
    pub fn encode(&self, sender: UnitId, send_key: &[u8; 16]) -> Vec<u8> {
        let mut writer = BitWriter::default();
        writer.write_bits(8, self.slot);
        writer.write_bytes(self.signature.as_bytes());
        self.run.write(&mut writer, USUAL_RUN_LENGTH);
        let flags = [
            self.is_joining,
            self.is_dependent,
            self.signs_every_slot,
            false,
            false,
        ];
        append_tag(
            Header {
                kind: FrameKind::Uplink,
                flags,
                sender,
            }
            .encode(&writer.finish()),
            send_key,
            self.slot,
        )
    }

    /// Returns `is_joining` from the header alone.
    pub fn is_join(header: &Header) -> bool {
        header.flags[0]
    }

    pub fn peek_slot(body: &[u8], current_slot: Slot) -> Option<Slot> {
        Some(expand_truncated((*body.first()?).into(), 8, current_slot))
    }

    pub fn decode(
        header: &Header,
        body: &[u8],
        current_slot: Slot,
        scheme: Scheme,
    ) -> Option<Self> {
        let [is_joining, is_dependent, signs_every_slot, ..] = header.flags;
        let slot = Self::peek_slot(body, current_slot)?;
        let mut reader = BitReader::new(&body[1..]);
        let signature = Seal::from_bytes(&reader.read_bytes(scheme.get_seal_length(1))?)?;
        let run = WireRun::read(&mut reader, USUAL_RUN_LENGTH)?;
        Some(Self {
            slot,
            signature,
            run,
            is_joining,
            is_dependent,
            signs_every_slot,
        })
    }
}
