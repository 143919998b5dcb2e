//! Lists the units whose last position may have been lost before an upgrade from `aggregate`.
//!
//! That protocol stores no head under a retired key, and its history expires.

use firemesh_log::Roster;
use firemesh_log::archive::version_1::{FILE_VERSION, MIN_SEGMENT_COUNT};
use firemesh_proto::StateFile;
use firemesh_replica::record_file::load_directory;
use firemesh_types::UnitId;

use super::OpenedState;
use crate::warning::print_warning;

/// Each unit's id in 16 bits, little-endian.
pub(super) const RETIRED_UNITS_FILE_NAME: &str = "retired-before-upgrade";

impl OpenedState {
    /// The first start on a history of version 1 stores the list, because that history expires.
    pub(crate) fn load_retired_units(&self, roster: &Roster) -> anyhow::Result<Vec<UnitId>> {
        let disk = &self.directory.disk;
        if disk.path.join(RETIRED_UNITS_FILE_NAME).exists() {
            let bytes = disk.read_boot_file(RETIRED_UNITS_FILE_NAME);
            let ids = bytes.as_chunks().0.iter().copied().map(u16::from_le_bytes);
            return Ok(ids.map(UnitId).collect());
        }
        let segments = &self.stored.history_segments;
        let oldest_file = (segments.iter().min())
            .and_then(|slot| self.directory.load_file(StateFile::History(*slot)).ok());
        if oldest_file.is_none_or(|bytes| bytes.first() != Some(&FILE_VERSION)) {
            return Ok(Vec::new());
        }
        let mut units = Vec::new();
        // A shorter history has lost no segment. A removal precedes the next file by up to 2 s.
        if segments.len() >= MIN_SEGMENT_COUNT {
            let mut weight_seed = [0; 32];
            getrandom::fill(&mut weight_seed)?;
            let directory = load_directory(roster, &self.stored.records, &weight_seed);
            let keys = (directory.iter_first_certificates()).map(|certificate| certificate.key);
            let retired_keys = keys.filter(|key| !directory.is_current(*key));
            units.extend(retired_keys.map(|key| key.unit));
        }
        let bytes = Vec::from_iter(units.iter().flat_map(|unit| unit.0.to_le_bytes()));
        if let Err(error) = disk.replace_file(RETIRED_UNITS_FILE_NAME, &bytes) {
            print_warning(format_args!(
                "cannot store {RETIRED_UNITS_FILE_NAME}: {error}"
            ));
        }
        Ok(units)
    }
}
