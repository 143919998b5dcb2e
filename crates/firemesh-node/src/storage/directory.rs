//! The layout, version and lock of a state directory.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use firemesh_log::Roster;
use firemesh_log::archive::FILE_HEADER;
use firemesh_proto::{StateFile, StoredState};
use firemesh_types::PictureEntry;

use super::allowance::{
    Allowance, MIN_ARCHIVING_VERSION, measure_allowance, read_allowance, store_allowance,
};
use super::archive::{Archive, HistoryConfig};
use super::counter::{COUNTER_FILE_NAME, CounterFile};
use super::disk::{Disk, DiskObserver, ignore_not_found, list_files, read_file_instance_id};
use super::incident::{VerifyContents, select_incident};
use super::message_log::encode_message_lines;
use super::picture::{PICTURE_FILE_NAME, PictureFile};
use super::reserve::{fill_reserve, replace_with_reserve};
use crate::warning::print_warning;

/// Every state file but the counter, which has a thread of its own.
pub struct StateDirectory {
    pub(super) disk: Arc<Disk>,
    archive: Option<Arc<Archive>>,
    appended_files: BTreeSet<StateFile>,
    /// The files whose last append failed, each with its length before that append.
    intact_lengths: BTreeMap<StateFile, u64>,
    allowance: Allowance,
    /// Of the records or the heads at the start, whichever is longer.
    boot_file_length: usize,
}

/// The directory stays locked until `directory` and `counter` are both dropped.
pub struct OpenedState {
    pub directory: StateDirectory,
    pub counter: CounterFile,
    pub stored: StoredState,
}

pub(super) const VERSION_FILE_NAME: &str = "version";
const VERSION_PREFIX: &str = "firemesh state ";
/// A release that wrote 1 would take the proofs, heads and history of 2 for damage. One that wrote 2
/// would do so with the heads and history of 3, and hide its emergencies and zones. One that wrote 3
/// would drop the supersessions and corrected dates of 4, and one that wrote 4 the renewed zones of 5.
const VERSION: u32 = 5;
pub(super) const HISTORY_PREFIX: &str = "history-";

impl StateDirectory {
    /// Creates `path` if needed, locks it and reads the files that a protocol boots from.
    /// An existing directory that is full or read-only opens, and its stores fail.
    pub fn open(
        path: &Path,
        observer: Option<Arc<dyn DiskObserver>>,
    ) -> anyhow::Result<OpenedState> {
        Self::lock_and_read(path, observer)
            .with_context(|| format!("cannot open state directory {}", path.display()))
    }

    /// As `open`, after it has set aside the files of any incident with another authority.
    pub fn open_for_incident(
        path: &Path,
        roster: &Roster,
        verify_contents: VerifyContents,
        observer: Option<Arc<dyn DiskObserver>>,
    ) -> anyhow::Result<OpenedState> {
        let mut state = Self::open(path, observer.clone())?;
        let has_moved = select_incident(
            &state.directory.disk,
            roster,
            verify_contents,
            &mut state.counter,
        )
        .with_context(|| format!("cannot set another incident aside in {}", path.display()))?;
        if !has_moved {
            return Ok(state);
        }
        drop(state);
        Self::open(path, observer)
    }

    /// Returns a value that no copy of the directory shares, from a file that is written once.
    pub(crate) fn read_instance_id(&self) -> Option<[u8; 32]> {
        read_file_instance_id(&self.disk.path.join(VERSION_FILE_NAME))
    }

    /// Returns the picture file, with room for `unit_count` units, and its entries of the incident.
    pub fn open_picture(
        &self,
        authority_public_key: &[u8; 32],
        unit_count: usize,
    ) -> (PictureFile, Vec<PictureEntry>) {
        PictureFile::open(Arc::clone(&self.disk), authority_public_key, unit_count)
    }

    /// Syncs `file`, and the files that were appended to since the last call.
    pub fn sync_file(&mut self, file: StateFile) -> io::Result<()> {
        fill_reserve(&self.disk, self.boot_file_length);
        let appended_files = std::mem::take(&mut self.appended_files);
        for appended_file in &appended_files {
            ignore_not_found(self.disk.sync_file(&format_file_name(*appended_file)))?;
        }
        if !appended_files.is_empty() {
            self.disk.sync_directory()?;
        }
        self.disk.sync_file(&format_file_name(file))
    }

    /// Replaces `file` atomically and durably.
    pub fn store_file(&self, file: StateFile, bytes: &[u8]) -> io::Result<()> {
        replace_with_reserve(&self.disk, &format_file_name(file), bytes)
    }

    pub fn append_to_file(&mut self, file: StateFile, bytes: &[u8]) -> io::Result<()> {
        if let (StateFile::MessageLog, Some(archive)) = (file, &self.archive) {
            return archive.append_alerts(&encode_message_lines(bytes));
        }
        self.appended_files.insert(file);
        let (name, mut header) = (format_file_name(file), &[][..]);
        // Nothing behind a torn entry can be read, and a segment's first append has its header.
        if let Some(&length) = self.intact_lengths.get(&file) {
            self.disk.truncate_file(&name, length)?;
            if length == 0 && matches!(file, StateFile::History(_)) {
                header = &FILE_HEADER;
            }
        }
        self.intact_lengths
            .insert(file, self.disk.read_length(&name)?);
        self.disk.append_to_file(&name, &[header, bytes].concat())?;
        self.intact_lengths.remove(&file);
        Ok(())
    }

