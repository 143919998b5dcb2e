//! The thread that writes the picture file. A store into a mapping would need none, but it raises
//! SIGBUS on a full copy-on-write file system, and blocks on a frozen one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};
use std::{io, mem};

use super::disk::{Disk, DiskStep};
use super::picture::{COPY_BYTES, PICTURE_FILE_NAME, UNIT_BYTES};
use crate::essential_thread::spawn_essential_thread;
use crate::warning::{ThrottledWarning, print_warning};

/// A unit's index, and what both of its copies become.
pub(super) type Change = (usize, [u8; COPY_BYTES]);

/// Its drop waits for the last write.
pub(super) struct PictureWriter {
    pub barrier: PictureBarrier,
    thread_end: mpsc::Receiver<()>,
}

/// Lets a reader of the picture wait until a kill can no longer take back what it has read.
#[derive(Clone, Debug, Default)]
pub struct PictureBarrier(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_changes: Condvar,
    has_written: Condvar,
}

#[derive(Debug, Default)]
struct Queue {
    changes: BTreeMap<usize, [u8; COPY_BYTES]>,
    submitted_count: u64,
    written_count: u64,
    /// Since when the file has been behind without a successful write.
    behind_since: Option<Instant>,
    is_closed: bool,
}

/// The file, and what it is to hold.
struct Image {
    disk: Arc<Disk>,
    /// `None` until it has been opened.
    file: Option<File>,
    bytes: Vec<u8>,
    unwritten_indexes: BTreeSet<usize>,
    warning: ThrottledWarning,
}

/// A disk that takes longer is full, frozen or hung, and the picture is shown without it.
const WRITE_TIMEOUT: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Copying this many unchanged units costs less than another system call.
const MAX_MERGED_GAP_COUNT: usize = 32;

impl PictureWriter {
    /// `bytes` is the file's contents. It grows to `min_length` at once, so that a disk which fills
    /// later has the blocks.
    pub fn start(disk: Arc<Disk>, bytes: Vec<u8>, min_length: usize) -> Self {
        let mut image = Image {
            disk,
            file: None,
            unwritten_indexes: (bytes.len() / UNIT_BYTES..min_length / UNIT_BYTES).collect(),
            bytes,
            warning: ThrottledWarning::default(),
        };
        image.bytes.resize(image.bytes.len().max(min_length), 0);
        image.write_changes([]);
        let (barrier, (sender, thread_end)) = (PictureBarrier::default(), mpsc::channel());
        let shared = Arc::clone(&barrier.0);
        let result = spawn_essential_thread("picture", move || {
            shared.run_writer(image);
            drop(sender);
        });
        if let Err(error) = result {
            print_warning(format_args!("state file {PICTURE_FILE_NAME}: {error}"));
        }
        Self {
            barrier,
            thread_end,
        }
    }

    /// Never waits for the disk. A later change of a unit replaces one that is still waiting.
    pub fn submit_changes(&self, changes: impl IntoIterator<Item = Change>) {
        let mut queue = self.barrier.0.lock_queue();
        queue.changes.extend(changes);
        queue.submitted_count += 1;
        queue.behind_since.get_or_insert_with(Instant::now);
        drop(queue);
        self.barrier.0.has_changes.notify_one();
    }
}

impl Drop for PictureWriter {
    fn drop(&mut self) {
        self.barrier.0.lock_queue().is_closed = true;
        self.barrier.0.has_changes.notify_one();
        let _ = self.thread_end.recv();
    }
}

impl PictureBarrier {
    /// Returns once the file has every entry that was submitted before, or at once if the disk is stalled.
    pub fn wait_for_writes(&self) {
        let queue = self.0.lock_queue();
        let count = queue.submitted_count;
        if let Some(time) = queue.behind_since {
            let timeout = WRITE_TIMEOUT.saturating_sub(time.elapsed());
            let is_behind = |queue: &mut Queue| queue.written_count < count;
            drop((self.0.has_written).wait_timeout_while(queue, timeout, is_behind));
        }
    }
}

impl Shared {
    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn run_writer(&self, mut image: Image) {
        loop {
            let is_idle = |queue: &mut Queue| queue.changes.is_empty() && !queue.is_closed;
            let mut queue = (self.has_changes.wait_while(self.lock_queue(), is_idle))
                .unwrap_or_else(PoisonError::into_inner);
            let (changes, count) = (mem::take(&mut queue.changes), queue.submitted_count);
            let is_closed = queue.is_closed;
            drop(queue);
            let mut is_written = image.write_changes(changes);
            while !is_written && !is_closed {
                let is_open = |queue: &mut Queue| !queue.is_closed;
                let (mut queue, _) = (self.has_changes)
                    .wait_timeout_while(self.lock_queue(), RETRY_INTERVAL, is_open)
                    .unwrap_or_else(PoisonError::into_inner);
                if queue.is_closed {
                    break;
                }
                let changes = mem::take(&mut queue.changes);
                drop(queue);
                is_written = image.write_changes(changes);
            }
            if is_closed {
                return;
            }
            let mut queue = self.lock_queue();
            let is_current = queue.changes.is_empty();
            queue.written_count = if is_current {
                queue.submitted_count
            } else {
                count
            };
            queue.behind_since = (!is_current).then(Instant::now);
            drop(queue);
            self.has_written.notify_all();
        }
    }
}

impl Image {
    /// Returns whether the file now has all changes, also those of earlier calls.
    fn write_changes(&mut self, changes: impl IntoIterator<Item = Change>) -> bool {
        for (index, copy) in changes {
            let end = (index + 1) * UNIT_BYTES;
            self.bytes.resize(self.bytes.len().max(end), 0);
            self.bytes[end - UNIT_BYTES..end]
                .as_chunks_mut()
                .0
                .fill(copy);
            self.unwritten_indexes.insert(index);
        }
        let result = self.write_units();
        if let Err(error) = &result {
            (self.warning).print(format_args!("state file {PICTURE_FILE_NAME}: {error}"));
        }
        result.is_ok()
    }

    /// A write proceeds in order, so a kill in its middle leaves one copy of each unit valid.
    fn write_units(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => {
                if !self.disk.path.join(PICTURE_FILE_NAME).exists() {
                    self.disk.replace_file(PICTURE_FILE_NAME, &[])?;
                }
                (self.file).insert(
                    self.disk
                        .open_file(PICTURE_FILE_NAME, &mut File::options())?,
                )
            }
        };
        let indexes = Vec::from_iter(self.unwritten_indexes.iter().copied());
        for run in indexes.chunk_by(|previous, next| next - previous <= MAX_MERGED_GAP_COUNT) {
            let range = run[0] * UNIT_BYTES..(run[run.len() - 1] + 1) * UNIT_BYTES;
            file.write_all_at(&self.bytes[range.clone()], range.start as u64)?;
            self.disk
                .report_step(DiskStep::Written(PICTURE_FILE_NAME))?;
        }
        self.unwritten_indexes.clear();
        Ok(())
    }
}
