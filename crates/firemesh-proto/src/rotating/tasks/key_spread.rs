//! Takes the records that come in frames of their own, and brings the hop key to nodes that have
//! missed it.

use std::collections::BTreeSet;

use firemesh_types::{FrameType, UnitId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::surveyor::Surveyor;
use crate::common::budget::Budget;
use crate::common::drops::DropReason;
use crate::common::records::compute_record_id;
use crate::common::work_stamp::is_valid_stamp;
use crate::rotating::context::Context;
use crate::rotating::parameters::*;
use crate::rotating::state::radio::Ticket;
use crate::rotating::wire::record::{compute_record_tag, decode_record_body, encode_record_frame};
use crate::rotating::wire::{FrameKind, Header};

#[derive(Default)]
pub struct KeySpread {
    /// When this fallback window's chance to send comes. `None` outside a window.
    window_due_ms: Option<Ms>,
    /// When this node may next ask for the hop key, and next answer such a request.
    request_ms: Ms,
    answer_ms: Ms,
    /// Failed signature checks of record frames: without a credential, and with one.
    check_budgets: [Budget; 2],
    /// The records with a credential that added nothing, so that a copy costs no second check.
    useless_ids: BTreeSet<u64>,
}

impl KeySpread {
    /// Verifies and adds a record from a frame of its own. Only a useless one costs budget.
    pub fn handle_record(
        &mut self,
        context: &mut Context,
        sender: UnitId,
        body: &[u8],
    ) -> Result<(), DropReason> {
        let (bytes, credential) = decode_record_body(body)
            .filter(|(bytes, _)| bytes.len() >= MIN_RECORD_BYTES)
            .ok_or(DropReason::Malformed)?;
        let id = compute_record_id(bytes);
        if context.replica.records.get(id).is_some() || self.useless_ids.contains(&id) {
            return Err(DropReason::Duplicate);
        }
        let is_tagged = context.is_credible(sender)
            && (context.get_receive_key(sender))
                .is_some_and(|key| compute_record_tag(&key, id) == credential);
        let has_credential = is_tagged || is_valid_stamp(id, context.time.unix_ms, credential);
        let budget = &mut self.check_budgets[usize::from(has_credential)];
        let rate_hz = if has_credential {
            CHECK_RATE_HZ
        } else {
            FAILED_CHECK_RATE_HZ
        };
        budget.set_rate(rate_hz, CHECK_RATE_HZ);
        if !budget.has_balance(context.time.now) {
            return Err(DropReason::OverBudget);
        }
        let result = context.add_record(false, bytes);
        if context.replica.records.get(id).is_none() {
            budget.charge(1.0);
            if self.useless_ids.len() == MAX_USELESS_RECORD_COUNT {
                self.useless_ids.clear();
            }
            self.useless_ids.extend(has_credential.then_some(id));
            if is_tagged && result.is_err() {
                context.blame_sender(sender);
            }
            return Err(result.map_or(DropReason::BadSignature, |()| DropReason::Duplicate));
        }
        // The sender uses that key, so its other chunks can follow once this node does too.
        let (replica, now_ms) = (&mut context.replica, context.time.unix_ms);
        let active = replica
            .records
            .iter_hop_chunks()
            .filter(|chunk| chunk.activation_ms <= now_ms);
        replica.hop_schedule.add_chunks(&replica.identity, active);
        Ok(())
    }

    /// Anyone can ask, so a node answers a few times in each window at most.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        unit: UnitId,
        body: &[u8],
    ) -> Result<(), DropReason> {
        let epoch = u32::from_be_bytes(body.try_into().map_err(|_| DropReason::Malformed)?);
        if epoch >= context.replica.records.get_active_hop_epoch() {
            return Err(DropReason::NotAddressed);
        }
        if context.now_ms < self.answer_ms || !context.replica.hop_schedule.is_in_fallback_window()
        {
            return Err(DropReason::OverBudget);
        }
        self.answer_ms = context.now_ms + KEY_REQUEST_INTERVAL_MS;
        if context.is_member() || context.draw_contention(0) {
            send_hop_records(context, unit);
        }
        Ok(())
    }

    pub fn poll(&mut self, context: &mut Context, surveyor: &Surveyor) {
        if !context.replica.hop_schedule.is_in_fallback_window() {
            self.window_due_ms = None;
        } else if !context.replica.may_send_positions() {
            if context.is_due(self.request_ms) {
                self.request_ms = context.now_ms
                    + KEY_REQUEST_INTERVAL_MS
                    + context.replica.rng.random_range(0..10);
                context.is_due(self.request_ms);
                let epoch = context.replica.hop_schedule.get_epoch();
                let (kind, sender) = (FrameKind::KeyRequest, context.get_own_unit());
                let frame = [&Header { kind, sender }.encode()[..], &epoch.to_be_bytes()].concat();
                context.transmit(frame, FrameType::Record, Ticket::None);
            }
        } else if context.replica.records.get_active_hop_epoch() > 0 {
            let due_ms = self.window_due_ms.get_or_insert_with(|| {
                context.now_ms + context.replica.rng.random_range(5..WINDOW_SPREAD_MS)
            });
            if context.is_due(*due_ms) {
                *due_ms = Ms::MAX;
                offer_hop_key(context, surveyor);
            }
        }
    }
}

