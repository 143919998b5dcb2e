//! One simulated machine: its disk, and the process that the director starts, pauses and kills.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use firemesh_check::record::FeedWriter;
use firemesh_log::Identity;
use firemesh_proto::{Boot, DualRadioNode, Input};
use firemesh_types::{
    BackhaulEvent, BackhaulRequest, ConnectionId, LinkId, Monotonic, UnitId, prefetch,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::disk::Disk;
use super::environment::Environment;
use super::process::{Host, Process};
use crate::director::{FrameBatch, NodeCommand, NodeOutput, StartCommand};
use crate::rogue;
use crate::scenario::DiskMode;

/// The frames that wait for a paused process, as in a socket's buffer. Later ones are dropped.
const MAX_PAUSED_FRAME_COUNT: usize = 1024;
/// The other inputs that wait for a paused process, nearly all of them GNSS epochs.
const MAX_PAUSED_INPUT_COUNT: usize = 4 * MAX_PAUSED_FRAME_COUNT;
/// Monotonic clocks start at up to 30 days of uptime.
const MAX_UPTIME_MICROS: u64 = 30 * 86_400 * 1_000_000;

pub struct Node {
    radio: usize,
    rng: ChaCha8Rng,
    disk: Disk,
    process: Option<Process>,
    /// `Some` while the process is paused.
    backlog: Option<Backlog>,
    /// Each with its radio's index.
    pub outbox: Vec<(Duration, usize, NodeOutput)>,
    pub backhaul_outbox: Vec<(Duration, ConnectionId, BackhaulRequest)>,
}

/// Something for a node to handle at the start of a tick.
pub enum NodeInput {
    /// Frames, and the dwell in which they started.
    Frames(LinkId, FrameBatch, Option<u64>),
    /// Boxed, because nearly all inputs are frames.
    Command(LinkId, Box<NodeCommand>),
    /// Only for a process that is running.
    Backhaul(Box<(ConnectionId, BackhaulEvent)>),
}

#[derive(Default)]
struct Backlog {
    items: Vec<NodeInput>,
    frame_count: usize,
}

impl Node {
    pub fn new(radio: usize, rng: ChaCha8Rng) -> Self {
        Self {
            radio,
            rng,
            disk: Disk::default(),
            process: None,
            backlog: None,
            outbox: Vec::new(),
            backhaul_outbox: Vec::new(),
        }
    }

    /// Handles `inputs` at the start of `tick`, then runs the process until its end.
    pub fn run_tick(
        &mut self,
        tick: &Range<Duration>,
        inputs: impl Iterator<Item = NodeInput>,
        environment: &Environment,
    ) -> anyhow::Result<()> {
        prefetch(self);
        let _span = tracing::error_span!(
            "node",
            unit = self.radio,
            ms = tick.start.as_millis() as u64
        )
        .entered();
        self.apply_inputs(tick.start, inputs, environment)?;
        self.run_process(tick, environment)
    }

    pub fn get_wake_time(&self) -> Duration {
        match (&self.process, &self.backlog) {
            (Some(process), None) => process.get_wake_time(),
            _ => Duration::MAX,
        }
    }

    pub fn get_receive_time(&self) -> Duration {
        (self.process.as_ref()).map_or(Duration::ZERO, Process::get_receive_time)
    }

    pub fn flush_feed(&mut self) -> std::io::Result<()> {
        self.process.as_mut().map_or(Ok(()), Process::flush_feed)
    }

    fn apply_inputs(
        &mut self,
        now: Duration,
        inputs: impl Iterator<Item = NodeInput>,
        environment: &Environment,
    ) -> anyhow::Result<()> {
        for input in inputs {
            match input {
                NodeInput::Frames(link, frames, dwell_index) => {
                    self.receive_frames(now, link, frames, dwell_index)
                }
                NodeInput::Backhaul(event) => {
                    if let Some(process) = &mut self.process {
                        process.handle_input(now, Input::Backhaul(event.0, event.1));
                    }
                }
                NodeInput::Command(link, command) => {
                    self.apply_command(now, link, &command, environment)?
                }
            }
        }
        Ok(())
    }

    fn run_process(
        &mut self,
        tick: &Range<Duration>,
        environment: &Environment,
    ) -> anyhow::Result<()> {
        if let (Some(process), None) = (&mut self.process, &self.backlog) {
            let mut host = Host {
                environment,
                disk: &mut self.disk,
                rng: &mut self.rng,
                outbox: &mut self.outbox,
                backhaul_outbox: &mut self.backhaul_outbox,
            };
            while process.get_wake_time() < tick.end {
                process.run(process.get_wake_time().max(tick.start), &mut host)?;
            }
        }
        Ok(())
    }

    fn receive_frames(
        &mut self,
        now: Duration,
        link: LinkId,
        frames: FrameBatch,
        dwell_index: Option<u64>,
    ) {
        if let Some(backlog) = &mut self.backlog {
            if backlog.frame_count < MAX_PAUSED_FRAME_COUNT {
                backlog.frame_count += frames.len();
                backlog
                    .items
                    .push(NodeInput::Frames(link, frames, dwell_index));
            }
        } else if let Some(process) = &mut self.process {
            if let Some(dwell_index) = dwell_index {
                process.handle_input(now, Input::Dwell(link, dwell_index));
            }
            for frame in frames.iter() {
                process.handle_input(now, Input::Frame(link, frame));
            }
        }
    }

    fn apply_command(
        &mut self,
        now: Duration,
        link: LinkId,
        command: &NodeCommand,
        environment: &Environment,
    ) -> anyhow::Result<()> {
        let input = match command {
            NodeCommand::FramesSent(count) => Input::FramesSent(link, *count),
            NodeCommand::Dwell(dwell_index) => Input::Dwell(link, *dwell_index),
            NodeCommand::Gnss(epoch) => Input::Gnss {
                epoch: *epoch,
                queue_delay: Duration::ZERO,
            },
            NodeCommand::SendMessage(body) => Input::Messages(std::slice::from_ref(body)),
            NodeCommand::Record(record) => Input::Record(record),
            NodeCommand::Identity(identity) => {
                Input::Identity(Arc::new(Identity::decode(identity)?))
            }
            NodeCommand::Harness(message) => Input::Harness(message),
            NodeCommand::Start(start) => return self.start_process(now, start, environment),
            NodeCommand::Resume => return self.resume_process(now, environment),
            NodeCommand::Kill { disk, event_index } => {
                return self.kill_process(*disk, *event_index);
            }
            NodeCommand::Pause => {
                // The outputs of the inputs so far happen before the process stops.
                self.run_process(&(now..now + Duration::from_nanos(1)), environment)?;
                self.backlog = Some(Backlog::default());
                return Ok(());
            }
            NodeCommand::SnapshotDisk { event_index } => {
                self.disk.take_snapshot(*event_index);
                return Ok(());
            }
            NodeCommand::Datagram(_) => unreachable!("only real processes send datagrams"),
            // A protocol reads the wall clock only when it starts, and `Start` has the offset.
            NodeCommand::SetWallClockOffset { .. } => return Ok(()),
        };
        if let Some(backlog) = &mut self.backlog {
            if backlog.items.len() < MAX_PAUSED_INPUT_COUNT
                || !matches!(command, NodeCommand::Gnss(_))
            {
                backlog
                    .items
                    .push(NodeInput::Command(link, Box::new(command.clone())));
            }
        } else if let Some(process) = &mut self.process {
            process.handle_input(now, input);
            if let (NodeCommand::Gnss(_), Some(health)) = (command, environment.device_health) {
                process.handle_input(now, Input::Health(health));
            }
        }
        Ok(())
    }

    fn start_process(
        &mut self,
        now: Duration,
        start: &StartCommand,
        environment: &Environment,
    ) -> anyhow::Result<()> {
        let clock_origin = Monotonic::from_micros(self.rng.random_range(0..MAX_UPTIME_MICROS));
        let boot = Boot {
            identity: Arc::new(Identity::decode(&start.identity)?),
            roster: environment.roster.clone(),
            radio: environment.radio,
            may_relay: true,
            seed: self.rng.random(),
            now: clock_origin + now,
            wall_clock_ms: environment.start_unix_ms
                + now.as_millis() as i64
                + start.wall_clock_offset_ms,
            stored: self.disk.read_stored_state(&environment.spill)?,
        };
        let feed = (self.radio < environment.node_count)
            .then(|| {
                FeedWriter::create(
                    &environment.output_directory,
                    UnitId(self.radio as u16),
                    start.boot_index,
                )
            })
            .transpose()?;
        let factory = environment.factory.clone();
        let protocol = match &start.second_radio {
            None => rogue::wrap(factory, boot),
            Some(second) => {
                let first = rogue::wrap(factory, boot.clone());
                Box::new(DualRadioNode::new(first, boot, second.net.clone()))
            }
        };
        let second_index = start.second_radio.as_ref().map(|second| second.radio);
        let process = self.process.insert(Process::new(
            protocol,
            [self.radio].into_iter().chain(second_index),
            clock_origin,
            feed,
            environment.radio,
        ));
        if start.backhaul.is_some() {
            let has_radio = start.has_radio;
            process.handle_input(now, Input::BackhaulStarted { has_radio });
        }
        Ok(())
    }

    fn kill_process(&mut self, disk: DiskMode, event_index: usize) -> anyhow::Result<()> {
        self.flush_feed()?;
        self.process = None;
        self.backlog = None;
        match disk {
            DiskMode::Intact => self.disk.sync_all(),
            DiskMode::PowerLoss => self.disk.lose_power(&mut self.rng),
            DiskMode::Old => self.disk.restore_snapshot(Some(event_index)),
            DiskMode::Empty => self.disk.restore_snapshot(None),
        }
        Ok(())
    }

    fn resume_process(&mut self, now: Duration, environment: &Environment) -> anyhow::Result<()> {
        let items = self.backlog.take().unwrap_or_default().items;
        self.apply_inputs(now, items.into_iter(), environment)
    }
}
