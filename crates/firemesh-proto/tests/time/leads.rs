//! One unit whose time is ahead of all its neighbours' receivers and wall clocks.
//!
//! Both tests give the nodes the same inputs. They differ only in whose time is the true one.

use crate::mesh::Mesh;

const LEAD_MS: i64 = 1000;

#[test]
fn one_receiver_that_is_ahead_understates_no_age() {
    let mut mesh = Mesh::start(5, |nodes| nodes[0].receiver_error_ms = LEAD_MS);
    mesh.check_for(20, |mesh| {
        (1..5).for_each(|observer| mesh.assert_age_is_true(observer, 0, 200));
    });
}

#[test]
fn late_majority_that_has_set_its_wall_clocks_accepts_a_prompt_peer() {
    let mut mesh = Mesh::start(5, |nodes| {
        (nodes.iter_mut()).for_each(|node| node.wall_clock_error_ms = -LEAD_MS);
        (nodes[1..].iter_mut()).for_each(|node| node.receiver_delay_ms = LEAD_MS);
    });
    mesh.run_for(10);
    mesh.check_for(20, |mesh| {
        mesh.assert_live(&[0, 1, 2, 3, 4], 3000 + LEAD_MS)
    });
}
