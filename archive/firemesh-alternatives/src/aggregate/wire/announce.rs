//! A node's signed statement of its role and of what it holds.

use firemesh_log::Identity;
use firemesh_types::{MAX_UNIT_COUNT, UnitId, UnixMs};
use fixedbitset::FixedBitSet;

use super::header::{FRAME_SIGNATURE_BYTES, FrameKind, HEADER_BYTES, Header, compute_mac};
use crate::aggregate::schedule::Turn;
use firemesh_log::bits::{BitReader, BitWriter, expand_truncated};
use firemesh_proto::common::mesh_clock::TimeSource;
use firemesh_proto::common::records::RecordDigest;
use firemesh_proto::common::token_chain::Token;

pub const MAX_NOMINEE_COUNT: usize = 2;
const LENGTH_BYTES: usize = 2;
const TIME_BYTES: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Announce {
    pub time_ms: UnixMs,
    pub time_source: TimeSource,
    /// The sender has no relay that works.
    pub needs_relay: bool,
    /// The relay that the sender follows, if it still hears it.
    pub primary: Option<UnitId>,
    /// The neighbours that the sender would most like as its relay, in increasing order.
    pub nominees: Vec<UnitId>,
    /// The sender is already getting what it lacks, so nobody should volunteer.
    pub is_repairing: bool,
    /// The sender has started recently, and may not hold the last updates of silent units.
    pub is_catching_up: bool,
    pub digest: Digest,
    pub relay: Option<RelayState>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    /// The units whose updates arrive on time.
    pub live: FixedBitSet,
    /// A weighted sum of how old the heads of silent units are. A smaller one holds a newer head.
    pub silent_age: u64,
    pub records: RecordDigest,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RelayState {
    pub token_index: u16,
    pub token: Token,
    /// Changes when the node becomes a relay again and its stream starts over.
    pub session: u16,
    pub turn: Turn,
    pub follower_count: u16,
    pub is_retiring: bool,
    pub is_congested: bool,
    /// It is sending many explicit heads, for which its stream is slow.
    pub is_answering: bool,
    /// It has been listening for longer than a cold start takes.
    pub is_established: bool,
    /// The node whose request made this one a relay.
    pub sponsor: Option<UnitId>,
    /// The sponsor is a relay that has failed, and whose followers should leave it.
    pub is_successor: bool,
    /// The other relays that it hears, in increasing order.
    pub neighbours: Vec<UnitId>,
    /// The neighbours whose need it can meet, in increasing order. Nobody else has to volunteer.
    pub offers: Vec<UnitId>,
}

/// The parts of a frame that admission reads before it spends a signature check.
pub struct Envelope<'a> {
    pub time_ms: UnixMs,
    pub token: Option<(u16, &'a Token)>,
    pub signed: &'a [u8],
    pub signature: &'a [u8; FRAME_SIGNATURE_BYTES],
    /// The signed bytes and the signature.
    tagged: &'a [u8],
    /// Empty, or a first unit in 2 bytes and then one byte for each unit from it.
    tags: &'a [u8],
}

impl Announce {
    pub fn encode(&self, identity: &Identity) -> Vec<u8> {
        let mut writer = BitWriter::default();
        writer.write_bits(16, 0);
        writer.write_bits(32, self.time_ms as u64);
        if let Some(relay) = &self.relay {
            writer.write_bits(16, relay.token_index.into());
            writer.write_bytes(&relay.token);
            writer.write_bits(16, relay.session.into());
            writer.write_bits(2, u64::from(relay.turn.cadence) - 1);
            writer.write_bits(2, relay.turn.phase.into());
            writer.write_unsigned(4, relay.follower_count.into());
            writer.write_flag(relay.is_retiring);
            writer.write_flag(relay.is_congested);
            writer.write_flag(relay.is_answering);
            writer.write_flag(relay.is_established);
            writer.write_units(relay.sponsor.as_slice());
            writer.write_units(&relay.neighbours);
            writer.write_units(&relay.offers);
        }
        writer.write_units(self.primary.as_slice());
        writer.write_units(&self.nominees);
        writer.write_bits(2, self.time_source as u64);
        self.digest.write(&mut writer);
        let flags = [
            self.relay.is_some(),
            self.needs_relay,
            self.is_repairing,
            self.is_catching_up,
            (self.relay.as_ref()).is_some_and(|relay| relay.is_successor),
        ];
        let mut frame = Header {
            kind: FrameKind::Announce,
            flags,
            sender: identity.certificate.key.unit,
        }
        .encode(&writer.finish());
        let length = (frame.len() as u16).to_be_bytes();
        frame[HEADER_BYTES..][..LENGTH_BYTES].copy_from_slice(&length);
        frame.extend(identity.sign_frame(&frame));
        frame
    }

    /// Returns `needs_relay` from the header alone.
    pub fn is_call(header: &Header) -> bool {
        header.flags[1]
    }

    pub fn decode(header: &Header, envelope: &Envelope) -> Option<Self> {
        let [
            is_relay,
            needs_relay,
            is_repairing,
            is_catching_up,
            is_successor,
        ] = header.flags;
        let mut reader = BitReader::new(
            envelope
                .signed
                .get(HEADER_BYTES + LENGTH_BYTES + TIME_BYTES..)?,
        );
        let mut relay = None;
        if is_relay {
            relay = Some(RelayState {
                token_index: reader.read_bits(16)? as u16,
                token: reader.read_array()?,
                session: reader.read_bits(16)? as u16,
                turn: Turn {
                    cadence: reader.read_bits(2)? as u8 + 1,
                    phase: reader.read_bits(2)? as u8,
                },
                follower_count: reader.read_unsigned(4)?.try_into().ok()?,
                is_retiring: reader.read_flag()?,
                is_congested: reader.read_flag()?,
                is_answering: reader.read_flag()?,
                is_established: reader.read_flag()?,
                sponsor: reader.read_units()?.first().copied(),
                is_successor,
                neighbours: reader.read_units()?,
                offers: reader.read_units()?,
            });
        }
        let primary = reader.read_units()?.first().copied();
        let nominees = reader
            .read_units()
            .filter(|nominees| nominees.len() <= MAX_NOMINEE_COUNT)?;
        let time_source = TimeSource::from_repr(reader.read_bits(2)? as u8)?;
        let digest = Digest::read(&mut reader)?;
        Some(Self {
            time_ms: envelope.time_ms,
            time_source,
            needs_relay,
            primary,
            nominees,
            is_repairing,
            is_catching_up,
            digest,
            relay,
        })
    }
}

/// Appends one byte for each unit from `first_unit`, with which a flooded receiver finds the frame
/// among junk. `send_keys` has `None` for an unknown unit.
pub fn append_tags(
    frame: &mut Vec<u8>,
    first_unit: UnitId,
    send_keys: impl Iterator<Item = Option<[u8; 16]>>,
) {
    let tags: Vec<u8> = send_keys
        .map(|key| key.map_or(0, |key| compute_mac(&key, 0, frame) as u8))
        .collect();
    frame.extend(first_unit.0.to_be_bytes());
    frame.extend(tags);
}

impl<'a> Envelope<'a> {
    pub fn decode(header: &Header, frame: &'a [u8], now_ms: UnixMs) -> Option<Self> {
        let length = u16::from_be_bytes(*frame.get(HEADER_BYTES..)?.first_chunk()?);
        let (tagged, tags) = frame.split_at_checked(usize::from(length) + FRAME_SIGNATURE_BYTES)?;
        let (signed, signature) = tagged.split_last_chunk()?;
        let (time, rest) = signed
            .get(HEADER_BYTES + LENGTH_BYTES..)?
            .split_first_chunk::<TIME_BYTES>()?;
        let time_ms =
            expand_truncated(u32::from_be_bytes(*time).into(), 32, now_ms as u64) as UnixMs;
        let mut token = None;
        if header.flags[0] {
            let (index, rest) = rest.split_first_chunk()?;
            token = Some((u16::from_be_bytes(*index), rest.first_chunk()?));
        }
        Some(Self {
            time_ms,
            token,
            signed,
            signature,
            tagged,
            tags,
        })
    }

    pub fn count_tags(&self) -> usize {
        self.tags.len().saturating_sub(2)
    }

    pub fn has_tag_for(&self, receiver: UnitId, receive_key: &[u8; 16]) -> bool {
        let tag = self
            .tags
            .split_first_chunk()
            .and_then(|(first_unit, tags)| {
                tags.get(usize::from(
                    receiver.0.checked_sub(u16::from_be_bytes(*first_unit))?,
                ))
            });
        tag.is_some_and(|tag| *tag == compute_mac(receive_key, 0, self.tagged) as u8)
    }
}

impl Digest {
    /// Lists the live units or the others, whichever are fewer.
    fn write(&self, writer: &mut BitWriter) {
        let lists_live = self.live.count_ones(..) * 2 < self.live.len();
        writer.write_unsigned(8, self.live.len() as u64);
        writer.write_flag(lists_live);
        let to_unit = |index| UnitId(index as u16);
        let listed: Vec<_> = if lists_live {
            self.live.ones().map(to_unit).collect()
        } else {
            self.live.zeroes().map(to_unit).collect()
        };
        writer.write_units(&listed);
        writer.write_unsigned(0, self.silent_age);
        let RecordDigest {
            hop_key_epoch,
            perimeter_version,
            count,
            checksum,
        } = self.records;
        [hop_key_epoch, perimeter_version, count]
            .into_iter()
            .for_each(|value| writer.write_unsigned(0, value.into()));
        if count > 0 {
            writer.write_bits(32, checksum.into());
        }
    }

    fn read(reader: &mut BitReader) -> Option<Self> {
        let unit_count = reader
            .read_unsigned(8)
            .filter(|count| *count <= MAX_UNIT_COUNT as u64)? as usize;
        let lists_live = reader.read_flag()?;
        let mut live = FixedBitSet::with_capacity(unit_count);
        for unit in reader.read_units()? {
            live.insert(Some(unit.to_index()).filter(|index| *index < unit_count)?);
        }
        if !lists_live {
            live.toggle_range(..);
        }
        let silent_age = reader.read_unsigned(0)?;
        let mut read_number = || u32::try_from(reader.read_unsigned(0)?).ok();
        let (hop_key_epoch, perimeter_version, count) =
            (read_number()?, read_number()?, read_number()?);
        let checksum = if count > 0 {
            reader.read_bits(32)? as u32
        } else {
            0
        };
        Some(Self {
            live,
            silent_age,
            records: RecordDigest {
                hop_key_epoch,
                perimeter_version,
                count,
                checksum,
            },
        })
    }
}
