//! A fork behind a partition is marked within 10 s of when the holders of its branches are connected.

use std::ops::Range;

use firemesh_log::{Bundle, HashedUpdate, Run, Scheme, VerifiedBundle, VerifyJob, encode_bundle};
use firemesh_types::{FeedEvent, Report, Slot};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use crate::mesh::{Mesh, Node};

/// The unit whose key signs two branches. Its own node is in partition 0.
const FORKED_INDEX: usize = 0;
const CLONE_PARTITION: u8 = 1;

fn set_partition(mesh: &mut Mesh, indices: Range<usize>, partition: u8) {
    (mesh.nodes[indices].iter_mut()).for_each(|node| node.partition = partition);
}

/// Adds a stopped node in `CLONE_PARTITION` with the keys of a unit, and returns its index.
fn add_clone(mesh: &mut Mesh, original_index: usize) -> usize {
    let index = mesh.nodes.len();
    mesh.enroll_units(1);
    mesh.nodes[index].identity = mesh.nodes[original_index].identity.clone();
    mesh.nodes[index].roster = mesh.nodes[original_index].roster.clone();
    mesh.nodes[index].partition = CLONE_PARTITION;
    index
}

/// Returns a mesh in which `witnesses` are in `CLONE_PARTITION`, where they have heard a clone.
fn create_fork(unit_count: usize, witnesses: Range<usize>) -> Mesh {
    add_fork(Mesh::start(unit_count), witnesses)
}

/// Returns a mesh whose nodes predict that they leave no airtime idle.
fn start_busy_mesh(unit_count: usize) -> Mesh {
    let mut mesh = Mesh::start(unit_count);
    mesh.bitrate_bps = 6000 * unit_count as u32;
    restart_nodes(&mut mesh, 0..unit_count, 0);
    mesh.run_for(12);
    assert!(mesh.get_status(0).fixes_per_signature > 1);
    mesh
}

fn restart_nodes(mesh: &mut Mesh, indices: Range<usize>, outage_s: u64) {
    indices.clone().for_each(|index| mesh.kill_node(index));
    mesh.run_for(outage_s);
    indices.for_each(|index| mesh.start_node(index));
}

fn add_fork(mut mesh: Mesh, witnesses: Range<usize>) -> Mesh {
    mesh.is_history_restored = true;
    set_partition(&mut mesh, witnesses, CLONE_PARTITION);
    mesh.run_for(3);
    let clone_index = add_clone(&mut mesh, FORKED_INDEX);
    mesh.start_node(clone_index);
    mesh.run_for(16);
    mesh.kill_node(clone_index);
    mesh.run_for(6);
    assert!(!mesh.nodes.iter().any(|node| has_mark(node, |_| true)));
    mesh
}

fn has_mark(node: &Node, is_expected: impl Fn(usize) -> bool) -> bool {
    node.has_event(
        |event| matches!(event, FeedEvent::KeyMarked(key) if is_expected(key.unit.to_index())),
    )
}

/// Connects the nodes `indices`, and asserts that they mark the forked key and no other.
fn assert_marked_after_heal(mesh: &mut Mesh, indices: Range<usize>) {
    let is_marked = |node: &Node| has_mark(node, |index| index == FORKED_INDEX);
    set_partition(mesh, indices.clone(), 0);
    let is_done = mesh.run_until(10, |nodes| {
        (indices.clone()).all(|index| index == FORKED_INDEX || is_marked(&nodes[index]))
    });
    assert!(!(mesh.nodes.iter()).any(|node| has_mark(node, |index| index != FORKED_INDEX)));
    assert!(is_done, "the fork is not marked");
}

fn run_one_way(mesh: &mut Mesh, partitions: [u8; 2], duration_s: u64) {
    mesh.one_way_partitions = Some(partitions);
    mesh.run_for(duration_s);
    mesh.one_way_partitions = None;
}

