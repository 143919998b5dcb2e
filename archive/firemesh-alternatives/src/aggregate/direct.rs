//! Keeps near units current without a relay, while the node is grounded.
//!
//! A node asks the neighbours whose entries are about to be late, and each broadcasts its newest
//! updates. One answer serves the whole neighbourhood, and nobody asks while relays deliver in time.

use crate::replica::LinkedLogs;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use firemesh_log::VerifiedBundle;
use firemesh_types::{FrameType, Monotonic, Slot, UnitId};

use super::context::{Context, ms};
use super::intake::{Intake, Source};
use super::survey::Survey;
use super::wire::bundle::WireBundle;
use super::wire::direct::{DIRECT_RUN_LENGTH, Direct};
use super::wire::header::Header;
use super::wire::run::WireRun;
use firemesh_proto::common::budget::Budget;
use firemesh_proto::common::drops::DropReason;

/// A near unit is asked when its entry's slot began this long ago. Its next update is due at 3.5 s.
const REQUEST_AGE_MS: i64 = 2000;
/// From this much later on, every node that lacks the update asks in each round.
const URGENT_DELAY: Duration = ms(600);
/// A unit that is farther is asked when it may have come this close.
const NEAR_DISTANCE_M: f64 = 1030.0;
const CLOSING_SPEED_MPS: f64 = 50.0;
/// An answer to another node's request is worth a signature check from this long before the own.
const ACCEPTANCE_LEAD_MS: i64 = 1500;
/// A unit that has not been overheard for this long is out of range or gone.
const NEIGHBOUR_TIMEOUT: Duration = ms(5000);
/// Until then a node that has just started learns its neighbours from the answers to others.
const DISCOVERY_SPAN: Duration = ms(3200);
const ROUND_INTERVAL: Duration = ms(20);
const FIRST_ROUND_REQUESTER_COUNT: f64 = 0.5;
const ANSWER_DELAY: Duration = ms(35);
/// A neighbour that is heard and does not answer is not grounded, or cannot sign.
const UNANSWERED_SPAN: Duration = ms(2500);
const UNANSWERED_INTERVAL: Duration = ms(400);
const VERIFICATION_TIMEOUT: Duration = ms(200);
/// A request this soon after an answer shows that the answer was lost.
const REPEAT_SPAN: Duration = ms(400);
const MAX_REQUESTED_COUNT: usize = 100;
/// Relays have this long to supply a shown update, before the chains take it from here. Sooner, it
/// would make their bundles duplicates, and digests would offer what no relay carries.
const CHAIN_DELAY: Duration = ms(4000);
const MAX_UPDATE_AGE_SLOTS: Slot = 4;
/// What an invalid update costs the budget of checks, where a valid one costs 1.
const FAILED_CHECK_COST: f64 = 60.0;

pub struct DirectExchange {
    /// When each unit's answer to the last request is overdue. The roster bounds the maps.
    awaited_until: BTreeMap<UnitId, Monotonic>,
    /// The hash of each unit's update that waits for its check, and until when.
    verifying: BTreeMap<UnitId, ([u8; 16], Monotonic)>,
    /// The slot of each unit's last direct update.
    shown_slots: BTreeMap<UnitId, Slot>,
    next_round_at: Monotonic,
    pending_answer_count: u8,
    answered_at: Monotonic,
    /// Requests are not authenticated, so this bounds the airtime that a flooder can cause.
    answer_budget: Budget,
    check_budget: Budget,
    /// With the time at which each was shown. `check_budget` bounds the queue.
    shown: VecDeque<(Monotonic, VerifiedBundle)>,
}

impl Default for DirectExchange {
    fn default() -> Self {
        Self {
            awaited_until: BTreeMap::new(),
            verifying: BTreeMap::new(),
            shown_slots: BTreeMap::new(),
            next_round_at: Monotonic::default(),
            pending_answer_count: 0,
            answered_at: Monotonic::default(),
            answer_budget: Budget::new(2.5, 20.0),
            check_budget: Budget::new(200.0, 300.0),
            shown: VecDeque::new(),
        }
    }
}

