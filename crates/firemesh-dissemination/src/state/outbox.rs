//! What waits to be sent, and how much parity each generation of sent items still needs.
//!
//! Each data frame has a chance of arriving, which the sensor and the measured loss give. A batch
//! of items is done when the symbols that probably arrived exceed the batch by a margin.

use std::sync::Arc;

use firemesh_link::budget::Budget;
use firemesh_replica::item::ItemId;
use firemesh_types::Slot;
use smallvec::SmallVec;

use crate::parameters::*;
use crate::records::PREEMPTIVE_RANK;
use crate::wire::item::Item;
use crate::wire::parity::{MAX_UNKNOWN_SYMBOL_COUNT, MAX_WINDOW_ITEM_COUNT, count_symbols};

/// Parity combines items of one slot, and never bundles with records.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct GenerationId {
    pub slot: Slot,
    pub is_live: bool,
}

#[derive(Clone)]
pub struct Outgoing {
    pub id: ItemId,
    pub bytes: Arc<[u8]>,
    pub generation: GenerationId,
    /// Orders the items of one deadline. For a live item, 0 and 1 mean its own and near.
    pub rank: u32,
    pub expiry_ms: Ms,
    pub sends: SendState,
}

/// What the node knows of an item's earlier transmissions.
#[derive(Clone, Default)]
pub struct SendState {
    pub repeat_count: u8,
    /// True if a probable loss causes no repeat, because the listeners name what they lack.
    pub is_sent_once: bool,
    /// True once a request or a digest has shown that a listener lacks the item.
    pub is_requested: bool,
    /// The repeats that a request or a digest has caused.
    repair_count: usize,
    last_ms: Ms,
    /// The frames with the item that may have arrived.
    pub copy_count: u8,
    /// The sequence numbers of the frames that had it.
    sequences: SmallVec<[u16; 4]>,
    /// True once one of those has probably arrived.
    has_arrived: bool,
    /// True once another sender has listed the item.
    is_confirmed: bool,
}

pub struct Generation {
    pub id: GenerationId,
    /// The items sent, oldest first.
    pub items: Vec<Outgoing>,
    /// The items since the last finished batch, and the repair that a listener asked for.
    batches: [Batch; 2],
    /// The delivery ratio that the requester reported.
    repair_ratio: f64,
    /// The symbols of all repairs so far.
    repaired_count: usize,
    last_plain_ms: Ms,
    last_frame_ms: Ms,
    last_repair_ms: Ms,
}

#[derive(Default)]
struct Batch {
    symbol_count: usize,
    opened_ms: Ms,

    frames: Vec<SentFrame>,
}

#[derive(Clone)]
struct SentFrame {
    sequence: u16,
    symbol_count: usize,
    /// Empty for parity.
    item_ids: Vec<ItemId>,
    /// `None` until the sensor has told.
    is_clear: Option<bool>,
}

#[derive(Default)]
pub struct Outbox {
    /// In the order of sending.
    pub queue: Vec<Outgoing>,
    pub generations: Vec<Generation>,
    /// The bytes of airtime in which records go first, and the limit of that.
    pub push_credit: f64,
    pub credit_budget: Budget,
    /// Set from when a preemptive item is queued until it is no longer pending. Such an item does not yield.
    pub has_preemptive_item: bool,
    /// The last data frames in a row that seemed lost.
    pub loss_count: u32,
}

impl Outgoing {
    /// Returns whether it is a record that even an urgent bundle does not delay: a proof, an emergency, or a rotated key's certificate.
    pub fn is_preemptive(&self) -> bool {
        !self.generation.is_live && self.rank == PREEMPTIVE_RANK
            || matches!(Item::decode(&self.bytes), Some(Item::Fragment(fragment)) if fragment.is_proof)
    }
}

impl Batch {
    /// Returns the symbols of the next parity frame, or 0 if the batch needs none.
    fn count_due_symbols(&self, ratios: [f64; 2], deviations: f64, max_count: usize) -> usize {
        if self.symbol_count == 0 {
            return 0;
        }
        let (mut mean, mut variance) = (0.0, 0.0);
        for frame in &self.frames {
            // A lone sender hears nothing and finds every frame suspect, so each must count for something.
            let ratio = if frame.is_clear == Some(false) {
                ratios[1].max(0.25)
            } else {
                ratios[0]
            };
            mean += ratio * frame.symbol_count as f64;
            variance += ratio * (1.0 - ratio) * (frame.symbol_count as f64).powi(2);
        }
        let frame_count = self.symbol_count.div_ceil(max_count);
        let frame_symbol_count = self.symbol_count.div_ceil(frame_count);
        let deficit = self.symbol_count as f64 - mean + deviations * variance.sqrt();
        if deficit > 0.3 * frame_symbol_count as f64 {
            frame_symbol_count
        } else {
            0
        }
    }
}

