//! `firemesh run` and `firemesh join` with real processes.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use firemesh_harness::run::NodeEntry;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const FLEET: &str = r#"
name = "small"
warmup_s = 6
jammer = [{ pattern = "random", loss = 0.2 }]
group = [
    { name = "crews", kind = "crew", count = 6, layout = { shape = "line", from_m = [-4000, 0], to_m = [4000, 0] } },
    { name = "drones", kind = "drone", count = 3, speed_mps = 15, layout = { shape = "disc", center_m = [0, 0], radius_m = 1000 } },
]
"#;

/// Kills its process if a test fails.
struct Program(Child);

impl Program {
    fn start(directory: &Path, arguments: &str) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_firemesh"));
        command
            .current_dir(directory)
            .args(arguments.split_whitespace());
        Self(
            command
                .stdout(Stdio::piped())
                .stderr(Stdio::piped())
                .spawn()
                .unwrap(),
        )
    }

    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    /// Returns everything that the program printed.
    fn expect_exit_status(mut self, expected: i32) -> String {
        let output = std::io::read_to_string(self.0.stderr.take().unwrap()).unwrap()
            + &std::io::read_to_string(self.0.stdout.take().unwrap()).unwrap();
        assert_eq!(self.0.wait().unwrap().code(), Some(expected), "{output}");
        output
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
        if let Some(stderr) = self.0.stderr.take().filter(|_| thread::panicking()) {
            eprintln!("{}", std::io::read_to_string(stderr).unwrap_or_default());
        }
    }
}

fn start_run(script: &str, extra_arguments: &str) -> (TempDir, Program) {
    start_scenario(&format!("{FLEET}{script}"), extra_arguments)
}

fn start_scenario(text: &str, extra_arguments: &str) -> (TempDir, Program) {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("small.toml"), text).unwrap();
    let run = Program::start(
        directory.path(),
        &format!("run small.toml --output out {extra_arguments}"),
    );
    (directory, run)
}

fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(30);
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        thread::sleep(Duration::from_millis(50));
    }
}

fn wait_for_nodes(directory: &TempDir, up_count: usize) -> Vec<NodeEntry> {
    wait_until(&format!("{up_count} nodes are up"), || {
        let bytes = fs::read(directory.path().join("out/nodes.json")).ok()?;
        let nodes: Vec<NodeEntry> = serde_json::from_slice(&bytes).unwrap();
        (nodes.iter().filter(|node| node.pid.is_some()).count() == up_count).then_some(nodes)
    })
}

/// Returns the state letter of the node's process, unless it has exited.
fn get_process_state(node: &NodeEntry) -> Option<char> {
    let statistics = fs::read_to_string(format!("/proc/{}/stat", node.pid?)).ok()?;
    let fields = Vec::from_iter(statistics.rsplit(") ").next()?.split(' '));
    // The other threads of a zombie still hold its port and its directory's lock.
    let (state, thread_count) = (fields[0].chars().next()?, fields[17]);
    (state != 'Z' || thread_count != "1").then_some(state)
}

fn count_live_processes(nodes: &[NodeEntry]) -> usize {
    nodes.iter().filter_map(get_process_state).count()
}

/// Kills machine 1. Its nodes die a moment later, and no node survives a power cut to meet its successor.
fn cut_power(machine: Program, nodes: &[NodeEntry]) {
    drop(machine);
    wait_until("the nodes of machine 1 have exited", || {
        (nodes.iter().filter(|node| node.machine == 1))
            .all(|node| get_process_state(node).is_none())
            .then_some(())
    });
}

fn list_api_urls(nodes: &[NodeEntry]) -> Vec<&String> {
    nodes
        .iter()
        .filter_map(|node| node.api_url.as_ref())
        .collect()
}

fn read_report(directory: &TempDir) -> Value {
    serde_json::from_slice(&fs::read(directory.path().join("out/report.json")).unwrap()).unwrap()
}

#[test]
fn promises_hold_through_kills_bad_disks_a_pause_and_a_key_change() {
    let script = r#"
        duration_s = 24
        event = [
            { at_s = 7, action = "kill", group = "crews", count = 1, duration_s = 2, disk = "power_loss" },
            { at_s = 7, action = "kill", group = "crews", count = 1, duration_s = 2, disk = "empty" },
            { at_s = 8, action = "pause", group = "crews", count = 1, duration_s = 3 },
            { at_s = 8, action = "clock_step", group = "drones", count = 1, offset_ms = -60000 },
            { at_s = 12, action = "rotate_key", group = "crews", count = 1 },
        ]"#;
    let (directory, run) = start_run(script, "");
    let first_nodes = wait_for_nodes(&directory, 9);
    assert_eq!(count_live_processes(&first_nodes), 9);
    wait_for_nodes(&directory, 7);
    let nodes = wait_for_nodes(&directory, 9);
    assert_eq!(count_live_processes(&first_nodes), 7);
    assert_eq!(list_api_urls(&nodes), list_api_urls(&first_nodes));
    run.expect_exit_status(0);
    assert_eq!(count_live_processes(&nodes), 0);

    let report = read_report(&directory);
    assert!(
        report["promises"]["delivery"]["checked"].as_u64().unwrap() > 1000,
        "{report}"
    );
    assert!(
        report["node"]["rss_mib_max"].as_f64().unwrap() > 1.0,
        "{report}"
    );
}

