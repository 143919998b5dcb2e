//! Which unit has an alert in which zone, and the way to a zone.

mod common;

use std::sync::Arc;

use common::*;
use firemesh_alerts::{AlertConfig, AlertMonitor, Cause, IndexedZone, MonitoredUnit, StandDown};
use firemesh_types::{Fix, MessageId, UnitKind, Zone, ZoneKind, ZoneShape};

const SQUARE_M: &[[f64; 2]] = &[[0.0, 0.0], [0.0, 400.0], [400.0, 400.0], [400.0, 0.0]];

fn make_zone(number: u8, kind: ZoneKind, shape: ZoneShape) -> Arc<IndexedZone> {
    let zone = Zone {
        kind,
        name: String::new(),
        shape,
        expiry_ms: 0,
        drawing_tag: None,
        excluded_keys: Vec::new(),
    };
    Arc::new(IndexedZone::new(MessageId([number; 20]), &zone))
}

fn make_square() -> ZoneShape {
    ZoneShape::Polygon(make_perimeter(&[SQUARE_M]).polygons.remove(0))
}

fn make_circle(radius_m: u16) -> ZoneShape {
    let center = Default::default();
    ZoneShape::Circle { center, radius_m }
}

fn make_unit(kind: UnitKind, north_m: f64) -> MonitoredUnit {
    to_monitored_unit(
        kind,
        &make_entry(0, NOW_MS, [north_m, 200.0, 0.0], [0.0; 3]),
    )
}

fn make_fix([north_m, east_m]: [f64; 2], north_mps: f64) -> Fix {
    let entry = make_entry(0, NOW_MS, [north_m, east_m, 0.0], [north_mps, 0.0, 0.0]);
    entry.report.fix.unwrap()
}

/// Returns the kind and the escalation count of each zone alert that the pass confirms.
fn run_pass(
    monitor: &mut AlertMonitor,
    unit: MonitoredUnit,
    elapsed_ms: i64,
) -> Vec<(ZoneKind, u32)> {
    monitor.update_alerts(&[unit], to_pass_time(NOW_MS + elapsed_ms));
    Vec::from_iter(monitor.iter_alerts().filter_map(|alert| match alert.cause {
        Cause::InsideZone { kind, .. } if !alert.is_clearing => {
            Some((kind, alert.escalation_count))
        }
        _ => None,
    }))
}

#[test]
fn each_kind_of_unit_keeps_out_of_its_kinds_of_zone() {
    let (drop, no_fly) = ((ZoneKind::DropZone, 0), (ZoneKind::NoFlyZone, 0));
    let stand_down = Some(StandDown { time_ms: None });
    for (kind, stand_down, elapsed_ms, expected) in [
        (UnitKind::Crew, None, 0, vec![drop]),
        (UnitKind::Crew, None, 600_000, vec![drop]),
        (UnitKind::Crew, stand_down, 0, vec![drop]),
        (UnitKind::Crew, stand_down, 600_000, vec![]),
        (UnitKind::Drone, None, 0, vec![drop, no_fly]),
        (UnitKind::Drone, stand_down, 0, vec![drop]),
        (UnitKind::Aircraft, None, 0, vec![no_fly]),
        (UnitKind::Repeater, None, 0, vec![]),
    ] {
        let mut monitor = AlertMonitor::new(AlertConfig::default(), SLOT_MS);
        let kinds = [
            ZoneKind::SafetyZone,
            ZoneKind::DropZone,
            ZoneKind::NoFlyZone,
            ZoneKind::SpotFire,
        ];
        monitor.set_zones(
            kinds
                .map(|kind| make_zone(kind as u8, kind, make_square()))
                .into(),
        );
        let unit = MonitoredUnit {
            stand_down,
            ..make_unit(kind, 100.0)
        };
        let alerts = run_pass(&mut monitor, unit, elapsed_ms);
        assert_eq!(alerts, expected, "{kind:?} {stand_down:?} {elapsed_ms}");
    }
}

