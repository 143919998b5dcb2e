//! The TCP link between the first machine and another: typed messages in a zstd stream.
//!
//! The nodes of a machine show the same updates, so their feeds compress well together.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::net::TcpStream;

use firemesh_check::record::HarnessMicros;
use firemesh_types::Monotonic;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::run::messages::{Batch, HubSetup, Report};
use crate::run::priority::{Urgency, raise_priority};
use crate::run::worker::Worker;

/// The first message of a joining machine.
#[derive(Serialize, Deserialize)]
pub struct Hello {
    /// Must equal [`LINK_VERSION`].
    pub version: String,
    pub machine_index: usize,
    /// The run whose nodes' state the machine still has.
    pub stored_run_id: Option<u64>,
}

/// The answer to [`Hello`], or the reason for refusal.
pub type Welcome = Result<HubSetup, String>;

#[derive(Serialize, Deserialize)]
pub enum ToMachine {
    Batch {
        send_time: HarnessMicros,
        batch: Batch,
    },
    /// The run has ended.
    Finish,
}

#[derive(Serialize, Deserialize)]
pub enum FromMachine {
    Report(Report),
    /// The answer to each batch. It shows that the machine is alive, and what its clock read.
    Echo {
        send_time: HarnessMicros,
        receive_time: Monotonic,
    },
    /// The machine has sent every report.
    Finished,
}

impl FromMachine {
    /// A feed leaves with the next other message, at the latest the echo of the next batch.
    /// A packet for each feed overloads the first machine's network in a fleet of thousands.
    pub fn requires_flush(&self) -> bool {
        !matches!(self, Self::Report(Report::Feed { .. }))
    }
}

pub const LINK_VERSION: &str = concat!("firemesh ", env!("CARGO_PKG_VERSION"), " link 2");
const MAX_MESSAGE_BYTES: u32 = 64 << 20;
const MAX_MESSAGES_PER_FLUSH: usize = 32;
const WRITE_BUFFER_BYTES: usize = 64 << 10;
const COMPRESSION_LEVEL: i32 = 1;
/// A machine's feeds have about 15 MB a second, and its nodes show one bundle within a second.
/// The level's own window of 512 KiB holds few of those repeats.
const FEED_WINDOW_LOG: u32 = 24;

pub struct LinkWriter(zstd::Encoder<'static, BufWriter<TcpStream>>);
pub struct LinkReader(BufReader<zstd::Decoder<'static, BufReader<TcpStream>>>);

pub fn open_link(stream: &TcpStream, sends_feeds: bool) -> io::Result<(LinkWriter, LinkReader)> {
    stream.set_nodelay(true)?;
    let socket = BufWriter::with_capacity(WRITE_BUFFER_BYTES, stream.try_clone()?);
    let mut encoder = zstd::Encoder::new(socket, COMPRESSION_LEVEL)?;
    if sends_feeds {
        encoder.window_log(FEED_WINDOW_LOG)?;
        encoder.long_distance_matching(true)?;
    }
    let decoder = zstd::Decoder::new(stream.try_clone()?)?;
    Ok((LinkWriter(encoder), LinkReader(BufReader::new(decoder))))
}

impl LinkWriter {
    pub fn send_messages<T: Serialize>(
        &mut self,
        messages: impl IntoIterator<Item = T>,
    ) -> io::Result<()> {
        self.write_messages(messages, |_| true)
    }

    /// Flushes only if `requires_flush` holds for one of `messages`.
    fn write_messages<T: Serialize>(
        &mut self,
        messages: impl IntoIterator<Item = T>,
        requires_flush: fn(&T) -> bool,
    ) -> io::Result<()> {
        let mut must_flush = false;
        for message in messages {
            let bytes = postcard::to_stdvec(&message).map_err(io::Error::other)?;
            self.0.write_all(&(bytes.len() as u32).to_le_bytes())?;
            self.0.write_all(&bytes)?;
            must_flush |= requires_flush(&message);
        }
        if must_flush { self.0.flush() } else { Ok(()) }
    }

    /// Moves the writer to a thread that ends with the link, which the link's reader notices too.
    pub fn start_worker<T: Serialize + Send + 'static>(
        mut self,
        requires_flush: fn(&T) -> bool,
    ) -> io::Result<Worker<T>> {
        Worker::start("link-writer", move |queue| {
            raise_priority(Urgency::Frames);
            while let Ok(first) = queue.recv() {
                let messages = std::iter::once(first).chain(queue.try_iter());
                if self
                    .write_messages(messages.take(MAX_MESSAGES_PER_FLUSH), requires_flush)
                    .is_err()
                {
                    break;
                }
            }
        })
    }
}

impl LinkReader {
    pub fn receive_message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length);
        if length > MAX_MESSAGE_BYTES {
            return Err(io::Error::other(format!(
                "a message of {length} bytes exceeds {MAX_MESSAGE_BYTES}"
            )));
        }
        let mut bytes = vec![0; length as usize];
        self.0.read_exact(&mut bytes)?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }
}
