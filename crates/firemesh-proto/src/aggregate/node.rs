//! Connects the parts of the aggregate protocol.

use std::time::Duration;

use firemesh_log::{Scheme, VerifiedBundle};
use firemesh_types::{KeyId, Monotonic, ProtocolStatus, UnitId};

use super::admission::Admission;
use super::announcer::{AnnounceInputs, Announcer};
use super::bundle_encoder::MAX_BASE_DISTANCE;
use super::context::{Context, Pacer, ms};
use super::election::{Election, Lack, Request, is_crowded};
use super::history::{Contradiction, History};
use super::hold_back::HoldBack;
use super::intake::{Finding, Intake, Source, Supply};
use super::introduction::Introduction;
use super::key_recovery::{KeyRecovery, RecoveryInputs};
use super::origin::Origin;
use super::peers::Peers;
use super::puller::{PullInputs, PullState, send_pulls};
use super::relay::Relay;
use super::schedule::Schedule;
use super::survey::{Survey, get_head_slot};
use super::takeover::{TAKEOVER_HOLD, Takeover};
use super::tip_sweep::TipSweep;
use super::unshared::UnsharedRecords;
use super::wire::announce::Announce;
use super::wire::item::{Item, LOCAL_HOP_COUNT, MAX_HOP_COUNT};
use crate::common::chains::Held;
use crate::common::drops::DropReason;
use crate::common::records::RecordKind;
use crate::common::replica::{RecordError, Replica, Time};
use crate::{Boot, Input, Output, Protocol, StateFile};

/// The longest sleep. Timeouts that name no deadline are checked this often.
const POLL_INTERVAL: Duration = ms(50);
/// The same while frames arrive, when the node is awake anyway.
const BUSY_POLL_INTERVAL: Duration = ms(20);

pub struct AggregateNode {
    pub(super) context: Context,
    pub(super) admission: Admission,
    pub(super) peers: Peers,
    pub(super) survey: Survey,
    pub(super) origin: Origin,
    pub(super) relay: Option<Relay>,
    pub(super) introduction: Introduction,
    pub(super) key_recovery: KeyRecovery,
    intake: Intake,
    election: Election,
    takeover: Takeover,
    announcer: Announcer,
    history: History,
    hold_back: HoldBack,
    tip_sweep: TipSweep,
    unshared_records: UnsharedRecords,
    pull_pacer: Pacer,

    fixed_cadence: Option<u8>,
    /// An operator has handed this node a record, which no other node holds.
    has_submitted_record: bool,
    /// Most frames are for other nodes, and leave nothing to do before the next deadline.
    pub(super) has_work: bool,
    polled_at: Monotonic,
}

impl AggregateNode {
    /// `fixed_cadence` overrides the fixes per signature (1 to 4), for comparisons.
    pub fn new(boot: Boot, scheme: Scheme, fixed_cadence: Option<u8>) -> Self {
        let replica = Replica::new(&boot, scheme);
        let schedule = Schedule::new(&replica, &boot.radio, fixed_cadence);
        Self {
            context: Context::new(replica, boot.radio, boot.may_relay, schedule),
            admission: Admission::new(&boot.radio),
            peers: Peers::default(),
            survey: Survey::default(),
            origin: Origin::default(),
            relay: None,
            introduction: Introduction::default(),
            key_recovery: KeyRecovery::default(),
            intake: Intake::default(),
            election: Election::default(),
            takeover: Takeover::default(),
            announcer: Announcer::default(),
            history: History::new(&boot.stored),
            hold_back: HoldBack::default(),
            tip_sweep: TipSweep::default(),
            unshared_records: UnsharedRecords::default(),
            pull_pacer: Pacer::default(),

            fixed_cadence,
            has_submitted_record: false,
            has_work: true,
            polled_at: boot.now,
        }
    }

