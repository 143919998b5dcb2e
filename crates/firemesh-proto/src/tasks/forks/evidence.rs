//! The bundles that this node publishes, so that the holder of a conflicting run can make the proof.

use std::sync::Arc;

use firemesh_dissemination::context::Received;
use firemesh_dissemination::rounds::RoundTiming;
use firemesh_dissemination::wire::item::{Notice, NoticeKind};
use firemesh_log::{decode_bundle_header, decode_bundle_slot};
use firemesh_replica::item::ItemId;
use firemesh_types::{KeyId, UnitId};
use rand::Rng;

use super::Context;
use super::history_search::is_audited;
use super::notices::{Notices, compute_airtime_s, is_airtime_idle, is_paused};
use super::request_log::{RequestLog, RunId};
use crate::parameters::*;

const MAX_PENDING_COUNT: usize = 32;
/// A bundle of up to this many runs is published if no second sender lists it in this time.
const MAX_UNWITNESSED_RUN_COUNT: usize = 3;
const WITNESS_TIMEOUT_MS: Ms = 700;
/// Unless it has a run of its sender, it is published only if that takes at most this much airtime.
const MAX_UNWITNESSED_AIRTIME_S: f64 = 0.003;
const MAX_UNWITNESSED_COUNT: usize = 128;

#[derive(Default)]
pub struct EvidenceQueue {
    /// The bundles that contradict a fingerprint. Oldest first.
    conflicts: Vec<Conflict>,
    requests: RequestLog,
    /// The bundles that only their sender has listed, each with its arrival. Oldest first.
    unwitnessed: Vec<(Received, Ms)>,
}

struct Conflict {
    key: KeyId,
    encoded_bundle: Arc<[u8]>,
    /// True if no other node's notice stands in for this node's.
    is_mandatory: bool,
    /// False once such a notice has come.
    is_urgent: bool,
}

impl EvidenceQueue {
    /// Takes a run that contradicts `notice`. Returns false if its author's budget or the queue refuses it.
    pub fn add_conflict(
        &mut self,
        context: &mut Context,
        notices: &mut Notices,
        notice: &Notice,
        run: RunId,
        encoded_bundle: Arc<[u8]>,
    ) -> bool {
        let is_queued = |conflict: &Conflict| conflict.encoded_bundle == encoded_bundle;
        if self.conflicts.iter().any(is_queued) {
            return true;
        }
        if self.conflicts.len() == MAX_PENDING_COUNT
            && let Some(index) = self.conflicts.iter().position(|held| !held.is_urgent)
        {
            self.conflicts.remove(index);
        }
        let is_allowed = self.conflicts.len() < MAX_PENDING_COUNT
            && notices.charge_answer(context, notice, encoded_bundle.len());
        if is_allowed && let Some(count) = self.requests.add_request(context.now_ms, run, true) {
            self.conflicts.push(Conflict {
                key: run.1,
                is_urgent: true,
                encoded_bundle,
                is_mandatory: context
                    .rng
                    .random_range(0.0..context.load.get_unit_count() as f64)
                    < count,
            });
        }
        is_allowed
    }

    pub fn observe_evidence(&mut self, encoded_bundle: &[u8]) {
        self.conflicts.retain_mut(|held| {
            held.is_urgent &= *held.encoded_bundle != *encoded_bundle;
            held.is_urgent || held.is_mandatory
        });
        (self.unwitnessed).retain(|(item, _)| item.bytes[1..] != *encoded_bundle);
    }

