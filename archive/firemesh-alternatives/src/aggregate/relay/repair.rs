//! Decides how many repair symbols a relay sends, and which source symbols each covers.

use std::collections::{BTreeMap, VecDeque};

use firemesh_types::{Monotonic, RadioProfile};

use super::jam_sensor::{JamSensor, Sending};
use crate::aggregate::schedule::DESIGN_LOSS;
use crate::aggregate::stream::erasure::MAX_SPAN;
use crate::aggregate::wire::pull::Nack;
use firemesh_log::bits::expand_truncated;

/// Unrequested repair covers the burst so far, up to this many symbols.
const MAX_UNREQUESTED_SPAN: u64 = 20;
/// The same in a fleet that signs in every slot. A listener that joins a busy stream must solve for
/// every earlier symbol in the span, so a short one lets it start sooner and costs some airtime.
const SHORT_UNREQUESTED_SPAN: u64 = 8;
/// A repair serves the requests that start up to this many symbols after its own start.
const SHARED_REPAIR_DISTANCE: u64 = MAX_UNREQUESTED_SPAN;
const MAX_NACK_DEFICIT: u64 = 8;
const MAX_REPAIR_STREAK: u32 = 3;
/// With more to send, repair that turns out to be needless would only delay it.
const BUSY_REPAIR_SHARE: f64 = 0.9;
/// A relay that yields takes seconds to serve a request, so it sends repair for this much more loss.
const YIELDING_LOSS_FACTOR: f64 = 1.5;
const MAX_YIELDING_LOSS: f64 = 0.65;

pub struct Repair {
    pub sensor: JamSensor,
    unrequested_span: u64,
    loss: f64,
    /// Repair follows the sensor's suspects. Otherwise every source symbol earns the same share.
    is_sensing: bool,
    /// The first symbol that unrequested repair covers. Receivers have had time to ask for earlier ones.
    start: u64,
    /// Repair symbols to send unasked.
    credit: f64,
    /// How many repair symbols are requested from each symbol number on. Requests stay apart,
    /// because a repair that reaches back further is useless to a receiver that joined later.
    requests: BTreeMap<u64, u32>,
    /// Token index and first symbol of the newest repair frames, which a request may not have seen yet.
    recent: VecDeque<(u8, u64)>,
    /// Token index of the newest frames that earned credit, and how much.
    earnings: VecDeque<(u8, f64)>,
    /// When each source symbol was made, newest first.
    source_times: VecDeque<Monotonic>,
    /// Repair symbols since the last source symbol.
    streak: u32,
}

impl Repair {
    pub fn new(radio: &RadioProfile, cadence: u8) -> Self {
        Self {
            sensor: JamSensor::new(radio),
            unrequested_span: if cadence == 1 {
                SHORT_UNREQUESTED_SPAN
            } else {
                MAX_UNREQUESTED_SPAN
            },
            loss: DESIGN_LOSS,
            is_sensing: false,
            start: 0,
            credit: 0.0,
            requests: BTreeMap::new(),
            recent: VecDeque::new(),
            earnings: VecDeque::new(),
            source_times: VecDeque::new(),
            streak: 0,
        }
    }

    /// Precedes each frame.
    pub fn update(&mut self, now: Monotonic, loss: f64, is_yielding: bool) {
        let suspects = self.sensor.take_suspects(now);
        self.is_sensing = self.sensor.is_reliable(loss) && !is_yielding;
        self.loss = if is_yielding {
            (loss * YIELDING_LOSS_FACTOR).min(MAX_YIELDING_LOSS)
        } else {
            loss
        };
        if !self.is_sensing {
            return;
        }
        for Sending {
            index,
            first_number,
            ..
        } in suspects
        {
            // Repair is padded to the longest symbol in its span, so the span stays short.
            self.start = if self.credit < 0.5 {
                first_number
            } else {
                self.start.min(first_number)
            };

            self.add_credit(index, 1.0);
        }
    }

    pub fn note_source(
        &mut self,
        now: Monotonic,
        index: u8,
        number: u64,
        begins_burst: bool,
        is_busy: bool,
    ) {
        self.streak = 0;
        self.source_times.truncate(MAX_SPAN as usize - 1);
        self.source_times.push_front(now);
        if begins_burst {
            self.start = number;
        }
        if !self.is_sensing {
            let share = if is_busy { BUSY_REPAIR_SHARE } else { 1.0 };
            self.add_credit(index, share * self.loss / (1.0 - self.loss));
        }
    }

    /// Returns how many repair symbols the request adds, up to `max_count`. The encoder has `end`
    /// source symbols, and those made before `since` get no repair.
    pub fn handle_nack(&mut self, since: Monotonic, nack: Nack, end: u64, max_count: u32) -> f64 {
        let start = expand_truncated(nack.first_missing.into(), 16, end);
        if !(end - MAX_SPAN..end).contains(&start) {
            return 0.0;
        }
        self.sensor.note_missed(start);
        // Listeners have skipped older gaps, and could not use repair that covers them.
        let awaited_count = self.source_times.partition_point(|at| *at >= since).max(1);
        let start = start.max(end - awaited_count as u64);
        let is_unseen = |index: u8| (1..32).contains(&index.wrapping_sub(nack.frame_index));
        let unseen_count = (self.recent.iter())
            .filter(|(index, repair_start)| {
                is_unseen(*index) && serves_request(*repair_start, start)
            })
            .count();
        let pending_count: u32 = (self.requests.iter())
            .filter(|(repair_start, _)| serves_request(**repair_start, start))
            .map(|(_, count)| count)
            .sum();
        let deficit = u64::from(nack.deficit)
            .min(end - start)
            .min(MAX_NACK_DEFICIT) as f64;
        // The sensor makes up for a jammed repair by itself.
        let loss = if self.is_sensing { 0.0 } else { self.loss };
        let credit = if serves_request(self.get_usual_start(end), start) {
            self.credit
        } else {
            0.0
        };
        // Repair for the frames that followed the request leaves its own deficit as it is.
        let later_credit: f64 = (self.earnings.iter())
            .filter(|(index, _)| is_unseen(*index))
            .map(|(_, credit)| credit)
            .sum();
        let due_count = (unseen_count as f64 + credit - later_credit).max(0.0);
        let added_count = ((deficit / (1.0 - loss) - due_count).round() as u32)
            .saturating_sub(pending_count)
            .min(max_count);
        if added_count > 0 {
            *self.requests.entry(start).or_default() += added_count;
        }
        added_count.into()
    }

