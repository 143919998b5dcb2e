//! How a node that was away gets a retired unit's last position, beside an entry that does not move.

use std::sync::Arc;

use firemesh_log::Record;
use firemesh_types::{FeedEvent, PictureEntry, Trust, UnitId, UnitKind};

use crate::mesh::{Mesh, Node};
use crate::radio::RadioKind;

/// Returns the latest of the unit's entry and its reports.
fn find_last_position(node: &Node, index: usize) -> Option<PictureEntry> {
    let reports = node.feed.iter().filter_map(|event| match event {
        FeedEvent::RetiredKeyReport(report) if report.key.unit.to_index() == index => Some(*report),
        _ => None,
    });
    (reports.chain(node.get_entry(index))).max_by_key(|entry| (entry.key.epoch, entry.sequence))
}

#[test]
fn node_that_was_away_gets_the_last_position_of_a_revoked_unit() {
    let mut mesh = Mesh::start(3);
    mesh.nodes[0].partition = 1;
    mesh.run_for(10);
    mesh.kill_node(2);
    mesh.run_for(6);
    let revocation = mesh.revoke_unit(2);
    mesh.submit_records(1, &revocation);
    mesh.run_for(5);
    let earlier = mesh.nodes[0].get_entry(2).unwrap();
    mesh.nodes[0].partition = 0;
    mesh.run_for(20);
    let entry = mesh.nodes[0].get_entry(2).unwrap();
    assert_eq!((entry.trust, entry.hash), (Trust::Revoked, earlier.hash));
    assert_eq!(
        find_last_position(&mesh.nodes[0], 2).unwrap().report,
        mesh.nodes[1].get_entry(2).unwrap().report,
        "the position is outdated"
    );
}

/// Moves unit 0 out of range of the nodes from `first_away_index` on, stops it 10 s later, and
/// returns the records that retire its key.
fn retire_unit_during_partition(
    mesh: &mut Mesh,
    first_away_index: usize,
    is_rotation: bool,
) -> Vec<Record> {
    for node in &mut mesh.nodes[first_away_index..] {
        node.partition = 1;
    }
    mesh.run_for(10);
    mesh.kill_node(0);
    mesh.run_for(6);
    match is_rotation {
        true => vec![mesh.rotate_key(0)],
        false => mesh.revoke_unit(0),
    }
}

fn has_same_last_position(nodes: &[Node]) -> bool {
    let get_hash = |node: &Node| find_last_position(node, 0).map(|entry| entry.hash);
    (nodes[2..].iter()).all(|node| get_hash(node) == get_hash(&nodes[1]))
}

#[test]
fn group_that_was_away_gets_the_last_position_of_a_retired_unit_over_a_lossy_chain() {
    for seed in 0..8 {
        let kind = [RadioKind::Udp, RadioKind::Hopping][usize::from(seed % 2)];
        let mut mesh = Mesh::start_units(&[UnitKind::Crew; 7], kind, seed);
        let records = retire_unit_during_partition(&mut mesh, 3, seed & 2 > 0);
        mesh.submit_records(1, &records);
        mesh.run_for(if seed < 4 { 5 } else { 60 });
        (3..7).for_each(|index| mesh.nodes[index].partition = index as u8);
        mesh.links = Vec::from_iter((2..6).map(|index| [index, index + 1]));
        mesh.frame_loss = 0.4;
        assert!(
            mesh.run_until(40, has_same_last_position),
            "the position is outdated with seed {seed}"
        );
    }
}

#[test]
fn node_that_was_away_gets_the_last_position_of_a_unit_whose_new_key_has_no_fix() {
    let mut mesh = Mesh::start(3);
    mesh.nodes[2].partition = 1;
    mesh.run_for(10);
    mesh.nodes[0].has_fix = false;
    mesh.run_for(2);
    mesh.kill_node(0);
    mesh.run_for(6);
    let seed = mesh.make_seed();
    let identity = mesh.authority.rotate(UnitId(0), 0, &seed).unwrap();
    mesh.submit_records(1, &[Record::Certificate(identity.certificate.clone())]);
    mesh.nodes[0].identity = Arc::new(identity);
    mesh.start_node(0);
    mesh.run_for(20);
    assert!(mesh.nodes[0].has_event(|event| matches!(event, FeedEvent::Made { .. })));
    mesh.nodes[2].partition = 0;
    let is_fetched = mesh.run_until(40, has_same_last_fix);
    assert!(is_fetched, "the position is outdated");
    for is_disk_lost in [false, true] {
        mesh.run_for(15);
        mesh.kill_node(2);
        // With its disk, the node needs no neighbour.
        mesh.nodes[2].partition = u8::from(!is_disk_lost);
        mesh.nodes[2].files.retain(|_, _| !is_disk_lost);
        mesh.start_node(2);
        mesh.run_for(20);
        assert!(
            has_same_last_fix(&mesh.nodes),
            "is_disk_lost = {is_disk_lost}"
        );
    }
}

