//! Changes, their progress, and the requests that start a renumber or a rotation.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use derive_more::Display;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::NodeState;

/// The `until_unix_ms` of a wait for a lease whose end a restore has made unknown: the end of the year
/// 9999.  Release 0.4.0 requires a number.
pub const UNKNOWN_END_UNIX_MS: u64 = 253_402_300_799_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum ChangeKind {
    Policy,
    Renumber,
    KeyRotation,
    Revocation,
    Adoption,
    /// The start or the end of an access grant.
    Access,
}

/// States only advance, in this order. `complete` and `aborted` are final.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Display, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum ChangeState {
    Queued,
    Running,
    Enforced,
    Complete,
    Aborted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Change {
    pub id: u64,
    pub kind: ChangeKind,
    pub state: ChangeState,
    /// The name of the token that submitted the change.
    pub actor: String,
    pub description: String,
    /// The reason that the operator gave.
    pub message: Option<String>,
    /// The generation that started the change, or the latest step of a staged rule change.
    pub generation: Option<u64>,
    /// How many nodes that generation affected, offline ones included.
    pub audience_count: u64,
    /// The change is being undone, and ends as `aborted`.
    pub is_aborting: bool,
    /// The nodes of a renumber that a stage or a listener keeps from switching. They do not delay
    /// `enforced`. For a staged rule change, the destinations that are on the old rules.
    #[serde(default)]
    pub held_node_count: u64,
    /// Set while a rule change waits for `advance` or `confirm`. `enforced_unix_ms` is then that of its
    /// latest step, and null until the live nodes have applied that.
    #[serde(default)]
    pub stage: Option<RuleStage>,
    /// The change is `enforced`, and waits only for copies and old disks of nodes that the cluster has
    /// never seen and cannot rule out. It holds no queue.
    #[serde(default)]
    pub is_provisional: bool,
    /// The later rule change that skipped this queued one. No node has had this change's rules, and its
    /// `state` is `aborted`.
    #[serde(default)]
    pub skipped_by: Option<u64>,
    /// The change that skipped this one lacks a rule that it added, or has one that it removed.
    #[serde(default)]
    pub is_undone: bool,
    /// The part of the policy that has this rule change. Null for `main`, and for the other kinds.
    #[serde(default)]
    pub part: Option<String>,
    pub saved_unix_ms: u64,
    pub started_unix_ms: Option<u64>,
    /// A rule change that completes past a silent node gets this time later, once that node has
    /// acknowledged it or is offline.
    pub enforced_unix_ms: Option<u64>,
    pub ended_unix_ms: Option<u64>,
    /// An estimate, which time without a controller majority postpones. Null once the change has
    /// ended, while a renumber waits for the operator, and for a change that no operator submitted
    /// until one sets it.
    pub deadline_unix_ms: Option<u64>,
    /// The deadline of a renumber that waits for the operator. It can be in the past, and applies
    /// again once the retirement is approved.
    pub suspended_deadline_unix_ms: Option<u64>,
}

/// How far a staged or unconfirmed rule change is. A flow follows the version of its destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RuleStage {
    /// The nodes that are a destination of a rule which the change adds or removes.
    pub destination_count: u64,
    /// Those of them that are on the new rules.
    pub advanced_count: u64,
    /// When the change is aborted, unless it is confirmed. Time without a controller majority postpones it.
    pub revert_unix_ms: Option<u64>,
    /// Every node is on the new rules, and only the confirmation is missing.
    pub awaits_confirmation: bool,
}

