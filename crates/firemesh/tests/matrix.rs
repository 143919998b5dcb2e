//! `firemesh matrix` through the command line.

use std::fs;
use std::path::Path;
use std::process::Command;

const SCENARIO: &str = r#"
name = "test"
duration_s = 12
warmup_s = 7
group = [{ name = "crews", kind = "crew", count = 3, layout = { shape = "line", from_m = [0, 0], to_m = [400, 0] } }]
"#;

/// Returns the exit status, and the words of each line of the standard output.
fn run_matrix(directory: &Path, arguments: &str) -> (i32, Vec<Vec<String>>) {
    let output = Command::new(env!("CARGO_BIN_EXE_firemesh"))
        .current_dir(directory)
        .arg("matrix")
        .args(arguments.split(' '))
        .output()
        .unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let split_line = |line: &str| line.split_whitespace().map(str::to_owned).collect();
    (
        output.status.code().unwrap(),
        text.lines().map(split_line).collect(),
    )
}

#[test]
fn shards_cover_each_run_once_and_merge_into_one_table() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    fs::write(directory.join("near.toml"), SCENARIO).unwrap();
    let unconnected = format!("{SCENARIO}channel = {{ range_ground_ground_m = 100 }}");
    fs::write(directory.join("=far.toml"), unconnected).unwrap();
    for index in 0..3 {
        let arguments = format!("--seeds 1-2,7 --shard {index}/3 --csv {index}.csv --output out");
        run_matrix(directory, &format!("near.toml =far.toml {arguments}"));
    }
    let (status, lines) = run_matrix(directory, "--merge 2.csv 0.csv 1.csv");
    assert_eq!(status, 3);
    let runs: Vec<_> = (lines[1..7].iter())
        .map(|words| format!("{} {} {}", words[0], words[2], words[3]))
        .collect();
    let expected = [
        "'=far 1 3",
        "'=far 2 3",
        "'=far 7 3",
        "near 1 0",
        "near 2 0",
        "near 7 0",
    ];
    assert_eq!(runs, expected);
    assert_eq!(lines[7].join(" "), "3 of 6 runs passed");
    let run_directory = directory.join(format!("out/near-{}-7", lines[1][1]));
    assert!(run_directory.join("report.json").exists());
    assert!(!run_directory.join("record").exists());
}

#[test]
fn bad_arguments_are_refused_before_any_run() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("a.toml"), SCENARIO).unwrap();
    for arguments in [
        "--shard 2/2",
        "--seeds 5-1",
        "--seeds 1-99999999",
        "a.toml",
        "missing.toml",
    ] {
        let result = run_matrix(directory.path(), &format!("a.toml {arguments}"));
        assert_eq!(result, (2, Vec::new()), "{arguments}");
    }
}
