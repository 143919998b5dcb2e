//! How revocations and rotations spread, and what becomes of the last positions under retired keys.

use std::sync::Arc;

use firemesh_log::{Authority, MAX_PERIMETER_BYTES, Record, decode_record_file};
use firemesh_proto::StateFile;
use firemesh_proto::wire::sync_frame::encode_sync_frame;
use firemesh_sync::{Collection, Listing, RecordFilter, Request, SyncMessage};
use firemesh_types::{FeedEvent, SigningState, Trust, UnitId, UnitKind};

use crate::mesh::{Mesh, Node};
use crate::radio::RadioKind;

fn has_refused(node: &Node) -> bool {
    node.has_event(|event| matches!(event, FeedEvent::RecordRefused(_)))
}

fn has_retired_key(node: &Node) -> bool {
    node.has_event(|event| matches!(event, FeedEvent::KeyRevoked(_) | FeedEvent::KeyReplaced(_)))
}

/// Returns the records of `rotate` for unit 3, with a hop key for `delay_ms` later.
fn rotate_with_hop_key(mesh: &mut Mesh, delay_ms: i64) -> Vec<Record> {
    let (time_ms, seeds) = (
        mesh.get_unix_ms() + delay_ms,
        [mesh.make_seed(), mesh.make_seed()],
    );
    let units = [(UnitId(3), seeds[0])];
    let result = (mesh.authority).rotate_with_hop_key(&units, 0, time_ms, &seeds[1]);
    let (identities, mut records) = result.unwrap();
    records.insert(0, Record::Certificate(identities[0].certificate.clone()));
    records
}

#[test]
fn shown_revocation_changes_the_hop_key_although_its_source_is_destroyed() {
    for variant in 0..12 {
        let mut mesh = Mesh::start(4);
        mesh.kill_node(3);
        mesh.frame_loss = 0.4;
        (0..variant * 17).for_each(|_| mesh.run_step());
        // Many revoked spares make the hop key longer than a frame.
        if variant % 3 == 2 {
            mesh.enroll_units(200);
            let spares = Vec::from_iter((4..204).step_by(2).map(UnitId));
            let seed = mesh.make_seed();
            mesh.authority.revoke(&spares, 0, &seed).unwrap();
            mesh.nodes.truncate(4);
        }
        let records = match variant % 2 {
            0 => mesh.revoke_unit(3),
            _ => rotate_with_hop_key(&mut mesh, 15_000),
        };
        mesh.submit_records(0, &records);
        let is_shown = (0..2000).any(|_| {
            mesh.run_step();
            mesh.nodes[1..3].iter().any(has_retired_key)
        });
        assert!(is_shown, "variant {variant}: not shown within 10 s");
        mesh.kill_node(0);
        mesh.run_for(20);
        let epochs = [1, 2].map(|index| mesh.get_status(index).hop_key_epoch);
        assert!(!epochs.contains(&0), "variant {variant}: {epochs:?}");
    }
}

/// The file is from `rotate "Crew 1" --at 2040-01-01T00:00:00Z` of 937a18a, with this mesh's authority.
#[test]
fn key_that_the_previous_release_refused_stays_refused() {
    let mut mesh = Mesh::start(2);
    let file = include_bytes!("937a18a-scheduled-rotation.bin");
    let records = decode_record_file(file, mesh.authority.incident()).unwrap();
    mesh.submit_records(0, &records);
    mesh.run_for(1);
    let sequence = mesh.nodes[0].get_entry(1).unwrap().sequence;
    mesh.kill_node(0);
    mesh.nodes[0].stored_picture = Vec::from_iter(mesh.nodes[0].get_entry(1));
    mesh.start_node(0);
    mesh.run_for(10);
    let entry = mesh.nodes[0].get_entry(1).unwrap();
    assert_eq!((entry.trust, entry.sequence), (Trust::Replaced, sequence));
}

