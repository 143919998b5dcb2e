//! An export whose files a dishonest exporter has patched and signed, and then one that was patched afterwards.
#![no_main]

use std::fs;

use firemesh_fuzz::history::{FIRST_SLOT, HISTORY};
use firemesh_fuzz::patch::{Patch, apply_patches};
use firemesh_log::archive;
use firemesh_node::history::export::{verify_export, write_export};

libfuzzer_sys::fuzz_target!(|input: (Vec<Patch>, Vec<Patch>, u64, &[u8])| {
    let (segment_patches, export_patches, second_slot, other_file) = input;
    let mut segment = archive::FILE_HEADER.to_vec();
    (HISTORY.bundles.iter()).for_each(|bundle| archive::append_entry(&mut segment, bundle));
    let segment = apply_patches(&segment, &segment_patches);
    let directory = tempfile::tempdir().unwrap();
    let second_name = format!("archive-1-{second_slot}");
    fs::write(
        directory.path().join(format!("history-{FIRST_SLOT}")),
        segment,
    )
    .unwrap();
    for name in ["archive-0-alerts", "alert-losses", "records", &second_name] {
        fs::write(directory.path().join(name), other_file).unwrap();
    }
    let (mut export, key) = (Vec::new(), &HISTORY.roster.incident.authority_public_key);
    write_export(
        directory.path(),
        &HISTORY.roster,
        &HISTORY.identity,
        &mut export,
    )
    .unwrap();
    let report = verify_export(&export[..], key, None).unwrap();
    // No signed update has a position.
    assert_eq!(report.units[0].times_ms, None);
    let patched = apply_patches(&export, &export_patches);
    assert!(patched == export || verify_export(&patched[..], key, None).is_err());
});
