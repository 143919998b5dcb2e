//! The picture file: each unit's last shown entry, written before the API shows it.
//!
//! A write survives the death of the process. Periodic syncs bound what a power loss undoes.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_types::{PictureEntry, Slot, UnitId, UpdateHash};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::disk::Disk;
use super::picture_writer::{Change, PictureBarrier, PictureWriter};

/// No method but `open` waits for the disk.
pub struct PictureFile {
    writer: PictureWriter,
    changes: Vec<Change>,
    /// Makes the entries of another incident invalid.
    checksum_seed: u64,
    /// Of each unit's entry in the file.
    hashes: BTreeMap<UnitId, UpdateHash>,
    /// By unit: the highest sequence number that was written, in any boot.
    max_sequences: Vec<Slot>,
}

pub(super) const PICTURE_FILE_NAME: &str = "picture";
const VERSION: u8 = 1;
/// Postcard `(VERSION, entry, max_sequence)` with zero padding.
const BODY_BYTES: usize = 92;
/// The body and its checksum.
pub(super) const COPY_BYTES: usize = BODY_BYTES + 4;
/// A unit has two copies, so that a kill in the middle of a write leaves one valid.
pub(super) const UNIT_BYTES: usize = 2 * COPY_BYTES;
/// Units enrolled later fit even if the disk is full by then.
const SPARE_UNIT_COUNT: usize = 128;

impl PictureFile {
    /// Returns the file and its valid entries. A file that cannot be written still opens.
    pub(super) fn open(
        disk: Arc<Disk>,
        authority_public_key: &[u8; 32],
        unit_count: usize,
    ) -> (Self, Vec<PictureEntry>) {
        let checksum_seed = xxh3_64(authority_public_key);
        let bytes = disk.read_boot_file(PICTURE_FILE_NAME);
        let (entries, max_sequences): (Vec<_>, Vec<_>) = (bytes.chunks(UNIT_BYTES))
            .filter_map(|copies| decode_copies(copies, checksum_seed))
            .collect();
        let mut file = Self {
            writer: PictureWriter::start(disk, bytes, (unit_count + SPARE_UNIT_COUNT) * UNIT_BYTES),
            changes: Vec::new(),
            checksum_seed,
            hashes: (entries.iter().map(|entry| (entry.key.unit, entry.hash))).collect(),
            max_sequences: Vec::new(),
        };
        for (entry, max_sequence) in std::iter::zip(&entries, max_sequences) {
            file.raise_max_sequence(entry.key.unit, max_sequence);
        }
        (file, entries)
    }

    /// Returns the highest sequence number of each unit. A time correction can leave its entry below that.
    pub fn list_max_sequences(&self) -> BTreeMap<UnitId, Slot> {
        std::iter::zip((0..).map(UnitId), self.max_sequences.iter().copied()).collect()
    }

    pub fn get_barrier(&self) -> PictureBarrier {
        self.writer.barrier.clone()
    }

    /// Hands the entries since the last call to the writing thread.
    pub fn submit_entries(&mut self) {
        if !self.changes.is_empty() {
            self.writer.submit_changes(self.changes.drain(..));
        }
    }

    pub fn write_entry(&mut self, entry: &PictureEntry) {
        let max_sequence = self.raise_max_sequence(entry.key.unit, entry.sequence);
        self.write_copies(entry, max_sequence);
    }

    /// Takes a flagged entry, which shows no sequence number. One that the file has is not written
    /// again, because each boot moves it with the time by itself.
    pub fn write_restored_entry(&mut self, entry: &PictureEntry) {
        if self.hashes.get(&entry.key.unit) != Some(&entry.hash) {
            let max_sequence = self.raise_max_sequence(entry.key.unit, 0);
            self.write_copies(entry, max_sequence);
        }
    }

    fn write_copies(&mut self, entry: &PictureEntry, max_sequence: Slot) {
        let copy = encode_copy(entry, max_sequence, self.checksum_seed);
        self.changes.push((entry.key.unit.to_index(), copy));
        self.hashes.insert(entry.key.unit, entry.hash);
    }

    fn raise_max_sequence(&mut self, unit: UnitId, sequence: Slot) -> Slot {
        let index = unit.to_index();
        if self.max_sequences.len() <= index {
            self.max_sequences.resize(index + 1, 0);
        }
        self.max_sequences[index] = self.max_sequences[index].max(sequence);
        self.max_sequences[index]
    }
}

impl Drop for PictureFile {
    fn drop(&mut self) {
        self.submit_entries();
    }
}

fn encode_copy(entry: &PictureEntry, max_sequence: Slot, checksum_seed: u64) -> [u8; COPY_BYTES] {
    let mut copy = [0; COPY_BYTES];
    let (body, checksum) = copy.split_at_mut(BODY_BYTES);
    postcard::to_slice(&(VERSION, entry, max_sequence), body)
        .expect("the largest entry fits BODY_BYTES");
    checksum.copy_from_slice(&compute_checksum(body, checksum_seed));
    copy
}

fn decode_copies(copies: &[u8], checksum_seed: u64) -> Option<(PictureEntry, Slot)> {
    (copies.chunks(COPY_BYTES)).find_map(|copy| decode_copy(copy, checksum_seed))
}

fn decode_copy(copy: &[u8], checksum_seed: u64) -> Option<(PictureEntry, Slot)> {
    let (body, checksum) = copy.split_at_checked(BODY_BYTES)?;
    let (version, entry, max_sequence): (u8, _, _) = postcard::from_bytes(body).ok()?;
    (version == VERSION && checksum == compute_checksum(body, checksum_seed))
        .then_some((entry, max_sequence))
}

