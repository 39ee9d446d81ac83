//! What a gateway and the controllers tell each other about devices (`docs/devices.md`).

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, format_smolstr};

use crate::NodeId;

const DEVICE_NAME_PREFIX: &str = "device-";

/// How a gateway reaches a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DeviceLink {
    /// Unencrypted IPv4 on the gateway's LAN, where the device has this address.
    Lan(Ipv4Addr),
}

/// The devices that have one `via` selector. One gateway at a time runs all of their nodes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeviceGroup {
    pub via: SmolStr,
    pub active_gateway: Option<NodeId>,
    /// Increases whenever `active_gateway` changes.
    pub term: u64,
    pub devices: Vec<(NodeId, DeviceLink)>,
}

/// The groups whose `via` selects one gateway.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GatewayAssignment {
    /// Changes whenever `groups` does, and is never 0.
    pub revision: u64,
    pub groups: Vec<DeviceGroup>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GatewayStatus {
    /// The gateway runs no device node besides those that this [`GatewayAssignment`] gives it.
    /// 0 until it has one. The lists hold indexes into the `groups` of that assignment.
    pub revision: u64,
    /// The groups whose active gateway it has heard on its LAN.
    pub heard_groups: Vec<u32>,
    /// The groups that it asks to become the active gateway of.
    pub claimed_groups: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GatewayReport {
    /// The secret with which the gateway enrolls the devices of the groups that it is active for.
    pub token_secret: [u8; 32],
    pub status: GatewayStatus,
}

/// Returns the name under which a gateway stores and enrolls a device. A rename does not change it.
pub fn format_device_name(node_id: NodeId) -> SmolStr {
    format_smolstr!("{DEVICE_NAME_PREFIX}{}", node_id.0)
}

pub fn parse_device_name(name: &str) -> Option<NodeId> {
    name.strip_prefix(DEVICE_NAME_PREFIX)?.parse().ok().map(NodeId)
}
