//! Repeats a bundle before a receipt has proved its loss, if waiting for that may make it late.
//!
//! A copy's value is the number of runs that it is expected to save, for each byte of airtime. It is
//! sent if that exceeds a price, which rises as the budget empties and with congestion. So where round
//! trips are long, the budget goes to the largest bundles. See `journal/ordinary-devices.md`.

use firemesh_link::budget::Budget;

use crate::define_context;
use crate::parameters::*;
use crate::state::outbox::Outgoing;

define_context! {
    read: [Link, Load, Peers, RepairClock, Store],
    write: [Outbox, Timer],
}

/// Of the channel, for all forwarders.
const SHARE: f64 = 0.1;
/// The share and the prices where copies replace most repairs. At this congestion those prices double.
const LONG_SHARE: f64 = 0.3;
const LONG_PRICES: [f64; 2] = [0.002, 0.01];
const DOUBLE_PRICE_CONGESTION: f64 = 3.3;
const BURST_S: f64 = 0.6;
/// The price with a full budget on an idle channel and on a scarce one, and with an empty budget.
const IDLE_PRICE: f64 = 1e-8;
const SCARCE_PRICE: f64 = 1e-4;
const MAX_PRICE: f64 = 0.03;
/// A repeat on evidence takes this long and this many latencies.
const REPAIR_MS: f64 = 70.0;
const REPAIR_LATENCY_COUNT: f64 = 2.5;
/// Each repair for which time remains halves the chance of being late. A path can be of any length, so only this many count.
const MAX_REPAIR_COUNT: f64 = 12.0;
const USUAL_HOP_COUNT: f64 = 3.0;
/// No other node has a collector's own bundle. Its delay reaches every listener, and makes the backups bundle its runs again.
const OWN_BUNDLE_WEIGHT: f64 = 20.0;
const FRAME_LOSS: f64 = 0.4;
const UNSIGNED_OVERHEAD_BYTES: usize = 30;

#[derive(Default)]
pub struct EarlyCopies {
    budget: Budget,
}

impl EarlyCopies {
    pub fn queue_copies(&mut self, context: &mut Context) {
        // Beyond the promised loss, copies would only lengthen the queues.
        let is_hopeless = context.peers.frame_loss > Some(DISTURBED_LOSS) && context.is_congested();
        if context.link.radio.has_sensor() || is_hopeless || context.timing.is_sparse {
            return;
        }
        let (share, interval_ms) = match context.load.has_long_round_trip() {
            // The copies must reach the listeners together, and the transmitter spaces its frames.
            true => (LONG_SHARE, 1),
            false => (
                SHARE,
                2 * (INDEPENDENT_INTERVAL_MS + context.get_queue_delay_ms()),
            ),
        };
        let rate = share * context.load.get_bytes_per_s() / context.load.forwarder_set_size;
        self.budget.set_rate(rate, rate * BURST_S);
        if !self.budget.has_balance(context.time.now) {
            return;
        }
        let price = self.compute_price(context);

        let candidates = Vec::from_iter(
            (context.outbox.iter_unconfirmed())
                .filter(|(item, sent_ms)| compute_value(context, item, *sent_ms) > price)
                .map(|(item, sent_ms)| (sent_ms + interval_ms, item.clone())),
        );
        for (due_ms, item) in candidates {
            let cost = context.load.get_cost(item.bytes.len());
            if context.is_due(due_ms) && self.budget.try_spend(context.time.now, cost) {
                context.outbox.push_item(item);
            }
        }
    }

    fn compute_price(&self, context: &Context) -> f64 {
        let rate = context.repair_clock.get_rate();
        let ([min_price, max_price], divisor) = if context.load.has_long_round_trip() {
            let surcharge = (context.load.congestion / DOUBLE_PRICE_CONGESTION).powi(2);
            (LONG_PRICES, rate / (1.0 + surcharge))
        } else if context.load.idle_share > 0.0 {
            ([IDLE_PRICE, MAX_PRICE], rate.powi(2))
        } else {
            ([SCARCE_PRICE, MAX_PRICE], rate.powi(2))
        };
        min_price * (max_price / min_price).powf(1.0 - self.budget.get_fill_fraction()) / divisor
    }
}

