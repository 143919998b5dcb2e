//! The two time scales of a node: its monotonic clock, and GNSS time.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Milliseconds since the Unix epoch, in UTC.
pub type UnixMs = i64;
/// Milliseconds, as a duration or on the node's monotonic clock.
pub type Ms = i64;
/// A time before every other, from which any time can be subtracted.
pub const NEVER: Ms = Ms::MIN / 2;

/// A GNSS time slot: Unix milliseconds divided by the incident's slot length.
/// It is also the sequence number of the update made in it.
pub type Slot = u64;

/// A reading of a clock that never steps and counts suspended time. Its zero is arbitrary.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Monotonic {
    pub micros: u64,
}

impl Monotonic {
    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self::from_micros(self.micros.saturating_sub(duration.as_micros() as u64))
    }

    pub const fn from_micros(micros: u64) -> Self {
        Self { micros }
    }
}

impl Add<Duration> for Monotonic {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self::from_micros(self.micros + duration.as_micros() as u64)
    }
}

impl Sub for Monotonic {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros))
    }
}

/// The mapping from a node's monotonic clock to GNSS time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeBase {
    /// Unix microseconds minus monotonic microseconds.
    pub offset_micros: i64,
}

impl TimeBase {
    pub fn to_unix_ms(self, now: Monotonic) -> UnixMs {
        (now.micros as i64 + self.offset_micros).div_euclid(1000)
    }

    /// Saturates at the monotonic clock's zero.
    pub fn to_monotonic(self, time_ms: UnixMs) -> Monotonic {
        Monotonic::from_micros((time_ms * 1000 - self.offset_micros).max(0) as u64)
    }
}

/// The latest that the true time can be, if the receivers are right and keep their `max_delay_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeBound {
    pub max_base: TimeBase,
    pub origin: TimeOrigin,
}

/// Where a node has its time from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TimeOrigin {
    Receiver,
    Neighbours,
}

impl TimeBound {
    /// Returns by how much an age that is computed from `base` can be too low.
    pub fn compute_uncertainty_ms(self, base: TimeBase) -> u64 {
        let lead_micros = (self.max_base.offset_micros).saturating_sub(base.offset_micros);
        (lead_micros.max(0) as u64).div_ceil(1000)
    }
}

pub fn to_slot(time_ms: UnixMs, slot_ms: u32) -> Slot {
    time_ms.max(0) as u64 / u64::from(slot_ms)
}

/// Saturates, because `slot` may come from a hostile frame.
pub fn to_start_ms(slot: Slot, slot_ms: u32) -> UnixMs {
    UnixMs::try_from(slot.saturating_mul(slot_ms.into())).unwrap_or(UnixMs::MAX)
}
