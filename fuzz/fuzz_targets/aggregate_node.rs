//! Whole nodes of the default protocol, fed frames, records and damaged state files.
#![no_main]

use firemesh_fuzz::mesh::{Action, Mesh};
use firemesh_proto::ProtocolKind;

libfuzzer_sys::fuzz_target!(|actions: Vec<Action>| {
    Mesh::run(ProtocolKind::Aggregate, &actions);
});
