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

use firemesh_dissemination::context::Received;
use firemesh_dissemination::define_context;
use firemesh_dissemination::wire::item::{Notice, NoticeKind};
use firemesh_replica::item::ItemId;
use firemesh_types::UnitId;

use self::evidence::EvidenceQueue;
use self::fingerprints::FingerprintQueue;
pub use self::history_search::compare_with_history;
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
}

impl ForkAudit {
    pub fn start_slot(&mut self, context: &mut Context) {
        if let Some(content) = self.no_time_notices.take_due_content(&mut context.narrow()) {
            self.notices.publish(context, NoticeKind::NoTime, &content);
        }
        self.inventories.start_slot(context, &mut self.notices);
        self.notices.repeat_unconfirmed(context);
        self.due_ms = context.now_ms;
    }

    pub fn poll(&mut self, context: &mut Context) {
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
        if !self.notices.admit(context, notice, item) {
            return;
        }
        let (notices, fingerprints) = (&mut self.notices, &mut self.fingerprints);
        match notice.kind {
            NoticeKind::Inventory | NoticeKind::GapInventory => {
                if let Some(inventory) = Inventory::decode(notice.content) {
                    for request in self.inventories.compare(context, notice, &inventory) {
                        fingerprints.add_request(context, notices, notice, request);
                    }
                }
            }
            NoticeKind::Fingerprints | NoticeKind::BackgroundFingerprints => {
                if let Some(published) = Fingerprints::decode(notice.content) {
                    fingerprints.compare(context, notices, &mut self.evidence, notice, &published);
                }
            }
            NoticeKind::Evidence | NoticeKind::BackgroundEvidence => {
                if let Ok(bundle) = context.decode_bundle(notice.content) {
                    compare_with_history(context, &bundle, notice.content);
                }
                self.evidence.observe_evidence(notice.content);
            }
            NoticeKind::NoTime => self.no_time_notices.observe_notice(context.now_ms, notice),
        }
        self.due_ms = context.now_ms;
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
