//! The promised 64 MiB, with a very large fleet and clients that are slow or wasteful.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use firemesh_log::*;
use firemesh_types::{Fix, Report, Slot, UnitKind};
use rayon::prelude::*;
use rustix::net::sockopt::set_socket_recv_buffer_size;

use crate::fleet::{API_PORT, COT_PORT, Fleet, Node, STARTUP_TIMEOUT, allocate_host, wait_until};
use crate::receiver::Receiver;

const MAX_MEMORY_MIB: u64 = 64;
const UNIT_COUNT: usize = 5000;
const SLOT_MS: u32 = 500;
/// The filling of the history asks for this many slots at once.
const WINDOW_SLOT_COUNT: Slot = 20;

/// Ends `node` first, whose drop would otherwise print its whole picture. Returns its peak in MiB.
fn assert_within_memory_limit(node: Node) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", node.get_process_id())).unwrap();
    let mut words = status
        .split_whitespace()
        .skip_while(|word| *word != "VmHWM:");
    let peak_mib = words.nth(1).unwrap().parse::<u64>().unwrap().div_ceil(1024);
    drop(node);
    println!("the peak is {peak_mib} MiB");
    assert!(peak_mib <= MAX_MEMORY_MIB, "the peak is {peak_mib} MiB");
    peak_mib
}

fn sign_bundle(members: &[Identity], slot: Slot) -> Vec<u8> {
    let create_run = |identity: &Identity| {
        let index = i32::from(identity.certificate.key.unit.0);
        let fix = Some(Fix {
            time_ms: slot as i64 * i64::from(SLOT_MS),
            latitude: 3_990_000 + index * 7919 % 15_000,
            longitude: -12_120_000 + index * 6007 % 30_000,
            altitude_hae_m: Some(900),
            ground_velocity: Some([2, 1]),
            climb: Some(0),
        });
        let report = Report { fix, has_fix: true };
        let update = HashedUpdate::open_run(&identity.certificate, slot, report, None);
        let seal = identity.sign_update(Scheme::Aggregate, &update);
        let run = Run {
            certificate: identity.certificate.clone(),
            updates: [update].into_iter().collect(),
            preamble: None,
        };
        (run, aggsig::Signature(seal.as_bytes().try_into().unwrap()))
    };
    let (runs, signatures): (_, Vec<_>) = members.iter().map(create_run).unzip();
    let seal = Seal::Aggregate(aggsig::add_signatures(&signatures).unwrap());
    encode_bundle(&Bundle::new(slot, runs, seal).unwrap())
}

fn enroll_units(unit_count: usize) -> (Authority, Vec<Identity>) {
    let mut authority = Authority::new(&[7; 32], SLOT_MS);
    let requests = Vec::from_iter((0..unit_count).map(|index| {
        let mut seed = [0; 32];
        seed[..8].copy_from_slice(&index.to_le_bytes());
        (format!("Crew {index}"), UnitKind::Crew, seed)
    }));
    let identities = authority.enroll_all(&requests).unwrap();
    (authority, identities)
}

/// Stores an update of each of `members` in each of `slot_offsets` after the start of a window about
/// 200 s ago. Returns the number of bundles.
fn write_history(directory: &Path, members: &[Identity], slot_offsets: &[Slot]) -> usize {
    let time_ms = jiff::Timestamp::now().as_millisecond() - 200_000;
    let first_slot = members[0].incident.to_slot(time_ms) / WINDOW_SLOT_COUNT * WINDOW_SLOT_COUNT;
    let slots = slot_offsets.par_iter().map(|offset| first_slot + offset);
    let bundles: Vec<_> = slots
        .flat_map(|slot| (members.par_chunks(75)).map(move |members| sign_bundle(members, slot)))
        .collect();
    let mut history = archive::FILE_HEADER.to_vec();
    for bundle in &bundles {
        archive::append_entry(&mut history, bundle);
    }
    fs::create_dir_all(directory.join("state")).unwrap();
    fs::write(
        directory.join(format!("state/history-{first_slot}")),
        history,
    )
    .unwrap();
    bundles.len()
}

fn write_keys(directory: &Path, authority: &Authority, identity: &Identity) {
    fs::create_dir_all(directory).unwrap();
    fs::write(
        directory.join("roster.bin"),
        authority.build_roster().encode(),
    )
    .unwrap();
    let mut options = File::options();
    let file = (options.write(true).create(true).mode(0o600)).open(directory.join("identity.key"));
    file.unwrap().write_all(&identity.encode()).unwrap();
}

/// Writes the files of a unit that heard every other one 200 s ago, so that all are overdue.
fn write_unit_directory(directory: &Path) {
    let (authority, identities) = enroll_units(UNIT_COUNT);
    write_keys(directory, &authority, &identities[0]);
    write_history(directory, &identities[1..], &[0]);
}

