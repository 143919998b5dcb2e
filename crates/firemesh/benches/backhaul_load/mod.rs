//! The hub processes, clients and signed bundles of the backhaul's benchmarks.
//!
//! Each unit signs every fourth fix, and 25 share a bundle. The clients verify nothing.

use std::fs;
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command};
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use firemesh_backhaul::{Backhaul, BackhaulConfig};
use firemesh_log::{
    Authority, Bundle, HashedUpdate, Identity, Record, Run, Scheme, Update, VerifiedBundle,
    VerifyJob, encode_bundle,
};
use firemesh_proto::backhaul_wire::{BackhaulMessage, PeerStatus};
use firemesh_replica::item::encode_bundle_item;
use firemesh_types::{
    BackhaulEvent, BackhaulRequest, ConnectionId, Fix, MessageLane, Report, Slot, UnitKind,
};
use rayon::prelude::*;
use tempfile::TempDir;

const MEMBER_COUNT: usize = 25;
const RUN_LENGTH: Slot = 4;
pub const SLOT_MS: i64 = 500;
/// The clients' time is the wall clock's, moved so that the first slot begins when they are connected.
pub const FIRST_SLOT: Slot = 3_700_000_000;
pub const CONNECT_DELAY_MS: i64 = 6000;

pub struct Client {
    identity: Identity,
    transport: Backhaul,
    connection: Option<ConnectionId>,
    processed_count: u64,
    /// The `sent_ms` of the hub's last status, and its arrival.
    last_status: Option<(i64, Instant)>,
}

impl Client {
    pub fn connect(identity: Identity, address: SocketAddr, main_thread: thread::Thread) -> Self {
        let hubs = vec![address.to_string().try_into().unwrap()];
        let config = BackhaulConfig { listen: None, hubs };
        let (transport, run) = Backhaul::open(&config, &[], move || main_thread.unpark()).unwrap();
        thread::spawn(run);
        Self {
            identity,
            transport,
            connection: None,
            processed_count: 0,
            last_status: None,
        }
    }

    pub fn send_message(&self, lane: MessageLane, message: Arc<[u8]>) {
        if let Some(id) = self.connection {
            self.transport
                .apply_request(id, BackhaulRequest::Send(lane, message));
        }
    }

    pub fn receive_messages(&mut self, mut handle_bundle: impl FnMut(&[u8])) {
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

    pub fn send_status(&self, time_ms: i64) {
        let status = PeerStatus {
            sent_ms: time_ms,
            echo_ms: (self.last_status)
                .map(|(sent_ms, at)| sent_ms + at.elapsed().as_millis() as i64),
            processed_count: self.processed_count,
            has_sent_heads: true,
            time: Some((time_ms, 0, 0)),
            held_slot: 0,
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
pub fn sign_bundles(
    identities: &[Identity],
    slot_count: Slot,
    gateway_count: usize,
) -> Vec<(i64, usize, Arc<[u8]>)> {
    let groups = Vec::from_iter(identities.chunks(MEMBER_COUNT).enumerate());
    let due = (FIRST_SLOT..FIRST_SLOT + slot_count).flat_map(|slot| {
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
        let time_ms = slot as i64 * SLOT_MS
            + (*index * MEMBER_COUNT) as i64 * SLOT_MS / identities.len() as i64;
        (time_ms, index / 4 * 2 % gateway_count, message)
    };
    Vec::from_iter(due)
        .into_par_iter()
        .map(sign_bundle)
        .collect()
}

/// Returns the identities of `crew_count` crews, and then of `viewer_count` viewers.
pub fn enroll_units(crew_count: usize, viewer_count: usize) -> (Authority, Vec<Identity>) {
    let mut authority = Authority::new(&[1; 32], SLOT_MS as u32);
    let units = (0..crew_count + viewer_count).map(|index| {
        let kind = if index < crew_count {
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
    let identities = authority.enroll_all(&Vec::from_iter(units)).unwrap();
    (authority, identities)
}

/// Kills the hub after a panic too.
pub struct HubProcess {
    pub process: Child,
    pub address: SocketAddr,
    _directory: TempDir,
}

impl HubProcess {
    /// Starts it on an empty disk, and on the cores in `HUB_CORES` if that is set.
    pub fn start(
        authority: &Authority,
        identity: &Identity,
        other_hub: Option<SocketAddr>,
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let address = UdpSocket::bind("127.0.0.1:0")
            .unwrap()
            .local_addr()
            .unwrap();
        let hubs = Vec::from_iter(other_hub.map(|address| address.to_string()));
        let config = format!(
            "api.listen = '127.0.0.1:0'\nbackhaul = {{ listen = '{address}', hubs = {hubs:?} }}"
        );
        for (name, bytes) in [
            ("identity.key", identity.encode()),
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
        let program = std::env::var("HUB_PROGRAM");
        command.args([
            program.as_deref().unwrap_or(env!("CARGO_BIN_EXE_firemesh")),
            "node",
            "--config",
            "node.toml",
        ]);
        Self {
            process: command.current_dir(&directory).spawn().unwrap(),
            address,
            _directory: directory,
        }
    }
}

impl Drop for HubProcess {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
