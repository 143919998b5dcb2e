//! Routes each input to its task, and polls the tasks when one is due.

use std::sync::Arc;
use std::time::Duration;

use firemesh_clock::TimeCorrection;
use firemesh_dissemination::context::{Context, Received, Verifier};
use firemesh_dissemination::rounds::RoundTiming;
use firemesh_dissemination::state::load::estimate_plan_size;
use firemesh_dissemination::state::peers::Peer;
use firemesh_dissemination::tasks::acknowledger::Acknowledger;
use firemesh_dissemination::tasks::collector::Collector;
use firemesh_dissemination::tasks::decoder::Decoder;
use firemesh_dissemination::tasks::origin::Origin;
use firemesh_dissemination::tasks::puller::Puller;
use firemesh_dissemination::tasks::surveyor::Surveyor;
use firemesh_dissemination::tasks::transmitter::Transmitter;
use firemesh_dissemination::wire::broadcast::{Broadcast, is_unsigned};
use firemesh_dissemination::wire::item::{Fragment, Item, compute_item_id};
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_link::acknowledgement::{decode_acknowledgement, get_code};
use firemesh_link::contact::Contact;
use firemesh_link::drops::DropReason;
use firemesh_link::frame::{FrameKind, HEADER_BYTES, Header, Stamp, expand_time};
use firemesh_link::radio::Ticket;
use firemesh_log::{RecordSnapshot, Survey, Verdict};
use firemesh_replica::StateFile;
use firemesh_types::{KeyId, Monotonic, ProtocolStatus, Slot, UnitId};

use crate::composition::{
    drain_outputs, get_replica_status, handle_replica_input, poll_replica, start_context,
};
use crate::parameters::*;
use crate::tasks::acceptance::{Acceptance, Source};
use crate::tasks::admission::Admission;
use crate::tasks::answers::Answers;
use crate::tasks::fork_search::ForkSearch;
use crate::tasks::intake::Intake;
use crate::tasks::introduction::Introduction;
use crate::tasks::key_requester::KeyRequester;
use crate::tasks::key_spread::KeySpread;
use crate::tasks::near_units::NearUnits;
use crate::tasks::reachability::Reachability;
use crate::tasks::record_push::RecordPush;
use crate::tasks::records::Assembler;
use crate::tasks::synchronizer::Synchronizer;
use crate::tasks::time_challenger::TimeChallenger;
use crate::wire::key_request::KeyRequest;
use crate::{Boot, Input, Output, Protocol, WireFormat};

pub struct RotatingNode {
    pub(crate) context: Context,
    admission: Admission,
    acknowledger: Acknowledger,
    origin: Origin,
    collector: Collector,
    intake: Intake,
    near_units: NearUnits,
    acceptance: Acceptance,
    fork_search: ForkSearch,
    decoder: Decoder,
    assembler: Assembler,
    record_push: RecordPush,
    puller: Puller,
    answers: Answers,
    synchronizer: Synchronizer,
    surveyor: Surveyor,
    contact: Contact,
    reachability: Reachability,
    key_requester: KeyRequester,
    key_spread: KeySpread,
    time_challenger: TimeChallenger,
    introduction: Introduction,
    transmitter: Transmitter,
    /// The slot of the last poll.
    slot: Slot,
    /// When the replica and the tasks must be polled again. Most frames change neither.
    replica_due: Monotonic,
    tasks_due_ms: Ms,
}

impl RotatingNode {
    pub fn new(boot: &Boot) -> Self {
        Self {
            context: start_context(boot),
            admission: Admission::default(),
            acknowledger: Acknowledger::default(),
            origin: Origin::default(),
            collector: Collector::new(boot.roster.clone()),
            intake: Intake::default(),
            near_units: NearUnits::default(),
            acceptance: Acceptance::new(&boot.stored.heads),
            fork_search: ForkSearch::default(),
            decoder: Decoder::default(),
            assembler: Assembler::default(),
            record_push: RecordPush::default(),
            puller: Puller::default(),
            answers: Answers::default(),
            synchronizer: Synchronizer::default(),
            surveyor: Surveyor::default(),
            contact: Contact::new((boot.now.micros / 1000) as Ms),
            reachability: Reachability::default(),
            key_requester: KeyRequester::default(),
            key_spread: KeySpread::new(boot.identity.clone()),
            time_challenger: TimeChallenger::default(),
            introduction: Introduction::new(boot.roster.clone()),
            transmitter: Transmitter::default(),
            slot: 0,
            replica_due: boot.now,
            tasks_due_ms: NEVER,
        }
    }

