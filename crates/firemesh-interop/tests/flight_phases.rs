//! Landings and crashes, as ArduCopter and PX4 report them.

use std::time::Duration;

use firemesh_interop::mavlink::{
    FlightMonitor, FlightPhase, MavMessage, TrafficRequester, decode_estimate,
};
use firemesh_types::Monotonic;
use mavlink::MavHeader;
use mavlink::dialects::common::MavLandedState::*;
use mavlink::dialects::common::*;

#[derive(Clone, Copy)]
struct Vehicle {
    is_armed: bool,
    status: MavState,
    landed_state: MavLandedState,
    north_m: i32,
    descent_mps: i16,
    north_mps: i16,
}

const PARKED: Vehicle = Vehicle {
    is_armed: false,
    status: MavState::MAV_STATE_STANDBY,
    landed_state: MAV_LANDED_STATE_ON_GROUND,
    north_m: 0,
    descent_mps: 0,
    north_mps: 0,
};
const FLYING: Vehicle = Vehicle {
    is_armed: true,
    status: MavState::MAV_STATE_ACTIVE,
    landed_state: MAV_LANDED_STATE_IN_AIR,
    ..PARKED
};

#[derive(Default)]
struct Link {
    monitor: FlightMonitor,
    now: Monotonic,
    height_m: i32,
}

impl Link {
    fn send_message(&mut self, message: &MavMessage) {
        let header = MavHeader {
            system_id: 1,
            component_id: 1,
            sequence: 0,
        };
        (self.monitor).observe_message(self.now, message, decode_estimate(header, 1, message));
    }

    /// Returns the phase at the end.
    fn report_vehicle(&mut self, vehicle: Vehicle, duration_s: u32) -> Option<FlightPhase> {
        for _ in 0..duration_s {
            self.now = self.now + Duration::from_secs(1);
            self.height_m -= i32::from(vehicle.descent_mps);
            let mut base_mode = MavModeFlag::empty();
            base_mode.set(MavModeFlag::MAV_MODE_FLAG_SAFETY_ARMED, vehicle.is_armed);
            self.send_message(&MavMessage::HEARTBEAT(HEARTBEAT_DATA {
                base_mode,
                system_status: vehicle.status,
                ..Default::default()
            }));
            self.send_message(&MavMessage::EXTENDED_SYS_STATE(EXTENDED_SYS_STATE_DATA {
                landed_state: vehicle.landed_state,
                ..Default::default()
            }));
            self.send_message(&MavMessage::GLOBAL_POSITION_INT(GLOBAL_POSITION_INT_DATA {
                lat: 440_000_000 + vehicle.north_m * 90,
                lon: -1_213_000_000,
                alt: self.height_m * 1000,
                vx: vehicle.north_mps * 100,
                vz: vehicle.descent_mps * 100,
                ..Default::default()
            }));
        }
        self.monitor.get_phase(self.now)
    }
}

fn start_flight() -> Link {
    let mut link = Link::default();
    link.report_vehicle(PARKED, 1);
    assert_eq!(
        link.report_vehicle(descend(FLYING, -2), 10),
        Some(FlightPhase::Armed)
    );
    link
}

fn descend(vehicle: Vehicle, descent_mps: i16) -> Vehicle {
    Vehicle {
        descent_mps,
        ..vehicle
    }
}

fn assert_down(phase: Option<FlightPhase>, expected_text: &str) {
    assert!(
        matches!(&phase, Some(FlightPhase::Down(cause)) if cause.contains(expected_text)),
        "{phase:?}"
    );
}

