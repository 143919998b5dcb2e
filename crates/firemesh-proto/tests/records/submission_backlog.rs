//! Urgent records that are submitted behind many others.

use firemesh_types::{FeedEvent, UnitId};

use crate::mesh::{Mesh, Node};

/// Returns four running nodes, of which each hears only those beside it.
fn start_line() -> Mesh {
    let mut mesh = Mesh::start(4);
    (0..4).for_each(|index| mesh.nodes[index].partition = index as u8);
    mesh.links = vec![[0, 1], [1, 2], [2, 3]];
    mesh.run_for(10);
    mesh
}

fn is_revoked(node: &Node, unit: UnitId) -> bool {
    node.has_event(|event| matches!(event, FeedEvent::KeyRevoked(key) if key.unit == unit))
}

/// Enrols 596 units that every node knows, and rotates `rotated_count` of them without a hop key.
fn add_spare_units(mesh: &mut Mesh, rotated_count: usize) {
    let mut records = mesh.enroll_units(596);
    mesh.nodes.truncate(4);
    records.extend((0..rotated_count).map(|index| mesh.rotate_key(599 - 2 * index)));
    (0..4).for_each(|index| mesh.submit_records(index, &records));
    mesh.run_for(20);
}

#[test]
fn perimeter_overtakes_the_certificates_of_an_enrolment() {
    for frame_loss in [0.0, 0.2] {
        let mut mesh = start_line();
        mesh.frame_loss = frame_loss;
        let certificates = mesh.enroll_units(596);
        mesh.nodes.truncate(4);
        mesh.submit_records(0, &certificates);
        mesh.run_for(2);
        let perimeter = mesh.authority.sign_perimeter(vec![1; 4000]);
        mesh.submit_records(0, &[perimeter.unwrap()]);
        let is_spread = mesh.run_until(10, |nodes| nodes[3].get_perimeter_version().is_some());
        assert!(is_spread, "frame_loss: {frame_loss}");
        assert!(mesh.nodes[3].count_units() < 600);
    }
}

#[test]
fn revocation_does_not_wait_for_the_hop_keys_of_later_commands() {
    let mut mesh = start_line();
    add_spare_units(&mut mesh, 298);
    // Each key has 20 chunks, and one follows another every 500 ms.
    for index in 0..40 {
        if index < 20 {
            let records = mesh.revoke_unit(4 + 2 * index);
            mesh.submit_records(0, &records);
        } else {
            let unit = UnitId(4 + 2 * (index as u16 - 20));
            assert!(is_revoked(&mesh.nodes[3], unit), "unit {unit} after 10 s");
        }
        (0..100).for_each(|_| mesh.run_step());
    }
}
