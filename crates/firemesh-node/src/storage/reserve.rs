//! A file of zeros whose space is given to the records and the silent heads when the disk is full.

use std::fs::{self, File};
use std::io::{self, Read};

use super::disk::{Disk, ignore_not_found, is_disk_full};

const RESERVE_FILE_NAME: &str = "reserve";
/// The reserve holds a second copy of the largest stored file, and this much more.
const SPARE_BYTES: u64 = 128 << 10;

/// As [`Disk::replace_file`], with the reserve's space if there is no other.
pub(super) fn replace_with_reserve(disk: &Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let result = match disk.replace_file(name, bytes) {
        Err(error) if is_disk_full(&error) => {
            release_reserve(disk).and_then(|()| disk.replace_file(name, bytes))
        }
        result => result,
    };
    fill_reserve(disk, bytes.len());
    result
}

pub(super) fn release_reserve(disk: &Disk) -> io::Result<()> {
    ignore_not_found(fs::remove_file(disk.path.join(RESERVE_FILE_NAME)))
}

/// Takes what space there is. Without any, the next store reports the full disk.
pub(super) fn fill_reserve(disk: &Disk, file_length: usize) {
    let fill = || {
        let mut file =
            disk.open_file(RESERVE_FILE_NAME, File::options().create(true).append(true))?;
        let byte_count = (file_length as u64 + SPARE_BYTES).saturating_sub(file.metadata()?.len());
        io::copy(&mut io::repeat(0).take(byte_count), &mut file)
    };
    let _: io::Result<u64> = fill();
}
