//! Verifies an export in one pass, on every core.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::{fmt, fs, iter};

use firemesh_log::{Certificate, Record, Roster};
use firemesh_proto::StateFile;
use firemesh_replica::directory::Directory;
use firemesh_replica::record_file::load_directory;
use firemesh_types::{KeyId, MessageId, Slot, Trust, UnitId, UnitKind, UnitProfile, UnixMs};
use rayon::prelude::*;

use super::bundles::{BatchResult, BundleCounts, SegmentFile, verify_batch};
use super::coverage::Gap;
use super::{MAGIC, MAX_SECTION_BYTES, ROSTER_FILE_NAME, Section};
use crate::history::create_weight_seed;
use crate::storage::{
    ALERT_LOSSES_FILE_NAME, AlertLosses, ArchiveFile, format_file_name, is_message_line,
    parse_line_time_ms, parse_segment_name, verify_message_line,
};

/// Ten minutes of 1,200 units. The newest 16 runs of each unit in a batch need their signatures checked.
const BATCH_BYTES: usize = 8 << 20;

#[derive(Debug)]
pub enum ExportError {
    NotAnExport,
    /// The file is not as an enrolled key of this authority has signed it.
    Invalid(&'static str),
    Io(io::Error),
}

#[derive(Debug)]
pub struct ExportReport {
    /// BLAKE3 of all but the signature.
    pub digest: [u8; 32],
    pub exporter: Arc<Certificate>,
    pub exporter_trust: Trust,
    /// From the start of the history to its end, or to a later last alert.
    pub times_ms: Option<[UnixMs; 2]>,
    pub certificate_count: usize,
    /// Each has a valid proof.
    pub marked_keys: Vec<KeyId>,
    pub bundles: BundleCounts,
    pub message_count: usize,
    pub invalid_message_count: usize,
    /// Only the exporter vouches for the alert log.
    pub alert_count: usize,
    pub alert_losses: AlertLosses,
    pub units: Vec<UnitReport>,
}

#[derive(Debug)]
pub struct UnitReport {
    pub profile: UnitProfile,
    /// The times of the first and the last position.
    pub times_ms: Option<[UnixMs; 2]>,
    /// Empty for a viewer, which signs no position.
    pub gaps: Vec<Gap>,
}

struct SectionReader<'a, R> {
    input: R,
    hasher: blake3::Hasher,
    extraction_directory: Option<&'a Path>,
}

#[derive(Default)]
struct LogSummary {
    message_ids: BTreeSet<MessageId>,
    invalid_message_count: usize,
    alert_count: usize,
    /// The last in the log, and not the latest, which a wrong time may have dated.
    last_alert_ms: Option<UnixMs>,
    losses: AlertLosses,
}

/// `extraction_directory` gets the files as a `HistoryReader` reads them. The caller discards it after an error.
pub fn verify_export(
    input: impl Read + Send,
    authority_public_key: &[u8; 32],
    extraction_directory: Option<&Path>,
) -> Result<ExportReport, ExportError> {
    let mut reader = SectionReader {
        input,
        hasher: blake3::Hasher::new(),
        extraction_directory,
    };
    match reader.read_bytes(MAGIC.len()) {
        Ok(magic) if magic == MAGIC => {}
        Err(error @ ExportError::Io(_)) => return Err(error),
        _ => return Err(ExportError::NotAnExport),
    }
    let header = reader.read_section()?;
    let Section::Header {
        roster: roster_bytes,
        records,
        certificate,
        slots,
    } = decode_section(&header)?
    else {
        return Err(DAMAGED);
    };
    let roster = Roster::decode(roster_bytes).map_err(|_| DAMAGED)?;
    let incident = &roster.incident;
    if incident.authority_public_key != *authority_public_key {
        return Err(ExportError::Invalid("it is from another authority"));
    }
    let Ok(Record::Certificate(exporter)) = Record::decode(certificate, incident) else {
        return Err(DAMAGED);
    };
    reader.extract_file(ROSTER_FILE_NAME, roster_bytes)?;
    reader.extract_file(&format_file_name(StateFile::Records), records)?;
    let weight_seed = create_weight_seed()?;
    let directory = load_directory(&roster, records, &weight_seed);
    roster.prepare_verification();

    let (mut log, mut has_ended) = (LogSummary::default(), false);
    let batches = iter::from_fn(|| {
        (!has_ended).then(|| {
            let result = reader.read_batch(&directory, &mut log);
            has_ended = !matches!(result, Ok((_, true)));
            result.map(|(files, _)| files)
        })
    });
    let result = (batches.par_bridge())
        .map(|files| Ok(verify_batch(&files?, incident, &directory, weight_seed)))
        .try_reduce(BatchResult::default, |left, right| {
            Ok::<_, ExportError>(left.merge(right))
        })?;
    let digest = *reader.hasher.finalize().as_bytes();
    let signature = reader.read_bytes(64)?.try_into().map_err(|_| DAMAGED)?;
    if !exporter.verify_export(&digest, &signature) || reader.input.read(&mut [0])? > 0 {
        return Err(DAMAGED);
    }

    let times_ms = slots.map(|slots| slots.map(|slot: Slot| incident.to_start_ms(slot)));
    // A node that is cut off stores no position, and then only its alerts show that it went on running.
    let times_ms = times_ms
        .map(|[start_ms, end_ms]| [start_ms, end_ms.max(log.last_alert_ms.unwrap_or(end_ms))]);
    let units = (0..).zip(result.coverages).filter_map(|(index, coverage)| {
        let profile = directory
            .get_certificates(UnitId(index))
            .last()?
            .get_profile();
        let (times_ms, mut gaps) = coverage.summarize(times_ms.unwrap_or_default());
        gaps.retain(|_| profile.kind != UnitKind::Viewer);
        Some(UnitReport {
            profile,
            times_ms,
            gaps,
        })
    });
    let keys = || {
        directory
            .iter_certificates()
            .map(|certificate| certificate.key)
    };
    Ok(ExportReport {
        digest,
        exporter_trust: directory.get_trust(exporter.key),
        exporter,
        times_ms,
        certificate_count: keys().count(),
        marked_keys: Vec::from_iter(keys().filter(|key| directory.get_proof(*key).is_some())),
        bundles: result.counts,
        message_count: log.message_ids.len(),
        invalid_message_count: log.invalid_message_count,
        alert_count: log.alert_count,
        alert_losses: log.losses,
        units: units.collect(),
    })
}

