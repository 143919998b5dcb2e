//! Admits received frames. The checks run in order of cost, so junk never reaches a signature
//! check except through a small budget. No tag or token ever authorises showing or marking.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_types::{Monotonic, RadioProfile, UnitId};
use rand::Rng;

use super::context::ms;
use super::node::AggregateNode;
use super::puller::is_subscribed;
use super::wire::announce::{Announce, Envelope};
use super::wire::header::{FrameKind, Header, has_valid_tag};
use super::wire::pull::Pull;
use super::wire::stream_frame::StreamFrame;
use super::wire::uplink::Uplink;
use firemesh_proto::common::budget::Budget;
use firemesh_proto::common::drops::DropReason;
use firemesh_proto::common::records::compute_record_id;
use firemesh_proto::common::work_stamp::find_stamp_level;

/// How far an announce's or pull's time may be from the receiver's.
const FRESHNESS_MS: u64 = 1500;
const MAX_UPLINK_AGE_MS: i64 = 2000;
const FLOOD_MEMORY: Duration = ms(2000);
/// Shorter than any certificate or hop key chunk.
const MIN_RECORD_BYTES: usize = 100;
/// A work stamp or a pairwise tag.
const RECORD_SUFFIX_BYTES: usize = 4;
/// A pull that asks only for repair is no longer.
const MAX_NACK_BYTES: usize = 12;
const MAX_STAMPED_ID_COUNT: usize = 256;
/// What a failed check costs a budget, where a successful one costs 1. A flood keeps the budgets
/// empty, and almost none of the checks that it leaves are of honest frames.
const FAILED_CHECK_COST: f64 = 8.0;

/// Budgets for signature checks that nothing cheaper has justified, in checks per second.
pub struct Admission {
    untagged_announces: Budget,
    tagged_announces: Budget,
    records: Budget,
    /// For records with a work stamp, and for answers to this node's key requests.
    preferred_records: Budget,
    /// A stamp buys one check.
    stamped_ids: VecDeque<u64>,
    /// More frames than the channel can carry mean a flood.
    frames: Budget,
    flooded_at: Option<Monotonic>,
    /// The time of each unit's last verified announce.
    announce_times_ms: Vec<i64>,
}

impl Admission {
    pub fn new(radio: &RadioProfile) -> Self {
        let frame_rate =
            f64::from(radio.bitrate_bps) / 8.0 / (60.0 + f64::from(radio.frame_overhead_bytes));
        Self {
            untagged_announces: Budget::new(60.0, 100.0),
            tagged_announces: Budget::new(200.0, 50.0),
            records: Budget::new(25.0, 60.0),
            preferred_records: Budget::new(30.0, 30.0),
            stamped_ids: VecDeque::new(),
            frames: Budget::new(frame_rate * 0.75, frame_rate * 0.25),
            flooded_at: None,
            announce_times_ms: Vec::new(),
        }
    }

    pub fn is_flooded(&self, now: Monotonic) -> bool {
        self.flooded_at.is_some_and(|at| now - at < FLOOD_MEMORY)
    }
}

impl AggregateNode {
    pub(super) fn admit_frame(&mut self, frame: &[u8]) -> Result<(), DropReason> {
        let now = self.context.time.now;
        if !self.admission.frames.try_spend(now, 1.0) {
            self.admission.flooded_at = Some(now);
        }
        let (header, body) = Header::decode(frame).ok_or(DropReason::Malformed)?;
        self.context.first_frame_at.get_or_insert(now);
        if !self.admission.is_flooded(now) {
            self.peers.note_activity(now);
        }
        if header.kind == FrameKind::Record {
            return self.admit_record(&header, frame, body);
        }
        if !self.context.replica.directory.has_current(header.sender) {
            if header.kind == FrameKind::Announce {
                self.introduction.note_doubt(now);
            }
            return Err(DropReason::UnknownSender);
        }
        if header.sender == self.context.get_own_unit() {
            // A flood's junk seldom gets past a listener, and signing would cost a tenth of the channel.
            if let Some(relay) = self
                .relay
                .as_mut()
                .filter(|_| header.kind == FrameKind::Stream && !self.admission.is_flooded(now))
            {
                relay.check_echo(now, frame, body);
            }
            return Err(DropReason::Duplicate);
        }
        if self.is_marked_during_flood(header.sender) {
            if let (Some(relay), FrameKind::Pull) = (&mut self.relay, header.kind) {
                relay.cancel_signature_request(now, header.sender);
            }
            return Err(DropReason::OverBudget);
        }
        self.has_work |= self.relay.is_some();
        (self.grounding).note_frame(
            &self.context,
            header.sender,
            header.kind == FrameKind::Direct,
        );
        match header.kind {
            FrameKind::Direct => {
                self.has_work |= self.context.is_grounded;
                self.survey.note_overheard_directly(now, header.sender);
                (self.direct).admit_frame(&self.context, &mut self.intake, &header, body)
            }
            FrameKind::Uplink => self.admit_uplink(&header, frame, body),
            FrameKind::Stream => self.admit_stream_frame(&header, frame, body),
            FrameKind::Announce => self.admit_announce(&header, frame),
            FrameKind::Pull => self.admit_pull(&header, frame, body),
            FrameKind::Record | FrameKind::KeyRequest => {
                self.key_recovery
                    .handle_request(&mut self.context, header.sender, body)
            }
        }
    }

