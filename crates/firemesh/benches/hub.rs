//! One hub process serves the bundles of 5,000 units to 50 clients over QUIC on loopback.
//!
//! Each unit signs every fourth fix, 25 share a bundle, and two gateways send each bundle. The clients
//! verify nothing. `HUB_CORES=3 cargo bench --bench hub` confines the hub to those cores.

use std::collections::HashMap;
use std::fs;
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use firemesh_backhaul::{Backhaul, BackhaulConfig};
use firemesh_log::{
    Authority, Bundle, HashedUpdate, Identity, Record, Run, Scheme, Update, VerifiedBundle,
    VerifyJob, encode_bundle,
};
use firemesh_node::clock::read_wall_clock_ms;
use firemesh_proto::backhaul_wire::{BackhaulMessage, PeerStatus};
use firemesh_replica::item::encode_bundle_item;
use firemesh_types::{
    BackhaulEvent, BackhaulRequest, ConnectionId, Fix, MessageLane, Report, Slot, UnitKind,
};
use rayon::prelude::*;

const UNIT_COUNT: usize = 5000;
const CLIENT_COUNT: usize = 50;
const GATEWAY_COUNT: usize = 16;
const MEMBER_COUNT: usize = 25;
const RUN_LENGTH: Slot = 4;
const SLOT_MS: i64 = 500;
const WARMUP_SLOT_COUNT: Slot = 12;
const SLOT_COUNT: Slot = WARMUP_SLOT_COUNT + 40;
/// The clients' time is the wall clock's, moved so that the first slot begins when they are connected.
const FIRST_SLOT: Slot = 3_700_000_000;
const CONNECT_DELAY_MS: i64 = 6000;
const CLOCK_TICKS_PER_S: f64 = 100.0;

struct Client {
    identity: Identity,
    transport: Backhaul,
    connection: Option<ConnectionId>,
    processed_count: u64,
    /// The `sent_ms` of the hub's last status, and its arrival.
    last_status: Option<(i64, Instant)>,
}

impl Client {
    fn connect(identity: Identity, address: SocketAddr, main_thread: thread::Thread) -> Self {
        let hubs = vec![address.to_string().try_into().unwrap()];
        let config = BackhaulConfig { listen: None, hubs };
        let (transport, run) = Backhaul::open(&config, move || main_thread.unpark()).unwrap();
        thread::spawn(run);
        Self {
            identity,
            transport,
            connection: None,
            processed_count: 0,
            last_status: None,
        }
    }

    fn send_message(&self, lane: MessageLane, message: Arc<[u8]>) {
        if let Some(id) = self.connection {
            self.transport
                .apply_request(id, BackhaulRequest::Send(lane, message));
        }
    }

    fn receive_messages(&mut self, mut handle_bundle: impl FnMut(&[u8])) {
        for (id, event) in Vec::from_iter(self.transport.take_events()) {
            match event {
                BackhaulEvent::Opened { binding, .. } => {
                    self.connection = Some(id);
                    let certificate =
                        &Record::Certificate(self.identity.certificate.clone()).encode();
                    let signature = self.identity.sign_binding(&binding, true);
                    let inventory = BackhaulMessage::Inventory {
                        record_ids: Vec::new(),
                        enrolled_units: &[u8::MAX; 1024],
                    };
                    for message in [
                        BackhaulMessage::Hello {
                            certificate,
                            signature,
                        },
                        inventory,
                    ] {
                        self.send_message(MessageLane::Ordered, message.encode());
                    }
                    self.transport.apply_request(id, BackhaulRequest::Admit);
                }
                BackhaulEvent::Received(bytes) => match BackhaulMessage::decode(&bytes) {
                    Some(BackhaulMessage::Bundle(_)) => {
                        self.processed_count += 1;
                        handle_bundle(&bytes);
                    }
                    Some(BackhaulMessage::Status(status)) => {
                        self.last_status = Some((status.sent_ms, Instant::now()))
                    }
                    _ => {}
                },
                BackhaulEvent::Closed => {
                    panic!("a connection has closed: {:?}", self.transport.list_hubs())
                }
            }
        }
    }

