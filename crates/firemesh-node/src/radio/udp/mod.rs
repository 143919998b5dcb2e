//! An IP radio, reached by UDP multicast, broadcast or unicast.

mod cipher;
mod delay;

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::num::{NonZeroU8, NonZeroU32};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use anyhow::{Context, ensure};
use firemesh_types::{FrameType, HopKey, Monotonic, RADIO_QUEUE_CAPACITY, RadioProfile};
use rustix::net::{RecvFlags, recv};
use serde::Deserialize;
use socket2::InterfaceIndexOrAddress;

use super::{FlushOutcome, Radio, RadioEvent};
use crate::clock::read_monotonic_clock;
use crate::udp_socket::create_udp_socket;
use crate::warning::ThrottledWarning;
use cipher::{CIPHER_OVERHEAD_BYTES, DatagramCipher, Plaintext, REPORT_BYTES};
use delay::WaitEstimator;

const DEFAULT_DESTINATION: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(239, 255, 70, 77), 7601);
const MAX_DESTINATION_COUNT: usize = 64;
const MIN_BITRATE_BPS: u32 = 10_000;
const IP_AND_UDP_HEADER_BYTES: u16 = 28;
/// A late wake-up may be made up for by this much, so that it does not lower the bit rate.
const MAX_BURST: Duration = Duration::from_millis(2);
/// Datagrams read in one turn of the event loop, so that a flood cannot starve its timers.
const RECEIVE_BATCH_SIZE: usize = 256;
/// The least time between wake-ups for datagrams. A wake-up costs ten times what a datagram does
/// (journal/junk-cost.md). The first datagram after a silence is not delayed.
const RECEIVE_INTERVAL: Duration = Duration::from_millis(4);
/// This many datagrams in one read triple the interval. A 2.5 Mbit/s channel carries about 10.
const FLOOD_DATAGRAM_COUNT: usize = 32;
const RECEIVE_BUFFER_BYTES: usize = 1 << 20;
/// The estimate of a wait changes while it lasts.
const WAIT_CHECK_INTERVAL: Duration = Duration::from_millis(8);
const REOPEN_INTERVAL: Duration = Duration::from_secs(1);

/// The `[radio.udp]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UdpConfig {
    /// Multicast groups, broadcast addresses or unicast peers. Each gets every frame.
    pub destinations: Vec<SocketAddrV4>,
    /// Defaults to every address, with the port of the first destination.
    pub listen: Option<SocketAddrV4>,
    /// Defaults to the routing table's choice.
    pub interface: Option<String>,
    pub multicast_ttl: NonZeroU8,
    /// Counts every copy of a frame, with all its headers.
    pub bitrate_bps: u32,
    /// What the radio adds to each IP packet.
    pub link_overhead_bytes: u8,
    /// False for radios that flood datagrams through the whole mesh by themselves.
    pub may_relay: bool,
    /// Whether to slow down while neighbours' datagrams arrive late.
    pub congestion_control: bool,
}

impl Default for UdpConfig {
    fn default() -> Self {
        Self {
            destinations: vec![DEFAULT_DESTINATION],
            listen: None,
            interface: None,
            multicast_ttl: NonZeroU8::MIN,
            bitrate_bps: RadioProfile::default().bitrate_bps,
            link_overhead_bytes: 14,
            may_relay: true,
            congestion_control: true,
        }
    }
}

pub struct UdpRadio {
    socket: UdpSocket,
    /// Set from a failed send until the socket is known to match the interface.
    reopen_at: Option<Monotonic>,
    config: UdpConfig,
    profile: RadioProfile,
    cipher: DatagramCipher,
    wait_estimator: WaitEstimator,
    /// Each frame with the key that was in use when it was queued.
    queue: VecDeque<(HopKey, Vec<u8>)>,
    refused_frame_count: usize,
    /// When the frames sent so far have left the air, at the configured bit rate.
    idle_at: Monotonic,
    /// When the last frame was sent, while it is presumed to wait in the radio's own queue.
    waiting_since: Option<Monotonic>,
    /// Every unread datagram has arrived since.
    socket_emptied_at: Monotonic,
    next_receive_time: Monotonic,
    has_backlog: bool,
    undecryptable_count: u64,
    warning: ThrottledWarning,
}

