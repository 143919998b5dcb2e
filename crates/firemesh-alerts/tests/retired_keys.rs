//! A later position under a retired key can raise a crew's alert, and can neither end nor lower one.

mod common;

use common::*;
use firemesh_alerts::*;
use firemesh_types::{UnitId, UnitKind};

/// Runs a pass every 5 s. Each step is how far east of the fire's western edge the entry and the report are.
/// Returns whether the crew is inside burned ground after each, and whether a report says so.
fn run_passes<const COUNT: usize>(
    steps: [(f64, Option<f64>); COUNT],
) -> [Option<(bool, bool)>; COUNT] {
    let mut monitor = AlertMonitor::new(AlertConfig::default(), SLOT_MS);
    let square_m = [[0.0, 0.0], [0.0, 1000.0], [1000.0, 1000.0], [1000.0, 0.0]];
    monitor.set_burned_ground(Some(BurnedGround::new(&make_perimeter(&[&square_m]))));
    let mut now_ms = NOW_MS;
    steps.map(|(entry_east_m, report_east_m)| {
        now_ms += 5000;
        let make_position = |east_m| make_entry(0, now_ms, [500.0, east_m, 0.0], [0.0; 3]);
        let report = report_east_m.map(|east_m| (UnitId(0), make_position(east_m)));
        monitor.set_retired_key_reports(report.into_iter().collect());
        let units = [to_monitored_unit(
            UnitKind::Crew,
            &make_position(entry_east_m),
        )];
        monitor.update_alerts(&units, to_pass_time(now_ms));
        monitor.iter_alerts().next().map(|alert| {
            let is_inside = matches!(alert.cause, Cause::InsideBurnedGround(_));
            (is_inside, alert.retired_key_report.is_some())
        })
    })
}

#[test]
fn report_raises_an_alert_that_no_later_report_ends_or_lowers() {
    let reports = [
        None,
        Some(-50.0),
        Some(200.0),
        Some(-50.0),
        Some(-900.0),
        Some(-900.0),
    ];
    let inside = Some((true, true));
    assert_eq!(
        run_passes(reports.map(|report| (-220.0, report))),
        [None, Some((false, true)), inside, inside, inside, inside]
    );
}

#[test]
fn report_neither_ends_nor_moves_the_alert_of_the_entry() {
    let steps = [None, Some(-900.0), Some(-50.0), Some(400.0)].map(|report| (200.0, report));
    assert_eq!(run_passes(steps), [Some((true, false)); 4]);
}

#[test]
fn position_under_a_new_key_ends_the_alert_of_a_report() {
    assert_eq!(
        run_passes([(-220.0, Some(200.0)), (-220.0, None)]),
        [Some((true, true)), None]
    );
}
