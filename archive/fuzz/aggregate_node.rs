//! Whole nodes of `aggregate`, fed frames, records and damaged state files.
#![no_main]

use firemesh_alternatives::ProtocolKind;
use firemesh_fuzz::alternatives::{AlternativeAction, AlternativeRogue};
use firemesh_fuzz::mesh::{Action, Mesh};

libfuzzer_sys::fuzz_target!(|actions: Vec<Action<AlternativeAction>>| {
    Mesh::<AlternativeRogue>::run(ProtocolKind::Aggregate, &actions);
});
