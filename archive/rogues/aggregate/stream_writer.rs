//! A relay stream of the rogue's own making, which neighbours read like any other.

use firemesh_alternatives::aggregate::stream::fragments::{Fragmenter, Lane};
use firemesh_alternatives::aggregate::wire::announce::{Announce, Digest, RelayState};
use firemesh_alternatives::aggregate::wire::bundle::WireBundle;
use firemesh_alternatives::aggregate::wire::item::Item;
use firemesh_alternatives::aggregate::wire::run::WireRun;
use firemesh_alternatives::aggregate::wire::stream_frame::{StreamFrame, Symbol};
use firemesh_log::{HashedUpdate, Identity, Scheme};
use firemesh_proto::common::token_chain::{Token, TokenChain};
use rand::Rng;

use crate::rogue::behavior::Context;

/// Each symbol holds one whole item, and is repeated in place of coding.
pub struct StreamWriter {
    session: u16,
    tokens: TokenChain,
    symbol_count: u16,
}

impl StreamWriter {
    pub fn new(context: &mut Context) -> Self {
        let session = context.rng.random();
        Self {
            session,
            tokens: TokenChain::new(context.get_unit(), session, context.rng.random()),
            symbol_count: 0,
        }
    }

    /// Announces a retiring relay that offers nothing, so that nobody depends on it.
    pub fn encode_announce(&mut self, context: &mut Context) -> Vec<u8> {
        let (token_index, token) = self.take_token(context);
        let state = RelayState {
            token_index,
            token,
            session: self.session,

            is_retiring: true,
            ..RelayState::default()
        };
        let announce = Announce {
            time_ms: context.get_unix_ms(),
            is_catching_up: true,
            digest: Digest {
                silent_age: u32::MAX.into(),
                ..Digest::default()
            },
            relay: Some(state),
            ..Announce::default()
        };
        announce.encode(&context.boot.identity)
    }

    pub fn begin_symbol(&mut self) {
        self.symbol_count = self.symbol_count.wrapping_add(1);
    }

    /// Returns a frame that carries `data` as the current symbol.
    pub fn encode_frame(&mut self, context: &mut Context, data: &[u8], is_signed: bool) -> Vec<u8> {
        // A receiver compares only consecutive frames, so a skipped token lets each audience get
        // frames of its own.
        self.take_token(context);
        let (index, token) = self.take_token(context);
        let frame = StreamFrame {
            index: index as u8,
            token,
            previous_check: 0,
            symbol_count: self.symbol_count,
            is_idle: false,
            ends_signing: is_signed,
            poll: None,
            symbol: Some(Symbol { span: 0, data }),
        };
        let signer = is_signed.then_some(&*context.boot.identity);
        frame.encode(context.get_unit(), signer)
    }

    fn take_token(&mut self, context: &mut Context) -> (u16, Token) {
        loop {
            if let Some(token) = self.tokens.take_token() {
                return token;
            }
            self.tokens = TokenChain::new(context.get_unit(), self.session, context.rng.random());
        }
    }
}

/// Returns a self-contained bundle of one update.
pub fn build_bundle(identity: &Identity, scheme: Scheme, update: &HashedUpdate) -> WireBundle {
    let run = WireRun::new(&identity.certificate, None, &[update.update()]);
    WireBundle {
        slot: update.slot(),
        signature: identity.sign_update(scheme, update),
        members: vec![(update.key().unit, run)],
    }
}

pub fn encode_symbol(bundle: WireBundle) -> Vec<u8> {
    let (mut fragmenter, mut symbol, slot) = (Fragmenter::default(), Vec::new(), bundle.slot);
    fragmenter.push_item(
        Lane::Live,
        Item::Bundle {
            hop_count: 0,
            bundle,
        }
        .encode(slot),
    );
    fragmenter.fill_symbol(Lane::Live, &mut symbol, usize::MAX);
    symbol
}
