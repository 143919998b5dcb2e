//! The health reports, their ages and warnings, and the units without a standby.

use firemesh_dissemination::state::selector::encode_range;
use firemesh_node::api::fleet::{Fleet, FleetWarning};
use firemesh_node::shared::NodeState;
use firemesh_types::*;

use crate::Server;
use crate::incident::{SLOT_MS, START_TIME_MS, to_degrees};
use crate::responses::assert_matches_openapi;

const SLOT: Slot = START_TIME_MS as Slot / SLOT_MS as Slot;

/// Enrols a live unit `east_km` from the origin, and returns a healthy report of it.
fn add_unit(state: &mut NodeState, kind: UnitKind, net: &str, east_km: f64) -> HealthReport {
    let unit = UnitId(state.units.len() as u16);
    let (key, callsign) = (KeyId { unit, epoch: 0 }, format!("Unit {unit}"));
    state.apply_event(&FeedEvent::Enrolled(UnitProfile {
        unit,
        callsign,
        kind,
    }));
    let [latitude_deg, longitude_deg] = to_degrees([0.0, 1000.0 * east_km]);
    let fix = firemesh_node::api::topology::to_fix([latitude_deg, longitude_deg]);
    state.apply_event(&FeedEvent::Shown(PictureEntry {
        key,
        sequence: SLOT,
        hash: [0; 16],
        report: Report {
            fix: fix.map(|fix| Fix {
                time_ms: START_TIME_MS,
                ..fix
            }),
            has_fix: true,
        },
        trust: Trust::Trusted,
        suspicion: None,
        is_from_before_restart: false,
        age_offset_ms: 0,
    }));
    HealthReport {
        key,
        sequence: SLOT,
        health: UnitHealth {
            device: DeviceHealth::new(Some(21)),
            neighbour_count: Some(2),
            loss_percent: Some(49),
        },
        net: Some(net.to_owned()),
        range_codes: [1500.0, 6000.0].map(encode_range),
        unheard: Vec::new(),
    }
}

/// Returns the answer of a node that has only the units and the reports that `add_units` makes.
fn fetch_fleet(add_units: impl FnOnce(&mut NodeState) -> Vec<HealthReport>) -> Fleet {
    let server = Server::start(0, "stale_after_ms = 60000").unwrap();
    server.node.update_state(|state| {
        for report in add_units(state) {
            state.apply_event(&FeedEvent::HealthReported(Box::new(report)));
        }
    });
    assert_matches_openapi(&server);
    serde_json::from_value(server.get_json("/v1/fleet")).unwrap()
}

/// Returns the dependents of a repeater between two camps of the net "a", with a second repeater beside it.
fn count_dependents(edit_second: impl FnOnce(&mut Vec<HealthReport>)) -> usize {
    let fleet = fetch_fleet(|state| {
        let mut reports = vec![add_unit(state, UnitKind::Repeater, "a", 0.0)];
        for east_km in [-5.4, -5.2, -5.0, 5.0, 5.2] {
            reports.push(add_unit(state, UnitKind::Crew, "a", east_km));
        }
        reports.push(add_unit(state, UnitKind::Repeater, "a", 0.1));
        edit_second(&mut reports);
        reports
    });
    let repeater = &fleet.units[0];
    assert_eq!(
        repeater.warnings == [FleetWarning::NoStandby],
        repeater.dependent_count > 0
    );
    repeater.dependent_count
}

#[test]
fn repeater_has_a_standby_only_in_its_own_net_and_over_links_that_work() {
    assert_eq!(count_dependents(|_| {}), 0);
    assert_eq!(count_dependents(|reports| reports.truncate(6)), 0);
    assert_eq!(count_dependents(|reports| reports[6].net = None), 2);
    assert_eq!(
        count_dependents(|reports| reports[6].health.neighbour_count = None),
        2
    );
    assert_eq!(
        count_dependents(|reports| reports[6].unheard = vec![UnitId(4), UnitId(5)]),
        2
    );
}

#[test]
fn report_has_its_warnings_and_its_true_age_and_counts_only_under_the_shown_key() {
    let fleet = fetch_fleet(|state| {
        let mut reports = [(); 6].map(|()| add_unit(state, UnitKind::Crew, "a", 0.0));
        reports[0].sequence -= 1200;
        reports[1].sequence += 1;
        reports[2].health.neighbour_count = Some(1);
        reports[3].health.loss_percent = Some(75);
        reports[4].health.device.battery_percent = Some(20);
        reports[5].key.epoch = 1;
        add_unit(state, UnitKind::Viewer, "a", 0.0);
        reports.into()
    });
    let get_age_ms = |index: usize| fleet.units[index].report.as_ref().unwrap().age_ms;
    assert_eq!(get_age_ms(0), get_age_ms(2).map(|age_ms| age_ms + 600_000));
    assert_eq!((get_age_ms(1), get_age_ms(2).is_some()), (None, true));
    assert!(fleet.units[5].report.is_none());
    use FleetWarning::*;
    assert_eq!(
        Vec::from_iter(fleet.units.iter().map(|unit| &unit.warnings[..])),
        [
            &[][..],
            &[],
            &[FewNeighbours],
            &[HighLoss],
            &[LowBattery],
            &[]
        ]
    );
}
