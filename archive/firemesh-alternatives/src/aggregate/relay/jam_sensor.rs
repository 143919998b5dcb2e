//! Tells which of a relay's own frames were jammed, without waiting for a receiver to say so.
//!
//! Jamming takes whole dwells. A frame that leaves between two received frames less than a dwell
//! apart shares a dwell with one of them, so it was not jammed here. Requests for repair show
//! how far that holds for the listeners. See `journal/jam-sensing.md`.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_types::{Monotonic, RadioProfile};

use super::dwell_phase::DwellPhase;
use crate::aggregate::context::ms;
use crate::aggregate::schedule::DESIGN_LOSS;

/// Radios report frames in batches, which blurs the gaps and hides shorter dwells.
const GAP_SHARE: f64 = 0.75;
const MIN_DWELL_MS: u16 = 8;
const SHARE_GAIN: f64 = 0.015;
/// Fewer suspect frames than lost ones mean fading, and many more mean too little traffic to tell.
const MIN_EXCESS: f64 = -0.15;
const MAX_EXCESS: f64 = 0.22;
/// Trust falls while listeners ask for more than one in seven of the symbols that seemed clear.
const TRUST_RISE: f64 = 0.02;
const TRUST_FALL: f64 = 0.12;
const MIN_TRUST: f64 = 0.6;
const MAX_CLEAR_COUNT: usize = 12;

pub struct JamSensor {
    max_gap: Duration,
    heard_at: Monotonic,

    /// Frames that have left since `heard_at`.
    sent: Vec<(Monotonic, Sending)>,
    phase: DwellPhase,
    /// The share of recent frames that were not known to be clear.
    suspect_share: f64,
    trust: f64,
    /// The newest source symbols that seemed clear, and that nobody has asked for.
    clear_numbers: VecDeque<u64>,
    suspects: Vec<Sending>,
}

/// A frame with a symbol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sending {
    /// The low byte of its token index.
    pub index: u8,
    /// The first source symbol that it covers.
    pub first_number: u64,
    pub is_source: bool,
}

impl JamSensor {
    pub fn new(radio: &RadioProfile) -> Self {
        let is_usable = radio.has_send_reports && radio.dwell_ms >= MIN_DWELL_MS;
        Self {
            max_gap: ms(radio.dwell_ms.into()).mul_f64(if is_usable { GAP_SHARE } else { 0.0 }),
            heard_at: Monotonic::default(),

            sent: Vec::new(),
            phase: DwellPhase::new(ms(radio.dwell_ms.into())),
            suspect_share: DESIGN_LOSS + MAX_EXCESS / 2.0,
            trust: 1.0,
            clear_numbers: VecDeque::new(),
            suspects: Vec::new(),
        }
    }

    /// The calls of this method and of [`Self::note_heard`] must be in the radio's order.
    pub fn note_sent(&mut self, now: Monotonic, sending: Option<Sending>) {
        match sending {
            Some(sending) if self.phase.is_same_dwell(self.heard_at, now) => {
                self.judge(sending, true)
            }
            Some(sending) => self.sent.push((now, sending)),
            None => {}
        }
    }

    /// A flood's junk may not have crossed the jammed air.
    pub fn note_heard(&mut self, now: Monotonic, is_flooded: bool) {
        let is_short = now - self.heard_at < self.max_gap;
        for (sent_at, sending) in std::mem::take(&mut self.sent) {
            self.judge(sending, is_short || self.phase.is_same_dwell(sent_at, now));
        }
        self.phase.add_silence(self.heard_at, now);
        self.heard_at = now;
        if is_flooded {
            self.trust = 0.0;
        }
    }

    /// Takes a listener's request for repair from the source symbol `number`.
    pub fn note_missed(&mut self, number: u64) {
        if let Some(index) = self.clear_numbers.iter().position(|clear| *clear == number) {
            self.clear_numbers.remove(index);
            self.trust = (self.trust - TRUST_FALL).max(0.0);
        }
    }

    pub fn is_pending(&self) -> bool {
        !self.sent.is_empty()
    }

