//! One authenticated connection: what the peer lacks, and what this node owes it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_link::budget::Budget;
use firemesh_log::{Certificate, Record};
use firemesh_sync::records::HeldRecord;
use firemesh_sync::{Collection, Priority};
use firemesh_types::{
    BackhaulPeer, BackhaulRequest, ConnectionId, MAX_SHORT_MESSAGE_BYTES, MessageLane, Ms, NEVER,
    Slot, UnitId,
};

use super::Context;
use super::record_comparison::{RecordComparison, SUMMARY_INTERVAL_MS, encode_summary};
use super::time_filter::TimeFilter;
use super::window::SendWindow;
use super::wire::{BackhaulMessage, PeerStatus};
use super::{STATUS_INTERVAL_MS, STATUS_TIMEOUT_MS};
use crate::Output;

/// The interval between the inventories that repair a gap doubles between these values. A peer's
/// inventories are answered no more often than the first.
const MIN_INVENTORY_INTERVAL_MS: Ms = 1000;
const MAX_INVENTORY_INTERVAL_MS: Ms = 30_000;
/// A node without a time asks for heads once it has one, or after this long.
const TIME_WAIT_MS: Ms = 3000;
/// Keeps an inventory below `MAX_ORDERED_MESSAGE_BYTES`. The peer repeats the records beyond it.
const MAX_INVENTORY_ID_COUNT: usize = 50_000;
/// Far above an honest peer's messages, whose burst is every record and head.
const MESSAGE_RATE_HZ: f64 = 2000.0;
const MESSAGE_BURST_COUNT: f64 = 100_000.0;
/// A peer with other certificates has this long to deliver them, before its invalid data counts.
const MAX_BLAME_DELAY_MS: Ms = 30_000;

pub struct Session {
    id: ConnectionId,
    pub certificate: Arc<Certificate>,
    pub message_budget: Budget,
    pub is_dialer: bool,
    opened_ms: Ms,
    /// When the last message arrived. A long transfer on a slow link delays the statuses.
    pub received_ms: Ms,
    /// When the peer first sent invalid data that other certificates may explain.
    invalid_data_ms: Option<Ms>,
    /// As in the peer's newest status.
    pub held_slot: Slot,
    /// By author: the slot of the last notice that was sent.
    notice_slots: BTreeMap<UnitId, Slot>,
    window: SendWindow,
    /// The units whose head the peer may lack.
    pending_units: BTreeSet<UnitId>,
    heads: HeadTransfer,
    /// The peer's inventory, until it is answered.
    inventory: Option<(BTreeSet<u64>, Vec<u8>)>,
    answered_ms: Ms,
    /// True if this node has dropped something of the peer's that it could not use yet.
    pub has_gap: bool,
    inventory_sent_ms: Ms,
    inventory_interval_ms: Ms,
    sent_inventory_count: u64,
    received_inventory_count: u64,
    summary_sent_ms: Ms,
    pub comparison: RecordComparison,
    pub processed_count: u64,
    pub unprocessed_bytes: usize,
    status_sent_ms: Ms,
    /// The `sent_ms` of the peer's newest status, and its arrival.
    last_status: Option<(Ms, Ms)>,
    round_trip_ms: Option<Ms>,
    pub time_filter: TimeFilter,
}

/// The progress of the heads that the peer's last inventory asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum HeadTransfer {
    NotRequested,
    Sending,
    /// They are among this many first bundles of the connection.
    Sent(u64),
}

impl Session {
    pub fn new(
        id: ConnectionId,
        certificate: Arc<Certificate>,
        is_dialer: bool,
        now_ms: Ms,
    ) -> Self {
        Self {
            id,
            certificate,
            message_budget: Budget::new(MESSAGE_RATE_HZ, MESSAGE_BURST_COUNT),
            is_dialer,
            opened_ms: now_ms,
            received_ms: now_ms,
            invalid_data_ms: None,
            held_slot: 0,
            notice_slots: BTreeMap::new(),
            window: SendWindow::default(),
            pending_units: BTreeSet::new(),
            heads: HeadTransfer::NotRequested,
            inventory: None,
            answered_ms: NEVER,
            has_gap: true,
            inventory_sent_ms: NEVER,
            inventory_interval_ms: 0,
            sent_inventory_count: 0,
            received_inventory_count: 0,
            summary_sent_ms: NEVER,
            comparison: RecordComparison::default(),
            processed_count: 0,
            unprocessed_bytes: 0,
            // The acceptor waits for the dialer's first status. Behind its `Hello`, its own would measure a false time.
            status_sent_ms: if is_dialer {
                NEVER
            } else {
                now_ms + STATUS_TIMEOUT_MS
            },
            last_status: None,
            round_trip_ms: None,
            time_filter: TimeFilter::default(),
        }
    }