const TIME_ERROR_MS: i64 = 600_000;

fn set_time_error(mesh: &mut Mesh, error_ms: i64) {
    (mesh.nodes.iter_mut()).for_each(|node| node.gnss_error_ms = error_ms);
    mesh.run_for(60);
}

/// Asserts that the last report of unit 0 at node 2 reads older than its slot by the time's error.
fn assert_report_has_true_age(mesh: &Mesh) {
    let report = mesh.nodes[2]
        .feed
        .iter()
        .rev()
        .find_map(|event| match event {
            FeedEvent::RetiredKeyReport(report) => Some(report),
            _ => None,
        });
    let offset_ms = report.expect("the node has no report").age_offset_ms as i64;
    assert!(
        (TIME_ERROR_MS..=TIME_ERROR_MS + 1000).contains(&offset_ms),
        "{offset_ms} ms"
    );
}

#[test]
fn node_that_was_away_gets_a_retired_units_last_position_of_a_corrected_time() {
    let mut mesh = Mesh::start(3);
    set_time_error(&mut mesh, TIME_ERROR_MS);
    let records = retire_unit_during_partition(&mut mesh, 2, false);
    set_time_error(&mut mesh, 0);
    assert!(mesh.nodes[1].has_event(|event| matches!(event, FeedEvent::AgeOffsetSet { .. })));
    mesh.submit_records(1, &records);
    mesh.run_for(5);
    let entry = mesh.nodes[2].get_entry(0).unwrap();
    mesh.nodes[2].partition = 0;
    let is_fetched = mesh.run_until(40, has_same_last_fix);
    assert!(is_fetched, "the position is outdated");
    assert_report_has_true_age(&mesh);
    assert_eq!(mesh.nodes[2].get_entry(0).unwrap().hash, entry.hash);
}

#[test]
fn report_keeps_its_true_age_through_a_correction_and_a_restart() {
    let mut mesh = Mesh::start(3);
    set_time_error(&mut mesh, TIME_ERROR_MS);
    let records = retire_unit_during_partition(&mut mesh, 2, true);
    mesh.submit_records(1, &records);
    mesh.run_for(5);
    mesh.nodes[2].partition = 0;
    assert!(mesh.run_until(40, has_same_last_fix));
    mesh.nodes[2].partition = 1;
    set_time_error(&mut mesh, 0);
    assert_report_has_true_age(&mesh);
    mesh.kill_node(2);
    mesh.nodes[2].stored_picture = Vec::from_iter(mesh.nodes[2].get_entry(0));
    mesh.start_node(2);
    mesh.run_for(15);
    assert_report_has_true_age(&mesh);
    assert!(has_same_last_fix(&mesh.nodes));
}

/// Compares the latest fix of unit 0 in the entries and reports of nodes 1 and 2.
fn has_same_last_fix(nodes: &[Node]) -> bool {
    let [stayed, returned] = [1, 2].map(|index| {
        let entries = nodes[index].feed.iter().filter_map(|event| match event {
            FeedEvent::Shown(entry) | FeedEvent::RetiredKeyReport(entry) => Some(entry),
            _ => None,
        });
        let entries = entries.filter(|entry| entry.key.unit == UnitId(0));
        (entries
            .filter_map(|entry| Some(entry.report.fix?.time_ms))
            .max())
        .unwrap()
    });
    stayed == returned
}

/// Starts node 2, which was off while unit 0 moved and was retired.
fn start_node_after_retirement(is_rotation: bool, has_new_roster: bool) -> Mesh {
    let mut mesh = Mesh::start(3);
    mesh.kill_node(2);
    mesh.nodes[2].stored_picture = Vec::from_iter(mesh.nodes[2].get_entry(0));
    let records = retire_unit_during_partition(&mut mesh, 3, is_rotation);
    mesh.submit_records(1, &records);
    mesh.run_for(60);
    if has_new_roster {
        mesh.nodes[2].roster = Arc::new(mesh.authority.build_roster());
    }
    mesh.start_node(2);
    mesh.run_for(1);
    mesh
}

#[test]
fn node_that_was_off_gets_the_last_position_of_a_retired_unit() {
    for is_rotation in [false, true] {
        let mut mesh = start_node_after_retirement(is_rotation, false);
        assert!(
            mesh.run_until(15, has_same_last_position),
            "the position is outdated: {is_rotation}"
        );
    }
}