    pub(super) fn get_pull_inputs(&self) -> PullInputs<'_> {
        PullInputs {
            survey: &self.survey,
            intake: &self.intake,
            primary: self.origin.get_primary(),
            is_relay: self.relay.is_some(),
        }
    }

    /// Takes an item from a relay's stream. Returns `None` if no honest relay would send it.
    pub(super) fn handle_item(
        &mut self,
        relay: UnitId,
        was_signed: bool,
        bytes: &[u8],
    ) -> Option<()> {
        let peeked = Item::peek_bundle(bytes).map(|(hop_count, encoding)| {
            (
                Supply {
                    relay,
                    hop_count,
                    was_signed,
                },
                encoding,
            )
        });
        let is_local = peeked.is_some_and(|(supply, _)| supply.hop_count == LOCAL_HOP_COUNT);
        if is_local && self.survey.near_drones.is_empty() {
            return Some(());
        }
        if let Some((supply, encoding)) = peeked
            && let Some(members) = self.intake.note_encoding(encoding, supply)
        {
            self.peers
                .note_supply(self.context.time.now, supply, &members, true);
            return Some(());
        }
        let context = &mut self.context;
        match Item::decode(
            bytes,
            context.time.slot,
            context.replica.own_log.get_scheme(),
        )? {
            Item::Bundle { bundle, .. } => {
                let (supply, encoding) = peeked?;
                let has_near_drone = bundle
                    .members
                    .iter()
                    .any(|(unit, _)| self.survey.near_drones.contains(unit));
                if is_local {
                    let Some(peer) = self.peers.heard.get_mut(&relay).filter(|_| has_near_drone)
                    else {
                        return Some(());
                    };
                    peer.subscribe(context.time.now);
                } else if bundle
                    .members
                    .iter()
                    .any(|(unit, _)| *unit == context.get_own_unit())
                {
                    self.origin.note_receipt(bundle.slot);
                }
                // A check has a fixed cost that dwarfs one member's, so a node that nobody waits on batches.
                let is_urgent = self.relay.is_some() || has_near_drone;
                let delay = if is_urgent {
                    Duration::ZERO
                } else {
                    context.schedule.batch_delay
                };
                let members = bundle.list_members();
                let has_resolved = self
                    .intake
                    .add_wire_bundle(context, bundle, encoding, supply, delay);
                self.peers
                    .note_supply(context.time.now, supply, &members, has_resolved);
            }
            item @ (Item::Record(record) | Item::Certificate(record) | Item::Proof(record)) => {
                let result = context.replica.add_held_record(
                    context.time.now,
                    matches!(item, Item::Proof(_)),
                    record,
                    &mut context.outputs,
                );
                if result == Err(RecordError::Invalid) {
                    return None;
                }
                if matches!(item, Item::Record(_))
                    && self
                        .peers
                        .heard
                        .get(&relay)
                        .is_some_and(|peer| peer.pull.has_pulled_records(context.time.now))
                {
                    context.replica.adopt_certificate(context.time.now, record);
                }
            }
            Item::Tips { salt, tips } => {
                self.intake.unshared.note_tips(relay, &tips);
                let contradictions = self.history.check_tips(context, relay, salt, &tips);
                self.request_witnesses(contradictions);
            }
        }
        Some(())
    }

    /// Returns whether an announce, if it is authentic, could change anything here.
    pub(super) fn is_announce_relevant(&mut self, sender: UnitId, announce: &Announce) -> bool {
        if announce.needs_relay {
            self.announcer.note_rival(self.context.time.now);
        }
        let replica = &self.context.replica;
        // A key that is proved to lie neither serves as a relay nor makes one.
        let is_marked = replica
            .directory
            .get_current(sender)
            .is_some_and(|certificate| replica.directory.get_proof(certificate.key).is_some());
        !is_marked
            && (announce.relay.is_some()
                || !replica.has_gnss_time()
                || self.hold_back.needs_digest(&self.context, sender)
                || self
                    .election
                    .find_lack(&self.context, &self.peers, &self.survey, sender, announce)
                    .is_some())
    }

    pub(super) fn handle_announce(
        &mut self,
        sender: UnitId,
        mut announce: Announce,
        has_tags: bool,
    ) {
        let (now, context) = (self.context.time.now, &mut self.context);
        let lack = self
            .election
            .find_lack(context, &self.peers, &self.survey, sender, &announce)
            .filter(|lack| context.may_forward || !matches!(lack, Lack::Unit(_)));
        self.hold_back.compare_digest(context, sender, &announce);
        self.key_recovery
            .check_digest(context, sender, &announce.digest);
        self.introduction.check_digest(context, &announce.digest);
        let is_known_to_sender = announce
            .relay
            .as_ref()
            .is_some_and(|state| state.neighbours.contains(&context.get_own_unit()));
        let request = lack.map(|lack| Request {
            sender,
            lack,
            primary: announce.primary,
            is_from_relay: announce.relay.is_some(),
            is_nominated: announce.nominees.contains(&context.get_own_unit()),
        });
        if let Some(state) = announce.relay.take() {
            context.is_mesh_new &= !state.is_established || context.get_listening_time() > ms(3000);
            let sponsor = state.sponsor;
            if self.peers.add_announce(now, sender, announce, state) {
                self.intake.unshared.note_new_relay(now);
                self.unshared_records.note_new_relay(now);
                self.election.note_new_relay(now, sponsor);
            }
            let is_congested = self.peers.is_congested();
            if let Some(peer) = self.peers.heard.get_mut(&sender) {
                PullState::compare_digest(context, &self.survey, peer, is_congested);
            }
            if let Some(peer) = self
                .peers
                .heard
                .get_mut(&sender)
                .filter(|_| !context.may_forward)
            {
                peer.subscribe(now);
            }
            self.peers.audit(context, sender);
            self.origin.check_digest(context, &mut self.peers, sender);
        }
        if let Some(relay) = &mut self.relay {
            let is_new_offer = lack.is_some() && relay.offer(now, sender);
            if lack.is_some()
                && !is_known_to_sender
                && (is_new_offer && lack == Some(Lack::Relay) || has_tags)
            {
                self.announcer.request_reply(now, has_tags);
            }
        } else if context
            .replica
            .directory
            .get_proof(context.replica.get_own_key())
            .is_none()
            && let Some(request) = request
        {
            self.election
                .consider_request(context, &self.peers, &self.survey, request);
        }
    }

    fn set_time(&mut self, time: Time) {
        self.context.time = time;
        if std::mem::take(&mut self.context.replica.has_time_stepped_back) {
            self.restart_schedules();
        }
    }

    /// These parts remember slots and times that are now in the future.
    fn restart_schedules(&mut self) {
        self.origin = Origin::default();
        self.relay = None;
        self.announcer = Announcer::default();
        self.survey = Survey::default();
    }

    fn become_relay(&mut self, sponsor: Option<UnitId>) {
        self.election.note_activation(self.context.time.now);
        self.relay = Some(Relay::new(&mut self.context, &self.peers, sponsor));
    }

    fn request_witnesses(&mut self, contradictions: Vec<Contradiction>) {
        for Contradiction { relay, tip } in contradictions {
            if let Some(peer) = self.peers.heard.get_mut(&relay) {
                peer.pull
                    .request_witness(self.context.time.now, tip.unit, tip.slot);
            }
        }
    }

    fn handle_findings(&mut self) {
        let now = self.context.time.now;
        let mut has_accepted = false;
        for finding in std::mem::take(&mut self.intake.findings) {
            match (finding, &mut self.relay) {
                (Finding::Verified(bundle, Source::Uplink { is_local, .. }), Some(relay)) => {
                    relay.collector.add_verified(bundle, is_local)
                }
                (Finding::Verified(bundle, Source::StoredWitness(unit, slot)), _) => {
                    Held::find(&bundle, unit, slot)
                        .into_iter()
                        .for_each(|held| self.context.replica.chains.add_tip(held));
                }
                (Finding::Verified(bundle, source), _) => {
                    let hop_count = match source {
                        Source::Relay(supply) if supply.hop_count != LOCAL_HOP_COUNT => {
                            Some(MAX_HOP_COUNT.min(supply.hop_count + 1))
                        }
                        _ => None,
                    };
                    has_accepted |= self.accept_bundle(bundle, hop_count);
                }
                (
                    Finding::InvalidUplink {
                        origin,
                        is_self_contained,
                    },
                    Some(relay),
                ) => relay.collector.penalize(now, origin, is_self_contained),
                (Finding::InvalidUplink { .. }, None) => {}
                (Finding::Corrupt(supply), _) => {
                    self.peers
                        .report_corruption(now, supply.relay, supply.was_signed)
                }
                (Finding::Failing(unit), _) => self.peers.shun(now, unit, true),
                (Finding::Exclusive(unit), _) => {
                    // Streams that the node only overhears have gaps, so it proves nothing of its primary.
                    let is_evidence = self.origin.get_primary() != Some(unit)
                        && now - self.origin.get_followed_at() > ms(2500)
                        && !self.peers.is_congested();
                    if let Some(peer) = self.peers.heard.get_mut(&unit).filter(|_| is_evidence) {
                        peer.exclusive_at = [peer.exclusive_at[1], Some(now)];
                    }
                }
            }
        }
        for (bundle, hop_count) in self
            .relay
            .as_mut()
            .map(|relay| relay.collector.take_bundles())
            .unwrap_or_default()
        {
            has_accepted |=
                !self.context.is_electing() && self.accept_bundle(bundle, Some(hop_count));
        }
        if has_accepted {
            self.survey.invalidate();
            self.intake.retry_blocked(&self.context);
        }
    }

    /// Shows, records and forwards a bundle. Returns whether it held anything new.
    fn accept_bundle(&mut self, bundle: VerifiedBundle, hop_count: Option<u8>) -> bool {
        let context = &mut self.context;
        if hop_count.is_some_and(|count| count != LOCAL_HOP_COUNT)
            && bundle.find_run(context.replica.get_own_key()).is_some()
        {
            self.origin.confirm(context, bundle.slot());
        }
        if context
            .replica
            .accept_bundle(context.time, &bundle, &mut context.outputs)
            == 0
        {
            return false;
        }
        self.history.add_bundle(context, &bundle);
        let has_head = || {
            bundle.runs().iter().any(|run| {
                get_head_slot(&context.replica.chains, run.certificate.key.unit) == bundle.slot()
            })
        };
        if let Some((relay, hop_count)) = self.relay.as_mut().zip(hop_count)
            && (context.may_forward || hop_count == 0 || hop_count == LOCAL_HOP_COUNT)
            && (bundle.slot() + MAX_BASE_DISTANCE >= context.time.slot || has_head())
        {
            relay.forward_bundle(context, bundle, hop_count);
        }
        true
    }

    fn publish_unshared(&mut self) {
        if self.relay.is_none() && is_crowded(&self.peers) {
            return;
        }
        let bundles = self.intake.unshared.take_due(
            &mut self.context,
            &self.survey,
            self.origin.get_primary(),
            self.relay.is_some(),
        );
        let records = self
            .unshared_records
            .take_due(&mut self.context, &self.peers, &self.survey);
        if !(bundles.is_empty() && records.is_empty()) && self.relay.is_none() {
            tracing::debug!("volunteer to publish");
            self.become_relay(None);
        }
        if let Some(relay) = &mut self.relay {
            bundles
                .into_iter()
                .for_each(|bundle| relay.publish_bundle(bundle));
            records
                .iter()
                .for_each(|record| relay.forward_record(record));
        }
    }

    fn spread_new_records(&mut self) {
        let records = std::mem::take(&mut self.context.replica.new_records);
        if std::mem::take(&mut self.has_submitted_record)
            && !records.is_empty()
            && self.relay.is_none()
        {
            self.become_relay(None);
        }
        if records.is_empty() {
            return;
        }
        match &mut self.relay {
            Some(relay) => records
                .iter()
                .for_each(|record| relay.forward_record(record)),
            None => self
                .unshared_records
                .add_records(self.context.time.now, &records),
        }
        self.peers
            .heard
            .values_mut()
            .for_each(|peer| peer.pull.note_new_record());
        if records.iter().any(|record| {
            matches!(
                record.kind,
                RecordKind::Certificate | RecordKind::Revocation | RecordKind::Proof
            )
        }) {
            let context = &mut self.context;
            context.schedule = Schedule::new(&context.replica, &context.radio, self.fixed_cadence);
            let directory = &context.replica.directory;
            self.peers.heard.retain(|unit, _| {
                directory
                    .get_current(*unit)
                    .is_some_and(|certificate| directory.get_proof(certificate.key).is_none())
            });
            self.intake.retry_blocked(context);
        }
    }

    fn poll_parts(&mut self) {
        let now = self.context.time.now;
        self.peers.refresh(now);
        self.spread_new_records();
        self.survey.is_flooded = self.admission.is_flooded(now);
        self.survey.refresh(&self.context, &self.intake);
        if self.relay.as_mut().is_some_and(|relay| {
            self.election
                .should_retire(&mut self.context, &self.peers, relay)
        }) {
            tracing::debug!("retire");
            self.relay = None;
        }
        if let Some(Request {
            sender,
            lack,
            is_nominated,
            ..
        }) = self.election.take_due_request(&mut self.context)
            && self.relay.is_none()
        {
            tracing::debug!(%sender, ?lack, is_nominated, "volunteer");
            self.become_relay(Some(sender));
            if let Some(relay) = self
                .relay
                .as_mut()
                .filter(|_| lack == Lack::Relay && !self.peers.is_congested())
            {
                relay.send_recent_heads(&self.context, &self.survey);
            }
        }
        if self.relay.is_none()
            && (self.takeover).should_volunteer(&mut self.context, &self.peers, &self.survey)
        {
            tracing::debug!("volunteer to replace crew relays");
            self.become_relay(None);
            self.election.hold_until(now + TAKEOVER_HOLD);
        }
        let own_turn = self
            .relay
            .as_ref()
            .filter(|relay| relay.get_retiring_since().is_none())
            .map(|relay| relay.collector.get_turn());
        let own_update =
            self.origin
                .poll(&mut self.context, &mut self.peers, &self.survey, own_turn);
        if let Some(relay) = &mut self.relay {
            own_update
                .into_iter()
                .for_each(|bundle| relay.collector.add_own(&self.context, bundle));
            relay.collector.poll(&mut self.context, &mut self.intake);
        }
        self.handle_findings();
        self.survey.refresh(&self.context, &self.intake);
        self.publish_unshared();
        let context = &mut self.context;
        self.tip_sweep.poll(context, self.peers.is_congested());
        self.history.poll(context, &mut self.intake);
        self.intake.poll(context, self.relay.is_some());
        if let Some(relay) = &mut self.relay {
            if relay.has_bulk_room() {
                for item in self.tip_sweep.take_items(context) {
                    relay.send_bulk_item(context, &item);
                }
            }
            relay.poll(context, &self.peers);
        }
        let (needs_relay, is_relay) = (self.origin.needs_relay(), self.relay.is_some());
        let inputs = PullInputs {
            survey: &self.survey,
            intake: &self.intake,
            primary: self.origin.get_primary(),
            is_relay,
        };
        send_pulls(context, &mut self.peers, &inputs, &mut self.pull_pacer);
        let inputs = AnnounceInputs {
            peers: &self.peers,
            survey: &self.survey,
            needs_relay,
            lost_relay: self.origin.get_last_relay(),
        };
        self.announcer.poll(context, &inputs, self.relay.as_mut());
        let inputs = RecoveryInputs {
            survey: &self.survey,
            is_unconfirmed: self.origin.is_unconfirmed(context),
            is_unanswered: self.announcer.is_unanswered(now),
            is_relay,
            is_flooded: self.admission.is_flooded(now),
        };
        self.introduction.poll(
            context,
            &self.survey,
            inputs.is_unconfirmed,
            inputs.is_unanswered,
            inputs.is_flooded,
        );
        self.key_recovery.poll(context, &inputs);
        let has_followers = self
            .relay
            .as_ref()
            .is_some_and(|relay| relay.count_followers() > 0);
        context
            .replica
            .hop_schedule
            .set_has_followers(has_followers);
        self.hold_back.poll(context, self.peers.is_congested());
    }
}

