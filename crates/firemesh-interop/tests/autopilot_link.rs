//! A MAVLink link that carries more than the unit's own autopilot.

use std::ops::Range;

use firemesh_interop::mavlink::{AutopilotMonitor, MavMessage, MessageSource};
use firemesh_types::Monotonic;
use mavlink::MavHeader;
use mavlink::dialects::common::{
    GLOBAL_POSITION_INT_DATA, HEARTBEAT_DATA, MavAutopilot, MavModeFlag, MavState,
};

const HEADER: MavHeader = MavHeader {
    system_id: 1,
    component_id: 1,
    sequence: 0,
};
const INTERVAL_MS: usize = 200;

/// When it sends, its uptime at time zero, and its distance north in metres.
type Sender = (Range<i64>, i64, i32);

fn to_monotonic(time_ms: i64) -> Monotonic {
    Monotonic::from_micros(time_ms as u64 * 1000)
}

fn make_estimate(uptime_ms: i64, north_m: i32) -> MavMessage {
    MavMessage::GLOBAL_POSITION_INT(GLOBAL_POSITION_INT_DATA {
        time_boot_ms: uptime_ms as u32,
        lat: 342_000_000 + 90 * north_m,
        lon: -1_181_000_000,
        ..GLOBAL_POSITION_INT_DATA::default()
    })
}

/// Returns the periods in which each sender's estimates are read.
fn list_read_periods(senders: &[Sender]) -> Vec<Vec<(i64, i64)>> {
    let mut monitor = AutopilotMonitor::new(1);
    let mut periods = vec![Vec::<(i64, i64)>::new(); senders.len()];
    for time_ms in (0..60_000).step_by(INTERVAL_MS) {
        for ((range_ms, uptime_ms, north_m), periods) in senders.iter().zip(&mut periods) {
            let estimate = make_estimate(uptime_ms + time_ms, *north_m);
            if range_ms.contains(&time_ms)
                && monitor.identify_source(to_monotonic(time_ms), HEADER, &estimate)
                    == MessageSource::OwnAutopilot
            {
                let previous = periods.pop_if(|&mut (_, end_ms)| end_ms == time_ms);
                periods.push((
                    previous.map_or(time_ms, |(start_ms, _)| start_ms),
                    time_ms + INTERVAL_MS as i64,
                ));
            }
        }
    }
    periods
}

#[test]
fn second_vehicle_with_the_system_id_is_never_read() {
    for (uptime_ms, north_m) in [(500_000, 60), (1_300_000, 60), (500_000, 0), (900_000, 60)] {
        let periods = list_read_periods(&[
            (0..60_000, 900_000, 0),
            (20_000..30_000, uptime_ms, north_m),
        ]);
        let [(0, ..=20_400), (30_000..=33_200, 60_000)] = periods[0][..] else {
            panic!("{periods:?} for {uptime_ms} ms, {north_m} m");
        };
        assert_eq!(periods[1], []);
    }
}

#[test]
fn second_vehicle_does_not_replace_an_autopilot_that_reboots() {
    let periods = list_read_periods(&[
        (0..25_000, 900_000, 0),
        (20_000..45_000, 500_000, 60),
        (40_000..60_000, -35_000, 0),
    ]);
    assert_eq!(periods, [vec![(0, 20_200)], vec![], vec![(48_000, 60_000)]]);
}

#[test]
fn of_two_vehicles_at_the_start_the_one_that_stays_is_read() {
    let periods = list_read_periods(&[(0..20_000, 900_000, 0), (0..60_000, 500_000, 60)]);
    assert_eq!(periods, [vec![(0, 200)], vec![(23_000, 60_000)]]);
}

#[test]
fn one_autopilot_is_read_over_two_paths_after_a_reboot_and_around_a_spike() {
    let periods = list_read_periods(&[(0..60_000, 900_000, 0), (5000..60_000, 899_400, 0)]);
    assert_eq!(periods, [[(0, 60_000)], [(5000, 60_000)]]);
    let periods = list_read_periods(&[(0..20_000, 900_000, 0), (22_000..60_000, -20_000, 0)]);
    assert_eq!(periods, [[(0, 20_000)], [(23_600, 60_000)]]);
    let periods = list_read_periods(&[(0..5000, 0, 0), (5000..6000, 0, 100), (6000..60_000, 0, 0)]);
    assert_eq!(periods, [vec![(0, 5000)], vec![], vec![(6000, 60_000)]]);
}

