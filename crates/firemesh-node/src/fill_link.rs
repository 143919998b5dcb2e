//! Runs the filling of the history on a thread of its own, beside the backhaul.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use firemesh_backhaul::BackhaulSender;
use firemesh_proto::backhaul_wire::BackhaulMessage;
use firemesh_types::{BackhaulRequest, ConnectionId, KeyId, MessageLane, UnitKind, UnitRole};

use crate::clock::read_monotonic_clock;
use crate::config::NodeConfig;
use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;
use crate::history::fill::{Filler, MAX_FRAME_BYTES, MAX_WINDOW, NodeView};
use crate::shared::NodeState;

/// How often the thread reads the node's state and publishes its own.
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// An honest peer has a window of fragments and one of acknowledgements under way.
const MAX_QUEUED_FRAME_COUNT: usize = 4 * MAX_WINDOW as usize;

/// What the configuration says of the fill. The node's role may change while it runs.
#[derive(Clone, Copy)]
pub(crate) struct FillConfig {
    is_hub: bool,
    hour_count: Option<u16>,
}

impl FillConfig {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            is_hub: (config.backhaul.as_ref()).is_some_and(|backhaul| backhaul.listen.is_some()),
            hour_count: config.history.fill_hours,
        }
    }

    /// A command post needs the whole record, and gets it through a hub. Other nodes only answer.
    fn select_hour_count(self, state: &NodeState) -> u16 {
        let own_unit = state
            .units
            .get(state.own_unit.to_index())
            .and_then(Option::as_ref);
        let is_post = own_unit.is_some_and(|unit| {
            unit.profile.kind == UnitKind::Viewer || unit.role == Some(UnitRole::Command)
        });
        (self.hour_count).unwrap_or(if self.is_hub || is_post { 24 } else { 0 })
    }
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
    pub fn start(
        filler: Filler,
        config: FillConfig,
        handle: NodeHandle,
        sender: BackhaulSender,
    ) -> io::Result<Self> {
        let (events, receiver) = mpsc::channel();
        spawn_essential_thread("history-fill", move || {
            run_filler(filler, config, &receiver, &handle, &sender)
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
    config: FillConfig,
    events: &Receiver<(ConnectionId, Event)>,
    handle: &NodeHandle,
    sender: &BackhaulSender,
) {
    let (mut view, mut next_status) = (NodeView::default(), Instant::now());
    loop {
        if Instant::now() >= next_status {
            next_status = Instant::now() + STATUS_INTERVAL;
            filler.set_hour_count(handle.read_state(|state| config.select_hour_count(state)));
            let status = filler.get_status(&view);
            handle.update_state(|state| {
                state.history_fill = status;
                let peers = (state.status.backhaul.iter()).flat_map(|backhaul| &backhaul.peers);
                let congested_peers = peers.filter(|peer| peer.is_congested).map(|peer| peer.id);
                view = NodeView {
                    time_ms: state.get_gnss_time_ms(read_monotonic_clock()),
                    congested_peers: congested_peers.collect(),
                    is_hub: config.is_hub,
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

#[cfg(test)]
mod tests {
    use firemesh_types::{FeedEvent, UnitId, UnitProfile};

    use super::*;

    #[test]
    fn node_fills_from_the_time_that_it_has_the_command_role() {
        let (unit, kind) = (UnitId(0), UnitKind::Crew);
        let mut state = NodeState::new(unit, 500);
        let callsign = "Division B".into();
        state.apply_event(&FeedEvent::Enrolled(UnitProfile {
            unit,
            callsign,
            kind,
        }));
        let config = FillConfig {
            is_hub: false,
            hour_count: None,
        };
        assert_eq!(config.select_hour_count(&state), 0);
        let role = Some(UnitRole::Command);
        state.apply_event(&FeedEvent::Certified {
            unit,
            role,
            division: None,
        });
        assert_eq!(config.select_hour_count(&state), 24);
    }
}
