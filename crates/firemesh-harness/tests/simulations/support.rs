//! Runs a scenario against the default protocol.

use std::path::Path;

use firemesh_check::{Clause, Promise, Report, check_record};
use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_harness::sim::{SimOptions, simulate};
use firemesh_proto::ProtocolKind;

pub fn simulate_text(text: &str) -> Report {
    simulate_with_options(text, SimOptions::new(ProtocolKind::default(), Some(1)))
}

pub fn simulate_with_options(text: &str, options: SimOptions) -> Report {
    let scenario =
        Scenario::parse(Path::new("test.toml"), text.into(), Overrides::default()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    simulate(scenario, options, directory.path()).unwrap();
    let report = check_record(directory.path()).unwrap();
    assert!(
        report.harness.failures.is_empty(),
        "{}",
        report.format_verdict()
    );
    report
}

/// Asserts that `delivery` was checked, and that no clause outside `known_clauses` is violated.
#[track_caller]
pub fn assert_only_known_violations(report: &Report, known_clauses: &[Clause]) {
    let mut clauses =
        (report.promises.values()).flat_map(|promise| promise.violations_by_clause.keys());
    assert!(
        report.promises[&Promise::Delivery].checked > 0
            && clauses.all(|clause| known_clauses.contains(clause)),
        "{}",
        report.format_verdict()
    );
}
