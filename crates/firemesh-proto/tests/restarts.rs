//! What a node shows, sends and reports after a start, on whole nodes in virtual time.

#[allow(dead_code, reason = "the tests of time use the rest")]
#[path = "time/mesh.rs"]
mod mesh;

use firemesh_types::UnitKind;
use mesh::Mesh;

#[test]
fn a_node_that_no_neighbour_hears_does_not_overrule_them() {
    let (silent, restarted, holders) = (0, 1, [2, 3]);
    let mut mesh = Mesh::start(4, |_| {});
    let old_files = mesh.nodes[restarted].files.clone();
    mesh.run_for(5);
    mesh.kill_node(silent);
    mesh.run_for(8);
    let last_sequence = mesh.nodes[restarted].entries[&silent].sequence;
    mesh.kill_node(restarted);
    (mesh.nodes[restarted].files, mesh.nodes[restarted].partition) = (old_files, 1);
    mesh.start_node(restarted);
    mesh.check_for(25, |mesh| {
        mesh.replay_frames(restarted, &holders, 0);
        let entry = mesh.nodes[restarted].entries.get(&silent);
        assert!(
            entry.is_none_or(|entry| entry.is_from_before_restart),
            "{entry:?} is shown, after sequence {last_sequence}"
        );
    });
    assert!(mesh.nodes[restarted].entries[&silent].sequence < last_sequence);
    mesh.nodes[restarted].partition = 0;
    mesh.run_for(10);
    let entry = mesh.nodes[restarted].entries[&silent];
    assert_eq!(
        (entry.sequence, entry.is_from_before_restart),
        (last_sequence, false)
    );
}

/// The holder's partition stands for a path of several lossy hops.
#[test]
fn a_brief_agreement_after_a_long_disagreement_releases_no_head() {
    let (silent, restarted, neighbour, holder) = (0, 1, 2, 3);
    let mut mesh = Mesh::start(4, |_| {});
    let old_files = mesh.nodes[restarted].files.clone();
    mesh.run_for(3);
    mesh.nodes[neighbour].partition = 1;
    mesh.run_for(3);
    mesh.kill_node(silent);
    mesh.run_for(8);
    let last_sequence = mesh.nodes[restarted].entries[&silent].sequence;
    mesh.kill_node(restarted);
    (mesh.nodes[restarted].files, mesh.nodes[restarted].partition) = (old_files, 2);
    mesh.start_node(restarted);
    mesh.check_for(12, |mesh| mesh.replay_frames(restarted, &[neighbour], 0));
    let assert_no_older_update = |mesh: &mut Mesh| {
        let entry = mesh.nodes[restarted].entries[&silent];
        assert!(
            entry.is_from_before_restart || entry.sequence == last_sequence,
            "{entry:?} is shown, after sequence {last_sequence}"
        );
    };
    mesh.nodes[restarted].partition = 1;
    mesh.check_for(5, assert_no_older_update);
    mesh.nodes[holder].partition = 1;
    mesh.check_for(10, assert_no_older_update);
    assert!(!mesh.nodes[restarted].entries[&silent].is_from_before_restart);
}

/// Every node has its own partition, and hears the others `LATENCY_MS` late.
#[test]
fn a_restarted_node_fetches_a_silent_head_through_a_radio_with_latency() {
    const LATENCY_MS: i64 = 100;
    let (silent, restarted, unit_count) = (0, 1, 5);
    let run_for = |mesh: &mut Mesh, duration_s| {
        mesh.check_for(duration_s, |mesh| {
            for receiver in 0..unit_count {
                let senders = Vec::from_iter((0..unit_count).filter(|sender| *sender != receiver));
                mesh.replay_frames(receiver, &senders, LATENCY_MS);
            }
        });
    };
    let mut mesh = Mesh::new(&vec![UnitKind::Crew; unit_count], 500);
    for index in 0..unit_count {
        mesh.nodes[index].partition = index as u8;
        mesh.start_node(index);
    }
    run_for(&mut mesh, 10);
    mesh.kill_node(restarted);
    run_for(&mut mesh, 4);
    mesh.kill_node(silent);
    run_for(&mut mesh, 7);
    let last_sequence = mesh.nodes[2].entries[&silent].sequence;
    mesh.start_node(restarted);
    run_for(&mut mesh, 10);
    let entry = mesh.nodes[restarted].entries.get(&silent);
    assert_eq!(entry.map(|entry| entry.sequence), Some(last_sequence));
}

#[test]
fn nodes_that_are_cut_off_together_wait_for_newer_heads() {
    let mut mesh = Mesh::start(8, |_| {});
    let old_files = [0, 1].map(|index| mesh.nodes[index].files.clone());
    mesh.run_for(10);
    (3..8).for_each(|index| mesh.kill_node(index));
    mesh.run_for(6);
    let last_sequence = mesh.nodes[0].entries[&3].sequence;
    mesh.nodes[2].partition = 1;
    for (index, files) in old_files.into_iter().enumerate() {
        mesh.nodes[index].files = files;
        mesh.start_node(index);
    }
    let check = |mesh: &mut Mesh| {
        let entry = mesh.nodes[0].entries.get(&3);
        assert!(
            entry.is_none_or(|entry| entry.is_from_before_restart || entry.sequence == last_sequence)
        );
    };
    mesh.check_for(9, check);
    mesh.nodes[2].partition = 0;
    mesh.check_for(10, check);
    assert!(!mesh.nodes[0].entries[&3].is_from_before_restart);
}

#[test]
fn a_node_that_may_not_relay_never_reports_itself_a_relay() {
    let mut mesh = Mesh::start(2, |nodes| nodes[0].may_relay = false);
    let mut relay_counts = [0; 2];
    mesh.check_for(10, |mesh| {
        for (index, count) in relay_counts.iter_mut().enumerate() {
            *count += usize::from(mesh.get_status(index).is_relay);
        }
    });
    assert!(
        relay_counts[0] == 0 && relay_counts[1] > 0,
        "{relay_counts:?}"
    );
}

#[test]
fn a_restarted_unit_signs_the_next_long_slot() {
    let mut mesh = Mesh::new(&[UnitKind::Crew; 2], 10_000);
    mesh.start_nodes();
    mesh.run_for(33);
    let last_sequence = mesh.nodes[1].entries[&0].sequence;
    mesh.kill_node(0);
    mesh.start_node(0);
    mesh.run_for(10);
    let next_sequence = mesh.nodes[1].entries[&0].sequence;
    mesh.run_for(10);
    assert_eq!(mesh.nodes[1].entries[&0].sequence, last_sequence + 2);
    assert_eq!(
        next_sequence,
        last_sequence + 1,
        "the first slot after the restart has no update"
    );
}