#[test]
fn neighbours_report_two_first_certificates_for_one_id() {
    for unit_count in [1, 700] {
        let mut mesh = Mesh::start(2);
        let common = mesh.enroll_units(unit_count - 1);
        let backup = Authority::decode(&mesh.authority.encode()).unwrap();
        let first = mesh.enroll_units(1);
        mesh.authority = backup;
        // The later unit has no competitor, and spreads as usual.
        let second = mesh.enroll_units(2);
        mesh.nodes.truncate(2);
        mesh.nodes[1].partition = 1;
        mesh.submit_records(0, &[common.clone(), first].concat());
        mesh.submit_records(1, &[common, second].concat());
        mesh.run_for(40);
        assert!(!mesh.nodes.iter().any(has_refused));
        mesh.nodes[1].partition = 0;
        assert!(
            mesh.run_until(20, |nodes| nodes.iter().all(has_refused)),
            "unit_count: {unit_count}"
        );
    }
}

#[test]
fn superseded_file_is_no_conflict_at_a_node_that_started_later() {
    let mut mesh = Mesh::start(4);
    let scheduled = rotate_with_hop_key(&mut mesh, 3_600_000);
    mesh.submit_records(0, &scheduled);
    let revocation = mesh.revoke_unit(2);
    mesh.submit_records(0, &revocation);
    mesh.run_for(20);
    mesh.kill_node(1);
    mesh.nodes[1].files.clear();
    mesh.start_node(1);
    mesh.run_for(10);
    assert_eq!(mesh.get_status(1).hop_key_epoch, 2);
    mesh.submit_records(1, &scheduled);
    mesh.run_for(1);
    assert!(!has_refused(&mesh.nodes[1]));
}

#[test]
fn late_file_of_a_scheduled_rotation_is_no_conflict() {
    let mut mesh = Mesh::start(4);
    let (activation_ms, seed) = (mesh.get_unix_ms() + 600_000, mesh.make_seed());
    let first_slot = mesh.authority.incident().to_slot(activation_ms);
    let units = [(UnitId(2), mesh.make_seed())];
    let rotation = (mesh.authority).rotate_with_hop_key(&units, first_slot, activation_ms, &seed);
    let (identities, mut carried) = rotation.unwrap();
    carried.insert(0, Record::Certificate(identities[0].certificate.clone()));
    let revocation = mesh.revoke_unit(3);
    mesh.submit_records(0, &mesh.authority.complete_record_file(revocation));
    mesh.run_for(20);
    mesh.submit_records(0, &carried);
    mesh.run_for(1);
    assert!(
        !has_refused(&mesh.nodes[0]),
        "the only authority is reported"
    );
}

#[test]
fn late_revocation_of_a_unit_with_an_unknown_replacement_is_no_conflict() {
    let mut mesh = Mesh::start(4);
    let (activation_ms, seed) = (mesh.get_unix_ms() + 600_000, mesh.make_seed());
    let carried = mesh.authority.revoke(&[UnitId(2)], activation_ms, &seed);
    mesh.rotate_key(2);
    let revocation = mesh.revoke_unit(3);
    mesh.submit_records(0, &mesh.authority.complete_record_file(revocation));
    mesh.run_for(20);
    mesh.submit_records(0, &carried.unwrap());
    mesh.run_for(1);
    assert!(
        !has_refused(&mesh.nodes[0]),
        "the only authority is reported"
    );
}

/// A limit of the rotations that 0.3.0 has scheduled.
#[test]
#[should_panic(expected = "a slot is skipped")]
fn scheduled_rotation_leaves_no_slot_unsigned() {
    let mut mesh = Mesh::start(2);
    let first_slot = (mesh.authority.incident()).to_slot(mesh.get_unix_ms() + 10_000);
    let seed = mesh.make_seed();
    let identity = mesh.authority.rotate(UnitId(1), first_slot, &seed).unwrap();
    mesh.submit_records(0, &[Record::Certificate(identity.certificate.clone())]);
    mesh.reload_identity(1, identity);
    mesh.run_for(15);
    let is_shown = |slot| {
        mesh.nodes[0].has_event(|event| {
            matches!(event, FeedEvent::Shown(entry) if entry.key.unit == UnitId(1) && entry.sequence == slot)
        })
    };
    assert!(is_shown(first_slot - 4) && is_shown(first_slot + 4));
    assert!(
        (first_slot - 4..first_slot + 4).all(is_shown),
        "a slot is skipped"
    );
}

