//! A byte stream to a receiver or an autopilot, reopened whenever it fails.

use std::fmt;
use std::io::{self, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use serde::Deserialize;
use serial2::SerialPort;
use socket2::{SockRef, TcpKeepalive};

use crate::warning::ThrottledWarning;

const RECONNECT_DELAY: Duration = Duration::from_millis(500);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const WRITE_TIMEOUT: Duration = Duration::from_millis(200);
/// Detects a TCP peer that lost power. A peer that is only silent stays connected.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(6);
const SERIAL_SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_DATAGRAM_BYTES: usize = 65_536;

/// Where a device is, in the notation of MAVLink tools.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum LinkAddress {
    Serial {
        device: PathBuf,
        baud_rate: u32,
    },
    /// The node connects to `HOST:PORT`.
    Tcp(String),
    /// The node listens, and answers the latest sender.
    UdpIn(SocketAddr),
    /// The node sends first.
    UdpOut(SocketAddr),
}

impl TryFrom<String> for LinkAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse = || {
            let (scheme, target) = text.trim().split_once(':')?;
            let (name, number) = target.rsplit_once(':')?;
            match scheme.to_ascii_lowercase().as_str() {
                "serial" if name.starts_with('/') => Some(Self::Serial {
                    device: name.into(),
                    baud_rate: number.parse().ok().filter(|&baud_rate| baud_rate > 0)?,
                }),
                "tcp" if !name.is_empty() && number.parse::<u16>().is_ok() => {
                    Some(Self::Tcp(target.to_owned()))
                }
                "udpin" => target.parse().ok().map(Self::UdpIn),
                "udpout" => target.parse().ok().map(Self::UdpOut),
                _ => None,
            }
        };
        parse().ok_or_else(|| {
            format!(
                "link {text:?} is not serial:/DEVICE:BAUD, tcp:HOST:PORT, udpin:IP:PORT or \
                 udpout:IP:PORT"
            )
        })
    }
}

impl fmt::Display for LinkAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Serial { device, baud_rate } => {
                write!(formatter, "serial:{}:{baud_rate}", device.display())
            }
            Self::Tcp(address) => write!(formatter, "tcp:{address}"),
            Self::UdpIn(address) => write!(formatter, "udpin:{address}"),
            Self::UdpOut(address) => write!(formatter, "udpout:{address}"),
        }
    }
}

pub(crate) type LinkReader<'a> = BufReader<&'a Connection>;

/// The sending side of a link, whose own thread connects and reads.
#[derive(Clone)]
pub(crate) struct Link {
    pub address: LinkAddress,
    connection: Arc<Mutex<Option<Arc<Connection>>>>,
}

impl Link {
    /// Calls `read_connection` on a new thread for each connection. It returns when the stream ends.
    pub fn start(
        address: LinkAddress,
        mut read_connection: impl FnMut(&Self, LinkReader<'_>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let link = Self {
            address,
            connection: Arc::default(),
        };
        let sender = link.clone();
        thread::Builder::new().name("link".into()).spawn(move || {
            let mut warning = ThrottledWarning::default();
            loop {
                let result = Connection::open(&link.address).and_then(|connection| {
                    let connection = Arc::new(connection);
                    link.set_connection(Some(Arc::clone(&connection)));
                    let reader = BufReader::with_capacity(MAX_DATAGRAM_BYTES, &*connection);
                    read_connection(&link, reader)
                });
                link.set_connection(None);
                let error = result.err().unwrap_or(io::ErrorKind::UnexpectedEof.into());
                warning.print(format_args!("{}: {error}; reconnecting", link.address));
                thread::sleep(RECONNECT_DELAY);
            }
        })?;
        Ok(sender)
    }

    /// Sends `bytes`, or drops them if the link is down or full. The reading thread reports failures.
    pub fn send_bytes(&self, bytes: &[u8]) {
        if let Some(connection) = &*self
            .connection
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
        {
            let _ = connection.send_bytes(bytes);
        }
    }

