//! The incident's history: the segments that the protocol no longer needs, and the alert log, which
//! has the messages too.
//!
//! A segment is renamed, so no bundle is written twice. Files are numbered as they are added and
//! removed in that order, so a wrong clock cannot decide what is lost. Only filled segments go by
//! their slots, because they arrive newest first.

use std::collections::BTreeSet;
use std::fmt;
use std::fs;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use firemesh_types::Slot;
use rustix::fs::StatVfs;
use serde::Deserialize;

use super::alert_losses::{ALERT_LOSSES_FILE_NAME, AlertLosses, LostEntries};
use super::allowance::Allowance;
use super::disk::{Disk, ignore_not_found, list_files};
use super::reserve::replace_with_reserve;
use crate::warning::ThrottledWarning;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistoryConfig {
    /// Past it, the oldest files are removed.
    pub max_disk_mib: u32,
    /// How far back gaps are filled from the backhaul's peers. `None` leaves it to the node's role.
    pub fill_hours: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ArchiveFile {
    pub number: u64,
    /// `None` for a part of the alert log.
    pub first_slot: Option<Slot>,
    /// It holds bundles from a peer's history, and was never in use.
    pub is_filled: bool,
}

pub struct Archive {
    disk: Arc<Disk>,
    max_bytes: u64,
    /// What an earlier release kept outside the limit. A lack of free space does not reduce it.
    allowance: Allowance,
    /// Read at the first write, so that a day of files does not delay the boot.
    index: Mutex<Option<Index>>,
    /// The first slot after all segments that this boot has removed, or 0.
    retained_slot: AtomicU64,
    /// This boot has removed a file for the file system's sake, and not for `max_bytes`.
    has_lacked_room: AtomicBool,
}

#[derive(Default)]
struct Index {
    /// Each file and its length, in the order of arrival.
    files: Vec<(ArchiveFile, u64)>,
    used_bytes: u64,
    next_number: u64,
    /// No alert file is removed before the segments below this number.
    min_alert_number: u64,
    has_lacked_room: bool,
    /// `None` after a boot or a failed write, because the last line may be torn.
    open_alert_file: Option<ArchiveFile>,
    losses: AlertLosses,
    stored_losses: AlertLosses,
    warning: ThrottledWarning,
}

/// What the archive may hold after an update.
#[derive(Clone, Copy)]
struct Limits {
    max_bytes: u64,
    /// These two are what the file system has room for.
    available_bytes: u64,
    available_file_count: u64,
}

pub(super) const PREFIX: &str = "archive-";
const ALERT_SUFFIX: &str = "alerts";
const FILLED_SUFFIX: &str = "-filled";
const FILLING_FILE_NAME: &str = "filled.tmp";
const BLOCK_BYTES: u64 = 4096;
/// With less free space the archive stops growing, so that keys and proofs can still be stored.
/// A disk under four times this size keeps a quarter free.
const MIN_FREE_BYTES: u64 = 256 << 20;
/// The same for inodes.
const MIN_FREE_INODE_COUNT: u64 = 1024;
/// With fewer free inodes the archive shrinks, because each store of another file needs one.
const CRITICAL_FREE_INODE_COUNT: u64 = 32;
/// Bounds the slots of a segment that was in use, after its first one.
const MAX_SEGMENT_SLOT_COUNT: Slot = 2 * u64::BITS as Slot;
/// A lack of free space removes no alert file while they take at most this: about 40,000 entries.
const PROTECTED_ALERT_BYTES: u64 = 16 << 20;
const MAX_ALERT_FILE_BYTES: u64 = 256 << 10;
/// An alert file is closed after this many newer files, so that it expires with their time.
const MAX_ALERT_FILE_LAG: usize = 60;

impl Default for HistoryConfig {
    fn default() -> Self {
        Self {
            max_disk_mib: 2048,
            fill_hours: None,
        }
    }
}

impl Archive {
    pub(super) fn new(disk: Arc<Disk>, config: HistoryConfig, allowance: Allowance) -> Self {
        Self {
            disk,
            max_bytes: (u64::from(config.max_disk_mib) << 20).saturating_add(allowance.byte_count),
            allowance,
            index: Mutex::default(),
            retained_slot: AtomicU64::new(0),
            has_lacked_room: AtomicBool::new(false),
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

    /// Returns once the file is durable, because the peer that has its bundles may be gone after a power loss.
    pub(crate) fn add_filled_segment(
        &self,
        first_slot: Slot,
        bytes: &[u8],
    ) -> io::Result<ArchiveFile> {
        let mut added_file = None;
        self.update_index(|index| {
            let file = ArchiveFile {
                is_filled: true,
                ..index.number_file(Some(first_slot))
            };
            // A reader takes an archived file for complete.
            let path = self.disk.path.join(FILLING_FILE_NAME);
            ignore_not_found(fs::remove_file(&path))?;
            self.disk.append_to_file(FILLING_FILE_NAME, bytes)?;
            self.disk.sync_file(FILLING_FILE_NAME)?;
            fs::rename(path, self.disk.path.join(file.to_string()))?;
            index.add_file(*added_file.insert(file), bytes.len() as u64);
            self.disk.sync_directory()
        })?;
        Ok(added_file.expect("the update has run"))
    }

    /// Filling an earlier slot, which the archive has removed for room, would remove a later one.
    pub(crate) fn get_retained_slot(&self) -> Slot {
        self.retained_slot.load(Ordering::Relaxed)
    }

    pub(crate) fn has_lacked_room(&self) -> bool {
        self.has_lacked_room.load(Ordering::Relaxed)
    }

    pub fn append_alerts(&self, lines: &[u8]) -> io::Result<()> {
        self.update_index(|index| {
            (self.write_alerts(index, lines))
                .inspect_err(|_| index.losses.unwritten.add_lines(lines))
        })
    }

    /// Records entries that never reached [`Self::append_alerts`].
    pub fn add_unwritten_alerts(&self, entries: LostEntries) -> io::Result<()> {
        self.update_index(|index| {
            index.losses.unwritten.add_entries(entries);
            Ok(())
        })
    }

    fn write_alerts(&self, index: &mut Index, lines: &[u8]) -> io::Result<()> {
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
    }

    /// Runs `add_bytes`, then removes the oldest files until the archive is within its limit.
    fn update_index(&self, add_bytes: impl FnOnce(&mut Index) -> io::Result<()>) -> io::Result<()> {
        let mut guard = self.index.lock().unwrap_or_else(PoisonError::into_inner);
        let index = match &mut *guard {
            Some(index) => index,
            None => guard.insert(Index {
                min_alert_number: self.allowance.end_number,
                ..Index::read(&self.disk.path)?
            }),
        };
        let limits = self.compute_limits(index, &rustix::fs::fstatvfs(&self.disk.directory)?);
        let mut result = add_bytes(index);
        let removed_files = index.take_excess_files(limits);
        (self.has_lacked_room).store(index.has_lacked_room, Ordering::Relaxed);
        for file in removed_files
            .iter()
            .filter(|file| file.first_slot.is_none())
        {
            let lines = self.disk.read_file(&file.to_string()).unwrap_or(vec![0]);
            index.losses.expired.add_lines(&lines);
        }
        // First, so that a crash hides no removal.
        result = result.and(self.store_losses(index));
        for file in removed_files {
            let slot_count = if file.is_filled {
                1
            } else {
                MAX_SEGMENT_SLOT_COUNT
            };
            let end_slot = (file.first_slot).map_or(0, |slot| slot.saturating_add(slot_count));
            self.retained_slot.fetch_max(end_slot, Ordering::Relaxed);
            let path = self.disk.path.join(file.to_string());
            result = result.and(ignore_not_found(fs::remove_file(path)));
        }
        result
    }

    fn compute_limits(&self, index: &Index, space: &StatVfs) -> Limits {
        let min_free_bytes = MIN_FREE_BYTES.min(space.f_blocks * space.f_frsize / 4);
        let spare_bytes = (space.f_bavail * space.f_frsize).saturating_sub(min_free_bytes);
        Limits {
            max_bytes: self.max_bytes,
            available_bytes: (index.used_bytes + spare_bytes).max(self.allowance.byte_count),
            available_file_count: count_available_files(
                index.files.len() as u64,
                space.f_files,
                space.f_favail,
            ),
        }
    }

    fn store_losses(&self, index: &mut Index) -> io::Result<()> {
        if index.losses != index.stored_losses {
            let bytes = serde_json::to_vec(&index.losses)?;
            replace_with_reserve(&self.disk, ALERT_LOSSES_FILE_NAME, &bytes)?;
            index.stored_losses = index.losses;
        }
        Ok(())
    }
}

impl Index {
    fn read(directory: &Path) -> io::Result<Self> {
        let losses = AlertLosses::read(directory)?;
        let mut index = Self {
            losses,
            stored_losses: losses,
            ..Self::default()
        };
        for file in list_archive_files(directory)? {
            index.add_file(file, fs::metadata(directory.join(file.to_string()))?.len());
        }
        Ok(index)
    }

    /// Returns the oldest files past `limits.max_bytes`, and those that the disk has no room for.
    fn take_excess_files(&mut self, limits: Limits) -> Vec<ArchiveFile> {
        let lacks_room = |used_bytes, file_count: usize| {
            used_bytes > limits.available_bytes || file_count as u64 > limits.available_file_count
        };
        let mut removed_files = Vec::new();
        if self.used_bytes <= limits.max_bytes && !lacks_room(self.used_bytes, self.files.len()) {
            return removed_files;
        }
        let alert_files = (self.files.iter()).filter(|(file, _)| file.first_slot.is_none());
        let mut alert_bytes: u64 = alert_files
            .map(|(_, length)| round_to_blocks(*length))
            .sum();
        for (file, length) in self.list_oldest_first() {
            let is_alert_file = file.first_slot.is_none();
            if self.used_bytes <= limits.max_bytes {
                if !lacks_room(self.used_bytes, self.files.len() - removed_files.len()) {
                    break;
                } else if is_alert_file && alert_bytes <= PROTECTED_ALERT_BYTES {
                    continue;
                }
                self.has_lacked_room = true;
                (self.warning)
                    .print("the disk is nearly full, so the oldest history is removed early");
            }
            self.used_bytes -= round_to_blocks(length);
            alert_bytes -= u64::from(is_alert_file) * round_to_blocks(length);
            removed_files.push(file);
        }
        let removed = BTreeSet::from_iter(&removed_files);
        self.files.retain(|(file, _)| !removed.contains(file));
        removed_files
    }

    /// A filled segment precedes each other file from whose arrival on no earlier segment is held.
    fn list_oldest_first(&self) -> Vec<(ArchiveFile, u64)> {
        let mut filled = Vec::from_iter(self.files.iter().filter(|(file, _)| file.is_filled));
        filled.sort_by_key(|(file, _)| file.first_slot);
        let (mut files, mut min_slot) = (Vec::with_capacity(self.files.len()), Slot::MAX);
        let mut others = Vec::from_iter(self.files.iter().filter(|(file, _)| !file.is_filled));
        others.sort_by_key(|(file, _)| match file.first_slot {
            Some(_) => file.number,
            None => file.number.max(self.min_alert_number),
        });
        for entry in others.into_iter().rev() {
            min_slot = min_slot.min(entry.0.first_slot.unwrap_or(Slot::MAX));
            let take_later = || filled.pop_if(|(file, _)| file.first_slot > Some(min_slot));
            files.extend(std::iter::from_fn(take_later));
            files.push(*entry);
        }
        files.extend(filled.into_iter().rev());
        files.reverse();
        files
    }

    fn number_file(&self, first_slot: Option<Slot>) -> ArchiveFile {
        ArchiveFile {
            number: self.next_number,
            first_slot,
            is_filled: false,
        }
    }

    fn add_file(&mut self, file: ArchiveFile, length: u64) {
        self.next_number = file.number.saturating_add(1);
        self.used_bytes += round_to_blocks(length);
        self.files.push((file, length));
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
            Some(slot) if self.is_filled => {
                write!(formatter, "{PREFIX}{}-{slot}{FILLED_SUFFIX}", self.number)
            }
            Some(slot) => write!(formatter, "{PREFIX}{}-{slot}", self.number),
            None => write!(formatter, "{PREFIX}{}-{ALERT_SUFFIX}", self.number),
        }
    }
}

impl ArchiveFile {
    pub fn parse_name(name: &str) -> Option<Self> {
        let (number, content) = name.strip_prefix(PREFIX)?.split_once('-')?;
        let file = Self {
            number: number.parse().ok()?,
            first_slot: content.trim_end_matches(FILLED_SUFFIX).parse().ok(),
            is_filled: content.ends_with(FILLED_SUFFIX),
        };
        (file.to_string() == name).then_some(file)
    }
}

/// Returns the oldest first.
pub(crate) fn list_archive_files(directory: &Path) -> io::Result<Vec<ArchiveFile>> {
    list_files(directory, ArchiveFile::parse_name)
}

/// Visits the lines of the alert log, oldest first.
pub(crate) fn visit_log_lines(directory: &Path, mut visit: impl FnMut(&[u8])) -> io::Result<()> {
    let files = list_archive_files(directory)?;
    for file in files.iter().filter(|file| file.first_slot.is_none()) {
        let bytes = ignore_not_found(fs::read(directory.join(file.to_string())))?;
        (bytes.split_inclusive(|&byte| byte == b'\n')).for_each(&mut visit);
    }
    Ok(())
}

/// Returns how many files an archive of `file_count` may have. btrfs and FAT report no inodes.
fn count_available_files(file_count: u64, inode_count: u64, free_inode_count: u64) -> u64 {
    if inode_count == 0 {
        return u64::MAX;
    }
    let [min_count, critical_count] =
        [MIN_FREE_INODE_COUNT, CRITICAL_FREE_INODE_COUNT].map(|count| count.min(inode_count / 4));
    (file_count.saturating_add(free_inode_count.saturating_sub(min_count)))
        .saturating_sub(critical_count.saturating_sub(free_inode_count))
}

pub(super) fn round_to_blocks(length: u64) -> u64 {
    length.next_multiple_of(BLOCK_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::{DiskObserver, DiskStep, StateDirectory};

    const NO_LIMITS: Limits = Limits {
        max_bytes: u64::MAX,
        available_bytes: u64::MAX,
        available_file_count: u64::MAX,
    };

    fn take_names(index: &mut Index, limits: Limits) -> Vec<String> {
        Vec::from_iter(
            index
                .take_excess_files(limits)
                .iter()
                .map(ArchiveFile::to_string),
        )
    }

    #[test]
    fn lack_of_free_space_removes_segments_and_spares_the_newest_alerts() {
        let mut index = Index::default();
        for (first_slot, length) in [
            (None, 1),
            (None, PROTECTED_ALERT_BYTES - BLOCK_BYTES),
            (Some(20), 1),
            (None, 1),
        ] {
            index.add_file(index.number_file(first_slot), length);
        }
        let limit_bytes = |available_bytes| Limits {
            available_bytes,
            ..NO_LIMITS
        };
        assert_eq!(index.take_excess_files(limit_bytes(index.used_bytes)), []);
        assert_eq!(
            take_names(&mut index, limit_bytes(0)),
            ["archive-0-alerts", "archive-2-20"]
        );
        assert!(index.used_bytes == PROTECTED_ALERT_BYTES && index.has_lacked_room);
    }

    #[test]
    fn filled_segments_are_removed_by_slot_among_the_others() {
        let mut index = Index::default();
        for name in [
            "0-80-filled",
            "1-60-filled",
            "2-9000",
            "3-20-filled",
            "4-40",
            "5-100",
        ] {
            index.add_file(
                ArchiveFile::parse_name(&format!("{PREFIX}{name}")).unwrap(),
                1,
            );
        }
        let names = take_names(
            &mut index,
            Limits {
                max_bytes: 0,
                ..NO_LIMITS
            },
        );
        let expected = [
            "3-20-filled",
            "2-9000",
            "4-40",
            "1-60-filled",
            "0-80-filled",
            "5-100",
        ];
        assert_eq!(names, expected.map(|name| format!("{PREFIX}{name}")));
    }

    #[test]
    fn filled_segment_is_synced_before_it_gets_its_name() {
        struct StepLog(Mutex<Vec<String>>);
        impl DiskObserver for StepLog {
            fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()> {
                self.0.lock().unwrap().push(format!("{step:?}"));
                Ok(())
            }
        }
        let (directory, log) = (
            tempfile::tempdir().unwrap(),
            Arc::new(StepLog(Mutex::default())),
        );
        let mut state = StateDirectory::open(directory.path(), Some(log.clone())).unwrap();
        let archive = state.directory.open_archive(HistoryConfig::default());
        log.0.lock().unwrap().clear();
        archive.add_filled_segment(20, &[2]).unwrap();
        let expected = [
            r#"Written("filled.tmp")"#,
            r#"FileSynced("filled.tmp")"#,
            "DirectorySynced",
        ];
        assert_eq!(*log.0.lock().unwrap(), expected);
    }

    #[test]
    fn lack_of_inodes_stops_the_growth_and_then_frees_some() {
        for (inode_count, free_count, expected_count) in [
            (0, 0, 100),
            (65_536, 1025, 100),
            (65_536, 240, 99),
            (65_536, 0, 67),
        ] {
            let mut index = Index::default();
            (0..100).for_each(|slot| index.add_file(index.number_file(Some(slot)), 1));
            let available_file_count = count_available_files(99, inode_count, free_count);
            index.take_excess_files(Limits {
                available_file_count,
                ..NO_LIMITS
            });
            assert_eq!(
                index.files.len(),
                expected_count,
                "{free_count} of {inode_count}"
            );
        }
    }
}
