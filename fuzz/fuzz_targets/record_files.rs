//! The record of a short simulation, with one file patched and its checksums repaired.
#![no_main]

use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use firemesh_check::record::get_record_directory;
use firemesh_fuzz::patch::{Patch, apply_patches, select_element};
use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_harness::sim::{SimOptions, simulate};
use firemesh_proto::ProtocolKind;

const MAGIC_BYTES: usize = 4;

static FILES: LazyLock<Vec<(OsString, Vec<u8>)>> = LazyLock::new(|| {
    let text = include_str!("../seeds/scenario/small.toml");
    let scenario = Scenario::parse(Path::new("small.toml"), text.into(), Overrides::default());
    let directory = tempfile::tempdir().unwrap();
    let options = SimOptions::new(ProtocolKind::Rotating, Some(1));
    simulate(scenario.unwrap(), options, directory.path()).unwrap();
    let entries = fs::read_dir(get_record_directory(directory.path())).unwrap();
    let mut files: Vec<_> = entries
        .map(Result::unwrap)
        .map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap()))
        .collect();
    files.sort();
    files
});

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Patch>)| {
    let (patched_name, valid_bytes) = select_element(&FILES, input.0).unwrap();
    let mut patched_bytes = apply_patches(valid_bytes, &input.1);
    if patched_name != "header.json" {
        repair_checksums(&mut patched_bytes);
    }
    assert!(
        !input.1.is_empty() || patched_bytes == *valid_bytes,
        "the chunk format has changed"
    );
    let directory = tempfile::tempdir().unwrap();
    let record_directory = get_record_directory(directory.path());
    fs::create_dir(&record_directory).unwrap();
    for (name, bytes) in FILES.iter() {
        let bytes = if name == patched_name {
            &patched_bytes
        } else {
            bytes
        };
        fs::write(record_directory.join(name), bytes).unwrap();
    }
    drop(firemesh_check::check_and_write(directory.path()));
});

/// Returns `None` at the first chunk that is incomplete.
fn repair_checksums(file: &mut [u8]) -> Option<()> {
    let mut chunks = file.get_mut(MAGIC_BYTES..)?;
    loop {
        let (length, rest) = chunks.split_first_chunk_mut()?;
        let (checksum, rest) = rest.split_first_chunk_mut()?;
        let payload;
        (payload, chunks) = rest.split_at_mut_checked(u32::from_le_bytes(*length) as usize)?;
        *checksum = (!crc32fast::hash(payload)).to_le_bytes();
    }
}
