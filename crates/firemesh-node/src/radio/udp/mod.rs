//! An IP radio, reached by UDP multicast, broadcast or unicast.

mod cipher;
mod duplicates;
mod envelope;
mod interface;

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::num::{NonZeroU8, NonZeroU32};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use anyhow::Context;
use firemesh_types::{FrameType, HopKey, Monotonic, RadioProfile};
use rustix::net::{RecvFlags, recv};
use serde::Deserialize;
use socket2::{InterfaceIndexOrAddress, Socket};

use super::pacer::Pacer;
use super::{BroadcastRepeater, FlushOutcome, Radio, RadioEvent};
use crate::clock::read_monotonic_clock;
use crate::setting::{SettingError, ensure_setting};
use crate::udp_socket::{create_udp_socket, is_interface_missing};
use crate::warning::ThrottledWarning;
use cipher::{DatagramCipher, Rejection};
use duplicates::DuplicateDetector;
use envelope::{DatagramKey, ENVELOPE_BYTES};
use interface::{find_only_interface, find_repeater};

const DEFAULT_DESTINATION: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(239, 255, 70, 77), 7601);
const MAX_DESTINATION_COUNT: usize = 64;
const MIN_BITRATE_BPS: u32 = 10_000;
/// An 802.11 broadcast at 20 MHz: 40 bytes of framing, and 122 µs of interframe space, backoff and
/// preamble, which are 38 bytes at the default bit rate.
const DEFAULT_LINK_OVERHEAD_BYTES: u16 = 78;
const MAX_LINK_OVERHEAD_BYTES: u16 = 10_000;
const IP_AND_UDP_HEADER_BYTES: u16 = 28;
/// What an IP packet of this radio adds to its frame.
pub const PACKET_OVERHEAD_BYTES: u16 = IP_AND_UDP_HEADER_BYTES + ENVELOPE_BYTES as u16;
/// Datagrams read in one turn of the event loop, so that a flood cannot delay its timers.
const RECEIVE_BATCH_SIZE: usize = 256;
/// The least time between wake-ups for datagrams. A wake-up costs ten times what a datagram does
/// (journal/junk-cost.md). The first datagram after a silence is not delayed.
const RECEIVE_INTERVAL: Duration = Duration::from_millis(4);
/// This many datagrams in one read triple the interval. A 2.5 Mbit/s channel carries about 10.
const FLOOD_DATAGRAM_COUNT: usize = 32;
const RECEIVE_BUFFER_BYTES: usize = 1 << 20;
const REOPEN_INTERVAL: Duration = Duration::from_secs(1);

/// The `[radio.udp]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UdpConfig {
    /// Multicast groups, broadcast addresses or unicast peers. Each gets every frame.
    pub destinations: Vec<SocketAddrV4>,
    /// Defaults to every address, with the port of the first destination.
    pub listen: Option<SocketAddrV4>,
    /// Multicast and 255.255.255.255 need it unless the host has only one. Other destinations
    /// default to the routing table's choice.
    pub interface: Option<String>,
    pub multicast_ttl: NonZeroU8,
    /// Counts every copy of a frame, with all its headers.
    pub bitrate_bps: u32,
    /// What the radio adds to each IP packet: its headers, and its idle time at `bitrate_bps`.
    pub link_overhead_bytes: u16,
    /// False for radios that flood datagrams through the whole mesh by themselves.
    pub may_relay: bool,
    /// Has no effect. Configuration files of version 0.2 may hold it.
    pub congestion_control: Option<bool>,
}

impl Default for UdpConfig {
    fn default() -> Self {
        Self {
            destinations: vec![DEFAULT_DESTINATION],
            listen: None,
            interface: None,
            multicast_ttl: NonZeroU8::MIN,
            bitrate_bps: RadioProfile::default().bitrate_bps,
            link_overhead_bytes: DEFAULT_LINK_OVERHEAD_BYTES,
            may_relay: true,
            congestion_control: None,
        }
    }
}

