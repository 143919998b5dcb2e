//! Which files of the history hold the bundles of each window.
//!
//! It reads only the bundles' headers, and only as far back as someone has asked.

use std::collections::{BTreeMap, HashMap};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, io};

use firemesh_log::{BundleHeader, Incident, archive, decode_bundle_header, decode_bundle_slot};
use firemesh_replica::parameters::HISTORY_SEGMENT_MS;
use firemesh_types::Slot;

use super::wire::{Coverage, Digest, Window};
use crate::history::segment::{Corrections, Segment, list_segments, read_corrections};
use crate::storage::ignore_not_found;

/// Bounds how long one update keeps the thread from its peers.
const MAX_READ_FILE_COUNT: usize = 256;

pub(super) struct WindowIndex {
    state_directory: PathBuf,
    window_slot_count: Slot,
    /// By inode, which outlasts the move to the archive.
    files: HashMap<u64, IndexedFile>,
    /// An archived file never changes, so its name spares a system call.
    archive_inodes: HashMap<String, u64>,
    windows: BTreeMap<Window, WindowState>,
    corrections: Option<Corrections>,
    last_version: u64,
}

struct IndexedFile {
    segment: Segment,
    length: u64,
    /// Later bundles are of an abandoned time.
    correction_slot: Slot,
}

#[derive(Default)]
struct WindowState {
    inodes: Vec<u64>,
    /// Rises whenever the window may have changed.
    version: u64,
    digest: Option<Digest>,
}

impl WindowIndex {
    pub fn new(state_directory: PathBuf, incident: &Incident) -> Self {
        let slot_count = HISTORY_SEGMENT_MS as Slot / Slot::from(incident.slot_ms.max(1));
        Self {
            state_directory,
            window_slot_count: slot_count.clamp(1, u64::BITS.into()),
            files: HashMap::new(),
            archive_inodes: HashMap::new(),
            windows: BTreeMap::new(),
            corrections: None,
            last_version: 0,
        }
    }

    pub fn find_window(&self, slot: Slot) -> Window {
        slot - slot % self.window_slot_count
    }

    /// Reads new and grown files that may have bundles from `first_slot` on, newest first. Returns
    /// false if some are left.
    pub fn update(&mut self, first_slot: Slot) -> io::Result<bool> {
        let min_first_slot = first_slot.saturating_sub(2 * u64::from(u64::BITS));
        let (mut present_inodes, mut changed) = (HashMap::new(), Vec::new());
        for segment in list_segments(&self.state_directory)?.into_iter().rev() {
            if let Some(&inode) = self.archive_inodes.get(&segment.file_name) {
                present_inodes.insert(inode, segment.file_name);
            } else if segment.first_slot >= min_first_slot
                && let Some(metadata) = self.read_metadata(&segment)?
            {
                present_inodes.insert(metadata.ino(), segment.file_name.clone());
                match self.files.get(&metadata.ino()) {
                    Some(file)
                        if (file.segment.first_slot, file.length)
                            == (segment.first_slot, metadata.len()) =>
                    {
                        let file = IndexedFile { segment, ..*file };
                        self.insert_file(metadata.ino(), file);
                    }
                    _ => changed.push(segment),
                }
            }
        }
        (self.files).retain(|inode, _| present_inodes.contains_key(inode));
        (self.archive_inodes).retain(|name, inode| present_inodes.get(inode) == Some(name));
        self.windows.retain(|_, state| {
            state.inodes.retain(|inode| self.files.contains_key(inode));
            !state.inodes.is_empty()
        });
        let is_complete = changed.len() <= MAX_READ_FILE_COUNT;
        for segment in changed.into_iter().take(MAX_READ_FILE_COUNT) {
            if !self.add_file(segment)? {
                return Ok(false);
            }
        }
        Ok(is_complete)
    }

    /// Returns false if a correction of the time has emptied the index.
    pub fn add_file(&mut self, segment: Segment) -> io::Result<bool> {
        let Some(metadata) = self.read_metadata(&segment)? else {
            return Ok(true);
        };
        let bytes = segment.read_bytes(&self.state_directory)?;
        let marks = archive::split_time_marks(&bytes).1;
        if self.corrections.is_none() || !marks.is_empty() {
            let corrections = Some(read_corrections(&self.state_directory)?);
            if self.corrections != corrections {
                self.corrections = corrections;
                if !self.files.is_empty() {
                    (self.files, self.archive_inodes, self.windows) = Default::default();
                    return Ok(false);
                }
            }
        }
        let entries = archive::read_entries(&bytes).into_iter().flatten();
        for slot in entries.filter_map(decode_bundle_slot) {
            self.last_version += 1;
            let state = self.windows.entry(self.find_window(slot)).or_default();
            (state.version, state.digest) = (self.last_version, None);
            if !state.inodes.contains(&metadata.ino()) {
                state.inodes.push(metadata.ino());
            }
        }
        let corrections = self.corrections.get_or_insert_default();
        let file = IndexedFile {
            correction_slot: corrections.find_correction_slot(&segment, &marks),
            length: bytes.len() as u64,
            segment,
        };
        self.insert_file(metadata.ino(), file);
        Ok(true)
    }

    fn insert_file(&mut self, inode: u64, file: IndexedFile) {
        if !file.segment.is_in_use() {
            (self.archive_inodes).insert(file.segment.file_name.clone(), inode);
        }
        self.files.insert(inode, file);
    }

    fn read_metadata(&self, segment: &Segment) -> io::Result<Option<fs::Metadata>> {
        ignore_not_found(fs::metadata(self.state_directory.join(&segment.file_name)).map(Some))
    }

    /// Returns the windows from `first_slot` on that have changed after `version`, in that order.
    pub fn list_changes(&self, version: u64, first_slot: Slot) -> Vec<(u64, Window)> {
        let windows = self.windows.range(self.find_window(first_slot)..);
        let changes = windows.map(|(window, state)| (state.version, *window));
        let mut changes = Vec::from_iter(changes.filter(|change| change.0 > version));
        changes.sort_unstable();
        changes
    }

    /// The bundles are not verified.
    pub fn visit_bundles(
        &self,
        window: Window,
        mut visit: impl FnMut(&BundleHeader, &[u8]),
    ) -> io::Result<()> {
        let inodes = self
            .windows
            .get(&window)
            .into_iter()
            .flat_map(|state| &state.inodes);
        for file in inodes.filter_map(|inode| self.files.get(inode)) {
            let bytes = file.segment.read_bytes(&self.state_directory)?;
            let is_selected =
                |slot| self.find_window(slot) == window && slot <= file.correction_slot;
            for entry in archive::read_entries(&bytes).into_iter().flatten() {
                if decode_bundle_slot(entry).is_some_and(is_selected)
                    && let Some(header) = decode_bundle_header(entry)
                {
                    visit(&header, entry);
                }
            }
        }
        Ok(())
    }

    pub fn read_coverage(&self, window: Window) -> io::Result<Coverage> {
        let mut coverage = Coverage::default();
        self.visit_bundles(window, |header, _| _ = coverage.add_bundle(window, header))?;
        Ok(coverage)
    }

    pub fn read_digest(&mut self, window: Window) -> io::Result<Digest> {
        if let Some(digest) = self.windows.get(&window).and_then(|state| state.digest) {
            return Ok(digest);
        }
        let digest = self.read_coverage(window)?.compute_digest();
        if let Some(state) = self.windows.get_mut(&window) {
            state.digest = Some(digest);
        }
        Ok(digest)
    }
}
