//! The node's messages on standard error.
//!
//! One thread writes them, because a suspended terminal, a full pipe or a hung disk blocks a write.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use crate::essential_thread::spawn_essential_thread;

const REPEAT_INTERVAL: Duration = Duration::from_secs(60);
const MAX_QUEUED_LINE_COUNT: usize = 256;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

enum Request {
    Write(String),
    /// The writer drops the sender once it has written every earlier line.
    Flush(mpsc::Sender<()>),
}

static DROPPED_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);
static QUEUE: LazyLock<SyncSender<Request>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
    // Without the thread the queue is closed, and the node runs on without messages.
    let _ = spawn_essential_thread("stderr", || write_lines(receiver));
    sender
});

fn write_lines(requests: Receiver<Request>) {
    for request in requests {
        match request {
            Request::Write(mut line) => {
                if let count @ 1.. = DROPPED_LINE_COUNT.swap(0, Ordering::Relaxed) {
                    line +=
                        &format!("warning: standard error was blocked; dropped {count} lines\n");
                }
                // A log on a full disk must not stop the node.
                let _ = io::stderr().write_all(line.as_bytes());
            }
            Request::Flush(sender) => drop(sender),
        }
    }
}

/// Queues `message` as a line, or drops it if the queue is full. It never blocks.
pub fn print_message(message: impl Display) {
    if QUEUE
        .try_send(Request::Write(format!("{message}\n")))
        .is_err()
    {
        DROPPED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
    }
}

/// Waits briefly until the queued lines are written. Call it before the process exits.
pub fn flush_messages() {
    let (sender, receiver) = mpsc::channel();
    if QUEUE.try_send(Request::Flush(sender)).is_ok() {
        let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
    }
}

pub(crate) fn print_warning(message: impl Display) {
    print_message(format_args!("warning: {message}"));
}

/// Prints at most one warning a minute.
#[derive(Debug, Default)]
pub(crate) struct ThrottledWarning {
    printed_at: Option<Instant>,
}

impl ThrottledWarning {
    pub fn print(&mut self, message: impl Display) {
        if (self.printed_at).is_none_or(|time| time.elapsed() >= REPEAT_INTERVAL) {
            self.printed_at = Some(Instant::now());
            print_warning(message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn warning_returns_while_standard_error_is_blocked() {
        // A thread that is stuck in a write holds this lock.
        let _lock = io::stderr().lock();
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || {
            print_warning("this line is part of a test");
            sender.send(())
        });
        assert_eq!(receiver.recv_timeout(Duration::from_secs(20)), Ok(()));
    }
}
