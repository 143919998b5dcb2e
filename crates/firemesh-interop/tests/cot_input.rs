//! Events in the layout of ATAK's `EmergencyManager` and `GeoChatService`.

use firemesh_interop::cot::*;
use firemesh_types::{Trust, UnitId, UnitKind, UnitProfile};

const PING: &str = "<event version='2.0' uid='ping' type='t-x-c-t'></event>";
const EMERGENCY: &str = "<?xml version='1.0' encoding='UTF-8' standalone='yes'?>\n\
    <event version='2.0' uid='15551234-9-1-1' type='b-a-o-tbl' how='m-g'><point lat='1' lon='2'/>\
    <detail><link uid='ANDROID-1' type='a-f-G-U-C' relation='p-p'/><contact callsign='M&#252;ller-Alert'/>\
    <emergency type='911 Alert'>M&#252;ller &amp; Söhne</emergency></detail></event>";

fn parse_event(text: &str) -> ClientEvent {
    let mut events = EventReader::default().read_events(text.as_bytes());
    assert_eq!(events.len(), 1, "{text}");
    events.remove(0).unwrap()
}

#[test]
fn each_event_is_read_once_wherever_reads_divide_it() {
    let expected_content = EventContent::Emergency {
        title: "911 Alert".into(),
        callsign: "Müller & Söhne".into(),
    };
    let emergency = parse_event(EMERGENCY);
    assert_eq!(emergency.content, expected_content);
    assert_eq!(emergency.device_uid.as_deref(), Some("ANDROID-1"));
    let stream = format!("\u{FEFF}{PING}\r\n{EMERGENCY}{PING}");
    for read_length in 1..=stream.len() {
        let mut reader = EventReader::default();
        let events =
            (stream.as_bytes().chunks(read_length)).flat_map(|bytes| reader.read_events(bytes));
        let contents = Vec::from_iter(events.map(|event| event.unwrap().content));
        assert_eq!(
            contents,
            [
                EventContent::Ping,
                expected_content.clone(),
                EventContent::Ping
            ]
        );
    }
}

#[test]
fn bad_event_is_reported_once_and_costs_no_later_emergency() {
    let long_event = format!(
        "<event uid='a' type='u-d-f'>{}</event>",
        "<a/>".repeat(MAX_EVENT_BYTES)
    );
    for (bytes, expected_error) in [
        (long_event.as_bytes(), "exceeds 16384 bytes"),
        (b"<event uid='a' type='b'><detail></event>", "malformed"),
        (b"<event uid='\xff' type='b'></event>", "not UTF-8"),
        (b"<event type='b'></event>", "no start tag"),
        (b"<event uid='a' type='b'><detail><rema", "cut off"),
        (b"\xbf\x12\x0a\x00", "protobuf"),
    ] {
        let events = EventReader::default().read_events(&[bytes, EMERGENCY.as_bytes()].concat());
        let [Err(error), Ok(event)] = &events[..] else {
            panic!("{expected_error}: {events:?}");
        };
        assert!(error.to_string().contains(expected_error), "{error}");
        assert_eq!(event, &parse_event(EMERGENCY));
    }
}

#[test]
fn only_a_users_beacon_is_an_emergency() {
    let parse_type = |event_type| parse_event(&EMERGENCY.replace("b-a-o-tbl", event_type)).content;
    for event_type in ["b-a-o-pan", "b-a-o-opn", "b-a-o-c"] {
        assert!(matches!(
            parse_type(event_type),
            EventContent::Emergency { .. }
        ));
    }
    assert_eq!(parse_type("b-a-g"), EventContent::Other);
    assert_eq!(parse_type("b-a-o-can"), EventContent::Cancellation);
    let cancelled = EMERGENCY.replace("type='911 Alert'", "cancel='true'");
    assert_eq!(parse_event(&cancelled).content, EventContent::Cancellation);
}

#[test]
fn nodes_output_is_recognized_and_keeps_markup_as_text() {
    let (style, text) = (CotStyle::default(), "</event><b a=\"'\">&amp;");
    let chat = CotChat {
        id: "1".into(),
        sender: UnitId(1),
        sender_callsign: text.into(),
        text: text.into(),
    };
    let event = parse_event(&style.encode_chat(&chat, 0));
    let expected_content = EventContent::Chat {
        room_id: CHAT_ROOM.into(),
        text: text.into(),
    };
    assert_eq!(
        (event.content, event.is_node_output),
        (expected_content, true)
    );
    let alert = CotAlert {
        id: "emergency-1".into(),
        title: "Emergency",
        subject: text.into(),
        details: text.into(),
        alarm_type: AlarmType::Distress,
    };
    let profile = UnitProfile {
        unit: UnitId(1),
        callsign: text.into(),
        kind: UnitKind::Crew,
    };
    let alert_text = style.encode_alert(&alert, &profile, Trust::Trusted, None, [0, 1]);
    assert!(parse_event(&alert_text).is_node_output);
    assert!(parse_event(&style.encode_cancellation(&alert, None, [0, 1])).is_node_output);
    assert!(!parse_event(EMERGENCY).is_node_output);
}
