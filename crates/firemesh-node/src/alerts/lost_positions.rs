//! Makes a unit overdue whose last position expired before an upgrade, as that position would have.

use firemesh_alerts::PassTime;
use firemesh_log::archive::version_1::RETENTION_MS;
use firemesh_types::UnitId;

use super::coverage::CATCH_UP_MS;

#[derive(Default)]
pub(super) struct LostPositions {
    /// Their keys were retired before the upgrade.
    pub units: Vec<UnitId>,
    /// The first pass with GNSS time.
    start_ms: Option<u64>,
    has_caught_up: bool,
}

impl LostPositions {
    /// Returns a lower bound of the age for each unit, which holds if it has no entry. Returns none
    /// while a position may still come from the disk, during which `Coverage` is incomplete too.
    pub fn list_ages_ms(
        &mut self,
        time: PassTime,
        has_withheld_position: bool,
    ) -> Vec<(UnitId, u64)> {
        self.start_ms = self.start_ms.or(time.gnss_ms.and(Some(time.monotonic_ms)));
        let elapsed_ms = (self.start_ms).map_or(0, |start_ms| time.monotonic_ms - start_ms);
        self.has_caught_up |= elapsed_ms >= CATCH_UP_MS && !has_withheld_position;
        let units = self.units.iter().filter(|_| self.has_caught_up);
        Vec::from_iter(units.map(|unit| (*unit, RETENTION_MS + elapsed_ms)))
    }
}