pub struct UdpRadio {
    /// It receives, and sends to the first destination.
    socket: UdpSocket,
    /// One for each further destination. Datagrams for a host that is off wait for its link address
    /// in their socket's send buffer, which must not be that of a running host.
    send_sockets: Vec<UdpSocket>,
    /// Set from a failed send until the socket is known to match the interface.
    reopen_at: Option<Monotonic>,
    /// False until the interface and its address have existed. `socket` is unbound until then.
    is_open: bool,
    config: UdpConfig,
    profile: RadioProfile,
    interface_repeater: Option<BroadcastRepeater>,
    duplicate_detector: DuplicateDetector,
    cipher: DatagramCipher,
    /// Holds each frame with the key that was in use when it was queued.
    pacer: Pacer<DatagramKey>,
    next_receive_time: Monotonic,
    has_backlog: bool,
    undecryptable_count: u64,
    warning: ThrottledWarning,
}

impl UdpConfig {
    pub(crate) fn validate(&self) -> Result<(), SettingError> {
        let destination_count = self.destinations.len();
        ensure_setting!(
            "radio.udp.destinations",
            (1..=MAX_DESTINATION_COUNT).contains(&destination_count),
            "[radio.udp] has {destination_count} destinations; expected 1 to {MAX_DESTINATION_COUNT}"
        );
        ensure_setting!(
            "radio.udp.bitrate_bps",
            self.bitrate_bps >= MIN_BITRATE_BPS,
            "[radio.udp] bitrate_bps is {}; expected at least {MIN_BITRATE_BPS}",
            self.bitrate_bps
        );
        ensure_setting!(
            "radio.udp.link_overhead_bytes",
            self.link_overhead_bytes <= MAX_LINK_OVERHEAD_BYTES,
            "[radio.udp] link_overhead_bytes is {}; expected at most {MAX_LINK_OVERHEAD_BYTES}",
            self.link_overhead_bytes
        );
        Ok(())
    }
}

impl UdpRadio {
    pub fn open(config: &UdpConfig) -> anyhow::Result<Self> {
        let destination_count = config.destinations.len();
        config.validate()?;
        let profile = RadioProfile {
            bitrate_bps: config.bitrate_bps / destination_count as u32,
            frame_overhead_bytes: PACKET_OVERHEAD_BYTES + config.link_overhead_bytes,
            has_send_reports: false,
            ..RadioProfile::default()
        };
        let mut config = config.clone();
        let mut warning = ThrottledWarning::default();
        let sockets = match open_sockets(&mut config) {
            // A radio can be plugged in, or get its address, after the node has started.
            Err(error) if is_interface_missing(&error) => {
                warning.print(format_args!(
                    "[radio.udp]: {error:#}; the node waits for the radio"
                ));
                None
            }
            result => Some(result.context("[radio.udp]")?),
        };
        let is_open = sockets.is_some();
        let (socket, send_sockets) = match sockets {
            Some(sockets) => sockets,
            None => (create_socket(&UdpConfig::default())?.into(), Vec::new()),
        };
        Ok(Self {
            socket,
            send_sockets,
            reopen_at: (!is_open).then(Monotonic::default),
            is_open,
            interface_repeater: config.interface.as_deref().and_then(find_repeater),
            duplicate_detector: DuplicateDetector::default(),
            config,
            profile,
            cipher: DatagramCipher::new()?,
            pacer: Pacer::new(profile),
            next_receive_time: Monotonic::default(),
            has_backlog: false,
            undecryptable_count: 0,
            warning,
        })
    }

