//! Connects the parts of the aggregate protocol.

use std::time::Duration;

use firemesh_log::Scheme;
use firemesh_types::{KeyId, Monotonic, ProtocolStatus};

use super::admission::Admission;
use super::announcer::{AnnounceInputs, Announcer};
use super::backbone::Backbone;
use super::collapse::Collapse;
use super::context::{Context, Pacer, ms};
use super::direct::DirectExchange;
use super::election::Election;
use super::grounding::Grounding;
use super::history::History;
use super::hold_back::HoldBack;
use super::intake::Intake;
use super::introduction::Introduction;
use super::key_recovery::{KeyRecovery, RecoveryInputs};
use super::origin::Origin;
use super::peers::Peers;
use super::puller::{PullInputs, send_pulls};
use super::relay::Relay;
use super::schedule::Schedule;
use super::succession::Succession;
use super::survey::Survey;
use super::takeover::Takeover;
use super::tip_sweep::TipSweep;
use super::unshared::UnsharedRecords;
use crate::replica::Replica;
use firemesh_proto::common::drops::DropReason;
use firemesh_proto::common::replica::Time;
use firemesh_proto::{Boot, Input, Output, Protocol, StateFile, WireFormat};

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
    pub(super) intake: Intake,
    pub(super) election: Election,
    pub(super) succession: Succession,
    pub(super) takeover: Takeover,
    pub(super) grounding: Grounding,
    pub(super) collapse: Collapse,
    pub(super) backbone: Backbone,
    pub(super) direct: DirectExchange,
    pub(super) announcer: Announcer,
    pub(super) history: History,
    pub(super) hold_back: HoldBack,
    tip_sweep: TipSweep,
    pub(super) unshared_records: UnsharedRecords,
    pull_pacer: Pacer,

    pub(super) fixed_cadence: Option<u8>,
    /// An operator has handed this node a record, which no other node holds.
    pub(super) has_submitted_record: bool,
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
            succession: Succession::default(),
            takeover: Takeover::default(),
            grounding: Grounding::default(),
            collapse: Collapse::default(),
            backbone: Backbone::default(),
            direct: DirectExchange::default(),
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
            followed_at: self.origin.get_followed_at(),
            is_relay: self.relay.is_some(),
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

    fn poll_parts(&mut self) {
        let now = self.context.time.now;
        self.peers
            .refresh(&self.context, &self.survey, self.origin.get_primary());
        self.context.is_overloaded = self.peers.is_overloaded() || self.context.is_starting();
        self.spread_new_records();
        self.survey.is_flooded = self.admission.is_flooded(now);
        self.survey.known_relays.clear();
        self.survey.known_relays.extend(self.peers.iter_known(now));
        self.peers.reach.poll(&mut self.context, &self.survey);
        self.survey.refresh(&self.context, &self.intake);
        let have_drones_returned =
            (self.grounding).poll(&mut self.context, &self.peers, &self.survey);
        let election_age = (self.collapse).poll(&self.context, &self.peers, &self.survey);
        if let Some(age) = election_age.or(have_drones_returned.then_some(Duration::ZERO)) {
            self.restart_election(age);
        }
        self.update_role();
        let own_turn = self
            .relay
            .as_ref()
            .filter(|relay| relay.carries_own_updates(&self.context, &self.peers))
            .map(|relay| relay.collector.get_turn());
        self.origin.has_own_relay =
            (self.relay.as_ref()).is_some_and(|relay| relay.get_retiring_since().is_none());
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
        (self.direct).poll(&mut self.context, &self.survey, self.grounding.get_start());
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
            followed_at: self.origin.get_followed_at(),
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
        self.hold_back.poll(context, &self.peers, &self.survey);
        context.end_poll();
    }
}

impl Protocol for AggregateNode {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        self.context.replica.handle_input(now, &input, outputs);
        self.has_work |= !matches!(input, Input::Frame(_));
        self.has_submitted_record |= matches!(input, Input::Record(_) | Input::VerifiedRecord(_));
        let Some(time) = self.context.replica.get_time(now) else {
            return;
        };
        self.set_time(time);
        match input {
            Input::Frame(frame) => {
                self.hold_back.note_frame(now);
                self.announcer.note_frame(&self.context);

                if let Some(relay) = &mut self.relay {
                    relay.note_frame_heard(now, self.admission.is_flooded(now));
                }
                if let Err(reason) = self.admit_frame(frame) {
                    self.context.replica.drops.count(reason);
                    if reason == DropReason::Stale {
                        self.context.replica.peer_time_check.note_stale_frame(now);
                    }
                }
            }
            Input::FramesSent(frame_count) => {
                self.context.send_queue.count_sent_frames(now, frame_count);
                self.origin.note_frames_sent(&self.context);
                if let Some(relay) = &mut self.relay {
                    relay.note_frames_sent(&self.context);
                }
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

    fn get_receive_delay(&self) -> Duration {
        self.compute_receive_delay()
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
            frame_loss: self.peers.get_usual_loss(),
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

    fn get_wire_format(&self) -> WireFormat {
        WireFormat::Aggregate(self.context.replica.own_log.get_scheme())
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.context.replica.export_proof(key)
    }
}
