//! Selects the radio's interface, and names what keeps the host's network from carrying its datagrams.
//!
//! It runs on a thread of its own, because the kernel answers no query while a driver holds the routing lock.

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, bail, ensure};

use super::UdpConfig;
use super::interface::{Interface, InterfaceState, list_interfaces};
use crate::essential_thread::spawn_essential_thread;
use crate::udp_socket::create_udp_socket;

const INSPECTION_INTERVAL: Duration = Duration::from_secs(1);
/// These take every packet that one of their ports receives.
const CAPTURING_MASTER_KINDS: [&str; 4] = ["bridge", "bond", "team", "openvswitch"];

#[derive(Default)]
pub(super) struct NetworkState {
    /// `None` if the interface is missing, or the routing table chooses.
    pub interface: Option<Interface>,
    pub problem: Option<String>,
    /// True if every destination includes this host.
    pub expects_echo: bool,
}

pub(super) struct NetworkMonitor {
    config: UdpConfig,
    /// The first that was selected for lack of `config.interface`.
    default_name: Option<String>,
}

impl NetworkMonitor {
    pub fn new(config: UdpConfig) -> Self {
        Self {
            config,
            default_name: None,
        }
    }

    /// The thread ends with the receiver.
    pub fn start_inspections(mut self) -> io::Result<Receiver<NetworkState>> {
        let (sender, receiver) = mpsc::sync_channel(1);
        spawn_essential_thread("radio-network", move || {
            let mut interface = None;
            loop {
                thread::sleep(INSPECTION_INTERVAL);
                let state = self.inspect_network().unwrap_or_else(|error| NetworkState {
                    interface,
                    problem: Some(format!("{error:#}")),
                    expects_echo: false,
                });
                interface = state.interface.clone();
                if sender.send(state).is_err() {
                    return;
                }
            }
        })?;
        Ok(receiver)
    }

    /// Fails if the interface cannot be determined.
    pub fn inspect_network(&mut self) -> anyhow::Result<NetworkState> {
        // These name no network, so the kernel would send them by the default route.
        let needs_interface = (self.config.destinations.iter().map(SocketAddrV4::ip))
            .any(|address| address.is_multicast() || address.is_broadcast());
        let interfaces = match needs_interface || self.config.interface.is_some() {
            true => list_interfaces().context("cannot list the network interfaces")?,
            false => Vec::new(),
        };
        let radio = match &self.config.interface {
            Some(name) => {
                let index = find_interface_index(name);
                (interfaces.iter()).find(|interface| Some(interface.index) == index)
            }
            None => self.select_default_interface(&interfaces)?,
        };
        let name = (radio.map(|radio| &radio.name[..])).or(self.config.interface.as_deref());
        let result = (radio.map_or(Ok(()), |radio| check_interface(radio, &interfaces)))
            .and_then(|()| check_destinations(&self.config, name));
        let problem = match (radio, name) {
            (None, Some(name)) => {
                let names = Vec::from_iter(interfaces.iter().map(|interface| &interface.name));
                Some(format!(
                    "interface {name:?} is missing; this host has {names:?}"
                ))
            }
            (None, None) if needs_interface && result.is_err() => {
                Some("this host has no network interface for a radio".to_owned())
            }
            _ => result.as_ref().err().map(|error| format!("{error:#}")),
        };
        Ok(NetworkState {
            interface: radio.map(|radio| Interface {
                name: radio.name.clone(),
                index: radio.index,
            }),
            problem,
            expects_echo: result.unwrap_or(false),
        })
    }

    /// Returns the only interface that can be the radio, or the one that was when there was only one.
    /// A radio that is plugged into another port may have another name.
    ///
    /// One that is down or has no address counts too, because a radio may come up after the node.
    fn select_default_interface<'a>(
        &mut self,
        interfaces: &'a [InterfaceState],
    ) -> anyhow::Result<Option<&'a InterfaceState>> {
        let candidates = (interfaces.iter())
            .filter(|interface| interface.can_broadcast && interface.master_index.is_none());
        let is_default =
            |interface: &&InterfaceState| Some(&interface.name) == self.default_name.as_ref();
        if let Some(interface) = candidates.clone().find(is_default) {
            return Ok(Some(interface));
        }
        let names = Vec::from_iter(candidates.clone().map(|interface| &interface.name));
        ensure!(
            names.len() <= 1,
            "interface is not set, and this host has {names:?}; set it to the radio's"
        );
        self.default_name = (self.default_name.take()).or(names.first().copied().cloned());
        Ok(candidates.into_iter().next())
    }
}

/// The kernel resolves alternative names too.
fn find_interface_index(name: &str) -> Option<u32> {
    let index = create_udp_socket(Some(name)).ok()?.device_index_v4();
    Some(index.ok()??.get())
}

fn check_interface(radio: &InterfaceState, interfaces: &[InterfaceState]) -> anyhow::Result<()> {
    let name = &radio.name;
    if let Some(master) = (interfaces.iter()).find(|other| Some(other.index) == radio.master_index)
        && let Some(kind) = master.kind.as_deref()
        && CAPTURING_MASTER_KINDS.contains(&kind)
    {
        bail!(
            "interface {name:?} is a port of a {kind}, which takes its packets; set interface = {:?}",
            master.name
        );
    }
    ensure!(radio.is_up, "interface {name:?} is down");
    ensure!(
        radio.has_carrier,
        "interface {name:?} has no carrier; check the radio's cable, power and network"
    );
    Ok(())
}

/// Asks the kernel how it would send to each destination. Returns whether all are groups or broadcast addresses.
fn check_destinations(config: &UdpConfig, interface: Option<&str>) -> anyhow::Result<bool> {
    let listen = config.get_listen_address();
    let (mut expects_echo, mut has_peer) = (true, false);
    // In a list of hosts of a large network, one in 256 ends in 255.
    let may_mean_broadcast =
        (config.destinations.iter()).all(|destination| resembles_broadcast(*destination.ip()));
    for &destination in &config.destinations {
        let probe = create_udp_socket(interface)?;
        if !listen.ip().is_multicast() {
            (probe.bind(&SocketAddrV4::new(*listen.ip(), 0).into()))
                .with_context(|| format!("cannot listen on {listen}"))?;
        }
        let probe = UdpSocket::from(probe);
        (probe.connect(destination)).with_context(|| format!("cannot send to {destination}"))?;
        let (source, address) = (probe.local_addr()?.ip(), *destination.ip());
        // Receivers drop a packet from 0.0.0.0, unless it is for the local link only.
        let is_link_local = address.is_broadcast() || matches!(address.octets(), [224, 0, 0, _]);
        ensure!(
            !source.is_unspecified() || is_link_local || interface == Some("lo"),
            "interface {:?} has no IPv4 address",
            interface.unwrap_or_default()
        );
        probe.set_broadcast(false)?;
        let is_broadcast = probe.connect(destination).is_err();
        ensure!(
            is_broadcast || address.is_multicast() || !may_mean_broadcast,
            "destination {address} is not the broadcast address of the network of {source}"
        );
        expects_echo &= is_broadcast || address.is_multicast();
        let is_listening = listen.ip().is_unspecified() || *listen.ip() == address;
        has_peer |= is_broadcast
            || !(source == address && is_listening && destination.port() == listen.port());
    }
    ensure!(has_peer, "destinations has only this node's own address");
    Ok(expects_echo)
}

pub(super) fn resembles_broadcast(address: Ipv4Addr) -> bool {
    address.octets()[3] == u8::MAX && !address.is_loopback()
}
