//! The items of a scenario's timeline: changes, faults and expectations.

use std::time::Duration;

use derive_more::Display;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use super::{Link, OneOrMany, Selection, Settings, Trigger, get_one};

/// An operator's action, possibly repeated.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    pub name: String,
    /// The default is the `done` event of the previous change, or `start` for the first.
    pub at: Option<Trigger>,
    /// The pause before each repetition.
    #[serde(default, with = "ceview_api::duration")]
    pub pause: Duration,
    #[serde(default = "get_one")]
    pub repeat: usize,
    /// The state that ends each repetition.
    #[serde(default)]
    pub wait: WaitState,
    /// The cluster must refuse the request, with a message that contains this text.
    pub refused: Option<String>,
    /// Each node of the audience must apply each repetition within this time.
    #[serde(default, with = "ceview_api::duration")]
    pub applied_within: Option<Duration>,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Display, Deserialize)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum WaitState {
    Saved,
    #[default]
    Enforced,
    Complete,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    Policy(PolicyEdit),
    RotateKeys {
        tag: Option<String>,
        node: Option<String>,
        #[serde(default, with = "ceview_api::duration")]
        deadline: Option<Duration>,
    },
    Renumber {
        range: Ipv4Net,
        #[serde(default)]
        manual_retire: bool,
        /// Switches only the nodes that `advance` selects.
        #[serde(default)]
        staged: bool,
        /// Permutes the nodes' host offsets at random.
        #[serde(default)]
        shuffle: bool,
        #[serde(default, with = "ceview_api::duration")]
        deadline: Option<Duration>,
    },
    /// Switches the nodes of each tag in turn, or all nodes. `{site}` stands for each site in turn.
    Advance {
        change: String,
        #[serde(default)]
        tags: OneOrMany<String>,
    },
    /// Takes nodes of a staged rule change back, as `advance` selects them.
    Revert {
        change: String,
        #[serde(default)]
        tags: OneOrMany<String>,
    },
    /// Allows the flows of a rule for a time, beside the policy.
    GrantAccess {
        rule: String,
        #[serde(rename = "for", with = "ceview_api::duration")]
        duration: Duration,
    },
    Settings(Settings),
    Revoke(Selection),
    ConfirmDown(Selection),
    /// Takes the name of a change, as do the two approvals.
    Abort(String),
    ApproveRetire(String),
    ApproveCutOff(String),
}

/// A rule change. `NAME` selects every grant of a rule and `NAME/N` those of site or repetition N.
/// `{index}` stands for the repetition of the change.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyEdit {
    pub add: OneOrMany<String>,
    pub remove: OneOrMany<String>,
    pub toggle: OneOrMany<String>,
    pub retag: Vec<Retag>,
    /// Reads, edits and submits the policy under this name, concurrently with other operators.
    pub operator: Option<String>,
    /// The default is the mesh-wide setting.
    pub overlap: Option<bool>,
    /// Keeps each destination on the old rules until `advance` selects it.
    pub staged: bool,
    #[serde(with = "ceview_api::duration")]
    pub deadline: Option<Duration>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retag {
    pub nodes: Selection,
    pub tags: Vec<String>,
}

/// A fault of `controllers`, `relays` or `nodes`. Without `for` or `until` it lasts to the end of the run.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub name: String,
    pub kind: FaultKind,
    pub controllers: Option<OneOrMany<ControllerTarget>>,
    pub relays: Option<OneOrMany<usize>>,
    pub nodes: Option<Selection>,
    /// Keeps this fraction of those `nodes` that carry other nodes' sessions when the fault starts.
    pub proxy_fraction: Option<f64>,
    #[serde(default)]
    pub at: Trigger,
    #[serde(default, rename = "for", with = "ceview_api::duration")]
    pub duration: Option<Duration>,
    pub until: Option<Trigger>,
    /// For `partition`: the lost direction, as the target sees it.
    #[serde(default)]
    pub direction: Direction,
    /// For `partition`: the links that are cut.
    #[serde(default)]
    pub links: Links,
    /// For `kill` and `stop`: the disk on which the target restarts.
    #[serde(default)]
    pub disk: Disk,
    /// When the old disk is copied, or the backup for `restore` is taken.
    #[serde(default)]
    pub disk_from: Trigger,
    /// For `degrade`.
    pub link: Option<Link>,
    /// For `hostile_proxy`.
    pub behavior: Option<ProxyBehavior>,
    /// For `slow_disk`, and a proxy that trickles or delays.
    #[serde(default, with = "ceview_api::duration")]
    pub latency: Option<Duration>,
    /// For `churn`.
    #[serde(default, with = "ceview_api::duration")]
    pub mean_online: Option<Duration>,
    #[serde(default, with = "ceview_api::duration")]
    pub mean_offline: Option<Duration>,
}

