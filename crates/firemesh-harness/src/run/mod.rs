//! The launcher: one process for each node, with real sockets and disks, on wall-clock time.
//!
//! One arbiter models the air. On each tick it sends a batch to every machine's hub, which writes
//! to that machine's nodes. The nodes' frames return to the arbiter, and their feeds go to the
//! recorder.

mod arbiter;
mod clock;
mod hub;
mod interruption;
mod machines;
mod messages;
mod node_list;
mod priority;
mod recorder;
mod remote;
mod synced_image;
mod worker;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Context;
use firemesh_check::record::{Mode, create_record_directory, write_manifest};

use self::arbiter::Arbiter;
use self::clock::MachineClock;
use self::hub::{Hub, NodeDirectories, lock_directory};
use self::interruption::InterruptionMarker;
use self::machines::Machines;
use self::messages::HubSetup;
pub use self::node_list::NodeEntry;
use self::node_list::remove_node_list;
use self::priority::run_urgently;
use self::recorder::{ReportRouter, start_output_writer};
use self::remote::Listener;
pub use self::remote::{JoinOptions, join_run};
pub use self::synced_image::SyncedImage;
use crate::director::Director;
use crate::scenario::{DiskMode, Scenario};

pub struct RunOptions {
    /// The value of `protocol` in each node's configuration.
    pub protocol_name: String,
    /// This program, which each node runs.
    pub executable: PathBuf,
    pub output_directory: PathBuf,
    /// The nodes' directories go in its `nodes/`.
    pub state_directory: PathBuf,
    /// The time between two deliveries of frames to a node.
    pub batch_interval: Duration,
    /// `None` keeps the run on this machine, which then opens no port beyond loopback.
    pub cluster: Option<ClusterOptions>,
    /// Once set, the run ends early. Its record covers the time until then, and is marked invalid.
    pub is_interrupted: Arc<AtomicBool>,
}

pub struct ClusterOptions {
    /// The `HOST:PORT` that the other machines join.
    pub listen_address: String,
    /// This machine included.
    pub machine_count: usize,
}

/// Runs `scenario` and writes its record. `on_start` gets the nodes at time 0, and must not wait.
pub fn run_scenario(
    scenario: Scenario,
    options: &RunOptions,
    on_start: impl FnOnce(&[NodeEntry]),
) -> anyhow::Result<()> {
    let output_directory = options.output_directory.as_path();
    let node_count = scenario.get_node_count();
    let machine_count = options
        .cluster
        .as_ref()
        .map_or(1, |cluster| cluster.machine_count);
    let listener = options
        .cluster
        .as_ref()
        .map(|cluster| Listener::bind(&cluster.listen_address))
        .transpose()?;
    let _output_lock = lock_directory(output_directory)?;
    let directories = NodeDirectories::lock(&options.state_directory)?;
    remove_node_list(output_directory)?;
    create_record_directory(output_directory)
        .with_context(|| format!("cannot create the record in {}", output_directory.display()))?;

    let profile = scenario.channel.to_node_profile();
    let slot_ms = scenario.get_slot_ms();
    let tracks_synced_writes = scenario
        .events
        .iter()
        .any(|event| event.disk == Some(DiskMode::PowerLoss));
    let group_names: Vec<_> = scenario
        .groups
        .iter()
        .map(|group| group.name.clone())
        .collect();
    let director = Director::new(scenario)?;
    let setup = HubSetup {
        run_id: rand::random(),
        protocol_name: options.protocol_name.clone(),
        profile,
        slot_ms,
        roster: director.get_fleet().roster.encode(),
        tracks_synced_writes,
    };

    let clock = MachineClock::from_wall_clock();
    let interruption = InterruptionMarker::create(output_directory, clock.read_time())?;
    let (router, reports) = ReportRouter::start(output_directory, node_count)?;
    let router = Arc::new(router);
    let joining_peers = listener.map(|listener| {
        eprintln!(
            "waiting on {} for {} more machines",
            listener.address,
            machine_count - 1
        );
        listener.start(machine_count, setup.clone(), clock, &router)
    });
    let local_router = Arc::clone(&router);
    let report = Arc::new(move |report| local_router.route_report(0, clock, report));
    let hub = Hub::start(setup, &options.executable, directories, report)?;
    let machines = Machines::new(
        hub,
        clock,
        node_count,
        machine_count,
        joining_peers.transpose()?,
    );
    let nodes = director
        .get_fleet()
        .members
        .iter()
        .enumerate()
        .map(|(id, member)| {
            let entry = NodeEntry {
                id,
                callsign: member.callsign.clone(),
                group: group_names[member.group_index].clone(),
                pid: None,
                api_url: None,
                rogue: false,
                machine: machines.get_machine_index(id),
            };
            (entry, None)
        });
    let (output, output_errors) = start_output_writer(output_directory)?;
    let mut arbiter = Arbiter {
        nodes: nodes.collect(),
        director,
        machines: Some(machines),
        reports,
        output,
        output_errors,
        clock,
        tick_interval: options.batch_interval,
        is_interrupted: &options.is_interrupted,
        progress: Default::default(),
    };

    eprintln!("starting {node_count} nodes");
    arbiter.start_fleet()?;
    let mut header = arbiter
        .director
        .build_header(Mode::Run, options.protocol_name.clone());
    header.write(output_directory)?;
    on_start(arbiter.list_nodes());
    let elapsed = run_urgently(|| arbiter.run_scenario())?;
    let is_interrupted = elapsed < arbiter.director.get_end_time();
    arbiter.finish(|| drop(router))?;
    if is_interrupted {
        header.duration_s = elapsed.as_secs_f64();
        header.write(output_directory)?;
    } else {
        interruption.remove()?;
    }
    Ok(write_manifest(output_directory)?)
}
