//! Emergencies, stand-downs, and the kinds beside crews and drones.

mod common;

use common::*;
use firemesh_alerts::*;
use firemesh_types::{MessageId, UnitKind};

const INSIDE_M: [f64; 3] = [500.0, 500.0, 0.0];
const NEAR_M: [f64; 3] = [500.0, -50.0, 0.0];
const FAR_M: [f64; 3] = [500.0, -5000.0, 0.0];
const AT_REST: [f64; 3] = [0.0; 3];

fn create_monitor() -> AlertMonitor {
    let square_m = [[0.0, 0.0], [0.0, 1000.0], [1000.0, 1000.0], [1000.0, 0.0]];
    let mut monitor = AlertMonitor::new(AlertConfig::default(), SLOT_MS);
    monitor.set_burned_ground(Some(BurnedGround::new(&make_perimeter(&[&square_m]))));
    monitor
}

fn list_causes(units: &[MonitoredUnit]) -> Vec<&'static str> {
    let mut monitor = create_monitor();
    monitor.update_alerts(units, to_pass_time(NOW_MS));
    Vec::from_iter(monitor.iter_alerts().map(|alert| match alert.cause {
        Cause::Emergency(_) => "emergency",
        Cause::AircraftConflict { .. } => "aircraft",
        Cause::ReportedAircraftConflict { .. } => "reported",
        Cause::DroneConflict { .. } => "drone",
        Cause::InsideBurnedGround(_) => "inside",
        Cause::NearBurnedGround(_) => "near",
        Cause::Untrusted => "untrusted",
        Cause::Overdue { .. } => "overdue",
        Cause::InsideZone { .. } => "zone",
    }))
}

fn make_unit(
    id: u16,
    kind: UnitKind,
    age_s: i64,
    position_m: [f64; 3],
    velocity_mps: [f64; 3],
) -> MonitoredUnit {
    to_monitored_unit(
        kind,
        &make_entry(id, NOW_MS - age_s * 1000, position_m, velocity_mps),
    )
}

fn stand_down(unit: MonitoredUnit, age_s: Option<i64>) -> MonitoredUnit {
    let time_ms = age_s.map(|age_s| NOW_MS - age_s * 1000);
    MonitoredUnit {
        stand_down: Some(StandDown { time_ms }),
        ..unit
    }
}

#[test]
fn emergency_needs_no_position_time_or_duty_and_a_second_one_escalates() {
    let mut unit = stand_down(make_unit(0, UnitKind::Viewer, 0, FAR_M, AT_REST), Some(60));
    unit.entry = None;
    let mut monitor = create_monitor();
    for (byte, expected_count) in [(1, 0), (1, 0), (2, 1)] {
        unit.emergency = Some(MessageId([byte; 20]));
        monitor.update_alerts(&[unit], PassTime::default());
        let alerts = Vec::from_iter(
            monitor
                .iter_alerts()
                .map(|alert| (alert.cause, alert.escalation_count)),
        );
        assert_eq!(
            alerts,
            [(Cause::Emergency(MessageId([byte; 20])), expected_count)]
        );
    }
    unit.emergency = None;
    monitor.update_alerts(&[unit], PassTime::default());
    assert_eq!(monitor.iter_alerts().count(), 0);
}

#[test]
fn stand_down_ends_false_alarms_and_no_true_one() {
    use UnitKind::{Aircraft, Crew, Drone};
    let flight_mps = [10.0, 0.0, 0.0];
    // The ages are of the position and of the stand-down.
    for (kind, age_s, position_m, velocity_mps, stand_down_age_s, expected) in [
        (Crew, 600, FAR_M, AT_REST, Some(900), &[][..]),
        (Crew, 600, NEAR_M, AT_REST, Some(900), &[]),
        (Crew, 600, INSIDE_M, AT_REST, Some(300), &[]),
        (Crew, 600, INSIDE_M, AT_REST, Some(900), &["inside"]),
        (Crew, 600, INSIDE_M, AT_REST, None, &["inside"]),
        (Crew, 1, INSIDE_M, AT_REST, Some(-3600), &["inside"]),
        (Crew, 1, NEAR_M, AT_REST, Some(900), &["near"]),
        (Drone, 600, FAR_M, AT_REST, Some(900), &[]),
        (Drone, 1, NEAR_M, AT_REST, Some(900), &[]),
        (Drone, 1, INSIDE_M, AT_REST, Some(900), &["inside"]),
        (Drone, 600, FAR_M, flight_mps, Some(300), &[]),
        (Aircraft, 600, FAR_M, flight_mps, Some(900), &["overdue"]),
    ] {
        let unit = make_unit(0, kind, age_s, position_m, velocity_mps);
        assert_eq!(list_causes(&[unit]).contains(&"overdue"), age_s > 30);
        let actual = list_causes(&[stand_down(unit, stand_down_age_s)]);
        assert_eq!(
            actual, expected,
            "{kind:?} {age_s} {position_m:?} {stand_down_age_s:?}"
        );
    }
}

