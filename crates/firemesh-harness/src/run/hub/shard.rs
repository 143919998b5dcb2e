//! A hub thread that serves the sockets of some of the machine's nodes. It never waits for a node.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use firemesh_check::record::HarnessMicros;
use firemesh_node::clock::read_monotonic_clock;
use firemesh_node::radio::stand_in::wire::{FromNode, MessageReader, ToNode, append_message};
use rustix::event::{EventfdFlags, epoll, eventfd};

use super::ReportSink;
use crate::director::NodeOutput;
use crate::run::messages::{ProcessId, Report, Tick, Transmission};
use crate::run::priority::{Urgency, raise_priority};
use crate::run::worker::Worker;

/// Dropping it waits until every socket has been read to the end, so the nodes must have exited.
pub(super) struct Shard {
    /// `None` announces that no more batches follow.
    worker: Worker<Option<ShardBatch>>,
    waker: Arc<OwnedFd>,
}

pub(super) struct ShardBatch {
    pub tick: Tick,
    pub transmissions: Arc<Vec<Transmission>>,
    pub commands: Vec<(usize, SocketCommand)>,
}

pub(super) enum SocketCommand {
    Attach {
        boot_index: u32,
        socket: UnixStream,
        /// True for a second radio, which reports no start.
        is_ready: bool,
    },
    Send {
        message: Vec<u8>,
        is_perishable: bool,
    },
    SetPaused(bool),
}

struct SocketTable {
    poller: OwnedFd,
    /// By token. A killed process stays until its socket has been read to the end.
    connections: BTreeMap<u64, Connection>,
    /// The token of each radio's newest process.
    tokens: BTreeMap<usize, u64>,
    next_token: u64,
    report: ReportSink,
}

struct Connection {
    process: ProcessId,
    socket: UnixStream,
    reader: MessageReader,
    backlog: Vec<u8>,
    is_ready: bool,
    is_paused: bool,
}

const WAKER_TOKEN: u64 = 0;
/// Frames for a node that has this much unread, beyond its socket's buffer, are dropped.
const MAX_BACKLOG_BYTES: usize = 1 << 20;
const MAX_PAUSED_BACKLOG_BYTES: usize = 1 << 12;
/// Frames and epochs that the hub gets later than this are dropped.
const MAX_BATCH_AGE: Duration = Duration::from_millis(250);
/// Smaller lags are reported only if they are the largest of an interval.
const LAG_REPORT_INTERVAL_MICROS: i64 = 100_000;

impl Shard {
    pub fn start(report: ReportSink) -> io::Result<Self> {
        let waker = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        // Edge-triggered, so that the counter need not be read.
        let flags = epoll::EventFlags::IN | epoll::EventFlags::ET;
        epoll::add(
            &poller,
            &waker,
            epoll::EventData::new_u64(WAKER_TOKEN),
            flags,
        )?;
        let mut table = SocketTable {
            poller,
            connections: BTreeMap::new(),
            tokens: BTreeMap::new(),
            next_token: WAKER_TOKEN + 1,
            report,
        };
        let worker = Worker::start("hub", move |batches| {
            raise_priority(Urgency::Frames);
            if let Err(error) = table.serve_sockets(&batches) {
                (table.report)(Report::Failure(format!("a hub thread failed: {error}")));
            }
        })?;
        Ok(Self { worker, waker })
    }

    pub fn send_batch(&self, batch: ShardBatch) {
        self.send_message(Some(batch));
    }

    fn send_message(&self, message: Option<ShardBatch>) {
        self.worker.send_message(message);
        rustix::io::write(&self.waker, &1u64.to_ne_bytes()).expect("the counter does not saturate");
    }
}

impl Drop for Shard {
    fn drop(&mut self) {
        self.send_message(None);
    }
}

impl SocketTable {
    fn serve_sockets(&mut self, batches: &Receiver<Option<ShardBatch>>) -> io::Result<()> {
        let mut events = Vec::with_capacity(64);
        let mut max_lag = Duration::ZERO;
        let mut max_lag_expiry = HarnessMicros::MIN;
        let mut is_finishing = false;
        while !(is_finishing && self.connections.is_empty()) {
            events.clear();
            rustix::io::retry_on_intr(|| {
                epoll::wait(
                    &self.poller,
                    rustix::buffer::spare_capacity(&mut events),
                    None,
                )
            })?;
            for event in &events {
                self.read_socket(event.data.u64())?;
            }
            while let Ok(message) = batches.try_recv() {
                let Some(batch) = message else {
                    is_finishing = true;
                    break;
                };
                let (tick, due_time) = (batch.tick, batch.tick.machine_time);
                let dropped_frame_count = self.deliver_batch(batch)?;
                let lag = read_monotonic_clock() - due_time;
                if tick.harness_time >= max_lag_expiry {
                    max_lag = Duration::ZERO;
                    max_lag_expiry = tick.harness_time + LAG_REPORT_INTERVAL_MICROS;
                }
                if lag > max_lag || dropped_frame_count > 0 {
                    max_lag = max_lag.max(lag);
                    (self.report)(Report::Lag {
                        tick,
                        lag,
                        dropped_frame_count,
                    });
                }
            }
        }
        Ok(())
    }