    /// Drops the requests for the oldest symbols beyond `max_count` repair symbols. Whoever still needs them asks again.
    pub fn limit_requests(&mut self, mut max_count: u32) {
        for count in self.requests.values_mut().rev() {
            *count = max_count.min(*count);
            max_count -= *count;
        }
        self.requests.retain(|_, count| *count > 0);
    }

    pub fn is_sensing(&self) -> bool {
        self.is_sensing
    }

    pub fn is_due(&self) -> bool {
        !self.requests.is_empty() || self.credit >= 0.5
    }

    /// Receivers deliver in order, so repair must not fall far behind. Nor may it shut out new data.
    pub fn precedes_source(&self) -> bool {
        (!self.requests.is_empty() || self.credit >= if self.is_sensing { 0.95 } else { 2.0 })
            && self.streak < MAX_REPAIR_STREAK
    }

    /// Returns whether more repair may follow without a request.
    pub fn is_pending(&self) -> bool {
        self.is_due() || self.is_sensing && self.sensor.is_pending()
    }

    /// Returns the first symbol that unrequested repair covers.
    pub fn get_usual_start(&self, end: u64) -> u64 {
        self.start.max(end - self.unrequested_span)
    }

    /// Returns the first symbol for the repair frame with token `index`. Serves the newest and the oldest request in turn.
    pub fn take_start(&mut self, index: u8, end: u64) -> u64 {
        let usual_start = self.get_usual_start(end);
        let mut starts = self.requests.keys().copied();
        let requested_start = if self.streak.is_multiple_of(2) {
            starts.next_back()
        } else {
            starts.next()
        };
        let start = requested_start
            .filter(|_| self.credit < 2.0)
            .unwrap_or(usual_start);
        self.requests.retain(|other_start, count| {
            *count -= u32::from(serves_request(start, *other_start));
            *count > 0
        });
        if start + SHARED_REPAIR_DISTANCE >= usual_start
            && (start <= usual_start || !self.is_sensing)
        {
            self.credit = (self.credit - 1.0).max(0.0);
        }
        self.recent
            .retain(|(earlier, _)| index.wrapping_sub(*earlier) < 32);
        self.recent.push_back((index, start));
        self.streak += 1;
        start
    }

    fn add_credit(&mut self, index: u8, credit: f64) {
        self.credit += credit;
        (self.earnings).retain(|(earlier, _)| index.wrapping_sub(*earlier) < 32);
        self.earnings.push_back((index, credit));
    }
}

fn serves_request(repair_start: u64, requested_start: u64) -> bool {
    (repair_start..=repair_start + SHARED_REPAIR_DISTANCE).contains(&requested_start)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::aggregate::context::ms;
    use crate::aggregate::stream::erasure::FIRST_SYMBOL_NUMBER;

    const END: u64 = FIRST_SYMBOL_NUMBER + 40;

    fn to_time(symbol_count: u64) -> Monotonic {
        Monotonic::default() + ms(100 * symbol_count)
    }

    /// Returns the repair after 40 source symbols, 100 ms apart, of which none was suspect.
    fn create_repair() -> Repair {
        let mut repair = Repair::new(&RadioProfile::default(), 2);
        repair.update(to_time(0), DESIGN_LOSS, false);
        for index in 0..40 {
            repair.note_source(
                to_time(index),
                index as u8,
                FIRST_SYMBOL_NUMBER + index,
                false,
                false,
            );
        }
        repair
    }

    fn build_nack(first_missing: u64, deficit: u8) -> Nack {
        Nack {
            frame_index: 39,
            first_missing: first_missing as u16,
            deficit,
        }
    }

    #[test]
    fn repair_for_a_later_loss_does_not_count_against_a_request() {
        let count_added = |lost_index| {
            let mut repair = create_repair();
            repair.add_credit(lost_index, 1.0);
            repair.take_start(41, END);
            repair.handle_nack(to_time(0), build_nack(END - 2, 1), END, u32::MAX)
        };
        assert_eq!([38, 40].map(count_added), [0.0, 1.0]);
    }

    #[test]
    fn requested_repair_is_bounded_in_count_and_age() {
        let mut repair = create_repair();
        assert_eq!(
            repair.handle_nack(to_time(25), build_nack(END - 40, 31), END, 6),
            6.0
        );
        repair.limit_requests(2);
        let starts = std::iter::from_fn(|| repair.is_due().then(|| repair.take_start(41, END)));
        assert_eq!(starts.collect::<Vec<_>>(), [END - 15; 2]);
    }
}
