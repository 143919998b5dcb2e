//! The picture file: each unit's last shown entry, written before any client can see it.
//!
//! The file is memory-mapped, so a write needs no system call and survives the death of the
//! process. Periodic syncs bound what a power loss undoes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{Ordering, compiler_fence};

use firemesh_types::{PictureEntry, Slot, UnitId};
use memmap2::MmapMut;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::disk::Disk;
use crate::warning::ThrottledWarning;

pub struct PictureFile {
    disk: Arc<Disk>,
    /// Makes the entries of another incident invalid.
    checksum_seed: u64,
    /// `None` while the file cannot be written.
    map: Option<MmapMut>,
    /// By unit: the highest sequence number that was written, in any boot.
    max_sequences: Vec<Slot>,
    warning: ThrottledWarning,
}

pub(super) const PICTURE_FILE_NAME: &str = "picture";
const VERSION: u8 = 1;
/// Postcard `(VERSION, entry, max_sequence)` with zero padding.
const BODY_BYTES: usize = 92;
/// The body and its checksum.
const COPY_BYTES: usize = BODY_BYTES + 4;
/// A unit has two copies, so that a kill in the middle of a write leaves one valid.
const UNIT_BYTES: usize = 2 * COPY_BYTES;
/// Units enrolled later fit without growing the file on the protocol thread.
const SPARE_UNIT_COUNT: usize = 128;

impl PictureFile {
    /// Returns the file and its valid entries. A file that cannot be written still opens.
    pub(super) fn open(
        disk: Arc<Disk>,
        authority_public_key: &[u8; 32],
        unit_count: usize,
    ) -> (Self, Vec<PictureEntry>) {
        let checksum_seed = xxh3_64(authority_public_key);
        let (entries, max_sequences): (Vec<_>, Vec<_>) =
            (disk.read_boot_file(PICTURE_FILE_NAME).chunks(UNIT_BYTES))
                .filter_map(|copies| decode_copies(copies, checksum_seed))
                .collect();
        let mut file = Self {
            disk,
            checksum_seed,
            map: None,
            max_sequences: Vec::new(),
            warning: ThrottledWarning::default(),
        };
        for (entry, max_sequence) in std::iter::zip(&entries, max_sequences) {
            file.raise_max_sequence(entry.key.unit, max_sequence);
        }
        file.grow_map(unit_count);
        (file, entries)
    }

    /// Returns the highest sequence number of each unit. A time correction can leave its entry below that.
    pub fn list_max_sequences(&self) -> BTreeMap<UnitId, Slot> {
        std::iter::zip((0..).map(UnitId), self.max_sequences.iter().copied()).collect()
    }

    pub fn write_entry(&mut self, entry: &PictureEntry) {
        let max_sequence = self.raise_max_sequence(entry.key.unit, entry.sequence);
        self.write_copies(entry, max_sequence);
    }

    /// Takes a flagged entry, which shows no sequence number. One that the file has is not written
    /// again, because each boot moves it with the time by itself.
    pub fn write_restored_entry(&mut self, entry: &PictureEntry) {
        let start = entry.key.unit.to_index() * UNIT_BYTES;
        let stored = (self.map.as_ref())
            .and_then(|map| map.get(start..start + UNIT_BYTES))
            .and_then(|copies| decode_copies(copies, self.checksum_seed));
        if stored.is_none_or(|(stored, _)| stored.hash != entry.hash) {
            let max_sequence = self.raise_max_sequence(entry.key.unit, 0);
            self.write_copies(entry, max_sequence);
        }
    }

    fn write_copies(&mut self, entry: &PictureEntry, max_sequence: Slot) {
        let index = entry.key.unit.to_index();
        let range = index * UNIT_BYTES..(index + 1) * UNIT_BYTES;
        if self.map.as_ref().is_some_and(|map| map.len() < range.end) {
            self.grow_map(index + 1);
        }
        if let Some(map) = &mut self.map {
            let copy = encode_copy(entry, max_sequence, self.checksum_seed);
            for destination in map[range].chunks_mut(COPY_BYTES) {
                destination.copy_from_slice(&copy);
                compiler_fence(Ordering::SeqCst);
            }
        }
    }

    fn raise_max_sequence(&mut self, unit: UnitId, sequence: Slot) -> Slot {
        let index = unit.to_index();
        if self.max_sequences.len() <= index {
            self.max_sequences.resize(index + 1, 0);
        }
        self.max_sequences[index] = self.max_sequences[index].max(sequence);
        self.max_sequences[index]
    }

    fn grow_map(&mut self, unit_count: usize) {
        self.map = map_file(&self.disk, (unit_count + SPARE_UNIT_COUNT) * UNIT_BYTES)
            .inspect_err(|error| {
                (self.warning).print(format_args!("state file {PICTURE_FILE_NAME}: {error}"));
            })
            .ok();
    }
}

#[expect(unsafe_code, reason = "every file mapping is unsafe")]
fn map_file(disk: &Disk, min_length: usize) -> io::Result<MmapMut> {
    if !disk.path.join(PICTURE_FILE_NAME).exists() {
        disk.replace_file(PICTURE_FILE_NAME, &[])?;
    }
    let file = disk.open_file(PICTURE_FILE_NAME, File::options().read(true))?;
    let length = file.metadata()?.len();
    // Written zeros reserve the blocks. A store into a hole on a full disk would raise SIGBUS.
    file.write_all_at(&vec![0; min_length.saturating_sub(length as usize)], length)?;
    // SAFETY: `disk` holds the directory's exclusive lock, and only this map changes the file.
    unsafe { MmapMut::map_mut(&file) }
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
    use std::fs;
    use std::path::Path;

    use firemesh_types::{Fix, KeyId, MAX_UNIT_COUNT, Report, Suspicion, Trust};

    use super::*;
    use crate::storage::StateDirectory;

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