    /// Returns whether the node knows the time. Until it does, it only keeps its disk and radio state.
    fn set_time(&mut self, now: Monotonic) -> bool {
        self.context.now_ms = (now.micros / 1000) as Ms;
        let time = self.context.replica.clock.get_time(now);
        self.context.time = time.unwrap_or(self.context.time);
        time.is_some()
    }

    /// Returns whether a token, a tag or a signature has confirmed the frame.
    fn handle_frame(&mut self, frame: &[u8]) -> Result<bool, DropReason> {
        let context = &mut self.context;
        let (Header { kind, sender }, body) = Header::decode(frame).ok_or(DropReason::Malformed)?;
        if kind == FrameKind::Record {
            (self.key_spread).handle_record(context, &self.contact, sender, body)?;
            self.replica_due = context.time.now;
            return Ok(false);
        }
        if kind == FrameKind::KeyRequest {
            return self.handle_key_request(sender, body).map(|()| false);
        }
        if !context.replica.directory.has_current(sender) || sender == context.get_own_unit() {
            return Err(DropReason::UnknownSender);
        }
        (self.surveyor).observe_sender(context, sender, has_current_time(context, kind, frame));
        match kind {
            FrameKind::Acknowledgement => {
                let code = decode_acknowledgement(body).ok_or(DropReason::Malformed)?;
                self.acknowledger.observe_acknowledgement(code);
                context.link.radio.observe_acknowledgement(code);
                return Ok(false);
            }
            // A marked unit's position is still shown, as untrusted.
            FrameKind::Uplink => {
                let result = self.collector.handle_uplink(context, sender, frame);
                if result == Ok(true) {
                    self.reachability.observe_uplink(context, sender, frame);
                }
                if let Some(due_ms) = self.near_units.observe_uplink(context, sender, frame) {
                    self.tasks_due_ms = self.tasks_due_ms.min(due_ms);
                }
                return result;
            }
            // A marked unit that missed its proof must pull it, or it keeps collecting its own runs.
            FrameKind::Request if context.replica.directory.get_trusted_kind(sender).is_none() => {
                self.answers.handle_request(
                    context,
                    &mut self.synchronizer,
                    &mut self.puller,
                    &self.record_push,
                    sender,
                    frame,
                )?
            }
            _ if !context.is_credible(sender) => {
                (self.synchronizer.conflict_search)
                    .observe_ignored_frame(context, kind, sender, frame);
                return Err(DropReason::UnknownSender);
            }
            FrameKind::Poll => {
                let (poll, time_ms, has_token) =
                    self.admission.admit_poll(context, sender, body)?;
                let delay_ms = context
                    .peers
                    .compute_delay_ms(sender, context.time.unix_ms - time_ms);
                self.origin.handle_poll(context, sender, &poll, delay_ms);
                return Ok(has_token);
            }
            FrameKind::Broadcast => {
                let is_signed = !is_unsigned(frame);
                let (stamp, broadcast) = match is_signed {
                    true => self.admission.admit_broadcast(context, sender, frame)?,
                    false => self.admission.admit_unsigned(context, sender, body)?,
                };
                if let Some(acknowledgers) = broadcast.acknowledgers {
                    (self.acknowledger).observe_data(context, get_code(stamp), &acknowledgers);
                }
                self.handle_broadcast(sender, stamp, broadcast, is_signed);
            }
            FrameKind::Request | FrameKind::Record | FrameKind::KeyRequest => {
                self.answers.handle_request(
                    context,
                    &mut self.synchronizer,
                    &mut self.puller,
                    &self.record_push,
                    sender,
                    frame,
                )?
            }
        }
        Ok(true)
    }

    /// The sender may be a unit whose certificate this node lacks.
    fn handle_key_request(&mut self, sender: UnitId, body: &[u8]) -> Result<(), DropReason> {
        let Some(request) = KeyRequest::decode(body) else {
            return (self.time_challenger).handle_frame(&mut self.context, sender, body);
        };
        if sender == self.context.get_own_unit() {
            return Err(DropReason::UnknownSender);
        }
        match self.context.replica.directory.has_current(sender) {
            true => self.surveyor.observe_sender(&self.context, sender, false),
            false => self.observe_unverified_sender(sender),
        }
        let context = &mut self.context;
        (self.time_challenger).observe_key_request(context, &request);
        (self.key_requester).observe_request(context, sender, &request);
        let is_addressed = self.introduction.observe_request(context, &request.keys);
        let result = (self.key_spread).handle_request(context, sender, &request);
        if is_addressed { Ok(()) } else { result }
    }

