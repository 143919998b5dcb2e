//! Each rogue against the real protocol: it takes effect, and it breaks no promise.

use std::fs;
use std::path::Path;

use firemesh_check::record::get_record_directory;
use firemesh_check::{Report, check_record};
use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_harness::sim::{SimOptions, simulate};
use firemesh_proto::ProtocolKind;
use tempfile::TempDir;

/// Two hops end to end, with a second path around any one node.
const FLEET: &str = r#"
name = "test"
duration_s = 19
warmup_s = 4
jammer = [{ pattern = "random", loss = 0.3 }]
group = [
    { name = "west", kind = "crew", count = 5, layout = { shape = "line", from_m = [-1000, 0], to_m = [0, 0] } },
    { name = "east", kind = "crew", count = 5, layout = { shape = "line", from_m = [100, 0], to_m = [1000, 0] } },
]
"#;

fn simulate_script(script: &str, thread_count: usize) -> TempDir {
    simulate_scenario(format!("{FLEET}{script}"), thread_count)
}

fn simulate_scenario(text: String, thread_count: usize) -> TempDir {
    let scenario = Scenario::parse(Path::new("test.toml"), text, Overrides::default());
    let directory = tempfile::tempdir().unwrap();
    simulate(
        scenario.unwrap(),
        SimOptions::new(ProtocolKind::default(), Some(thread_count)),
        directory.path(),
    )
    .unwrap();
    directory
}

#[track_caller]
fn check_script(script: &str) -> Report {
    let report = check_record(simulate_script(script, 1).path()).unwrap();
    assert!(report.passed, "{script}\n{}", report.format_verdict());
    report
}

fn format_rogue(keys: &str) -> String {
    format!(r#"rogue = [{{ group = "west", select = "busiest", start_s = 5, {keys} }}]"#)
}

#[test]
fn each_lying_relay_and_requester_reports_what_it_sent() {
    for behavior in ["replay", "forge", "blackhole", "censor", "pollute", "leech"] {
        let report = check_script(&format_rogue(&format!(
            r#"behavior = "{behavior}", end_s = 10"#
        )));
        assert!(report.rogues[0].frames_sent > 100, "{:?}", report.rogues);
        assert_eq!(report.detection_ms_max, None, "{behavior}");
    }
}

#[test]
fn each_kind_of_junk_is_sent_at_its_rate() {
    for junk in ["random", "spoofed", "unknown", "signed", "mixed"] {
        let report = check_script(&format_rogue(&format!(
            r#"behavior = "flood", junk = "{junk}", rate_hz = 1000, end_s = 6"#
        )));
        assert!(
            (990..=1000).contains(&report.rogues[0].frames_sent),
            "{junk}: {:?}",
            report.rogues
        );
    }
}

#[test]
fn an_equivocation_is_detected_whatever_its_audience() {
    for keys in [
        r#"behavior = "equivocate""#,
        r#"behavior = "equivocate", audience = 1"#,
    ] {
        assert!(
            check_script(&format_rogue(keys)).detection_ms_max.is_some(),
            "{keys}"
        );
    }
}

#[test]
fn a_fork_is_detected() {
    assert!(
        check_script(&format_rogue(r#"behavior = "fork""#))
            .detection_ms_max
            .is_some()
    );
}

#[test]
fn a_conflict_across_a_partition_is_detected_after_the_heal() {
    let rogue = format_rogue(r#"behavior = "equivocate", across_partition = true"#);
    let partition =
        r#"event = [{ at_s = 4, action = "partition", sides = [["east"]], duration_s = 4.5 }]"#;
    assert!(
        check_script(&format!("{rogue}\n{partition}"))
            .detection_ms_max
            .is_some()
    );
}

#[test]
fn a_thief_does_not_displace_the_new_key() {
    check_script(r#"event = [{ at_s = 5, action = "rotate_key", group = "east", count = 2 }]"#);
}

#[test]
fn the_real_protocol_gives_one_record_for_one_seed() {
    let script = format_rogue(r#"behavior = "pollute""#);
    let [first, second] = [1, 2].map(|thread_count| simulate_script(&script, thread_count));
    for entry in fs::read_dir(get_record_directory(first.path()))
        .unwrap()
        .map(Result::unwrap)
    {
        let other_path = get_record_directory(second.path()).join(entry.file_name());
        assert!(
            fs::read(entry.path()).unwrap() == fs::read(other_path).unwrap(),
            "{:?} differs",
            entry.file_name()
        );
    }
}

/// Returns the report of 11 honest units on IP radios, among `liar_count` rogues.
fn check_crowd(kind: &str, liar_count: usize, behavior: &str) -> Report {
    let text = format!(
        r#"
name = "test"
duration_s = 22
warmup_s = 4
channel = {{ radio = "ip" }}
jammer = [{{ pattern = "random", loss = 0.3 }}]
group = [
    {{ name = "crews", kind = "crew", count = 8, layout = {{ shape = "line", from_m = [-4000, 0], to_m = [4000, 0] }} }},
    {{ name = "drones", kind = "drone", count = 3, layout = {{ shape = "line", from_m = [-2000, 0], to_m = [2000, 0] }} }},
    {{ name = "liars", kind = "{kind}", count = {liar_count}, layout = {{ shape = "line", from_m = [-3000, 200], to_m = [3000, 200] }} }},
]
rogue = [{{ group = "liars", count = {liar_count}, start_s = 6, behavior = "{behavior}" }}]
"#
    );
    check_record(simulate_scenario(text, 1).path()).unwrap()
}

#[test]
fn lying_drones_that_outnumber_the_honest_ones_make_no_update_late() {
    for behavior in ["blackhole", "pollute", "leech"] {
        let report = check_crowd("drone", 6, behavior);
        assert!(report.passed, "{behavior}\n{}", report.format_verdict());
    }
}

/// Known issue "Many rogues".
#[test]
#[should_panic(expected = "the colluders have made updates late")]
fn thirty_colluding_crews_make_no_update_late() {
    let verdict = check_crowd("crew", 30, "leech").format_verdict();
    let is_held = |promise: &str| {
        (verdict.lines()).any(|line| line.split_whitespace().take(2).eq([promise, "held"]))
    };
    assert!(is_held("authenticity") && is_held("monotonicity"));
    assert!(is_held("delivery"), "the colluders have made updates late");
}
