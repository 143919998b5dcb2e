//! A receiver on another datum than WGS 84 may declare it only now and then.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, check_repeatedly, wait_until};
use crate::receiver::{Receiver, format_epoch, format_sentence, sleep_until_next_epoch};

const NAD27_DTM: &str = "GPDTM,NAS,,0.0,N,0.0600,E,0.0,W84";

fn declare_datum(receiver: &Receiver, dtm: &'static str) {
    receiver.set_script(move |time_ms| format_sentence(dtm) + &format_epoch(time_ms, 4.0));
}

/// Returns whether the first positions that `node` reads count as fixes.
fn wait_for_positions(node: &Node) -> bool {
    let get_state = || node.get_json("/v1/status")["position_source"]["state"].clone();
    wait_until("positions arrive", STARTUP_TIMEOUT, || {
        (get_state() != "no_data").then_some(())
    });
    let mut has_fix = false;
    check_repeatedly(Duration::from_secs(3), || has_fix |= get_state() == "fix");
    has_fix
}

#[test]
fn positions_await_the_datum_after_a_restart() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_silent());
    let wait_for_flag = |expected: bool| {
        let path = fleet.get_path("units/0000-alpha/state/other-datum");
        wait_until("the datum is stored", STARTUP_TIMEOUT, || {
            (path.exists() == expected).then_some(())
        })
    };
    declare_datum(&receiver, NAD27_DTM);
    let alpha = fleet.start_node("units/0000-alpha", &receiver);
    wait_for_flag(true);
    drop(alpha);

    receiver.set_script(|time_ms| format_epoch(time_ms, 4.0));
    let alpha = fleet.start_node("units/0000-alpha", &receiver);
    assert!(!wait_for_positions(&alpha));
    declare_datum(&receiver, "GPDTM,W84,,0.0,N,0.0,E,0.0,W84");
    wait_for_flag(false);
    alpha.wait_until_live("Alpha");
}

#[test]
fn receiver_is_asked_for_its_datum_before_its_first_position() {
    let (fleet, listener) = (Fleet::enroll(), TcpListener::bind("127.0.0.1:0").unwrap());
    let config = format!(
        "position.nmea.link = 'tcp:{}'",
        listener.local_addr().unwrap()
    );
    thread::spawn(move || {
        let mut stream = listener.accept().unwrap().0;
        stream.set_read_timeout(Some(STARTUP_TIMEOUT / 4)).unwrap();
        let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
        let is_asked = lines.any(|line| line == format_sentence("EIGNQ,DTM").trim_end());
        let mut text = String::from_iter(is_asked.then(|| format_sentence(NAD27_DTM)));
        while stream.write_all(text.as_bytes()).is_ok() {
            text = format_epoch(sleep_until_next_epoch(1000), 4.0);
        }
    });
    let alpha = fleet.start_configured_node("units/0000-alpha", &config);
    assert_eq!(alpha.wait_until_live("Alpha").longitude_deg, -121.301);
    assert_eq!(
        alpha.get_json("/v1/messages")["texts"],
        serde_json::json!([])
    );
}

#[test]
fn positions_from_before_a_late_declaration_are_reported_to_command_and_in_the_history() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(4.0));
    let alpha = fleet.start_node("units/0000-alpha", &receiver);
    let other_receiver = Receiver::start_stationary(6.0);
    let charlie = fleet.start_node("units/0002-charlie", &other_receiver);
    assert_eq!(charlie.wait_until_live("Alpha").longitude_deg, -121.3);
    declare_datum(&receiver, NAD27_DTM);
    wait_until("the position is corrected", STARTUP_TIMEOUT, || {
        (charlie.wait_until_live("Alpha").longitude_deg == -121.301).then_some(())
    });
    wait_until("the text is in the history", STARTUP_TIMEOUT, || {
        let (_, text) =
            fleet.try_command("history --messages --config units/0002-charlie/node.toml");
        text.contains("datum other than WGS 84").then_some(())
    });
    assert_eq!(
        alpha.get_json("/v1/messages")["texts"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
}

#[test]
fn datum_notice_waits_for_the_rate_of_texts() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(4.0));
    let bravo = fleet.start_node("units/0001-bravo", &receiver);
    bravo.wait_until_live("Bravo");
    let is_refused = |index| {
        fleet
            .run_node_command(&format!("text Check-in {index}"), &bravo)
            .0
            != 0
    };
    assert!((0..40).position(is_refused) > Some(0));
    declare_datum(&receiver, NAD27_DTM);
    wait_until("the notice is signed", 2 * STARTUP_TIMEOUT, || {
        let texts = bravo.get_json("/v1/messages")["texts"].to_string();
        texts.contains("datum other than WGS 84").then_some(())
    });
}
