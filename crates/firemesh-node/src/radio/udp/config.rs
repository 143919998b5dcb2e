//! The `[radio.udp]` table.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::num::NonZeroU8;

use firemesh_types::RadioProfile;
use serde::Deserialize;

use crate::setting::{SettingError, ensure_setting};

const DEFAULT_DESTINATION: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(239, 255, 70, 77), 7601);
const MAX_DESTINATION_COUNT: usize = 64;
const MIN_BITRATE_BPS: u32 = 10_000;
/// An 802.11 broadcast at 20 MHz: 40 bytes of framing, and 122 µs of interframe space, backoff and
/// preamble, which are 38 bytes at the default bit rate.
const DEFAULT_LINK_OVERHEAD_BYTES: u16 = 78;
const MAX_LINK_OVERHEAD_BYTES: u16 = 10_000;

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

impl UdpConfig {
    pub(crate) fn get_listen_address(&self) -> SocketAddrV4 {
        let port = self.destinations[0].port();
        (self.listen).unwrap_or(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, port))
    }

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