    /// A flooder's valid frames would cost every node bundle checks, and a marked key is promised
    /// nothing. A node still reads its own relay until it has another.
    fn is_marked_during_flood(&self, sender: UnitId) -> bool {
        self.admission.is_flooded(self.context.time.now)
            && (self.context.replica.directory.get_trusted_kind(sender)).is_none()
            && self.origin.get_primary() != Some(sender)
    }

    fn admit_uplink(
        &mut self,
        header: &Header,
        frame: &[u8],
        body: &[u8],
    ) -> Result<(), DropReason> {
        let (time, context) = (self.context.time, &mut self.context);
        let slot = Uplink::peek_slot(body, time.slot).ok_or(DropReason::Malformed)?;
        if slot > time.slot + 1
            || time.unix_ms - context.replica.get_incident().to_start_ms(slot + 1)
                > MAX_UPLINK_AGE_MS
        {
            return Err(DropReason::Stale);
        }
        self.survey.note_overheard(time.now, header.sender, false);
        if Uplink::is_join(header) {
            self.survey.note_joiner(time.now, header.sender);
        }
        let relay = self.relay.as_mut().ok_or(DropReason::NotAddressed)?;
        context
            .get_receive_key(header.sender)
            .filter(|key| has_valid_tag(frame, key, slot))
            .ok_or(DropReason::NotAddressed)?;
        let uplink = Uplink::decode(
            header,
            body,
            time.slot,
            context.replica.own_log.get_scheme(),
        )
        .ok_or(DropReason::Malformed)?;
        if uplink.is_dependent {
            relay.note_dependent(time.now, header.sender);
        }
        relay.collector.add_uplink(context, header.sender, uplink)
    }

    fn admit_pull(&mut self, header: &Header, frame: &[u8], body: &[u8]) -> Result<(), DropReason> {
        let (now_ms, context) = (self.context.time.unix_ms, &mut self.context);
        let [requests_signatures, ..] = header.flags;
        if !self.survey.is_flooded {
            let has_requests = body.len() > MAX_NACK_BYTES || requests_signatures;
            (self.survey).note_pull(context.time.now, header.sender, has_requests);
        }
        let relay = self.relay.as_mut().ok_or(DropReason::NotAddressed)?;
        if body.len() > MAX_NACK_BYTES
            && !self.survey.is_flooded
            && let Some(peer) = self.peers.heard.get_mut(&header.sender)
            && let Some(pull) = Pull::decode(header, body, now_ms)
        {
            peer.bridge.note_overheard_pull(context.time.now, &pull);
        }
        let time_ms = Pull::peek_time_ms(body, now_ms).ok_or(DropReason::Malformed)?;
        if time_ms.abs_diff(now_ms) > FRESHNESS_MS {
            return Err(DropReason::Stale);
        }
        context
            .get_receive_key(header.sender)
            .filter(|key| has_valid_tag(frame, key, time_ms as u64))
            .ok_or(DropReason::NotAddressed)?;
        if relay.is_repeated_pull(header.sender, time_ms) {
            return Err(DropReason::Duplicate);
        }
        let pull = Pull::decode(header, body, now_ms).ok_or(DropReason::Malformed)?;
        relay.handle_pull(context, &self.peers, &self.survey, header.sender, &pull);
        Ok(())
    }

