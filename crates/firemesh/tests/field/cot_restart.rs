//! A TAK client on UDP lists an alert until it is cancelled, also across the node's restart.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Instant;

use firemesh_node::alert_log::read_alert_log;
use firemesh_node::alerts::{AlertChange, AlertKind};

use crate::clients::CotEvent;
use crate::fleet::{Fleet, STARTUP_TIMEOUT, wait_until};
use crate::perimeters::{INSIDE_MINUTES, OUTSIDE_MINUTES, submit_fire, write_fire};
use crate::receiver::{Receiver, format_epoch};

#[test]
fn alert_that_ended_while_the_node_was_down_is_cancelled() {
    assert_cancellation_after_restart("");
}

#[test]
fn alert_of_a_kind_that_is_no_longer_sent_is_cancelled() {
    assert_cancellation_after_restart("output.cot.alert_kinds = []");
}

/// The second boot has `added_config` too.
fn assert_cancellation_after_restart(added_config: &str) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let receivers = [OUTSIDE_MINUTES, INSIDE_MINUTES].map(Receiver::start_stationary);
    let config = format!(
        "{}\noutput.cot.udp_destination = '{}'",
        receivers[0].format_config(),
        socket.local_addr().unwrap()
    );
    let latest_types = Arc::new(Mutex::new(BTreeMap::new()));
    let shared_types = Arc::clone(&latest_types);
    thread::spawn(move || {
        let mut datagram = [0; 65_536];
        while let Ok(length) = socket.recv(&mut datagram) {
            let event = CotEvent(String::from_utf8(datagram[..length].to_vec()).unwrap());
            let [uid, event_type] = ["uid", "type"].map(|name| event.get_attribute(name));
            shared_types.lock().unwrap().insert(uid, event_type);
        }
    });
    let wait_for_type = |expected: &str| {
        wait_until(expected, 2 * STARTUP_TIMEOUT, || {
            let types = latest_types.lock().unwrap();
            (types.get("firemesh-inside_burned_ground-2")? == expected).then_some(())
        })
    };

    let fleet = Fleet::enroll();
    let alpha = fleet.start_configured_node("units/0000-alpha", &config);
    let charlie = fleet.start_node("units/0002-charlie", &receivers[1]);
    alpha.wait_until_live("Charlie");
    submit_fire(&fleet, &alpha);
    wait_for_type("b-a-g");
    wait_until("the alert is logged", STARTUP_TIMEOUT, || {
        let log = read_alert_log(&fleet.get_path("units/0000-alpha/state"), |_| true);
        log.unwrap().0.pop()
    });
    drop(alpha);

    // Without its stored positions, the node never raises the alert again.
    std::fs::remove_file(fleet.get_path("units/0000-alpha/state/picture")).unwrap();
    receivers[1].set_script(|time_ms| format_epoch(time_ms, OUTSIDE_MINUTES));
    charlie.wait_for_unit("Charlie", STARTUP_TIMEOUT, |unit| {
        unit.latitude_deg < 44.0 + 4.0 / 60.0
    });
    let config = format!("{config}\n{added_config}");
    let _alpha = fleet.start_configured_node("units/0000-alpha", &config);
    wait_for_type("b-a-o-can");
}

#[test]
fn cancellation_that_a_kill_prevented_is_sent_after_the_restart() {
    let receivers = [OUTSIDE_MINUTES, INSIDE_MINUTES].map(Receiver::start_stationary);
    let fleet = Fleet::enroll();
    // Without a UDP output, the first boot sends no cancellation, whenever it is killed.
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let _charlie = fleet.start_node("units/0002-charlie", &receivers[1]);
    alpha.wait_until_live("Charlie");
    submit_fire(&fleet, &alpha);
    let wait_for_change = |change| {
        wait_until("the change is logged", STARTUP_TIMEOUT, || {
            let log = read_alert_log(&fleet.get_path("units/0000-alpha/state"), |entry| {
                (entry.change, entry.alert.kind) == (change, AlertKind::InsideBurnedGround)
            });
            log.unwrap().0.pop()
        })
    };
    wait_for_change(AlertChange::Raised);
    receivers[1].set_script(|time_ms| format_epoch(time_ms, OUTSIDE_MINUTES));
    wait_for_change(AlertChange::Cleared);
    drop(alpha);

    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(STARTUP_TIMEOUT)).unwrap();
    let config = format!(
        "{}\noutput.cot.udp_destination = '{}'",
        receivers[0].format_config(),
        socket.local_addr().unwrap()
    );
    let _alpha = fleet.start_configured_node("units/0000-alpha", &config);
    let deadline = Instant::now() + 2 * STARTUP_TIMEOUT;
    loop {
        assert!(Instant::now() < deadline, "the alert was not cancelled");
        let mut datagram = [0; 65_536];
        let length = socket.recv(&mut datagram).unwrap();
        let event = CotEvent(String::from_utf8(datagram[..length].to_vec()).unwrap());
        let attributes = ["uid", "type"].map(|name| event.get_attribute(name));
        if attributes == ["firemesh-inside_burned_ground-2", "b-a-o-can"] {
            break;
        }
    }
}

