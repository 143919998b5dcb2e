//! A file of zeros whose space is given to the counter, the records and the silent heads when the disk is full.

use std::fs::{self, File};
use std::io::{self, Read};

use rustix::fs::{FallocateFlags, fallocate};

use super::disk::{Disk, ignore_not_found, is_disk_full};

const RESERVE_FILE_NAME: &str = "reserve";
/// The reserve holds a second copy of the largest stored file, and this much more. Growth costs
/// twice, in the file and in its next copy, so this holds about 900 certificates.
const SPARE_BYTES: u64 = 1 << 20;

/// As [`Disk::replace_file`], with the reserve's space if there is no other.
pub(super) fn replace_with_reserve(disk: &Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let result = replace_without_refill(disk, name, bytes);
    fill_reserve(disk, bytes.len());
    result
}

/// Leaves the reserve empty if it was needed, for a caller that must not wait for it.
pub(super) fn replace_without_refill(disk: &Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let result = match disk.replace_file(name, bytes) {
        Err(error) if is_disk_full(&error) => {
            release_reserve(disk).and_then(|()| disk.replace_file(name, bytes))
        }
        result => result,
    };
    if result.as_ref().is_err_and(is_disk_full) {
        // The partial copy would keep the reserve's space.
        let _ = disk.open_file(&format!("{name}.tmp"), File::options().truncate(true));
    }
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
        let length = file_length as u64 + SPARE_BYTES;
        // Written zeros delay the counter's syncs, so they only take what this call cannot.
        let _ = fallocate(&file, FallocateFlags::empty(), 0, length);
        let byte_count = length.saturating_sub(file.metadata()?.len());
        io::copy(&mut io::repeat(0).take(byte_count), &mut file)
    };
    let _: io::Result<u64> = fill();
}