    fn admit_stream_frame(
        &mut self,
        header: &Header,
        bytes: &[u8],
        body: &[u8],
    ) -> Result<(), DropReason> {
        let (time, sender) = (self.context.time, header.sender);
        let is_flooded = self.admission.is_flooded(time.now);
        let is_subscribed = self
            .peers
            .heard
            .get(&sender)
            .map(|peer| is_subscribed(time.now, sender, peer, &self.get_pull_inputs()));
        let (is_subscribed, peer) = is_subscribed
            .zip(self.peers.heard.get_mut(&sender))
            .ok_or(DropReason::UnknownSender)?;
        let (index, token) = StreamFrame::peek_token(body).ok_or(DropReason::Malformed)?;
        peer.admit_token(time.now, self.context.radio.dwell_ms, index, token)?;
        self.context
            .replica
            .hop_schedule
            .count_authenticated_frame();
        // The token is new, so each of the relay's frames costs one signature check at most.
        let certificate = self
            .context
            .replica
            .directory
            .get_current(sender)
            .ok_or(DropReason::UnknownSender)?;
        let signature = StreamFrame::split_signature(header, bytes).filter(|_| {
            // A flooder can ask every relay to sign. Only a listener that has seen a forgery needs that.
            !is_flooded || peer.has_seen_forgery(time.now) || peer.is_signing(time.now)
        });
        let is_signed = signature
            .is_some_and(|(message, signature)| certificate.verify_frame(message, signature));
        let was_signing = peer.is_signing(time.now) && !peer.is_signing_ending;
        let is_acceptable =
            is_signed || signature.is_none() && !was_signing && !peer.has_seen_forgery(time.now);
        if is_signed {
            peer.note_signed_frame(time.now, StreamFrame::is_signing_ending(header));
        } else if signature.is_some() && was_signing {
            peer.note_forgery(time.now);
        }
        let is_signed = is_signed && peer.is_accountable(time.now);
        // Copies of its frames must not keep a signing relay audible beyond its range.
        if is_acceptable || !was_signing {
            self.peers.note_heard(time.now, sender);
        }
        if !is_acceptable {
            return Err(DropReason::BadSignature);
        }
        let frame = StreamFrame::decode(header, body, time.unix_ms);
        if frame.is_none() && is_flooded && !is_signed {
            // It has not reached the decoder, so it is no reason to ask for signatures.
            return Err(DropReason::Malformed);
        }
        let peer = self.peers.heard.get_mut(&sender);
        let items = frame
            .as_ref()
            .zip(peer)
            .and_then(|(frame, peer)| peer.add_frame(time.now, frame, bytes, is_subscribed).ok());
        let Some((frame, items)) = frame.zip(items) else {
            self.peers.report_corruption(time.now, sender, is_signed);
            return Err(DropReason::Malformed);
        };
        if frame.is_idle {
            self.peers.note_idle(sender);
        }
        self.peers.note_drained(sender);
        self.has_work |= is_subscribed || !items.is_empty();
        if self.origin.get_primary() == Some(sender) {
            self.origin
                .handle_relay_frame(&self.context, frame.poll.as_ref());
        }
        items
            .iter()
            .try_for_each(|item| self.handle_item(sender, is_signed, item))
            .ok_or_else(|| {
                self.peers.report_corruption(time.now, sender, is_signed);
                DropReason::Malformed
            })
    }

