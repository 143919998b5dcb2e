//! A node's simulated disk, with what a power loss does to it.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use firemesh_proto::{StateFile, StoredState};
use firemesh_types::PictureEntry;
use rand::Rng;

/// How long an append can stay in the page cache: Linux's default `dirty_expire_centisecs`.
const WRITEBACK_DELAY: Duration = Duration::from_secs(30);
const CHECKPOINT_PERIOD: Duration = Duration::from_secs(1);

/// One unnamed file that holds the finished history of all nodes, which would not fit in memory.
pub struct SpillFile {
    file: File,
    length: AtomicU64,
}

#[derive(Default)]
pub struct Disk {
    files: Files,
    /// Each unacknowledged store, oldest first, with the content that it replaced.
    pending_stores: VecDeque<(StateFile, Option<Content>)>,
    /// The lengths that files had before the appends that may not be durable yet, oldest first.
    checkpoints: VecDeque<(Duration, StateFile, usize)>,
    /// Indexed by unit.
    picture: Vec<Option<PictureEntry>>,
    snapshots: BTreeMap<usize, (Files, Vec<Option<PictureEntry>>)>,
}

type Files = BTreeMap<StateFile, Content>;

#[derive(Clone, Default)]
struct Content {
    /// The offset and length in the spill file of each leading part.
    extents: Vec<(u64, usize)>,
    tail: Vec<u8>,
}

impl SpillFile {
    pub fn create(directory: &Path) -> io::Result<Self> {
        Ok(Self {
            file: tempfile::tempfile_in(directory)?,
            length: AtomicU64::new(0),
        })
    }
}

impl Disk {
    pub fn read_stored_state(&self, spill: &SpillFile) -> io::Result<StoredState> {
        Ok(StoredState {
            counter: self.read_file(StateFile::Counter, spill)?,
            records: self.read_file(StateFile::Records, spill)?,
            heads: self.read_file(StateFile::Heads, spill)?,
            messages: self.read_file(StateFile::Messages, spill)?,
            history_segments: (self.files.keys())
                .filter_map(|file| match file {
                    StateFile::History(segment) => Some(*segment),
                    _ => None,
                })
                .collect(),
            picture: self.picture.iter().flatten().copied().collect(),
        })
    }

    pub fn write_picture_entry(&mut self, entry: &PictureEntry) {
        let index = entry.key.unit.to_index();
        self.picture.resize(self.picture.len().max(index + 1), None);
        self.picture[index] = Some(*entry);
    }

    pub fn read_file(&self, file: StateFile, spill: &SpillFile) -> io::Result<Vec<u8>> {
        let Some(content) = self.files.get(&file) else {
            return Ok(Vec::new());
        };
        let mut bytes = Vec::with_capacity(content.get_length());
        for &(offset, length) in &content.extents {
            let start = bytes.len();
            bytes.resize(start + length, 0);
            spill.file.read_exact_at(&mut bytes[start..], offset)?;
        }
        bytes.extend_from_slice(&content.tail);
        Ok(bytes)
    }

    /// Replaces `file`. A power loss undoes it until [`Disk::finish_store`] is called for it.
    pub fn begin_store(&mut self, file: StateFile, bytes: Vec<u8>) {
        let replaced = self.files.insert(
            file,
            Content {
                extents: Vec::new(),
                tail: bytes,
            },
        );
        self.pending_stores.push_back((file, replaced));
        self.checkpoints.retain(|&(_, other, _)| other != file);
    }

    /// Makes the oldest pending store durable.
    pub fn finish_store(&mut self) {
        self.pending_stores.pop_front();
    }

    pub fn append(
        &mut self,
        now: Duration,
        file: StateFile,
        bytes: &[u8],
        spill: &SpillFile,
    ) -> io::Result<()> {
        if !self.files.contains_key(&file) {
            self.spill_history(spill)?;
        }
        let content = self.files.entry(file).or_default();
        while self
            .checkpoints
            .pop_front_if(|(time, ..)| *time + WRITEBACK_DELAY < now)
            .is_some()
        {}
        let has_checkpoint = (self.checkpoints.iter().rev())
            .take_while(|&&(time, ..)| time + CHECKPOINT_PERIOD > now)
            .any(|&(_, other, _)| other == file);
        if !has_checkpoint {
            self.checkpoints
                .push_back((now, file, content.get_length()));
        }
        content.tail.extend_from_slice(bytes);
        Ok(())
    }

    pub fn remove_file(&mut self, file: StateFile) {
        self.files.remove(&file);
        self.checkpoints.retain(|&(_, other, _)| other != file);
    }

    pub fn take_snapshot(&mut self, snapshot_id: usize) {
        self.snapshots
            .insert(snapshot_id, (self.files.clone(), self.picture.clone()));
    }

    /// The process died, and the operating system goes on to write everything.
    pub fn sync_all(&mut self) {
        self.pending_stores.clear();
        self.checkpoints.clear();
    }