#[test]
fn landed_drone_conflicts_only_if_it_flies() {
    let other = make_unit(0, UnitKind::Drone, 0, FAR_M, AT_REST);
    let make_landed = |velocity_mps| {
        stand_down(
            make_unit(1, UnitKind::Drone, 0, FAR_M, velocity_mps),
            Some(60),
        )
    };
    assert!(list_causes(&[other, make_landed(AT_REST)]).is_empty());
    assert_eq!(
        list_causes(&[other, make_landed([0.0, 0.0, 4.0])]),
        ["drone"]
    );
}

#[test]
fn repeater_alerts_only_when_it_fails_and_a_viewer_never() {
    let list =
        |kind, age_s| list_causes(&[0, 1].map(|id| make_unit(id, kind, age_s, INSIDE_M, AT_REST)));
    assert!(list(UnitKind::Repeater, 1).is_empty());
    assert_eq!(list(UnitKind::Repeater, 60), ["overdue"; 2]);
    assert!(list(UnitKind::Viewer, 60).is_empty());
}

#[test]
fn aircraft_has_larger_margins_and_no_crowd_of_drones_displaces_it() {
    let drone = make_unit(9, UnitKind::Drone, 0, [0.0, 0.0, 100.0], AT_REST);
    let make_other =
        |kind, north_m| make_unit(5, kind, 0, [north_m, -1800.0, 180.0], [0.0, 50.0, 0.0]);
    assert_eq!(
        list_causes(&[drone, make_other(UnitKind::Aircraft, 400.0)]),
        ["aircraft"]
    );
    assert!(list_causes(&[drone, make_other(UnitKind::Drone, 400.0)]).is_empty());
    assert!(list_causes(&[drone, make_other(UnitKind::Aircraft, 700.0)]).is_empty());
    let other_aircraft = MonitoredUnit {
        kind: UnitKind::Aircraft,
        ..drone
    };
    assert!(list_causes(&[other_aircraft, make_other(UnitKind::Aircraft, 400.0)]).is_empty());

    let mut units = Vec::from_iter(
        (0..5).map(|id| make_unit(id, UnitKind::Drone, 0, [0.0, 0.0, 100.0], AT_REST)),
    );
    units.push(make_other(UnitKind::Aircraft, 400.0));
    assert_eq!(
        list_causes(&units)
            .iter()
            .filter(|&&name| name == "aircraft")
            .count(),
        5
    );
}

#[test]
fn reported_aircraft_conflicts_with_flying_drones_within_the_error_of_its_height() {
    let drone = make_unit(0, UnitKind::Drone, 0, FAR_M, AT_REST);
    let count_alerts = |unit, height_m, height_error_m| {
        let entry = make_entry(0, NOW_MS, [900.0, -6500.0, height_m], [0.0, 50.0, 0.0]);
        let aged_fix = AgedFix {
            fix: entry.report.fix.unwrap(),
            age_ms: 0,
        };
        let mut monitor = create_monitor();
        monitor.set_reported_aircraft(vec![ReportedAircraft {
            reporter: None,
            address: 1,
            aged_fix,
            height_error_m,
        }]);
        monitor.update_alerts(&[unit], to_pass_time(NOW_MS));
        monitor.iter_alerts().count()
    };
    assert_eq!(count_alerts(drone, 450.0, 400.0), 1);
    assert_eq!(count_alerts(drone, 450.0, 0.0), 0);
    assert_eq!(count_alerts(drone, 10_000.0, 400.0), 0);
    assert_eq!(count_alerts(stand_down(drone, Some(60)), 0.0, 0.0), 0);
    assert_eq!(
        count_alerts(
            MonitoredUnit {
                kind: UnitKind::Aircraft,
                ..drone
            },
            0.0,
            0.0
        ),
        0
    );
}
