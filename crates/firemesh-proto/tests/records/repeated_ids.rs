//! Two groups, for which two copies of the authority have each enrolled units under the same ids.

use std::collections::BTreeSet;

use firemesh_log::Authority;
use firemesh_types::{FeedEvent, MessageBody, UnixMs};

use crate::mesh::{Mesh, Node};

const COMMON_UNIT_COUNT: usize = 6;
const DEADLINE_MS: UnixMs = 3000;

/// Returns the mesh at the moment at which one link joins the groups.
fn join_groups(id_count: usize) -> Mesh {
    let mut mesh = Mesh::start(COMMON_UNIT_COUNT);
    let backup = Authority::decode(&mesh.authority.encode()).unwrap();
    let first = mesh.enroll_units(id_count);
    mesh.authority = backup;
    let second = mesh.enroll_units(id_count);
    for index in (3..COMMON_UNIT_COUNT).chain(COMMON_UNIT_COUNT + id_count..mesh.nodes.len()) {
        mesh.nodes[index].partition = 1;
    }
    mesh.submit_records(0, &first);
    mesh.submit_records(3, &second);
    (COMMON_UNIT_COUNT..mesh.nodes.len()).for_each(|index| mesh.start_node(index));
    mesh.run_for(10);
    mesh.links = vec![[2, 3]];
    mesh
}

fn count_refused_records(node: &Node) -> usize {
    let descriptions = node.feed.iter().filter_map(|event| match event {
        FeedEvent::RecordRefused(description) => Some(description),
        _ => None,
    });
    BTreeSet::from_iter(descriptions).len()
}

/// Returns the longest wait for an update between the common units in the next 10 s.
fn measure_max_delay_ms(mesh: &mut Mesh) -> UnixMs {
    let measure_delay_ms = |_| {
        (0..20).for_each(|_| mesh.run_step());
        let entries = (mesh.nodes[..COMMON_UNIT_COUNT].iter())
            .flat_map(|node| (0..COMMON_UNIT_COUNT).map(|index| node.get_entry(index)));
        let oldest_slot = entries.map(|entry| entry.unwrap().sequence).min().unwrap();
        mesh.get_unix_ms() - mesh.authority.incident().to_start_ms(oldest_slot + 1)
    };
    (0..100).map(measure_delay_ms).max().unwrap()
}

#[test]
fn every_node_reports_the_conflict_and_other_units_are_then_on_time() {
    for (id_count, frame_loss) in [(1, 0.0), (3, 0.0), (1, 0.4), (3, 0.4)] {
        let mut mesh = join_groups(id_count);
        mesh.frame_loss = frame_loss;
        let has_all = |node: &Node| count_refused_records(node) == id_count;
        assert!(
            mesh.run_until(90, |nodes| nodes.iter().all(has_all)),
            "id_count: {id_count}"
        );
        mesh.run_for(20);
        let delay_ms = measure_max_delay_ms(&mut mesh);
        assert!(
            delay_ms <= DEADLINE_MS,
            "{id_count}, {frame_loss}: {delay_ms} ms"
        );
    }
}

#[test]
fn other_units_are_on_time_as_soon_as_the_groups_meet() {
    let mut mesh = join_groups(3);
    mesh.frame_loss = 0.4;
    mesh.run_for(3);
    let delays_ms = [(); 3].map(|()| measure_max_delay_ms(&mut mesh));
    assert!(
        delays_ms.iter().all(|delay_ms| *delay_ms <= DEADLINE_MS),
        "an update is late: {delays_ms:?}"
    );
}

#[test]
fn message_under_a_repeated_id_is_not_blamed_on_its_forwarder() {
    let mut mesh = join_groups(1);
    let has_conflict = |node: &Node| count_refused_records(node) == 1;
    assert!(mesh.run_until(90, |nodes| nodes.iter().all(has_conflict)));
    mesh.run_for(20);
    let emergency = MessageBody::Emergency { text: "".into() };
    mesh.send_message(COMMON_UNIT_COUNT, emergency).unwrap();
    let delay_ms = measure_max_delay_ms(&mut mesh);
    assert!(delay_ms <= DEADLINE_MS, "{delay_ms} ms");
}