    fn observe_unverified_sender(&mut self, sender: UnitId) {
        let due_ms = (self.key_requester).observe_unverified_sender(&self.context, sender);
        self.tasks_due_ms = self.tasks_due_ms.min(due_ms);
    }

    /// Notes what a frame's `result` says about the keys that this node holds.
    fn update_contact(&mut self, frame: &[u8], result: Result<bool, DropReason>) {
        let (now_ms, schedule) = (self.context.now_ms, &self.context.link.hop_schedule);
        if schedule.is_on_wrong_key() {
            self.contact.observe_unreadable_frame(now_ms);
        } else if !schedule.is_on_fallback_key() {
            self.contact.observe_own_key_frame(now_ms);
        }
        match result {
            Ok(true) if !schedule.is_on_fallback_key() => {
                self.contact.observe_authentic_frame(now_ms);
            }
            Err(DropReason::UnknownSender | DropReason::BadSignature) => {
                self.contact.observe_unreadable_frame(now_ms);
                if let Some((Header { kind, sender }, _)) = Header::decode(frame)
                    && kind != FrameKind::Record
                    && sender != self.context.get_own_unit()
                {
                    self.observe_unverified_sender(sender);
                }
            }
            _ => {}
        }
    }

    fn handle_broadcast(
        &mut self,
        sender: UnitId,
        stamp: Stamp,
        broadcast: Broadcast,
        is_signed: bool,
    ) {
        let context = &mut self.context;
        let (now_ms, slot) = (
            context.now_ms,
            context.replica.get_incident().to_slot(broadcast.time_ms),
        );
        let offset_ms = context.time.unix_ms - broadcast.time_ms;
        let (peers, round) = (&mut context.peers, context.timing.to_round(slot));
        match is_signed {
            true => peers.observe_broadcast(
                now_ms,
                sender,
                stamp.sequence,
                &broadcast,
                offset_ms,
                round,
            ),
            false => peers.observe_unsigned(now_ms, sender, stamp.sequence, broadcast.is_busy),
        }
        context.observe_live_unit(sender);
        let is_liar = context.peers.is_liar(sender);
        let is_reliable = (context.peers.get(sender))
            .is_some_and(|peer| context.is_reliable(peer) && !peer.is_stray());
        if broadcast.is_flooded {
            context.link.radio.flood_claims_ms.insert(sender, now_ms);
            if is_reliable {
                context.link.radio.neighbour_flooded_ms = now_ms;
            }
        }
        let has_data = !broadcast.items.is_empty() || broadcast.parity.is_some();
        if has_data {
            context
                .link
                .radio
                .add_receipt(now_ms, sender, stamp.sequence);
        }
        // This frame has waited for the air, and so has the data frame before it, which is longer.
        let delay_ms = context.peers.get(sender).map_or(0, |peer| peer.delay_ms);
        let covered_ms = now_ms
            - delay_ms
            - 2 * delay_ms.max(context.peers.delay_ms)
            - 2 * context.load.get_frame_ms()
            - RECEIPT_MARGIN_MS;
        let own_unit = context.get_own_unit();
        (context.link.radio).observe_receipts(own_unit, covered_ms, &broadcast.receipts);
        if !context.link.radio.profile.has_send_reports
            && is_signed
            && let Some(departed_ms) =
                (context.link.radio).find_departure_ms(own_unit, &broadcast.receipts)
        {
            (context.peers).observe_round_trip(now_ms, sender, departed_ms);
            self.reachability.observe_receipt(context);
        }
        audit_pushes(context, sender, &broadcast);
        for bytes in broadcast.items {
            self.handle_item(sender, bytes.into(), is_signed);
        }
        if let Some(parity) = broadcast.parity {
            if parity.is_live {
                self.puller.observe_window(
                    &self.context,
                    sender,
                    &parity,
                    broadcast.is_busy,
                    is_signed,
                );
            } else {
                // The fragments that came from others complete the sender's record too.
                let held = parity
                    .window
                    .iter()
                    .filter_map(|(id, _)| self.context.store.get(*id));
                for bytes in Vec::from_iter(held.map(|item| item.bytes.clone())) {
                    if let Some(Item::Fragment(fragment)) = Item::decode(&bytes)
                        .filter(|item| matches!(item, Item::Fragment(part) if part.count > 1))
                    {
                        self.handle_fragment(sender, fragment, true);
                    }
                }
            }
            self.decoder
                .add_parity(&self.context, sender, parity, is_signed);
        }
        if has_data {
            self.puller.observe_data(&self.context, sender);
            while let Some((holder, is_signed, items)) = self.decoder.take_items(&self.context) {
                if items.is_empty() && !is_signed {
                    self.context.reject_data(holder, false);
                }
                items
                    .into_iter()
                    .for_each(|bytes| self.handle_item(holder, bytes.into(), is_signed));
            }
        }
        if let Some(digest) = broadcast.digest {
            let context = &mut self.context;
            if context.replica.clock.has_unconfirmed_step()
                && let Some(head) = context.replica.ledger.get_head(context.get_own_unit())
                && context.replica.own_log.is_last_signed(&head.hash)
                && digest.items.iter().any(|(id, _)| *id == head.item.id)
            {
                context.replica.confirm_step();
            }
            let checksum = context.replica.compute_certificate_checksum(slot);
            if let Some(peer) = context.peers.get_mut(sender) {
                peer.has_other_certificates = digest.certificate_checksum != checksum;
            }
            self.puller.observe_digest(context, sender, &digest);
            if is_reliable {
                let is_listed = |id| digest.items.iter().any(|(other, _)| *other == id);
                (context.outbox)
                    .confirm_own_items(covered_ms - 3 * SHORT_VERIFY_BATCH_MS, is_listed);
            }
            if is_reliable || !is_liar && (!context.is_member() || !context.has_reliable_peer()) {
                self.introduction.observe_digest(context, &digest);
            }
            (self.reachability).observe_listing(context, digest.items.iter().map(|(id, _)| *id));
            (self.fork_search).observe_listing(sender, digest.items.iter().map(|(id, _)| *id));
            let ordering = self
                .synchronizer
                .observe_digest(context, sender, slot, &digest);
            self.acceptance
                .catch_up
                .observe_digest(context.now_ms, sender, ordering);
        }
    }