/// The known issue "Retired units at the upgrade".
#[test]
#[should_panic(expected = "the last position is lost")]
fn revoked_unit_keeps_its_last_position_on_a_disk_of_the_previous_release() {
    let mut mesh = Mesh::start(2);
    mesh.kill_node(1);
    let revocation = mesh.revoke_unit(1);
    mesh.submit_records(0, &revocation);
    mesh.run_for(20);
    mesh.kill_node(0);
    // That release stores no head under a retired key, and its history expires after 31 minutes.
    (mesh.nodes[0].files).retain(|file, _| matches!(file, StateFile::Counter | StateFile::Records));
    mesh.start_node(0);
    mesh.run_for(20);
    assert!(
        mesh.nodes[0].get_entry(1).is_some(),
        "the last position is lost"
    );
}

#[test]
fn perimeter_spreads_promptly_while_no_node_has_gnss_time() {
    for start_s in 5..17 {
        let mut mesh = Mesh::start(2);
        for index in 0..2 {
            mesh.nodes[index].has_gnss = false;
            mesh.start_node(index);
        }
        mesh.run_for(start_s);
        let perimeter = mesh.authority.sign_perimeter(vec![7; 200]).unwrap();
        mesh.submit_records(0, &[perimeter]);
        let is_spread = mesh.run_until(10, |nodes| nodes[1].get_perimeter_version() == Some(1));
        assert!(is_spread, "start_s={start_s}");
    }
}

#[test]
fn revocation_spreads_while_no_node_has_gnss_time() {
    let mut mesh = Mesh::start(3);
    for index in 0..3 {
        mesh.nodes[index].has_gnss = false;
        mesh.start_node(index);
    }
    mesh.run_for(5);
    let revocation = mesh.revoke_unit(2);
    mesh.submit_records(0, &revocation);
    let is_spread = mesh.run_until(30, |nodes| is_revoked(&nodes[1], 2));
    assert!(is_spread, "the revocation does not spread");
}

#[test]
fn rotation_of_an_authority_that_is_behind_is_refused_each_time() {
    let mut mesh = Mesh::start(4);
    mesh.enroll_units(4);
    let backup = Authority::decode(&mesh.authority.encode()).unwrap();
    for index in [6, 7] {
        let revocation = mesh.revoke_unit(index);
        mesh.submit_records(0, &revocation);
    }
    mesh.run_for(20);
    mesh.authority = backup;
    let rotation = rotate_with_hop_key(&mut mesh, 15_000);
    for _ in 0..2 {
        mesh.nodes[0].feed.clear();
        mesh.submit_records(0, &rotation);
        mesh.run_for(1);
        assert!(has_refused(&mesh.nodes[0]));
    }
}

fn is_revoked(node: &Node, index: usize) -> bool {
    node.has_event(
        |event| matches!(event, FeedEvent::KeyRevoked(key) if key.unit.to_index() == index),
    )
}

#[test]
fn revocations_spread_from_a_node_that_they_name() {
    let mut mesh = Mesh::start(4);
    mesh.nodes[0].partition = 1;
    let own_revocation = mesh.revoke_unit(0);
    mesh.submit_records(1, &own_revocation);
    let revocation = mesh.revoke_unit(3);
    mesh.submit_records(0, &[own_revocation, revocation].concat());
    mesh.run_for(1);
    mesh.nodes[0].partition = 0;
    assert!(mesh.run_until(10, |nodes| is_revoked(&nodes[2], 3)));
}

