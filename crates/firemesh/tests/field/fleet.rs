//! An incident whose nodes run on loopback, joined by a hub that repeats their datagrams.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use firemesh_log::{Authority, Record, encode_record_file};
use firemesh_node::api::{Condition, Picture, Unit};
use firemesh_types::UnitId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tempfile::TempDir;

use crate::receiver::Receiver;

/// Covers the receiver's first epochs and the election of a relay.
pub const STARTUP_TIMEOUT: Duration = Duration::from_secs(20);
pub const COT_PORT: u16 = 18087;
pub const MAVLINK_PORT: u16 = 14540;
pub const API_PORT: u16 = 17600;

const RADIO_PORT: u16 = 17601;
const RESERVATION_PORT: u16 = 17599;
const UNIT_LIST: &str = "callsign,kind\nAlpha,drone\nBravo,drone\nCharlie,crew\n";

pub struct Fleet {
    directory: TempDir,
    hub_address: SocketAddr,
    connected_hosts: Arc<Mutex<BTreeSet<IpAddr>>>,
    /// It receives, and the hub drops what it sends.
    pub mute_host: Arc<Mutex<Option<IpAddr>>>,
    /// It receives one datagram in four.
    pub lossy_host: Arc<Mutex<Option<IpAddr>>>,
}

pub struct Node {
    pub host: IpAddr,
    process: Child,
    log_file: PathBuf,
}

impl Fleet {
    /// Enrols the drones Alpha and Bravo and the crew Charlie.
    pub fn enroll() -> Self {
        Self::enroll_units(UNIT_LIST)
    }

    pub fn enroll_units(unit_list: &str) -> Self {
        let hub = UdpSocket::bind("127.0.0.1:0").unwrap();
        let fleet = Self {
            directory: TempDir::new().unwrap(),
            hub_address: hub.local_addr().unwrap(),
            connected_hosts: Arc::default(),
            mute_host: Arc::default(),
            lossy_host: Arc::default(),
        };
        let connected_hosts = Arc::clone(&fleet.connected_hosts);
        let mute_host = Arc::clone(&fleet.mute_host);
        let lossy_host = Arc::clone(&fleet.lossy_host);
        thread::spawn(move || {
            let mut rng = ChaCha8Rng::seed_from_u64(1);
            let mut datagram = [0; 2048];
            while let Ok((length, sender)) = hub.recv_from(&mut datagram) {
                if *mute_host.lock().unwrap() == Some(sender.ip()) {
                    continue;
                }
                let mut hosts = connected_hosts.lock().unwrap().clone();
                if let Some(host) = *lossy_host.lock().unwrap()
                    && host != sender.ip()
                    && rng.random_bool(0.75)
                {
                    hosts.remove(&host);
                }
                for &host in hosts.iter().filter(|_| hosts.contains(&sender.ip())) {
                    hub.send_to(&datagram[..length], (host, RADIO_PORT))
                        .unwrap();
                }
            }
        });
        fs::write(fleet.get_path("units.csv"), unit_list).unwrap();
        fleet.run_command("authority init authority");
        fleet.run_command("authority enroll authority units.csv --output units");
        fleet
    }

