//! Whole nodes of the comparison protocols, fed frames, records and damaged state files.
#![no_main]

use firemesh_alternatives::ProtocolKind;
use firemesh_fuzz::alternatives::{AlternativeAction, AlternativeRogue};
use firemesh_fuzz::mesh::{Action, Mesh};

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Action<AlternativeAction>>)| {
    let (is_flood, actions) = input;
    let kind = if is_flood {
        ProtocolKind::Flood
    } else {
        ProtocolKind::DigestPull
    };
    Mesh::<AlternativeRogue>::run(kind, &actions);
});