    /// A radio that is plugged in again gets a new interface index, and a socket's binding and
    /// multicast memberships name the old one.
    fn reopen_socket(&mut self, now: Monotonic) {
        self.reopen_at = None;
        match open_sockets(&mut self.config) {
            Ok(sockets) => {
                (self.socket, self.send_sockets) = sockets;
                self.is_open = true;
                self.interface_repeater = self.config.interface.as_deref().and_then(find_repeater);
            }
            Err(error) if !self.is_open => {
                (self.warning).print(format_args!(
                    "[radio.udp]: {error:#}; the node waits for the radio"
                ));
                self.reopen_at = Some(now + REOPEN_INTERVAL);
            }
            // The current socket holds the address, so it is still bound to the right interface.
            Err(error)
                if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::AddrInUse) => {}
            Err(_) => self.reopen_at = Some(now + REOPEN_INTERVAL),
        }
    }

    fn send_datagram(&mut self, now: Monotonic, datagram: &[u8]) {
        let sockets = std::iter::once(&self.socket).chain(&self.send_sockets);
        for (socket, destination) in sockets.zip(&self.config.destinations) {
            // A frame that the interface refuses is lost like a jammed one.
            if let Err(error) = socket.send_to(datagram, destination) {
                (self.warning).print(format_args!("cannot send to {destination}: {error}"));
                if error.kind() != io::ErrorKind::WouldBlock {
                    self.reopen_at.get_or_insert(now + REOPEN_INTERVAL);
                }
            }
        }
    }
}

impl Radio for UdpRadio {
    fn get_profile(&self) -> RadioProfile {
        self.profile
    }

    fn get_interface(&self) -> Option<&str> {
        self.config.interface.as_deref()
    }

    fn may_relay(&self) -> bool {
        self.config.may_relay
    }

    fn get_broadcast_repeater(&self) -> Option<BroadcastRepeater> {
        let has_duplicates = self.duplicate_detector.has_many_duplicates();
        (self.interface_repeater)
            .or(has_duplicates.then_some(BroadcastRepeater::DuplicateDatagrams))
    }

    fn get_socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(RadioEvent<'_>)) -> io::Result<()> {
        let now = read_monotonic_clock();
        // A longer datagram is cut short, and then fails authentication.
        let mut buffer = vec![0; usize::from(self.profile.max_frame_bytes) + ENVELOPE_BYTES];
        for datagram_count in 0..RECEIVE_BATCH_SIZE {
            let Ok((length, _)) = recv(&self.socket, &mut buffer[..], RecvFlags::empty()) else {
                self.has_backlog = false;
                self.next_receive_time = match datagram_count {
                    0 => now,
                    1..FLOOD_DATAGRAM_COUNT => now + RECEIVE_INTERVAL,
                    _ => now + 3 * RECEIVE_INTERVAL,
                };
                return Ok(());
            };
            match self.cipher.decrypt(&buffer[..length], now) {
                Ok((tag, frame)) => {
                    self.duplicate_detector.add_tag(tag);
                    deliver(RadioEvent::Frame(frame));
                }
                Err(Rejection::Undecryptable) => self.undecryptable_count += 1,
                Err(Rejection::Echo) => {}
            }
        }
        (self.next_receive_time, self.has_backlog) = (now, true);
        Ok(())
    }

    fn get_next_receive_time(&self) -> Monotonic {
        self.next_receive_time
    }

    fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    fn get_undecryptable_count(&self) -> u64 {
        self.undecryptable_count
    }

    fn transmit(&mut self, frame: Vec<u8>, frame_type: FrameType) {
        match self.cipher.select_key(frame_type) {
            Some(key) => self.pacer.push_frame(frame, key),
            None => self.pacer.refuse_frame(),
        }
    }

    fn load_hop_key(&mut self, hop_key: HopKey) {
        self.cipher
            .load_current_key(hop_key, read_monotonic_clock());
    }

    fn load_fallback_hop_key(&mut self, hop_key: HopKey) {
        self.cipher.load_fallback_key(hop_key);
    }

    fn flush(&mut self, now: Monotonic) -> io::Result<FlushOutcome> {
        if self.reopen_at.is_some_and(|time| time <= now) {
            self.reopen_socket(now);
        }
        let (mut datagrams, is_open) = (Vec::new(), self.is_open);
        let outcome = self.pacer.release_frames(now, |frame, key| {
            datagrams.push(self.cipher.encrypt(key, &frame))
        });
        for datagram in datagrams.into_iter().filter(|_| is_open) {
            self.send_datagram(now, &datagram);
        }
        Ok(outcome)
    }
}