impl Generation {
    pub fn has_repair(&self) -> bool {
        self.batches[1].symbol_count > 0
    }

    /// Returns when parity is due and how many symbols, if any is needed.
    pub fn get_due_parity(&self, ratios: [f64; 2], max_count: usize) -> Option<(Ms, usize)> {
        match self.count_due_symbols(ratios, max_count) {
            [0, 0] => None,
            [count, 0] => Some((
                (self.last_plain_ms + PARITY_HOLD_MS).min(self.get_deadline_ms()),
                count,
            )),
            [_, count] => Some((NEVER, count)),
        }
    }

    /// From then on, parity goes before new items.
    pub fn get_deadline_ms(&self) -> Ms {
        let open = self.batches.iter().filter(|batch| batch.symbol_count > 0);
        open.map(|batch| batch.opened_ms).min().unwrap_or(NEVER) + PARITY_DEADLINE_MS
    }

    /// Returns whether parity that is yet to be sent covers the item.
    pub fn is_in_batch(&self, id: ItemId) -> bool {
        self.batches[0]
            .frames
            .iter()
            .any(|frame| frame.item_ids.contains(&id))
    }

    pub fn has_preemptive_item_in_batch(&self) -> bool {
        (self.items.iter()).any(|item| item.is_preemptive() && self.is_in_batch(item.id))
    }

    /// Returns the items of the next parity frame: the newest, as many as a listener can solve for at
    /// once. Unrequested parity covers only the batch.
    pub fn list_window(&self) -> Vec<&Outgoing> {
        let mut symbol_count = 0;
        let is_fitting = |item: &&Outgoing| {
            symbol_count += count_symbols(item.bytes.len());
            symbol_count <= MAX_UNKNOWN_SYMBOL_COUNT
        };
        let items = self
            .items
            .iter()
            .rev()
            .filter(|item| self.has_repair() || self.is_in_batch(item.id));
        items
            .take(MAX_WINDOW_ITEM_COUNT)
            .take_while(is_fitting)
            .collect()
    }

    pub fn count_parity(&mut self, now_ms: Ms, sequence: u16, symbol_count: usize) {
        self.last_frame_ms = now_ms;
        if self.has_repair() {
            self.last_repair_ms = now_ms;
        }
        for batch in self
            .batches
            .iter_mut()
            .filter(|batch| batch.symbol_count > 0)
        {
            batch.frames.push(SentFrame {
                sequence,
                symbol_count,
                item_ids: Vec::new(),
                is_clear: None,
            });
        }
    }

    /// Returns whether the repairs amount to less than `max_copy_count` copies of the items. Parity
    /// serves every listener, so a rogue that uses them up takes nothing from the others.
    pub fn may_repair(&self, max_copy_count: usize) -> bool {
        let counts = self
            .items
            .iter()
            .map(|item| count_symbols(item.bytes.len()));
        self.repaired_count < max_copy_count * counts.sum::<usize>()
    }

    /// Takes a request for `symbol_count` symbols, unless frames that may satisfy it are on their
    /// way. Returns whether it did.
    pub fn request_repair(
        &mut self,
        now_ms: Ms,
        round_trip_ms: Ms,
        symbol_count: usize,
        ratio: f64,
    ) -> bool {
        let repair = &mut self.batches[1];
        if repair.symbol_count >= symbol_count
            || repair.symbol_count == 0 && now_ms - self.last_repair_ms < round_trip_ms
        {
            return false;
        }
        self.repaired_count += symbol_count - repair.symbol_count;
        (repair.symbol_count, repair.opened_ms, self.repair_ratio) = (symbol_count, now_ms, ratio);
        true
    }

    fn count_due_symbols(&self, ratios: [f64; 2], max_count: usize) -> [usize; 2] {
        let ratios = [
            if ratios[0] > 1.0 - MIN_PARITY_LOSS {
                1.0
            } else {
                ratios[0]
            },
            ratios[1],
        ];
        let repair_ratios = [ratios[0].min(self.repair_ratio), ratios[1]];
        [
            self.batches[0].count_due_symbols(ratios, PARITY_DEVIATIONS, max_count),
            self.batches[1].count_due_symbols(repair_ratios, REPAIR_DEVIATIONS, max_count),
        ]
    }
}

