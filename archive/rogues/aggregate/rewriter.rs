//! Replaces the items in the honest relay's stream, frame for frame.
//!
//! Tokens, polls, symbol numbers and repair spans stay as the honest relay chose them, so the
//! stream remains consistent and still answers requests for repair.

use firemesh_alternatives::aggregate::stream::erasure::Encoder;
use firemesh_alternatives::aggregate::stream::fragments::{Fragmenter, Lane, Reassembler};
use firemesh_alternatives::aggregate::wire::header::{
    FRAME_SIGNATURE_BYTES, FrameKind, HEADER_BYTES, Header,
};
use firemesh_alternatives::aggregate::wire::item::Item;
use firemesh_alternatives::aggregate::wire::stream_frame::{
    FIXED_BYTES, StreamFrame, Symbol, compute_check,
};
use rand::Rng;

use crate::rogue::behavior::Context;
use crate::rogue::flood::corrupt_tail;

#[derive(Default)]
pub struct Rewriter {
    /// The share of the repair symbols to corrupt.
    pub corrupt_repair_share: f64,
    reassembler: Reassembler,
    fragmenter: Fragmenter,
    encoder: Encoder,
    /// The number of the first rewritten symbol. No repair reaches further back.
    first_symbol_number: u64,
    last_frame: Option<Vec<u8>>,
}

impl Rewriter {
    /// Returns `None` unless `bytes` is a stream frame. `rewrite_item` returns the encoded items
    /// that replace one item.
    pub fn rewrite_frame(
        &mut self,
        context: &mut Context,
        bytes: &[u8],
        rewrite_item: impl FnMut(&mut Context, Item<'_>) -> Vec<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let (header, body) =
            Header::decode(bytes).filter(|(header, _)| header.kind == FrameKind::Stream)?;
        let mut frame = StreamFrame::decode(&header, body, context.get_unix_ms())?;
        let is_source = frame.symbol.is_some_and(|symbol| symbol.span == 0);
        self.align_encoder(frame.symbol_count.wrapping_sub(is_source.into()));
        let symbol = match frame.symbol {
            Some(symbol) if is_source => {
                Some((0, self.rewrite_source(context, symbol.data, rewrite_item)))
            }
            Some(symbol) => self.make_repair(context, symbol.span, frame.index),
            None => None,
        };
        frame.symbol = symbol
            .as_ref()
            .map(|(span, data)| Symbol { span: *span, data });
        if let Some(last_frame) = &self.last_frame {
            frame.previous_check = compute_check(&frame.token, last_frame);
        }
        let signer = StreamFrame::split_signature(&header, bytes).map(|_| &*context.boot.identity);
        let mut encoded = frame.encode(header.sender, signer);
        if encoded.len() > context.boot.radio.max_frame_bytes.into() {
            frame.poll = None;
            encoded = frame.encode(header.sender, signer);
        }
        Some(self.last_frame.insert(encoded).clone())
    }

    /// Catches up with a stream that began before the rogue turned.
    fn align_encoder(&mut self, symbol_count: u16) {
        while self.encoder.get_end() as u16 != symbol_count {
            self.encoder.push_symbol(Vec::new());
            self.first_symbol_number = self.encoder.get_end();
        }
    }

    fn rewrite_source(
        &mut self,
        context: &mut Context,
        original: &[u8],
        mut rewrite_item: impl FnMut(&mut Context, Item<'_>) -> Vec<Vec<u8>>,
    ) -> Vec<u8> {
        let max_length = usize::from(context.boot.radio.max_frame_bytes)
            .saturating_sub(HEADER_BYTES + FIXED_BYTES + 1 + FRAME_SIGNATURE_BYTES);
        let (mut items, slot) = (Vec::new(), context.get_slot());
        self.reassembler.add_symbol(original, &mut items);
        let scheme = context.scheme;
        for item in items
            .iter()
            .filter_map(|item| Item::decode(item, slot, scheme))
        {
            for replacement in rewrite_item(context, item) {
                if self.fragmenter.count_bytes(Lane::Live) < MAX_BACKLOG_BYTES {
                    self.fragmenter.push_item(Lane::Live, replacement);
                }
            }
        }
        let mut symbol = Vec::new();
        self.fragmenter
            .fill_symbol(Lane::Live, &mut symbol, max_length);
        self.encoder.push_symbol(symbol.clone());
        symbol
    }

    fn make_repair(&self, context: &mut Context, span: u8, seed: u8) -> Option<(u8, Vec<u8>)> {
        let end = self.encoder.get_end();
        let start = Some((end - u64::from(span)).max(self.first_symbol_number))
            .filter(|&start| start < end)?;
        let (span, mut data) = self.encoder.make_repair(start, seed);
        if context.rng.random_bool(self.corrupt_repair_share) {
            corrupt_tail(context, &mut data);
        }
        Some((span, data))
    }
}

const MAX_BACKLOG_BYTES: usize = 64 << 10;