#[test]
fn node_that_was_retired_while_off_learns_it_and_passes_on_its_submission() {
    for (kind, is_rotation) in [RadioKind::Udp, RadioKind::Hopping]
        .into_iter()
        .flat_map(|kind| [(kind, false), (kind, true)])
    {
        let mut mesh = Mesh::start_on_radio(4, kind);
        mesh.kill_node(3);
        let records = match is_rotation {
            true => rotate_with_hop_key(&mut mesh, 15_000),
            false => mesh.revoke_unit(3),
        };
        mesh.submit_records(0, &records);
        mesh.run_for(20);
        mesh.nodes[3].partition = 1;
        mesh.start_node(3);
        let revocation = mesh.revoke_unit(2);
        mesh.submit_records(3, &revocation);
        mesh.run_for(5);
        if is_rotation {
            mesh.kill_node(3);
            mesh.start_node(3);
        }
        mesh.nodes[3].partition = 0;
        let is_spread = mesh.run_until(20, |nodes| is_revoked(&nodes[0], 2));
        let results = (mesh.get_status(3).signing, is_spread);
        assert_eq!(
            results,
            (SigningState::KeyRetired, true),
            "{kind:?}, {is_rotation}"
        );
    }
}

#[test]
fn new_device_passes_on_the_hop_key_in_use_behind_pending_ones() {
    let mut mesh = Mesh::start(5);
    mesh.kill_node(4);
    mesh.revoke_unit(2);
    for _ in 0..2 {
        rotate_with_hop_key(&mut mesh, 3_600_000);
    }
    mesh.run_for(20);
    mesh.authority.remove_expired_hop_keys(mesh.get_unix_ms());
    mesh.enroll_units(1);
    mesh.start_node(5);
    assert!(mesh.run_until(15, |nodes| nodes[0].get_entry(5).is_some()));
    assert_eq!(mesh.get_status(0).hop_key_epoch, 1);
}

#[test]
fn last_position_under_a_replaced_key_reaches_a_node_that_never_held_it() {
    let mut mesh = Mesh::start(3);
    mesh.kill_node(2);
    mesh.run_for(6);
    let rotation = mesh.rotate_key(2);
    mesh.submit_records(0, &[rotation]);
    mesh.enroll_units(1);
    mesh.start_node(3);
    mesh.run_for(20);
    assert!(mesh.nodes[0].get_entry(2).is_some() && mesh.nodes[3].get_entry(0).is_some());
    assert!(
        mesh.nodes[3].get_entry(2).is_some(),
        "the last position is not fetched"
    );
}

#[test]
fn last_position_stays_until_the_new_key_has_a_fix() {
    let mut mesh = Mesh::start(3);
    mesh.kill_node(2);
    let seed = mesh.make_seed();
    let identity = mesh.authority.rotate(UnitId(2), 0, &seed).unwrap();
    mesh.submit_records(0, &[Record::Certificate(identity.certificate.clone())]);
    mesh.run_for(6);
    let has_fix = |node: &Node| node.get_entry(2).unwrap().report.fix.is_some();
    assert!(has_fix(&mesh.nodes[0]));
    (mesh.nodes[2].identity, mesh.nodes[2].has_fix) = (Arc::new(identity), false);
    mesh.start_node(2);
    mesh.run_for(15);
    assert!(has_fix(&mesh.nodes[0]), "the last position is dropped");
}

#[test]
fn last_position_of_a_revoked_unit_reaches_a_node_that_was_out_of_range() {
    let mut mesh = Mesh::start(2);
    mesh.nodes[0].partition = 1;
    mesh.enroll_units(1);
    mesh.start_node(2);
    mesh.run_for(10);
    mesh.kill_node(2);
    let revocation = mesh.revoke_unit(2);
    (0..2).for_each(|index| mesh.submit_records(index, &revocation));
    mesh.run_for(20);
    mesh.nodes[0].partition = 0;
    assert!(mesh.run_until(10, |nodes| nodes[0].get_entry(2).is_some()));
    let entries = [0, 1].map(|index| mesh.nodes[index].get_entry(2).unwrap());
    assert_eq!(
        (entries[0].trust, entries[0].report),
        (Trust::Revoked, entries[1].report)
    );
}

