//! Delivery in small fleets whose links are few or slow.

use firemesh_types::{FeedEvent, UnitKind};

use crate::mesh::{Mesh, Node};
use crate::radio::RadioKind;

/// Its two middle units are crews.
const MIXED_KINDS: &str = "dcdcdccdcdcd";
const SLOT_MS: i64 = 500;
const DEADLINE_MS: i64 = 3000;

/// Each letter of `kinds` is a drone or a crew.
pub fn start_mesh(kinds: &str, frame_loss: f64, seed: u8) -> Mesh {
    let to_kind = |letter| match letter {
        'd' => UnitKind::Drone,
        _ => UnitKind::Crew,
    };
    let kinds = Vec::from_iter(kinds.chars().map(to_kind));
    let mut mesh = Mesh::start_units(&kinds, RadioKind::Udp, seed);
    mesh.frame_loss = frame_loss;
    mesh.run_for(8);
    mesh
}

/// Leaves the link between the two middle units as the only one between the halves of the fleet.
fn divide_mesh(mesh: &mut Mesh) {
    let half = mesh.nodes.len() / 2;
    (mesh.nodes[half..].iter_mut()).for_each(|node| node.partition = 1);
    mesh.links.push([half - 1, half]);
}

/// Leaves each node the links to the previous and the next, and lets the forwarder sets follow.
fn form_chain(mesh: &mut Mesh) {
    for (index, node) in mesh.nodes.iter_mut().enumerate() {
        node.partition = index as u8;
        mesh.links.push([index, index + 1]);
    }
    mesh.run_for(10);
}

/// Checks every 100 ms for how long any node has lacked an update.
#[track_caller]
pub fn assert_on_time(mesh: &mut Mesh, duration_s: u64) {
    let measure_wait_ms = |_| {
        (0..20).for_each(|_| mesh.run_step());
        let entries = (mesh.nodes.iter())
            .flat_map(|node| (0..mesh.nodes.len()).map(|index| node.get_entry(index).unwrap()));
        let oldest_slot = entries.map(|entry| entry.sequence).min().unwrap();
        mesh.get_unix_ms() - (oldest_slot as i64 + 1) * SLOT_MS
    };
    let max_wait_ms = (0..10 * duration_s).map(measure_wait_ms).max().unwrap();
    assert!(
        max_wait_ms <= DEADLINE_MS,
        "an update is late: {max_wait_ms} ms"
    );
}

#[test]
fn two_groups_that_one_link_between_crews_joins_keep_the_deadline() {
    for (kinds, seed) in [
        (MIXED_KINDS, 10),
        ("cccccccccccc", 11),
        ("ddddddccdccccc", 12),
    ] {
        for frame_loss in [0.0, 0.4] {
            let mut mesh = start_mesh(kinds, frame_loss, seed);
            divide_mesh(&mut mesh);
            assert_on_time(&mut mesh, 25);
        }
    }
}

#[test]
fn a_revocation_crosses_one_link_between_crews() {
    let mut mesh = start_mesh(MIXED_KINDS, 0.4, 13);
    divide_mesh(&mut mesh);
    mesh.run_for(4);
    let records = mesh.revoke_unit(0);
    mesh.submit_records(1, &records);
    let has_revocation =
        |node: &Node| node.has_event(|event| matches!(event, FeedEvent::KeyRevoked(_)));
    assert!(mesh.run_until(10, |nodes| nodes[1..].iter().all(has_revocation)));
}

/// Known issue "One link between two groups".
#[test]
#[should_panic(expected = "an update is late")]
fn two_groups_without_spare_airtime_keep_the_deadline() {
    let mut mesh = start_mesh(MIXED_KINDS, 0.0, 14);
    mesh.bitrate_bps = 1_000_000;
    (0..MIXED_KINDS.len()).for_each(|index| mesh.start_node(index));
    mesh.run_for(15);
    divide_mesh(&mut mesh);
    assert_on_time(&mut mesh, 25);
}

#[test]
fn a_chain_on_a_radio_with_latency_keeps_the_deadline() {
    for seed in 10..13 {
        let mut mesh = start_mesh("ccccc", 0.4, seed);
        mesh.restart_with_latency(20, 30);
        form_chain(&mut mesh);
        assert_on_time(&mut mesh, 30);
    }
}

/// A receiver's output delay sets its node's clock back.
#[test]
fn units_with_different_receiver_delays_on_a_radio_with_latency_keep_the_deadline() {
    let mut mesh = start_mesh("cccccc", 0.4, 10);
    for (node, delay_ms) in mesh.nodes.iter_mut().zip([100, 400, 50, 250, 450, 150]) {
        node.gnss_error_ms = -delay_ms;
    }
    mesh.restart_with_latency(80, 5);
    assert_on_time(&mut mesh, 30);
}

#[test]
fn one_hop_with_a_long_latency_keeps_the_deadline() {
    for (latency_ms, frame_loss) in [(200, 0.4), (600, 0.0)] {
        let mut mesh = start_mesh("cccccc", frame_loss, 10);
        mesh.restart_with_latency(latency_ms, 5);
        assert_on_time(&mut mesh, 15);
    }
}

