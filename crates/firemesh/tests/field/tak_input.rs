//! Each event that a TAK user makes is signed once or answered, and nothing else is signed.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use crate::clients::CotClient;
use crate::emergencies::{
    UNIT_LIST, count_open_emergencies, format_beacon, format_cancellation, format_chat,
    format_event, list_messages, start_base_and_crew,
};
use crate::fleet::{COT_PORT, Fleet, Node, STARTUP_TIMEOUT, wait_until};
use crate::zones::{format_circle, wait_for_zones};

/// Below the 15 s for which a request waits for the disk.
const SIGNING_TIMEOUT: Duration = Duration::from_secs(10);

fn wait_for_emergency(node: &Node, timeout: Duration) {
    wait_until("an emergency is open", timeout, || {
        (count_open_emergencies(node) > 0).then_some(())
    });
}

/// The node's next store of its messages blocks for ever, as it opens this pipe.
fn block_message_store(fleet: &Fleet) {
    let path = fleet.get_path("units/0002-charlie/state/messages.tmp");
    wait_until("the pipe is made", STARTUP_TIMEOUT, || {
        (Command::new("mkfifo")
            .arg(&path)
            .status()
            .unwrap()
            .success())
        .then_some(())
    });
}

#[test]
fn http_request_signs_nothing_and_is_disconnected() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let (_base, crew, _receiver) = start_base_and_crew(&fleet, "");
    let mut stream = TcpStream::connect((crew.host, COT_PORT)).unwrap();
    let request = format!(
        "POST / HTTP/1.1\r\nHost: node\r\n\r\n{}",
        format_beacon("page")
    );
    stream.write_all(request.as_bytes()).unwrap();
    wait_until("the node disconnects", STARTUP_TIMEOUT, || {
        assert_eq!(count_open_emergencies(&crew), 0);
        matches!(stream.read(&mut [0; 4096]), Ok(0) | Err(_)).then_some(())
    });
    assert_eq!(count_open_emergencies(&crew), 0);
}

#[test]
fn emergency_waits_for_no_disk() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let (base, crew, _receiver) = start_base_and_crew(&fleet, "");
    block_message_store(&fleet);
    let mut client = CotClient::connect(&crew);
    let chats = ["Wind", "Fire"].map(|text| format_chat("All Chat Rooms", text));
    client.send_text(&(chats.concat() + &format_beacon("phone")));
    wait_for_emergency(&base, SIGNING_TIMEOUT);
}

#[test]
fn drawing_returns_only_after_the_outcome_of_its_store() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let (base, crew, _receiver) = start_base_and_crew(&fleet, "");
    block_message_store(&fleet);
    let mut client = CotClient::connect(&crew);
    client.send_text(&format_circle("first", "Spot fire 1", 50));
    wait_for_zones(&base, &["Spot fire 1"]);
    let event = client.read_event_with("Spot fire 1").0;
    assert!(event.contains("NOT confirmed: cannot save"), "{event}");
}

#[test]
fn beacon_past_the_rate_outlasts_the_cancellation_of_another() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let (_base, crew, _receiver) = start_base_and_crew(&fleet, "");
    let [beacon, cancellation] = [format_beacon("phone"), format_cancellation("phone-9-1-1")];
    let other_beacon = beacon
        .replace("phone-9-1-1", "watch")
        .replace("911 Alert", "Injury");
    let mut client = CotClient::connect(&crew);
    let tests = format!("{beacon}{cancellation}").repeat(14);
    client.send_text(&format!("{tests}{beacon}{other_beacon}{cancellation}"));
    wait_until(
        "the other beacon has its emergency",
        STARTUP_TIMEOUT,
        || {
            (list_messages(&crew, "emergencies").into_iter()).find(|item| {
                item["text"].to_string().contains("Injury") && item["cancelled_by"].is_null()
            })
        },
    );
}

#[test]
fn forwarded_and_large_drawings_are_signed_and_cost_no_emergency() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let (base, crew, _receiver) = start_base_and_crew(&fleet, "");
    let links = String::from_iter((0..=600).map(|index| {
        let (sine, cosine) = (f64::from(index % 600) * std::f64::consts::TAU / 600.0).sin_cos();
        format!(
            "<link point='{},{}'/>",
            44.5 + 0.01 * sine,
            -121.3 + 0.01 * cosine
        )
    }));
    let add_creator = |event: String, uid: &str| {
        event.replace("</detail>", &format!("<creator uid='{uid}'/></detail>"))
    };
    let mut client = CotClient::connect(&crew);
    for event in [
        add_creator(format_circle("first", "Spot fire 1", 200), "colleague"),
        add_creator(format_circle("second", "Spot fire 2", 100), ""),
        format_event(
            "third",
            "u-d-f",
            &format!("{links}<contact callsign='Spot fire 3'/>"),
        ),
        format_event("phone", "a-f-G-U-C", "<takv/>"),
        format_beacon("phone").replace("b-a-o-tbl", "b-a-o"),
    ] {
        client.send_text(&event);
    }
    wait_for_emergency(&base, STARTUP_TIMEOUT);
    wait_for_zones(&base, &["Spot fire 1", "Spot fire 2", "Spot fire 3"]);
}

#[test]
fn each_event_that_is_not_signed_is_answered_and_a_chat_is_signed_once() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let (_base, crew, _receiver) = start_base_and_crew(&fleet, "");
    let chat = format_chat("All Chat Rooms", "Need 2 pumps");
    let mut client = CotClient::connect(&crew);
    // A track and a chat receipt get no answer.
    client
        .send_text(&(format_event("track", "a-u-A", "") + &format_event("receipt", "b-t-f-r", "")));
    client.send_text(&chat.repeat(2));
    for (event, expected_answer) in [
        (
            format_event("form", "b-r-f-h-c", "<contact callsign='MED.10'/>"),
            "MED.10",
        ),
        (format_circle("water", "Water", 10), "no kind of zone"),
        (
            format_event("x", "t-x-d-d", "<link uid='water'/>"),
            "Your deletion",
        ),
        (
            format_event("long", "u-d-f", &"<a/>".repeat(40_000)),
            "exceeds",
        ),
        (format_event("bad", "u-d-f", "<a>"), "malformed"),
        (format_beacon("stranger"), "Your emergency"),
    ] {
        client.send_text(&event);
        let answer = client.read_event_with("NOT confirmed").0;
        assert!(answer.contains(expected_answer), "{answer}");
    }
    assert_eq!(list_messages(&crew, "texts").len(), 1);
}
