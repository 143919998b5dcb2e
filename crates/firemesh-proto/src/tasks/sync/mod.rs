//! Reconciles records and silent heads over the radio, with the exchange of `firemesh-sync`.
//!
//! Neighbours that can read each other use digests, tagged requests and the outbox. The others use a
//! status, direct requests and direct frames, which need no key or time in common.

mod answers;
mod emergencies;
mod enrolment;
mod gossip;
mod introduction;
mod receiver;
mod requests;
mod sender;
mod status;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::sync::Arc;

use firemesh_dissemination::define_context;
use firemesh_link::contact::Contact;
use firemesh_link::drops::DropReason;
use firemesh_log::Identity;
use firemesh_sync::{Collection, Fragment, Request, Summary, SyncMessage};
use firemesh_types::{KeyId, Slot, UnitId};

use self::answers::Answers;
use self::emergencies::EmergencySender;
use self::gossip::Gossip;
use self::introduction::Introduction;
use self::receiver::Receiver;
use self::requests::{Requests, may_reconcile_heads};
use self::sender::Sender;
pub use self::sender::queue_head;
use self::status::StatusSender;
use crate::parameters::*;

define_context! {
    read: [Load, RepairClock, Selector],
    write: [Activity, Convergence, Link, Outbox, Outputs, Peers, Random, Replica, Store, Timer],
}

pub struct Reconciler {
    /// For the summaries of signed digests, and of statuses. Anyone can send the second in any name.
    requests: Requests,
    direct_requests: Requests,
    answers: Answers,
    sender: Sender,
    gossip: Gossip,
    receiver: Receiver,
    status: StatusSender,
    introduction: Introduction,
    emergencies: EmergencySender,
    /// Hop keys are wrapped for it, even before its first slot.
    pub newest_identity: Arc<Identity>,
    has_new_records: bool,
    /// The last direct request for records that the fallback key must not carry, and its sender.
    deferred_request: Option<(UnitId, Request)>,
}

impl Reconciler {
    pub fn new(identity: Arc<Identity>) -> Self {
        Self {
            requests: Requests::default(),
            direct_requests: Requests::default(),
            answers: Answers::default(),
            sender: Sender::default(),
            gossip: Gossip::default(),
            receiver: Receiver::default(),
            status: StatusSender::default(),
            introduction: Introduction::default(),
            emergencies: EmergencySender::default(),
            newest_identity: identity,
            has_new_records: false,
            deferred_request: None,
        }
    }

    /// Takes the summary of a signed digest of `slot`. Returns how its silent heads compare with this node's.
    pub fn observe_digest(
        &mut self,
        context: &mut Context,
        sender: UnitId,
        slot: Slot,
        summary: &Summary,
    ) -> Ordering {
        let own = context.replica.summarize_collections(slot);
        let (mut orderings, replica) = (summary.compare(&own), &mut context.replica);
        let hop_key_epoch = summary.get_state(Collection::Keys).version;
        replica.observe_neighbour_epoch(hop_key_epoch);
        (replica.spread).observe_perimeter_version(
            context.time.now,
            summary.get_state(Collection::Perimeter).version,
        );
        (replica.spread.message_lag).observe_summary(
            context.time.now,
            sender,
            summary,
            &replica.records,
        );
        let is_lagging =
            (replica.spread.message_lag).is_lagging(context.time.now, &replica.records);
        (replica.spread.open_claims).observe_summary(
            context.time.now,
            sender,
            (summary, &own),
            is_lagging,
        );
        (replica.spread.unconfirmed_ids)
            .retain(|_, collection| orderings[*collection as usize].is_ne());
        let certificate_ordering = orderings[Collection::Certificates as usize];
        if let Some(peer) = context.peers.get_mut(sender) {
            peer.has_other_certificates = certificate_ordering.is_ne();
        }
        if certificate_ordering.is_lt() || orderings[Collection::Keys as usize].is_lt() {
            self.introduction.observe_doubt(context);
        }
        self.sender.digest_ms = context.now_ms;
        self.gossip.observe_summary(orderings);
        if self.sender.enrolment.is_repairing(context.now_ms) {
            (self.requests.exchange).await_record(context.now_ms, Collection::Certificates);
        }
        let head_ordering = &mut orderings[Collection::Heads as usize];
        // Under congestion a sender can lack some units for long, and have newer heads of others.
        if summary.silent_lag < own.silent_lag && context.load.get_peak_congestion() > 1.0 {
            *head_ordering = Ordering::Greater;
        }
        // The counts then differ by live units, whose next runs are on their way.
        if (context.convergence.are_units_joining(context.now_ms) || context.timing.is_sparse)
            && summary.silent_lag == own.silent_lag
        {
            *head_ordering = Ordering::Equal;
        }
        let ordering = *head_ordering;
        if ordering.is_gt() {
            (context.convergence).observe_sender_ahead(context.now_ms, sender);
        }
        // A unit whose certificate is on its way has no head here yet.
        let is_enrolling = certificate_ordering.is_ne()
            && (self.requests.exchange).is_progressing(context.now_ms, Collection::Certificates)
            && summary.silent_lag >= own.silent_lag;
        if ordering.is_ne() && (is_enrolling || !may_reconcile_heads(context)) {
            *head_ordering = Ordering::Equal;
        }
        if self.requests.observe_summary(
            context,
            &self.receiver.assembler,
            sender,
            orderings,
            Some(slot),
        ) {
            self.status.stalled_ms = context.now_ms;
        }
        self.requests.volunteer_digests(context, orderings);
        ordering
    }

