//! Whole nodes of the comparison protocols, fed frames, records and damaged state files.
#![no_main]

use firemesh_fuzz::mesh::{Action, Mesh};
use firemesh_proto::ProtocolKind;

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Action>)| {
    let (is_flood, actions) = input;
    let kind = if is_flood {
        ProtocolKind::Flood
    } else {
        ProtocolKind::DigestPull
    };
    Mesh::run(kind, &actions);
});
