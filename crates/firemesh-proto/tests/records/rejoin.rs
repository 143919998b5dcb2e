//! A unit rejoins through one neighbour, with which it shares no roster, hop key or clock.

use std::sync::Arc;

use firemesh_log::{Identity, Record};
use firemesh_proto::wire::sync_frame::encode_sync_frame;
use firemesh_sync::{Status, SyncMessage};
use firemesh_types::{KeyId, UnitId};

use crate::mesh::{Mesh, Node};
use crate::radio::RadioKind;

const RADIO_KINDS: [RadioKind; 2] = [RadioKind::Udp, RadioKind::Hopping];
const HOUR_MS: i64 = 3_600_000;

/// Revokes the units with a hop key for `delay_ms` later.
fn revoke_units(mesh: &mut Mesh, indexes: impl Iterator<Item = u16>, delay_ms: i64) -> Vec<Record> {
    let (activation_ms, seed) = (mesh.get_unix_ms() + delay_ms, mesh.make_seed());
    let units = Vec::from_iter(indexes.map(UnitId));
    mesh.authority.revoke(&units, activation_ms, &seed).unwrap()
}

/// Revokes the unit at node 0, and runs until that node has changed its hop key.
fn change_hop_key(mesh: &mut Mesh, index: u16) {
    let records = revoke_units(mesh, [index].into_iter(), 3000);
    mesh.submit_records(0, &records);
    mesh.run_for(5);
    assert!(mesh.get_status(0).hop_key_epoch > 0);
}

/// Submits at node 0 new keys that sign from `delay_ms` later, and returns them.
fn rotate_unit(mesh: &mut Mesh, index: u16, delay_ms: i64) -> Identity {
    let (time_ms, seeds) = (
        mesh.get_unix_ms() + delay_ms,
        [(); 2].map(|()| mesh.make_seed()),
    );
    let first_slot = mesh.authority.incident().to_slot(time_ms);
    let units = [(UnitId(index), seeds[0])];
    let result = (mesh.authority).rotate_with_hop_key(&units, first_slot, time_ms, &seeds[1]);
    let (mut identities, mut records) = result.unwrap();
    records.push(Record::Certificate(identities[0].certificate.clone()));
    mesh.submit_records(0, &records);
    identities.remove(0)
}

/// Leaves node `index` in range of `neighbour_index` alone, on a link that loses 30%.
fn link_to_neighbour(mesh: &mut Mesh, index: usize, neighbour_index: usize) {
    mesh.nodes[index].partition = 1;
    mesh.links = vec![[index.min(neighbour_index), index.max(neighbour_index)]];
    mesh.frame_loss = 0.3;
}

/// Asserts that within 10 s each observer shows an update that its origin has yet to make.
#[track_caller]
fn assert_delivery(mesh: &mut Mesh, observers_and_origins: &[(usize, usize)]) {
    let slot = mesh.authority.incident().to_slot(mesh.get_unix_ms());
    let is_done = |nodes: &[Node]| {
        observers_and_origins.iter().all(|(observer, origin)| {
            (nodes[*observer].get_entry(*origin)).is_some_and(|entry| entry.sequence > slot)
        })
    };
    let is_delivered = mesh.run_until(10, is_done);
    let status = mesh.get_status(observers_and_origins[0].0);
    assert!(is_delivered, "{:?}: {status:?}", mesh.radio_kind);
}

#[track_caller]
fn assert_rejoin(mesh: &mut Mesh, index: usize) {
    assert_delivery(mesh, &[(index, 0), (0, index)]);
}

#[test]
fn missed_hop_key_is_recovered_beside_a_replacement_device() {
    for kind in RADIO_KINDS {
        let mut mesh = Mesh::start_on_radio(5, kind);
        mesh.kill_node(3);
        mesh.kill_node(4);
        change_hop_key(&mut mesh, 3);
        mesh.nodes[3].identity = Arc::new(rotate_unit(&mut mesh, 3, 0));
        mesh.start_node(3);
        assert_rejoin(&mut mesh, 3);
        mesh.run_for(8);
        link_to_neighbour(&mut mesh, 4, 3);
        mesh.start_node(4);
        assert_rejoin(&mut mesh, 4);
    }
}

