//! Decides which interface leads to the gateway's LAN.
//!
//! A subnet, a carrier and a route do not identify a network, because another one can have the same
//! addresses. So the gateway stores its interface and the MAC addresses of some hosts of the LAN, and
//! moves only to an interface on which those answer.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use etherparse::ArpEthIpv4Packet;
use ipnet::Ipv4Net;
use nix::net::if_::InterfaceFlags;
use nix::sys::socket::{LinkAddr, MsgFlags, recv};
use serde::{Deserialize, Serialize};
use socket2::Socket;

use super::client_history::StoredValue;
use super::frames::{ControlFrame, MacAddress, build_arp_frame};
use super::lan::{attach_socket, open_control_socket};

const RECORD_FILE_NAME: &str = "lan.json";
const MAX_HOST_COUNT: usize = 32;
/// A full record replaces a host that has been silent for this long, which bounds its writes.
const HOST_TIMEOUT: Duration = Duration::from_secs(600);
const PROBE_TIMEOUT: Duration = Duration::from_millis(400);
const PROBE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Every network that uses VRRP, CARP, HSRP or GLBP has the same MAC addresses.
const VIRTUAL_MAC_PREFIXES: [&[u8]; 4] =
    [&[0, 0, 0x5e], &[0, 0, 0x0c, 0x07, 0xac], &[0, 0, 0x0c, 0x9f], &[0, 0x07, 0xb4]];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct LanRecord {
    network: Ipv4Net,
    interface_name: String,
    interface_mac: MacAddress,
    hosts: BTreeMap<Ipv4Addr, MacAddress>,
}

/// An Ethernet interface.
#[derive(Clone)]
pub(super) struct Interface {
    pub name: String,
    pub link: LinkAddr,
    /// Its address in the smallest subnet that contains the router address.
    pub subnet: Option<Ipv4Net>,
    pub has_carrier: bool,
}

pub(super) struct Selection {
    /// `None` if no interface is known to lead to the LAN.
    pub interface: Option<Interface>,
    /// Why the gateway may not reach its LAN, and the remedy.
    pub error: Option<String>,
}

pub(super) struct InterfaceSelector {
    router_address: Ipv4Addr,
    path: PathBuf,
    record: StoredValue<Option<LanRecord>>,
    /// When each host of the record last sent ARP, or was loaded.
    heard_at: BTreeMap<Ipv4Addr, Instant>,
    /// The index of the last interface whose kernel neighbors were added to the record.
    imported_index: Option<usize>,
}

impl InterfaceSelector {
    pub fn load(router_address: Ipv4Addr, directory: &Path) -> Self {
        let path = directory.join(RECORD_FILE_NAME);
        let mut record = StoredValue::<Option<LanRecord>>::load(path.clone());
        record.values.take_if(|it| !it.network.contains(&router_address));
        let hosts = record.values.iter().flat_map(|it| it.hosts.keys());
        let heard_at = hosts.map(|&address| (address, Instant::now())).collect();
        Self { router_address, path, record, heard_at, imported_index: None }
    }

    /// Returns the LAN's subnet and its interface at the agent's start. Fails if no interface has the subnet.
    pub fn select_at_start(&self) -> anyhow::Result<(Ipv4Net, Selection)> {
        let interfaces = list_interfaces(self.router_address)?;
        let candidates = list_first_candidates(&interfaces);
        let first_subnet = candidates.first().and_then(|it| it.subnet).context(
            "no Ethernet interface has a subnet with this address; choose an unused one of the LAN",
        )?;
        let selection = match (&self.record.values, &candidates[..]) {
            (None, &[only]) => Selection { interface: Some(only.clone()), error: None },
            _ => self.select_among(&interfaces, None),
        };
        let subnet = selection.interface.as_ref().and_then(|it| it.subnet);
        let subnet = subnet.or(self.record.values.as_ref().map(|it| it.network));
        let subnet = subnet.unwrap_or(first_subnet).trunc();
        ensure!(
            ![subnet.network(), subnet.broadcast()].contains(&self.router_address),
            "no host of {subnet} can have this address"
        );
        Ok((subnet, selection))
    }

