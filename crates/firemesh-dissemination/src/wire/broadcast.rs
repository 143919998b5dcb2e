//! A frame with any of polls, receipts, a digest, items and parity.
//!
//! Its layout is the header, the stamp, the receiver tags, bit fields, the items' and the parity's
//! bytes, and an Ed25519 signature of all that. Bundles authenticate themselves, so an unsigned form
//! carries them and their parity for a third of the overhead.

use firemesh_clock::TimeSource;
use firemesh_link::frame::{
    FrameKind, HEADER_BYTES, Header, SIGNATURE_BYTES, SLOT_BITS, Stamp, compute_mac, expand_slot,
    expand_time,
};
use firemesh_link::receipts::Receipt;
use firemesh_log::Identity;
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_replica::item::ItemId;
use firemesh_sync::Summary;
use firemesh_types::{Slot, UnitId, UnixMs};

use crate::wire::parity::{MAX_WINDOW_ITEM_COUNT, Parity, SYMBOL_BYTES};
use crate::wire::poll::Poll;
use crate::wire::proposal::Proposal;

/// The most that a frame takes besides its tags, digest, items and parity.
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + Stamp::BYTES + 1 + 16 + SIGNATURE_BYTES;
pub const MAX_DIGEST_ITEM_COUNT: usize = 64;
/// How many earlier frames `sensor_reports` covers.
pub const REPORT_COUNT: u32 = 12;
/// An item's length has this many bits.
pub const LENGTH_BITS: u32 = 11;
pub const MAX_ACKNOWLEDGER_COUNT: usize = 4;
const POLL_COUNT_BITS: u32 = 2;
pub const MAX_POLL_COUNT: usize = (1 << POLL_COUNT_BITS) - 1;

const TIME_HIGH_BITS: u32 = 27;
/// Precedes the time's high bits if the sender is behind. No time before the year 2248 has these.
const BEHIND_MARKER: u64 = (1 << TIME_HIGH_BITS) - 1;
pub const BEHIND_MARKER_BYTES: usize = TIME_HIGH_BITS.div_ceil(8) as usize;
/// In place of the length of the receiver tags' bitmap, which is always less.
const UNSIGNED_MARKER: u8 = u8::MAX;

/// `frame` is a broadcast.
pub fn is_unsigned(frame: &[u8]) -> bool {
    frame.get(HEADER_BYTES + Stamp::BYTES) == Some(&UNSIGNED_MARKER)
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Broadcast<'a> {
    pub time_ms: UnixMs,
    pub time_source: TimeSource,
    /// True if the time of some of the sender's neighbours is ahead of `time_ms`.
    pub is_behind: bool,
    /// The low bits of the sender's monotonic time in milliseconds. No correction of a clock moves it, so it measures delays.
    pub uptime_ms: u16,
    /// Bit `n` claims that the sender is in the forwarder set of `n` rounds before the next one.
    pub duty_mask: u8,
    /// The fixes per signature that the sender proposes, from 1 to 16.
    pub signing_interval: u8,
    /// True while bundles or their parity wait to be sent.
    pub is_busy: bool,

    /// True if the sender is flooded.
    pub is_flooded: bool,
    /// Two bits for each earlier frame, newest lowest: 1 for data that the sender believes left in
    /// a clear dwell, 2 for data that it does not, and 0 for anything else.
    pub sensor_reports: u32,
    pub receipts: Vec<Receipt>,
    /// True if the sender awaits receipts for its earlier frames.
    pub is_probe: bool,
    /// At most `MAX_POLL_COUNT`.
    pub polls: Vec<Poll>,
    /// The low bytes of the units that are asked to acknowledge the frame, in their order.
    pub acknowledgers: Option<[u8; MAX_ACKNOWLEDGER_COUNT]>,
    pub digest: Option<Digest>,
    pub items: Vec<&'a [u8]>,
    pub parity: Option<Parity>,
    /// It takes the place of the parity's symbols, so a frame has one of the two at most.
    pub proposal: Option<Proposal>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    /// Each live item, and whether the sender has sent or queued it.
    pub items: Vec<(ItemId, bool)>,
    /// The first this many items, or their parity, are still to be sent.
    pub queued_count: u8,
    /// What the sender holds of the records and silent heads.
    pub sync: Summary,
    /// The ranges of the sender's forwarder sets, for a node that has yet to receive most link reports.
    pub range_codes: [u8; 3],
}