/// A full buffer has a constant delay, which only less load shortens.
#[test]
fn a_constant_delay_of_a_second_reduces_the_load() {
    let mut mesh = start_mesh(MIXED_KINDS, 0.0, 18);
    mesh.restart_with_latency(990, 5);
    mesh.run_for(20);
    assert_eq!(mesh.get_status(0).fixes_per_signature, 2);
}

#[test]
fn one_hop_with_a_latency_of_800_ms_keeps_the_deadline() {
    let mut mesh = start_mesh("cccccc", 0.0, 10);
    mesh.restart_with_latency(800, 5);
    assert_on_time(&mut mesh, 15);
}

/// Returns a fleet whose radio has just gained 300 ms of latency.
fn start_mesh_with_latency_increase(seed: u8) -> Mesh {
    let mut mesh = start_mesh("cccccc", 0.2, seed);
    mesh.latency_ms = 300;
    mesh
}

#[test]
fn a_fleet_recovers_from_a_latency_increase() {
    let mut mesh = start_mesh_with_latency_increase(10);
    mesh.run_for(20);
    assert_on_time(&mut mesh, 20);
}

/// Known issue "Latency on the UDP radio".
#[test]
#[should_panic(expected = "an update is late")]
fn a_latency_increase_delays_no_update() {
    for seed in 10..20 {
        assert_on_time(&mut start_mesh_with_latency_increase(seed), 20);
    }
}

#[test]
fn a_lossy_chain_with_a_long_latency_keeps_the_deadline() {
    for seed in 10..20 {
        let mut mesh = start_mesh("cccc", 0.4, seed);
        mesh.restart_with_latency(200, 5);
        form_chain(&mut mesh);
        assert_on_time(&mut mesh, 40);
    }
}

#[test]
fn six_units_of_a_roster_of_600_with_a_long_latency_keep_the_deadline() {
    assert_on_time(&mut start_six_units_with_long_latency(600), 20);
}

#[test]
fn six_units_of_a_roster_of_100_with_a_long_latency_keep_the_deadline() {
    assert_on_time(&mut start_six_units_with_long_latency(100), 20);
}

fn start_six_units_with_long_latency(roster_count: usize) -> Mesh {
    let mut mesh = start_mesh("cccccc", 0.2, 10);
    mesh.enroll_units(roster_count - 6);
    let roster = mesh.nodes[6].roster.clone();
    mesh.nodes.truncate(6);
    (mesh.nodes.iter_mut()).for_each(|node| node.roster = roster.clone());
    mesh.restart_with_latency(300, 5);
    mesh
}

/// Known issue "Long chains".
#[test]
#[should_panic(expected = "an update is late")]
fn a_chain_of_20_crews_keeps_the_deadline() {
    let mut mesh = start_mesh(&"c".repeat(20), 0.4, 15);
    form_chain(&mut mesh);
    mesh.run_for(20);
    assert_on_time(&mut mesh, 40);
}

#[test]
fn a_deaf_unit_recruits_no_forwarder() {
    let mut mesh = start_mesh(MIXED_KINDS, 0.0, 16);
    (mesh.nodes[1].partition, mesh.one_way_partitions) = (1, Some([1, 0]));
    mesh.run_for(25);
    let relay_count = (2..MIXED_KINDS.len()).filter(|index| mesh.get_status(*index).is_relay);
    assert!(relay_count.count() <= 3);
}

/// The channel may be slower than configured, or have senders that are out of range.
#[test]
fn a_delay_that_some_frames_lack_counts_as_congestion() {
    let mut mesh = start_mesh(MIXED_KINDS, 0.0, 17);
    assert_eq!(mesh.get_status(0).fixes_per_signature, 1);
    mesh.max_delay_ms = 100;
    mesh.run_for(5);
    assert_eq!(mesh.get_status(0).fixes_per_signature, 2);
}

#[test]
fn a_queue_on_a_radio_with_latency_counts_as_congestion() {
    let mut mesh = start_mesh(MIXED_KINDS, 0.0, 18);
    mesh.restart_with_latency(80, 10);
    mesh.run_for(20);
    assert_eq!(mesh.get_status(0).fixes_per_signature, 1);
    mesh.max_delay_ms = 220;
    mesh.run_for(5);
    assert_eq!(mesh.get_status(0).fixes_per_signature, 2);
}

/// The outer crew hears only the farthest crew, which is beyond the range that most units report.
#[test]
fn a_crew_with_one_distant_neighbour_gets_it_as_a_forwarder() {
    let mut mesh = start_mesh("cccccccc", 0.0, 10);
    let norths_m = [300.0, 320.0, 340.0, 360.0, 380.0, 400.0, 500.0, 0.0];
    for (node, north_m) in mesh.nodes.iter_mut().zip(norths_m) {
        node.position_deg[0] = 40.0 + north_m / 111_200.0;
    }
    mesh.nodes[7].partition = 1;
    mesh.links.push([6, 7]);
    mesh.bitrate_bps = 1_000_000;
    mesh.restart_with_latency(0, 5);
    mesh.run_for(10);
    for _ in 0..40 {
        assert_on_time(&mut mesh, 1);
        assert!(
            mesh.get_status(6).is_relay,
            "the neighbour does not forward"
        );
    }
}
