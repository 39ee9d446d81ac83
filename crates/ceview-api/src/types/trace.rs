//! Traces of one flow, and the checks of a remote `doctor`.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use derive_more::Display;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Explanation, NodeDetail};

/// The time within which a trace or a remote `doctor` answers, unless its request has `time_limit`.
pub const DEFAULT_DIAGNOSIS_TIME_LIMIT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TraceRequest {
    /// A node name, a name from `hosts` or an address.
    pub source: String,
    /// A node name, a name from `hosts` or an address.
    pub destination: String,
    /// `443`, `udp:53` or `icmp`.
    pub service: String,
    #[serde(default)]
    pub probe: ProbeMode,
    /// The time within which the trace answers: 2 s by default and at least, and at most 45 s.
    #[serde(default, with = "crate::duration")]
    #[schema(value_type = Option<String>, example = "10s")]
    pub time_limit: Option<Duration>,
}

/// Every mode but `none` needs the scope `diagnose`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProbeMode {
    None,
    /// Through the tunnel if the nodes are peers, and otherwise only within the destination.
    #[default]
    Send,
    /// Always through the tunnel. The source requests a missing peering, which the controllers save.
    Peer,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Trace {
    #[serde(flatten)]
    pub finding: TraceFinding,
    pub policy: Explanation,
    pub probe: ProbeResult,
    pub source: TraceEnd,
    pub destination: TraceEnd,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TraceFinding {
    pub verdict: TraceVerdict,
    /// Null if the destination is reachable.
    pub cause: Option<TraceCause>,
    /// The cause, in one line.
    pub summary: String,
    pub next_command: Option<String>,
    /// The node on whose machine `next_command` runs. Null for the operator's.
    pub next_command_node: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum TraceVerdict {
    /// The destination accepted a probe from the source.
    Reachable,
    Blocked,
    Unknown,
}

/// A later release can add causes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TraceCause {
    DeniedByPolicy,
    /// An end is reserved, revoked or cut off, or its agent says why it does not forward.
    NotForwarding,
    /// An end lacks a generation with the rule, the peering, an address or a key.
    OutdatedView,
    SourceRoute,
    SourceFirewall,
    /// The host firewall of the destination.
    DestinationFirewall,
    PortClosed,
    /// A device does not answer its gateway.
    DeviceSilent,
    /// The probe reached the destination's applications, which did not answer.
    NoReply,
    /// The agents completed no handshake.
    NoTunnel,
    /// The tunnel lost the probe or its answer.
    PacketLoss,
    /// An end has no session with a controller.
    Offline,
    /// An end has a session, and did not answer in time.
    Silent,
    /// An end runs an agent that cannot be asked.
    OldAgent,
    /// The source has not used the destination lately, so the tunnel is untested.
    NotPeered,
    /// No probe tested the way between the ends.
    NotProbed,
    #[serde(other)]
    Other,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProbeResult {
    /// Whether the source sent a probe through its filter.
    pub is_sent: bool,
    /// Whether that probe passed the destination's filter. Null if the destination did not watch.
    pub has_arrived: Option<bool>,
    /// The time until its answer, with any handshake.
    pub round_trip_ms: Option<f64>,
    /// What the ends saw, in one line.
    pub summary: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TraceEnd {
    /// What the controllers know, without peer names.
    pub node: NodeDetail,
    /// What the agent says. Null if it did not answer.
    pub report: Option<AgentReport>,
    /// Why `report` is null.
    pub missing_report: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AgentReport {
    /// The generation that the filter enforces.
    pub generation: u64,
    pub lease_remaining_ms: Option<u64>,
    /// Null while the node forwards.
    pub stop_reason: Option<String>,
    /// Why the node cannot reach its peers.
    pub network_error: Option<String>,
    pub local: NodeIdentifiers,
    /// What it holds of the other end. Null if they are not peers.
    pub peer: Option<NodeIdentifiers>,
    /// The verdict of its own rules. Null if it has no record of the other end.
    pub is_allowed: Option<bool>,
    /// Null without a session.
    pub path: Option<TunnelPath>,
    /// It sends to the other end on the mesh that an adoption replaces.
    pub is_on_old_mesh: bool,
    /// Where its applications run, in words.
    pub applications: String,
    /// The packets to or from the other end that it dropped in the last hour, newest first.
    pub drops: Vec<PacketDrops>,
}

/// A node's mesh addresses and base64 WireGuard keys, those in use first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeIdentifiers {
    #[schema(value_type = Vec<String>)]
    pub addresses: Vec<Ipv4Addr>,
    pub public_keys: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TunnelPath {
    pub is_relayed: bool,
    /// The address of the other end, or of the relay.
    #[schema(value_type = String)]
    pub endpoint: SocketAddr,
    pub handshake_age_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PacketDrops {
    pub is_inbound: bool,
    /// The packets' protocol and destination port.
    pub service: String,
    /// As in `ceview status`.
    pub reason: String,
    pub packet_count: u32,
    /// The time since the last one.
    pub age_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DoctorRequest {
    /// As in a trace.
    #[serde(with = "crate::duration")]
    #[schema(value_type = Option<String>, example = "30s")]
    pub time_limit: Option<Duration>,
}

/// One row of `ceview doctor`. A node that does not answer has the one row `response`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DoctorCheck {
    pub name: String,
    /// `ok`, `warning`, `failed`, `inconclusive` or `skipped`.
    #[schema(value_type = String)]
    pub verdict: ceview_model::diagnostics::Verdict,
    pub finding: String,
    pub remedy: Option<String>,
}
