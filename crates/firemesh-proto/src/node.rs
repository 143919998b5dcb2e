//! Routes each input to its task, and polls the tasks when one is due.

use std::sync::Arc;
use std::time::Duration;

use firemesh_dissemination::context::{Received, to_own_item};
use firemesh_dissemination::rounds::RoundTiming;
use firemesh_dissemination::state::load::estimate_forwarder_set_size;
use firemesh_dissemination::state::peers::Peer;
use firemesh_dissemination::state::verifications::Verifier;
use firemesh_dissemination::tasks::acknowledger::Acknowledger;
use firemesh_dissemination::tasks::clusters::update_collectors;
use firemesh_dissemination::tasks::collector::Collector;
use firemesh_dissemination::tasks::contention::forward_items;
use firemesh_dissemination::tasks::decoder::Decoder;
use firemesh_dissemination::tasks::failover::Failover;
use firemesh_dissemination::tasks::feedback::exchange_receipts;
use firemesh_dissemination::tasks::link_reporter::{LinkReporter, build_link_model};
use firemesh_dissemination::tasks::merger::count_merged_copy;
use firemesh_dissemination::tasks::origin::Origin;
use firemesh_dissemination::tasks::pruner::prune_item;
use firemesh_dissemination::tasks::puller::Puller;
use firemesh_dissemination::tasks::set_agreement::SetAgreement;
use firemesh_dissemination::tasks::transmitter::Transmitter;
use firemesh_dissemination::view::NodeState;
use firemesh_dissemination::wire::broadcast::{Broadcast, is_unsigned};
use firemesh_dissemination::wire::item::{Item, compute_item_id};
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_link::acknowledgement::{decode_acknowledgement, get_code};
use firemesh_link::contact::Contact;
use firemesh_link::drops::DropReason;
use firemesh_link::frame::{FrameKind, HEADER_BYTES, Header, Stamp, expand_time};
use firemesh_link::radio::Ticket;
use firemesh_log::{LinkReport, RecordSnapshot, Verdict};
use firemesh_replica::StateFile;
use firemesh_sync::SyncMessage;
use firemesh_types::{
    KeyId, LinkModel, Monotonic, ProtocolStatus, Slot, ThinningStatus, UnitHealth, UnitId, prefetch,
};

use crate::composition::{
    drain_outputs, get_replica_status, handle_replica_input, poll_replica, start_context,
};
use crate::gateway::{GATEWAY_JOB_ID, Gateway};
use crate::health::offer_health;
use crate::parameters::*;
use crate::tasks::acceptance::{Acceptance, Source};
use crate::tasks::admission::Admission;
use crate::tasks::answers::Answers;
use crate::tasks::forks::ForkAudit;
use crate::tasks::imports::update_import_load;
use crate::tasks::intake::Intake;
use crate::tasks::live_volunteer::LiveVolunteer;
use crate::tasks::near_units::NearUnits;
use crate::tasks::reachability::Reachability;
use crate::tasks::sync::Reconciler;
use crate::tasks::time_challenger::TimeChallenger;
use crate::wire::sync_frame::decode_sync_body;
use crate::{Boot, Input, Output, Protocol, WireFormat};

/// The inputs of one wake-up are closer together.
const MIN_SLEEP: Duration = Duration::from_millis(1);

