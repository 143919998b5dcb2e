//! What the node knows of its radio: the queue, which dwells were clear, and whether it is flooded.
//!
//! A jammer takes a whole dwell at every listener, so a frame that left in a dwell in which the
//! node heard another was not jammed. Where the radio tells no dwells or most are silent, each
//! broadcast has receipts for the data frames that its sender has just heard.

use std::collections::{BTreeMap, VecDeque};

use firemesh_types::{RadioProfile, UnitId};

use crate::acknowledgement::Code;
use crate::backlog::Backlog;
use crate::batching::BatchDetector;
use crate::parameters::*;
use crate::receipts::{Receipt, ReceiptLog};

const DWELL_RING_LENGTH: usize = 32;
/// A frame that starts in a dwell can end this long after it.
const DWELL_MARGIN_MS: Ms = 3;
const MAX_CODE_COUNT: usize = 16;
const MAX_MISS_COUNT: u8 = 2;
const WAIT_SAMPLE_COUNT: usize = 3;
const WAIT_LIFETIME_MS: Ms = 2500;
const SENT_FRAME_COUNT: usize = 32;
const RATE_WINDOW_MS: Ms = 200;

/// Who waits for the outcome of a frame.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ticket {
    Uplink,
    /// A broadcast with items or parity, by its sequence number.
    Data(u16),
    None,
}

/// A frame that has left, and whose outcome is not yet known.
struct Departure {
    ticket: Ticket,
    dwell: u64,
    departed_ms: Ms,
    /// When it counts as suspect.
    timeout_ms: Ms,
    awaits_receipt: bool,
    has_receipt: bool,
    /// The receipts that lack it, and the greatest time by which one's latest frame followed it.
    miss_count: u8,
    overtaken_ms: Ms,
}

struct SentFrame {
    sequence: u16,
    /// When the radio took it.
    sent_ms: Ms,
    airtime_ms: f64,
}

pub struct Radio {
    pub profile: RadioProfile,
    /// Stays empty on a radio that reports departures.
    pub backlog: Backlog,
    queue: VecDeque<Ticket>,
    departed: Vec<Departure>,
    /// When the last frame left, on a radio that reports it.
    pub departed_ms: Ms,
    /// When any frame last arrived.
    arrived_ms: Option<Ms>,
    /// How long the last frames were first in the queue, newest first, and since when the present one is.
    waits_ms: VecDeque<(Ms, Ms)>,
    queued_ms: Ms,
    pub receipts: ReceiptLog,
    /// When a receipt for this node last arrived.
    pub receipt_ms: Ms,
    /// The last frames with a sequence number, newest first.
    sent: VecDeque<SentFrame>,
    /// A frame can overtake one that was handed over this much earlier.
    reorder_ms: Ms,
    /// The data frames whose outcome was a loss, newest first, each with the time by which a later one overtook it.
    lost: VecDeque<(u16, Ms)>,
    pub batches: BatchDetector,
    /// How long the frames that arrive now have waited for this node's processor.
    pub receive_lag_ms: Ms,
    /// The codes of the last data frames that asked for an acknowledgement, with their sequence numbers.
    codes: VecDeque<(Code, u16)>,
    /// `None` on a radio that tells no dwells.
    dwell: Option<u64>,
    clear_dwells: [u64; DWELL_RING_LENGTH],
    window_started_ms: Ms,
    window_byte_count: usize,
    /// When more frames last arrived than the channel can carry. Junk then says nothing of a dwell.
    overrun_ms: Ms,
    /// When the checks for senders without a token last ran out: here, and at a reliable sender.
    pub flooded_ms: Ms,
    pub neighbour_flooded_ms: Ms,
    /// When an unsigned frame last had invalid data.
    pub polluted_ms: Ms,
    /// When each unit last claimed to be flooded. A false claim costs one tag.
    pub flood_claims_ms: BTreeMap<UnitId, Ms>,
}

