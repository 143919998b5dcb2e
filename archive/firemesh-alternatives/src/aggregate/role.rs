//! Starts and ends the relay role, and publishes what no relay has.

use std::time::Duration;

use firemesh_types::UnitId;

use super::backbone::BACKBONE_HOLD;
use super::context::ms;
use super::election::{Request, is_crowded};
use super::relay::Relay;
use super::schedule::Schedule;
use super::takeover::TAKEOVER_HOLD;
use firemesh_proto::common::records::RecordKind;

use super::node::AggregateNode;

/// Direct updates take a fifth of the channel until the relays have sent every explicit form.
const REELECTION_START_EXTENSION: Duration = ms(2000);

impl AggregateNode {
    pub(super) fn update_role(&mut self) {
        let (now, context) = (self.context.time.now, &mut self.context);
        let request = self.election.take_due_request(context);
        if let Some(relay) = &mut self.relay {
            if self.election.should_retire(context, &self.peers, relay) {
                tracing::debug!("retire");
                self.relay = None;
            }
        } else if context.is_reelecting() && !context.is_drone(context.get_own_unit()) {
            // Some callers have not heard the drones yet.
        } else if let Some(failed) = (self.succession.poll(context, &mut self.peers))
            .filter(|failed| self.election.may_sponsor(now, &self.peers, *failed, false))
        {
            tracing::debug!(%failed, "volunteer as successor");
            self.become_relay(Some(failed));
            if let Some(relay) = &mut self.relay {
                relay.is_successor = true;
                relay.send_missed_heads(&self.context, &self.peers, &self.survey, Some(failed));
            }
        } else if let Some(Request {
            sender,
            lack,
            is_nominated,
            is_starved,
            primary,
            ..
        }) = request
        {
            tracing::debug!(%sender, ?lack, is_nominated, "volunteer");
            self.become_relay(Some(sender));
            if let Some(relay) =
                (self.relay.as_mut()).filter(|_| is_starved && !self.context.is_overloaded)
            {
                relay.send_missed_heads(&self.context, &self.peers, &self.survey, primary);
            }
        } else if (self.takeover).should_volunteer(context, &self.peers, &self.survey) {
            tracing::debug!("volunteer to replace crew relays");
            self.become_relay(None);
            self.election.hold_until(now + TAKEOVER_HOLD);
        } else if (self.backbone).should_volunteer(context, &self.peers, &self.survey) {
            tracing::debug!("volunteer to connect crew relays");
            self.become_relay(None);
            self.election.hold_until(now + BACKBONE_HOLD);
        }
    }

    /// Drops all relays, and elects as after a cold start that was `age` ago.
    pub(super) fn restart_election(&mut self, age: Duration) {
        tracing::debug!("reelect");
        if self.relay.take().is_some() {
            self.announcer.announce_retirement();
        }
        self.context.first_frame_at = Some(self.context.time.now.saturating_sub(age));
        (self.context.is_mesh_new, self.context.has_reelected) = (true, true);
        let extension = &mut self.context.schedule.start_extension;
        *extension = REELECTION_START_EXTENSION.max(*extension);
        self.peers.forget_relays();
        (self.origin, self.election, self.succession) = Default::default();
    }

    pub(super) fn become_relay(&mut self, sponsor: Option<UnitId>) {
        self.election.note_activation(self.context.time.now);
        self.relay = Some(Relay::new(&mut self.context, &self.peers, sponsor));
    }

    pub(super) fn publish_unshared(&mut self) {
        let has_room = self.relay.is_some()
            || !(is_crowded(&self.peers)
                || self.context.is_grounded
                || self.context.is_overloaded
                || self.survey.is_starved);
        let (primary, is_relay) = (self.origin.get_primary(), self.relay.is_some());
        let bundles = if has_room {
            (self.intake.unshared).take_due(&mut self.context, &self.survey, primary, is_relay)
        } else {
            Vec::new()
        };
        let records = self
            .unshared_records
            .take_due(&mut self.context, &self.peers, &self.survey);
        if !(bundles.is_empty() && records.is_empty()) && self.relay.is_none() {
            tracing::debug!("volunteer to publish");
            self.become_relay(None);
            if let Some(relay) = self.relay.as_mut().filter(|_| records.is_empty()) {
                relay.restrict_to_publishing(self.context.time.now);
            }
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

    pub(super) fn spread_new_records(&mut self) {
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
            self.peers
                .heard
                .retain(|unit, _| context.get_unmarked(*unit).is_some());
            self.intake.retry_blocked(context);
        }
    }
}
