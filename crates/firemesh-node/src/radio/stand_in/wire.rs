//! The messages between a node and its hub: postcard values, back to back on a stream socket.
//!
//! Both ends are the same executable, so the format has no version.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;

use firemesh_types::{FrameType, GnssEpoch, HopKey, Monotonic, append_postcard};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum ToNode<'a> {
    Frame(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The tick in which the following frames left the air, as the kernel stamps a datagram.
    Arrival(Monotonic),
    FramesSent(usize),
    /// Precedes the frames and send reports of a hopping radio, whether or not it has changed.
    Dwell(u64),
    /// The hub stands for the thread that reads a real receiver, and shares the node's clock.
    Gnss {
        epoch: GnssEpoch,
        read_at: Monotonic,
    },
    WallClockOffset {
        offset_ms: i64,
    },
    Record(#[serde(with = "serde_bytes")] &'a [u8]),
    Harness(#[serde(with = "serde_bytes")] &'a [u8]),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum FromNode<'a> {
    /// The first message: the protocol has booted, and the API is listening.
    Ready {
        pid: u32,
        api_address: SocketAddr,
    },
    /// `events` is a postcard sequence of `FeedEvent`, which the API has served since `time`.
    Feed {
        time: Monotonic,
        #[serde(with = "serde_bytes")]
        events: &'a [u8],
    },
    Transmit {
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
        frame_type: FrameType,
    },
    LoadHopKey(HopKey),
    ScheduleHopKeys(Vec<(Monotonic, HopKey)>),
    Harness(#[serde(with = "serde_bytes")] &'a [u8]),
}

pub fn append_message(buffer: &mut Vec<u8>, message: &impl Serialize) {
    append_postcard(buffer, message);
}

/// Splits the bytes of a socket into messages without copying them.
#[derive(Default)]
pub struct MessageReader {
    buffer: Vec<u8>,
    consumed_length: usize,
}

const READ_BYTES: usize = 64 << 10;
const MAX_MESSAGE_BYTES: usize = 16 << 20;

impl MessageReader {
    /// Makes one read that does not wait. A closed socket is an `UnexpectedEof` error.
    pub fn read_from(&mut self, socket: impl AsFd) -> io::Result<()> {
        self.buffer
            .drain(..std::mem::take(&mut self.consumed_length));
        if self.buffer.len() > MAX_MESSAGE_BYTES {
            return Err(io::Error::other(format!(
                "a stand-in message is longer than {MAX_MESSAGE_BYTES} bytes"
            )));
        }
        self.buffer.reserve(READ_BYTES);
        match recv(
            socket,
            rustix::buffer::spare_capacity(&mut self.buffer),
            RecvFlags::DONTWAIT,
        ) {
            Ok((0, _)) => Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(_) | Err(Errno::AGAIN | Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns whether the last read filled the buffer, so that the socket may hold more.
    pub fn is_full(&self) -> bool {
        self.buffer.len() >= READ_BYTES
    }

    /// Returns the next message, or `None` if it has not been read completely.
    pub fn take_message<'a, T: Deserialize<'a>>(&'a mut self) -> io::Result<Option<T>> {
        match postcard::take_from_bytes(&self.buffer[self.consumed_length..]) {
            Ok((message, remainder)) => {
                self.consumed_length = self.buffer.len() - remainder.len();
                Ok(Some(message))
            }
            Err(postcard::Error::DeserializeUnexpectedEnd) => Ok(None),
            Err(error) => Err(io::Error::other(error)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn messages_survive_a_split_at_every_byte() {
        let expected = [
            ToNode::Frame(&[7; 300]),
            ToNode::FramesSent(1000),
            ToNode::Frame(&[]),
        ];
        let mut bytes = Vec::new();
        expected
            .iter()
            .for_each(|message| append_message(&mut bytes, message));
        let (mut sender, receiver) = UnixStream::pair().unwrap();
        let mut reader = MessageReader::default();
        let mut remaining = expected.iter();
        for byte in bytes {
            sender.write_all(&[byte]).unwrap();
            reader.read_from(&receiver).unwrap();
            if let Some(message) = reader.take_message::<ToNode>().unwrap() {
                assert_eq!(Some(&message), remaining.next());
            }
        }
        assert_eq!(remaining.next(), None);
        drop(sender);
        let error = reader.read_from(&receiver).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
    }
}
