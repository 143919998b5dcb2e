//! The UDP radio's sockets.

use std::io::IoSliceMut;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::num::NonZeroU32;
use std::os::fd::AsRawFd;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use nix::sys::socket::sockopt::ReceiveTimestampns;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt};
use nix::sys::time::TimeSpec;
use socket2::{InterfaceIndexOrAddress, Socket};

use super::UdpConfig;
use super::network::resembles_broadcast;
use crate::udp_socket::create_udp_socket;

const RECEIVE_BUFFER_BYTES: usize = 1 << 20;
/// The kernel's timestamps follow the wall clock, so a longer wait may be a step of that.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// Holds one datagram and its timestamp.
pub(super) struct ReceiveBuffer {
    bytes: Vec<u8>,
    control: Vec<u8>,
}

impl ReceiveBuffer {
    pub fn new(capacity: usize) -> Self {
        Self {
            bytes: vec![0; capacity],
            control: nix::cmsg_space!(TimeSpec),
        }
    }

    /// Returns the next datagram, cut to the capacity, and how long it has waited in `socket`.
    pub fn read_datagram(&mut self, socket: &UdpSocket) -> nix::Result<(&[u8], Duration)> {
        let mut slices = [IoSliceMut::new(&mut self.bytes)];
        let control = Some(&mut self.control[..]);
        let message = recvmsg::<()>(socket.as_raw_fd(), &mut slices, control, MsgFlags::empty())?;
        let wait = match message
            .cmsgs()
            .ok()
            .and_then(|mut messages| messages.next())
        {
            Some(ControlMessageOwned::ScmTimestampns(time)) => {
                (UNIX_EPOCH + Duration::from(time)).elapsed().ok()
            }
            _ => None,
        };
        let length = message.bytes;
        Ok((
            &self.bytes[..length],
            wait.unwrap_or_default().min(MAX_WAIT),
        ))
    }
}

/// Returns a socket for each destination. The first also receives.
///
/// Datagrams for a host that is off wait for its link address in their socket's send buffer, which
/// must not be that of a running host.
pub(super) fn open_sockets(
    config: &UdpConfig,
    interface: Option<&str>,
) -> anyhow::Result<Vec<UdpSocket>> {
    let mut sockets = vec![open_receive_socket(config, interface)?];
    for _ in &config.destinations[1..] {
        let socket = create_socket(config, interface)?;
        // Nothing reads it.
        socket.set_recv_buffer_size(0)?;
        socket.bind(&SocketAddrV4::new(*config.get_listen_address().ip(), 0).into())?;
        sockets.push(socket.into());
    }
    Ok(sockets)
}

fn create_socket(config: &UdpConfig, interface: Option<&str>) -> anyhow::Result<Socket> {
    let socket = create_udp_socket(interface)?;
    socket.set_nonblocking(true)?;
    socket.set_multicast_ttl_v4(config.multicast_ttl.get().into())?;
    Ok(socket)
}

fn open_receive_socket(config: &UdpConfig, interface: Option<&str>) -> anyhow::Result<UdpSocket> {
    let socket = create_socket(config, interface)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    setsockopt(&socket, ReceiveTimestampns, &true)?;
    // By default a socket receives every group that any program of the host has joined.
    socket.set_multicast_all_v4(false)?;
    let interface_index = socket.device_index_v4()?.map_or(0, NonZeroU32::get);
    let addresses = config.destinations.iter().map(SocketAddrV4::ip);
    for group in addresses.filter(|address| address.is_multicast()) {
        // Several nodes of one machine may then share the group's port.
        socket.set_reuse_address(true)?;
        socket
            .join_multicast_v4_n(group, &InterfaceIndexOrAddress::Index(interface_index))
            .with_context(|| format!("cannot join {group}; set interface to the radio's"))?;
    }
    let address = select_bind_address(config);
    socket
        .bind(&address.into())
        .with_context(|| format!("cannot listen on {address}"))?;
    Ok(socket.into())
}

/// A socket on one of the host's addresses receives neither a group nor a broadcast.
fn select_bind_address(config: &UdpConfig) -> SocketAddrV4 {
    let listen = config.get_listen_address();
    let addresses = || config.destinations.iter().map(|address| *address.ip());
    let is_shared = addresses().any(|address| address.is_multicast() || address.is_broadcast())
        || addresses().all(|address| resembles_broadcast(address) && !address.is_loopback());
    match is_shared && !addresses().any(|address| address == *listen.ip()) {
        true => SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, listen.port()),
        false => listen,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_is_cut_to_the_capacity_and_has_its_wait_in_the_socket() {
        let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0);
        let config = UdpConfig {
            destinations: vec![address],
            listen: Some(address),
            ..UdpConfig::default()
        };
        let socket = open_receive_socket(&config, None).unwrap();
        let (mut buffer, pause) = (ReceiveBuffer::new(4), Duration::from_millis(30));
        // The kernel enables timestamps asynchronously, and until then stamps a datagram when it is read.
        let has_wait = (0..100).any(|_| {
            (socket.send_to(b"firemesh", socket.local_addr().unwrap())).unwrap();
            std::thread::sleep(pause);
            let (datagram, wait) = buffer.read_datagram(&socket).unwrap();
            assert_eq!(datagram, b"fire");
            wait >= pause / 2
        });
        assert!(has_wait);
        assert!(buffer.read_datagram(&socket).is_err());
    }
}