    /// Undoes the pending stores, and cuts each file somewhere in its unsynced tail.
    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        // The worst case: a real disk keeps the picture of its last sync.
        self.picture.clear();
        // The oldest checkpoint of a file is collected last, so it is the one that stays.
        let durable_lengths: BTreeMap<StateFile, usize> = self
            .checkpoints
            .drain(..)
            .rev()
            .map(|(_, file, length)| (file, length))
            .collect();
        for (file, durable_length) in durable_lengths {
            if let Some(content) = self.files.get_mut(&file) {
                let torn_length = rng.random_range(durable_length..=content.get_length());
                content.truncate(if rng.random() {
                    torn_length
                } else {
                    durable_length
                });
            }
        }
        for (file, replaced) in self.pending_stores.drain(..).rev() {
            match replaced {
                Some(content) => self.files.insert(file, content),
                None => self.files.remove(&file),
            };
        }
    }

    /// Restores that snapshot, or empties the disk if there is none.
    pub fn restore_snapshot(&mut self, snapshot_id: Option<usize>) {
        self.sync_all();
        (self.files, self.picture) = snapshot_id
            .and_then(|id| self.snapshots.remove(&id))
            .unwrap_or_default();
    }

    fn spill_history(&mut self, spill: &SpillFile) -> io::Result<()> {
        for (file, content) in &mut self.files {
            if matches!(file, StateFile::History(_)) && !content.tail.is_empty() {
                let tail = std::mem::take(&mut content.tail);
                let offset = spill.length.fetch_add(tail.len() as u64, Ordering::Relaxed);
                spill.file.write_all_at(&tail, offset)?;
                content.extents.push((offset, tail.len()));
            }
        }
        Ok(())
    }
}

impl Content {
    fn get_length(&self) -> usize {
        self.extents
            .iter()
            .map(|&(_, length)| length)
            .sum::<usize>()
            + self.tail.len()
    }

    fn truncate(&mut self, mut length: usize) {
        for (_, extent_length) in &mut self.extents {
            *extent_length = length.min(*extent_length);
            length -= *extent_length;
        }
        self.tail.truncate(length);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::seed::derive_rng;

    const FIRST_SEGMENT: StateFile = StateFile::History(1);

    fn create_spill_file() -> SpillFile {
        SpillFile::create(&std::env::temp_dir()).unwrap()
    }

    #[test]
    fn a_power_loss_undoes_only_unacknowledged_stores() {
        let (mut disk, spill) = (Disk::default(), create_spill_file());
        disk.begin_store(StateFile::Counter, vec![1]);
        disk.finish_store();
        disk.begin_store(StateFile::Counter, vec![2]);
        disk.begin_store(StateFile::Counter, vec![3]);
        disk.begin_store(StateFile::Heads, vec![4]);
        disk.lose_power(&mut derive_rng(1, "test", 0));
        let stored = disk.read_stored_state(&spill).unwrap();
        assert_eq!((stored.counter, stored.heads), (vec![1], vec![]));
    }

    #[test]
    fn a_power_loss_can_cut_anywhere_in_the_unsynced_tail_and_nowhere_else() {
        let spill = create_spill_file();
        let survivors: BTreeSet<Vec<u8>> = (0..100)
            .map(|seed| {
                let mut disk = Disk::default();
                for (time_s, file, bytes) in [
                    (0, FIRST_SEGMENT, [1, 2]),
                    (40, FIRST_SEGMENT, [3, 4]),
                    (41, StateFile::History(2), [9, 9]),
                    (42, FIRST_SEGMENT, [5, 6]),
                ] {
                    disk.append(Duration::from_secs(time_s), file, &bytes, &spill)
                        .unwrap();
                }
                disk.lose_power(&mut derive_rng(seed, "test", 0));
                disk.read_file(FIRST_SEGMENT, &spill).unwrap()
            })
            .collect();
        assert_eq!(
            survivors,
            (2..=6).map(|length| (1..=length).collect()).collect()
        );
    }

    #[test]
    fn a_snapshot_restores_spilled_history_and_a_missing_one_empties_the_disk() {
        let (mut disk, spill) = (Disk::default(), create_spill_file());
        disk.append(Duration::ZERO, FIRST_SEGMENT, &[1], &spill)
            .unwrap();
        disk.append(Duration::ZERO, StateFile::History(2), &[2], &spill)
            .unwrap();
        disk.take_snapshot(7);
        disk.remove_file(FIRST_SEGMENT);
        disk.append(Duration::ZERO, StateFile::History(3), &[3], &spill)
            .unwrap();
        disk.restore_snapshot(Some(7));
        assert_eq!(
            disk.read_stored_state(&spill).unwrap().history_segments,
            [1, 2]
        );
        assert_eq!(disk.read_file(FIRST_SEGMENT, &spill).unwrap(), [1]);
        disk.restore_snapshot(Some(8));
        assert!(
            disk.read_stored_state(&spill)
                .unwrap()
                .history_segments
                .is_empty()
        );
    }
}