    /// Returns the number of frames that it dropped.
    fn deliver_batch(&mut self, batch: ShardBatch) -> io::Result<u64> {
        let is_stale = read_monotonic_clock() - batch.tick.machine_time > MAX_BATCH_AGE;
        for (radio, command) in batch.commands {
            let token = self.tokens.get(&radio);
            match (
                command,
                token.and_then(|token| self.connections.get_mut(token)),
            ) {
                (
                    SocketCommand::Attach {
                        boot_index,
                        socket,
                        is_ready,
                    },
                    _,
                ) => {
                    self.attach_socket(ProcessId { radio, boot_index }, socket, is_ready)?;
                }
                (SocketCommand::SetPaused(is_paused), Some(connection)) => {
                    connection.is_paused = is_paused
                }
                (
                    SocketCommand::Send {
                        message,
                        is_perishable,
                    },
                    Some(connection),
                ) => {
                    if !is_perishable || connection.is_ready && connection.has_room() && !is_stale {
                        connection.backlog.extend(message);
                    }
                }
                (_, None) => {}
            }
        }
        let mut dropped_frame_count = 0;
        for connection in self.connections.values_mut() {
            let radio = connection.process.radio;
            let mut arrival = Some(ToNode::Arrival(batch.tick.machine_time));
            let transmissions = batch.transmissions.iter();
            for transmission in transmissions.filter(|item| item.receivers.contains(radio)) {
                if connection.is_ready && connection.has_room() && !is_stale {
                    if let Some(message) = arrival.take() {
                        append_message(&mut connection.backlog, &message);
                    }
                    connection.backlog.extend_from_slice(&transmission.messages);
                } else if connection.is_ready && !connection.is_paused {
                    dropped_frame_count += transmission.frame_count;
                }
            }
            connection.write_backlog();
        }
        Ok(dropped_frame_count)
    }

    fn attach_socket(
        &mut self,
        process: ProcessId,
        socket: UnixStream,
        is_ready: bool,
    ) -> io::Result<()> {
        let token = self.next_token;
        self.next_token += 1;
        socket.set_nonblocking(true)?;
        epoll::add(
            &self.poller,
            &socket,
            epoll::EventData::new_u64(token),
            epoll::EventFlags::IN,
        )?;
        self.tokens.insert(process.radio, token);
        let connection = Connection {
            process,
            socket,
            reader: MessageReader::default(),
            backlog: Vec::new(),
            is_ready,
            is_paused: false,
        };
        self.connections.insert(token, connection);
        Ok(())
    }

    fn read_socket(&mut self, token: u64) -> io::Result<()> {
        let Some(connection) = self.connections.get_mut(&token) else {
            return Ok(());
        };
        match connection.reader.read_from(&connection.socket) {
            Ok(()) => connection.report_messages(&self.report),
            // The supervisor reports the exit.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset
                ) =>
            {
                epoll::delete(&self.poller, &connection.socket)?;
                self.connections.remove(&token);
                Ok(())
            }
            Err(error) => Err(error),
        }
    }
}

impl Connection {
    /// A paused node keeps what fits in its socket, and wakes to those stale frames and epochs.
    fn has_room(&self) -> bool {
        self.backlog.len()
            < if self.is_paused {
                MAX_PAUSED_BACKLOG_BYTES
            } else {
                MAX_BACKLOG_BYTES
            }
    }

    fn write_backlog(&mut self) {
        // After an error the socket is full, and the next batch retries, or its process has exited.
        if !self.backlog.is_empty()
            && let Ok(length) = self.socket.write(&self.backlog)
        {
            self.backlog.drain(..length);
        }
    }

    fn report_messages(&mut self, report: &ReportSink) -> io::Result<()> {
        let process = self.process;
        let time = read_monotonic_clock();
        let build_report = |output| Report::Output {
            process,
            time,
            output,
        };
        while let Some(message) = self.reader.take_message()? {
            report(match message {
                FromNode::Ready { pid, api_address } => {
                    self.is_ready = true;
                    Report::Ready {
                        process,
                        pid,
                        api_address,
                    }
                }
                FromNode::Feed { time, events } => Report::Feed {
                    process,
                    time,
                    events: events.to_vec(),
                },
                FromNode::Transmit { frame, frame_type } => build_report(NodeOutput::Transmit {
                    frame: frame.to_vec(),
                    frame_type,
                }),
                FromNode::LoadHopKey(hop_key) => build_report(NodeOutput::LoadHopKey(hop_key)),
                FromNode::ScheduleHopKeys(loads) => Report::HopKeySchedule { process, loads },
                FromNode::Harness(message) => build_report(NodeOutput::Harness(message.to_vec())),
            });
        }
        Ok(())
    }
}
