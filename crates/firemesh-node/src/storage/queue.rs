//! A disk thread, and the requests that wait for it. The protocol thread never waits for either.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::mpsc::{self, Sender};

use firemesh_proto::StateFile;
use firemesh_types::Monotonic;

use super::{CounterFile, StateDirectory};
use crate::essential_thread::spawn_essential_thread;
use crate::warning::ThrottledWarning;

pub(crate) enum DiskRequest {
    Store(Vec<u8>),
    Append(Vec<u8>),
    Load,
    Remove,
    Sync,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum DiskReply {
    Stored { file: StateFile, is_durable: bool },
    Loaded { file: StateFile, bytes: Vec<u8> },
}

/// The thread works on one batch at a time. Meanwhile requests merge, so a hung disk costs a
/// bounded amount of memory, and replies keep their order.
pub(crate) struct DiskQueue {
    batches: Sender<Vec<Entry>>,
    pending: Vec<Entry>,
    pending_append_bytes: usize,
    is_busy: bool,
    /// By file: the stores that have no reply yet.
    open_store_counts: BTreeMap<StateFile, usize>,
    /// The files whose last store failed.
    unsaved_files: BTreeSet<StateFile>,
    waiters: Vec<StoreWaiter>,
}

struct StoreWaiter {
    file: StateFile,
    /// The replies up to that of the awaited store.
    reply_count: usize,
    deadline: Monotonic,
    notify: Box<dyn FnOnce(io::Result<()>) + Send>,
}

struct Entry {
    file: StateFile,
    request: DiskRequest,
    /// The number of requests that were merged into this one.
    request_count: usize,
}

/// Appends beyond this are dropped, as a crash may drop them.
const MAX_PENDING_APPEND_BYTES: usize = 4 << 20;

impl DiskQueue {
    /// `deliver` receives the replies of each batch, after which `finish_batch` must be called.
    pub fn start_for_counter(
        mut counter: CounterFile,
        deliver: impl Fn(Vec<DiskReply>) + Send + 'static,
    ) -> io::Result<Self> {
        Self::start("counter", deliver, move |_, request| match request {
            DiskRequest::Store(bytes) => counter.store(bytes).map(|()| Vec::new()),
            _ => Err(io::ErrorKind::Unsupported.into()),
        })
    }

    /// As `start_for_counter`, for all other files.
    pub fn start_for_directory(
        mut directory: StateDirectory,
        deliver: impl Fn(Vec<DiskReply>) + Send + 'static,
    ) -> io::Result<Self> {
        Self::start("disk", deliver, move |file, request| {
            match request {
                DiskRequest::Store(bytes) => directory.store_file(file, bytes)?,
                DiskRequest::Append(bytes) => directory.append_to_file(file, bytes)?,
                DiskRequest::Remove => directory.remove_file(file)?,
                DiskRequest::Sync => directory.sync_file(file)?,
                DiskRequest::Load => return directory.load_file(file),
            }
            Ok(Vec::new())
        })
    }

    pub fn push_request(&mut self, file: StateFile, request: DiskRequest) {
        if let DiskRequest::Store(_) = request {
            *self.open_store_counts.entry(file).or_default() += 1;
        }
        let previous = self.pending.iter_mut().rfind(|entry| entry.file == file);
        if let DiskRequest::Append(bytes) = &request {
            let used_bytes = match (file, previous.as_ref().map(|entry| &entry.request)) {
                // Positions do not displace messages.
                (StateFile::MessageLog, Some(DiskRequest::Append(pending))) => pending.len(),
                (_, Some(DiskRequest::Append(_))) => self.pending_append_bytes,
                // It may have the header, without which a segment's later entries cannot be read.
                _ => 0,
            };
            if used_bytes + bytes.len() > MAX_PENDING_APPEND_BYTES {
                return;
            }
            self.pending_append_bytes += bytes.len();
        }
        let unmerged = match previous {
            Some(entry) => entry.merge_request(request),
            None => Some(request),
        };
        self.pending.extend(unmerged.map(|request| Entry {
            file,
            request,
            request_count: 1,
        }));
    }