impl DirectExchange {
    pub fn admit_frame(
        &mut self,
        context: &Context,
        intake: &mut Intake,
        header: &Header,
        body: &[u8],
    ) -> Result<(), DropReason> {
        if !context.is_grounded {
            return Err(DropReason::NotAddressed);
        }
        let (time, sender) = (context.time, header.sender);
        let scheme = context.replica.own_log.get_scheme();
        match Direct::decode(header, body, time.slot, scheme).ok_or(DropReason::Malformed)? {
            Direct::Request(units) if units.len() <= MAX_REQUESTED_COUNT => {
                self.handle_request(context, &units);
                Ok(())
            }
            Direct::Update {
                slot,
                signature,
                run,
            } if run.start.is_some() && run.steps.len() < DIRECT_RUN_LENGTH => {
                let wire = WireBundle {
                    slot,
                    signature,
                    members: vec![(sender, *run)],
                };
                self.admit_update(context, intake, sender, &wire)
            }
            _ => Err(DropReason::Malformed),
        }
    }

    pub fn show_bundle(&mut self, context: &mut Context, bundle: VerifiedBundle) {
        (context.replica).show_heads(context.time, &bundle, &mut context.outputs);
        (self.shown_slots).insert(bundle.runs()[0].certificate.key.unit, bundle.slot());
        self.shown.push_back((context.time.now, bundle));
    }

    pub fn note_invalid_update(&mut self) {
        self.check_budget.charge(FAILED_CHECK_COST);
    }

    /// Returns a shown bundle that the chains should take now.
    pub fn take_due_bundle(&mut self, now: Monotonic) -> Option<VerifiedBundle> {
        let (shown_at, _) = self.shown.front()?;
        (now - *shown_at >= CHAIN_DELAY).then(|| Some(self.shown.pop_front()?.1))?
    }

    pub fn poll(&mut self, context: &mut Context, survey: &Survey, grounded_at: Option<Monotonic>) {
        let Some(grounded_at) = grounded_at else {
            return;
        };
        if context.send_queue.has_urgent_frame() {
            return;
        }
        // Frames in one dwell share its jamming.
        let next_dwell_at = self.answered_at + ms(u64::from(context.radio.dwell_ms) + 2);
        if self.pending_answer_count > 0 && context.is_due(next_dwell_at) {
            self.pending_answer_count -= 1;
            self.send_answer(context);
        } else if context.is_due(self.next_round_at) {
            self.next_round_at = context.draw_time(ROUND_INTERVAL);
            self.send_request(context, survey, grounded_at);
        }
    }

    fn admit_update(
        &mut self,
        context: &Context,
        intake: &mut Intake,
        sender: UnitId,
        wire: &WireBundle,
    ) -> Result<(), DropReason> {
        let (time, slot) = (context.time, wire.slot);
        if slot > time.slot + 1 || slot + MAX_UPDATE_AGE_SLOTS < time.slot {
            return Err(DropReason::Stale);
        }
        if !self.check_budget.has_balance(time.now) {
            return Err(DropReason::OverBudget);
        }
        let bundle = (wire.resolve(&context.replica)).map_err(|_| DropReason::Malformed)?;
        let hash = *bundle.runs()[0].head().hash();
        let entry = context.replica.picture.get_entry(sender);
        if entry.is_some_and(|entry| entry.sequence > slot || entry.hash == hash)
            || (self.verifying.get(&sender)).is_some_and(|(other, _)| *other == hash)
        {
            return Err(DropReason::Duplicate);
        }
        // Another update in the entry's slot is half of a proof.
        let is_rival = entry.is_some_and(|entry| entry.sequence == slot);
        let overdue_ms = self.compute_overdue_ms(context, sender);
        if !is_rival && overdue_ms.is_some_and(|overdue_ms| overdue_ms < -ACCEPTANCE_LEAD_MS) {
            return Err(DropReason::NotAddressed);
        }
        self.check_budget.charge(1.0);
        (self.verifying).insert(sender, (hash, time.now + VERIFICATION_TIMEOUT));
        intake.add_bundle(context, bundle, Source::Direct);
        Ok(())
    }

