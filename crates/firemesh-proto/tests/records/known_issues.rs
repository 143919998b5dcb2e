//! Expected failures in the spread of records and of the last positions under retired keys.

use std::sync::Arc;

use firemesh_log::{Authority, Record};
use firemesh_proto::StateFile;
use firemesh_proto::common::records::{HeldRecord, RecordKind};
use firemesh_types::{FeedEvent, Trust, UnitId};

use crate::mesh::{Mesh, Node};

/// The known issue "A revocation without its hop key".
#[test]
#[should_panic(expected = "the revocation is shown and the hop key is unchanged")]
fn shown_revocation_changes_the_hop_key_although_its_source_is_destroyed() {
    let mut mesh = Mesh::start(4);
    let mut records = mesh.revoke_unit(3);
    // The part of the file that the destroyed node had sent.
    records.retain(|record| matches!(record, Record::Revocation(_)));
    mesh.kill_node(0);
    mesh.submit_records(1, &records);
    mesh.run_for(25);
    let is_revoked = mesh.nodes[2].get_entry(3).unwrap().trust == Trust::Revoked;
    assert!(
        !is_revoked || mesh.get_status(2).hop_key_epoch == 1,
        "the revocation is shown and the hop key is unchanged"
    );
}

/// The known issue "A scheduled rotation from before the upgrade".
#[test]
#[should_panic(expected = "the replaced key is trusted again")]
fn key_that_the_previous_release_refused_stays_refused() {
    let mut mesh = Mesh::start(2);
    let first_slot = (mesh.authority.incident()).to_slot(mesh.get_unix_ms() + 3_600_000);
    let seed = mesh.make_seed();
    let identity = mesh.authority.rotate(UnitId(1), first_slot, &seed).unwrap();
    let bytes = Record::Certificate(identity.certificate).encode();
    let records = vec![HeldRecord::new(RecordKind::Certificate, &bytes)];
    mesh.kill_node(0);
    let version_1_file = postcard::to_stdvec(&(1u8, records)).unwrap();
    (mesh.nodes[0].files).insert(StateFile::Records, version_1_file);
    mesh.start_node(0);
    mesh.run_for(10);
    assert!(mesh.nodes[0].has_event(|event| matches!(event, FeedEvent::KeyReplaced(_))));
    assert!(
        (mesh.nodes[0].get_entry(1)).is_none_or(|entry| entry.trust != Trust::Trusted),
        "the replaced key is trusted again"
    );
}

/// The known issue "Last positions under a retired key".
#[test]
#[should_panic(expected = "the last position is not fetched")]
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

/// The known issue "Last positions under a retired key".
#[test]
#[should_panic(expected = "the last position is dropped")]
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

/// The known issue "Two first certificates for one id".
#[test]
#[should_panic(expected = "no node reports the conflict")]
fn neighbours_report_two_first_certificates_for_one_id() {
    let mut mesh = Mesh::start(2);
    let backup = Authority::decode(&mesh.authority.encode()).unwrap();
    let first = mesh.enroll_units(1);
    mesh.authority = backup;
    let second = mesh.enroll_units(1);
    mesh.nodes[1].partition = 1;
    mesh.submit_records(0, &first);
    mesh.submit_records(1, &second);
    mesh.run_for(20);
    mesh.nodes[1].partition = 0;
    assert!(mesh.nodes[..2].iter().all(|node| node.count_units() == 3));
    let has_refused =
        |node: &Node| node.has_event(|event| matches!(event, FeedEvent::RecordRefused(_)));
    assert!(
        mesh.run_until(20, |nodes| nodes.iter().any(has_refused)),
        "no node reports the conflict"
    );
}
