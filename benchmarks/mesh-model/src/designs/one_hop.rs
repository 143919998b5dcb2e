//! The smallest example: every node broadcasts its own updates, and nobody forwards.

use crate::node::{Context, Design, Frame, NodeConfig, SIGNATURE_LENGTH, SLOT_MS, Slot};

pub struct OneHop {
    signed_slot: Slot,
}

impl Design for OneHop {
    type Message = ();
    fn new(_config: NodeConfig, now_ms: i64) -> Self {
        Self {
            signed_slot: now_ms / SLOT_MS,
        }
    }
    fn get_label(_message: &()) -> &'static str {
        "uplink"
    }
    fn handle_frame(&mut self, context: &mut Context<()>, frame: &Frame<()>) {
        context.show_bundle(&frame.bundles[0]);
    }
    fn handle_tick(&mut self, context: &mut Context<()>) {
        if context.now_ms / SLOT_MS > self.signed_slot {
            let update = context.sign_update();
            self.signed_slot = update.slot;
            context.transmit(SIGNATURE_LENGTH + 18, (), vec![update]);
        }
    }
}
