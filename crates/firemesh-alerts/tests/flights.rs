//! A flight ends a stand-down, also one without a velocity or one that ends in a hover.

#[allow(dead_code)]
mod common;

use common::*;
use firemesh_alerts::*;
use firemesh_types::UnitKind;

/// Returns whether the stand-down of `stand_down_s` is left after one position for each second.
fn apply_track(
    detector: &mut FlightDetector,
    stand_down_s: i64,
    has_velocity: bool,
    get_position_m: impl Fn(f64) -> [f64; 3],
) -> bool {
    let mut is_stood_down = false;
    for second in 0..30 {
        let [position_m, next_m] = [second, second + 1].map(|time_s| get_position_m(time_s as f64));
        let velocity_mps = [0, 1, 2].map(|axis| next_m[axis] - position_m[axis]);
        let mut entry = make_entry(0, NOW_MS + second * 1000, position_m, velocity_mps);
        let fix = entry.report.fix.as_mut().unwrap();
        fix.ground_velocity.take_if(|_| !has_velocity);
        let mut units = [to_monitored_unit(UnitKind::Drone, &entry)];
        let time_ms = Some(NOW_MS + stand_down_s * 1000);
        units[0].stand_down = Some(StandDown { time_ms });
        detector.remove_ended_stand_downs(&mut units);
        is_stood_down = units[0].stand_down.is_some();
    }
    is_stood_down
}

#[test]
fn flight_ends_a_stand_down_until_it_is_set_again() {
    type Track = fn(f64) -> [f64; 3];
    let tracks: [(Track, bool); 5] = [
        (|time_s| [15.0 * time_s.min(10.0), 0.0, 0.0], false),
        (|time_s| [0.0, 0.0, 2.0 * time_s.min(10.0)], false),
        (|_| [0.0; 3], true),
        // A person carries it uphill, and its position jumps.
        (|time_s| [1.5 * time_s, 0.0, 0.3 * time_s], true),
        (
            |time_s| [40.0, 0.0, 40.0].map(|step_m| step_m * f64::from(time_s > 10.0)),
            true,
        ),
    ];
    for (index, (track, expected)) in tracks.into_iter().enumerate() {
        for has_velocity in [false, true] {
            let mut detector = FlightDetector::default();
            assert_eq!(
                apply_track(&mut detector, -1, has_velocity, track),
                expected,
                "{index}"
            );
            assert!(
                apply_track(&mut detector, 20, has_velocity, track),
                "{index}"
            );
        }
    }
}

/// Known issue: "A drone at rest that is not".
#[test]
#[should_panic(expected = "a hover counted as rest")]
fn hover_ends_a_stand_down_at_a_node_that_has_not_seen_the_flight() {
    let hover = |_| [150.0, 0.0, 50.0];
    let is_stood_down = apply_track(&mut FlightDetector::default(), -60, true, hover);
    assert!(!is_stood_down, "a hover counted as rest");
}
