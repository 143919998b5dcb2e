//! A byte stream to a receiver or an autopilot, reopened whenever it fails or falls silent.

mod health;
mod lines;
mod route;

use std::fmt;
use std::io::{self, BufReader, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream, ToSocketAddrs, UdpSocket};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::Deserialize;
use serial2::SerialPort;
use socket2::{SockRef, TcpKeepalive};

use crate::essential_thread::spawn_essential_thread;

pub use health::LinkHealth;
pub(crate) use health::SILENCE_TIMEOUT;
pub(crate) use lines::{MAX_LINE_BYTES, read_lines};
pub(crate) use route::check_route_avoids_radio;

const RECONNECT_DELAY: Duration = Duration::from_millis(500);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const WRITE_TIMEOUT: Duration = Duration::from_millis(200);
/// Detects a TCP peer that lost power.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(6);
/// How often a silent connection is examined.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_DATAGRAM_BYTES: usize = 65_536;
/// The first of the ports above Linux's ephemeral range.
const MIN_SOURCE_PORT: u16 = 61_000;
const SOURCE_PORT_COUNT: u16 = 4;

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
    /// The node listens. It answers the device, or the latest sender until it knows which that is.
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

impl LinkAddress {
    /// Returns whether both name one serial device or UDP port, of which each would get a part.
    pub(crate) fn shares_port_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Serial { device, .. }, Self::Serial { device: other, .. }) => {
                let [device, other] =
                    [device, other].map(|path| path.canonicalize().unwrap_or(path.clone()));
                device == other
            }
            (Self::UdpIn(address), Self::UdpIn(other)) => {
                address.port() == other.port()
                    && (address == other
                        || address.ip().is_unspecified()
                        || other.ip().is_unspecified())
            }
            _ => false,
        }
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

pub(crate) type LinkReader<'a> = BufReader<ConnectionReader<'a>>;

pub(crate) struct LinkOptions {
    /// A read fails after this long without data. Without it, the peer need not send.
    pub silence_timeout: Option<Duration>,
    /// The link does not fall back to a route on this interface.
    pub radio_interface: Option<String>,
}

/// The sending side of a link, whose own thread connects and reads.
#[derive(Clone)]
pub(crate) struct Link {
    pub address: LinkAddress,
    pub health: LinkHealth,
    connection: Arc<Mutex<Option<Arc<Connection>>>>,
    radio_interface: Option<String>,
    is_closed: Arc<AtomicBool>,
}

impl Link {
    fn new(address: LinkAddress, radio_interface: Option<String>) -> Self {
        Self {
            address,
            health: LinkHealth::default(),
            connection: Arc::default(),
            radio_interface,
            is_closed: Arc::default(),
        }
    }

