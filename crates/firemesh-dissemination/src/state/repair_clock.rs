//! The clock of every timeout that adds a frame. It slows while frames wait for the air, because a
//! missing answer is then more likely queued than lost.

use crate::parameters::*;

pub struct RepairClock {
    time_ms: f64,
    /// The monotonic time at which `time_ms` held.
    updated_ms: Ms,
    rate: f64,
}

impl Default for RepairClock {
    fn default() -> Self {
        Self {
            time_ms: 0.0,
            updated_ms: 0,
            rate: 1.0,
        }
    }
}

impl RepairClock {
    /// Takes the wait for the air that the neighbours' frames show.
    pub fn set_queue_delay(&mut self, now_ms: Ms, queue_delay_ms: Ms, uncongested_delay_ms: Ms) {
        self.time_ms += (now_ms - self.updated_ms) as f64 * self.rate;
        self.updated_ms = now_ms;
        let ratio = uncongested_delay_ms as f64 / queue_delay_ms.max(1) as f64;
        self.rate = ratio.powi(2).clamp(MIN_REPAIR_RATE, 1.0);
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    pub fn get_time_ms(&self, now_ms: Ms) -> Ms {
        (self.time_ms + (now_ms - self.updated_ms) as f64 * self.rate) as Ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_falls_with_the_square_of_the_queue_delay_within_its_limits() {
        for (queue_delay_ms, uncongested_delay_ms, expected) in [
            (0, 10, 1.0),
            (10, 10, 1.0),
            (20, 10, 0.25),
            (Ms::MAX, 10, MIN_REPAIR_RATE),
            (0, 0, MIN_REPAIR_RATE),
        ] {
            let mut clock = RepairClock::default();
            clock.set_queue_delay(0, queue_delay_ms, uncongested_delay_ms);
            assert_eq!(
                clock.get_rate(),
                expected,
                "queue_delay_ms = {queue_delay_ms}"
            );
        }
    }

    #[test]
    fn a_new_rate_applies_only_to_later_time() {
        let mut clock = RepairClock::default();
        clock.set_queue_delay(1000, 20, 10);
        assert_eq!(clock.get_time_ms(1000), 1000);
        assert_eq!(clock.get_time_ms(1400), 1100);
        clock.set_queue_delay(1400, 0, 10);
        assert_eq!(clock.get_time_ms(1450), 1150);
    }

    #[test]
    fn frequent_updates_lose_no_time_to_rounding() {
        let mut clock = RepairClock::default();
        (0..=400).for_each(|now_ms| clock.set_queue_delay(now_ms, 20, 10));
        assert_eq!(clock.get_time_ms(400), 100);
    }
}
