//! The record of a run: independent files under `DIR/record/`.
//!
//! | file | writer | content |
//! | --- | --- | --- |
//! | `header.json` | [`Header::write`] | the scenario's fixed facts |
//! | `truth-PART.bin` | [`TruthWriter`] | what the harness did and measured |
//! | `feed-UNIT-BOOT.bin` | [`FeedWriter`] | what one process of one node published |
//!
//! The parts that several machines wrote are merged by copying the files into one directory.

mod chunk;
mod feed;
mod feed_reader;
mod header;
mod truth;

use std::path::{Path, PathBuf};
use std::{fs, io};

pub use feed::FeedWriter;
pub(crate) use feed::compute_fingerprint;
pub(crate) use feed_reader::*;
pub use header::*;
pub use truth::*;

/// The version of all three file formats.
pub const RECORD_VERSION: u8 = 1;

/// Microseconds since the Unix epoch on the harness's clock, which is also true GNSS time.
pub type HarnessMicros = i64;

/// Creates an empty `output_directory/record`, and removes the record of an earlier run.
pub fn create_record_directory(output_directory: &Path) -> io::Result<()> {
    let directory = get_record_directory(output_directory);
    if directory.exists() {
        fs::remove_dir_all(&directory)?;
    }
    fs::create_dir_all(directory)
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