/// Connects `witnesses` with partition 0 for `step_count` steps of 5 ms.
fn run_contact(mesh: &mut Mesh, witnesses: Range<usize>, step_count: usize) {
    set_partition(mesh, witnesses.clone(), 0);
    (0..step_count).for_each(|_| mesh.run_step());
    set_partition(mesh, witnesses, CLONE_PARTITION);
}

#[test]
fn fork_is_marked_when_one_node_of_a_large_group_joins_a_smaller_group() {
    let mut mesh = create_fork(25, 6..25);
    set_partition(&mut mesh, 6..7, 2);
    mesh.run_for(8);
    assert_marked_after_heal(&mut mesh, 0..7);
}

#[test]
fn fork_is_marked_on_a_radio_with_latency() {
    let mut mesh = Mesh::start(8);
    (mesh.latency_ms, mesh.max_delay_ms) = (50, 50);
    assert_marked_after_heal(&mut add_fork(mesh, 4..8), 0..8);
}

#[test]
fn fork_is_marked_when_its_witness_was_off_for_longer_than_it_was_apart() {
    let mut mesh = create_fork(10, 8..10);
    restart_nodes(&mut mesh, 8..10, 45);
    assert_marked_after_heal(&mut mesh, 0..10);
}

#[test]
fn fork_is_marked_after_one_way_contacts() {
    let (outward, inward) = ([0, CLONE_PARTITION], [CLONE_PARTITION, 0]);
    for directions in [vec![outward], vec![inward], vec![outward, inward]] {
        let mut mesh = create_fork(10, 8..10);
        for partitions in directions {
            run_one_way(&mut mesh, partitions, 15);
        }
        assert_marked_after_heal(&mut mesh, 0..10);
    }
}

#[test]
fn fork_is_marked_after_a_brief_contact() {
    for (step_count, separation_s) in [(20, 15), (40, 3), (40, 15), (60, 15)] {
        let mut mesh = create_fork(10, 8..10);
        run_contact(&mut mesh, 8..10, step_count);
        mesh.run_for(separation_s);
        assert_marked_after_heal(&mut mesh, 0..10);
    }
}

#[test]
fn fork_is_marked_when_all_nodes_restart_after_a_brief_contact() {
    let mut mesh = create_fork(10, 8..10);
    run_contact(&mut mesh, 8..10, 40);
    mesh.run_for(30);
    restart_nodes(&mut mesh, 0..10, 0);
    assert_marked_after_heal(&mut mesh, 0..10);
}

#[test]
fn fork_is_marked_after_its_signer_has_restarted_40_times() {
    let mut mesh = create_fork(5, 3..5);
    for _ in 0..40 {
        restart_nodes(&mut mesh, FORKED_INDEX..FORKED_INDEX + 1, 2);
        mesh.run_for(4);
    }
    assert_marked_after_heal(&mut mesh, 0..5);
}

#[test]
fn fork_is_marked_after_its_key_is_replaced() {
    let mut mesh = create_fork(6, 4..6);
    let records = [mesh.rotate_key(FORKED_INDEX)];
    mesh.submit_records(1, &records);
    mesh.submit_records(4, &records);
    mesh.run_for(5);
    assert_marked_after_heal(&mut mesh, 0..6);
}

#[test]
fn fork_is_marked_after_its_key_is_revoked() {
    let mut mesh = create_fork(6, 4..6);
    let records = mesh.revoke_unit(FORKED_INDEX);
    mesh.submit_records(1, &records);
    mesh.submit_records(4, &records);
    mesh.run_for(20);
    assert_marked_after_heal(&mut mesh, 0..6);
}

#[test]
fn fork_is_marked_when_its_branches_meet_after_32_minutes() {
    let mut mesh = create_fork(4, 2..4);
    restart_nodes(&mut mesh, 0..4, 32 * 60);
    assert_marked_after_heal(&mut mesh, 0..4);
}

#[test]
fn fork_is_marked_when_its_branches_meet_after_29_minutes() {
    let mut mesh = create_fork(4, 2..4);
    restart_nodes(&mut mesh, 0..4, 29 * 60);
    assert_marked_after_heal(&mut mesh, 0..4);
}