impl UdpRadio {
    pub fn open(config: &UdpConfig) -> anyhow::Result<Self> {
        let destination_count = config.destinations.len();
        ensure!(
            (1..=MAX_DESTINATION_COUNT).contains(&destination_count),
            "[radio.udp] has {destination_count} destinations; expected 1 to {MAX_DESTINATION_COUNT}"
        );
        ensure!(
            config.bitrate_bps >= MIN_BITRATE_BPS,
            "[radio.udp] bitrate_bps is {}; expected at least {MIN_BITRATE_BPS}",
            config.bitrate_bps
        );
        Ok(Self {
            socket: open_socket(config).context("[radio.udp]")?,
            reopen_at: None,
            config: config.clone(),
            profile: RadioProfile {
                bitrate_bps: config.bitrate_bps / destination_count as u32,
                frame_overhead_bytes: CIPHER_OVERHEAD_BYTES as u16
                    + IP_AND_UDP_HEADER_BYTES
                    + u16::from(config.link_overhead_bytes),
                has_send_reports: false,
                ..RadioProfile::default()
            },
            cipher: DatagramCipher::new(read_monotonic_clock())?,
            wait_estimator: WaitEstimator::new(),
            queue: VecDeque::new(),
            refused_frame_count: 0,
            idle_at: Monotonic::default(),
            waiting_since: None,
            socket_emptied_at: Monotonic::default(),
            next_receive_time: Monotonic::default(),
            has_backlog: false,
            undecryptable_count: 0,
            warning: ThrottledWarning::default(),
        })
    }

