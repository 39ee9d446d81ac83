//! The addresses of machines and controllers, which never leave the simulation, and NAT.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use ceview_model::control::ClusterInfo;

use crate::Slot;

pub(super) const REPLICA_COUNT: usize = 3;
const TUNNEL_PORT: u16 = 51_820;
const CONTROLLER_PORT: u16 = 7400;
const CONTROLLER_NETWORK: [u8; 2] = [198, 19];
const PUBLIC_NETWORK: [u8; 2] = [198, 18];
const PRIVATE_NETWORK: [u8; 2] = [192, 168];
/// The shortest lifetime of a UDP mapping among common NATs.
const MAPPING_LIFETIME_MS: u64 = 30_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AddressFamily {
    #[default]
    Ipv4,
    Ipv6,
}

impl AddressFamily {
    /// The last 16 bits are `index + 1`.
    fn build_ip(self, [first, second]: [u8; 2], index: usize) -> IpAddr {
        let host = u16::try_from(index + 1).expect("the index fits 16 bits");
        let [third, fourth] = host.to_be_bytes();
        match self {
            Self::Ipv4 => Ipv4Addr::new(first, second, third, fourth).into(),
            Self::Ipv6 => Ipv6Addr::new(0x2001, 0xdb8, second.into(), 0, 0, 0, 0, host).into(),
        }
    }

    /// Returns the address at which replica `index` serves nodes and relays.
    pub(super) fn get_controller_address(self, index: usize) -> SocketAddr {
        (self.build_ip(CONTROLLER_NETWORK, index), CONTROLLER_PORT).into()
    }
}

/// Returns the only slot that can have `address`.
pub(super) fn get_address_slot(address: SocketAddr) -> Slot {
    let host = match address.ip() {
        IpAddr::V4(address) => address.to_bits() as u16,
        IpAddr::V6(address) => address.to_bits() as u16,
    };
    host.wrapping_sub(1).into()
}

pub(super) fn format_controller_name(index: usize) -> String {
    format!("controller-{index}.example:{CONTROLLER_PORT}")
}

pub(super) fn find_replica_index(name: &str) -> Option<usize> {
    (0..REPLICA_COUNT).find(|&index| format_controller_name(index) == name)
}

/// Every controller has both families.
pub(super) fn list_controller_addresses(index: usize) -> Vec<SocketAddr> {
    [AddressFamily::Ipv4, AddressFamily::Ipv6].map(|it| it.get_controller_address(index)).into()
}

pub(super) fn describe_cluster() -> ClusterInfo {
    let controllers = (0..REPLICA_COUNT).map(format_controller_name).collect();
    ClusterInfo { version: 0, controllers, trust_anchors: vec![Vec::new()], ..Default::default() }
}

/// How one machine is attached to the network.
#[derive(Clone, Debug, Default)]
pub struct Attachment {
    pub family: AddressFamily,
    /// Only addresses to which the machine has recently sent can reach it.
    pub is_behind_nat: bool,
    pub is_udp_blocked: bool,
    /// Limits the control connection towards the machine.
    pub downlink_bytes_per_second: Option<u64>,
    /// What the machine measures to each controller.
    pub round_trips_ms: [u64; REPLICA_COUNT],
    /// Added to the tunnel's port. A clone has the IP address of its slot, and a port of its own.
    pub(super) port_offset: u16,
    /// When the machine last sent to each address.
    mappings: BTreeMap<SocketAddr, u64>,
}

impl Attachment {
    fn get_port(&self) -> u16 {
        TUNNEL_PORT + self.port_offset
    }

    /// Returns the same kind of attachment for another machine.
    pub(super) fn copy_with_port_offset(&self, port_offset: u16) -> Self {
        Self { port_offset, mappings: BTreeMap::new(), ..self.clone() }
    }

    pub(super) fn get_listen_address(&self) -> SocketAddr {
        match self.family {
            AddressFamily::Ipv4 => (Ipv4Addr::UNSPECIFIED, self.get_port()).into(),
            AddressFamily::Ipv6 => (Ipv6Addr::UNSPECIFIED, self.get_port()).into(),
        }
    }

    /// The machines behind a NAT share one LAN for TCP.
    pub(super) fn can_connect_to(&self, address: SocketAddr) -> bool {
        let slot = get_address_slot(address);
        [self.get_public_address(slot), self.get_local_address(slot)]
            .iter()
            .any(|it| it.ip() == address.ip())
    }

    pub(super) fn get_local_address(&self, slot: Slot) -> SocketAddr {
        let network = if self.is_behind_nat { PRIVATE_NETWORK } else { PUBLIC_NETWORK };
        (self.family.build_ip(network, slot), self.get_port()).into()
    }

    pub(super) fn get_public_address(&self, slot: Slot) -> SocketAddr {
        (self.family.build_ip(PUBLIC_NETWORK, slot), self.get_port()).into()
    }

    pub(super) fn record_sent(&mut self, destination: SocketAddr, now_ms: u64) {
        self.mappings.insert(destination, now_ms);
    }

    pub(super) fn is_reachable_from(&self, source: SocketAddr, now_ms: u64) -> bool {
        let sent_ms = self.mappings.get(&source);
        !self.is_udp_blocked
            && (!self.is_behind_nat || sent_ms.is_some_and(|it| now_ms < it + MAPPING_LIFETIME_MS))
    }
}