/// Sets `config.interface` if it is needed and the host has only one.
fn open_sockets(config: &mut UdpConfig) -> anyhow::Result<(UdpSocket, Vec<UdpSocket>)> {
    // These name no network, so the kernel would send them by the default route.
    let needs_interface = (config.destinations.iter().map(SocketAddrV4::ip))
        .any(|address| address.is_multicast() || address.is_broadcast());
    if needs_interface && config.interface.is_none() {
        config.interface = find_only_interface()?;
    }
    Ok((open_socket(config)?, open_send_sockets(config)?))
}

fn create_socket(config: &UdpConfig) -> anyhow::Result<Socket> {
    let socket = create_udp_socket(config.interface.as_deref())?;
    socket.set_nonblocking(true)?;
    socket.set_multicast_ttl_v4(config.multicast_ttl.get().into())?;
    Ok(socket)
}

/// They send from the address of `listen`, and from any free port.
fn open_send_sockets(config: &UdpConfig) -> anyhow::Result<Vec<UdpSocket>> {
    let address = (config.listen).map_or(Ipv4Addr::UNSPECIFIED, |listen| *listen.ip());
    let open_send_socket = |_| {
        let socket = create_socket(config)?;
        // Nothing reads it.
        socket.set_recv_buffer_size(0)?;
        socket.bind(&SocketAddrV4::new(address, 0).into())?;
        Ok(socket.into())
    };
    config.destinations[1..]
        .iter()
        .map(open_send_socket)
        .collect()
}

