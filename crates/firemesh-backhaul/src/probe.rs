//! Stateless resets (RFC 9000, section 10.3), with which a hub answers a packet of an unknown connection.
//!
//! They end the connections of a hub that has restarted. They also show a client that a hub is reachable,
//! for a twentieth of the bytes of a handshake's first packet.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quinn::{ConnectionId, ConnectionIdGenerator, EndpointConfig};
use ring::hmac;
use ring::rand::{SecureRandom, SystemRandom};
use tokio::net::UdpSocket;
use tokio::time::{Instant, timeout_at};

use crate::endpoints::{CONNECT_TIMEOUT, get_local_address};

const CONNECTION_ID_BYTES: usize = 8;
/// A reset is shorter than the packet that causes it, and has at least 21 bytes.
const PROBE_BYTES: usize = 32;
const SHORT_HEADER_BYTE: u8 = 0x40;
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// With a longer round trip a handshake would time out, and lengthen the queue that causes the delay.
const PROBE_TIMEOUT: Duration = CONNECT_TIMEOUT;
/// Serves the probes of 250 clients.
const MIN_RESET_INTERVAL: Duration = Duration::from_millis(2);

/// quinn's default generator recognizes only its own ids, and the hub would answer no others.
struct RandomIds;

impl ConnectionIdGenerator for RandomIds {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut bytes = [0; CONNECTION_ID_BYTES];
        (SystemRandom::new().fill(&mut bytes)).expect("the TLS key came from the same generator");
        ConnectionId::new(&bytes)
    }

    fn cid_len(&self) -> usize {
        CONNECTION_ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

pub(crate) fn create_endpoint_config(reset_secret: &[u8]) -> EndpointConfig {
    let key = hmac::Key::new(hmac::HMAC_SHA256, reset_secret);
    let mut config = EndpointConfig::new(Arc::new(key));
    config
        .cid_generator(|| Box::new(RandomIds))
        .min_reset_interval(MIN_RESET_INTERVAL);
    config
}

/// Returns `address` once it has answered. Nothing authenticates that, so it only times a handshake.
pub(crate) async fn probe_address(address: SocketAddr) -> io::Result<SocketAddr> {
    let socket = UdpSocket::bind(get_local_address(address)).await?;
    let (mut packet, deadline) = ([0; PROBE_BYTES], Instant::now() + PROBE_TIMEOUT);
    packet[0] = SHORT_HEADER_BYTE;
    while Instant::now() < deadline {
        socket.send_to(&packet, address).await?;
        let (mut answer, end) = ([0; PROBE_BYTES], Instant::now() + PROBE_INTERVAL);
        while let Ok(result) = timeout_at(end, socket.recv_from(&mut answer)).await {
            if result?.1 == address {
                return Ok(address);
            }
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}