#[test]
fn hop_key_is_recovered_beside_a_unit_that_rotated_while_running() {
    for (kind, has_lost_state) in RADIO_KINDS
        .into_iter()
        .flat_map(|kind| [(kind, false), (kind, true)])
    {
        let mut mesh = Mesh::start_on_radio(5, kind);
        if !has_lost_state {
            mesh.kill_node(4);
        }
        let identity = rotate_unit(&mut mesh, 2, 3000);
        mesh.reload_identity(2, identity);
        mesh.run_for(8);
        change_hop_key(&mut mesh, 3);
        assert_eq!(mesh.get_status(2).hop_key_epoch, 2);
        if has_lost_state {
            mesh.kill_node(4);
            mesh.nodes[4].files.clear();
            mesh.nodes[4].stored_picture.clear();
        }
        // Radios still read the replaced hop key for 10 s.
        mesh.run_for(12);
        link_to_neighbour(&mut mesh, 4, 2);
        mesh.start_node(4);
        assert_rejoin(&mut mesh, 4);
    }
}

#[test]
fn missed_enrollment_is_recovered_beside_its_unit() {
    for (kind, has_key_change) in RADIO_KINDS
        .into_iter()
        .flat_map(|kind| [(kind, false), (kind, true)])
    {
        let mut mesh = Mesh::start_on_radio(5, kind);
        mesh.kill_node(4);
        if has_key_change {
            change_hop_key(&mut mesh, 3);
        }
        let enrollment = mesh.enroll_units(1);
        mesh.submit_records(0, &enrollment);
        mesh.start_node(5);
        assert_rejoin(&mut mesh, 5);
        mesh.run_for(8);
        link_to_neighbour(&mut mesh, 4, 5);
        mesh.start_node(4);
        assert_rejoin(&mut mesh, 4);
    }
}

#[test]
fn unknown_spare_joins_after_a_hop_key_change() {
    for kind in RADIO_KINDS {
        let mut mesh = Mesh::start_on_radio(4, kind);
        mesh.enroll_units(1);
        change_hop_key(&mut mesh, 3);
        link_to_neighbour(&mut mesh, 4, 2);
        mesh.start_node(4);
        assert_rejoin(&mut mesh, 4);
    }
}

#[test]
fn missed_hop_key_is_recovered_with_a_late_receiver() {
    for delay_ms in [130, 300] {
        let mut mesh = Mesh::start(5);
        mesh.kill_node(4);
        change_hop_key(&mut mesh, 3);
        link_to_neighbour(&mut mesh, 4, 2);
        mesh.nodes[4].gnss_error_ms = -delay_ms;
        mesh.start_node(4);
        assert_rejoin(&mut mesh, 4);
    }
}

#[test]
fn node_without_gnss_finds_the_hop_key_with_any_wall_clock() {
    for kind in RADIO_KINDS {
        for error_ms in [-3400, -HOUR_MS, 2 * HOUR_MS] {
            let mut mesh = Mesh::start_on_radio(5, kind);
            mesh.kill_node(4);
            change_hop_key(&mut mesh, 3);
            // It holds a later key than the one in use, and lacks that one.
            let records = revoke_units(&mut mesh, 3..4, HOUR_MS);
            link_to_neighbour(&mut mesh, 4, 2);
            (mesh.nodes[4].has_gnss, mesh.nodes[4].wall_clock_error_ms) = (false, error_ms);
            mesh.start_node(4);
            mesh.submit_records(4, &records);
            assert_delivery(&mut mesh, &[(4, 2)]);
        }
    }
}

#[test]
fn overdue_hop_key_spreads_from_a_starting_node_that_missed_the_last() {
    for (kind, has_gnss) in RADIO_KINDS
        .into_iter()
        .flat_map(|kind| [(kind, false), (kind, true)])
    {
        let mut mesh = Mesh::start_on_radio(5, kind);
        mesh.kill_node(4);
        change_hop_key(&mut mesh, 3);
        let records = revoke_units(&mut mesh, 2..3, -1000);
        mesh.nodes[4].has_gnss = has_gnss;
        mesh.start_node(4);
        mesh.submit_records(4, &records);
        mesh.run_for(10);
        assert_eq!(
            mesh.get_status(0).hop_key_epoch,
            2,
            "{kind:?}, has_gnss: {has_gnss}"
        );
        assert_delivery(&mut mesh, &[(4, 0)]);
    }
}

