//! The framing of the binary files: a magic number and version, then checksummed chunks.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use serde::de::DeserializeOwned;

use super::{HarnessMicros, RECORD_VERSION, validate_time};

pub(super) const MAGIC_PREFIX: &str = "FMR";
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
            bytes.extend(compute_checksum(payload).to_le_bytes());
            bytes.extend_from_slice(payload);
        }
        OpenOptions::new()
            .append(true)
            .open(&self.path)?
            .write_all(&bytes)
    }
}

/// Reads chunks up to the first one that is incomplete or fails its checksum.
pub(super) struct ChunkReader {
    file: File,
    remaining_bytes: u64,
    payload: Vec<u8>,
    is_torn: bool,
}

impl ChunkReader {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path)?;
        let remaining_bytes = file.metadata()?.len();
        let mut reader = Self {
            file,
            remaining_bytes,
            payload: Vec::new(),
            is_torn: false,
        };
        if reader.reserve_bytes(MAGIC.len() as u64) {
            let mut magic = [0; MAGIC.len()];
            reader.file.read_exact(&mut magic)?;
            ensure!(
                magic == MAGIC,
                "not a record file of version {RECORD_VERSION}"
            );
        }
        Ok(reader)
    }

    pub fn read_chunk(&mut self) -> io::Result<Option<&[u8]>> {
        let Some((length, checksum)) = self.read_prefix()? else {
            return Ok(None);
        };
        self.payload.resize(length as usize, 0);
        self.file.read_exact(&mut self.payload)?;
        self.is_torn = compute_checksum(&self.payload) != checksum;
        Ok((!self.is_torn).then_some(&self.payload))
    }

    pub fn skip_chunk(&mut self) -> io::Result<()> {
        match self.read_prefix()? {
            Some((length, _)) => self.file.seek_relative(length.into()),
            None => Ok(()),
        }
    }

    pub fn is_torn(&self) -> bool {
        self.is_torn
    }

    fn read_prefix(&mut self) -> io::Result<Option<(u32, u32)>> {
        let mut prefix = [[0; 4]; 2];
        if self.remaining_bytes == 0 || !self.reserve_bytes(8) {
            return Ok(None);
        }
        self.file.read_exact(prefix.as_flattened_mut())?;
        let [length, checksum] = prefix.map(u32::from_le_bytes);
        Ok(self
            .reserve_bytes(length.into())
            .then_some((length, checksum)))
    }

    fn reserve_bytes(&mut self, byte_count: u64) -> bool {
        self.is_torn |= byte_count > self.remaining_bytes;
        self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
        !self.is_torn
    }
}

/// Decodes a payload of postcard-encoded (time, item) pairs.
pub(super) fn decode_items<Item: DeserializeOwned>(
    mut payload: &[u8],
    visit: &mut impl FnMut(HarnessMicros, Item) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    while !payload.is_empty() {
        let (time, item);
        ((time, item), payload) = postcard::take_from_bytes(payload)?;
        visit(validate_time(time)?, item)?;
    }
    Ok(())
}

/// Inverted, so that the zeros that a power cut leaves are not a valid empty chunk.
fn compute_checksum(payload: &[u8]) -> u32 {
    !crc32fast::hash(payload)
}
