use firemesh_check::Clause;
use firemesh_check::record::{DiskMode, FeedWriter, NodeKind, TruthEvent};
use firemesh_types::{FeedEvent, Monotonic, Trust};

use crate::fixture::*;

#[test]
fn a_sequence_number_may_repeat_and_never_decrease() {
    let clean = Run::new(3, 20.0).play();
    clean
        .with(|run| run.publish(1, 5.8, create_shown_event(0, 5.0)))
        .assert_passes();
    let replayed = clean.with(|run| run.publish(1, 5.8, create_shown_event(0, 4.5)));
    replayed.assert_violations(&[(Clause::SequenceDecreased, 1), (Clause::ReplayAccepted, 1)]);
}

/// Node 0 dies at 12 s, and only node 1 gets its last update. Node 1 restarts at 15 s, before
/// it counts as running shows the update made at `shown_s`, and later catches up.
fn create_fallback(shown_s: f64) -> Run {
    let mut run = Run::new(3, 24.0);
    run.kill(0, 12.0);
    run.restart(1, 14.0..15.0, DiskMode::Empty);
    let mut run = run.play_with(|origin, observer, time_s| {
        ((origin, observer, time_s) != (0, 2, 11.5)).then_some(LATENCY_S)
    });
    run.publish(1, 16.0, create_shown_event(0, shown_s));
    run
}

#[test]
fn a_restarted_node_may_fall_back_only_to_the_newest_update_that_connected_nodes_hold() {
    create_fallback(11.0).assert_passes();
    let expected = [(Clause::SequenceDecreasedAfterRestart, 1)];
    create_fallback(10.5).assert_violations(&expected);
    let held = create_fallback(11.0).with(|run| run.publish(2, 13.0, create_shown_event(0, 11.5)));
    held.assert_violations(&expected);
    held.with(|run| run.partition(&[0, 1, 0], 13.0..20.0))
        .assert_passes();
    held.with(|run| run.start_rogue(2, "blackhole", 23.0))
        .assert_passes();
}

#[test]
fn an_update_that_is_held_and_not_shown_forbids_a_fallback() {
    let expected = [(Clause::SequenceDecreasedAfterRestart, 1)];
    let last_update = create_update(create_key(0, 0), 11.5);
    let received = FeedEvent::Received {
        key: last_update.key,
        sequence: last_update.sequence,
        hash: last_update.hash,
    };
    let restored = FeedEvent::Restored(create_entry(last_update));
    for (holder, time_s, event) in [(2, 13.0, received), (1, 15.1, restored)] {
        let run = create_fallback(11.0).with(|run| run.publish(holder, time_s, event));
        run.assert_violations(&expected);
    }
    let intact = create_fallback(11.0).with(|run| {
        for (_, event) in &mut run.truth {
            if let TruthEvent::Started { disk, .. } = event {
                *disk = DiskMode::Intact;
            }
        }
    });
    intact.assert_violations(&expected);
}

#[test]
fn an_age_may_be_off_by_twice_the_skew_plus_100_ms() {
    let clean = Run::new(2, 20.0).play();
    for sign in [-1, 1] {
        clean
            .with(|run| run.publish(1, 5.0, create_time_event(sign * 200)))
            .assert_passes();
        clean
            .with(|run| run.publish(1, 5.0, create_time_event(sign * 201)))
            .assert_violations(&[(Clause::WrongAge, 1)]);
    }
    let without_time =
        clean.with(|run| run.feeds[1].retain(|(_, event)| !matches!(event, FeedEvent::TimeSet(_))));
    without_time.assert_passes();
    without_time
        .with(|run| run.feeds[1].insert(0, (0.0, create_time_event(-5000))))
        .assert_violations(&[(Clause::WrongAge, 1)]);
}

#[test]
fn the_limit_on_an_age_grows_by_the_width_of_the_source_delay() {
    let mut run = Run::new(3, 20.0);
    run.header.nodes[1].source_delay_ms = [100.0, 400.0];
    run.header.nodes[2].kind = NodeKind::Viewer;
    let clean = run.play();
    for (observer, limit_ms) in [(0, 200), (1, 500), (2, 500)] {
        let understate = |error_ms: i64| {
            clean.with(|run| run.publish(observer, 5.0, create_time_event(-error_ms)))
        };
        understate(limit_ms).assert_passes();
        understate(limit_ms + 1).assert_violations(&[(Clause::WrongAge, 1)]);
    }
}

#[test]
fn the_maximum_age_is_never_below_the_true_one() {
    let mut run = Run::new(2, 20.0);
    run.header.nodes[1].source_delay_ms = [100.0, 400.0];
    let clean = run.play();
    let publish_bound = |error_ms| {
        let FeedEvent::TimeSet(max_base) = create_time_event(error_ms) else {
            unreachable!();
        };
        let origin = firemesh_types::TimeOrigin::Receiver;
        clean.with(|run| {
            run.publish(1, 4.0, create_time_event(-300));
            let bound = firemesh_types::TimeBound { max_base, origin };
            run.publish(1, 5.0, FeedEvent::TimeBoundSet(bound));
        })
    };
    publish_bound(0).assert_passes();
    publish_bound(-1).assert_violations(&[(Clause::MaxAgeTooLow, 1)]);
}

#[test]
fn an_age_offset_counts_towards_the_error_of_the_age() {
    let clean = Run::new(2, 20.0).play();
    let unit = firemesh_types::UnitId(0);
    let publish_offset = |offset_ms| {
        clean.with(|run| run.publish(1, 5.0, FeedEvent::AgeOffsetSet { unit, offset_ms }))
    };
    publish_offset(200).assert_passes();
    publish_offset(201).assert_violations(&[(Clause::WrongAge, 1)]);
}

#[test]
fn a_stored_entry_needs_a_true_age_and_no_false_mark() {
    let mut run = Run::new(2, 20.0);
    run.restart(1, 17.0..18.0, DiskMode::Intact);
    let mut run = run.play();
    run.feeds[1].retain(|(time_s, event)| *time_s < 17.0 || !matches!(event, FeedEvent::Shown(_)));
    let restore = |trust, error_ms| {
        let mut entry = create_entry(create_update(create_key(0, 0), 16.0));
        entry.trust = trust;
        run.with(|run| {
            run.publish(1, 18.1, FeedEvent::Restored(entry));
            run.publish(1, 18.5, create_time_event(error_ms));
        })
    };
    restore(Trust::Trusted, 200).assert_passes();
    restore(Trust::Trusted, 201).assert_violations(&[(Clause::WrongAge, 1)]);
    restore(Trust::Untrusted, 0).assert_violations(&[(Clause::HonestKeyMarked, 1)]);
}

#[test]
fn a_monotonic_clock_that_stalls_makes_ages_wrong() {
    let directory = tempfile::tempdir().unwrap();
    let run = Run::new(2, 5.0).play();
    run.write(directory.path());
    let mut writer = FeedWriter::create(directory.path(), to_unit(1), 0).unwrap();
    let mut events = run.feeds[1].clone();
    events.sort_by(|first, second| first.0.total_cmp(&second.0));
    for (time_s, event) in events {
        let stalled_clock = Monotonic::from_micros((5e6 + 1e6 * time_s.min(4.0)) as u64);
        writer
            .push(to_unix_ms(time_s) * 1000, stalled_clock, &event)
            .unwrap();
    }
    writer.flush().unwrap();
    let report = firemesh_check::check_record(directory.path()).unwrap();
    let example = &report.promises[&firemesh_check::Promise::Monotonicity].examples[0];
    assert_eq!((example.clause, example.time_s), (Clause::WrongAge, 4.5));
}
