//! Connected nodes end with the same records and last positions.

use firemesh_log::{Authority, Record};
use firemesh_types::{FeedEvent, PictureEntry, Trust, UnitId, UnitKind};

use crate::mesh::{Mesh, Node};
use crate::radio::RadioKind;

fn has_replaced_key(node: &Node, index: usize) -> bool {
    node.has_event(
        |event| matches!(event, FeedEvent::KeyReplaced(key) if key.unit.to_index() == index),
    )
}

#[test]
fn rotation_spreads_from_a_node_whose_roster_has_it() {
    for is_submitted in [true, false] {
        let mut mesh = Mesh::start(4);
        let rotation = mesh.rotate_key(3);
        let enrollment = mesh.enroll_units(1);
        mesh.submit_records(0, &enrollment);
        mesh.start_node(4);
        if is_submitted {
            mesh.submit_records(4, &[rotation]);
        }
        let is_known = |nodes: &[Node]| nodes.iter().all(|node| has_replaced_key(node, 3));
        assert!(mesh.run_until(10, is_known), "is_submitted: {is_submitted}");
    }
}

#[test]
fn enrollment_spreads_from_one_of_its_units() {
    for is_submitted in [true, false] {
        let mut mesh = Mesh::start(4);
        let enrollment = mesh.enroll_units(12);
        mesh.start_node(9);
        mesh.run_for(3);
        if is_submitted {
            mesh.submit_records(9, &enrollment);
        }
        let is_known = |nodes: &[Node]| nodes[..4].iter().all(|node| node.count_units() == 16);
        assert!(mesh.run_until(10, is_known), "is_submitted: {is_submitted}");
    }
}

#[test]
fn discarded_perimeter_in_a_roster_is_not_put_in_force() {
    let mut mesh = Mesh::start(3);
    let perimeter = mesh.authority.sign_perimeter(vec![1; 200]).unwrap();
    mesh.submit_records(0, &[perimeter]);
    mesh.authority.sign_perimeter(vec![2; 200]).unwrap();
    mesh.enroll_units(1);
    mesh.start_node(3);
    mesh.run_for(10);
    let versions = Vec::from_iter(mesh.nodes.iter().map(Node::get_perimeter_version));
    assert_eq!(versions, [Some(1); 4]);
}

#[test]
fn silent_unit_is_shown_behind_a_node_with_a_much_larger_roster() {
    let mut mesh = Mesh::start(4);
    mesh.kill_node(1);
    mesh.run_for(2);
    mesh.enroll_units(300);
    mesh.start_node(4);
    assert!(mesh.run_until(13, |nodes| nodes[4].get_entry(1).is_some()));

    mesh.kill_node(0);
    mesh.run_for(2);
    (2..4).for_each(|index| mesh.kill_node(index));
    mesh.run_for(6);
    mesh.start_node(0);
    let expected = mesh.nodes[4].get_entry(2);
    assert!(mesh.run_until(13, |nodes| nodes[0].get_entry(2) == expected));
}

#[test]
fn revocation_does_not_wait_for_many_certificates() {
    let mut mesh = Mesh::start(5);
    mesh.kill_node(3);
    mesh.kill_node(4);
    let mut records = mesh.enroll_units(590);
    records.extend(mesh.revoke_unit(4));
    mesh.submit_records(0, &records);
    let is_revoked =
        |node: &Node| node.has_event(|event| matches!(event, FeedEvent::KeyRevoked(_)));
    assert!(mesh.run_until(3, |nodes| nodes[..3].iter().all(is_revoked)));
    mesh.start_node(3);
    assert!(mesh.run_until(5, |nodes| is_revoked(&nodes[3])));
    assert!(mesh.run_until(45, |nodes| nodes[1].count_units() == 595));
    assert!(mesh.run_until(120, |nodes| nodes[3].count_units() == 595));
}

#[test]
fn records_spread_from_a_node_that_is_revoked_before_it_has_a_neighbour() {
    let mut mesh = Mesh::start(4);
    mesh.nodes[0].partition = 1;
    let revocation = mesh.revoke_unit(0);
    mesh.submit_records(1, &revocation);
    let rotation = mesh.rotate_key(3);
    mesh.submit_records(0, &[rotation]);
    mesh.run_for(3);
    assert_eq!(mesh.nodes[1].get_entry(0).unwrap().trust, Trust::Revoked);
    mesh.nodes[0].partition = 0;
    assert!(mesh.run_until(10, |nodes| {
        nodes.iter().all(|node| has_replaced_key(node, 3))
    }));
}

