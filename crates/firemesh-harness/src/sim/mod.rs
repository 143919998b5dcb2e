//! The simulator: every node's protocol in one process, on virtual time.
//!
//! Nodes run in lockstep ticks. Within a tick they cannot affect each other, so they run in
//! parallel, and the record does not depend on the thread count. A frame is handed over at the end
//! of the tick in which its airtime ends, or later if the protocol lets frames wait, as in the daemon.

mod backhaul;
mod disk;
mod environment;
mod medium;
mod node;
mod process;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use firemesh_check::record::{Mode, TruthWriter, create_record_directory, write_manifest};
use firemesh_log::{VerdictCache, enable_simulation_cache};
use firemesh_proto::ProtocolKind;
use firemesh_types::{DeviceHealth, LinkId, UnixMs};
use rand::Rng;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use self::backhaul::BackhaulNetwork;
use self::disk::SpillFile;
use self::environment::Environment;
use self::medium::MediumProcess;
pub use self::medium::{MediumOptions, read_medium_response};
use self::node::{Node, NodeInput};
use crate::director::{Command, Director};
use crate::rogue::ProtocolFactory;
use crate::scenario::Scenario;
use crate::seed::derive_rng;

const TICK: Duration = Duration::from_millis(2);
/// Runs start within a minute of 2026-08-01T18:00:00Z.
const EARLIEST_START_UNIX_MS: UnixMs = 1_785_607_200_000;
/// With fewer nodes for each thread, waking the threads in every tick costs more than it gains.
const MIN_NODES_PER_THREAD: usize = 75;

pub struct SimOptions {
    /// The protocol's name in the report.
    pub protocol_name: String,
    pub factory: ProtocolFactory,
    /// `None` selects a count that suits the fleet and the machine.
    pub thread_count: Option<usize>,
}

impl SimOptions {
    pub fn new(protocol: ProtocolKind, thread_count: Option<usize>) -> Self {
        Self {
            protocol_name: protocol.to_string(),
            factory: Arc::new(move |boot| protocol.start(boot)),
            thread_count,
        }
    }
}

struct Simulation {
    director: Director,
    environment: Environment,
    backhaul: BackhaulNetwork,
    nodes: Vec<Node>,
    /// One for each node, kept apart so that an idle node's memory is not touched.
    inboxes: Vec<Inbox>,
    /// `None` runs the nodes on the calling thread.
    pool: Option<ThreadPool>,
}

struct Inbox {
    /// In the director's order.
    inputs: Vec<NodeInput>,
    wake_time: Duration,
    /// A frame does not wake the node before this time.
    receive_time: Duration,
}

/// Runs `scenario` and writes its record under `output_directory`.
pub fn simulate(
    scenario: Scenario,
    options: SimOptions,
    output_directory: &Path,
) -> anyhow::Result<()> {
    simulate_on_medium(scenario, options, None, output_directory)
}

/// As [`simulate`]. A `medium` replaces the built-in, collision-free channel access.
pub fn simulate_on_medium(
    scenario: Scenario,
    options: SimOptions,
    medium: Option<&MediumOptions>,
    output_directory: &Path,
) -> anyhow::Result<()> {
    if medium.is_some() {
        MediumOptions::validate_scenario(&scenario)?;
    }
    create_record_directory(output_directory)
        .with_context(|| format!("cannot create the record in {}", output_directory.display()))?;
    let mut truth = TruthWriter::create(output_directory, "sim")?;
    let protocol_name = options.protocol_name.clone();
    let mut simulation = Simulation::new(scenario, options, medium, output_directory)?;
    simulation
        .director
        .build_header(Mode::Sim, protocol_name)
        .write(output_directory)?;

    let mut now = Duration::ZERO;
    simulation.director.advance(now);
    while now < simulation.director.get_end_time() {
        let end = (now + TICK).min(simulation.director.get_next_step_time());
        simulation.run_tick(now..end)?;
        simulation
            .director
            .drain_truth()
            .try_for_each(|(time, event)| truth.push(time, &event))?;
        now = end;
    }
    simulation.director.finish();
    simulation
        .director
        .drain_truth()
        .try_for_each(|(time, event)| truth.push(time, &event))?;
    simulation.nodes.iter_mut().try_for_each(Node::flush_feed)?;
    truth.flush()?;
    Ok(write_manifest(output_directory)?)
}

