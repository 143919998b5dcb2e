//! Delivery from units whose links work in only one direction.

use firemesh_types::{FeedEvent, MessageBody};

use crate::blocked_links::{assert_on_time, start_mesh};
use crate::mesh::{Mesh, Node};
use crate::radio::RadioKind;

/// The last crew hears every unit, and only the crew before it hears that crew.
#[test]
fn a_crew_that_no_forwarder_hears_keeps_the_deadline() {
    for (kinds, seed) in [("cdddcc", 10), ("cddddddddcccc", 11), ("cccccccc", 12)] {
        for frame_loss in [0.0, 0.3] {
            let mut mesh = start_mesh(kinds, frame_loss, seed);
            let last_index = kinds.len() - 1;
            mesh.nodes[last_index].partition = 1;
            mesh.one_way_partitions = Some([0, 1]);
            mesh.links.push([last_index - 1, last_index]);
            mesh.run_for(10);
            assert_on_time(&mut mesh, 40);
        }
    }
}

/// The new unit has index 3, and is missing from the others' roster.
fn start_new_deaf_unit(frame_loss: f64, has_gnss: bool) -> Mesh {
    let mut mesh = Mesh::start(3);
    mesh.frame_loss = frame_loss;
    mesh.enroll_units(1);
    (mesh.nodes[3].is_jammed, mesh.nodes[3].has_gnss) = (true, has_gnss);
    mesh.start_node(3);
    mesh
}

fn raise_emergency_at_new_deaf_unit(frame_loss: f64, has_gnss: bool) -> Mesh {
    let mut mesh = start_new_deaf_unit(frame_loss, has_gnss);
    let text = "Overrun".to_owned();
    (mesh.send_message(3, MessageBody::Emergency { text })).unwrap();
    mesh
}

fn has_message(node: &Node) -> bool {
    node.has_event(|event| matches!(event, FeedEvent::MessageShown(_)))
}

#[test]
fn a_new_unit_that_cannot_receive_is_shown_with_its_emergency() {
    for frame_loss in [0.0, 0.4] {
        let mut mesh = raise_emergency_at_new_deaf_unit(frame_loss, true);
        let is_informed = |node: &Node| node.get_entry(3).is_some() && has_message(node);
        assert!(
            mesh.run_until(20, |nodes| nodes[..3].iter().all(is_informed)),
            "frame_loss = {frame_loss}"
        );
    }
}

/// Known issue "A new unit without reception".
#[test]
#[should_panic(expected = "the unit is not shown")]
fn a_new_unit_that_cannot_receive_is_shown_without_a_message() {
    let mut mesh = start_new_deaf_unit(0.0, true);
    let is_shown = mesh.run_until(20, |nodes| nodes[0].get_entry(3).is_some());
    assert!(is_shown, "the unit is not shown");
}

#[test]
fn the_emergency_of_a_new_unit_without_reception_and_time_arrives() {
    let mut mesh = raise_emergency_at_new_deaf_unit(0.0, false);
    let has_arrived = mesh.run_until(60, |nodes| nodes[..3].iter().all(has_message));
    let unit_count = mesh.nodes[0].count_units();
    assert!(
        has_arrived,
        "the emergency is missing, with {unit_count} units known"
    );
}

#[test]
fn the_emergency_of_a_unit_that_restarts_without_reception_and_time_arrives() {
    for radio_kind in [RadioKind::Udp, RadioKind::Hopping] {
        for frame_loss in [0.0, 0.4] {
            let mut mesh = Mesh::start_on_radio(4, radio_kind);
            mesh.frame_loss = frame_loss;
            (mesh.nodes[3].is_jammed, mesh.nodes[3].has_gnss) = (true, false);
            mesh.start_node(3);
            mesh.run_for(5);
            let text = "Overrun".to_owned();
            (mesh.send_message(3, MessageBody::Emergency { text })).unwrap();
            assert!(
                mesh.run_until(10, |nodes| nodes[..3].iter().all(has_message)),
                "frame_loss = {frame_loss}"
            );
        }
    }
}
