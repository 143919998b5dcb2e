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
    pub fn set_queue_delay(&mut self, now_ms: Ms, queue_delay_ms: Ms, calm_delay_ms: Ms) {
        self.time_ms += (now_ms - self.updated_ms) as f64 * self.rate;
        self.updated_ms = now_ms;
        let ratio = calm_delay_ms as f64 / queue_delay_ms.max(1) as f64;
        self.rate = ratio.powi(2).clamp(MIN_REPAIR_RATE, 1.0);
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    pub fn get_time_ms(&self, now_ms: Ms) -> Ms {
        (self.time_ms + (now_ms - self.updated_ms) as f64 * self.rate) as Ms
    }
}