/// A change and what it waits for. Once it has ended, it has no steps, hold or stragglers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ChangeDetail {
    #[serde(flatten)]
    pub change: Change,
    pub steps: Vec<Step>,
    /// What the change waits for besides nodes.
    pub hold: Option<Hold>,
    pub stragglers: Stragglers,
    /// What a rule change or revocation denies and can still flow, whichever change first removed
    /// it. For a queued rule change, the flows that keep it queued. Cut to the request's `limit`.
    pub open_flows: Vec<OpenFlow>,
    pub open_flow_count: u64,
    /// Those of them that need a copy or an old disk which is only suspected. They are listed last.
    #[serde(default)]
    pub suspected_flow_count: u64,
    /// The commands that end or explain the wait. Empty if `limit` is 0.
    #[serde(default)]
    pub remedies: Vec<Remedy>,
    /// Every wait that a restore causes. `hold` may be one of them.
    #[serde(default)]
    pub restore_holds: Vec<Hold>,
    /// The nodes that the deadline has cut off, cut to the request's `limit`.
    #[serde(default)]
    pub cut_off_nodes: Vec<String>,
    #[serde(default)]
    pub cut_off_count: u64,
    /// The nodes of a rotation whose old key still gives access, cut to the request's `limit`.
    #[serde(default)]
    pub old_keys: Vec<OldKey>,
    #[serde(default)]
    pub old_key_count: u64,
    /// The nodes that a rule change or revocation affects and that have not acknowledged it, also
    /// once it is complete. Null from a controller before release 0.4.0.
    pub lagging_nodes: Option<LaggingNodes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Remedy {
    pub command: String,
    /// What the command does, or when it is safe.
    pub purpose: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LaggingNodes {
    /// The live ones first, then those that went offline last. Cut to the request's `limit`.
    pub names: Vec<String>,
    pub total_count: u64,
    pub live_count: u64,
}

/// A key from before a rotation that still gives access.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OldKey {
    pub node: String,
    /// A peer that accepts the key until it returns or its lease ends. Null if the controllers
    /// accept it: the node has not finished the rotation, and a copy of its disk can take its place.
    pub peer: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeadlineRequest {
    /// The time from now until the new deadline.
    #[serde(with = "crate::duration")]
    #[schema(value_type = String, example = "30m")]
    pub deadline: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Step {
    pub name: String,
    pub done_count: u64,
    pub total_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hold {
    pub kind: HoldKind,
    pub message: String,
    /// The earlier rule change that is still open.
    pub change: Option<u64>,
    pub until_unix_ms: Option<u64>,
    /// The command that resolves or explains the hold.
    pub command: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldKind {
    EarlierChange,
    Drain,
    Stage,
    Listeners,
    RetireApproval,
    CutOffApproval,
    /// Nodes may still run the history that a restore lost.
    LostHistory,
}

/// The nodes that a change waits for.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Stragglers {
    pub total_count: u64,
    pub live_count: u64,
    pub count_by_tag: BTreeMap<String, u64>,
    /// When the last of them stops holding the change up, even if none returns.
    pub until_unix_ms: Option<u64>,
    /// The longest-waiting first, cut to the request's `limit`.
    pub nodes: Vec<Straggler>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Straggler {
    pub name: String,
    pub state: NodeState,
    /// `ack`, `new_keys`, `confirmation`, `stored_range` or `client_key`.
    pub awaited: String,
    pub since_unix_ms: u64,
    /// When the change stops waiting if the node stays silent. A rule change or revocation waits for the
    /// end of its lease, also after a cut-off. It is in the year 9999 if a restore has made that unknown,
    /// or if a revocation awaits a `client_key`.
    pub until_unix_ms: u64,
    /// When the node is cut off if it stays silent. Null if it is cut off already.
    pub cut_off_unix_ms: Option<u64>,
    /// The change whose deadline does that. Null if the end of the node's lease does.
    pub cut_off_by: Option<u64>,
    /// Why the node cannot apply generations or reach peers, if it has said so.
    pub error: Option<String>,
}

/// Removed traffic between two leased nodes of which neither has acknowledged the removal, or from
/// a revoked node to a peer that has not acknowledged the revocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenFlow {
    pub source: String,
    pub destination: String,
    /// Up to 16 port ranges, or `*` for a revoked source: whatever the peer's view allows, both ways.
    pub services: Vec<String>,
    /// The earlier of the two lease expiries. That of a revoked source does not count.
    pub until_unix_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ChangeFilter {
    /// Only changes that are neither complete nor aborted.
    #[serde(default)]
    pub open: bool,
    pub kind: Option<ChangeKind>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DetailQuery {
    /// How many entries each list holds at most; 100 by default.
    pub limit: Option<usize>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WaitQuery {
    /// Return as soon as the change is in this state or a later one.
    pub until: ChangeState,
    /// Return the current state after this time: 30 s by default, and at most 60 s.
    pub timeout_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RenumberRequest {
    /// The new range. Null, or the current range, moves only the nodes in `addresses`.
    #[schema(value_type = Option<String>, example = "10.200.0.0/16")]
    pub range: Option<Ipv4Net>,
    /// New addresses by node name. The other nodes keep their host offsets where those fit.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, String>)]
    pub addresses: BTreeMap<String, Ipv4Addr>,
    /// Keep the old addresses until an operator approves their retirement.
    #[serde(default)]
    pub manual_retire: bool,
    /// Switch only the nodes that `advance` selects. It implies `manual_retire`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub staged: bool,
    #[serde(default, with = "crate::duration")]
    #[schema(value_type = Option<String>, example = "24h")]
    pub deadline: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RotationRequest {
    pub nodes: NodeSelection,
    #[serde(default, with = "crate::duration")]
    #[schema(value_type = Option<String>, example = "24h")]
    pub deadline: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeSelection {
    All,
    Tag(String),
    Node(String),
    Site(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AddressMap {
    #[schema(value_type = String)]
    pub old_range: Ipv4Net,
    #[schema(value_type = String)]
    pub new_range: Ipv4Net,
    /// In order of the old address.
    pub moves: Vec<AddressMove>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AddressMove {
    /// Null if no node has either address any more.
    pub name: Option<String>,
    #[schema(value_type = String)]
    pub old: Ipv4Addr,
    #[schema(value_type = String)]
    pub new: Ipv4Addr,
}

/// A reason not to retire the old addresses yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OldAddressUse {
    pub kind: OldAddressKind,
    /// The client of a flow, or the node that a `listener` or `unreported` entry is about.
    pub source: String,
    /// The server of a flow. It equals `source` in the other kinds.
    pub destination: String,
    /// The server's address if the flow dialed the old one, and otherwise that of `source`.
    #[schema(value_type = String)]
    pub old_address: Ipv4Addr,
    /// Such as `tcp:443`. Empty for `unreported`.
    pub service: String,
    /// Why the node is `unreported`.
    pub reason: Option<String>,
    /// 0 if the node has never reported.
    pub last_reported_unix_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OldAddressKind {
    /// A service that listens only on its node's old address.
    Listener,
    /// The latest flow that `source` opened to the old address after `destination` had switched.
    NewFlow,
    OpenFlow,
    /// The node's flows are unknown or incomplete.
    Unreported,
}
