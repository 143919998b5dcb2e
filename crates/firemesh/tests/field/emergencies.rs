//! Emergencies, orders and duty states, as TAK clients and autopilots meet them.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use firemesh_node::alerts::AlertKind;
use serde_json::{Value, json};

use crate::alerts::{find_alert, get_report, wait_for_alert};
use crate::autopilot::{FlightState, start_drone};
use crate::clients::{CotClient, TrafficListener};
use crate::fleet::{COT_PORT, Fleet, Node, STARTUP_TIMEOUT, check_repeatedly, wait_until};
use crate::receiver::Receiver;

pub const UNIT_LIST: &str =
    "callsign,kind,role\nAlpha,drone,\nBase,crew,command\nCharlie,crew,\nHeli,aircraft,\n";
const MARKUP: &str = "&lt;b&gt;Sam";

pub fn format_event(uid: &str, event_type: &str, detail: &str) -> String {
    format!(
        "<event version='2.0' uid='{uid}' type='{event_type}'><point lat='0' lon='0'/><detail>{detail}</detail></event>"
    )
}

pub fn format_beacon(device: &str) -> String {
    let detail = format!(
        "<link uid='{device}' relation='p-p'/><emergency type='911 Alert'>{MARKUP}</emergency>"
    );
    format_event(&format!("{device}-9-1-1"), "b-a-o-tbl", &detail)
}

pub fn format_cancellation(uid: &str) -> String {
    format_event(uid, "b-a-o-can", "<emergency cancel='true'>Sam</emergency>")
}

pub fn format_chat(room: &str, text: &str) -> String {
    let detail =
        format!("<__chat id='{room}'/><link uid='phone' relation='p-p'/><remarks>{text}</remarks>");
    format_event("GeoChat.phone.1", "b-t-f", &detail)
}

pub fn start_base_and_crew(fleet: &Fleet, crew_config: &str) -> (Node, Node, Receiver) {
    let receiver = Receiver::start_stationary(4.0);
    let base = fleet.start_node("units/0001-base", &receiver);
    let config = format!("{}\n{crew_config}", receiver.format_config());
    let crew = fleet.start_configured_node("units/0002-charlie", &config);
    base.wait_until_live("Charlie");
    (base, crew, receiver)
}

pub fn post_json(node: &Node, path: &str, body: &Value) {
    let request = ureq::post(node.format_url(path)).content_type("application/json");
    request.send(body.to_string()).unwrap();
}

fn wait_for_log(node: &Node, text: &str) {
    wait_until(text, STARTUP_TIMEOUT, || {
        node.read_log().contains(text).then_some(())
    });
}

pub fn list_messages(node: &Node, list: &str) -> Vec<Value> {
    node.get_json("/v1/messages")[list]
        .as_array()
        .unwrap()
        .clone()
}

pub fn count_open_emergencies(node: &Node) -> usize {
    let emergencies = list_messages(node, "emergencies");
    emergencies
        .iter()
        .filter(|emergency| emergency["cancelled_by"].is_null())
        .count()
}

fn read_reply_code(client: &mut CotClient, text: &str) -> String {
    let event = client.read_event_with(text).0;
    event.split_once("reply ACK ").unwrap().1[..4].to_owned()
}