    /// Selects the interface of a running gateway, whose sockets are bound to `current_index` and have
    /// received ARP from `hosts` since the last call. It records both.
    pub fn select_interface(
        &mut self,
        network: Ipv4Net,
        current_index: Option<usize>,
        mut hosts: BTreeMap<Ipv4Addr, MacAddress>,
    ) -> anyhow::Result<Selection> {
        let interfaces = list_interfaces(self.router_address)?;
        let current = interfaces.iter().find(|it| Some(it.link.ifindex()) == current_index);
        if let Some(current) = current {
            let hosts_before = self.record.values.take().map(|it| it.hosts).unwrap_or_default();
            self.record.values = Some(LanRecord {
                network,
                interface_name: current.name.clone(),
                interface_mac: current.get_mac(),
                hosts: hosts_before,
            });
            if std::mem::replace(&mut self.imported_index, current_index) != current_index {
                hosts = list_kernel_neighbors(&current.name).into_iter().chain(hosts).collect();
            }
        }
        hosts.into_iter().for_each(|(address, mac)| self.add_host(address, mac, Instant::now()));
        self.record.start_write();
        Ok(self.select_among(&interfaces, current))
    }

    fn add_host(&mut self, address: Ipv4Addr, mac: MacAddress, now: Instant) {
        let Some(LanRecord { network, hosts, .. }) = &mut self.record.values else { return };
        if !network.contains(&address) || !is_unique_mac(address, mac) {
            return;
        }
        if hosts.len() >= MAX_HOST_COUNT && !hosts.contains_key(&address) {
            let expired = self.heard_at.iter().find(|(_, at)| now >= **at + HOST_TIMEOUT);
            let Some((&expired, _)) = expired else { return };
            hosts.remove(&expired);
            self.heard_at.remove(&expired);
        }
        hosts.insert(address, mac);
        self.heard_at.insert(address, now);
    }

    fn select_among(&self, interfaces: &[Interface], current: Option<&Interface>) -> Selection {
        let Some(record) = &self.record.values else { return self.select_first(interfaces) };
        // A VLAN that is gone leaves its MAC address with its parent, which lacks the subnet.
        let is_plausible =
            |it: &&Interface| it.subnet.is_some() || it.name == record.interface_name;
        let own = current.or_else(|| record.find_interface(interfaces).filter(is_plausible));
        let others = Vec::from_iter(interfaces.iter().filter(|it| {
            it.subnet.is_some() && own.is_none_or(|own| own.link.ifindex() != it.link.ifindex())
        }));
        if own.is_some_and(|it| it.subnet.is_some() && (it.has_carrier || others.is_empty())) {
            return Selection { interface: own.cloned(), error: None };
        }
        let is_lan = |other: &&&Interface| {
            record.is_heard_on(other, record.count_required_hosts(other, own.is_some()))
        };
        if let Some(other) = others.iter().find(is_lan) {
            return Selection { interface: Some((*other).clone()), error: None };
        }
        let cause = match own {
            None => "is gone",
            Some(Interface { subnet: None, .. }) => "has no address in the LAN's subnet",
            Some(_) => "has no carrier",
        };
        let mut error = format!("the LAN's interface {} {cause}", record.interface_name);
        if !others.is_empty() {
            error += &format!(
                ", and no known host of the LAN answers on {}, or only one, so that can be another network; if the LAN \
                 and its hosts were replaced, stop the agent, delete {} and start it",
                join_names(&others),
                self.path.display()
            );
        }
        Selection { interface: own.cloned(), error: Some(error) }
    }

