//! Sums overheard uplinks into valid bundles that are worse than their collectors' own.

use std::collections::BTreeMap;

use firemesh_dissemination::wire::broadcast::{LENGTH_BITS, OVERHEAD_BYTES};
use firemesh_dissemination::wire::item::compute_item_id;
use firemesh_dissemination::wire::parity::{Parity, SYMBOL_BYTES};
use firemesh_log::aggsig::{Signature, add_signatures};
use firemesh_log::{Bundle, MAX_BUNDLE_MEMBERS, Seal};
use firemesh_types::{FrameType, Slot, UnitId};

use super::frames::encode_item;
use super::transmitter::{Transmitter, build_broadcast};
use crate::rogue::Audience;
use crate::rogue::behavior::Context;

/// By then most uplinks have been sent, and no collector has bundled them.
const SEND_AGE_MS: i64 = 130;

#[derive(Default)]
pub struct Rebundler {
    uplinks: BTreeMap<UnitId, Bundle>,
    sent_slot: Slot,
}

impl Rebundler {
    pub fn add_uplink(&mut self, bundle: Bundle) {
        self.uplinks
            .insert(bundle.runs()[0].certificate.key.unit, bundle);
    }

    /// Once in each slot, sends `audience` a bundle of runs that are cut to their signed update. That
    /// strips checkpoints and link reports, and may exceed a frame.
    pub fn poll(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        audience: &[UnitId],
    ) -> Option<()> {
        let slot = context.get_slot();
        let age_ms = context.get_unix_ms() - context.boot.identity.incident.to_start_ms(slot);
        if slot == self.sent_slot || age_ms < SEND_AGE_MS || !context.can_transmit() {
            return None;
        }
        self.sent_slot = slot;
        let mut singles = Vec::from_iter(std::mem::take(&mut self.uplinks).into_values());
        singles.retain(|bundle| bundle.slot() == slot);
        let counts = (1..=singles.len().min(MAX_BUNDLE_MEMBERS)).rev().step_by(4);
        let item = (counts.filter_map(|count| encode_cut_runs(&singles[..count])))
            .find(|item| item.len() < 1 << LENGTH_BITS)?;
        for frame in encode_frames(context, transmitter, &item) {
            context.aim_frame(
                frame,
                FrameType::Junk,
                Audience::Only(audience.to_vec()),
                Vec::new(),
            );
        }
        Some(())
    }
}

fn encode_cut_runs(singles: &[Bundle]) -> Option<Vec<u8>> {
    let (mut runs, mut signatures) = (Vec::new(), Vec::new());
    for single in singles {
        let mut run = single.runs()[0].clone();
        if run.updates.len() > 1 {
            (run.updates, run.preamble) = ([*run.head()].into_iter().collect(), None);
        }
        runs.push(run);
        signatures.push(Signature(single.seal().as_bytes().try_into().ok()?));
    }
    let seal = Seal::Aggregate(add_signatures(&signatures).ok()?);
    Some(encode_item(
        &Bundle::new(singles[0].slot(), runs, seal).ok()?,
    ))
}

/// An item that exceeds a frame goes as parity alone, twice over for the loss.
fn encode_frames(
    context: &mut Context,
    transmitter: &mut Transmitter,
    item: &[u8],
) -> Vec<Vec<u8>> {
    let room = usize::from(context.boot.radio.max_frame_bytes)
        .saturating_sub(OVERHEAD_BYTES + Parity::estimate_window_length(1))
        .max(SYMBOL_BYTES);
    let (mut broadcast, mut frame_count) = (build_broadcast(context, vec![item]), 1);
    if item.len() > room {
        transmitter.remember_item(item);
        broadcast.items.clear();
        broadcast.parity = Some(Parity {
            slot: context.get_slot(),
            is_live: true,
            window: vec![(compute_item_id(item), item.len())],
            symbols: vec![0; room / SYMBOL_BYTES * SYMBOL_BYTES],
            ..Parity::default()
        });
        frame_count = 2 * item.len().div_ceil(room);
    }
    (0..frame_count)
        .map(|_| transmitter.encode_broadcast(context, broadcast.clone(), &[]))
        .collect()
}
