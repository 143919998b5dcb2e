//! The sizes of a finished record's files, which show a missing file or a truncation at any offset.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use anyhow::Context;

use super::chunk::{ChunkReader, ChunkWriter};
use super::{HEADER_NAME, get_record_directory};

const MANIFEST_NAME: &str = "manifest.bin";

/// Records the size of each feed and truth file. Call it after every writer has been flushed.
pub fn write_manifest(output_directory: &Path) -> io::Result<()> {
    let directory = get_record_directory(output_directory);
    let payload = postcard::to_io(&read_file_sizes(&directory)?, Vec::new());
    ChunkWriter::create(directory.join(MANIFEST_NAME))?
        .append(&[&payload.map_err(io::Error::other)?])
}

/// Describes each file that differs from the manifest. Returns `None` if the record has none.
pub(crate) fn verify_manifest(output_directory: &Path) -> anyhow::Result<Option<Vec<String>>> {
    let directory = get_record_directory(output_directory);
    let path = directory.join(MANIFEST_NAME);
    if !path.exists() {
        return Ok(None);
    }
    let read_manifest = || -> anyhow::Result<BTreeMap<String, u64>> {
        let mut reader = ChunkReader::open(&path)?;
        let payload = reader.read_chunk()?.context("the file is damaged")?;
        Ok(postcard::from_bytes(payload)?)
    };
    let expected_sizes =
        read_manifest().with_context(|| format!("cannot read {}", path.display()))?;
    let sizes = read_file_sizes(&directory)?;
    let failures = (expected_sizes.iter()).filter_map(|(name, expected_size)| {
        let Some(size) = sizes.get(name) else {
            return Some(format!("{name} is missing"));
        };
        (size != expected_size).then(|| {
            format!("{name} is damaged: its size is {size} bytes, expected {expected_size}")
        })
    });
    Ok(Some(failures.collect()))
}

fn read_file_sizes(record_directory: &Path) -> io::Result<BTreeMap<String, u64>> {
    let mut sizes = BTreeMap::new();
    for entry in fs::read_dir(record_directory)? {
        let entry = entry?;
        let name = entry.file_name().display().to_string();
        if name != HEADER_NAME && name != MANIFEST_NAME {
            sizes.insert(name, fs::metadata(entry.path())?.len());
        }
    }
    Ok(sizes)
}
