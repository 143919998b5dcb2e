//! Spreads the receipts of an order over time. All at once, those of a large order would make
//! positions late (journal/messages.md).
//!
//! Each addressee draws its release time from a window that has room for every missing receipt, so
//! together they keep one rate without any coordination.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{MessageBody, MessageId, Monotonic, ReceiptState};
use rand::Rng;

use super::store::MessageStore;

struct Release {
    state: ReceiptState,
    /// The addressees that were not known to have reached `state`.
    missing_count: usize,
    window_end: Monotonic,
    due: Monotonic,
}

#[derive(Default)]
pub(super) struct ReceiptPacer {
    /// The time in which the mesh may carry one receipt.
    pub spacing: Duration,
    /// By order.
    releases: BTreeMap<MessageId, Release>,
}

impl ReceiptPacer {
    /// Call it before the node's own receipt enters the store. An acknowledgement keeps the release
    /// time of a receipt that it replaces.
    pub fn withhold_receipt(
        &mut self,
        store: &mut MessageStore,
        now: Monotonic,
        order: MessageId,
        state: ReceiptState,
        rng: &mut impl Rng,
    ) {
        if let Some(release) = self.releases.get_mut(&order) {
            release.state = state;
        } else if let Some(release) = self.draw_release(store, now, order, state, rng) {
            self.releases.insert(order, release);
            store.withhold_own_receipts(order);
        }
    }

    /// Call it for each tally. A node that has just started learns only then how few receipts are missing.
    pub fn shorten_windows(&mut self, store: &MessageStore, now: Monotonic, rng: &mut impl Rng) {
        for order in Vec::from_iter(self.releases.keys().copied()) {
            let mut release = self
                .releases
                .remove(&order)
                .expect("the key was just listed");
            if let Some(other) = self.draw_release(store, now, order, release.state, rng) {
                release.missing_count = other.missing_count;
                if other.window_end < release.window_end {
                    release = other;
                }
            }
            self.releases.insert(order, release);
        }
    }

    pub fn release_due(&mut self, store: &mut MessageStore, now: Monotonic) {
        for (order, _) in (self.releases).extract_if(.., |_, release| release.due <= now) {
            store.release_own_receipts(order);
        }
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        self.releases.values().map(|release| release.due).min()
    }

    /// Orders share the rate equally, so a small one does not wait for a large one.
    fn draw_release(
        &self,
        store: &MessageStore,
        now: Monotonic,
        order: MessageId,
        state: ReceiptState,
        rng: &mut impl Rng,
    ) -> Option<Release> {
        let MessageBody::Order { addressees, .. } = &store.get_entry(order)?.get_message().body
        else {
            return None;
        };
        let is_missing = |unit: &_| store.find_receipt_state(order, *unit) < Some(state);
        let missing_count = addressees.iter().filter(is_missing).count();
        let other_counts =
            (self.releases.values()).map(|other| other.missing_count.min(missing_count));
        let window = self.spacing * (missing_count + other_counts.sum::<usize>()) as u32;
        Some(Release {
            state,
            missing_count,
            window_end: now + window,
            due: now + window.mul_f64(rng.random()),
        })
    }
}
