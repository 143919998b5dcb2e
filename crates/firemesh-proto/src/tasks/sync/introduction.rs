//! Sends the node's own certificate to neighbours that may lack it, and so drop all of its frames.

use firemesh_link::budget::Budget;
use firemesh_link::work_stamp::StampSearch;
use firemesh_log::Record;
use firemesh_sync::Collection;
use firemesh_sync::records::HeldRecord;
use firemesh_types::{FrameType, KeyId};
use rand::Rng;

use super::Context;
use super::enrolment::Enrolment;
use super::sender::{Credential, Sender, compute_wire_id};
use crate::parameters::*;

/// The wait before a certificate is sent again. It doubles up to the limit.
const INTERVAL_MS: Ms = 150;
const MAX_INTERVAL_MS: Ms = 1200;
/// The limit for a node that receives nothing, which may repeat it for hours.
const MAX_BLIND_INTERVAL_MS: Ms = 4000;
/// After a key change the unit's updates have a deadline, so the wait stays at this during this many attempts.
const PROMPT_INTERVAL_MS: Ms = 225;
const PROMPT_ATTEMPT_COUNT: u32 = 16;
const FORCED_ATTEMPT_INTERVAL: u32 = 8;
/// Units that are enrolled together start together, so their certificates are spread over this.
const ENROLMENT_SPREAD_MS: Ms = 1500;
/// A new unit's runs wait this long at most for its certificate to be pushed, while others' arrive.
const MAX_BACKLOG_WAIT_MS: Ms = 12_000;
/// In a mass enrolment the certificates are spread over this much more, and repeated this far apart at least.
const BURST_SPREAD_MS: Ms = 3000;
const BURST_INTERVAL_MS: Ms = 600;
/// A repeat needs this many pushes that have overtaken the certificate, from this long after it was sent.
const OVERTAKEN_COUNT: u32 = 6;
const OVERTAKING_DELAY_MS: Ms = 500;
/// Without those it follows after this long, less half of the uptime.
const BURST_TIMEOUT_MS: Ms = 3500;
const BURST_POLL_MS: Ms = 100;
/// On a channel that is not idle, or was disturbed this recently, the new units' runs leave it to the certificates: until a
/// pause of this length in their pushes, or until this uptime.
const BURST_DISTURBANCE_MS: Ms = 3000;
const PUSH_PAUSE_MS: Ms = 400;
const MAX_BURST_WAIT_MS: Ms = 10_500;
/// The introductions that rest on a doubt, which a liar can cause.
const DOUBT_RATE_HZ: f64 = 0.05;
const DOUBT_BURST_COUNT: f64 = 4.0;
/// The pause between two steps of the search for a work stamp.
const STAMP_STEP_INTERVAL_MS: Ms = 4;

pub struct Introduction {
    /// The key epoch that has been sent at least once.
    sent_epoch: Option<u16>,
    /// When the certificate is sent next, and the attempts so far. `None` while none is needed.
    backoff: Option<(Ms, u32)>,
    /// When a digest last showed that its sender may lack this node's certificate, and when a status asked for it.
    doubt_ms: Ms,
    requested_ms: Ms,
    doubt_budget: Budget,
    /// When another unit's first certificate was last new.
    pub certificate_ms: Ms,
    was_pushed: bool,
    /// True once a mass enrolment has delayed the first copy.
    is_deferred: bool,
    /// When a broadcast last carried a first certificate, and when this node last sent its own.
    pushed_ms: Ms,
    sent_ms: Ms,
    /// The pushes since then that its own should have preceded.
    overtaken_count: u32,
    /// Since when `is_unconfirmed` has been true.
    unconfirmed_since_ms: Option<Ms>,
    stamp_search: StampSearch,
}

impl Default for Introduction {
    fn default() -> Self {
        Self {
            sent_epoch: None,
            backoff: None,
            doubt_ms: NEVER,
            requested_ms: NEVER,
            doubt_budget: Budget::new(DOUBT_RATE_HZ, DOUBT_BURST_COUNT),
            certificate_ms: NEVER,
            was_pushed: false,
            is_deferred: false,
            pushed_ms: NEVER,
            sent_ms: NEVER,
            overtaken_count: 0,
            unconfirmed_since_ms: None,
            stamp_search: StampSearch::default(),
        }
    }
}

fn get_own_record(context: &Context) -> HeldRecord {
    HeldRecord::from_record(&Record::Certificate(
        context.replica.identity.certificate.clone(),
    ))
}

