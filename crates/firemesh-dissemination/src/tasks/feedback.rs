//! How a forwarder without a sensor learns of its losses in time.
//!
//! Receipts ride on frames that are sent anyway. Where none is, a forwarder sends a probe, whose
//! receipt proves what was lost before it. `early_copies` repeats a bundle that cannot wait for that.

use firemesh_link::receipts::Receipt;
use firemesh_types::{UnitId, mix_pair};

use crate::define_context;
use crate::parameters::*;
use crate::wire::broadcast::Broadcast;

define_context! {
    read: [Activity, Load, Peers, RepairClock, Replica, Selector],
    write: [Link, Outbox, Timer],
}

/// The time from a frame to the next probe on an uncongested channel. It grows after every third probe.
const PROBE_INTERVAL_MS: Ms = 45;
/// A forwarder waits this long for a frame that can take a receipt, and up to the spread more. Other
/// nodes wait two spreads longer.
const RECEIPT_HOLD_MS: Ms = 12;
const RECEIPT_SPREAD_MS: Ms = 25;
/// The most that the latency adds to the spread. A longer one would outlast the sender's timeout.
const MAX_LATENCY_SPREAD_MS: Ms = 100;
const RECEIPT_LIFETIME_MS: Ms = 120;

#[derive(Default)]
pub struct Feedback {
    /// Since the last data frame.
    probe_count: u8,
}

impl Feedback {
    /// Returns whether a frame is due even without data: a probe, or receipts that no other frame has taken.
    pub fn is_due(&self, context: &mut Context) -> bool {
        // Past capacity, the frames that are sent anyway must suffice.
        if context.link.radio.has_sensor()
            || context.timing.is_sparse
            || !context.is_advertising()
            || context.load.is_past_capacity
                && context.load.forwarder_set_size > MAX_BUDGET_FORWARDER_COUNT
        {
            return false;
        }
        let radio = &context.link.radio;
        let probe_ms = needs_probes(context).then(|| {
            let interval_ms = PROBE_INTERVAL_MS
                + 2 * context.get_queue_delay_ms()
                + (context.peers.get_latency_ms() + 3 * context.get_scarce_latency_ms()) / 2;
            radio.get_sent_ms()
                + ((interval_ms * (1 + Ms::from(self.probe_count) / 3)) as f64
                    / context.repair_clock.get_rate().sqrt()) as Ms
        });
        let (own_unit, is_forwarder) = (context.get_own_unit(), context.is_forwarder());
        let get_answer_ms = |(sender, asked_ms): (UnitId, Ms)| {
            // Neighbours answer in a random order, so that the first suppresses the others.
            let spread_ms = RECEIPT_SPREAD_MS
                + 4 * context.get_queue_delay_ms()
                + (4 * context.peers.get_latency_ms()).min(MAX_LATENCY_SPREAD_MS);
            let backoff_ms =
                (mix_pair(asked_ms as u64, own_unit.0.into()) % spread_ms as u64) as Ms;
            (asked_ms > context.now_ms - get_receipt_life_ms(context)
                && !context.peers.is_suspect(sender))
            .then_some(
                asked_ms
                    + RECEIPT_HOLD_MS
                    + backoff_ms
                    + if is_forwarder { 0 } else { 2 * spread_ms },
            )
        };
        let answer_ms = radio
            .receipts
            .iter_unanswered()
            .filter_map(get_answer_ms)
            .min();
        let ready_ms = radio.get_sent_ms() + INDEPENDENT_INTERVAL_MS;
        let due_ms = probe_ms.into_iter().chain(answer_ms).min();
        due_ms.is_some_and(|due_ms| context.is_due(due_ms.max(ready_ms)))
    }

    pub fn count_frame(&mut self, has_data: bool) {
        self.probe_count = if has_data {
            0
        } else {
            self.probe_count.saturating_add(1)
        };
    }
}

pub fn needs_probes(context: &Context) -> bool {
    !context.link.radio.has_sensor() && context.link.radio.is_awaiting_receipt()
}

pub fn take_receipts(context: &mut Context, max_count: usize) -> Vec<Receipt> {
    let is_useful = !context.link.radio.has_sensor()
        || context.peers.delivery_ratios[1] > MIN_RECEIPT_RATIO / 2.0;
    let since_ms = context.now_ms - get_receipt_life_ms(context);
    (context.link.radio.receipts).take_receipts(since_ms, if is_useful { max_count } else { 0 })
}