/// One byte for each of some receivers, with which a frame passes a flood without a known token.
/// The encoding is the length of a bitmap of units, the bitmap, and the tags in the order of units.
#[derive(Clone, Copy)]
pub struct ReceiverTags<'a> {
    bitmap: &'a [u8],
    tags: &'a [u8],
}

impl<'a> ReceiverTags<'a> {
    pub const EMPTY: [u8; 1] = [0];
    /// The bitmap covers this many units from a multiple of 64.
    pub const MAX_UNIT_SPAN: usize = 2032;

    pub fn compute_tag(key: &[u8; 16], stamp: Stamp) -> u8 {
        let mut message = [FrameKind::Broadcast as u8; 7];
        message[1..].copy_from_slice(&stamp.token);
        compute_mac(key, stamp.time.into(), &message)[0]
    }

    /// `tags` is in increasing order of units, and within `MAX_UNIT_SPAN` less 64 of the first.
    pub fn encode(tags: &[(UnitId, u8)]) -> Vec<u8> {
        let (Some(first), Some(last)) = (tags.first(), tags.last()) else {
            return Self::EMPTY.to_vec();
        };
        let base = first.0.to_index() / 64 * 64;
        let mut bytes = vec![0; 3 + (last.0.to_index() - base) / 8];
        (bytes[0], bytes[1]) = ((bytes.len() - 2) as u8, (base / 64) as u8);
        for (unit, _) in tags {
            bytes[2 + (unit.to_index() - base) / 8] |= 1 << (unit.0 % 8);
        }
        bytes.extend(tags.iter().map(|(_, tag)| tag));
        bytes
    }

    /// `body` follows the stamp. Returns the tags and what follows them.
    pub fn decode(body: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (&length, body) = body.split_first()?;
        let (bitmap, body) =
            body.split_at_checked(usize::from(length) + usize::from(length > 0))?;
        let (tags, body) =
            body.split_at_checked(count_ones(bitmap.get(1..).unwrap_or_default()))?;
        Some((Self { bitmap, tags }, body))
    }

    pub fn get_tag(&self, unit: UnitId) -> Option<u8> {
        let (&base, bitmap) = self.bitmap.split_first()?;
        let index = unit.to_index().checked_sub(usize::from(base) * 64)?;
        let (byte, mask) = (*bitmap.get(index / 8)?, 1 << (index % 8));
        let rank = count_ones(&bitmap[..index / 8]) + count_ones(&[byte & (mask - 1)]);
        (byte & mask != 0).then(|| self.tags[rank])
    }
}

impl Digest {
    /// An upper bound.
    pub fn estimate_length(&self) -> usize {
        5 + self.sync.estimate_length() + (self.items.len() * 33).div_ceil(8)
    }

    fn write(&self, writer: &mut BitWriter) {
        writer.write_unsigned(3, self.items.len() as u64);
        for &(id, is_pushed) in &self.items {
            writer.write_bits(ItemId::BITS, id.into());
            writer.write_flag(is_pushed);
        }
        writer.write_unsigned(0, self.queued_count.into());
        self.sync.write(writer);
        for code in self.range_codes {
            writer.write_bits(u8::BITS, code.into());
        }
    }

    fn read(reader: &mut BitReader) -> Option<Self> {
        let count =
            (reader.read_unsigned(3)).filter(|count| *count <= MAX_DIGEST_ITEM_COUNT as u64)?;
        let read_item = |_| {
            Some((
                reader.read_bits(ItemId::BITS)? as ItemId,
                reader.read_flag()?,
            ))
        };
        let items = (0..count).map(read_item).collect::<Option<_>>()?;
        let queued_count = reader.read_unsigned(0)?.try_into().ok()?;
        Some(Self {
            items,
            queued_count,
            sync: Summary::read(reader)?,
            range_codes: [
                reader.read_bits(u8::BITS)?,
                reader.read_bits(u8::BITS)?,
                reader.read_bits(u8::BITS)?,
            ]
            .map(|code| code as u8),
        })
    }
}

