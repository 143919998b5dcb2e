//! The files of an old copy of the authority, and those of the current one in another order.

use firemesh_log::{Authority, Record};
use firemesh_types::{FeedEvent, UnitId, UnixMs};

use crate::mesh::{Mesh, Node};

fn has_refused(node: &Node) -> bool {
    node.has_event(|event| matches!(event, FeedEvent::RecordRefused(_)))
}

fn issue_rotation(mesh: &mut Mesh, unit: u16, delay_ms: UnixMs) -> Vec<Record> {
    let units = [(UnitId(unit), mesh.make_seed())];
    let (activation_ms, seed) = (mesh.get_unix_ms() + delay_ms, mesh.make_seed());
    let rotation = (mesh.authority).rotate_with_hop_key(&units, 0, activation_ms, &seed);
    let (identities, mut records) = rotation.unwrap();
    records.insert(0, Record::Certificate(identities[0].certificate.clone()));
    mesh.authority.complete_record_file(records)
}

#[test]
fn perimeter_that_its_first_node_refused_reaches_no_other() {
    let mut mesh = Mesh::start(3);
    let mut copy = Authority::decode(&mesh.authority.encode()).unwrap();
    let perimeter = mesh.authority.sign_perimeter(vec![1; 200]).unwrap();
    mesh.submit_records(0, &[perimeter]);
    mesh.run_for(5);
    mesh.submit_records(0, &[copy.sign_perimeter(vec![2; 200]).unwrap()]);
    mesh.run_for(10);
    assert_eq!(
        Vec::from_iter(mesh.nodes.iter().map(has_refused)),
        [true, false, false]
    );
}

#[test]
fn rotation_for_another_callsign_does_not_replace_the_key_of_its_id() {
    let mut mesh = Mesh::start(2);
    let mut copy = Authority::decode(&mesh.authority.encode()).unwrap();
    let enrolment = mesh.enroll_units(1);
    mesh.submit_records(0, &enrolment);
    mesh.start_node(2);
    mesh.run_for(5);
    (copy.enroll("Dozer 3", firemesh_types::UnitKind::Crew, &[201; 32])).unwrap();
    let rotated = copy.rotate(UnitId(2), 0, &[202; 32]).unwrap();
    mesh.submit_records(0, &[Record::Certificate(rotated.certificate)]);
    mesh.run_for(10);
    assert!(has_refused(&mesh.nodes[0]));
    let trust = mesh.nodes[1].get_entry(2).unwrap().trust;
    assert_eq!(trust, firemesh_types::Trust::Trusted);
}

#[test]
fn late_file_of_a_rotation_that_was_since_superseded_is_no_conflict() {
    for is_revoked in [true, false] {
        let mut mesh = Mesh::start(4);
        let skipped = issue_rotation(&mut mesh, 3, 3_600_000);
        issue_rotation(&mut mesh, 3, 3_600_000);
        let later = match is_revoked {
            true => mesh.revoke_unit(3),
            false => issue_rotation(&mut mesh, 3, 2000),
        };
        mesh.submit_records(0, &mesh.authority.complete_record_file(later));
        mesh.run_for(20);
        assert_eq!(mesh.get_status(0).hop_key_epoch, 3);
        mesh.submit_records(0, &skipped);
        mesh.run_for(1);
        assert!(!has_refused(&mesh.nodes[0]), "{is_revoked}");
    }
}