#[test]
fn beacon_raises_the_units_emergency_and_its_cancellation_ends_it_after_a_lost_disk() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let (base, crew, receiver) = start_base_and_crew(&fleet, "");
    // This client closes at once, and reads nothing.
    (TcpStream::connect((crew.host, COT_PORT)).unwrap())
        .write_all(format_beacon("phone").repeat(3).as_bytes())
        .unwrap();
    let alert = wait_for_alert(&base, AlertKind::Emergency);
    assert_eq!(alert.callsigns, ["Charlie"]);
    assert!(
        alert
            .emergency
            .unwrap()
            .text
            .starts_with("911 Alert from <b>Sam")
    );
    let mut base_client = CotClient::connect(&base);
    let event = base_client.read_event_with("uid=\"firemesh-emergency-2\"");
    assert_eq!(event.get_attribute("type"), "b-a-o-tbl");

    // A client that echoes its input raises no second emergency.
    base_client.send_text(&event.0.replace("firemesh-", "other-"));
    wait_for_log(&base, "it is a node's output");
    let code = read_reply_code(&mut CotClient::connect(&base), "EMERGENCY: 911 Alert");
    base_client.send_text(&format_chat("All Chat Rooms", &format!("Ack {code}")));
    CotClient::connect(&crew).read_event_with("Base has acknowledged your emergency");
    assert_eq!(list_messages(&base, "emergencies").len(), 1);

    drop(crew);
    fs::remove_dir_all(fleet.get_path("units/0002-charlie/state")).unwrap();
    let crew = fleet.start_node("units/0002-charlie", &receiver);
    wait_for_alert(&crew, AlertKind::Emergency);
    let mut base_client = CotClient::connect(&base);
    CotClient::connect(&crew).send_text(&format_cancellation("phone-9-1-1"));
    let event = base_client.read_event_with("b-a-o-can");
    assert_eq!(event.get_attribute("uid"), "firemesh-emergency-2");
    assert_eq!(count_open_emergencies(&base), 0);
}

#[test]
fn client_speaks_only_for_its_own_device_and_each_refusal_is_logged() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let (base, crew, _receiver) =
        start_base_and_crew(&fleet, "output.cot.alert_kinds = ['overdue']");
    let mut client = CotClient::connect(&crew);
    client.send_text(&format_event(
        "phone",
        "a-f-G-U-C",
        "<takv platform='ATAK-CIV'/>",
    ));
    wait_for_log(&crew, "type \"a-f-G-U-C\"");
    client.send_text(&format_beacon("stranger"));
    wait_for_log(&crew, "it is from \"stranger\"");
    assert_eq!(count_open_emergencies(&crew), 0);

    post_json(&crew, "/v1/emergencies", &json!({}));
    client.read_event_with("uid=\"firemesh-emergency-2\"");
    client.send_text(
        &(format_cancellation("firemesh-emergency-2") + &format_cancellation("phone-9-1-1")),
    );
    client.read_event_with("Your cancellation is NOT confirmed");
    client.send_text(
        &("<event uid='a' type='b'><detail></event>".to_owned() + &format_beacon("phone")),
    );
    wait_for_log(&crew, "malformed");
    wait_until("both emergencies are open", STARTUP_TIMEOUT, || {
        (count_open_emergencies(&base) == 2).then_some(())
    });
}

#[test]
fn client_outside_input_from_signs_nothing() {
    let (fleet, config) = (Fleet::enroll_units(UNIT_LIST), "output.cot.input_from = []");
    let crew = fleet.start_configured_node("units/0002-charlie", config);
    let mut client = CotClient::connect(&crew);
    client.send_text(&format_beacon("phone"));
    client.read_event_with("Your emergency is NOT confirmed");
    assert_eq!(count_open_emergencies(&crew), 0);
}

#[test]
fn order_is_read_and_acknowledged_in_chat_and_a_reply_reaches_command() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let (base, crew, _receiver) = start_base_and_crew(&fleet, "");
    let mut client = CotClient::connect(&crew);
    post_json(
        &base,
        "/v1/orders",
        &json!({"text": "<Withdraw>", "units": [2]}),
    );
    let code = read_reply_code(&mut client, "ORDER: &lt;Withdraw&gt;");
    for (room, text, expected_answer) in [
        ("All Chat Rooms", "ack", "ACK needs the code"),
        ("All Chat Rooms", &"é".repeat(101), "200"),
        ("Cyan", "private", "leads to command"),
    ] {
        client.send_text(&format_chat(room, text));
        let answer = client.read_event_with("Your message is NOT confirmed").0;
        assert!(answer.contains(expected_answer), "{answer}");
    }
    assert_eq!(list_messages(&crew, "orders")[0]["acknowledged"], json!([]));
    client.send_text(&format_chat(
        "All Chat Rooms",
        &format!("ACK {}.", code.to_uppercase()),
    ));
    client.send_text(&format_chat("All Chat Rooms", MARKUP));
    CotClient::connect(&base).read_event_with(&format!("Text: {MARKUP}"));
    wait_until("the order is acknowledged", STARTUP_TIMEOUT, || {
        (list_messages(&base, "orders")[0]["acknowledged"][0] == 2).then_some(())
    });
    assert_eq!(list_messages(&base, "texts").len(), 1);
}

