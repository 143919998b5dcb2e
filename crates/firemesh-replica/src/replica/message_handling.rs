//! Connects the messages to the directory, the clock, the disk, the feed and the set of records.

use std::time::Duration;

use firemesh_clock::{AgeStep, Clock, TimeSource};
use firemesh_log::{Identity, MessageError, RunReceipt, SignedMessage};
use firemesh_sync::records::compute_record_id;
use firemesh_types::{FeedEvent, KeyId, MessageBody, MessageId, Monotonic, UnitId, UnixMs};

use crate::directory::Directory;
use crate::messages::{
    MessageAuthor, MessageChange, MessageContext, MessageFile, MessageStore, Origin,
    ProvisionalMessages, Signatory, TimeEvidence, decode_messages, encode_log_entry,
    encode_messages,
};
use crate::{Output, RecordError, Replica, StateFile};

/// How often held messages are checked for expiry and for a change of trust in their keys.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A system clock that differs from the node's time by this much contradicts it.
const MAX_WALL_CLOCK_ERROR_MS: u64 = 60_000;

pub(super) struct Messages {
    store: MessageStore,
    author: MessageAuthor,
    provisional: ProvisionalMessages,
    file: MessageFile,
    next_refresh: Monotonic,
    /// The node's key at the last refresh, if that was trusted.
    trusted_key: Option<KeyId>,
}

impl Messages {
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            store: MessageStore::default(),
            author: MessageAuthor::new(seed),
            provisional: ProvisionalMessages::default(),
            file: MessageFile::default(),
            next_refresh: Monotonic::default(),
            trusted_key: None,
        }
    }

    pub fn handle_store_result(&mut self, now: Monotonic, is_durable: bool) {
        self.file.handle_reply(now, is_durable);
    }

    pub fn apply_step(&mut self, now: Monotonic, step: AgeStep, times_ms: [UnixMs; 2]) {
        if self.provisional.iter_resumable().next().is_some() {
            self.file.schedule_store(now, false);
        }
        self.provisional.apply_step(&self.store, step, times_ms);
    }

    pub fn take_run_receipts(&mut self, now: Monotonic) -> Vec<RunReceipt> {
        self.author.take_run_receipts(&self.store, now)
    }

    /// Takes a receipt from a run of `unit` under a trusted key.
    pub fn observe_run_receipt(
        &mut self,
        now: Monotonic,
        own_unit: UnitId,
        unit: UnitId,
        receipt: RunReceipt,
    ) {
        if let Some(order) = self.store.find_order(own_unit, receipt.order) {
            (self.author).count_receipt(&self.store, now, order, unit, receipt.state);
        }
    }

    pub fn limit_deadline(&self, deadline: Monotonic) -> Monotonic {
        let author_deadline = self.author.get_deadline(self.file.get_durable_number());
        (author_deadline.into_iter().chain(self.file.get_deadline())).fold(deadline, Monotonic::min)
    }
}

impl Replica {
    /// Signs what the user asks for. A poll soon stores [`StateFile::Messages`], unless all is transient.
    pub fn send_messages(
        &mut self,
        now: Monotonic,
        bodies: &[MessageBody],
        outputs: &mut Vec<Output>,
    ) {
        let signatory = get_signatory(&self.identity, &self.directory, &self.clock, now);
        let messages = &mut self.messages;
        let reply = (messages.author).sign_bodies(&mut messages.store, signatory, bodies);
        if let Ok(ids) = &reply {
            if !bodies.iter().all(MessageBody::is_transient) {
                if self.clock.find_neighbour_lead_ms(now) != Some(0) {
                    (ids.iter())
                        .for_each(|id| messages.provisional.add_message(&messages.store, *id));
                }
                messages.file.schedule_store(now, true);
            }
            self.publish_messages(now, outputs);
        }
        outputs.push(Output::MessageReply(reply));
    }

    /// Makes the replica sign no message, not even a receipt.
    pub fn disable_messages(&mut self) {
        self.messages.author.is_disabled = true;
    }

    /// A valid message that the store refuses is no error.
    pub(super) fn add_received_message(
        &mut self,
        now: Monotonic,
        sender: Option<UnitId>,
        bytes: &[u8],
        outputs: &mut Vec<Output>,
    ) -> Result<(), RecordError> {
        let signed = SignedMessage::verify(bytes, &|key| self.directory.get_certificate(key))
            .map_err(|error| match error {
                MessageError::UnknownKey(key) => RecordError::UnknownKey(key),
                MessageError::Invalid => RecordError::Invalid,
            })?;
        let signatory = get_signatory(&self.identity, &self.directory, &self.clock, now);
        let messages = &mut self.messages;
        if messages
            .store
            .merge_message(signatory.context, sender, signed)
        {
            (messages.author).repeat_displaced(&mut messages.store, signatory);
            self.publish_messages(now, outputs);
        }
        Ok(())
    }

