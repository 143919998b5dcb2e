//! What a node has shown survives a kill, on slow and failing disks too.

use firemesh_log::{Authority, Record};
use firemesh_proto::StateFile;
use firemesh_types::{FeedEvent, Trust, UnitId};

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

#[test]
fn hop_key_of_an_authority_that_is_several_epochs_behind_is_refused() {
    let mut mesh = Mesh::start(4);
    let backup = Authority::decode(&mesh.authority.encode()).unwrap();
    let mut records = mesh.revoke_unit(3);
    mesh.run_for(1);
    let (activation_ms, seed) = (mesh.get_unix_ms() + 3_600_000, mesh.make_seed());
    let scheduled = mesh.authority.revoke(&[UnitId(3)], activation_ms, &seed);
    let scheduled = scheduled.unwrap();
    mesh.submit_records(0, &scheduled);
    let newest = mesh.revoke_unit(3);
    mesh.submit_records(0, &newest);
    mesh.run_for(20);
    assert_eq!(mesh.get_status(0).hop_key_epoch, 3);
    let is_refusal = |event: &FeedEvent| matches!(event, FeedEvent::RecordRefused(_));
    // A late first submission, and a repeated one.
    records.extend(scheduled);
    mesh.submit_records(0, &records);
    mesh.run_for(1);
    assert!(!mesh.nodes[0].has_event(is_refusal));

    mesh.authority = backup;
    let revocation = mesh.revoke_unit(2);
    mesh.submit_records(0, &revocation);
    mesh.run_for(1);
    assert!(mesh.nodes[0].has_event(is_refusal));
}

#[test]
fn restarted_node_shows_a_key_as_replaced_only_from_its_scheduled_time() {
    for has_gnss in [true, false] {
        let mut mesh = Mesh::start(4);
        let first_slot = (mesh.authority.incident()).to_slot(mesh.get_unix_ms() + 40_000);
        let seed = mesh.make_seed();
        let identity = mesh.authority.rotate(UnitId(3), first_slot, &seed).unwrap();
        mesh.submit_records(0, &[Record::Certificate(identity.certificate)]);
        mesh.kill_node(3);
        mesh.run_for(15);
        mesh.kill_node(0);
        mesh.nodes[0].stored_picture = Vec::from_iter(mesh.nodes[0].get_entry(3));
        mesh.nodes[0].has_gnss = has_gnss;
        mesh.start_node(0);
        mesh.run_step();
        let is_replaced = |nodes: &[Node]| nodes[0].get_entry(3).unwrap().trust == Trust::Replaced;
        assert!(!mesh.run_until(20, is_replaced), "has_gnss: {has_gnss}");
        assert!(mesh.run_until(12, is_replaced), "has_gnss: {has_gnss}");
    }
}

#[test]
fn restarted_node_reports_withheld_positions_until_it_shows_them() {
    let (mut mesh, observer, silent) = (Mesh::start(9), 8, 0..5);
    mesh.kill_node(observer);
    mesh.run_for(2);
    silent.clone().for_each(|index| mesh.kill_node(index));
    mesh.run_for(8);
    mesh.start_node(observer);
    mesh.run_for(8);
    let is_complete =
        |mesh: &Mesh| (silent.clone()).all(|index| mesh.nodes[observer].get_entry(index).is_some());
    assert!(!is_complete(&mesh));
    for _ in 0..1600 {
        assert!(is_complete(&mesh) || mesh.get_status(observer).has_withheld_position);
        mesh.run_step();
    }
    assert!(is_complete(&mesh) && !mesh.get_status(observer).has_withheld_position);
}