    fn handle_request(&mut self, context: &Context, units: &[UnitId]) {
        let now = context.time.now;
        for unit in units {
            if context.replica.directory.get_current(*unit).is_some() {
                self.awaited_until.insert(*unit, now + ANSWER_DELAY);
            }
        }
        let elapsed = now - self.answered_at;
        // A request that was queued before the last answer left is no evidence of its loss.
        if units.contains(&context.get_own_unit())
            && !context.send_queue.has_urgent_frame()
            && elapsed > ANSWER_DELAY / 2
            && self.pending_answer_count == 0
        {
            self.pending_answer_count = 1 + u8::from(elapsed < REPEAT_SPAN);
        }
    }

    fn send_answer(&mut self, context: &mut Context) -> Option<()> {
        let now = context.time.now;
        self.answer_budget.try_spend(now, 1.0).then_some(())?;
        let own_log = &mut context.replica.own_log;
        let signature = own_log.sign_head(DIRECT_RUN_LENGTH)?.seal().clone();
        let segment = own_log.get_segment();
        let updates: Vec<_> = segment[segment.len().saturating_sub(DIRECT_RUN_LENGTH)..]
            .iter()
            .map(|update| update.update())
            .collect();
        let frame = Direct::Update {
            slot: updates.last()?.slot,
            signature,
            run: WireRun::new(&context.replica.identity.certificate, None, &updates).into(),
        };
        context.transmit_urgently(frame.encode(context.get_own_unit()), FrameType::Uplink);
        self.answered_at = now;
        Some(())
    }

    /// Usually all neighbours lack the same update, so they contend, and a request that is heard counts for all.
    fn send_request(&mut self, context: &mut Context, survey: &Survey, grounded_at: Monotonic) {
        let now = context.time.now;
        self.verifying.retain(|_, (_, until)| now < *until);
        self.awaited_until
            .retain(|_, until| now - *until < UNANSWERED_INTERVAL);
        let (mut units, mut round_index, mut neighbour_count) = (Vec::new(), 0, 0);
        for unit in context.replica.directory.iter_current() {
            // The drones that were heard before are the ones that have gone.
            let is_neighbour = survey.get_overheard_at(unit).is_some_and(|at| {
                now - at < NEIGHBOUR_TIMEOUT && (at >= grounded_at || !context.is_drone(unit))
            });
            if !is_neighbour {
                continue;
            }
            neighbour_count += 1;
            let overdue_ms = self.compute_overdue_ms(context, unit).unwrap_or(
                context.replica.get_uptime(now).as_millis() as i64
                    - DISCOVERY_SPAN.as_millis() as i64,
            );
            let Ok(overdue) = u64::try_from(overdue_ms).map(ms) else {
                continue;
            };
            let waited = match self.awaited_until.get(&unit) {
                Some(until) if now < *until || overdue > UNANSWERED_SPAN => continue,
                Some(until) => overdue.min(now - *until),
                None if overdue > UNANSWERED_SPAN => ROUND_INTERVAL,
                None => overdue,
            };
            if !self.verifying.contains_key(&unit) && context.get_unmarked(unit).is_some() {
                units.push(unit);
                let is_urgent = (URGENT_DELAY..UNANSWERED_SPAN).contains(&overdue);
                round_index = round_index
                    .max(waited.div_duration_f64(ROUND_INTERVAL) as u32 + u32::from(is_urgent));
            }
        }
        if units.is_empty()
            || !context.draw_contention(round_index, FIRST_ROUND_REQUESTER_COUNT, neighbour_count)
        {
            return;
        }
        units.truncate(MAX_REQUESTED_COUNT);
        (self.awaited_until).extend(units.iter().map(|unit| (*unit, now + ANSWER_DELAY)));
        let frame = Direct::Request(units).encode(context.get_own_unit());
        context.transmit_urgently(frame, FrameType::Pull);
    }