#[test]
fn node_that_boots_with_the_retirement_in_its_roster_gets_the_last_position() {
    let is_fetched = [false, true].map(|is_rotation| {
        start_node_after_retirement(is_rotation, true).run_until(15, has_same_last_position)
    });
    assert_eq!(is_fetched, [true; 2], "the position is outdated");
}

#[test]
fn node_that_boots_with_the_retirement_in_its_roster_takes_no_position_signed_after_it() {
    for is_rotation in [false, true] {
        let mut mesh = Mesh::start(3);
        mesh.kill_node(2);
        let entry = mesh.nodes[2].get_entry(0).unwrap();
        mesh.nodes[2].stored_picture = vec![entry];
        // Nodes 0 and 1 do not get the records, so the retired key signs on.
        let (unit, activation_ms) = (UnitId(0), i64::MAX);
        match is_rotation {
            true => drop(mesh.authority.rotate(unit, 0, &[9; 32]).unwrap()),
            false => drop((mesh.authority.revoke(&[unit], activation_ms, &[9; 32])).unwrap()),
        }
        mesh.nodes[2].roster = Arc::new(mesh.authority.build_roster());
        mesh.run_for(40);
        mesh.kill_node(0);
        mesh.run_for(6);
        mesh.start_node(2);
        mesh.run_for(20);
        let sequence = mesh.nodes[2].get_entry(0).unwrap().sequence;
        assert_eq!(sequence, entry.sequence, "{is_rotation}");
    }
}

#[test]
fn isolated_node_that_took_the_revocation_gets_the_last_position_when_it_returns() {
    let mut mesh = Mesh::start(3);
    let records = retire_unit_during_partition(&mut mesh, 2, false);
    (1..3).for_each(|index| mesh.submit_records(index, &records));
    mesh.run_for(60);
    mesh.nodes[2].partition = 0;
    assert!(
        mesh.run_until(10, has_same_last_position),
        "the position is outdated"
    );
}

#[test]
fn last_position_spreads_from_a_node_that_returns_long_after_the_revocation() {
    let mut mesh = Mesh::start(4);
    let records = retire_unit_during_partition(&mut mesh, 2, false);
    mesh.submit_records(2, &records);
    mesh.run_for(60);
    mesh.nodes[1].partition = 1;
    assert!(
        mesh.run_until(40, has_same_last_position),
        "the position is outdated"
    );
}

/// Leaves node 2 with an early entry of the revoked unit 0 and a later report, and stops node 1.
fn start_mesh_with_report() -> (Mesh, [PictureEntry; 2]) {
    let mut mesh = Mesh::start(3);
    let records = retire_unit_during_partition(&mut mesh, 2, false);
    mesh.submit_records(1, &records);
    mesh.nodes[2].partition = 0;
    assert!(mesh.run_until(10, has_same_last_position));
    mesh.kill_node(1);
    mesh.run_for(20);
    let positions = [
        mesh.nodes[2].get_entry(0),
        find_last_position(&mesh.nodes[2], 0),
    ]
    .map(Option::unwrap);
    assert!(positions[0].sequence < positions[1].sequence);
    (mesh, positions)
}

#[test]
fn report_outlasts_a_restart_without_becoming_the_entry() {
    for has_picture in [true, false] {
        let (mut mesh, [entry, report]) = start_mesh_with_report();
        mesh.kill_node(2);
        mesh.nodes[2].stored_picture = Vec::from_iter(has_picture.then_some(entry));
        mesh.nodes[2].feed.clear();
        mesh.start_node(2);
        mesh.run_for(15);
        let node = &mesh.nodes[2];
        let hashes =
            [node.get_entry(0), find_last_position(node, 0)].map(|entry| entry.unwrap().hash);
        assert_eq!(
            hashes,
            [entry.hash, report.hash],
            "has_picture: {has_picture}"
        );
    }
}

/// A thief may have signed the report, so no honest node may turn it into another's entry.
#[test]
fn report_that_is_passed_on_never_becomes_the_entry_of_a_new_node() {
    let (mut mesh, [entry, report]) = start_mesh_with_report();
    mesh.enroll_units(6);
    mesh.frame_loss = 0.4;
    (3..9).for_each(|index| mesh.start_node(index));
    mesh.run_for(40);
    for node in &mesh.nodes[3..] {
        let hashes =
            [node.get_entry(0), find_last_position(node, 0)].map(|entry| entry.unwrap().hash);
        assert_eq!(hashes, [entry.hash, report.hash]);
    }
}
