//! Takes pulls, within each requester's budgets.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId, UnixMs};

use super::Relay;
use super::answers::{BULK_HEAD_COUNT, GREEDY_RANK, RANK_STEP_BYTES};
use crate::aggregate::context::{Context, ms};
use crate::aggregate::wire::pull::Pull;
use crate::common::budget::Budget;
use crate::common::drops::DropReason;

/// A listener that needs signatures for longer asks again when the frames say that signing ends.
const SIGNING_DURATION: Duration = ms(2800);
const MAX_SPARE_REPAIR_COUNT: f64 = 64.0;
const MAX_BULK_SECONDS: f64 = 5.0;

/// While airtime is scarce, each unit can cause a few repair symbols now and then. Beyond that, all share one budget.
const OCCASIONAL_REPAIR_RATE_HZ: f64 = 0.2;
const OCCASIONAL_REPAIR_COUNT: f64 = 2.0;
const SHARED_REPAIR_RATE_HZ: f64 = 2.0;
/// Without jam sensing, unrequested repair covers only the mean loss.
const UNSENSED_SHARED_REPAIR_RATE_HZ: f64 = 5.0;
const SHARED_REPAIR_COUNT: f64 = 4.0;

pub fn create_shared_repair_budget() -> Budget {
    Budget::new(SHARED_REPAIR_RATE_HZ, SHARED_REPAIR_COUNT)
}

/// What one unit may still ask for.
pub struct Requester {
    last_pull_ms: UnixMs,
    answer_bytes: Budget,
    /// How long it may go on asking for most of the fleet. Others' requests may have paid for the bytes.
    bulk_seconds: Budget,
    bulk_pulled_at: Monotonic,
    signatures_until: Monotonic,
    repair_symbols: Budget,
    occasional_repair: Budget,
    /// The relay's source symbol count when `repair_symbols` was last credited.
    credited_symbol_count: u64,
}

impl Relay {
    /// Admission calls this before it decodes the pull, which can list every unit.
    pub fn is_repeated_pull(&self, sender: UnitId, time_ms: i64) -> bool {
        (self.requesters.get(&sender))
            .is_some_and(|requester| (0..10_000).contains(&(requester.last_pull_ms - time_ms)))
    }

    pub fn cancel_signature_request(&mut self, now: Monotonic, unit: UnitId) {
        let requester = self.requesters.get_mut(&unit);
        if let Some(requester) = requester.filter(|requester| requester.signatures_until > now) {
            requester.signatures_until = now;
            self.update_signing(now);
        }
    }