    /// A missing file is empty.
    pub fn load_file(&self, file: StateFile) -> io::Result<Vec<u8>> {
        self.disk.read_file(&format_file_name(file))
    }

    /// From now on, a removed history segment moves to the returned archive.
    pub fn open_archive(&mut self, config: HistoryConfig) -> Arc<Archive> {
        let archive = Arc::new(Archive::new(Arc::clone(&self.disk), config, self.allowance));
        Arc::clone(self.archive.insert(archive))
    }

    pub fn remove_file(&mut self, file: StateFile) -> io::Result<()> {
        self.intact_lengths.remove(&file);
        let path = self.disk.path.join(format_file_name(file));
        let archive_result = match (file, &self.archive) {
            (StateFile::History(first_slot), Some(archive)) => {
                archive.add_segment(&path, first_slot)
            }
            _ => Ok(()),
        };
        // The protocol may reuse the name, so the file must be gone even if the archive failed.
        ignore_not_found(fs::remove_file(path)).and(ignore_not_found(archive_result))
    }

    fn lock_and_read(
        path: &Path,
        observer: Option<Arc<dyn DiskObserver>>,
    ) -> anyhow::Result<OpenedState> {
        if !path.exists() {
            DirBuilder::new().recursive(true).mode(0o700).create(path)?;
            File::open(path.join(".."))?.sync_all()?;
        }
        // The lock is on the directory itself, so it needs no write and no file can be deleted
        // to defeat it.
        let directory = File::open(path)?;
        match directory.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another node is using it"),
            result => result?,
        }
        let disk = Arc::new(Disk {
            path: path.to_owned(),
            directory,
            observer,
        });
        let allowance = upgrade_version(&disk)?;
        let (counter, counter_bytes) = CounterFile::open(Arc::clone(&disk));
        let load_file = |file| disk.read_boot_file(&format_file_name(file));
        let stored = StoredState {
            counter: counter_bytes,
            records: load_file(StateFile::Records),
            heads: load_file(StateFile::Heads),
            messages: load_file(StateFile::Messages),
            history_segments: list_history_segments(path)?,
            picture: Vec::new(),
        };
        let directory = Self {
            disk,
            archive: None,
            appended_files: BTreeSet::new(),
            intact_lengths: BTreeMap::new(),
            allowance,
            boot_file_length: stored.records.len().max(stored.heads.len()),
        };
        Ok(OpenedState {
            directory,
            counter,
            stored,
        })
    }
}

fn upgrade_version(disk: &Disk) -> anyhow::Result<Allowance> {
    let mut allowance = read_allowance(disk);
    let version = disk.read_boot_file(VERSION_FILE_NAME);
    let number = (str::from_utf8(&version).ok()).and_then(|text| {
        text.trim_end()
            .strip_prefix(VERSION_PREFIX)?
            .parse::<u32>()
            .ok()
    });
    if let Some(number) = number.filter(|number| *number > VERSION) {
        bail!(
            "its version is \"{VERSION_PREFIX}{number}\", and this release reads \"{VERSION_PREFIX}{VERSION}\""
        );
    } else if number != Some(VERSION) {
        // A missing or damaged file counts as version 1, because each other file has a version too.
        let text = format!("{VERSION_PREFIX}{VERSION}\n");
        // The file's inode is the directory's instance id, so an upgrade writes it in place.
        let store_version = |()| match number {
            Some(_) => fs::File::options()
                .write(true)
                .open(disk.path.join(VERSION_FILE_NAME))
                .and_then(|mut file| {
                    file.write_all(text.as_bytes())
                        .and_then(|()| file.sync_all())
                }),
            None => disk.replace_file(VERSION_FILE_NAME, text.as_bytes()),
        };
        let mut result = Ok(());
        if allowance.byte_count == 0 && number.is_none_or(|number| number < MIN_ARCHIVING_VERSION) {
            allowance = measure_allowance(disk)?;
            // If this fails, the old version makes the next start measure again.
            if allowance.byte_count > 0 {
                result = store_allowance(disk, allowance);
            }
        }
        if let Err(error) = result.and_then(store_version) {
            print_warning(format_args!(
                "cannot write to {}: {error}",
                disk.path.display()
            ));
        }
    }
    Ok(allowance)
}

pub(crate) fn list_history_segments(path: &Path) -> io::Result<Vec<u64>> {
    list_files(path, parse_segment_name)
}

pub(crate) fn parse_segment_name(name: &str) -> Option<u64> {
    name.strip_prefix(HISTORY_PREFIX)?.parse().ok()
}

pub(crate) fn format_file_name(file: StateFile) -> String {
    match file {
        StateFile::Counter => COUNTER_FILE_NAME.to_owned(),
        StateFile::Records => "records".to_owned(),
        StateFile::Messages => "messages".to_owned(),
        StateFile::MessageLog => "message-log".to_owned(),
        StateFile::Heads => "heads".to_owned(),
        StateFile::Identity => "identity".to_owned(),
        StateFile::Picture => PICTURE_FILE_NAME.to_owned(),
        StateFile::History(segment) => format!("{HISTORY_PREFIX}{segment}"),
    }
}