impl<'a> Broadcast<'a> {
    pub fn has_data(&self) -> bool {
        !self.items.is_empty() || self.parity.is_some()
    }

    /// Returns the frame without its signature. `receiver_tags` is from [`ReceiverTags::encode`].
    pub fn encode_message(&self, sender: UnitId, stamp: Stamp, receiver_tags: &[u8]) -> Vec<u8> {
        let kind = FrameKind::Broadcast;
        let mut frame = Header { kind, sender }.encode().to_vec();
        stamp.write(&mut frame);
        frame.extend(receiver_tags);
        let mut writer = BitWriter::default();
        if self.is_behind {
            writer.write_bits(TIME_HIGH_BITS, BEHIND_MARKER);
        }
        writer.write_bits(TIME_HIGH_BITS, self.time_ms as u64 >> u16::BITS);
        writer.write_bits(2, self.time_source as u64);
        writer.write_bits(4, self.duty_mask.into());
        writer.write_bits(4, self.signing_interval.wrapping_sub(1).into());
        writer.write_flag(self.is_flooded);
        writer.write_bits(2 * REPORT_COUNT, self.sensor_reports.into());
        writer.write_optional(self.digest.as_ref(), |writer, digest| digest.write(writer));
        self.append_data(frame, writer)
    }

    /// Returns a frame with the data, the polls and the receipts alone.
    pub fn encode_unsigned(&self, sender: UnitId, stamp: Stamp) -> Vec<u8> {
        let kind = FrameKind::Broadcast;
        let mut frame = Header { kind, sender }.encode().to_vec();
        stamp.write(&mut frame);
        frame.push(UNSIGNED_MARKER);
        self.append_data(frame, BitWriter::default())
    }

    fn append_data(&self, mut frame: Vec<u8>, mut writer: BitWriter) -> Vec<u8> {
        writer.write_bits(u16::BITS, self.uptime_ms.into());
        writer.write_flag(self.is_busy);
        Receipt::write_list(&mut writer, &self.receipts);
        writer.write_flag(self.is_probe);
        writer.write_bits(POLL_COUNT_BITS, self.polls.len() as u64);
        self.polls.iter().for_each(|poll| poll.write(&mut writer));
        writer.write_optional(self.acknowledgers.as_ref(), |writer, bytes| {
            writer.write_bits(u32::BITS, u32::from_be_bytes(*bytes).into())
        });
        writer.write_unsigned(0, self.items.len() as u64);
        for item in &self.items {
            writer.write_bits(LENGTH_BITS, item.len() as u64);
        }
        writer.write_optional(self.parity.as_ref(), |writer, parity| {
            writer.write_bits(SLOT_BITS, parity.slot);
            writer.write_flag(parity.is_live);
            writer.write_unsigned(2, parity.window.len() as u64);
            for &(id, length) in &parity.window {
                writer.write_bits(ItemId::BITS, id.into());
                writer.write_bits(LENGTH_BITS, length as u64);
            }
        });
        frame.extend(writer.finish());
        self.items.iter().for_each(|item| frame.extend(*item));
        match &self.parity {
            Some(parity) => frame.extend(&parity.symbols),
            None => frame.extend(self.proposal.iter().flat_map(Proposal::encode)),
        }
        frame
    }

    pub fn encode(&self, identity: &Identity, stamp: Stamp, receiver_tags: &[u8]) -> Vec<u8> {
        let mut frame = self.encode_message(identity.certificate.key.unit, stamp, receiver_tags);
        frame.extend(identity.sign_frame(&frame));
        frame
    }

