//! Nodes and inventories.

use std::net::{Ipv4Addr, SocketAddr};

use derive_more::Display;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::RuleChangeOptions;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Display, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum NodeState {
    Live,
    Offline,
    CutOff,
    /// Imported from an inventory and not enrolled yet.
    Reserved,
    Revoked,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Node {
    pub name: String,
    pub id: u32,
    pub state: NodeState,
    /// The node is removed when it stops, or when its lease ends.
    #[serde(default)]
    pub is_ephemeral: bool,
    /// The address in use first.
    #[schema(value_type = Vec<String>)]
    pub addresses: Vec<Ipv4Addr>,
    /// Which of two `addresses` the node had before the open renumber.
    #[schema(value_type = Option<String>)]
    pub old_address: Option<Ipv4Addr>,
    /// Which of two `addresses` the policy's literals match, and the open renumber leaves.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub target_address: Option<Ipv4Addr>,
    /// Base64 WireGuard keys, the one in use first.
    pub public_keys: Vec<String>,
    /// Which of two `public_keys` the node had before its rotation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub old_public_key: Option<String>,
    /// The searched address, if the node had it before a renumber. Only the first result can have one.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub former_address: Option<Ipv4Addr>,
    pub tags: Vec<String>,
    pub user: Option<String>,
    pub site: Option<String>,
    /// What the queued rule changes leave. Null unless one of them retags the node.
    pub queued: Option<QueuedIdentity>,
    /// Identifies the tags, user and site that the queued rule changes leave, for an inventory row.
    pub export_digest: Option<String>,
    /// The newest generation that the node has acknowledged. For a device, the lowest of the
    /// gateways that may run it.
    pub generation: u64,
    /// How many generations affect the node and are unacknowledged.
    pub lag: u64,
    /// Why the node cannot apply generations, reach peers or listen as a proxy, if it has said so.
    pub error: Option<String>,
    /// The release that the agent last connected with. Null until the node has had a view.
    pub agent_version: Option<String>,
    /// The node address of the controller that has the node's session. Null unless it is `live`.
    pub controller: Option<String>,
    /// The name of the proxy that carries that session. Null for a direct connection.
    pub proxy: Option<String>,
    /// Null unless the node has a tag in `proxy_tags`.
    pub proxy_service: Option<ProxyService>,
    /// Absent unless the node is a device.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub device: Option<Device>,
}

/// How a node without an agent is connected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Device {
    /// The tag or the node name that selects its gateways.
    pub via: String,
    /// Null for a WireGuard client.
    #[schema(value_type = Option<String>)]
    pub lan_address: Option<Ipv4Addr>,
    /// Null for a LAN host.
    pub wireguard: Option<WireguardClient>,
    /// The gateway that carries its traffic. Null if none has claimed it.
    pub active_gateway: Option<String>,
    /// The other gateways that have claimed it.
    pub standby_gateways: Vec<String>,
    /// Those of its gateways that are not live. Such a standby may be unable to take over.
    pub offline_gateways: Vec<String>,
}

/// The public keys of a stock WireGuard client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WireguardClient {
    /// The key in use, or the last one.
    pub key: String,
    /// The deadline of a rotation has retired `key`, so the client is cut off until it uses a new one.
    pub is_key_retired: bool,
    /// Also accepted. It replaces `key` at its first handshake.
    pub new_key: Option<String>,
    /// A former gateway can pose as the gateway in the file of `key`, until the client uses a new one.
    pub is_gateway_key_exposed: bool,
}

/// The `wg-quick` file for the newest key of a stock WireGuard client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WireguardConfig {
    /// The public key of the client.
    pub key: String,
    /// Null until a gateway of the client has started. `text` then lacks `Endpoint`.
    pub endpoint: Option<String>,
    /// The file. Its first line is `[Interface]`, after which the client's `PrivateKey` belongs.
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QueuedIdentity {
    pub tags: Vec<String>,
    pub user: Option<String>,
    pub site: Option<String>,
}

