//! Decodes received bundles, and has them verified in batches.

use firemesh_dissemination::context::Received;
use firemesh_dissemination::define_context;
use firemesh_dissemination::rounds::RoundTiming;
use firemesh_dissemination::state::verification_pacer::VerificationPacer;
use firemesh_dissemination::state::verifications::Verifier;
use firemesh_dissemination::wire::item::NOTICE_OVERHEAD_BYTES;
use firemesh_log::{Bundle, CodecError, Run, Verdict};
use firemesh_replica::item::split_bundle_item;
use firemesh_replica::ledger::Comparison;
use firemesh_types::{KeyId, UnitId};

use crate::parameters::*;
use crate::tasks::acceptance::{Acceptance, Source};
use crate::tasks::forks::compare_with_history;
use crate::tasks::sync::queue_head;
use crate::tasks::wrapped_heads::{
    accept_wrapped_bundle, is_useful_report, is_useful_wrapped_bundle,
};

define_context! {
    read: [Activity, RepairClock],
    write: [Convergence, Link, Load, Outbox, Outputs, Peers, Random, Replica, Selector, Store, Timer, Verifications],
}

/// A bundle with fewer members is charged to its sender.
const SMALL_MEMBER_COUNT: usize = 4;
/// A sender outside the forwarder set pays this many times as much for one.
const UNSELECTED_COST: f64 = 5.0;
const OLD_BUNDLE_COST: f64 = 20.0;
const MAX_WAITING_COUNT: usize = 256;
/// A certificate is pushed at about the time of its key's first bundle, so it may follow within this time.
const CERTIFICATE_WAIT_MS: Ms = 100;
const MAX_JOB_MEMBER_COUNT: usize = 1500;

#[derive(Default)]
pub struct Intake {
    pending: Vec<(Received, Bundle)>,
    pending_since_ms: Ms,
    /// Set when `pending` holds about all that its slot is expected to bring, or an urgent run.
    is_complete: bool,
    verifying: Vec<Received>,
    pacer: VerificationPacer,
    /// The bundles with a key whose certificate has not arrived, each with its time of arrival and that key.
    blocked: Vec<(Received, Ms, KeyId)>,
    /// Small bundles that wait for a collector's bundle to supersede them, each until its time.
    deferred: Vec<(Received, Ms)>,
    /// The replica's, when the waiting bundles arrived, and when those in `verifying` did.
    jump_count: u64,
    verifying_jump_count: u64,
}