    fn send_status(&self, time_ms: i64) {
        let status = PeerStatus {
            sent_ms: time_ms,
            echo_ms: (self.last_status)
                .map(|(sent_ms, at)| sent_ms + at.elapsed().as_millis() as i64),
            processed_count: self.processed_count,
            has_sent_heads: true,
            time: Some((time_ms, 0, 0)),
        };
        self.send_message(
            MessageLane::Urgent,
            BackhaulMessage::Status(status).encode(),
        );
    }
}

fn sign_run(identity: &Identity, last_slot: Slot) -> Bundle {
    let certificate = &identity.certificate;
    let mut updates: Vec<HashedUpdate> = Vec::new();
    for slot in last_slot + 1 - RUN_LENGTH..=last_slot {
        let (unit, step) = (i32::from(certificate.key.unit.0), (slot % 1000) as i32);
        let fix = Fix {
            time_ms: slot as i64 * SLOT_MS,
            latitude: 4_400_000 + unit * 7919 % 5000 + step,
            longitude: -12_100_000 + unit * 104_729 % 5000 - step,
            altitude_hae_m: Some(1000 + (unit % 300) as i16),
            ground_velocity: Some([4, -3]),
            climb: Some(0),
        };
        let report = Report {
            fix: Some(fix),
            has_fix: true,
        };
        updates.push(match updates.last().map(HashedUpdate::to_link) {
            None => HashedUpdate::open_run(certificate, slot, report, None),
            previous => HashedUpdate::new(
                certificate,
                Update {
                    slot,
                    report,
                    previous,
                },
            ),
        });
    }
    let seal = identity.sign_update(Scheme::Aggregate, updates.last().unwrap());
    let run = Run {
        certificate: certificate.clone(),
        updates: updates.into(),
        preamble: None,
    };
    Bundle::new(last_slot, vec![run], seal).unwrap()
}

/// Returns each bundle's time, its first gateway and its message, by time.
fn sign_bundles(identities: &[Identity]) -> Vec<(i64, usize, Arc<[u8]>)> {
    let groups = Vec::from_iter(identities.chunks(MEMBER_COUNT).enumerate());
    let due = (FIRST_SLOT..FIRST_SLOT + SLOT_COUNT).flat_map(|slot| {
        let groups = groups
            .iter()
            .filter(move |(index, _)| *index as Slot % RUN_LENGTH == slot % RUN_LENGTH);
        groups.map(move |group| (slot, group))
    });
    let sign_bundle = |(slot, (index, members)): (Slot, &(usize, &[Identity]))| {
        let bundles = Vec::from_iter(members.iter().map(|identity| sign_run(identity, slot)));
        let verdicts = VerifyJob {
            bundles,
            weight_seed: [2; 32],
        }
        .run();
        let bundle =
            VerifiedBundle::merge(&Vec::from_iter(verdicts.into_iter().flatten())).unwrap();
        let message =
            BackhaulMessage::Bundle(&encode_bundle_item(&encode_bundle(&bundle))).encode();
        let time_ms =
            slot as i64 * SLOT_MS + (*index * MEMBER_COUNT) as i64 * SLOT_MS / UNIT_COUNT as i64;
        (time_ms, index / 4 * 2 % GATEWAY_COUNT, message)
    };
    Vec::from_iter(due)
        .into_par_iter()
        .map(sign_bundle)
        .collect()
}

fn read_cpu_s(process_id: u32) -> f64 {
    let text = fs::read_to_string(format!("/proc/{process_id}/stat")).unwrap();
    let ticks = text
        .split(' ')
        .skip(13)
        .take(2)
        .map(|field| field.parse::<f64>().unwrap());
    ticks.sum::<f64>() / CLOCK_TICKS_PER_S
}

/// Kills the hub after a panic too.
struct HubProcess(std::process::Child);

