//! A model of the backhaul's transport, with the timeouts of `firemesh-backhaul`.
//!
//! A message waits for both access links, in the order of sending. Each lost packet costs it a round
//! trip and a half. The model has no congestion control, and no priority between the lanes.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{BackhaulEvent, BackhaulRequest, ConnectionId, MessageLane};
use rand::Rng;

use crate::access_links::AccessLinks;
use crate::director::Director;
use crate::scenario::Scenario;

const PACKET_PAYLOAD_BYTES: usize = 1150;
/// IP, UDP and QUIC.
const PACKET_OVERHEAD_BYTES: usize = 70;
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// The same while the dialer has another connection.
const STANDBY_INTERVAL: Duration = Duration::from_secs(10);
/// What a probe timeout adds to the round trip.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(25);

pub struct BackhaulNetwork {
    links: AccessLinks,
    routes: Vec<Route>,
    connection_count: u64,
}

/// A dialer and one of its hubs.
struct Route {
    /// The dialer first.
    nodes: [usize; 2],
    connection: Option<Connection>,
    attempted_at: Option<Duration>,
}

struct Connection {
    id: ConnectionId,
    boot_indexes: [Option<u32>; 2],
    /// By arrival time and order of sending, each with the index of its end.
    events: BTreeMap<(Duration, u64), (usize, BackhaulEvent)>,
    event_count: u64,
    /// For each end: when its first message arrives, and its last ordered one.
    first_arrivals: [Option<Duration>; 2],
    ordered_until: [Duration; 2],
    is_closed: bool,
    /// When an interruption began, and when the next probe can end it.
    interruption: Option<(Duration, Duration)>,
}

impl Connection {
    fn schedule_event(&mut self, time: Duration, end: usize, event: BackhaulEvent) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (end, event));
    }
}

impl BackhaulNetwork {
    pub fn new(scenario: &Scenario) -> Self {
        let links = AccessLinks::new(scenario);
        let routes = links.iter_routes().map(|nodes| Route {
            nodes,
            connection: None,
            attempted_at: None,
        });
        Self {
            routes: routes.collect(),
            links,
            connection_count: 0,
        }
    }

    /// Returns each event that is due at `now`, with its node.
    pub fn advance(
        &mut self,
        now: Duration,
        director: &Director,
    ) -> Vec<(usize, (ConnectionId, BackhaulEvent))> {
        let mut due_events = Vec::new();
        let probe_timeout = self.get_round_trip() + ACKNOWLEDGEMENT_DELAY;
        for index in 0..self.routes.len() {
            let route = &mut self.routes[index];
            let boot_indexes = route.nodes.map(|node| director.get_boot_index(node));
            let has_access = route
                .nodes
                .iter()
                .all(|node| director.has_backhaul_access(*node));
            let Some(connection) = &mut route.connection else {
                self.attempt_connection(now, index, boot_indexes, has_access);
                continue;
            };
            let is_up = has_access && boot_indexes == connection.boot_indexes;
            // Probes back off exponentially, and the first one after the interruption ends it.
            connection.interruption = match connection.interruption {
                None => (!is_up).then_some((now, now + probe_timeout)),
                Some((_, probe_at)) if now >= probe_at && is_up => None,
                Some((start, probe_at)) if now >= probe_at => {
                    Some((start, now + (now - start) + probe_timeout))
                }
                interruption => interruption,
            };
            let has_timed_out =
                (connection.interruption).is_some_and(|(start, _)| now - start >= IDLE_TIMEOUT);
            let has_restarted =
                boot_indexes[0].is_some() && boot_indexes[0] != connection.boot_indexes[0];
            if has_timed_out || has_restarted || connection.is_closed {
                for end in (0..2).filter(|end| boot_indexes[*end] == connection.boot_indexes[*end])
                {
                    due_events.push((route.nodes[end], (connection.id, BackhaulEvent::Closed)));
                }
                (route.connection, route.attempted_at) = (None, (!has_restarted).then_some(now));
            } else if connection.interruption.is_none() {
                while let Some(entry) = connection.events.first_entry()
                    && entry.key().0 <= now
                {
                    let (end, event) = entry.remove();
                    due_events.push((route.nodes[end], (connection.id, event)));
                }
            }
        }
        due_events
    }