    fn handle_item(&mut self, sender: UnitId, bytes: Arc<[u8]>, is_signed: bool) {
        let (context, mut id) = (&mut self.context, compute_item_id(&bytes));
        // An equivocator can give two runs one id, so that a node would drop the second unread.
        if context
            .store
            .get(id)
            .is_some_and(|held| held.bytes != bytes)
        {
            id = compute_item_id(&[&context.id_salt[..], &bytes].concat());
        }
        if !context.is_credible(sender)
            || !is_signed && !matches!(Item::decode(&bytes), Some(Item::Bundle(_)))
        {
            return;
        }
        self.reachability.observe_listing(context, [id]);
        self.fork_search.observe_listing(sender, [id]);
        let is_new = !context.store.contains(id);
        let is_requested = is_new && self.puller.observe_item(context, sender, id);
        let received = || Received {
            id,
            bytes: bytes.clone(),
            sender: Some(sender),
            is_signed,
        };
        match Item::decode(&bytes) {
            None => context.blame_sender(sender),
            Some(Item::Fragment(fragment)) => {
                let record_count = context.replica.spread.new_records.len();
                context.store.insert(context.now_ms, id, &bytes);
                self.transmitter.count_heard_records(context, bytes.len());
                // A proof may have lacked a certificate, and a part of a record its other parts.
                if is_new || fragment.is_proof || fragment.count > 1 {
                    self.handle_fragment(sender, fragment, false);
                }
                let context = &mut self.context;
                if context.replica.spread.new_records.len() > record_count {
                    self.synchronizer.observe_progress(context, sender);
                    self.replica_due = context.time.now;
                }
            }
            Some(_) if !is_new => {}
            Some(Item::Bundle(_)) => {
                self.fork_search.observe_bundle(context, received());
                self.intake.add_bundle(context, received(), is_requested);
            }
            Some(Item::Notice(notice)) => {
                context.store.insert(context.now_ms, id, &bytes);
                self.fork_search
                    .handle_notice(context, &notice, &received());
                self.replica_due = context.time.now;
            }
        }
        (self.context.store).count_copy(self.context.now_ms, id, sender);
    }

    fn handle_fragment(&mut self, sender: UnitId, fragment: Fragment, is_named: bool) {
        let context = &mut self.context;
        if let Some(bytes) = (self.assembler).add_fragment(context, sender, fragment, is_named) {
            self.handle_item(sender, bytes, true);
        }
    }

