//! The file operations of the state directory, one observable step each.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use crate::warning::print_warning;

/// A completed operation on the named file of the state directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskStep<'a> {
    Created(&'a str),
    Written(&'a str),
    FileSynced(&'a str),
    Renamed { from: &'a str, to: &'a str },
    DirectorySynced,
}

/// Follows the steps of every write, to model power loss or to inject faults.
pub trait DiskObserver: Send + Sync {
    /// An error becomes the result of `step`.
    fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()>;
}

pub(super) struct Disk {
    pub path: PathBuf,
    /// Holds the exclusive lock.
    pub directory: File,
    pub observer: Option<Arc<dyn DiskObserver>>,
}

/// The records file holds hop keys, and the others hold positions.
const FILE_MODE: u32 = 0o600;

impl Disk {
    /// A missing file is empty.
    pub fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        ignore_not_found(fs::read(self.path.join(name)))
    }

    /// The mesh can replace every file, so one that cannot be read counts as missing. It is
    /// renamed, so that no store overwrites it.
    pub fn read_boot_file(&self, name: &str) -> Vec<u8> {
        self.read_file(name).unwrap_or_else(|error| {
            let path = self.path.join(name);
            let outcome = match fs::rename(&path, path.with_added_extension("unreadable")) {
                Ok(()) => format!("it is renamed to {name}.unreadable"),
                Err(error) => format!("cannot rename it: {error}"),
            };
            let path = path.display();
            print_warning(format_args!(
                "the node starts without {path}: {error}; {outcome}"
            ));
            Vec::new()
        })
    }

    /// After a crash, `name` holds either its previous contents or `bytes`.
    pub fn replace_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let temporary_name = format!("{name}.tmp");
        let file = self.open_file(&temporary_name, File::options().create(true).truncate(true))?;
        self.report_step(DiskStep::Created(&temporary_name))?;
        self.write_durably(&temporary_name, &file, bytes, 0)?;
        fs::rename(self.path.join(&temporary_name), self.path.join(name))?;
        self.report_step(DiskStep::Renamed {
            from: &temporary_name,
            to: name,
        })?;
        self.sync_directory()
    }

    pub fn write_durably(
        &self,
        name: &str,
        file: &File,
        bytes: &[u8],
        offset: u64,
    ) -> io::Result<()> {
        file.write_all_at(bytes, offset)?;
        self.report_step(DiskStep::Written(name))?;
        file.sync_data()?;
        self.report_step(DiskStep::FileSynced(name))
    }

    pub fn sync_file(&self, name: &str) -> io::Result<()> {
        File::open(self.path.join(name))?.sync_data()?;
        self.report_step(DiskStep::FileSynced(name))
    }

    pub fn append_to_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.open_file(name, File::options().create(true).append(true))?;
        file.write_all(bytes)?;
        self.report_step(DiskStep::Written(name))
    }

    /// A missing file is empty.
    pub fn read_length(&self, name: &str) -> io::Result<u64> {
        ignore_not_found(fs::metadata(self.path.join(name)).map(|metadata| metadata.len()))
    }

    pub fn truncate_file(&self, name: &str, length: u64) -> io::Result<()> {
        let file = self.open_file(name, &mut File::options());
        ignore_not_found(file.and_then(|file| file.set_len(length)))
    }

    pub fn open_file(&self, name: &str, options: &mut OpenOptions) -> io::Result<File> {
        options
            .write(true)
            .mode(FILE_MODE)
            .open(self.path.join(name))
    }

    pub fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()?;
        self.report_step(DiskStep::DirectorySynced)
    }

    pub fn report_step(&self, step: DiskStep<'_>) -> io::Result<()> {
        self.observer
            .as_ref()
            .map_or(Ok(()), |observer| observer.observe_step(step))
    }
}

pub(super) fn is_disk_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}

/// Turns a missing file into the default value.
pub(crate) fn ignore_not_found<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

/// Returns what `parse_name` makes of the names in `directory`, sorted.
pub(super) fn list_files<T: Ord>(
    directory: &Path,
    parse_name: impl Fn(&str) -> Option<T>,
) -> io::Result<Vec<T>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        files.extend(entry?.file_name().to_str().and_then(&parse_name));
    }
    files.sort_unstable();
    Ok(files)
}

/// Returns a hash of the inode and birth time of `path`.
pub(crate) fn read_file_instance_id(path: &Path) -> Option<[u8; 32]> {
    let metadata = fs::metadata(path).ok()?;
    let birth_time =
        (metadata.created().ok()).and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let fields = [
        metadata.ino().into(),
        birth_time.unwrap_or_default().as_nanos(),
    ];
    Some(blake3::hash(&fields.map(u128::to_le_bytes).concat()).into())
}