#[test]
fn gentle_landing_counts_also_after_a_dive_and_under_a_failsafe() {
    let mut link = start_flight();
    link.report_vehicle(
        Vehicle {
            descent_mps: 8,
            ..FLYING
        },
        3,
    );
    link.report_vehicle(
        Vehicle {
            descent_mps: 1,
            ..FLYING
        },
        8,
    );
    let landed = Vehicle {
        status: MavState::MAV_STATE_CRITICAL,
        ..PARKED
    };
    assert_eq!(link.report_vehicle(landed, 1), None);
    assert_eq!(link.report_vehicle(landed, 2), Some(FlightPhase::Landed));
    assert_eq!(
        link.monitor.get_phase(link.now + Duration::from_secs(4)),
        None
    );
    assert_eq!(link.report_vehicle(FLYING, 1), Some(FlightPhase::Armed));
}

#[test]
fn crash_is_no_landing_although_the_autopilot_reports_the_ground() {
    let mut link = start_flight();
    link.send_message(&MavMessage::STATUSTEXT(STATUSTEXT_DATA {
        severity: MavSeverity::MAV_SEVERITY_EMERGENCY,
        text: "Crash: Disarming".into(),
        ..Default::default()
    }));
    assert_down(link.report_vehicle(PARKED, 60), "Crash");

    let mut link = start_flight();
    link.report_vehicle(
        Vehicle {
            descent_mps: 12,
            ..FLYING
        },
        1,
    );
    link.report_vehicle(FLYING, 2);
    assert_down(link.report_vehicle(PARKED, 3), "descended");

    let mut link = start_flight();
    assert_eq!(
        link.report_vehicle(
            Vehicle {
                descent_mps: 15,
                ..PARKED
            },
            9
        ),
        None
    );
    assert_down(link.report_vehicle(PARKED, 3), "descended");

    let terminated = Vehicle {
        status: MavState::MAV_STATE_FLIGHT_TERMINATION,
        ..PARKED
    };
    assert_down(start_flight().report_vehicle(terminated, 3), "termination");
    assert_down(
        start_flight().report_vehicle(
            Vehicle {
                north_m: 900,
                ..PARKED
            },
            3,
        ),
        "from its takeoff",
    );
}

#[test]
fn vehicle_is_parked_only_if_its_autopilot_says_so() {
    assert_eq!(Link::default().report_vehicle(PARKED, 10), None);
    assert_eq!(
        Link::default().report_vehicle(PARKED, 16),
        Some(FlightPhase::Parked)
    );
    let unknown = Vehicle {
        landed_state: MAV_LANDED_STATE_UNDEFINED,
        ..PARKED
    };
    assert_eq!(start_flight().report_vehicle(unknown, 60), None);
}

#[test]
fn landed_state_and_position_are_requested_only_while_they_are_missing() {
    let mut link = start_flight();
    assert!(link.monitor.poll_requests(link.now, 1).is_empty());
    link.now = link.now + Duration::from_secs(4);
    link.send_message(&MavMessage::HEARTBEAT(HEARTBEAT_DATA::default()));
    let requests = link.monitor.poll_requests(link.now, 1);
    assert_eq!(
        Vec::from_iter(requests.iter().map(get_requested_id)),
        [245.0, 33.0]
    );
    assert!(link.monitor.poll_requests(link.now, 1).is_empty());
}

fn get_requested_id(request: &MavMessage) -> f32 {
    match request {
        MavMessage::COMMAND_LONG(command) => command.param1,
        _ => panic!("{request:?}"),
    }
}

#[test]
fn traffic_is_requested_from_an_autopilot_that_is_heard_and_again_later() {
    let (mut requester, start) = (TrafficRequester::default(), Monotonic::default());
    assert!(requester.poll_request(start, 1).is_none());
    for (time_s, expected) in [(1, Some(246.0)), (2, None), (11, Some(246.0))] {
        requester.count_message();
        let request = requester.poll_request(start + Duration::from_secs(time_s), 1);
        assert_eq!(request.as_ref().map(get_requested_id), expected);
    }
}

