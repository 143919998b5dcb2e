//! The layout, version and lock of a state directory.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use firemesh_proto::{StateFile, StoredState};

use super::counter::{COUNTER_FILE_NAME, CounterFile};
use super::disk::{Disk, DiskObserver};
use crate::warning::print_warning;

/// Every state file but the counter, which has a thread of its own.
pub struct StateDirectory {
    disk: Arc<Disk>,
}

/// The directory stays locked until `directory` and `counter` are both dropped.
pub struct OpenedState {
    pub directory: StateDirectory,
    pub counter: CounterFile,
    pub stored: StoredState,
}

const VERSION_FILE_NAME: &str = "version";
const VERSION_TEXT: &str = "firemesh state 1\n";
const HISTORY_PREFIX: &str = "history-";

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

    /// Replaces `file` atomically and durably.
    pub fn store_file(&self, file: StateFile, bytes: &[u8]) -> io::Result<()> {
        self.disk.replace_file(&format_file_name(file), bytes)
    }

    pub fn append_to_file(&self, file: StateFile, bytes: &[u8]) -> io::Result<()> {
        self.disk.append_to_file(&format_file_name(file), bytes)
    }

    /// A missing file is empty.
    pub fn load_file(&self, file: StateFile) -> io::Result<Vec<u8>> {
        self.disk.read_file(&format_file_name(file))
    }

    pub fn remove_file(&self, file: StateFile) -> io::Result<()> {
        match fs::remove_file(self.disk.path.join(format_file_name(file))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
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
        check_version(&disk)?;
        let (counter, counter_bytes) =
            CounterFile::open(Arc::clone(&disk)).context(COUNTER_FILE_NAME)?;
        let directory = Self { disk };
        let load_file = |file| {
            directory
                .load_file(file)
                .with_context(|| format_file_name(file))
        };
        let stored = StoredState {
            counter: counter_bytes,
            records: load_file(StateFile::Records)?,
            heads: load_file(StateFile::Heads)?,
            history_segments: list_history_segments(path)?,
        };
        Ok(OpenedState {
            directory,
            counter,
            stored,
        })
    }
}

fn check_version(disk: &Disk) -> anyhow::Result<()> {
    let version = disk
        .read_file(VERSION_FILE_NAME)
        .context(VERSION_FILE_NAME)?;
    if version.is_empty() {
        // A directory without the file is version 1, so a failure here loses nothing.
        if let Err(error) = disk.replace_file(VERSION_FILE_NAME, VERSION_TEXT.as_bytes()) {
            print_warning(format_args!(
                "cannot write to {}: {error}",
                disk.path.display()
            ));
        }
    } else if version != VERSION_TEXT.as_bytes() {
        bail!(
            "its version is {:?}, and this release reads {:?}",
            String::from_utf8_lossy(&version).trim_end(),
            VERSION_TEXT.trim_end()
        );
    }
    Ok(())
}

fn list_history_segments(path: &Path) -> io::Result<Vec<u64>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(path)? {
        let name = entry?.file_name();
        let number = name
            .to_str()
            .and_then(|name| name.strip_prefix(HISTORY_PREFIX));
        segments.extend(number.and_then(|number| number.parse::<u64>().ok()));
    }
    segments.sort_unstable();
    Ok(segments)
}

fn format_file_name(file: StateFile) -> String {
    match file {
        StateFile::Counter => COUNTER_FILE_NAME.to_owned(),
        StateFile::Records => "records".to_owned(),
        StateFile::Heads => "heads".to_owned(),
        StateFile::History(segment) => format!("{HISTORY_PREFIX}{segment}"),
    }
}
