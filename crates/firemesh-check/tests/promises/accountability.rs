use firemesh_check::record::{DiskMode, SignedUpdate, TruthEvent};
use firemesh_check::report::INFINITE_MS;
use firemesh_check::{Clause, Promise};
use firemesh_types::{FeedEvent, KeyId, Trust, UnitId};

use crate::fixture::*;

const ROGUE_KEY: KeyId = KeyId {
    unit: UnitId(3),
    epoch: 0,
};
const UNMARKED: [(Clause, u64); 1] = [(Clause::ConflictNotMarked, 3)];

/// Another update for the slot at 12 s.
fn create_conflicting_update() -> SignedUpdate {
    SignedUpdate {
        hash: [0xee; 16],
        ..create_update(ROGUE_KEY, 12.0)
    }
}

/// Node 3 is a rogue, whose ordinary updates reach only node 0.
fn play_rogue(mut run: Run) -> Run {
    run.start_rogue(3, "equivocate", 11.0);
    run.play_with(|origin, observer, time_s| {
        (origin != 3 || observer == 0 && time_s <= 15.0).then_some(LATENCY_S)
    })
}

fn deliver_update(run: &mut Run, update: SignedUpdate, recipient: usize, time_s: f64) {
    let SignedUpdate {
        key,
        sequence,
        hash,
        ..
    } = update;
    run.truth.push((time_s, TruthEvent::Signed(update)));
    run.truth.push((
        time_s,
        TruthEvent::Delivered {
            key,
            sequence,
            hash,
            recipients: vec![to_unit(recipient)],
        },
    ));
}

/// Node 0 shows one update at 12.7 s, and node 1 is handed a conflicting one at 14.2 s.
fn create_conflict(run: Run) -> Run {
    play_rogue(run).with(|run| deliver_update(run, create_conflicting_update(), 1, 14.2))
}

fn mark_all(run: &Run, time_s: f64) -> Run {
    run.with(|run| (0..3).for_each(|observer| run.mark(observer, ROGUE_KEY, time_s)))
}

#[test]
fn every_connected_node_marks_within_ten_seconds_of_the_second_delivery() {
    let run = create_conflict(Run::new(4, 30.0));
    assert_eq!(
        run.assert_violations(&UNMARKED).detection_ms_max,
        Some(INFINITE_MS)
    );
    let report = mark_all(&run, 24.2).assert_passes();
    assert_eq!(
        (
            report.detection_ms_max,
            report.promises[&Promise::Accountability].checked
        ),
        (Some(10_000), 6)
    );
    mark_all(&run, 24.3).assert_violations(&UNMARKED);
}

#[test]
fn a_link_that_contradicts_an_update_is_a_conflict() {
    let run = play_rogue(Run::new(4, 40.0));
    let deliver_link = |previous| {
        run.with(|run| {
            deliver_update(
                run,
                SignedUpdate {
                    previous,
                    ..create_update(ROGUE_KEY, 40.0)
                },
                1,
                20.0,
            )
        })
    };
    let [skipped, last] = [14.5, 15.0].map(|time_s| create_update(ROGUE_KEY, time_s));
    deliver_link(None).assert_passes();
    // The updates that this link skips were signed, and were delivered to no honest node.
    deliver_link(Some((last.sequence, last.hash))).assert_passes();
    deliver_link(Some((last.sequence, [0xee; 16]))).assert_violations(&UNMARKED);
    deliver_link(Some((skipped.sequence, skipped.hash))).assert_violations(&UNMARKED);
}

#[test]
fn an_undelivered_conflicting_update_creates_no_obligation() {
    let run = play_rogue(Run::new(4, 30.0));
    run.with(|run| {
        run.truth
            .push((14.0, TruthEvent::Signed(create_conflicting_update())))
    })
    .assert_passes();
    run.with(|run| deliver_update(run, create_conflicting_update(), 3, 14.0))
        .assert_passes();
}