impl Outbox {
    pub fn push_item(&mut self, item: Outgoing) {
        if self.queue.iter().all(|queued| queued.id != item.id) {
            // Own bundles go first, and the others by deadline. Those of one slot differ by rounding.
            let get_order = |item: &Outgoing| {
                let class = if item.generation.is_live {
                    item.rank.min(1)
                } else {
                    item.rank + 2
                };
                (class, item.expiry_ms / 64, item.rank)
            };
            let index = self
                .queue
                .partition_point(|queued| get_order(queued) <= get_order(&item));
            self.queue.insert(index, item);
        }
    }

    /// Returns the generation whose parity covers an item that was sent and is not queued again.
    pub fn find_generation(&mut self, id: ItemId) -> Option<&mut Generation> {
        let mut generations = self.generations.iter_mut();
        generations.find(|generation| {
            generation
                .items
                .iter()
                .rev()
                .take(MAX_WINDOW_ITEM_COUNT)
                .any(|item| item.id == id)
        })
    }

    /// Queues a sent item again, unless a copy may be on its way: one from after `since_ms`, or
    /// one whose outcome is unknown. Returns its length.
    pub fn resend_item(
        &mut self,
        id: ItemId,
        since_ms: Ms,
        max_repair_count: usize,
    ) -> Option<usize> {
        let generation = self.find_generation(id)?;
        let mut frames = generation.batches[0].frames.iter();
        if frames.any(|frame| frame.is_clear.is_none() && frame.item_ids.contains(&id)) {
            return None;
        }
        let index = generation.items.iter().position(|item| {
            item.id == id
                && item.sends.last_ms <= since_ms
                && item.sends.repair_count < max_repair_count
        })?;
        let mut item = generation.items.remove(index);
        let length = item.bytes.len();
        item.sends.repair_count += 1;
        item.sends.is_requested = true;
        (item.sends.repeat_count, item.sends.copy_count) = (0, 0);
        item.sends.sequences.clear();
        item.sends.has_arrived = false;
        self.push_item(item);
        Some(length)
    }

    /// Takes a neighbour's digest, which should list what was sent by `since_ms`. No other node
    /// has this node's own bundles, so each is sent until a digest lists it.
    pub fn confirm_own_items(&mut self, since_ms: Ms, is_listed: impl Fn(ItemId) -> bool) {
        let live = self
            .generations
            .iter_mut()
            .filter(|generation| generation.id.is_live);
        let mut unconfirmed_ids = Vec::new();
        for item in live.flat_map(|generation| &mut generation.items) {
            item.sends.is_confirmed =
                item.sends.is_confirmed || item.rank > 0 || is_listed(item.id);
            unconfirmed_ids.extend((!item.sends.is_confirmed).then_some(item.id));
        }
        for id in unconfirmed_ids {
            self.resend_item(id, since_ms, MAX_REPAIR_COUNT);
        }
    }

    pub fn mark_requested(&mut self, ids: &[ItemId]) {
        for item in &mut self.queue {
            item.sends.is_requested |= ids.contains(&item.id);
        }
    }

    /// Returns whether the item is queued, or in a batch that is not finished.
    pub fn is_pending(&self, id: ItemId) -> bool {
        self.is_queued(id)
            || self
                .generations
                .iter()
                .any(|generation| generation.is_in_batch(id))
    }

    pub fn is_preemptive_item_pending(&self) -> bool {
        self.queue.iter().any(Outgoing::is_preemptive)
            || self
                .generations
                .iter()
                .any(Generation::has_preemptive_item_in_batch)
    }

    pub fn is_queued(&self, id: ItemId) -> bool {
        self.queue.iter().any(|item| item.id == id)
    }

    pub fn was_sent_since(&self, id: ItemId, since_ms: Ms) -> bool {
        let mut recent = self
            .generations
            .iter()
            .filter(|generation| generation.last_frame_ms >= since_ms);
        recent.any(|generation| generation.items.iter().any(|item| item.id == id))
    }

    /// Returns whether bundles that expire before `expiry_ms`, or their parity, wait to be sent.
    pub fn has_work_before(&self, expiry_ms: Ms, ratios: [f64; 2], max_count: usize) -> bool {
        let is_due = |item: &Outgoing| item.generation.is_live && item.expiry_ms < expiry_ms;
        self.queue.iter().any(is_due)
            || self.generations.iter().any(|generation| {
                generation.items.iter().any(is_due)
                    && generation.get_due_parity(ratios, max_count).is_some()
            })
    }