    /// Calls `read_connection` on a new thread for each connection. It returns when the stream ends.
    pub fn start(
        address: LinkAddress,
        options: LinkOptions,
        mut read_connection: impl FnMut(&Self, LinkReader<'_>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let link = Self::new(address, options.radio_interface);
        let sender = link.clone();
        // Nothing can be sent on `udpin` before something arrives.
        let expects_data =
            options.silence_timeout.is_some() || matches!(link.address, LinkAddress::UdpIn(_));
        spawn_essential_thread("link", move || {
            let mut source_port = None;
            loop {
                let started_at = Instant::now();
                let radio_interface = link.radio_interface.as_deref();
                let result = Connection::open(&link.address, radio_interface, &mut source_port)
                    .and_then(|connection| {
                        let connection = Arc::new(connection);
                        link.set_connection(Some(Arc::clone(&connection)));
                        link.health.record_opening(expects_data);
                        let reader = ConnectionReader {
                            link: &link,
                            connection: &connection,
                            silence_timeout: options.silence_timeout,
                        };
                        read_connection(&link, BufReader::with_capacity(MAX_DATAGRAM_BYTES, reader))
                    });
                link.set_connection(None);
                if link.is_closed.load(Ordering::Relaxed) {
                    break;
                }
                let error = result.err().unwrap_or(io::ErrorKind::UnexpectedEof.into());
                link.health
                    .record_failure(&link.address.to_string(), error.to_string());
                thread::sleep(RECONNECT_DELAY.saturating_sub(started_at.elapsed()));
            }
        })?;
        Ok(sender)
    }

    /// Ends the stream and the link's thread.
    pub fn close_link(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }

    /// Makes a `udpin` link answer the sender of the datagram that was read last, and no other.
    pub fn select_latest_sender(&self) {
        if let Some(Connection::UdpIn(_, senders)) = self.get_connection().as_deref() {
            let mut senders = senders.lock().unwrap_or_else(PoisonError::into_inner);
            senders.selected = senders.latest;
        }
    }

    /// Sends `bytes`, or drops them if the link is down or full. The reading thread reports failures.
    pub fn send_bytes(&self, bytes: &[u8]) {
        let Some(connection) = self.get_connection() else {
            return;
        };
        // The other sockets are connected, and fail once their source address is unplugged.
        if let Connection::UdpIn(_, senders) = &*connection
            && let Some(peer) = get_peer(senders)
            && let Err(error) = check_route_avoids_radio(peer.ip(), self.radio_interface.as_deref())
        {
            return self.health.record_problem(error.to_string());
        }
        let _ = connection.send_bytes(bytes);
    }

    fn get_connection(&self) -> Option<Arc<Connection>> {
        (self
            .connection
            .lock()
            .unwrap_or_else(PoisonError::into_inner))
        .clone()
    }

    fn set_connection(&self, connection: Option<Arc<Connection>>) {
        *self
            .connection
            .lock()
            .unwrap_or_else(PoisonError::into_inner) = connection;
    }
}

enum Connection {
    Serial(SerialPort),
    Tcp(TcpStream),
    UdpIn(UdpSocket, Mutex<Senders>),
    UdpOut(SourceSockets),
}

#[derive(Clone, Copy, Default)]
struct Senders {
    latest: Option<SocketAddr>,
    selected: Option<SocketAddr>,
}

fn get_peer(senders: &Mutex<Senders>) -> Option<SocketAddr> {
    let senders = senders.lock().unwrap_or_else(PoisonError::into_inner);
    senders.selected.or(senders.latest)
}

/// A socket on each source port that a `udpout` link may have used before a restart, because PX4
/// sends only to its first partner's. Another process may have held some of them then.
struct SourceSockets {
    sockets: Vec<UdpSocket>,
    /// The first socket that received. Until then, the first one sends.
    selected_index: OnceLock<usize>,
}

impl SourceSockets {
    /// `source_port` is the first port of the previous connection.
    /// The system chooses a port only if all are in use.
    fn open(address: SocketAddr, source_port: &mut Option<u16>) -> io::Result<Self> {
        let derived_ports = derive_source_ports(address).filter(|&port| Some(port) != *source_port);
        let mut sockets = Vec::new();
        for port in source_port.iter().copied().chain(derived_ports) {
            match connect_udp(address, port) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                result => sockets.push(result?),
            }
        }
        if sockets.is_empty() {
            sockets.push(connect_udp(address, 0)?);
        }
        *source_port = Some(sockets[0].local_addr()?.port());
        Ok(Self {
            sockets,
            selected_index: OnceLock::new(),
        })
    }

    fn get_socket(&self) -> &UdpSocket {
        &self.sockets[*self.selected_index.get().unwrap_or(&0)]
    }

    fn receive_bytes(&self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.selected_index.get().is_none() {
            let mut descriptors = Vec::from_iter(
                (self.sockets.iter()).map(|socket| PollFd::new(socket, PollFlags::IN)),
            );
            let timeout = Timespec::try_from(READ_TIMEOUT).map_err(io::Error::other)?;
            poll(&mut descriptors, Some(&timeout))?;
            let index = (descriptors.iter())
                .position(|descriptor| !descriptor.revents().is_empty())
                .ok_or(io::ErrorKind::TimedOut)?;
            self.selected_index.get_or_init(|| index);
        }
        self.get_socket().recv(buffer)
    }
}

/// Peers that differ only in the last byte of their address get disjoint ports.
fn derive_source_ports(address: SocketAddr) -> impl Iterator<Item = u16> {
    let host_byte = match address {
        SocketAddr::V4(address) => address.ip().octets()[3],
        SocketAddr::V6(address) => address.ip().octets()[15],
    };
    let block_count = (u16::MAX - MIN_SOURCE_PORT) / SOURCE_PORT_COUNT;
    let block_index = (address.port() % block_count + u16::from(host_byte) * 17) % block_count;
    (MIN_SOURCE_PORT + block_index * SOURCE_PORT_COUNT..).take(SOURCE_PORT_COUNT.into())
}

