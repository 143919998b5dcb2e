//! `firemesh plan` on scenarios.

use std::process::Command;

use serde_json::{Value, json};

/// A camp, a drone 4 km east, a pair of crews 4 km beyond it, and a lookout 9 km north of the camp.
const VALLEY: &str = r#"
name = "valley"
duration_s = 20
group = [
    { name = "camp", kind = "crew", count = 3, layout = { shape = "disc", center_m = [0, 0], radius_m = 100 } },
    { name = "drone", kind = "drone", count = 1, layout = { shape = "disc", center_m = [4000, 0], radius_m = 1 } },
    { name = "far", kind = "crew", count = 2, layout = { shape = "disc", center_m = [8000, 0], radius_m = 100 } },
    { name = "lookout", kind = "crew", count = 1, layout = { shape = "disc", center_m = [0, 9000], radius_m = 1 } },
]
"#;

/// Returns the exit status, the output and the error output.
fn run_plan(scenario: &str, arguments: &[&str]) -> (i32, String, String) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, scenario).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_firemesh"));
    let output = command
        .arg("plan")
        .arg(file.path())
        .args(arguments)
        .output()
        .unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    (output.status.code().unwrap(), stdout, stderr)
}

fn list_options(scenario: &str, arguments: &[&str]) -> (i32, Value) {
    let (code, stdout, stderr) = run_plan(scenario, &[arguments, &["--json"]].concat());
    let report: Value = serde_json::from_str(&stdout).expect(&stderr);
    (code, report["options"].clone())
}

#[test]
fn reports_cut_off_units_and_single_points_of_failure() {
    let (code, options) = list_options(VALLEY, &[]);
    assert_eq!((code, options.as_array().unwrap().len()), (1, 1));
    assert_eq!(options[0]["cut_off_units"], json!(["lookout-6"]));
    let expected = json!([{"unit": "drone-3", "dependent_units": ["far-4", "far-5"]}]);
    assert_eq!(options[0]["single_points_of_failure"], expected);
    let (_, text, _) = run_plan(VALLEY, &[]);
    assert!(text.contains("Cut off (sites: none): lookout-6"), "{text}");
    assert!(text.contains("drone-3: far-4, far-5"), "{text}");
}

#[test]
fn assesses_each_site_and_all_together() {
    let (code, options) = list_options(
        VALLEY,
        &["--site-m", "North Ridge=-100, 4500", "--site-m", "4000,500"],
    );
    let list_values = |key: &str| {
        Value::from_iter(
            options
                .as_array()
                .unwrap()
                .iter()
                .map(|option| option[key].clone()),
        )
    };
    assert_eq!(code, 0);
    assert_eq!(
        list_values("sites"),
        json!([
            [],
            ["North Ridge"],
            ["4000,500"],
            ["North Ridge", "4000,500"]
        ])
    );
    assert_eq!(
        list_values("cut_off_units"),
        json!([["lookout-6"], [], ["lookout-6"], []])
    );
    assert_eq!(options[2]["single_points_of_failure"], json!([]));
    let expected = json!([{"unit": "North Ridge", "dependent_units": ["lookout-6"]}]);
    assert_eq!(options[3]["single_points_of_failure"], expected);
}

/// The scenario's origin is at 39.9, -121.2. The lookout is at 39.981, and the range is 0.054 degrees.
#[test]
fn a_site_in_degrees_is_placed_from_the_origin() {
    for (site, expected_code) in [
        ("39.93,-121.2", 0),
        ("39.92,-121.2", 1),
        ("39.9,-121.17", 1),
    ] {
        assert_eq!(
            run_plan(VALLEY, &["--site", site]).0,
            expected_code,
            "{site}"
        );
    }
}

#[test]
fn grounding_removes_drones_and_keeps_repeaters() {
    let (_, options) = list_options(VALLEY, &["--grounded", "--site-m", "4000,0"]);
    assert_eq!(
        options[0]["cut_off_units"],
        json!(["far-4", "far-5", "lookout-6"])
    );
    assert_eq!(options[1]["cut_off_units"], json!(["lookout-6"]));
}

#[test]
fn the_load_fits_with_drones_and_not_without() {
    let scenario = include_str!("../../../scenarios/incident-600.toml");
    let (code, options) = list_options(scenario, &[]);
    assert_eq!((code, &options[0]["is_past_capacity"]), (0, &json!(false)));
    assert!((6.0..8.0).contains(&options[0]["forwarder_count"].as_f64().unwrap()));
    let (code, options) = list_options(scenario, &["--grounded"]);
    assert_eq!((code, &options[0]["is_past_capacity"]), (1, &json!(true)));
    assert!(options[0]["load_fraction"].as_f64().unwrap() > 1.0);
}

#[test]
fn a_scenario_with_several_nets_is_assessed_one_net_at_a_time() {
    let scenario = VALLEY.replace(r#"name = "drone","#, r#"name = "drone", nets = ["air"],"#);
    let (code, _, error) = run_plan(&scenario, &[]);
    assert!(
        code == 2 && error.contains(r#"{"air", "main"} as --net"#),
        "{error}"
    );
    let (_, options) = list_options(&scenario, &["--net", "main"]);
    assert_eq!(
        options[0]["cut_off_units"],
        json!(["far-4", "far-5", "lookout-6"])
    );
}

#[test]
fn bad_arguments_are_refused_with_their_cause() {
    let many_sites = ["--site-m", "0,0"].repeat(65);
    for (arguments, cause) in [
        (&["--site", "-121.2,39.9"][..], "not a latitude within 90"),
        (&["--site", "39,9,-121,2"], "expected 2 numbers"),
        (&["--site-m", "NaN,0"], "expected 2 numbers"),
        (&["--site", "=39.9,-121.2"], "the name is empty"),
        (&["--ranges-m", "1500,0,15000"], "above 0"),
        (&["--api", "http://127.0.0.1:1"], "cannot be used with"),
        (&many_sites, "limit of 64"),
    ] {
        let (code, _, error) = run_plan(VALLEY, arguments);
        assert!(code == 2 && error.contains(cause), "{arguments:?}: {error}");
    }
}

#[test]
fn grounded_fleet_of_drones_is_not_reported_as_sufficient() {
    let scenario = VALLEY.replace(r#"kind = "crew""#, r#"kind = "drone""#);
    let (code, _, error) = run_plan(&scenario, &["--grounded"]);
    assert!(code == 2 && error.contains("no unit is left"), "{error}");
}
