//! Emergencies, duty states, orders and texts, through the command line of running nodes.

use std::fs;

use serde_json::{Value, json};

use crate::clients::CotClient;
use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, wait_until};
use crate::receiver::Receiver;

const ALPHA_DIRECTORY: &str = "units/0000-alpha";
const CHARLIE_DIRECTORY: &str = "units/0002-charlie";
const UNIT_LIST: &str = "callsign,kind,role,division\n\
    Alpha,crew,command,\nBravo,crew,,North\nCharlie,crew,,North\n";

/// Starts the command node Alpha, and the crew Charlie without a receiver.
fn start_nodes(fleet: &Fleet, receiver: &Receiver) -> (Node, Node) {
    let alpha = fleet.start_node(ALPHA_DIRECTORY, receiver);
    (alpha, fleet.start_configured_node(CHARLIE_DIRECTORY, ""))
}

#[track_caller]
fn run_command(fleet: &Fleet, arguments: &str, node: &Node) -> String {
    let (code, text) = fleet.run_node_command(arguments, node);
    assert_eq!(code, 0, "{text}");
    text.trim_end().rsplit(' ').next().unwrap().to_owned()
}

#[track_caller]
fn assert_refused(fleet: &Fleet, arguments: &str, node: &Node, expected: &str) {
    let (code, text) = fleet.run_node_command(arguments, node);
    assert!(code == 2 && text.contains(expected), "{code}: {text}");
}

fn wait_for_value(node: &Node, path: &str, pointer: &str, expected: Value) {
    let description = format!("{} has {expected} at {path}#{pointer}", node.host);
    wait_until(&description, STARTUP_TIMEOUT, || {
        (node.get_json(path).pointer(pointer) == Some(&expected)).then_some(())
    });
}

#[test]
fn emergency_without_a_receiver_survives_a_kill_and_is_acknowledged_and_cancelled() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(4.0),
    );
    let charlie = fleet.start_configured_node(CHARLIE_DIRECTORY, "");
    let id = run_command(&fleet, "emergency raise =Cut off\nEMERGENCY <b>", &charlie);
    drop(charlie);
    let (alpha, charlie) = start_nodes(&fleet, &receiver);
    wait_for_value(&alpha, "/v1/messages", "/emergencies/0/id", json!(id));
    let (code, text) = fleet.run_node_command("messages", &alpha);
    let expected = format!(
        "EMERGENCY {} from Charlie at an unknown time\n  text: =Cut off EMERGENCY <b>\n  acknowledged by: nobody yet\n",
        &id[..8]
    );
    assert_eq!((code, text), (1, expected));

    run_command(&fleet, &format!("acknowledge {}", &id[..8]), &alpha);
    let pointer = "/emergencies/0/acknowledged_by/0/callsign";
    wait_for_value(&charlie, "/v1/messages", pointer, json!("Alpha"));
    run_command(&fleet, "emergency cancel charlie", &alpha);
    let pointer = "/emergencies/0/cancelled_by/callsign";
    wait_for_value(&charlie, "/v1/messages", pointer, json!("Alpha"));
    assert_eq!(fleet.run_node_command("messages", &charlie).0, 0);

    let export = format!("history Charlie --messages --config {ALPHA_DIRECTORY}/node.toml");
    let table = wait_until("the history has the cancellation", STARTUP_TIMEOUT, || {
        Some(fleet.run_command(&export)).filter(|table| table.contains("cancellation"))
    });
    let rows = csv::Reader::from_reader(table.as_bytes()).into_records();
    let rows = Vec::from_iter(
        rows.map(Result::unwrap)
            .map(|row| [2, 3, 6].map(|index| row[index].to_owned())),
    );
    let expected = [
        ["emergency", "Charlie", "'=Cut off\nEMERGENCY <b>"],
        ["receipt", "Alpha", ""],
        ["cancellation", "Alpha", ""],
    ];
    assert_eq!(rows, expected);

    for entry in fs::read_dir(fleet.get_path(ALPHA_DIRECTORY).join("state")).unwrap() {
        let path = entry.unwrap().path();
        if path.to_string_lossy().ends_with("-alerts") {
            let text = fs::read_to_string(&path).unwrap();
            fs::write(path, text.replace(&hex::encode("Cut"), &hex::encode("Not"))).unwrap();
        }
    }
    let (code, table) = fleet.try_command(&export);
    assert!(code == 1 && !table.contains("emergency"), "{table}");
}