    /// Writes to `output_name` what `authority rotate Alpha --at FIRST_TIME` of 0.3.0 did. Users may hold such files.
    pub fn schedule_rotation(&self, first_time: jiff::Timestamp, output_name: &str) {
        let key_path = self.get_path("authority/authority.key");
        let mut authority = Authority::decode(&fs::read(&key_path).unwrap()).unwrap();
        let (time_ms, units) = (first_time.as_millisecond(), [(UnitId(0), [7; 32])]);
        let first_slot = authority.incident().to_slot(time_ms);
        let (identities, mut records) =
            (authority.rotate_with_hop_key(&units, first_slot, time_ms, &[8; 32])).unwrap();
        records.insert(0, Record::Certificate(identities[0].certificate.clone()));
        let directory = self.get_path(output_name);
        fs::create_dir_all(directory.join("0000-alpha")).unwrap();
        for (path, bytes) in [
            (key_path, authority.encode()),
            (directory.join("records.bin"), encode_record_file(&records)),
            (
                directory.join("0000-alpha/roster.bin"),
                authority.build_roster().encode(),
            ),
            (
                directory.join("0000-alpha/identity.key"),
                identities[0].encode(),
            ),
        ] {
            fs::write(&path, bytes).unwrap();
            fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
        }
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    /// Runs `firemesh` in the fleet's directory, requires success and returns its output.
    pub fn run_command(&self, arguments: &str) -> String {
        let (code, text) = self.try_command(arguments);
        assert_eq!(code, 0, "{text}");
        text
    }

    /// Returns the exit status, and the output or, after an error, the error output.
    pub fn try_command(&self, arguments: &str) -> (i32, String) {
        let output = self
            .make_command()
            .args(arguments.split(' '))
            .output()
            .unwrap();
        let code = output.status.code().unwrap();
        let bytes = if matches!(code, 0 | 1 | 3) {
            output.stdout
        } else {
            output.stderr
        };
        (code, String::from_utf8(bytes).unwrap())
    }

    /// As `try_command`, for a command that talks to `node`.
    pub fn run_node_command(&self, arguments: &str, node: &Node) -> (i32, String) {
        self.try_command(&format!("{arguments} --api {}", node.format_url("")))
    }

    /// Starts the unit in `unit_directory` with `receiver` and a CoT listener.
    pub fn start_node(&self, unit_directory: &str, receiver: &Receiver) -> Node {
        self.start_configured_node(unit_directory, &receiver.format_config())
    }

    /// `config` holds top-level keys, in which `HOST` stands for the node's own address.
    pub fn start_configured_node(&self, unit_directory: &str, config: &str) -> Node {
        let radio = format!(
            "radio.udp = {{ listen = 'HOST:{RADIO_PORT}', destinations = ['{}'] }}",
            self.hub_address
        );
        self.start_node_on_host(
            unit_directory,
            allocate_host(),
            &format!("{config}\n{radio}"),
        )
    }

    /// As `start_configured_node`, without a radio unless `config` has one.
    pub fn start_node_on_host(&self, unit_directory: &str, host: IpAddr, config: &str) -> Node {
        let directory = self.get_path(unit_directory);
        let config = format!(
            "{config}\n\
             api.listen = 'HOST:{API_PORT}'\n\
             output.cot.tcp_listen = 'HOST:{COT_PORT}'\n"
        );
        let (config_file, log_file) = (directory.join("node.toml"), directory.join("node.log"));
        fs::write(&config_file, config.replace("HOST", &host.to_string())).unwrap();
        let mut command = self.make_command();
        command.args(["node", "--config"]).arg(config_file);
        let process = command
            .stderr(File::create(&log_file).unwrap())
            .spawn()
            .unwrap();
        let mut node = Node {
            host,
            process,
            log_file,
        };
        self.set_connected(&node, true);
        // An answer alone could come from another process at this address.
        wait_until("the node is up", STARTUP_TIMEOUT, || {
            let (exit_status, log) = (node.process.try_wait().unwrap(), node.read_log());
            assert!(exit_status.is_none(), "the node has exited: {log}");
            log.contains("the node is up").then_some(())
        });
        wait_until("the API answers", STARTUP_TIMEOUT, || {
            ureq::get(node.format_url("/v1/status")).call().ok()
        });
        node
    }

    pub fn set_connected(&self, node: &Node, is_connected: bool) {
        let mut hosts = self.connected_hosts.lock().unwrap();
        hosts.remove(&node.host);
        hosts.extend(is_connected.then_some(node.host));
    }

    fn make_command(&self) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_firemesh"));
        command.current_dir(&self.directory);
        command
    }
}

impl Node {
    pub fn get_bytes(&self, path: &str) -> Vec<u8> {
        let response = ureq::get(self.format_url(path)).call().unwrap();
        response.into_body().read_to_vec().unwrap()
    }

    pub fn get_json(&self, path: &str) -> Value {
        serde_json::from_slice(&self.get_bytes(path)).unwrap()
    }

    pub fn get_picture(&self) -> Picture {
        serde_json::from_slice(&self.get_bytes("/v1/picture")).unwrap()
    }

    /// Requires that at most one marker has `callsign`.
    pub fn find_unit(&self, callsign: &str) -> Option<Unit> {
        let mut units = self.get_picture().units;
        units.retain(|unit| unit.callsign == callsign);
        assert!(units.len() <= 1, "{units:?}");
        units.pop()
    }

    pub fn wait_for_unit(
        &self,
        callsign: &str,
        timeout: Duration,
        is_expected: impl Fn(&Unit) -> bool,
    ) -> Unit {
        let description = format!("{} shows {callsign} as expected", self.host);
        wait_until(&description, timeout, || {
            self.find_unit(callsign).filter(&is_expected)
        })
    }