    pub(super) fn load_messages(&mut self, now: Monotonic, file: &[u8], outputs: &mut Vec<Output>) {
        let context = get_signatory(&self.identity, &self.directory, &self.clock, now).context;
        let resolve = |key| self.directory.get_certificate(key);
        for (origin, bytes) in decode_messages(file) {
            if let Ok(id) = bytes.try_into().map(MessageId) {
                let Messages {
                    store, provisional, ..
                } = &mut self.messages;
                match origin {
                    Origin::Own => provisional.add_message(store, id),
                    Origin::Mesh => store.remove_expired(context, id),
                }
            } else if let Ok(signed) = SignedMessage::verify(bytes, &resolve) {
                // The device may have been another unit's.
                let is_own = signed.get_message().key.unit == self.get_own_key().unit;
                let origin = if is_own { origin } else { Origin::Mesh };
                self.messages.store.load_message(context, signed, origin);
            }
        }
        (self.messages.author).resume_emergencies(&self.messages.store);
        self.publish_messages(now, outputs);
    }

    pub(super) fn poll_messages(&mut self, now: Monotonic, outputs: &mut Vec<Output>) {
        let signatory = get_signatory(&self.identity, &self.directory, &self.clock, now);
        let Messages {
            store,
            author,
            provisional,
            file,
            next_refresh,
            trusted_key,
        } = &mut self.messages;
        if now >= *next_refresh {
            *next_refresh = now + REFRESH_INTERVAL;
            provisional.date_messages(store, author, signatory);
            if let Some(evidence) = get_time_evidence(&self.clock, now)
                && provisional.correct_dates(store, author, signatory, evidence)
            {
                file.schedule_store(now, false);
            }
            store.is_time_doubted = self.clock.find_neighbour_lead_ms(now) != Some(0)
                && (signatory.context.time_ms).is_some_and(|time_ms| {
                    time_ms.abs_diff(signatory.wall_clock_ms) >= MAX_WALL_CLOCK_ERROR_MS
                });
            store.refresh_messages(signatory.context);
            author.repeat_retired(store, signatory);
            let key = signatory.is_trusted().then(|| signatory.get_key());
            if std::mem::replace(trusted_key, key) != key
                && author.observe_held_messages(store, signatory, file.get_next_number())
            {
                file.schedule_store(now, true);
            }
        }
        author.poll(store, signatory, file.get_durable_number());
        self.publish_messages(now, outputs);
        if self.messages.file.take_due_store(now) {
            let bytes = encode_messages(&self.messages.store, &self.messages.provisional);
            self.messages.file.observe_store(now, bytes.len());
            let file = StateFile::Messages;
            outputs.push(Output::Store { file, bytes });
        }
    }

    /// A message is shown and spread before it is stored, so that a slow disk delays no emergency.
    fn publish_messages(&mut self, now: Monotonic, outputs: &mut Vec<Output>) {
        let signatory = get_signatory(&self.identity, &self.directory, &self.clock, now);
        let Messages {
            store,
            author,
            file,
            ..
        } = &mut self.messages;
        let signed_events = author.take_signed_messages().into_iter().map(Box::new);
        outputs
            .extend(signed_events.map(|message| Output::Feed(FeedEvent::MessageSigned(message))));
        for change in store.take_changes() {
            match change {
                MessageChange::Shown(shown, _) if shown.message.body.is_transient() => {
                    outputs.push(Output::Feed(FeedEvent::MessageShown(Box::new(shown))));
                }
                MessageChange::Shown(shown, bytes) => {
                    outputs.push(Output::Append {
                        file: StateFile::MessageLog,
                        bytes: encode_log_entry(signatory.context.time_ms, &bytes),
                    });
                    let message = &shown.message;
                    author.observe_message(store, signatory, message, file.get_next_number());
                    let is_answer = matches!(
                        message.body,
                        MessageBody::Receipt { .. } | MessageBody::Tally { .. }
                    );
                    file.schedule_store(now, !is_answer);
                    outputs.push(Output::Feed(FeedEvent::MessageShown(Box::new(shown))));
                }
                MessageChange::Removed(id) => {
                    file.schedule_store(now, false);
                    outputs.push(Output::Feed(FeedEvent::MessageRemoved(id)));
                }
                MessageChange::Voided(message) => {
                    outputs.push(Output::Feed(FeedEvent::ZoneVoided(Box::new(message))));
                }
                MessageChange::Shared(record, origin) => {
                    if origin == Origin::Own {
                        self.spread
                            .unconfirmed_ids
                            .insert(record.id, record.collection);
                    }
                    self.records.insert(&record, None);
                    self.spread.new_records.push(record);
                }
                MessageChange::Unshared(bytes) => {
                    let id = compute_record_id(&bytes);
                    self.records.remove_message(id);
                    self.spread.unconfirmed_ids.remove(&id);
                }
            }
        }
    }
}

fn get_time_evidence(clock: &Clock, now: Monotonic) -> Option<TimeEvidence> {
    let time =
        (clock.get_time(now)).filter(|_| clock.get_time_source() != TimeSource::WallClock)?;
    Some(TimeEvidence {
        own_ms: time.unix_ms,
        neighbour_lead_ms: clock.find_neighbour_lead_ms(now),
    })
}

fn get_signatory<'a>(
    identity: &'a Identity,
    directory: &'a Directory,
    clock: &Clock,
    now: Monotonic,
) -> Signatory<'a> {
    // Under a wrong time, the node's messages would expire early at others, or theirs at this node.
    let time = (clock.get_time(now)).filter(|_| {
        clock.get_time_source() != TimeSource::WallClock && !clock.has_peer_conflict(now)
    });
    Signatory {
        context: MessageContext {
            directory,
            now,
            time_ms: time.map(|time| time.unix_ms),
        },
        identity,
        wall_clock_ms: clock.get_wall_clock_ms(now),
    }
}