#[test]
fn last_position_under_a_replaced_key_stays_and_is_flagged() {
    let mut mesh = Mesh::start(3);
    mesh.kill_node(2);
    mesh.run_for(6);
    let last_entry = mesh.nodes[0].get_entry(2).unwrap();
    let rotation = mesh.rotate_key(2);
    mesh.submit_records(1, &[rotation]);
    let expected = Some(PictureEntry {
        trust: Trust::Replaced,
        ..last_entry
    });
    assert!(mesh.run_until(10, |nodes| {
        nodes[..2].iter().all(|node| node.get_entry(2) == expected)
    }));
}

#[test]
fn neighbours_announce_their_perimeter_version() {
    let mut mesh = Mesh::start(2);
    let perimeter = mesh.authority.sign_perimeter(vec![1; 200]).unwrap();
    mesh.submit_records(0, &[perimeter]);
    mesh.run_for(10);
    assert_eq!(mesh.get_status(1).announced_perimeter_version, Some(1));
    mesh.kill_node(0);
    mesh.run_for(6);
    assert_eq!(mesh.get_status(1).announced_perimeter_version, None);
}

/// The listener must give no all-clear from the perimeter that it has.
#[test]
fn perimeter_version_counts_for_as_long_as_its_holder_hears_no_request() {
    let mut mesh = Mesh::start(3);
    mesh.nodes[2].partition = 1;
    let perimeter = mesh.authority.sign_perimeter(vec![1; 5000]).unwrap();
    mesh.submit_records(0, &[perimeter]);
    mesh.run_for(10);
    mesh.one_way_partitions = Some([0, 1]);
    mesh.run_for(60);
    let versions = (
        mesh.nodes[2].get_perimeter_version(),
        mesh.get_status(2).announced_perimeter_version,
    );
    assert_eq!(versions, (None, Some(1)));
    assert_eq!(
        mesh.get_status(2).undelivering_units,
        [0, 1].map(UnitId).into()
    );
    mesh.nodes[2].partition = 0;
    mesh.run_for(10);
    assert!((0..3).all(|index| mesh.get_status(index).undelivering_units.is_empty()));
}

#[test]
fn silent_unit_of_a_later_enrollment_is_shown_by_a_node_with_the_first_roster() {
    let mut mesh = Mesh::start(2);
    (0..2).for_each(|index| mesh.kill_node(index));
    mesh.enroll_units(300);
    for index in [2, 150, 290] {
        mesh.start_node(index);
    }
    mesh.run_for(8);
    mesh.kill_node(150);
    mesh.run_for(3);
    mesh.kill_node(290);
    mesh.run_for(12);
    mesh.start_node(0);
    let is_shown = |nodes: &[Node]| {
        [150, 290]
            .iter()
            .all(|index| nodes[0].get_entry(*index).is_some())
    };
    assert!(mesh.run_until(13, is_shown));
}

/// Returns a mesh in which node 2 has no GNSS time, and the others have a rotation scheduled for tomorrow.
fn start_beside_scheduled_units() -> Mesh {
    let mut mesh = Mesh::start(3);
    mesh.kill_node(2);
    mesh.nodes[2].has_gnss = false;
    mesh.start_node(2);
    mesh.run_for(10);
    let first_slot = (mesh.get_unix_ms() as u64 + 86_400_000) / 500;
    for index in 0..2 {
        let seed = mesh.make_seed();
        let identity = (mesh.authority)
            .rotate(UnitId(index as u16), first_slot, &seed)
            .unwrap();
        let record = Record::Certificate(identity.certificate.clone());
        (0..3).for_each(|index| mesh.submit_records(index, std::slice::from_ref(&record)));
        mesh.reload_identity(index, identity);
    }
    mesh
}

#[test]
fn submissions_at_a_node_without_gnss_time_reach_neighbours_with_a_scheduled_rotation() {
    for is_restarted in [false, true] {
        let mut mesh = start_beside_scheduled_units();
        mesh.run_for(20);
        mesh.enroll_units(1);
        let mut records = mesh.revoke_unit(3);
        mesh.nodes.truncate(3);
        records.push(mesh.authority.sign_perimeter(vec![7; 12_000]).unwrap());
        // Under partial loss the neighbours' polls still have valid tokens.
        mesh.frame_loss = if is_restarted { 1.0 } else { 0.4 };
        mesh.submit_records(2, &records);
        mesh.run_for(3);
        if is_restarted {
            mesh.kill_node(2);
            mesh.nodes[2].wall_clock_error_ms = -3_600_000;
            mesh.start_node(2);
        }
        mesh.frame_loss = 0.4;
        let has_records = |node: &Node| {
            node.get_perimeter_version() == Some(1)
                && node.has_event(|event| matches!(event, FeedEvent::KeyRevoked(_)))
        };
        let has_spread = mesh.run_until(40, |nodes| nodes[..2].iter().all(has_records));
        assert!(has_spread, "is_restarted: {is_restarted}");
    }
}

