//! The history that a release before 0.5.0 kept outside `history.max_disk_mib`, as it did on a node
//! without a receiver. The archive's limit rises by its size, so that the upgrade deletes none of it.

use std::{fs, io};

use firemesh_replica::parameters::{HISTORY_MS, HISTORY_SEGMENT_MS};

use super::archive::round_to_blocks;
use super::directory::{HISTORY_PREFIX, list_history_segments};
use super::disk::{Disk, list_files};
use super::reserve::replace_with_reserve;

/// A count of bytes, in decimal.
const ALLOWANCE_FILE_NAME: &str = "archive-allowance";
/// The first version of the state directory in which every node archives its segments.
pub(super) const MIN_ARCHIVING_VERSION: u32 = 4;
/// An expired segment leaves up to a few seconds after the next one begins.
const MAX_IN_USE_SEGMENT_COUNT: usize = (HISTORY_MS / HISTORY_SEGMENT_MS) as usize + 2;

/// Returns the size of the whole history, or 0 if the release has archived its expired segments.
pub(super) fn measure_allowance(disk: &Disk) -> io::Result<u64> {
    if list_history_segments(&disk.path)?.len() <= MAX_IN_USE_SEGMENT_COUNT {
        return Ok(0);
    }
    let prefixes = [HISTORY_PREFIX, super::archive::PREFIX];
    let names = list_files(&disk.path, |name| {
        (prefixes.iter().any(|prefix| name.starts_with(prefix))).then(|| name.to_owned())
    })?;
    (names.iter())
        .map(|name| Ok(round_to_blocks(fs::metadata(disk.path.join(name))?.len())))
        .sum()
}

pub(super) fn read_allowance(disk: &Disk) -> u64 {
    let bytes = disk.read_boot_file(ALLOWANCE_FILE_NAME);
    let text = String::from_utf8_lossy(&bytes);
    text.trim().parse().unwrap_or(0)
}

pub(super) fn store_allowance(disk: &Disk, byte_count: u64) -> io::Result<()> {
    replace_with_reserve(
        disk,
        ALLOWANCE_FILE_NAME,
        format!("{byte_count}\n").as_bytes(),
    )
}