impl Radio {
    pub fn new(profile: RadioProfile) -> Self {
        Self {
            profile,
            backlog: Backlog::default(),
            queue: VecDeque::new(),
            departed: Vec::new(),
            departed_ms: NEVER,
            arrived_ms: None,
            waits_ms: VecDeque::new(),
            queued_ms: NEVER,
            receipts: ReceiptLog::default(),
            receipt_ms: NEVER,
            sent: VecDeque::new(),
            reorder_ms: 0,
            lost: VecDeque::new(),
            batches: BatchDetector::default(),
            receive_lag_ms: 0,
            codes: VecDeque::new(),
            dwell: None,
            clear_dwells: [u64::MAX; DWELL_RING_LENGTH],
            window_started_ms: NEVER,
            window_byte_count: 0,
            overrun_ms: NEVER,
            polluted_ms: NEVER,
            flooded_ms: NEVER,
            flood_claims_ms: Default::default(),
            neighbour_flooded_ms: NEVER,
        }
    }

    pub fn get_dwell(&self) -> Option<u64> {
        self.dwell
    }

    pub fn has_sensor(&self) -> bool {
        self.dwell.is_some()
    }

    /// Returns the share of the last dwells in which the node heard a frame.
    pub fn get_clear_fraction(&self) -> f64 {
        let dwell = self.dwell.unwrap_or(0);
        let is_recent = |clear: &&u64| dwell.wrapping_sub(**clear) < DWELL_RING_LENGTH as u64 / 2;
        self.clear_dwells.iter().filter(is_recent).count() as f64 / (DWELL_RING_LENGTH / 2) as f64
    }

    pub fn is_flooded(&self, now_ms: Ms) -> bool {
        now_ms - self.flooded_ms < FLOOD_MEMORY_MS
    }

    /// Returns whether this node or a reliable sender is flooded.
    pub fn is_near_flood(&self, now_ms: Ms) -> bool {
        let flooded_ms = self.flooded_ms.max(self.neighbour_flooded_ms);
        now_ms - flooded_ms < FLOOD_MEMORY_MS
    }

    pub fn is_overrun(&self, now_ms: Ms) -> bool {
        now_ms - self.overrun_ms < FLOOD_MEMORY_MS
    }

    /// Returns whether junk may have arrived within the last `window_ms`.
    pub fn was_overrun(&self, now_ms: Ms, window_ms: Ms) -> bool {
        self.is_overrun(now_ms - window_ms)
    }

    /// Returns the least time that any of the node's last `frame_count` frames has waited, on a radio that reports departures.
    pub fn get_least_wait_ms(&self, now_ms: Ms, frame_count: usize) -> Ms {
        let recent = (self.waits_ms.iter())
            .filter(|(_, departed_ms)| now_ms - departed_ms < WAIT_LIFETIME_MS);
        recent
            .take(frame_count)
            .map(|(wait_ms, _)| *wait_ms)
            .min()
            .unwrap_or(0)
    }

    pub fn get_queue_length(&self) -> usize {
        self.queue.len()
    }

    pub fn is_queued(&self, ticket: Ticket) -> bool {
        self.queue.contains(&ticket)
    }

    /// Returns whether a frame is queued, or has left with its outcome unknown.
    pub fn has_pending_frames(&self) -> bool {
        !self.queue.is_empty() || !self.departed.is_empty()
    }

    pub fn push_frame(&mut self, now_ms: Ms, ticket: Ticket) {
        if self.queue.is_empty() {
            self.queued_ms = now_ms;
        }
        self.queue.push_back(ticket);
    }

    pub fn set_dwell(&mut self, dwell: u64) {
        self.dwell = Some(dwell);
    }

