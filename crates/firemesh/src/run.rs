//! `firemesh run` and `firemesh join`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use clap::value_parser;
use firemesh_harness::run::{
    ClusterOptions, JoinOptions, NodeEntry, RunOptions, join_run, run_scenario,
};
use firemesh_harness::scenario::Scenario;
use firemesh_proto::ProtocolKind;
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::check::check_directory;
use crate::sim::ScenarioArguments;

#[derive(clap::Args)]
pub struct RunArguments {
    #[command(flatten)]
    common: ScenarioArguments,
    /// Puts the nodes' directories in PATH/nodes [default: the output directory].
    #[arg(long, value_name = "PATH")]
    state_directory: Option<PathBuf>,
    /// Shares the nodes among N machines. Each of the others runs `firemesh join`.
    #[arg(long, value_name = "N", requires = "listen", value_parser = value_parser!(u16).range(2..=256))]
    machine_count: Option<u16>,
    /// The address that the other machines join. Use it only on a network that you trust.
    #[arg(long, value_name = "HOST:PORT", requires = "machine_count")]
    listen: Option<String>,
    /// The time between two deliveries of frames to a node. A longer one costs latency and saves CPU.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_BATCH_INTERVAL_MS, value_parser = value_parser!(u64).range(1..=50))]
    batch_interval_ms: u64,
}

#[derive(clap::Args)]
pub struct JoinArguments {
    /// The address that the first machine listens on.
    #[arg(value_name = "HOST:PORT")]
    address: String,
    /// This machine's number, from 1. The first machine is 0.
    #[arg(long, value_name = "N")]
    machine_index: usize,
    /// Puts the nodes' directories in PATH/nodes. Give the same one after a restart.
    #[arg(long, value_name = "PATH")]
    state_directory: PathBuf,
    /// How long to keep trying to connect.
    #[arg(long, value_name = "N", default_value_t = 120, value_parser = value_parser!(u64).range(1..=86_400))]
    connect_timeout_s: u64,
}

/// See journal/batch-interval.md.
const DEFAULT_BATCH_INTERVAL_MS: u64 = 5;

pub fn run_processes(arguments: RunArguments) -> anyhow::Result<ExitCode> {
    let scenario = arguments.common.load_scenario()?;
    let defaults = create_options(arguments.common.protocol, arguments.common.output)?;
    let cluster = arguments.listen.zip(arguments.machine_count);
    let options = RunOptions {
        state_directory: arguments
            .state_directory
            .unwrap_or(defaults.state_directory),
        batch_interval: Duration::from_millis(arguments.batch_interval_ms),
        cluster: cluster.map(|(listen_address, machine_count)| ClusterOptions {
            listen_address,
            machine_count: machine_count.into(),
        }),
        ..defaults
    };
    run_and_check(scenario, &options, |_| {})
}

pub fn run_join(arguments: JoinArguments) -> anyhow::Result<ExitCode> {
    join_run(&JoinOptions {
        address: arguments.address,
        machine_index: arguments.machine_index,
        state_directory: arguments.state_directory,
        executable: std::env::current_exe()?,
        connect_timeout: Duration::from_secs(arguments.connect_timeout_s),
    })?;
    Ok(ExitCode::SUCCESS)
}

/// The first Ctrl-C ends the run early, and the second ends the program.
pub fn create_options(
    protocol: ProtocolKind,
    output_directory: PathBuf,
) -> anyhow::Result<RunOptions> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, Arc::clone(&is_interrupted))?;
        signal_hook::flag::register(signal, Arc::clone(&is_interrupted))?;
    }
    Ok(RunOptions {
        protocol_name: protocol.to_string(),
        executable: std::env::current_exe()?,
        state_directory: output_directory.clone(),
        output_directory,
        batch_interval: Duration::from_millis(DEFAULT_BATCH_INTERVAL_MS),
        cluster: None,
        is_interrupted,
    })
}

/// `on_start` gets the URL of one honest node at time 0, and must not wait.
pub fn run_and_check(
    scenario: Scenario,
    options: &RunOptions,
    on_start: impl FnOnce(&str),
) -> anyhow::Result<ExitCode> {
    run_scenario(scenario, options, |nodes| {
        let is_suitable = |node: &&NodeEntry| node.machine == 0 && !node.rogue;
        if let Some((node, api_url)) = nodes
            .iter()
            .filter(is_suitable)
            .find_map(|node| Some((node, node.api_url.as_ref()?)))
        {
            eprintln!("live map of {}: {api_url}/", node.callsign);
            on_start(api_url);
        }
    })?;
    eprintln!(
        "checking the record in {}",
        options.output_directory.display()
    );
    check_directory(&options.output_directory)
}
