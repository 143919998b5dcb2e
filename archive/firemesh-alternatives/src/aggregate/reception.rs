//! Acts on what the node has admitted: stream items, announces and verdicts.

use crate::replica::LinkedLogs;
use std::time::Duration;

use super::wire::announce::RelayState;
use firemesh_log::VerifiedBundle;
use firemesh_proto::common::replica::Time;
use firemesh_types::{Slot, UnitId};

use super::bundle_encoder::MAX_BASE_DISTANCE;
use super::context::ms;
use super::election::{Lack, Request, find_supplier};
use super::history::Contradiction;
use super::intake::{Finding, Source, Supply};
use super::puller::PullState;
use super::survey::get_head_slot;
use super::wire::announce::Announce;
use super::wire::item::{Item, LOCAL_HOP_COUNT, MAX_HOP_COUNT};
use crate::chains::Held;
use firemesh_proto::common::replica::RecordError;

use super::node::AggregateNode;

impl AggregateNode {
    /// Takes an item from a relay's stream. Returns `None` if no honest relay would send it.
    pub(super) fn handle_item(
        &mut self,
        relay: UnitId,
        was_signed: bool,
        bytes: &[u8],
    ) -> Option<()> {
        if let Some((hop_count, encoding)) = Item::peek_bundle(bytes) {
            let supply = Supply {
                relay,
                hop_count,
                was_signed,
                received_at: self.context.time.now,
            };
            return self.handle_bundle(supply, bytes, encoding);
        }
        let context = &mut self.context;
        match Item::decode(
            bytes,
            context.time.slot,
            context.replica.own_log.get_scheme(),
        )? {
            Item::Bundle { .. } => return None,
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

    /// A relay that this node has left may go on showing it bundles that nobody else gets.
    fn is_witness(&self, supply: Supply) -> bool {
        self.origin.get_primary() == Some(supply.relay)
            || !self.peers.is_suspended(self.context.time.now, supply.relay)
    }

    fn handle_bundle(&mut self, supply: Supply, bytes: &[u8], encoding: &[u8]) -> Option<()> {
        let (context, is_local) = (&self.context, supply.hop_count == LOCAL_HOP_COUNT);
        if is_local && self.survey.near_drones.is_empty() {
            return Some(());
        }
        if let Some((slot, members)) = self.intake.note_encoding(encoding, supply) {
            self.peers
                .note_supply(context, supply, slot, &members, true);
            self.note_receipt(supply, slot, &members);
            return Some(());
        }
        let Item::Bundle { bundle, .. } = Item::decode(
            bytes,
            context.time.slot,
            context.replica.own_log.get_scheme(),
        )?
        else {
            return None;
        };
        let (slot, members) = (bundle.slot, bundle.list_members());
        if matches!(*members, [(unit, _)] if unit == supply.relay)
            && self
                .peers
                .is_pretending(context.time.now, supply.relay, &self.survey)
        {
            // Only its listeners would get these updates, and they would keep the mesh searching for it.
            return Some(());
        }
        let has_near_drone =
            (members.iter()).any(|(unit, _)| self.survey.near_drones.contains(unit));
        if is_local {
            let Some(peer) = self
                .peers
                .heard
                .get_mut(&supply.relay)
                .filter(|_| has_near_drone)
            else {
                return Some(());
            };
            peer.subscribe(context.time.now);
        }
        // A check has a fixed cost that dwarfs one member's, so a node that nobody waits on batches.
        let delay = if self.relay.is_some() || has_near_drone {
            Duration::ZERO
        } else {
            let start_ms = context.replica.get_incident().to_start_ms(slot);
            context
                .schedule
                .compute_batch_delay(context.time.unix_ms.saturating_sub(start_ms))
        };
        let has_resolved = self
            .intake
            .add_wire_bundle(context, bundle, encoding, supply, delay);
        self.peers
            .note_supply(context, supply, slot, &members, has_resolved);
        self.note_receipt(supply, slot, &members);
        Some(())
    }

    fn note_receipt(&mut self, supply: Supply, slot: Slot, members: &[(UnitId, u8)]) {
        let own_unit = self.context.get_own_unit();
        if supply.hop_count != LOCAL_HOP_COUNT
            && members.iter().any(|(unit, _)| *unit == own_unit)
            && self.is_witness(supply)
        {
            self.origin.note_receipt(&self.context, slot);
        }
    }

    /// Returns whether an announce, if it is authentic, could change anything here.
    pub(super) fn is_announce_relevant(
        &mut self,
        sender: UnitId,
        announce: &Announce,
        has_tag: bool,
    ) -> bool {
        if announce.needs_relay {
            self.announcer.note_rival(self.context.time.now);
        }
        if has_tag || !self.survey.is_flooded {
            self.announcer
                .search
                .note_announce(&self.survey, sender, announce);
        }
        // A marked key neither serves as a relay nor makes one.
        self.context.get_unmarked(sender).is_some()
            && (announce.relay.is_some()
                || self.peers.heard.contains_key(&sender)
                || !self.context.replica.has_gnss_time()
                || self.context.send_queue.is_yielding && self.context.is_drone(sender)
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
        tag_count: usize,
    ) {
        // A single tag is for a chosen receiver, and says nothing about the sender's own state.
        let has_tags = tag_count > 1;
        let (now, context) = (self.context.time.now, &mut self.context);
        let lack = self
            .election
            .find_lack(context, &self.peers, &self.survey, sender, &announce)
            .filter(|lack| context.may_forward || !matches!(lack, Lack::Unit(_)));
        self.grounding.note_verified_announce(context, sender);
        if announce.needs_relay && announce.primary.is_none() {
            self.collapse.note_call(now, sender);
        }
        if self.peers.is_pretending(now, sender, &self.survey) && !self.peers.is_congested() {
            self.hold_back.remove_opinion(sender);
        } else {
            self.hold_back.compare_digest(context, sender, &announce);
        }
        self.key_recovery
            .check_digest(context, sender, &announce.digest);
        self.introduction.check_digest(context, &announce);
        let is_known_to_sender = announce
            .relay
            .as_ref()
            .is_some_and(|state| state.neighbours.contains(&context.get_own_unit()));
        let request = lack.map(|lack| Request {
            sender,
            lack,
            primary: announce.primary,
            supplier: find_supplier(context, &self.peers, &announce, lack),
            is_from_relay: announce.relay.is_some(),
            is_starved: announce.needs_relay
                || self.survey.live.difference_count(&announce.digest.live) * 4
                    > self.survey.live.count_ones(..),
            is_nominated: announce.nominees.contains(&context.get_own_unit())
                && !context.is_reelecting(),
        });
        if let Some(state) = announce.relay.take() {
            if 2 * tag_count > self.survey.live.len() {
                self.announcer.note_relay_tags(now);
            }
            self.handle_relay_announce(sender, announce, state);
        } else {
            self.peers.heard.remove(&sender);
            (self.origin).check_follower_digest(
                &mut self.context,
                &mut self.peers,
                &self.survey,
                sender,
                &announce,
            );
        }
        let context = &mut self.context;
        if let Some(relay) = &mut self.relay {
            let is_new_offer = lack.is_some() && relay.offer(now, sender);
            if lack.is_some()
                && !is_known_to_sender
                && (is_new_offer && lack == Some(Lack::Relay) || has_tags)
            {
                self.announcer
                    .request_reply(now, has_tags.then_some(sender));
            }
        } else if context.get_unmarked(context.get_own_unit()).is_some()
            && let Some(request) = request
        {
            self.election
                .consider_request(context, &self.peers, &self.survey, request);
        }
    }

    fn handle_relay_announce(&mut self, sender: UnitId, announce: Announce, state: RelayState) {
        let (now, context) = (self.context.time.now, &mut self.context);
        let is_intact = 2 * announce.digest.live.count_ones(..) > self.survey.live.len();
        if context.is_reelecting()
            && state.is_established
            && !(is_intact && context.is_drone(sender))
        {
            // It has not joined the new election.
            return;
        }
        context.is_mesh_new &= !state.is_established
            || context.has_reelected && !is_intact
            || context.get_listening_time() > ms(3000);
        let sponsor = state.sponsor;
        let is_own_successor = state.is_successor && sponsor == Some(context.get_own_unit());
        if self
            .relay
            .take_if(|relay| relay.is_duplicate_of(context, sender, &state))
            .is_some()
        {
            tracing::debug!("retire as duplicate");
            self.announcer.announce_retirement();
        }
        let is_new = self.peers.add_announce(context, sender, announce, state);
        if is_new {
            self.intake.unshared.note_new_relay(now);
            self.unshared_records.note_new_relay(now);
            self.election.note_new_relay(now, sender, sponsor);
            if let Some(relay) = self.relay.as_mut().filter(|_| is_own_successor) {
                relay.retire_for_successor(now);
            }
            if self.relay.is_some() && !self.peers.is_congested() {
                self.announcer.request_reply(now, None);
            }
        }
        self.peers.mark_copied(context);
        let is_congested = self.peers.is_congested();
        if let Some(peer) = self.peers.heard.get_mut(&sender) {
            PullState::compare_digest(context, &self.survey, peer, is_congested);
            if !context.may_forward || is_new && self.survey.is_starved {
                peer.subscribe(now);
            }
        }
        self.peers.note_digest(context, sender, &self.survey);
        self.origin
            .check_digest(context, &mut self.peers, &self.survey, sender);
    }

    pub(super) fn request_witnesses(&mut self, contradictions: Vec<Contradiction>) {
        for Contradiction { relay, tip } in contradictions {
            if let Some(peer) = self.peers.heard.get_mut(&relay) {
                peer.pull
                    .request_witness(self.context.time.now, tip.unit, tip.slot);
            }
        }
    }

    pub(super) fn handle_findings(&mut self) {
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
                (Finding::Verified(bundle, Source::Direct), _) => {
                    self.direct.show_bundle(&mut self.context, bundle)
                }
                (Finding::InvalidDirectUpdate, _) => self.direct.note_invalid_update(),
                (Finding::Verified(bundle, source), _) => {
                    let hop_count = match source {
                        Source::Relay(supply) if supply.hop_count != LOCAL_HOP_COUNT => {
                            Some(MAX_HOP_COUNT.min(supply.hop_count + 1))
                        }
                        _ => None,
                    };
                    if let (Source::Relay(supply), Some(_)) = (source, hop_count) {
                        if self.is_witness(supply) {
                            self.origin.confirm(&self.context, &bundle);
                        } else {
                            self.origin.note_unwitnessed(&self.context, &bundle);
                        }
                        self.peers.note_arrival(
                            &bundle,
                            now - supply.received_at,
                            supply.relay,
                            supply.hop_count,
                        );
                    }
                    // The wait for a signature check must not postpone the time at which a unit is overdue.
                    let wait = match source {
                        Source::Relay(supply) => {
                            (now - supply.received_at).min(self.context.schedule.batch_delay)
                        }
                        _ => Duration::ZERO,
                    };
                    has_accepted |= self.accept_bundle(bundle, hop_count, wait);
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
                (Finding::Failing(unit), _) => self.peers.suspend(now, unit, true),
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
            if self.context.is_electing() {
                continue;
            }
            if hop_count != LOCAL_HOP_COUNT {
                self.origin.confirm(&self.context, &bundle);
            }
            has_accepted |= self.accept_bundle(bundle, Some(hop_count), Duration::ZERO);
        }
        while let Some(bundle) = self.direct.take_due_bundle(now) {
            has_accepted |= self.accept_bundle(bundle, None, Duration::ZERO);
        }
        if has_accepted {
            self.survey.invalidate();
            self.intake.retry_blocked(&self.context);
        }
    }

    /// Shows, records and forwards a bundle. Returns whether it held anything new.
    fn accept_bundle(
        &mut self,
        bundle: VerifiedBundle,
        hop_count: Option<u8>,
        wait: Duration,
    ) -> bool {
        let context = &mut self.context;
        let arrival = Time {
            now: context.time.now.saturating_sub(wait),
            ..context.time
        };
        if context
            .replica
            .accept_bundle(arrival, &bundle, &mut context.outputs)
            == 0
        {
            return false;
        }
        tracing::trace!(
            target: "bundle_path",
            age_ms = context.compute_age_ms(bundle.slot()),
            units = ?bundle.runs().iter().map(|run| run.certificate.key.unit.0).collect::<Vec<_>>(),
            "accepted"
        );
        self.history.add_bundle(context, &bundle);
        let has_head = || {
            bundle.runs().iter().any(|run| {
                get_head_slot(&context.replica.chains, run.certificate.key.unit) == bundle.slot()
            })
        };
        if let Some((relay, hop_count)) = self.relay.as_mut().zip(hop_count)
            && (context.may_forward || hop_count == 0 || hop_count == LOCAL_HOP_COUNT)
            && (bundle.slot() + MAX_BASE_DISTANCE >= context.time.slot || has_head())
            && !context.is_outdated(bundle.slot())
        {
            relay.forward_bundle(context, bundle, hop_count);
        }
        true
    }
}
