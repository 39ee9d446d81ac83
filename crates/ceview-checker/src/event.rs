//! What a history records. Changing a type here changes the stored format: raise its version.
//! Version 2 only appends variants, so one reader serves both versions.

use std::net::Ipv4Addr;
use std::time::Duration;

use derive_more::Display;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::{Cost, Policy, Protocol, Timestamp};

/// Numbers the nodes of a run from 0, without gaps. Unrelated to the product's node IDs.
pub type NodeIndex = u32;
/// Numbers the flows of a run from 0, without gaps.
pub type FlowIndex = u32;
/// Identifies an operator's request across its retries.
pub type RequestId = u32;
/// The ID that the API gave a change.
pub type ChangeId = u64;
pub type FaultId = u64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// The source is about to send a probe, or to write a chunk to a stream. Not recorded for replies.
    Sent {
        flow: FlowIndex,
    },
    /// A probe or chunk reached the application. `sent_at` comes from the payload: the sender's
    /// clock just before it handed over this packet. A reply carries the time of the reply.
    Delivered {
        flow: FlowIndex,
        is_reply: bool,
        sent_at: Timestamp,
    },
    /// Recorded by the process that hosts `node`, in the order of occurrence.
    Node {
        node: NodeIndex,
        event: NodeEvent,
    },
    /// An API reply that has just arrived gave this generation and state for `node`.
    Reported {
        node: NodeIndex,
        generation: u64,
        state: NodeState,
    },

    /// Exactly one per history.
    Run(Box<RunDeclaration>),
    /// Recorded once per node, when it is enrolled. The node is not live before this event.
    DeclareNode(Box<NodeDeclaration>),
    /// The flow has to deliver from this event, or from `Steady` if that is later.
    DeclareFlow(Box<FlowDeclaration>),
    /// The source stops sending on purpose before `Draining`.
    FlowStopped {
        flow: FlowIndex,
    },
    /// An open TCP connection was reset or timed out. A failure to connect is not recorded.
    StreamReset {
        flow: FlowIndex,
    },
    /// A payload differs from what was sent, or reached another node than the destination.
    Corrupted {
        flow: FlowIndex,
    },
    /// Warm-up is over. Gaps and change latencies count from here; P2 holds at all times.
    Steady,
    /// Senders are about to stop. Gaps count until here.
    Draining,

    /// Recorded just before the first attempt is sent. Every change needs one, also in warm-up.
    Requested {
        request: RequestId,
        action: Box<Action>,
    },
    /// A definite answer. A request with an unknown outcome is retried until it has one.
    Replied {
        request: RequestId,
        outcome: Outcome,
    },
    /// A linearizable read, sent at `read_started_at`, has just returned `changes`.
    /// `is_full_list` says that they are all the changes. A run ends with a full list.
    Observed {
        read_started_at: Timestamp,
        changes: Vec<ObservedChange>,
        is_full_list: bool,
    },

    /// Recorded before the fault takes effect. `nodes` is empty for the controller kinds.
    FaultStarted {
        fault: FaultId,
        kind: FaultKind,
        nodes: Vec<NodeIndex>,
    },
    /// Recorded after the fault is undone. A fault without this event lasts to the end.
    FaultEnded {
        fault: FaultId,
    },

    /// The resident memory of one controller process.
    ControllerMemory {
        rss_bytes: u64,
    },
    /// Any other figure. The report keeps the maximum for each `name`.
    Measurement {
        name: String,
        value: f64,
    },
    /// Written by [`crate::HistoryWriter::close`]. A file without it has lost its tail.
    Closed,

    /// The random loss of the link of `node` dropped a datagram to or from `peer`, which is `None`
    /// if a relay or a NAT hides it. A drop by a partition, an MTU or a full queue is not recorded.
    DatagramLost {
        node: NodeIndex,
        peer: Option<NodeIndex>,
    },
    /// The mesh's settings, as the API gives them at the start and after each change of them.
    Timing(Box<MeshTiming>),
    /// `request` would have been sent at the time of this event, had the cluster not held it up.
    Due {
        request: RequestId,
    },
    /// The change of `request` may wait until an `ApproveRetire` or an `Abort`.
    NeedsApproval {
        request: RequestId,
    },
    /// A read of an `enforced` rule change has just returned the sources and
    /// destinations between which traffic that it removed can still pass (R9), or `None` if they
    /// exceed one page.
    OpenFlows {
        change: ChangeId,
        pairs: Option<Vec<[NodeIndex; 2]>>,
    },
    /// Every controller is down, and a backup is about to replace them. At most one in a history.
    Restored {
        last_kept_change: ChangeId,
    },
    /// The renumber of `request` may switch a node only after an `Advanced` that names it.
    Staged {
        request: RequestId,
    },
    /// The API says that the live ones of `nodes` have switched, as requested at `requested_at`.
    Advanced {
        change: ChangeId,
        requested_at: Timestamp,
        nodes: Box<[NodeIndex]>,
    },
    /// The last full list omits this many rotations, which the cluster started for nodes that
    /// resynced with a superseded key.
    ResyncRotations {
        count: u64,
    },
    /// A controller passed `stage` of `change` at the time of this event.
    Stage {
        change: ChangeId,
        stage: Box<str>,
    },
    Cost(Box<Cost>),
    /// `effect` occurred on `node_count` control-only nodes, on the last one at the time of this event
    /// and on the first at most 1 ms earlier. They returned from their last fault `live_for` ago, if they had one.
    ControlOnlyApplied {
        effect: ControlOnlyEffect,
        live_for: Option<Duration>,
        node_count: u64,
    },
    /// Recorded once by each process with control-only nodes, at its end.
    ControlOnlySummary(Box<ControlOnlySummary>),
    /// The rule change of `request` replaces only the rules of `part`. Any other is of the part `main`.
    InPart {
        request: RequestId,
        part: Box<str>,
    },
    /// A step of a staged rule change has just been saved. Its start is the first one.
    RuleStep(Box<RuleStep>),
    /// An access grant was saved, between `requested_at` and the time of this event.
    AccessGranted {
        requested_at: Timestamp,
        duration: Duration,
        grant: Box<crate::Grant>,
    },
}