/// Returns a mesh whose hop key has seven chunks. Unit 4 has missed it, and hears unit 2 alone.
fn miss_large_hop_key(kind: RadioKind) -> Mesh {
    let mut mesh = Mesh::start_on_radio(5, kind);
    mesh.enroll_units(400);
    mesh.nodes[4].partition = 1;
    let records = revoke_units(&mut mesh, (5..405).step_by(2), 3000);
    let chunks =
        Vec::from_iter((records.into_iter()).filter(|record| matches!(record, Record::HopKey(_))));
    assert_eq!(chunks.len(), 7);
    (0..4).for_each(|index| mesh.submit_records(index, &chunks));
    mesh.nodes.truncate(5);
    mesh.run_for(8);
    link_to_neighbour(&mut mesh, 4, 2);
    mesh
}

#[test]
fn running_node_recovers_a_large_hop_key() {
    for kind in RADIO_KINDS {
        assert_rejoin(&mut miss_large_hop_key(kind), 4);
    }
}

#[test]
fn forged_requests_keep_no_chunk_back_and_cost_little() {
    let mut mesh = miss_large_hop_key(RadioKind::Udp);
    let byte_count = mesh.nodes[2].record_byte_count;
    for step_index in 0..2000 {
        let unit = UnitId(step_index % 4);
        let status = Status {
            hop_key_epoch: 0,
            key_epoch: 0,
            unknown_keys: vec![KeyId { unit, epoch: 0 }],
            summary: None,
        };
        // Its entry is in the last chunk, and that of unit 4 in the first.
        mesh.inject_frame(&encode_sync_frame(
            UnitId(404),
            &SyncMessage::Status(status),
            0,
        ));
        mesh.run_step();
    }
    assert_eq!(mesh.get_status(4).hop_key_epoch, 1);
    // That is 4% of the channel for those 10 s.
    assert!(mesh.nodes[2].record_byte_count - byte_count < 125_000);
}

#[test]
fn request_of_an_unknown_unit_is_answered_at_any_time() {
    let mut mesh = Mesh::start(4);
    change_hop_key(&mut mesh, 3);
    let status = Status {
        hop_key_epoch: 0,
        key_epoch: 0,
        unknown_keys: Vec::new(),
        summary: None,
    };
    let count_bytes = |mesh: &Mesh| {
        mesh.nodes
            .iter()
            .map(|node| node.record_byte_count)
            .sum::<usize>()
    };
    mesh.kill_node(3);
    for _ in 0..10 {
        (0..90).for_each(|_| mesh.run_step());
        let byte_count = count_bytes(&mesh);
        mesh.inject_frame(&encode_sync_frame(
            UnitId(100),
            &SyncMessage::Status(status.clone()),
            0,
        ));
        mesh.run_step();
        assert!(count_bytes(&mesh) > byte_count + 100);
    }
}

#[test]
fn running_group_recovers_the_hop_key_over_one_link() {
    for kind in RADIO_KINDS {
        let mut mesh = Mesh::start_on_radio(13, kind);
        (mesh.nodes[7..].iter_mut()).for_each(|node| node.partition = 1);
        mesh.kill_node(3);
        change_hop_key(&mut mesh, 3);
        mesh.run_for(8);
        link_to_neighbour(&mut mesh, 12, 6);
        assert_delivery(&mut mesh, &[(12, 6), (6, 12)]);
        assert_rejoin(&mut mesh, 7);
    }
}

/// Each node has enough neighbours to ask only within the budget of announcements.
#[test]
fn large_running_group_recovers_the_hop_key_over_one_link() {
    let mut mesh = Mesh::start_on_radio(41, RadioKind::Udp);
    (mesh.nodes[21..].iter_mut()).for_each(|node| node.partition = 1);
    mesh.kill_node(3);
    change_hop_key(&mut mesh, 3);
    mesh.run_for(8);
    link_to_neighbour(&mut mesh, 40, 20);
    let has_hop_key = |mesh: &Mesh| (21..41).all(|index| mesh.get_status(index).hop_key_epoch == 1);
    assert!(!has_hop_key(&mesh));
    mesh.run_for(20);
    assert!(has_hop_key(&mesh));
}

