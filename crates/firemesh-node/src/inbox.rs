//! How other threads wake the protocol thread.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};

use firemesh_log::{Identity, Record, Verdict};
use rustix::event::{EventfdFlags, eventfd};

use crate::handle::Command;
use crate::storage::DiskReply;
use crate::submission::SubmitReply;

pub(crate) enum Message {
    Command(Command),
    CounterReplies(Vec<DiskReply>),
    DiskReplies(Vec<DiskReply>),
    Verified {
        job_id: u64,
        verdicts: Vec<Verdict>,
    },
    /// The identity file, read after a SIGHUP.
    Identity(anyhow::Result<Arc<Identity>>),
    /// The verified records of a submitted file.
    Submission(Vec<Record>, SubmitReply),
}

pub(crate) struct Inbox {
    messages: Receiver<Message>,
    waker: Arc<OwnedFd>,
}

#[derive(Clone)]
pub(crate) struct InboxSender {
    messages: SyncSender<Message>,
    waker: Arc<OwnedFd>,
}

/// Above the number of replies that the verifier and disk threads can have outstanding.
const CAPACITY: usize = 1024;

pub(crate) fn create_inbox() -> io::Result<(InboxSender, Inbox)> {
    let waker = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
    let (sender, messages) = mpsc::sync_channel(CAPACITY);
    let inbox_sender = InboxSender {
        messages: sender,
        waker: Arc::clone(&waker),
    };
    Ok((inbox_sender, Inbox { messages, waker }))
}

impl Inbox {
    /// Returns the descriptor that is readable while messages may be waiting.
    pub fn get_waker(&self) -> BorrowedFd<'_> {
        self.waker.as_fd()
    }

    pub fn take_messages(&self) -> Vec<Message> {
        // The only possible error is that the counter is already zero.
        let _ = rustix::io::read(&self.waker, &mut [0; 8]);
        self.messages.try_iter().take(CAPACITY).collect()
    }
}

impl InboxSender {
    /// Waits while the inbox is full, because a reply must not be lost.
    pub fn send_reply(&self, message: Message) {
        if self.messages.send(message).is_ok() {
            self.wake_receiver();
        }
    }

    /// Drops `command` if the inbox is full, which closes its reply channel.
    pub fn send_command(&self, command: Command) {
        if self.messages.try_send(Message::Command(command)).is_ok() {
            self.wake_receiver();
        }
    }

    pub fn wake_receiver(&self) {
        // The only possible error is a saturated counter, which is readable.
        let _ = rustix::io::write(&self.waker, &1u64.to_ne_bytes());
    }
}