    /// Call it before a digest, while a bundle waits for a rotated key's certificate.
    pub fn await_rotation(&mut self, context: &Context) {
        (self.requests.exchange).await_record(context.now_ms, Collection::Keys);
    }

    /// Takes the claimed sender of a frame that no held certificate confirms. Returns when to poll.
    pub fn observe_unverified_sender(&mut self, context: &Context, unit: UnitId) -> Ms {
        self.status.observe_unverified_sender(context, unit)
    }

    /// Returns whether a tag has confirmed the frame.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        contact: &Contact,
        sender: UnitId,
        message: &SyncMessage,
        credential: u32,
    ) -> Result<bool, DropReason> {
        let now_ms = context.now_ms;
        self.emergencies.received_ms = now_ms;
        match message {
            SyncMessage::Status(status) => {
                self.status.observe_status(context, sender, status);
                self.introduction
                    .observe_request(context, &status.unknown_keys);
                // A flood's statuses are junk, and each would draw requests from many nodes.
                let radio = &context.link.radio;
                let key = KeyId {
                    unit: sender,
                    epoch: status.key_epoch,
                };
                let is_junk = (radio.is_flooded(now_ms) || radio.is_overrun(now_ms))
                    && status.key_epoch < u16::MAX
                    && context.replica.list_retiring_records(key).is_empty();
                // A sender whose signed digests arrive can be asked with a tag. Those of the unit's
                // current key are not from a device that declares its own key retired.
                let has_digests = self.requests.exchange.is_heard(now_ms, sender);
                let is_replaced =
                    status.key_epoch == u16::MAX && context.replica.directory.has_current(sender);
                if let Some(summary) =
                    (status.summary.as_ref()).filter(|_| !is_junk && (!has_digests || is_replaced))
                {
                    let own = context.replica.summarize_records(summary.salt);
                    let mut orderings = summary.compare(&own);
                    // Its sender may be unable to fetch the certificates by which it ranks lower.
                    let certificates = &mut orderings[Collection::Certificates as usize];
                    *certificates = certificates.reverse().max(*certificates);
                    orderings[Collection::Proofs as usize] = Ordering::Equal;
                    orderings[Collection::Heads as usize] = Ordering::Equal;
                    // Beside its replacement, a device is asked only for its alarms.
                    for collection in Collection::ALL {
                        if has_digests && !collection.is_message() {
                            orderings[collection as usize] = Ordering::Equal;
                        }
                    }
                    if context
                        .replica
                        .directory
                        .is_current(context.replica.get_own_key())
                    {
                        (self.direct_requests).observe_summary(
                            context,
                            &self.receiver.direct_assembler,
                            sender,
                            orderings,
                            None,
                        );
                    }
                }
                self.answers
                    .answer_status(context, &mut self.sender, sender, status);
                Ok(false)
            }
            SyncMessage::Request(request) if request.holder != context.get_own_unit() => {
                // An honest node asks a liar in vain, and often.
                if (self.requests.exchange).is_agreeing(request.holder, request.collection) {
                    self.answers.count_request(context, sender);
                }
                let requests = match request.time {
                    Some(_) => &mut self.requests,
                    None => &mut self.direct_requests,
                };
                if request.collection == Collection::Certificates
                    && self.sender.enrolment.is_active(now_ms)
                {
                    requests.exchange.defer_request(request.collection);
                    return Err(DropReason::NotAddressed);
                }
                requests.exchange.observe_request(
                    now_ms,
                    request.holder,
                    request.collection,
                    context.is_congested(),
                );
                Err(DropReason::NotAddressed)
            }
            SyncMessage::Request(request) if request.time.is_some() => {
                (self.answers).answer_request(
                    context,
                    &mut self.sender,
                    sender,
                    request,
                    credential,
                )?;
                Ok(true)
            }
            // Only a node that has just sent its summary has a reason to be asked.
            SyncMessage::Request(_) if now_ms - self.status.summary_ms > LIVE_MS / 2 => {
                Err(DropReason::NotAddressed)
            }
            SyncMessage::Request(request) => {
                if !answers::answer_directly(context, &mut self.sender, sender, request) {
                    self.deferred_request = Some((sender, request.clone()));
                }
                Ok(false)
            }
            SyncMessage::Fragment(bytes) => {
                let fragment = Fragment::decode(bytes).ok_or(DropReason::Malformed)?;
                self.take_new_records(context, None, false);
                let result = (self.receiver)
                    .add_direct_fragment(context, contact, sender, fragment, credential);
                // Junk counts too, since it leaves no room for answers and may prevent their check.
                self.sender.observe_fragment(context, bytes, true);
                self.gossip.observe_fragment(context, sender, bytes);
                if matches!(result, Ok(()) | Err(DropReason::Duplicate)) {
                    self.answers.observe_answer(fragment.data);
                }
                if self.take_new_records(context, Some(sender), false) {
                    self.unwrap_active_hop_keys(context);
                }
                result.map(|()| false)
            }
        }
    }

    /// Takes a fragment from a signed broadcast. Returns the item of a silent head, if it completes one.
    pub fn add_fragment(
        &mut self,
        context: &mut Context,
        sender: UnitId,
        bytes: &[u8],
        is_new: bool,
    ) -> Option<Arc<[u8]>> {
        let fragment = Fragment::decode(bytes)?;
        self.take_new_records(context, None, false);
        self.sender.observe_fragment(context, bytes, false);
        self.gossip.observe_fragment(context, sender, bytes);
        // A proof or a message may have lacked a certificate, and a part of a record its other parts.
        // A mass enrolment counts every copy.
        if !is_new
            && !self.sender.enrolment.is_active(context.now_ms)
            && fragment.count == 1
            && !fragment.is_proof
            && !firemesh_log::is_message(fragment.data)
        {
            return None;
        }
        match self.receiver.add_fragment(context, sender, fragment)? {
            receiver::Assembled::Head(item) => return Some(item),
            receiver::Assembled::Record(id) => {
                self.introduction.observe_record(context, id);
                self.sender.observe_record(context, id);
                self.take_new_records(context, Some(sender), true);
                self.sender.enrolment.observe_copy(context, sender, id);
            }
        }
        None
    }

    /// Takes a new, verified silent head of `unit` from `sender`.
    pub fn observe_silent_head(&mut self, context: &mut Context, sender: UnitId, unit: UnitId) {
        (self.requests.exchange).observe_progress(context.now_ms, sender, Collection::Heads);
        if sender::is_forwarder(context) {
            queue_head(context, unit);
        }
    }

    /// Returns whether few nodes could verify an uplink of this node yet.
    pub fn is_introducing(&self, context: &Context, is_known: bool) -> bool {
        (self.introduction).is_pending(context, &self.sender.enrolment, is_known)
    }

    pub fn is_enrolling(&self, now_ms: Ms) -> bool {
        self.sender.enrolment.is_active(now_ms)
    }

    /// Returns whether a record has been new since the last poll.
    pub fn has_new_records(&self) -> bool {
        self.has_new_records
    }

    /// `is_known` is true while collectors acknowledge or bundle this node's runs.
    pub fn poll(&mut self, context: &mut Context, contact: &Contact, is_known: bool) -> bool {
        self.take_new_records(context, None, false);
        // A chunk may have been stored, or have come before its time.
        if self.status.poll(context, contact) {
            self.unwrap_active_hop_keys(context);
        }
        let stamp_level = self.receiver.get_stamp_level(context.now_ms);
        (self.introduction).poll(context, &mut self.sender, is_known, stamp_level);
        // A node without the mesh's time leaves the fallback key only in its probe windows.
        if !context.link.hop_schedule.is_on_fallback_key()
            && let Some((unit, request)) = self.deferred_request.take()
        {
            answers::answer_directly(context, &mut self.sender, unit, &request);
        }
        self.emergencies.poll(context, &mut self.sender);
        self.sender.poll(context);
        self.gossip.poll(context);
        std::mem::take(&mut self.has_new_records)
    }

    /// Returns whether there were any. `source` is the neighbour that has sent them.
    fn take_new_records(
        &mut self,
        context: &mut Context,
        source: Option<UnitId>,
        is_broadcast: bool,
    ) -> bool {
        let records = std::mem::take(&mut context.replica.spread.new_records);
        for record in &records {
            if let Some(source) = source {
                for requests in [&mut self.requests, &mut self.direct_requests] {
                    (requests.exchange).observe_progress(context.now_ms, source, record.collection);
                }
            }
            if record.collection == Collection::Certificates {
                self.introduction.certificate_ms = context.now_ms;
            }
            tracing::debug!(?record.collection, record.id, is_broadcast, "record added");
            self.sender.push_record(context, record, is_broadcast);
            self.gossip.add_record(context, record);
            self.has_new_records = true;
        }
        !records.is_empty()
    }

    /// Uses a key of which chunks are missing. The mesh uses it, so those follow once this node does.
    fn unwrap_active_hop_keys(&self, context: &mut Context) {
        (context.replica).unwrap_active_hop_keys(context.time.unix_ms, &self.newest_identity);
        context.schedule_hop_keys();
    }
}
