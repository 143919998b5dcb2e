//! The history that a release before 0.5.0 kept outside `history.max_disk_mib`, as it did on a node
//! without a receiver. The archive's limit rises by its size, so that the upgrade deletes none of it.

use std::io;

use firemesh_replica::parameters::{HISTORY_MS, HISTORY_SEGMENT_MS};
use serde::{Deserialize, Serialize};

use super::archive::{list_archive_files, round_to_blocks};
use super::directory::{HISTORY_PREFIX, list_history_segments};
use super::disk::{Disk, list_files};
use super::reserve::replace_with_reserve;

const ALLOWANCE_FILE_NAME: &str = "archive-allowance";
/// The first version of the state directory in which every node archives its segments.
pub(super) const MIN_ARCHIVING_VERSION: u32 = 4;
/// An expired segment leaves up to a few seconds after the next one begins.
const MAX_IN_USE_SEGMENT_COUNT: usize = (HISTORY_MS / HISTORY_SEGMENT_MS) as usize + 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Allowance {
    pub byte_count: u64,
    /// The archive number after those that the old segments get. The alert log of their time has
    /// lower numbers than they, and must not be removed before them.
    pub end_number: u64,
}

/// Returns the default if the release has archived its expired segments.
pub(super) fn measure_allowance(disk: &Disk) -> io::Result<Allowance> {
    let segment_count = list_history_segments(&disk.path)?.len();
    if segment_count <= MAX_IN_USE_SEGMENT_COUNT {
        return Ok(Allowance::default());
    }
    let prefixes = [HISTORY_PREFIX, super::archive::PREFIX];
    let names = list_files(&disk.path, |name| {
        (prefixes.iter().any(|prefix| name.starts_with(prefix))).then(|| name.to_owned())
    })?;
    let lengths = names
        .iter()
        .map(|name| disk.read_length(name).map(round_to_blocks));
    let last_number = list_archive_files(&disk.path)?
        .last()
        .map_or(0, |file| file.number);
    Ok(Allowance {
        byte_count: lengths.sum::<io::Result<u64>>()?,
        end_number: last_number.saturating_add(1 + segment_count as u64),
    })
}

pub(super) fn read_allowance(disk: &Disk) -> Allowance {
    serde_json::from_slice(&disk.read_boot_file(ALLOWANCE_FILE_NAME)).unwrap_or_default()
}

pub(super) fn store_allowance(disk: &Disk, allowance: Allowance) -> io::Result<()> {
    replace_with_reserve(disk, ALLOWANCE_FILE_NAME, &serde_json::to_vec(&allowance)?)
}