    /// Returns how long ago the unit should have been asked, or `None` if it has no entry.
    fn compute_overdue_ms(&self, context: &Context, unit: UnitId) -> Option<i64> {
        let (replica, incident) = (&context.replica, context.replica.get_incident());
        let entry = replica.picture.get_entry(unit)?;
        let distance_m = (replica.own_log.get_fix().zip(entry.report.fix))
            .map_or(0.0, |(own_fix, fix)| own_fix.compute_distance_m(&fix));
        let approach_s = (distance_m - NEAR_DISTANCE_M).max(0.0) / CLOSING_SPEED_MPS;
        // All units become overdue together. Each is asked a slot early until it has a phase of its own.
        let phase_count = (REQUEST_AGE_MS as u64 / u64::from(incident.slot_ms)).max(1);
        let is_out_of_phase = self.shown_slots.get(&unit) == Some(&entry.sequence)
            && !(entry.sequence + u64::from(unit.0)).is_multiple_of(phase_count);
        let first_slot = entry.sequence.saturating_sub(is_out_of_phase.into());
        let age_ms = context.time.unix_ms - incident.to_start_ms(first_slot);
        Some(age_ms - REQUEST_AGE_MS - (approach_s * 1000.0) as i64)
    }
}

#[cfg(test)]
mod tests {
    use firemesh_log::Update;

    use super::*;
    use crate::aggregate::intake::Finding;
    use crate::aggregate::test_node::{TestNode, TestUnit};
    use firemesh_proto::Output;

    const NEIGHBOUR: UnitId = UnitId(1);

    /// Returns a grounded node, and a frame with its neighbour's next update under the wrong signature.
    fn make_forgery() -> (TestNode, Vec<u8>) {
        let mut node = TestNode::new(vec![TestUnit::new_crew(0.0), TestUnit::new_crew(500.0)]);
        node.run_for(ms(4000), |_| {});
        node.context.is_grounded = true;
        node.context.time.slot += 4;
        node.context.time.unix_ms += 2000;
        let held = node.context.replica.chains.get_newest(NEIGHBOUR).unwrap();
        let update = Update {
            slot: node.context.time.slot,
            ..*held.get_update().update()
        };
        let direct = Direct::Update {
            slot: update.slot,
            signature: held.bundle.seal().clone(),
            run: WireRun::new(&held.get_run().certificate, None, &[&update]).into(),
        };
        (node, direct.encode(NEIGHBOUR))
    }

    fn admit_frame(
        exchange: &mut DirectExchange,
        context: &Context,
        intake: &mut Intake,
        frame: &[u8],
    ) -> Result<(), DropReason> {
        let (header, body) = Header::decode(frame).unwrap();
        exchange.admit_frame(context, intake, &header, body)
    }

    #[test]
    fn a_node_that_is_not_grounded_checks_nothing() {
        let (mut node, frame) = make_forgery();
        node.context.is_grounded = false;
        let result = admit_frame(
            &mut DirectExchange::default(),
            &node.context,
            &mut Intake::default(),
            &frame,
        );
        assert_eq!(result, Err(DropReason::NotAddressed));
    }

    #[test]
    fn a_few_invalid_updates_exhaust_the_checks() {
        let (mut node, frame) = make_forgery();
        let (mut exchange, mut intake) = (DirectExchange::default(), Intake::default());
        let mut check_count = 0;
        while admit_frame(&mut exchange, &node.context, &mut intake, &frame).is_ok() {
            intake.poll(&mut node.context, false);
            let Some(Output::Verify { job_id, job, .. }) = node.context.outputs.pop() else {
                panic!("no verification job");
            };
            intake.handle_verdicts(&node.context, job_id, job.run());
            assert!(matches!(
                intake.findings.pop(),
                Some(Finding::InvalidDirectUpdate)
            ));
            exchange.note_invalid_update();
            exchange.verifying.clear();
            check_count += 1;
            assert!(check_count <= 5);
        }
        assert!(check_count > 0);
    }
}
