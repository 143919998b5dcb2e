//! Assembles fragments, and has the records verified. Junk in direct frames gets few checks.

use std::collections::BTreeSet;
use std::sync::Arc;

use firemesh_dissemination::wire::item::Item;
use firemesh_link::budget::Budget;
use firemesh_link::contact::Contact;
use firemesh_link::drops::DropReason;
use firemesh_link::work_stamp::{STAMP_LEVEL_COUNT, find_stamp_level};
use firemesh_log::{decode_bundle_slot, expand_record};
use firemesh_replica::RecordError;
use firemesh_sync::records::compute_record_id;
use firemesh_sync::{Assembler, Fragment};
use firemesh_types::UnitId;

use super::Context;
use crate::composition::{add_record, add_record_from};
use crate::parameters::*;
use crate::wire::sync_frame::compute_record_tag;

const MAX_CHECKED_COUNT: usize = 4096;
/// The failed checks a second without a credential, at a node that has nothing else to verify.
const ISOLATED_CHECK_RATE_HZ: f64 = 1000.0;

pub enum Assembled {
    Head(Arc<[u8]>),
    /// The id of a valid record, new or not.
    Record(u64),
}

pub struct Receiver {
    pub assembler: Assembler,
    /// Apart, so that a forged fragment brings blame on nobody.
    pub direct_assembler: Assembler,
    /// Failed checks of direct frames: without a credential, with a tag, and with each level of stamp.
    plain_budget: Budget,
    tag_budget: Budget,
    pub stamp_budgets: [Budget; STAMP_LEVEL_COUNT],
    /// When each level's budget last refused a stamp.
    stamp_refusals_ms: [Ms; STAMP_LEVEL_COUNT],
    /// The assembled bytes that were valid or had a credential, so that a copy costs no second check.
    checked_ids: BTreeSet<u64>,
}

impl Default for Receiver {
    fn default() -> Self {
        let check_budget = Budget::new(CHECK_RATE_HZ, CHECK_RATE_HZ);
        Self {
            assembler: Assembler::default(),
            direct_assembler: Assembler::default(),
            plain_budget: check_budget,
            tag_budget: check_budget,
            stamp_budgets: [check_budget; STAMP_LEVEL_COUNT],
            stamp_refusals_ms: [NEVER; STAMP_LEVEL_COUNT],
            checked_ids: BTreeSet::new(),
        }
    }
}

impl Receiver {
    /// Returns the level of stamp that is above the junk which this node hears, as its neighbours do.
    pub fn get_stamp_level(&self, now_ms: Ms) -> usize {
        let refused_level = (self.stamp_refusals_ms.iter())
            .rposition(|refused_ms| now_ms - refused_ms < FLOOD_MEMORY_MS);
        refused_level.map_or(0, |level| (level + 1).min(STAMP_LEVEL_COUNT - 1))
    }

    /// Takes a fragment that `sender` has signed.
    pub fn add_fragment(
        &mut self,
        context: &mut Context,
        sender: UnitId,
        fragment: Fragment,
    ) -> Option<Assembled> {
        let (bytes, is_from_one_sender) =
            self.assembler
                .add_fragment(context.now_ms, sender, fragment)?;
        // No record or proof has version 0, which is the first byte of a bundle item.
        if let Some(Item::Bundle(encoded)) = Item::decode(&bytes) {
            // A live bundle is forwarded whole, so it must fit a frame.
            let age_ms = context.get_slot_age_ms(decode_bundle_slot(encoded)?);
            return (age_ms >= LIVE_MS && is_from_one_sender)
                .then(|| Assembled::Head(bytes.into()));
        }
        let bytes = expand_record(&bytes);
        match add_record_from(
            context,
            is_from_one_sender.then_some(sender),
            fragment.is_proof,
            &bytes,
        ) {
            Ok(()) => {
                self.assembler.remove_record(fragment.checksum);
                return Some(Assembled::Record(compute_record_id(&bytes)));
            }
            Err(RecordError::Invalid) if is_from_one_sender => context.blame_sender(sender),
            Err(RecordError::Invalid) => {}
            Err(RecordError::UnknownKey(key)) => {
                context.peers.get_mut(sender)?.unknown_key = Some(key)
            }
        }
        None
    }

    /// Only a record that adds nothing costs budget. A proof's check is too slow for an unknown sender.
    pub fn add_direct_fragment(
        &mut self,
        context: &mut Context,
        contact: &Contact,
        sender: UnitId,
        fragment: Fragment,
        credential: u32,
    ) -> Result<(), DropReason> {
        if fragment.is_proof {
            return Err(DropReason::Malformed);
        }
        let Some((bytes, _)) =
            (self.direct_assembler).add_fragment(context.now_ms, sender, fragment)
        else {
            return Err(DropReason::NotAddressed);
        };
        self.direct_assembler.remove_record(fragment.checksum);
        let id = compute_record_id(&bytes);
        if self.checked_ids.contains(&id) || context.replica.records.get(id).is_some() {
            return Err(DropReason::Duplicate);
        }
        let is_tagged = context.is_credible(sender)
            && (context.get_receive_key(sender))
                .is_some_and(|key| compute_record_tag(&key, id) == credential);
        // A revoked device can send direct frames for good, under the fallback key.
        if !is_tagged && context.replica.needs_trusted_sender(&bytes) {
            return Err(DropReason::UnknownSender);
        }
        let stamp_level = find_stamp_level(id, context.time.unix_ms, credential);
        let budget = match stamp_level {
            _ if is_tagged => &mut self.tag_budget,
            Some(level) => &mut self.stamp_budgets[level],
            None => {
                let rate_hz = match contact.is_isolated(context.now_ms) {
                    true => ISOLATED_CHECK_RATE_HZ,
                    false => FAILED_CHECK_RATE_HZ,
                };
                self.plain_budget.set_rate(rate_hz, CHECK_RATE_HZ);
                &mut self.plain_budget
            }
        };
        if !budget.has_balance(context.time.now) {
            if let Some(level) = stamp_level {
                self.stamp_refusals_ms[level] = context.now_ms;
            }
            return Err(DropReason::OverBudget);
        }
        let result = add_record(context, false, &expand_record(&bytes));
        let is_new = !context.replica.spread.new_records.is_empty();
        // A message can be of use later, once its certificate is held or its key's rate allows it.
        let is_final = match result {
            Ok(()) => !firemesh_log::is_message(&bytes),
            Err(error) => error == RecordError::Invalid && (is_tagged || stamp_level.is_some()),
        };
        if self.checked_ids.len() == MAX_CHECKED_COUNT {
            self.checked_ids.clear();
        }
        self.checked_ids.extend(is_final.then_some(id));
        budget.charge(if is_new { 0.0 } else { 1.0 });
        if is_tagged && result == Err(RecordError::Invalid) {
            context.blame_sender(sender);
        }
        match result {
            Ok(()) if is_new => Ok(()),
            Ok(()) => Err(DropReason::Duplicate),
            Err(_) => Err(DropReason::BadSignature),
        }
    }
}
