//! Delivery while bursts of loss hit each receiver at another time.

use crate::mesh::Mesh;

const SLOT_MS: i64 = 500;
const DEADLINE_MS: i64 = 3000;
const BURST_MS: i64 = 400;
const BURST_PERIOD_MS: i64 = 1000;

/// Each node's bursts begin `phase_step_ms` after those of the previous one in a chain of 6 crews.
fn assert_chain_is_on_time(phase_step_ms: i64) {
    for phase_ms in [100, 300, 600] {
        let mut mesh = Mesh::start(6);
        for (index, node) in mesh.nodes.iter_mut().enumerate() {
            node.partition = index as u8;
            mesh.links.push([index, index + 1]);
        }
        mesh.run_for(10);
        let end_ms = mesh.get_unix_ms() + 30_000;
        while let now_ms = mesh.get_unix_ms()
            && now_ms < end_ms
        {
            for (node, index) in mesh.nodes.iter_mut().zip(0..) {
                let time_ms = now_ms - phase_ms - index * phase_step_ms;
                node.is_jammed = time_ms % BURST_PERIOD_MS < BURST_MS;
            }
            mesh.run_step();
            for (observer, origin) in [(0, 5), (5, 0)] {
                let slot = mesh.nodes[observer].get_entry(origin).unwrap().sequence;
                let wait_ms = now_ms - (slot as i64 + 1) * SLOT_MS;
                assert!(wait_ms <= DEADLINE_MS, "an update is late: {wait_ms} ms");
            }
        }
    }
}

#[test]
fn a_chain_keeps_the_deadline_under_common_bursts() {
    assert_chain_is_on_time(0);
}

/// Known issue "Bursts that hit each node at another time".
#[test]
#[should_panic(expected = "an update is late")]
fn a_chain_keeps_the_deadline_under_staggered_bursts() {
    assert_chain_is_on_time(330);
}