#[test]
fn forks_of_10_keys_in_one_partition_are_marked() {
    let mut mesh = Mesh::start(14);
    set_partition(&mut mesh, 12..14, CLONE_PARTITION);
    mesh.run_for(3);
    let clone_indices = Vec::from_iter((0..10).map(|index| add_clone(&mut mesh, index)));
    (clone_indices.iter()).for_each(|index| mesh.start_node(*index));
    mesh.run_for(12);
    (clone_indices.iter()).for_each(|index| mesh.kill_node(*index));
    mesh.run_for(6);
    set_partition(&mut mesh, 12..14, 0);
    let has_all_marks = |node: &Node| (0..10).all(|key| has_mark(node, |index| index == key));
    let is_done = mesh.run_until(10, |nodes| nodes[10..14].iter().all(has_all_marks));
    assert!(!(mesh.nodes.iter()).any(|node| has_mark(node, |index| index >= 10)));
    assert!(is_done, "the forks are not marked");
}

#[test]
fn fork_is_marked_after_a_heal_on_a_slow_channel() {
    let mut mesh = add_fork(start_busy_mesh(10), 8..10);
    assert_marked_after_heal(&mut mesh, 0..10);
}

#[test]
fn fork_is_marked_after_a_one_way_contact_on_a_busy_channel() {
    let mut mesh = add_fork(start_busy_mesh(10), 8..10);
    run_one_way(&mut mesh, [0, CLONE_PARTITION], 15);
    assert_marked_after_heal(&mut mesh, 0..10);
}

/// From about 750 units, the bundles of 30 minutes do not fit in memory.
#[test]
fn fork_is_marked_when_both_branches_are_only_on_disk() {
    for mesh in [Mesh::start(10), start_busy_mesh(10)] {
        let mut mesh = add_fork(mesh, 7..10);
        let slot = mesh.authority.incident().to_slot(mesh.get_unix_ms()) - 1;
        for index in 1..10 {
            // A node does not audit its own key.
            let mut padded = sign_bundle(&mesh, index..index + 1, slot, true);
            padded.resize(60_000, 0);
            (0..320).for_each(|_| mesh.add_to_history(index, &padded));
        }
        mesh.kill_node(FORKED_INDEX);
        assert_marked_after_heal(&mut mesh, 0..10);
    }
}

/// The limit "Evidence that is gone".
#[test]
#[should_panic(expected = "the fork is not marked")]
fn fork_is_marked_when_its_only_witness_restarts_without_having_stored_it() {
    let mut mesh = Mesh::start(4);
    mesh.nodes[3].is_disk_full = true;
    let mut mesh = add_fork(mesh, 3..4);
    restart_nodes(&mut mesh, 3..4, 1);
    assert_marked_after_heal(&mut mesh, 0..4);
}

/// Returns an encoded bundle of the units `indices`. `has_fix` selects the branch of `FORKED_INDEX`.
fn sign_bundle(mesh: &Mesh, indices: Range<usize>, slot: Slot, has_fix: bool) -> Vec<u8> {
    let singles = indices.map(|index| {
        let node = &mesh.nodes[index];
        let certificate = node.identity.certificate.clone();
        let fix = mesh.nodes[4].get_entry(index).unwrap().report.fix;
        let has_fix = has_fix || index != FORKED_INDEX;
        let update = HashedUpdate::open_run(&certificate, slot, Report { fix, has_fix }, None);
        let run = Run {
            certificate,
            updates: [update].into_iter().collect(),
            preamble: None,
        };
        let seal = node.identity.sign_update(Scheme::Aggregate, &update);
        Bundle::new(slot, vec![run], seal).unwrap()
    });
    let job = VerifyJob {
        bundles: singles.collect(),
        weight_seed: [9; 32],
    };
    let singles = Vec::from_iter(job.run().into_iter().map(Result::unwrap));
    encode_bundle(&VerifiedBundle::merge(&singles).unwrap())
}