    pub fn describe_peer(&self, now_ms: Ms) -> BackhaulPeer {
        BackhaulPeer {
            id: self.certificate.key.unit,
            callsign: self.certificate.callsign.clone(),
            round_trip_ms: self.round_trip_ms.map(Ms::unsigned_abs),
            is_congested: self.window.is_congested(now_ms),
        }
    }

    pub fn has_timed_out(&self, now_ms: Ms) -> bool {
        now_ms - self.received_ms > STATUS_TIMEOUT_MS
    }

    pub fn get_round_trip_ms(&self) -> Option<Ms> {
        self.round_trip_ms
    }

    /// Takes data that does not verify. Returns true while the peer may have verified it with
    /// certificates that it has yet to deliver.
    pub fn try_defer_blame(&mut self, now_ms: Ms) -> bool {
        self.has_gap = true;
        (self.invalid_data_ms).take_if(|first_ms| now_ms - *first_ms > 2 * MAX_BLAME_DELAY_MS);
        (self.comparison.has_other_certificates || self.comparison.has_other_keys)
            && now_ms - *self.invalid_data_ms.get_or_insert(now_ms) < MAX_BLAME_DELAY_MS
    }

    /// Sends the notice unless the peer has got it. It may need the certificates that answer its inventory.
    pub fn offer_notice(
        &mut self,
        author: UnitId,
        slot: Slot,
        item: &[u8],
        outputs: &mut Vec<Output>,
    ) {
        if self.heads != HeadTransfer::NotRequested
            && self.notice_slots.insert(author, slot) != Some(slot)
        {
            let message = BackhaulMessage::Notice(item).encode();
            self.send_message(MessageLane::Ordered, message, outputs);
        }
    }

    pub fn set_inventory(&mut self, record_ids: Vec<u64>, enrolled_units: &[u8]) {
        self.inventory = Some((BTreeSet::from_iter(record_ids), enrolled_units.to_vec()));
        self.received_inventory_count += 1;
    }

    /// Returns `None` if `summary` is malformed.
    pub fn handle_summary(
        &mut self,
        context: &Context,
        inventory_count: u64,
        summary: &[u8],
    ) -> Option<()> {
        let is_answered = inventory_count == self.sent_inventory_count;
        let sender = (self.certificate.key.unit, summary);
        self.has_gap |= (self.comparison).observe_summary(
            context.time.now,
            context.replica,
            sender,
            is_answered,
        )?;
        Some(())
    }

    /// Returns the round trip, unless the status has been overtaken or echoes none of this node's.
    pub fn handle_status(&mut self, now_ms: Ms, status: &PeerStatus) -> Option<Ms> {
        self.window.acknowledge(status.processed_count);
        if (self.last_status).is_some_and(|(sent_ms, _)| sent_ms >= status.sent_ms) {
            return None;
        }
        self.held_slot = status.held_slot;
        // The first answer goes at once, because the peer may have no time without it.
        if self.last_status.replace((status.sent_ms, now_ms)).is_none() {
            self.status_sent_ms = NEVER;
        }
        let elapsed_ms = now_ms - self.opened_ms;
        let round_trip_ms = elapsed_ms - status.echo_ms?.clamp(0, elapsed_ms);
        self.window.observe_round_trip(round_trip_ms);
        self.round_trip_ms = Some(round_trip_ms);
        self.round_trip_ms
    }

    /// `message` is the encoded bundle of `units`. A congested link later gets their heads instead.
    pub fn offer_bundle(
        &mut self,
        now_ms: Ms,
        message: &Arc<[u8]>,
        units: impl Iterator<Item = UnitId>,
        outputs: &mut Vec<Output>,
    ) {
        if self.heads == HeadTransfer::NotRequested {
        } else if self.window.is_congested(now_ms) {
            self.pending_units.extend(units);
        } else {
            self.send_bundle(now_ms, message.clone(), outputs);
        }
    }

    /// Before the peer's first inventory nothing is sent, because the answer to it has the record.
    pub fn offer_record(
        &self,
        (lane, message): (MessageLane, Arc<[u8]>),
        outputs: &mut Vec<Output>,
    ) {
        if self.heads != HeadTransfer::NotRequested {
            self.send_message(lane, message, outputs);
        }
    }

