//! The CoT port beside a protocol that signs everything at once.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use firemesh_types::{
    FeedEvent, KeyId, Message, MessageBody, MessageId, ShownMessage, TimeBase, Trust, UnitId,
    UnitKind,
};

use super::*;
use crate::handle::Command;
use crate::shared::NodeState;

const BEACON: &str = "<event uid='a-9-1-1' type='b-a-o-tbl'></event>";
const CANCELLATION: &str = "<event uid='a-9-1-1' type='b-a-o-can'></event>";
const CHAT: &str = "<event uid='c' type='b-t-f'><detail><__chat id='All Chat Rooms'/>\
    <remarks>Water</remarks></detail></event>";
const MARKER: &str = "<event uid='m' type='b-m-p-s-m'><point lat='1' lon='2'/>\
    <detail><contact callsign='Spot fire'/></detail></event>";

fn add_message(handle: &NodeHandle, unit: UnitId, body: MessageBody) -> MessageId {
    static NEXT_SERIAL: AtomicU64 = AtomicU64::new(0);
    let (serial, mut id) = (NEXT_SERIAL.fetch_add(1, Ordering::Relaxed), MessageId::MIN);
    id.0[12..].copy_from_slice(&serial.to_be_bytes());
    let message = Message {
        id,
        key: KeyId { unit, epoch: 0 },
        time_ms: Some(1_799_990_000_000),
        serial,
        body,
    };
    let trust = Trust::Trusted;
    handle.update_state(|state| {
        state
            .messages
            .insert_message(&ShownMessage { message, trust })
    });
    id
}

fn create_source(config: &CotConfig) -> EventSource {
    let mut state = NodeState::new(UnitId(0), 500);
    state.apply_event(&FeedEvent::TimeSet(TimeBase {
        offset_micros: 1_800_000_000_000_000,
    }));
    for unit in (0..500).map(UnitId) {
        let (callsign, kind) = (format!("Unit {unit}"), UnitKind::Crew);
        state.apply_event(&FeedEvent::Enrolled(UnitProfile {
            unit,
            callsign,
            kind,
        }));
    }
    let shared_handle = Arc::new(OnceLock::new());
    let signer = Arc::clone(&shared_handle);
    let handle = NodeHandle::new(state, move |command| {
        if let (Command::SignMessages { bodies, reply, .. }, Some(handle)) = (command, signer.get())
        {
            let ids = (bodies.into_iter()).map(|body| add_message(handle, UnitId(0), body));
            reply.send(Ok(ids.collect())).unwrap();
        }
    });
    let _ = shared_handle.set(handle.clone());
    let alerts = AlertEvaluator::new(Default::default(), handle.clone()).unwrap();
    start_event_source(config, &handle, &alerts).unwrap()
}

/// Returns the answers.
fn send_events(source: &EventSource, address: [u8; 4], text: &str) -> String {
    let replies = ReplyQueue::default();
    let mut input = ClientInput::new(source, Peer::Client(address.into()), replies.clone());
    input.read_events(text.as_bytes()).unwrap();
    replies.take_events(source).concat()
}

#[test]
fn other_host_signs_nothing_by_default_and_is_told_when_it_connects() {
    let (source, tablet) = (create_source(&CotConfig::default()), [192, 0, 2, 1]);
    assert!(
        send_events(&source, tablet, "").contains("192.0.2.1 is not in its output.cot.input_from")
    );
    for event in [BEACON, CHAT, MARKER] {
        assert!(send_events(&source, tablet, event).contains("NOT confirmed"));
    }
    assert_eq!(source.handle.get_message_board().get_revision(), 0);
    assert_eq!(
        send_events(&source, [127, 0, 0, 1], &[BEACON, CHAT, MARKER].concat()),
        ""
    );
    send_events(&source, tablet, CANCELLATION);
    assert!(source.handle.get_message_board().has_emergency(UnitId(0)));
}

#[test]
fn status_names_the_missing_input_from_of_a_port_that_other_hosts_reach() {
    for (text, expected_count) in [
        ("tcp_listen = '0.0.0.0:0'", 1),
        ("tcp_listen = '0.0.0.0:0'\ninput_from = []", 0),
        ("tcp_listen = '127.0.0.1:0'", 0),
    ] {
        let handle = NodeHandle::new(NodeState::new(UnitId(0), 500), drop);
        let alerts = AlertEvaluator::new(Default::default(), handle.clone()).unwrap();
        start_output(&toml::from_str(text).unwrap(), &handle, &alerts, None).unwrap();
        let outputs = handle.read_state(|state| state.outputs.clone());
        let problems = (outputs.iter())
            .filter_map(|(_, health)| health.describe_problem(read_monotonic_clock()));
        assert_eq!(
            problems.filter(|text| text.contains("input_from")).count(),
            expected_count
        );
    }
}

