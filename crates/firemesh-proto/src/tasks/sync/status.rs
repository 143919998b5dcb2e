//! Sends a status when the node and its neighbours may be unable to read each other.

use std::collections::BTreeMap;

use firemesh_link::budget::Budget;
use firemesh_link::contact::Contact;
use firemesh_link::radio::Ticket;
use firemesh_sync::{Collection, Contention, MAX_UNKNOWN_KEY_COUNT, Status, SyncMessage};
use firemesh_types::{FrameType, KeyId, UnitId};
use rand::Rng;

use super::Context;
use crate::parameters::*;
use crate::wire::sync_frame::encode_sync_frame;

/// For the statuses that tell a silent unit's group the hop key epoch, and for those that a liar can cause.
const ANNOUNCEMENT_SHARE: Share = define_share(0.005, 0.5, 9, 1.0);
const STALL_SHARE: Share = define_share(0.005, 6.0, 20, 4.0);
/// The time between two statuses of one fallback window, and of a node that does not know its neighbours' window.
const REPEAT_INTERVAL_MS: Ms = 25;
const SEARCH_INTERVAL_MS: Ms = 80;
/// A status is sent this far into the window at most, so that its answer arrives within it.
const WINDOW_SPREAD_MS: Ms = 40;
/// While this many others have asked for the hop key, one of their statuses arrives, so the node repeats none.
const MIN_CROWD_COUNT: usize = 4;
const CROWD_MS: Ms = 2000;
const MAX_CROWD_COUNT: usize = 128;
/// Fewer neighbours may all be silent by chance.
const MIN_BLACKOUT_NEIGHBOUR_COUNT: usize = 16;
/// With this many neighbours, a group asks within seconds at the rate of announcements.
const MIN_GROUP_NEIGHBOUR_COUNT: usize = 16;
/// How long the senders of unverifiable frames have to introduce themselves before they are asked.
const CERTIFICATE_REQUEST_DELAY_MS: Ms = 200;
/// After this long without a confirmation, a node's own records leave it by direct requests too.
const CONFIRMATION_TIMEOUT_MS: Ms = 2000;

pub struct StatusSender {
    hop_key_contention: Contention,
    /// The units that have asked for the same hop key. They stand in for the neighbours while the node has no picture.
    crowd: BTreeMap<UnitId, Ms>,
    period_index: Option<i64>,
    /// When the next status of this period is due, whether it has the summary, and whether it is repeated.
    pending: Option<(Ms, bool, bool)>,
    has_checked_hop_key: bool,
    /// When a status last named a hop key that this node lacks.
    later_key_ms: Ms,
    certificate_contention: Contention,
    /// The least keys that the senders of unverifiable frames may have, and when to ask for them.
    unknown_keys: Vec<KeyId>,
    unknown_keys_due_ms: Ms,
    /// When the node last had no unconfirmed record, and when a neighbour last seemed unable to verify it.
    confirmed_ms: Ms,
    pub stalled_ms: Ms,
    /// When a status last had the summary.
    pub summary_ms: Ms,
    offer_due_ms: Ms,
    announcement_budget: Budget,
    stall_budget: Budget,
}

impl Default for StatusSender {
    fn default() -> Self {
        Self {
            hop_key_contention: Contention::default(),
            crowd: BTreeMap::new(),
            period_index: None,
            pending: None,
            has_checked_hop_key: false,
            later_key_ms: NEVER,
            certificate_contention: Contention::default(),
            unknown_keys: Vec::new(),
            unknown_keys_due_ms: NEVER,
            confirmed_ms: NEVER,
            stalled_ms: NEVER,
            summary_ms: NEVER,
            offer_due_ms: NEVER,
            announcement_budget: Budget::default(),
            stall_budget: Budget::default(),
        }
    }
}

impl StatusSender {
    /// Returns when to poll.
    pub fn observe_unverified_sender(&mut self, context: &Context, unit: UnitId) -> Ms {
        if self.unknown_keys.is_empty() {
            self.unknown_keys_due_ms = context.now_ms + CERTIFICATE_REQUEST_DELAY_MS;
        }
        if self.unknown_keys.len() < MAX_UNKNOWN_KEY_COUNT
            && self.unknown_keys.iter().all(|key| key.unit != unit)
        {
            let newest = context.replica.directory.get_certificates(unit).last();
            let epoch = newest.map_or(0, |certificate| certificate.key.epoch.saturating_add(1));
            self.unknown_keys.push(KeyId { unit, epoch });
        }
        self.unknown_keys_due_ms
    }

