//! Sends the node's own emergencies in direct frames while it has neither the mesh's time nor reception.
//!
//! Without a time the hop key check cannot end, so the node sends no broadcast (K3). Without reception
//! no request for the emergencies arrives.

use firemesh_log::peek_message;
use firemesh_sync::records::HeldRecord;
use firemesh_types::{FrameType, MessageBody};
use rand::Rng;

use super::Context;
use super::sender::{Credential, Sender};
use crate::parameters::*;

/// The mean interval. Each one is random, so that no periodic jammer or hop key window covers all copies.
const REPEAT_INTERVAL_MS: Ms = 500;

pub struct EmergencySender {
    /// When a sync message last arrived.
    pub received_ms: Ms,
    due_ms: Ms,
}

impl Default for EmergencySender {
    fn default() -> Self {
        Self {
            received_ms: NEVER,
            due_ms: NEVER,
        }
    }
}

impl EmergencySender {
    pub fn poll(&mut self, context: &mut Context, sender: &mut Sender) {
        let now_ms = context.now_ms;
        if !context.link.hop_schedule.is_searching() || now_ms - self.received_ms < ISOLATION_MS {
            return;
        }
        let mut records = list_unconfirmed_emergencies(context);
        if records.is_empty() || !context.is_due(self.due_ms) {
            return;
        }
        self.due_ms =
            now_ms + (context.rng).random_range(REPEAT_INTERVAL_MS / 2..REPEAT_INTERVAL_MS * 3 / 2);
        context.is_due(self.due_ms);
        // The airtime may not suffice for all, so each copy starts with another record.
        let start_index = context.rng.random_range(0..records.len());
        records.rotate_left(start_index);
        for record in records {
            if sender.has_airtime(context, true) {
                let credential = Credential::Stamp(0);
                sender.send_directly(context, &record, credential, FrameType::Record, None);
            }
        }
    }
}

fn list_unconfirmed_emergencies(context: &Context) -> Vec<HeldRecord> {
    let replica = &context.replica;
    let is_own_emergency = |record: &&HeldRecord| {
        replica.is_own_alarm(record)
            && peek_message(&record.bytes)
                .is_some_and(|(_, body)| matches!(body, MessageBody::Emergency { .. }))
    };
    let records = (replica.spread.unconfirmed_ids.keys()).filter_map(|id| replica.records.get(*id));
    records.filter(is_own_emergency).cloned().collect()
}
