//! The items of the last seconds: what the node lists, sends, and subtracts from parity.

use std::sync::Arc;

use firemesh_log::{Bundle, VerifiedBundle};
use firemesh_replica::item::ItemId;
use firemesh_types::{Ms, Slot, UnitId};

use crate::parameters::LIVE_MS;

const MAX_ITEM_COUNT: usize = 1024;
/// Longer than any neighbour lists an item.
const RETENTION_MS: Ms = LIVE_MS + 1400;

pub struct StoredItem {
    pub id: ItemId,
    pub bytes: Arc<[u8]>,
    pub received_ms: Ms,
    /// The neighbours that have sent it, each with the last time.
    pub copies: Vec<(UnitId, Ms)>,
    /// `Some` while the item is verified and worth sending.
    pub live: Option<LiveItem>,
    /// `Some` while a neighbour in a sparse mesh may need it from this node.
    pub relay: Option<Relay>,
    /// `Some` for a global bundle of a sparse mesh.
    pub bundle: Option<VerifiedBundle>,
}

#[derive(Clone, Copy, Default)]
pub struct Relay {
    /// `Some` for a fragment of a record.
    pub record_rank: Option<u32>,
    /// True if the node is in the region of the bundle's origins.
    pub is_in_region: bool,
    /// No turn begins before this.
    pub hold_ms: Ms,
    /// The copies that the node's turn takes into account, when the last arrived, and when the turn begins.
    pub copy_count: Option<usize>,
    pub copied_ms: Ms,
    pub due_ms: Ms,
    pub is_queued: bool,
}

#[derive(Default)]
pub struct LiveItem {
    pub slot: Slot,
    pub expiry_ms: Ms,
    /// The members for which a bundle may be the head. Empty for a notice.
    pub units: Vec<UnitId>,
    /// To the nearest member.
    pub distance_m: f32,
    pub is_pushed: bool,
}

#[derive(Default)]
pub struct Store {
    /// Apart from `items`, because every digest and request searches it.
    ids: Vec<ItemId>,
    /// Oldest first.
    items: Vec<StoredItem>,
}

/// Returns the bundle's units, in increasing order.
pub fn list_units(bundle: &Bundle) -> Vec<UnitId> {
    Vec::from_iter(bundle.runs().iter().map(|run| run.certificate.key.unit))
}

impl Store {
    pub fn contains(&self, id: ItemId) -> bool {
        self.ids.contains(&id)
    }

    pub fn get(&self, id: ItemId) -> Option<&StoredItem> {
        Some(&self.items[self.ids.iter().rposition(|other| *other == id)?])
    }

    pub fn get_mut(&mut self, id: ItemId) -> Option<&mut StoredItem> {
        Some(&mut self.items[self.ids.iter().rposition(|other| *other == id)?])
    }

    /// Oldest first.
    pub fn iter_live(&self) -> impl DoubleEndedIterator<Item = (&StoredItem, &LiveItem)> {
        self.items
            .iter()
            .filter_map(|item| Some((item, item.live.as_ref()?)))
    }

    /// Adds an item that is not live, unless it is there. It replaces other bytes with its id, which
    /// an insider can make collide, so that the node never sends those in its place.
    pub fn insert(&mut self, now_ms: Ms, id: ItemId, bytes: &Arc<[u8]>) {
        match self.get(id) {
            Some(held) if held.bytes == *bytes => return,
            Some(_) => self.remove(id),
            None => {}
        }
        if self.items.len() == MAX_ITEM_COUNT {
            let index = self.items.iter().position(|item| item.live.is_none());
            self.remove(self.ids[index.unwrap_or(0)]);
        }
        self.ids.push(id);
        self.items.push(StoredItem {
            id,
            bytes: bytes.clone(),
            received_ms: now_ms,
            copies: Vec::new(),
            live: None,
            relay: None,
            bundle: None,
        });
    }

    pub fn count_copy(&mut self, now_ms: Ms, id: ItemId, sender: UnitId) {
        if let Some(item) = self.get_mut(id) {
            item.copies.retain(|(other, _)| *other != sender);
            item.copies.push((sender, now_ms));
        }
    }

    pub fn list_relays(&self) -> Vec<(ItemId, Relay)> {
        let relays = self.items.iter().filter_map(|item| {
            let relay =
                (item.relay).filter(|relay| item.live.is_some() || relay.record_rank.is_some());
            Some((item.id, relay?))
        });
        relays.collect()
    }

    /// Returns the bundles of `slot` that wait to be relayed, and have only units of the sorted `units`.
    pub fn list_parts(&self, slot: Slot, units: &[UnitId]) -> Vec<ItemId> {
        let is_part = |bundle: &VerifiedBundle| {
            bundle.slot() == slot
                && (bundle.runs().iter())
                    .all(|run| units.binary_search(&run.certificate.key.unit).is_ok())
        };
        let parts = (self.iter_live())
            .filter(|(item, _)| item.relay.is_some() && item.bundle.as_ref().is_some_and(is_part));
        parts.map(|(item, _)| item.id).collect()
    }

    pub fn set_relay(&mut self, id: ItemId, relay: Option<Relay>) {
        if let Some(item) = self.get_mut(id) {
            item.relay = relay;
        }
    }

    pub fn end_life(&mut self, id: ItemId) {
        if let Some(item) = self.get_mut(id) {
            item.live = None;
        }
    }

    pub fn remove(&mut self, id: ItemId) {
        self.ids.retain(|other| *other != id);
        self.items.retain(|item| item.id != id);
    }

    /// Ends the life of expired items and of bundles that are no unit's head. Returns their ids.
    pub fn retire_items(
        &mut self,
        now_ms: Ms,
        far_delay_ms: Ms,
        is_head: impl Fn(UnitId, ItemId, Slot) -> bool,
    ) -> Vec<ItemId> {
        let mut retired = Vec::new();
        for StoredItem { id, live, .. } in &mut self.items {
            let is_superseded = |LiveItem { units, slot, .. }: &LiveItem| {
                !units.is_empty() && !units.iter().any(|unit| is_head(*unit, *id, *slot))
            };
            if live
                .take_if(|live| now_ms >= live.expiry_ms || is_superseded(live))
                .is_some()
            {
                retired.push(*id);
            }
        }
        let old_count = (self.items)
            .partition_point(|item| now_ms - item.received_ms > RETENTION_MS + far_delay_ms);
        self.ids.drain(..old_count);
        retired.extend(
            self.items
                .drain(..old_count)
                .filter_map(|item| item.live.and(Some(item.id))),
        );
        retired
    }
}