impl Connection {
    /// A `udpout` link keeps its `source_port` from one connection to the next.
    fn open(
        address: &LinkAddress,
        radio_interface: Option<&str>,
        source_port: &mut Option<u16>,
    ) -> io::Result<Self> {
        match address {
            LinkAddress::Serial { device, baud_rate } => {
                let mut port = SerialPort::open(device, *baud_rate)?;
                // Whatever waited in the driver's buffer is old, and would set the clock back.
                port.discard_buffers()?;
                port.set_read_timeout(READ_TIMEOUT)?;
                port.set_write_timeout(WRITE_TIMEOUT)?;
                Ok(Self::Serial(port))
            }
            LinkAddress::Tcp(address) => connect_tcp(address, radio_interface).map(Self::Tcp),
            LinkAddress::UdpIn(address) => Ok(Self::UdpIn(bind_udp(*address)?, Mutex::default())),
            LinkAddress::UdpOut(address) => {
                check_route_avoids_radio(address.ip(), radio_interface)?;
                SourceSockets::open(*address, source_port).map(Self::UdpOut)
            }
        }
    }

    fn send_bytes(&self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Serial(port) => port.write_all(bytes),
            Self::Tcp(stream) => (&*stream).write_all(bytes),
            Self::UdpIn(socket, senders) => {
                get_peer(senders).map_or(Ok(()), |peer| socket.send_to(bytes, peer).map(drop))
            }
            Self::UdpOut(sockets) => sockets.get_socket().send(bytes).map(drop),
        }
    }

    fn receive_bytes(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = match self {
            Self::Serial(port) => return port.read(buffer),
            Self::Tcp(stream) => return (&*stream).read(buffer),
            Self::UdpIn(socket, senders) => {
                let (length, sender) = socket.recv_from(buffer)?;
                senders
                    .lock()
                    .unwrap_or_else(PoisonError::into_inner)
                    .latest = Some(sender);
                length
            }
            Self::UdpOut(sockets) => sockets.receive_bytes(buffer)?,
        };
        // An empty datagram is not the end of the stream.
        (length > 0)
            .then_some(length)
            .ok_or(io::ErrorKind::WouldBlock.into())
    }

    /// A connected UDP socket keeps its source address when the route to its peer changes.
    fn check_route(&self) -> io::Result<()> {
        let Self::UdpOut(sockets) = self else {
            return Ok(());
        };
        let socket = sockets.get_socket();
        let current_ip = connect_udp(socket.peer_addr()?, 0)?.local_addr()?.ip();
        if current_ip != socket.local_addr()?.ip() {
            return Err(io::Error::other(format!(
                "the source address changed to {current_ip}"
            )));
        }
        Ok(())
    }
}

pub(crate) struct ConnectionReader<'a> {
    link: &'a Link,
    connection: &'a Connection,
    silence_timeout: Option<Duration>,
}

impl ConnectionReader<'_> {
    /// Returns false if `timeout` passes with nothing to read.
    pub fn wait_for_data(&self, timeout: Duration) -> io::Result<bool> {
        let descriptor = match self.connection {
            Connection::Serial(port) => port.as_fd(),
            Connection::Tcp(stream) => stream.as_fd(),
            Connection::UdpIn(socket, _) => socket.as_fd(),
            Connection::UdpOut(sockets) => sockets.get_socket().as_fd(),
        };
        let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
        Ok(poll(
            &mut [PollFd::new(&descriptor, PollFlags::IN)],
            Some(&timeout),
        )? > 0)
    }
}

impl Read for ConnectionReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let started_at = Instant::now();
        while !self.link.is_closed.load(Ordering::Relaxed) {
            match self.connection.receive_bytes(buffer) {
                Err(error) if is_transient(&error) => self.connection.check_route()?,
                Ok(length @ 1..) => {
                    self.link.health.record_data();
                    return Ok(length);
                }
                result => return result,
            }
            if let Some(timeout) = self.silence_timeout
                && started_at.elapsed() >= timeout
            {
                return Err(io::Error::other(format!("no data for {timeout:?}")));
            }
        }
        Ok(0)
    }
}

/// A TCP connection that timed out is dead, and its next read ends the stream.
fn is_transient(error: &io::Error) -> bool {
    use io::ErrorKind::{Interrupted, TimedOut, WouldBlock};
    matches!(error.kind(), Interrupted | TimedOut | WouldBlock)
}

fn bind_udp(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_read_timeout(Some(READ_TIMEOUT))?;
    socket.set_write_timeout(Some(WRITE_TIMEOUT))?;
    Ok(socket)
}

fn connect_udp(address: SocketAddr, source_port: u16) -> io::Result<UdpSocket> {
    let socket = bind_udp(match address {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, source_port).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, source_port).into(),
    })?;
    socket.connect(address)?;
    Ok(socket)
}

