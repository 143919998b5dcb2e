//! Power loss for real processes.
//!
//! SIGKILL keeps the page cache, so it cannot show a missing `fsync`. A node therefore maintains a
//! second directory with only what POSIX guarantees to survive: a file's contents as of its last
//! sync, under its name as of the directory's last sync. A power loss replaces the state directory
//! with that image.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use firemesh_node::storage::{DiskObserver, DiskStep};

pub struct SyncedImage {
    state_directory: PathBuf,
    image_directory: PathBuf,
    /// The synced contents of the files whose names are not yet synced.
    unsynced_names: Mutex<BTreeMap<String, Vec<u8>>>,
}

impl SyncedImage {
    pub fn create(state_directory: &Path) -> io::Result<Self> {
        let image_directory = get_image_directory(state_directory);
        fs::create_dir_all(&image_directory)?;
        Ok(Self {
            state_directory: state_directory.to_owned(),
            image_directory,
            unsynced_names: Mutex::default(),
        })
    }
}

pub(super) fn get_image_directory(state_directory: &Path) -> PathBuf {
    state_directory.with_extension("synced")
}

impl DiskObserver for SyncedImage {
    fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()> {
        let mut unsynced_names = self
            .unsynced_names
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        match step {
            DiskStep::Created(name) => {
                unsynced_names.insert(name.to_owned(), Vec::new());
            }
            DiskStep::Written(_) => {}
            DiskStep::FileSynced(name) => {
                let contents = fs::read(self.state_directory.join(name))?;
                let image_path = self.image_directory.join(name);
                if unsynced_names.contains_key(name) || !image_path.exists() {
                    unsynced_names.insert(name.to_owned(), contents);
                } else {
                    // Without truncation, so that a kill during this write is a torn write.
                    File::options()
                        .write(true)
                        .open(image_path)?
                        .write_all(&contents)?;
                }
            }
            DiskStep::Renamed { from, to } => {
                let contents = match unsynced_names.remove(from) {
                    Some(contents) => contents,
                    None => fs::read(self.image_directory.join(from))?,
                };
                unsynced_names.insert(to.to_owned(), contents);
            }
            DiskStep::DirectorySynced => {
                let staging_path = self.state_directory.with_extension("staging");
                for (name, contents) in std::mem::take(&mut *unsynced_names) {
                    fs::write(&staging_path, contents)?;
                    fs::rename(&staging_path, self.image_directory.join(name))?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicIsize, Ordering};

    use firemesh_node::storage::StateDirectory;
    use firemesh_proto::{StateFile, StoredState};

    use super::*;

    /// Loses power after `remaining_step_count` steps, and hides the steps that `is_skipped` selects.
    struct FaultyDisk {
        image: SyncedImage,
        remaining_step_count: AtomicIsize,
        is_skipped: fn(DiskStep<'_>) -> bool,
    }

    impl DiskObserver for FaultyDisk {
        fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()> {
            if self.remaining_step_count.fetch_sub(1, Ordering::Relaxed) <= 0 {
                return Err(io::Error::other("power loss"));
            }
            if (self.is_skipped)(step) {
                Ok(())
            } else {
                self.image.observe_step(step)
            }
        }
    }

    /// Returns the last confirmed counter and records, and what a boot finds after a power loss.
    fn store_until_power_loss(
        step_count: isize,
        is_skipped: fn(DiskStep<'_>) -> bool,
    ) -> ([Vec<u8>; 2], StoredState) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let disk = FaultyDisk {
            image: SyncedImage::create(&path).unwrap(),
            remaining_step_count: AtomicIsize::new(step_count),
            is_skipped,
        };
        let mut state = StateDirectory::open(&path, Some(Arc::new(disk))).unwrap();
        let mut confirmed = [Vec::new(), Vec::new()];
        for value in 1..=3 {
            if state.counter.store(&[value]).is_ok() {
                confirmed[0] = vec![value];
            }
            if state
                .directory
                .store_file(StateFile::Records, &[value])
                .is_ok()
            {
                confirmed[1] = vec![value];
            }
            let _ = state
                .directory
                .append_to_file(StateFile::History(1), &[value]);
        }
        let restored = StateDirectory::open(&get_image_directory(&path), None).unwrap();
        (confirmed, restored.stored)
    }

    #[test]
    fn power_loss_at_each_step_keeps_exactly_the_confirmed_stores() {
        for step_count in 0..35 {
            let (confirmed, stored) = store_until_power_loss(step_count, |_| false);
            assert_eq!(
                [stored.counter, stored.records],
                confirmed,
                "step {step_count}"
            );
            assert!(stored.history_segments.is_empty());
        }
    }

    #[test]
    fn missing_file_or_directory_sync_loses_confirmed_stores() {
        let faults: [fn(DiskStep<'_>) -> bool; 2] = [
            |step| matches!(step, DiskStep::FileSynced(_)),
            |step| step == DiskStep::DirectorySynced,
        ];
        for is_skipped in faults {
            let (confirmed, stored) = store_until_power_loss(isize::MAX, is_skipped);
            assert_eq!(confirmed, [[3], [3]]);
            assert!(stored.counter.is_empty() && stored.records.is_empty());
        }
    }
}