#[test]
fn landed_drone_stands_itself_down_and_a_crashed_one_reports_and_alarms() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let receiver = Receiver::start_stationary(4.0);
    let config = format!(
        "{}\napi.alerts.drone_overdue_s = 3\napi.alerts.clear_delay_s = 0",
        receiver.format_config()
    );
    let base = fleet.start_configured_node("units/0001-base", &config);
    let get_duty = || base.get_json("/v1/picture")["units"][0].clone();
    let fly_until = |description: &str, states: &[FlightState], is_done: &dyn Fn() -> bool| {
        let (alpha, autopilot) = start_drone(&fleet);
        wait_until("the armed drone is on duty", STARTUP_TIMEOUT, || {
            autopilot.send_flight_state(&alpha, FlightState::Flying);
            let unit = get_duty();
            (unit["condition"] == "live"
                && unit["duty"] == "on_duty"
                && unit["duty_set_by"]["unit_id"] == 0)
                .then_some(())
        });
        let mut states = states.iter().copied();
        wait_until(description, STARTUP_TIMEOUT, || {
            autopilot.send_flight_state(&alpha, states.next().unwrap_or(FlightState::OnGround));
            is_done().then_some(())
        });
    };
    fly_until("it has landed", &[], &|| get_duty()["duty"] == "landed");
    CotClient::connect(&base).read_event_with("callsign=\"Alpha [LANDED]");
    check_repeatedly(Duration::from_secs(6), || {
        assert_eq!(find_alert(&base, AlertKind::Overdue), None)
    });

    fly_until("it reports the crash", &[FlightState::Crashing], &|| {
        !list_messages(&base, "texts").is_empty()
    });
    assert!(
        list_messages(&base, "texts")[0]["text"]
            .to_string()
            .contains("Crash: Disarming")
    );
    assert_eq!(
        wait_for_alert(&base, AlertKind::Overdue).callsigns,
        ["Alpha"]
    );
    post_json(
        &base,
        "/v1/duty",
        &json!({"state": "released", "units": [0]}),
    );
    wait_until("the alarm ends", STARTUP_TIMEOUT, || {
        get_report(&base)
            .alerts
            .unwrap_or_default()
            .is_empty()
            .then_some(())
    });
}

#[test]
fn drone_is_warned_of_an_aircraft_far_outside_its_own_separation() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    // They are 460 m apart.
    let receivers = [4.0, 4.25].map(Receiver::start_stationary);
    let traffic = TrafficListener::start();
    let config = format!("{}\n{}", receivers[0].format_config(), traffic.config);
    let alpha = fleet.start_configured_node("units/0000-alpha", &config);
    let _aircraft = fleet.start_node("units/0003-heli", &receivers[1]);
    assert_eq!(
        wait_for_alert(&alpha, AlertKind::AircraftConflict).callsigns,
        ["Alpha", "Heli"]
    );
    let (_, report) = traffic.reports.recv_timeout(STARTUP_TIMEOUT).unwrap();
    assert_eq!(
        (report.callsign.to_str(), report.emitter_type as u8),
        (Ok("HELI"), 1)
    );
    wait_until("the pilot is warned", STARTUP_TIMEOUT, || {
        traffic
            .warnings
            .try_iter()
            .find(|text| text.starts_with("Aircraft HELI conflict, 46"))
    });
    assert_eq!(
        CotClient::connect(&alpha)
            .read_event_of("firemesh-3")
            .get_attribute("type"),
        "a-f-A-C"
    );
}
