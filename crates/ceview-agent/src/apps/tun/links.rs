//! Tells the interfaces that lead to the machine's containers from those that lead off the machine.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::Ipv4Addr;

use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::link::{
    AfSpecInet, AfSpecUnspec, InetDevConf, LinkAttribute, LinkFlags, LinkHeader, LinkLayerType,
    LinkMessage,
};
use netlink_sys::protocols::NETLINK_ROUTE;

use super::netlink::{RawMessage, dump_objects, find_attribute, find_string, send_request};

/// The size of `struct ifinfomsg`.
const LINK_HEADER_BYTES: usize = 16;

/// How the machine's IPv4 configuration uses an interface.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkUse {
    /// Its first address.
    pub address: Option<Ipv4Addr>,
    pub has_route: bool,
    /// A default route, or one with a gateway, uses it.
    pub is_uplink: bool,
    pub has_default_route: bool,
}

#[derive(Debug)]
pub struct Link {
    pub index: u32,
    pub name: Vec<u8>,
    /// The MAC address that the hardware stores, as sysfs prints one. Linux 5.6 reports it.
    pub permanent_address: Option<String>,
    pub has_carrier: bool,
    /// Its packets have no link-layer header, as in a WireGuard or a TUN interface.
    pub is_ip_tunnel: bool,
    pub kind: Vec<u8>,
    pub group: u32,
    master_index: Option<u32>,
    mtu: Option<u32>,
    max_segment_count: Option<u32>,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct LinkRoles {
    /// The interfaces behind which are only containers.
    pub container_names: BTreeSet<Vec<u8>>,
    /// The bridges of containers of which one is the gateway to a network.
    pub routed_bridge_names: BTreeSet<Vec<u8>>,
    /// The interfaces that need an ingress filter.
    pub external_indexes: BTreeSet<u32>,
    /// The first address of each interface that has a default route and is no other tunnel.
    pub uplink_addresses: BTreeSet<Ipv4Addr>,
}

/// Lists every interface except loopback.
pub fn list_links() -> io::Result<Vec<Link>> {
    let messages = dump_objects(NETLINK_ROUTE, Message::GetLink(LinkMessage::default()))?;
    Ok(messages.iter().filter_map(parse_link).collect())
}

fn parse_link(RawMessage(bytes): &RawMessage) -> Option<Link> {
    let (header, attributes) = bytes.split_at_checked(LINK_HEADER_BYTES)?;
    let header = LinkHeader::parse(header).ok()?;
    let info = find_attribute(attributes, libc::IFLA_LINKINFO).unwrap_or_default();
    let find_number =
        |kind| find_attribute(attributes, kind)?.try_into().ok().map(u32::from_ne_bytes);
    (!header.flags.contains(LinkFlags::Loopback)).then_some(Link {
        index: header.index,
        name: find_string(attributes, libc::IFLA_IFNAME)?.into(),
        has_carrier: header.flags.contains(LinkFlags::LowerUp),
        is_ip_tunnel: header.link_layer_type == LinkLayerType::None,
        kind: find_string(info, libc::IFLA_INFO_KIND).unwrap_or_default().into(),
        permanent_address: find_attribute(attributes, libc::IFLA_PERM_ADDRESS)
            .map(|bytes| Vec::from_iter(bytes.iter().map(|it| format!("{it:02x}"))).join(":")),
        group: find_number(libc::IFLA_GROUP).unwrap_or(0),
        master_index: find_number(libc::IFLA_MASTER),
        mtu: find_number(libc::IFLA_MTU),
        max_segment_count: find_number(libc::IFLA_GSO_MAX_SEGS),
    })
}

/// Makes the interface `index` accept a source whose route uses another one. The kernel takes the higher of this
/// mode and that of `all`.
pub fn set_loose_reverse_path_filter(index: u32) -> io::Result<()> {
    const LOOSE_MODE: i32 = 2;
    let (mut link, mut settings) = (LinkMessage::default(), InetDevConf::default());
    (link.header.index, settings.rp_filter) = (index, LOOSE_MODE);
    let settings = AfSpecUnspec::Inet(vec![AfSpecInet::DevConfRequest(settings)]);
    link.attributes.push(LinkAttribute::AfSpecUnspec(vec![settings]));
    send_request(NETLINK_ROUTE, Message::SetLink(link), 0)
}

impl Link {
    /// Lowers the MTU, and the number of segments in an offloaded packet, to what the agent reads, and
    /// what it can send on the interface `legacy` of an old mesh.
    pub fn limit_packet_size(&self, legacy: Option<&Self>) -> io::Result<()> {
        let mtu =
            legacy.and_then(|it| it.mtu).unwrap_or(u32::MAX).min(ceview_tunnel::DEFAULT_MTU as u32);
        let segment_count = tun_rs::IDEAL_BATCH_SIZE as u32;
        let mut link = LinkMessage::default();
        link.header.index = self.index;
        if self.mtu > Some(mtu) {
            link.attributes.push(LinkAttribute::Mtu(mtu));
        }
        if self.max_segment_count > Some(segment_count) {
            link.attributes.push(LinkAttribute::GsoMaxSegs(segment_count));
        }
        match link.attributes.is_empty() {
            true => Ok(()),
            false => send_request(NETLINK_ROUTE, Message::SetLink(link), 0),
        }
    }
}

impl LinkRoles {
    /// Containers are behind a bridge whose ports are all veths, or behind a veth that has routes and
    /// no address. An uplink can be either, so no interface with a gateway counts.
    pub fn classify_links(links: &[Link], uses: &BTreeMap<u32, LinkUse>, own_index: u32) -> Self {
        let bridges = links.iter().filter(|link| link.kind == b"bridge");
        let mut ports_by_bridge = BTreeMap::from_iter(bridges.map(|it| (it.index, Vec::new())));
        let mut routed_links = Vec::new();
        for link in links.iter().filter(|link| link.index != own_index) {
            match link.master_index.and_then(|index| ports_by_bridge.get_mut(&index)) {
                Some(ports) => ports.push(link),
                None => routed_links.push(link),
            }
        }
        let (mut roles, is_veth) = (Self::default(), |link: &Link| link.kind == b"veth");
        for link in routed_links {
            let link_use = uses.get(&link.index).copied().unwrap_or_default();
            let has_only_containers = match ports_by_bridge.get(&link.index) {
                Some(ports) => !ports.is_empty() && ports.iter().copied().all(is_veth),
                None => is_veth(link) && link_use.has_route && link_use.address.is_none(),
            };
            // Its creator is still setting it up, perhaps with a qdisc of its own.
            let is_new = (is_veth(link) || link.kind == b"tun") && !uses.contains_key(&link.index);
            if link_use.has_default_route && !matches!(&link.kind[..], b"tun" | b"wireguard") {
                roles.uplink_addresses.extend(link_use.address);
            }
            if has_only_containers && link_use.is_uplink && !link_use.has_default_route {
                roles.routed_bridge_names.insert(link.name.clone());
            }
            if has_only_containers && !link_use.is_uplink {
                roles.container_names.insert(link.name.clone());
            } else if !is_new {
                roles.external_indexes.insert(link.index);
            }
        }
        roles
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_interfaces_that_end_on_the_machine_lead_to_containers() {
        let subnet =
            LinkUse { address: Some(Ipv4Addr::UNSPECIFIED), has_route: true, ..<_>::default() };
        let uplink = LinkUse { is_uplink: true, has_default_route: true, ..subnet };
        let (host_route, unused) = (LinkUse { has_route: true, ..<_>::default() }, <_>::default());
        let rows = [
            (1, "ceview0", "tun", None, uplink),
            (2, "docker0", "bridge", None, subnet),
            (3, "docker-port", "veth", Some(2), unused),
            (4, "lan", "bridge", None, subnet),
            (5, "lan-guest", "veth", Some(4), unused),
            (6, "lan-cable", "", Some(4), unused),
            (7, "wan", "bridge", None, uplink),
            (8, "wan-port", "veth", Some(7), unused),
            (9, "empty", "bridge", None, subnet),
            (10, "pod", "veth", None, host_route),
            (11, "eth1", "veth", None, subnet),
            (12, "eth2", "", None, unused),
            (13, "new", "veth", None, unused),
            (14, "vpn", "bridge", None, LinkUse { is_uplink: true, ..subnet }),
            (15, "vpn-port", "veth", Some(14), unused),
        ];
        let links = rows.map(|(index, name, kind, master_index, _)| Link {
            index,
            name: name.into(),
            kind: kind.into(),
            master_index,
            permanent_address: None,
            has_carrier: true,
            is_ip_tunnel: kind == "tun",
            mtu: None,
            max_segment_count: None,
            group: 0,
        });
        let uses = rows.iter().filter(|row| row.4.has_route).map(|row| (row.0, row.4)).collect();
        let expected = LinkRoles {
            container_names: ["docker0".into(), "pod".into()].into(),
            routed_bridge_names: ["vpn".into()].into(),
            external_indexes: [4, 7, 9, 11, 12, 14].into(),
            uplink_addresses: [Ipv4Addr::UNSPECIFIED].into(),
        };
        assert_eq!(LinkRoles::classify_links(&links, &uses, 1), expected);
    }
}
