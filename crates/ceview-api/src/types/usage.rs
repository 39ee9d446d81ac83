//! What nodes report about the connections that they carry.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The connections, open now or used in the last 24 h, that a rule change and those queued before
/// it would end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Impact {
    /// The 1,000 groups with the most connections. The counts cover all of them.
    pub groups: Vec<EndedConnections>,
    pub group_count: u64,
    pub open_count: u64,
    pub recent_count: u64,
    /// Nodes that did not report. Connections between two of them are missing.
    pub unheard_nodes: NodeNames,
    /// Nodes whose record is shorter than 24 h, mostly because their agent restarted.
    pub partial_nodes: NodeNames,
    /// Peered pairs of nodes with leases that lose a service, and of which neither end reported
    /// the whole 24 h.
    #[serde(default)]
    pub unknown_pair_count: u64,
    /// Those of them whose ends are both `live`.
    pub unknown_live_pair_count: u64,
}

/// The ended connections to one service that one rule allows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EndedConnections {
    /// The queued change that ends them before the submitted one starts. Null if that one does.
    pub queued_change: Option<u64>,
    pub rule: String,
    pub service: String,
    /// Open connections. A UDP flow is open until 3 minutes after its last datagram.
    pub open_count: u64,
    /// Pairs of nodes that used the service in the last 24 h, and have no connection open.
    pub recent_count: u64,
    pub pair_count: u64,
    pub source_count: u64,
    pub destination_count: u64,
    pub last_used_unix_ms: u64,
    /// The pairs that used it last, cut to the request's `max_examples`.
    pub examples: Vec<NodePair>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodePair {
    pub source: String,
    pub destination: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeNames {
    /// At most 100.
    pub names: Vec<String>,
    pub total_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyUsage {
    /// Each entry of `grants` and `acls` that allows something, in file order.
    pub rules: Vec<RuleUsage>,
    /// Nodes that did not report. Uses between two of them are missing.
    pub unheard_nodes: NodeNames,
    /// Nodes whose record is shorter than 30 days, mostly because their agent restarted.
    pub partial_nodes: NodeNames,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RuleUsage {
    pub line: u64,
    /// The start of the entry.
    pub text: String,
    /// Null if no node reported a use in the last 30 days.
    pub last_used_unix_ms: Option<u64>,
    pub open_count: u64,
    /// How far back the reports cover every pair of nodes that the entry relates. It is 0 if neither
    /// end of some pair reported.
    pub observed_ms: Option<u64>,
}

impl RuleUsage {
    /// Returns whether the reports show that nothing used the entry within `observed_ms`.
    pub fn is_unused(&self) -> bool {
        self.last_used_unix_ms.is_none() && self.observed_ms.is_some_and(|it| it > 0)
    }
}