    fn handle_verdicts(&mut self, job_id: u64, verdicts: Vec<Verdict>) {
        let (context, acceptance) = (&mut self.context, &mut self.acceptance);
        match Verifier::from_repr(job_id) {
            Some(Verifier::Intake) => self.intake.handle_verdicts(context, acceptance, verdicts),
            Some(Verifier::Collector) => {
                self.collector
                    .handle_verdicts(context, verdicts, &mut |context, bundle, item| {
                        acceptance.accept_bundle(context, bundle, item, Source::Collector)
                    })
            }
            Some(Verifier::NearUnits) => self.near_units.handle_verdicts(context, verdicts),
            None => {}
        }
        context.retire_items();
    }

    /// Makes sure that no update of a time that was ahead is passed on without its shift.
    fn apply_time_corrections(&mut self) {
        let (context, catch_up) = (&mut self.context, &mut self.acceptance.catch_up);
        for correction in context.replica.clock.take_corrections() {
            match correction {
                TimeCorrection::SteppedBack {
                    start_slot,
                    time_start_slot,
                    abandoned,
                } => {
                    catch_up.suspend_heads(context, start_slot, time_start_slot, abandoned);
                    (context.replica.ledger).remove_heads_after(start_slot.saturating_sub(1));
                    self.collector.remove_runs();
                    self.near_units.remove_runs();
                }
                TimeCorrection::Confirmed { correction_slot } => {
                    (context.replica.history)
                        .mark_suspended_segments(correction_slot, &mut context.outputs);
                    (context.replica.history).mark_archive(
                        context.time.slot,
                        correction_slot,
                        &mut context.outputs,
                    );
                    catch_up.shift_suspended_heads(context);
                    remove_future_history(context);
                }
                TimeCorrection::Undone {
                    correction_slot,
                    step_slots,
                } => {
                    (context.replica.ledger).supersede_earlier_runs(
                        correction_slot,
                        step_slots,
                        context.time.slot,
                    );
                    (context.replica.history).undo_marks(
                        context.time.slot,
                        correction_slot,
                        &mut context.outputs,
                    );
                    for item in catch_up.take_suspended_heads() {
                        self.intake.add_bundle(context, item, true);
                    }
                }
            }
        }
        // Neighbours with the same time would otherwise never learn of each other.
        if context.replica.clock.is_outvoted(context.time.now)
            && context.now_ms - context.advertised_ms >= 2 * ROUND_MS
        {
            context.advertise_for(ROUND_MS / 4);
        }
    }

