//! Keeps plain text off the radio when the route to an unplugged device falls back to it.

use std::io;
use std::net::IpAddr;

use anyhow::Context;
use neli::consts::nl::NlmF;
use neli::consts::rtnl::{Iff, Ifla, RtAddrFamily, RtScope, RtTable, Rta, Rtm, RtmF, Rtn, Rtprot};
use neli::consts::socket::NlFamily;
use neli::nl::{NlPayload, NlmsghdrBuilder};
use neli::rtnl::{Ifinfomsg, IfinfomsgBuilder, RtattrBuilder, Rtmsg, RtmsgBuilder};
use neli::socket::synchronous::NlSocketHandle;
use neli::utils::Groups;
use neli::{FromBytesWithInput, Size, ToBytes};

/// From linux/rtnetlink.h: return the matching route itself, with its prefix length.
const RTM_F_FIB_MATCH: u32 = 0x2000;
/// A route to a network of at most this many host bits is meant for the devices in it.
const MAX_DELIBERATE_HOST_BIT_COUNT: u8 = 8;

/// Fails if packets to `destination` would leave on `radio_interface` whether or not the device
/// is there. They do on a route through a gateway, and on an interface without address resolution.
pub(crate) fn check_route_avoids_radio(
    destination: IpAddr,
    radio_interface: Option<&str>,
) -> io::Result<()> {
    // Without a route, sending fails with the kernel's own error.
    match radio_interface {
        Some(name) if is_fallback_route(destination.to_canonical(), name).unwrap_or(false) => {
            Err(io::Error::other(format!(
                "only a wide route on the radio's interface {name:?} leads to {destination}, so no \
                 plain text is sent; plug the device in, or add a route to it alone"
            )))
        }
        _ => Ok(()),
    }
}

fn is_fallback_route(destination: IpAddr, interface_name: &str) -> anyhow::Result<bool> {
    let socket = NlSocketHandle::connect(NlFamily::Route, None, Groups::empty())?;
    let (family, octets) = match destination {
        IpAddr::V4(address) => (RtAddrFamily::Inet, address.octets().to_vec()),
        IpAddr::V6(address) => (RtAddrFamily::Inet6, address.octets().to_vec()),
    };
    let address_bit_count = 8 * octets.len() as u8;
    let attribute = RtattrBuilder::default()
        .rta_type(Rta::Dst)
        .rta_payload(octets);
    let request = RtmsgBuilder::default()
        .rtm_family(family)
        .rtm_dst_len(address_bit_count)
        .rtm_src_len(0)
        .rtm_tos(0)
        .rtm_table(RtTable::Unspec)
        .rtm_protocol(Rtprot::Unspec)
        .rtm_scope(RtScope::Universe)
        .rtm_type(Rtn::Unspec)
        .rtm_flags(RtmF::from_bits_retain(RTM_F_FIB_MATCH))
        .rtattrs([attribute.build()?].into_iter().collect());
    let route: Rtmsg = query_kernel(&socket, Rtm::Getroute, request.build()?)?;
    if *route.rtm_type() != Rtn::Unicast
        || *route.rtm_dst_len() >= address_bit_count - MAX_DELIBERATE_HOST_BIT_COUNT
    {
        return Ok(false);
    }
    let route_attributes = route.rtattrs().get_attr_handle();
    let request = IfinfomsgBuilder::default()
        .ifi_family(RtAddrFamily::Unspecified)
        .ifi_index(route_attributes.get_attr_payload_as(Rta::Oif)?);
    let link: Ifinfomsg = query_kernel(&socket, Rtm::Getlink, request.build()?)?;
    let name: String =
        (link.rtattrs().get_attr_handle()).get_attr_payload_as_with_len(Ifla::Ifname)?;
    Ok(name == interface_name
        && (route_attributes.get_attribute(Rta::Gateway).is_some()
            || link.ifi_flags().contains(Iff::NOARP)))
}

fn query_kernel<P>(socket: &NlSocketHandle, message_type: Rtm, request: P) -> anyhow::Result<P>
where
    P: Size + ToBytes + FromBytesWithInput<Input = usize> + Clone + std::fmt::Debug,
{
    let message = NlmsghdrBuilder::default()
        .nl_type(message_type)
        .nl_flags(NlmF::REQUEST)
        .nl_payload(NlPayload::Payload(request));
    socket.send(&message.build()?)?;
    let response = socket.recv::<Rtm, P>()?.0.next().transpose()?;
    (response.and_then(|response| response.get_payload().cloned())).context("no netlink answer")
}
