//! The host's network interfaces: their state, and whether one repeats broadcasts.

use anyhow::Context;
use neli::consts::nl::NlmF;
use neli::consts::rtnl::{Iff, Ifla, IflaInfo, RtAddrFamily, Rtm};
use neli::consts::socket::NlFamily;
use neli::genl::{AttrTypeBuilder, Genlmsghdr, GenlmsghdrBuilder, NlattrBuilder};
use neli::nl::NlPayload;
use neli::router::synchronous::NlRouter;
use neli::rtnl::{Ifinfomsg, IfinfomsgBuilder};
use neli::utils::Groups;

use crate::radio::BroadcastRepeater;

// From linux/nl80211.h.
const NL80211_CMD_GET_MESH_CONFIG: u8 = 28;
const NL80211_ATTR_IFINDEX: u16 = 3;
const NL80211_ATTR_MESH_CONFIG: u16 = 35;
const NL80211_MESHCONF_FORWARDING: u16 = 19;

/// What identifies an interface. A radio that is plugged in again gets a new index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Interface {
    pub name: String,
    pub index: u32,
}

pub(super) struct InterfaceState {
    pub name: String,
    pub index: u32,
    /// The bridge that it is a port of.
    pub master_index: Option<u32>,
    /// The driver of a virtual interface.
    pub kind: Option<String>,
    pub can_broadcast: bool,
    pub is_up: bool,
    pub has_carrier: bool,
}

/// Returns `None` too if the kernel does not answer, as without a wireless driver.
pub(super) fn find_repeater(name: &str) -> Option<BroadcastRepeater> {
    classify_interface(&list_interfaces().ok()?, name, |index| {
        is_mesh_forwarding(index).unwrap_or(false)
    })
}

/// Looks at the interface itself, and at its ports if it is a bridge.
fn classify_interface(
    interfaces: &[InterfaceState],
    name: &str,
    is_mesh_forwarding: impl Fn(u32) -> bool,
) -> Option<BroadcastRepeater> {
    let radio = interfaces.iter().find(|interface| interface.name == name)?;
    let ports = (interfaces.iter()).filter(|port| port.master_index == Some(radio.index));
    [radio].into_iter().chain(ports).find_map(|interface| {
        if interface.kind.as_deref() == Some("batadv") {
            Some(BroadcastRepeater::BatmanAdv)
        } else {
            is_mesh_forwarding(interface.index).then_some(BroadcastRepeater::Ieee80211s)
        }
    })
}

pub(super) fn list_interfaces() -> anyhow::Result<Vec<InterfaceState>> {
    let (router, _) = NlRouter::connect(NlFamily::Route, None, Groups::empty())?;
    let request = IfinfomsgBuilder::default()
        .ifi_family(RtAddrFamily::Unspecified)
        .build()?;
    let responses = router.send::<_, _, Rtm, Ifinfomsg>(
        Rtm::Getlink,
        NlmF::DUMP,
        NlPayload::Payload(request),
    )?;
    let mut interfaces = Vec::new();
    for response in responses {
        if let Some(link) = response?.get_payload() {
            let attributes = link.rtattrs().get_attr_handle();
            let link_info = attributes.get_nested_attributes::<IflaInfo>(Ifla::Linkinfo);
            interfaces.push(InterfaceState {
                name: attributes.get_attr_payload_as_with_len(Ifla::Ifname)?,
                index: *link.ifi_index() as u32,
                master_index: attributes.get_attr_payload_as(Ifla::Master).ok(),
                kind: (link_info
                    .and_then(|info| info.get_attr_payload_as_with_len(IflaInfo::Kind)))
                .ok(),
                can_broadcast: link.ifi_flags().intersects(Iff::BROADCAST | Iff::MULTICAST)
                    && !link.ifi_flags().contains(Iff::LOOPBACK),
                is_up: link.ifi_flags().contains(Iff::UP),
                has_carrier: link.ifi_flags().contains(Iff::RUNNING),
            });
        }
    }
    Ok(interfaces)
}

/// Fails for an interface that is not an 802.11s mesh point.
fn is_mesh_forwarding(index: u32) -> anyhow::Result<bool> {
    let (router, _) = NlRouter::connect(NlFamily::Generic, None, Groups::empty())?;
    let family = router.resolve_genl_family("nl80211")?;
    let attribute = NlattrBuilder::default()
        .nla_type(
            AttrTypeBuilder::default()
                .nla_type(NL80211_ATTR_IFINDEX)
                .build()?,
        )
        .nla_payload(index)
        .build()?;
    let request = GenlmsghdrBuilder::<u8, u16>::default()
        .cmd(NL80211_CMD_GET_MESH_CONFIG)
        .version(1)
        .attrs([attribute].into_iter().collect())
        .build()?;
    let mut responses = router.send::<_, _, u16, Genlmsghdr<u8, u16>>(
        family,
        NlmF::empty(),
        NlPayload::Payload(request),
    )?;
    let response = responses.next().context("nl80211 sent no response")??;
    let attributes = response
        .get_payload()
        .context("nl80211 sent no payload")?
        .attrs()
        .get_attr_handle();
    let mesh_config = attributes.get_nested_attributes::<u16>(NL80211_ATTR_MESH_CONFIG)?;
    Ok(mesh_config.get_attr_payload_as::<u8>(NL80211_MESHCONF_FORWARDING)? != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_loopback_interface_is_listed_and_is_no_radio() {
        let interfaces = list_interfaces().unwrap();
        let loopback = interfaces.iter().find(|interface| interface.name == "lo");
        assert!(!loopback.unwrap().can_broadcast);
        assert_eq!(find_repeater("lo"), None);
    }

    #[test]
    fn a_repeating_interface_is_found_by_itself_and_behind_a_bridge() {
        let interfaces = [
            ("br0", 1, None, Some("bridge")),
            ("bat0", 2, Some(1), Some("batadv")),
            ("mesh0", 3, None, None),
            ("eth0", 4, None, None),
        ]
        .map(|(name, index, master_index, kind)| InterfaceState {
            name: name.into(),
            index,
            master_index,
            kind: kind.map(Into::into),
            can_broadcast: true,
            is_up: true,
            has_carrier: true,
        });
        let repeaters = ["br0", "bat0", "mesh0", "eth0"]
            .map(|name| classify_interface(&interfaces, name, |index| index == 3));
        let [batman, mesh] =
            [BroadcastRepeater::BatmanAdv, BroadcastRepeater::Ieee80211s].map(Some);
        assert_eq!(repeaters, [batman, batman, mesh, None]);
    }
}