pub(crate) fn connect_tcp(
    address: impl ToSocketAddrs,
    radio_interface: Option<&str>,
) -> io::Result<TcpStream> {
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in address.to_socket_addrs()? {
        result = result.or_else(|_| {
            check_route_avoids_radio(address.ip(), radio_interface)?;
            TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)
        });
    }
    let stream = result?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(READ_TIMEOUT))?;
    stream.set_write_timeout(Some(WRITE_TIMEOUT))?;
    let socket = SockRef::from(&stream);
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL);
    socket.set_tcp_keepalive(&keepalive.with_interval(KEEPALIVE_INTERVAL))?;
    socket.set_tcp_user_timeout(Some(DEAD_PEER_TIMEOUT))?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::mpsc;

    use super::*;

    const OPTIONS: LinkOptions = LinkOptions {
        silence_timeout: Some(READ_TIMEOUT),
        radio_interface: None,
    };

    #[test]
    fn silent_connection_is_reopened() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = LinkAddress::Tcp(listener.local_addr().unwrap().to_string());
        let (sender, errors) = mpsc::channel();
        Link::start(address, OPTIONS, move |_, mut reader| {
            let error = reader.read(&mut [0]).unwrap_err();
            let _ = sender.send(error.to_string());
            Err(error)
        })
        .unwrap();
        for _ in 0..2 {
            let error = errors.recv_timeout(Duration::from_secs(60)).unwrap();
            assert_eq!(error, "no data for 500ms");
        }
    }

    #[test]
    fn udpout_link_has_the_same_source_port_after_a_restart() {
        // Another process may hold one peer's derived port.
        let senders = [(); 5].map(|()| {
            let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
            peer.set_read_timeout(Some(Duration::from_secs(60)))
                .unwrap();
            let address = LinkAddress::UdpOut(peer.local_addr().unwrap());
            [(); 2].map(|()| {
                let connection = Connection::open(&address, None, &mut None).unwrap();
                connection.send_bytes(b"request").unwrap();
                peer.recv_from(&mut [0; 16]).unwrap().1
            })
        });
        assert!(
            senders.iter().any(|[first, second]| first == second),
            "{senders:?}"
        );
    }

    #[test]
    fn udpout_link_is_heard_again_after_a_restart_that_finds_its_first_port_free() {
        // Another process may hold one peer's derived ports.
        let results = [(); 5].map(|()| {
            let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
            peer.set_read_timeout(Some(Duration::from_secs(60)))
                .unwrap();
            let peer_address = peer.local_addr().unwrap();
            let open_connection =
                || Connection::open(&LinkAddress::UdpOut(peer_address), None, &mut None).unwrap();
            let first_port = derive_source_ports(peer_address).next().unwrap();
            let obstacle = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, first_port));
            open_connection().send_bytes(b"request").unwrap();
            let partner = peer.recv_from(&mut [0; 16]).unwrap().1;
            drop(obstacle);

            let connection = open_connection();
            peer.send_to(b"position", partner).unwrap();
            let length = connection.receive_bytes(&mut [0; 16]).ok();
            connection.send_bytes(b"request").unwrap();
            (length, peer.recv_from(&mut [0; 16]).unwrap().1 == partner)
        });
        assert!(results.contains(&(Some(8), true)), "{results:?}");
    }

    #[test]
    fn reopened_udpout_link_keeps_its_source_port() {
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        peer.set_read_timeout(Some(Duration::from_secs(60)))
            .unwrap();
        let address = LinkAddress::UdpOut(peer.local_addr().unwrap());
        Link::start(address, OPTIONS, |link, mut reader| {
            link.send_bytes(b"request");
            reader.read(&mut [0]).map(drop)
        })
        .unwrap();
        let senders = [(); 3].map(|()| peer.recv_from(&mut [0; 16]).unwrap().1);
        // Another process may take the port during one reopening.
        assert!(
            senders[0] == senders[1] || senders[1] == senders[2],
            "{senders:?}"
        );
    }

    #[test]
    fn udpout_fails_once_its_source_address_is_not_the_routes() {
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        for (source_ip, expected_error) in [
            ([127, 0, 0, 1], "no data for 500ms"),
            ([127, 0, 0, 2], "the source address changed to 127.0.0.1"),
        ] {
            let socket = bind_udp((source_ip, 0).into()).unwrap();
            socket.connect(peer.local_addr().unwrap()).unwrap();
            let mut reader = ConnectionReader {
                link: &Link::new(LinkAddress::UdpOut(peer.local_addr().unwrap()), None),
                connection: &Connection::UdpOut(SourceSockets {
                    sockets: vec![socket],
                    selected_index: OnceLock::new(),
                }),
                silence_timeout: Some(READ_TIMEOUT),
            };
            assert_eq!(
                reader.read(&mut [0]).unwrap_err().to_string(),
                expected_error
            );
        }
    }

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
