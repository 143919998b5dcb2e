//! Gateways, hubs and viewers, joined by QUIC on loopback.

use std::net::IpAddr;

use firemesh_node::api::Condition;
use serde_json::Value;

use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, allocate_host, wait_until};
use crate::receiver::Receiver;

const UNIT_LIST: &str =
    "callsign,kind\nCrew,crew\nGate,crew\nHub1,viewer\nHub2,viewer\nPost,viewer\nLone,crew\n";

fn start_hub(fleet: &Fleet, unit_directory: &str, host: IpAddr) -> Node {
    fleet.start_node_on_host(unit_directory, host, "backhaul.listen = 'HOST:17602'")
}

fn format_client_config(hosts: &[IpAddr]) -> String {
    let hubs = Vec::from_iter(hosts.iter().map(|host| format!("{host}:17602")));
    format!("backhaul.hubs = {hubs:?}\n")
}

fn wait_for_hub_problem(node: &Node, index: usize, expected: &str) {
    wait_until(expected, STARTUP_TIMEOUT, || {
        let problem: Value = node.get_mesh_status("backhaul")["hubs"][index]["problem"].take();
        problem.as_str()?.contains(expected).then_some(())
    });
}

/// A crew and its gateway on one radio net, with their receiver.
fn start_net(fleet: &Fleet, client_config: &str) -> (Receiver, [Node; 2]) {
    let receiver = Receiver::start_stationary(4.0);
    let crew = fleet.start_node("units/0000-crew", &receiver);
    let config = client_config.to_owned() + &receiver.format_config();
    let gateway = fleet.start_configured_node("units/0001-gate", &config);
    (receiver, [crew, gateway])
}

fn wait_for_later_update(observer: &Node, callsign: &str) {
    let first = observer.wait_for_unit(callsign, STARTUP_TIMEOUT, |unit| unit.sequence.is_some());
    observer.wait_for_unit(callsign, STARTUP_TIMEOUT, |unit| {
        unit.sequence > first.sequence.map(|slot| slot + 6)
    });
}

#[test]
fn viewer_and_a_unit_without_a_radio_share_a_net_through_either_hub() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let hosts = [allocate_host(), allocate_host()];
    let client_config = format_client_config(&hosts);
    let first_hub = start_hub(&fleet, "units/0002-hub1", hosts[0]);
    let (receiver, [crew, _gateway]) = start_net(&fleet, &client_config);
    let viewer = fleet.start_node_on_host("units/0004-post", allocate_host(), &client_config);
    let config = client_config + &receiver.format_config();
    let lone = fleet.start_node_on_host("units/0005-lone", allocate_host(), &config);
    for (observer, callsign) in [
        (&viewer, "Crew"),
        (&viewer, "Gate"),
        (&viewer, "Lone"),
        (&crew, "Lone"),
        (&lone, "Crew"),
    ] {
        observer.wait_until_live(callsign);
    }
    wait_for_hub_problem(&viewer, 1, "no answer within");
    let (_, text) = fleet.run_node_command("status", &viewer);
    assert!(
        text.contains("17602: connected") && text.contains("Hub1, round trip"),
        "{text}"
    );

    drop(first_hub);
    let _second_hub = start_hub(&fleet, "units/0003-hub2", hosts[1]);
    wait_for_later_update(&viewer, "Crew");
    wait_for_later_update(&crew, "Lone");
    // The status can be a second older than the connection.
    wait_until("Lone counts as heard", STARTUP_TIMEOUT, || {
        (lone.get_mesh_status("is_unheard") == false).then_some(())
    });
}

#[test]
fn revocation_from_the_post_reaches_the_net_and_disconnects_its_unit() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let hub = start_hub(&fleet, "units/0002-hub1", allocate_host());
    let client_config = format_client_config(&[hub.host]);
    let (receiver, [crew, _gateway]) = start_net(&fleet, &client_config);
    let viewer = fleet.start_node_on_host("units/0004-post", allocate_host(), &client_config);
    let config = client_config + &receiver.format_config();
    let lone = fleet.start_node_on_host("units/0005-lone", allocate_host(), &config);
    crew.wait_until_live("Lone");
    lone.wait_until_live("Crew");

    fleet.run_command("authority revoke authority Lone --output revoked");
    viewer.submit_records(&fleet.get_path("revoked/records.bin"));
    crew.wait_for_unit("Lone", STARTUP_TIMEOUT, |unit| {
        unit.condition == Condition::Revoked
    });
    wait_for_hub_problem(
        &lone,
        0,
        "the peer has refused this node: the key is revoked",
    );
    lone.wait_for_unit("Crew", STARTUP_TIMEOUT, |unit| {
        unit.condition == Condition::Stale
    });
    assert_eq!(crew.get_mesh_status("pending_hop_key")["epoch"], 1);
}

#[test]
fn hub_refuses_a_unit_of_another_incident() {
    let [fleet, other_fleet] = [(); 2].map(|()| Fleet::enroll_units(UNIT_LIST));
    let hub = start_hub(&fleet, "units/0002-hub1", allocate_host());
    let client_config = format_client_config(&[hub.host]);
    let stranger =
        other_fleet.start_node_on_host("units/0004-post", allocate_host(), &client_config);
    wait_for_hub_problem(&stranger, 0, "the certificate is not of this incident");
    assert_eq!(
        hub.get_mesh_status("backhaul")["peers"],
        Value::Array(Vec::new())
    );
}
