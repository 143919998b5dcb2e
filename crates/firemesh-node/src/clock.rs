//! The node's clocks.

use std::sync::atomic::{AtomicI64, Ordering};

use firemesh_types::{Monotonic, UnixMs};
use rustix::time::{ClockId, clock_gettime};

static WALL_CLOCK_OFFSET_MS: AtomicI64 = AtomicI64::new(0);

/// Reads `CLOCK_BOOTTIME`, which counts suspended time, so that ages stay true after a suspend.
pub fn read_monotonic_clock() -> Monotonic {
    let time = clock_gettime(ClockId::Boottime);
    Monotonic::from_micros(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}

/// Reads `CLOCK_REALTIME`, which may be wrong and may step.
pub fn read_wall_clock_ms() -> UnixMs {
    let time = clock_gettime(ClockId::Realtime);
    time.tv_sec * 1000 + time.tv_nsec / 1_000_000 + WALL_CLOCK_OFFSET_MS.load(Ordering::Relaxed)
}

/// Sets the simulated error of this process's wall clock. Only the stand-in calls it.
pub(crate) fn set_wall_clock_offset_ms(offset_ms: i64) {
    WALL_CLOCK_OFFSET_MS.store(offset_ms, Ordering::Relaxed);
}
