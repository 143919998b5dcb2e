//! An origin's signed run, with a pairwise tag for each collector. The first tag is the primary's.

use std::sync::Arc;

use firemesh_link::frame::{FrameKind, HEADER_BYTES, Header, SLOT_BITS, compute_mac, expand_slot};
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_log::{Bundle, Certificate, read_body, write_body};
use firemesh_types::{Ms, Slot};

const TAG_BYTES: usize = 3;
const ECHO_BITS: u32 = 10;
const ECHO_STEP_MS: Ms = 4;
const ECHO_PERIOD_MS: Ms = ECHO_STEP_MS << ECHO_BITS;
/// An origin's estimate of its collector's time can be this far ahead.
const MAX_ECHO_LEAD_MS: Ms = 256;

pub struct Uplink<'a> {
    pub slot: Slot,
    /// Asks the collector to tag its broadcasts.
    pub is_flooded: bool,
    /// The low bits of the collector's monotonic time when the frame was sent, as the origin saw that time.
    echo_ms: Option<Ms>,
    /// At the run.
    reader: BitReader<'a>,
    /// The frame without its tags.
    message: &'a [u8],
    tags: &'a [u8],
}

impl<'a> Uplink<'a> {
    /// `bundle` has one member, and `keys` up to three elements.
    pub fn encode(
        bundle: &Bundle,
        is_flooded: bool,
        echo_ms: Option<u16>,
        keys: &[[u8; 16]],
    ) -> Vec<u8> {
        let header = Header {
            kind: FrameKind::Uplink,
            sender: bundle.runs()[0].certificate.key.unit,
        };
        let mut writer = BitWriter::default();
        writer.write_bytes(&header.encode());
        writer.write_bits(2, keys.len() as u64);
        writer.write_bits(SLOT_BITS, bundle.slot());
        writer.write_flag(is_flooded);
        writer.write_optional(echo_ms, |writer, echo_ms| {
            writer.write_bits(ECHO_BITS, u64::from(echo_ms) / ECHO_STEP_MS as u64)
        });
        let mut frame = write_body(writer, bundle);
        let message_length = frame.len();
        for (index, key) in keys.iter().enumerate() {
            let mac = compute_mac(key, bundle.slot(), &frame[..message_length]);
            frame.extend(&mac[index * TAG_BYTES..][..TAG_BYTES]);
        }
        frame
    }

    pub fn decode(frame: &'a [u8], current_slot: Slot) -> Option<Self> {
        let tag_length =
            BitReader::new(frame.get(HEADER_BYTES..)?).read_bits(2)? as usize * TAG_BYTES;
        let (message, tags) = frame.split_at(frame.len().checked_sub(tag_length)?);
        let mut reader = BitReader::new(message.get(HEADER_BYTES..)?);
        reader.read_bits(2)?;
        Some(Self {
            slot: expand_slot(reader.read_bits(SLOT_BITS)?, current_slot),
            is_flooded: reader.read_flag()?,
            echo_ms: reader
                .read_optional(|reader| Some(reader.read_bits(ECHO_BITS)? as Ms * ECHO_STEP_MS))?,
            reader,
            message,
            tags,
        })
    }

    /// Returns the least time from the collector to the origin, plus this frame's time back.
    pub fn measure_round_trip_ms(&self, now_ms: Ms) -> Option<Ms> {
        let shifted_ms = now_ms - self.echo_ms? + MAX_ECHO_LEAD_MS;
        Some((shifted_ms.rem_euclid(ECHO_PERIOD_MS) - MAX_ECHO_LEAD_MS).max(0))
    }

    pub fn has_tags(&self) -> bool {
        !self.tags.is_empty()
    }

    /// Returns the index of the tag that was made with `key`.
    pub fn find_tag(&self, key: &[u8; 16]) -> Option<usize> {
        let mac = compute_mac(key, self.slot, self.message);
        std::iter::zip(self.tags.chunks(TAG_BYTES), mac.chunks(TAG_BYTES))
            .position(|(tag, expected)| tag == expected)
    }

    /// Returns `None` unless the run is self-contained: listeners blame the sender of any other.
    pub fn read_bundle(&self, certificate: Arc<Certificate>) -> Option<Bundle> {
        read_body(self.reader.clone(), self.slot, vec![certificate])
            .filter(|bundle| bundle.runs()[0].updates[0].opens_run())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SLOT, create_context, sign_run};

    fn create_bundle() -> Bundle {
        sign_run(&create_context(SLOT).1[1])
    }

    fn measure_round_trip_ms(bundle: &Bundle, echo_ms: Option<Ms>, now_ms: Ms) -> Option<Ms> {
        let frame = Uplink::encode(bundle, false, echo_ms.map(|echo_ms| echo_ms as u16), &[]);
        Uplink::decode(&frame, SLOT)
            .unwrap()
            .measure_round_trip_ms(now_ms)
    }

    #[test]
    fn a_round_trip_is_less_than_one_step_too_long_across_any_wrap_around() {
        let bundle = create_bundle();
        for echo_ms in [0, ECHO_PERIOD_MS, 1 << 16, 1 << 40]
            .into_iter()
            .flat_map(|wrap_ms| wrap_ms - 5..wrap_ms + 5)
        {
            for round_trip_ms in [0, 37, 3800] {
                let measured_ms =
                    measure_round_trip_ms(&bundle, Some(echo_ms), echo_ms + round_trip_ms);
                let expected_ms = round_trip_ms + echo_ms.rem_euclid(ECHO_STEP_MS);
                assert_eq!(measured_ms, Some(expected_ms), "echo_ms = {echo_ms}");
            }
        }
    }

    #[test]
    fn an_echo_ahead_of_the_collector_gives_zero_and_no_echo_gives_none() {
        let bundle = create_bundle();
        for echo_ms in [1000, ECHO_PERIOD_MS] {
            for lead_ms in [1, MAX_ECHO_LEAD_MS] {
                assert_eq!(
                    measure_round_trip_ms(&bundle, Some(echo_ms), echo_ms - lead_ms),
                    Some(0)
                );
            }
        }
        assert_eq!(measure_round_trip_ms(&bundle, None, 1000), None);
    }
}