#[test]
fn backlog_of_a_second_path_makes_no_second_vehicle() {
    // The first path loses the estimates of `lost_ms`, so their copies look new.
    for (stall_ms, lost_ms) in [(2000, 0..0), (5000, 0..0), (3500, 20_000..23_000)] {
        let mut monitor = AutopilotMonitor::new(1);
        let mut copied_ms = 0;
        for time_ms in (0..60_000).step_by(INTERVAL_MS) {
            let mut identify_source = |sent_ms| {
                monitor.identify_source(to_monotonic(time_ms), HEADER, &make_estimate(sent_ms, 0))
            };
            if !lost_ms.contains(&time_ms) {
                let is_read = identify_source(time_ms) == MessageSource::OwnAutopilot;
                let may_be_ambiguous = !lost_ms.is_empty() && (23_000..32_000).contains(&time_ms);
                assert!(
                    is_read || may_be_ambiguous,
                    "{stall_ms} ms, at {time_ms} ms"
                );
            }
            // The backlog drains at twice the rate.
            for _ in 0..2 {
                if copied_ms <= time_ms && !(20_000..20_000 + stall_ms).contains(&time_ms) {
                    identify_source(copied_ms);
                    copied_ms += INTERVAL_MS as i64;
                }
            }
        }
    }
}

#[test]
fn estimate_of_an_autopilot_without_an_uptime_is_no_late_copy() {
    let mut monitor = AutopilotMonitor::new(1);
    for time_ms in (0..9000).step_by(INTERVAL_MS) {
        let source = monitor.identify_source(to_monotonic(time_ms), HEADER, &make_estimate(0, 0));
        assert_eq!(source, MessageSource::OwnAutopilot, "at {time_ms} ms");
    }
}

#[test]
fn stalled_link_and_drifting_clock_make_no_second_vehicle() {
    for (stall_ms, drift_ppm) in [(2500, 0), (8000, 0), (0, -500), (0, 500)] {
        let mut monitor = AutopilotMonitor::new(1);
        for sent_ms in (0..30_000_000).step_by(INTERVAL_MS) {
            let received_ms = if sent_ms < 5000 {
                sent_ms
            } else {
                sent_ms.max(5000 + stall_ms)
            };
            let estimate = make_estimate(sent_ms + sent_ms * drift_ppm / 1_000_000, 0);
            let source = monitor.identify_source(to_monotonic(received_ms), HEADER, &estimate);
            assert_eq!(source, MessageSource::OwnAutopilot, "at {sent_ms} ms");
        }
    }
}

#[test]
fn vehicle_is_on_the_ground_only_while_its_heartbeat_says_so() {
    let armed = MavModeFlag::MAV_MODE_FLAG_SAFETY_ARMED;
    for (base_mode, system_status, expected) in [
        (MavModeFlag::empty(), MavState::MAV_STATE_CRITICAL, true),
        (MavModeFlag::empty(), MavState::MAV_STATE_ACTIVE, false),
        (armed, MavState::MAV_STATE_STANDBY, true),
        (armed, MavState::MAV_STATE_ACTIVE, false),
        (armed, MavState::MAV_STATE_CRITICAL, false),
    ] {
        let mut monitor = AutopilotMonitor::new(1);
        let heartbeat = MavMessage::HEARTBEAT(HEARTBEAT_DATA {
            autopilot: MavAutopilot::MAV_AUTOPILOT_ARDUPILOTMEGA,
            base_mode,
            system_status,
            ..HEARTBEAT_DATA::default()
        });
        monitor.identify_source(to_monotonic(0), HEADER, &heartbeat);
        let results = [1000, 4000].map(|time_ms| monitor.is_on_ground(to_monotonic(time_ms)));
        assert_eq!(results, [expected, false], "{heartbeat:?}");
    }
}