    /// Hands the pending requests to an idle thread. Requests without a reply
    /// wake the thread only if `includes_deferred` is true.
    pub fn submit_batch(&mut self, includes_deferred: bool) {
        let is_due = |entry: &Entry| {
            includes_deferred || matches!(entry.request, DiskRequest::Store(_) | DiskRequest::Load)
        };
        if !self.is_busy && self.pending.iter().any(is_due) {
            self.is_busy = true;
            self.pending_append_bytes = 0;
            self.batches
                .send(std::mem::take(&mut self.pending))
                .expect("the disk thread runs until its queue is dropped");
        }
    }

    pub fn finish_batch(&mut self, replies: &[DiskReply]) {
        self.is_busy = false;
        for reply in replies {
            let DiskReply::Stored { file, is_durable } = *reply else {
                continue;
            };
            *self.open_store_counts.entry(file).or_insert(1) -= 1;
            self.unsaved_files.remove(&file);
            self.unsaved_files.extend((!is_durable).then_some(file));
            let is_answered = |waiter: &mut StoreWaiter| {
                waiter.reply_count -= usize::from(waiter.file == file);
                waiter.reply_count == 0
            };
            for waiter in self.waiters.extract_if(.., is_answered) {
                (waiter.notify)(match is_durable {
                    true => Ok(()),
                    false => Err(io::Error::other("the write failed")),
                });
            }
        }
    }

    /// Calls `notify` with the outcome of the next store of `file` that is pushed.
    pub fn await_next_store(
        &mut self,
        file: StateFile,
        deadline: Monotonic,
        notify: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        self.waiters.push(StoreWaiter {
            file,
            reply_count: self.open_store_counts.get(&file).unwrap_or(&0) + 1,
            deadline,
            notify: Box::new(notify),
        });
    }

    pub fn expire_waiters(&mut self, now: Monotonic) {
        for waiter in self.waiters.extract_if(.., |waiter| waiter.deadline <= now) {
            (waiter.notify)(Err(io::ErrorKind::TimedOut.into()));
        }
    }

    /// Returns whether the last store of a file that the protocol stores again has failed.
    pub fn has_unsaved_state(&self) -> bool {
        [StateFile::Records, StateFile::Messages, StateFile::Heads]
            .iter()
            .any(|file| self.unsaved_files.contains(file))
    }

    fn start(
        name: &str,
        deliver: impl Fn(Vec<DiskReply>) + Send + 'static,
        mut execute: impl FnMut(StateFile, &DiskRequest) -> io::Result<Vec<u8>> + Send + 'static,
    ) -> io::Result<Self> {
        let (batches, receiver) = mpsc::channel::<Vec<Entry>>();
        spawn_essential_thread(name, move || {
            let mut warning = ThrottledWarning::default();
            for batch in receiver {
                let mut replies = Vec::new();
                for entry in batch {
                    let result = execute(entry.file, &entry.request);
                    if let Err(error) = &result {
                        warning.print(format_args!("state file {:?}: {error}", entry.file));
                    }
                    if let Some(reply) = entry.build_reply(result) {
                        replies.extend(std::iter::repeat_n(reply, entry.request_count));
                    }
                }
                deliver(replies);
            }
        })?;
        Ok(Self {
            batches,
            pending: Vec::new(),
            pending_append_bytes: 0,
            is_busy: false,
            open_store_counts: BTreeMap::new(),
            unsaved_files: BTreeSet::new(),
            waiters: Vec::new(),
        })
    }
}

impl Entry {
    /// Returns `request` if it is of another kind.
    fn merge_request(&mut self, request: DiskRequest) -> Option<DiskRequest> {
        match (&mut self.request, request) {
            (DiskRequest::Store(bytes), DiskRequest::Store(newer)) => *bytes = newer,
            (DiskRequest::Append(bytes), DiskRequest::Append(more)) => bytes.extend(more),
            (DiskRequest::Load, DiskRequest::Load)
            | (DiskRequest::Remove, DiskRequest::Remove)
            | (DiskRequest::Sync, DiskRequest::Sync) => {}
            (_, request) => return Some(request),
        }
        self.request_count += 1;
        None
    }

