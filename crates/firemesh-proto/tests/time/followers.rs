//! Nodes that take their time from a receiver neither hold it back nor confirm it.

use firemesh_types::UnitKind::{Crew, Repeater, Viewer};

use crate::mesh::Mesh;

#[test]
fn repeaters_without_a_receiver_do_not_outvote_its_correction() {
    let mut mesh = Mesh::new(&[Crew, Repeater, Repeater, Viewer], 500);
    mesh.nodes[0].receiver_error_ms = -3000;
    (mesh.nodes[1..].iter_mut()).for_each(|node| node.has_gnss = false);
    mesh.start_nodes();
    (1..=2).for_each(|index| mesh.set_fixed_position(index));
    mesh.run_for(10);
    assert!(mesh.nodes[0].entries.contains_key(&1));
    mesh.nodes[0].receiver_error_ms = 0;
    mesh.run_for(15);
    for index in 0..4 {
        assert!(mesh.get_clock_error_ms(index).abs() < 100, "node {index}");
    }
    assert!(mesh.get_true_age_ms(3, 0).unwrap() < 3000);
}

#[test]
fn viewers_follow_each_correction_of_the_only_receiver() {
    let mut mesh = Mesh::new(&[Crew, Viewer, Viewer, Viewer], 500);
    mesh.nodes[0].receiver_error_ms = -30_000;
    (mesh.nodes[1..].iter_mut()).for_each(|node| node.has_gnss = false);
    mesh.start_nodes();
    for step_index in 0..10 {
        mesh.nodes[0].receiver_error_ms += 3000;
        mesh.run_for(15);
        for viewer in 1..4 {
            let lag_ms = mesh.get_clock_error_ms(0) - mesh.get_clock_error_ms(viewer);
            assert!(
                lag_ms.abs() < 100,
                "step {step_index}: viewer {viewer} is {lag_ms} ms behind"
            );
        }
    }
}
