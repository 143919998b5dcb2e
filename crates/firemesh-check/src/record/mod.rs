//! The record of a run: independent files under `DIR/record/`.
//!
//! | file | writer | content |
//! | --- | --- | --- |
//! | `header.json` | [`Header::write`] | the scenario's fixed facts |
//! | `truth-PART.bin` | [`TruthWriter`] | what the harness did and measured, every frame on air included |
//! | `feed-UNIT-BOOT.bin` | [`FeedWriter`] | what one process of one node published |
//! | `manifest.bin` | [`write_manifest`] | the size of each truth file and feed when the run ended |
//!
//! The parts that several machines wrote are merged by copying the files into one directory.
//! Each file has a format version. Damage invalidates the run, except that in a record without a
//! manifest a feed may end torn if its process was killed.
//! A feed holds a 32-bit fingerprint of each entry, so an altered entry
//! escapes with probability 2^-32, and a violation cannot quote the altered position.

mod chunk;
mod feed;
mod feed_reader;
mod frame;
mod header;
mod manifest;
mod truth;

use std::io::Read;
use std::path::{Path, PathBuf};
use std::{fs, io};

pub use feed::FeedWriter;
pub(crate) use feed::compute_fingerprint;
pub(crate) use feed_reader::*;
pub use frame::*;
pub use header::*;
pub(crate) use manifest::verify_manifest;
pub use manifest::write_manifest;
pub use truth::*;

/// The version of all the file formats.
pub const RECORD_VERSION: u8 = 1;

pub(crate) const JSON_REPORT_NAME: &str = "report.json";
pub(crate) const HTML_REPORT_NAME: &str = "report.html";
const HEADER_NAME: &str = "header.json";
// The first bytes of each file, which tell it from a user's file of the same name.
const JSON_REPORT_PREFIX: &str = "{\n  \"generator\": \"firemesh";
const HTML_REPORT_PREFIX: &str = "<!DOCTYPE html><html data-generator=\"firemesh";
const HEADER_PREFIX: &str = "{\n  \"version\":";

/// Microseconds since the Unix epoch on the harness's clock, which is also true GNSS time.
pub type HarnessMicros = i64;

/// Creates an empty `output_directory/record`, and removes the record and reports of an earlier
/// run. If that would remove or overwrite any other file, it fails and changes nothing.
pub fn create_record_directory(output_directory: &Path) -> io::Result<()> {
    let directory = get_record_directory(output_directory);
    let mut old_paths = list_reports(output_directory)?;
    if directory.exists() {
        for entry in fs::read_dir(&directory)? {
            let path = entry?.path();
            let prefix = if path.ends_with(HEADER_NAME) {
                HEADER_PREFIX
            } else {
                chunk::MAGIC_PREFIX
            };
            verify_own_file(&path, prefix)?;
            old_paths.push(path);
        }
    }
    old_paths.iter().try_for_each(fs::remove_file)?;
    fs::create_dir_all(directory)
}

/// Returns the reports of an earlier run, and fails if another file has a report's name.
pub(crate) fn list_reports(output_directory: &Path) -> io::Result<Vec<PathBuf>> {
    let reports = [
        (JSON_REPORT_NAME, JSON_REPORT_PREFIX),
        (HTML_REPORT_NAME, HTML_REPORT_PREFIX),
    ];
    let paths = reports
        .into_iter()
        .map(|(name, prefix)| (output_directory.join(name), prefix));
    paths
        .filter(|(path, _)| path.exists())
        .map(|(path, prefix)| verify_own_file(&path, prefix).map(|()| path))
        .collect()
}

/// Returns the directory that holds the record's files.
pub fn get_record_directory(output_directory: &Path) -> PathBuf {
    output_directory.join("record")
}

/// Refuses a time that would overflow the checker's arithmetic.
fn validate_time(time: HarnessMicros) -> anyhow::Result<HarnessMicros> {
    anyhow::ensure!((0..1 << 57).contains(&time), "time {time} is out of range");
    Ok(time)
}

/// Accepts a file that starts with `prefix`, or that a crash cut off within it.
fn verify_own_file(path: &Path, prefix: &str) -> io::Result<()> {
    let mut start = Vec::new();
    if path.is_file() {
        fs::File::open(path)?
            .take(prefix.len() as u64)
            .read_to_end(&mut start)?;
        if prefix.as_bytes().starts_with(&start) {
            return Ok(());
        }
    }
    let message = format!(
        "{} was not written by firemesh; move it or use another directory",
        path.display()
    );
    Err(io::Error::new(io::ErrorKind::AlreadyExists, message))
}