#[test]
fn a_conflict_counts_up_to_thirty_minutes_apart() {
    let mut run = Run::new(4, 15.0);
    run.header.warmup_s = 1900.0;
    let mut run = play_rogue(run);
    run.header.duration_s = 1900.0;
    run.with(|run| deliver_update(run, create_conflicting_update(), 1, 1812.0))
        .assert_violations(&UNMARKED);
    run.with(|run| deliver_update(run, create_conflicting_update(), 1, 1813.5))
        .assert_passes();
}

#[test]
fn across_a_partition_the_time_starts_at_the_heal() {
    let run =
        create_conflict(Run::new(4, 45.0).with(|run| run.partition(&[0, 1, 1, 0], 11.0..30.0)));
    assert_eq!(
        mark_all(&run, 32.0).assert_passes().detection_ms_max,
        Some(2000)
    );
    mark_all(&run, 40.1).assert_violations(&UNMARKED);
}

#[test]
fn a_recipient_must_have_its_disk_intact() {
    let restart_recipient =
        |disk| create_conflict(Run::new(4, 40.0).with(|run| run.restart(1, 18.0..19.0, disk)));
    restart_recipient(DiskMode::Intact).assert_violations(&UNMARKED);
    for disk in [DiskMode::PowerLoss, DiskMode::Old, DiskMode::Empty] {
        restart_recipient(disk).assert_passes();
    }
}

#[test]
fn a_mark_survives_a_restart_or_is_learned_again() {
    for (disk, deadline_s) in [
        (DiskMode::Intact, 3.0),
        (DiskMode::PowerLoss, 3.0),
        (DiskMode::Old, 10.0),
        (DiskMode::Empty, 10.0),
    ] {
        let run = mark_all(
            &create_conflict(Run::new(4, 45.0).with(|run| run.restart(2, 25.0..26.0, disk))),
            15.0,
        );
        run.with(|run| run.mark(2, ROGUE_KEY, 26.0 + deadline_s))
            .assert_passes();
        run.with(|run| run.mark(2, ROGUE_KEY, 26.1 + deadline_s))
            .assert_violations(&[(Clause::MarkLost, 1)]);
    }
}

#[test]
fn a_mark_must_appear_in_the_picture() {
    let mut run = create_conflict(Run::new(4, 30.0));
    run.mark(1, ROGUE_KEY, 16.0);
    run.mark(2, ROGUE_KEY, 16.0);
    run.publish(0, 16.0, FeedEvent::KeyMarked(ROGUE_KEY));
    run.assert_violations(&[(Clause::MarkNotShown, 1)]);
}

#[test]
fn an_honest_key_is_never_marked() {
    let clean = Run::new(3, 20.0).play();
    clean
        .with(|run| run.publish(1, 19.9, FeedEvent::KeyMarked(create_key(0, 0))))
        .assert_violations(&[(Clause::HonestKeyMarked, 1)]);
    let flagged = clean.with(|run| {
        run.edit_entries(1, 0, |time_s, entry| {
            if time_s < 1.0 {
                entry.trust = Trust::Untrusted
            }
        })
    });
    flagged.assert_violations(&[(Clause::HonestKeyMarked, 1)]);
}

#[test]
fn a_stolen_key_may_be_marked_and_its_successor_may_not() {
    let mut run = Run::new(2, 20.0);
    run.truth.push((
        19.0,
        TruthEvent::KeyRotated {
            new_key: create_key(0, 1),
        },
    ));
    let run = run.play();
    let mark = |epoch, time_s| {
        run.with(|run| run.publish(1, time_s, FeedEvent::KeyMarked(create_key(0, epoch))))
    };
    mark(0, 19.8).assert_passes();
    mark(1, 19.8).assert_violations(&[(Clause::HonestKeyMarked, 1)]);
    assert!(
        mark(0, 18.9).check().promises[&Promise::Accountability]
            .violations_by_clause
            .contains_key(&Clause::HonestKeyMarked)
    );
}
