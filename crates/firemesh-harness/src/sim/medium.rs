//! A [`Medium`] in a child process, driven in lockstep. `docs/collisions.md` specifies the protocol.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, ensure};
use firemesh_channel::{CompletedFrame, Elevation, Medium, Position, RadioSet};
use firemesh_node::radio::udp::PACKET_OVERHEAD_BYTES;

use crate::scenario::{RadioKind, Scenario};

/// The coordinate of a radio that has no position, which is out of every range.
const UNUSED_COORDINATE_M: f64 = 1e9;
/// Enough for a frame that 100,000 radios decode.
const MAX_LINE_BYTES: u64 = 1 << 20;
/// Every radio's queue is full at this many frames for each radio.
const MAX_FRAMES_PER_RADIO: usize = 1000;

#[derive(Clone)]
pub struct MediumOptions {
    /// A program and its arguments, as `sh` reads them.
    pub command: String,
    /// The run fails if the medium neither reads nor writes for this long.
    pub timeout: Duration,
}

pub(super) struct MediumProcess {
    child: Child,
    /// The child's standard input and output. A socket has timeouts, and a pipe has none.
    socket: BufReader<UnixStream>,
    /// The requests that the next `advance` writes.
    pending_requests: String,
    radio_count: usize,
}

impl MediumOptions {
    pub fn new(command: String) -> Self {
        Self {
            command,
            timeout: Duration::from_secs(120),
        }
    }

    pub(super) fn validate_scenario(scenario: &Scenario) -> anyhow::Result<()> {
        ensure!(
            scenario.channel.radio == RadioKind::Ip,
            "--medium needs a scenario with radio = \"ip\", because a medium has one frequency"
        );
        ensure!(
            (0..scenario.groups.len()).all(|index| scenario
                .find_net_index(index)
                .max(scenario.find_second_net_index(index))
                <= Some(0)),
            "--medium needs a scenario with one net"
        );
        Ok(())
    }
}

impl MediumProcess {
    /// `elevations` has one element for each radio.
    pub fn spawn(
        options: &MediumOptions,
        scenario: &Scenario,
        elevations: &[Elevation],
    ) -> anyhow::Result<Self> {
        let (socket, child_socket) = UnixStream::pair()?;
        socket.set_read_timeout(Some(options.timeout))?;
        socket.set_write_timeout(Some(options.timeout))?;
        let child = Command::new("sh")
            .args(["-c", &format!("exec {}", options.command)])
            .stdin(OwnedFd::from(child_socket.try_clone()?))
            .stdout(OwnedFd::from(child_socket))
            .spawn()
            .context("cannot start sh for the medium")?;
        let letters = elevations.iter().map(|elevation| match elevation {
            Elevation::Ground => 'g',
            Elevation::Air => 'a',
        });
        let channel = &scenario.channel;
        Ok(Self {
            child,
            socket: BufReader::new(socket),
            pending_requests: format!(
                "init {} {} {} {} {}\n",
                scenario.seed,
                channel.range_ground_ground_m,
                channel.range_air_ground_m,
                channel.range_air_air_m,
                String::from_iter(letters),
            ),
            radio_count: elevations.len(),
        })
    }

    fn exchange_messages(&mut self) -> io::Result<Vec<CompletedFrame>> {
        let requests = std::mem::take(&mut self.pending_requests);
        self.socket.get_mut().write_all(requests.as_bytes())?;
        read_medium_response(&mut self.socket, self.radio_count)
    }
}

impl Medium for MediumProcess {
    fn set_positions(&mut self, positions: &[Position]) {
        self.pending_requests += "positions";
        for axis_m in positions.as_flattened() {
            self.pending_requests += &format!(" {}", axis_m.min(UNUSED_COORDINATE_M));
        }
        self.pending_requests += "\n";
    }

    fn block_link(&mut self, first: usize, second: usize) {
        self.pending_requests += &format!("block {first} {second}\n");
    }

    fn enqueue_frame(&mut self, now: Duration, radio: usize, frame_id: u64, length: usize) {
        // The medium adds its own link layer.
        let (time, length) = (now.as_nanos(), length + usize::from(PACKET_OVERHEAD_BYTES));
        self.pending_requests += &format!("send {time} {radio} {frame_id} {length}\n");
    }

    fn clear_queue(&mut self, radio: usize) {
        self.pending_requests += &format!("flush {radio}\n");
    }

    fn advance(&mut self, now: Duration) -> io::Result<Vec<CompletedFrame>> {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof, WouldBlock};
        self.pending_requests += &format!("advance {}\n", now.as_nanos());
        self.exchange_messages()
            .map_err(|error| match error.kind() {
                BrokenPipe | ConnectionReset | UnexpectedEof => {
                    io::Error::other("it exited or closed its standard output")
                }
                WouldBlock => io::Error::other("it did not answer within its timeout"),
                _ => error,
            })
    }
}

impl Drop for MediumProcess {
    fn drop(&mut self) {
        // These fail only if the child has already been reaped.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Reads the response to one `advance`.
pub fn read_medium_response(
    reader: &mut impl BufRead,
    radio_count: usize,
) -> io::Result<Vec<CompletedFrame>> {
    let (mut frames, mut line) = (Vec::new(), String::new());
    let max_frame_count = MAX_FRAMES_PER_RADIO * radio_count;
    while frames.len() <= max_frame_count {
        line.clear();
        if reader.take(MAX_LINE_BYTES).read_line(&mut line)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if line == "done\n" {
            return Ok(frames);
        }
        frames.push(parse_frame(&line, radio_count).ok_or_else(|| {
            io::Error::other(format!(
                "it wrote {:?}, expected \"done\" or \"frame FRAME_ID START END RADIO...\" with each RADIO below {radio_count}",
                &line[..line.floor_char_boundary(80)]
            ))
        })?);
    }
    Err(io::Error::other(format!(
        "it wrote over {max_frame_count} frames in one response"
    )))
}

fn parse_frame(line: &str, radio_count: usize) -> Option<CompletedFrame> {
    let fields = line.strip_prefix("frame ")?.strip_suffix('\n')?;
    let mut numbers = (fields.split_ascii_whitespace()).map(|field| field.parse::<u64>().ok());
    let mut frame = CompletedFrame {
        frame_id: numbers.next()??,
        start: Duration::from_nanos(numbers.next()??),
        end: Duration::from_nanos(numbers.next()??),
        receivers: RadioSet::with_capacity(radio_count),
    };
    for number in numbers {
        let radio = number.filter(|&radio| radio < radio_count as u64)?;
        frame.receivers.insert(radio as usize);
    }
    Some(frame)
}