impl Drop for HubProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn main() {
    let mut authority = Authority::new(&[1; 32], SLOT_MS as u32);
    let units = (0..UNIT_COUNT + CLIENT_COUNT + 1).map(|index| {
        let kind = if index < UNIT_COUNT {
            UnitKind::Crew
        } else {
            UnitKind::Viewer
        };
        (
            format!("unit-{index}"),
            kind,
            blake3::hash(&index.to_le_bytes()).into(),
        )
    });
    let mut identities = authority.enroll_all(&Vec::from_iter(units)).unwrap();
    let bundles = sign_bundles(&identities[..UNIT_COUNT]);

    let directory = tempfile::tempdir().unwrap();
    let address = UdpSocket::bind("127.0.0.1:0")
        .unwrap()
        .local_addr()
        .unwrap();
    let config = format!("api.listen = '127.0.0.1:0'\nbackhaul.listen = '{address}'");
    for (name, bytes) in [
        ("identity.key", identities.pop().unwrap().encode()),
        ("roster.bin", authority.build_roster().encode()),
        ("node.toml", config.into_bytes()),
    ] {
        let path = directory.path().join(name);
        fs::write(&path, bytes).unwrap();
        fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
    }
    let mut command = Command::new("env");
    if let Ok(cores) = std::env::var("HUB_CORES") {
        command.args(["taskset", "--cpu-list", &cores]);
    }
    command.args([
        env!("CARGO_BIN_EXE_firemesh"),
        "node",
        "--config",
        "node.toml",
    ]);
    let hub = HubProcess(command.current_dir(&directory).spawn().unwrap());

    let mut clients = Vec::from_iter(
        (identities.drain(UNIT_COUNT..))
            .map(|identity| Client::connect(identity, address, thread::current())),
    );
    let offset_ms = FIRST_SLOT as i64 * SLOT_MS - CONNECT_DELAY_MS - read_wall_clock_ms();
    let to_time_ms = |slot_count: Slot| (FIRST_SLOT + slot_count) as i64 * SLOT_MS;
    let (start_ms, end_ms) = (to_time_ms(WARMUP_SLOT_COUNT), to_time_ms(SLOT_COUNT));
    // For each measured bundle: when it was sent, and its first gateway.
    let mut sent = HashMap::<Arc<[u8]>, (Instant, usize)>::new();
    let (mut latencies, mut start_cpu_s, mut status_ms) = (Vec::new(), None, 0);
    let mut pending = bundles.iter().peekable();
    loop {
        let time_ms = read_wall_clock_ms() + offset_ms;
        if time_ms >= end_ms + 500 {
            break;
        } else if time_ms >= start_ms {
            start_cpu_s.get_or_insert_with(|| read_cpu_s(hub.0.id()));
        }
        while let Some((due_ms, gateway, message)) = pending.next_if(|bundle| bundle.0 <= time_ms) {
            sent.extend(
                (*due_ms >= start_ms).then(|| (message.clone(), (Instant::now(), *gateway))),
            );
            for client in &clients[*gateway..gateway + 2] {
                client.send_message(MessageLane::Bundle, message.clone());
            }
        }
        for (index, client) in clients.iter_mut().enumerate() {
            client.receive_messages(|message| {
                let entry = sent
                    .get(message)
                    .filter(|(_, gateway)| index / 2 != gateway / 2);
                latencies.extend(entry.map(|(sent_at, _)| sent_at.elapsed()));
            });
        }
        if time_ms - status_ms >= 250 {
            status_ms = time_ms;
            clients
                .iter()
                .for_each(|client| client.send_status(time_ms));
        }
        thread::park_timeout(Duration::from_millis(1));
    }
    let core_count =
        (read_cpu_s(hub.0.id()) - start_cpu_s.unwrap()) * 1000.0 / (end_ms - start_ms) as f64;
    latencies.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    let byte_count: usize = sent.keys().map(|message| message.len()).sum();
    println!(
        "{} of {} deliveries, {} kbit/s for each client; hub: {core_count:.2} cores; latency p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}",
        latencies.len(),
        sent.len() * (CLIENT_COUNT - 2),
        8 * byte_count as i64 / (end_ms - start_ms),
    );
}
