//! The protocol thread: it waits for input, runs the protocol and dispatches its outputs.

use std::io;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use anyhow::Context;
use firemesh_log::Record;
use firemesh_proto::{Input, MAX_IDLE_OUTPUT_CAPACITY, Output, Protocol, StateFile};
use firemesh_types::{
    BackhaulEvent, FeedEvent, LinkId, MessageBody, MessageId, MessageRefusal, Monotonic,
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

use crate::airtime::AirtimeMeter;
use crate::backhaul::BackhaulLink;
use crate::clock::{read_host_clock, read_monotonic_clock, read_wall_clock_ms};
use crate::credentials::Credentials;
use crate::fill_link::FillLink;
use crate::handle::{Command, NodeHandle};
use crate::inbox::{Inbox, Message};
use crate::radio::second::SecondRadio;
use crate::radio::{Radio, RadioEvent, pass_events};
use crate::shift_start::ShiftStart;
use crate::storage::{DiskQueue, DiskReply, DiskRequest, PictureFile};
use crate::submission::{
    MISSED_HOP_KEY_ERROR, STORE_TIMEOUT, SubmitReceipt, SubmitReply, assess_records, check_own_key,
    check_own_retirement, check_own_time, describe_conflict, describe_key_refusal,
    describe_store_error, select_records,
};
use crate::verifier::Verifier;
use crate::warning::print_warning;

pub(crate) struct EventLoop {
    pub protocol: Box<dyn Protocol>,
    pub radio: Box<dyn Radio>,
    pub second_radio: Option<SecondRadio>,
    pub backhaul: Option<BackhaulLink>,
    pub history_fill: Option<FillLink>,
    pub handle: NodeHandle,
    pub inbox: Inbox,
    pub verifier: Verifier,
    pub counter_queue: DiskQueue,
    pub disk_queue: DiskQueue,
    pub picture_file: PictureFile,
    pub next_picture_sync: Monotonic,
    pub credentials: Credentials,
    /// Each valid file returns as a `Message::Submission`.
    pub submitted_files: SyncSender<(Vec<u8>, SubmitReply)>,
    pub sent_airtime: AirtimeMeter,
    pub heard_airtime: AirtimeMeter,
    pub outputs: Vec<Output>,
    pub feed: Vec<FeedEvent>,
    pub next_status: Monotonic,
    pub shift_start: ShiftStart,
    /// Frames that the radio has not reported as sent. The protocol measures how long that takes.
    pub queued_frame_count: usize,
    /// Until then the protocol does not need to be woken for frames.
    pub next_receive_time: Monotonic,
}

/// How often the status is published and deferred appends are written.
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the age of the stored picture at a power loss.
const PICTURE_SYNC_INTERVAL: Duration = Duration::from_secs(4);

impl EventLoop {
    /// Runs the protocol and dispatches its outputs. Returns when to do so again without input.
    /// With `receive_inputs`, a turn with only frames costs two system calls.
    pub fn poll_protocol(&mut self) -> anyhow::Result<Monotonic> {
        let now = read_monotonic_clock();
        let next_poll = self.protocol.poll(now, &mut self.outputs);
        self.dispatch_outputs();
        let outcome = self.radio.flush(now).context("cannot write to the radio")?;

        let is_status_due = now >= self.next_status;
        if is_status_due {
            self.next_status = now + STATUS_INTERVAL;
            self.publish_status(now);
            self.outputs.shrink_to(MAX_IDLE_OUTPUT_CAPACITY);
            self.feed.shrink_to(MAX_IDLE_OUTPUT_CAPACITY);
            if let Some(body) = self
                .handle
                .read_state(|state| self.shift_start.find_return_to_duty(state))
            {
                self.handle_input(Input::Messages(&[body]));
                self.dispatch_outputs();
            }
            if let Some(bytes) = self.credentials.take_identity_to_store(now) {
                self.push_disk_request(StateFile::Identity, DiskRequest::Store(bytes));
            }
        }
        if now >= self.next_picture_sync {
            self.next_picture_sync = now + PICTURE_SYNC_INTERVAL;
            self.push_disk_request(StateFile::Picture, DiskRequest::Sync);
            self.handle_input(read_host_clock());
        }
        self.counter_queue.submit_batch(is_status_due);
        self.disk_queue.submit_batch(is_status_due);
        self.disk_queue.expire_waiters(now);

        let mut deadline = next_poll.min(outcome.next_flush.unwrap_or(next_poll));
        if outcome.sent_frame_count > 0 {
            self.queued_frame_count =
                (self.queued_frame_count).saturating_sub(outcome.sent_frame_count);
            self.handle_input(Input::FramesSent(LinkId::PRIMARY, outcome.sent_frame_count));
            deadline = now;
        }
        if let Some(second) = &mut self.second_radio {
            let due = (second.flush(now, &mut *self.protocol, &mut self.outputs))
                .context("cannot write to the second radio")?;
            deadline = deadline.min(due.unwrap_or(deadline));
        }
        self.next_receive_time = match self.queued_frame_count {
            0 if !self.radio.has_backlog() => now + self.protocol.get_receive_delay(),
            _ => now,
        };
        Ok(deadline.min(self.next_status))
    }

    pub fn receive_inputs(&mut self, deadline: Monotonic) -> anyhow::Result<()> {
        let [has_radio_events, has_messages, has_second_radio_events] =
            self.wait_until(deadline)?;
        if has_radio_events {
            self.receive_radio_events()
                .context("cannot read from the radio")?;
        }
        if let Some(second) = self
            .second_radio
            .as_mut()
            .filter(|_| has_second_radio_events)
        {
            (second.receive_events(&mut *self.protocol, &mut self.outputs))
                .context("cannot read from the second radio")?;
        }
        if has_messages {
            for message in self.inbox.take_messages() {
                self.handle_message(message);
            }
            for (id, event) in self
                .backhaul
                .iter_mut()
                .flat_map(|link| link.transport.take_events())
            {
                if let (BackhaulEvent::Closed, Some(fill)) = (&event, &mut self.history_fill) {
                    fill.remove_connection(id);
                }
                (self.protocol).handle_input(
                    read_monotonic_clock(),
                    Input::Backhaul(id, event),
                    &mut self.outputs,
                );
            }
        }
        Ok(())
    }

    /// Returns whether the radio, the inbox and the second radio may have input.
    fn wait_until(&self, deadline: Monotonic) -> io::Result<[bool; 3]> {
        let now = read_monotonic_clock();
        let receive_time = (self.radio.get_next_receive_time()).max(self.next_receive_time);
        let is_radio_deferred = now < receive_time;
        let deadline = match is_radio_deferred {
            true => deadline.min(receive_time),
            false => deadline,
        };
        let timeout = Timespec::try_from(deadline - now).map_err(io::Error::other)?;
        let second_socket = (self.second_radio.as_ref()).map(|second| second.radio.get_socket());
        let waker = self.inbox.get_waker();
        let mut descriptors = [
            self.radio.get_socket(),
            waker,
            second_socket.unwrap_or(waker),
        ]
        .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN));
        // A descriptor costs the kernel as much without flags.
        let polled = usize::from(is_radio_deferred)..2 + usize::from(second_socket.is_some());
        match poll(&mut descriptors[polled], Some(&timeout)) {
            Ok(_) | Err(Errno::INTR) => {
                let [radio, inbox, second] =
                    descriptors.map(|descriptor| !descriptor.revents().is_empty());
                Ok([is_radio_deferred || radio, inbox, second])
            }
            Err(error) => Err(error.into()),
        }
    }

    fn receive_radio_events(&mut self) -> io::Result<()> {
        let (protocol, outputs) = (&mut *self.protocol, &mut self.outputs);
        pass_events(
            &mut *self.radio,
            LinkId::PRIMARY,
            self.next_receive_time,
            protocol,
            outputs,
            |event| match *event {
                RadioEvent::Frame(frame) => self.heard_airtime.count_frame(frame),
                RadioEvent::FramesSent(frame_count) => {
                    self.queued_frame_count = self.queued_frame_count.saturating_sub(frame_count)
                }
                _ => {}
            },
        )
    }

    fn handle_message(&mut self, message: Message) {
        match message {
            Message::Command(command) => self.handle_command(command),
            Message::CounterReplies(replies) => {
                self.counter_queue.finish_batch(&replies);
                self.handle_disk_replies(&replies);
            }
            Message::DiskReplies(replies) => {
                self.disk_queue.finish_batch(&replies);
                self.handle_disk_replies(&replies);
            }
            Message::Verified { job_id, verdicts } => {
                self.handle_input(Input::Verified { job_id, verdicts });
            }
            Message::Identity(result) => {
                match result.and_then(|identity| self.credentials.reload_identity(identity)) {
                    Ok(identity) => self.handle_input(Input::Identity(identity)),
                    Err(error) => print_warning(format_args!("the node keeps its keys: {error:#}")),
                }
            }
            Message::Submission(records, reply) => self.handle_submission(&records, reply),
        }
    }

    fn handle_disk_replies(&mut self, replies: &[DiskReply]) {
        for reply in replies {
            let input = match *reply {
                // The protocol did not ask for this store.
                DiskReply::Stored {
                    file: StateFile::Identity,
                    is_durable,
                } => {
                    if !is_durable {
                        self.credentials.handle_failed_store(read_monotonic_clock());
                    }
                    continue;
                }
                DiskReply::Stored { file, is_durable } => Input::Stored { file, is_durable },
                DiskReply::Loaded { file, ref bytes } => Input::Loaded { file, bytes },
            };
            self.handle_input(input);
        }
    }

    /// A reply fails only if its client has gone.
    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Gnss { epoch, read_at } => {
                let now = read_monotonic_clock();
                let input = Input::Gnss {
                    epoch,
                    queue_delay: now - read_at,
                };
                self.protocol.handle_input(now, input, &mut self.outputs);
            }
            Command::Health(health) => self.handle_input(Input::Health(health)),
            // A full queue drops `reply`, which tells the client.
            Command::SubmitRecords { file, reply } => {
                _ = self.submitted_files.try_send((file, reply))
            }
            Command::SendMessages { bodies, reply } => self.send_messages(&bodies, reply),
            Command::SignMessages {
                bodies,
                reply,
                on_store,
            } => {
                let result = self.sign_messages(&bodies);
                if result.is_ok() {
                    self.await_message_store(on_store.0);
                    self.dispatch_outputs();
                }
                let _ = reply.try_send(result);
            }
            Command::Synchronize { reply } => _ = reply.try_send(()),
            Command::SendTransient(body) => self.handle_input(Input::Messages(&[body])),
            Command::ExportLinkModel { reply } => {
                _ = reply.try_send(self.protocol.export_link_model())
            }
            Command::ExportRecords { reply } => _ = reply.try_send(self.protocol.export_records()),
            Command::ExportProof { key, reply } => {
                let _ = reply.try_send(self.protocol.export_proof(key));
            }
        }
    }

    fn send_messages(
        &mut self,
        bodies: &[MessageBody],
        reply: SyncSender<Result<Vec<MessageId>, MessageRefusal>>,
    ) {
        match self.sign_messages(bodies) {
            Ok(ids) => self.await_message_store(move |result| {
                let _ = reply.try_send(result.map(|()| ids));
            }),
            refusal => _ = reply.try_send(refusal),
        }
    }

    fn sign_messages(&mut self, bodies: &[MessageBody]) -> Result<Vec<MessageId>, MessageRefusal> {
        self.handle_input(Input::Messages(bodies));
        let is_reply = |output: &mut Output| matches!(output, Output::MessageReply(_));
        match self.outputs.extract_if(.., is_reply).last() {
            Some(Output::MessageReply(result)) => result,
            _ => Err(MessageRefusal::Unavailable),
        }
    }

    fn await_message_store(
        &mut self,
        notify: impl FnOnce(Result<(), MessageRefusal>) + Send + 'static,
    ) {
        let deadline = read_monotonic_clock() + STORE_TIMEOUT;
        (self.disk_queue).await_next_store(StateFile::Messages, deadline, move |result| {
            notify(result.map_err(|error| MessageRefusal::NotSaved(error.to_string())));
        });
    }

    fn handle_submission(&mut self, records: &[Record], reply: SubmitReply) {
        match self.submit_records(records) {
            Ok(receipt) if receipt.record_count > 0 => {
                let deadline = read_monotonic_clock() + STORE_TIMEOUT;
                (self.disk_queue).await_next_store(StateFile::Records, deadline, move |result| {
                    let _ = reply.try_send(result.map(|()| receipt).map_err(describe_store_error));
                });
            }
            result => _ = reply.try_send(result),
        }
    }

    fn submit_records(&mut self, records: &[Record]) -> Result<SubmitReceipt, String> {
        let status = self.protocol.get_status(read_monotonic_clock());
        let receipt = self.handle.read_state(|state| {
            let time_ms = state.get_gnss_time_ms(read_monotonic_clock());
            if (self.credentials).has_only_scheduled_key(time_ms.unwrap_or_else(read_wall_clock_ms))
            {
                return Err(describe_key_refusal("not valid yet"));
            }
            check_own_key(
                &self.credentials.identity.certificate,
                status.signing,
                state,
            )?;
            check_own_retirement(self.credentials.identity.certificate.key, records, &status)?;
            check_own_time(&status)?;
            assess_records(records, state)
        })?;
        let output_count = self.outputs.len();
        for record in select_records(records, &self.protocol.export_records())? {
            self.handle_input(Input::VerifiedRecord(record));
        }
        // The status keeps the last refusal, so only the one in the reply stays.
        let mut conflict = None;
        let later_refusals = self
            .outputs
            .extract_if(output_count.., |output| match output {
                Output::Feed(FeedEvent::RecordRefused(record)) if conflict.is_none() => {
                    conflict = Some(describe_conflict(record));
                    false
                }
                output => matches!(output, Output::Feed(FeedEvent::RecordRefused(_))),
            });
        later_refusals.for_each(drop);
        if let Some(conflict) = conflict {
            return Err(conflict + ", and has taken the file's other records");
        }
        // The file itself can bring a hop key, so the node takes it first.
        if status.has_missed_hop_key
            && (self.protocol.get_status(read_monotonic_clock())).has_missed_hop_key
        {
            return Err(MISSED_HOP_KEY_ERROR.to_owned());
        }
        Ok(receipt)
    }

    fn handle_input(&mut self, input: Input<'_>) {
        self.protocol
            .handle_input(read_monotonic_clock(), input, &mut self.outputs);
    }

    fn dispatch_outputs(&mut self) {
        let mut outputs = std::mem::take(&mut self.outputs);
        // The feed goes first, so that the record holds an update before any frame that carries it.
        let events = outputs.extract_if(.., |output| matches!(output, Output::Feed(_)));
        self.feed.extend(events.filter_map(|output| match output {
            Output::Feed(event) => Some(event),
            _ => None,
        }));
        self.publish_feed();
        for output in outputs.drain(..) {
            let Some(output) = (match &mut self.second_radio {
                Some(second) => second.apply_output(output),
                None => Some(output),
            }) else {
                continue;
            };
            match output {
                Output::Transmit {
                    frame, frame_type, ..
                } => {
                    if self.radio.is_present() {
                        self.sent_airtime.count_frame(&frame);
                    }
                    self.queued_frame_count += 1;
                    self.radio.transmit(frame, frame_type);
                }
                Output::LoadHopKey(_, hop_key) => self.radio.load_hop_key(hop_key),
                Output::LoadFallbackHopKey(_, hop_key) => self.radio.load_fallback_hop_key(hop_key),
                Output::ScheduleHopKeys(_, loads) => self.radio.schedule_hop_keys(loads),
                Output::Store { file, bytes } => {
                    self.push_disk_request(file, DiskRequest::Store(bytes))
                }
                Output::Append { file, bytes } => {
                    self.push_disk_request(file, DiskRequest::Append(bytes))
                }
                Output::Load(file) => self.push_disk_request(file, DiskRequest::Load),
                Output::Remove(file) => self.push_disk_request(file, DiskRequest::Remove),
                Output::Verify {
                    job_id,
                    job,
                    is_urgent,
                } => self.verifier.submit_job(job_id, job, is_urgent),
                Output::Backhaul(id, request) => {
                    if let Some(link) = &self.backhaul {
                        link.transport.apply_request(id, request);
                    }
                }
                Output::BackhaulPeer(id, key) => {
                    (self.history_fill.iter_mut()).for_each(|fill| fill.add_connection(id, key));
                }
                Output::HistoryFrame(id, frame) => {
                    if let Some(fill) = &mut self.history_fill {
                        fill.add_frame(id, frame);
                    }
                }
                Output::Harness(message) => self.radio.send_harness_message(&message),
                // No client waits for it.
                Output::MessageReply(_) => {}
                Output::Feed(_) => unreachable!("feed events were extracted above"),
            }
        }
        self.outputs = outputs;
    }

    fn push_disk_request(&mut self, file: StateFile, request: DiskRequest) {
        match file {
            StateFile::Counter => self.counter_queue.push_request(file, request),
            _ => self.disk_queue.push_request(file, request),
        }
    }

    fn publish_feed(&mut self) {
        if self.feed.is_empty() {
            return;
        }
        for (index, event) in self.feed.iter().enumerate() {
            match event {
                // No client can see an entry that the run's next update replaces in the same batch.
                FeedEvent::Shown(entry)
                    if let Some(FeedEvent::Shown(next)) = self.feed.get(index + 1)
                        && next.key == entry.key
                        && next.sequence > entry.sequence => {}
                FeedEvent::Shown(entry) => self.picture_file.write_entry(entry),
                FeedEvent::Restored(entry) => self.picture_file.write_restored_entry(entry),
                FeedEvent::Made { key, .. } => self.credentials.observe_signing_key(*key),
                _ => {}
            }
        }
        self.picture_file.submit_entries();
        let mut time = Monotonic::default();
        self.handle.update_state(|state| {
            self.feed.iter().for_each(|event| state.apply_event(event));
            // Read under the lock, so that the API serves the events to exactly the later requests.
            time = read_monotonic_clock();
        });
        self.radio.record_feed(time, &self.feed);
        self.feed.clear();
    }

    fn publish_status(&mut self, now: Monotonic) {
        let mut status = self.protocol.get_status(now);
        status.has_unsaved_state = self.disk_queue.has_unsaved_state();
        if let Some((backhaul, link)) = status.backhaul.as_mut().zip(self.backhaul.as_mut()) {
            backhaul.hubs = link.refresh_hubs();
        }
        if let Some((status, second)) = status.second_radio.as_mut().zip(self.second_radio.as_mut())
        {
            second.complete_status(now, status);
        }
        status.radio_problem = self.radio.get_problem().map(str::to_owned);
        (status.dropped_frames)
            .insert("undecryptable".into(), self.radio.get_undecryptable_count());
        self.handle.update_state(|state| {
            state.status = status;
            state.sent_airtime_fraction = self.sent_airtime.take_fraction(now);
            state.heard_airtime_fraction = self.heard_airtime.take_fraction(now);
            state.broadcast_repeater = self.radio.get_broadcast_repeater();
        });
    }
}
