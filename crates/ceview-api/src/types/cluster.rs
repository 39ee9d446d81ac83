//! The mesh as a whole: its summary and its settings.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Change, NodeState};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The release of the controller that answered.
    pub version: String,
    /// The time of the last entry that this controller applied.
    pub unix_ms: u64,
    /// The new range during a renumber.
    #[schema(value_type = Option<String>)]
    pub range: Option<Ipv4Net>,
    /// Without their `attempts`.
    #[serde(default)]
    pub retired_ranges: Vec<crate::RetiredRange>,
    pub epoch: u64,
    pub generation: u64,
    /// The newest saved rule change, which can be queued.
    pub policy_id: u64,
    /// The rules of `policy_id`.
    pub rule_count: u64,
    /// The rules in force in all parts.
    pub in_force_rule_count: Option<u64>,
    /// The policy version in force, which can be a renumber. Null if the history has none.
    pub in_force_version_id: Option<u64>,
    pub peering_count: u64,
    /// Has an entry for every state.
    pub node_counts: BTreeMap<NodeState, u64>,
    /// Live nodes with unacknowledged generations.
    pub lagging_node_count: u64,
    /// Nodes that report that they cannot apply generations, reach peers or listen as a proxy.
    pub failing_node_count: u64,
    /// Live proxies that listen.
    #[serde(default)]
    pub proxy_count: u64,
    /// Live nodes whose session goes through a proxy.
    #[serde(default)]
    pub proxied_node_count: u64,
    pub open_changes: Vec<Change>,
    pub last_event_sequence: u64,
}

impl Overview {
    pub fn count_nodes(&self, state: NodeState) -> u64 {
        self.node_counts.get(&state).copied().unwrap_or(0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// How long a node forwards without a controller, and the default deadline of a change.
    #[serde(with = "crate::duration")]
    #[schema(value_type = String)]
    pub offline_deadline: Duration,
    /// Overrides `offline_deadline`. A node with several of these tags gets the longest.
    #[serde(deserialize_with = "crate::duration::deserialize")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub offline_deadline_by_tag: BTreeMap<String, humantime_serde::Serde<Duration>>,
    /// Nodes with these tags resume from disk without a controller.
    pub offline_start_tags: BTreeSet<String>,
    /// Rule changes never wait for earlier ones.
    pub overlap: bool,
    /// How long a wave waits for live nodes that have not acknowledged.
    #[serde(with = "crate::duration")]
    #[schema(value_type = String)]
    pub step_timeout: Duration,
    /// The time between the last switch and the retirement of old addresses.
    #[serde(with = "crate::duration")]
    #[schema(value_type = String)]
    pub drain: Duration,
    /// How long a node may leave a change unanswered after its deadline before it is cut off.
    #[serde(with = "crate::duration")]
    #[schema(value_type = String)]
    pub grace: Duration,
    /// How long a node counts as live after its controller stopped reporting.
    #[serde(with = "crate::duration")]
    #[schema(value_type = String)]
    pub replica_timeout: Duration,
    /// Peerings without traffic for this long are dropped.
    #[serde(with = "crate::duration")]
    #[schema(value_type = String)]
    pub peering_idle_timeout: Duration,
    /// A rule's two groups are peered ahead of use if the smaller has at most this many nodes.
    pub prepeer_small_group_size: u32,
    /// The same limit for the larger group.
    pub prepeer_large_group_size: u32,
    /// Keys older than this are rotated without an operator.
    #[serde(default, with = "crate::duration")]
    #[schema(value_type = Option<String>)]
    pub key_lifetime: Option<Duration>,
    /// Nodes with these tags carry other nodes' control sessions.
    #[serde(default)]
    pub proxy_tags: BTreeSet<String>,
    /// The nodes of these sites resume from disk without a controller. `*` stands for every site. It is
    /// omitted while empty, because the command line of 0.4.0 refuses a setting that it does not know.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub offline_start_sites: BTreeSet<String>,
}
