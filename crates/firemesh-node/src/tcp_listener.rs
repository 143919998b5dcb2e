//! The listening socket of the API and of the CoT output.

use std::io;
use std::net::{SocketAddr, TcpListener};

use socket2::{Domain, Socket, Type};

use crate::warning::ThrottledWarning;

/// As in the standard library.
const BACKLOG: i32 = 128;

/// Also binds an `address` that the host does not have yet, such as that of an unplugged tablet's
/// network. Clients reach it once it is assigned.
pub(crate) fn bind_tcp_listener(address: SocketAddr) -> io::Result<TcpListener> {
    match TcpListener::bind(address) {
        Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {}
        result => return result,
    }
    ThrottledWarning::default().print(format_args!(
        "this host does not have the address of {address}; the node listens once it does"
    ));
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    // Linux applies IP_FREEBIND to IPv6 sockets too.
    socket.set_freebind_v4(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}
