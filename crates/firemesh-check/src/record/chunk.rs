//! The framing of the binary files: a magic number and version, then checksummed chunks.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::PathBuf;

use super::RECORD_VERSION;

const MAGIC: [u8; 4] = [b'F', b'M', b'R', RECORD_VERSION];

/// Holds no descriptor between writes, so that one process can write thousands of streams.
pub(super) struct ChunkWriter {
    path: PathBuf,
}

impl ChunkWriter {
    pub const TARGET_BYTES: usize = 64 << 10;

    pub fn create(path: PathBuf) -> io::Result<Self> {
        fs::write(&path, MAGIC)?;
        Ok(Self { path })
    }

    /// Appends one chunk for each payload: its length, its CRC-32 and its bytes.
    pub fn append(&mut self, payloads: &[&[u8]]) -> io::Result<()> {
        if payloads.iter().all(|payload| payload.is_empty()) {
            return Ok(());
        }
        let mut bytes = Vec::new();
        for payload in payloads {
            bytes.extend((payload.len() as u32).to_le_bytes());
            bytes.extend(crc32fast::hash(payload).to_le_bytes());
            bytes.extend_from_slice(payload);
        }
        OpenOptions::new()
            .append(true)
            .open(&self.path)?
            .write_all(&bytes)
    }
}
