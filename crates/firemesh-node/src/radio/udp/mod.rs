//! An IP radio, reached by UDP multicast, broadcast or unicast.

mod cipher;
mod config;
mod duplicates;
mod envelope;
mod interface;
mod network;
mod sockets;

use std::io;
use std::net::UdpSocket;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::Context;
use firemesh_types::{FrameType, HopKey, Monotonic, RadioProfile};

use super::pacer::Pacer;
use super::{BroadcastRepeater, FlushOutcome, Radio, RadioEvent};
use crate::clock::read_monotonic_clock;
use crate::udp_socket::{create_udp_socket, is_interface_missing};
use crate::warning::{print_message, print_warning};
use cipher::{DatagramCipher, Rejection};
pub use config::UdpConfig;
use duplicates::DuplicateDetector;
use envelope::{DatagramKey, ENVELOPE_BYTES};
use interface::{Interface, find_repeater};
use network::{NetworkMonitor, NetworkState};
use sockets::{ReceiveBuffer, open_sockets};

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
/// The host loops each multicast or broadcast datagram back at once, unless something blocks reception.
const ECHO_TIMEOUT: Duration = Duration::from_secs(3);
/// A failed send is reported for this long. A node sends at least every 2 s.
const SEND_ERROR_LIFETIME: Duration = Duration::from_secs(3);

pub struct UdpRadio {
    /// One for each destination, or none while they cannot be opened.
    sockets: Vec<UdpSocket>,
    /// It is never readable. The event loop waits on it while there is no other.
    idle_socket: UdpSocket,
    config: UdpConfig,
    profile: RadioProfile,
    network_states: Receiver<NetworkState>,
    /// The one that the sockets were opened on.
    interface: Option<Interface>,
    interface_repeater: Option<BroadcastRepeater>,
    problem: Option<String>,
    send_error: Option<(String, Monotonic)>,
    /// The time of the first datagram that was sent since any was received.
    unanswered_since: Option<Monotonic>,
    duplicate_detector: DuplicateDetector,
    /// It cuts a longer datagram short, which then fails authentication.
    buffer: ReceiveBuffer,
    cipher: DatagramCipher,
    /// Holds each frame with the key that was in use when it was queued.
    pacer: Pacer<DatagramKey>,
    next_receive_time: Monotonic,
    has_backlog: bool,
    undecryptable_count: u64,
}

impl UdpRadio {
    pub fn open(config: &UdpConfig) -> anyhow::Result<Self> {
        config.validate()?;
        let profile = RadioProfile {
            bitrate_bps: config.bitrate_bps / config.destinations.len() as u32,
            frame_overhead_bytes: PACKET_OVERHEAD_BYTES + config.link_overhead_bytes,
            has_send_reports: false,
            ..RadioProfile::default()
        };
        let mut monitor = NetworkMonitor::new(config.clone());
        let state = monitor.inspect_network().context("[radio.udp]")?;
        let mut radio = Self {
            sockets: Vec::new(),
            idle_socket: create_udp_socket(None)?.into(),
            config: config.clone(),
            profile,
            network_states: monitor.start_inspections()?,
            interface: None,
            interface_repeater: None,
            problem: None,
            send_error: None,
            unanswered_since: None,
            duplicate_detector: DuplicateDetector::default(),
            buffer: ReceiveBuffer::new(usize::from(profile.max_frame_bytes) + ENVELOPE_BYTES),
            cipher: DatagramCipher::new()?,
            pacer: Pacer::new(profile),
            next_receive_time: Monotonic::default(),
            has_backlog: false,
            undecryptable_count: 0,
        };
        radio.idle_socket.set_nonblocking(true)?;
        match radio.apply_network_state(state, read_monotonic_clock()) {
            // A radio can be plugged in, or get its address, after the node has started.
            Err(error) if !is_interface_missing(&error) => Err(error.context("[radio.udp]")),
            _ => Ok(radio),
        }
    }

    /// Opens the sockets again if they may be useless, and updates `problem`. Fails if they cannot be opened.
    fn apply_network_state(&mut self, state: NetworkState, now: Monotonic) -> anyhow::Result<()> {
        self.unanswered_since.take_if(|_| !state.expects_echo);
        let lacks_echo = (self.unanswered_since).is_some_and(|time| now >= time + ECHO_TIMEOUT);
        // A socket's binding and memberships end with its interface, even if one with the same index returns.
        let result =
            match self.sockets.is_empty() || state.interface != self.interface || lacks_echo {
                true => self.reopen_sockets(state.interface),
                false => Ok(()),
            };
        self.send_error.take_if(|(_, expiry)| now >= *expiry);
        let problem = (state.problem)
            .or_else(|| result.as_ref().err().map(|error| format!("{error:#}")))
            .or_else(|| self.send_error.clone().map(|(text, _)| text))
            .or_else(|| {
                lacks_echo.then(|| {
                    format!(
                        "nothing arrives at {}, not even the node's own datagrams; check listen and the firewall",
                        self.config.get_listen_address()
                    )
                })
            });
        if problem != self.problem {
            match &problem {
                Some(problem) => print_warning(format_args!("[radio.udp]: {problem}")),
                None => print_message("[radio.udp]: the problem has ended"),
            }
            self.problem = problem;
        }
        result
    }