/// A unit that has missed the hop key hears nothing but the fallback window, and looks silent.
fn offer_hop_key(context: &mut Context, surveyor: &Surveyor) {
    let (directory, own_index) = (
        &context.replica.directory,
        context.get_own_unit().to_index(),
    );
    let oldest_slot = context
        .time
        .slot
        .saturating_sub(context.timing.count_slots(LIVE_MS));
    let silent = Vec::from_iter(
        directory
            .iter_current()
            .filter(|unit| context.ledger.get_head_slot(*unit, directory) < oldest_slot),
    );
    let is_overheard =
        |unit: &UnitId| context.now_ms - surveyor.get_overheard_ms(*unit) < LIVE_MS / 2;
    let is_near = |unit: &UnitId| {
        is_overheard(unit)
            || context
                .planner
                .topology
                .is_in_range(own_index, unit.to_index(), 1.2)
    };
    let near = Vec::from_iter(silent.iter().copied().filter(is_near));
    let has_overheard = near.iter().any(is_overheard);
    // Most silent units are switched off, and each offer is a long frame.
    let has_member = (context.peers.iter()).any(|peer| peer.claims_duty(context.get_round()));
    let is_chosen = match (context.is_member(), has_overheard) {
        (true, true) => true,
        (true, false) => context
            .replica
            .rng
            .random_bool(if near.is_empty() { 0.2 } else { 0.6 }),
        (false, true) => context.draw_contention(u32::from(!has_member)),
        (false, false) => !has_member && context.draw_contention(0),
    };
    let unit = if near.is_empty() { &silent } else { &near }.choose(&mut context.replica.rng);
    if let Some(unit) = unit.filter(|_| is_chosen) {
        send_hop_records(context, *unit);
    }
}

fn send_hop_records(context: &mut Context, unit: UnitId) {
    for record in context.replica.records.list_active_hop_records(unit) {
        send_tagged_record(context, unit, &record.bytes);
    }
}

/// Sends `record` in a frame of its own, with a tag that passes a flood at `unit`.
pub fn send_tagged_record(context: &mut Context, unit: UnitId, record: &[u8]) {
    let id = compute_record_id(record);
    let tag = (context.get_send_key(unit)).map_or(0, |key| compute_record_tag(&key, id));
    let frame = encode_record_frame(context.get_own_unit(), record, tag);
    context.transmit(frame, FrameType::Record, Ticket::None);
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use firemesh_log::{Authority, Record};
    use firemesh_types::UnitKind;

    use super::*;
    use crate::Boot;
    use crate::common::work_stamp::StampSearch;
    use crate::rotating::wire::HEADER_BYTES;

    #[test]
    fn only_a_stamp_or_a_tag_gets_a_record_checked_during_a_flood() {
        let mut authority = Authority::new(&[1; 32], 500);
        let [own, neighbour, late @ ..] = [2, 3, 4, 5].map(|seed| {
            (authority.enroll(&format!("Crew {seed}"), UnitKind::Crew, &[seed; 32])).unwrap()
        });
        let [stamped, tagged] =
            late.map(|identity| Record::Certificate(identity.certificate).encode());
        let sender = neighbour.certificate.key.unit;
        let mut context = Context::new(&Boot {
            identity: Arc::new(own),
            roster: Arc::new(authority.build_partial_roster(|unit| unit <= sender)),
            radio: Default::default(),
            may_relay: true,
            seed: [6; 32],
            now: Default::default(),
            wall_clock_ms: 0,
            stored: Default::default(),
        });
        let tag = compute_record_tag(
            &context.get_receive_key(sender).unwrap(),
            compute_record_id(&tagged),
        );
        let mut search = StampSearch::default();
        let stamps = std::iter::repeat_with(|| search.advance(compute_record_id(&stamped), 0));
        let stamp = stamps.flatten().next().unwrap();
        let mut key_spread = KeySpread::default();
        let mut receive_record = |record: &[u8], credential| {
            let frame = encode_record_frame(sender, record, credential);
            key_spread.handle_record(&mut context, sender, &frame[HEADER_BYTES..])
        };
        for _ in 0..CHECK_RATE_HZ as usize {
            assert_eq!(receive_record(&[7; 500], 0), Err(DropReason::BadSignature));
        }
        assert_eq!(receive_record(&stamped, 0), Err(DropReason::OverBudget));
        assert_eq!(receive_record(&stamped, tag), Err(DropReason::OverBudget));
        assert_eq!(receive_record(&stamped, stamp), Ok(()));
        assert_eq!(receive_record(&tagged, tag), Ok(()));
    }
}
