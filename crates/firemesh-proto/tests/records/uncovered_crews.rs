//! Delivery to a crew that hears no forwarder, on a channel that has no airtime for volunteers.

use crate::blocked_links::start_mesh;
use crate::mesh::Mesh;

const MAX_AGE_MS: i64 = 30_000;
/// Every node takes this jitter for a queue.
const JITTER_MS: u64 = 300;

/// Leaves the last crew only the link to the crew before it, although the drones are in its range.
fn isolate_last_crew(mesh: &mut Mesh) {
    let last_index = mesh.nodes.len() - 1;
    mesh.nodes[last_index].partition = 1;
    mesh.links.push([last_index - 1, last_index]);
}

fn restart_with_empty_disks(mesh: &mut Mesh) {
    for index in 0..mesh.nodes.len() {
        mesh.nodes[index].files.clear();
        mesh.nodes[index].stored_picture.clear();
        mesh.start_node(index);
    }
}

/// The duration exceeds the minimum lifetime of an inverted link report.
#[track_caller]
fn assert_bounded_ages(mesh: &mut Mesh) {
    let start_ms = mesh.get_unix_ms();
    for _ in 0..100 {
        mesh.run_for(1);
        let (node, unit_count) = (mesh.nodes.last().unwrap(), mesh.nodes.len());
        for index in 0..unit_count - 1 {
            let shown_ms =
                (node.get_entry(index)).map_or(start_ms, |entry| entry.sequence as i64 * 500);
            let age_ms = mesh.get_unix_ms() - shown_ms;
            assert!(age_ms <= MAX_AGE_MS, "unit {index} is {age_ms} ms old");
        }
    }
}

#[test]
fn a_crew_that_loses_its_links_to_all_drones_gets_a_forwarder() {
    let mut mesh = start_mesh("cdddcc", 0.0, 10);
    mesh.bitrate_bps = 1_000_000;
    restart_with_empty_disks(&mut mesh);
    mesh.run_for(12);
    mesh.max_delay_ms = JITTER_MS;
    mesh.run_for(6);
    isolate_last_crew(&mut mesh);
    assert_bounded_ages(&mut mesh);
}

/// The crew knows no drone's position, so it cannot tell which are in its range.
#[test]
fn a_crew_that_has_never_heard_a_drone_gets_a_forwarder() {
    let mut mesh = start_mesh("cdddcc", 0.0, 10);
    (mesh.bitrate_bps, mesh.max_delay_ms) = (1_000_000, JITTER_MS);
    isolate_last_crew(&mut mesh);
    restart_with_empty_disks(&mut mesh);
    assert_bounded_ages(&mut mesh);
}
