//! The simulator: every node's protocol in one process, on virtual time.
//!
//! Nodes run in lockstep ticks. Within a tick they cannot affect each other, so they run in
//! parallel, and the record does not depend on the thread count. A frame is handed over at the end
//! of the tick in which its airtime ends.

mod disk;
mod node;
mod process;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use firemesh_channel::RadioSet;
use firemesh_check::record::{Mode, TruthWriter, create_record_directory};
use firemesh_log::{Roster, VerdictCache, enable_signature_cache};
use firemesh_proto::ProtocolKind;
use firemesh_types::{RadioProfile, UnixMs};
use rand::Rng;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use self::disk::SpillFile;
use self::node::{Node, TickInput};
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

/// What all nodes of a run share.
struct Environment {
    factory: ProtocolFactory,
    roster: Arc<Roster>,
    radio: RadioProfile,
    node_count: usize,
    start_unix_ms: UnixMs,
    output_directory: PathBuf,
    verdicts: VerdictCache,
    spill: SpillFile,
}

struct Simulation {
    director: Director,
    environment: Environment,
    nodes: Vec<Node>,
    /// Each node's wake time, kept apart so that an idle node's memory is not touched.
    wake_times: Vec<Duration>,
    /// `None` runs the nodes on the calling thread.
    pool: Option<ThreadPool>,
}

/// The director's commands for one tick.
struct TickCommands {
    /// In the director's order.
    commands: Vec<Command>,
    addressees: RadioSet,
}

/// Runs `scenario` and writes its record under `output_directory`.
pub fn simulate(
    scenario: Scenario,
    options: SimOptions,
    output_directory: &Path,
) -> anyhow::Result<()> {
    create_record_directory(output_directory)
        .with_context(|| format!("cannot create the record in {}", output_directory.display()))?;
    let mut truth = TruthWriter::create(output_directory, "sim")?;
    let protocol_name = options.protocol_name.clone();
    let mut simulation = Simulation::new(scenario, options, output_directory)?;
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
    Ok(truth.flush()?)
}

impl Simulation {
    fn new(
        scenario: Scenario,
        options: SimOptions,
        output_directory: &Path,
    ) -> anyhow::Result<Self> {
        let (seed, node_count) = (scenario.seed, scenario.get_node_count());
        let radio = scenario.channel.to_config().radio;
        let start_unix_ms =
            EARLIEST_START_UNIX_MS + derive_rng(seed, "start time", 0).random_range(0..60_000);
        let mut director = Director::new(scenario)?;
        director.begin(start_unix_ms);
        let roster = director.get_fleet().roster.clone();
        enable_signature_cache();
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
                start_unix_ms,
                output_directory: output_directory.into(),
                verdicts: VerdictCache::default(),
                spill: SpillFile::create(output_directory)?,
            },
            nodes: (0..director.get_radio_count())
                .map(|radio| Node::new(radio, derive_rng(seed, "node", radio)))
                .collect(),
            wake_times: vec![Duration::MAX; director.get_radio_count()],
            pool: (thread_count > 1)
                .then(|| {
                    ThreadPoolBuilder::new()
                        .num_threads(thread_count)
                        .start_handler(|_| enable_signature_cache())
                        .build()
                })
                .transpose()?,
            director,
        })
    }

    fn run_tick(&mut self, tick: Range<Duration>) -> anyhow::Result<()> {
        let tick_commands = TickCommands::collect(&mut self.director);
        let mut active: Vec<_> = (self.nodes.iter_mut().zip(&mut self.wake_times).enumerate())
            .filter(|(radio, (_, wake_time))| {
                **wake_time < tick.end || tick_commands.addressees.contains(*radio)
            })
            .collect();
        let run_node = |(radio, (node, wake_time)): &mut (usize, (&mut Node, &mut Duration))| {
            node.run_tick(&tick, tick_commands.iter_inputs(*radio), &self.environment)?;
            **wake_time = node.get_wake_time();
            anyhow::Ok(())
        };
        match &self.pool {
            Some(pool) => pool.install(|| active.par_iter_mut().try_for_each(run_node))?,
            None => active.iter_mut().try_for_each(run_node)?,
        }
        let mut outputs = Vec::new();
        for (radio, (node, _)) in active {
            outputs.extend(
                node.outbox
                    .drain(..)
                    .map(|(time, output)| (time, radio, output)),
            );
        }
        outputs.sort_by_key(|&(time, ..)| time);
        for (time, radio, output) in outputs {
            self.director.handle_output(time, radio, output);
        }
        self.director.advance(tick.end);
        Ok(())
    }
}

impl TickCommands {
    fn collect(director: &mut Director) -> Self {
        let mut addressees = RadioSet::with_capacity(director.get_radio_count());
        let commands: Vec<Command> = director.drain_commands().collect();
        for command in &commands {
            match command {
                Command::Deliver { receivers, .. } => addressees.union_with(receivers),
                Command::Node { radio, .. } => addressees.insert(*radio),
            }
        }
        Self {
            commands,
            addressees,
        }
    }

    fn iter_inputs(&self, addressee: usize) -> impl Iterator<Item = TickInput<'_>> {
        self.commands
            .iter()
            .filter_map(move |command| match command {
                Command::Deliver { receivers, frames } => receivers
                    .contains(addressee)
                    .then_some(TickInput::Frames(frames)),
                Command::Node { radio, command } => {
                    (*radio == addressee).then_some(TickInput::Command(command))
                }
            })
    }
}