    pub fn apply_request(
        &mut self,
        now: Duration,
        node: usize,
        id: ConnectionId,
        request: BackhaulRequest,
    ) {
        let has_id = |route: &Route| {
            (route.connection.as_ref()).is_some_and(|connection| connection.id == id)
        };
        let Some(index) = self.routes.iter().position(has_id) else {
            return;
        };
        let nodes = self.routes[index].nodes;
        let end = usize::from(nodes[0] == node);
        let arrival = match &request {
            BackhaulRequest::Send(_, message) => {
                self.draw_arrival(now, [node, nodes[end]], message.len())
            }
            _ => now,
        };
        let connection = self.routes[index]
            .connection
            .as_mut()
            .expect("it has the id");
        match request {
            BackhaulRequest::Admit => {}
            BackhaulRequest::Close(_) => connection.is_closed = true,
            BackhaulRequest::Send(lane, message) => {
                // An end reads nothing before the first ordered message, which is its peer's `Hello`.
                let mut arrival =
                    arrival.max(*connection.first_arrivals[end].get_or_insert(arrival));
                if lane == MessageLane::Ordered {
                    arrival = arrival.max(connection.ordered_until[end]);
                    connection.ordered_until[end] = arrival;
                }
                connection.schedule_event(arrival, end, BackhaulEvent::Received(message));
            }
        }
    }

    fn attempt_connection(
        &mut self,
        now: Duration,
        index: usize,
        boot_indexes: [Option<u32>; 2],
        has_access: bool,
    ) {
        let (dialer, round_trip) = (self.routes[index].nodes[0], self.get_round_trip());
        let has_other_hub = (self.routes.iter()).any(|route| {
            route.nodes[0] == dialer
                && route
                    .connection
                    .as_ref()
                    .is_some_and(|connection| connection.event_count > 2)
        });
        let interval = if has_other_hub {
            STANDBY_INTERVAL
        } else {
            ATTEMPT_INTERVAL
        };
        let route = &mut self.routes[index];
        if boot_indexes[0].is_none() {
            route.attempted_at = None;
        } else if route.attempted_at.is_none_or(|at| now - at >= interval) {
            route.attempted_at = Some(now);
            if has_access {
                self.connection_count += 1;
                let connection = route.connection.insert(Connection {
                    id: ConnectionId(self.connection_count),
                    boot_indexes,
                    events: BTreeMap::new(),
                    event_count: 0,
                    first_arrivals: [None; 2],
                    ordered_until: [Duration::ZERO; 2],
                    is_closed: false,
                    interruption: None,
                });
                let binding = self.links.rng.random();
                for (end, is_dialer) in [(0, true), (1, false)] {
                    connection.schedule_event(
                        now + round_trip,
                        end,
                        BackhaulEvent::Opened { binding, is_dialer },
                    );
                }
            }
        }
    }

    /// `nodes` are the sender and the receiver.
    fn draw_arrival(&mut self, now: Duration, nodes: [usize; 2], length: usize) -> Duration {
        let packet_count = length.div_ceil(PACKET_PAYLOAD_BYTES);
        let byte_count = length + packet_count * PACKET_OVERHEAD_BYTES;
        let time = self.links.enqueue_bytes(now, nodes, byte_count);
        let mut count_losses = || {
            std::iter::repeat_with(|| self.links.draw_loss())
                .take_while(|is_lost| *is_lost)
                .count()
        };
        let loss_count = (0..packet_count).map(|_| count_losses()).max().unwrap_or(0);
        let round_trip_s = self.links.draw_round_trip_s();
        time + Duration::from_secs_f64(round_trip_s * (0.5 + 1.5 * loss_count as f64))
    }

    fn get_round_trip(&self) -> Duration {
        let config = &self.links.config;
        Duration::from_secs_f64((config.round_trip_ms + config.jitter_ms / 2.0) / 1000.0)
    }
}