#[test]
fn command_orders_a_division_and_stands_down_a_device_that_is_off() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(4.0),
    );
    let (alpha, charlie) = start_nodes(&fleet, &receiver);
    let id = run_command(&fleet, "order Withdraw now --division north", &alpha);
    wait_for_value(&alpha, "/v1/messages", "/orders/0/received", json!([2]));
    run_command(&fleet, &format!("acknowledge {id}"), &charlie);
    wait_for_value(&alpha, "/v1/messages", "/orders/0/acknowledged", json!([2]));
    assert_eq!(
        alpha.get_json("/v1/messages")["orders"][0]["not_received"],
        json!([1])
    );

    run_command(&fleet, "text Need water", &charlie);
    let pointer = "/texts/0/received_by/0/callsign";
    wait_for_value(&charlie, "/v1/messages", pointer, json!("Alpha"));

    run_command(
        &fleet,
        "assign --unit Bravo --division South --name Dozer",
        &alpha,
    );
    run_command(&fleet, "duty off-shift --unit dozer", &alpha);
    let bravo = wait_until("Charlie shows Bravo's state", STARTUP_TIMEOUT, || {
        let mut units = charlie.get_picture().units_without_position.into_iter();
        let bravo = units.find(|unit| unit.callsign == "Bravo")?.assignment;
        let bravo = serde_json::to_value(bravo).unwrap();
        let values = json!([bravo["duty"], bravo["division"], bravo["name"]]);
        (values == json!(["off_shift", "South", "Dozer"])).then_some(bravo)
    });
    assert_eq!(bravo["duty_set_by"]["callsign"], "Alpha");
    assert!(
        fleet
            .run_node_command("picture", &charlie)
            .1
            .contains("off_shift, set by Alpha at ")
    );
}

#[test]
fn node_refuses_what_its_key_may_not_say_and_what_is_no_text() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(4.0),
    );
    let (alpha, charlie) = start_nodes(&fleet, &receiver);
    let id = run_command(&fleet, "emergency raise", &alpha);
    wait_for_value(&charlie, "/v1/messages", "/emergencies/0/id", json!(id));
    for arguments in [
        "order Go --everyone",
        "duty released --unit Bravo",
        "emergency cancel Alpha",
        "assign --unit Charlie --name Chief",
    ] {
        assert_refused(
            &fleet,
            arguments,
            &charlie,
            "403 Forbidden: only a unit that is certified",
        );
    }
    for (arguments, expected) in [
        (
            &*format!("text {}", "é".repeat(101)),
            "text has 202 bytes of UTF-8; the limit is 200",
        ),
        ("text \u{1b}[2J", "the character '\\u{1b}'"),
        (
            "order Go --division Nort",
            "no unit is in the division \"nort\"",
        ),
        (
            "assign --unit Bravo --name charlie",
            "unit 2 is already called",
        ),
    ] {
        assert_refused(&fleet, arguments, &alpha, expected);
    }
    let url = alpha.format_url("/v1/texts");
    for (content_type, origin, expected) in [
        ("text/plain", alpha.format_url(""), 415),
        ("application/json", "http://other.example".to_owned(), 403),
    ] {
        let request = ureq::post(&url)
            .content_type(content_type)
            .header("origin", origin);
        let result = request.send(r#"{"text": "From another site"}"#);
        assert!(matches!(result, Err(ureq::Error::StatusCode(code)) if code == expected));
    }
    assert_eq!(alpha.get_json("/v1/messages")["texts"], json!([]));
    let mut replies = (0..20).map(|_| fleet.run_node_command("duty landed", &charlie));
    assert!(replies.position(|(_, text)| text.contains("429 Too Many Requests")) >= Some(10));

    let id = run_command(&fleet, "order Wind -20 --everyone", &alpha);
    let arguments = format!("order Stay --unit Bravo --supersedes {id}");
    assert_refused(&fleet, &arguments, &alpha, "is also for unit 2");
    let arguments = format!("emergency raise {}", "x".repeat(201));
    assert_refused(
        &fleet,
        &arguments,
        &charlie,
        "without its text: text has 201 bytes",
    );
    let pointer = "/emergencies/0/signed_by/callsign";
    wait_for_value(&charlie, "/v1/messages", pointer, json!("Charlie"));
    fleet.set_connected(&charlie, false);
    (0..12).for_each(|_| _ = run_command(&fleet, "text Again", &charlie));
    assert_refused(&fleet, "text Again", &charlie, "429 Too Many Requests");
    // The rate allows one more text each 10 s, and the 17th would displace the first.
    for _ in 12..16 {
        wait_until("the rate allows a text", 2 * STARTUP_TIMEOUT, || {
            (fleet.run_node_command("text Again", &charlie).0 == 0).then_some(())
        });
    }
    wait_until("the quota refuses a text", 2 * STARTUP_TIMEOUT, || {
        let (code, text) = fleet.run_node_command("text Again", &charlie);
        assert_eq!(code, 2, "{text}");
        text.contains("command has not received").then_some(())
    });
}

