//! The radio of `firemesh run`: a socket to the machine's hub, inherited as standard input.

pub mod wire;

use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;

use anyhow::Context;
use firemesh_types::{FeedEvent, FrameType, HopKey, Monotonic, RadioProfile};
use rustix::process::{Signal, nice, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use self::wire::{FromNode, MessageReader, ToNode, append_message};
use super::pacer::Pacer;
use super::{FlushOutcome, Radio, RadioEvent};
use crate::clock::set_wall_clock_offset_ms;

/// The `[radio.stand_in]` table, which `firemesh run` writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StandInConfig {
    /// The simulated error of the node's wall clock.
    pub wall_clock_offset_ms: i64,
    /// Whether the harness tracks which writes would survive a power loss.
    pub tracks_synced_writes: bool,
    /// The node has no radio, and the socket carries only its feed and the harness's commands.
    #[serde(default)]
    pub is_absent: bool,
    pub profile: RadioProfile,
}

pub struct StandInRadio {
    profile: RadioProfile,
    /// `Some` if it stands in for an IP radio.
    pacer: Option<Pacer<FrameType>>,
    socket: UnixStream,
    reader: MessageReader,
    outgoing: Vec<u8>,
    encoded_events: Vec<u8>,
    dwell_index: Option<u64>,
}

/// Lets the harness win the CPU against the nodes. Threads that start later inherit it.
const NICE_INCREMENT: i32 = 9;

impl StandInRadio {
    pub fn open(config: &StandInConfig) -> anyhow::Result<Self> {
        let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        socket.peer_addr().context(
            "[radio.stand_in] needs the socket that `firemesh run` passes as standard input",
        )?;
        // A running node exits when the socket closes, but a stopped one needs the signal.
        set_parent_process_death_signal(Some(Signal::KILL))?;
        nice(NICE_INCREMENT)?;
        set_wall_clock_offset_ms(config.wall_clock_offset_ms);
        Ok(Self::new(config, socket))
    }

    /// The socket of a second radio is inherited as standard output.
    pub fn open_second(config: &StandInConfig) -> io::Result<Self> {
        Ok(Self::new(
            config,
            io::stdout().as_fd().try_clone_to_owned()?.into(),
        ))
    }

    fn new(config: &StandInConfig, socket: UnixStream) -> Self {
        Self {
            profile: config.profile,
            pacer: (!config.profile.has_send_reports).then(|| Pacer::new(config.profile)),
            socket,
            reader: MessageReader::default(),
            outgoing: Vec::new(),
            encoded_events: Vec::new(),
            dwell_index: None,
        }
    }
}

impl Radio for StandInRadio {
    fn get_profile(&self) -> RadioProfile {
        self.profile
    }

    fn get_socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(RadioEvent<'_>)) -> io::Result<()> {
        self.reader.read_from(&self.socket)?;
        while let Some(message) = self.reader.take_message()? {
            deliver(match message {
                ToNode::Frame(frame) => RadioEvent::Frame(frame),
                ToNode::Arrival(time) => RadioEvent::Arrival(time),
                ToNode::FramesSent(frame_count) => RadioEvent::FramesSent(frame_count),
                ToNode::Dwell(index) if self.dwell_index.replace(index) == Some(index) => continue,
                ToNode::Dwell(index) => RadioEvent::Dwell(index),
                ToNode::Gnss { epoch, read_at } => RadioEvent::Gnss { epoch, read_at },
                ToNode::Record(record) => RadioEvent::Record(record),
                ToNode::Harness(message) => RadioEvent::Harness(message),
                ToNode::WallClockOffset { offset_ms } => {
                    set_wall_clock_offset_ms(offset_ms);
                    continue;
                }
            });
        }
        Ok(())
    }

    fn has_backlog(&self) -> bool {
        self.reader.is_full()
    }

    fn transmit(&mut self, frame: Vec<u8>, frame_type: FrameType) {
        match &mut self.pacer {
            Some(pacer) => pacer.push_frame(frame, frame_type),
            None => append_frame(&mut self.outgoing, &frame, frame_type),
        }
    }

    fn load_hop_key(&mut self, hop_key: HopKey) {
        append_message(&mut self.outgoing, &FromNode::LoadHopKey(hop_key));
    }

    fn schedule_hop_keys(&mut self, loads: Vec<(Monotonic, HopKey)>) {
        append_message(&mut self.outgoing, &FromNode::ScheduleHopKeys(loads));
    }

    fn flush(&mut self, now: Monotonic) -> io::Result<FlushOutcome> {
        let outcome = self.pacer.as_mut().map(|pacer| {
            pacer.release_frames(now, |frame, frame_type| {
                append_frame(&mut self.outgoing, &frame, frame_type)
            })
        });
        // The hub reads continuously, so this write waits only if the harness is overloaded.
        self.socket.write_all(&self.outgoing)?;
        self.outgoing.clear();
        Ok(outcome.unwrap_or_default())
    }

    fn report_ready(&mut self, api_address: SocketAddr) {
        let pid = std::process::id();
        append_message(&mut self.outgoing, &FromNode::Ready { pid, api_address });
    }

    fn record_feed(&mut self, time: Monotonic, events: &[FeedEvent]) {
        self.encoded_events.clear();
        append_message(&mut self.encoded_events, &events);
        let events = &self.encoded_events;
        append_message(&mut self.outgoing, &FromNode::Feed { time, events });
    }

    fn send_harness_message(&mut self, message: &[u8]) {
        append_message(&mut self.outgoing, &FromNode::Harness(message));
    }
}

fn append_frame(outgoing: &mut Vec<u8>, frame: &[u8], frame_type: FrameType) {
    append_message(outgoing, &FromNode::Transmit { frame, frame_type });
}
