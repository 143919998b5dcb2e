//! Keeps a node's API port for it, so that its clients find it again after a restart.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::{fs, io};

use socket2::{Domain, Socket, Type};

/// A socket that is bound and does not listen. The node's listener shares its port through
/// `SO_REUSEADDR`, and the kernel gives that port to no other socket meanwhile.
pub(super) struct ApiPort {
    _socket: Socket,
    pub address: SocketAddr,
}

impl ApiPort {
    /// Reserves the port that the file at `path` names, or else a free one, and saves it there.
    /// The file carries the port across a restart of the machine.
    pub fn reserve(path: &Path) -> io::Result<Self> {
        let saved_port = (fs::read_to_string(path).ok()).and_then(|text| text.parse().ok());
        let port = Self::bind(saved_port.unwrap_or(0)).or_else(|_| Self::bind(0))?;
        fs::write(path, port.address.port().to_string())?;
        Ok(port)
    }

    fn bind(port: u16) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        // A saved port may have connections in TIME_WAIT. A new one must have no other user.
        socket.set_reuse_address(port != 0)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())?;
        socket.set_reuse_address(true)?;
        Ok(Self {
            address: (socket.local_addr()?.as_socket()).ok_or(io::ErrorKind::AddrNotAvailable)?,
            _socket: socket,
        })
    }
}