/// Returns whether no neighbour has confirmed a record of this node, or returned its head.
fn is_unconfirmed(context: &Context) -> bool {
    let replica = &context.replica;
    (replica.ledger.get_head(context.get_own_unit())).is_none_or(|head| head.received_slot == 0)
        && !replica.spread.unconfirmed_ids.is_empty()
}

impl Introduction {
    /// Returns whether few nodes could verify an uplink: the certificate has not been sent, or a
    /// collector has it and it waits in the forwarders' backlog.
    pub fn is_pending(&self, context: &Context, enrolment: &Enrolment, is_known: bool) -> bool {
        let (replica, now_ms) = (&context.replica, context.now_ms);
        let is_waiting = match self.sent_epoch {
            _ if enrolment.is_active(now_ms) => match self.was_pushed {
                true => {
                    context.get_uptime_ms() < MAX_BURST_WAIT_MS
                        && (context.load.idle_share == 0.0
                            || now_ms - context.load.disturbed_ms < BURST_DISTURBANCE_MS)
                        && (enrolment.is_pushing(now_ms) || now_ms - self.pushed_ms < PUSH_PAUSE_MS)
                }
                false => context.get_uptime_ms() < MAX_BACKLOG_WAIT_MS,
            },
            None => !self.was_pushed && replica.ledger.get_head(context.get_own_unit()).is_none(),
            Some(_) => {
                is_known
                    && !self.was_pushed
                    && context.now_ms - self.certificate_ms < ROUND_MS / 2
                    && context.get_uptime_ms() < MAX_BACKLOG_WAIT_MS
            }
        };
        replica.is_own_certificate_new() && replica.get_own_key().epoch == 0 && is_waiting
    }

    /// Takes the id of a record that a broadcast has carried.
    pub fn observe_record(&mut self, context: &Context, id: u64) {
        let is_certificate = (context.replica.records.get(id))
            .is_some_and(|record| record.collection == Collection::Certificates);
        if is_certificate {
            self.pushed_ms = context.now_ms;
        }
        if !self.was_pushed && context.replica.is_own_certificate_new() {
            let own_id = get_own_record(context).id;
            self.was_pushed = own_id == id;
            self.overtaken_count += u32::from(
                is_certificate
                    && id > own_id
                    && context.now_ms - self.sent_ms > OVERTAKING_DELAY_MS,
            );
        }
    }

    /// Call it for a digest with fewer certificates or keys.
    pub fn observe_doubt(&mut self, context: &Context) {
        // A forwarder collects its own runs, so their outcome does not tell whether others know its key.
        let (replica, roster_key) = (&context.replica, context.replica.get_own_key());
        if replica.ledger.get_head(roster_key.unit).is_none()
            || context.is_forwarder() && replica.is_own_certificate_new()
        {
            self.doubt_ms = context.now_ms;
        }
    }

    pub fn observe_request(&mut self, context: &Context, keys: &[KeyId]) {
        let own_key = context.replica.get_own_key();
        if (keys.iter()).any(|key| key.unit == own_key.unit && key.epoch <= own_key.epoch) {
            self.requested_ms = context.now_ms;
        }
    }

    /// Returns whether a copy that is due waits, in a mass enrolment. Forwarders push in the order of the ids,
    /// so pushes of later ones show that none of them has this certificate.
    fn try_defer(&mut self, context: &mut Context) -> bool {
        let now_ms = context.now_ms;
        if self.sent_epoch.is_none() && !std::mem::replace(&mut self.is_deferred, true) {
            let due_ms = now_ms + context.rng.random_range(1..BURST_SPREAD_MS);
            self.backoff = Some((due_ms, 0));
            return !context.is_due(due_ms);
        }
        self.overtaken_count < OVERTAKEN_COUNT
            && now_ms - self.sent_ms < BURST_TIMEOUT_MS - context.get_uptime_ms() / 2
            && !context.is_due(now_ms + BURST_POLL_MS)
    }