    /// `body` follows the receiver tags, and has no signature.
    pub fn decode(stamp: Stamp, body: &'a [u8], current_slot: Slot) -> Option<Self> {
        let mut reader = BitReader::new(body);
        let (is_behind, high_bits) = match reader.read_bits(TIME_HIGH_BITS)? {
            BEHIND_MARKER => (true, reader.read_bits(TIME_HIGH_BITS)?),
            high_bits => (false, high_bits),
        };
        let broadcast = Self {
            time_ms: (high_bits << u16::BITS | u64::from(stamp.time)) as UnixMs,
            is_behind,
            time_source: TimeSource::from_repr(reader.read_bits(2)? as u8)?,
            duty_mask: reader.read_bits(4)? as u8,
            signing_interval: reader.read_bits(4)? as u8 + 1,
            is_flooded: reader.read_flag()?,
            sensor_reports: reader.read_bits(2 * REPORT_COUNT)? as u32,
            digest: reader.read_optional(Digest::read)?,
            ..Self::default()
        };
        broadcast.read_data(reader, stamp, current_slot)
    }

    /// `body` follows the stamp. The fields that only a signed frame has get their defaults.
    pub fn decode_unsigned(
        stamp: Stamp,
        body: &'a [u8],
        now_ms: UnixMs,
        current_slot: Slot,
    ) -> Option<Self> {
        let broadcast = Self {
            time_ms: expand_time(stamp.time, now_ms),
            ..Self::default()
        };
        broadcast.read_data(
            BitReader::new(body.strip_prefix(&[UNSIGNED_MARKER])?),
            stamp,
            current_slot,
        )
    }

    fn read_data(
        self,
        mut reader: BitReader<'a>,
        stamp: Stamp,
        current_slot: Slot,
    ) -> Option<Self> {
        let mut broadcast = Self {
            uptime_ms: reader.read_bits(u16::BITS)? as u16,
            is_busy: reader.read_flag()?,
            receipts: Receipt::read_list(&mut reader)?,
            is_probe: reader.read_flag()?,
            polls: (0..reader.read_bits(POLL_COUNT_BITS)?)
                .map(|_| Poll::read(&mut reader, current_slot))
                .collect::<Option<_>>()?,
            acknowledgers: reader.read_optional(|reader| {
                Some((reader.read_bits(u32::BITS)? as u32).to_be_bytes())
            })?,
            ..self
        };
        let lengths: Vec<_> = (0..reader.read_unsigned(0)?)
            .map(|_| reader.read_bits(LENGTH_BITS))
            .collect::<Option<_>>()?;
        broadcast.parity =
            reader.read_optional(|reader| read_parity_window(reader, current_slot))?;
        let mut remainder = reader.into_remainder();
        for length in lengths {
            broadcast
                .items
                .push(remainder.split_off(..length as usize)?);
        }
        match &mut broadcast.parity {
            Some(parity) if remainder.len().is_multiple_of(SYMBOL_BYTES) => {
                (parity.seed, parity.symbols) = (stamp.sequence, remainder.to_vec());
            }
            Some(_) => return None,
            None if remainder.is_empty() => {}
            None => broadcast.proposal = Some(Proposal::decode(remainder)?),
        }
        Some(broadcast)
    }
}

fn read_parity_window(reader: &mut BitReader, current_slot: Slot) -> Option<Parity> {
    let (slot, is_live) = (reader.read_bits(SLOT_BITS)?, reader.read_flag()?);
    let count = (reader.read_unsigned(2)).filter(|count| *count <= MAX_WINDOW_ITEM_COUNT as u64)?;
    let read_entry = |_| {
        let id = reader.read_bits(ItemId::BITS)? as ItemId;
        Some((id, reader.read_bits(LENGTH_BITS)? as usize))
    };
    Some(Parity {
        slot: expand_slot(slot, current_slot),
        is_live,
        window: (0..count).map(read_entry).collect::<Option<_>>()?,
        ..Parity::default()
    })
}

fn count_ones(bytes: &[u8]) -> usize {
    bytes.iter().map(|byte| byte.count_ones() as usize).sum()
}
