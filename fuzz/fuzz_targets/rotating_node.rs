//! Whole nodes of `rotating`, fed frames, records and damaged state files.
#![no_main]

use firemesh_fuzz::mesh::{Action, Mesh};
use firemesh_fuzz::rotating::{RotatingAction, RotatingRogue};
use firemesh_proto::ProtocolKind;

libfuzzer_sys::fuzz_target!(|actions: Vec<Action<RotatingAction>>| {
    Mesh::<RotatingRogue>::run(ProtocolKind::Rotating, &actions);
});
