//! Counts each unit's requests to all holders, because the holders change with every round.

use std::collections::BTreeMap;

use firemesh_link::budget::Budget;
use firemesh_types::{UnitId, UnixMs};

use crate::define_context;
use crate::parameters::*;
use crate::wire::request::{Envelope, Request};

define_context! {
    read: [Link, Peers, Replica],
    write: [],
}

#[derive(Default)]
pub struct Allowances {
    /// By claimed sender. Forged requests count too.
    unsigned: BTreeMap<UnitId, Budget>,
    /// By signer, with the time of its last request.
    signed: BTreeMap<UnitId, (Budget, UnixMs)>,
    check_budget: Budget,
}

impl Allowances {
    /// Returns whether `unit` asks only occasionally.
    pub fn count_request(
        &mut self,
        context: &Context,
        unit: UnitId,
        envelope: &Envelope,
        request: Option<&Request>,
    ) -> bool {
        let item_count = request.map_or(0, |request| request.items.len());
        let cost = (item_count as f64 / USUAL_REQUEST_ITEM_COUNT).max(1.0);
        if envelope.signed.is_some() {
            return self.count_signed(context, unit, envelope, cost) == Some(true);
        }
        let rate_hz = match context.link.radio.is_overrun(context.now_ms) {
            true => FLOOD_REQUEST_RATE_HZ,
            false => {
                OCCASIONAL_REQUEST_RATE_HZ
                    + LOSS_REQUEST_RATE_HZ * context.peers.get_unsensed_loss()
            }
        };
        let budget = self.unsigned.entry(unit).or_default();
        budget.set_rate(rate_hz, 2.0 * OCCASIONAL_REQUEST_COUNT);
        // A unit that never stops stays in the lower half of its budget.
        budget.try_spend(context.time.now, cost) && budget.get_fill_fraction() > 0.5
    }

    fn count_signed(
        &mut self,
        context: &Context,
        unit: UnitId,
        envelope: &Envelope,
        cost: f64,
    ) -> Option<bool> {
        let ((message, signature), now) = (envelope.signed?, context.time.now);
        let certificate = context.replica.directory.get_current(unit)?;
        let (budget, time_ms) = (self.signed.entry(unit))
            .or_insert((Budget::new(SIGNED_REQUEST_RATE_HZ, SIGNED_REQUEST_COUNT), 0));
        let is_replay = (envelope.time_ms..=context.time.unix_ms + FRAME_AGE_MS).contains(time_ms)
            || envelope.time_ms.abs_diff(context.time.unix_ms) > FRAME_AGE_MS as u64;
        if is_replay || !budget.has_balance(now) {
            return Some(false);
        }
        // The target has checked the tag, so no other unit can use up its checks.
        let is_target = envelope.target == context.get_own_unit();
        let is_valid = (is_target || {
            (self.check_budget).set_rate(CHECK_RATE_HZ, CHECK_RATE_HZ);
            self.check_budget.try_spend(now, 1.0)
        }) && certificate.verify_frame(message, signature);
        if is_valid || is_target {
            *time_ms = envelope.time_ms;
            budget.charge(cost);
        }
        Some(is_valid)
    }
}
