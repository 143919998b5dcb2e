//! What the neighbours' frames alone do to a node's time, and when it reports a conflict.

use std::ops::Range;

use firemesh_clock::{Clock, ClockBoot, TimeAnswer, TimeSource};
use firemesh_types::{Monotonic, UnitId, UnixMs};

/// The true time at the monotonic time 0.
const START_MS: UnixMs = 1_800_000_000_000;
const HOUR_MS: i64 = 3_600_000;

fn to_monotonic(elapsed_ms: i64) -> Monotonic {
    Monotonic::from_micros(elapsed_ms as u64 * 1000)
}

fn start_clock(wall_clock_error_ms: i64) -> Clock {
    Clock::new(ClockBoot {
        own_unit: UnitId(0),
        slot_ms: 500,
        now: Monotonic::default(),
        wall_clock_ms: START_MS + wall_clock_error_ms,
        history_ms: 0,
        time_record: None,
    })
}

fn add_frame(clock: &mut Clock, elapsed_ms: i64, unit: u16, error_ms: i64, source: TimeSource) {
    let (now, time_ms) = (to_monotonic(elapsed_ms), START_MS + elapsed_ms + error_ms);
    clock.observe_frame(now, UnitId(unit), time_ms, source);
    clock.update(now);
}

fn add_epochs(clock: &mut Clock, elapsed_range_ms: Range<i64>, error_ms: i64) {
    for elapsed_ms in elapsed_range_ms.step_by(500) {
        clock.observe_epoch(to_monotonic(elapsed_ms), START_MS + elapsed_ms + error_ms);
        clock.update(to_monotonic(elapsed_ms));
    }
}

/// Each of `frames` is a unit with a receiver, and its error. Another unit repeats the wall clock's time.
fn compute_error_ms(wall_clock_error_ms: i64, frames: &[(u16, i64)]) -> i64 {
    let (mut clock, now) = (start_clock(wall_clock_error_ms), to_monotonic(5000));
    for (unit, error_ms) in frames {
        add_frame(&mut clock, 5000, *unit, *error_ms, TimeSource::Gnss);
        add_frame(
            &mut clock,
            5000,
            99,
            wall_clock_error_ms,
            TimeSource::Neighbours,
        );
    }
    clock.get_time(now).unwrap().unix_ms - START_MS - 5000
}

/// Returns a clock whose receiver has given the true time before 1000 ms.
fn start_clock_with_receiver() -> Clock {
    let mut clock = start_clock(0);
    add_epochs(&mut clock, 0..1000, 0);
    assert!(clock.has_gnss_time());
    clock
}

#[test]
fn one_neighbour_overrides_a_stepped_wall_clock() {
    assert_eq!(compute_error_ms(HOUR_MS, &[]), HOUR_MS);
    assert_eq!(compute_error_ms(HOUR_MS, &[(1, 0)]), 0);
    assert_eq!(compute_error_ms(-HOUR_MS, &[(1, 0)]), 0);
}

#[test]
fn replays_and_one_future_time_do_not_move_a_shared_time() {
    let replays = [(1, -9000), (3, -9000), (4, -9000), (5, -9000)];
    let frames = [&[(1, 0), (2, 0), (6, 60_000)], &replays[..]].concat();
    assert_eq!(compute_error_ms(-HOUR_MS, &frames), 0);
    assert_eq!(compute_error_ms(50, &[(1, 0), (6, 60_000)]), 0);
}

#[test]
fn frames_from_one_backlog_confirm_no_first_epoch() {
    let frames = [(9000, 0), (9001, 2000), (10_000, 10_000)];
    for (frame_count, is_live) in [(1, false), (2, false), (3, true)] {
        let mut clock = start_clock(0);
        for (elapsed_ms, sent_ms) in &frames[..frame_count] {
            add_frame(
                &mut clock,
                *elapsed_ms,
                1,
                sent_ms - elapsed_ms,
                TimeSource::Gnss,
            );
        }
        let (elapsed_ms, sent_ms) = frames[frame_count - 1];
        clock.observe_epoch(to_monotonic(elapsed_ms), START_MS + sent_ms);
        assert_eq!(clock.has_gnss_time(), is_live, "{frame_count} frames");
    }
}

#[test]
fn stale_frames_are_a_conflict_only_while_no_peer_agrees() {
    let mut clock = start_clock_with_receiver();
    for elapsed_ms in [1000, 2500, 4000] {
        assert!(!clock.has_peer_conflict(to_monotonic(elapsed_ms)));
        clock.observe_stale_frame(to_monotonic(elapsed_ms));
    }
    assert!(clock.has_peer_conflict(to_monotonic(4000)));
    assert!(!clock.has_peer_conflict(to_monotonic(14_000)));
    add_frame(&mut clock, 4500, 1, 0, TimeSource::Gnss);
    clock.observe_stale_frame(to_monotonic(4500));
    assert!(!clock.has_peer_conflict(to_monotonic(4500)));
}

