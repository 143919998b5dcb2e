//! The incident's history: the segments that the protocol no longer needs, and the alert log.
//!
//! A segment is renamed, so no bundle is written twice. Files are numbered as they are added and
//! removed in that order, so a wrong clock cannot decide what is lost.

use std::collections::VecDeque;
use std::fmt;
use std::fs;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use firemesh_types::Slot;
use serde::Deserialize;

use super::disk::{Disk, ignore_not_found, list_files};
use crate::warning::ThrottledWarning;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistoryConfig {
    /// Past it, the oldest files are removed.
    pub max_disk_mib: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ArchiveFile {
    pub number: u64,
    /// `None` for a part of the alert log.
    pub first_slot: Option<Slot>,
}

pub struct Archive {
    disk: Arc<Disk>,
    max_bytes: u64,
    /// Read at the first write, so that a day of files does not delay the boot.
    index: Mutex<Option<Index>>,
}

#[derive(Default)]
struct Index {
    /// Each file and its length, oldest first.
    files: VecDeque<(ArchiveFile, u64)>,
    used_bytes: u64,
    next_number: u64,
    /// `None` after a boot or a failed write, because the last line may be torn.
    open_alert_file: Option<ArchiveFile>,
    warning: ThrottledWarning,
}

pub(super) const PREFIX: &str = "archive-";
const ALERT_SUFFIX: &str = "alerts";
const BLOCK_BYTES: u64 = 4096;
/// With less free space the archive stops growing, so that keys and proofs can still be stored.
const MIN_FREE_BYTES: u64 = 256 << 20;
const MAX_ALERT_FILE_BYTES: u64 = 256 << 10;
/// An alert file is closed after this many newer files, so that it expires with their time.
const MAX_ALERT_FILE_LAG: usize = 60;

impl Default for HistoryConfig {
    fn default() -> Self {
        Self { max_disk_mib: 2048 }
    }
}

impl Archive {
    pub(super) fn new(disk: Arc<Disk>, config: HistoryConfig) -> Self {
        Self {
            disk,
            max_bytes: u64::from(config.max_disk_mib) << 20,
            index: Mutex::default(),
        }
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.disk.path
    }

    pub(super) fn add_segment(&self, path: &Path, first_slot: Slot) -> io::Result<()> {
        self.update_index(|index| {
            let length = fs::metadata(path)?.len();
            let file = index.number_file(Some(first_slot));
            fs::rename(path, self.disk.path.join(file.to_string()))?;
            index.add_file(file, length);
            Ok(())
        })
    }

    pub fn append_alerts(&self, lines: &[u8]) -> io::Result<()> {
        self.update_index(|index| {
            let file_index = index.take_alert_file();
            let (file, length) = index.files[file_index];
            let new_length = length + lines.len() as u64;
            index.files[file_index].1 = new_length;
            index.used_bytes += round_to_blocks(new_length) - round_to_blocks(length);
            self.disk.append_to_file(&file.to_string(), lines)?;
            self.disk.sync_file(&file.to_string())?;
            if length == 0 {
                self.disk.sync_directory()?;
            }
            index.open_alert_file = Some(file);
            Ok(())
        })
    }

    /// Runs `add_bytes`, then removes the oldest files until the archive is within its limit.
    fn update_index(&self, add_bytes: impl FnOnce(&mut Index) -> io::Result<()>) -> io::Result<()> {
        let mut guard = self.index.lock().unwrap_or_else(PoisonError::into_inner);
        let index = match &mut *guard {
            Some(index) => index,
            None => guard.insert(Index::read(&self.disk.path)?),
        };
        let space = rustix::fs::fstatvfs(&self.disk.directory)?;
        let spare_bytes = (space.f_bavail * space.f_frsize).saturating_sub(MIN_FREE_BYTES);
        let max_bytes = self.max_bytes.min(index.used_bytes + spare_bytes);
        let result = add_bytes(index);
        if (max_bytes + 1..=self.max_bytes).contains(&index.used_bytes) {
            (index.warning)
                .print("the disk is nearly full, so the oldest history is removed early");
        }
        while index.used_bytes > max_bytes
            && let Some((file, length)) = index.files.pop_front()
        {
            index.used_bytes -= round_to_blocks(length);
            ignore_not_found(fs::remove_file(self.disk.path.join(file.to_string())))?;
        }
        result
    }
}

impl Index {
    fn read(directory: &Path) -> io::Result<Self> {
        let mut index = Self::default();
        for file in list_archive_files(directory)? {
            index.add_file(file, fs::metadata(directory.join(file.to_string()))?.len());
        }
        Ok(index)
    }

    fn number_file(&self, first_slot: Option<Slot>) -> ArchiveFile {
        ArchiveFile {
            number: self.next_number,
            first_slot,
        }
    }

    fn add_file(&mut self, file: ArchiveFile, length: u64) {
        self.next_number = file.number.saturating_add(1);
        self.used_bytes += round_to_blocks(length);
        self.files.push_back((file, length));
    }

    /// Returns the index in `files` of the alert file that takes the next lines.
    fn take_alert_file(&mut self) -> usize {
        let open_file = self.open_alert_file.take();
        let lag = (self.files.iter().rev().take(MAX_ALERT_FILE_LAG))
            .position(|&(file, length)| Some(file) == open_file && length < MAX_ALERT_FILE_BYTES);
        if lag.is_none() {
            self.add_file(self.number_file(None), 0);
        }
        self.files.len() - 1 - lag.unwrap_or(0)
    }
}

impl fmt::Display for ArchiveFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.first_slot {
            Some(slot) => write!(formatter, "{PREFIX}{}-{slot}", self.number),
            None => write!(formatter, "{PREFIX}{}-{ALERT_SUFFIX}", self.number),
        }
    }
}

/// Returns the oldest first.
pub(crate) fn list_archive_files(directory: &Path) -> io::Result<Vec<ArchiveFile>> {
    list_files(directory, |name| {
        let (number, content) = name.strip_prefix(PREFIX)?.split_once('-')?;
        let file = ArchiveFile {
            number: number.parse().ok()?,
            first_slot: content.parse().ok(),
        };
        (file.to_string() == name).then_some(file)
    })
}

fn round_to_blocks(length: u64) -> u64 {
    length.next_multiple_of(BLOCK_BYTES)
}
