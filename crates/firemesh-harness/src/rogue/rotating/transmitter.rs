//! Puts valid tokens, tags and signatures on a rogue's frames.
//!
//! The honest protocol's frames get new stamps too, so that listeners see one chain of tokens.

use std::collections::{BTreeMap, VecDeque};

use firemesh_dissemination::wire::broadcast::{Broadcast, ReceiverTags};
use firemesh_dissemination::wire::item::compute_item_id;
use firemesh_dissemination::wire::parity::Parity;
use firemesh_link::frame::Stamp;
use firemesh_link::token_chain::TokenChain;
use firemesh_log::Identity;
use firemesh_proto::Output;
use firemesh_replica::item::ItemId;
use firemesh_types::{FrameType, KeyId, UnitId};
use rand::Rng;

use super::frames::{decode_broadcast, get_frame};
use crate::rogue::Audience;
use crate::rogue::behavior::Context;

/// Claims to be a forwarder in every round.
pub const EVERY_DUTY: u8 = 0b1111;
const KEPT_ITEM_COUNT: usize = 256;

#[derive(Default)]
pub struct Transmitter {
    tokens: Option<TokenChain>,
    /// By sender and receiver.
    send_keys: BTreeMap<[KeyId; 2], [u8; 16]>,
    /// What parity may combine, oldest first.
    sent_items: VecDeque<(ItemId, Vec<u8>)>,
}

/// Returns a broadcast of `items` by a forwarder of every round.
pub fn build_broadcast<'a>(context: &Context, items: Vec<&'a [u8]>) -> Broadcast<'a> {
    Broadcast {
        time_ms: context.get_unix_ms(),
        uptime_ms: (context.now.micros / 1000) as u16,
        duty_mask: EVERY_DUTY,
        items,
        ..Broadcast::default()
    }
}

/// Returns the honest neighbours that have a tag in `tags`.
pub fn list_tagged_units(context: &Context, tags: ReceiverTags) -> Vec<UnitId> {
    let neighbours = context.situation.honest_neighbours.iter().copied();
    neighbours
        .filter(|unit| tags.get_tag(*unit).is_some())
        .collect()
}

impl Transmitter {
    pub fn take_stamp(&mut self, context: &mut Context) -> Stamp {
        loop {
            if let Some((sequence, token)) = self.tokens.as_mut().and_then(TokenChain::take_token) {
                return Stamp {
                    time: context.get_unix_ms() as u16,
                    sequence,
                    token,
                };
            }
            self.tokens = Some(TokenChain::new(context.get_unit(), 0, context.rng.random()));
        }
    }

    /// Returns the key with which `sender`, this rogue or an accomplice, tags frames for `unit`.
    pub fn get_send_key(
        &mut self,
        context: &Context,
        sender: &Identity,
        unit: UnitId,
    ) -> Option<[u8; 16]> {
        let certificate = context.find_certificate(unit)?;
        let entry = self
            .send_keys
            .entry([sender.certificate.key, certificate.key]);
        Some(*entry.or_insert_with(|| sender.derive_pair_keys(certificate).send))
    }

    /// Returns the own keys for those of `units` that have a known certificate.
    pub fn list_send_keys(&mut self, context: &Context, units: &[UnitId]) -> Vec<[u8; 16]> {
        (units.iter())
            .filter_map(|unit| self.get_send_key(context, &context.boot.identity, *unit))
            .collect()
    }

    /// Returns `output`, with a new stamp if it is a broadcast.
    pub fn restamp_output(&mut self, context: &mut Context, mut output: Output) -> Output {
        let restamped = get_frame(&output).and_then(|frame| {
            let (broadcast, tags) = decode_broadcast(context, frame)?;
            let tagged_units = list_tagged_units(context, tags);
            Some(self.encode_broadcast(context, broadcast, &tagged_units))
        });
        if let (Output::Transmit { frame, .. }, Some(restamped)) = (&mut output, restamped) {
            *frame = restamped;
        }
        output
    }

    pub fn encode_broadcast(
        &mut self,
        context: &mut Context,
        mut broadcast: Broadcast,
        tagged_units: &[UnitId],
    ) -> Vec<u8> {
        let stamp = self.take_stamp(context);
        self.compute_parity(&mut broadcast, stamp);
        self.sign_broadcast(context, &broadcast, stamp, tagged_units)
            .0
    }

    /// Sends `items` to `audience`, with a tag for each so that the frame passes a flood.
    pub fn send_items(&mut self, context: &mut Context, items: &[Vec<u8>], audience: Vec<UnitId>) {
        let broadcast = build_broadcast(context, items.iter().map(Vec::as_slice).collect());
        let frame = self.encode_broadcast(context, broadcast, &audience);
        context.aim_frame(frame, FrameType::Junk, Audience::Only(audience), Vec::new());
    }

    /// Lets later parity combine `item`.
    pub fn remember_item(&mut self, item: &[u8]) {
        let id = compute_item_id(item);
        if self.find_item(id).is_none() {
            self.sent_items.push_back((id, item.to_vec()));
        }
        (self.sent_items).drain(..self.sent_items.len().saturating_sub(KEPT_ITEM_COUNT));
    }

    /// Remembers the items of `broadcast`, and computes its parity anew, because the coefficients
    /// depend on `stamp`. Items that were never sent leave the window.
    pub fn compute_parity(&mut self, broadcast: &mut Broadcast, stamp: Stamp) {
        for item in &broadcast.items {
            self.remember_item(item);
        }
        let Some(original) = broadcast.parity.take() else {
            return;
        };
        let mut parity = Parity {
            seed: stamp.sequence,
            symbols: vec![0; original.symbols.len()],
            window: Vec::new(),
            ..original
        };
        for (id, _) in original.window {
            if let Some(item) = self.find_item(id) {
                parity.add_item(id, item);
                parity.window.push((id, item.len()));
            }
        }
        broadcast.parity = Some(parity).filter(|parity| !parity.window.is_empty());
    }

    /// Returns the frame, and as many of `tagged_units` as it has room to tag.
    pub fn sign_broadcast(
        &mut self,
        context: &Context,
        broadcast: &Broadcast,
        mut stamp: Stamp,
        tagged_units: &[UnitId],
    ) -> (Vec<u8>, Vec<UnitId>) {
        stamp.time = broadcast.time_ms as u16;
        let identity = &context.boot.identity;
        let mut tags: Vec<_> = (tagged_units.iter())
            .filter_map(|&unit| {
                let key = self.get_send_key(context, identity, unit)?;
                Some((unit, ReceiverTags::compute_tag(&key, stamp)))
            })
            .collect();
        tags.sort_unstable();
        let first_index = tags.first().map_or(0, |(unit, _)| unit.to_index());
        tags.retain(|(unit, _)| unit.to_index() - first_index < ReceiverTags::MAX_UNIT_SPAN - 64);
        loop {
            let frame = broadcast.encode(identity, stamp, &ReceiverTags::encode(&tags));
            let excess = frame
                .len()
                .saturating_sub(context.boot.radio.max_frame_bytes.into());
            if excess == 0 || tags.is_empty() {
                return (frame, tags.into_iter().map(|(unit, _)| unit).collect());
            }
            tags.truncate(tags.len().saturating_sub(excess));
        }
    }

    fn find_item(&self, id: ItemId) -> Option<&[u8]> {
        let (_, item) = self.sent_items.iter().rfind(|(other, _)| *other == id)?;
        Some(item)
    }
}
