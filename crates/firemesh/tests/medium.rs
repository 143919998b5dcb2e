//! `--medium`, with media in `sh`. `.ci/checks/wifi-medium` covers the one on ns-3.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_harness::sim::{MediumOptions, SimOptions, simulate_on_medium};
use serde_json::Value;
use tempfile::TempDir;

const SCENARIO: &str = r#"
name = "test"
duration_s = 14
warmup_s = 8
channel = { radio = "ip" }
group = [
    { name = "crews", kind = "crew", count = 2, layout = { shape = "line", from_m = [0, 0], to_m = [400, 0] } },
    { name = "repeater", kind = "repeater", count = 1, layout = { shape = "line", from_m = [0, 900], to_m = [0, 900] } },
]
"#;

/// Logs each request, and completes each frame at once at the radios in its arguments.
const INSTANT_MEDIUM: &str = r#"
exec 3>requests.log
while read -r line; do
    echo "$line" >&3
    case $line in
        send*) rest=${line#send }; time=${rest%% *}; rest=${rest#* * }; echo "frame ${rest%% *} $time $time $*" ;;
        advance*) echo done ;;
    esac
done
"#;

struct Outcome {
    directory: TempDir,
    exit_status: i32,
    output: String,
}

impl Outcome {
    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.directory.path().join(name)).unwrap()
    }
}

fn run_with_medium(subcommand: &str, scenario: &str, script: &str, medium: &str) -> Outcome {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("test.toml"), scenario).unwrap();
    fs::write(directory.path().join("my medium"), script).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_firemesh"))
        .current_dir(directory.path())
        .args([
            subcommand,
            "test.toml",
            "--output",
            "out",
            "--medium",
            medium,
        ])
        .output()
        .unwrap();
    Outcome {
        directory,
        exit_status: output.status.code().unwrap(),
        output: String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    }
}

#[test]
fn only_the_radios_that_the_medium_reports_receive_a_frame() {
    for subcommand in ["sim", "matrix"] {
        let outcome = run_with_medium(subcommand, SCENARIO, INSTANT_MEDIUM, "sh 'my medium' 0 1 2");
        assert_eq!(outcome.exit_status, 0, "{}", outcome.output);
        let outcome = run_with_medium(subcommand, SCENARIO, INSTANT_MEDIUM, "sh 'my medium' 0 2");
        assert_eq!(outcome.exit_status, 1, "{}", outcome.output);
    }
}

#[test]
fn the_report_states_the_receptions_that_the_medium_lost() {
    for (receivers, expected) in [("", 1.0), ("0 1 2", 0.0)] {
        let outcome = run_with_medium(
            "sim",
            SCENARIO,
            INSTANT_MEDIUM,
            &format!("sh 'my medium' {receivers}"),
        );
        let report: Value = serde_json::from_str(&outcome.read_file("out/report.json")).unwrap();
        let shares = report["airtime"]["collision_loss_by_frame_type"]
            .as_object()
            .unwrap();
        assert!(
            !shares.is_empty() && shares.values().all(|share| *share == expected),
            "{shares:?}"
        );
        assert!(outcome.output.contains("lost at receivers in range, "));
    }
}

#[test]
fn the_medium_is_told_the_terrain_and_the_kills_and_cannot_extend_a_link() {
    let scenario = SCENARIO.replace("\"ip\"", "\"ip\", blocked_link_fraction = 1")
        + r#"event = [{ at_s = 2, action = "kill", group = "repeater", duration_s = 1 }]"#;
    let outcome = run_with_medium("sim", &scenario, INSTANT_MEDIUM, "sh 'my medium' 0 1 2");
    let report: Value = serde_json::from_str(&outcome.read_file("out/report.json")).unwrap();
    assert_eq!(
        (outcome.exit_status, &report["on_time_fraction"]),
        (3, &0.0.into())
    );
    let requests = outcome.read_file("requests.log");
    let expected_start =
        "init 1 1500 6000 15000 gga\nblock 0 1\nblock 0 2\nblock 1 2\npositions 0 0 400 0 0 900\n";
    assert!(requests.starts_with(expected_start), "{}", &requests[..200]);
    assert!(requests.contains("\nadvance 2000000000\nflush 2\n"));
}

#[test]
fn a_broken_or_dying_medium_gives_exit_status_2_and_no_report() {
    let answer_sends = |response: &str| {
        let cases = format!("send) {response} ;; advance) echo done ;;");
        format!("while read -r verb time radio id rest; do case $verb in {cases} esac; done")
    };
    for (script, expected) in [
        ("exec ./missing".to_owned(), "it exited"),
        (answer_sends("kill -KILL $$"), "it exited"),
        (answer_sends("echo hello"), "it wrote \"hello\\n\""),
        (answer_sends("printf '\\377\\n'"), "UTF-8"),
        (
            answer_sends("echo frame $id $time $time 3"),
            "each RADIO below 3",
        ),
        (
            answer_sends("echo frame 99999 $time $time"),
            "frame 99999 is not queued",
        ),
        (
            answer_sends("echo frame $id $time $time; echo frame $id $time $time"),
            "frame 0 is not queued",
        ),
        (
            answer_sends("echo frame $id $((time - 1)) $time"),
            "expected an interval within",
        ),
        (
            answer_sends("echo frame $id $((time + 1)) $time"),
            "expected an interval within",
        ),
        (
            answer_sends("echo frame $id $time 18446744073709551615"),
            "expected an interval within",
        ),
        (
            "exec yes frame 0 0 0".into(),
            "over 3000 frames in one response",
        ),
        ("exec cat /dev/zero".into(), "it wrote \"\\0"),
    ] {
        let outcome = run_with_medium("sim", SCENARIO, &script, "sh 'my medium'");
        let Outcome {
            exit_status,
            output,
            directory,
        } = outcome;
        assert!(
            exit_status == 2
                && output.contains("the medium failed at")
                && output.contains(expected),
            "{script}: {exit_status}: {output}"
        );
        assert!(!directory.path().join("out/report.json").exists());
    }
}

#[test]
fn a_hopping_radio_is_refused_before_any_output_is_written() {
    let outcome = run_with_medium(
        "sim",
        &SCENARIO.replace("\"ip\"", "\"hopping\""),
        "",
        "true",
    );
    assert!(outcome.exit_status == 2 && outcome.output.contains("radio = \"ip\""));
    assert!(!outcome.directory.path().join("out").exists());
}

#[test]
fn a_silent_medium_times_out() {
    let scenario = Scenario::parse(
        Path::new("test.toml"),
        SCENARIO.into(),
        Overrides::default(),
    );
    let options = SimOptions::new(Default::default(), Some(1));
    let medium = MediumOptions {
        command: "sleep 1000".into(),
        timeout: Duration::from_millis(100),
    };
    let directory = tempfile::tempdir().unwrap();
    let error = simulate_on_medium(scenario.unwrap(), options, Some(&medium), directory.path())
        .unwrap_err();
    assert!(format!("{error:#}").contains("did not answer"), "{error:#}");
}