const DAMAGED: ExportError = ExportError::Invalid("it was altered or damaged after the export");

fn decode_section(bytes: &[u8]) -> Result<Section<'_>, ExportError> {
    postcard::from_bytes(bytes).map_err(|_| DAMAGED)
}

impl<R: Read> SectionReader<'_, R> {
    fn read_bytes(&mut self, length: usize) -> Result<Vec<u8>, ExportError> {
        let mut bytes = Vec::with_capacity(length.min(BATCH_BYTES));
        if (&mut self.input)
            .take(length as u64)
            .read_to_end(&mut bytes)?
            < length
        {
            return Err(ExportError::Invalid("it is cut off or damaged"));
        }
        self.hasher.update(&bytes);
        Ok(bytes)
    }

    fn read_section(&mut self) -> Result<Vec<u8>, ExportError> {
        let length = u32::from_le_bytes(self.read_bytes(4)?.try_into().map_err(|_| DAMAGED)?);
        match length as usize {
            length @ ..=MAX_SECTION_BYTES => self.read_bytes(length),
            _ => Err(DAMAGED),
        }
    }

    /// Returns the next segments, and whether more sections follow.
    fn read_batch(
        &mut self,
        directory: &Directory,
        log: &mut LogSummary,
    ) -> Result<(Vec<SegmentFile>, bool), ExportError> {
        let (mut files, mut byte_count) = (Vec::new(), 0);
        while byte_count < BATCH_BYTES {
            let section = self.read_section()?;
            let (name, correction_slot, bytes) = match decode_section(&section)? {
                Section::File {
                    name,
                    correction_slot,
                    bytes,
                } => (name, correction_slot, bytes),
                Section::End => return Ok((files, false)),
                Section::Header { .. } => return Err(DAMAGED),
            };
            // No other name is extracted, so a file cannot choose its path.
            let archived_slot = ArchiveFile::parse_name(name).map(|file| file.first_slot);
            match archived_slot.or(parse_segment_name(name).map(Some)) {
                Some(Some(_)) => {
                    byte_count += section.len();
                    files.push(SegmentFile {
                        bytes: bytes.to_vec(),
                        correction_slot,
                    });
                }
                Some(None) => log.add_lines(bytes, directory),
                None if name == ALERT_LOSSES_FILE_NAME => log.losses = AlertLosses::decode(bytes),
                None => return Err(DAMAGED),
            }
            self.extract_file(name, bytes)?;
        }
        Ok((files, true))
    }

    fn extract_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        (self.extraction_directory).map_or(Ok(()), |path| fs::write(path.join(name), bytes))
    }
}

impl LogSummary {
    fn add_lines(&mut self, bytes: &[u8], directory: &Directory) {
        // A power loss can tear the last line.
        let lines = bytes.split_inclusive(|&byte| byte == b'\n');
        for line in lines.filter(|line| line.ends_with(b"\n")) {
            match is_message_line(line).then(|| verify_message_line(line, directory)) {
                Some(Some((_, (_, message)))) => _ = self.message_ids.insert(message.id),
                Some(None) => self.invalid_message_count += 1,
                None => {
                    self.alert_count += 1;
                    self.last_alert_ms = parse_line_time_ms(line).or(self.last_alert_ms);
                }
            }
        }
    }
}

impl From<io::Error> for ExportError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl fmt::Display for ExportError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotAnExport => formatter.write_str("not a firemesh export of version 1"),
            Self::Invalid(cause) => formatter.write_str(cause),
            Self::Io(error) => error.fmt(formatter),
        }
    }
}

impl std::error::Error for ExportError {}
