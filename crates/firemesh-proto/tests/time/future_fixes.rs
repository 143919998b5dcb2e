//! A receiver whose only fixes are dated ahead, and whose later epochs have the true time.

use crate::mesh::Mesh;

fn check_age_after_future_fixes(fix_count: i64, is_isolated: bool) {
    let mut mesh = Mesh::start(3, |nodes| nodes[0].has_gnss = false);
    let node = &mut mesh.nodes[0];
    (node.has_gnss, node.receiver_error_ms) = (true, 20_000);
    node.partition = is_isolated.into();
    mesh.run_for(fix_count);
    (mesh.nodes[0].has_fix, mesh.nodes[0].receiver_error_ms) = (false, 0);
    mesh.run_for(8);
    mesh.nodes[0].partition = 0;
    mesh.check_for(52, |mesh| {
        mesh.assert_age_is_true(0, 0, 500);
        mesh.assert_age_is_true(1, 0, 500);
        // A node that joins would take an update without the position.
        let entry = mesh.nodes[1].entries.get(&0);
        assert!(entry.is_none_or(|entry| entry.report.fix.is_some()));
    });
    assert_eq!(mesh.get_true_age_ms(1, 0), Some(60_000));
}

#[test]
fn single_future_fix_keeps_its_true_age() {
    check_age_after_future_fixes(1, false);
}

#[test]
fn last_fix_of_an_abandoned_time_keeps_its_true_age() {
    check_age_after_future_fixes(4, true);
}