#[test]
fn emergency_that_is_not_on_disk_is_not_confirmed_and_still_spreads() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(4.0),
    );
    let (alpha, charlie) = start_nodes(&fleet, &receiver);
    fs::create_dir(fleet.get_path(CHARLIE_DIRECTORY).join("state/messages.tmp")).unwrap();
    assert_refused(
        &fleet,
        "emergency raise",
        &charlie,
        "cannot save the message",
    );
    let pointer = "/emergencies/0/signed_by/callsign";
    wait_for_value(&alpha, "/v1/messages", pointer, json!("Charlie"));
}

/// Charlie misses that Alpha supersedes an order of Alpha or Delta. Both then end, and Alpha is revoked.
/// `check` gets Charlie after its return, and the id of the later order.
fn miss_supersession(is_issuer_revoked: bool, check: impl FnOnce(&Fleet, &Node, Value)) {
    let (fleet, receiver) = (
        Fleet::enroll_units(&format!("{UNIT_LIST}Delta,crew,command,\n")),
        Receiver::start_stationary(4.0),
    );
    let (alpha, charlie) = start_nodes(&fleet, &receiver);
    let [bravo, delta] = ["units/0001-bravo", "units/0003-delta"]
        .map(|directory| fleet.start_node(directory, &receiver));
    let issuer = if is_issuer_revoked { &alpha } else { &delta };
    let order = run_command(&fleet, "order Advance --division North", issuer);
    wait_for_value(&alpha, "/v1/messages", "/orders/0/received", json!([1, 2]));
    fleet.set_connected(&charlie, false);
    let arguments = format!("order Hold --division North --supersedes {order}");
    let successor = json!(run_command(&fleet, &arguments, &alpha));
    wait_for_value(&bravo, "/v1/messages", "/orders/0/id", successor.clone());
    drop((alpha, delta));
    fleet.run_command("authority revoke authority Alpha --output revocation");
    for node in [&bravo, &charlie] {
        node.submit_records(&fleet.get_path("revocation/records.bin"));
    }
    wait_for_value(
        &bravo,
        "/v1/messages",
        "/orders/0/signed_by/trust",
        json!("revoked"),
    );
    fleet.set_connected(&charlie, true);
    check(&fleet, &charlie, successor);
}

#[test]
fn crew_that_was_away_is_told_that_a_revoked_key_had_superseded_its_order() {
    miss_supersession(true, |fleet, charlie, successor| {
        wait_for_value(
            charlie,
            "/v1/messages",
            "/orders/0/superseded_by",
            successor,
        );
        let (_, text) = fleet.run_node_command("messages", charlie);
        assert!(
            text.starts_with("SUPERSEDED, ASK COMMAND") && !text.contains("Hold"),
            "{text}"
        );
        CotClient::connect(charlie).read_event_with("ORDER NO LONGER APPLIES: Advance");
    });
}

#[test]
fn crew_disputes_an_order_under_a_trusted_key_and_cannot_withdraw_it() {
    miss_supersession(false, |fleet, charlie, _| {
        wait_for_value(
            charlie,
            "/v1/messages",
            "/orders/0/disputed_by/callsign",
            json!("Bravo"),
        );
        let (_, text) = fleet.run_node_command("messages", charlie);
        assert!(
            text.starts_with("MAY BE SUPERSEDED") && !text.contains("Hold"),
            "{text}"
        );
        CotClient::connect(charlie).read_event_with("ORDER MAY NO LONGER APPLY: Advance");
    });
}
