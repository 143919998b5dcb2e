//! The counter file: two checksummed copies that are overwritten in turn.
//!
//! An overwrite changes no metadata that `fdatasync` must save, so a store costs one block write
//! and no journal commit. A torn write damages only the older copy.

use std::fs::File;
use std::io;
use std::sync::Arc;

use super::disk::{Disk, is_disk_full};
use super::reserve::replace_without_refill;

pub struct CounterFile {
    disk: Arc<Disk>,
    /// `None` until the file is known to be complete and durable.
    file: Option<File>,
    /// Of the newest valid copy, which is in block `generation % 2`.
    generation: u64,
    contents: Vec<u8>,
}

pub(super) const COUNTER_FILE_NAME: &str = "counter";
/// Each copy has a file system block of its own.
const BLOCK_BYTES: usize = 4096;

impl CounterFile {
    /// Returns the file and the newest valid contents, which are empty if no copy is valid.
    pub(super) fn open(disk: Arc<Disk>) -> (Self, Vec<u8>) {
        let file_bytes = disk.read_boot_file(COUNTER_FILE_NAME);
        let newest = file_bytes.chunks(BLOCK_BYTES).filter_map(decode_copy).max();
        let file = newest
            .and_then(|(generation, contents)| open_and_rewrite(&disk, generation, contents).ok());
        let (generation, contents) = newest.unwrap_or_default();
        let counter_file = Self {
            disk,
            file,
            generation,
            contents: contents.to_vec(),
        };
        (counter_file, contents.to_vec())
    }

    /// Returns once `contents` is durable. After an error or a crash, the file holds `contents`
    /// or what the last successful call stored.
    pub fn store(&mut self, contents: &[u8]) -> io::Result<()> {
        let generation = self.generation.wrapping_add(1);
        let block = encode_copy(generation, contents)?;
        // A failed sync leaves the state of the file unknown, so the next store replaces the file.
        let file = match self.file.take() {
            Some(file) => self.overwrite_copy(file, generation, &block)?,
            None => match self.replace_file(generation, &block) {
                // The blocks of the existing file need no free space.
                Err(error) if is_disk_full(&error) && !self.contents.is_empty() => {
                    let file = open_and_rewrite(&self.disk, self.generation, &self.contents)?;
                    self.overwrite_copy(file, generation, &block)?
                }
                result => result?,
            },
        };
        (self.file, self.contents) = (Some(file), contents.to_vec());
        self.generation = generation;
        Ok(())
    }

    fn overwrite_copy(&self, file: File, generation: u64, block: &[u8]) -> io::Result<File> {
        let offset = compute_offset(generation) as u64;
        (self.disk).write_durably(COUNTER_FILE_NAME, &file, block, offset)?;
        Ok(file)
    }

    fn replace_file(&self, generation: u64, block: &[u8]) -> io::Result<File> {
        let mut file_bytes = vec![0; 2 * BLOCK_BYTES];
        file_bytes[compute_offset(generation)..][..BLOCK_BYTES].copy_from_slice(block);
        replace_without_refill(&self.disk, COUNTER_FILE_NAME, &file_bytes)?;
        self.disk.open_file(COUNTER_FILE_NAME, &mut File::options())
    }
}

/// Makes the newest copy durable, which it must be before the other copy is overwritten.
///
/// A sync alone is not enough. If the previous process's sync failed, Linux has marked the page
/// clean, so reads return a copy that is not on the disk and no later sync writes it.
fn open_and_rewrite(disk: &Disk, generation: u64, contents: &[u8]) -> io::Result<File> {
    let file = disk.open_file(COUNTER_FILE_NAME, &mut File::options())?;
    let block = encode_copy(generation, contents)?;
    disk.write_durably(
        COUNTER_FILE_NAME,
        &file,
        &block,
        compute_offset(generation) as u64,
    )?;
    disk.sync_directory()?;
    Ok(file)
}

fn compute_offset(generation: u64) -> usize {
    (generation % 2) as usize * BLOCK_BYTES
}

/// A copy is postcard `(generation, contents)`, the BLAKE3 hash of those bytes, and zero padding.
fn encode_copy(generation: u64, contents: &[u8]) -> io::Result<Vec<u8>> {
    let mut block = postcard::to_stdvec(&(generation, contents)).map_err(io::Error::other)?;
    block.extend(blake3::hash(&block).as_bytes());
    if block.len() > BLOCK_BYTES {
        return Err(io::Error::other(format!(
            "a counter of {} bytes does not fit a block of {BLOCK_BYTES} bytes",
            contents.len()
        )));
    }
    block.resize(BLOCK_BYTES, 0);
    Ok(block)
}

fn decode_copy(block: &[u8]) -> Option<(u64, &[u8])> {
    let (copy, remainder) = postcard::take_from_bytes(block).ok()?;
    let checksum = blake3::hash(&block[..block.len() - remainder.len()]);
    remainder.starts_with(checksum.as_bytes()).then_some(copy)
}