#[test]
fn proof_brings_the_certificate_that_it_names_ahead_of_many_others() {
    let mut mesh = Mesh::start(2);
    (0..2).for_each(|index| mesh.kill_node(index));
    mesh.enroll_units(600);
    mesh.nodes[501].identity = mesh.nodes[500].identity.clone();
    for index in [2, 500, 501] {
        mesh.start_node(index);
    }
    let is_marked = |node: &Node| node.has_event(|event| matches!(event, FeedEvent::KeyMarked(_)));
    assert!(mesh.run_until(20, |nodes| is_marked(&nodes[2])));
    for index in [2, 500, 501] {
        mesh.kill_node(index);
    }
    // A silent head would bring its certificate too.
    mesh.nodes[2].files.remove(&StateFile::Heads);
    for index in [0, 2] {
        mesh.start_node(index);
    }
    assert!(mesh.run_until(13, |nodes| is_marked(&nodes[0])));
}

#[test]
fn retired_node_without_unshared_records_offers_none() {
    let mut mesh = Mesh::start(4);
    let revocation = mesh.revoke_unit(3);
    mesh.kill_node(3);
    mesh.submit_records(0, &revocation);
    mesh.run_for(20);
    mesh.start_node(3);
    mesh.run_for(10);
    assert_eq!(mesh.get_status(3).signing, SigningState::KeyRetired);
    let byte_count = mesh.nodes[3].record_byte_count;
    mesh.run_for(10);
    // Its key requests remain.
    assert!(mesh.nodes[3].record_byte_count - byte_count < 1000);
}

#[test]
fn perimeter_spreads_from_a_node_that_did_not_know_of_its_retirement() {
    let mut mesh = Mesh::start(4);
    mesh.nodes[3].partition = 1;
    let revocation = mesh.revoke_unit(3);
    mesh.submit_records(0, &revocation);
    mesh.run_for(20);
    assert_eq!(mesh.get_status(3).signing, SigningState::Signing);
    let perimeter = mesh.authority.sign_perimeter(vec![1; 2000]).unwrap();
    mesh.submit_records(3, &[perimeter]);
    mesh.nodes[3].partition = 0;
    mesh.run_for(20);
    assert_eq!(mesh.get_status(3).signing, SigningState::KeyRetired);
    assert!(
        mesh.nodes[0].get_perimeter_version().is_some(),
        "the perimeter does not spread"
    );
}

#[test]
fn largest_perimeter_leaves_a_retired_node_after_a_restart_and_under_loss() {
    for kind in [RadioKind::Udp, RadioKind::Hopping] {
        for is_rotation in [false, true] {
            let mut mesh = Mesh::start_on_radio(4, kind);
            mesh.nodes[3].partition = 1;
            let records = match is_rotation {
                true => rotate_with_hop_key(&mut mesh, 15_000),
                false => mesh.revoke_unit(3),
            };
            mesh.submit_records(0, &records);
            let perimeter = mesh.authority.sign_perimeter(vec![1; MAX_PERIMETER_BYTES]);
            mesh.submit_records(3, &[perimeter.unwrap()]);
            mesh.run_for(20);
            mesh.kill_node(3);
            mesh.start_node(3);
            (mesh.links, mesh.frame_loss) = (vec![[2, 3]], 0.4);
            let is_spread = mesh.run_until(60, |nodes| nodes[0].get_perimeter_version().is_some());
            assert!(is_spread, "{kind:?}, is_rotation: {is_rotation}");
        }
    }
}