    pub fn take_suspects(&mut self, now: Monotonic) -> Vec<Sending> {
        while let Some(&(sent_at, sending)) = self.sent.first()
            && now - self.heard_at >= self.max_gap
            && !self.phase.is_same_dwell(sent_at, now)
        {
            self.sent.remove(0);
            self.judge(sending, false);
        }
        std::mem::take(&mut self.suspects)
    }

    /// Returns whether the suspect frames explain `loss`.
    pub fn is_reliable(&self, loss: f64) -> bool {
        !self.max_gap.is_zero()
            && self.trust > MIN_TRUST
            && (MIN_EXCESS..MAX_EXCESS).contains(&(self.suspect_share - loss))
    }

    fn judge(&mut self, sending: Sending, is_clear: bool) {
        self.suspect_share += (f64::from(!is_clear) - self.suspect_share) * SHARE_GAIN;
        if !is_clear {
            self.suspects.push(sending);
        } else if sending.is_source {
            self.trust = (self.trust + TRUST_RISE).min(1.0);
            self.clear_numbers.truncate(MAX_CLEAR_COUNT - 1);
            self.clear_numbers.push_front(sending.first_number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_time(time_ms: u64) -> Monotonic {
        Monotonic::default() + ms(time_ms)
    }

    /// Sends source symbol `number` in a gap of `gap_ms`, and returns whether it is suspect.
    fn send_in_gap(sensor: &mut JamSensor, number: u64, gap_ms: u64) -> bool {
        sensor.note_heard(to_time(100 * number), false);
        sensor.note_sent(
            to_time(100 * number),
            Some(Sending {
                index: number as u8,
                first_number: number,
                is_source: true,
            }),
        );
        let end = to_time(100 * number + gap_ms);
        sensor.note_heard(end, false);
        !sensor.take_suspects(end).is_empty()
    }

    #[test]
    fn only_a_gap_that_can_hold_a_dwell_is_suspect() {
        let mut sensor = JamSensor::new(&RadioProfile::default());
        assert!(!send_in_gap(&mut sensor, 1, 5));
        assert!(send_in_gap(&mut sensor, 2, 10));
        let short_dwell = RadioProfile {
            dwell_ms: 4,
            ..RadioProfile::default()
        };
        assert!(send_in_gap(&mut JamSensor::new(&short_dwell), 1, 0));
    }

    #[test]
    fn short_dwells_and_radios_without_send_reports_get_no_sensing() {
        let usual = RadioProfile::default();
        let radios = [
            usual,
            RadioProfile {
                dwell_ms: 4,
                ..usual
            },
            RadioProfile {
                has_send_reports: false,
                ..usual
            },
        ];
        assert_eq!(
            radios.map(|radio| JamSensor::new(&radio).is_reliable(0.4)),
            [true, false, false]
        );
    }

    #[test]
    fn the_sensor_is_unreliable_unless_suspect_frames_explain_the_loss() {
        let is_reliable = |suspect_count| {
            let mut sensor = JamSensor::new(&RadioProfile::default());
            for number in 1..=500 {
                send_in_gap(
                    &mut sensor,
                    number,
                    if number % 10 < suspect_count { 20 } else { 0 },
                );
            }
            sensor.is_reliable(0.4)
        };
        assert_eq!([1, 5, 9].map(is_reliable), [false, true, false]);
    }

    #[test]
    fn requests_for_clear_symbols_and_floods_end_the_trust() {
        let mut sensor = JamSensor::new(&RadioProfile::default());
        for number in 1..=4 {
            send_in_gap(&mut sensor, number, 0);
        }
        (0..10).for_each(|_| sensor.note_missed(1));
        assert!(sensor.is_reliable(0.4));
        (2..=4).for_each(|number| sensor.note_missed(number));
        assert!(!sensor.is_reliable(0.4));

        let mut sensor = JamSensor::new(&RadioProfile::default());
        sensor.note_heard(to_time(1), true);
        assert!(!sensor.is_reliable(0.4));
    }
}