    /// Without a record, several interfaces with the subnet have to be on one Ethernet segment. One that
    /// remains of several is not selected, because the LAN's interface may be the one that has failed.
    fn select_first(&self, interfaces: &[Interface]) -> Selection {
        let mut candidates = list_first_candidates(interfaces);
        let source = crate::routes::find_source_address((self.router_address, 1).into()).ok();
        candidates.sort_by_key(|it| it.subnet.map(|it| it.addr().into()) != source);
        let reaches_others = |sender: &&&Interface| {
            let mut others = candidates.iter().filter(|it| it.name != sender.name);
            others.all(|receiver| is_broadcast_received(sender, receiver, self.router_address))
        };
        let interface = candidates.iter().filter(|_| candidates.len() > 1).find(reaches_others);
        let error = interface.is_none().then(|| {
            format!(
                "several networks have had the LAN's subnet since the gateway's first start (now on: {}); \
                 restart the agent while only the LAN's interface has an address in it",
                join_names(&candidates)
            )
        });
        Selection { interface: interface.copied().cloned(), error }
    }
}

impl LanRecord {
    /// Names can be swapped at a boot, and VLANs share a MAC address, so both have to match. Without a host
    /// to probe, one suffices: the MAC address of a renamed interface, or the name of a virtual one that was
    /// created again.
    fn find_interface<'a>(&self, interfaces: &'a [Interface]) -> Option<&'a Interface> {
        let named = interfaces.iter().find(|it| it.name == self.interface_name);
        let unchanged = named.filter(|it| it.get_mac() == self.interface_mac);
        if unchanged.is_some() || !self.hosts.is_empty() {
            return unchanged;
        }
        let is_local = |mac: MacAddress| mac[0] & 2 != 0;
        match Vec::from_iter(interfaces.iter().filter(|it| it.get_mac() == self.interface_mac))[..]
        {
            [renamed] => Some(renamed),
            [] => named.filter(|it| is_local(it.get_mac()) && is_local(self.interface_mac)),
            _ => None,
        }
    }

    /// Returns how many hosts have to answer on `other`. A router can have one IP address and one MAC address
    /// on several networks, so one host suffices only if there is no second, or if `other` has replaced the
    /// recorded interface and kept its name or its MAC address.
    fn count_required_hosts(&self, other: &Interface, has_own_interface: bool) -> usize {
        let is_replacement = !has_own_interface
            && (other.name == self.interface_name || other.get_mac() == self.interface_mac);
        let first_mac = self.hosts.values().next();
        let has_second_host = self.hosts.values().any(|mac| Some(mac) != first_mac);
        1 + usize::from(has_second_host && !is_replacement)
    }

    /// Returns whether `required_count` of `hosts` answer on `interface` with their recorded MAC addresses.
    fn is_heard_on(&self, interface: &Interface, required_count: usize) -> bool {
        let Some(socket) = interface.open_probe_socket() else { return false };
        for (&address, mac) in &self.hosts {
            let mut frame = interface.build_probe(address);
            frame[..mac.len()].copy_from_slice(mac);
            let _ = socket.send_with_flags(&frame, libc::MSG_DONTWAIT);
        }
        let mut heard_macs = BTreeSet::new();
        wait_for_arp(&socket, |packet| {
            packet.target_mac == interface.derive_probe_mac()
                && self.hosts.get(&packet.sender_ipv4_addr()) == Some(&packet.sender_mac)
                && heard_macs.insert(packet.sender_mac)
                && heard_macs.len() >= required_count
        })
    }
}

impl Interface {
    fn get_mac(&self) -> MacAddress {
        self.link.addr().unwrap_or_default()
    }

    /// Probes come from a second MAC address, so that they fail where the router's would, as on Wi-Fi.
    fn derive_probe_mac(&self) -> MacAddress {
        let [_, _, third, fourth, fifth, sixth] = self.get_mac().map(|octet| !octet);
        [0x06, 0xce, third, fourth, fifth, sixth]
    }