    fn start_slot(&mut self) {
        self.apply_time_corrections();
        let context = &mut self.context;
        if context.time.slot.abs_diff(self.slot) > context.timing.count_slots(2 * ROUND_MS) {
            context.joined_ms = context.now_ms;
        }
        self.slot = context.time.slot;
        if context.replica.clock.take_step_back() {
            context.replica.ledger.remove_heads_after(self.slot + 1);
            context.planner.remove_sites_after(self.slot + 1);
            self.origin = Origin::default();
        }
        context.retire_items();
        let round = context.get_round();
        let has_send_reports = context.link.radio.profile.has_send_reports;
        context
            .peers
            .update_estimates(context.now_ms, has_send_reports, |unit| {
                context.planner.is_planned(unit, round.saturating_sub(1))
            });
        let is_disturbed = context.peers.frame_loss > Some(DISTURBED_LOSS)
            || context.load.congestion > DISTURBED_CONGESTION;
        if is_disturbed {
            context.load.disturbed_ms = context.now_ms;
        }
        context.planner.peer_codes = context.peers.find_range_codes(context.now_ms);
        let range_codes = self.surveyor.measure_ranges(context);
        if context.planner.advance(
            self.slot,
            &context.replica.directory,
            range_codes,
            is_disturbed,
        ) {
            self.surveyor.correct_membership(context);
            let heard_count = (context.replica.ledger.iter_heads())
                .filter(|head| context.get_slot_age_ms(head.slot) < COVERAGE_RETENTION_MS)
                .count();
            let unit_count = context.load.estimate_unit_count(
                context.now_ms,
                context.joined_ms,
                context.replica.directory.iter_current().count(),
                heard_count,
                context.is_picture_fresh(),
            );
            let mut plan_size = context.planner.get_plan_size();
            // The first plans rest on ranges that are too short.
            if context.get_uptime_ms() < STARTUP_MS {
                plan_size = plan_size.min(estimate_plan_size(unit_count));
            }
            (context.load).update(
                unit_count,
                context.planner.topology.candidates.count_ones(..),
                plan_size,
                context.peers.delivery_ratios,
                context.peers.frame_loss.unwrap_or(0.4),
                context.link.radio.is_near_flood(context.now_ms),
            );
            context.peers.decay_failures();
            self.surveyor.update_survey(context, range_codes);
            if context.replica.clock.has_gnss_time() {
                context
                    .replica
                    .history
                    .remove_expired(self.slot, &mut context.outputs);
            }
            if context.replica.clock.is_time_confirmed() {
                remove_future_history(context);
            }
            tracing::debug!(
                is_member = context.planner.is_on_duty(self.slot),
                plan_size = context.load.plan_size, members = ?Vec::from_iter(context.planner.iter_members(context.get_round()).map(|unit| unit.0)),
                cadence = context.load.cadence,
                ranges_m = ?context.planner.topology.ranges_m,
                ratios = ?context.peers.delivery_ratios,
                congestion = context.load.congestion,
                "round started"
            );
        }
        self.surveyor.replace_absent_members(context);
        self.surveyor.forward_on_unplanned_link(context);
        Surveyor::yield_to_drones(context);
        let is_joining = context.now_ms - context.joined_ms < 2 * ROUND_MS
            && context.peers.iter().next().is_some();
        // A slow channel can be so full that no broadcast arrives to show it. On a fast one, an
        // uplink waits for the others of its slot even when the channel is calm.
        let own_wait_ms = std::mem::take(&mut context.link.radio.uplink_wait_ms).min(ROUND_MS / 4)
            - context.load.get_frame_ms();
        let latency_ms = context.get_latency_ms() as f64;
        // A fleet that starts together is silent until it may sign.
        if context.get_uptime_ms() >= JOIN_MS {
            let silence_ms = context.link.radio.get_silence_ms(context.now_ms);
            context.load.observe_silence(
                context.now_ms,
                silence_ms,
                context.planner.neighbour_count,
            );
        }
        (context.load).update_cadence(
            self.slot,
            context.now_ms,
            (context.peers.take_mean_delay_ms() - latency_ms).max(if context.load.is_slow() {
                own_wait_ms as f64
            } else {
                0.0
            }),
            context.peers.list_cadences(context.now_ms),
            is_joining,
        );
        let catch_up = &mut self.acceptance.catch_up;
        let stored_heads = catch_up.take_stored_heads(context);
        let heads = (stored_heads.into_iter()).chain(catch_up.take_shifted_heads(context));
        for item in heads.chain(self.origin.take_silent_run(context)) {
            self.intake.add_bundle(context, item, true);
        }
        self.synchronizer
            .look_for_unconnected(context, &self.surveyor);
        self.acceptance.catch_up.poll(context, &self.surveyor);
        self.fork_search.publish_no_time_notice(context);
        self.reachability.start_slot(context);
    }

    fn poll_tasks(&mut self) {
        self.context.wake_ms =
            self.context.now_ms + self.context.timing.slot_ms - self.context.time.slot_elapsed_ms;
        if self.context.time.slot != self.slot {
            self.start_slot();
        }
        let context = &mut self.context;
        while let Some((ticket, is_clear)) = context.link.radio.take_outcome(context.now_ms) {
            match ticket {
                Ticket::Uplink => self.origin.handle_outcome(context, is_clear),
                Ticket::Data(sequence) => {
                    self.transmitter.handle_outcome(context, sequence, is_clear)
                }
                Ticket::None => {}
            }
        }
        if let Some(outcome_ms) = context.link.radio.get_next_outcome_ms() {
            context.is_due(outcome_ms);
        }
        for (sender, unit) in self.acceptance.new_silent_heads.drain(..) {
            self.synchronizer.observe_progress(context, sender);
            RecordPush::push_head(context, unit);
        }
        self.introduction
            .observe_records(context, &self.assembler.record_ids);
        if (self.record_push).poll(context, std::mem::take(&mut self.assembler.record_ids)) {
            self.introduction.count_record(context.now_ms);
            self.intake.retry_blocked(context);
        }
        self.acknowledger.poll(context);
        self.key_requester.poll(context, &self.contact);
        self.key_spread.poll(context, &self.contact, &self.surveyor);
        let is_known = self.origin.is_known(context);
        let stamp_level = self.key_spread.get_stamp_level(context.now_ms);
        (self.introduction).poll(context, &self.surveyor, is_known, stamp_level);
        if !self
            .introduction
            .is_pending(context, self.origin.is_known(context))
        {
            self.origin
                .poll(context, &mut self.collector, &self.surveyor, &self.puller);
        }
        self.collector.poll(context, &mut self.transmitter);
        self.intake.poll(context);
        (self.near_units).poll(context, &mut self.acceptance, &mut self.fork_search);
        self.fork_search.poll(context);
        self.puller.poll(context, &self.decoder);
        // A long frame would keep the repeats of the uplink waiting in the radio.
        if !(self.origin.is_awaiting_crew() && context.load.get_peak_congestion() > 1.0) {
            self.transmitter.poll(context, &self.surveyor);
        }
        self.time_challenger.poll(context);
        self.reachability.poll(context);
        self.tasks_due_ms = context.wake_ms;
    }
}