#[test]
fn large_perimeter_leaves_a_retired_node_that_still_has_the_hop_key() {
    for kind in [RadioKind::Udp, RadioKind::Hopping] {
        let mut mesh = Mesh::start_on_radio(4, kind);
        mesh.nodes[3].partition = 1;
        let (activation_ms, seed) = (mesh.get_unix_ms() + 3_600_000, mesh.make_seed());
        let records = mesh.authority.revoke(&[UnitId(3)], activation_ms, &seed);
        mesh.submit_records(0, &records.unwrap());
        mesh.run_for(10);
        let perimeter = mesh.authority.sign_perimeter(vec![1; MAX_PERIMETER_BYTES]);
        mesh.submit_records(3, &[perimeter.unwrap()]);
        (mesh.nodes[3].partition, mesh.frame_loss) = (0, 0.4);
        let is_spread = mesh.run_until(30, |nodes| nodes[0].get_perimeter_version().is_some());
        assert!(is_spread, "{kind:?}");
    }
}

#[test]
fn forged_requests_draw_no_perimeter_onto_the_fallback_key() {
    let mut mesh = Mesh::start(2);
    let perimeter = mesh.authority.sign_perimeter(vec![1; 5000]).unwrap();
    mesh.nodes[0].partition = 1;
    mesh.submit_records(0, &[perimeter]);
    let request = SyncMessage::Request(Request {
        holder: UnitId(0),
        time: None,
        hop_key_epoch: 0,
        collection: Collection::Perimeter,
        listing: Listing::Filter(RecordFilter::new(&[], 0, 100)),
        partial_record: None,
    });
    // Only a node that has sent its summary answers, as it does once its submission is unconfirmed.
    mesh.run_for(4);
    let byte_count = mesh.nodes[0].record_byte_count;
    for _ in 0..400 {
        mesh.inject_frame(&encode_sync_frame(UnitId(1), &request, 0));
        mesh.run_step();
    }
    assert!(mesh.nodes[0].record_byte_count - byte_count < 500);
}

#[test]
fn revocation_leaves_a_node_that_is_heard_and_hears_nothing() {
    for deaf_duration_s in [1, 10] {
        let mut mesh = Mesh::start(4);
        (mesh.nodes[0].partition, mesh.one_way_partitions) = (1, Some([1, 0]));
        mesh.run_for(deaf_duration_s);
        let revocation = mesh.revoke_unit(3);
        mesh.submit_records(0, &revocation);
        assert!(mesh.run_until(10, |nodes| is_revoked(&nodes[1], 3)));
    }
}

/// The node's scheduled keys are not installed, and later hop keys are wrapped only for those.
#[test]
fn submissions_leave_a_node_that_cannot_unwrap_the_hop_key() {
    check_submissions_without_the_hop_key(0, false);
}

#[test]
fn submissions_without_the_hop_key_outlast_a_restart() {
    check_submissions_without_the_hop_key(0, true);
}

#[test]
fn submissions_without_the_hop_key_overtake_an_enrolment() {
    check_submissions_without_the_hop_key(600, false);
}

#[test]
fn node_without_the_hop_key_does_not_suspect_itself() {
    let mut mesh = Mesh::start_on_radio(4, RadioKind::Udp);
    mesh.enroll_units(1);
    let first_slot = (mesh.authority.incident()).to_slot(mesh.get_unix_ms() + 3_600_000);
    let seed = mesh.make_seed();
    let identity = mesh.authority.rotate(UnitId(3), first_slot, &seed).unwrap();
    let mut records = mesh.revoke_unit(4);
    records.push(Record::Certificate(identity.certificate));
    mesh.submit_records(0, &records);
    mesh.run_for(80);
    assert_eq!(mesh.get_status(3).signing, SigningState::WaitingForHopKey);
    assert_eq!(mesh.nodes[3].get_entry(3).unwrap().suspicion, None);
}

