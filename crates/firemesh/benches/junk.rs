//! Measures what 20,000 junk datagrams a second cost a `firemesh node` process on loopback UDP.
//!
//! The roster has 600 units, of which three run: a drone, a crew, and the harness's `flood` rogue
//! inside this process. The datagrams are evenly spaced, so each one can wake a node.

#[allow(dead_code)]
#[path = "../tests/field/fleet.rs"]
mod fleet;
#[allow(dead_code)]
#[path = "../tests/field/receiver.rs"]
mod receiver;

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use firemesh_harness::rogue::{self, FromRogue, Role, Situation, ToRogue};
use firemesh_log::{Authority, Identity};
use firemesh_node::api::Status;
use firemesh_node::clock::read_monotonic_clock;
use firemesh_node::config::NodeConfig;
use firemesh_node::daemon::Daemon;
use firemesh_node::radio::Radio;
use firemesh_node::radio::udp::{UdpConfig, UdpRadio};
use firemesh_proto::ProtocolKind;
use firemesh_proto::{Input, Output, Protocol};
use firemesh_types::{FrameType, HopKey, KeyId, Monotonic, ProtocolStatus, UnitId, UnitKind};
use serde_json::json;

const UNIT_COUNT: u16 = 600;
const RATE_HZ: u32 = 20_000;
const WARMUP_DURATION: Duration = Duration::from_secs(12);
const SAMPLE_DURATION: Duration = Duration::from_secs(5);
const MAX_EXTRA_CORE_PERCENT: f64 = 5.0;
/// Each case is its label, the rogue's `junk`, and whether the sender holds the hop key.
const CASES: [(&str, &str, bool); 6] = [
    ("no hop key", "random", false),
    ("random", "random", true),
    ("spoofed", "spoofed", true),
    ("unknown", "unknown", true),
    ("signed", "signed", true),
    ("mixed", "mixed", true),
];

struct Node {
    process: Child,
    api_address: SocketAddr,
}

struct Sample {
    core_percent: f64,
    drops_per_second: BTreeMap<String, u64>,
    is_relay: bool,
}

/// Passes messages to the rogue wrapper, and its injected frames to the sender thread.
struct Flooder {
    wrapper: Box<dyn Protocol>,
    messages: mpsc::Receiver<ToRogue>,
    frames: mpsc::SyncSender<Vec<u8>>,
}

fn main() {
    // `cargo bench` passes `--bench`. Any other argument selects a case.
    let labels: Vec<_> = std::env::args()
        .skip(1)
        .filter(|label| label != "--bench")
        .collect();
    let mut authority = Authority::new(&[1; 32], 500);
    let units: Vec<_> = (0..UNIT_COUNT)
        .map(|index| {
            let kind = [UnitKind::Drone, UnitKind::Crew][usize::from(index > 0)];
            let mut seed = [0; 32];
            seed[..2].copy_from_slice(&index.to_le_bytes());
            (format!("unit-{index}"), kind, seed)
        })
        .collect();
    let identities = authority.enroll_all(&units).unwrap();
    let roster = authority.build_roster().encode();
    let mut is_within_limit = true;
    for (label, junk, has_key) in CASES {
        if labels.is_empty() || labels.iter().any(|selected| selected == label) {
            for [baseline, flooded] in measure_case(&identities, &roster, junk, has_key) {
                let extra_percent = flooded.core_percent - baseline.core_percent;
                is_within_limit &= extra_percent <= MAX_EXTRA_CORE_PERCENT;
                println!(
                    "{label:<10} {:<8} {:5.2}% of a core without junk, {extra_percent:+6.2}% with it; \
                     {} drops/s: {:?}",
                    if flooded.is_relay {
                        "relay"
                    } else {
                        "follower"
                    },
                    baseline.core_percent,
                    flooded.drops_per_second.values().sum::<u64>(),
                    flooded.drops_per_second,
                );
            }
        }
    }
    assert!(
        is_within_limit,
        "junk cost a node over {MAX_EXTRA_CORE_PERCENT}% of a core"
    );
}

/// Returns each honest node's samples without and with junk.
fn measure_case(
    identities: &[Identity],
    roster: &[u8],
    junk: &str,
    has_key: bool,
) -> [[Sample; 2]; 2] {
    let directory = tempfile::tempdir().unwrap();
    let receiver = receiver::Receiver::start_stationary(1.0);
    let sockets = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let addresses = sockets.map(|socket| socket.local_addr().unwrap());
    let write_config = |index: usize| -> (PathBuf, SocketAddr) {
        let unit_directory = directory.path().join(index.to_string());
        let api_address = TcpListener::bind("127.0.0.1:0")
            .unwrap()
            .local_addr()
            .unwrap();
        let config = format!(
            "{}\napi.listen = '{api_address}'\n\
             radio.udp = {{ listen = '{}', destinations = ['{}', '{}'], bitrate_bps = 5000000 }}",
            receiver.format_config(),
            addresses[index],
            addresses[(index + 1) % 3],
            addresses[(index + 2) % 3],
        );
        fs::create_dir(&unit_directory).unwrap();
        let identity_file = unit_directory.join("identity.key");
        fs::write(&identity_file, identities[index].encode()).unwrap();
        fs::set_permissions(identity_file, fs::Permissions::from_mode(0o600)).unwrap();
        fs::write(unit_directory.join("roster.bin"), roster).unwrap();
        fs::write(unit_directory.join("node.toml"), config).unwrap();
        (unit_directory.join("node.toml"), api_address)
    };
    let nodes = [0, 1].map(write_config).map(Node::start);
    let hop_key = if has_key {
        identities[2].hop_key
    } else {
        HopKey([0; 32])
    };
    let messages = start_flooder(&write_config(2).0, start_sender(hop_key, &addresses[..2]));
    thread::sleep(WARMUP_DURATION);
    let [quiet_drone, quiet_crew] = take_samples(&nodes);

    let entry = json!({"group": "", "behavior": "flood", "junk": junk, "rate_hz": RATE_HZ});
    let situation = Situation {
        honest_neighbours: (0..UNIT_COUNT)
            .filter(|index| *index != 2)
            .map(UnitId)
            .collect(),
        ..Situation::default()
    };
    let role = Role {
        accomplices: Vec::new(),
        entry: serde_json::from_value(entry).unwrap(),
        seed: [2; 32],
        shared_seed: [3; 32],
    };
    messages.send(ToRogue::Situation(situation)).unwrap();
    messages.send(ToRogue::Start(Box::new(role))).unwrap();
    // The status is published once a second.
    thread::sleep(Duration::from_millis(1500));
    let [flooded_drone, flooded_crew] = take_samples(&nodes);
    messages.send(ToRogue::Stop).unwrap();
    [[quiet_drone, flooded_drone], [quiet_crew, flooded_crew]]
}