fn remove_future_history(context: &mut Context) {
    let future_slot = context.time.slot + 2 + context.timing.count_slots(LIVE_MS);
    let correction_slot =
        (context.replica.clock.get_correction_slot()).unwrap_or(context.time.slot);
    (context.replica.history).remove_from(future_slot, correction_slot, &mut context.outputs);
}

/// Returns whether `frame` states a time, and that is too recent for it to be refused as a replay.
fn has_current_time(context: &Context, kind: FrameKind, frame: &[u8]) -> bool {
    let age_ms = match kind {
        FrameKind::Uplink => Uplink::decode(frame, context.time.slot)
            .map(|uplink| context.get_slot_age_ms(uplink.slot + 1).max(0)),
        FrameKind::Broadcast | FrameKind::Poll => Stamp::decode(&frame[HEADER_BYTES..])
            .map(|(stamp, _)| context.time.unix_ms - expand_time(stamp.time, context.time.unix_ms)),
        _ => None,
    };
    age_ms.is_some_and(|age_ms| age_ms.abs() <= FRAME_AGE_MS)
}

fn audit_pushes(context: &mut Context, sender: UnitId, broadcast: &Broadcast) {
    let timeout_ms = CLAIM_TIMEOUT_MS
        + TIMEOUT_DELAY_COUNT * context.peers.delay_ms
        + (IDLE_FRAME_COUNT * context.load.get_frame_ms() as f64) as Ms
        + context.load.get_backlog_ms()
        + (PRESSURE_CLAIM_MS * context.load.get_pressure()) as Ms;
    // The node has dropped the unsigned frames of a polluted sender.
    let was_polluted = |peer: &Peer| context.now_ms - peer.polluted_ms < FLOOD_MEMORY_MS + LIVE_MS;
    let is_excused = context.peers.get(sender).is_some_and(was_polluted)
        || context.load.congestion > MAX_AUDIT_CONGESTION
        || context.peers.frame_loss > Some(DISTURBED_LOSS);
    let min_large_length = LARGE_ITEM_S * context.load.get_stream_rate() / context.load.plan_size;
    let Some(audit) = (context.peers.get_mut(sender)).map(|peer| &mut peer.push_audit) else {
        return;
    };
    let covered = broadcast.parity.iter().flat_map(|parity| &parity.window);
    let sent = (broadcast.items.iter()).map(|bytes| (compute_item_id(bytes), bytes.len()));
    for (id, length) in sent.chain(covered.copied()) {
        audit.observe_item(id, length as f64 >= min_large_length);
    }
    if let Some(digest) = &broadcast.digest {
        let pushed = digest.items.iter().filter(|(_, is_pushed)| *is_pushed);
        audit.observe_claims(context.now_ms, pushed.map(|(id, _)| *id));
    }
    let was_withholding = audit.is_withholding();
    audit.expire_claims(context.now_ms - timeout_ms, is_excused);
    if audit.is_withholding() && !was_withholding {
        tracing::debug!(%sender, "sender suspected");
    }
}

/// Returns whether an authentic frame shows that its dwell is clear. A flooder's own frames arrive
/// in jammed dwells too.
fn check_witness(context: &mut Context, header: Header) -> bool {
    let (now_ms, dwell) = (context.now_ms, context.link.radio.get_dwell());
    let is_planned = (context.planner).is_planned(header.sender, context.get_round());
    match (header.kind, context.peers.get_mut(header.sender).zip(dwell)) {
        (FrameKind::Uplink, _) => true,
        (FrameKind::Poll | FrameKind::Broadcast, Some((peer, dwell))) => {
            peer.count_dwell(now_ms, dwell);
            is_planned && !peer.is_suspect() && now_ms - peer.dense_ms >= FLOOD_MEMORY_MS
        }
        _ => false,
    }
}