/// Notes an authentic frame for this node's receipts, and takes the frame's own. Returns whether one is for this node.
pub fn exchange_receipts(
    context: &mut Context,
    sender: UnitId,
    sequence: u16,
    broadcast: &Broadcast,
) -> bool {
    let own_unit = context.get_own_unit();
    // Under independent loss, one neighbour's miss says little of the others.
    let is_conclusive = context.peers.get_unsensed_loss() < INDEPENDENT_LOSS
        && (context.peers.get(sender)).is_some_and(|peer| context.is_reliable(peer));
    let covered_ms = context
        .peers
        .to_own_time_ms(sender, broadcast.uptime_ms, context.now_ms)
        - 2 * context.peers.get_latency_ms();
    let radio = &mut context.link.radio;
    let is_asking = broadcast.is_probe || broadcast.has_data();
    (radio.receipts).observe_frame(context.now_ms, sender, sequence, is_asking);
    if is_conclusive {
        radio.receipts.observe_receipts(&broadcast.receipts);
    }
    let Some(receipt) = broadcast
        .receipts
        .iter()
        .find(|receipt| receipt.sender == own_unit)
    else {
        return false;
    };
    for sequence in radio.observe_receipt(context.now_ms, *receipt, covered_ms, is_conclusive) {
        context.outbox.confirm_frame(sequence);
    }
    true
}

/// Returns for how long a node's frames have a receipt for a sender that asked.
fn get_receipt_life_ms(context: &Context) -> Ms {
    RECEIPT_LIFETIME_MS + 4 * context.peers.delay_ms + 6 * context.load.get_frame_ms()
}

#[cfg(test)]
mod tests {
    use crate::view::NodeState;

    use firemesh_link::radio::Ticket;

    use super::*;
    use crate::testing::{SLOT, create_context, set_slot_age};

    const PEER: UnitId = UnitId(1);

    fn create_forwarder() -> NodeState {
        let (mut context, _) = create_context(SLOT);
        context.selector.forced_round = u64::MAX;
        context.load.is_past_capacity = false;
        context
    }

    fn send_data(context: &mut NodeState, sequence: u16) {
        let (now_ms, radio) = (context.now_ms, &mut context.link.radio);
        radio.add_sent_frame(now_ms, sequence, 1.0);
        radio.push_frame(now_ms, Ticket::Data(sequence));
        radio.count_departures(now_ms, RECEIPT_TIMEOUT_MS, 1);
    }

    /// Returns the slot's age when a frame is first due.
    fn find_due_age_ms(feedback: &Feedback, context: &mut NodeState) -> Option<Ms> {
        (0..500).find(|age_ms| {
            set_slot_age(context, *age_ms);
            feedback.is_due(&mut context.narrow())
        })
    }

    #[test]
    fn the_probe_interval_grows_after_every_third_probe_until_the_next_data_frame() {
        let (mut feedback, mut context) = (Feedback::default(), create_forwarder());
        send_data(&mut context, 0);
        for (has_data, factor) in [(false, 1), (false, 1), (false, 2), (true, 1)] {
            feedback.count_frame(has_data);
            assert_eq!(
                find_due_age_ms(&feedback, &mut context),
                Some(factor * PROBE_INTERVAL_MS)
            );
        }
    }

    #[test]
    fn a_node_with_a_sensor_sends_no_frame_for_receipts_alone() {
        let mut context = create_forwarder();
        context
            .link
            .radio
            .receipts
            .observe_frame(context.now_ms, PEER, 0, true);
        context.link.radio.set_dwell(1);
        assert_eq!(find_due_age_ms(&Feedback::default(), &mut context), None);
    }

    #[test]
    fn a_probe_or_a_data_frame_makes_a_receipt_due_until_a_frame_takes_it() {
        for (is_probe, item_count) in [(true, 0), (false, 1), (false, 0)] {
            let (feedback, mut context) = (Feedback::default(), create_forwarder());
            let broadcast = Broadcast {
                is_probe,
                items: vec![&[0]; item_count],
                ..Broadcast::default()
            };
            exchange_receipts(&mut context.narrow(), PEER, 5, &broadcast);
            let age_ms = find_due_age_ms(&feedback, &mut context);
            assert_eq!(age_ms.is_some(), is_probe || item_count > 0);
            if let Some(age_ms) = age_ms {
                assert!((RECEIPT_HOLD_MS..RECEIPT_HOLD_MS + RECEIPT_SPREAD_MS).contains(&age_ms));
                assert_eq!(
                    take_receipts(&mut context.narrow(), 1),
                    [Receipt::new(PEER, 5, 0)]
                );
                assert!(!feedback.is_due(&mut context.narrow()));
            }
        }
    }

    #[test]
    fn only_a_receipt_for_this_node_confirms_its_frame() {
        let mut context = create_forwarder();
        send_data(&mut context, 5);
        for (unit, is_own) in [(UnitId(2), false), (context.get_own_unit(), true)] {
            let broadcast = Broadcast {
                receipts: vec![Receipt::new(unit, 5, 0)],
                ..Broadcast::default()
            };
            assert_eq!(
                exchange_receipts(&mut context.narrow(), PEER, 0, &broadcast),
                is_own
            );
            let outcome = context.link.radio.take_outcome(context.now_ms);
            assert!(
                outcome == is_own.then_some((Ticket::Data(5), true)),
                "unit = {unit:?}"
            );
        }
    }
}