    pub fn poll(&mut self, context: &mut Context, outputs: &mut Vec<Output>) {
        // The heads would fill a slow link in one direction, and so bias the first measurement of the time.
        let awaits_time = context.now_ms - self.opened_ms < TIME_WAIT_MS
            && context
                .replica
                .clock
                .get_interval(context.time.now)
                .is_none();
        if self.has_gap
            && !awaits_time
            && context.is_due(self.inventory_sent_ms + self.inventory_interval_ms)
        {
            self.send_inventory(context, outputs);
        }
        // The first precedes the answer to the first inventory, so that the peer knows what it waits for.
        if !awaits_time && context.is_due(self.summary_sent_ms + SUMMARY_INTERVAL_MS) {
            self.send_summary(context, outputs);
        }
        if self.inventory.is_some() && context.is_due(self.answered_ms + MIN_INVENTORY_INTERVAL_MS)
        {
            self.answer_inventory(context, outputs);
            self.send_heads(context, outputs);
        }
        if context.is_due(self.status_sent_ms + STATUS_INTERVAL_MS) {
            self.send_heads(context, outputs);
            self.send_status(context, outputs);
            context.is_due(self.status_sent_ms + STATUS_INTERVAL_MS);
        }
    }

    fn send_inventory(&mut self, context: &Context, outputs: &mut Vec<Output>) {
        if context.now_ms - self.inventory_sent_ms > 2 * MAX_INVENTORY_INTERVAL_MS {
            self.inventory_interval_ms = 0;
        }
        self.inventory_interval_ms = (2 * self.inventory_interval_ms)
            .clamp(MIN_INVENTORY_INTERVAL_MS, MAX_INVENTORY_INTERVAL_MS);
        (self.has_gap, self.inventory_sent_ms) = (false, context.now_ms);
        self.sent_inventory_count += 1;
        let directory = &context.replica.directory;
        let mut enrolled_units = vec![0; directory.get_unit_count().div_ceil(8)];
        let mut fingerprints = Vec::new();
        for certificate in directory.iter_first_certificates() {
            let index = certificate.key.unit.to_index();
            // Two certificates can have one id, so a bit may hide the difference.
            match self.comparison.has_other_certificates {
                true => fingerprints.push(certificate.get_fingerprint()),
                false => enrolled_units[index / 8] |= 1 << (index % 8),
            }
        }
        let record_ids = context.replica.records.iter().map(|record| record.id);
        let record_ids = fingerprints.into_iter().chain(record_ids);
        let inventory = BackhaulMessage::Inventory {
            record_ids: record_ids.take(MAX_INVENTORY_ID_COUNT).collect(),
            enrolled_units: &enrolled_units,
        };
        self.send_message(MessageLane::Ordered, inventory.encode(), outputs);
    }

    fn send_summary(&mut self, context: &Context, outputs: &mut Vec<Output>) {
        self.summary_sent_ms = context.now_ms;
        let message = BackhaulMessage::Summary {
            inventory_count: self.received_inventory_count - u64::from(self.inventory.is_some()),
            summary: &encode_summary(context.replica, context.now_ms - self.opened_ms),
        };
        self.send_message(MessageLane::Ordered, message.encode(), outputs);
    }