    fn reopen_sockets(&mut self, interface: Option<Interface>) -> anyhow::Result<()> {
        // They hold the port.
        self.sockets.clear();
        let has_changed = std::mem::replace(&mut self.interface, interface) != self.interface;
        if has_changed {
            self.unanswered_since = None;
            self.interface_repeater = self.get_interface().and_then(find_repeater);
        }
        self.sockets = open_sockets(&self.config, self.get_interface())?;
        Ok(())
    }

    fn get_receive_socket(&self) -> &UdpSocket {
        self.sockets.first().unwrap_or(&self.idle_socket)
    }

    fn send_datagram(&mut self, now: Monotonic, datagram: &[u8]) {
        for (socket, destination) in self.sockets.iter().zip(&self.config.destinations) {
            match socket.send_to(datagram, destination) {
                Ok(_) => _ = self.unanswered_since.get_or_insert(now),
                // A frame that the interface refuses is lost like a jammed one.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => {
                    let text = format!("cannot send to {destination}: {error}");
                    self.send_error = Some((text, now + SEND_ERROR_LIFETIME));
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
        (self.interface.as_ref().map(|interface| &interface.name[..]))
            .or(self.config.interface.as_deref())
    }

    fn get_problem(&self) -> Option<&str> {
        self.problem.as_deref()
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
        self.get_receive_socket().as_fd()
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(RadioEvent<'_>)) -> io::Result<()> {
        let now = read_monotonic_clock();
        for datagram_count in 0..RECEIVE_BATCH_SIZE {
            let socket = self.sockets.first().unwrap_or(&self.idle_socket);
            let Ok((datagram, wait)) = self.buffer.read_datagram(socket) else {
                self.has_backlog = false;
                self.next_receive_time = match datagram_count {
                    0 => now,
                    1..FLOOD_DATAGRAM_COUNT => now + RECEIVE_INTERVAL,
                    _ => now + 3 * RECEIVE_INTERVAL,
                };
                return Ok(());
            };
            self.unanswered_since = None;
            match self.cipher.decrypt(datagram, now) {
                Ok((tag, frame)) => {
                    self.duplicate_detector.add_tag(tag);
                    deliver(RadioEvent::Arrival(
                        read_monotonic_clock().saturating_sub(wait),
                    ));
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
        if let Ok(state) = self.network_states.try_recv() {
            // `problem` has the error, and the next state brings another attempt.
            let _ = self.apply_network_state(state, now);
        }
        let mut datagrams = Vec::new();
        let outcome = self.pacer.release_frames(now, |frame, key| {
            datagrams.push(self.cipher.encrypt(key, &frame))
        });
        for datagram in datagrams {
            self.send_datagram(now, &datagram);
        }
        Ok(outcome)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddrV4};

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
            radio.sockets[0].local_addr().unwrap(),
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
        let config = UdpConfig {
            destinations: vec![peer.local_addr().unwrap().to_string().parse().unwrap()],
            listen: Some(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0)),
            ..UdpConfig::default()
        };
        let name_interface = |name: &str| UdpConfig {
            interface: Some(name.to_owned()),
            ..config.clone()
        };
        let mut radio = UdpRadio::open(&name_interface("missing0")).unwrap();
        assert!(radio.get_problem().unwrap().contains("missing0"));
        radio.load_hop_key(HopKey([1; 32]));
        let start = read_monotonic_clock();
        radio.transmit(vec![1], FrameType::Uplink);
        radio.flush(start).unwrap();
        radio.receive(&mut |event| panic!("{event:?}")).unwrap();

        let (sender, receiver) = std::sync::mpsc::channel();
        let state = NetworkMonitor::new(name_interface("lo")).inspect_network();
        sender.send(state.unwrap()).unwrap();
        radio.network_states = receiver;
        radio.transmit(vec![2; 100], FrameType::Uplink);
        radio.flush(start).unwrap();
        assert!(peer.recv(&mut [0; 200]).unwrap() > 100);
        assert_eq!(radio.get_problem(), None);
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
        peer.connect(radio.sockets[0].local_addr().unwrap())
            .unwrap();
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
        assert_eq!(sources[0], radio.sockets[0].local_addr().unwrap());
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
        peer.connect(radio.sockets[0].local_addr().unwrap())
            .unwrap();
        let mut revoked_devices = [(); 2].map(|()| DatagramCipher::new().unwrap());
        let mut received_count = 0;
        for _ in 0..4 {
            for device in &mut revoked_devices {
                let datagram = device.encrypt(fallback_key, b"");
                peer.send(&datagram).unwrap();
            }
            let mut count_frame = |event: RadioEvent<'_>| {
                received_count += usize::from(matches!(event, RadioEvent::Frame(_)));
            };
            radio.receive(&mut count_frame).unwrap();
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
