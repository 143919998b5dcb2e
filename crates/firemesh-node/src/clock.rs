//! The node's monotonic clock.

use firemesh_types::Monotonic;
use rustix::time::{ClockId, clock_gettime};

/// Reads `CLOCK_BOOTTIME`, which counts suspended time, so that ages stay true after a suspend.
pub fn read_monotonic_clock() -> Monotonic {
    let time = clock_gettime(ClockId::Boottime);
    Monotonic::from_micros(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}
