//! `firemesh plan` on a running node's picture.

use serde_json::{Value, json};

use crate::fleet::{Fleet, STARTUP_TIMEOUT, wait_until};
use crate::receiver::Receiver;

/// Alpha and Charlie are 1,852 m apart, and Bravo never starts.
#[test]
fn plan_takes_the_positions_and_ranges_of_a_running_fleet() {
    let fleet = Fleet::enroll();
    let receivers = [0.0, 1.0].map(Receiver::start_stationary);
    let _alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let charlie = fleet.start_node("units/0002-charlie", &receivers[1]);
    let run_plan = |arguments: &str| fleet.run_node_command(&format!("plan {arguments}"), &charlie);
    let report: Value = wait_until("the range is measured", STARTUP_TIMEOUT, || {
        let report = serde_json::from_str::<Value>(&run_plan("--json").1).ok();
        report.filter(|report| report["unit_count"] == 2)
    });
    assert_eq!(report["omitted_units"], json!(["Bravo"]));
    assert_eq!(report["options"][0]["cut_off_units"], json!([]));
    let range_m = report["ranges_m"][1].as_f64().unwrap();
    assert!((1850.0..1950.0).contains(&range_m), "{range_m}");

    let (code, text) = run_plan("--site 44.008,-121.3");
    assert!(
        code == 2 && text.contains("two elevated units; pass --ranges-m"),
        "{text}"
    );
    let (code, text) = run_plan("--ranges-m 500,1000,2000 --site Knob=44.008,-121.3");
    assert!(
        code == 0 && text.contains("Cut off (sites: none): Charlie"),
        "{text}"
    );
    assert!(
        text.contains("Single points of failure (sites: Knob)"),
        "{text}"
    );
}
