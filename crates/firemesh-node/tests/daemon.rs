//! The daemon's side of the `Protocol` contract, with a scripted protocol on loopback UDP.

use std::io::Write;
use std::net::{TcpStream, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;
use std::{fs, io, thread};

use firemesh_log::{Authority, VerifyJob};
use firemesh_node::config::NodeConfig;
use firemesh_node::daemon::Daemon;
use firemesh_node::storage::{DiskObserver, DiskStep};
use firemesh_proto::{Input, Output, Protocol, ProtocolKind, StateFile};
use firemesh_types::{FrameType, KeyId, LinkId, Monotonic, ProtocolStatus, UnitId, UnitKind};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(20);

/// Emits the outputs that the test sends, and describes each input to it.
struct ScriptedProtocol {
    outputs: Receiver<Output>,
    inputs: Sender<String>,
}

impl Protocol for ScriptedProtocol {
    fn handle_input(&mut self, _: Monotonic, input: Input<'_>, _: &mut Vec<Output>) {
        let _ = self.inputs.send(match input {
            Input::Identity(identity) => format!("Identity({})", identity.certificate.key.epoch),
            // They are measurements, and no test causes them.
            Input::HostClock { .. } | Input::Health(_) | Input::ReceiveLag(..) => return,
            input => format!("{input:?}"),
        });
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        outputs.extend(self.outputs.try_iter());
        now + Duration::from_millis(5)
    }

    fn get_status(&self, _: Monotonic) -> ProtocolStatus {
        ProtocolStatus::default()
    }

    fn export_proof(&self, _: KeyId) -> Option<Vec<u8>> {
        None
    }
}

struct Node {
    directory: TempDir,
    outputs: Sender<Output>,
    inputs: Receiver<String>,
}

impl Node {
    /// The node listens on `ports[0]` and sends to `ports[1]`.
    fn start(
        authority: &mut Authority,
        ports: [u16; 2],
        observer: Option<Arc<dyn DiskObserver>>,
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let config = provision_node(authority, directory.path(), ports);
        let (outputs, output_receiver) = mpsc::channel();
        let (input_sender, inputs) = mpsc::channel();
        let (started_sender, started) = mpsc::channel();
        thread::spawn(move || {
            let daemon = Daemon::start(&config, observer, |boot| {
                started_sender.send(boot.identity.hop_key).unwrap();
                Box::new(ScriptedProtocol {
                    outputs: output_receiver,
                    inputs: input_sender,
                })
            });
            daemon.unwrap().run()
        });
        outputs
            .send(Output::LoadHopKey(LinkId::PRIMARY, started.recv().unwrap()))
            .unwrap();
        Self {
            directory,
            outputs,
            inputs,
        }
    }

    fn send_request(&self, output: Output) -> String {
        self.outputs.send(output).unwrap();
        self.receive_input()
    }

    fn receive_input(&self) -> String {
        self.inputs.recv_timeout(TIMEOUT).unwrap()
    }
}

fn provision_node(authority: &mut Authority, directory: &Path, ports: [u16; 2]) -> NodeConfig {
    let index = authority.iter_certificates().count() as u8;
    let identity = authority
        .enroll(&format!("crew-{index}"), UnitKind::Crew, &[index; 32])
        .unwrap();
    let identity_file = directory.join("identity.key");
    fs::write(&identity_file, identity.encode()).unwrap();
    fs::set_permissions(identity_file, fs::Permissions::from_mode(0o600)).unwrap();
    fs::write(
        directory.join("roster.bin"),
        authority.build_roster().encode(),
    )
    .unwrap();
    let text = format!(
        "api.listen = '127.0.0.1:0'\n\
         radio.udp = {{ listen = '127.0.0.1:{}', destinations = ['127.0.0.1:{}'] }}",
        ports[0], ports[1]
    );
    fs::write(directory.join("node.toml"), text).unwrap();
    NodeConfig::load(&directory.join("node.toml")).unwrap()
}

fn find_free_ports() -> [u16; 2] {
    let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    sockets.map(|socket| socket.local_addr().unwrap().port())
}

fn create_authority() -> Authority {
    Authority::new(&[1; 32], 500)
}

fn store_counter() -> Output {
    Output::Store {
        file: StateFile::Counter,
        bytes: vec![1],
    }
}

/// Returns what a node with the disk of `observer` hears after it has asked for a store.
fn store_then_receive(observer: impl DiskObserver + 'static, input_count: usize) -> Vec<String> {
    let (mut authority, [first_port, second_port]) = (create_authority(), find_free_ports());
    let receiver = Node::start(
        &mut authority,
        [first_port, second_port],
        Some(Arc::new(observer)),
    );
    let sender = Node::start(&mut authority, [second_port, first_port], None);
    receiver.outputs.send(store_counter()).unwrap();
    // The reply shows that the receiver has handled its earlier outputs.
    receiver
        .outputs
        .send(Output::Load(StateFile::Heads))
        .unwrap();
    let mut inputs: Vec<_> = (1..input_count).map(|_| receiver.receive_input()).collect();
    inputs.retain(|input| !input.starts_with("Loaded"));
    let transmit = Output::Transmit {
        link: LinkId::PRIMARY,
        frame: vec![7],
        frame_type: FrameType::Uplink,
    };
    assert_eq!(sender.send_request(transmit), "FramesSent(LinkId(0), 1)");
    inputs.push(receiver.receive_input());
    inputs
}

#[test]
fn node_with_a_full_disk_reports_the_failed_store_and_keeps_receiving() {
    struct FullDisk;
    impl DiskObserver for FullDisk {
        fn observe_step(&self, _: DiskStep<'_>) -> io::Result<()> {
            Err(io::ErrorKind::StorageFull.into())
        }
    }
    let expected = [
        "Stored { file: Counter, is_durable: false }",
        "Frame(LinkId(0), [7])",
    ];
    assert_eq!(store_then_receive(FullDisk, 3), expected);
}

#[test]
fn node_with_a_hung_disk_confirms_nothing_and_keeps_receiving() {
    struct HungDisk;
    impl DiskObserver for HungDisk {
        fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()> {
            if step == DiskStep::FileSynced("counter.tmp") {
                thread::sleep(Duration::MAX);
            }
            Ok(())
        }
    }
    assert_eq!(store_then_receive(HungDisk, 2), ["Frame(LinkId(0), [7])"]);
}

#[test]
fn disk_and_verifier_requests_are_answered() {
    let node = Node::start(&mut create_authority(), find_free_ports(), None);
    assert_eq!(
        node.send_request(store_counter()),
        "Stored { file: Counter, is_durable: true }"
    );
    let file = StateFile::History(3);
    node.outputs
        .send(Output::Append {
            file,
            bytes: vec![4, 5],
        })
        .unwrap();
    assert_eq!(
        node.send_request(Output::Load(file)),
        "Loaded { file: History(3), bytes: [4, 5] }"
    );
    for is_urgent in [false, true] {
        let job = VerifyJob {
            bundles: Vec::new(),
            weight_seed: [0; 32],
        };
        let reply = node.send_request(Output::Verify {
            job_id: 9,
            job,
            is_urgent,
        });
        assert_eq!(reply, "Verified { job_id: 9, verdicts: [] }");
    }
}

#[test]
fn sighup_adopts_only_a_newer_identity_of_the_same_unit() {
    let mut authority = create_authority();
    let node = Node::start(&mut authority, find_free_ports(), None);
    let other_unit = authority
        .enroll("other", UnitKind::Crew, &[20; 32])
        .unwrap();
    let [first, second, third] = [21, 22, 23].map(|seed| {
        authority
            .rotate(UnitId(0), seed.into(), &[seed; 32])
            .unwrap()
            .encode()
    });
    let reload_identity = |bytes: &[u8]| {
        fs::write(node.directory.path().join("identity.key"), bytes).unwrap();
        signal_hook::low_level::raise(signal_hook::consts::SIGHUP).unwrap();
    };
    reload_identity(&second);
    assert_eq!(node.receive_input(), "Identity(2)");
    for refused in [first, second, other_unit.encode(), b"damaged".to_vec()] {
        reload_identity(&refused);
        for _ in 0..2 {
            assert!(node.send_request(store_counter()).starts_with("Stored"));
        }
    }
    reload_identity(&third);
    assert_eq!(node.receive_input(), "Identity(3)");
}

#[test]
fn identity_file_that_other_users_can_read_or_replace_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let config = provision_node(&mut create_authority(), directory.path(), find_free_ports());
    for mode in [0o666, 0o644, 0o660] {
        fs::set_permissions(&config.identity_file, fs::Permissions::from_mode(mode)).unwrap();
        let error = Daemon::start(&config, None, |_| unreachable!())
            .err()
            .unwrap();
        let expected = format!("identity.key has mode {mode:04o}");
        assert!(error.to_string().contains(&expected), "{error}");
    }
}

