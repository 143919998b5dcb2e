//! The socket that the UDP radio and the CoT output both send from.

use anyhow::Context;
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};

/// Returns an unbound IPv4 socket that may broadcast, and that uses only `interface` if given.
pub(crate) fn create_udp_socket(interface: Option<&str>) -> anyhow::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_broadcast(true)?;
    if let Some(name) = interface {
        anyhow::ensure!(!name.is_empty(), "the network interface's name is empty");
        socket
            .bind_device(Some(name.as_bytes()))
            .with_context(|| format!("cannot use network interface {name:?}"))?;
    }
    Ok(socket)
}

pub(crate) fn is_interface_missing(error: &anyhow::Error) -> bool {
    let errno = error.downcast_ref().and_then(Errno::from_io_error);
    matches!(errno, Some(Errno::NODEV | Errno::ADDRNOTAVAIL))
}
