//! The Ethernet frames that a gateway builds and reads itself: ARP and beacons.

use std::net::Ipv4Addr;

use ceview_model::NodeId;
use ceview_model::encoding::Encoding;
use etherparse::{
    ArpEthIpv4Packet, ArpOperation, ArpPacket, EtherType, Ethernet2Header, Ethernet2Slice,
};
use serde::{Deserialize, Serialize};

pub(super) type MacAddress = [u8; 6];

pub(super) const BROADCAST_MAC: MacAddress = [0xff; 6];
/// A locally administered multicast address.
pub(super) const BEACON_MAC: MacAddress = [0x03, 0xce, 0, 0, 0, 1];
/// The first local experimental EtherType of IEEE 802.
pub(super) const BEACON_ETHER_TYPE: EtherType = EtherType(0x88b5);

/// Returns the MAC address of `router_address`. It moves with that address from one gateway to the
/// next, so that no device has to update its ARP cache.
pub(super) fn derive_router_mac(router_address: Ipv4Addr) -> MacAddress {
    let [first, second, third, fourth] = router_address.octets();
    [0x02, 0xce, first, second, third, fourth]
}

/// Announces that a gateway is active for a group of devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Beacon {
    pub via: smol_str::SmolStr,
    pub gateway_id: NodeId,
    pub term: u64,
    /// The gateway has a controller that answers its heartbeats in time.
    pub is_connected: bool,
    /// No controller's relay has answered its last probes.
    pub is_uplink_down: bool,
    /// Where standbys fetch the devices' keys.
    pub channel_address: std::net::SocketAddrV4,
    /// The recovery epoch of `term`. Release 0.5.0 sends none.
    #[serde(with = "ceview_model::encoding::added")]
    pub epoch: Option<u64>,
    /// An answer to its probes is overdue, so a standby starts to test its own uplink.
    #[serde(with = "ceview_model::encoding::added")]
    pub is_uplink_late: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum ControlFrame {
    Arp(ArpEthIpv4Packet),
    Beacon { beacon: Beacon, source: MacAddress },
}

impl ControlFrame {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let frame = Ethernet2Slice::from_slice_without_fcs(bytes).ok()?;
        let payload = frame.payload_slice();
        match frame.ether_type() {
            EtherType::ARP => ArpPacket::from_slice(payload).ok()?.try_into().ok().map(Self::Arp),
            BEACON_ETHER_TYPE => {
                let (beacon, _padding) = Encoding::V2.decode_prefix(payload).ok()?;
                Some(Self::Beacon { beacon, source: frame.source() })
            }
            _ => None,
        }
    }
}

pub(super) fn build_beacon_frame(source: MacAddress, beacon: &Beacon) -> Vec<u8> {
    let header = Ethernet2Header { source, destination: BEACON_MAC, ether_type: BEACON_ETHER_TYPE };
    [&header.to_bytes()[..], &Encoding::V2.encode(beacon)].concat()
}

/// Builds a reply to `target` if that has a MAC address, and otherwise a request for it.
pub(super) fn build_arp_frame(
    (sender_mac, sender_address): (MacAddress, Ipv4Addr),
    (target_mac, target_address): (Option<MacAddress>, Ipv4Addr),
) -> Vec<u8> {
    let packet = ArpEthIpv4Packet {
        operation: if target_mac.is_some() { ArpOperation::REPLY } else { ArpOperation::REQUEST },
        sender_mac,
        sender_ipv4: sender_address.octets(),
        target_mac: target_mac.unwrap_or_default(),
        target_ipv4: target_address.octets(),
    };
    let destination = target_mac.unwrap_or(BROADCAST_MAC);
    let header = Ethernet2Header { source: sender_mac, destination, ether_type: EtherType::ARP };
    [&header.to_bytes()[..], &packet.to_bytes()].concat()
}