    /// A probe has no sender address, so it changes no ARP cache (RFC 5227).
    fn build_probe(&self, target: Ipv4Addr) -> Vec<u8> {
        build_arp_frame((self.derive_probe_mac(), Ipv4Addr::UNSPECIFIED), (None, target))
    }

    fn open_probe_socket(&self) -> Option<Socket> {
        let socket = self.has_carrier.then(open_control_socket)?.ok()?;
        let membership = (libc::PACKET_MR_UNICAST, self.derive_probe_mac());
        attach_socket(&socket, &self.link, membership).is_ok().then_some(socket)
    }
}

/// Returns `false` if a host of another network can have the same `mac`. A gateway and Docker derive
/// theirs from `address`.
fn is_unique_mac(address: Ipv4Addr, mac: MacAddress) -> bool {
    !mac.ends_with(&address.octets()) && !VIRTUAL_MAC_PREFIXES.iter().any(|it| mac.starts_with(it))
}

fn is_broadcast_received(sender: &Interface, receiver: &Interface, target: Ipv4Addr) -> bool {
    let sockets = sender.open_probe_socket().zip(receiver.open_probe_socket());
    sockets.is_some_and(|(output, input)| {
        let _ = output.send_with_flags(&sender.build_probe(target), libc::MSG_DONTWAIT);
        wait_for_arp(&input, |packet| packet.sender_mac == sender.derive_probe_mac())
    })
}

/// Returns whether `socket` receives a packet that `is_expected` within [`PROBE_TIMEOUT`].
fn wait_for_arp(socket: &Socket, mut is_expected: impl FnMut(&ArpEthIpv4Packet) -> bool) -> bool {
    let (deadline, mut buffer) = (Instant::now() + PROBE_TIMEOUT, [0; 512]);
    while Instant::now() < deadline {
        let Ok(length) = recv(socket.as_raw_fd(), &mut buffer, MsgFlags::MSG_DONTWAIT) else {
            std::thread::sleep(PROBE_POLL_INTERVAL);
            continue;
        };
        if let Some(ControlFrame::Arp(packet)) = ControlFrame::parse(&buffer[..length])
            && is_expected(&packet)
        {
            return true;
        }
    }
    false
}

fn join_names(interfaces: &[&Interface]) -> String {
    Vec::from_iter(interfaces.iter().map(|it| it.name.as_str())).join(", ")
}

/// Lists the interfaces with the longest prefix, which are those that the kernel can route the subnet to.
fn list_first_candidates(interfaces: &[Interface]) -> Vec<&Interface> {
    let get_length = |interface: &Interface| interface.subnet.map(|it| it.prefix_len());
    let longest = interfaces.iter().filter_map(get_length).max();
    interfaces.iter().filter(|it| longest.is_some() && get_length(it) == longest).collect()
}

/// Lists the resolved entries of the kernel's ARP table for the interface `name`.
fn list_kernel_neighbors(name: &str) -> Vec<(Ipv4Addr, MacAddress)> {
    let table = std::fs::read_to_string("/proc/thread-self/net/arp").unwrap_or_default();
    let parse_line = |line: &str| {
        let [address, _, "0x2", mac, _, device] = Vec::from_iter(line.split_whitespace())[..]
        else {
            return None;
        };
        let octets = mac.split(':').filter_map(|it| u8::from_str_radix(it, 16).ok());
        let mac = Vec::from_iter(octets).try_into().ok()?;
        (device == name).then_some((address.parse().ok()?, mac))
    };
    table.lines().filter_map(parse_line).collect()
}