    fn admit_announce(&mut self, header: &Header, frame: &[u8]) -> Result<(), DropReason> {
        let (time, sender) = (self.context.time, header.sender);
        let envelope =
            Envelope::decode(header, frame, time.unix_ms).ok_or(DropReason::Malformed)?;
        let is_stale = envelope.time_ms.abs_diff(time.unix_ms) > FRESHNESS_MS;
        if is_stale && self.context.replica.has_gnss_time() {
            return Err(DropReason::Stale);
        }
        let times_ms = &mut self.admission.announce_times_ms;
        times_ms.resize(self.context.replica.directory.get_unit_count(), 0);
        if (0..2 * FRESHNESS_MS as i64).contains(&(times_ms[sender.to_index()] - envelope.time_ms))
            || self.peers.is_ignored(time.now, sender)
        {
            return Err(DropReason::Duplicate);
        }
        self.survey
            .note_overheard(time.now, sender, Announce::is_call(header));
        let dwell_ms = self.context.radio.dwell_ms;
        let peer_token = self.peers.heard.get_mut(&sender).zip(envelope.token);
        let has_token = peer_token.is_some_and(|(peer, (index, token))| {
            peer.admit_token(time.now, dwell_ms, index as u8, token)
                .is_ok()
        });
        let own_unit = self.context.get_own_unit();
        let has_tag = envelope.count_tags() > 0
            && self
                .context
                .get_receive_key(sender)
                .is_some_and(|key| envelope.has_tag_for(own_unit, &key));
        let budget = if has_tag {
            &mut self.admission.tagged_announces
        } else {
            &mut self.admission.untagged_announces
        };
        if !has_token && !budget.has_balance(time.now) {
            return Err(DropReason::OverBudget);
        }
        let announce = Announce::decode(header, &envelope).ok_or(DropReason::Malformed)?;
        if !self.is_announce_relevant(sender, &announce, has_tag) {
            return Ok(());
        }
        let budget = if has_tag {
            &mut self.admission.tagged_announces
        } else {
            &mut self.admission.untagged_announces
        };
        budget.charge(if has_token { 0.0 } else { 1.0 });
        let certificate = self
            .context
            .replica
            .directory
            .get_current(sender)
            .ok_or(DropReason::UnknownSender)?;
        if !certificate.verify_frame(envelope.signed, envelope.signature) {
            budget.charge(FAILED_CHECK_COST - 1.0);
            if !budget.has_balance(time.now) {
                self.admission.flooded_at = Some(time.now);
            }
            // The sender may have a key that this node has not heard of.
            self.introduction.note_doubt(time.now);
            return Err(DropReason::BadSignature);
        }
        self.context.replica.observe_peer_time(
            time.now,
            sender,
            envelope.time_ms,
            announce.time_source,
        );
        if is_stale {
            return Err(DropReason::Stale);
        }
        self.admission.announce_times_ms[sender.to_index()] = envelope.time_ms;
        self.context
            .replica
            .hop_schedule
            .count_authenticated_frame();
        self.has_work = true;
        self.handle_announce(sender, announce, envelope.count_tags());
        Ok(())
    }

    fn admit_record(
        &mut self,
        header: &Header,
        frame: &[u8],
        body: &[u8],
    ) -> Result<(), DropReason> {
        let (time, context, admission) =
            (self.context.time, &mut self.context, &mut self.admission);
        let [has_stamp, has_tag, ..] = header.flags;
        let (record, suffix) = (body.split_last_chunk::<RECORD_SUFFIX_BYTES>())
            .filter(|_| has_stamp || has_tag)
            .map_or((body, 0), |(record, suffix)| {
                (record, u32::from_be_bytes(*suffix))
            });
        if record.len() < MIN_RECORD_BYTES {
            return Err(DropReason::Malformed);
        }
        let id = compute_record_id(record);
        if context.replica.records.get(id).is_some() {
            self.key_recovery.note_answer(time.now, id);
            return Err(DropReason::Duplicate);
        }
        let is_stamped = has_stamp
            && find_stamp_level(id, time.unix_ms, suffix).is_some()
            && !admission.stamped_ids.contains(&id);
        let is_answer = has_tag
            && self.key_recovery.has_asked(header.sender)
            && (context.get_receive_key(header.sender))
                .is_some_and(|key| has_valid_tag(frame, &key, 0));
        let budget =
            if (is_stamped || is_answer) && admission.preferred_records.has_balance(time.now) {
                admission.stamped_ids.truncate(MAX_STAMPED_ID_COUNT - 1);
                admission.stamped_ids.push_front(id);
                &mut admission.preferred_records
            } else {
                // Each receiver checks its own random sample, so that junk cannot starve all alike.
                let budget = &mut admission.records;
                if !budget.has_balance(time.now)
                    || !context
                        .replica
                        .rng
                        .random_bool((2.0 * budget.get_fill_fraction()).min(1.0))
                {
                    return Err(DropReason::OverBudget);
                }
                budget
            };
        let result = context
            .replica
            .add_held_record(time.now, false, record, &mut context.outputs);
        // Only the authority can add a record, so a new one costs nothing.
        if context.replica.records.get(id).is_some() {
            self.has_work = true;
        } else {
            budget.charge(if result.is_ok() {
                1.0
            } else {
                FAILED_CHECK_COST
            });
        }
        result.map_err(|_| DropReason::BadSignature)
    }
}
