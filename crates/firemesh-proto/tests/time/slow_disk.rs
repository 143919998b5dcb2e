//! Writes of the counter that stall.

use firemesh_types::SigningState;

use crate::mesh::Mesh;

#[test]
fn write_that_stalls_for_6_s_delays_no_update() {
    let mut mesh = Mesh::start(3, |_| {});
    for is_stalled in [true, false, true, false] {
        mesh.nodes[0].is_counter_stalled = is_stalled;
        mesh.check_for(6, |mesh| mesh.assert_live(&[0, 1, 2], 3000));
    }
}

#[test]
fn restart_during_a_stalled_write_signs_no_slot_again() {
    for (error_ms, is_power_cycle) in [(0, false), (-6000, false), (0, true), (-6000, true)] {
        let mut mesh = Mesh::start(1, |_| {});
        mesh.nodes[0].is_counter_stalled = true;
        mesh.run_for(5);
        let last_sequence = mesh.nodes[0].entries[&0].sequence;
        let restart_ms = mesh.now_ms;
        mesh.kill_node(0);
        let node = &mut mesh.nodes[0];
        (node.is_counter_stalled, node.receiver_error_ms) = (false, error_ms);
        node.power_cycle_count += u8::from(is_power_cycle);
        mesh.start_node(0);
        mesh.check_for(12, |mesh| {
            let is_new = |age_ms| mesh.now_ms - age_ms > restart_ms;
            let entry = (mesh.nodes[0].entries.get(&0))
                .filter(|_| mesh.get_true_age_ms(0, 0).is_some_and(is_new));
            assert!(
                entry.is_none_or(|entry| entry.sequence > last_sequence),
                "{error_ms} ms, {last_sequence}: {entry:?}"
            );
        });
        assert_eq!(mesh.get_status(0).signing, SigningState::Signing);
    }
}

#[test]
fn unit_that_stopped_signing_out_of_range_passes_on_its_last_position() {
    let mut mesh = Mesh::start(3, |_| {});
    mesh.nodes[2].partition = 1;
    mesh.run_for(25);
    mesh.nodes[2].is_counter_stalled = true;
    mesh.run_for(20);
    let last_sequence = mesh.nodes[2].entries[&2].sequence;
    assert!(mesh.nodes[0].entries[&2].sequence + 40 < last_sequence);
    mesh.nodes[2].partition = 0;
    mesh.run_for(10);
    for node in &mesh.nodes {
        assert_eq!(node.entries[&2].sequence, last_sequence);
    }
}
