//! The numbers that tell one occurrence of an alert, and one escalation, from the next.

mod common;

use common::*;
use firemesh_alerts::*;
use firemesh_types::{PictureEntry, Trust, UnitKind};

/// Runs one pass a second, and returns the first alert's occurrence number and escalation count after each.
fn run_passes<Step, const COUNT: usize>(
    kind: UnitKind,
    steps: [Step; COUNT],
    make_entries: impl Fn(i64, Step) -> Vec<PictureEntry>,
) -> [(u64, u32); COUNT] {
    let mut monitor = AlertMonitor::new(AlertConfig::default(), SLOT_MS);
    let square_m = [[0.0, 0.0], [0.0, 4000.0], [4000.0, 4000.0], [4000.0, 0.0]];
    monitor.set_burned_ground(Some(BurnedGround::new(&make_perimeter(&[&square_m]))));
    let mut now_ms = NOW_MS;
    steps.map(|step| {
        now_ms += 1000;
        let entries = make_entries(now_ms, step);
        let units = Vec::from_iter(entries.iter().map(|entry| to_monitored_unit(kind, entry)));
        monitor.update_alerts(&units, to_pass_time(now_ms));
        (monitor.iter_alerts().next()).map_or((0, 0), |alert| {
            (alert.occurrence_number, alert.escalation_count)
        })
    })
}

/// Each step is the distance from a hovering drone to the other, and the other's speed away from it.
fn count_conflict_escalations<const COUNT: usize>(
    steps: [(f64, Option<f64>); COUNT],
) -> [u32; COUNT] {
    let numbers = run_passes(UnitKind::Drone, steps, |now_ms, (east_m, east_mps)| {
        let mut moving = make_entry(
            1,
            now_ms,
            [0.0, east_m, 50.0],
            [0.0, east_mps.unwrap_or(0.0), 0.0],
        );
        if east_mps.is_none() {
            moving.report.fix.as_mut().unwrap().ground_velocity = None;
        }
        vec![make_entry(0, now_ms, [0.0, 0.0, 50.0], [0.0; 3]), moving]
    });
    numbers.map(|(occurrence_number, escalation_count)| {
        assert_eq!(occurrence_number, 1);
        escalation_count
    })
}

fn move_crew<const COUNT: usize>(depths_m: [f64; COUNT]) -> [(u64, u32); COUNT] {
    run_passes(UnitKind::Crew, depths_m, |now_ms, east_m| {
        vec![make_entry(0, now_ms, [2000.0, east_m, 0.0], [0.0; 3])]
    })
}

#[test]
fn each_collision_course_is_an_escalation() {
    let steps = [(50.0, -10.0), (57.0, 0.0), (50.0, -10.0)];
    assert_eq!(
        count_conflict_escalations(steps.map(|(east_m, east_mps)| (east_m, Some(east_mps)))),
        [0, 0, 1]
    );
    let parked = [(8.0, 0.0), (8.0, -2.0), (8.0, 0.0), (8.0, -2.0)];
    assert_eq!(
        count_conflict_escalations(parked.map(|(east_m, east_mps)| (east_m, Some(east_mps)))),
        [0, 1, 1, 2]
    );
}

#[test]
fn collision_course_escalates_again_within_10_s() {
    let steps = [180.0, 120.0, 90.0, 110.0, 90.0, 180.0, 90.0].map(|east_m| (east_m, Some(-10.0)));
    assert_eq!(count_conflict_escalations(steps), [0, 0, 1, 1, 1, 1, 2]);
}

#[test]
fn pass_that_goes_as_predicted_does_not_escalate() {
    let steps = [55.0, 30.0, 15.0, 8.0, 3.0].map(|east_m| (east_m, Some(-10.0)));
    assert_eq!(count_conflict_escalations(steps), [0; 5]);
}

#[test]
fn slow_drift_and_unknown_velocity_escalate_by_the_present_distance() {
    for speed_mps in [Some(0.0), None] {
        let steps = [55.0, 30.0, 15.0, 8.0, 3.0, 0.0].map(|east_m| (east_m, speed_mps));
        assert_eq!(count_conflict_escalations(steps), [0, 1, 2, 3, 4, 5]);
    }
}

#[test]
fn noise_of_parked_drones_escalates_once() {
    let noise = [
        (11.5, 0.0),
        (8.0, -0.25),
        (12.0, 0.25),
        (8.0, -0.5),
        (13.0, 0.0),
        (8.0, -0.25),
    ];
    assert_eq!(
        count_conflict_escalations(noise.map(|(east_m, east_mps)| (east_m, Some(east_mps)))),
        [0, 1, 1, 1, 1, 1]
    );
    // These would meet in minutes, far past the look-ahead.
    let distant = [0.0, -0.25, 0.25, -0.25].map(|east_mps| (55.0, Some(east_mps)));
    assert_eq!(count_conflict_escalations(distant), [0; 4]);
}

#[test]
fn crew_escalates_at_each_doubling_of_its_depth_and_again_after_a_retreat() {
    let counts = move_crew([9.0, 20.0, 787.0, 810.0, 700.0, 810.0, 100.0, 250.0]);
    assert_eq!(counts, [0, 0, 1, 2, 2, 2, 2, 3].map(|count| (1, count)));
}

#[test]
fn crew_escalates_as_it_nears_burned_ground_and_each_kind_is_another_occurrence() {
    let numbers = move_crew([-90.0, -45.0, -55.0, -15.0, 30.0, -45.0]);
    assert_eq!(numbers, [(1, 0), (1, 1), (1, 1), (1, 2), (2, 0), (3, 0)]);
    let numbers = move_crew([30.0, -500.0, -500.0, -500.0, -500.0, 30.0]);
    assert_eq!(numbers[4..], [(0, 0), (2, 0)]);
}

#[test]
fn change_of_trust_escalates_and_a_trusted_rotation_does_not() {
    use Trust::*;
    let steps = [
        (Trusted, 0),
        (Trusted, 1),
        (Untrusted, 1),
        (Untrusted, 2),
        (Revoked, 2),
        (Trusted, 3),
    ];
    let numbers = run_passes(UnitKind::Crew, steps, |now_ms, (trust, epoch)| {
        let mut crew = make_entry(0, now_ms, [2000.0, 9.0, 0.0], [0.0; 3]);
        (crew.trust, crew.key.epoch) = (trust, epoch);
        vec![crew]
    });
    assert_eq!(numbers, [0, 0, 1, 2, 3, 4].map(|count| (1, count)));
}
