//! A request that its client repeats, and one that waits among many connections.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{Receiver, SyncSender, channel};
use std::time::Duration;

use firemesh_node::handle::Command;
use firemesh_node::shared::NodeState;
use firemesh_types::{MessageId, MessageRefusal, UnitId};

use super::*;

type Reply = SyncSender<Result<Vec<MessageId>, MessageRefusal>>;

const TIMEOUT: Duration = Duration::from_secs(60);

/// The test answers each command to sign in the protocol thread's stead.
fn start_server() -> (Server, Receiver<Reply>) {
    let (sender, receiver) = channel();
    let state = NodeState::new(UnitId(0), incident::SLOT_MS);
    let node = NodeHandle::new(state, move |command| {
        if let Command::SendMessages { reply, .. } = command {
            sender.send(reply).unwrap();
        }
    });
    let config: ApiConfig = toml::from_str("listen = '127.0.0.1:0'").unwrap();
    let address = api::start_server(&config, node.clone()).unwrap();
    (Server { node, address }, receiver)
}

fn open_request(server: &Server, request: &str) -> TcpStream {
    let mut stream = TcpStream::connect(server.address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

fn post_emergency(server: &Server, key: &str, text: &str) -> TcpStream {
    let body = serde_json::json!({ "text": text }).to_string();
    let request = format!(
        "POST /v1/emergencies HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\nidempotency-key: {key}\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    open_request(server, &request)
}

fn assert_response(mut stream: TcpStream, status: &str, expected: &str) {
    let mut text = String::new();
    stream.read_to_string(&mut text).unwrap();
    assert!(
        text.starts_with(&format!("HTTP/1.1 {status}")) && text.contains(expected),
        "{text}"
    );
}

#[test]
fn repeat_of_an_abandoned_request_gets_its_id_and_another_key_or_text_is_signed() {
    let (server, commands) = start_server();
    let abandoned = post_emergency(&server, "a", "Burnover");
    let reply = commands.recv_timeout(TIMEOUT).unwrap();
    drop(abandoned);
    let concurrent = post_emergency(&server, "a", "Burnover");
    for (key, text) in [("b", "Burnover"), ("a", "Tree strike")] {
        let other = post_emergency(&server, key, text);
        let other_reply = commands.recv_timeout(TIMEOUT).unwrap();
        other_reply.send(Ok(vec![MessageId::MIN])).unwrap();
        assert_response(other, "200", &MessageId::MIN.to_string());
    }
    reply.send(Ok(vec![MessageId::MAX])).unwrap();
    for repeat in [concurrent, post_emergency(&server, "a", "Burnover")] {
        assert_response(repeat, "200", &MessageId::MAX.to_string());
    }
    assert!(commands.try_recv().is_err());
}

#[test]
fn refused_request_runs_again_and_an_unsaved_one_does_not() {
    let (server, commands) = start_server();
    let is_signed = "\"is_signed\":true";
    for (refusal, expected) in [
        (MessageRefusal::Unavailable, "did not take"),
        (MessageRefusal::NotSaved("full".to_owned()), is_signed),
    ] {
        let request = post_emergency(&server, "a", "");
        let reply = commands.recv_timeout(TIMEOUT).unwrap();
        reply.send(Err(refusal)).unwrap();
        assert_response(request, "503", expected);
    }
    assert_response(post_emergency(&server, "a", ""), "503", is_signed);
    assert!(commands.try_recv().is_err());
}

#[test]
fn waiting_post_outlasts_newer_connections() {
    let (server, commands) = start_server();
    let request = post_emergency(&server, "a", "");
    let reply = commands.recv_timeout(TIMEOUT).unwrap();
    let _readers = Vec::from_iter((0..70).map(|_| {
        let mut stream = open_request(&server, "GET /v1/adsb HTTP/1.1\r\nhost: localhost\r\n\r\n");
        stream.read_exact(&mut [0; 12]).unwrap();
        stream
    }));
    reply.send(Ok(vec![MessageId::MAX])).unwrap();
    assert_response(request, "200", &MessageId::MAX.to_string());
}

#[test]
#[should_panic(expected = "the restarted node signs the repeat")]
fn repeat_after_a_restart_signs_nothing() {
    for boot_count in 1..=2 {
        let (server, commands) = start_server();
        let request = post_emergency(&server, "a", "Burnover");
        if let Ok(reply) = commands.recv_timeout(TIMEOUT) {
            assert_eq!(boot_count, 1, "the restarted node signs the repeat");
            reply.send(Ok(vec![MessageId::MAX])).unwrap();
        }
        assert_response(request, "200", &MessageId::MAX.to_string());
    }
}
