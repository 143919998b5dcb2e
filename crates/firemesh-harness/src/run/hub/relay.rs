//! Carries the backhaul's datagrams between one machine's nodes and the arbiter, on loopback alone.
//!
//! A dialer has a port here for each of its hubs. At a hub, each of a dialer's sockets appears as
//! another port, as behind NAT. So the nodes run their real transport, wherever their peers are.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use firemesh_check::record::BackhaulRole;
use firemesh_node::clock::read_monotonic_clock;

use super::ReportSink;
use crate::director::{BackhaulSetup, Datagram};
use crate::run::messages::Report;
use crate::run::priority::{Urgency, raise_priority};

/// A hub listens here, at the number of a port that the relay holds on `Ipv4Addr::LOCALHOST`.
const LISTEN_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// Above the transport's timeout.
const FLOW_TIMEOUT: Duration = Duration::from_secs(30);
/// A reader ends within this time after its port is dropped.
const READ_TIMEOUT: Duration = Duration::from_millis(100);

/// Dropping it waits for its threads.
pub(super) struct Relay {
    report: ReportSink,
    /// By hub.
    reserved_ports: HashMap<usize, UdpSocket>,
    /// By dialer and hub.
    dialed_ports: HashMap<[usize; 2], Arc<UdpSocket>>,
    /// By route and the dialer's port, each with the time of its last datagram.
    flow_ports: HashMap<([usize; 2], u16), (Arc<UdpSocket>, Instant)>,
    readers: Vec<JoinHandle<()>>,
}

impl Relay {
    pub fn new(report: ReportSink) -> Self {
        Self {
            report,
            reserved_ports: HashMap::new(),
            dialed_ports: HashMap::new(),
            flow_ports: HashMap::new(),
            readers: Vec::new(),
        }
    }

    /// Returns the `[backhaul]` table of the node's configuration, which is the same at each start.
    pub fn attach_node(&mut self, node: usize, setup: &BackhaulSetup) -> io::Result<toml::Table> {
        let mut hubs = Vec::new();
        for route in setup.hubs.iter().map(|hub| [node, *hub]) {
            if !self.dialed_ports.contains_key(&route) {
                let socket = self.open_port(route, None)?;
                self.dialed_ports.insert(route, socket);
            }
            hubs.push(self.dialed_ports[&route].local_addr()?.to_string());
        }
        let mut table = toml::toml! { hubs = hubs };
        if setup.role == BackhaulRole::Hub {
            let address = self.reserve_listen_address(node)?;
            table.insert("listen".into(), address.to_string().into());
        }
        Ok(table)
    }

    pub fn deliver_datagram(&mut self, datagram: &Datagram) -> io::Result<()> {
        let (route, dialer_port) = (datagram.route, datagram.dialer_port);
        let (socket, address) = if datagram.is_reply {
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, dialer_port));
            (self.dialed_ports.get(&route).cloned(), address)
        } else {
            let socket = match self.flow_ports.remove(&(route, dialer_port)) {
                Some((socket, _)) => socket,
                None => self.open_port(route, Some(dialer_port))?,
            };
            (self.flow_ports).insert((route, dialer_port), (socket.clone(), Instant::now()));
            (Some(socket), self.reserve_listen_address(route[1])?)
        };
        if let Some(socket) = socket {
            socket.send_to(&datagram.bytes, address)?;
        }
        Ok(())
    }

    fn reserve_listen_address(&mut self, hub: usize) -> io::Result<SocketAddr> {
        let socket = match self.reserved_ports.entry(hub) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?),
        };
        Ok((LISTEN_HOST, socket.local_addr()?.port()).into())
    }

    /// With `dialer_port` it receives the hub's replies to that port, and otherwise the dialer's datagrams.
    fn open_port(
        &mut self,
        route: [usize; 2],
        dialer_port: Option<u16>,
    ) -> io::Result<Arc<UdpSocket>> {
        (self.flow_ports).retain(|_, (_, used_at)| used_at.elapsed() < FLOW_TIMEOUT);
        self.readers.retain(|reader| !reader.is_finished());
        let socket = Arc::new(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?);
        socket.set_read_timeout(Some(READ_TIMEOUT))?;
        let (weak_socket, report) = (Arc::downgrade(&socket), Arc::clone(&self.report));
        let read = move || read_datagrams(&weak_socket, route, dialer_port, &report);
        (self.readers).push(thread::Builder::new().name("relay".into()).spawn(read)?);
        Ok(socket)
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.dialed_ports.clear();
        self.flow_ports.clear();
        for reader in self.readers.drain(..) {
            let _ = reader.join();
        }
    }
}

fn read_datagrams(
    socket: &Weak<UdpSocket>,
    route: [usize; 2],
    dialer_port: Option<u16>,
    report: &ReportSink,
) {
    raise_priority(Urgency::Frames);
    let mut buffer = vec![0; u16::MAX.into()];
    while let Some(socket) = socket.upgrade() {
        if let Ok((length, source)) = socket.recv_from(&mut buffer) {
            report(Report::Datagram {
                time: read_monotonic_clock(),
                datagram: Datagram {
                    route,
                    dialer_port: dialer_port.unwrap_or(source.port()),
                    is_reply: dialer_port.is_some(),
                    bytes: buffer[..length].to_vec(),
                },
            });
        }
    }
}
