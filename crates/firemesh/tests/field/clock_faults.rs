//! One of three receivers reports a wrong time, and is then corrected.

use std::time::Duration;

use firemesh_interop::time::{WEEK_ROLLOVER_MS, parse_time};
use firemesh_node::api::Condition;
use firemesh_node::clock::read_wall_clock_ms;
use firemesh_types::Trust;

use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, check_repeatedly};
use crate::receiver::{Receiver, format_epoch};

const HOUR_MS: i64 = 3_600_000;
const FAULT_DURATION: Duration = Duration::from_secs(15);

#[test]
fn receiver_that_jumps_an_hour_ahead_harms_no_one_and_recovers() {
    play_clock_fault(HOUR_MS, false);
}

#[test]
fn receiver_that_starts_an_hour_ahead_harms_no_one_and_recovers() {
    play_clock_fault(HOUR_MS, true);
}

#[test]
fn receiver_that_falls_1024_weeks_behind_harms_no_one_and_recovers() {
    play_clock_fault(-WEEK_ROLLOVER_MS, false);
}

fn play_clock_fault(skew_ms: i64, is_skewed_at_start: bool) {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.1, 4.2].map(Receiver::start_stationary);
    let set_skew =
        |skew_ms| receivers[0].set_script(move |time_ms| format_epoch(time_ms + skew_ms, 4.0));
    if is_skewed_at_start {
        set_skew(skew_ms);
    }
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    let charlie = fleet.start_node("units/0002-charlie", &receivers[2]);
    bravo.wait_until_live("Charlie");
    charlie.wait_until_live("Bravo");
    if !is_skewed_at_start {
        bravo.wait_until_live("Alpha");
        set_skew(skew_ms);
    }

    check_repeatedly(FAULT_DURATION, || {
        [&bravo, &charlie].into_iter().for_each(check_times)
    });
    bravo.wait_until_live("Charlie");
    let has_time_conflict = alpha.get_json("/v1/status")["mesh"]["has_time_conflict"] == true;
    let is_flagged = has_time_conflict || alpha.read_log().contains("week rollover");

    set_skew(0);
    let corrected_ms = read_wall_clock_ms();
    for observer in [&alpha, &bravo, &charlie] {
        observer.wait_for_unit("Alpha", STARTUP_TIMEOUT, |unit| {
            let fix_time_ms = parse_time(unit.fix_time.as_ref().unwrap()).unwrap();
            unit.condition == Condition::Live
                && (corrected_ms..=read_wall_clock_ms()).contains(&fix_time_ms)
        });
        check_times(observer);
    }
    alpha.wait_until_live("Bravo");
    assert!(is_flagged, "the skew was not flagged while it lasted");
}

fn check_times(node: &Node) {
    let picture = node.get_picture();
    let now_ms = read_wall_clock_ms();
    assert!((parse_time(&picture.time.unwrap()).unwrap() - now_ms).abs() < 1000);
    for unit in picture.units {
        assert!(
            parse_time(unit.fix_time.as_ref().unwrap()).unwrap() <= now_ms,
            "{unit:?}"
        );
        assert!(
            unit.age_ms.is_some() && unit.trust == Trust::Trusted,
            "{unit:?}"
        );
    }
}