    /// A radio that is plugged in again gets a new interface index, and a socket's binding and
    /// multicast memberships name the old one.
    fn reopen_socket(&mut self, now: Monotonic) {
        self.reopen_at = None;
        match open_socket(&self.config) {
            Ok(socket) => self.socket = socket,
            // The current socket holds the address, so it is still bound to the right interface.
            Err(error)
                if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::AddrInUse) => {}
            Err(_) => self.reopen_at = Some(now + REOPEN_INTERVAL),
        }
    }

    fn compute_airtime(&self, frame_bytes: usize) -> Duration {
        let bit_count = 8 * (frame_bytes as u64 + u64::from(self.profile.frame_overhead_bytes));
        Duration::from_micros((bit_count * 1_000_000).div_ceil(self.profile.bitrate_bps.into()))
    }

    fn send_datagram(&mut self, now: Monotonic, datagram: &[u8]) {
        for destination in &self.config.destinations {
            // A frame that the interface refuses is lost like a jammed one.
            if let Err(error) = self.socket.send_to(datagram, destination) {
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

    fn may_relay(&self) -> bool {
        self.config.may_relay
    }

    fn get_socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(RadioEvent<'_>)) -> io::Result<()> {
        let now = read_monotonic_clock();
        // A longer datagram is cut short, and then fails authentication.
        let mut buffer =
            vec![
                0;
                usize::from(self.profile.max_frame_bytes) + REPORT_BYTES + CIPHER_OVERHEAD_BYTES
            ];
        for datagram_count in 0..RECEIVE_BATCH_SIZE {
            let Ok((length, _)) = recv(&self.socket, &mut buffer[..], RecvFlags::empty()) else {
                (self.socket_emptied_at, self.has_backlog) = (now, false);
                self.next_receive_time = match datagram_count {
                    0 => now,
                    1..FLOOD_DATAGRAM_COUNT => now + RECEIVE_INTERVAL,
                    _ => now + 3 * RECEIVE_INTERVAL,
                };
                return Ok(());
            };
            let datagram = &buffer[..length];
            match self.cipher.decrypt(datagram, now) {
                Some(Plaintext {
                    stamp,
                    frame,
                    own_delay,
                }) => {
                    if self.config.congestion_control {
                        // A datagram can arrive during this loop, so `now` is no upper bound.
                        let arrival = self.socket_emptied_at..read_monotonic_clock();
                        self.wait_estimator.add_datagram(stamp, own_delay, arrival);
                    }
                    deliver(RadioEvent::Frame(frame));
                }
                None => self.undecryptable_count += u64::from(!self.cipher.is_echo(datagram)),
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
        if self.queue.len() < RADIO_QUEUE_CAPACITY
            && frame.len() <= usize::from(self.profile.max_frame_bytes)
            && let Some(key) = self.cipher.select_key(frame_type)
        {
            self.queue.push_back((key, frame));
        } else {
            self.refused_frame_count += 1;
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
        let mut sent_frame_count = std::mem::take(&mut self.refused_frame_count);
        let earliest_start = now.micros.saturating_sub(MAX_BURST.as_micros() as u64);
        self.idle_at = self.idle_at.max(Monotonic::from_micros(earliest_start));
        let wait = self.wait_estimator.estimate_wait(now);
        while self.idle_at <= now {
            if let Some(sent_at) = self.waiting_since {
                if now < sent_at + wait {
                    self.idle_at =
                        (sent_at + wait).clamp(now + MAX_BURST, now + WAIT_CHECK_INTERVAL);
                    break;
                }
                self.waiting_since = None;
                sent_frame_count += 1;
            }
            let Some((key, frame)) = self.queue.pop_front() else {
                break;
            };
            let report = self.wait_estimator.take_report(now);
            // `now` is from before the protocol's turn, whose duration is no queueing delay.
            if let Some(datagram) = self
                .cipher
                .encrypt(key, &frame, report, read_monotonic_clock())
            {
                self.send_datagram(now, &datagram);
            }
            let airtime = self.compute_airtime(frame.len());
            self.idle_at = self.idle_at + airtime;
            if wait > airtime.max(MAX_BURST) {
                self.waiting_since = Some(now);
            } else {
                sent_frame_count += 1;
            }
        }
        let is_busy = self.waiting_since.is_some() || !self.queue.is_empty();
        Ok(FlushOutcome {
            sent_frame_count,
            next_flush: is_busy.then_some(self.idle_at),
        })
    }
}

fn open_socket(config: &UdpConfig) -> anyhow::Result<UdpSocket> {
    let socket = create_udp_socket(config.interface.as_deref())?;
    socket.set_nonblocking(true)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    socket.set_multicast_ttl_v4(config.multicast_ttl.get().into())?;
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
        let echo = (radio
            .cipher
            .encrypt(key, b"own", None, read_monotonic_clock()))
        .unwrap();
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
    fn frames_are_reported_late_only_while_neighbours_datagrams_are_delayed() {
        for congestion_control in [true, false] {
            let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
            let port = peer.local_addr().unwrap().port();
            let mut radio = UdpRadio::open(&UdpConfig {
                destinations: vec![SocketAddrV4::new(Ipv4Addr::LOCALHOST, port)],
                listen: Some(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0)),
                congestion_control,
                ..UdpConfig::default()
            })
            .unwrap();
            radio.load_hop_key(HopKey([1; 32]));
            peer.connect(radio.socket.local_addr().unwrap()).unwrap();
            let key = radio.cipher.select_key(FrameType::Relay).unwrap();
            let mut now = Monotonic::default();
            let mut neighbours = [(); 2].map(|()| DatagramCipher::new(now).unwrap());
            // Each neighbour stamps both of its datagrams at once, and the second is 100 ms late.
            for delay_ms in [0, 100] {
                std::thread::sleep(Duration::from_millis(delay_ms));
                radio.receive(&mut |event| panic!("{event:?}")).unwrap();
                for neighbour in &mut neighbours {
                    let datagram = neighbour.encrypt(key, b"frame", None, Monotonic::default());
                    peer.send(&datagram.unwrap()).unwrap();
                }
                now = read_monotonic_clock();
                radio.receive(&mut |_| {}).unwrap();
            }
            radio.transmit(vec![0; 100], FrameType::Relay);
            let (sent_at, mut outcome) = (now, radio.flush(now).unwrap());
            assert_eq!(peer.recv(&mut [0; 2048]).unwrap(), 100 + 29);
            while let Some(next_flush) = outcome.next_flush {
                assert_eq!(outcome.sent_frame_count, 0);
                (now, outcome) = (next_flush, radio.flush(next_flush).unwrap());
            }
            assert_eq!(outcome.sent_frame_count, 1);
            assert_eq!(
                now - sent_at > Duration::from_millis(50),
                congestion_control
            );
        }
    }

    #[test]
    fn frames_are_paced_to_the_bit_rate_and_each_is_counted_once() {
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut radio = UdpRadio::open(&UdpConfig {
            destinations: vec![SocketAddrV4::new(
                Ipv4Addr::LOCALHOST,
                peer.local_addr().unwrap().port(),
            )],
            listen: Some(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0)),
            bitrate_bps: 800_000,
            ..UdpConfig::default()
        })
        .unwrap();
        radio.load_hop_key(HopKey([1; 32]));
        // With 71 bytes of overhead, each frame takes 10 ms.
        for _ in 0..RADIO_QUEUE_CAPACITY + 3 {
            radio.transmit(vec![0; 929], FrameType::Relay);
        }
        let (mut now, mut counted_frame_count) = (Monotonic::default(), 0);
        loop {
            let outcome = radio.flush(now).unwrap();
            counted_frame_count += outcome.sent_frame_count;
            assert_eq!(peer.recv(&mut [0; 2048]).unwrap(), 929 + 29);
            let Some(next_flush) = outcome.next_flush else {
                break;
            };
            now = next_flush;
        }
        assert_eq!(counted_frame_count, RADIO_QUEUE_CAPACITY + 3);
        assert_eq!(now.micros, 31 * 10_000);
    }
}
