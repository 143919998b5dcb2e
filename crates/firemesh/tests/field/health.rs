//! `firemesh fleet` at a command post that has only a backhaul.

use std::fs;

use firemesh_node::api::fleet::UnitReport;

use crate::autopilot::start_drone;
use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, allocate_host, wait_until};
use crate::receiver::Receiver;

const UNIT_LIST: &str = "callsign,kind,mesh net\nAlpha,drone,north\nCrew,crew,north\n\
                         Gate,crew,north\nLone,crew,\nPost,viewer,\n";

fn list_reports(node: &Node) -> Option<[UnitReport; 4]> {
    let fleet: firemesh_node::api::fleet::Fleet =
        serde_json::from_value(node.get_json("/v1/fleet")).unwrap();
    let reports = fleet.units.into_iter().filter_map(|unit| unit.report);
    Vec::from_iter(reports).try_into().ok()
}

#[test]
fn post_shows_the_loss_neighbours_and_batteries_of_another_net() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(4.0),
    );
    let battery_directory = fleet.get_path("power_supply/BAT0");
    fs::create_dir_all(&battery_directory).unwrap();
    fs::write(battery_directory.join("type"), "Battery\n").unwrap();
    fs::write(battery_directory.join("capacity"), "12\n").unwrap();
    let config = "backhaul.listen = 'HOST:17602'";
    let post = fleet.start_node_on_host("units/0004-post", allocate_host(), config);
    let source = receiver.format_config();
    let config = format!("{source}\npower_supply_directory = '../../power_supply'");
    let crew = fleet.start_configured_node("units/0001-crew", &config);
    *fleet.lossy_host.lock().unwrap() = Some(crew.host);
    let config = format!("{source}\nbackhaul.hubs = ['{}:17602']", post.host);
    let _gateway = fleet.start_configured_node("units/0002-gate", &config);
    let lone_node = fleet.start_node_on_host("units/0003-lone", allocate_host(), &config);
    let (drone, autopilot) = start_drone(&fleet);

    let [alpha, _, _, lone] = wait_until("the post has all reports", 3 * STARTUP_TIMEOUT, || {
        autopilot.send_battery(&drone, 8);
        list_reports(&post).filter(|[alpha, crew, gate, _]| {
            (crew.battery_percent == Some(12) && crew.loss_percent >= Some(50))
                && (gate.neighbour_count == Some(2) && matches!(gate.loss_percent, Some(..25)))
                && alpha.battery_percent == Some(8)
        })
    });
    assert_eq!(alpha.version, env!("CARGO_PKG_VERSION"));
    assert_eq!(alpha.net.as_deref(), Some("north"));
    assert_eq!((lone.neighbour_count, lone.loss_percent), (None, None));
    assert_eq!(lone_node.get_mesh_status("sent_airtime_fraction"), 0.0);

    let (code, text) = fleet.run_node_command("fleet", &post);
    let find_row = |callsign| {
        text.lines()
            .find(|line| line.starts_with(callsign))
            .unwrap()
    };
    assert!(
        code == 0 && text.starts_with("4 of 4 units have reported"),
        "{text}"
    );
    assert!(
        find_row("Crew").contains(" 12% ") && find_row("Crew").ends_with("low battery"),
        "{text}"
    );
    assert!(find_row("Lone").contains("no radio"), "{text}");
}
