//! The state of the whole mesh, and the entry point that applies a log entry to it.
//!
//! [`Mesh`] composes parts that own their state. Its submodules only coordinate them: they validate
//! a request, ask a part for a draft, and publish it.

mod actions;
mod address_reports;

mod changes;
mod cleanup;
mod controller_hosts;
mod cut_off;
mod deadlines;
mod enrollment;
mod format;
mod instances;
mod new_addresses;
mod open_flows;
mod peerings;
mod policies;
mod policy_history;
mod preparation;
mod progress;
mod ranges;
mod renames;
mod renumbers;
mod reports;
mod revocations;
mod rotations;
mod rule_changes;
mod sweep;
mod tokens;
mod version_2;

use std::sync::Arc;

use crate::model::control::ClusterInfo;
use crate::model::{Head, NodeId};
use serde::{Deserialize, Serialize};

pub use self::controller_hosts::HostAddresses;
pub use self::format::{DecodeError, FormatVersion};
pub(crate) use self::rotations::AUTOMATIC_ACTOR;
use crate::address_pool::AddressPool;
use crate::address_reports::AddressReports;
use crate::change::{ChangeLog, Deadlines, Enforcements};
use crate::clock::SWEEP_INTERVAL;
use crate::common::Common;
use crate::events::EventLog;
use crate::peering::Prepeering;
use crate::policy_store::PolicyStore;
use crate::renumber::Renumber;
use crate::requests::RequestCache;
use crate::retired_ranges::RetiredRanges;
use crate::revocation::Revocations;
use crate::rotation::Rotations;
use crate::rule_change::RuleChanges;
use crate::tokens::{TokenCleanup, Tokens};
use crate::{ClusterTime, Command, Entry, Node, NodeSelection, Refusal, Reply, Settings};

/// The replicated state. Cloning is cheap, because clones share what neither has written to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mesh {
    pub(crate) common: Common,
    pub(crate) cluster: Arc<ClusterInfo>,
    pub(crate) tokens: Tokens,
    pub(crate) token_cleanup: TokenCleanup,
    pub(crate) addresses: AddressPool,
    pub(crate) policies: PolicyStore,

    pub(crate) prepeering: Prepeering,

    pub(crate) changes: ChangeLog,
    pub(crate) enforcements: Enforcements,
    pub(crate) rule_changes: RuleChanges,
    pub(crate) renumber: Option<Renumber>,
    pub(crate) rotations: Rotations,
    pub(crate) revocations: Revocations,

    pub(crate) requests: RequestCache,
    pub(crate) events: EventLog,
    pub(crate) next_timer_check_at: ClusterTime,
    pub(crate) next_sweep_at: ClusterTime,
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) deadlines: Deadlines,
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) address_reports: AddressReports,
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) retired_ranges: RetiredRanges,
    /// The ranges that the operator has released although the restored state lacks them.
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) released_ranges: Arc<[ipnet::Ipv4Net]>,
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) controller_hosts: Arc<HostAddresses>,
}

impl Mesh {
    /// Applies the next log entry, and then takes every step whose gate is open.
    pub fn apply(&mut self, entry: &Entry) -> Reply {
        self.common.clock.advance(entry.stamp);
        let now = self.now();
        if !self.common.version.is_migrating() {
            self.common.members.expire_reachable(now);
        }
        if !self.common.version.ignores_blocked_failover() {
            self.common.members.track_failovers(&entry.command, now);
        }
        let reply = match &entry.command {
            Command::Tick => Reply::Applied,
            Command::Reports { replica, sequence, reports } => {
                if self.common.members.record_batch(*replica, *sequence, now) {
                    self.apply_reports(*replica, reports);
                }
                Reply::Applied
            }
            Command::Enroll(enrollments) => Reply::Enrolled(self.enroll_nodes(enrollments)),
            Command::Operate(request) => Reply::Operated(self.apply_request(request)),
        };
        // Rule changes go first, because their latency is the one that operators wait for.
        self.advance_rule_changes();
        if self.check_timers() {
            self.advance_rule_changes();
        }
        self.advance_renumber();
        self.advance_rotations();
        self.advance_revocations();
        reply
    }

    /// Runs the periodic work that is due, and returns whether there was any.
    fn check_timers(&mut self) -> bool {
        let now = self.now();
        if now < self.next_timer_check_at {
            return false;
        }
        self.next_timer_check_at = now + Command::TICK_INTERVAL;
        self.common.members.expire_replicas(
            now,
            self.settings().replica_timeout,
            self.common.version,
        );
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + SWEEP_INTERVAL;
            self.run_sweep();
        }
        self.common.members.advance_recovery(now);
        self.advance_enforcements();
        self.forget_dropped_peerings();
        self.reconcile_peerings();
        let retirements = self.rotations.draft_resync_retirements(&self.common);
        self.common.publish_unless_empty(retirements);
        true
    }

    pub fn head(&self) -> Head {
        self.common.generations.head()
    }

    pub fn now(&self) -> ClusterTime {
        self.common.clock.now()
    }

    pub fn settings(&self) -> &Settings {
        &self.common.settings
    }

    /// Returns `None` also for a removed node that has been deleted.
    pub fn get_node(&self, node_id: NodeId) -> Option<&Node> {
        self.common.members.get(node_id)
    }

    /// Looks a node up by name, in any letter case.
    pub fn find_node(&self, name: &str) -> Result<&Node, Refusal> {
        self.common.members.find(name)
    }

    /// Returns the nodes of `selection`, reserved ones included, and a description of it.
    fn select_nodes<'a>(
        &self,
        selection: &'a NodeSelection,
    ) -> Result<(Vec<NodeId>, &'a str), Refusal> {
        Ok(match selection {
            NodeSelection::All => (self.common.members.iter_ids().collect(), "all nodes"),
            NodeSelection::Tag(tag) => {
                (self.common.members.list_ids(|it| it.record.identity.tags.contains(tag)), &**tag)
            }
            NodeSelection::Node(name) => (vec![self.find_node(name)?.id()], &**name),
        })
    }

    /// Iterates over the nodes in ID order, reserved and revoked ones included.
    pub fn iter_nodes(&self) -> impl Iterator<Item = &Node> {
        self.common.members.iter()
    }

    /// Iterates over the identity keys of `node_id`, the oldest first.
    pub fn iter_identity_keys(
        &self,
        node_id: NodeId,
    ) -> impl Iterator<Item = crate::model::IdentityKey> {
        self.rotations.keys().iter_identity_keys(node_id)
    }

    /// Returns how many generations affect `node_id` and are unacknowledged.
    pub fn count_backlog(&self, node_id: NodeId) -> usize {
        self.common.generations.iter_unacked(&self.common.members[node_id]).count()
    }
}