    /// A rogue can aim a branch at nodes that forward nothing, and publishing it is quicker than the
    /// next inventory. Returns whether the bundle awaits a second sender.
    pub fn observe_bundle(&mut self, context: &Context, item: Received) -> bool {
        let is_lossy = context.peers.frame_loss > Some(DISTURBED_LOSS);
        let is_suspect = decode_bundle_header(&item.bytes[1..]).is_some_and(|header| {
            let round = context.timing.to_round(header.slot);
            // Under heavy loss a collector has few runs besides its own.
            let is_collected = (item.sender)
                .is_some_and(|unit| context.selector.is_forwarder(unit, round))
                && (header.keys.len() > 1 || is_lossy);
            let has_senders_run = header.keys.iter().any(|key| Some(key.unit) == item.sender);
            // A lost run looks alike, and a large fleet loses a few each second.
            let is_cheap = !context.is_congested()
                && !is_lossy
                && compute_airtime_s(context, item.bytes.len()) <= MAX_UNWITNESSED_AIRTIME_S;
            let is_small = header.keys.len() <= MAX_UNWITNESSED_RUN_COUNT
                && (has_senders_run && !is_collected || is_cheap);
            // A rogue can add overheard runs to its own. At a start the nodes' forwarder sets differ.
            let is_affordable = is_airtime_idle(context)
                && context.now_ms - context.joined_ms >= STARTUP_MS
                && (item.sender).is_some_and(|unit| !context.selector.is_selected(unit, round));
            (is_small || is_affordable)
                && context.get_slot_age_ms(header.slot) < LIVE_MS
                && !context.selector.is_on_duty(header.slot)
        }) && self.unwitnessed.len() < MAX_UNWITNESSED_COUNT;
        self.unwitnessed
            .extend(is_suspect.then_some((item, context.now_ms)));
        is_suspect
    }

    pub fn observe_listing(&mut self, sender: UnitId, is_listed: impl Fn(ItemId) -> bool) {
        (self.unwitnessed).retain(|(item, _)| item.sender == Some(sender) || !is_listed(item.id));
    }

    /// Returns whether work remains.
    pub fn poll(&mut self, context: &mut Context, notices: &mut Notices) -> bool {
        (self.conflicts).retain(|held| is_audited(context, held.key));
        let is_overdue = |received_ms: Ms| context.now_ms - received_ms >= WITNESS_TIMEOUT_MS;
        // The inventories find what is dropped here.
        self.unwitnessed.retain(|(item, received_ms)| {
            !is_overdue(*received_ms)
                || context.now_ms - received_ms < SEARCH_TIMEOUT_MS && is_hidden(context, item)
        });
        let unwitnessed = (self.unwitnessed.first())
            .filter(|(_, received_ms)| is_overdue(*received_ms) && !is_paused(context))
            .map(|(item, _)| &item.bytes[1..]);
        let find_conflict = |is_urgent| {
            (self.conflicts.iter())
                .find(|held| held.is_urgent == is_urgent)
                .map(|held| &*held.encoded_bundle)
        };
        let candidates = [
            (NoticeKind::Evidence, find_conflict(true).or(unwitnessed)),
            (NoticeKind::BackgroundEvidence, find_conflict(false)),
        ];
        let next = candidates.into_iter().find_map(|(kind, bytes)| {
            let is_turn = notices.is_turn(context, kind, bytes.and_then(decode_bundle_slot));
            Some((kind, bytes.filter(|_| is_turn)?.to_vec()))
        });
        if let Some((kind, bytes)) = next {
            notices.publish(context, kind, &bytes);
            self.conflicts.retain(|held| *held.encoded_bundle != *bytes);
            self.observe_evidence(&bytes);
        }
        !self.conflicts.is_empty() || !self.unwitnessed.is_empty()
    }
}

/// Returns whether the bundle is verified and the only one with some run, although another sender
/// could have listed it.
fn is_hidden(context: &Context, item: &Received) -> bool {
    let (encoded, replica) = (&item.bytes[1..], &context.replica);
    let could_be_listed = context.peers.frame_loss <= Some(DISTURBED_LOSS)
        && context
            .peers
            .iter()
            .any(|peer| Some(peer.unit) != item.sender && context.now_ms - peer.heard_ms < LIVE_MS);
    could_be_listed
        && decode_bundle_header(encoded).is_some_and(|header| {
            header.keys.iter().any(|key| {
                let bundles = replica
                    .history
                    .iter_bundles_of(*key, header.slot..=header.slot);
                is_audited(context, *key) && bundles.eq([encoded])
            })
        })
}
