//! Tells the mesh that a unit runs although its receiver has never given it the time. It can sign no
//! update, so the other nodes would take it for a spare device, and never report it as overdue.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_clock::TimeSource;
use firemesh_dissemination::define_context;
use firemesh_dissemination::view::parts::Replica;
use firemesh_dissemination::view::{Reads, View};
use firemesh_dissemination::wire::item::Notice;
use firemesh_types::{Ms, Slot, UnitId};
use rand::Rng;

define_context! {
    read: [Replica],
    write: [Random],
}

/// The uptime at the first notice, and the interval after it, which doubles up to the second value.
const MIN_INTERVAL_MS: Ms = 5000;
const MAX_INTERVAL_MS: Ms = 60_000;
/// A fleet that starts together spreads its first notices over this much for each enrolled unit.
const SPREAD_PER_UNIT_MS: Ms = 50;
/// All units together then repeat about one notice in this time.
const INTERVAL_PER_AUTHOR_MS: Ms = 2000;

#[derive(Default)]
pub struct NoTimeNotices {
    /// False for a node that only listens.
    pub has_position_source: bool,
    due_ms: Option<Ms>,
    interval_ms: Ms,
    /// When each author's node started, in this node's monotonic time.
    starts_ms: BTreeMap<UnitId, Ms>,
    /// Each author's last notice with its slot, for the backhaul.
    items: BTreeMap<UnitId, (Slot, Arc<[u8]>)>,
}

impl NoTimeNotices {
    /// Takes an authentic notice that was signed at `signed_ms`. A restart of its author does not end the alert.
    pub fn observe_notice(&mut self, signed_ms: Ms, notice: &Notice, item: &Arc<[u8]>) {
        if let Ok(bytes) = notice.content.try_into() {
            let start_ms = signed_ms - Ms::from(u32::from_be_bytes(bytes));
            self.starts_ms.entry(notice.author).or_insert(start_ms);
            self.set_item(notice.author, notice.slot, item.clone());
        }
    }

    pub fn set_item(&mut self, author: UnitId, slot: Slot, item: Arc<[u8]>) {
        self.items.insert(author, (slot, item));
    }

    /// Returns whether a notice from the backhaul is worth its signature check. A slot that advances ends every loop.
    pub fn is_news(&self, context: &View<impl Reads<Replica>>, notice: &Notice) -> bool {
        let spacing = context.timing.count_slots(MIN_INTERVAL_MS / 2);
        notice.slot <= context.get_max_peer_slot()
            && (self.items.get(&notice.author))
                .is_none_or(|(slot, _)| notice.slot >= slot + spacing)
    }

    /// Returns the author, the slot and the item of each notice, unless an update of its author is held.
    pub fn list_items(&self, context: &View<impl Reads<Replica>>) -> Vec<(UnitId, Slot, &[u8])> {
        (self.items.iter())
            .filter(|(unit, _)| context.replica.ledger.get_head(**unit).is_none())
            .map(|(unit, (slot, item))| (*unit, *slot, &item[..]))
            .collect()
    }

    /// Returns for how long each author has had no position, unless an update of it is held.
    pub fn list_ages_ms(&self, context: &View<impl Reads<Replica>>) -> BTreeMap<UnitId, u64> {
        (self.starts_ms.iter())
            .filter(|(unit, _)| context.replica.ledger.get_head(**unit).is_none())
            .map(|(unit, start_ms)| (*unit, (context.now_ms - start_ms) as u64))
            .collect()
    }

    /// Returns the content of the node's own notice, if that is due. Call it once in each slot.
    pub fn take_due_content(&mut self, context: &mut Context) -> Option<[u8; 4]> {
        let uptime_ms = context.get_uptime_ms();
        if !self.has_position_source
            || !context.replica.identity.certificate.kind.is_origin()
            || context.replica.clock.get_time_source() != TimeSource::Neighbours
            || context.replica.clock.has_gnss_time()
            || uptime_ms < MIN_INTERVAL_MS
            || context
                .replica
                .ledger
                .get_head(context.get_own_unit())
                .is_some()
        {
            return None;
        }
        let spread_ms = SPREAD_PER_UNIT_MS * context.replica.directory.get_unit_count() as Ms;
        let (now_ms, rng) = (context.now_ms, &mut context.rng);
        let due_ms = (self.due_ms).get_or_insert_with(|| now_ms + rng.random_range(0..=spread_ms));
        if now_ms < *due_ms {
            return None;
        }
        self.interval_ms = (2 * self.interval_ms).clamp(MIN_INTERVAL_MS, MAX_INTERVAL_MS);
        let shared_ms = INTERVAL_PER_AUTHOR_MS * self.list_ages_ms(context).len() as Ms;
        let jitter_ms = context.rng.random_range(0..=spread_ms);
        self.due_ms = Some(now_ms + self.interval_ms.max(shared_ms) + jitter_ms);
        Some(u32::try_from(uptime_ms).unwrap_or(u32::MAX).to_be_bytes())
    }
}