#[test]
fn hop_key_that_arrives_under_a_wrong_time_is_used_from_its_own() {
    let mut mesh = Mesh::start(5);
    mesh.nodes[4].partition = 1;
    mesh.nodes[4].gnss_error_ms = HOUR_MS;
    mesh.run_for(7);
    let records = revoke_units(&mut mesh, 3..4, 25_000);
    mesh.submit_records(0, &records);
    mesh.submit_records(4, &records);
    mesh.run_for(3);
    assert_eq!(mesh.get_status(4).hop_key_epoch, 1);
    (mesh.nodes[4].partition, mesh.nodes[4].gnss_error_ms) = (0, 0);
    mesh.run_for(7);
    assert_rejoin(&mut mesh, 4);
    assert_eq!(mesh.get_status(4).hop_key_epoch, 0);
    mesh.run_for(16);
    assert_eq!(mesh.get_status(4).hop_key_epoch, 1);
}

/// Returns the epoch of node 4 after it and node 5 have shared a time that was past a pending hop key.
fn share_wrong_time(is_wrong_from_boot: bool, wall_clock_error_ms: i64) -> (Mesh, u32) {
    let mut mesh = Mesh::start(6);
    let records = revoke_units(&mut mesh, 3..4, HOUR_MS / 2);
    mesh.submit_records(0, &records);
    mesh.run_for(3);
    for index in [4, 5] {
        (mesh.nodes[index].partition, mesh.nodes[index].gnss_error_ms) = (1, HOUR_MS);
        if is_wrong_from_boot {
            mesh.nodes[index].wall_clock_error_ms = wall_clock_error_ms;
            mesh.kill_node(index);
            mesh.start_node(index);
        }
    }
    mesh.run_for(20);
    assert_eq!(mesh.get_status(4).hop_key_epoch, 1);
    for node in &mut mesh.nodes[4..] {
        (node.partition, node.gnss_error_ms) = (0, 0);
    }
    mesh.run_for(12);
    let epoch = mesh.get_status(4).hop_key_epoch;
    (mesh, epoch)
}

#[test]
fn early_hop_key_is_undone_after_a_jump_that_two_nodes_shared() {
    let (mut mesh, epoch) = share_wrong_time(false, 0);
    assert_eq!(epoch, 0);
    assert_rejoin(&mut mesh, 4);
}

#[test]
fn early_hop_key_is_undone_after_two_nodes_started_on_a_wrong_time() {
    let (mut mesh, epoch) = share_wrong_time(true, 0);
    assert_eq!(epoch, 0);
    assert_rejoin(&mut mesh, 4);
}

/// The limit of the time "No witness". A spoofer would cause the same inputs.
#[test]
#[should_panic(expected = "the early hop key is kept")]
fn early_hop_key_is_undone_although_the_wall_clocks_were_ahead_too() {
    let (_, epoch) = share_wrong_time(true, HOUR_MS);
    assert!(epoch == 0, "the early hop key is kept");
}

#[test]
fn time_that_is_set_back_to_slow_wall_clocks_brings_no_hop_key_back() {
    let mut mesh = Mesh::start(6);
    for index in 0..6 {
        mesh.nodes[index].wall_clock_error_ms = -120_000;
        mesh.start_node(index);
    }
    mesh.run_for(8);
    change_hop_key(&mut mesh, 3);
    (mesh.nodes.iter_mut()).for_each(|node| node.gnss_error_ms = -120_000);
    // A start under that time selects the earlier key, as the revoked device does.
    mesh.start_node(5);
    mesh.run_for(30);
    assert_eq!(mesh.get_status(5).hop_key_epoch, 0);
    assert_eq!(
        [0, 1, 2, 4].map(|index| mesh.get_status(index).hop_key_epoch),
        [1; 4]
    );
}

#[test]
fn fleet_keeps_its_hop_key_after_a_correction() {
    let mut mesh = Mesh::start(5);
    mesh.kill_node(3);
    mesh.nodes[4].wall_clock_error_ms = -HOUR_MS;
    for index in [0, 1, 2, 4] {
        mesh.nodes[index].gnss_error_ms = HOUR_MS;
        mesh.kill_node(index);
        mesh.start_node(index);
    }
    mesh.run_for(15);
    let records = revoke_units(&mut mesh, 3..4, HOUR_MS + 3000);
    mesh.submit_records(0, &records);
    mesh.run_for(10);
    (mesh.nodes.iter_mut()).for_each(|node| node.gnss_error_ms = 0);
    mesh.run_for(15);
    assert_eq!(
        [0, 1, 2, 4].map(|index| mesh.get_status(index).hop_key_epoch),
        [1; 4]
    );
}

