//! What a node has shown survives a kill, on slow and failing disks too.

use firemesh_log::Authority;
use firemesh_proto::StateFile;
use firemesh_types::{FeedEvent, Trust};

use crate::mesh::{Mesh, Node};

fn is_marked(node: &Node) -> bool {
    node.has_event(|event| matches!(event, FeedEvent::KeyMarked(_)))
        || node
            .get_entry(3)
            .is_some_and(|entry| entry.trust == Trust::Untrusted)
}

/// Starts a second node with the keys of unit 3.
fn start_clone(mesh: &mut Mesh) {
    mesh.enroll_units(1);
    mesh.nodes[4].identity = mesh.nodes[3].identity.clone();
    mesh.nodes[4].roster = mesh.nodes[3].roster.clone();
    mesh.start_node(4);
}

fn restart_alone(mesh: &mut Mesh, index: usize) {
    mesh.kill_node(index);
    mesh.nodes[index].partition = 1;
    mesh.start_node(index);
}

#[test]
fn shown_mark_survives_a_kill_on_a_slow_disk() {
    let mut mesh = Mesh::start(4);
    mesh.nodes[0].store_delay_ms = 1500;
    start_clone(&mut mesh);
    assert!(mesh.run_until(15, |nodes| is_marked(&nodes[0])));
    restart_alone(&mut mesh, 0);
    assert!(mesh.run_until(1, |nodes| is_marked(&nodes[0])));
}

#[test]
fn shown_revocation_survives_a_kill_on_a_slow_disk() {
    let mut mesh = Mesh::start(4);
    mesh.nodes[0].store_delay_ms = 1500;
    let revocation = mesh.revoke_unit(3);
    mesh.submit_records(1, &revocation);
    let is_revoked =
        |nodes: &[Node]| nodes[0].has_event(|event| matches!(event, FeedEvent::KeyRevoked(_)));
    assert!(mesh.run_until(10, is_revoked));
    restart_alone(&mut mesh, 0);
    assert!(mesh.run_until(1, is_revoked));
}

#[test]
fn hung_or_full_disk_delays_a_mark_by_at_most_3_s() {
    let mut mesh = Mesh::start(4);
    mesh.nodes[0].store_delay_ms = 1_000_000;
    mesh.nodes[1].is_disk_full = true;
    start_clone(&mut mesh);
    assert!(mesh.run_until(15, |nodes| is_marked(&nodes[2])));
    assert!(mesh.run_until(1, |nodes| is_marked(&nodes[1])));
    assert!(mesh.run_until(4, |nodes| is_marked(&nodes[0])));
}

#[test]
fn failed_store_of_silent_heads_is_repeated() {
    let mut mesh = Mesh::start(3);
    mesh.nodes[0].is_disk_full = true;
    mesh.kill_node(2);
    mesh.run_for(15);
    mesh.nodes[0].is_disk_full = false;
    mesh.run_for(6);
    restart_alone(&mut mesh, 0);
    assert!(mesh.run_until(15, |nodes| nodes[0].get_entry(2).is_some()));
}

#[test]
fn stored_heads_outlast_a_slow_system_clock() {
    let mut mesh = Mesh::start(3);
    mesh.kill_node(2);
    mesh.run_for(15);
    assert!(mesh.nodes[0].files.contains_key(&StateFile::Heads));
    mesh.nodes[0].wall_clock_error_ms = -3_600_000;
    mesh.nodes[0].has_gnss = false;
    restart_alone(&mut mesh, 0);
    mesh.run_for(15);
    mesh.nodes[0].has_gnss = true;
    assert!(mesh.run_until(15, |nodes| nodes[0].get_entry(2).is_some()));
}

#[test]
fn revoked_unit_keeps_its_last_position_without_a_stored_picture() {
    let mut mesh = Mesh::start(3);
    mesh.kill_node(2);
    mesh.run_for(15);
    let expected = (mesh.nodes[0].get_entry(2).unwrap().sequence, Trust::Revoked);
    let revocation = mesh.revoke_unit(2);
    mesh.submit_records(0, &revocation);
    mesh.run_for(6);
    mesh.kill_node(0);
    mesh.start_node(0);
    assert!(mesh.run_until(15, |nodes| nodes[0].get_entry(2).is_some()));
    let entry = mesh.nodes[0].get_entry(2).unwrap();
    assert_eq!((entry.sequence, entry.trust), expected);
}

#[test]
fn second_perimeter_of_one_version_is_refused() {
    let mut mesh = Mesh::start(2);
    let mut copy = Authority::decode(&mesh.authority.encode()).unwrap();
    let perimeters = [(&mut mesh.authority, 1), (&mut copy, 2)]
        .map(|(authority, byte)| authority.sign_perimeter(vec![byte; 200]).unwrap());
    for (index, perimeter) in perimeters.into_iter().enumerate() {
        mesh.submit_records(index, &[perimeter]);
    }
    let has_refused =
        |node: &Node| node.has_event(|event| matches!(event, FeedEvent::RecordRefused(_)));
    assert!(mesh.run_until(20, |nodes| nodes.iter().all(has_refused)));
    for node in &mesh.nodes {
        let is_perimeter = |event: &&FeedEvent| matches!(event, FeedEvent::PerimeterSet { .. });
        assert_eq!(node.feed.iter().filter(is_perimeter).count(), 1);
    }
}