/// Puts some destinations on the new or the old version of a rule change (R38).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RuleStep {
    pub change: ChangeId,
    pub requested_at: Timestamp,
    pub generation: u64,
    /// `None` selects all nodes.
    pub nodes: Option<Vec<NodeIndex>>,
    pub is_advanced: bool,
    /// Only one version remains.
    pub is_final: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ControlOnlyEffect {
    /// The node applied a generation that edits its rules.
    Rules { generation: u64 },
    /// The node's own active key changed.
    KeySwitch,
    /// The node's own active address changed.
    AddressSwitch,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlOnlySummary {
    pub node_count: u64,
    /// The nodes that never had a fault.
    pub undisturbed_count: u64,
    /// The nodes without a fault or a session at the end.
    pub disconnected_count: u64,
    /// Updates that did not start at the node's head or went back, and snapshots without a resync.
    pub disorder_count: u64,
    /// Acknowledgements of a generation that the node had not applied.
    pub early_ack_count: u64,
    /// The lowest generation of a node that never had a fault.
    pub min_generation: Option<u64>,
}

impl ControlOnlySummary {
    pub fn add(&mut self, other: &Self) {
        self.node_count += other.node_count;
        self.undisturbed_count += other.undisturbed_count;
        self.disconnected_count += other.disconnected_count;
        self.disorder_count += other.disorder_count;
        self.early_ack_count += other.early_ack_count;
        self.min_generation = self.min_generation.into_iter().chain(other.min_generation).min();
    }
}

/// The settings that bound how long a change can take.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeshTiming {
    /// The longest lease of any node, and the default deadline of a change at most.
    pub max_lease: Duration,
    pub step_timeout: Duration,
    pub drain: Duration,
    pub grace: Duration,
}

