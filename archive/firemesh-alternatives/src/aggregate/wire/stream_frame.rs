//! A relay's broadcast: a coded symbol, a poll, both, or only a sign of life.

use firemesh_log::Identity;
use firemesh_types::{UnitId, UnixMs};

use super::header::{FRAME_SIGNATURE_BYTES, FrameKind, Header, compute_mac};
use firemesh_log::bits::{BitReader, BitWriter, expand_truncated};
use firemesh_proto::common::token_chain::Token;

/// Index, token, check and symbol count.
pub const FIXED_BYTES: usize = 10;
const POLL_TIME_BITS: u32 = 11;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StreamFrame<'a> {
    /// The low byte of the token's index. It also seeds a repair symbol's coefficients.
    pub index: u8,
    pub token: Token,
    /// See [`compute_check`].
    pub previous_check: u8,
    /// The low 16 bits of the number of source symbols so far.
    pub symbol_count: u16,
    /// No more repair follows unless a receiver asks.
    pub is_idle: bool,
    /// On a signed frame: unsigned ones are about to follow.
    pub ends_signing: bool,
    pub poll: Option<Poll>,
    pub symbol: Option<Symbol<'a>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Poll {
    /// When the relay listed the units. An origin that has sent since then need not repeat.
    pub time_ms: UnixMs,
    pub missing: Vec<UnitId>,
    pub joined: Vec<UnitId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Symbol<'a> {
    /// 0 for the newest source symbol; otherwise a combination of the newest `span` source symbols.
    pub span: u8,
    pub data: &'a [u8],
}

/// A checksum of the relay's previous frame, keyed by a token that was secret when that frame was
/// sent. It exposes a forgery that reused the token of a frame that the receiver lost.
pub fn compute_check(token: &Token, previous_frame: &[u8]) -> u8 {
    let mut key = [0; 16];
    key[..token.len()].copy_from_slice(token);
    compute_mac(&key, 0, previous_frame) as u8
}

impl<'a> StreamFrame<'a> {
    pub fn encode(&self, sender: UnitId, signer: Option<&Identity>) -> Vec<u8> {
        let mut writer = BitWriter::default();
        writer.write_bytes(&[self.index]);
        writer.write_bytes(&self.token);
        writer.write_bytes(&[self.previous_check]);
        writer.write_bits(16, self.symbol_count.into());
        if let Some(poll) = &self.poll {
            writer.write_bits(POLL_TIME_BITS, poll.time_ms as u64);
            writer.write_units(&poll.missing);
            writer.write_units(&poll.joined);
        }
        let flags = [
            signer.is_some(),
            self.is_idle,
            self.poll.is_some(),
            self.symbol.is_some(),
            self.ends_signing,
        ];
        let mut frame = Header {
            kind: FrameKind::Stream,
            flags,
            sender,
        }
        .encode(&writer.finish());
        if let Some(symbol) = &self.symbol {
            frame.push(symbol.span);
            frame.extend(symbol.data);
        }
        if let Some(identity) = signer {
            frame.extend(identity.sign_frame(&frame));
        }
        frame
    }

    pub fn is_signing_ending(header: &Header) -> bool {
        header.flags[4]
    }

    pub fn peek_token(body: &[u8]) -> Option<(u8, &Token)> {
        let (index, rest) = body.split_first()?;
        Some((*index, rest.first_chunk()?))
    }

    /// Returns the signed bytes and the signature of a frame that has one.
    pub fn split_signature<'f>(
        header: &Header,
        frame: &'f [u8],
    ) -> Option<(&'f [u8], &'f [u8; FRAME_SIGNATURE_BYTES])> {
        frame.split_last_chunk().filter(|_| header.flags[0])
    }

    pub fn decode(header: &Header, body: &'a [u8], now_ms: UnixMs) -> Option<Self> {
        let [is_signed, is_idle, has_poll, has_symbol, ends_signing] = header.flags;
        let body = if is_signed {
            body.split_last_chunk::<FRAME_SIGNATURE_BYTES>()?.0
        } else {
            body
        };
        let ([index, token @ .., previous_check, count_high, count_low], mut rest) =
            body.split_first_chunk::<FIXED_BYTES>()?;
        let mut poll = None;
        if has_poll {
            let mut reader = BitReader::new(rest);
            let time_ms = expand_truncated(
                reader.read_bits(POLL_TIME_BITS)?,
                POLL_TIME_BITS,
                now_ms as u64,
            ) as UnixMs;
            poll = Some(Poll {
                time_ms,
                missing: reader.read_units()?,
                joined: reader.read_units()?,
            });
            rest = reader.into_remainder();
        }
        let symbol = if has_symbol {
            Some(
                rest.split_first()
                    .map(|(span, data)| Symbol { span: *span, data })?,
            )
        } else {
            None
        };
        let symbol_count = u16::from_be_bytes([*count_high, *count_low]);
        Some(Self {
            index: *index,
            token: *token,
            previous_check: *previous_check,
            symbol_count,
            is_idle,
            ends_signing,
            poll,
            symbol,
        })
    }
}
