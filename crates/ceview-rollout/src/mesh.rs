//! The state of the whole mesh, and the entry point that applies a log entry to it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ceview_model::control::ClusterInfo;
use ceview_model::{ChangeId, Generation, Head, NodeId};
use serde::{Deserialize, Serialize};

use crate::actions::RequestCache;
use crate::address_pool::AddressPool;
use crate::change::ChangeLog;
use crate::cleanup::TokenCleanup;
use crate::clock::Clock;
use crate::enforcement::Enforcement;
use crate::events::EventLog;
use crate::generations::GenerationLog;
use crate::leases::ReplicaPresence;
use crate::node_table::NodeTable;
use crate::policy_store::PolicyStore;
use crate::prepeering::Prepeering;
use crate::renumber::Renumber;
use crate::rotation::Rotation;
use crate::rule_change::RuleChange;
use crate::{
    ClusterTime, Command, Entry, FormatVersion, Node, Observer, Refusal, ReplicaId, Reply,
    Settings, Token, TokenHash,
};

/// How often the work that is proportional to the node count runs.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// The replicated state. Cloning is cheap, because clones share what neither has written to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mesh {
    pub(crate) clock: Clock,
    pub(crate) settings: Arc<Settings>,
    pub(crate) cluster: Arc<ClusterInfo>,
    pub(crate) tokens: imbl::OrdMap<TokenHash, Token>,
    pub(crate) replicas: BTreeMap<ReplicaId, ReplicaPresence>,

    pub(crate) nodes: NodeTable,
    pub(crate) addresses: AddressPool,
    pub(crate) policies: PolicyStore,
    pub(crate) log: GenerationLog,
    pub(crate) endpoints_version: u64,
    /// The generation that dropped each peering that still counts in gates, lower ID first.
    pub(crate) dropped_peerings: Arc<BTreeMap<(NodeId, NodeId), Generation>>,
    pub(crate) prepeering: Prepeering,

    pub(crate) changes: ChangeLog,
    /// Started and not complete, oldest first.
    pub(crate) rule_changes: Vec<RuleChange>,
    pub(crate) renumber: Option<Renumber>,
    pub(crate) rotations: BTreeMap<ChangeId, Rotation>,
    pub(crate) revocations: BTreeMap<ChangeId, (NodeId, Generation)>,

    pub(crate) requests: RequestCache,
    pub(crate) events: EventLog,
    next_timer_check_at: ClusterTime,
    next_sweep_at: ClusterTime,

    // `Mesh::encode` writes these itself, because version 1 lacks them.
    #[serde(skip)]
    pub(crate) version: FormatVersion,
    #[serde(skip)]
    pub(crate) enforcements: BTreeMap<ChangeId, Enforcement>,
    /// The peers that a revocation awaited when they were revoked themselves, while leased.
    #[serde(skip)]
    pub(crate) revoked_peers: BTreeSet<(ChangeId, NodeId)>,
    #[serde(skip)]
    pub(crate) token_cleanup: TokenCleanup,
}

impl Mesh {
    /// Applies the next log entry, and then takes every step whose gate is open.
    pub fn apply(&mut self, entry: &Entry, observer: &mut impl Observer) -> Reply {
        self.clock.advance(entry.stamp);
        let reply = match &entry.command {
            Command::Tick => Reply::Applied,
            Command::Reports { replica, sequence, reports } => {
                if self.record_batch(*replica, *sequence) {
                    self.apply_reports(*replica, reports, observer);
                }
                Reply::Applied
            }
            Command::Enroll(enrollments) => Reply::Enrolled(self.enroll(enrollments, observer)),
            Command::Operate(request) => Reply::Operated(self.apply_request(request, observer)),
        };
        // Rule changes go first, because their latency is the one that operators wait for.
        self.advance_rule_changes(observer);
        if self.check_timers(observer) {
            self.advance_rule_changes(observer);
        }
        self.advance_renumber(observer);
        self.advance_rotations(observer);
        self.advance_revocations();
        reply
    }

    /// Runs the periodic work that is due, and returns whether there was any.
    fn check_timers(&mut self, observer: &mut dyn Observer) -> bool {
        let now = self.now();
        if now < self.next_timer_check_at {
            return false;
        }
        self.next_timer_check_at = now + Command::TICK_INTERVAL;
        self.expire_replicas(observer);
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + SWEEP_INTERVAL;
            self.expire_leases(observer);
            self.enforce_deadlines(observer);
            self.rotate_expired_keys(observer);
            let active = self.nodes.iter().filter(|node| node.is_active());
            let oldest = active.map(|node| node.acked.max(node.snapshot_generation)).min();
            self.log.forget_hashes_before(oldest.unwrap_or(self.head().generation));
            self.delete_obsolete_state();
        }
        self.advance_enforcements();
        self.forget_dropped_peerings();
        self.reconcile_peerings(observer);
        true
    }

    pub fn head(&self) -> Head {
        self.log.head()
    }

    pub fn now(&self) -> ClusterTime {
        self.clock.now()
    }

    /// Estimates the wall-clock time of `time`, for display.
    pub fn to_unix_ms(&self, time: ClusterTime) -> u64 {
        self.clock.to_unix_ms(time)
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn cluster(&self) -> &Arc<ClusterInfo> {
        &self.cluster
    }

    /// Returns `None` also for a removed node that has been deleted.
    pub fn get_node(&self, node_id: NodeId) -> Option<&Node> {
        self.nodes.get(node_id)
    }

    /// Looks a node up by name, in any letter case.
    pub fn find_node(&self, name: &str) -> Result<&Node, Refusal> {
        let node_id = self.nodes.by_name.get(name.to_ascii_lowercase().as_str());
        node_id.map(|&node_id| &self.nodes[node_id]).ok_or_else(|| {
            Refusal::not_found(format!("no node is named {name:?}"))
                .with_help("`ceview node list` prints the names")
        })
    }

    /// Iterates over the nodes in ID order, reserved and revoked ones included.
    pub fn iter_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter()
    }

    /// Iterates over the same nodes as [`Mesh::iter_nodes`], in name order.
    pub fn iter_nodes_by_name(&self) -> impl Iterator<Item = &Node> {
        self.nodes.by_name.values().map(|&node_id| &self.nodes[node_id])
    }
}
