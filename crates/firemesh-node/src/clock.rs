//! The node's clocks.

use std::fs;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};

use firemesh_proto::Input;
use firemesh_types::{Monotonic, UnixMs};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_128;

static WALL_CLOCK_OFFSET_MS: AtomicI64 = AtomicI64::new(0);
/// `CLOCK_BOOTTIME` starts anew with the kernel, and a time namespace adds an offset to it.
/// Without a boot id, no other process is taken to have this one's clock.
static MONOTONIC_ID: LazyLock<[u8; 16]> = LazyLock::new(|| {
    let boot_id = fs::read("/proc/sys/kernel/random/boot_id")
        .unwrap_or_else(|_| read_monotonic_clock().micros.to_le_bytes().to_vec());
    let offsets = fs::read("/proc/self/timens_offsets").unwrap_or_default();
    xxh3_128(&[boot_id, offsets].concat()).to_le_bytes()
});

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

pub(crate) fn read_host_clock() -> Input<'static> {
    Input::HostClock {
        monotonic_id: *MONOTONIC_ID,
        wall_clock_ms: read_wall_clock_ms(),
    }
}

/// Sets the simulated error of this process's wall clock. Only the stand-in calls it.
pub(crate) fn set_wall_clock_offset_ms(offset_ms: i64) {
    WALL_CLOCK_OFFSET_MS.store(offset_ms, Ordering::Relaxed);
}
