//! The first machine's end of one link.

use std::io;
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};

use firemesh_check::record::HarnessMicros;

use super::clock_offset::{OffsetBounds, OffsetEstimator};
use super::link::{FromMachine, LinkReader, LinkWriter, ToMachine};
use crate::run::clock::MachineClock;
use crate::run::messages::Batch;
use crate::run::priority::{Urgency, raise_priority};
use crate::run::recorder::ReportRouter;
use crate::run::worker::Worker;

/// A machine that has answered no batch for this long is paused, cut off or without power.
pub const SILENCE_TIMEOUT_MICROS: i64 = 1_000_000;

/// Dropping it closes the link.
pub struct Peer {
    pub machine_index: usize,
    /// False if the machine came without the state of this run's nodes.
    pub has_state: bool,
    pub status: SharedStatus,
    stream: TcpStream,
    writer: Worker<ToMachine>,
    reader: Option<JoinHandle<()>>,
}

#[derive(Clone, Copy, Default)]
pub struct LinkStatus {
    pub clock: MachineClock,
    pub clock_error_bound_micros: u64,
    /// When the newest batch that the machine has answered was sent.
    pub last_echo_time: HarnessMicros,
    pub echo_count: u64,
    pub is_closed: bool,
}

#[derive(Clone, Default)]
pub struct SharedStatus(Arc<Mutex<LinkStatus>>);

impl SharedStatus {
    pub fn get(&self) -> LinkStatus {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn set_status(&self, status: LinkStatus) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = status;
    }
}

impl Peer {
    pub(super) fn start(
        machine_index: usize,
        has_state: bool,
        stream: TcpStream,
        (writer, reader): (LinkWriter, LinkReader),
        clock: MachineClock,
        router: Arc<ReportRouter>,
    ) -> io::Result<Self> {
        let status = SharedStatus::default();
        let shared_status = status.clone();
        let reader = thread::Builder::new()
            .name("link-reader".into())
            .spawn(move || read_messages(machine_index, reader, clock, &router, &shared_status))?;
        let writer = writer.start_worker(|_| true)?;
        Ok(Self {
            machine_index,
            has_state,
            status,
            stream,
            writer,
            reader: Some(reader),
        })
    }

    /// Never waits. A lost batch would corrupt the run, so a full queue closes the link.
    pub fn send_batch(&self, send_time: HarnessMicros, batch: Batch) {
        self.send_message(ToMachine::Batch { send_time, batch });
    }

    /// The link closes once the machine has sent its last report.
    pub fn request_finish(&self) {
        self.send_message(ToMachine::Finish);
    }

    fn send_message(&self, message: ToMachine) {
        if !self.writer.try_send_message(message) {
            let _ = self.stream.shutdown(Shutdown::Both);
        }
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        // Both errors mean that the link has already ended.
        let _ = self.stream.shutdown(Shutdown::Both);
        let _ = self.reader.take().map(JoinHandle::join);
    }
}

fn read_messages(
    machine_index: usize,
    mut reader: LinkReader,
    clock: MachineClock,
    router: &ReportRouter,
    shared_status: &SharedStatus,
) {
    raise_priority(Urgency::Frames);
    let mut estimator = OffsetEstimator::default();
    let mut status = LinkStatus::default();
    while !status.is_closed {
        match reader.receive_message() {
            Ok(FromMachine::Report(report)) => {
                router.route_report(machine_index, status.clock, report)
            }
            Ok(FromMachine::Echo {
                send_time,
                receive_time,
            }) => {
                let (now, machine_micros) = (clock.read_time(), receive_time.micros as i64);
                let sample = OffsetBounds {
                    lower_micros: machine_micros.saturating_sub(now),
                    upper_micros: machine_micros.saturating_sub(send_time),
                };
                let bounds = estimator.add_sample(now, sample);
                status.clock.offset_micros = bounds.get_estimate_micros();
                status.clock_error_bound_micros = bounds.get_error_bound_micros();
                status.last_echo_time = send_time;
                status.echo_count += 1;
            }
            Ok(FromMachine::Finished) | Err(_) => status.is_closed = true,
        }
        shared_status.set_status(status);
    }
}