impl Protocol for RotatingNode {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        handle_replica_input(&mut self.context, now, &input);
        if let Input::Dwell(_, dwell) = input {
            drain_outputs(&mut self.context, outputs);
            return self.context.link.radio.set_dwell(dwell);
        }
        let has_time = self.set_time(now);
        let context = &mut self.context;
        match input {
            Input::Frame(..) if !has_time => {}
            Input::Frame(_, frame) => {
                let result = self.handle_frame(frame);
                self.update_contact(frame, result);
                let (context, is_authentic) = (&mut self.context, result == Ok(true));
                let header = Header::decode(frame).filter(|_| is_authentic);
                let is_witness = header.is_some_and(|(header, _)| check_witness(context, header));
                context
                    .link
                    .radio
                    .count_arrival(context.now_ms, frame.len(), is_witness);
                if is_authentic {
                    context.link.hop_schedule.count_authenticated_frame();
                }
                match result {
                    Ok(_) => self.tasks_due_ms = NEVER,
                    Err(reason) => context.link.drops.count(reason),
                }
                if context.link.hop_schedule.is_on_wrong_key()
                    || !context.replica.clock.has_gnss_time()
                {
                    self.replica_due = now;
                }
            }
            Input::UndecryptableFrames(_) => {
                self.contact.observe_undecryptable_frame(context.now_ms);
                context.link.hop_schedule.observe_other_key();
                context
                    .link
                    .radio
                    .observe_unreadable_arrival(context.now_ms);
            }
            Input::FramesSent(_, count) => {
                context.link.radio.count_departures(
                    context.now_ms,
                    context.peers.delay_ms,
                    context.get_receipt_wait_ms(),
                    count,
                );
                self.tasks_due_ms = NEVER;
            }
            input => {
                self.replica_due = now;
                match input {
                    Input::Verified { job_id, verdicts } => self.handle_verdicts(job_id, verdicts),
                    Input::Loaded {
                        file: StateFile::History(_),
                        bytes,
                    } => context.replica.history.add_segment(bytes),
                    Input::PositionSourceStarted => {
                        self.fork_search.no_time_notices.has_position_source = true;
                    }
                    Input::Identity(identity) => self.key_spread.set_identity(identity),
                    Input::Record(_) | Input::VerifiedRecord(_) => {
                        self.synchronizer.note_own_record();
                        self.record_push.has_own_record = true;
                    }
                    _ => {}
                }
            }
        }
        drain_outputs(&mut self.context, outputs);
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        if now >= self.replica_due {
            self.replica_due = poll_replica(&mut self.context, now, outputs);
            self.context
                .replica
                .history
                .request_segment(&mut self.context.outputs);
            drain_outputs(&mut self.context, outputs);
            self.tasks_due_ms = NEVER;
        }
        if (now.micros / 1000) as Ms >= self.tasks_due_ms {
            if !self.set_time(now) {
                return self.replica_due;
            }
            self.poll_tasks();
            drain_outputs(&mut self.context, outputs);
        }
        self.replica_due
            .min(Monotonic::from_micros(self.tasks_due_ms as u64 * 1000))
    }

    fn get_receive_delay(&self) -> Duration {
        let context = &self.context;
        let is_prompt = context.is_advertising()
            || context.link.radio.has_pending_frames()
            || self.origin.is_awaiting_poll()
            || self.collector.is_collecting();
        Duration::from_millis(if is_prompt {
            0
        } else {
            RECEIVE_DELAY_MS as u64
        })
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        let context = &self.context;
        let is_heard = |heard_ms: Ms| context.now_ms - heard_ms < COLLECTOR_TIMEOUT_MS;
        ProtocolStatus {
            is_relay: context.may_relay && context.is_member(),
            primary_relay: self.origin.get_primary(),
            heard_relay_count: context
                .peers
                .count_heard(context.now_ms, COLLECTOR_TIMEOUT_MS),
            frame_loss: context
                .peers
                .frame_loss
                .filter(|_| is_heard(context.peers.heard_ms)),
            fixes_per_signature: context.load.cadence as u8,
            is_congested: context.load.is_past_capacity,
            has_unreadable_traffic: (self.contact)
                .has_only_unreadable_traffic((now.micros / 1000) as Ms),
            is_unheard: self.reachability.is_unheard(context),
            no_time_ages_ms: self.fork_search.no_time_notices.list_ages_ms(context),
            has_withheld_position: self.acceptance.catch_up.has_withheld_head(context),
            ..get_replica_status(context, now)
        }
    }

    fn export_records(&self) -> RecordSnapshot {
        self.context.replica.export_records()
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.context.replica.export_proof(key)
    }

    fn hold_relay_role(&mut self) {
        self.context.planner.forced_round = self.context.get_round() + 1;
    }

    fn override_survey(&mut self, survey: Option<Survey>) {
        self.surveyor.forced_survey = survey;
    }

    fn get_wire_format(&self) -> WireFormat {
        WireFormat::Rotating
    }
}
