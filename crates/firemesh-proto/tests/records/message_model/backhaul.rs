//! The connections between a hub and its clients, in virtual time.

use std::collections::BTreeMap;

use firemesh_proto::Input;
use firemesh_types::{BackhaulEvent, BackhaulRequest, ConnectionId, MessageLane, UnixMs};
use rand::Rng;

use crate::mesh::Mesh;

const LATENCY_MS: UnixMs = 40;
/// Messages outside the ordered lane overtake each other by up to this.
const JITTER_MS: UnixMs = 30;

#[derive(Default)]
pub struct Backhaul {
    /// The node indexes of the dialer and the acceptor.
    connections: BTreeMap<ConnectionId, [usize; 2]>,
    /// By arrival time, with the index of the receiver.
    arrivals: BTreeMap<UnixMs, Vec<(usize, ConnectionId, BackhaulEvent)>>,
    connection_count: u64,
}

impl Backhaul {
    /// Does nothing if `ends` are connected.
    pub fn connect_nodes(&mut self, mesh: &mut Mesh, ends: [usize; 2]) {
        if self.connections.values().any(|other| *other == ends) {
            return;
        }
        self.connection_count += 1;
        let (id, binding) = (ConnectionId(self.connection_count), mesh.make_seed());
        self.connections.insert(id, ends);
        for (index, is_dialer) in ends.into_iter().zip([true, false]) {
            deliver_event(
                mesh,
                index,
                id,
                BackhaulEvent::Opened { binding, is_dialer },
            );
        }
    }

    pub fn disconnect_node(&mut self, mesh: &mut Mesh, index: usize) {
        let ids = (self.connections.iter()).filter(|(_, ends)| ends.contains(&index));
        for id in Vec::from_iter(ids.map(|(id, _)| *id)) {
            self.close_connection(mesh, id);
        }
    }

    pub fn run_step(&mut self, mesh: &mut Mesh, rng: &mut impl Rng) {
        let now_ms = mesh.get_unix_ms();
        for index in 0..mesh.nodes.len() {
            for (id, request) in std::mem::take(&mut mesh.nodes[index].backhaul_requests) {
                match (request, self.connections.get(&id)) {
                    (BackhaulRequest::Send(lane, bytes), Some(ends)) => {
                        let jitter_ms = match lane {
                            MessageLane::Ordered => 0,
                            _ => rng.random_range(0..=JITTER_MS),
                        };
                        let receiver = ends[usize::from(ends[0] == index)];
                        let arrivals = self.arrivals.entry(now_ms + LATENCY_MS + jitter_ms);
                        (arrivals.or_default()).push((
                            receiver,
                            id,
                            BackhaulEvent::Received(bytes),
                        ));
                    }
                    (BackhaulRequest::Close(_), _) => self.close_connection(mesh, id),
                    _ => {}
                }
            }
        }
        while let Some(entry) = self.arrivals.first_entry()
            && *entry.key() <= now_ms
        {
            for (index, id, event) in entry.remove() {
                if self.connections.contains_key(&id) {
                    deliver_event(mesh, index, id, event);
                }
            }
        }
    }

    fn close_connection(&mut self, mesh: &mut Mesh, id: ConnectionId) {
        for index in self.connections.remove(&id).into_iter().flatten() {
            deliver_event(mesh, index, id, BackhaulEvent::Closed);
        }
    }
}

fn deliver_event(mesh: &mut Mesh, index: usize, id: ConnectionId, event: BackhaulEvent) {
    let now = mesh.get_now();
    mesh.nodes[index].handle_input(now, Input::Backhaul(id, event));
}