#[test]
fn delays_deafness_and_every_kind_apply_to_real_processes() {
    let scenario = r#"
        name = "devices"
        warmup_s = 8
        duration_s = 14
        channel = { latency_ms = [150, 170], batch_interval_ms = 50 }
        event = [{ at_s = 0, action = "deafen", group = "deaf", duration_s = 20 }]
        group = [
            { name = "crews", kind = "crew", count = 2, source_delay_ms = [50, 150], layout = { shape = "disc", center_m = [0, 0], radius_m = 100 } },
            { name = "deaf", kind = "crew", count = 1, layout = { shape = "disc", center_m = [0, 0], radius_m = 100 } },
            { name = "viewer", kind = "viewer", count = 1, layout = { shape = "disc", center_m = [0, 0], radius_m = 100 } },
            { name = "repeater", kind = "repeater", count = 1, layout = { shape = "disc", center_m = [0, 0], radius_m = 100 } },
            { name = "aircraft", kind = "aircraft", count = 1, layout = { shape = "disc", center_m = [0, 0], radius_m = 100 } },
        ]"#;
    let (directory, run) = start_scenario(scenario, "");
    run.expect_exit_status(0);
    let report = read_report(&directory);
    // Five origins and five observers, four of which are both, in the slots from 8 s to 11 s.
    let pair_count = report["promises"]["delivery"]["checked"].as_u64().unwrap();
    assert!([6 * 21, 7 * 21].contains(&pair_count), "{report}");
    assert!(
        report["latency_ms"]["p50"].as_u64().unwrap() > 150,
        "{report}"
    );
}

#[test]
fn node_of_a_run_serves_its_links_and_its_records() {
    let (directory, _run) = start_run("duration_s = 60", "");
    let nodes = wait_for_nodes(&directory, 9);
    let fetch_body = |path: &str| {
        let url = list_api_urls(&nodes)[0].trim_end_matches('/');
        wait_until(&format!("{path} is served"), || {
            let mut response = ureq::get(format!("{url}{path}")).call().ok()?;
            response.body_mut().read_to_vec().ok()
        })
    };
    let links: Value = serde_json::from_slice(&fetch_body("/v1/links")).unwrap();
    assert_eq!(links["radio"]["bitrate_bps"], 2_500_000);
    assert!(String::from_utf8_lossy(&fetch_body("/v1/records")).contains("drones-8"));
}

#[test]
fn killed_launcher_leaves_no_process_even_if_it_is_paused() {
    let script = "duration_s = 60\nevent = [{ at_s = 1, action = 'pause', group = 'drones', duration_s = 50 }]";
    let (directory, run) = start_run(script, "");
    let nodes = wait_for_nodes(&directory, 9);
    wait_until("a drone is stopped", || {
        get_process_state(&nodes[8]).filter(|&state| state == 'T')
    });
    run.send_signal(Signal::KILL);
    wait_until("all nodes have exited", || {
        (count_live_processes(&nodes) == 0).then_some(())
    });
}

#[test]
fn interrupt_makes_the_run_invalid_and_a_second_run_is_refused_meanwhile() {
    let (directory, run) = start_run("duration_s = 600", "");
    let nodes = wait_for_nodes(&directory, 9);
    let output =
        Program::start(directory.path(), "run small.toml --output out").expect_exit_status(2);
    assert!(output.contains("another run is using"), "{output}");
    run.send_signal(Signal::INT);
    let run_output = run.expect_exit_status(2);
    let check_output = Program::start(directory.path(), "check out").expect_exit_status(2);
    for output in [run_output, check_output] {
        assert!(output.contains("the run was interrupted"), "{output}");
        assert!(!output.contains("PASSED"), "{output}");
    }
    assert_eq!(read_report(&directory)["passed"], false);
    assert_eq!(count_live_processes(&nodes), 0);
    assert_eq!(read_report(&directory)["node_count"], 9);
}

#[test]
fn foreign_files_in_the_output_directory_are_refused_and_kept() {
    for name in [
        "nodes.json",
        "nodes/0/notes.txt",
        "record/notes.txt",
        "report.json",
    ] {
        let directory = tempfile::tempdir().unwrap();
        fs::write(
            directory.path().join("small.toml"),
            format!("{FLEET}duration_s = 8"),
        )
        .unwrap();
        let path = directory.path().join("out").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, "mine").unwrap();
        Program::start(directory.path(), "run small.toml --output out").expect_exit_status(2);
        assert_eq!(fs::read_to_string(path).unwrap(), "mine");
    }
}