fn check_submissions_without_the_hop_key(enrolled_count: usize, is_restarted: bool) {
    for kind in [RadioKind::Udp, RadioKind::Hopping] {
        let mut mesh = Mesh::start_on_radio(4, kind);
        mesh.enroll_units(2);
        let first_slot = (mesh.authority.incident()).to_slot(mesh.get_unix_ms() + 3_600_000);
        let seed = mesh.make_seed();
        let identity = mesh.authority.rotate(UnitId(3), first_slot, &seed).unwrap();
        let mut records = mesh.revoke_unit(4);
        records.push(Record::Certificate(identity.certificate));
        mesh.submit_records(0, &records);
        mesh.run_for(20);
        assert_eq!(mesh.get_status(3).signing, SigningState::WaitingForHopKey);
        let mut records = mesh.revoke_unit(5);
        records.push(mesh.authority.sign_perimeter(vec![1; 4000]).unwrap());
        records.extend(mesh.enroll_units(enrolled_count));
        mesh.nodes.truncate(4);
        mesh.submit_records(3, &records);
        if is_restarted {
            mesh.nodes[3].partition = 1;
            mesh.run_for(1);
            mesh.kill_node(3);
            mesh.start_node(3);
            mesh.run_for(3);
            mesh.nodes[3].partition = 0;
        }
        let has_records =
            |node: &Node| is_revoked(node, 5) && node.get_perimeter_version().is_some();
        assert!(
            mesh.run_until(10, |nodes| has_records(&nodes[0])),
            "{kind:?}"
        );
    }
}

#[test]
fn returning_device_learns_of_its_revocation_before_the_hop_key_changes() {
    let mut mesh = Mesh::start(3);
    mesh.nodes[2].partition = 1;
    mesh.run_for(7);
    let records = mesh.authority.revoke(&[UnitId(2)], i64::MAX, &[9; 32]);
    mesh.submit_records(0, &records.unwrap());
    mesh.run_for(12);
    mesh.nodes[2].partition = 0;
    mesh.run_for(70);
    assert_eq!(
        mesh.get_status(2).signing,
        SigningState::KeyRetired,
        "the device does not know of its revocation"
    );
}

#[test]
fn large_enrolment_leaves_a_node_that_did_not_know_of_its_retirement() {
    let mut mesh = Mesh::start(3);
    mesh.nodes[2].partition = 1;
    let revocation = mesh.revoke_unit(2);
    mesh.submit_records(0, &revocation);
    mesh.run_for(20);
    let certificates = mesh.enroll_units(300);
    mesh.nodes.truncate(3);
    mesh.submit_records(2, &certificates);
    mesh.nodes[2].partition = 0;
    mesh.run_for(90);
    assert_eq!(mesh.get_status(2).signing, SigningState::KeyRetired);
    assert_eq!(mesh.nodes[0].count_units(), 303, "certificates are missing");
}

/// Returns a mesh whose node 2 is out of range, and does not know that it is revoked.
fn start_mesh_with_uninformed_node(kind: RadioKind) -> Mesh {
    let mut mesh = Mesh::start_on_radio(3, kind);
    mesh.nodes[2].partition = 1;
    let revocation = mesh.revoke_unit(2);
    mesh.submit_records(0, &revocation);
    mesh.run_for(20);
    mesh
}

