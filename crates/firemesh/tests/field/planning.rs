//! `firemesh plan` on a running node's picture.

use serde_json::{Value, json};

use crate::fleet::{Fleet, STARTUP_TIMEOUT, allocate_host, wait_until};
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

/// South is 18 km from the net "north", and Lone has no radio. North hears no radio, so no bundle returns its own report.
#[test]
fn plan_of_a_running_fleet_takes_one_net_and_no_unit_without_a_radio() {
    let fleet = Fleet::enroll_units(
        "callsign,kind,mesh net\nNorth,crew,north\nSouth,crew,south\nLone,crew,north\n",
    );
    let receivers = [10.0, 0.0, 20.0].map(Receiver::start_stationary);
    let config = format!(
        "{}\nbackhaul.listen = 'HOST:17602'",
        receivers[0].format_config()
    );
    let north = fleet.start_configured_node("units/0000-north", &config);
    let [south_config, lone_config] = [&receivers[1], &receivers[2]].map(|receiver| {
        format!(
            "{}\nbackhaul.hubs = ['{}:17602']",
            receiver.format_config(),
            north.host
        )
    });
    let south = fleet.start_configured_node("units/0001-south", &south_config);
    fleet.set_connected(&south, false);
    let _lone = fleet.start_node_on_host("units/0002-lone", allocate_host(), &lone_config);
    wait_until("all units have reported", 3 * STARTUP_TIMEOUT, || {
        let (_, text) = fleet.run_node_command("fleet", &north);
        text.starts_with("3 of 3 units").then_some(())
    });

    let command = "plan --ranges-m 1500,6000,15000 --json";
    let (code, text) = fleet.run_node_command(command, &north);
    assert!(
        code == 2 && text.contains(r#"{"north", "south"} as --net"#),
        "{text}"
    );
    let (code, text) = fleet.run_node_command(&format!("{command} --net North"), &north);
    let report: Value = serde_json::from_str(&text).expect(&text);
    assert_eq!((code, &report["unit_count"]), (0, &json!(1)), "{text}");
    assert_eq!(report["omitted_units"], json!([]));
}
