//! The comparison protocols keep every promise on a small mesh of several hops.

use std::fs;
use std::process::Command;

const SCENARIO: &str = r#"
name = "small"
duration_s = 45
jammer = [{ pattern = "random", loss = 0.4 }]
rogue = [
    { group = "crews", behavior = "equivocate", start_s = 12, audience = 1 },
    { group = "crews", behavior = "replay", start_s = 12 },
]
event = [
    { at_s = 14, action = "kill", group = "crews", count = 2, duration_s = 3, disk = "power_loss" },
    { at_s = 20, action = "rotate_key", group = "drones", count = 1 },
    { at_s = 22, action = "revoke", group = "crews", count = 1 },
]

[[group]]
name = "drones"
kind = "drone"
count = 4
layout = { shape = "line", from_m = [0, 0], to_m = [18000, 0] }

[[group]]
name = "crews"
kind = "crew"
count = 14
layout = { shape = "line", from_m = [0, 500], to_m = [18000, 500] }
speed_mps = 1.5
"#;

fn assert_promises_hold(protocol: &str) {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("small.toml"), SCENARIO).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_firemesh"))
        .args([
            "sim",
            "small.toml",
            "--output",
            "out",
            "--protocol",
            protocol,
        ])
        .current_dir(directory.path())
        .output()
        .unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{text}");
}

#[test]
fn aggregate_keeps_the_promises() {
    assert_promises_hold("aggregate");
}

#[test]
fn aggregate_every_fix_keeps_the_promises() {
    assert_promises_hold("aggregate-every-fix");
}

#[test]
fn digest_pull_keeps_the_promises() {
    assert_promises_hold("digest-pull");
}

#[test]
fn half_aggregate_keeps_the_promises() {
    assert_promises_hold("half-aggregate");
}

#[test]
fn flood_keeps_the_promises() {
    assert_promises_hold("flood");
}
