//! Expected failures of the last positions under retired keys.

use std::sync::Arc;

use firemesh_log::Record;
use firemesh_types::UnitId;

use crate::mesh::{Mesh, Node};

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
