//! A MAVLink byte stream, then fuzzed payloads as if their frames had valid checksums.
#![no_main]

use std::time::Duration;

use firemesh_interop::mavlink::{
    AutopilotMonitor, FlightMonitor, MavMessage, MavlinkDecoder, MavlinkReader, MessageReadError,
    decode_adsb_vehicle, decode_estimate, read_message,
};
use firemesh_types::Monotonic;
use mavlink::{MavHeader, MavlinkVersion, Message};

/// The delay in steps of 20 ms, the message id and the payload.
type TimedPayload<'a> = (u8, u8, &'a [u8]);

libfuzzer_sys::fuzz_target!(|input: (Vec<TimedPayload>, &[u8])| {
    let (messages, stream) = input;
    let (mut decoder, mut now) = (MavlinkDecoder::new(1), Monotonic::default());
    let mut reader = MavlinkReader::new(stream);
    loop {
        match read_message(&mut reader) {
            Ok((header, message)) => drop(decoder.decode_message(now, header, &message)),
            Err(MessageReadError::Io(_)) => break,
            Err(_) => {}
        }
    }
    let header = MavHeader {
        system_id: 1,
        component_id: 1,
        sequence: 0,
    };
    let (mut monitor, mut flight) = (AutopilotMonitor::new(1), FlightMonitor::default());
    for (delay_steps, message_id, payload) in messages {
        now = now + Duration::from_millis(20) * delay_steps.into();
        if let Ok(message) = MavMessage::parse(MavlinkVersion::V2, message_id.into(), payload) {
            monitor.identify_source(now, header, &message);
            decoder.decode_message(now, header, &message);
            flight.observe_message(now, &message, decode_estimate(header, 1, &message));
            flight.get_phase(now);
            decode_adsb_vehicle(&message);
        }
    }
});