#[test]
fn sign_of_a_crash_outlasts_any_time_until_the_disarming() {
    let cruising = Vehicle {
        north_mps: 25,
        ..FLYING
    };
    for (vehicle, expected_text) in [
        (descend(FLYING, 20), "descended at"),
        (descend(FLYING, 4), "descended at"),
        (descend(PARKED, 2), "while disarmed"),
        (cruising, "abruptly"),
    ] {
        let mut link = start_flight();
        link.report_vehicle(vehicle, 6);
        link.report_vehicle(FLYING, 60);
        assert_down(link.report_vehicle(PARKED, 3), expected_text);
    }
}

#[test]
fn descent_during_a_silence_is_no_landing() {
    for lost_height_m in [0, 120] {
        let mut link = start_flight();
        link.report_vehicle(descend(FLYING, 1), 20);
        link.now = link.now + Duration::from_secs(6);
        link.height_m -= lost_height_m;
        match (lost_height_m, link.report_vehicle(PARKED, 3)) {
            (0, phase) => assert_eq!(phase, Some(FlightPhase::Landed)),
            (_, phase) => assert_down(phase, "no position in the descent"),
        }
    }
}

#[test]
fn restart_in_flight_measures_from_the_stored_takeoff_or_from_none() {
    let takeoff_deg = start_flight().monitor.get_takeoff_deg();
    for (takeoff_deg, north_m, descent_s, expected_text) in [
        (takeoff_deg, 0, 10, None),
        (takeoff_deg, 600, 10, Some("from its takeoff")),
        (takeoff_deg, 0, 1, Some("restarted")),
        (None, 600, 10, Some("did not see the takeoff")),
    ] {
        let mut link = Link {
            monitor: FlightMonitor::new(takeoff_deg),
            ..Link::default()
        };
        link.report_vehicle(
            Vehicle {
                north_m: 600,
                ..FLYING
            },
            1,
        );
        link.report_vehicle(descend(Vehicle { north_m, ..FLYING }, 1), descent_s);
        let phase = link.report_vehicle(Vehicle { north_m, ..PARKED }, 3);
        match expected_text {
            Some(text) => assert_down(phase, text),
            None => assert_eq!(phase, Some(FlightPhase::Landed)),
        }
        assert_eq!(link.monitor.get_takeoff_deg(), None);
    }
}

#[test]
fn arming_without_motion_is_no_landing() {
    let mut link = Link::default();
    link.report_vehicle(PARKED, 1);
    link.report_vehicle(FLYING, 3);
    assert_eq!(link.report_vehicle(PARKED, 3), Some(FlightPhase::Unmoved));
}

#[test]
fn flight_whose_first_position_is_at_its_end_is_not_unmoved() {
    let mut link = Link::default();
    link.send_message(&MavMessage::HEARTBEAT(HEARTBEAT_DATA {
        base_mode: MavModeFlag::MAV_MODE_FLAG_SAFETY_ARMED,
        ..Default::default()
    }));
    link.now = link.now + Duration::from_secs(60);
    assert_down(link.report_vehicle(PARKED, 3), "had no position");
}

#[test]
fn gentle_descent_is_timed_by_the_autopilot_and_not_by_its_arrival() {
    // A backlog of 3 s that is read at once, and 0.4 s that arrive over 5 s.
    for (sample_count, arrival_interval_ms, is_landed) in [(15, 0, true), (2, 2500, false)] {
        let mut link = start_flight();
        link.report_vehicle(descend(FLYING, 4), 3);
        for index in 1..=sample_count {
            link.now = link.now + Duration::from_millis(arrival_interval_ms);
            link.send_message(&MavMessage::GLOBAL_POSITION_INT(GLOBAL_POSITION_INT_DATA {
                time_boot_ms: index * 200,
                lat: 440_000_000,
                lon: -1_213_000_000,
                alt: link.height_m * 1000,
                vz: 70,
                ..Default::default()
            }));
        }
        match (is_landed, link.report_vehicle(PARKED, 3)) {
            (true, phase) => assert_eq!(phase, Some(FlightPhase::Landed)),
            (false, phase) => assert_down(phase, "descended at"),
        }
    }
}