#[test]
fn alert_ends_only_with_the_zone_or_a_position_well_outside() {
    let mut monitor = AlertMonitor::new(AlertConfig::default(), SLOT_MS);
    monitor.set_zones(vec![make_zone(0, ZoneKind::DropZone, make_square())]);
    let raised = [(ZoneKind::DropZone, 0)];
    let mut move_crew = |north_m| run_pass(&mut monitor, make_unit(UnitKind::Crew, north_m), 0);
    assert_eq!(move_crew(-5.0), []);
    assert_eq!(move_crew(5.0), raised);
    assert_eq!(move_crew(-5.0), raised);
    assert_eq!(move_crew(-15.0), []);
    assert_eq!(move_crew(5.0), raised);
    let lost = MonitoredUnit {
        entry: None,
        ..make_unit(UnitKind::Crew, 0.0)
    };
    assert_eq!(run_pass(&mut monitor, lost, 0), raised);
    monitor.set_zones(vec![make_zone(1, ZoneKind::DropZone, make_square())]);
    assert_eq!(run_pass(&mut monitor, lost, 0), []);
    let alerts = run_pass(&mut monitor, make_unit(UnitKind::Crew, 5.0), 0);
    assert_eq!(alerts, raised);
    // An acknowledgement of the first zone's alert does not cover the second's.
    let confirmed = monitor.iter_alerts().find(|alert| !alert.is_clearing);
    assert_eq!(confirmed.unwrap().occurrence_number, 2);
}

#[test]
fn each_of_two_overlapping_zones_has_its_own_alert() {
    for kind in [ZoneKind::DropZone, ZoneKind::NoFlyZone] {
        let mut monitor = AlertMonitor::new(AlertConfig::default(), SLOT_MS);
        let zones = [1, 2].map(|number| make_zone(number, kind, make_square()));
        for zone_count in [1, 2] {
            monitor.set_zones(zones[..zone_count].to_vec());
            run_pass(&mut monitor, make_unit(UnitKind::Drone, 100.0), 0);
        }
        let alerts =
            (monitor.iter_alerts()).map(|alert| (alert.cause.get_zone(), alert.occurrence_number));
        assert_eq!(
            Vec::from_iter(alerts),
            [(Some(zones[0].id), 1), (Some(zones[1].id), 2)]
        );
    }
}

#[test]
fn offset_leads_to_the_nearest_edge_of_each_shape() {
    let line = ZoneShape::Line(make_square().get_vertices().to_vec());
    for (shape, position_m, expected) in [
        (make_square(), [-300.0, 100.0], (false, 300.0, 0.0)),
        (make_square(), [200.0, 370.0], (true, 30.0, 90.0)),
        (make_circle(100), [0.0, 300.0], (false, 200.0, 270.0)),
        (make_circle(100), [-60.0, 0.0], (true, 40.0, 180.0)),
        (make_circle(0), [-300.0, -300.0], (false, 424.0, 45.0)),
        // The line has no edge from its end to its start.
        (line, [150.0, 10.0], (false, 150.0, 180.0)),
    ] {
        let zone = make_zone(0, ZoneKind::SafetyZone, shape);
        let offset = zone.measure_offset(&make_fix(position_m, 0.0)).unwrap();
        assert!(
            offset.is_inside == expected.0
                && (offset.edge.distance_m - expected.1).abs() < 1.5
                && (offset.edge.bearing_deg - expected.2).abs() < 1.0,
            "{offset:?} from {position_m:?}"
        );
    }
}

#[test]
fn only_a_course_into_the_zone_enters_it() {
    for shape in [make_square(), make_circle(100)] {
        let zone = make_zone(0, ZoneKind::NoFlyZone, shape);
        for (east_m, north_mps, expected) in [
            (50.0, 20.0, true),
            (50.0, 100.0, true),
            (50.0, 5.0, false),
            (50.0, 0.0, false),
            (50.0, -20.0, false),
            (-150.0, 20.0, false),
        ] {
            let fix = make_fix([-300.0, east_m], north_mps);
            assert_eq!(zone.is_entered_within(&fix, 20.0), expected, "{fix:?}");
        }
    }
}