    pub fn wait_until_live(&self, callsign: &str) -> Unit {
        self.wait_for_unit(callsign, STARTUP_TIMEOUT, |unit| {
            unit.condition == Condition::Live
        })
    }

    pub fn submit_records(&self, path: &Path) {
        let request = ureq::post(self.format_url("/v1/records"));
        let request = request.content_type("application/octet-stream");
        request.send(fs::read(path).unwrap()).unwrap();
    }

    /// Puts `identity_file` in place of the node's own, and makes the node load it.
    pub fn install_identity(&self, identity_file: &Path) {
        fs::copy(identity_file, self.log_file.with_file_name("identity.key")).unwrap();
        self.send_signal("HUP");
    }

    pub fn get_process_id(&self) -> u32 {
        self.process.id()
    }

    pub fn send_signal(&self, name: &str) {
        let command = format!("kill -{name} {}", self.process.id());
        assert!(
            Command::new("sh")
                .args(["-c", &command])
                .status()
                .unwrap()
                .success()
        );
    }

    /// Returns the processor time of the protocol thread and of the whole process, in clock ticks.
    pub fn read_cpu_ticks(&self) -> [u64; 2] {
        let id = self.process.id();
        [
            format!("/proc/{id}/task/{id}/stat"),
            format!("/proc/{id}/stat"),
        ]
        .map(|path| {
            let text = fs::read_to_string(path).unwrap();
            let fields = text.split(' ').skip(13).take(2);
            fields.map(|field| field.parse::<u64>().unwrap()).sum()
        })
    }

    pub fn get_mesh_status(&self, field: &str) -> Value {
        self.get_json("/v1/status")["mesh"][field].take()
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log_file).unwrap_or_default()
    }

    pub fn format_url(&self, path: &str) -> String {
        format!("http://{}:{API_PORT}{path}", self.host)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("{}: {}", self.log_file.display(), self.read_log());
            for path in ["/v1/status", "/v1/picture"] {
                let response = ureq::get(self.format_url(path)).call();
                let body = response.and_then(|response| response.into_body().read_to_string());
                eprintln!("{}", body.unwrap_or_else(|error| error.to_string()));
            }
        }
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

pub fn wait_until<T>(
    description: &str,
    timeout: Duration,
    mut probe: impl FnMut() -> Option<T>,
) -> T {
    let deadline = Instant::now() + timeout;
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timeout after {timeout:?}: {description}"
        );
        thread::sleep(Duration::from_millis(50));
    }
}

/// Calls `check` ten times a second for `duration`.
pub fn check_repeatedly(duration: Duration, mut check: impl FnMut()) {
    let deadline = Instant::now() + duration;
    while Instant::now() < deadline {
        check();
        thread::sleep(Duration::from_millis(100));
    }
}

/// Each node has a loopback address of its own, so that all can use the same ports.
pub fn allocate_host() -> IpAddr {
    static SUBNET: LazyLock<(u8, UdpSocket)> = LazyLock::new(reserve_subnet);
    static HOST_COUNT: AtomicU32 = AtomicU32::new(0);
    let host_number = u16::try_from(HOST_COUNT.fetch_add(1, Ordering::Relaxed)).unwrap();
    let [high, low] = host_number.to_be_bytes();
    Ipv4Addr::new(127, SUBNET.0, high, low).into()
}

/// Returns the second byte of a /16 subnet, and the socket that keeps other test processes out of it.
/// The search starts at the process id, to avoid the nodes that a killed test process has left.
fn reserve_subnet() -> (u8, UdpSocket) {
    (std::process::id()..)
        .take(127)
        .find_map(|index| {
            let subnet = 128 + (index % 127) as u8;
            let socket = UdpSocket::bind((Ipv4Addr::new(127, subnet, 0, 0), RESERVATION_PORT));
            Some((subnet, socket.ok()?))
        })
        .expect("no subnet from 127.128 to 127.254 is free")
}

#[test]
fn hosts_stay_distinct_beyond_one_byte() {
    let hosts = BTreeSet::from_iter((0..1000).map(|_| allocate_host()));
    assert_eq!(hosts.len(), 1000);
}

#[test]
#[should_panic(expected = "cannot listen")]
fn node_whose_address_is_taken_is_not_mistaken_for_the_other() {
    let (fleet, host) = (Fleet::enroll(), allocate_host());
    let radio = "radio.udp = { listen = 'HOST:0', destinations = ['HOST:9'] }";
    let _nodes = ["units/0000-alpha", "units/0001-bravo"]
        .map(|directory| fleet.start_node_on_host(directory, host, radio));
}