#[test]
fn unit_that_waits_for_scheduled_keys_follows_a_revocation() {
    let mut mesh = Mesh::start(5);
    let identity = rotate_unit(&mut mesh, 4, HOUR_MS);
    mesh.reload_identity(4, identity);
    change_hop_key(&mut mesh, 3);
    assert_rejoin(&mut mesh, 4);
}

#[test]
fn any_number_of_hop_keys_may_be_pending() {
    let mut mesh = Mesh::start(4);
    for index in 0..20 {
        let records = revoke_units(&mut mesh, 3..4, 14_000 + index * HOUR_MS);
        mesh.submit_records(0, &records);
    }
    let enrollment = mesh.enroll_units(1);
    mesh.submit_records(0, &enrollment);
    mesh.start_node(4);
    assert_rejoin(&mut mesh, 4);
    assert_eq!(mesh.get_status(4).hop_key_epoch, 0);
    mesh.run_for(15);
    assert_rejoin(&mut mesh, 4);
    assert_eq!(mesh.get_status(0).hop_key_epoch, 1);
}

#[test]
fn revoked_device_learns_no_position_and_reports_unreadable_traffic() {
    let mut mesh = Mesh::start(4);
    mesh.kill_node(3);
    change_hop_key(&mut mesh, 3);
    mesh.start_node(3);
    mesh.run_for(15);
    assert!((0..3).all(|index| mesh.nodes[3].get_entry(index).is_none()));
    let statuses = [0, 3].map(|index| mesh.get_status(index));
    let states = statuses.map(|status| (status.hop_key_epoch, status.has_unreadable_traffic));
    assert_eq!(states, [(1, false), (0, true)]);

    mesh.nodes[3].partition = 1;
    mesh.run_for(4);
    assert!(!mesh.get_status(3).has_unreadable_traffic);
}

#[test]
fn reordered_and_repeated_frames_get_no_sender_ignored() {
    for (max_delay_ms, copy_delay_ms, frame_loss) in [(150, None, 0.0), (0, Some(100), 0.3)] {
        let mut mesh = Mesh::start(4);
        (mesh.max_delay_ms, mesh.copy_delay_ms) = (max_delay_ms, copy_delay_ms);
        mesh.frame_loss = frame_loss;
        mesh.run_for(40);
        assert_rejoin(&mut mesh, 3);
        for index in 0..4 {
            assert_eq!(mesh.get_status(index).dropped_frames["unknown_sender"], 0);
        }
    }
}

/// The known issue "A revoked device can jam the fallback key".
#[test]
#[should_panic(expected = "the hop key is not recovered while the fallback key is jammed")]
fn missed_hop_key_is_recovered_while_the_fallback_key_is_jammed() {
    let mut mesh = Mesh::start_on_radio(5, RadioKind::Hopping);
    mesh.kill_node(4);
    change_hop_key(&mut mesh, 3);
    // The jammer passes on no chunk under the old key, as its honest node would.
    mesh.kill_node(3);
    mesh.is_fallback_key_jammed = true;
    mesh.start_node(4);
    assert_rejoin(&mut mesh, 1);
    mesh.run_for(10);
    assert!(
        mesh.get_status(4).hop_key_epoch == 1,
        "the hop key is not recovered while the fallback key is jammed"
    );
}

/// The known issue "A hop key from a time that was ahead".
#[test]
#[should_panic(expected = "the unit is cut off")]
fn unit_that_missed_a_hop_key_of_a_corrected_time_rejoins() {
    const TIME_ERROR_MS: i64 = 600_000;
    let mut mesh = Mesh::start(4);
    mesh.kill_node(3);
    (mesh.nodes.iter_mut()).for_each(|node| node.gnss_error_ms = TIME_ERROR_MS);
    (0..3).for_each(|index| mesh.start_node(index));
    mesh.run_for(60);
    mesh.nodes[2].partition = 1;
    let records = revoke_units(&mut mesh, 3..4, TIME_ERROR_MS);
    mesh.submit_records(0, &records);
    mesh.run_for(10);
    assert_eq!(mesh.get_status(1).hop_key_epoch, 1);
    (mesh.nodes.iter_mut()).for_each(|node| node.gnss_error_ms = 0);
    mesh.run_for(60);
    mesh.nodes[2].partition = 0;
    mesh.run_for(60);
    let epochs = [0, 1, 2].map(|index| mesh.get_status(index).hop_key_epoch);
    assert_eq!(epochs, [epochs[0]; 3], "the unit is cut off");
}