pub struct RotatingNode {
    pub(crate) context: NodeState,
    admission: Admission,
    acknowledger: Acknowledger,
    origin: Origin,
    collector: Collector,
    intake: Intake,
    near_units: NearUnits,
    acceptance: Acceptance,
    fork_audit: ForkAudit,
    decoder: Decoder,
    puller: Puller,
    answers: Answers,
    live_volunteer: LiveVolunteer,
    reconciler: Reconciler,
    link_reporter: LinkReporter,
    failover: Failover,
    set_agreement: SetAgreement,
    pub(crate) contact: Contact,
    reachability: Reachability,
    time_challenger: TimeChallenger,
    transmitter: Transmitter,
    /// `None` without a backhaul.
    gateway: Option<Gateway>,
    /// The net of a second radio. That of a first is in the certificate.
    second_net: Option<Option<String>>,
    /// The slot of the last poll.
    slot: Slot,
    /// When the replica and the tasks must be polled again. Most frames change neither.
    replica_due: Monotonic,
    tasks_due_ms: Ms,
    /// The time of the last input or poll.
    active_at: Monotonic,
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
            acceptance: Acceptance::default(),
            fork_audit: ForkAudit::default(),
            decoder: Decoder::default(),
            puller: Puller::default(),
            answers: Answers::default(),
            live_volunteer: LiveVolunteer::default(),
            reconciler: Reconciler::new(boot.identity.clone()),
            link_reporter: LinkReporter::default(),
            failover: Failover::default(),
            set_agreement: SetAgreement::default(),
            contact: Contact::new((boot.now.micros / 1000) as Ms),
            reachability: Reachability::default(),
            time_challenger: TimeChallenger::default(),
            transmitter: Transmitter::default(),
            gateway: None,
            second_net: None,
            slot: 0,
            replica_due: boot.now,
            tasks_due_ms: NEVER,
            active_at: boot.now,
        }
    }

    pub(crate) fn assign_to_second_radio(&mut self, net: Option<String>) {
        self.context.replica.disable_messages();
        self.context.replica.directory.set_net(&net);
        self.second_net = Some(net);
    }

    pub(crate) fn is_radio_heard(&self) -> bool {
        self.reachability.is_radio_heard(&self.context)
    }

    /// After a sleep the node's state is out of the cache, and each miss would wait for the one before.
    fn prefetch_after_sleep(&mut self, now: Monotonic) {
        if now - std::mem::replace(&mut self.active_at, now) >= MIN_SLEEP {
            prefetch(self);
            let context = &self.context;
            context.peers.prefetch_peers();
            context.selector.prefetch_sets();
            context.replica.ledger.prefetch_unit(context.get_own_unit());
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
        if kind == FrameKind::Sync {
            return self.handle_sync_frame(sender, body);
        }
        if kind == FrameKind::KeyRequest {
            return (self.time_challenger)
                .handle_frame(&mut context.narrow(), sender, body)
                .map(|()| false);
        }
        if !context.replica.directory.has_current(sender) || sender == context.get_own_unit() {
            return Err(DropReason::UnknownSender);
        }
        let is_current = has_current_time(context, kind, frame);
        (self.link_reporter).observe_sender(&mut context.narrow(), sender, is_current);
        match kind {
            FrameKind::Acknowledgement => {
                let code = decode_acknowledgement(body).ok_or(DropReason::Malformed)?;
                self.acknowledger.observe_acknowledgement(code);
                context.link.radio.observe_acknowledgement(code);
                return Ok(false);
            }
            // A marked unit's position is still shown, as untrusted.
            FrameKind::Uplink => {
                let result = self
                    .collector
                    .handle_uplink(&mut context.narrow(), sender, frame);
                if result == Ok(true) {
                    self.reachability
                        .observe_uplink(&mut context.narrow(), sender, frame);
                }
                if let Some(due_ms) =
                    self.near_units
                        .observe_uplink(&context.narrow(), sender, frame)
                {
                    self.tasks_due_ms = self.tasks_due_ms.min(due_ms);
                }
                return result;
            }
            _ if !context.is_credible(sender) => return Err(DropReason::UnknownSender),
            FrameKind::Broadcast => {
                let is_signed = !is_unsigned(frame);
                let (stamp, broadcast) = match is_signed {
                    true => self
                        .admission
                        .admit_broadcast(&mut context.narrow(), sender, frame)?,
                    false => self
                        .admission
                        .admit_unsigned(&mut context.narrow(), sender, body)?,
                };
                if let Some(acknowledgers) = broadcast.acknowledgers {
                    (self.acknowledger).observe_data(
                        &context.narrow(),
                        get_code(stamp),
                        &acknowledgers,
                    );
                }
                self.handle_broadcast(sender, stamp, broadcast, is_signed, frame.len());
            }
            FrameKind::Request | FrameKind::Sync | FrameKind::KeyRequest => {
                self.answers.handle_request(
                    &mut context.narrow(),
                    &mut self.live_volunteer,
                    &mut self.puller,
                    sender,
                    frame,
                )?
            }
        }
        Ok(true)
    }

    /// The sender may be a unit whose certificate this node lacks.
    fn handle_sync_frame(&mut self, sender: UnitId, body: &[u8]) -> Result<bool, DropReason> {
        let context = &mut self.context;
        let (message, credential) = decode_sync_body(body).ok_or(DropReason::Malformed)?;
        if let SyncMessage::Status(status) = &message {
            if sender == context.get_own_unit() {
                return Err(DropReason::UnknownSender);
            }
            if context.replica.directory.has_current(sender) {
                self.link_reporter
                    .observe_sender(&mut context.narrow(), sender, false);
            }
            (self.time_challenger).observe_hop_key_epoch(&context.narrow(), status.hop_key_epoch);
        }
        let result = (self.reconciler).handle_message(
            &mut context.narrow(),
            &self.contact,
            sender,
            &message,
            credential,
        );
        if self.reconciler.has_new_records() {
            self.replica_due = context.time.now;
        }
        result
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
                    && kind != FrameKind::Sync
                    && sender != self.context.get_own_unit()
                {
                    let due_ms =
                        (self.reconciler).observe_unverified_sender(&self.context.narrow(), sender);
                    self.tasks_due_ms = self.tasks_due_ms.min(due_ms);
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
        length: usize,
    ) {
        let context = &mut self.context;
        let (now_ms, slot) = (
            context.now_ms,
            context.replica.get_incident().to_slot(broadcast.time_ms),
        );
        let (peers, round) = (&mut context.peers, context.timing.to_round(slot));
        peers.batch_interval_ms = context.link.radio.batches.get_interval_ms();
        peers.receive_lag_ms = context.link.radio.receive_lag_ms;
        match is_signed {
            true => peers.observe_broadcast(now_ms, sender, stamp.sequence, &broadcast, round),
            false => peers.observe_unsigned(now_ms, sender, stamp.sequence, broadcast.uptime_ms),
        }
        if let Some(peer) = peers.get_mut(sender) {
            (peer.is_busy, peer.airtime_ms) =
                (broadcast.is_busy, context.load.get_airtime_ms(length));
            if broadcast.has_data() {
                context
                    .load
                    .sparse
                    .observe_data_frame(length, peer.delay_ms);
            }
        }
        context.update_congestion();
        for poll in &broadcast.polls {
            (poll.round_trip_ms).inspect(|ms| {
                context.peers.observe_round_trip(
                    now_ms,
                    *ms,
                    context.load.idle_share > 0.0 && context.load.is_fleet_small,
                )
            });
        }
        self.origin
            .handle_broadcast(&mut context.narrow(), sender, &broadcast);
        context.observe_live_unit(sender);
        let is_reliable = (context.peers.get(sender))
            .is_some_and(|peer| context.is_reliable(peer) && !peer.is_stray());
        if is_signed && is_reliable {
            let arrived_ms = (context.peers).to_own_time_ms(sender, broadcast.uptime_ms, now_ms);
            (context.link.window_lead).observe_frame(
                sender,
                arrived_ms,
                broadcast.time_ms,
                broadcast.is_behind,
            );
        }
        if broadcast.is_flooded {
            context.link.radio.flood_claims_ms.insert(sender, now_ms);
            if is_reliable {
                context.link.radio.neighbour_flooded_ms = now_ms;
            }
        }
        let has_data = broadcast.has_data();
        // This frame has waited for the air, and so has the data frame before it, which is longer.
        let delay_ms = context.peers.get(sender).map_or(0, |peer| peer.delay_ms)
            + context.peers.get_latency_ms();
        let covered_ms = now_ms
            - delay_ms
            - 2 * delay_ms.max(context.peers.delay_ms)
            - 2 * context.load.get_frame_ms()
            - RECEIPT_MARGIN_MS;
        if exchange_receipts(&mut context.narrow(), sender, stamp.sequence, &broadcast) && is_signed
        {
            self.reachability.observe_receipt(&context.narrow());
        }
        audit_pushes(context, sender, &broadcast);
        if let Some(proposal) = broadcast.proposal.filter(|_| is_signed) {
            (self.set_agreement).handle_proposal(&mut context.narrow(), sender, round, proposal);
        }
        for bytes in broadcast.items {
            self.handle_item(sender, bytes.into(), is_signed);
        }
        if let Some(parity) = broadcast.parity {
            if parity.is_live {
                self.puller.observe_window(
                    &self.context.narrow(),
                    sender,
                    &parity,
                    broadcast.is_busy,
                    is_signed,
                );
            }
            self.decoder
                .add_parity(&self.context.narrow(), sender, parity, is_signed);
        }
        if has_data {
            self.puller.observe_data(&self.context.narrow(), sender);
            while let Some((holder, is_signed, items)) =
                self.decoder.take_items(&self.context.narrow())
            {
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
            self.puller
                .observe_digest(&mut context.narrow(), sender, &digest);
            let is_listed = |id| digest.items.iter().any(|(other, _)| *other == id);
            if is_reliable {
                // Few neighbours list a local bundle.
                let local_ids = context.list_local_ids();
                let is_listed = |id| {
                    local_ids.contains(&id) || digest.items.iter().any(|(other, _)| *other == id)
                };
                (context.outbox)
                    .confirm_own_items(covered_ms - 3 * SHORT_VERIFY_BATCH_MS, is_listed);
            }
            (self.reachability)
                .observe_listing(&context.narrow(), digest.items.iter().map(|(id, _)| *id));
            (self.fork_audit).observe_listing(sender, is_listed);
            if self.intake.is_awaiting_rotation(&context.narrow()) {
                self.reconciler.await_rotation(&context.narrow());
            }
            let ordering =
                self.reconciler
                    .observe_digest(&mut context.narrow(), sender, slot, &digest.sync);
            self.live_volunteer
                .observe_digest(&mut context.narrow(), sender, &digest);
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
        self.reachability.observe_listing(&context.narrow(), [id]);
        self.fork_audit.observe_listing(sender, |other| other == id);
        let is_new = !context.store.contains(id);
        let is_requested = is_new && self.puller.observe_item(&mut context.narrow(), sender, id);
        let received = || Received {
            id,
            bytes: bytes.clone(),
            sender: Some(sender),
            is_signed,
        };
        if context.timing.is_sparse
            && let Some(Item::Bundle(encoded)) = Item::decode(&bytes)
        {
            count_merged_copy(&mut context.narrow(), sender, encoded);
        }
        match Item::decode(&bytes) {
            None => context.blame_sender(sender),
            Some(Item::Fragment(_)) => {
                context.store.insert(context.now_ms, id, &bytes);
                self.transmitter
                    .count_heard_records(&context.narrow(), bytes.len());
                let head_item =
                    (self.reconciler).add_fragment(&mut context.narrow(), sender, &bytes, is_new);
                if self.reconciler.has_new_records() {
                    self.replica_due = context.time.now;
                }
                if let Some(bytes) = head_item {
                    self.handle_item(sender, bytes, true);
                }
            }
            Some(_) if !is_new => {}
            Some(Item::Bundle(_)) => {
                self.fork_audit
                    .observe_bundle(&context.narrow(), received());
                self.intake
                    .add_bundle(&mut context.narrow(), received(), is_requested);
            }
            Some(Item::Notice(notice)) => {
                context.store.insert(context.now_ms, id, &bytes);
                self.fork_audit
                    .handle_notice(&mut context.narrow(), &notice, &received());
                self.replica_due = context.time.now;
            }
        }
        (self.context.store).count_copy(self.context.now_ms, id, sender);
        prune_item(&mut self.context.narrow(), id);
    }

    fn handle_verdicts(&mut self, job_id: u64, verdicts: Vec<Verdict>) {
        let (context, acceptance) = (&mut self.context, &mut self.acceptance);
        match Verifier::from_repr(job_id) {
            Some(Verifier::Intake) => {
                self.intake
                    .handle_verdicts(&mut context.narrow(), acceptance, verdicts)
            }
            Some(Verifier::Collector) => {
                for (bundle, item) in self
                    .collector
                    .handle_verdicts(&mut context.narrow(), verdicts)
                {
                    acceptance.accept_bundle(
                        &mut context.narrow(),
                        &bundle,
                        &item,
                        Source::Collector,
                    );
                }
            }
            Some(Verifier::NearUnits) => self
                .near_units
                .handle_verdicts(&mut context.narrow(), verdicts),
            None => {
                if let Some(gateway) = self.gateway.as_mut().filter(|_| job_id == GATEWAY_JOB_ID) {
                    gateway.handle_verdicts(&mut context.narrow(), acceptance, verdicts);
                }
            }
        }
        context.retire_items();
    }

    fn start_slot(&mut self) {
        let context = &mut self.context;
        if context.time.slot.abs_diff(self.slot) > context.timing.count_slots(2 * ROUND_MS) {
            context.joined_ms = context.now_ms;
        }
        let previous_slot = std::mem::replace(&mut self.slot, context.time.slot);
        // A smaller step only repeats slots whose runs are still live.
        if context.get_max_peer_slot() <= previous_slot {
            self.collector.remove_runs();
            self.near_units.remove_runs();
            context.selector.remove_sites_after(self.slot + 1);
            self.origin = Origin::default();
        }
        context.retire_items();
        let round = context.get_round();
        context.link.radio.backlog.decay_contention(context.now_ms);
        context.measure_own_wait();
        if context.now_ms - context.peers.heard_ms > ROUND_MS / 2 {
            context.repair_clock.set_queue_delay(context.now_ms, 0, 1);
        }
        let has_send_reports = context.link.radio.profile.has_send_reports;
        context
            .peers
            .update_estimates(context.now_ms, has_send_reports, |unit| {
                context.selector.is_selected(unit, round.saturating_sub(1))
            });
        let is_disturbed = context.peers.frame_loss > Some(DISTURBED_LOSS)
            || context.load.congestion > DISTURBED_CONGESTION;
        if is_disturbed {
            context.load.disturbed_ms = context.now_ms;
        }
        context.selector.peer_codes = context.peers.find_range_codes(context.now_ms);
        let range_codes = self.link_reporter.measure_ranges(&mut context.narrow());
        if context.selector.advance(
            self.slot,
            &context.replica.directory,
            range_codes,
            is_disturbed,
        ) {
            let is_picture_complete = !context.timing.is_sparse
                && self.link_reporter.correct_own_role(&mut context.narrow());
            self.set_agreement
                .start_round(&mut context.narrow(), is_picture_complete);
            context.sectors.update(&context.selector.topology);
            context.link.radio.decay_reordering();
            let replica = &mut context.replica;
            (replica.directory).set_net(
                self.second_net
                    .as_ref()
                    .unwrap_or(&replica.identity.certificate.net),
            );
            let local_count = update_import_load(&mut context.narrow());
            let heard_count = context
                .iter_local_heads()
                .filter(|head| context.get_slot_age_ms(head.slot) < COVERAGE_RETENTION_MS)
                .count();
            let unit_count = context.load.estimate_unit_count(
                context.now_ms,
                context.joined_ms,
                local_count,
                heard_count,
                context.is_picture_fresh(),
            );
            let mut forwarder_set_size = context.selector.get_mean_set_size();
            // The first forwarder sets rest on ranges that are too short.
            if context.get_uptime_ms() < STARTUP_MS {
                forwarder_set_size =
                    forwarder_set_size.min(estimate_forwarder_set_size(unit_count));
            }
            if context.timing.is_sparse {
                forwarder_set_size = context.load.sparse.sender_count;
            }
            (context.load).update(
                unit_count,
                context.selector.topology.candidates.count_ones(..),
                forwarder_set_size,
                context.peers.delivery_ratios,
                context.peers.frame_loss.unwrap_or(0.4),
                context.link.radio.is_near_flood(context.now_ms),
            );
            context.update_thinning();
            context.peers.decay_failures();
            self.link_reporter
                .update_link_report(&mut context.narrow(), range_codes);
            // A hub has only its peers' time. The wall clock alone does not count.
            if context
                .replica
                .clock
                .get_interval(context.time.now)
                .is_some()
            {
                context
                    .replica
                    .history
                    .remove_expired(self.slot, &mut context.outputs);
            }
            (context.replica).remove_future_history(context.time, &mut context.outputs);
            tracing::debug!(
                is_forwarder = context.selector.is_on_duty(self.slot),
                forwarder_set_size = context.load.forwarder_set_size, forwarders = ?Vec::from_iter(context.selector.iter_forwarders(context.get_round()).map(|unit| unit.0)),
                signing_interval = context.load.signing_interval,
                stride = context.timing.stride,
                ranges_m = ?context.selector.topology.ranges_m,
                ratios = ?context.peers.delivery_ratios,
                congestion = context.load.congestion,
                latency_ms = context.peers.get_latency_ms(),
                "round started"
            );
        }
        if !context.timing.is_sparse {
            self.link_reporter
                .replace_absent_forwarders(&mut context.narrow());
            self.link_reporter
                .forward_on_omitted_link(&mut context.narrow());
            LinkReporter::yield_to_drones(&mut context.narrow());
        }
        let is_joining = context.now_ms - context.joined_ms < 2 * ROUND_MS
            && context.peers.iter().next().is_some();
        // A fleet that starts together is silent until it may sign.
        if context.get_uptime_ms() >= JOIN_MS {
            let silence_ms = context.link.radio.get_silence_ms(context.now_ms);
            context.load.observe_silence(
                context.now_ms,
                silence_ms,
                context.selector.neighbour_count,
            );
        }
        context.load.is_enrolling = self.reconciler.is_enrolling(context.now_ms);
        context
            .link
            .align_windows(context.now_ms, context.time.unix_ms);
        context.load.latency_ms = context.peers.get_latency_ms();
        context.peers.has_batch_bursts =
            context.load.has_long_round_trip() && context.peers.batch_interval_ms > 0;
        (context.load).update_signing_interval(
            self.slot,
            context.now_ms,
            // A channel can be so full that no broadcast arrives to show it.
            (context.peers.take_mean_delay_ms()).max(context.peers.own_wait_ms as f64),
            context.peers.list_signing_intervals(context.now_ms),
            is_joining,
        );
        context.set_stride(
            (context.load).agree_on_stride(&context.peers.list_signing_intervals(context.now_ms)),
        );
        if context.timing.is_sparse {
            update_collectors(&mut context.narrow());
        }
        let heads = (context.replica.take_stored_heads(context.time).into_iter()).map(to_own_item);
        for item in heads.chain(self.origin.take_silent_run(&context.narrow())) {
            self.intake.add_bundle(&mut context.narrow(), item, true);
        }
        self.live_volunteer
            .look_for_unconnected(&mut context.narrow(), &self.link_reporter);
        self.acceptance
            .catch_up
            .poll(&mut context.narrow(), &self.link_reporter);
        self.fork_audit.start_slot(&mut context.narrow());
        self.reachability.start_slot(&context.narrow());
    }

    fn poll_tasks(&mut self) {
        self.context.timer.wake_ms =
            self.context.now_ms + self.context.timing.slot_ms - self.context.time.slot_elapsed_ms;
        if self.context.time.slot != self.slot {
            self.start_slot();
        }
        if let Some(gateway) = &mut self.gateway
            && gateway.poll(&mut self.context.narrow(), &mut self.acceptance)
        {
            self.replica_due = self.context.time.now;
        }
        let context = &mut self.context;
        if let Some(gateway) = &mut self.gateway {
            for item in gateway.take_notices() {
                (self.fork_audit).import_notice(&mut context.narrow(), item, gateway.has_radio());
            }
            gateway.export_notices(&context.narrow(), &self.fork_audit.no_time_notices);
        }
        while let Some((ticket, is_clear)) = context.link.radio.take_outcome(context.now_ms) {
            match ticket {
                Ticket::Uplink => self.origin.handle_outcome(&mut context.narrow(), is_clear),
                Ticket::Data(sequence) => {
                    self.transmitter
                        .handle_outcome(&mut context.narrow(), sequence, is_clear)
                }
                Ticket::None => {}
            }
        }
        if let Some(outcome_ms) = context.link.radio.get_next_outcome_ms() {
            context.is_due(outcome_ms);
        }
        for (sender, unit) in self.acceptance.new_silent_heads.drain(..) {
            self.reconciler
                .observe_silent_head(&mut context.narrow(), sender, unit);
        }
        self.acknowledger.poll(&mut context.narrow());
        self.failover.poll(&mut context.narrow());
        // Only a new certificate is introduced, and the test reads memory that is rarely in the cache.
        let is_known =
            !context.replica.is_own_certificate_new() || self.origin.is_known(&context.narrow());
        if self
            .reconciler
            .poll(&mut context.narrow(), &self.contact, is_known)
        {
            self.intake.retry_blocked(&mut context.narrow());
        }
        if !self.reconciler.is_introducing(&context.narrow(), is_known) {
            self.origin.poll(
                &mut context.narrow(),
                &mut self.collector,
                &self.link_reporter,
            );
        }
        self.collector.poll(&mut context.narrow());
        self.intake.poll(&mut context.narrow());
        (self.near_units).poll(&mut context.narrow(), &mut self.acceptance);
        self.fork_audit.poll(&mut context.narrow());
        if context.timing.is_sparse {
            forward_items(&mut context.narrow(), &self.link_reporter);
        }
        self.puller.poll(&mut context.narrow(), &self.decoder);
        self.transmitter.poll(
            &mut context.narrow(),
            &self.link_reporter,
            &mut self.collector,
        );
        self.time_challenger.poll(&mut context.narrow());
        self.reachability
            .poll(&context.narrow(), self.gateway.is_some());
        self.tasks_due_ms = context.timer.wake_ms;
    }
}

/// Returns `None` while the node hears no forwarder.
fn get_frame_loss(context: &NodeState) -> Option<f64> {
    let is_heard = context.now_ms - context.peers.heard_ms < COLLECTOR_TIMEOUT_MS;
    context.peers.frame_loss.filter(|_| is_heard)
}

/// Returns whether `frame` states a time, and that is too recent for it to be refused as a replay.
fn has_current_time(context: &NodeState, kind: FrameKind, frame: &[u8]) -> bool {
    let age_ms = match kind {
        FrameKind::Uplink => Uplink::decode(frame, context.time.slot)
            .map(|uplink| context.get_slot_age_ms(uplink.slot + 1).max(0)),
        FrameKind::Broadcast => Stamp::decode(&frame[HEADER_BYTES..])
            .map(|(stamp, _)| context.time.unix_ms - expand_time(stamp.time, context.time.unix_ms)),
        _ => None,
    };
    age_ms.is_some_and(|age_ms| age_ms.abs() <= FRAME_AGE_MS)
}

fn audit_pushes(context: &mut NodeState, sender: UnitId, broadcast: &Broadcast) {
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
    let min_large_length =
        LARGE_ITEM_S * context.load.get_stream_rate() / context.load.forwarder_set_size;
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
fn check_witness(context: &mut NodeState, header: Header) -> bool {
    let (now_ms, dwell) = (context.now_ms, context.link.radio.get_dwell());
    let is_selected = (context.selector).is_selected(header.sender, context.get_round());
    match (header.kind, context.peers.get_mut(header.sender).zip(dwell)) {
        (FrameKind::Uplink, _) => true,
        (FrameKind::Broadcast, Some((peer, dwell))) => {
            peer.count_dwell(now_ms, dwell);
            is_selected && !peer.is_suspect() && now_ms - peer.dense_ms >= FLOOD_MEMORY_MS
        }
        _ => false,
    }
}

impl Protocol for RotatingNode {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        self.prefetch_after_sleep(now);
        handle_replica_input(&mut self.context, now, &input);
        if let Input::Dwell(_, dwell) = input {
            drain_outputs(&mut self.context, outputs);
            return self.context.link.radio.set_dwell(dwell);
        }
        if let Input::ReceiveLag(_, lag) = input {
            self.context.link.radio.receive_lag_ms = lag.as_millis() as Ms;
            return drain_outputs(&mut self.context, outputs);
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
                    || !context.replica.clock.has_working_receiver()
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
                    context.get_receipt_wait_ms(),
                    count,
                );
                context.measure_own_wait();
                self.tasks_due_ms = NEVER;
            }
            Input::Backhaul(connection, event) => {
                if let Some(gateway) = &mut self.gateway {
                    gateway.events.push((connection, event));
                    self.tasks_due_ms = NEVER;
                }
            }
            Input::Health(device) => {
                let has_radio = self.gateway.as_ref().is_none_or(Gateway::has_radio);
                let health = UnitHealth {
                    device,
                    neighbour_count: has_radio
                        .then(|| self.link_reporter.list_overheard(context).len() as u16),
                    loss_percent: get_frame_loss(context).map(|loss| (100.0 * loss).round() as u8),
                };
                offer_health(&mut context.narrow(), health);
            }
            input => {
                self.replica_due = now;
                match input {
                    Input::Verified { job_id, verdicts } => self.handle_verdicts(job_id, verdicts),
                    Input::Loaded {
                        file: StateFile::History(_),
                        bytes,
                    } => context.replica.history.add_segment(bytes),
                    Input::PositionSourceStarted { max_delay } => {
                        context.replica.clock.set_max_delay(max_delay);
                        self.fork_audit.no_time_notices.has_position_source = true;
                    }
                    Input::Identity(identity) => self.reconciler.newest_identity = identity,
                    Input::BackhaulStarted { has_radio } => {
                        self.gateway = Some(Gateway::new(has_radio, &mut self.acceptance));
                    }
                    _ => {}
                }
            }
        }
        drain_outputs(&mut self.context, outputs);
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        self.prefetch_after_sleep(now);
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
            if let Some(gateway) = &mut self.gateway {
                outputs.append(&mut gateway.outputs);
            }
        }
        self.replica_due
            .min(Monotonic::from_micros(self.tasks_due_ms as u64 * 1000))
    }

    fn get_receive_delay(&self) -> Duration {
        let context = &self.context;
        let is_prompt = context.is_advertising()
            || context.timing.is_sparse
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
        let status = get_replica_status(context, now);
        ProtocolStatus {
            is_relay: context.may_relay && context.is_forwarder(),
            primary_relay: self.origin.get_primary(),
            heard_relay_count: context
                .peers
                .count_heard(context.now_ms, COLLECTOR_TIMEOUT_MS),
            frame_loss: get_frame_loss(context),
            fixes_per_signature: context.load.signing_interval as u8,
            is_congested: context.load.is_past_capacity || context.timing.is_thinning(),
            thinning: context.timing.is_thinning().then(|| ThinningStatus {
                far_interval_ms: (context.timing.stride * context.load.signing_interval) as u32
                    * context.timing.slot_ms as u32,
                unit_count: context.count_live_units(),
                forwarder_count: match context.timing.is_sparse {
                    true => context.load.sparse.sender_count,
                    false => context.selector.get_mean_set_size(),
                }
                .round() as usize,
            }),
            has_unreadable_traffic: (self.contact)
                .has_only_unreadable_traffic((now.micros / 1000) as Ms),
            is_unheard: self.reachability.is_unheard(
                context,
                self.gateway.as_ref().map_or(0, Gateway::find_held_slot),
            ),
            backhaul: (self.gateway.as_ref()).map(|gateway| gateway.get_status(context.now_ms)),
            no_time_ages_ms: self.fork_audit.no_time_notices.list_ages_ms(context),
            has_withheld_position: self.acceptance.catch_up.has_withheld_head(context),
            has_missing_messages: status.has_missing_messages
                || (self.gateway.as_ref())
                    .is_some_and(|gateway| gateway.has_missing_messages(now, &context.replica)),
            ..status
        }
    }

    fn export_records(&self) -> RecordSnapshot {
        self.context.replica.export_records()
    }

    fn export_link_model(&self) -> Option<LinkModel> {
        Some(build_link_model(&self.context))
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.context.replica.export_proof(key)
    }

    fn hold_relay_role(&mut self) {
        self.context.selector.forced_round = self.context.get_round() + 1;
    }

    fn override_link_report(&mut self, link_report: Option<LinkReport>) {
        self.link_reporter.forced_link_report = link_report;
    }

    fn get_wire_format(&self) -> WireFormat {
        WireFormat::Rotating
    }
}
