//! Whether a destination's datagrams would fall back to the default route.

use std::cmp::Reverse;
use std::fs;
use std::net::{Ipv4Addr, UdpSocket};

/// Returns whether only a default route on `interface` leads to `destination`.
pub(super) fn uses_default_route(destination: Ipv4Addr, interface: &str) -> bool {
    !destination.is_loopback()
        && fs::read_to_string("/proc/self/net/route")
            .is_ok_and(|table| find_default_interface(&table, destination) == Some(interface))
        && !is_local_address(destination)
}

/// The main routing table omits the host's own addresses. Each is the source of its own route.
fn is_local_address(address: Ipv4Addr) -> bool {
    // Connecting a UDP socket sends nothing, so any port serves.
    let source = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))
        .and_then(|socket| socket.connect((address, 1)).and(socket.local_addr()));
    address.is_unspecified() || source.is_ok_and(|source| source.ip() == address)
}

/// Returns `None` if `table` has a more specific route to `destination`, or none.
fn find_default_interface(table: &str, destination: Ipv4Addr) -> Option<&str> {
    let routes = table.lines().filter_map(|line| {
        let fields = Vec::from_iter(line.split_whitespace());
        let &[interface, network, _, _, _, _, metric, mask] = fields.first_chunk()?;
        let [network, mask] = [network, mask].map(|text| u32::from_str_radix(text, 16).ok());
        let is_match = u32::from_ne_bytes(destination.octets()) & mask? == network?;
        is_match.then_some((mask? != 0, Reverse(metric.parse::<i64>().ok()?), interface))
    });
    let (is_specific, _, interface) = routes.max()?;
    (!is_specific).then_some(interface)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_preferred_default_route_counts() {
        let [network, mask] = [[192, 168, 42, 0], [255, 255, 255, 0]].map(u32::from_ne_bytes);
        let table = format!(
            "Iface Destination Gateway Flags RefCnt Use Metric Mask MTU Window IRTT\n\
             wwan0 00000000 01000A0A 0003 0 0 700 00000000 0 0 0\n\
             radio0 00000000 0100290A 0003 0 0 100 00000000 0 0 0\n\
             usb0 {network:08X} 00000000 0001 0 0 200 {mask:08X} 0 0 0\n"
        );
        let interfaces = [[192, 168, 42, 129], [192, 168, 43, 129]]
            .map(|address| find_default_interface(&table, address.into()));
        assert_eq!(interfaces, [None, Some("radio0")]);
    }
}