fn take_samples(nodes: &[Node; 2]) -> [Sample; 2] {
    let statuses = nodes.each_ref().map(Node::fetch_status);
    let (start, cpu_times) = (Instant::now(), nodes.each_ref().map(Node::read_cpu_time));
    thread::sleep(SAMPLE_DURATION);
    [0, 1].map(|index| {
        let cpu_time = nodes[index].read_cpu_time() - cpu_times[index];
        let core_percent = 100.0 * cpu_time.div_duration_f64(start.elapsed());
        let mut status = nodes[index].fetch_status();
        status.dropped_frames.retain(|reason, count| {
            *count = (*count - statuses[index].dropped_frames[reason]) / SAMPLE_DURATION.as_secs();
            *count > 0
        });
        Sample {
            core_percent,
            drops_per_second: status.dropped_frames,
            is_relay: status.is_relay,
        }
    })
}

/// The daemon cannot be stopped, so it idles until the benchmark exits.
fn start_flooder(config_file: &Path, frames: mpsc::SyncSender<Vec<u8>>) -> mpsc::Sender<ToRogue> {
    let config = NodeConfig::load(config_file).unwrap();
    let (sender, messages) = mpsc::channel();
    thread::spawn(move || {
        let factory = Arc::new(|boot| ProtocolKind::default().start(boot));
        let daemon = Daemon::start(&config, None, |boot| {
            let wrapper = rogue::wrap(factory, boot);
            Box::new(Flooder {
                wrapper,
                messages,
                frames,
            })
        });
        daemon.unwrap().run()
    });
    sender
}

/// Sends each frame to all `destinations`, at [`RATE_HZ`] while frames are queued.
fn start_sender(hop_key: HopKey, destinations: &[SocketAddr]) -> mpsc::SyncSender<Vec<u8>> {
    let config =
        json!({"destinations": destinations, "listen": "127.0.0.1:0", "bitrate_bps": u32::MAX});
    let mut radio = UdpRadio::open(&serde_json::from_value::<UdpConfig>(config).unwrap()).unwrap();
    radio.load_hop_key(hop_key);
    let (sender, frames) = mpsc::sync_channel(RATE_HZ as usize);
    thread::spawn(move || {
        let mut start = None;
        for (index, frame) in (0..).zip(frames) {
            let delay = Duration::from_millis(20) + Duration::from_secs(index) / RATE_HZ;
            let due_time = *start.get_or_insert_with(Instant::now) + delay;
            // A sleep is too coarse for 50 microseconds.
            while Instant::now() < due_time {
                std::hint::spin_loop();
            }
            radio.transmit(frame, FrameType::Junk);
            radio.flush(read_monotonic_clock()).unwrap();
        }
    });
    sender
}

impl Node {
    fn start((config_file, api_address): (PathBuf, SocketAddr)) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_firemesh"));
        command.args(["node", "--config"]).arg(config_file);
        Self {
            process: command.stderr(Stdio::null()).spawn().unwrap(),
            api_address,
        }
    }

    fn fetch_status(&self) -> ProtocolStatus {
        let response = ureq::get(format!("http://{}/v1/status", self.api_address)).call();
        let body = response.unwrap().into_body().into_reader();
        serde_json::from_reader::<_, Status>(body)
            .unwrap()
            .mesh
            .protocol
    }

    /// Sums the scheduler's run time, in user and kernel mode, over the threads.
    fn read_cpu_time(&self) -> Duration {
        let threads = fs::read_dir(format!("/proc/{}/task", self.process.id())).unwrap();
        threads
            .map(|thread| {
                let fields = fs::read_to_string(thread.unwrap().path().join("schedstat")).unwrap();
                Duration::from_nanos(fields.split(' ').next().unwrap().parse().unwrap())
            })
            .sum()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl Protocol for Flooder {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        self.wrapper.handle_input(now, input, outputs);
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        for message in self.messages.try_iter() {
            (self.wrapper).handle_input(now, Input::Harness(&message.encode()), outputs);
        }
        let next_poll = self.wrapper.poll(now, outputs);
        for output in outputs.iter() {
            if let Output::Harness(message) = output
                && let Ok(FromRogue::Inject(frames)) = FromRogue::decode(message)
            {
                for frame in frames {
                    self.frames.send(frame).unwrap();
                }
            }
        }
        next_poll
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        self.wrapper.get_status(now)
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.wrapper.export_proof(key)
    }
}
