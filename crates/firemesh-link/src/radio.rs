//! What the node knows of its radio: the queue, which dwells were clear, and whether it is flooded.
//!
//! A jammer takes a whole dwell at every listener, so a frame that left in a dwell in which the
//! node heard another was not jammed. Where the radio tells no dwells or most are silent, each
//! broadcast has receipts for the data frames that its sender has just heard.

use std::collections::{BTreeMap, VecDeque};

use firemesh_types::{RadioProfile, UnitId};

use crate::acknowledgement::Code;
use crate::backlog::Backlog;
use crate::parameters::*;

const DWELL_RING_LENGTH: usize = 32;
/// A frame that starts in a dwell can end this long after it.
const DWELL_MARGIN_MS: Ms = 3;
const MAX_CODE_COUNT: usize = 16;
const MAX_MISS_COUNT: u8 = 2;
pub const MAX_RECEIPT_COUNT: usize = 15;

/// Names a frame in few bits. A collision hides one loss from its sender, so a sender's last 64 frames
/// share no receipt with each other, nor with those of a unit whose id differs by less than 1024.
pub fn compute_receipt(sender: UnitId, sequence: u16) -> u16 {
    (sender.0 << 6) | (sequence % 64)
}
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
    /// The neighbours' frames that should have had its receipt.
    miss_count: u8,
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
    /// How long the last uplink was first in the queue, and since when the present frame is.
    pub uplink_wait_ms: Ms,
    queued_ms: Ms,
    /// The data frames heard lately, oldest first.
    receipts: VecDeque<(u16, Ms)>,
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
            uplink_wait_ms: 0,
            queued_ms: NEVER,
            receipts: VecDeque::new(),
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

    /// An IP radio reports a frame when it takes it. `delay_ms` is the usual wait for the air.
    /// A frame that the dwells leave in doubt waits `receipt_wait_ms` for a receipt.
    pub fn count_departures(
        &mut self,
        now_ms: Ms,
        delay_ms: Ms,
        receipt_wait_ms: Ms,
        count: usize,
    ) {
        let has_sensor = self.has_sensor();
        // An uplink is short, so that it waits only if many radios contend.
        if has_sensor && self.queue.front() == Some(&Ticket::Uplink) {
            self.uplink_wait_ms = now_ms - self.queued_ms;
        }
        (self.departed_ms, self.queued_ms) = (now_ms, now_ms);
        let (departed_ms, wait_ms) = match has_sensor {
            true => (now_ms, Ms::from(self.profile.dwell_ms) + DWELL_MARGIN_MS),
            false => (now_ms, RECEIPT_MS + RECEIPT_DELAY_COUNT * delay_ms),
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
            departed_ms,
            awaits_receipt: ticket != Ticket::Uplink && (!has_sensor || receipt_wait_ms > 0),
            timeout_ms: departed_ms
                + wait_ms
                + if has_sensor && ticket != Ticket::Uplink {
                    receipt_wait_ms
                } else {
                    0
                },
            has_receipt: false,
            miss_count: 0,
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

    /// Takes an authentic broadcast that has data.
    pub fn add_receipt(&mut self, now_ms: Ms, sender: UnitId, sequence: u16) {
        self.receipts
            .push_back((compute_receipt(sender, sequence), now_ms));
        self.receipts
            .drain(..self.receipts.len().saturating_sub(MAX_RECEIPT_COUNT));
    }

    pub fn list_receipts(&self, now_ms: Ms, delay_ms: Ms) -> Vec<u16> {
        let recent = self
            .receipts
            .iter()
            .filter(|(_, heard_ms)| now_ms - heard_ms < RECEIPT_MS + 2 * delay_ms);
        recent.map(|(receipt, _)| *receipt).collect()
    }

    /// Takes the receipts of a neighbour's frame, which lists what was handed to a radio by `covered_ms`.
    pub fn observe_receipts(&mut self, own_unit: UnitId, covered_ms: Ms, receipts: &[u16]) {
        // The radio sends in order, so a receipt tells that the earlier frames have left too.
        let mut has_left = false;
        for departure in self.departed.iter_mut().rev() {
            if let Ticket::Data(sequence) = departure.ticket {
                departure.has_receipt |= receipts.contains(&compute_receipt(own_unit, sequence));
                has_left |= departure.has_receipt;
                let miss_count = if has_left {
                    MAX_MISS_COUNT
                } else {
                    u8::from(covered_ms >= departure.departed_ms)
                };
                departure.miss_count = departure.miss_count.saturating_add(miss_count);
            }
        }
    }

    /// Returns when the newest own frame that `receipts` name was handed to the radio.
    pub fn find_departure_ms(&self, own_unit: UnitId, receipts: &[u16]) -> Option<Ms> {
        let is_named = |departure: &&Departure| matches!(departure.ticket, Ticket::Data(sequence) if receipts.contains(&compute_receipt(own_unit, sequence)));
        Some(self.departed.iter().rfind(is_named)?.departed_ms)
    }

    pub fn count_arrival(&mut self, now_ms: Ms, length: usize, is_witness: bool) {
        self.arrived_ms = Some(now_ms);
        if now_ms - self.window_started_ms >= RATE_WINDOW_MS {
            (self.window_started_ms, self.window_byte_count) = (now_ms, 0);
        }
        self.window_byte_count += length + usize::from(self.profile.frame_overhead_bytes);
        if self.window_byte_count as i64 * 8000
            > i64::from(self.profile.bitrate_bps) * RATE_WINDOW_MS + 8000 * 2400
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
        Some((self.departed.remove(index).ticket, is_clear))
    }

    pub fn get_next_outcome_ms(&self) -> Option<Ms> {
        self.departed
            .iter()
            .map(|departure| departure.timeout_ms)
            .min()
    }
}