#[test]
fn node_without_gnss_time_receives_from_neighbours_with_a_scheduled_rotation() {
    let mut mesh = start_beside_scheduled_units();
    mesh.run_for(10);
    let record = mesh.authority.sign_perimeter(vec![7; 1000]).unwrap();
    mesh.submit_records(0, &[record]);
    mesh.run_for(30);
    assert_eq!(mesh.nodes[1].get_perimeter_version(), Some(1));
    assert_eq!(
        mesh.nodes[2].get_perimeter_version(),
        Some(1),
        "the node without GNSS time lacks the perimeter"
    );
}

#[test]
fn neighbours_with_a_scheduled_rotation_forward_to_a_node_without_gnss_time() {
    let mut mesh = start_beside_scheduled_units();
    let records = mesh.enroll_units(1);
    mesh.nodes[3].partition = 1;
    mesh.links.extend([[0, 3], [1, 3]]);
    mesh.submit_records(0, &records);
    mesh.start_node(3);
    mesh.frame_loss = 0.2;
    mesh.run_for(30);
    let get_sequence = |index: usize| mesh.nodes[index].get_entry(3).map(|entry| entry.sequence);
    assert!(get_sequence(2).is_some_and(|sequence| sequence + 6 >= get_sequence(3).unwrap()));
}

#[test]
fn node_without_gnss_time_shows_units_with_a_scheduled_rotation() {
    let mut mesh = start_beside_scheduled_units();
    mesh.run_for(20);
    let [own, shown] = [0, 2].map(|index| mesh.nodes[index].get_entry(0).unwrap().sequence);
    assert!(
        shown + 6 >= own,
        "the unit with a scheduled rotation is not shown"
    );
}

/// Each side's bundles with that id are invalid for the other.
#[test]
fn two_running_units_with_one_id_do_not_separate_the_others() {
    check_connection_with_conflicting_ids(1);
}

#[test]
fn three_conflicting_ids_do_not_separate_the_others() {
    check_connection_with_conflicting_ids(3);
}

fn check_connection_with_conflicting_ids(id_count: usize) {
    let mut mesh = Mesh::start(6);
    let backup = Authority::decode(&mesh.authority.encode()).unwrap();
    let first = mesh.enroll_units(id_count);
    mesh.authority = backup;
    let second = mesh.enroll_units(id_count);
    for index in (3..6).chain(6 + id_count..6 + 2 * id_count) {
        mesh.nodes[index].partition = 1;
    }
    mesh.submit_records(0, &first);
    mesh.submit_records(3, &second);
    (6..6 + 2 * id_count).for_each(|index| mesh.start_node(index));
    mesh.run_for(20);
    (mesh.nodes.iter_mut()).for_each(|node| node.partition = 0);
    mesh.run_for(30);
    // Near units overhear each other's positions, so only a record shows that they are connected.
    let record = mesh.authority.sign_perimeter(vec![7; 1000]).unwrap();
    mesh.submit_records(0, &[record]);
    let has_perimeter = |node: &Node| node.get_perimeter_version() == Some(1);
    assert!(mesh.run_until(20, |nodes| nodes[..6].iter().all(has_perimeter)));
}

/// Known issue "A silent unit while others come and go".
#[test]
#[should_panic(expected = "the last position is late")]
fn restarted_node_shows_a_silent_unit_in_time_while_others_return() {
    for seed in 8..32 {
        let mut mesh = Mesh::start_units(&[UnitKind::Crew; 8], RadioKind::Udp, seed);
        mesh.frame_loss = 0.4;
        mesh.run_for(5);
        mesh.kill_node(0);
        mesh.run_for(7);
        mesh.kill_node(1);
        mesh.start_node(0);
        // The deadline of 10 s counts from 3 s after the start.
        for second in 0..13 {
            for index in 4..8 {
                let is_in_range = (second + 2 * index) % 8 >= 6;
                mesh.nodes[usize::from(index)].partition = if is_in_range { 0 } else { index };
            }
            mesh.run_for(1);
        }
        let get_slot = |index: usize| mesh.nodes[index].get_entry(1).map(|entry| entry.sequence);
        assert_eq!(
            get_slot(0),
            get_slot(2),
            "the last position is late: seed {seed}"
        );
    }
}
