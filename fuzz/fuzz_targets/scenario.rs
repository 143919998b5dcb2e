//! Scenario files. One that is accepted and small is simulated and checked too.
#![no_main]

use std::path::Path;

use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_harness::sim::{SimOptions, simulate};
use firemesh_proto::ProtocolKind;

libfuzzer_sys::fuzz_target!(|text: &str| {
    // `extends`, which an escape can spell too, would open a file of the fuzzer's choice.
    if text.contains("extends") || text.contains('\\') {
        return;
    }
    let parse_text = |text| Scenario::parse(Path::new("fuzz.toml"), text, Overrides::default());
    let Ok(scenario) = parse_text(text.into()) else {
        return;
    };
    parse_text(scenario.to_toml().unwrap()).unwrap();
    let unit_count: usize = scenario.groups.iter().map(|group| group.count).sum();
    if unit_count <= 4 && scenario.duration_s <= 4.0 {
        let directory = tempfile::tempdir().unwrap();
        let options = SimOptions::new(ProtocolKind::Rotating, Some(1));
        if simulate(scenario, options, directory.path()).is_ok() {
            firemesh_check::check_and_write(directory.path()).unwrap();
        }
    }
});
