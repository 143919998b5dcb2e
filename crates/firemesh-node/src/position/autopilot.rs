//! The MAVLink link to an autopilot, which the position input and the traffic output may share.

use std::io;
use std::num::NonZeroU8;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use firemesh_interop::mavlink::{
    MavMessage, MavlinkDecoder, MavlinkEncoder, MavlinkReader, MessageReadError, StreamRequester,
    decode_estimate, make_heartbeat,
};

use super::sink::EpochSink;
use super::{OwnPosition, SOURCE_SILENCE_TIMEOUT};
use crate::clock::read_monotonic_clock;
use crate::link::{Link, LinkAddress, LinkReader};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Autopilot {
    pub link: Link,
    encoder: Arc<Mutex<MavlinkEncoder>>,
}

impl Autopilot {
    /// Connects, sends heartbeats and passes the vehicle's estimates to `own_position`. With `sink`,
    /// also requests and reads its fixes.
    pub fn start(
        address: LinkAddress,
        system_id: NonZeroU8,
        own_position: OwnPosition,
        mut sink: Option<EpochSink>,
    ) -> io::Result<Self> {
        let silence_timeout = sink.as_ref().map(|_| SOURCE_SILENCE_TIMEOUT);
        let requester = Arc::new(Mutex::new(None));
        let reader_requester = Arc::clone(&requester);
        let mut decoder = MavlinkDecoder::new(system_id.get());
        let link = Link::start(address, silence_timeout, move |_, reader| {
            read_positions(
                reader,
                system_id,
                &mut decoder,
                &own_position,
                sink.as_mut(),
                &reader_requester,
            )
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
                    let requests = (lock_requester(&requester).as_mut())
                        .map(|requester| requester.poll_requests(read_monotonic_clock()));
                    for request in requests.iter().flatten() {
                        sender.send_message(request);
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

/// It is `None` until a position source connects.
fn lock_requester(
    requester: &Mutex<Option<StreamRequester>>,
) -> MutexGuard<'_, Option<StreamRequester>> {
    requester.lock().unwrap_or_else(PoisonError::into_inner)
}

fn read_positions(
    reader: LinkReader<'_>,
    system_id: NonZeroU8,
    decoder: &mut MavlinkDecoder,
    own_position: &OwnPosition,
    mut sink: Option<&mut EpochSink>,
    requester: &Mutex<Option<StreamRequester>>,
) -> io::Result<()> {
    *lock_requester(requester) = sink
        .is_some()
        .then(|| StreamRequester::new(system_id.get()));
    let mut reader = MavlinkReader::new(reader);
    decoder.reset_receiver();
    loop {
        let (header, message) = match reader.read_any_message() {
            Ok(frame) => frame,
            Err(MessageReadError::Io(error)) => return Err(error),
            // Another dialect's message or enumeration value.
            Err(_) => continue,
        };
        if let Some(estimate) = decode_estimate(header, system_id.get(), &message) {
            own_position.set_estimate(read_monotonic_clock(), estimate);
        }
        let Some(sink) = &mut sink else {
            continue;
        };
        let epochs = decoder.decode_message(read_monotonic_clock(), header, &message);
        if let Some(difference_m) = decoder.get_disputed_difference_m() {
            own_position.set_disputed_difference(difference_m);
        }
        if let Some(requester) = &mut *lock_requester(requester) {
            let has_fix = epochs.iter().any(|epoch| epoch.epoch.fix.is_some());
            requester.count_message(read_monotonic_clock(), header, &message, has_fix);
        }
        sink.send_epochs(epochs);
    }
}