impl Protocol for AggregateNode {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        self.context.replica.handle_input(now, &input, outputs);
        self.has_work |= !matches!(input, Input::Frame(_));
        self.has_submitted_record |= matches!(input, Input::Record(_));
        let Some(time) = self.context.replica.get_time(now) else {
            return;
        };
        self.set_time(time);
        match input {
            Input::Frame(frame) => {
                self.hold_back.note_frame(now);
                if let Err(reason) = self.admit_frame(frame) {
                    self.context.replica.drops.count(reason);
                    if reason == DropReason::Stale {
                        self.context.replica.peer_time_check.note_stale_frame(now);
                    }
                }
            }
            Input::FramesSent(frame_count) => {
                self.context.count_sent_frames(frame_count);
                self.origin.note_frames_sent(&self.context);
            }
            Input::Verified { job_id, verdicts } => {
                self.intake.handle_verdicts(&self.context, job_id, verdicts)
            }
            Input::Loaded {
                file: StateFile::History(_),
                bytes,
            } => {
                let contradictions =
                    self.history
                        .search_segment(&self.context, &mut self.intake, bytes);
                self.request_witnesses(contradictions);
            }
            Input::Identity(_) => self.introduction.restart(now),
            _ => {}
        }
        outputs.append(&mut self.context.outputs);
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        if !std::mem::take(&mut self.has_work)
            && now < self.context.get_deadline()
            && now - self.polled_at < BUSY_POLL_INTERVAL
        {
            return self.context.get_deadline();
        }
        self.polled_at = now;
        let deadline = self
            .context
            .replica
            .poll(now, outputs)
            .min(now + POLL_INTERVAL);
        let Some(time) = self.context.replica.get_time(now) else {
            return deadline;
        };
        self.set_time(time);
        self.context.begin_poll(deadline);
        self.poll_parts();
        outputs.append(&mut self.context.outputs);
        self.context.get_deadline()
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        let primary = self.origin.get_primary();
        let is_primary_congested = primary
            .and_then(|unit| self.peers.heard.get(&unit))
            .is_some_and(|peer| peer.state.is_congested);
        ProtocolStatus {
            is_relay: self.relay.is_some(),
            primary_relay: primary,
            heard_relay_count: self.peers.heard.len(),
            frame_loss: self.peers.get_mean_loss(),
            fixes_per_signature: (self.context.period.as_millis()
                / u128::from(self.context.replica.get_incident().slot_ms))
                as u8,
            is_congested: is_primary_congested
                || self.relay.as_ref().is_some_and(Relay::is_congested),
            ..self.context.replica.get_status(now)
        }
    }

    fn hold_relay_role(&mut self) {
        match &mut self.relay {
            Some(relay) => relay.note_dependent(self.context.time.now, self.context.get_own_unit()),
            None => self.become_relay(None),
        }
    }

    fn get_scheme(&self) -> Scheme {
        self.context.replica.own_log.get_scheme()
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.context.replica.export_proof(key)
    }
}