    /// `stamp_level` is what a work stamp needs.
    pub fn poll(
        &mut self,
        context: &mut Context,
        sender: &mut Sender,
        is_known: bool,
        stamp_level: usize,
    ) {
        let (key, now_ms) = (context.replica.get_own_key(), context.now_ms);
        let is_unsent = self.sent_epoch != Some(key.epoch);
        // Once the forwarders have pushed a first certificate, a neighbour that has missed it asks.
        let is_spreading = self.was_pushed && key.epoch == 0;
        let is_unpushed = context.replica.is_own_certificate_new() && !is_spreading;
        // No uplink shows then whether a collector has the certificate, and statuses ask for many that are queued.
        let is_enrolling = context.replica.is_own_certificate_new()
            && key.epoch == 0
            && sender.enrolment.is_active(now_ms)
            && context.get_uptime_ms() < MAX_BACKLOG_WAIT_MS;
        let is_new = is_unpushed && (!is_known || is_unsent || is_enrolling);
        let is_in_burst = is_new && is_enrolling;
        let is_requested = now_ms - self.requested_ms < ROUND_MS / 2 && !is_enrolling;
        let is_doubted = now_ms - self.doubt_ms < ROUND_MS
            && now_ms - self.certificate_ms > ROUND_MS
            && self.doubt_budget.has_balance(context.time.now);
        let is_justified = is_new || is_requested || is_doubted;
        self.unconfirmed_since_ms =
            is_unconfirmed(context).then(|| self.unconfirmed_since_ms.unwrap_or(now_ms));
        // Its roster may be newer than any other, and no request reaches a node that receives nothing.
        let is_blind = !is_justified
            && (self.unconfirmed_since_ms).is_some_and(|since_ms| {
                now_ms - since_ms.max(context.peers.heard_ms) >= STARTUP_MS
            });
        if !(is_justified || is_blind) || !context.replica.directory.is_current(key) {
            self.backoff.take_if(|(due_ms, _)| now_ms >= *due_ms);
            return;
        }
        let (due_ms, attempt_count) = *self.backoff.get_or_insert_with(|| match is_new {
            true if key.epoch == 0 && is_unsent => {
                (now_ms + context.rng.random_range(0..ENROLMENT_SPREAD_MS), 0)
            }
            _ if is_requested || is_unsent => (now_ms, 0),
            _ => (now_ms + INTERVAL_MS, 0),
        });
        if !context.is_due(due_ms) || is_in_burst && self.try_defer(context) {
            return;
        }
        // Units that start together take turns. A key change, the first copies and a few later ones do not wait.
        let is_prompt = is_new && (key.epoch > 0 || attempt_count < 2)
            || attempt_count % FORCED_ATTEMPT_INTERVAL == FORCED_ATTEMPT_INTERVAL - 1;
        if !sender.has_airtime(context, is_prompt) && !is_in_burst {
            self.backoff = Some((
                now_ms + context.rng.random_range(1..MAX_INTERVAL_MS),
                attempt_count + 1,
            ));
            return;
        }
        let record = get_own_record(context);
        // The neighbours of a node that gets no answer may be flooded although it is not.
        let is_flooded = stamp_level > 0 || context.link.radio.is_flooded(now_ms);
        let stamp = match is_flooded
            || attempt_count >= if key.epoch == 0 && !is_in_burst { 2 } else { 6 }
        {
            true => (self.stamp_search).advance(
                compute_wire_id(&record),
                context.time.unix_ms,
                stamp_level,
            ),
            false => Some(0),
        };
        let Some(stamp) = stamp else {
            context.is_due(now_ms + STAMP_STEP_INTERVAL_MS);
            return;
        };
        let doubled_ms = INTERVAL_MS << (2 + attempt_count.min(8));
        let wait_ms = match key.epoch > 0 && attempt_count < PROMPT_ATTEMPT_COUNT {
            true => PROMPT_INTERVAL_MS,
            false if is_in_burst => BURST_INTERVAL_MS,
            false if is_blind => MAX_BLIND_INTERVAL_MS.min(doubled_ms),
            false => MAX_INTERVAL_MS.min(doubled_ms),
        };
        let due_ms = now_ms + context.rng.random_range(wait_ms / 2..wait_ms * 3 / 2);
        context.is_due(due_ms);
        (self.backoff, self.sent_epoch, self.requested_ms) =
            (Some((due_ms, attempt_count + 1)), Some(key.epoch), NEVER);
        (self.sent_ms, self.overtaken_count) = (now_ms, 0);
        self.doubt_budget
            .charge(if is_new || is_requested || is_blind {
                0.0
            } else {
                1.0
            });
        sender.send_directly(
            context,
            &record,
            Credential::Stamp(stamp),
            FrameType::Record,
            None,
        );
    }
}
