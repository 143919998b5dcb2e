//! The UDP datagrams of real processes on their way through the backhaul.

use std::collections::BTreeMap;
use std::time::Duration;

use super::state::Director;
use super::{BackhaulSetup, Datagram, NodeCommand};
use crate::access_links::AccessLinks;
use crate::scenario::Scenario;

const IP_AND_UDP_HEADER_BYTES: usize = 28;
/// An access link drops what would wait longer.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);

pub(super) struct DatagramNetwork {
    links: AccessLinks,
    /// By arrival time and order of sending.
    in_flight: BTreeMap<(Duration, u64), Datagram>,
    sent_count: u64,
}

impl DatagramNetwork {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            links: AccessLinks::new(scenario),
            in_flight: BTreeMap::new(),
            sent_count: 0,
        }
    }

    /// Returns `None` for a thief, and for a node without a backhaul.
    pub fn describe_backhaul(&self, radio: usize) -> Option<BackhaulSetup> {
        let routes = (self.links.iter_routes()).filter(|[dialer, _]| *dialer == radio);
        Some(BackhaulSetup {
            role: self.links.get_role(radio)?,
            hubs: routes.map(|[_, hub]| hub).collect(),
        })
    }
}

impl Director {
    /// Takes a datagram that its sender's process has sent at `time`.
    pub fn send_datagram(&mut self, time: Duration, datagram: Datagram) {
        let nodes = datagram.get_ends();
        let has_access = self.has_backhaul_access(nodes[0]);
        let network = &mut self.datagrams;
        if has_access && network.links.get_queue_delay(time, nodes) <= MAX_QUEUE_DELAY {
            let byte_count = datagram.bytes.len() + IP_AND_UDP_HEADER_BYTES;
            let arrival = network.links.enqueue_bytes(time, nodes, byte_count)
                + Duration::from_secs_f64(network.links.draw_round_trip_s() / 2.0);
            if !network.links.draw_loss() {
                network.sent_count += 1;
                (network.in_flight).insert((arrival, network.sent_count), datagram);
            }
        }
    }

    /// Hands over the datagrams that have arrived.
    pub(super) fn release_datagrams(&mut self) {
        while let Some(entry) = self.datagrams.in_flight.first_entry()
            && entry.key().0 <= self.now
        {
            let datagram = entry.remove();
            let [_, receiver] = datagram.get_ends();
            if self.has_backhaul_access(receiver) {
                self.send_command(receiver, NodeCommand::Datagram(datagram));
            }
        }
    }
}