#[test]
fn roster_of_another_authority_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let config = provision_node(&mut create_authority(), directory.path(), find_free_ports());
    fs::write(
        &config.roster_file,
        Authority::new(&[2; 32], 500).build_roster().encode(),
    )
    .unwrap();
    let error = Daemon::start(&config, None, |_| unreachable!())
        .err()
        .unwrap();
    assert!(
        error
            .to_string()
            .ends_with("are from different authorities"),
        "{error}"
    );
}

#[test]
fn first_picture_lists_every_enrolled_unit() {
    let directory = tempfile::tempdir().unwrap();
    let config = provision_node(&mut create_authority(), directory.path(), find_free_ports());
    let (address_sender, address) = mpsc::channel();
    thread::spawn(move || {
        let daemon =
            Daemon::start(&config, None, |boot| ProtocolKind::default().start(boot)).unwrap();
        address_sender.send(daemon.get_api_address()).unwrap();
        // Time for a server that did not wait for the protocol to answer.
        thread::sleep(Duration::from_millis(300));
        daemon.run()
    });
    let mut stream = TcpStream::connect(address.recv().unwrap()).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
        .write_all(b"GET /v1/picture HTTP/1.0\r\nHost: localhost\r\n\r\n")
        .unwrap();
    let response = io::read_to_string(stream).unwrap();
    assert!(response.contains("crew-0"), "{response}");
}