#[test]
fn late_frames_do_not_contradict_a_confirmed_time() {
    let mut clock = start_clock_with_receiver();
    add_frame(&mut clock, 1000, 1, 0, TimeSource::Gnss);
    for elapsed_ms in (1000..21_000).step_by(500) {
        clock.observe_stale_frame(to_monotonic(elapsed_ms));
        assert!(!clock.has_peer_conflict(to_monotonic(elapsed_ms)));
    }
}

#[test]
fn a_jump_away_from_a_shared_time_is_a_conflict_until_a_peer_agrees() {
    for is_shared in [false, true] {
        let mut clock = start_clock_with_receiver();
        if is_shared {
            add_frame(&mut clock, 1000, 1, 0, TimeSource::Gnss);
        }
        add_epochs(&mut clock, 20_000..30_000, HOUR_MS);
        assert_eq!(clock.has_peer_conflict(to_monotonic(HOUR_MS)), is_shared);
        add_frame(&mut clock, HOUR_MS, 1, HOUR_MS, TimeSource::Gnss);
        assert!(!clock.has_peer_conflict(to_monotonic(HOUR_MS)));
    }
}

#[test]
fn time_without_a_receiver_follows_the_least_delayed_frames() {
    let mut clock = start_clock(0);
    for (elapsed_ms, delay_ms) in [(5000, 26), (5500, 2), (6000, 40)] {
        for unit in [1, 2] {
            add_frame(&mut clock, elapsed_ms, unit, -delay_ms, TimeSource::Gnss);
        }
    }
    let time = clock.get_time(to_monotonic(6000)).unwrap();
    assert_eq!(time.unix_ms, START_MS + 6000 - 2);
}

fn add_answer(clock: &mut Clock, elapsed_ms: i64, unit: u16, error_ms: i64, hop_count: u8) {
    let answer = TimeAnswer {
        time_ms: START_MS + elapsed_ms + error_ms,
        uncertainty_ms: 1500,
        hop_count,
        hop_key_epoch: 0,
    };
    let now = to_monotonic(elapsed_ms);
    clock.observe_answer(now, UnitId(unit), answer, Default::default());
    clock.update(now);
}

#[test]
fn followers_do_not_take_each_others_answers() {
    let mut clock = start_clock(0);
    add_answer(&mut clock, 0, 1, 0, 0);
    for elapsed_ms in (250..60_000).step_by(250) {
        add_answer(&mut clock, elapsed_ms, 2, 0, 2);
        let answer = clock.build_answer(to_monotonic(elapsed_ms), 0).unwrap();
        assert_eq!(answer.hop_count, 1);
    }
}

#[test]
fn follower_that_has_lost_its_source_takes_the_correction_of_most_further_units() {
    for (errors_ms, expected_ms) in [(&[0][..], 0), (&[-18_000, -18_000, 0], -18_000)] {
        let mut clock = start_clock(-2 * HOUR_MS);
        add_answer(&mut clock, 1000, 1, -18_000, 0);
        for (unit, error_ms) in std::iter::zip(2.., errors_ms) {
            add_answer(&mut clock, 30_000, unit, *error_ms, 1);
        }
        let time_ms = clock.get_time(to_monotonic(30_000)).unwrap().unix_ms;
        assert_eq!(time_ms - START_MS - 30_000, expected_ms);
    }
}

#[test]
fn wall_clock_and_a_relayed_answer_outvote_one_receiver() {
    for (wall_clock_error_ms, expected_ms) in [(0, 0), (-HOUR_MS, -60_000)] {
        let mut clock = start_clock(wall_clock_error_ms);
        add_answer(&mut clock, 1000, 1, -60_000, 0);
        add_answer(&mut clock, 1000, 2, 0, 1);
        let time_ms = clock.get_time(to_monotonic(1000)).unwrap().unix_ms;
        assert_eq!(time_ms - START_MS - 1000, expected_ms);
    }
}