    /// `items` are of one generation.
    pub fn count_plain(&mut self, now_ms: Ms, sequence: u16, mut items: Vec<Outgoing>) {
        for item in &mut items {
            item.sends.last_ms = now_ms;
            item.sends.copy_count += 1;
            item.sends.sequences.push(sequence);
        }
        let id = items[0].generation;
        if self
            .generations
            .iter()
            .all(|generation| generation.id != id)
        {
            self.generations.push(Generation {
                id,
                items: Vec::new(),
                batches: Default::default(),
                repair_ratio: 1.0,
                repaired_count: 0,
                last_plain_ms: now_ms,
                last_frame_ms: now_ms,
                last_repair_ms: NEVER,
            });
        }
        let generation = (self
            .generations
            .iter_mut()
            .find(|generation| generation.id == id))
        .expect("the generation was added above");
        (generation.last_plain_ms, generation.last_frame_ms) = (now_ms, now_ms);
        let (batch, symbol_count) = (
            &mut generation.batches[0],
            items
                .iter()
                .map(|item| count_symbols(item.bytes.len()))
                .sum(),
        );
        if batch.symbol_count == 0 {
            batch.opened_ms = now_ms;
        }
        batch.symbol_count += symbol_count;
        batch.frames.push(SentFrame {
            sequence,
            symbol_count,
            item_ids: items.iter().map(|item| item.id).collect(),
            is_clear: None,
        });
        generation
            .items
            .retain(|old| items.iter().all(|item| item.id != old.id));
        generation.items.extend(items);
    }

    /// Items that were probably lost are queued again, because a listener can use them at once.
    pub fn set_outcome(
        &mut self,
        sequence: u16,
        is_clear: bool,
        ratios: [f64; 2],
        residual_loss: f64,
    ) {
        self.loss_count = if is_clear { 0 } else { self.loss_count + 1 };
        if is_clear {
            self.confirm_frame(sequence);
        }
        let mut lost = Vec::new();
        for generation in &mut self.generations {
            for batch in &mut generation.batches {
                let Some(index) = batch
                    .frames
                    .iter()
                    .position(|frame| frame.sequence == sequence)
                else {
                    continue;
                };
                batch.frames[index].is_clear = Some(is_clear);
                if !is_clear
                    && ratios[0] - ratios[1] > MIN_SENSOR_CONTRAST
                    && !batch.frames[index].item_ids.is_empty()
                {
                    let frame = batch.frames.remove(index);
                    batch.symbol_count -= frame.symbol_count;
                    let items = generation.items.iter_mut().chain(&mut self.queue);
                    for item in items.filter(|item| frame.item_ids.contains(&item.id)) {
                        item.sends.copy_count = item.sends.copy_count.saturating_sub(1);
                    }
                    let is_lost = |item: &mut Outgoing| {
                        frame.item_ids.contains(&item.id)
                            && item.sends.copy_count == 0
                            && !item.sends.has_arrived
                            && item.sends.repeat_count < MAX_REPEAT_COUNT
                            && !item.sends.is_sent_once
                            && (1.0 - ratios[1]).powi(i32::from(item.sends.repeat_count) + 1)
                                > residual_loss
                    };
                    lost.extend(generation.items.extract_if(.., is_lost));
                }
            }
        }
        for mut item in lost {
            item.sends.repeat_count += 1;
            self.push_item(item);
        }
    }

    /// Cancels the repeats of the items of a frame that has arrived, unless a listener has asked for them.
    pub fn confirm_frame(&mut self, sequence: u16) {
        let is_confirmed = |item: &mut Outgoing| item.sends.sequences.contains(&sequence);
        for item in self
            .generations
            .iter_mut()
            .flat_map(|generation| &mut generation.items)
        {
            item.sends.has_arrived |= is_confirmed(item);
        }
        for mut item in self.queue.extract_if(.., is_confirmed) {
            item.sends.has_arrived = true;
            let mut generations = self.generations.iter_mut();
            if let Some(generation) =
                generations.find(|generation| generation.id == item.generation)
                && generation.items.iter().all(|other| other.id != item.id)
            {
                generation.items.push(item);
            }
        }
    }

    /// Returns the sent bundles that may not have arrived, each with the time of its last copy.
    pub fn iter_unconfirmed(&self) -> impl Iterator<Item = (&Outgoing, Ms)> {
        let live = self
            .generations
            .iter()
            .filter(|generation| generation.id.is_live);
        (live.flat_map(|generation| &generation.items))
            .filter(|item| {
                !item.sends.has_arrived
                    && item.sends.sequences.len() < MAX_COPY_COUNT
                    && !self.is_queued(item.id)
            })
            .map(|item| (item, item.sends.last_ms))
    }