    pub fn observe_status(&mut self, context: &Context, unit: UnitId, status: &Status) {
        let epoch = status.key_epoch;
        if epoch < u16::MAX
            && (context.replica.directory)
                .get_certificate(KeyId { unit, epoch })
                .is_none()
        {
            self.observe_unverified_sender(context, unit);
        }
        if !context.link.hop_schedule.has_key(status.hop_key_epoch) {
            self.later_key_ms = context.now_ms;
        }
        // A sender that blames this node for a conflicting certificate needs its summary.
        if status.summary.is_some()
            && (status.unknown_keys.iter()).any(|key| key.unit == context.get_own_unit())
        {
            self.stalled_ms = context.now_ms;
        }
        if !status.unknown_keys.is_empty() {
            self.certificate_contention.reset();
        } else if status.hop_key_epoch == get_known_epoch(context) {
            self.hop_key_contention.reset();
            if self.crowd.len() < MAX_CROWD_COUNT {
                self.crowd.insert(unit, context.now_ms);
            }
        }
    }

    /// Returns true once in each period in which the node asks for the hop key.
    pub fn poll(&mut self, context: &mut Context, contact: &Contact) -> bool {
        let now_ms = context.now_ms;
        self.request_certificates(context);
        // Receipts and proofs are left out, because a whole fleet can have those at once.
        let is_offered = |collection: &Collection| {
            !matches!(
                collection,
                Collection::Proofs | Collection::Messages | Collection::Receipts
            )
        };
        if !(context.replica.spread.unconfirmed_ids.values()).any(is_offered) {
            self.confirmed_ms = now_ms;
        }
        // On a hopping radio, records that are not public are answered only outside the fallback window.
        if now_ms >= self.offer_due_ms {
            self.offer_due_ms = now_ms + context.rng.random_range(ROUND_MS / 2..3 * ROUND_MS / 2);
            if self.has_offer(context)
                || now_ms - self.stalled_ms < ISOLATION_MS
                    && context.try_spend_share(
                        &mut self.stall_budget,
                        STALL_SHARE,
                        STALL_SHARE.frame_bytes,
                    )
            {
                self.send_status(context, Vec::new(), true);
            }
        }
        let schedule = &context.link.hop_schedule;
        // Without the mesh's time, the node does not know when its neighbours listen.
        let (is_open, interval_ms) = match schedule.is_searching() {
            true => (schedule.is_on_fallback_key(), SEARCH_INTERVAL_MS),
            false => (schedule.is_in_fallback_window(), REPEAT_INTERVAL_MS),
        };
        if !is_open {
            return false;
        }
        let is_new_period =
            self.period_index.replace(schedule.get_period_index()) != self.period_index;
        let lacks_hop_key = is_new_period && self.start_period(context, contact);
        if let Some((due_ms, has_summary, is_repeated)) = self.pending
            && context.is_due(due_ms)
        {
            self.send_status(context, Vec::new(), has_summary);
            let due_ms = now_ms + interval_ms + context.rng.random_range(0..10);
            self.pending = is_repeated.then_some((due_ms, has_summary, true));
            context.is_due(due_ms);
        }
        if self.crowd.len() >= MIN_CROWD_COUNT && self.has_checked_hop_key {
            self.pending
                .take_if(|(due_ms, _, is_repeated)| *is_repeated && *due_ms > now_ms);
        }
        lacks_hop_key
    }

    /// Returns whether the node may lack the hop key.
    fn start_period(&mut self, context: &mut Context, contact: &Contact) -> bool {
        let (now_ms, replica, schedule) =
            (context.now_ms, &context.replica, &context.link.hop_schedule);
        self.crowd
            .retain(|_, heard_ms| now_ms - *heard_ms < CROWD_MS);
        let is_required = !context.link.may_send_positions(replica) && !schedule.is_searching();
        // A node on another key still gets its neighbours' frames in each fallback window, or unreadable
        // ones. In a blackout no status suppresses another, and all together fill half of the channel.
        let is_jammed = context.link.radio.get_silence_ms(now_ms) > 2 * ROUND_MS
            && context.selector.neighbour_count >= MIN_BLACKOUT_NEIGHBOUR_COUNT;
        // Junk and replays under an earlier key reach every node. A large group that works needs
        // only one of its forwarders to ask, so their statuses count as announcements.
        let is_in_large_group = !contact.is_isolated(now_ms)
            && context.selector.neighbour_count >= MIN_GROUP_NEIGHBOUR_COUNT;
        let has_group_request = is_in_large_group && contact.has_undecryptable_traffic(now_ms);
        let is_useful = !is_jammed
            && (schedule.is_searching()
                || contact.may_lack_hop_key(now_ms) && !is_in_large_group
                || now_ms - self.later_key_ms < ISOLATION_MS);
        let (has_summary, is_current) = (
            // Nodes without the mesh's time send no digests.
            !schedule.is_key_unchecked() || schedule.is_searching(),
            replica.directory.is_current(replica.get_own_key()),
        );
        let node_count = context.selector.neighbour_count.max(self.crowd.len() + 1);
        // One answer serves all nodes that start together. Forged statuses cannot suppress a node's first.
        let is_selected = is_required
            && (self.crowd.len() < MIN_CROWD_COUNT || !self.has_checked_hop_key)
            || (is_required || is_useful)
                && (self.hop_key_contention).draw(now_ms, 3, node_count, &mut context.rng);
        self.has_checked_hop_key |= is_required;
        let has_offer = self.has_offer(context);
        self.pending = if is_selected {
            Some((now_ms, has_summary || has_offer, is_current))
        } else if has_offer
            || (has_group_request || is_unit_silent_after_change(context))
                && context.try_spend_share(
                    &mut self.announcement_budget,
                    ANNOUNCEMENT_SHARE,
                    ANNOUNCEMENT_SHARE.frame_bytes,
                )
        {
            Some((
                now_ms + context.rng.random_range(5..WINDOW_SPREAD_MS),
                has_offer,
                false,
            ))
        } else {
            None
        };
        is_required || is_useful || has_group_request
    }