impl Fault {
    pub fn has_end(&self) -> bool {
        self.duration.is_some() || self.until.is_some()
    }

    pub fn needs_disk_copy(&self) -> bool {
        self.disk == Disk::Old || self.kind == FaultKind::Restore
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum FaultKind {
    /// Ends the target without warning.
    Kill,
    /// Shuts the target down cleanly.
    Stop,
    /// Suspends the target's process.
    Pause,
    /// Silently drops the target's traffic.
    Partition,
    DiskFull,
    /// Each write of the nodes takes longer.
    SlowDisk,
    /// The nodes reach only each other.
    Isolate,
    /// The nodes stop reading their control connections.
    Stuck,
    /// Replaces the nodes' link conditions.
    Degrade,
    /// Each node goes silently offline and returns, at exponentially distributed intervals.
    Churn,
    /// A second agent runs on a copy of each node's disk.
    Clone,
    /// Every controller is lost, and a backup starts a new cluster at their addresses.
    Restore,
    /// Declares a fault that something other than the lab injects.
    External,
    /// The nodes mistreat the sessions that they carry, and work otherwise.
    HostileProxy,
    /// The operator removes the relays, and adds them again at the end.
    Remove,
}

/// What a hostile proxy does to the bytes for its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProxyBehavior {
    Stall,
    /// Passes one byte in each `latency`.
    Trickle,
    /// Holds every byte for `latency`.
    Delay,
    /// Flips one bit of each write.
    Corrupt,
    /// Closes a session instead of writing to it.
    Close,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(untagged, expecting = "expected a controller's index, leader, follower, followers or all")]
pub enum ControllerTarget {
    Index(usize),
    Role(ControllerRole),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ControllerRole {
    Leader,
    /// One voter that is neither the leader nor under a fault.
    Follower,
    Followers,
    All,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    Inbound,
    Outbound,
}

impl Direction {
    /// Returns whether the inbound direction is lost, or the outbound one if not `is_inbound`.
    pub fn includes(self, is_inbound: bool) -> bool {
        self != if is_inbound { Self::Outbound } else { Self::Inbound }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Links {
    #[default]
    All,
    /// Between nodes and controllers.
    Control,
    /// Between nodes, or between controllers.
    Peers,
}

impl Links {
    pub fn includes_control(self) -> bool {
        self != Self::Peers
    }

    pub fn includes_peers(self) -> bool {
        self != Self::Control
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    #[default]
    Current,
    Old,
    Empty,
}

/// A condition on what the operator API reports. It must come true `within` the time after `at`,
/// and then hold `for` the given time.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expectation {
    pub name: String,
    #[serde(default)]
    pub at: Trigger,
    #[serde(default, with = "ceview_api::duration")]
    pub within: Option<Duration>,
    #[serde(default, rename = "for", with = "ceview_api::duration")]
    pub duration: Duration,
    /// The last submitted repetition of this change is in `state`.
    pub change: Option<String>,
    /// Each of these nodes is in `state`.
    pub nodes: Option<Selection>,
    /// Alternatives. For a change, `open` is any state but `complete` and `aborted`.
    #[serde(default)]
    pub state: OneOrMany<String>,
    /// The change names each of these nodes as one that it waits for.
    pub waits_for: Option<Selection>,
    /// Some rule change of these parts has stayed open for longer than `max_delay`, and none of another part.
    pub held_parts: Option<OneOrMany<String>>,
    #[serde(default, with = "ceview_api::duration")]
    pub max_delay: Option<Duration>,
    /// The cluster refuses a linearizable read.
    #[serde(default)]
    pub unavailable: bool,
}