#[test]
fn node_signs_after_a_start_without_its_cot_interface() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(OUTSIDE_MINUTES));
    let config = format!(
        "{}\noutput.cot.udp_destination = '127.0.0.1:9'\noutput.cot.udp_interface = 'absent0'",
        receiver.format_config()
    );
    let alpha = fleet.start_configured_node("units/0000-alpha", &config);
    alpha.wait_until_live("Alpha");
}

#[test]
fn node_warns_of_a_basemap_without_tiles() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(OUTSIDE_MINUTES));
    let directory = fleet.get_path("tiles");
    std::fs::create_dir(&directory).unwrap();
    let config = format!(
        "{}\napi.basemap.directory = {directory:?}",
        receiver.format_config()
    );
    let alpha = fleet.start_configured_node("units/0000-alpha", &config);
    let expected = format!("api.basemap.directory = {directory:?} holds no tiles");
    wait_until(&expected, STARTUP_TIMEOUT, || {
        alpha.read_log().contains(&expected).then_some(())
    });
}

#[test]
fn restart_cancels_no_alert_of_a_kind_that_is_not_sent() {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(STARTUP_TIMEOUT)).unwrap();
    let receivers = [OUTSIDE_MINUTES, INSIDE_MINUTES].map(Receiver::start_stationary);
    let fleet = Fleet::enroll();
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let _charlie = fleet.start_node("units/0002-charlie", &receivers[1]);
    alpha.wait_until_live("Charlie");
    submit_fire(&fleet, &alpha);
    wait_until("the alert is logged", STARTUP_TIMEOUT, || {
        let log = read_alert_log(&fleet.get_path("units/0000-alpha/state"), |_| true);
        log.unwrap().0.pop()
    });
    drop(alpha);

    let config = format!(
        "{}\noutput.cot.udp_destination = '{}'\noutput.cot.alert_kinds = ['drone_conflict']",
        receivers[0].format_config(),
        socket.local_addr().unwrap()
    );
    let _alpha = fleet.start_configured_node("units/0000-alpha", &config);
    // The earlier boot's gaps are cancelled with its alerts, three times each.
    let mut cancellation_count = 0;
    let deadline = Instant::now() + 2 * STARTUP_TIMEOUT;
    while cancellation_count < 3 {
        assert!(Instant::now() < deadline, "no gap was cancelled");
        let mut datagram = [0; 65_536];
        let length = socket.recv(&mut datagram).unwrap();
        let event = CotEvent(String::from_utf8(datagram[..length].to_vec()).unwrap());
        let [uid, event_type] = ["uid", "type"].map(|name| event.get_attribute(name));
        assert_ne!(uid, "firemesh-inside_burned_ground-2");
        cancellation_count +=
            u8::from(uid == "firemesh-catching_up-0" && event_type == "b-a-o-can");
    }
}

#[test]
fn shape_of_an_earlier_boots_perimeter_is_deleted() {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(STARTUP_TIMEOUT)).unwrap();
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(OUTSIDE_MINUTES));
    let config = format!(
        "{}\noutput.cot.udp_destination = '{}'",
        receiver.format_config(),
        socket.local_addr().unwrap()
    );
    let wait_for_event = |expected_uid: &str| {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        let mut datagram = [0; 65_536];
        loop {
            assert!(Instant::now() < deadline, "no event {expected_uid}");
            let length = socket.recv(&mut datagram).unwrap();
            let event = CotEvent(String::from_utf8(datagram[..length].to_vec()).unwrap());
            if event.get_attribute("uid") == expected_uid {
                break;
            }
        }
    };
    let alpha = fleet.start_configured_node("units/0000-alpha", &config);
    submit_fire(&fleet, &alpha);
    wait_for_event("firemesh-perimeter-1");
    let count_path = fleet.get_path("units/0000-alpha/state/cot-shape-count");
    wait_until("the count is stored", STARTUP_TIMEOUT, || {
        count_path.metadata().ok().filter(|file| file.len() == 2)
    });
    drop(alpha);

    // This boot stores a perimeter of one shape, and sends no CoT.
    let alpha = fleet.start_node("units/0000-alpha", &receiver);
    write_fire(&fleet, "second", 11, &[[4.0, 7.0]]);
    fleet.run_command("authority perimeter authority second.geojson --output second");
    alpha.submit_records(&fleet.get_path("second/records.bin"));
    drop(alpha);

    let _alpha = fleet.start_configured_node("units/0000-alpha", &config);
    wait_for_event("firemesh-perimeter-1-delete");
}