/// Each side holds one branch of one slot, in a bundle that nobody forwards. No gap arises.
fn assert_hidden_branches_are_marked(mut mesh: Mesh, sides: [Range<usize>; 2]) {
    mesh.run_for(8);
    hide_branches(&mut mesh, sides);
    assert_witnesses_mark(&mut mesh, 10);
}

fn hide_branches(mesh: &mut Mesh, sides: [Range<usize>; 2]) {
    (0..4).for_each(|index| mesh.kill_node(index));
    mesh.run_for(1);
    let slot = mesh.authority.incident().to_slot(mesh.get_unix_ms()) - 1;
    for (side, has_fix) in sides.into_iter().zip([false, true]) {
        let encoded = sign_bundle(mesh, 0..4, slot, has_fix);
        side.for_each(|index| mesh.add_to_history(index, &encoded));
    }
}

fn assert_witnesses_mark(mesh: &mut Mesh, timeout_s: u64) {
    let indices = 4..mesh.nodes.len();
    let is_marked = |node: &Node| has_mark(node, |index| index == FORKED_INDEX);
    let is_done = mesh.run_until(timeout_s, |nodes| {
        nodes[indices.clone()].iter().all(is_marked)
    });
    assert!(!(mesh.nodes.iter()).any(|node| has_mark(node, |index| index != FORKED_INDEX)));
    assert!(is_done, "the fork is not marked");
}

#[test]
fn fork_of_one_run_is_marked_when_each_side_of_a_partition_holds_a_branch() {
    assert_hidden_branches_are_marked(Mesh::start(10), [4..7, 7..10]);
}

#[test]
fn fork_in_large_bundles_at_two_listeners_is_marked_on_a_busy_channel() {
    assert_hidden_branches_are_marked(start_busy_mesh(12), [10..11, 11..12]);
}

/// The branches are hidden during heavy loss.
fn assert_marked_after_heavy_loss(mut mesh: Mesh) {
    mesh.run_for(8);
    mesh.frame_loss = 0.7;
    mesh.run_for(6);
    hide_branches(&mut mesh, [10..11, 11..12]);
    mesh.run_for(3);
    mesh.frame_loss = 0.0;
    assert_witnesses_mark(&mut mesh, 40);
}

#[test]
fn fork_during_heavy_loss_is_marked_afterwards() {
    assert_marked_after_heavy_loss(Mesh::start(12));
}

#[test]
fn fork_during_heavy_loss_is_marked_afterwards_on_a_busy_channel() {
    assert_marked_after_heavy_loss(start_busy_mesh(12));
}

#[test]
fn fork_is_marked_when_one_branch_is_only_a_fetched_head() {
    let (witness, courier) = (4..5, 5..6);
    for is_restarted in [false, true] {
        let mut mesh = Mesh::start(6);
        mesh.kill_node(courier.start);
        let mut mesh = add_fork(mesh, witness.clone());
        set_partition(&mut mesh, courier.clone(), CLONE_PARTITION);
        mesh.start_node(courier.start);
        mesh.run_for(15);
        mesh.kill_node(witness.start);
        if is_restarted {
            restart_nodes(&mut mesh, courier.clone(), 1);
            mesh.run_for(8);
        }
        set_partition(&mut mesh, courier.clone(), 0);
        let is_marked = |node: &Node| has_mark(node, |index| index == FORKED_INDEX);
        let is_done = mesh.run_until(10, |nodes| nodes[1..4].iter().all(is_marked));
        assert!(
            is_done,
            "the fork is not marked: is_restarted = {is_restarted}"
        );
    }
}

