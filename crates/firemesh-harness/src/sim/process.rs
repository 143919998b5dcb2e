//! One simulated process: a protocol, its clock, its verifier thread and its feed.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use firemesh_check::record::FeedWriter;
use firemesh_log::{VerifyJob, take_modelled_time};
use firemesh_node::radio::pacer::Pacer;
use firemesh_proto::{Input, Output, Protocol, StateFile};
use firemesh_types::{BackhaulRequest, ConnectionId, FrameType, LinkId, Monotonic, RadioProfile};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::disk::Disk;
use super::environment::Environment;
use crate::director::NodeOutput;

const STORE_DELAY: std::ops::Range<Duration> = Duration::from_millis(1)..Duration::from_millis(8);
const LOAD_DELAY: Duration = Duration::from_millis(1);
/// The least time between two polls without input, so that time advances whatever a poll returns.
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(100);

thread_local! {
    /// The processes of a thread take turns with one buffer, which therefore stays in the cache.
    static SPARE_OUTPUTS: Cell<Vec<Output>> = const { Cell::new(Vec::new()) };
}

pub struct Process {
    protocol: Box<dyn Protocol>,
    /// The process's monotonic clock at time 0 of the run.
    clock_origin: Monotonic,
    /// `None` for a thief.
    feed: Option<FeedWriter>,
    /// By link.
    radios: Vec<Radio>,
    next_poll: Duration,
    /// Until then the protocol thread does the work whose results the simulated nodes share.
    busy_until: Duration,
    /// Frames that the radio has not reported as sent.
    queued_frame_count: usize,
    receive_time: Duration,
    outputs: Vec<Output>,
    /// Stores and loads with their completion times. They complete in order.
    disk_requests: VecDeque<(Duration, DiskRequest)>,
    verifier: Verifier,
}

struct Radio {
    index: usize,
    /// `Some` on an IP radio.
    pacer: Option<Pacer<FrameType>>,
    dwell_index: Option<u64>,
}

/// What a process uses of its node and of the run.
pub struct Host<'a> {
    pub environment: &'a Environment,
    pub disk: &'a mut Disk,
    pub rng: &'a mut ChaCha8Rng,
    pub outbox: &'a mut Vec<(Duration, usize, NodeOutput)>,
    pub backhaul_outbox: &'a mut Vec<(Duration, ConnectionId, BackhaulRequest)>,
}

enum DiskRequest {
    Store(StateFile),
    Load(StateFile),
}

/// One thread that runs a job at a time, for the modelled time, and takes urgent jobs first.
#[derive(Default)]
struct Verifier {
    running: Option<(Duration, u64, VerifyJob)>,
    urgent: VecDeque<(u64, VerifyJob)>,
    ordinary: VecDeque<(u64, VerifyJob)>,
}

impl Process {
    pub fn new(
        protocol: Box<dyn Protocol>,
        radio_indexes: impl Iterator<Item = usize>,
        clock_origin: Monotonic,
        feed: Option<FeedWriter>,
        radio: RadioProfile,
    ) -> Self {
        Self {
            protocol,
            clock_origin,
            feed,
            radios: Vec::from_iter(radio_indexes.map(|index| Radio {
                index,
                pacer: (!radio.has_send_reports).then(|| Pacer::new(radio)),
                dwell_index: None,
            })),
            next_poll: Duration::ZERO,
            busy_until: Duration::ZERO,
            queued_frame_count: 0,
            receive_time: Duration::ZERO,
            outputs: Vec::new(),
            disk_requests: VecDeque::new(),
            verifier: Verifier::default(),
        }
    }