fn list_interfaces(router_address: Ipv4Addr) -> anyhow::Result<Vec<Interface>> {
    let entries = Vec::from_iter(nix::ifaddrs::getifaddrs()?);
    let subnets = Vec::from_iter(entries.iter().filter_map(|entry| {
        let [address, netmask] = [entry.address?, entry.netmask?];
        let (address, netmask) = (address.as_sockaddr_in()?.ip(), netmask.as_sockaddr_in()?.ip());
        // A secondary address can have a label such as eth0:1.
        let name = entry.interface_name.split(':').next()?;
        Some((Ipv4Net::with_netmask(address, netmask).ok()?, name))
    }));
    if let Some((_, name)) = subnets.iter().find(|it| it.0.addr() == router_address) {
        bail!("the interface {name} has this address; choose an unused address of its subnet");
    }
    let interfaces = entries.iter().filter_map(|entry| {
        let (link, name) = (*entry.address?.as_link_addr()?, &entry.interface_name);
        let own = subnets.iter().filter(|it| it.1 == name && it.0.contains(&router_address));
        (link.hatype() == libc::ARPHRD_ETHER).then(|| Interface {
            name: name.clone(),
            link,
            subnet: own.map(|it| it.0).max_by_key(Ipv4Net::prefix_len),
            has_carrier: entry.flags.contains(InterfaceFlags::IFF_LOWER_UP),
        })
    });
    Ok(interfaces.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_or_a_mac_address_alone_identifies_an_interface_only_without_known_hosts() {
        let build_interface = |name: &str, last_octet| {
            let address = libc::sockaddr_ll {
                sll_family: libc::AF_PACKET as u16,
                sll_protocol: 0,
                sll_ifindex: 2,
                sll_hatype: libc::ARPHRD_ETHER,
                sll_pkttype: 0,
                sll_halen: 6,
                sll_addr: [0x52, 0x54, 0, 0, 0, last_octet, 0, 0],
            };
            // SAFETY: the pointer is that of a whole `sockaddr_ll`.
            let link = unsafe {
                <LinkAddr as nix::sys::socket::SockaddrLike>::from_raw(
                    (&raw const address).cast(),
                    None,
                )
            };
            [Interface { name: name.into(), link: link.unwrap(), subnet: None, has_carrier: true }]
        };
        let mut record = LanRecord {
            network: "192.168.1.0/24".parse().unwrap(),
            interface_name: "eth0".into(),
            interface_mac: [0x52, 0x54, 0, 0, 0, 1],
            hosts: BTreeMap::new(),
        };
        let test_cases = [("eth0", 1), ("eth0", 2), ("enp1s0", 1), ("enp1s0", 2)];
        let list_matches = |record: &LanRecord| {
            test_cases
                .map(|(name, octet)| record.find_interface(&build_interface(name, octet)).is_some())
        };
        assert_eq!(list_matches(&record), [true, true, true, false]);
        record.hosts.insert(Ipv4Addr::new(192, 168, 1, 40), [4; 6]);
        assert_eq!(list_matches(&record), [true, false, false, false]);
    }

    #[test]
    fn the_record_keeps_a_bounded_number_of_hosts_that_no_other_network_has() {
        let get_address = |number| Ipv4Addr::new(192, 168, 1, number);
        let mut selector = InterfaceSelector::load(get_address(2), Path::new("/nonexistent"));
        selector.record.values = Some(LanRecord {
            network: "192.168.1.0/24".parse().unwrap(),
            interface_name: "eth0".into(),
            interface_mac: [2; 6],
            hosts: BTreeMap::new(),
        });
        let now = Instant::now();
        selector.add_host(get_address(1), [0, 0, 0x5e, 0, 1, 1], now);
        selector.add_host(get_address(3), [2, 0x42, 192, 168, 1, 3], now);
        selector.add_host(Ipv4Addr::UNSPECIFIED, [4; 6], now);
        (10..100).for_each(|number| selector.add_host(get_address(number), [number; 6], now));
        selector.add_host(get_address(10), [10; 6], now + HOST_TIMEOUT);
        selector.add_host(get_address(200), [200; 6], now + HOST_TIMEOUT);
        let addresses = selector.record.values.unwrap().hosts.into_keys();
        let expected = [10].into_iter().chain(12..42).chain([200]).map(get_address);
        assert_eq!(Vec::from_iter(addresses), Vec::from_iter(expected));
    }
}
