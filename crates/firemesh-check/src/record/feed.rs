//! One process's feed.

use std::io;
use std::path::Path;

use firemesh_types::{FeedEvent, Monotonic, UnitId};

use super::chunk::ChunkWriter;
use super::{HarnessMicros, get_record_directory};

/// Encodes the feed of one process of one node. Writers are independent and `Send`.
pub struct FeedWriter {
    file: ChunkWriter,
    buffer: Vec<u8>,
}

impl FeedWriter {
    /// `boot_index` is 0 for the node's first process and grows with each restart.
    pub fn create(output_directory: &Path, unit: UnitId, boot_index: u32) -> io::Result<Self> {
        let name = format!("feed-{unit}-{boot_index}.bin");
        let file = ChunkWriter::create(get_record_directory(output_directory).join(name))?;
        Ok(Self {
            file,
            buffer: Vec::new(),
        })
    }

    /// Records that the node published `event` at `time`, when its own clock read `node_clock`.
    ///
    /// Every `Made` must reach the record if the update can have reached the air. A process that
    /// can be killed and holds its own writer therefore flushes before it transmits.
    pub fn push(
        &mut self,
        time: HarnessMicros,
        node_clock: Monotonic,
        event: &FeedEvent,
    ) -> io::Result<()> {
        postcard::to_io(&(time, node_clock, event), &mut self.buffer).map_err(io::Error::other)?;
        if self.buffer.len() >= ChunkWriter::TARGET_BYTES {
            self.flush()?;
        }
        Ok(())
    }

    /// Writes the buffered events. Call it before the writer is dropped.
    pub fn flush(&mut self) -> io::Result<()> {
        self.file.append(&[&self.buffer])?;
        self.buffer.clear();
        Ok(())
    }
}
