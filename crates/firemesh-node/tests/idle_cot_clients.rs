//! CoT clients of a node that knows no position.

use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use firemesh_node::alerts::AlertEvaluator;
use firemesh_node::handle::NodeHandle;
use firemesh_node::output::{self, OutputConfig};
use firemesh_node::position::PositionSource;
use firemesh_node::shared::NodeState;
use firemesh_types::{FeedEvent, KeyId, UnitId, UnitKind, UnitProfile};

const PING: &str = "<event version='2.0' uid='ping' type='t-x-c-t'></event>";
const TIMEOUT: Duration = Duration::from_secs(30);

/// `extra_config` is TOML text within `[output]`.
fn start_output(extra_config: &str) -> (SocketAddr, NodeHandle) {
    // An address of its own keeps other tests from taking the port before the output binds it.
    let listener = TcpListener::bind("127.87.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    drop(listener);
    let config: OutputConfig =
        toml::from_str(&format!("cot.tcp_listen = '{address}'\n{extra_config}")).unwrap();
    let node = NodeHandle::new(NodeState::new(UnitId(0), 500), drop);
    let alerts = AlertEvaluator::new(Default::default(), node.clone()).unwrap();
    output::start_outputs(&config, &node, &alerts, PositionSource::default(), None).unwrap();
    (address, node)
}

/// Sends the pings in one write, and returns whether each is answered.
fn exchange_pings(stream: &mut TcpStream, ping_count: usize) -> bool {
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let _ = stream.write_all(PING.repeat(ping_count).as_bytes());
    let tags = BufReader::new(stream).split(b'>').map_while(Result::ok);
    let pongs = tags.filter(|tag| String::from_utf8_lossy(tag).contains("takPong"));
    pongs.take(ping_count).count() == ping_count
}

#[test]
fn closed_clients_free_their_slots_and_each_ping_is_answered() {
    let (address, _) = start_output("");
    let connect = || TcpStream::connect(address).unwrap();
    let mut clients = [(); 16].map(|()| connect());
    for client in &mut clients {
        assert!(exchange_pings(client, 2));
    }
    assert!(!exchange_pings(&mut connect(), 1));
    // Closing only the sending side keeps a client connected.
    clients[0].shutdown(Shutdown::Write).unwrap();
    assert!(exchange_pings(&mut clients[0], 1));
    drop(clients);
    let deadline = Instant::now() + TIMEOUT;
    while !exchange_pings(&mut connect(), 1) {
        assert!(Instant::now() < deadline, "no slot is freed");
        thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn alerts_need_no_position_and_do_not_wait_for_a_long_interval() {
    let (address, node) = start_output("cot.interval_ms = 600_000\ncot.style.stale_after_s = 1200");
    let unit = UnitId(0);
    node.update_state(|state| {
        state.apply_event(&FeedEvent::Enrolled(UnitProfile {
            unit,
            callsign: "Engine 7".into(),
            kind: UnitKind::Crew,
        }));
    });
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut tags = BufReader::new(stream).split(b'>').map(Result::unwrap);
    let mut wait_for_event = |uid: &str| {
        let deadline = Instant::now() + TIMEOUT;
        while !String::from_utf8(tags.next().unwrap())
            .unwrap()
            .contains(uid)
        {
            assert!(Instant::now() < deadline, "no event has uid {uid}");
        }
    };
    wait_for_event("firemesh-no_time-0");
    node.update_state(|state| state.apply_event(&FeedEvent::KeyMarked(KeyId { unit, epoch: 0 })));
    wait_for_event("firemesh-untrusted-0");
}