#[test]
fn fork_is_marked_when_one_branch_was_only_overheard_on_a_one_way_link() {
    let (mut mesh, witness, witness_partition) = (Mesh::start(5), 1..2, 2);
    set_partition(&mut mesh, witness, witness_partition);
    mesh.run_for(3);
    let clone_index = add_clone(&mut mesh, FORKED_INDEX);
    mesh.start_node(clone_index);
    run_one_way(&mut mesh, [CLONE_PARTITION, witness_partition], 16);
    mesh.kill_node(clone_index);
    // A run that is still live at the heal would be published as evidence.
    mesh.run_for(3);
    assert_marked_after_heal(&mut mesh, 0..5);
}

#[test]
fn fork_is_marked_when_a_fetched_head_has_a_conflict_in_its_slot() {
    let (witness, courier) = (4..5, 5..6);
    let mut mesh = Mesh::start(6);
    mesh.kill_node(courier.start);
    set_partition(&mut mesh, 4..6, CLONE_PARTITION);
    mesh.run_for(3);
    let clone_index = add_clone(&mut mesh, FORKED_INDEX);
    mesh.start_node(clone_index);
    mesh.run_for(16);
    for index in [FORKED_INDEX, clone_index] {
        mesh.kill_node(index);
    }
    mesh.run_for(6);
    mesh.start_node(courier.start);
    mesh.run_for(15);
    mesh.kill_node(witness.start);
    let [first, second] =
        [1, courier.start].map(|index| mesh.nodes[index].get_entry(FORKED_INDEX).unwrap());
    assert!(first.sequence == second.sequence && first.hash != second.hash);
    set_partition(&mut mesh, courier, 0);
    let is_marked = |node: &Node| has_mark(node, |index| index == FORKED_INDEX);
    let is_done = mesh.run_until(10, |nodes| nodes[1..4].iter().all(is_marked));
    assert!(is_done, "the fork is not marked");
}

#[test]
fn fork_in_a_fetched_head_is_marked_in_time_after_heavy_loss() {
    let (witness, courier) = (4..5, 5..6);
    let mut mesh = Mesh::start(6);
    mesh.bitrate_bps = 600_000;
    restart_nodes(&mut mesh, 0..6, 0);
    mesh.run_for(12);
    mesh.kill_node(courier.start);
    let mut mesh = add_fork(mesh, witness.clone());
    set_partition(&mut mesh, courier.clone(), CLONE_PARTITION);
    mesh.start_node(courier.start);
    mesh.run_for(15);
    mesh.frame_loss = 0.7;
    mesh.run_for(8);
    mesh.frame_loss = 0.0;
    mesh.kill_node(witness.start);
    set_partition(&mut mesh, courier, 0);
    let is_marked = |node: &Node| has_mark(node, |index| index == FORKED_INDEX);
    let is_in_time = mesh.run_until(10, |nodes| nodes[1..4].iter().all(is_marked));
    assert!(mesh.run_until(10, |nodes| nodes[1..4].iter().all(is_marked)));
    assert!(is_in_time, "the fork is marked late");
}

/// Nodes 1 and 2 are each alone, and hear a holder of the key for `contact_s`, the second 1 s later.
#[test]
fn fork_is_marked_when_two_lone_nodes_each_heard_a_branch_briefly() {
    for (contact_s, is_listener) in [(3, false), (4, false), (3, true)] {
        let mut mesh = Mesh::start(3);
        mesh.nodes[1].has_gnss = !is_listener;
        restart_nodes(&mut mesh, 1..2, 0);
        mesh.run_for(12);
        let clone_index = add_clone(&mut mesh, FORKED_INDEX);
        set_partition(&mut mesh, 1..2, 2);
        set_partition(&mut mesh, 2..3, if is_listener { 0 } else { 3 });
        mesh.start_node(clone_index);
        mesh.run_for(15);
        set_partition(&mut mesh, 1..2, CLONE_PARTITION);
        mesh.run_for(1);
        set_partition(&mut mesh, 2..3, 0);
        mesh.run_for(contact_s - 1);
        mesh.kill_node(clone_index);
        mesh.run_for(1);
        mesh.kill_node(FORKED_INDEX);
        mesh.run_for(10);
        assert_marked_after_heal(&mut mesh, 0..3);
    }
}

