//! The reader of the history and heads files of version 1, on patched files that a release wrote.
#![no_main]

use std::sync::LazyLock;

use firemesh_fuzz::patch::{Patch, apply_patches};
use firemesh_log::archive::version_1::decode_segment;
use firemesh_log::{Roster, encode_bundle};

macro_rules! include_fixture {
    ($path:literal) => {
        include_bytes!(concat!("../../crates/firemesh-node/tests/fixtures/", $path))
    };
}

static ROSTER: LazyLock<Roster> =
    LazyLock::new(|| Roster::decode(include_fixture!("v1-conflict/roster.bin")).unwrap());
const FILES: [&[u8]; 3] = [
    include_fixture!("v1-conflict/west/state/heads"),
    include_fixture!("v1-conflict/west/state/history-3571214422"),
    include_fixture!("v1-half-aggregate/state/history-3571214422"),
];

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Patch>)| {
    let file = apply_patches(FILES[usize::from(input.0) % FILES.len()], &input.1);
    let bundles = decode_segment(&file, |key| {
        ROSTER.certificates.get(key.unit.to_index()).cloned()
    });
    // The upgrade converts every bundle that decodes.
    for bundle in bundles.iter().flatten() {
        encode_bundle(bundle);
    }
});
