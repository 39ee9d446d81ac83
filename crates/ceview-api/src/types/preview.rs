//! What a dry run reports.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AddressMap, ChangeKind, Hold, OpenFlow, Stragglers};

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Preview {
    /// The kind of change that the request would create, if any.
    pub kind: Option<ChangeKind>,
    pub description: String,
    /// The rule change would leave the saved text and tags as they are, so it would not be saved.
    #[serde(default)]
    pub is_unchanged: bool,
    /// How many nodes the change would affect, offline ones included.
    pub audience_count: u64,
    /// The rule change would not start at once, because of `queued_behind` or `restore_holds`.
    #[serde(default)]
    pub is_queued: bool,
    /// The open rule change behind which this one would queue.
    pub queued_behind: Option<u64>,
    /// The rule change removes a flow between offline nodes, so later ones would queue behind it.
    #[serde(default)]
    pub holds_queue: bool,
    /// The open changes that the request would complete, or start from the queue.
    #[serde(default)]
    pub released_changes: Vec<u64>,
    pub flows: Option<FlowDiff>,
    /// How many nodes a rule change gives other tags or another user.
    #[serde(default)]
    pub retag_count: u64,
    /// Set for a rule change.
    pub impact: Option<crate::Impact>,
    /// A unified diff from the newest saved policy. For a renumber, the rewritten literals.
    pub text_diff: Option<String>,
    /// For an advance or a revert, only the nodes that it moves.
    pub address_map: Option<AddressMap>,
    /// Set for approve-retire: what still uses the old addresses.
    pub old_address_uses: Option<Vec<crate::OldAddressUse>>,
    /// What has addresses of a renumber's new range and keeps working. Any other collision is refused.
    #[serde(default)]
    pub collisions: Vec<Collision>,
    /// What a renumber would wait for besides nodes.
    pub hold: Option<Hold>,
    /// What the change would wait for because of a restore, to start or to complete.
    #[serde(default)]
    pub restore_holds: Vec<Hold>,
    /// The nodes that are not live and would keep the change from completing.
    pub stragglers: Stragglers,
    /// Removed traffic that could go on between those nodes.
    pub open_flows: Vec<OpenFlow>,
    pub open_flow_count: u64,
}

/// The lists hold the entries with the most node pairs; the counts cover all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FlowDiff {
    pub opened: Vec<FlowChange>,
    pub closed: Vec<FlowChange>,
    pub opened_count: u64,
    pub closed_count: u64,
    /// The sum of `pair_count` over all opened entries, which `max_opened` limits.
    #[serde(default)]
    pub opened_pair_count: u64,
    /// The comparison reached its work limit, so more flows may open or close.
    #[serde(default)]
    pub is_incomplete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FlowChange {
    pub source: String,
    pub destination: String,
    /// The rules apply only within a site.
    #[serde(default)]
    pub is_same_site: bool,
    pub services: Vec<String>,
    pub source_count: u64,
    pub destination_count: u64,
    pub pair_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Collision {
    /// `controller`, `resolver`, `gateway`, `endpoint`, `subnet` or `route`.
    pub kind: String,
    #[schema(value_type = String)]
    pub network: ipnet::Ipv4Net,
    /// The node that depends on it. Null for a controller.
    pub node: Option<String>,
}
