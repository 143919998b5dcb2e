//! File input and standard output, as several commands need them.

use std::fs::{File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Reads at most `max_bytes + 1` bytes, so that the caller can refuse a longer file quickly.
pub fn read_file_prefix(path: &Path, max_bytes: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?
        .take(max_bytes as u64 + 1)
        .read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Returns the directory in which `path`, which must not exist, would be created.
pub fn find_new_parent(path: &Path) -> io::Result<&Path> {
    if path.symlink_metadata().is_ok() {
        let message = format!("{} exists already", path.display());
        return Err(io::Error::new(io::ErrorKind::AlreadyExists, message));
    }
    Ok((path.parent().filter(|parent| *parent != "")).unwrap_or(Path::new(".")))
}

/// Creates `path` only when it is complete and on the disk. A killed process leaves `partial-*`,
/// which is not hidden, because it holds positions.
pub fn create_complete_file<T>(
    path: &Path,
    mode: u32,
    write: impl FnOnce(&mut File) -> io::Result<T>,
) -> io::Result<T> {
    let parent = find_new_parent(path)?;
    let mut file = (tempfile::Builder::new().prefix("partial-"))
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(parent)?;
    let result = write(file.as_file_mut())?;
    file.as_file().sync_all()?;
    // Unlike a link, this works on the FAT of a memory stick.
    file.persist(path)?;
    File::open(parent)?.sync_all()?;
    Ok(result)
}

/// A reader that stops early, as `head` does, is not an error.
pub fn ignore_broken_pipe(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn failed_write_leaves_no_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("track.csv");
        let result = create_complete_file(&path, 0o666, |file| {
            file.write_all(b"time")?;
            assert!(!path.exists());
            Err::<(), _>(io::ErrorKind::StorageFull.into())
        });
        assert!(result.is_err() && directory.path().read_dir().unwrap().count() == 0);
    }
}