    fn answer_inventory(&mut self, context: &Context, outputs: &mut Vec<Output>) {
        let Some((record_ids, enrolled_units)) = self.inventory.take() else {
            return;
        };
        (self.heads, self.answered_ms) = (HeadTransfer::Sending, context.now_ms);
        let is_enrolled = |unit: UnitId| {
            let index = unit.to_index();
            (enrolled_units.get(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
        };
        let replica = &context.replica;
        let certificates = (replica.directory.iter_first_certificates())
            .filter(|certificate| !is_enrolled(certificate.key.unit))
            .filter(|certificate| !record_ids.contains(&certificate.get_fingerprint()))
            .map(|certificate| HeldRecord::from_record(&Record::Certificate(certificate.clone())));
        let certificates = Vec::from_iter(certificates);
        let is_missing = |record: &&HeldRecord| {
            (record.collection != Collection::Certificates || record.is_refused)
                && !record_ids.contains(&record.id)
        };
        let records = (certificates.iter()).chain(replica.records.iter().filter(is_missing));
        for record in sort_records(records) {
            self.offer_record(encode_record(record), outputs);
        }
        (self.pending_units).extend(replica.ledger.iter_heads().map(|head| head.key.unit));
    }

    /// Sends the newest first, so that live units precede silent ones.
    fn send_heads(&mut self, context: &Context, outputs: &mut Vec<Output>) {
        if self.window.is_congested(context.now_ms) {
            return;
        }
        let ledger = &context.replica.ledger;
        let mut items = BTreeMap::<_, Vec<UnitId>>::new();
        for unit in std::mem::take(&mut self.pending_units) {
            // A report under a retired key counts only after the unit's head.
            let head = ledger.get_head(unit);
            for later in head.into_iter().chain(ledger.get_latest_head(unit)) {
                let order = (Reverse(head.unwrap_or(later).slot), later.slot);
                items
                    .entry((order, &later.item.bytes))
                    .or_default()
                    .push(unit);
            }
        }
        let mut room_bytes = self.window.count_head_bytes();
        for ((_, item), units) in items {
            if room_bytes > 0 {
                room_bytes = room_bytes.saturating_sub(item.len());
                self.send_bundle(
                    context.now_ms,
                    BackhaulMessage::Bundle(item).encode(),
                    outputs,
                );
            } else {
                self.pending_units.extend(units);
            }
        }
        if self.heads == HeadTransfer::Sending && self.pending_units.is_empty() {
            self.heads = HeadTransfer::Sent(self.window.get_sent_count());
        }
    }

    fn send_status(&mut self, context: &Context, outputs: &mut Vec<Output>) {
        let (now_ms, clock) = (context.now_ms, &context.replica.clock);
        self.status_sent_ms = now_ms;
        let status = PeerStatus {
            sent_ms: now_ms - self.opened_ms,
            echo_ms: (self.last_status)
                .map(|(sent_ms, at_ms)| sent_ms.saturating_add(now_ms - at_ms)),
            processed_count: self.processed_count,
            has_sent_heads: self.inventory.is_none()
                && matches!(self.heads, HeadTransfer::Sent(count) if count <= self.window.get_acknowledged_count()),
            time: (clock.build_answer(context.time.now, 0))
                .map(|answer| (answer.time_ms, answer.uncertainty_ms, answer.hop_count)),
            held_slot: (context.replica.ledger.get_head(self.certificate.key.unit))
                .filter(|head| head.key == self.certificate.key)
                .map_or(0, |head| head.slot),
        };
        self.send_message(
            MessageLane::Urgent,
            BackhaulMessage::Status(status).encode(),
            outputs,
        );
    }

    fn send_bundle(&mut self, now_ms: Ms, message: Arc<[u8]>, outputs: &mut Vec<Output>) {
        if message.len() <= MAX_SHORT_MESSAGE_BYTES {
            self.window.add_bundle(now_ms, message.len());
            self.send_message(MessageLane::Bundle, message, outputs);
        }
    }

    fn send_message(&self, lane: MessageLane, message: Arc<[u8]>, outputs: &mut Vec<Output>) {
        outputs.push(Output::Backhaul(
            self.id,
            BackhaulRequest::Send(lane, message),
        ));
    }
}

/// Sorts by urgency, after the certificates that the others may need. A record that retires a key follows
/// its hop key, so that no peer shows a key as retired whose device can still read the mesh.
pub fn sort_records<'a>(records: impl Iterator<Item = &'a HeldRecord>) -> Vec<&'a HeldRecord> {
    let mut records = Vec::from_iter(records);
    records.sort_by_key(|record| {
        (
            record.collection != Collection::Certificates,
            record.collection,
            record.priority,
            record.version.is_none(),
        )
    });
    records
}

/// Emergencies and proofs overtake the ordered lane, which a large enrolment can fill for seconds.
pub fn encode_record(record: &HeldRecord) -> (MessageLane, Arc<[u8]>) {
    let (is_proof, bytes) = (record.collection == Collection::Proofs, &*record.bytes);
    let message = BackhaulMessage::Record { is_proof, bytes }.encode();
    // A tally must not overtake its order, nor a day's cancellations delay the statuses.
    let is_urgent = is_proof
        || record.collection == Collection::UrgentMessages
            && record.priority <= Priority::Information;
    match is_urgent && message.len() <= MAX_SHORT_MESSAGE_BYTES {
        true => (MessageLane::Urgent, message),
        false => (MessageLane::Ordered, message),
    }
}
