//! What a gateway and the controllers tell each other about devices (`docs/devices.md`).

use std::net::Ipv4Addr;
use std::sync::Arc;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, format_smolstr};

use crate::{NodeId, WireguardKey};

const DEVICE_NAME_PREFIX: &str = "device-";

/// Every WireGuard client routes this range to its gateway. It has the next two addresses, and the
/// aliases of the mesh addresses that the client's file does not route.
pub const CLIENT_RANGE: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(198, 18, 0, 0), 15);
pub const CLIENT_DNS_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
/// The address of each client's interface. A gateway tells its clients apart by their keys.
pub const CLIENT_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 2);

/// How a gateway reaches a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DeviceLink {
    /// Unencrypted IPv4 on the gateway's LAN, where the device has this address.
    Lan(Ipv4Addr),
    /// A tunnel to a stock WireGuard client, which has used this key last.
    Wireguard(WireguardKey),
}

/// The private key that the gateways of a group share, because a client has only one peer.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GatewaySecret(pub [u8; 32]);

impl std::fmt::Debug for GatewaySecret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("GatewaySecret(..)")
    }
}

/// What one configuration file of a WireGuard client fixes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientConfig {
    pub key: WireguardKey,
    pub gateway_secret: GatewaySecret,
    /// The mesh addresses that the file routes, besides [`CLIENT_RANGE`].
    pub routes: Arc<[Ipv4Net]>,
}

/// The files with which a WireGuard client can connect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientConfigs {
    /// `None` once a rotation's deadline has cut the client off.
    pub current: Option<ClientConfig>,
    /// Replaces `current` at its first handshake.
    pub next: Option<ClientConfig>,
    /// What `next` has been since `current` came into use, oldest first. None opens a session, but one that
    /// had a handshake before its gateway learned of the replacement has taken the place of `current`.
    #[serde(with = "crate::encoding::added")]
    pub replaced: Vec<ClientConfig>,
    /// A standby has reported a handshake with this successor, so the active gateway has to retire `current`.
    #[serde(with = "crate::encoding::added")]
    pub used_key: Option<WireguardKey>,
}

impl ClientConfigs {
    /// Iterates over the older one first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &ClientConfig> {
        self.current.iter().chain(&self.next)
    }

    /// Iterates over the keys whose handshake retires `current`.
    pub fn iter_successors(&self) -> impl Iterator<Item = WireguardKey> {
        self.next.iter().chain(&self.replaced).map(|config| config.key)
    }

    /// Makes the successor with `key` the current file, and returns the files that this retires.
    pub fn promote_successor(&mut self, key: WireguardKey) -> Option<Vec<ClientConfig>> {
        let mut retired = match self.next.take_if(|next| next.key == key) {
            Some(next) => Vec::from_iter(self.replaced.drain(..).chain([next])),
            None => {
                let index = self.replaced.iter().position(|config| config.key == key)?;
                Vec::from_iter(self.replaced.drain(..=index))
            }
        };
        let previous = std::mem::replace(&mut self.current, retired.pop());
        retired.extend(previous);
        self.used_key = self.used_key.filter(|&used| self.has_successor(used));
        Some(retired)
    }

    pub fn has_successor(&self, key: WireguardKey) -> bool {
        self.iter_successors().any(|it| it == key)
    }

    pub fn is_next(&self, key: WireguardKey) -> bool {
        self.next.as_ref().is_some_and(|next| next.key == key)
    }

    pub fn is_next_used(&self) -> bool {
        self.used_key.is_some_and(|key| self.is_next(key))
    }
}

/// The devices that have one `via` selector. One gateway at a time runs all of their nodes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeviceGroup {
    pub via: SmolStr,
    pub active_gateway: Option<NodeId>,
    /// Increases whenever a gateway has to enroll the devices again.
    pub term: u64,
    /// The devices that have a node, sorted by their link.
    pub devices: Vec<(NodeId, DeviceLink)>,
    pub clients: Vec<(NodeId, ClientConfigs)>,
    /// The active and the standby gateways, each with its [`GatewayStatus::channel_key`].
    pub gateways: Vec<(NodeId, WireguardKey)>,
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
    /// The groups for whose devices it has the keys of the active gateway.
    pub mirrored_groups: Vec<u32>,
    /// The successors of clients' keys that have had a handshake with this or another gateway. This one
    /// refuses their earlier keys.
    pub confirmed_keys: Vec<WireguardKey>,
    /// The `host:port` at which WireGuard clients reach it.
    pub endpoint: SmolStr,
    /// Authenticates its process to the other gateways of its groups.
    pub channel_key: Option<WireguardKey>,
    /// The key replacements that it has seen, and that a restore has lost.
    #[serde(with = "crate::encoding::added")]
    pub lost_replacements: Vec<LostReplacement>,
    /// The subnet of its router address.
    #[serde(with = "crate::encoding::added")]
    pub lan: Option<Ipv4Net>,
    /// The agent was a gateway, and now runs without those options.
    #[serde(with = "crate::encoding::added")]
    pub is_disabled: bool,
}

/// What a history that a restore has lost did to the files of one WireGuard client (R21).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LostReplacement {
    /// That of [`ClientConfigs::current`] in the restored state.
    pub retired_key: WireguardKey,
    /// That of [`ClientConfigs::next`], if it is retired too.
    pub retired_next_key: Option<WireguardKey>,
    /// The file in use, or `None` if a deadline has cut the client off, or the restore has lost its gateway key.
    pub successor: Option<ClientConfig>,
}

impl GatewayStatus {
    /// Limits each list to `max_length`, and discards an invalid `endpoint`.
    pub fn sanitize(&mut self, max_length: usize) {
        for list in [&mut self.heard_groups, &mut self.claimed_groups, &mut self.mirrored_groups] {
            list.truncate(max_length);
        }
        self.confirmed_keys.truncate(max_length);
        // The routes bound the size of the report. The gateway repeats the rest once these are applied.
        self.lost_replacements.truncate(max_length);
        let mut route_count = 0;
        self.lost_replacements.retain(|it| {
            route_count += it.successor.as_ref().map_or(0, |config| config.routes.len());
            route_count <= 16 * max_length
        });
        if parse_endpoint(&self.endpoint).is_err() {
            self.endpoint = SmolStr::default();
        }
    }
}

/// Returns the host and the port of `endpoint`. It becomes a line of a file that `wg-quick` runs as root.
pub fn parse_endpoint(endpoint: &str) -> Result<(&str, u16), &'static str> {
    let is_name = |host: &str| {
        (1..=253).contains(&host.len())
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-".contains(&byte))
    };
    let parts = endpoint.rsplit_once(':').and_then(|(host, port)| {
        let is_valid = is_name(host) || endpoint.parse::<std::net::SocketAddr>().is_ok();
        Some((host, port.parse().ok().filter(|&port| is_valid && port != 0)?))
    });
    parts.ok_or("expected HOST:PORT, such as vpn.example.com:51820 or [2001:db8::1]:51820")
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