#[test]
fn large_rotation_leaves_a_retired_node_over_one_lossy_link_and_its_offers_end() {
    for kind in [RadioKind::Udp, RadioKind::Hopping] {
        let mut mesh = start_mesh_with_uninformed_node(kind);
        let certificates = mesh.enroll_units(100);
        mesh.nodes.truncate(3);
        mesh.submit_records(0, &certificates);
        let units = Vec::from_iter((3..103).map(|index| (UnitId(index), mesh.make_seed())));
        let (time_ms, seed) = (mesh.get_unix_ms() + 15_000, mesh.make_seed());
        let result = (mesh.authority).rotate_with_hop_key(&units, 0, time_ms, &seed);
        let (identities, mut records) = result.unwrap();
        records.extend((identities.into_iter()).map(|new| Record::Certificate(new.certificate)));
        mesh.submit_records(2, &records);
        (mesh.links, mesh.frame_loss) = (vec![[1, 2]], 0.4);
        mesh.run_for(200);
        let is_replacement = |event: &&FeedEvent| matches!(event, FeedEvent::KeyReplaced(_));
        let replaced_count = mesh.nodes[0].feed.iter().filter(is_replacement).count();
        assert_eq!(
            (replaced_count, mesh.get_status(0).hop_key_epoch),
            (100, 2),
            "{kind:?}"
        );
        let byte_count = mesh.nodes[2].record_byte_count;
        mesh.run_for(10);
        // The passes take 60,000 bytes. Key requests and answers to overheard digests remain.
        assert!(
            mesh.nodes[2].record_byte_count - byte_count < 10_000,
            "{kind:?}"
        );
    }
}

#[test]
fn large_enrolment_leaves_a_retired_node_that_restarts() {
    let mut mesh = start_mesh_with_uninformed_node(RadioKind::Udp);
    let certificates = mesh.enroll_units(100);
    mesh.nodes.truncate(3);
    mesh.submit_records(2, &certificates);
    mesh.run_for(1);
    mesh.kill_node(2);
    mesh.start_node(2);
    mesh.nodes[2].partition = 0;
    mesh.run_for(90);
    assert_eq!(mesh.nodes[0].count_units(), 103, "certificates are missing");
}

/// Locks node 3 out after the rotation of `rotated_count` silent units, whose ids start at 6.
fn start_mesh_with_locked_out_node(rotated_count: usize) -> Mesh {
    let mut mesh = Mesh::start_on_radio(4, RadioKind::Udp);
    let mut records = mesh.enroll_units(2 + rotated_count);
    records.extend((6..6 + rotated_count).map(|index| mesh.rotate_key(index)));
    mesh.nodes.truncate(4);
    let first_slot = (mesh.authority.incident()).to_slot(mesh.get_unix_ms() + 3_600_000);
    let seed = mesh.make_seed();
    let identity = mesh.authority.rotate(UnitId(3), first_slot, &seed).unwrap();
    records.push(Record::Certificate(identity.certificate));
    records.extend(mesh.revoke_unit(4));
    for index in 0..4 {
        mesh.submit_records(index, &records);
    }
    mesh.run_for(20);
    assert_eq!(mesh.get_status(3).signing, SigningState::WaitingForHopKey);
    mesh
}

#[test]
fn old_retirements_leave_room_for_an_enrolment_without_the_hop_key() {
    let mut mesh = start_mesh_with_locked_out_node(0);
    let seeds = Vec::from_iter((0..25).map(|_| mesh.make_seed()));
    let certificates = Vec::from_iter(seeds.iter().enumerate().map(|(index, seed)| {
        let identity = (mesh.authority).enroll(&format!("New {index}"), UnitKind::Crew, seed);
        Record::Certificate(identity.unwrap().certificate)
    }));
    mesh.submit_records(3, &certificates);
    assert!(mesh.run_until(90, |nodes| nodes[0].count_units() == 31));
}

#[test]
fn revocation_without_the_hop_key_overtakes_old_rotations_after_a_restart() {
    let mut mesh = start_mesh_with_locked_out_node(300);
    let revocations = Vec::from_iter((5..8).flat_map(|index| mesh.revoke_unit(index)));
    mesh.nodes[3].partition = 1;
    mesh.submit_records(3, &revocations);
    mesh.run_for(1);
    mesh.kill_node(3);
    mesh.start_node(3);
    mesh.run_for(3);
    mesh.nodes[3].partition = 0;
    assert!(mesh.run_until(20, |nodes| (5..8).all(|index| is_revoked(&nodes[0], index))));
}
