//! Takes pulls, within each requester's budgets.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId, UnixMs};

use super::Relay;
use super::answers::{BULK_HEAD_COUNT, GREEDY_RANK, RANK_STEP_BYTES};
use crate::aggregate::context::{Context, ms};
use crate::aggregate::peers::Peers;
use crate::aggregate::survey::Survey;
use crate::aggregate::wire::pull::{Nack, Pull};
use firemesh_proto::common::budget::Budget;

/// A listener that needs signatures for longer asks again when the frames say that signing ends.
const SIGNING_DURATION: Duration = ms(2800);
const MAX_SPARE_REPAIR_COUNT: f64 = 64.0;
const MAX_BULK_SECONDS: f64 = 5.0;
const GREEDY_REPAIR_SHARE: f64 = 0.05;

/// While airtime is scarce, each unit can cause a few repair symbols now and then. Beyond that, all share one budget.
const OCCASIONAL_REPAIR_RATE_HZ: f64 = 0.2;
const OCCASIONAL_REPAIR_COUNT: f64 = 2.0;
const SHARED_REPAIR_RATE_HZ: f64 = 2.0;
/// Without jam sensing, unrequested repair covers only the mean loss.
const UNSENSED_SHARED_REPAIR_RATE_HZ: f64 = 5.0;
const SHARED_REPAIR_COUNT: f64 = 4.0;

/// A neighbouring relay asks for everyone behind it.
const RELAY_REPAIR_RATE_HZ: f64 = 2.0;
const RELAY_REPAIR_COUNT: f64 = 6.0;
/// A unit whose updates have arrived for this long has had time to catch up.
const CATCH_UP_SPAN: Duration = ms(8000);
/// A failover leaves no head older than this.
const OLD_HEAD_MS: i64 = 3000;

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

impl Requester {
    fn new(context: &Context) -> Self {
        let now = context.time.now;
        Self {
            last_pull_ms: 0,
            answer_bytes: Budget::new(0.0, 0.0),
            repair_symbols: Budget::new(1.0, get_repair_allowance(context).0),
            occasional_repair: Budget::new(OCCASIONAL_REPAIR_RATE_HZ, OCCASIONAL_REPAIR_COUNT),
            credited_symbol_count: 0,
            bulk_seconds: Budget::new(0.1, 7.0),
            bulk_pulled_at: now,
            signatures_until: now,
        }
    }

    /// Charges `pull`, and returns whether the requester has asked for more than a restart explains.
    fn charge_pull(&mut self, context: &Context, pull: &Pull) -> bool {
        let (now, replica) = (context.time.now, &context.replica);
        let record_bytes: usize = replica
            .records
            .iter()
            .map(|record| record.bytes.len())
            .sum();
        let catch_up_bytes = (8000 + 40 * replica.directory.get_unit_count() + record_bytes) as f64;
        self.last_pull_ms = pull.time_ms;
        // Enough to catch up twice after a restart, and once more each minute.
        self.answer_bytes
            .set_rate(catch_up_bytes / 60.0, 2.0 * catch_up_bytes);
        if pull.heads.len() > BULK_HEAD_COUNT {
            let elapsed = now - std::mem::replace(&mut self.bulk_pulled_at, now);
            self.bulk_seconds
                .try_spend(now, elapsed.min(ms(600)).as_secs_f64());
        }
        !self.bulk_seconds.has_balance(now)
            || self.bulk_seconds.get_spent() > MAX_BULK_SECONDS
            || !self.answer_bytes.has_balance(now)
            || self.answer_bytes.get_spent() > 1.2 * catch_up_bytes
    }
}

