//! Finds forks whose branches no one node holds, by a continuous audit of the history.
//!
//! 1. An **inventory** lists its author's bundles in a range of slots.
//! 2. A node that holds another bundle there publishes **fingerprints** of its runs.
//! 3. A node whose run contradicts a fingerprint publishes that bundle as **evidence**, from which
//!    the other holder makes the proof.
//!
//! An honest author holds at most one of two conflicting runs, so step 2 follows for the other. No
//! slot is ever finished, and every node writes inventories, so a lost notice, an overload or a lie
//! only delays the proof. `docs/protocol.md` has the rules, and `journal/fork-audit.md` the reasons.

mod backoff;
mod evidence;
mod fingerprints;
mod history_search;
mod inventories;
mod notices;
mod request_log;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use firemesh_dissemination::context::{Received, to_own_item};
use firemesh_dissemination::define_context;
use firemesh_dissemination::wire::item::{Item, Notice, NoticeKind, encode_notice};
use firemesh_replica::item::ItemId;
use firemesh_replica::reload_queue::ReloadReason;
use firemesh_types::UnitId;

use self::evidence::EvidenceQueue;
use self::fingerprints::FingerprintQueue;
pub use self::history_search::compare_with_history;
use self::history_search::{compare_with_memory, get_overlap_slots};
use self::inventories::InventorySchedule;
use self::notices::Notices;
use crate::parameters::*;
use crate::tasks::no_time_notices::NoTimeNotices;
use crate::wire::fingerprints::Fingerprints;
use crate::wire::inventory::Inventory;

define_context! {
    read: [Convergence, Link, Load, Peers, Selector],
    write: [Activity, Outbox, Outputs, Random, Replica, Store, Timer],
}

const POLL_INTERVAL_MS: Ms = 25;
/// Between two steps of a reload. Liars can keep a node reading, and the whole history takes 186 steps.
const RELOAD_INTERVAL_MS: Ms = 10;

#[derive(Default)]
pub struct ForkAudit {
    /// They travel as the notices of the audit do, within the same budgets.
    pub no_time_notices: NoTimeNotices,
    notices: Notices,
    inventories: InventorySchedule,
    fingerprints: FingerprintQueue,
    evidence: EvidenceQueue,
    /// When a poll next has anything to do.
    due_ms: Ms,
    reload_due_ms: Ms,
}

impl ForkAudit {
    pub fn start_slot(&mut self, context: &mut Context) {
        if let Some(content) = self.no_time_notices.take_due_content(&mut context.narrow()) {
            self.notices.publish(context, NoticeKind::NoTime, &content);
            let (identity, slot) = (&context.replica.identity, context.time.slot);
            let item = encode_notice(identity, slot, NoticeKind::NoTime, &content);
            (self.no_time_notices).set_item(context.get_own_unit(), slot, item.into());
        }
        self.inventories.start_slot(context, &mut self.notices);
        self.notices.repeat_unconfirmed(context);
        self.due_ms = context.now_ms;
    }

    pub fn poll(&mut self, context: &mut Context) {
        if context.replica.history.has_reload_request() && context.is_due(self.reload_due_ms) {
            self.poll_reloads(context);
        }
        if !context.is_due(self.due_ms) {
            return;
        }
        let has_work = [
            self.evidence.poll(context, &mut self.notices),
            self.fingerprints.poll(context, &mut self.notices),
            self.inventories.poll(context, &mut self.notices),
        ];
        self.due_ms = match has_work.contains(&true) {
            true => context.now_ms + POLL_INTERVAL_MS,
            false => Ms::MAX,
        };
        context.is_due(self.due_ms);
    }

    /// Acts on a notice and forwards it, if it is authentic and within its author's budget.
    pub fn handle_notice(&mut self, context: &mut Context, notice: &Notice, item: &Received) {
        if self.notices.admit(context, notice, item) {
            self.act_on_notice(context, notice, Some(&item.bytes));
        }
    }

