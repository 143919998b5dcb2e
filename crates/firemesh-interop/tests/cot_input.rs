//! Events in the layout of ATAK's `EmergencyManager` and `GeoChatService`.

use firemesh_interop::cot::*;
use firemesh_types::{Trust, UnitId, UnitKind, UnitProfile, ZoneKind};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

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
        (long_event.as_bytes(), "exceeds 131072 bytes"),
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
    for event_type in ["b-a-o-pan", "b-a-o-opn", "b-a-o-c", "b-a-o", "b-a", "b-a-g"] {
        assert!(matches!(
            parse_type(event_type),
            EventContent::Emergency { .. }
        ));
    }
    // ATAK's geofence monitor raises these by itself.
    let breach = EMERGENCY
        .replace("b-a-o-tbl", "b-a-g")
        .replace("-9-1-1", "");
    assert_eq!(parse_event(&breach).content, EventContent::Unsupported);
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

#[test]
fn defect_after_its_start_tag_loses_no_emergency() {
    let padding = "<a/>".repeat(MAX_EVENT_BYTES);
    let latin_1 = Vec::from_iter(EMERGENCY.chars().map(|character| character as u8));
    for bytes in [
        EMERGENCY
            .replace("</detail>", &format!("{padding}</detail>"))
            .into_bytes(),
        EMERGENCY.replace("&amp;", "& <").into_bytes(),
        EMERGENCY
            .replace("</detail></event>", "<event ")
            .into_bytes(),
        latin_1,
    ] {
        let events = EventReader::default().read_events(&bytes);
        assert!(
            matches!(
                &events[..],
                [Ok(ClientEvent {
                    content: EventContent::Emergency { .. },
                    ..
                })]
            ),
            "{events:?}"
        );
    }
}

#[test]
fn stream_that_a_browser_can_open_is_foreign_before_any_event_ends() {
    for (prefix, expected) in [
        (&b"POST / HTTP/1.1\r\n\r\n"[..], true),
        (b"GET /?", true),
        (b"OPTIONS * HTTP/1.1\r\n", true),
        (b"\x16\x03\x01\x02\x00", true),
        (b"\x00\x03\x00\x40\x21\x12\xa4\x42", true),
        (b"\x80\x46\x01\x03\x01", true),
        (b"", false),
        (b"\r\n", false),
        (b"\xef\xbb\xbf", false),
        (b"\xbf\x12", false),
        (b"detail></event>", false),
    ] {
        let stream = [prefix, EMERGENCY.as_bytes()].concat();
        for read_length in [1, 2, 5, stream.len()] {
            let mut detector = ForeignStreamDetector::default();
            let index = (stream.chunks(read_length)).position(|bytes| detector.is_foreign(bytes));
            assert_eq!(index.is_some(), expected, "{prefix:?}");
            assert!(index.unwrap_or(0) * read_length < "<event ></event>".len());
        }
    }
}

#[test]
fn damaged_stream_gives_the_same_events_however_reads_divide_it() {
    let shape = "<event uid='a' type='u-d-f' how='h-e'><detail><shape><polyline closed='1'>\
        <vertex lat='1' lon='2'/><vertex lat='1'/></polyline></shape></detail></event>";
    for seed in 0..3000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut bytes = format!("{EMERGENCY}{shape}{PING}").into_bytes();
        for _ in 0..rng.random_range(1..6) {
            let [index, source_index] = [(); 2].map(|()| rng.random_range(0..bytes.len()));
            match rng.random_range(0..3) {
                0 => bytes[index] = rng.random(),
                1 => bytes.insert(index, bytes[source_index]),
                _ => drop(bytes.drain(index..bytes.len().min(index + 12))),
            }
        }
        let read_events = |read_length: usize| {
            let mut reader = EventReader::default();
            let events = (bytes.chunks(read_length)).flat_map(|chunk| reader.read_events(chunk));
            Vec::from_iter(events.map(Result::ok))
        };
        assert_eq!(read_events(usize::MAX), read_events(7), "seed {seed}");
        for event in read_events(7).into_iter().flatten() {
            if let EventContent::Drawing(drawing) = event.content {
                let _ = ZoneKind::ALL.map(|kind| drawing.to_shape(kind));
            }
        }
    }
}
