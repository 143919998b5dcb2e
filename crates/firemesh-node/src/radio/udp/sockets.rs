//! The UDP radio's sockets.

use std::net::{SocketAddrV4, UdpSocket};
use std::num::NonZeroU32;

use anyhow::Context;
use socket2::{InterfaceIndexOrAddress, Socket};

use super::UdpConfig;
use crate::udp_socket::create_udp_socket;

const RECEIVE_BUFFER_BYTES: usize = 1 << 20;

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
    let address = config.get_listen_address();
    socket
        .bind(&address.into())
        .with_context(|| format!("cannot listen on {address}"))?;
    Ok(socket.into())
}