    /// Hands over an input. Its outputs are carried out by the next [`Process::run`].
    pub fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        if let Input::Dwell(link, index) = input
            && self.get_radio(link).dwell_index.replace(index) == Some(index)
        {
            return;
        }
        if let Input::FramesSent(_, frame_count) = input {
            self.queued_frame_count = self.queued_frame_count.saturating_sub(frame_count);
        }
        let clock = self.clock_origin + now;
        self.call_protocol(now, |protocol, outputs| {
            protocol.handle_input(clock, input, outputs)
        });
        self.next_poll = now;
    }

    /// Returns when the process next has work without any input from outside.
    pub fn get_wake_time(&self) -> Duration {
        let disk_time = self.disk_requests.front().map(|request| request.0);
        let verifier_time = self.verifier.running.as_ref().map(|job| job.0);
        [disk_time, verifier_time]
            .into_iter()
            .flatten()
            .fold(self.next_poll, Duration::min)
            .max(self.busy_until)
    }

    /// Returns until when frames may wait without waking the process.
    pub fn get_receive_time(&self) -> Duration {
        self.receive_time
    }

    /// Hands over the answers that are ready at `now`, polls, and carries out the outputs.
    pub fn run(&mut self, now: Duration, host: &mut Host<'_>) -> std::io::Result<()> {
        while let Some((_, request)) = self.disk_requests.pop_front_if(|request| request.0 <= now) {
            match request {
                DiskRequest::Store(file) => {
                    host.disk.finish_store();
                    self.handle_input(
                        now,
                        Input::Stored {
                            file,
                            is_durable: true,
                        },
                    );
                }
                DiskRequest::Load(file) => {
                    let bytes = host.disk.read_file(file, &host.environment.spill)?;
                    self.handle_input(
                        now,
                        Input::Loaded {
                            file,
                            bytes: &bytes,
                        },
                    );
                }
            }
        }
        if let Some((_, job_id, job)) = self.verifier.running.take_if(|job| job.0 <= now) {
            let verdicts = job.run_cached(&host.environment.verdicts);
            self.handle_input(now, Input::Verified { job_id, verdicts });
        }
        let clock = self.clock_origin + now;
        let wait =
            self.call_protocol(now, |protocol, outputs| protocol.poll(clock, outputs)) - clock;
        self.next_poll = now + wait.max(MIN_POLL_INTERVAL);
        let mut outputs = std::mem::take(&mut self.outputs);
        for output in outputs.drain(..) {
            self.apply_output(now, output, host)?;
        }
        SPARE_OUTPUTS.set(outputs);
        for link in (0..self.radios.len() as u8).map(LinkId) {
            self.release_frames(now, link, host);
        }
        self.receive_time = match self.queued_frame_count {
            0 => now + self.protocol.get_receive_delay(),
            _ => now,
        };
        self.verifier.start_next_job(now);
        Ok(())
    }

    /// Charges the node the modelled time of `call`, and of no earlier work of this thread.
    fn call_protocol<T>(
        &mut self,
        now: Duration,
        call: impl FnOnce(&mut dyn Protocol, &mut Vec<Output>) -> T,
    ) -> T {
        if self.outputs.capacity() == 0 {
            self.outputs = SPARE_OUTPUTS.take();
        }
        take_modelled_time();
        let result = call(&mut *self.protocol, &mut self.outputs);
        self.busy_until = self.busy_until.max(now) + take_modelled_time();
        result
    }

    fn get_radio(&mut self, link: LinkId) -> &mut Radio {
        &mut self.radios[usize::from(link.0)]
    }

    fn release_frames(&mut self, now: Duration, link: LinkId, host: &mut Host<'_>) {
        let clock = self.clock_origin + now;
        let Radio {
            index,
            pacer: Some(pacer),
            ..
        } = self.get_radio(link)
        else {
            return;
        };
        let outcome = pacer.release_frames(clock, |frame, frame_type| {
            (host.outbox).push((now, *index, NodeOutput::Transmit { frame, frame_type }))
        });
        if let Some(next_flush) = outcome.next_flush {
            self.next_poll = self.next_poll.min(now + (next_flush - clock));
        }
        if outcome.sent_frame_count > 0 {
            self.handle_input(now, Input::FramesSent(link, outcome.sent_frame_count));
            // A protocol that answers each refusal with another frame must not stop time.
            self.next_poll = now + MIN_POLL_INTERVAL;
        }
    }

    pub fn flush_feed(&mut self) -> std::io::Result<()> {
        self.feed.as_mut().map_or(Ok(()), FeedWriter::flush)
    }

    fn apply_output(
        &mut self,
        now: Duration,
        output: Output,
        host: &mut Host<'_>,
    ) -> std::io::Result<()> {
        self.queued_frame_count += usize::from(matches!(output, Output::Transmit { .. }));
        match output {
            Output::Transmit {
                link,
                frame,
                frame_type,
            } => {
                let radio = self.get_radio(link);
                match &mut radio.pacer {
                    Some(pacer) => pacer.push_frame(frame, frame_type),
                    None => (host.outbox).push((
                        now,
                        radio.index,
                        NodeOutput::Transmit { frame, frame_type },
                    )),
                }
            }
            Output::LoadHopKey(link, key) | Output::LoadFallbackHopKey(link, key) => host
                .outbox
                .push((now, self.get_radio(link).index, NodeOutput::LoadHopKey(key))),
            // A simulated node polls on time, and so loads each key itself.
            Output::ScheduleHopKeys(..) => {}
            Output::MessageReply(_) => {}
            // The daemon fills the history, and no simulated node does.
            Output::BackhaulPeer(..) | Output::HistoryFrame(..) => {}
            Output::Backhaul(id, request) => host.backhaul_outbox.push((now, id, request)),
            Output::Harness(message) => {
                host.outbox
                    .push((now, self.radios[0].index, NodeOutput::Harness(message)))
            }
            Output::Store { file, bytes } => {
                host.disk.begin_store(file, bytes);
                self.queue_disk_request(
                    now,
                    host.rng.random_range(STORE_DELAY),
                    DiskRequest::Store(file),
                );
            }
            Output::Load(file) => self.queue_disk_request(now, LOAD_DELAY, DiskRequest::Load(file)),
            Output::Append { file, bytes } => {
                host.disk
                    .append(now, file, &bytes, &host.environment.spill)?
            }
            Output::Remove(file) => host.disk.remove_file(file),
            Output::Verify {
                job_id,
                job,
                is_urgent: true,
            } => self.verifier.urgent.push_back((job_id, job)),
            Output::Verify {
                job_id,
                job,
                is_urgent: false,
            } => self.verifier.ordinary.push_back((job_id, job)),
            Output::Feed(event) => {
                if let firemesh_types::FeedEvent::Shown(entry) = &event {
                    host.disk.write_picture_entry(entry);
                }
                if let Some(feed) = &mut self.feed {
                    let time = host.environment.start_unix_ms * 1000 + now.as_micros() as i64;
                    feed.push(time, self.clock_origin + now, &event)?;
                }
            }
        }
        Ok(())
    }

    fn queue_disk_request(&mut self, now: Duration, delay: Duration, request: DiskRequest) {
        let start = self
            .disk_requests
            .back()
            .map_or(now, |last| last.0.max(now));
        self.disk_requests.push_back((start + delay, request));
    }
}

impl Verifier {
    fn start_next_job(&mut self, now: Duration) {
        if self.running.is_none()
            && let Some((job_id, job)) = self
                .urgent
                .pop_front()
                .or_else(|| self.ordinary.pop_front())
        {
            let duration = Duration::from_micros(job.estimate_micros().max(1));
            tracing::debug!(
                bundle_count = job.bundles.len(),
                member_count = job
                    .bundles
                    .iter()
                    .map(|bundle| bundle.runs().len())
                    .sum::<usize>(),
                ?duration,
                "verification started"
            );
            self.running = Some((now + duration, job_id, job));
        }
    }
}