#[test]
fn command_gets_every_text_before_any_repeat_and_a_new_one_first() {
    let source = create_source(&CotConfig::default());
    source.handle.update_state(|state| {
        state.units[0].as_mut().unwrap().role = Some(firemesh_types::UnitRole::Command);
    });
    let add_text =
        |unit, text: String| add_message(&source.handle, UnitId(unit), MessageBody::Text { text });
    for index in 0..1000 {
        add_text(1 + index / 4, format!("Check-in {index}"));
    }
    let mut stream = ChatStream::default();
    let mut take_events = || {
        stream.look_up_chats(&source.handle);
        Vec::from_iter(std::iter::from_fn(|| stream.encode_next_event(&source)))
    };
    let mut events = take_events();
    add_text(499, "Need a medic".to_owned());
    let first_count = events.len();
    events.extend((0..5).flat_map(|_| take_events()));
    assert!(events[first_count].contains("medic [sent 01-15 05:13Z]"));
    assert_eq!(events.len(), 1001);
    // All of these ids start with the same code.
    let answer = send_events(&source, [127, 0, 0, 1], &CHAT.replace("Water", "ACK 0000"));
    assert!(answer.contains("several messages have that code"));
}

#[test]
fn emergency_overtakes_the_alerts_that_wait_for_a_slow_link() {
    let source = create_source(&CotConfig::default());
    source.handle.update_state(|state| {
        for unit in (1..499).map(UnitId) {
            state.apply_event(&FeedEvent::KeyMarked(KeyId { unit, epoch: 0 }));
        }
    });
    let (mut write_count, mut has_emergency) = (0, false);
    let perimeter_stream = PerimeterStream::for_stream(&source);
    let _ = source.send_batches(AlertStream::default(), perimeter_stream, |batch| {
        write_count += 1;
        has_emergency = batch.concat().contains("firemesh-emergency-499");
        if has_emergency || write_count == 4 {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        if write_count == 1 {
            assert!(batch.concat().len() >= BATCH_EXTRA_BYTES);
            let text = String::new();
            add_message(&source.handle, UnitId(499), MessageBody::Emergency { text });
        }
        thread::sleep(Duration::from_secs(1));
        Ok(())
    });
    assert!(has_emergency);
}

#[test]
fn drone_that_flies_is_not_labelled_as_landed() {
    let (source, unit) = (create_source(&CotConfig::default()), UnitId(1));
    let state = firemesh_types::DutyState::Landed;
    add_message(&source.handle, unit, MessageBody::Duty { unit, state });
    let (callsign, kind) = ("Alpha".to_owned(), UnitKind::Drone);
    let profile = UnitProfile {
        unit,
        callsign,
        kind,
    };
    for (speed_mps, expected) in [(0.0, "Alpha [LANDED]"), (15.0, "Alpha")] {
        let position = firemesh_types::GnssFix {
            latitude_deg: 44.0,
            longitude_deg: -121.0,
            altitude_hae_m: None,
            ground_velocity_mps: Some([speed_mps, 0.0]),
            climb_mps: None,
        };
        let fix = Fix::quantize(1_800_000_000_000, &position);
        assert_eq!(
            label_profile(&profile, fix, false, &source.handle.get_message_board()).callsign,
            expected
        );
    }
}

#[test]
fn beacon_of_a_connection_that_was_reset_before_its_accept_is_signed() {
    let (source, listener) = (
        create_source(&CotConfig::default()),
        TcpListener::bind("127.0.0.1:0").unwrap(),
    );
    let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    SockRef::from(&stream)
        .set_linger(Some(Duration::ZERO))
        .unwrap();
    stream.write_all(BEACON.as_bytes()).unwrap();
    drop(stream);
    let (handle, deadline) = (
        source.handle.clone(),
        Instant::now() + Duration::from_secs(10),
    );
    thread::spawn(move || accept_clients(&listener, &Arc::new(source)));
    while !handle.get_message_board().has_emergency(UnitId(0)) {
        assert!(Instant::now() < deadline, "the beacon is not signed");
        thread::sleep(Duration::from_millis(10));
    }
}
