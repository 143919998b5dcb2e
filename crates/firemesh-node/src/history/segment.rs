//! Finds and decodes the history segments, both those in use and those in the archive.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use firemesh_log::archive::version_1::decode_segment;
use firemesh_log::archive::{TIME_MARK_BYTES, TimeMark};
use firemesh_log::{Bundle, archive, decode_bundle, decode_bundle_header, decode_bundle_slot};
use firemesh_proto::StateFile;
use firemesh_replica::directory::Directory;
use firemesh_types::{Slot, UnitId};

use crate::storage::{
    ArchiveFile, format_file_name, ignore_not_found, list_archive_files, list_history_segments,
};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Segment {
    /// The slot in which the node began the file.
    pub first_slot: Slot,
    pub file_name: String,
    /// `None` for a segment in use.
    archive_number: Option<u64>,
    /// Its bundles came from a peer's history.
    pub is_filled: bool,
}

/// What the segments that hold only marks say of the others.
#[derive(Default, PartialEq)]
pub(super) struct Corrections {
    /// The slot of each jump back that the node has undone.
    undone_slots: BTreeSet<Slot>,
    /// Each mark covers the archived segments below its number.
    archive_marks: Vec<(u64, TimeMark)>,
}

/// Returns the oldest first.
pub(super) fn list_segments(state_directory: &Path) -> io::Result<Vec<Segment>> {
    // In this order, a segment that moves to the archive meanwhile is in at least one listing.
    let in_use = list_history_segments(state_directory)?;
    let archived = list_archive_files(state_directory)?;
    let in_use = in_use.into_iter().map(|first_slot| Segment {
        first_slot,
        file_name: format_file_name(StateFile::History(first_slot)),
        archive_number: None,
        is_filled: false,
    });
    let archived = archived.iter().filter_map(Segment::from_archive_file);
    let mut segments = Vec::from_iter(in_use.chain(archived));
    segments.sort_unstable();
    Ok(segments)
}

/// A segment in use comes first, because those of a time that was ahead move to the archive.
fn find_last_segment(state_directory: &Path) -> io::Result<Option<Segment>> {
    let segments = list_segments(state_directory)?.into_iter();
    Ok(segments.max_by_key(|segment| (segment.is_in_use(), segment.first_slot)))
}

/// Returns the time since the last segment was written, which no offset of the system clock changes.
pub(super) fn measure_idle_time(state_directory: &Path) -> io::Result<Duration> {
    let idle_time = find_last_segment(state_directory)?.and_then(|segment| {
        let metadata = fs::metadata(state_directory.join(segment.file_name)).ok()?;
        metadata.modified().ok()?.elapsed().ok()
    });
    Ok(idle_time.unwrap_or_default())
}

/// Returns the slot of the newest stored bundle, which is the present if the node is receiving.
pub(super) fn find_last_slot(
    state_directory: &Path,
    directory: &Directory,
) -> io::Result<Option<Slot>> {
    let Some(segment) = find_last_segment(state_directory)? else {
        return Ok(None);
    };
    let bundles = decode_bundles(&segment.read_bytes(state_directory)?, directory);
    Ok((bundles.iter().map(Bundle::slot).chain([segment.first_slot])).max())
}

pub(super) fn read_corrections(state_directory: &Path) -> io::Result<Corrections> {
    let mut corrections = Corrections::default();
    for segment in list_segments(state_directory)? {
        // Such a segment holds only marks.
        let has_bundles =
            fs::metadata(state_directory.join(&segment.file_name)).is_ok_and(|data| {
                data.len() % TIME_MARK_BYTES as u64 != archive::FILE_HEADER.len() as u64
            });
        if !has_bundles {
            let file = segment.read_bytes(state_directory)?;
            let (entries, marks) = archive::split_time_marks(&file);
            for mark in marks {
                if let TimeMark::Undone(slot) = mark {
                    corrections.undone_slots.insert(slot);
                } else if entries == archive::FILE_HEADER {
                    (corrections.archive_marks).extend(segment.archive_number.zip(Some(mark)));
                }
            }
        }
    }
    Ok(corrections)
}

impl Corrections {
    /// Returns the last slot of `segment`, which ends with `marks`, that is not of an abandoned time.
    pub fn find_correction_slot(&self, segment: &Segment, marks: &[TimeMark]) -> Slot {
        let marks = marks.iter().chain(self.iter_later_marks(segment));
        let slots = marks.filter_map(|mark| match mark {
            TimeMark::Abandoned(slot) if !self.undone_slots.contains(slot) => Some(*slot),
            _ => None,
        });
        slots.min().unwrap_or(Slot::MAX)
    }

    /// Returns the marks of the jumps back that came after `segment` was archived.
    fn iter_later_marks(&self, segment: &Segment) -> impl Iterator<Item = &TimeMark> {
        let segment_number = segment.archive_number.unwrap_or(u64::MAX);
        (self.archive_marks.iter())
            .filter_map(move |(number, mark)| (segment_number < *number).then_some(mark))
    }
}

/// Returns the unverified bundles of `file` that can be read.
pub(super) fn decode_bundles(file: &[u8], directory: &Directory) -> Vec<Bundle> {
    let file = archive::split_time_marks(file).0;
    let resolve = |key| directory.get_certificate(key).cloned();
    let decode_entry = |entry| decode_bundle(entry, resolve).ok();
    match archive::read_entries(file) {
        Some(entries) => entries.filter_map(decode_entry).collect(),
        None => decode_segment(file, resolve)
            .into_iter()
            .flatten()
            .collect(),
    }
}

impl Segment {
    pub fn from_archive_file(file: &ArchiveFile) -> Option<Self> {
        Some(Self {
            first_slot: file.first_slot?,
            file_name: file.to_string(),
            archive_number: Some(file.number),
            is_filled: file.is_filled,
        })
    }

    pub fn is_in_use(&self) -> bool {
        self.archive_number.is_none()
    }

    /// Follows a file that has moved to the archive since the listing. A removed file is empty.
    pub fn read_bytes(&self, state_directory: &Path) -> io::Result<Vec<u8>> {
        match fs::read(state_directory.join(&self.file_name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let mut files = list_archive_files(state_directory)?.into_iter();
                match files
                    .rfind(|file| file.first_slot == Some(self.first_slot) && !file.is_filled)
                {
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
    let resolve = |key| directory.get_certificate(key).cloned();
    let Some(entries) = archive::read_entries(file) else {
        let is_selected = |bundle: &Bundle| {
            let mut keys = bundle.runs().iter().map(|run| run.certificate.key);
            slots.contains(&bundle.slot()) && keys.any(|key| key.unit == unit)
        };
        let mut bundles = decode_segment(file, resolve);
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
            bundles.push(decode_bundle(entry, resolve).ok());
        }
    }
    let is_torn = last_entry.as_ptr_range().end != file.as_ptr_range().end;
    bundles.extend(is_torn.then_some(None));
    bundles
}
