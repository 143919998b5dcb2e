//! One CoT client stalls for a minute while another reads 600 moving units.
//!
//! This is the only test of its process, because it measures the process's memory.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, Read};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use firemesh_interop::time::parse_time;
use firemesh_node::alerts::AlertEvaluator;
use firemesh_node::clock::read_monotonic_clock;
use firemesh_node::handle::NodeHandle;
use firemesh_node::output::{self, OutputConfig};
use firemesh_node::position::PositionSource;
use firemesh_node::shared::NodeState;
use firemesh_types::{
    FeedEvent, Fix, KeyId, PictureEntry, Report, TimeBase, Trust, UnitId, UnitKind, UnitProfile,
    UnixMs,
};

const UNIT_COUNT: u16 = 600;
const SLOT_MS: u32 = 500;
const STALL_DURATION: Duration = Duration::from_secs(60);
const TIME_BASE: TimeBase = TimeBase {
    offset_micros: 1_800_000_000_000_000,
};

fn read_time_ms() -> UnixMs {
    TIME_BASE.to_unix_ms(read_monotonic_clock())
}

fn start_moving_fleet() -> NodeHandle {
    let mut state = NodeState::new(UnitId(0), SLOT_MS);
    state.apply_event(&FeedEvent::TimeSet(TIME_BASE));
    for unit in (0..UNIT_COUNT).map(UnitId) {
        state.apply_event(&FeedEvent::Enrolled(UnitProfile {
            unit,
            callsign: format!("Drone {unit}"),
            kind: UnitKind::Drone,
        }));
    }
    let handle = NodeHandle::new(state, drop);
    let writer = handle.clone();
    thread::spawn(move || {
        for latitude in 4_400_000.. {
            let time_ms = read_time_ms();
            let fix = Fix {
                time_ms,
                latitude,
                longitude: -12_100_000,
                altitude_hae_m: Some(1000),
                ground_velocity: Some([4, 0]),
                climb: Some(0),
            };
            for unit in (0..UNIT_COUNT).map(UnitId) {
                let entry = PictureEntry {
                    key: KeyId { unit, epoch: 0 },
                    sequence: time_ms as u64 / u64::from(SLOT_MS),
                    hash: [0; 16],
                    report: Report {
                        fix: Some(fix),
                        has_fix: true,
                    },
                    trust: Trust::Trusted,
                    suspicion: None,
                    is_from_before_restart: false,
                    age_offset_ms: 0,
                };
                writer.update_state(|state| state.apply_event(&FeedEvent::Shown(entry)));
            }
            thread::sleep(Duration::from_millis(SLOT_MS.into()));
        }
    });
    handle
}

fn read_resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mut words = status
        .split_whitespace()
        .skip_while(|&word| word != "VmRSS:");
    words.nth(1).unwrap().parse().unwrap()
}

fn find_attribute<'a>(event: &'a str, name: &str) -> Option<&'a str> {
    event
        .split_once(&format!(" {name}=\""))?
        .1
        .split('"')
        .next()
}

#[test]
fn stalled_client_is_disconnected_and_delays_no_other() {
    let address = TcpListener::bind("127.0.0.1:0")
        .unwrap()
        .local_addr()
        .unwrap();
    let config: OutputConfig = toml::from_str(&format!("cot.tcp_listen = '{address}'")).unwrap();
    let node = start_moving_fleet();
    let alerts = AlertEvaluator::new(Default::default(), node.clone()).unwrap();
    output::start_outputs(&config, &node, &alerts, PositionSource::default(), None).unwrap();
    let [mut stalled, normal] = [(); 2].map(|()| {
        let stream = TcpStream::connect(address).unwrap();
        stream
            .set_read_timeout(Some(Duration::from_secs(3)))
            .unwrap();
        stream
    });

    let started_at = Instant::now();
    let mut settled_resident_kib = None;
    let mut event_counts = HashMap::<String, u32>::new();
    let mut lines = BufReader::new(normal).lines();
    while started_at.elapsed() < STALL_DURATION {
        let line = lines.next().unwrap().unwrap();
        // The drones share one position, so the stream carries their conflicts too.
        let is_position = find_attribute(&line, "type").is_some_and(|name| name.starts_with("a-"));
        if let Some(time) = find_attribute(&line, "time").filter(|_| is_position) {
            let age_ms = read_time_ms() - parse_time(time).unwrap();
            assert!(age_ms < 3000, "age_ms is {age_ms}");
            let uid = find_attribute(&line, "uid").unwrap();
            *event_counts.entry(uid.to_owned()).or_default() += 1;
        }
        if started_at.elapsed() > Duration::from_secs(10) {
            settled_resident_kib.get_or_insert_with(read_resident_kib);
        }
    }
    assert_eq!(event_counts.len(), usize::from(UNIT_COUNT));
    assert!(event_counts.values().all(|&count| count >= 55));
    // A queue for the stalled client would hold 11 MiB by now.
    assert!(read_resident_kib() < settled_resident_kib.unwrap() + 4096);

    // Only what its own receive buffer took in the first seconds precedes the reset.
    let mut received = Vec::new();
    let error = (&mut stalled)
        .take(4 << 20)
        .read_to_end(&mut received)
        .unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
}
