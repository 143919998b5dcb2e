//! The MAVLink link to an autopilot, which the position input and the traffic output may share.

use std::io;
use std::num::NonZeroU8;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use firemesh_interop::mavlink::{
    AutopilotMonitor, BatteryMonitor, FlightMonitor, FlightPhase, MavMessage, MavlinkDecoder,
    MavlinkEncoder, MavlinkReader, MessageReadError, MessageSource, StreamRequester,
    TrafficRequester, decode_adsb_vehicle, decode_estimate, make_heartbeat, read_message,
};

use super::sink::EpochSink;
use super::{OwnPosition, SOURCE_SILENCE_TIMEOUT, TakeoffFile, lock_mutex};
use crate::adsb::add_report;
use crate::clock::read_monotonic_clock;
use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;
use crate::link::{Link, LinkAddress, LinkOptions, LinkReader};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Autopilot {
    pub link: Link,
    system_id: u8,
    encoder: Arc<Mutex<MavlinkEncoder>>,
    state: Arc<Mutex<AutopilotState>>,
}

struct AutopilotState {
    monitor: AutopilotMonitor,
    flight: FlightMonitor,
    battery: BatteryMonitor,
    traffic: TrafficRequester,
    /// It is `None` until a position source connects.
    requester: Option<StreamRequester>,
    /// What the node's heartbeat says.
    is_node_healthy: bool,
}

impl Autopilot {
    /// Connects, sends heartbeats and passes the vehicle's estimates to `own_position`. With `sink`,
    /// also requests and reads its fixes.
    pub fn start(
        address: LinkAddress,
        system_id: NonZeroU8,
        radio_interface: Option<&str>,
        node: NodeHandle,
        own_position: OwnPosition,
        sink: Option<EpochSink>,
        takeoff_file: TakeoffFile,
    ) -> io::Result<Self> {
        let options = LinkOptions {
            silence_timeout: sink.as_ref().map(|_| SOURCE_SILENCE_TIMEOUT),
            radio_interface: radio_interface.map(str::to_owned),
        };
        let state = Arc::new(Mutex::new(AutopilotState {
            monitor: AutopilotMonitor::new(system_id.get()),
            flight: FlightMonitor::new(takeoff_file.read_position_deg()),
            battery: BatteryMonitor::default(),
            traffic: TrafficRequester::default(),
            requester: None,
            is_node_healthy: true,
        }));
        let mut reader = AutopilotReader {
            system_id: system_id.get(),
            decoder: MavlinkDecoder::new(system_id.get()),
            node,
            own_position,
            sink,
            takeoff_file,
            state: Arc::clone(&state),
        };
        let autopilot = Self {
            link: Link::start(address, options, move |link, stream| {
                reader.read_messages(link, stream)
            })?,
            system_id: system_id.get(),
            encoder: Arc::new(Mutex::new(MavlinkEncoder::new(system_id.get()))),
            state,
        };
        let sender = autopilot.clone();
        spawn_essential_thread("heartbeat", move || {
            loop {
                thread::sleep(HEARTBEAT_INTERVAL);
                sender.send_heartbeat_and_requests();
            }
        })?;
        Ok(autopilot)
    }

    pub fn send_message(&self, message: &MavMessage) {
        // The lock keeps frames in the order of their sequence numbers.
        let mut encoder = lock_mutex(&self.encoder);
        self.link.send_bytes(&encoder.encode(message));
    }

    pub fn is_on_ground(&self) -> bool {
        (lock_mutex(&self.state).monitor).is_on_ground(read_monotonic_clock())
    }

    pub fn get_flight_phase(&self) -> Option<FlightPhase> {
        (lock_mutex(&self.state).flight).get_phase(read_monotonic_clock())
    }

    pub fn is_system_id_shared(&self) -> bool {
        (lock_mutex(&self.state).monitor).is_system_id_shared(read_monotonic_clock())
    }

    pub fn set_node_health(&self, is_healthy: bool) {
        lock_mutex(&self.state).is_node_healthy = is_healthy;
    }

    fn send_heartbeat_and_requests(&self) {
        let mut state = lock_mutex(&self.state);
        let mut messages = vec![make_heartbeat(state.is_node_healthy)];
        if let Some(requester) = &mut state.requester {
            messages.extend(requester.poll_requests(read_monotonic_clock()));
        }
        messages.extend(
            state
                .flight
                .poll_requests(read_monotonic_clock(), self.system_id),
        );
        messages.extend((state.traffic).poll_request(read_monotonic_clock(), self.system_id));
        messages.extend((state.battery).poll_request(read_monotonic_clock(), self.system_id));
        drop(state);
        messages
            .iter()
            .for_each(|message| self.send_message(message));
    }
}

struct AutopilotReader {
    system_id: u8,
    decoder: MavlinkDecoder,
    node: NodeHandle,
    own_position: OwnPosition,
    sink: Option<EpochSink>,
    takeoff_file: TakeoffFile,
    state: Arc<Mutex<AutopilotState>>,
}

impl AutopilotReader {
    fn read_messages(&mut self, link: &Link, stream: LinkReader<'_>) -> io::Result<()> {
        lock_mutex(&self.state).requester =
            (self.sink.is_some()).then(|| StreamRequester::new(self.system_id));
        let mut reader = MavlinkReader::new(stream);
        self.decoder.reset_receiver();
        loop {
            let (header, message) = match read_message(&mut reader) {
                Ok(frame) => frame,
                Err(MessageReadError::Io(error)) => return Err(error),
                // Another dialect's message or enumeration value.
                Err(_) => continue,
            };
            let (now, mut state) = (read_monotonic_clock(), lock_mutex(&self.state));
            let source = state.monitor.identify_source(now, header, &message);
            let mut epochs = Vec::new();
            if source == MessageSource::OwnAutopilot {
                let estimate = decode_estimate(header, self.system_id, &message);
                state.flight.observe_message(now, &message, estimate);
                (self.takeoff_file).set_position_deg(state.flight.get_takeoff_deg());
                state.battery.observe_message(now, &message);
                state.traffic.count_message();
                if let Some(estimate) = estimate {
                    self.own_position.set_estimate(now, estimate);
                }
                if self.sink.is_some() {
                    epochs = self.decoder.decode_message(now, header, &message);
                }
                if let Some(difference_m) = self.decoder.get_disputed_difference_m() {
                    self.own_position.set_disputed_difference(difference_m);
                }
            }
            if let Some(requester) = &mut state.requester {
                let has_fix = epochs.iter().any(|epoch| epoch.epoch.fix.is_some());
                requester.count_message(now, header, &message, has_fix);
            }
            let problem = (state.monitor.describe_problem(now))
                .or_else(|| self.decoder.describe_problem())
                .or_else(|| state.requester.as_ref()?.describe_problem());
            let battery = state.battery;
            drop(state);
            if matches!(message, MavMessage::SYS_STATUS(_)) {
                (self.node).update_state(|state| state.vehicle_battery = battery);
            }
            if source != MessageSource::Other {
                link.select_latest_sender();
            }
            link.health.record_message();
            if let Some(mut report) = decode_adsb_vehicle(&message) {
                // A receiver on board is another component of the vehicle. Another vehicle's
                // reports need not reach this autopilot.
                report.is_from_autopilot = header.system_id == u32::from(self.system_id);
                (self.node).update_state(|state| add_report(state, now, report));
            }
            if let Some(problem) = problem {
                link.health.record_problem(problem);
            }
            if let Some(sink) = &mut self.sink {
                // The estimate has this time too. Any difference would count as a climb between them.
                sink.send_epochs_read_at(now, epochs);
            }
        }
    }
}