    fn set_connection(&self, connection: Option<Arc<Connection>>) {
        *self
            .connection
            .lock()
            .unwrap_or_else(PoisonError::into_inner) = connection;
    }
}

pub(crate) enum Connection {
    Serial(SerialPort),
    Tcp(TcpStream),
    UdpIn(UdpSocket, Mutex<Option<SocketAddr>>),
    UdpOut(UdpSocket),
}

impl Connection {
    fn open(address: &LinkAddress) -> io::Result<Self> {
        match address {
            LinkAddress::Serial { device, baud_rate } => {
                let mut port = SerialPort::open(device, *baud_rate)?;
                // Whatever waited in the driver's buffer is old, and would set the clock back.
                port.discard_buffers()?;
                port.set_read_timeout(SERIAL_SILENCE_TIMEOUT)?;
                port.set_write_timeout(WRITE_TIMEOUT)?;
                Ok(Self::Serial(port))
            }
            LinkAddress::Tcp(address) => connect_tcp(address).map(Self::Tcp),
            LinkAddress::UdpIn(address) => {
                Ok(Self::UdpIn(UdpSocket::bind(address)?, Mutex::default()))
            }
            LinkAddress::UdpOut(address) => {
                let socket = match address {
                    SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
                    SocketAddr::V6(_) => UdpSocket::bind((std::net::Ipv6Addr::UNSPECIFIED, 0))?,
                };
                socket.connect(address)?;
                Ok(Self::UdpOut(socket))
            }
        }
    }

    fn send_bytes(&self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Serial(port) => port.write_all(bytes),
            Self::Tcp(stream) => (&*stream).write_all(bytes),
            Self::UdpIn(socket, peer) => {
                let peer = *peer.lock().unwrap_or_else(PoisonError::into_inner);
                peer.map_or(Ok(()), |peer| socket.send_to(bytes, peer).map(drop))
            }
            Self::UdpOut(socket) => socket.send(bytes).map(drop),
        }
    }
}

impl Read for &Connection {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let length = match self {
                Connection::Serial(port) => return port.read(buffer),
                Connection::Tcp(stream) => return (&*stream).read(buffer),
                Connection::UdpIn(socket, peer) => {
                    let (length, sender) = socket.recv_from(buffer)?;
                    *peer.lock().unwrap_or_else(PoisonError::into_inner) = Some(sender);
                    length
                }
                Connection::UdpOut(socket) => socket.recv(buffer)?,
            };
            // An empty datagram is not the end of the stream.
            if length > 0 {
                return Ok(length);
            }
        }
    }
}

fn connect_tcp(address: &str) -> io::Result<TcpStream> {
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in address.to_socket_addrs()? {
        result = result.or_else(|_| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
    }
    let stream = result?;
    stream.set_nodelay(true)?;
    stream.set_write_timeout(Some(WRITE_TIMEOUT))?;
    let socket = SockRef::from(&stream);
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL);
    socket.set_tcp_keepalive(&keepalive.with_interval(KEEPALIVE_INTERVAL))?;
    socket.set_tcp_user_timeout(Some(DEAD_PEER_TIMEOUT))?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_parse_and_print_alike() {
        for text in [
            "serial:/dev/serial/by-path/usb-0:1.2:1.0:57600",
            "tcp:localhost:5760",
            "udpin:127.0.0.1:14540",
            "udpout:[::1]:14550",
        ] {
            let address = LinkAddress::try_from(text.to_owned()).unwrap();
            assert_eq!(address.to_string(), text);
        }
        for text in [
            "/dev/ttyUSB0",
            "serial:/dev/ttyUSB0",
            "tcp::1",
            "udp:127.0.0.1:1",
        ] {
            assert!(LinkAddress::try_from(text.to_owned()).is_err(), "{text}");
        }
    }
}
