//! File input and standard output, as several commands need them.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// Reads at most `max_bytes + 1` bytes, so that the caller can refuse a longer file quickly.
pub fn read_file_prefix(path: &Path, max_bytes: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?
        .take(max_bytes as u64 + 1)
        .read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// A reader that stops early, as `head` does, is not an error.
pub fn ignore_broken_pipe(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}