/// Where a proxy listens, as it last reported, and its load.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProxyService {
    /// The TCP addresses for the nodes on its LAN.
    #[schema(value_type = Vec<String>)]
    pub lan_addresses: Vec<SocketAddr>,
    /// The TCP addresses for every other node.
    #[schema(value_type = Vec<String>)]
    pub public_addresses: Vec<SocketAddr>,
    /// The live nodes that it connects, which can include itself.
    pub session_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeDetail {
    #[serde(flatten)]
    pub node: Node,
    pub cut_off_reason: Option<String>,
    /// Counts the node's resyncs from a snapshot.
    pub incarnation: u32,
    /// The token that enrolled the node, unless a gateway or release 0.1.0 did.
    pub token_id: Option<String>,
    pub offline_since_unix_ms: Option<u64>,
    /// Null if the node holds no lease.
    pub lease_expires_unix_ms: Option<u64>,
    /// When the lease ends of a copy of the node that was replaced and may still be running.
    pub earlier_lease_expires_unix_ms: Option<u64>,
    /// When the node is cut off unless it renews its lease.
    pub cut_off_unix_ms: Option<u64>,
    /// The change whose deadline sets `cut_off_unix_ms`. Null if the end of the lease does.
    pub cut_off_by: Option<u64>,
    pub keys_created_unix_ms: Option<u64>,
    /// The open changes that wait for this node.
    pub awaited_by: Vec<u64>,
    #[schema(value_type = Vec<String>)]
    pub endpoints: Vec<SocketAddr>,
    #[schema(value_type = Option<String>)]
    pub relay: Option<SocketAddr>,
    pub peer_count: u64,
    /// Peer names, cut to the request's `limit`.
    pub peers: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct NodeFilter {
    /// Whether the node reports an error.
    pub failing: Option<bool>,
    /// Whether the node is a device or a WireGuard client.
    pub device: Option<bool>,
    pub tag: Option<String>,
    pub site: Option<String>,
    pub state: Option<NodeState>,
    /// Only nodes whose `lag` is at least this.
    pub min_lag: Option<u64>,
    /// Only nodes with this text in their name, a tag, their user, their site or an address. The node
    /// with exactly this name, DNS name, address or former address comes first.
    pub search: Option<String>,
    /// Only nodes whose session the proxy with this name or address carries.
    pub proxy: Option<String>,
    /// Only nodes whose `agent_version` matches, such as `0.4.0`, `0.4`, `<0.5` or `>=0.4.1, <0.6`.
    pub version: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InventoryRow {
    pub name: String,
    /// Null allocates an address. A retag never changes it, and needs `force` if the policy treats
    /// the node's real address differently.
    #[schema(value_type = Option<String>)]
    pub address: Option<Ipv4Addr>,
    /// Null keeps the tags of an existing node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tags: Option<Vec<String>>,
    /// An empty string means no owner. In a retag, null keeps the current one.
    pub user: Option<String>,
    /// An empty string means no site. In a retag, null keeps the current one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    /// That of the node when this row was read. A retag needs `force` if the node's tags, user or site
    /// have changed since. An import ignores it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub export_digest: Option<String>,
    /// Makes the node a device, whose gateways have this tag (with its `tag:` prefix) or this name.
    /// It needs `lan_address` or `wireguard_key`. A retag changes none of them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub via: Option<String>,
    /// The address of the device on the LAN of its gateways.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lan_address: Option<Ipv4Addr>,
    /// The public key of a device that is a stock WireGuard client.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wireguard_key: Option<String>,
    /// The public key that such a client will use next. For an existing client, it needs only `name`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub new_wireguard_key: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Inventory {
    pub nodes: Vec<InventoryRow>,
}

/// Edits a node's tags as a rule change: `set`, then `add`, then `remove`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TagRequest {
    pub set: Option<Vec<String>>,
    pub add: Vec<String>,
    pub remove: Vec<String>,
    /// The new owner. An empty string clears it, and null keeps it.
    pub user: Option<String>,
    /// The new site. An empty string clears it, and null keeps it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    pub options: RuleChangeOptions,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RenameRequest {
    pub new_name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ConfirmDownRequest {
    pub names: Vec<String>,
}