#[test]
fn resumed_device_signs_nothing_until_two_epochs_have_set_the_time() {
    let (mut clock, resumed_ms) = (start_clock_with_receiver(), 60 * HOUR_MS);
    let answer = clock.build_answer(to_monotonic(resumed_ms), 0).unwrap();
    assert!(answer.hop_count > 0);
    clock.update(to_monotonic(resumed_ms));
    assert!(!clock.has_listened(to_monotonic(resumed_ms + 2000)));
    add_epochs(&mut clock, resumed_ms + 500..resumed_ms + 1500, -6500);
    let now = to_monotonic(resumed_ms + 1500);
    assert!(clock.has_listened(now) && !clock.has_conflict(now));
    assert_eq!(
        clock.get_time(now).unwrap().unix_ms,
        START_MS + resumed_ms + 1500 - 6500
    );
}

#[test]
fn receiver_that_returns_with_another_time_needs_the_vote_for_a_jump() {
    let mut clock = start_clock_with_receiver();
    for elapsed_ms in (HOUR_MS..HOUR_MS + 20_000).step_by(500) {
        for unit in 1..=2 {
            add_frame(&mut clock, elapsed_ms, unit, 0, TimeSource::Gnss);
        }
        add_epochs(&mut clock, elapsed_ms..elapsed_ms + 1, -60_000);
        let now = to_monotonic(elapsed_ms);
        assert_eq!(clock.get_time(now).unwrap().unix_ms, START_MS + elapsed_ms);
        assert!(clock.has_conflict(now));
    }
}

#[test]
fn node_whose_interval_has_widened_asks_the_first_receiver_that_it_hears() {
    for (silence_ms, has_dissent) in [(HOUR_MS, false), (14 * HOUR_MS, true)] {
        let mut clocks = [(); 2].map(|()| start_clock(0));
        (clocks.iter_mut()).for_each(|clock| add_answer(clock, 0, 1, 0, 0));
        add_frame(&mut clocks[0], silence_ms, 1, 0, TimeSource::Gnss);
        clocks[1].observe_fix(
            to_monotonic(silence_ms),
            UnitId(1),
            START_MS + silence_ms,
            true,
        );
        clocks[1].update(to_monotonic(silence_ms));
        assert_eq!(clocks.map(|clock| clock.has_dissent()), [has_dissent; 2]);
    }
}

#[test]
fn stopped_receiver_and_wall_clock_outvote_one_wrong_receiver() {
    let (mut clock, elapsed_ms) = (start_clock_with_receiver(), HOUR_MS / 4);
    add_answer(&mut clock, elapsed_ms - 1000, 2, 0, 8);
    add_answer(&mut clock, elapsed_ms, 1, HOUR_MS, 0);
    let time_ms = clock.get_time(to_monotonic(elapsed_ms)).unwrap().unix_ms;
    let error_ms = time_ms - START_MS - elapsed_ms;
    assert!(error_ms.abs() < 1500, "one neighbour has moved the time");
}

#[test]
fn stopped_receiver_yields_to_two_receivers_to_the_wall_clock_and_within_its_drift() {
    // The wall clock's error, the holdover, the other receivers' count and error, and the expected error.
    for (wall_error_ms, elapsed_ms, receiver_count, error_ms, expected_ms) in [
        (0, HOUR_MS, 1, -HOUR_MS, 0),
        (0, HOUR_MS, 1, 18_000, 0),
        (0, HOUR_MS, 2, HOUR_MS, HOUR_MS),
        (HOUR_MS, HOUR_MS, 1, HOUR_MS, HOUR_MS),
        (0, 100 * HOUR_MS, 1, 30_000, 30_000),
        (0, 100 * HOUR_MS, 1, -30_000, -30_000),
    ] {
        let mut clock = start_clock(wall_error_ms);
        add_epochs(&mut clock, 0..1000, 0);
        clock.update(to_monotonic(elapsed_ms));
        for unit in 1..=receiver_count {
            add_frame(&mut clock, elapsed_ms, unit, error_ms, TimeSource::Gnss);
            add_answer(&mut clock, elapsed_ms, unit, error_ms, 0);
        }
        let time_ms = clock.get_time(to_monotonic(elapsed_ms)).unwrap().unix_ms;
        assert_eq!(
            time_ms - START_MS - elapsed_ms,
            expected_ms,
            "{receiver_count} receivers with error_ms = {error_ms}"
        );
    }
}

#[test]
fn viewer_keeps_the_time_of_a_stopped_receiver_against_one_wrong_receiver() {
    let (mut clock, elapsed_ms) = (start_clock(0), HOUR_MS / 4);
    add_answer(&mut clock, 0, 2, 0, 0);
    add_answer(&mut clock, elapsed_ms, 2, 0, 8);
    add_answer(&mut clock, elapsed_ms, 1, HOUR_MS, 0);
    let time_ms = clock.get_time(to_monotonic(elapsed_ms)).unwrap().unix_ms;
    assert_eq!(time_ms, START_MS + elapsed_ms);
}