    /// Takes a pull whose tag is valid.
    pub fn handle_pull(
        &mut self,
        context: &Context,
        sender: UnitId,
        pull: &Pull,
    ) -> Result<(), DropReason> {
        let now = context.time.now;
        let record_bytes: usize = context
            .replica
            .records
            .iter()
            .map(|record| record.bytes.len())
            .sum();
        let catch_up_bytes =
            (8000 + 40 * context.replica.directory.get_unit_count() + record_bytes) as f64;
        // A sole listener needs about half a symbol of repair beyond what is sent unasked, and more
        // to join a busy stream. Only a fleet that signs in every slot can afford a margin.
        let (repair_burst, repair_share) = if context.schedule.cadence == 1 {
            (64.0, 1.0)
        } else {
            (16.0, 0.5)
        };
        let requester = self.requesters.entry(sender).or_insert_with(|| Requester {
            last_pull_ms: 0,
            answer_bytes: Budget::new(0.0, 2.0 * catch_up_bytes),
            repair_symbols: Budget::new(1.0, repair_burst),
            occasional_repair: Budget::new(OCCASIONAL_REPAIR_RATE_HZ, OCCASIONAL_REPAIR_COUNT),
            credited_symbol_count: 0,
            bulk_seconds: Budget::new(0.1, 7.0),
            bulk_pulled_at: now,
            signatures_until: now,
        });
        requester.last_pull_ms = pull.time_ms;
        // Enough to catch up twice after a restart, and once more each minute.
        requester
            .answer_bytes
            .set_rate(catch_up_bytes / 60.0, 2.0 * catch_up_bytes);
        let symbol_count = self.transmitter.count_source_symbols();
        let new_symbol_count =
            symbol_count - std::mem::replace(&mut requester.credited_symbol_count, symbol_count);

        if pull.heads.len() > BULK_HEAD_COUNT {
            let elapsed = now - std::mem::replace(&mut requester.bulk_pulled_at, now);
            requester
                .bulk_seconds
                .try_spend(now, elapsed.min(ms(600)).as_secs_f64());
        }
        let directory = &context.replica.directory;
        let is_marked = directory
            .get_current(sender)
            .is_some_and(|certificate| directory.get_proof(certificate.key).is_some());
        let is_greedy = is_marked
            || !requester.bulk_seconds.has_balance(now)
            || requester.bulk_seconds.get_spent() > MAX_BULK_SECONDS
            || !requester.answer_bytes.has_balance(now)
            || requester.answer_bytes.get_spent() > 1.2 * catch_up_bytes;
        requester
            .repair_symbols
            .charge(if is_greedy { -0.05 } else { -repair_share } * new_symbol_count as f64);
        // A sole listener that has joined late needs more than its budget, and may be the only way onward.
        let has_repair_budget = requester.repair_symbols.has_balance(now)
            && !(is_greedy && requester.repair_symbols.get_spent() > 4.0)
            || !is_greedy
                && self.transmitter.has_spare_airtime()
                && requester.repair_symbols.get_spent() < MAX_SPARE_REPAIR_COUNT;
        let shared_rate = if self.transmitter.repair.is_sensing() {
            SHARED_REPAIR_RATE_HZ
        } else {
            UNSENSED_SHARED_REPAIR_RATE_HZ
        };
        self.shared_repair
            .set_rate(shared_rate, SHARED_REPAIR_COUNT);
        if let Some(nack) = pull.nack.filter(|_| has_repair_budget) {
            if !self.transmitter.is_airtime_scarce() || context.send_queue.is_yielding {
                (requester.repair_symbols).charge(self.transmitter.handle_nack(
                    context,
                    nack,
                    u32::MAX,
                ));
            } else if let Some(budget) = [&mut requester.occasional_repair, &mut self.shared_repair]
                .into_iter()
                .filter(|_| !is_greedy)
                .find_map(|budget| {
                    (budget.has_balance(now) && budget.get_fill_fraction() > 0.5).then_some(budget)
                })
            {
                let symbol_count =
                    self.transmitter
                        .handle_nack(context, nack, OCCASIONAL_REPAIR_COUNT as u32);
                budget.charge(symbol_count);
                requester.repair_symbols.charge(symbol_count);
            }
        }
        if pull.requests_signatures || is_greedy {
            requester.signatures_until = if is_greedy {
                now
            } else {
                now + SIGNING_DURATION
            };
        }
        let cost = match requester.answer_bytes.has_balance(now) {
            false => 0,
            true => self.answers.add_requests(
                context,
                pull,
                if is_greedy {
                    GREEDY_RANK
                } else {
                    requester.answer_bytes.get_spent() as usize / RANK_STEP_BYTES
                },
                self.forwarding.get_backlog(now),
            ),
        };
        requester.answer_bytes.charge(cost as f64);
        if pull.requests_signatures {
            self.update_signing(now);
        }

        // A unit that has asked for this much cannot also keep every relay in range alive.
        if pull.is_dependent && !is_greedy {
            self.note_dependent(now, sender);
        }
        Ok(())
    }

    fn update_signing(&mut self, now: Monotonic) {
        let deadlines = (self.requesters.values()).map(|requester| requester.signatures_until);
        self.transmitter
            .sign_until(deadlines.fold(now, Monotonic::max));
    }
}