#[test]
fn run_survives_a_machine_that_restarts_and_one_that_pauses() {
    let address = TcpListener::bind("127.0.0.1:0")
        .unwrap()
        .local_addr()
        .unwrap();
    let (directory, run) = start_run(
        "duration_s = 24",
        &format!("--listen {address} --machine-count 3"),
    );
    let join_run = |index| {
        let arguments =
            format!("join {address} --machine-index {index} --state-directory machine-{index}");
        Program::start(directory.path(), &arguments)
    };
    let (restarted, paused) = (join_run(1), join_run(2));
    let first_nodes = wait_for_nodes(&directory, 9);
    let output = join_run(3).expect_exit_status(2);
    assert!(
        output.contains("--machine-index 3 is not between 1 and 2"),
        "{output}"
    );

    thread::sleep(Duration::from_secs(7));
    cut_power(restarted, &first_nodes);
    wait_for_nodes(&directory, 6);
    let restarted = join_run(1);
    let nodes = wait_for_nodes(&directory, 9);
    assert_eq!(count_live_processes(&first_nodes), 6);
    assert_eq!(list_api_urls(&nodes), list_api_urls(&first_nodes));
    paused.send_signal(Signal::STOP);
    thread::sleep(Duration::from_secs(3));
    paused.send_signal(Signal::CONT);

    let output = run.expect_exit_status(0);
    assert!(
        output.contains("machine 1 has lost its processes"),
        "{output}"
    );
    assert!(output.contains("machine 2 does not answer"), "{output}");
    // The signal stops the hub alone, so its nodes keep sending, as on a machine that is cut off.
    assert!(
        output.contains("frames that nodes sent while their machine was out of reach"),
        "{output}"
    );
    let harness = &read_report(&directory)["harness"];
    assert_eq!(
        harness["unscripted_outages"].as_array().unwrap().len(),
        4,
        "{harness}"
    );
    assert!(
        harness["clock_offset_bound_ms"].as_f64().unwrap() > 0.0,
        "{harness}"
    );
    restarted.expect_exit_status(0);
    paused.expect_exit_status(0);
    assert_eq!(count_live_processes(&nodes), 0);
}

/// Nodes are dealt in turn, so each machine has one hub, one gateway of each net and one node with two radios.
#[test]
fn three_nets_stay_joined_through_the_power_cut_of_a_machine() {
    let scenario = r#"
        name = "nets"
        duration_s = 28
        channel = { radio = "ip" }
        group = [
            { name = "hubs", kind = "viewer", count = 2, nets = [], backhaul = "hub", layout = { shape = "disc", center_m = [0, 0], radius_m = 10 } },
            { name = "west-gateways", kind = "repeater", count = 2, nets = ["west"], backhaul = "client", layout = { shape = "disc", center_m = [-20000, 0], radius_m = 500 } },
            { name = "east-gateways", kind = "repeater", count = 2, nets = ["east"], backhaul = "client", layout = { shape = "disc", center_m = [20000, 0], radius_m = 500 } },
            { name = "west-crews", kind = "crew", count = 2, nets = ["west"], layout = { shape = "disc", center_m = [-20000, 0], radius_m = 500 } },
            { name = "east-crews", kind = "crew", count = 2, nets = ["east"], layout = { shape = "disc", center_m = [20000, 0], radius_m = 500 } },
            { name = "bridges", kind = "repeater", count = 2, nets = ["east", "camp"], layout = { shape = "disc", center_m = [20000, 0], radius_m = 500 } },
            { name = "camp", kind = "crew", count = 2, nets = ["camp"], layout = { shape = "disc", center_m = [20000, 0], radius_m = 500 } },
            { name = "post", kind = "viewer", role = "command", count = 1, nets = [], backhaul = "client", layout = { shape = "disc", center_m = [0, 0], radius_m = 10 } },
        ]
        event = [{ at_s = 14, action = "order", group = "post", to = ["east-crews", "camp"] }]"#;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    drop(listener);
    let (directory, run) =
        start_scenario(scenario, &format!("--listen {address} --machine-count 2"));
    let arguments = format!("join {address} --machine-index 1 --state-directory machine-1");
    let machine = Program::start(directory.path(), &arguments);
    let nodes = wait_for_nodes(&directory, 15);
    thread::sleep(Duration::from_secs(11));
    cut_power(machine, &nodes);
    wait_for_nodes(&directory, 8);
    let machine = Program::start(directory.path(), &arguments);
    wait_for_nodes(&directory, 15);

    run.expect_exit_status(0);
    machine.expect_exit_status(0);
    let report = read_report(&directory);
    assert_eq!(report["connected_pair_fraction"], 1.0, "{report}");
    assert!(report["promises"]["messages"]["checked"].as_u64() > Some(0));
}

#[test]
fn malformed_configuration_names_the_file_line_and_cause() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(
        directory.path().join("node.toml"),
        "\u{feff}[radio.udp]\r\nbitrate = 1\r\n",
    )
    .unwrap();
    let output = Program::start(directory.path(), "node --config node.toml").expect_exit_status(2);
    for expected in ["node.toml", "line 2", "unknown field `bitrate`"] {
        assert!(output.contains(expected), "{output}");
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}