impl Intake {
    /// Takes a bundle item that the store lacks.
    pub fn add_bundle(&mut self, context: &mut Context, item: Received, is_requested: bool) {
        self.drop_items_after_jump(context);
        let (wrapper, encoded) = split_bundle_item(&item.bytes);
        let bundle = match context.decode_bundle(encoded) {
            Ok(bundle) => bundle,
            Err(CodecError::Malformed) => {
                if item.is_signed && self.try_queue_with_refused_certificates(context, &item) {
                    context.store.insert(context.now_ms, item.id, &item.bytes);
                    return;
                }
                return item
                    .sender
                    .into_iter()
                    .for_each(|unit| context.reject_data(unit, item.is_signed));
            }
            Err(CodecError::UnknownKey(key)) => {
                if let Some(peer) = item.sender.and_then(|unit| context.peers.get_mut(unit)) {
                    peer.unknown_key = Some(key);
                }
                context.store.insert(context.now_ms, item.id, &item.bytes);
                self.blocked
                    .retain(|(_, received_ms, _)| context.now_ms - received_ms < LIVE_MS);
                if self.blocked.len() < MAX_WAITING_COUNT {
                    self.blocked.push((item, context.now_ms, key));
                }
                return;
            }
        };
        // No honest link skips a slot, and later runs are not compared with one that does.
        let has_long_link = |run: &Run| {
            let first = run.updates[0].update();
            (first.previous).is_some_and(|link| link.slot + 1 < first.slot)
        };
        if bundle.runs().iter().any(has_long_link) {
            if item.is_signed {
                compare_with_history(context, &bundle, encoded);
            }
            return (item.sender.into_iter())
                .for_each(|unit| context.reject_data(unit, item.is_signed));
        }
        if !wrapper.is_empty() {
            // The heads that a stored report follows are not verified yet.
            let is_useful = wrapper.is_report && item.sender.is_none()
                || is_useful_wrapped_bundle(context, wrapper, &bundle);
            return self.add_wrapped_bundle(context, item, bundle, is_useful);
        }
        answer_outdated_runs(context, &item, &bundle);
        // A forwarder could cut the runs' checkpoints and link reports, or make a bundle that fits no notice
        // of evidence. Collectors leave room for that.
        let is_malformed = item.bytes.len() + NOTICE_OVERHEAD_BYTES
            > context.load.get_max_payload()
            && bundle.runs().len() > 1
            || !bundle.runs().iter().all(|run| run.updates[0].opens_run());
        if let Some(sender) = item
            .sender
            .filter(|_| is_malformed && context.get_slot_age_ms(bundle.slot()) < LIVE_MS)
        {
            // No blame: an honest sender whose clock is ahead has taken it as an old bundle.
            return context.reject_data(sender, false);
        }
        let is_useful = has_useful_run(context, &bundle);
        if bundle.slot() > context.get_max_peer_slot()
            || has_sent_invalid_bundle(context, &item)
            || item.sender.is_some() && self.pending.len() >= MAX_WAITING_COUNT
            || is_useful && !is_requested && !pay_for_bundle(context, &item, &bundle)
        {
            return;
        }
        context.store.insert(context.now_ms, item.id, &item.bytes);
        // A rogue can send overheard uplinks ahead of their collector, and every forwarder would forward both.
        let delay_ms = SMALL_BUNDLE_AGE_MS - context.get_slot_age_ms(bundle.slot());
        let round = context.timing.to_round(bundle.slot());
        if is_useful
            && !is_requested
            && delay_ms > 0
            && bundle.runs().len() < SMALL_MEMBER_COUNT
            && context.is_congested()
            && self.deferred.len() < MAX_WAITING_COUNT
            && item
                .sender
                .is_some_and(|unit| !context.selector.is_forwarder(unit, round))
        {
            self.deferred.push((item, context.now_ms + delay_ms));
        } else if is_useful {
            if self.pending.is_empty() {
                self.pending_since_ms = context.now_ms;
            }
            // A unit whose last run was missed is close to its deadline.
            let is_urgent = bundle.runs().iter().any(|run| {
                context
                    .replica
                    .ledger
                    .get_head(run.certificate.key.unit)
                    .is_some_and(|head| {
                        !context.replica.directory.is_thinned(head.key.unit)
                            && (URGENT_AGE_MS..SILENCE_MS)
                                .contains(&context.get_slot_age_ms(head.slot + 1))
                    })
            });
            self.pending.push((item, bundle));
            self.is_complete = is_urgent || self.holds_expected_runs(context);
        }
    }

    /// A rogue can give one bundle ever smaller age offsets, and a thief sign ever later reports, so each is
    /// charged to its sender.
    fn add_wrapped_bundle(
        &mut self,
        context: &mut Context,
        item: Received,
        bundle: Bundle,
        is_useful: bool,
    ) {
        if item.is_signed
            && is_useful
            && item.sender.is_none_or(|sender| {
                self.pending.len() < MAX_WAITING_COUNT && pay_sender(context, sender, 1.0)
            })
        {
            context.store.insert(context.now_ms, item.id, &item.bytes);
            if self.pending.is_empty() {
                self.pending_since_ms = context.now_ms;
            }
            self.pending.push((item, bundle));
        }
    }

    /// Returns whether a bundle waits for a live unit's rotated certificate, whose push this node has missed.
    /// A unit that returns after a partition has more time, and the channel is full then.
    pub fn is_awaiting_rotation(&self, context: &Context) -> bool {
        let cutoff = context.timing.get_silence_cutoff(context.time.slot);
        self.blocked.iter().any(|(_, received_ms, key)| {
            key.epoch > 0
                && (CERTIFICATE_WAIT_MS..LIVE_MS).contains(&(context.now_ms - received_ms))
                && (context.replica.ledger.get_head(key.unit))
                    .is_some_and(|head| head.slot >= cutoff)
        })
    }

    /// Call it when a certificate may have arrived.
    pub fn retry_blocked(&mut self, context: &mut Context) {
        self.drop_items_after_jump(context);
        for (item, received_ms, _) in std::mem::take(&mut self.blocked) {
            match context.decode_bundle(split_bundle_item(&item.bytes).1) {
                Err(CodecError::UnknownKey(key)) => self.blocked.push((item, received_ms, key)),
                _ => self.add_bundle(context, item, true),
            }
        }
    }