#[test]
fn fork_is_marked_when_a_listener_heard_a_branch_briefly_in_a_group() {
    let (mut mesh, listener, group) = (Mesh::start(10), 3..4, 4..10);
    mesh.nodes[listener.start].has_gnss = false;
    restart_nodes(&mut mesh, listener.clone(), 0);
    mesh.run_for(12);
    let clone_index = add_clone(&mut mesh, FORKED_INDEX);
    set_partition(&mut mesh, listener.clone(), 2);
    set_partition(&mut mesh, group, CLONE_PARTITION);
    mesh.start_node(clone_index);
    mesh.run_for(15);
    set_partition(&mut mesh, listener.clone(), CLONE_PARTITION);
    mesh.run_for(3);
    set_partition(&mut mesh, listener, 2);
    mesh.run_for(12);
    assert_marked_after_heal(&mut mesh, 0..4);
}

#[test]
fn fork_is_marked_on_a_busy_channel_when_the_sides_share_most_units() {
    let mut mesh = start_busy_mesh(14);
    let clone_index = add_clone(&mut mesh, FORKED_INDEX);
    // Each side has two nodes of its own. The others are off, and both sides hold their last runs.
    set_partition(&mut mesh, 12..14, CLONE_PARTITION);
    (1..10).for_each(|index| mesh.kill_node(index));
    mesh.run_for(1);
    mesh.start_node(clone_index);
    for _ in 0..24 {
        (0..100).for_each(|_| mesh.run_step());
        let slot = mesh.authority.incident().to_slot(mesh.get_unix_ms()) - 1;
        let shared = sign_bundle(&mesh, 1..10, slot, true);
        (10..14).for_each(|index| mesh.add_to_history(index, &shared));
    }
    mesh.kill_node(clone_index);
    mesh.kill_node(FORKED_INDEX);
    mesh.run_for(6);
    assert_marked_after_heal(&mut mesh, 10..14);
}

/// The invariant: two connected honest holders make the proof, whatever came before. The branches
/// are single runs that reach no forwarder, so this is the slowest case.
#[test]
fn fork_is_marked_after_random_partitions_losses_and_restarts() {
    assert_marked_after_random_faults(300);
}

/// Known issue "A late mark".
#[test]
#[should_panic(expected = "the fork is not marked")]
fn fork_is_marked_in_time_after_random_partitions_losses_and_restarts() {
    assert_marked_after_random_faults(10);
}

fn assert_marked_after_random_faults(timeout_s: u64) {
    for seed in 0..12 {
        let rng = &mut ChaCha12Rng::seed_from_u64(seed);
        let mut mesh = if seed % 2 == 0 {
            Mesh::start(9)
        } else {
            start_busy_mesh(9)
        };
        mesh.is_history_restored = true;
        let split_index = rng.random_range(5..9);
        let holders = [
            rng.random_range(4..split_index),
            rng.random_range(split_index..9),
        ];
        set_partition(&mut mesh, split_index..9, CLONE_PARTITION);
        hide_branches(&mut mesh, holders.map(|index| index..index + 1));
        for _ in 0..5 {
            mesh.frame_loss = rng.random_range(0.0..0.8);
            let index = rng.random_range(4..9);
            match rng.random_range(0..3) {
                0 => run_one_way(
                    &mut mesh,
                    [[0, CLONE_PARTITION], [CLONE_PARTITION, 0]][index % 2],
                    4,
                ),
                1 if !holders.contains(&index) => restart_nodes(&mut mesh, index..index + 1, 2),
                _ => run_contact(&mut mesh, split_index..9, rng.random_range(0..100)),
            }
            mesh.run_for(rng.random_range(0..8));
        }
        mesh.frame_loss = 0.2;
        set_partition(&mut mesh, 4..9, 0);
        println!("seed {seed}");
        assert_witnesses_mark(&mut mesh, timeout_s);
    }
}