/// Returns the value of one more copy of an item whose last was sent at `sent_ms`.
fn compute_value(context: &Context, item: &Outgoing, sent_ms: Ms) -> f64 {
    let latency_ms = context.peers.get_latency_ms() as f64;
    let remaining_ms =
        (item.expiry_ms - LIVE_MS + context.load.get_deadline_age_ms() - sent_ms) as f64;
    let live = (context.store.get(item.id)).and_then(|stored| stored.live.as_ref());
    let Some(live) = live.filter(|_| remaining_ms > latency_ms) else {
        return 0.0;
    };
    let repair_count = (remaining_ms - USUAL_HOP_COUNT * latency_ms)
        / (REPAIR_MS + REPAIR_LATENCY_COUNT * latency_ms);
    let weight = if item.rank == 0 {
        OWN_BUNDLE_WEIGHT
    } else {
        1.0
    };
    weight
        * live.units.len().max(1) as f64
        * 0.5f64.powf(repair_count.clamp(0.0, MAX_REPAIR_COUNT))
        * FRAME_LOSS.powi(item.sends.copy_count.into())
        / (context.load).get_cost(item.bytes.len() + UNSIGNED_OVERHEAD_BYTES)
}

#[cfg(test)]
mod tests {
    use firemesh_types::UnitId;

    use super::*;
    use crate::state::store::LiveItem;
    use crate::testing::{ITEM_ID, SLOT, create_context, set_slot_age};
    use crate::view::NodeState;

    /// Returns how often a bundle of `run_count` runs is sent in the 200 ms from `age_ms`, without any receipt.
    fn count_copies(run_count: u16, age_ms: Ms, batch_interval_ms: Ms, queue_delay_ms: Ms) -> u16 {
        count_copies_in(
            create_context(SLOT).0,
            run_count,
            age_ms,
            batch_interval_ms,
            queue_delay_ms,
        )
    }

    fn count_copies_in(
        mut context: NodeState,
        run_count: u16,
        age_ms: Ms,
        batch_interval_ms: Ms,
        queue_delay_ms: Ms,
    ) -> u16 {
        let (start_ms, mut early_copies) = (context.now_ms, EarlyCopies::default());
        context.peers.batch_interval_ms = batch_interval_ms;
        (context.repair_clock).set_queue_delay(start_ms, queue_delay_ms, 10);
        let bytes = vec![0; 70 + 10 * usize::from(run_count)].into();
        context.store.insert(start_ms, ITEM_ID, &bytes);
        context.store.get_mut(ITEM_ID).unwrap().live = Some(LiveItem {
            slot: SLOT,
            expiry_ms: start_ms + LIVE_MS,
            units: (0..run_count).map(UnitId).collect(),
            ..LiveItem::default()
        });
        context.push_item(ITEM_ID, false);
        let mut sent_count = 0;
        for age_ms in age_ms..age_ms + 200 {
            set_slot_age(&mut context, age_ms);
            early_copies.queue_copies(&mut context.narrow());
            if let Some(item) = context.outbox.queue.pop() {
                sent_count += 1;
                (context.outbox).count_plain(context.now_ms, sent_count, vec![item]);
            }
        }
        sent_count
    }

    #[test]
    fn a_bundle_is_copied_only_while_a_repair_on_evidence_may_be_late() {
        assert_eq!(count_copies(50, 300, 0, 0), 1);
        assert!(count_copies(50, 1700, 0, 0) > 1);
        assert_eq!(count_copies(50, 2100, 0, 0), 1);
    }

    #[test]
    fn in_a_large_fleet_with_a_long_round_trip_copies_follow_the_time_left_and_the_congestion() {
        let count_long_copies = |age_ms, congestion| {
            let (mut context, _) = create_context(SLOT);
            (context.load.latency_ms, context.load.congestion) = (60, congestion);
            assert!(context.load.has_long_round_trip());
            count_copies_in(context, 50, age_ms, 120, 0)
        };
        assert_eq!(count_long_copies(300, 0.0), 1);
        assert!(count_long_copies(1600, 0.0) >= 3);
        assert_eq!(count_long_copies(1600, 15.0), 1);
    }

    #[test]
    fn a_long_round_trip_draws_copies_of_a_large_bundle_first_and_congestion_draws_fewer() {
        let large_count = count_copies(50, 500, 150, 0);
        assert!(large_count > 1);
        assert_eq!(count_copies(1, 500, 150, 0), 1);
        assert!(count_copies(50, 500, 150, 100) < large_count);
    }
}