fn compute_checksum(body: &[u8], checksum_seed: u64) -> [u8; 4] {
    (xxh3_64_with_seed(body, checksum_seed) as u32).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::{Mutex, mpsc};
    use std::{fs, io};

    use firemesh_types::{Fix, KeyId, MAX_UNIT_COUNT, Report, Suspicion, Trust};

    use super::*;
    use crate::storage::{DiskObserver, DiskStep, StateDirectory};

    /// Every other field has its longest encoding.
    fn create_entry(unit_index: usize, sequence: Slot) -> PictureEntry {
        let fix = Fix {
            time_ms: i64::MIN,
            latitude: i32::MIN,
            longitude: i32::MIN,
            altitude_hae_m: Some(i16::MIN),
            ground_velocity: Some([i16::MIN; 2]),
            climb: Some(i16::MIN),
        };
        PictureEntry {
            key: KeyId {
                unit: UnitId(unit_index as u16),
                epoch: u16::MAX,
            },
            sequence,
            hash: [0xff; 16],
            report: Report {
                fix: Some(fix),
                has_fix: true,
            },
            trust: Trust::Revoked,
            suspicion: Some(Suspicion::FrequentRestarts),
            is_from_before_restart: false,
            age_offset_ms: 0,
        }
    }

    fn open_picture(path: &Path, key_byte: u8) -> (PictureFile, Vec<PictureEntry>) {
        let state = StateDirectory::open(path, None).unwrap();
        state.directory.open_picture(&[key_byte; 32], 2)
    }

    #[test]
    fn last_entries_are_read_back_in_their_own_incident_only() {
        let directory = tempfile::tempdir().unwrap();
        let entries = [(1, 9), (1, 8), (MAX_UNIT_COUNT - 1, Slot::MAX)]
            .map(|(unit_index, sequence)| create_entry(unit_index, sequence));
        let (mut file, _) = open_picture(directory.path(), 1);
        entries.iter().for_each(|entry| file.write_entry(entry));
        drop(file);
        assert_eq!(open_picture(directory.path(), 1).1, entries[1..]);
        let (mut file, _) = open_picture(directory.path(), 1);
        file.write_entry(&create_entry(1, 7));
        drop(file);
        let (file, _) = open_picture(directory.path(), 1);
        assert_eq!(file.list_max_sequences()[&UnitId(1)], 9);
        drop(file);
        assert_eq!(open_picture(directory.path(), 2).1, []);
    }

    #[test]
    fn restored_entry_is_written_once_and_raises_no_sequence_number() {
        let directory = tempfile::tempdir().unwrap();
        let (mut file, _) = open_picture(directory.path(), 1);
        file.write_restored_entry(&create_entry(1, 9));
        file.write_restored_entry(&create_entry(1, 5));
        drop(file);
        let (file, entries) = open_picture(directory.path(), 1);
        assert_eq!(entries, [create_entry(1, 9)]);
        assert_eq!(file.list_max_sequences()[&UnitId(1)], 0);
    }

    /// Each write of the picture waits for its result.
    struct FrozenDisk(Mutex<mpsc::Receiver<io::Result<()>>>, mpsc::Sender<()>);

    impl DiskObserver for FrozenDisk {
        fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()> {
            if step != DiskStep::Written(PICTURE_FILE_NAME) {
                return Ok(());
            }
            let _ = self.1.send(());
            self.0.lock().unwrap().recv().unwrap_or(Ok(()))
        }
    }

    #[test]
    fn frozen_or_full_disk_holds_up_no_entry_and_gets_the_last_ones_afterwards() {
        let directory = tempfile::tempdir().unwrap();
        let ((results, receiver), (sender, writes)) = (mpsc::channel(), mpsc::channel());
        results.send(Ok(())).unwrap();
        let observer = Arc::new(FrozenDisk(Mutex::new(receiver), sender));
        let state = StateDirectory::open(directory.path(), Some(observer)).unwrap();
        let mut file = state.directory.open_picture(&[1; 32], 2).0;
        for sequence in 0..100 {
            file.write_entry(&create_entry(sequence as usize % 2, sequence));
            file.submit_entries();
            file.get_barrier().wait_for_writes();
        }
        results
            .send(Err(io::ErrorKind::StorageFull.into()))
            .unwrap();
        drop(results);
        // The first write made room for the units, and the third repeats the failed second.
        (0..3).for_each(|_| {
            writes
                .recv_timeout(std::time::Duration::from_secs(60))
                .unwrap()
        });
        drop((file, state));
        let expected = [create_entry(0, 98), create_entry(1, 99)];
        assert_eq!(open_picture(directory.path(), 1).1, expected);
    }

    #[test]
    fn write_torn_at_any_byte_leaves_the_old_entry_or_the_new_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(PICTURE_FILE_NAME);
        let entries = [create_entry(0, 100), create_entry(0, 200)];
        let [old_bytes, new_bytes] = entries.map(|entry| {
            open_picture(directory.path(), 1).0.write_entry(&entry);
            fs::read(&path).unwrap()
        });
        for length in 0..=UNIT_BYTES {
            fs::write(&path, [&new_bytes[..length], &old_bytes[length..]].concat()).unwrap();
            let expected = entries[usize::from(length >= COPY_BYTES)];
            assert_eq!(open_picture(directory.path(), 1).1, [expected], "{length}");
        }
    }
}