/// Reads about 160 kbit/s, as at the edge of a wireless network, until the node ends.
fn start_slow_client(node: &Node, port: u16, request: &str) {
    let mut stream = TcpStream::connect((node.host, port)).unwrap();
    set_socket_recv_buffer_size(&stream, 4096).unwrap();
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_exact(&mut [0; 1000]).unwrap();
    thread::spawn(move || {
        while stream.read_exact(&mut [0; 2048]).is_ok() {
            thread::sleep(Duration::from_millis(100));
        }
    });
}

/// Boots a node with 5,000 heard units for each pair of HTTP and CoT client counts.
fn check_memory_with_slow_clients(client_counts: &[(usize, usize)]) {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(4.0));
    write_unit_directory(&fleet.get_path("large"));
    let http_requests = ["events", "picture", "alerts", "picture.geojson"]
        .map(|path| format!("GET /v1/{path} HTTP/1.1\r\nHost: localhost\r\n\r\n"));
    for &(http_count, cot_count) in client_counts {
        let node = fleet.start_node("large", &receiver);
        wait_until("every other unit is overdue", 3 * STARTUP_TIMEOUT, || {
            thread::sleep(Duration::from_secs(1));
            let report = node.get_json("/v1/alerts");
            (report["alerts"].as_array()?.len() == UNIT_COUNT - 1).then_some(())
        });
        for request in http_requests.iter().cycle().take(http_count) {
            start_slow_client(&node, API_PORT, request);
        }
        for _ in 0..cot_count {
            start_slow_client(&node, COT_PORT, "");
        }
        assert_eq!(node.get_picture().units.len(), UNIT_COUNT);
        assert_within_memory_limit(node);
    }
}

#[test]
fn node_with_5000_heard_units_and_the_most_slow_clients_stays_within_the_limit() {
    check_memory_with_slow_clients(&[(64, 0), (0, 16)]);
}

#[test]
fn node_with_5000_heard_units_and_64_slow_clients_of_both_kinds_stays_within_the_limit() {
    check_memory_with_slow_clients(&[(48, 16)]);
}

#[test]
fn upload_in_chunks_of_one_byte_stays_within_the_limit() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(4.0));
    let node = fleet.start_node("units/0000-alpha", &receiver);
    let request = format!(
        "POST /v1/records HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/octet-stream\r\n\
         Transfer-Encoding: chunked\r\n\r\n{}0\r\n\r\n",
        "1\r\na\r\n".repeat(3_000_000)
    );
    let mut stream = TcpStream::connect((node.host, API_PORT)).unwrap();
    // On a busy machine the upload's timeout may close the connection first.
    if stream.write_all(request.as_bytes()).is_ok() {
        BufReader::new(stream).lines().next();
    }
    assert_within_memory_limit(node);
}

/// Returns the peak in MiB of a hub that fills ten updates of 2,400 units, `slot_interval` apart.
fn measure_filling_hub(slot_interval: Slot) -> u64 {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(4.0));
    let (authority, identities) = enroll_units(2400);
    for (name, identity) in ["hub", "gateway"].into_iter().zip(&identities) {
        write_keys(&fleet.get_path(name), &authority, identity);
    }
    let slot_count = 10;
    let slot_offsets = Vec::from_iter((0..slot_count).map(|index| index * slot_interval));
    let bundle_count = write_history(&fleet.get_path("gateway"), &identities[2..], &slot_offsets);
    let (host, position) = (allocate_host(), receiver.format_config());
    let config = format!("{position}\nbackhaul.listen = 'HOST:17602'");
    let hub = fleet.start_node_on_host("hub", host, &config);
    let config = format!("{position}\nbackhaul.hubs = ['{host}:17602']");
    let _gateway = fleet.start_node_on_host("gateway", allocate_host(), &config);
    // The last slot's bundles are heads, which cross the backhaul without the filling.
    let expected_count = bundle_count as u64 / slot_count * (slot_count - 1);
    wait_until("the hub has the bundles", 6 * STARTUP_TIMEOUT, || {
        let status = hub.get_json("/v1/status");
        (status["history_fill"]["bundle_count"].as_u64()? >= expected_count).then_some(())
    });
    assert_within_memory_limit(hub)
}

/// Decoded at once, the bundles of one window take 5 to 8 MiB.
#[test]
fn hub_that_fills_its_history_needs_no_more_memory_for_a_full_window() {
    let [full_mib, sparse_mib] = [1, WINDOW_SLOT_COUNT].map(measure_filling_hub);
    assert!(
        full_mib <= sparse_mib + 3,
        "{full_mib} MiB for one window, and {sparse_mib} MiB for ten"
    );
}
