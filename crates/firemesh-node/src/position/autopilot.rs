//! The MAVLink link to an autopilot, which the position input and the traffic output may share.

use std::io;
use std::num::NonZeroU8;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use firemesh_interop::mavlink::{
    MavMessage, MavlinkDecoder, MavlinkEncoder, MavlinkReader, MessageReadError, make_heartbeat,
    make_stream_requests,
};

use super::sink::EpochSink;
use crate::clock::read_monotonic_clock;
use crate::link::{Link, LinkAddress, LinkReader};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Seconds without a fix after which the streams are requested again, as after a reboot.
const REQUEST_INTERVAL_S: u32 = 3;

#[derive(Clone)]
pub(crate) struct Autopilot {
    pub link: Link,
    encoder: Arc<Mutex<MavlinkEncoder>>,
}

impl Autopilot {
    /// Connects and sends heartbeats. With `sink`, also requests and reads the vehicle's position.
    pub fn start(
        address: LinkAddress,
        system_id: NonZeroU8,
        mut sink: Option<EpochSink>,
    ) -> io::Result<Self> {
        let is_position_source = sink.is_some();
        let seconds_without_fix = Arc::new(AtomicU32::new(0));
        let reader_seconds = Arc::clone(&seconds_without_fix);
        let link = Link::start(address, move |_, mut reader| match &mut sink {
            Some(sink) => read_positions(reader, system_id, sink, &reader_seconds),
            None => io::copy(&mut reader, &mut io::sink()).map(drop),
        })?;
        let autopilot = Self {
            link,
            encoder: Arc::new(Mutex::new(MavlinkEncoder::new(system_id.get()))),
        };
        let sender = autopilot.clone();
        thread::Builder::new()
            .name("heartbeat".into())
            .spawn(move || {
                loop {
                    thread::sleep(HEARTBEAT_INTERVAL);
                    sender.send_message(&make_heartbeat());
                    let elapsed_s = seconds_without_fix.fetch_add(1, Ordering::Relaxed) + 1;
                    if is_position_source && elapsed_s.is_multiple_of(REQUEST_INTERVAL_S) {
                        for request in make_stream_requests(system_id.get()) {
                            sender.send_message(&request);
                        }
                    }
                }
            })?;
        Ok(autopilot)
    }

    pub fn send_message(&self, message: &MavMessage) {
        // The lock keeps frames in the order of their sequence numbers.
        let mut encoder = self.encoder.lock().unwrap_or_else(PoisonError::into_inner);
        self.link.send_bytes(&encoder.encode(message));
    }
}

fn read_positions(
    reader: LinkReader<'_>,
    system_id: NonZeroU8,
    sink: &mut EpochSink,
    seconds_without_fix: &AtomicU32,
) -> io::Result<()> {
    let mut reader = MavlinkReader::new(reader);
    let mut decoder = MavlinkDecoder::new(system_id.get());
    loop {
        let (header, message) = match reader.read_any_message() {
            Ok(frame) => frame,
            Err(MessageReadError::Io(error)) => return Err(error),
            // Another dialect's message or enumeration value.
            Err(_) => continue,
        };
        let epochs = decoder.decode_message(read_monotonic_clock(), header, &message);
        if epochs.iter().any(|epoch| epoch.epoch.fix.is_some()) {
            seconds_without_fix.store(0, Ordering::Relaxed);
        }
        sink.send_epochs(epochs);
    }
}