    /// An IP radio reports a frame when it takes it. A frame that no dwell proves clear waits
    /// `receipt_wait_ms` for a receipt.
    pub fn count_departures(&mut self, now_ms: Ms, receipt_wait_ms: Ms, count: usize) {
        let has_sensor = self.has_sensor();
        if self.profile.has_send_reports && count > 0 {
            self.waits_ms.truncate(WAIT_SAMPLE_COUNT - 1);
            self.waits_ms.push_front((now_ms - self.queued_ms, now_ms));
        }
        (self.departed_ms, self.queued_ms) = (now_ms, now_ms);
        let dwell_wait_ms = match has_sensor {
            true => Ms::from(self.profile.dwell_ms) + DWELL_MARGIN_MS,
            false => 0,
        };
        let tickets = self.queue.drain(..count.min(self.queue.len()));
        let awaited = tickets.filter(|ticket| {
            matches!(
                (ticket, has_sensor),
                (Ticket::Data(_), _) | (Ticket::Uplink, true)
            )
        });
        self.departed.extend(awaited.map(|ticket| Departure {
            ticket,
            dwell: self.dwell.unwrap_or(0),
            departed_ms: now_ms,
            awaits_receipt: ticket != Ticket::Uplink && (!has_sensor || receipt_wait_ms > 0),
            timeout_ms: now_ms
                + dwell_wait_ms
                + if ticket != Ticket::Uplink {
                    receipt_wait_ms
                } else {
                    0
                },
            has_receipt: false,
            miss_count: 0,
            overtaken_ms: 0,
        }));
    }

    pub fn expect_acknowledgement(&mut self, code: Code, sequence: u16) {
        self.codes.truncate(MAX_CODE_COUNT - 1);
        self.codes.push_front((code, sequence));
    }

    pub fn observe_acknowledgement(&mut self, code: Code) {
        for (_, sequence) in self.codes.iter().filter(|(other, _)| *other == code) {
            for departure in &mut self.departed {
                departure.has_receipt |= departure.ticket == Ticket::Data(*sequence);
            }
        }
    }

    /// Call it for each frame with a sequence number, data or not.
    pub fn add_sent_frame(&mut self, now_ms: Ms, sequence: u16, airtime_ms: f64) {
        self.sent.truncate(SENT_FRAME_COUNT - 1);
        self.sent.push_front(SentFrame {
            sequence,
            sent_ms: now_ms,
            airtime_ms,
        });
    }

    /// Returns when the last frame with a sequence number was handed over.
    pub fn get_sent_ms(&self) -> Ms {
        self.sent.front().map_or(NEVER, |frame| frame.sent_ms)
    }

    /// Returns whether a data frame has left, and only a receipt can tell its outcome.
    pub fn is_awaiting_receipt(&self) -> bool {
        (self.departed.iter()).any(|departure| departure.awaits_receipt)
    }

    /// Takes a receipt for this node's frames. One from a conclusive sender proves a loss by itself.
    /// A frame that left by `covered_ms` would be in it. Returns the frames that it confirms after their outcome was a loss.
    pub fn observe_receipt(
        &mut self,
        now_ms: Ms,
        receipt: Receipt,
        covered_ms: Ms,
        is_conclusive: bool,
    ) -> Vec<u16> {
        let latest = (self.sent.front()).map(|frame| receipt.expand_sequence(frame.sequence));
        let Some(index) = self
            .sent
            .iter()
            .position(|frame| Some(frame.sequence) == latest)
        else {
            return Vec::new();
        };
        let latest_ms = self.sent[index].sent_ms;
        // The next frame is likely lost. The others are more likely still in the radio.
        let later = self.sent.range(..index.saturating_sub(1));
        if is_conclusive
            && later.clone().any(|frame| frame.sent_ms < covered_ms)
            && !self.profile.has_send_reports
        {
            self.backlog.observe_queue(
                now_ms,
                covered_ms,
                later.map(|frame| frame.airtime_ms).sum(),
            );
        }
        self.receipt_ms = now_ms;
        for departure in &mut self.departed {
            let Ticket::Data(sequence) = departure.ticket else {
                continue;
            };
            let overtaken_ms = latest_ms - departure.departed_ms;
            match receipt.has_frame(sequence) {
                Some(true) => departure.has_receipt = true,
                Some(false) if overtaken_ms >= self.reorder_ms => {
                    departure.miss_count += if is_conclusive { MAX_MISS_COUNT } else { 1 };
                    departure.miss_count = departure.miss_count.min(MAX_MISS_COUNT);
                    departure.overtaken_ms = overtaken_ms;
                }
                _ => {}
            }
        }
        let has_arrived = |(sequence, _): &(u16, Ms)| receipt.has_frame(*sequence) == Some(true);
        let (arrived, lost): (Vec<_>, Vec<_>) = self.lost.drain(..).partition(has_arrived);
        self.lost = lost.into();
        for (_, overtaken_ms) in arrived.iter().filter(|_| is_conclusive) {
            self.reorder_ms = (self.reorder_ms)
                .max((overtaken_ms + 1).min(self.reorder_ms + REORDER_STEP_MS))
                .min(MAX_REORDER_MS);
        }
        arrived.into_iter().map(|(sequence, _)| sequence).collect()
    }