    /// Takes a notice from the backhaul, whatever its age. The radio gets it only while it is live.
    pub fn import_notice(&mut self, context: &mut Context, item: Arc<[u8]>, has_radio: bool) {
        let Some(Item::Notice(notice)) = Item::decode(&item) else {
            return;
        };
        if notice.kind == NoticeKind::NoTime
            && self.no_time_notices.is_news(context, &notice)
            && context.is_credible(notice.author)
            && (context.replica.directory.get_current(notice.author))
                .is_some_and(|certificate| notice.is_signed_by(certificate))
        {
            let signed_ms = context.now_ms - context.get_slot_age_ms(notice.slot).max(0);
            (self.no_time_notices).observe_notice(signed_ms, &notice, &item);
            let received = to_own_item(item.clone());
            if has_radio
                && !context.store.contains(received.id)
                && self.notices.admit(context, &notice, &received)
                && !context.is_forwarder()
            {
                context.advertise_for(VOLUNTEER_MS);
            }
        }
    }

    /// With the notice's `item`, this is repeated without it once the evicted bundles that it concerns are reloaded.
    fn act_on_notice(&mut self, context: &mut Context, notice: &Notice, item: Option<&Arc<[u8]>>) {
        let (notices, fingerprints) = (&mut self.notices, &mut self.fingerprints);
        let (mut slots, mut units) = (Vec::new(), Vec::new());
        match notice.kind {
            NoticeKind::Inventory | NoticeKind::GapInventory => {
                if let Some(inventory) = Inventory::decode(notice.content) {
                    let (requests, compared_slots) =
                        (self.inventories).compare(context, notice, &inventory, item.is_none());
                    for request in requests {
                        fingerprints.add_request(context, notices, notice, request);
                    }
                    slots.extend(compared_slots.into_iter().map(|slot| slot..slot + 1));
                    let intervals = (0..=u16::MAX)
                        .map(UnitId)
                        .zip(&inventory.coverage.intervals);
                    units.extend(intervals.filter_map(|(unit, held)| held.first().map(|_| unit)));
                }
            }
            NoticeKind::Fingerprints | NoticeKind::BackgroundFingerprints => {
                if let Some(published) = Fingerprints::decode(notice.content) {
                    fingerprints.compare(context, notices, &mut self.evidence, notice, &published);
                    let spans = published
                        .groups
                        .iter()
                        .flat_map(|group| &group.fingerprints);
                    (slots, units) = spans
                        .map(|(span, _)| (get_overlap_slots(span), span.key.unit))
                        .unzip();
                    slots.sort_by_key(|slots| slots.start);
                }
            }
            NoticeKind::Evidence | NoticeKind::BackgroundEvidence => {
                if let Ok(bundle) = context.decode_bundle(notice.content) {
                    compare_with_history(context, &bundle, notice.content);
                }
                self.evidence.observe_evidence(notice.content);
            }
            NoticeKind::NoTime => {
                if let Some(item) = item {
                    (self.no_time_notices).observe_notice(context.now_ms, notice, item);
                }
            }
        }
        if let Some(item) = item {
            let make_reason = || ReloadReason::Notice(item.clone());
            (context.replica.history).request_reload(slots, Some(units), make_reason);
        }
        self.due_ms = context.now_ms;
    }

    fn poll_reloads(&mut self, context: &mut Context) {
        match context.replica.history.poll_reloads(context.outputs) {
            Some(ReloadReason::Bundle(encoded)) => {
                if let Ok(bundle) = context.decode_bundle(&encoded) {
                    compare_with_memory(context, &bundle, &encoded);
                }
            }
            Some(ReloadReason::Notice(item)) => {
                if let Some(Item::Notice(notice)) = Item::decode(&item) {
                    self.act_on_notice(context, &notice, None);
                }
            }
            Some(ReloadReason::Inventory(slots)) => {
                // Without the files, an empty list would draw the fingerprints of every run.
                let history = &context.replica.history;
                if history
                    .iter_bundles(slots.start..=slots.end - 1)
                    .next()
                    .is_some()
                {
                    (self.inventories).publish_inventory(context, &mut self.notices, slots);
                }
            }
            None => {}
        }
        self.reload_due_ms = context.now_ms + RELOAD_INTERVAL_MS;
        context.is_due(self.reload_due_ms);
    }

    /// Takes a bundle that is new to the store, and not yet verified.
    pub fn observe_bundle(&mut self, context: &Context, item: Received) {
        if self.evidence.observe_bundle(context, item) {
            self.due_ms = context.now_ms;
        }
    }

    /// Takes the items that `sender` has listed or sent.
    pub fn observe_listing(&mut self, sender: UnitId, is_listed: impl Fn(ItemId) -> bool) {
        self.notices.observe_listing(&is_listed);
        self.evidence.observe_listing(sender, &is_listed);
    }
}
