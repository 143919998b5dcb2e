//! Holds the heads of a time that was ahead. A node that did not see the correction states their
//! ages too low by its size, so they are passed on only once that is a small part of the age.

use firemesh_log::decode_bundle_header;
use firemesh_types::{KeyId, Slot};

use crate::rotating::context::{Context, Received};

/// Bounds the memory under repeated steps.
const MAX_HEAD_COUNT: usize = 4096;

#[derive(Default)]
pub struct WithheldHeads {
    /// In the order of their steps.
    heads: Vec<WithheldHead>,
}

struct WithheldHead {
    item: Received,
    slot: Slot,
    keys: Vec<KeyId>,
    due_slot: Slot,
    is_of_last_step: bool,
}

impl WithheldHeads {
    /// Call it when time steps back. Only the last step can be undone.
    pub fn start_step(&mut self) {
        (self.heads.iter_mut()).for_each(|head| head.is_of_last_step = false);
    }

    /// Withholds each of `items` until it is `min_age_slots` old.
    pub fn add_items(&mut self, items: impl Iterator<Item = Received>, min_age_slots: Slot) {
        self.heads.extend(items.filter_map(|item| {
            let header = decode_bundle_header(&item.bytes[1..])?;
            Some(WithheldHead {
                slot: header.slot,
                keys: header.keys,
                due_slot: header.slot.saturating_add(min_age_slots),
                is_of_last_step: true,
                item,
            })
        }));
        (self.heads).drain(..self.heads.len().saturating_sub(MAX_HEAD_COUNT));
    }

    /// Call it when the time before the last step is the node's again.
    pub fn take_last_step_items(&mut self) -> impl Iterator<Item = Received> {
        (self.heads.extract_if(.., |head| head.is_of_last_step)).map(|head| head.item)
    }

    /// Drops an item that would replace a head of the corrected time, which is newer in a lower slot.
    pub fn take_due_items(&mut self, context: &Context) -> Vec<Received> {
        let is_outdated = |head: &WithheldHead| {
            let mut held = (head.keys.iter()).filter_map(|key| context.ledger.get_head(key.unit));
            held.any(|held| held.slot < head.slot)
        };
        let due = (self.heads).extract_if(.., |head| head.due_slot <= context.time.slot);
        Vec::from_iter(due.filter(|head| !is_outdated(head)).map(|head| head.item))
    }
}
