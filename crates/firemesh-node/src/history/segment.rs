//! Finds and decodes the history segments, both those in use and those in the archive.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::{fs, io};

use firemesh_alternatives::aggregate::decode_segment;
use firemesh_log::archive::{TIME_MARK_BYTES, TimeMark};
use firemesh_log::{Bundle, archive, decode_bundle, decode_bundle_header, decode_bundle_slot};
use firemesh_proto::StateFile;
use firemesh_proto::common::directory::Directory;
use firemesh_types::{Slot, UnitId};

use crate::storage::{
    format_file_name, ignore_not_found, list_archive_files, list_history_segments,
};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Segment {
    /// The slot in which the node began the file.
    pub first_slot: Slot,
    file_name: String,
}

/// Returns the oldest first.
pub(super) fn list_segments(state_directory: &Path) -> io::Result<Vec<Segment>> {
    // In this order, a segment that moves to the archive meanwhile is in at least one listing.
    let in_use = list_history_segments(state_directory)?;
    let archived = list_archive_files(state_directory)?;
    let in_use =
        (in_use.into_iter()).map(|slot| (slot, format_file_name(StateFile::History(slot))));
    let archived = (archived.iter()).filter_map(|file| Some((file.first_slot?, file.to_string())));
    let mut segments =
        Vec::from_iter(
            in_use
                .chain(archived)
                .map(|(first_slot, file_name)| Segment {
                    first_slot,
                    file_name,
                }),
        );
    segments.sort_unstable();
    Ok(segments)
}

/// Returns the slot of the newest stored bundle, which is the present if the node is running.
///
/// A segment in use comes first, because those of a time that was ahead move to the archive.
pub(super) fn find_last_slot(
    state_directory: &Path,
    directory: &Directory,
) -> io::Result<Option<Slot>> {
    let segments = list_segments(state_directory)?.into_iter();
    let Some(segment) = segments.max_by_key(|segment| (segment.is_in_use(), segment.first_slot))
    else {
        return Ok(None);
    };
    let bundles = decode_bundles(&segment.read_bytes(state_directory)?, directory);
    Ok((bundles.iter().map(Bundle::slot).chain([segment.first_slot])).max())
}

/// Returns the slot of each jump back that the node has undone.
pub(super) fn list_undone_slots(state_directory: &Path) -> io::Result<BTreeSet<Slot>> {
    let mut slots = BTreeSet::new();
    for segment in list_segments(state_directory)? {
        // Such a segment holds only marks.
        let has_bundles =
            fs::metadata(state_directory.join(&segment.file_name)).is_ok_and(|data| {
                data.len() % TIME_MARK_BYTES as u64 != archive::FILE_HEADER.len() as u64
            });
        if !has_bundles {
            for mark in archive::split_time_marks(&segment.read_bytes(state_directory)?).1 {
                if let TimeMark::Undone(slot) = mark {
                    slots.insert(slot);
                }
            }
        }
    }
    Ok(slots)
}

/// Returns the unverified bundles of `file` that can be read.
pub(super) fn decode_bundles(file: &[u8], directory: &Directory) -> Vec<Bundle> {
    let file = archive::split_time_marks(file).0;
    let decode_entry =
        |entry| decode_bundle(entry, |key| directory.get_certificate(key).cloned()).ok();
    match archive::read_entries(file) {
        Some(entries) => entries.filter_map(decode_entry).collect(),
        None => decode_segment(file, directory)
            .into_iter()
            .flatten()
            .collect(),
    }
}

impl Segment {
    fn is_in_use(&self) -> bool {
        self.file_name == format_file_name(StateFile::History(self.first_slot))
    }

    /// Follows a file that has moved to the archive since the listing. A removed file is empty.
    pub fn read_bytes(&self, state_directory: &Path) -> io::Result<Vec<u8>> {
        match fs::read(state_directory.join(&self.file_name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let mut files = list_archive_files(state_directory)?.into_iter();
                match files.rfind(|file| file.first_slot == Some(self.first_slot)) {
                    Some(file) => {
                        ignore_not_found(fs::read(state_directory.join(file.to_string())))
                    }
                    None => Ok(Vec::new()),
                }
            }
            result => result,
        }
    }
}

/// Returns the unverified bundles of `slots` that hold `unit`, and `None` for each unreadable one.
pub(super) fn select_bundles(
    file: &[u8],
    directory: &Directory,
    unit: UnitId,
    slots: &RangeInclusive<Slot>,
) -> Vec<Option<Bundle>> {
    let Some(entries) = archive::read_entries(file) else {
        let is_selected = |bundle: &Bundle| {
            let mut keys = bundle.runs().iter().map(|run| run.certificate.key);
            slots.contains(&bundle.slot()) && keys.any(|key| key.unit == unit)
        };
        let mut bundles = decode_segment(file, directory);
        bundles.retain(|bundle| bundle.as_ref().is_none_or(is_selected));
        return bundles;
    };
    let mut bundles = Vec::new();
    let mut last_entry = &file[..archive::FILE_HEADER.len()];
    for entry in entries {
        last_entry = entry;
        if decode_bundle_slot(entry).is_none_or(|slot| slots.contains(&slot))
            && decode_bundle_header(entry)
                .is_none_or(|header| header.keys.iter().any(|key| key.unit == unit))
        {
            bundles.push(decode_bundle(entry, |key| directory.get_certificate(key).cloned()).ok());
        }
    }
    let is_torn = last_entry.as_ptr_range().end != file.as_ptr_range().end;
    bundles.extend(is_torn.then_some(None));
    bundles
}