impl Simulation {
    fn new(
        scenario: Scenario,
        options: SimOptions,
        medium: Option<&MediumOptions>,
        output_directory: &Path,
    ) -> anyhow::Result<Self> {
        let (seed, node_count) = (scenario.seed, scenario.get_node_count());
        let radio = scenario.channel.to_node_profile();
        let start_unix_ms =
            EARLIEST_START_UNIX_MS + derive_rng(seed, "start time", 0).random_range(0..60_000);
        let backhaul = BackhaulNetwork::new(&scenario);
        // The value does not change the size of a report.
        let device_health = (scenario.health_reports).then(|| DeviceHealth::new(Some(100)));
        let mut director = Director::new(scenario)?;
        if let Some(medium) = medium {
            director.attach_medium(|scenario, elevations| {
                MediumProcess::spawn(medium, scenario, elevations)
            })?;
        }
        director.begin(start_unix_ms);
        let roster = director.get_fleet().roster.clone();
        enable_simulation_cache();
        let thread_count = match options.thread_count {
            Some(thread_count) => thread_count,
            None => std::thread::available_parallelism()?
                .get()
                .min(node_count / MIN_NODES_PER_THREAD),
        };
        Ok(Self {
            environment: Environment {
                factory: options.factory,
                roster,
                radio,
                node_count,
                device_health,
                start_unix_ms,
                output_directory: output_directory.into(),
                verdicts: VerdictCache::default(),
                spill: SpillFile::create(output_directory)?,
            },
            nodes: (0..director.get_radio_count())
                .map(|radio| Node::new(radio, derive_rng(seed, "node", radio)))
                .collect(),
            inboxes: (0..director.get_radio_count())
                .map(|_| Inbox {
                    inputs: Vec::new(),
                    wake_time: Duration::MAX,
                    receive_time: Duration::ZERO,
                })
                .collect(),
            pool: (thread_count > 1)
                .then(|| {
                    ThreadPoolBuilder::new()
                        .num_threads(thread_count)
                        .start_handler(|_| enable_simulation_cache())
                        .build()
                })
                .transpose()?,
            backhaul,
            director,
        })
    }

    fn run_tick(&mut self, tick: Range<Duration>) -> anyhow::Result<()> {
        self.distribute_commands();
        for (node, event) in self.backhaul.advance(tick.start, &self.director) {
            self.inboxes[node]
                .inputs
                .push(NodeInput::Backhaul(Box::new(event)));
            self.inboxes[node].wake_time = Duration::ZERO;
        }
        let mut active: Vec<_> = (self.nodes.iter_mut().zip(&mut self.inboxes).enumerate())
            .filter(|(_, (_, inbox))| inbox.wake_time < tick.end)
            .collect();
        let run_node = |(_, (node, inbox)): &mut (usize, (&mut Node, &mut Inbox))| {
            node.run_tick(&tick, inbox.inputs.drain(..), &self.environment)?;
            (inbox.wake_time, inbox.receive_time) = (node.get_wake_time(), node.get_receive_time());
            anyhow::Ok(())
        };
        match &self.pool {
            Some(pool) => pool.install(|| active.par_iter_mut().try_for_each(run_node))?,
            None => active.iter_mut().try_for_each(run_node)?,
        }
        let mut outputs = Vec::new();
        for (radio, (node, _)) in active {
            for (time, id, request) in node.backhaul_outbox.drain(..) {
                self.backhaul.apply_request(time, radio, id, request);
            }
            outputs.append(&mut node.outbox);
        }
        outputs.sort_by_key(|&(time, ..)| time);
        for (time, radio, output) in outputs {
            self.director.handle_output(time, radio, output);
        }
        self.director.advance(tick.end);
        self.director.check_medium()
    }

    fn distribute_commands(&mut self) {
        let commands = Vec::from_iter(self.director.drain_commands());
        let to_link = |radio| match self.director.get_host(radio) {
            Some(node) => (node, LinkId::SECONDARY),
            None => (radio, LinkId::PRIMARY),
        };
        for command in commands {
            match command {
                Command::Deliver {
                    receivers,
                    frames,
                    dwell_index,
                } => {
                    for (node, link) in receivers.ones().map(to_link) {
                        let inbox = &mut self.inboxes[node];
                        inbox
                            .inputs
                            .push(NodeInput::Frames(link, frames.clone(), dwell_index));
                        inbox.wake_time = inbox.wake_time.min(inbox.receive_time);
                    }
                }
                Command::Node { radio, command } => {
                    let (node, link) = to_link(radio);
                    let inbox = &mut self.inboxes[node];
                    inbox
                        .inputs
                        .push(NodeInput::Command(link, Box::new(command)));
                    inbox.wake_time = Duration::ZERO;
                }
            }
        }
    }
}
