//! Runs the filling of the history on a thread of its own, beside the backhaul.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use firemesh_backhaul::BackhaulSender;
use firemesh_log::Certificate;
use firemesh_proto::backhaul_wire::BackhaulMessage;
use firemesh_types::{BackhaulRequest, ConnectionId, KeyId, MessageLane, UnitKind};

use crate::clock::read_monotonic_clock;
use crate::config::NodeConfig;
use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;
use crate::history::fill::{Filler, MAX_FRAME_BYTES, MAX_WINDOW, NodeView};

/// How often the thread reads the node's state and publishes its own.
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// An honest peer has a window of fragments and one of acknowledgements under way.
const MAX_QUEUED_FRAME_COUNT: usize = 4 * MAX_WINDOW as usize;

/// A command post needs the whole record, and gets it through a hub. Other nodes only answer.
pub(crate) fn select_fill_hours(config: &NodeConfig, certificate: &Certificate) -> u16 {
    let is_hub = (config.backhaul.as_ref()).is_some_and(|backhaul| backhaul.listen.is_some());
    let is_post = certificate.kind == UnitKind::Viewer || certificate.has_command_role();
    (config.history.fill_hours).unwrap_or(if is_hub || is_post { 24 } else { 0 })
}

enum Event {
    Opened(KeyId),
    /// The `Arc` counts the connection's queued frames.
    Frame(Instant, Vec<u8>, Arc<()>),
    Closed,
}

/// The protocol thread's end. No method waits.
pub(crate) struct FillLink {
    events: mpsc::Sender<(ConnectionId, Event)>,
    frame_counters: HashMap<ConnectionId, Arc<()>>,
}

impl FillLink {
    pub fn start(filler: Filler, handle: NodeHandle, sender: BackhaulSender) -> io::Result<Self> {
        let (events, receiver) = mpsc::channel();
        spawn_essential_thread("history-fill", move || {
            run_filler(filler, &receiver, &handle, &sender)
        })?;
        Ok(Self {
            events,
            frame_counters: HashMap::new(),
        })
    }

    pub fn add_connection(&mut self, id: ConnectionId, key: KeyId) {
        self.frame_counters.insert(id, Arc::default());
        let _ = self.events.send((id, Event::Opened(key)));
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        if self.frame_counters.remove(&id).is_some() {
            let _ = self.events.send((id, Event::Closed));
        }
    }

    pub fn add_frame(&mut self, id: ConnectionId, frame: Vec<u8>) {
        match self.frame_counters.get(&id) {
            Some(counter)
                if Arc::strong_count(counter) <= MAX_QUEUED_FRAME_COUNT
                    && frame.len() <= MAX_FRAME_BYTES =>
            {
                let event = Event::Frame(Instant::now(), frame, Arc::clone(counter));
                let _ = self.events.send((id, event));
            }
            _ => self.remove_connection(id),
        }
    }
}

fn run_filler(
    mut filler: Filler,
    events: &Receiver<(ConnectionId, Event)>,
    handle: &NodeHandle,
    sender: &BackhaulSender,
) {
    let (mut view, mut next_status) = (NodeView::default(), Instant::now());
    loop {
        if Instant::now() >= next_status {
            next_status = Instant::now() + STATUS_INTERVAL;
            let status = filler.get_status(&view);
            handle.update_state(|state| {
                state.history_fill = status;
                let peers = (state.status.backhaul.iter()).flat_map(|backhaul| &backhaul.peers);
                let congested_peers = peers.filter(|peer| peer.is_congested).map(|peer| peer.id);
                view = NodeView {
                    time_ms: state.get_gnss_time_ms(read_monotonic_clock()),
                    congested_peers: congested_peers.collect(),
                };
            });
        }
        let deadline = filler.poll(&view, |id, frame| {
            let message = BackhaulMessage::History(&frame).encode();
            sender.apply_request(id, BackhaulRequest::Send(MessageLane::Bundle, message));
        });
        let deadline = deadline.map_or(next_status, |time| time.min(next_status));
        let first_event = match events.recv_timeout(deadline - Instant::now()) {
            Err(RecvTimeoutError::Disconnected) => return,
            result => result.ok(),
        };
        for (id, event) in first_event.into_iter().chain(events.try_iter().take(1024)) {
            match event {
                Event::Opened(key) => filler.add_connection(id, key),
                Event::Frame(arrival, frame, _counter) => filler.receive_frame(id, arrival, &frame),
                Event::Closed => filler.remove_connection(id),
            }
        }
    }
}
