//! The whole history of a node in one file, which verifies from the authority's public key alone.
//!
//! The file is [`MAGIC`], sections with a 32-bit length, and the exporter's signature over all that.
//! The units' signatures show that nothing was invented, and the exporter's that nothing was removed.

mod bundles;
mod coverage;
mod verify;

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use firemesh_log::{Identity, Record, Roster, archive};
use firemesh_proto::StateFile;
use firemesh_types::Slot;
use serde::{Deserialize, Serialize};

pub use self::coverage::{Gap, GapCause, MAX_POSITION_INTERVAL_MS};
pub use self::verify::{ExportError, ExportReport, UnitReport, verify_export};
use super::HistoryReader;
use super::segment::list_segments;
use crate::storage::{
    ALERT_LOSSES_FILE_NAME, format_file_name, ignore_not_found, list_archive_files,
};

/// Its last byte is the version.
const MAGIC: [u8; 5] = *b"FMIX\x01";
/// The roster of the largest incident has 4 MiB for each key change of all its units.
const MAX_SECTION_BYTES: usize = 64 << 20;
/// Its name among extracted files.
pub const ROSTER_FILE_NAME: &str = "roster.bin";

#[derive(Serialize, Deserialize)]
enum Section<'a> {
    Header {
        #[serde(with = "serde_bytes")]
        roster: &'a [u8],
        /// The state file of the later records, and of the proofs.
        #[serde(with = "serde_bytes")]
        records: &'a [u8],
        /// The exporter's, as a record.
        #[serde(with = "serde_bytes")]
        certificate: &'a [u8],
        /// The first slot of the history, and the slot of the export.
        slots: Option<[Slot; 2]>,
    },
    /// A history segment or a file of the alert log, as on the disk.
    File {
        name: &'a str,
        /// A segment's later bundles are of a time that the node has since corrected.
        correction_slot: Slot,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    End,
}

/// Copies only the files that it names, so no key leaves the state directory. The node may be running.
/// Returns the digest.
pub fn write_export(
    state_directory: &Path,
    roster: &Roster,
    identity: &Identity,
    output: &mut impl Write,
) -> io::Result<[u8; 32]> {
    let reader = HistoryReader::open_checked(state_directory, roster)?;
    let segments = list_segments(state_directory)?;
    let log_files = list_archive_files(state_directory)?.into_iter();
    let log_names =
        (log_files.filter(|file| file.first_slot.is_none())).map(|file| file.to_string());
    // The records come first, so what is appended after these lengths may need a key that they lack.
    let read_length = |name: &str| {
        fs::metadata(state_directory.join(name))
            .map_or(usize::MAX, |metadata| metadata.len() as usize)
    };
    let segment_lengths = Vec::from_iter(
        segments
            .iter()
            .map(|segment| read_length(&segment.file_name)),
    );
    let logs = Vec::from_iter(log_names.map(|name| (read_length(&name), name)));
    let read_file = |name: &str| ignore_not_found(fs::read(state_directory.join(name)));
    let mut hasher = blake3::Hasher::new();
    output.write_all(&MAGIC)?;
    hasher.update(&MAGIC);
    let mut write_section = |section: Section| {
        let bytes = postcard::to_stdvec(&section).map_err(io::Error::other)?;
        if bytes.len() > MAX_SECTION_BYTES {
            let message = format!("a file exceeds {MAX_SECTION_BYTES} bytes");
            return Err(io::Error::other(message));
        }
        for part in [&(bytes.len() as u32).to_le_bytes()[..], &bytes] {
            hasher.update(part);
            output.write_all(part)?;
        }
        Ok(())
    };
    let first_slot = segments.first().map(|segment| segment.first_slot);
    let last_slot = (reader.estimate_present_ms()?).map(|time_ms| roster.incident.to_slot(time_ms));
    write_section(Section::Header {
        roster: &roster.encode(),
        records: &read_file(&format_file_name(StateFile::Records))?,
        certificate: &Record::Certificate(identity.certificate.clone()).encode(),
        slots: first_slot.zip(last_slot).map(Into::into),
    })?;
    for (segment, length) in segments.iter().zip(segment_lengths) {
        let mut bytes = segment.read_bytes(state_directory)?;
        bytes.truncate(length);
        let bytes = &bytes;
        let marks = archive::split_time_marks(bytes).1;
        if !bytes.is_empty() {
            write_section(Section::File {
                name: &segment.file_name,
                correction_slot: reader.find_correction_slot(segment, &marks)?,
                bytes,
            })?;
        }
    }
    for (length, name) in logs
        .into_iter()
        .chain([(usize::MAX, ALERT_LOSSES_FILE_NAME.to_owned())])
    {
        let mut bytes = read_file(&name)?;
        bytes.truncate(length);
        let bytes = &bytes;
        if !bytes.is_empty() {
            write_section(Section::File {
                name: &name,
                correction_slot: Slot::MAX,
                bytes,
            })?;
        }
    }
    write_section(Section::End)?;
    let digest = *hasher.finalize().as_bytes();
    output.write_all(&identity.sign_export(&digest))?;
    Ok(digest)
}
