//! Lists the units whose last position may have been lost before an upgrade from `aggregate`.
//!
//! That protocol stores no head under a retired key, and its history expires.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use firemesh_log::Roster;
use firemesh_log::archive::version_1::{FILE_VERSION, MIN_SEGMENT_COUNT};
use firemesh_proto::StateFile;
use firemesh_replica::record_file::load_directory;
use firemesh_types::UnitId;

use super::OpenedState;
use super::disk::Disk;
use crate::essential_thread::spawn_essential_thread;
use crate::warning::print_warning;

/// Each unit's id in 16 bits, little-endian.
pub(super) const RETIRED_UNITS_FILE_NAME: &str = "retired-before-upgrade";
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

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
            let disk = Arc::downgrade(disk);
            spawn_essential_thread("retired-units", move || retry_store(&disk, &bytes))?;
        }
        Ok(units)
    }
}

/// Runs until the store succeeds or the directory is closed. A later start may find the history expired.
fn retry_store(disk: &Weak<Disk>, bytes: &[u8]) {
    let has_failed = |disk: Arc<Disk>| disk.replace_file(RETIRED_UNITS_FILE_NAME, bytes).is_err();
    while disk.upgrade().is_some_and(has_failed) {
        thread::sleep(RETRY_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::time::Instant;
    use std::{fs, io};

    use firemesh_log::Authority;
    use firemesh_types::UnitKind;

    use super::*;
    use crate::storage::{DiskObserver, DiskStep, StateDirectory};

    struct DiskSpace {
        is_full: AtomicBool,
    }

    impl DiskObserver for DiskSpace {
        fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()> {
            match step {
                DiskStep::Written(_) if self.is_full.load(Ordering::SeqCst) => {
                    Err(io::ErrorKind::StorageFull.into())
                }
                _ => Ok(()),
            }
        }
    }

    #[test]
    fn list_is_stored_once_a_full_disk_has_room_and_outlasts_the_history() {
        let mut authority = Authority::new(&[1; 32], 500);
        for (callsign, seed) in [("Alpha", [2; 32]), ("Bravo", [3; 32])] {
            authority.enroll(callsign, UnitKind::Crew, &seed).unwrap();
        }
        authority.revoke(&[UnitId(1)], 0, &[4; 32]).unwrap();
        let (roster, directory) = (authority.build_roster(), tempfile::tempdir().unwrap());
        for slot in 0..MIN_SEGMENT_COUNT {
            fs::write(
                directory.path().join(format!("history-{slot}")),
                [FILE_VERSION],
            )
            .unwrap();
        }
        let space = Arc::new(DiskSpace {
            is_full: true.into(),
        });
        let mut state = StateDirectory::open(directory.path(), Some(space.clone())).unwrap();
        assert_eq!(state.load_retired_units(&roster).unwrap(), [UnitId(1)]);
        state.stored.history_segments.clear();
        assert_eq!(state.load_retired_units(&roster).unwrap(), []);

        space.is_full.store(false, Ordering::SeqCst);
        let deadline = Instant::now() + Duration::from_secs(30);
        while state.load_retired_units(&roster).unwrap() != [UnitId(1)] {
            assert!(Instant::now() < deadline, "the list is not stored");
            thread::sleep(Duration::from_millis(50));
        }
    }
}