/// Returns a requester's burst of repair symbols, and how many each source symbol earns it.
///
/// A sole listener needs about half a symbol of repair beyond what is sent unasked, and more
/// to join a busy stream. Only a fleet that signs in every slot can afford a margin.
fn get_repair_allowance(context: &Context) -> (f64, f64) {
    if context.schedule.cadence == 1 {
        (64.0, 1.0)
    } else {
        (16.0, 0.5)
    }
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
        peers: &Peers,
        survey: &Survey,
        sender: UnitId,
        pull: &Pull,
    ) {
        let (now, directory) = (context.time.now, &context.replica.directory);
        let is_marked = (directory.get_current(sender))
            .is_some_and(|certificate| directory.get_proof(certificate.key).is_some());
        let is_implausible = self.is_implausible(context, peers, survey, sender, pull);
        let mut requester =
            (self.requesters.remove(&sender)).unwrap_or_else(|| Requester::new(context));
        let is_greedy = requester.charge_pull(context, pull) || is_marked || is_implausible;

        let symbol_count = self.transmitter.count_source_symbols();
        let new_symbol_count =
            symbol_count - std::mem::replace(&mut requester.credited_symbol_count, symbol_count);
        let repair_share = if is_greedy {
            GREEDY_REPAIR_SHARE
        } else {
            get_repair_allowance(context).1
        };
        requester
            .repair_symbols
            .charge(-repair_share * new_symbol_count as f64);
        if let Some(nack) = pull.nack {
            let (rate_hz, count) = match peers.is_working(now, sender) {
                true => (RELAY_REPAIR_RATE_HZ, RELAY_REPAIR_COUNT),
                false => (OCCASIONAL_REPAIR_RATE_HZ, OCCASIONAL_REPAIR_COUNT),
            };
            requester.occasional_repair.set_rate(rate_hz, count);
            self.handle_nack(context, &mut requester, nack, is_greedy);
        }

        if pull.requests_signatures || is_greedy {
            requester.signatures_until = if is_greedy {
                now
            } else {
                now + SIGNING_DURATION
            };
        }
        if requester.answer_bytes.has_balance(now)
            && !(is_greedy && self.transmitter.is_airtime_scarce())
        {
            let rank = if is_greedy {
                GREEDY_RANK
            } else {
                requester.answer_bytes.get_spent() as usize / RANK_STEP_BYTES
            };
            let byte_count =
                self.answers
                    .add_requests(context, pull, rank, self.forwarding.get_backlog(now));
            requester.answer_bytes.charge(byte_count as f64);
        }
        self.requesters.insert(sender, requester);
        if pull.requests_signatures {
            self.update_signing(now);
        }
        // A unit that has asked for this much cannot also keep every relay in range alive.
        if pull.is_dependent && !is_greedy {
            self.note_dependent(now, sender);
        }
    }

    /// Returns whether `sender` claims to have lacked most of the fleet for seconds, though it has been connected all along.
    fn is_implausible(
        &self,
        context: &Context,
        peers: &Peers,
        survey: &Survey,
        sender: UnitId,
        pull: &Pull,
    ) -> bool {
        let now = context.time.now;
        let is_settled = |unit: &UnitId| survey.is_in_contact(now, *unit, CATCH_UP_SPAN);
        let old_heads = (pull.heads.iter())
            .filter(|(unit, slot)| context.compute_age_ms(*slot) > OLD_HEAD_MS && is_settled(unit));
        is_settled(&sender)
            && !peers.is_working(now, sender)
            && context.compute_age_ms(self.collector.get_joined_slot(sender))
                > CATCH_UP_SPAN.as_millis() as i64
            && 2 * old_heads.count() > survey.live.count_ones(..)
    }

    fn handle_nack(
        &mut self,
        context: &Context,
        requester: &mut Requester,
        nack: Nack,
        is_greedy: bool,
    ) {
        let (now, transmitter, own_budget) = (
            context.time.now,
            &mut self.transmitter,
            &mut requester.repair_symbols,
        );
        // A sole listener that has joined late needs more than its budget, and may be the only way onward.
        let has_budget = own_budget.has_balance(now)
            && !(is_greedy && own_budget.get_spent() > 4.0)
            || !is_greedy
                && transmitter.has_spare_airtime()
                && own_budget.get_spent() < MAX_SPARE_REPAIR_COUNT;
        if !has_budget {
            return;
        }
        if !transmitter.is_airtime_scarce() || context.send_queue.is_yielding {
            own_budget.charge(transmitter.handle_nack(context, nack, u32::MAX));
            return;
        }
        let shared_rate_hz = if transmitter.repair.is_sensing() {
            SHARED_REPAIR_RATE_HZ
        } else {
            UNSENSED_SHARED_REPAIR_RATE_HZ
        };
        self.shared_repair
            .set_rate(shared_rate_hz, SHARED_REPAIR_COUNT);
        if let Some(budget) = [&mut requester.occasional_repair, &mut self.shared_repair]
            .into_iter()
            .filter(|_| !is_greedy)
            .find_map(|budget| {
                (budget.has_balance(now) && budget.get_fill_fraction() > 0.5).then_some(budget)
            })
        {
            let symbol_count =
                transmitter.handle_nack(context, nack, OCCASIONAL_REPAIR_COUNT as u32);
            budget.charge(symbol_count);
            own_budget.charge(symbol_count);
        }
    }

    fn update_signing(&mut self, now: Monotonic) {
        let deadlines = (self.requesters.values()).map(|requester| requester.signatures_until);
        self.transmitter
            .sign_until(deadlines.fold(now, Monotonic::max));
    }
}
