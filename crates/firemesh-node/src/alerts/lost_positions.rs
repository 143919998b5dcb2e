//! Makes a unit overdue whose last position expired before an upgrade, as that position would have,
//! and one that ran without a fix before a restart, as its notices would have.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use firemesh_alerts::{MonitoredUnit, PassTime};
use firemesh_log::archive::version_1::RETENTION_MS;
use firemesh_types::UnitId;

use super::coverage::CATCH_UP_MS;
use crate::storage::{BackgroundFile, UNITS_WITHOUT_FIX_FILE_NAME};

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

/// The units that have sent a notice and no update. A silent one sends no further notice.
#[derive(Default)]
pub(super) struct UnitsWithoutFix {
    file: BackgroundFile,
    /// From before the restart, until each has an entry.
    stored_units: BTreeSet<UnitId>,
    /// The first pass.
    start_ms: Option<u64>,
}

impl UnitsWithoutFix {
    pub fn open(state_directory: &Path) -> io::Result<Self> {
        let file = BackgroundFile::open(state_directory, UNITS_WITHOUT_FIX_FILE_NAME)?;
        let ids = file.get_contents().as_chunks().0.iter().copied();
        Ok(Self {
            stored_units: ids.map(u16::from_le_bytes).map(UnitId).collect(),
            file,
            start_ms: None,
        })
    }

    /// Stores the units of `ages_ms`, and adds those from before the restart. The time between is
    /// unknown, so they count as `overdue_ms` old at the start, which leaves no gap in their alert.
    pub fn merge_ages(
        &mut self,
        time: PassTime,
        units: &[MonitoredUnit],
        overdue_ms: u64,
        ages_ms: &mut BTreeMap<UnitId, u64>,
    ) {
        for monitored in units.iter().filter(|unit| unit.entry.is_some()) {
            self.stored_units.remove(&monitored.unit);
        }
        let elapsed_ms = time.monotonic_ms - *self.start_ms.get_or_insert(time.monotonic_ms);
        for unit in &self.stored_units {
            let age_ms = ages_ms.entry(*unit).or_default();
            *age_ms = (*age_ms).max(overdue_ms.saturating_add(elapsed_ms + 1));
        }
        let ids = ages_ms.keys().flat_map(|unit| unit.0.to_le_bytes());
        self.file.set_contents(ids.collect());
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn unit_without_a_fix_is_overdue_after_a_restart() {
        let (directory, time) = (tempfile::tempdir().unwrap(), PassTime::default());
        let mut before = UnitsWithoutFix::open(directory.path()).unwrap();
        before.merge_ages(
            time,
            &[],
            30_000,
            &mut BTreeMap::from([(UnitId(7), 40_000)]),
        );
        let deadline = Instant::now() + Duration::from_secs(30);
        while !directory.path().join(UNITS_WITHOUT_FIX_FILE_NAME).exists() {
            assert!(Instant::now() < deadline, "the unit is not stored");
            std::thread::sleep(Duration::from_millis(10));
        }
        let mut ages_ms = BTreeMap::new();
        let mut after = UnitsWithoutFix::open(directory.path()).unwrap();
        after.merge_ages(time, &[], 30_000, &mut ages_ms);
        assert!(ages_ms[&UnitId(7)] > 30_000);
    }
}