    /// Call it once in each round, so that a rare error leaves no lasting delay.
    pub fn decay_reordering(&mut self) {
        self.reorder_ms -= Ms::from(self.reorder_ms > 0);
    }

    pub fn count_arrival(&mut self, now_ms: Ms, length: usize, is_witness: bool) {
        // The frames that waited for the processor are read together, and are no batch and no flood.
        let received_ms = now_ms - self.receive_lag_ms;
        if !self.profile.has_send_reports {
            self.batches.observe_arrival(received_ms);
        }
        self.arrived_ms = Some(now_ms);
        if received_ms - self.window_started_ms >= RATE_WINDOW_MS {
            (self.window_started_ms, self.window_byte_count) = (received_ms, 0);
        }
        self.window_byte_count += length + usize::from(self.profile.frame_overhead_bytes);
        if self.window_byte_count as i64 * 8000
            > i64::from(self.profile.bitrate_bps)
                * (RATE_WINDOW_MS + self.batches.get_interval_ms())
                + 8000 * 2400
        {
            self.overrun_ms = now_ms;
        }
        if let Some(dwell) = self.dwell
            && (is_witness || !self.is_overrun(now_ms) && !self.is_flooded(now_ms))
        {
            self.clear_dwells[dwell as usize % DWELL_RING_LENGTH] = dwell;
        }
    }

    /// Takes frames that arrive, but cannot be read.
    pub fn observe_unreadable_arrival(&mut self, now_ms: Ms) {
        self.arrived_ms = Some(now_ms);
    }

    pub fn has_received(&self) -> bool {
        self.arrived_ms.is_some()
    }

    /// Returns for how long no frame has arrived, or 0 before the first.
    pub fn get_silence_ms(&self, now_ms: Ms) -> Ms {
        (self.arrived_ms).map_or(0, |arrived_ms| now_ms - arrived_ms)
    }

    /// Returns a frame whose outcome is known, and whether it was clear.
    pub fn take_outcome(&mut self, now_ms: Ms) -> Option<(Ticket, bool)> {
        let is_clear = |departure: &Departure| {
            departure.has_receipt
                || self.clear_dwells[departure.dwell as usize % DWELL_RING_LENGTH]
                    == departure.dwell
        };
        let index = self.departed.iter().position(|departure| {
            is_clear(departure)
                || !departure.awaits_receipt && self.dwell > Some(departure.dwell)
                || departure.miss_count >= MAX_MISS_COUNT
                || now_ms >= departure.timeout_ms
        })?;
        let is_clear = is_clear(&self.departed[index]);
        let departure = self.departed.remove(index);
        if let (Ticket::Data(sequence), false) = (departure.ticket, is_clear) {
            self.lost.push_front((sequence, departure.overtaken_ms));
        }
        (self.lost)
            .retain(|(sequence, _)| self.sent.iter().any(|frame| frame.sequence == *sequence));
        Some((departure.ticket, is_clear))
    }

    pub fn get_next_outcome_ms(&self) -> Option<Ms> {
        self.departed
            .iter()
            .map(|departure| departure.timeout_ms)
            .min()
    }
}