impl Default for MeshTiming {
    /// What a history of version 1, which has no `Timing` event, is judged by.
    fn default() -> Self {
        let [max_lease, step_timeout, drain, grace] =
            [24 * 3600, 2, 2, 10].map(Duration::from_secs);
        Self { max_lease, step_timeout, drain, grace }
    }
}

impl MeshTiming {
    pub(crate) fn combine_longest(self, other: Self) -> Self {
        Self {
            max_lease: self.max_lease.max(other.max_lease),
            step_timeout: self.step_timeout.max(other.step_timeout),
            drain: self.drain.max(other.drain),
            grace: self.grace.max(other.grace),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NodeEvent {
    /// The node started, with this head from its disk. Optional for a node's first start.
    Started {
        head: Option<Head>,
    },
    /// The packet path now uses `to`. Also recorded for an empty range.
    Applied {
        from: Head,
        to: Head,
    },
    /// The packet path now uses a snapshot at `head`.
    Snapshot {
        head: Head,
        incarnation: u32,
    },
    /// The node is about to send this acknowledgement.
    Acked {
        generation: u64,
    },
    /// The node's valid addresses changed. Follows the `Applied` or `Snapshot` that changed them.
    Addresses {
        active: Ipv4Addr,
        standby: Option<Ipv4Addr>,
    },
    /// As `Addresses`, for the first 8 bytes of the node's WireGuard public keys.
    Keys {
        active: u64,
        standby: Option<u64>,
    },
    Forwarding(bool),
    /// The node learned that it is cut off.
    CutOff,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub epoch: u64,
    pub generation: u64,
    /// The first 8 bytes of the history hash.
    pub hash: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    Live,
    Offline,
    CutOff,
}

/// What the run is set up to do. A run that stays below one of the minimums fails.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunDeclaration {
    pub name: String,
    pub seed: u64,
    /// The mesh's address range at the start.
    pub range: Ipv4Net,
    /// The shortest lease duration in the mesh's settings.
    pub offline_deadline: Duration,
    /// The shortest `step_timeout` in the mesh's settings.
    pub step_timeout: Duration,
    /// How long a node or flow may take to work again after a fault, or to make first contact.
    pub recovery_timeout: Duration,
    /// The mesh rotates keys without a request (`key_lifetime`).
    pub has_automatic_rotation: bool,
    pub min_node_count: u64,
    /// Node pairs with a delivery between `Steady` and `Draining`.
    pub min_tunnel_count: u64,
    pub min_sent_count: u64,
    /// Changes saved after `Steady`, without revocations.
    pub min_change_count: u64,
    pub min_fault_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeDeclaration {
    pub node: NodeIndex,
    pub name: String,
    /// The tags at enrollment, and the site with [`crate::SITE_PREFIX`].
    pub tags: Vec<String>,
    /// An address that is valid at the time of this event.
    pub address: Ipv4Addr,
    /// The share of tunnel packets, from 0 to 1, that the node's link loses in each direction.
    pub loss_rate: f64,
    /// The largest one-way delay of the node's link, jitter included.
    pub max_delay: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FlowDeclaration {
    pub flow: FlowIndex,
    pub source: NodeIndex,
    pub destination: NodeIndex,
    pub protocol: Protocol,
    /// 0 for ICMP.
    pub port: u16,
    /// 0 if the stack chooses it.
    pub source_port: u16,
    /// The time between probes or chunks.
    pub interval: Duration,
    /// The destination answers each probe.
    pub has_replies: bool,
    /// The flow is a real TCP connection, which retransmits and reconnects after a reset.
    pub is_stream: bool,
    /// The source skips its egress check, so only the destination can stop the flow.
    pub is_hostile: bool,
    /// Each probe opens a new flow with the address or key that this request retires.
    pub retired_by: Option<RequestId>,
}

impl FlowDeclaration {
    /// Returns the two ends in ascending order, which identifies their tunnel.
    pub(crate) fn get_pair(&self) -> [NodeIndex; 2] {
        [self.source.min(self.destination), self.source.max(self.destination)]
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    ApplyPolicy {
        /// `None` keeps the rules. A rollback repeats the earlier policy.
        policy: Option<Policy>,
        /// The new tags of each retagged node.
        retags: Vec<(NodeIndex, Vec<String>)>,
        /// Unset by `--no-overlap` or by the mesh-wide setting.
        is_overlapping: bool,
        deadline: Option<Duration>,
    },
    /// Nodes keep their host offsets, except those in `explicit_addresses`. A renumber that
    /// compacts lists every node there.
    Renumber {
        range: Ipv4Net,
        explicit_addresses: Vec<(NodeIndex, Ipv4Addr)>,
        deadline: Option<Duration>,
    },
    RotateKeys {
        /// `None` selects all nodes.
        nodes: Option<Vec<NodeIndex>>,
        deadline: Option<Duration>,
    },
    Abort(ChangeId),
    Revoke(NodeIndex),
    ConfirmDown(NodeIndex),
    ApproveRetire(ChangeId),
    ApproveCutOff(ChangeId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// With the change that the request created or acted on, if any.
    Saved(Option<ChangeId>),
    Refused(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObservedChange {
    pub id: ChangeId,
    pub kind: ChangeKind,
    pub state: ChangeState,
    /// The generation that carries a rule change, once it has started.
    pub generation: Option<u64>,
    /// The API says that every live node has applied it. A rule change can be complete without
    /// that, once `step_timeout` has passed (R8).
    pub is_enforced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum ChangeKind {
    Policy,
    Renumber,
    KeyRotation,
    Revocation,
}

/// In the order in which a change can pass through them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Display, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum ChangeState {
    Queued,
    Running,
    Enforced,
    Complete,
    Aborted,
}

/// An isolated site is a `TunnelPartition` and a `ControlPartition` of the same nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FaultKind {
    /// The nodes are crashed or stopped.
    NodeDown,
    /// The nodes run, but all their traffic is lost.
    NodeOffline,
    /// The nodes cannot reach the controllers, in one direction or both. Their tunnels work.
    ControlPartition,
    /// Tunnels between these nodes and all others lose everything, in one direction or both.
    TunnelPartition,
    /// The nodes' disks are full or failing.
    DiskFailure,
    /// The disks of the nodes, which are down, are replaced by older or empty ones.
    DiskRollback,
    /// The nodes' wall clocks step. This exempts nothing.
    ClockStep,
    /// A minority of the controllers is down, paused or cut off. This exempts nothing.
    ControllerMinority,
    /// No majority of the controllers works.
    ControllerMajority,
    /// The nodes' process is suspended. Datagrams wait in their sockets.
    NodePaused,
    /// A copy of each node's disk runs as well, and the API may report the generation of the copy.
    NodeCloned,
}

impl Event {
    /// Lists the nodes that a fault or a request names.
    pub(crate) fn list_nodes(&self) -> Vec<NodeIndex> {
        match self {
            Self::FaultStarted { nodes, .. } => nodes.clone(),
            Self::Requested { action, .. } => match &**action {
                Action::ApplyPolicy { retags, .. } => retags.iter().map(|retag| retag.0).collect(),
                Action::Renumber { explicit_addresses, .. } => {
                    explicit_addresses.iter().map(|entry| entry.0).collect()
                }
                Action::RotateKeys { nodes, .. } => nodes.clone().unwrap_or_default(),
                Action::Revoke(node) | Action::ConfirmDown(node) => vec![*node],
                Action::Abort(_) | Action::ApproveRetire(_) | Action::ApproveCutOff(_) => {
                    Vec::new()
                }
            },
            _ => Vec::new(),
        }
    }
}