fn open_socket(config: &UdpConfig) -> anyhow::Result<UdpSocket> {
    let socket = create_socket(config)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    let interface_index = socket.device_index_v4()?.map_or(0, NonZeroU32::get);
    let addresses = config.destinations.iter().map(SocketAddrV4::ip);
    for group in addresses.filter(|address| address.is_multicast()) {
        // Several nodes of one machine may then share the group's port.
        socket.set_reuse_address(true)?;
        socket
            .join_multicast_v4_n(group, &InterfaceIndexOrAddress::Index(interface_index))
            .with_context(|| format!("cannot join {group}; set interface to the radio's"))?;
    }
    let default_address = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, config.destinations[0].port());
    let address = config.listen.unwrap_or(default_address);
    socket
        .bind(&address.into())
        .with_context(|| format!("cannot listen on {address}"))?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_read_that_finds_datagrams_defers_the_next_and_foreign_ones_are_counted() {
        let mut radio = UdpRadio::open(&UdpConfig {
            destinations: vec![SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0)],
            listen: Some(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0)),
            ..UdpConfig::default()
        })
        .unwrap();
        radio.load_hop_key(HopKey([1; 32]));
        let key = radio.cipher.select_key(FrameType::Uplink).unwrap();
        let echo = radio.cipher.encrypt(key, b"own");
        let (peer, address) = (
            UdpSocket::bind("127.0.0.1:0").unwrap(),
            radio.socket.local_addr().unwrap(),
        );
        for datagram in [&echo[..], b"junk", b""] {
            peer.send_to(datagram, address).unwrap();
        }
        let start = read_monotonic_clock();
        radio.receive(&mut |event| panic!("{event:?}")).unwrap();
        assert_eq!(radio.get_undecryptable_count(), 2);
        assert!(radio.get_next_receive_time() >= start + RECEIVE_INTERVAL);
        radio.receive(&mut |event| panic!("{event:?}")).unwrap();
        assert!(radio.get_next_receive_time() <= read_monotonic_clock());
    }

    #[test]
    fn radio_opens_without_its_interface_and_uses_it_once_it_exists() {
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        peer.set_read_timeout(Some(Duration::from_secs(20)))
            .unwrap();
        let mut radio = UdpRadio::open(&UdpConfig {
            interface: Some("missing0".to_owned()),
            destinations: vec![SocketAddrV4::new(
                Ipv4Addr::LOCALHOST,
                peer.local_addr().unwrap().port(),
            )],
            listen: Some(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0)),
            ..UdpConfig::default()
        })
        .unwrap();
        radio.load_hop_key(HopKey([1; 32]));
        let start = read_monotonic_clock();
        radio.transmit(vec![1], FrameType::Uplink);
        radio.flush(start).unwrap();
        radio.receive(&mut |event| panic!("{event:?}")).unwrap();

        radio.config.interface = None;
        radio.transmit(vec![2; 100], FrameType::Uplink);
        radio.flush(start + REOPEN_INTERVAL).unwrap();
        assert!(peer.recv(&mut [0; 200]).unwrap() > 100);
    }

    #[test]
    fn repeated_datagrams_are_reported_while_they_last_and_repeated_frames_are_not() {
        let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0);
        let mut radio = UdpRadio::open(&UdpConfig {
            destinations: vec![address],
            listen: Some(address),
            ..UdpConfig::default()
        })
        .unwrap();
        assert_eq!(radio.get_profile().frame_overhead_bytes, 115);
        radio.load_hop_key(HopKey([1; 32]));
        let key = radio.cipher.select_key(FrameType::Relay).unwrap();
        let (peer, mut cipher) = (
            UdpSocket::bind(address).unwrap(),
            DatagramCipher::new().unwrap(),
        );
        peer.connect(radio.socket.local_addr().unwrap()).unwrap();
        let repeaters = [1, 2, 1].map(|copy_count| {
            for _ in 0..150 {
                let datagram = cipher.encrypt(key, b"frame");
                for _ in 0..copy_count {
                    peer.send(&datagram).unwrap();
                }
                radio.receive(&mut |_| {}).unwrap();
            }
            radio.get_broadcast_repeater()
        });
        assert_eq!(
            repeaters,
            [None, Some(BroadcastRepeater::DuplicateDatagrams), None]
        );
    }

    /// Loopback resolves no link address, so only the separation of the send buffers can be shown.
    #[test]
    fn each_destination_has_a_socket_of_its_own() {
        let peers = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let to_address = |port| SocketAddrV4::new(Ipv4Addr::LOCALHOST, port);
        let ports = peers.iter().map(|peer| peer.local_addr().unwrap().port());
        let mut radio = UdpRadio::open(&UdpConfig {
            destinations: ports.map(to_address).collect(),
            listen: Some(to_address(0)),
            ..UdpConfig::default()
        })
        .unwrap();
        radio.load_hop_key(HopKey([1; 32]));
        radio.transmit(vec![0; 100], FrameType::Relay);
        radio.flush(read_monotonic_clock()).unwrap();
        let sources = peers.map(|peer| peer.recv_from(&mut [0; 2048]).unwrap().1);
        assert_eq!(sources[0], radio.socket.local_addr().unwrap());
        assert_eq!(std::collections::BTreeSet::from(sources).len(), 3);
    }

    #[test]
    fn late_datagrams_under_the_fallback_key_delay_no_frame() {
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        let port = peer.local_addr().unwrap().port();
        let mut radio = UdpRadio::open(&UdpConfig {
            destinations: vec![SocketAddrV4::new(Ipv4Addr::LOCALHOST, port)],
            listen: Some(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0)),
            ..UdpConfig::default()
        })
        .unwrap();
        radio.load_fallback_hop_key(HopKey([2; 32]));
        let fallback_key = radio.cipher.select_key(FrameType::Record).unwrap();
        radio.load_hop_key(HopKey([1; 32]));
        peer.connect(radio.socket.local_addr().unwrap()).unwrap();
        let mut revoked_devices = [(); 2].map(|()| DatagramCipher::new().unwrap());
        let mut received_count = 0;
        for _ in 0..4 {
            for device in &mut revoked_devices {
                let datagram = device.encrypt(fallback_key, b"");
                peer.send(&datagram).unwrap();
            }
            radio.receive(&mut |_| received_count += 1).unwrap();
            std::thread::sleep(Duration::from_millis(100));
            radio.transmit(vec![0; 100], FrameType::Relay);
            let expected = FlushOutcome {
                sent_frame_count: 1,
                next_flush: None,
            };
            assert_eq!(radio.flush(read_monotonic_clock()).unwrap(), expected);
            assert_eq!(peer.recv(&mut [0; 2048]).unwrap(), 100 + 9);
        }
        assert_eq!(received_count, 8);
    }
}