    /// Returns whether the node may hold records that its broadcasts cannot deliver.
    fn has_offer(&self, context: &Context) -> bool {
        let replica = &context.replica;
        !replica.directory.is_current(replica.get_own_key())
            || replica
                .directory
                .get_trusted_kind(context.get_own_unit())
                .is_none()
            || context.link.has_missed_hop_key(replica)
            || context.now_ms - self.confirmed_ms > CONFIRMATION_TIMEOUT_MS
    }

    fn request_certificates(&mut self, context: &mut Context) {
        if self.unknown_keys.is_empty() || !context.is_due(self.unknown_keys_due_ms) {
            return;
        }
        let (mut keys, now_ms) = (std::mem::take(&mut self.unknown_keys), context.now_ms);
        keys.retain(|key| {
            let newest = context.replica.directory.get_certificates(key.unit).last();
            newest.is_none_or(|certificate| certificate.key < *key)
        });
        // The names in a flood are junk. A new unit then introduces itself, with a work stamp.
        let is_flooded =
            context.link.radio.is_flooded(now_ms) || context.link.radio.is_overrun(now_ms);
        let node_count = context.selector.neighbour_count.max(self.crowd.len() + 1);
        if !keys.is_empty()
            && !is_flooded
            && (self.certificate_contention).draw(now_ms, 1, node_count, &mut context.rng)
        {
            // A blamed sender may have another certificate for one id, which only a summary shows.
            let is_blamed = |key: &KeyId| {
                (context.link).is_ignored(now_ms, &context.replica.directory, key.unit)
            };
            let has_summary = keys.iter().any(is_blamed);
            self.send_status(context, keys, has_summary);
        }
    }

    fn send_status(&mut self, context: &mut Context, unknown_keys: Vec<KeyId>, has_summary: bool) {
        let (replica, key) = (&context.replica, context.replica.get_own_key());
        if has_summary {
            self.summary_ms = context.now_ms;
        }
        let status = Status {
            hop_key_epoch: get_known_epoch(context),
            // A node that knows of its retirement needs no answer about it.
            key_epoch: if replica.directory.is_current(key) {
                key.epoch
            } else {
                u16::MAX
            },
            unknown_keys,
            summary: has_summary.then(|| {
                let mut summary = replica.summarize_records(context.time.slot as u8);
                summary.head_count = summary.get_state(Collection::Certificates).count as u16;
                summary
            }),
        };
        let frame = encode_sync_frame(key.unit, &SyncMessage::Status(status), 0);
        context.transmit(frame, FrameType::Record, Ticket::None);
    }
}

/// A unit that has missed the hop key looks silent. It may be in a group that works, and so have no
/// reason to ask until it is told the epoch.
fn is_unit_silent_after_change(context: &Context) -> bool {
    let (replica, oldest_slot) = (
        &context.replica,
        context.time.slot.saturating_sub(
            context
                .timing
                .count_slots(LIVE_MS + context.timing.get_far_delay_ms()),
        ),
    );
    replica.records.get_active_hop_epoch() > 0
        && (replica.directory.iter_current()).any(|unit| {
            !replica.directory.is_imported(unit)
                && replica.ledger.get_head_slot(unit, &replica.directory) < oldest_slot
        })
}

/// Returns the epoch up to which no answer is of use. That includes a key in use which the node
/// cannot unwrap.
fn get_known_epoch(context: &Context) -> u32 {
    let schedule = &context.link.hop_schedule;
    match schedule.is_searching() {
        true => schedule.find_gapless_epoch(),
        false => (schedule.get_epoch()).max(context.replica.records.get_active_hop_epoch()),
    }
}