    fn build_reply(&self, result: io::Result<Vec<u8>>) -> Option<DiskReply> {
        let file = self.file;
        match self.request {
            DiskRequest::Store(_) => Some(DiskReply::Stored {
                file,
                is_durable: result.is_ok(),
            }),
            DiskRequest::Load => Some(DiskReply::Loaded {
                file,
                bytes: result.unwrap_or_default(),
            }),
            DiskRequest::Append(_) | DiskRequest::Remove | DiskRequest::Sync => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiter_gets_the_outcome_of_the_first_store_after_it() {
        let mut queue = DiskQueue::start("test", |_| {}, |_, _| Ok(Vec::new())).unwrap();
        let (sender, outcomes) = mpsc::channel();
        let (file, deadline) = (StateFile::Records, Monotonic::from_micros(1));
        let add_waiter = |queue: &mut DiskQueue| {
            let sender = sender.clone();
            queue.await_next_store(file, deadline, move |outcome| {
                sender.send(outcome.is_ok()).unwrap()
            });
            queue.push_request(file, DiskRequest::Store(Vec::new()));
        };
        queue.push_request(file, DiskRequest::Store(Vec::new()));
        (0..3).for_each(|_| add_waiter(&mut queue));
        let steps = [(true, None), (false, Some(false)), (true, Some(true))];
        for (is_durable, expected) in steps {
            queue.finish_batch(&[DiskReply::Stored { file, is_durable }]);
            assert_eq!(outcomes.try_recv().ok(), expected);
            assert_eq!(queue.has_unsaved_state(), !is_durable);
        }
        queue.expire_waiters(deadline);
        assert_eq!(outcomes.try_recv(), Ok(false));
    }

    #[test]
    fn full_queue_keeps_the_start_of_a_segment_and_the_messages() {
        let mut queue = DiskQueue::start("test", |_| {}, |_, _| Ok(Vec::new())).unwrap();
        let filler = DiskRequest::Append(vec![0; MAX_PENDING_APPEND_BYTES]);
        queue.push_request(StateFile::History(1), filler);
        for file in [StateFile::History(2), StateFile::MessageLog].repeat(2) {
            queue.push_request(file, DiskRequest::Append(vec![2]));
        }
        let counts = queue.pending.iter().map(|entry| entry.request_count);
        assert_eq!(Vec::from_iter(counts), [1, 1, 2]);
    }

    #[test]
    fn hung_disk_merges_requests_and_answers_each_in_order() {
        let (release, released) = mpsc::channel();
        let (reply_sender, replies) = mpsc::channel();
        let (executed_sender, executed) = mpsc::channel();
        let deliver = move |batch| reply_sender.send(batch).unwrap();
        let mut queue = DiskQueue::start("test", deliver, move |_, request| {
            if let DiskRequest::Store(bytes) | DiskRequest::Append(bytes) = request {
                executed_sender.send((bytes[0], bytes.len())).unwrap();
            }
            released.recv().unwrap()
        })
        .unwrap();
        let file = StateFile::Records;
        for version in 0..100 {
            queue.push_request(file, DiskRequest::Store(vec![version]));
            queue.push_request(StateFile::History(1), DiskRequest::Append(vec![7; 1 << 20]));
            queue.submit_batch(false);
        }
        release
            .send(Err(io::ErrorKind::StorageFull.into()))
            .unwrap();
        (0..3).for_each(|_| release.send(Ok(Vec::new())).unwrap());

        let stored = |is_durable| DiskReply::Stored { file, is_durable };
        assert_eq!(replies.recv().unwrap(), [stored(false)]);
        queue.finish_batch(&[stored(false)]);
        queue.submit_batch(false);
        assert_eq!(replies.recv().unwrap(), vec![stored(true); 99]);
        let expected = [(0, 1), (7, 1 << 20), (99, 1), (7, MAX_PENDING_APPEND_BYTES)];
        assert_eq!(executed.try_iter().collect::<Vec<_>>(), expected);
    }
}