    /// Drops a queued bundle, unless it is the node's own or a listener has asked for it.
    pub fn cancel_push(&mut self, id: ItemId) {
        (self.queue).retain(|item| item.id != id || item.rank == 0 || item.sends.is_requested);
    }

    /// Closes the batches that need no more parity and wait for no outcome.
    pub fn close_batches(&mut self, ratios: [f64; 2], max_count: usize) {
        for generation in &mut self.generations {
            let counts = generation.count_due_symbols(ratios, max_count);
            for (batch, count) in generation.batches.iter_mut().zip(counts) {
                let mut ids = batch
                    .frames
                    .iter()
                    .flat_map(|frame| &frame.item_ids)
                    .peekable();
                let is_obsolete = ids.peek().is_some()
                    && ids.all(|id| generation.items.iter().all(|item| item.id != *id));
                if is_obsolete
                    || count == 0 && batch.frames.iter().all(|frame| frame.is_clear.is_some())
                {
                    batch.symbol_count = 0;
                    batch.frames.clear();
                }
            }
        }
    }

    /// Nothing stale waits: drops `retired` and every expired item.
    pub fn remove_items(&mut self, now_ms: Ms, retired: &[ItemId]) {
        let is_kept = |item: &Outgoing| now_ms < item.expiry_ms && !retired.contains(&item.id);
        self.queue.retain(is_kept);
        self.generations.retain_mut(|generation| {
            generation.items.retain(is_kept);
            !generation.items.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: ItemId = 7;
    const RATIOS: [f64; 2] = [1.0, 0.0];

    fn create_outbox() -> Outbox {
        let mut outbox = Outbox::default();
        outbox.push_item(Outgoing {
            id: ID,
            bytes: [0; 100].into(),
            generation: GenerationId {
                slot: 0,
                is_live: true,
            },
            rank: 0,
            expiry_ms: LIVE_MS,
            sends: SendState::default(),
        });
        outbox
    }

    /// Empties the queue at 100 ms, gives each frame the outcome, and returns the number of frames.
    fn send_queue(outbox: &mut Outbox, is_clear: bool) -> u16 {
        let mut count = 0;
        while let Some(item) = outbox.queue.pop() {
            outbox.count_plain(100, count, vec![item]);
            count += 1;
        }
        (0..count).for_each(|sequence| outbox.set_outcome(sequence, is_clear, RATIOS, 0.0));
        outbox.close_batches(RATIOS, 20);
        count
    }

    #[test]
    fn an_own_bundle_is_sent_again_until_a_digest_lists_it() {
        let mut outbox = create_outbox();
        send_queue(&mut outbox, true);
        outbox.confirm_own_items(99, |_| false);
        assert!(!outbox.is_queued(ID));
        outbox.confirm_own_items(100, |_| false);
        assert_eq!(send_queue(&mut outbox, true), 1);
        outbox.confirm_own_items(100, |_| true);
        outbox.confirm_own_items(100, |_| false);
        assert!(!outbox.is_queued(ID));
    }

    #[test]
    fn digests_that_never_list_a_bundle_cause_a_bounded_number_of_copies() {
        let mut outbox = create_outbox();
        let count_frames = |_| {
            outbox.confirm_own_items(100, |_| false);
            usize::from(send_queue(&mut outbox, true))
        };
        assert_eq!(
            (0..20).map(count_frames).sum::<usize>(),
            1 + MAX_REPAIR_COUNT
        );
    }

    #[test]
    fn a_lost_bundle_is_sent_again_until_it_arrives() {
        let mut outbox = create_outbox();
        let outcomes = [false, false, true, true];
        assert_eq!(
            outcomes.map(|is_clear| send_queue(&mut outbox, is_clear)),
            [1, 1, 1, 0]
        );
    }

    #[test]
    fn a_late_receipt_cancels_the_repeat_but_not_a_later_repair() {
        let mut outbox = create_outbox();
        send_queue(&mut outbox, false);
        assert!(outbox.is_queued(ID));
        outbox.confirm_frame(0);
        assert!(!outbox.is_queued(ID));
        assert_eq!(outbox.iter_unconfirmed().count(), 0);
        assert!(outbox.resend_item(ID, 100, MAX_REPAIR_COUNT).is_some());
        outbox.confirm_frame(0);
        assert!(outbox.is_queued(ID));
    }
}
