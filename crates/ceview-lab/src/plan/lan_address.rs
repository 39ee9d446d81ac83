//! The address by which controllers match a node with proxies. It encodes the node's index, and no
//! real socket ever sees it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};

const UNIQUE_LOCAL_PREFIX: u128 = 0xfd;
/// The bits after the /48 of a site.
const SITE_SHIFT: u32 = 80;
/// 100.64.0.0/10.
const CARRIER_RANGE: std::ops::Range<u32> = 0x6440_0000..0x6480_0000;
/// 198.18.0.0/15 has fewer addresses than a fleet has nodes, so the port holds the rest of an index.
const PUBLIC_RANGE: std::ops::Range<u32> = 0xc612_0000..0xc614_0000;
const PUBLIC_ADDRESS_COUNT: u32 = PUBLIC_RANGE.end - PUBLIC_RANGE.start;
const FIRST_PORT: u16 = 4000;

/// Who can open a connection to a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// Nobody.
    #[default]
    Carrier,
    Site(u32),
    Public,
}

impl Scope {
    pub fn is_reachable_from(self, source: Self) -> bool {
        self == Self::Public || self != Self::Carrier && self == source
    }

    pub fn encode_address(self, node: u32) -> SocketAddr {
        match self {
            Self::Carrier => (Ipv4Addr::from(CARRIER_RANGE.start + node), FIRST_PORT).into(),
            Self::Site(site) => {
                let prefix = UNIQUE_LOCAL_PREFIX << 120 | u128::from(site) << SITE_SHIFT;
                (Ipv6Addr::from(prefix | u128::from(node)), FIRST_PORT).into()
            }
            Self::Public => {
                let address = Ipv4Addr::from(PUBLIC_RANGE.start + node % PUBLIC_ADDRESS_COUNT);
                (address, FIRST_PORT + (node / PUBLIC_ADDRESS_COUNT) as u16).into()
            }
        }
    }

    /// The inverse of [`Self::encode_address`].
    pub fn decode_address(address: SocketAddr) -> Option<(Self, u32)> {
        let port_offset = u32::from(address.port().checked_sub(FIRST_PORT)?);
        match address.ip() {
            IpAddr::V6(ip) => (ip.to_bits() >> 120 == UNIQUE_LOCAL_PREFIX)
                .then(|| (Self::Site((ip.to_bits() >> SITE_SHIFT) as u32), ip.to_bits() as u32)),
            IpAddr::V4(ip) if CARRIER_RANGE.contains(&ip.to_bits()) => {
                Some((Self::Carrier, ip.to_bits() - CARRIER_RANGE.start))
            }
            IpAddr::V4(ip) if PUBLIC_RANGE.contains(&ip.to_bits()) => {
                let first = port_offset.checked_mul(PUBLIC_ADDRESS_COUNT)?;
                Some((Self::Public, first + (ip.to_bits() - PUBLIC_RANGE.start)))
            }
            IpAddr::V4(_) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_leads_back_to_its_scope_and_node() {
        for scope in [Scope::Carrier, Scope::Site(0), Scope::Site(99_999), Scope::Public] {
            for node in [0, 1, PUBLIC_ADDRESS_COUNT, 999_999] {
                let address = scope.encode_address(node);
                assert_eq!(Scope::decode_address(address), Some((scope, node)));
                assert_eq!(ceview_model::is_public_address(address.ip()), scope == Scope::Public);
            }
        }
    }
}