    /// A bundle that has waited across a jump of the time has the wrong age offset.
    fn drop_items_after_jump(&mut self, context: &mut Context) {
        if std::mem::replace(&mut self.jump_count, context.replica.jump_count) != self.jump_count {
            let blocked = self.blocked.drain(..).map(|(item, ..)| item);
            let waiting = blocked.chain(self.deferred.drain(..).map(|(item, _)| item));
            for item in waiting.chain(self.pending.drain(..).map(|(item, _)| item)) {
                context.store.remove(item.id);
            }
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        self.drop_items_after_jump(context);
        let due = self
            .deferred
            .extract_if(.., |(_, due_ms)| context.is_due(*due_ms));
        for (item, _) in Vec::from_iter(due) {
            self.add_bundle(context, item, true);
        }
        let Some((_, first)) = self.pending.first().filter(|_| self.verifying.is_empty()) else {
            return;
        };
        let wait_ms = if context.is_forwarder() || self.is_complete || context.timing.is_sparse {
            0
        } else if context.is_advertising() {
            SHORT_VERIFY_BATCH_MS
        } else {
            let age_ms =
                context.get_slot_age_ms(first.slot()) - (context.now_ms - self.pending_since_ms);
            VERIFY_DEADLINE_MS
                .saturating_sub(age_ms)
                .clamp(SHORT_VERIFY_BATCH_MS, VERIFY_BATCH_MS)
        };
        let deadlines_ms = self.pending.iter().map(|(_, bundle)| {
            context.now_ms + context.load.get_deadline_age_ms()
                - context.get_slot_age_ms(bundle.slot())
        });
        let ready_ms = self.pacer.get_ready_ms(context.now_ms, deadlines_ms);
        if context.is_due(self.pending_since_ms + wait_ms)
            && (context.is_advertising() || context.is_due(ready_ms))
        {
            let mut member_count = 0;
            let fits_job = |(_, bundle): &mut (Received, Bundle)| {
                member_count += bundle.runs().len();
                member_count <= MAX_JOB_MEMBER_COUNT
            };
            let bundles;
            (self.verifying, bundles) = self.pending.extract_if(.., fits_job).unzip();
            self.verifying_jump_count = self.jump_count;
            self.pacer.expected_end_ms = context.start_verification(Verifier::Intake, bundles);
        }
    }

    pub fn handle_verdicts(
        &mut self,
        context: &mut Context,
        acceptance: &mut Acceptance,
        verdicts: Vec<Verdict>,
    ) {
        self.pacer.finish_job(context.now_ms);
        for (item, verdict) in std::mem::take(&mut self.verifying)
            .into_iter()
            .zip(verdicts)
        {
            match (verdict, item.sender) {
                (Ok(_), _) if self.verifying_jump_count != context.replica.jump_count => {
                    context.store.remove(item.id);
                }
                // The sender is honest, but this node trusts another certificate of a member's id.
                (Ok(bundle), _) if context.has_refused_certificate(&bundle) => {}
                (Err(bundle), _)
                    if !context.has_refused_certificate(&bundle)
                        && self.try_queue_with_refused_certificates(context, &item) => {}
                (Ok(bundle), sender) if !split_bundle_item(&item.bytes).0.is_empty() => {
                    let unit = accept_wrapped_bundle(
                        &mut context.narrow(),
                        &mut acceptance.catch_up,
                        &bundle,
                        &item,
                    );
                    acceptance.new_silent_heads.extend(sender.zip(unit));
                }
                (Ok(bundle), Some(_)) => acceptance.accept_bundle(
                    &mut context.narrow(),
                    &bundle,
                    &item,
                    Source::Neighbour,
                ),
                (Ok(bundle), None) => {
                    acceptance.accept_bundle(&mut context.narrow(), &bundle, &item, Source::Disk)
                }
                (Err(_), sender) => {
                    context.store.remove(item.id);
                    if let Some(unit) = sender.filter(|unit| !try_defer_blame(context, *unit)) {
                        context.reject_data(unit, item.is_signed);
                    }
                    self.pending.retain(|(other, _)| {
                        let is_kept = sender.is_none()
                            || other.sender != sender
                            || other.is_signed && !item.is_signed;
                        is_kept || {
                            context.store.remove(other.id);
                            false
                        }
                    });
                }
            }
        }
    }

    /// Returns true if the sender may have verified `item` with a refused certificate. The next verdict shows whether it did.
    fn try_queue_with_refused_certificates(&mut self, context: &Context, item: &Received) -> bool {
        let encoded = split_bundle_item(&item.bytes).1;
        let Some(bundle) = context.decode_with_refused_certificates(encoded) else {
            return false;
        };
        if self.pending.is_empty() {
            self.pending_since_ms = context.now_ms;
        }
        if self.pending.len() < MAX_WAITING_COUNT {
            self.pending.push((item.clone(), bundle));
        }
        true
    }

    fn holds_expected_runs(&self, context: &Context) -> bool {
        let slot = self.pending[0].1.slot();
        let pending_count: usize = self
            .pending
            .iter()
            .map(|(_, bundle)| bundle.runs().len())
            .sum();
        let mut expected = (context.iter_local_heads())
            .filter(|head| head.slot + u64::from(head.run_length) == slot);
        // The scan ends once 95% is out of reach.
        pending_count >= SMALL_MEMBER_COUNT && expected.nth(pending_count * 100 / 95).is_none()
    }
}

/// A sender with other first certificates may have verified the bundle with those. If it were ignored
/// at once, it could not deliver them. Returns false once it has had the time.
fn try_defer_blame(context: &mut Context, sender: UnitId) -> bool {
    let now_ms = context.now_ms;
    let peer = (context.peers.get_mut(sender)).filter(|peer| peer.has_other_certificates);
    peer.is_some_and(|peer| {
        let [first_ms, last_ms] = peer.invalid_bundle_ms.get_or_insert([now_ms; 2]);
        *last_ms = now_ms;
        now_ms - *first_ms < SEARCH_TIMEOUT_MS
    })
}

/// Bounds the failed checks of a sender whose blame is deferred.
fn has_sent_invalid_bundle(context: &Context, item: &Received) -> bool {
    let peer = item.sender.and_then(|unit| context.peers.get(unit));
    (peer.and_then(|peer| peer.invalid_bundle_ms))
        .is_some_and(|[_, last_ms]| context.now_ms - last_ms < ROUND_MS)
}

/// The sender of an older run with a later slot seems to be ahead, and so requests nothing. The nodes
/// that have asked it send their heads.
fn answer_outdated_runs(context: &mut Context, item: &Received, bundle: &Bundle) {
    let was_asked = |unit: &UnitId| {
        (context.peers.get(*unit)).is_some_and(|peer| peer.unanswered_sync_count > 0)
    };
    let Some(sender) = item.sender.filter(was_asked) else {
        return;
    };
    for run in bundle.runs() {
        let head = context.replica.ledger.get_head(run.certificate.key.unit);
        let is_outdated = head.is_some_and(|head| head.slot < bundle.slot())
            && (context.replica.compare_with_head(context.time, run, false)).is_lt();
        if is_outdated && pay_sender(context, sender, 1.0) {
            queue_head(context, run.certificate.key.unit);
        }
    }
}

/// A bundle that adds nothing is not verified, however many ways a rogue sums the same runs.
fn has_useful_run(context: &Context, bundle: &Bundle) -> bool {
    bundle
        .runs()
        .iter()
        .any(|run| match context.replica.ledger.compare_run(run) {
            _ if is_useful_report(context, run, 0) => true,
            Comparison::Known => false,
            Comparison::New => true,
            Comparison::Conflicting => context
                .replica
                .directory
                .get_proof(run.certificate.key)
                .is_none(),
        })
}

/// A rogue could send each overheard uplink as a bundle, which forwarders would have to forward, or
/// bundles that the ledger has forgotten, which would fill the history.
fn pay_for_bundle(context: &mut Context, item: &Received, bundle: &Bundle) -> bool {
    let Some(sender) = item.sender else {
        return true;
    };
    let is_superseded = |run: &Run| {
        context
            .replica
            .ledger
            .get_head(run.certificate.key.unit)
            .is_some_and(|head| head.slot > bundle.slot())
    };
    let cost = if context.get_slot_age_ms(bundle.slot()) > LIVE_MS
        && bundle.runs().iter().all(is_superseded)
    {
        OLD_BUNDLE_COST
    } else if bundle.runs().len() >= SMALL_MEMBER_COUNT {
        return true;
    } else if context.selector.is_selected(sender, context.get_round()) {
        1.0
    } else {
        UNSELECTED_COST
    };
    pay_sender(context, sender, cost)
}

fn pay_sender(context: &mut Context, sender: UnitId, cost: f64) -> bool {
    (context.peers.get_mut(sender))
        .is_some_and(|peer| peer.small_bundle_budget.try_spend(context.time.now, cost))
}
