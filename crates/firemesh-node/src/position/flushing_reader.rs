//! Hands on an epoch whose last message is lost, before the previous fix times out.

use std::io::{self, BufReader, Read};
use std::sync::Mutex;
use std::time::Instant;

use firemesh_interop::ReceiverEpoch;

use super::lock_mutex;
use super::sink::EpochSink;
use crate::link::{ConnectionReader, LinkReader};

pub(super) struct FlushingReader<'a, F> {
    connection: ConnectionReader<'a>,
    sink: &'a Mutex<EpochSink>,
    /// Returns the decoder's incomplete epoch.
    flush_epoch: F,
}

impl<'a, F: FnMut() -> Option<ReceiverEpoch>> FlushingReader<'a, F> {
    /// `reader` must be unread.
    pub fn wrap_reader(
        reader: LinkReader<'a>,
        sink: &'a Mutex<EpochSink>,
        flush_epoch: F,
    ) -> BufReader<Self> {
        lock_mutex(sink).epoch_deadline = None;
        let capacity = reader.capacity();
        let reader = Self {
            connection: reader.into_inner(),
            sink,
            flush_epoch,
        };
        BufReader::with_capacity(capacity, reader)
    }
}

impl<F: FnMut() -> Option<ReceiverEpoch>> Read for FlushingReader<'_, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let get_deadline = || lock_mutex(self.sink).epoch_deadline;
        // Another connection's epoch may move the deadline during the wait.
        while let Some(deadline) = get_deadline() {
            let timeout = deadline.saturating_duration_since(Instant::now());
            if timeout.is_zero() {
                lock_mutex(self.sink).epoch_deadline = None;
                if let Some(epoch) = (self.flush_epoch)() {
                    lock_mutex(self.sink).send_epochs([epoch]);
                }
                break;
            }
            if self.connection.wait_for_data(timeout)? {
                break;
            }
        }
        self.connection.read(buffer)
    }
}
