//! Puts the node's receipts of large orders in its runs, until the issuer's tally lists them.
//!
//! As records they would fill the channel (journal/messages.md). So such a receipt
//! becomes a record only if the node signs no run that could carry it, or if it is an
//! acknowledgement that the issuer does not answer.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_log::{MAX_RUN_RECEIPT_COUNT, RunReceipt};
use firemesh_types::{MessageBody, MessageId, Monotonic, ReceiptState};

use super::store::MessageStore;

/// Every run carries a receipt for this long, since a run can be lost.
const EAGER_DURATION: Duration = Duration::from_secs(5);
/// Afterwards the issuer is probably out of reach. It must get the receipt within 10 s of its return.
const REPEAT_INTERVAL: Duration = Duration::from_millis(3500);
/// How long a receipt waits for a run. It covers the pause in signing after a restart.
const RUN_TIMEOUT: Duration = Duration::from_secs(4);
/// A run is lost when its unit stops, so an acknowledgement that no tally lists by then is a record too.
const TALLY_TIMEOUT: Duration = Duration::from_secs(10);

struct Schedule {
    /// Of an acknowledgement, until it is a record.
    release_time: Option<Monotonic>,
    eager_end: Monotonic,
    /// Each run from then on may carry the receipt.
    due: Monotonic,
}

#[derive(Default)]
pub(super) struct ReceiptCarrier {
    /// By the id of the receipt.
    schedules: BTreeMap<MessageId, Schedule>,
    /// When the node began its last run, or later began to wait for one.
    run_time: Monotonic,
}

impl ReceiptCarrier {
    /// Takes a receipt that the store withholds.
    pub fn add_receipt(&mut self, now: Monotonic, id: MessageId, state: ReceiptState) {
        if self.schedules.is_empty() {
            self.run_time = now;
        }
        self.schedules.entry(id).or_insert(Schedule {
            release_time: (state == ReceiptState::Acknowledged).then_some(now + TALLY_TIMEOUT),
            eager_end: now + EAGER_DURATION,
            due: now,
        });
    }

    /// Returns the receipts for a run that begins now: new ones first, and then those that have waited longest.
    pub fn take_receipts(&mut self, store: &MessageStore, now: Monotonic) -> Vec<RunReceipt> {
        self.run_time = now;
        let due = (self.schedules.iter_mut()).filter(|(_, schedule)| schedule.due <= now);
        let mut due = Vec::from_iter(due.filter_map(|(id, schedule)| {
            let MessageBody::Receipt { message, state } = store.get_entry(*id)?.get_message().body
            else {
                return None;
            };
            (store.get_entry(message)?.is_trusted())
                .then(|| (schedule, RunReceipt::new(message, state)))
        }));
        due.sort_by_key(|(schedule, _)| (schedule.eager_end <= now, schedule.due));
        due.truncate(MAX_RUN_RECEIPT_COUNT);
        // A bundle omits the receipts of a run that has those of the run before it.
        due.sort_by_key(|(_, receipt)| receipt.order);
        Vec::from_iter(due.into_iter().map(|(schedule, receipt)| {
            schedule.due = match now < schedule.eager_end {
                true => now,
                false => now + REPEAT_INTERVAL,
            };
            receipt
        }))
    }

    /// `is_origin` is false for a unit that never signs a run.
    pub fn poll(&mut self, store: &mut MessageStore, now: Monotonic, is_origin: bool) {
        if !is_origin || now >= self.run_time + RUN_TIMEOUT {
            (std::mem::take(&mut self.schedules).into_keys())
                .for_each(|id| store.release_receipt(id));
        }
        self.schedules.retain(|id, schedule| {
            if schedule.release_time.take_if(|time| *time <= now).is_some() {
                store.release_receipt(*id);
            }
            store.get_entry(*id).is_some()
        });
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        (!self.schedules.is_empty()).then(|| self.run_time + RUN_TIMEOUT)
    }
}
