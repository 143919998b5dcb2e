//! A thread that serves a queue, and that is joined when its owner is dropped.

use std::io;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};

pub struct Worker<Message> {
    // Declared first, so that the queue closes before the thread is joined.
    sender: SyncSender<Message>,
    _thread: JoinOnDrop,
}

struct JoinOnDrop(Option<JoinHandle<()>>);

const QUEUE_CAPACITY: usize = 8192;

impl<Message: Send + 'static> Worker<Message> {
    /// `serve` must return once the queue is closed.
    pub fn start(
        name: &str,
        serve: impl FnOnce(Receiver<Message>) + Send + 'static,
    ) -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(QUEUE_CAPACITY);
        let thread = thread::Builder::new()
            .name(name.into())
            .spawn(|| serve(receiver))?;
        Ok(Self {
            sender,
            _thread: JoinOnDrop(Some(thread)),
        })
    }

    /// Waits while the queue is full. A thread that has returned early has reported why.
    pub fn send_message(&self, message: Message) {
        let _ = self.sender.send(message);
    }

    /// Returns false if the queue is full or the thread has returned.
    pub fn try_send_message(&self, message: Message) -> bool {
        self.sender.try_send(message).is_ok()
    }
}

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        if let Some(Err(panic)) = self.0.take().map(JoinHandle::join)
            && !thread::panicking()
        {
            std::panic::resume_unwind(panic);
        }
    }
}
