//! The harness's clock: the first machine's monotonic clock, offset to Unix time once.

use firemesh_check::record::HarnessMicros;
use firemesh_node::clock::{read_monotonic_clock, read_wall_clock_ms};
use firemesh_types::Monotonic;

/// The relation between one machine's monotonic clock and the harness's clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct MachineClock {
    /// The machine's clock minus the harness's.
    pub offset_micros: i64,
}

impl MachineClock {
    /// Defines the harness's clock. A later step of the wall clock does not affect it.
    pub fn from_wall_clock() -> Self {
        Self {
            offset_micros: read_monotonic_clock().micros as i64 - read_wall_clock_ms() * 1000,
        }
    }

    /// Valid only for the clock of the calling machine.
    pub fn read_time(self) -> HarnessMicros {
        self.to_harness_time(read_monotonic_clock())
    }

    pub fn to_harness_time(self, time: Monotonic) -> HarnessMicros {
        (time.micros as i64).saturating_sub(self.offset_micros)
    }

    pub fn to_machine_time(self, time: HarnessMicros) -> Monotonic {
        Monotonic::from_micros(time.saturating_add(self.offset_micros).max(0) as u64)
    }
}
