//! The state of the whole mesh, and the entry point that applies a log entry to it.
//!
//! [`Mesh`] composes parts that own their state. Its submodules only coordinate them: they validate
//! a request, ask a part for a draft, and publish it.

mod access;
mod actions;
mod address_reports;
mod admission;
mod adoptions;
pub(crate) mod agent_support;
mod captured_networks;
mod changes;
mod cleanup;
mod clients;
mod controller_hosts;
mod cut_off;
mod deadlines;
mod devices;
mod enrollment;
mod ephemeral_nodes;
mod exclusions;
mod fences;
mod format;
mod gateways;
mod instances;
mod invariants;
mod lost_history;
mod new_addresses;
mod open_flows;
mod parts;
mod peerings;
mod pending_cut_offs;
mod policies;
mod policy_cache;
mod policy_history;
mod preparation;
mod process_probes;
mod progress;
mod ranges;
mod relays;
mod renames;
mod renumbers;
mod reports;
mod revocations;
mod rotations;
mod rule_changes;
mod sessions;
mod sites;
mod skipped_changes;
mod stages;
mod sweep;
mod tokens;
mod trust_anchors;
mod unenforced_flows;
mod upgrade;
mod waits;
mod waves;

use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::control::ClusterInfo;
use ceview_model::{Generation, Head, NodeId, NodeView};
use serde::{Deserialize, Serialize};

pub use self::access::lacks_countdown;
pub use self::admission::{Admission, AdmissionRequest};
pub use self::controller_hosts::HostAddresses;
pub use self::enrollment::validate_tag_count;
pub use self::format::{DecodeError, FormatVersion};
pub(crate) use self::lost_history::SkipOffset;
pub use self::parts::{PartSummary, RuleTransition, build_overlap_test};
pub use self::policy_cache::PolicyCacheKey;
pub use self::policy_history::{BaseSource, PolicySnapshot, TextBase, UnseenChanges};
pub use self::relays::{Relay, RelayAction};
pub use self::sites::{Site, SiteState};
pub use self::stages::StageSummary;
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
use crate::{
    ClusterTime, Command, Entry, Node, NodeSelection, Observer, Refusal, ReplicaId, Reply, Settings,
};

/// The replicated state. Cloning is cheap, because clones share what neither has written to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mesh {
    pub(crate) common: Common,
    pub(crate) cluster: Arc<ClusterInfo>,
    pub(crate) tokens: Tokens,
    pub(crate) token_cleanup: TokenCleanup,
    pub(crate) addresses: AddressPool,
    /// That of the selected part, which is `main` in the replicated state.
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
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) exclusions: crate::exclusions::ExclusionTable,

    /// The nodes that got an automatic address soon after a restore.
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) nodes_with_unconfirmed_addresses: Arc<roaring::RoaringBitmap>,

    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) devices: crate::devices::Devices,

    /// The nodes before this one have been judged since the last sweep.
    #[serde(with = "ceview_model::encoding::added")]
    first_unswept_id: u32,
    /// A cache: the node that was furthest behind at the last sweep.
    #[serde(skip)]
    oldest_node: Option<NodeId>,
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) adoption: Arc<crate::adoption::Adoption>,
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) wave_credit: crate::waves::WaveCredit,
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) parts: crate::parts::Parts,
    #[serde(with = "ceview_model::encoding::added")]
    relays: relays::Relays,
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) stages: crate::stages::Stages,
    /// Includes some that are no longer members.
    #[serde(with = "ceview_model::encoding::added")]
    ephemeral_nodes: Arc<roaring::RoaringBitmap>,
    #[serde(with = "ceview_model::encoding::added")]
    pending_cut_offs: Vec<pending_cut_offs::PendingCutOffs>,
    #[serde(with = "ceview_model::encoding::added")]
    former_access: crate::stages::FormerAccessLog,
    /// Follows the newest description of the cluster that dropped a trust anchor.
    #[serde(with = "ceview_model::encoding::added")]
    trust_generation: Generation,
}

impl Mesh {
    /// Applies the next log entry, and then takes every step whose gate is open.
    pub fn apply(&mut self, entry: &Entry, observer: &mut impl Observer) -> Reply {
        self.set_selected_part(&crate::PartName::MAIN);
        self.common.clock.advance(entry.stamp);
        let now = self.now();
        self.common.members.expire_reachable(now);
        let reply = match &entry.command {
            Command::Tick => Reply::Applied,
            Command::Reports { replica, sequence, reports } => {
                let reports = Vec::from_iter(reports.iter().map(|(node_id, it)| (*node_id, it)));
                self.apply_batch(*replica, *sequence, &[], &reports, observer);
                Reply::Applied
            }
            Command::ReportSets { replica, sequence, acks, reports } => {
                let reports = self.expand_report_sets(reports);
                self.apply_batch(*replica, *sequence, acks, &reports, observer);
                Reply::Applied
            }
            Command::Acks(acks) => {
                self.apply_acks(acks);
                Reply::Applied
            }
            &Command::QueueDelay(replica) => {
                self.common.members.record_queue_delay(replica, now);
                Reply::Applied
            }
            Command::Enroll(enrollments) => {
                Reply::Enrolled(self.enroll_nodes(enrollments, observer))
            }
            Command::Operate(request) => Reply::Operated(self.apply_request(request, observer)),
        };
        // Rule changes go first, because their latency is the one that operators wait for.
        self.advance_rule_changes(observer);
        self.advance_adoption(observer);
        if self.check_timers(observer) {
            self.advance_rule_changes(observer);
        }
        self.continue_cut_offs(observer);
        self.sweep_due_cohort(observer);
        self.advance_transitions(observer);
        self.advance_revocations();
        self.advance_access_changes();
        reply
    }

    /// Runs the periodic work that is due, and returns whether there was any.
    fn check_timers(&mut self, observer: &mut dyn Observer) -> bool {
        let now = self.now();
        if now < self.next_timer_check_at {
            return false;
        }
        self.next_timer_check_at = now + Command::TICK_INTERVAL;
        let (timeout, version) = (self.settings().replica_timeout, self.common.version);
        self.common.members.expire_replicas(now, timeout, version, observer);
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + SWEEP_INTERVAL;
            self.run_sweep(observer);
        }
        self.common.members.advance_recovery(now);
        self.common.generations.compact_generations(now, self.common.version);
        self.check_access_timers(observer);
        self.refresh_exclusions(observer);
        self.revert_unconfirmed_changes(observer);
        let rules = self.get_rules_in_force().clone();
        self.rule_changes.examine_outage(&rules, &self.common, observer);
        self.advance_enforcements();
        self.forget_dropped_peerings();
        self.reconcile_gateways(Default::default(), observer);
        self.reconcile_peerings(observer);
        let retirements = self.rotations.draft_resync_retirements(&self.common);
        self.common.publish_unless_empty(retirements, observer);
        true
    }

    pub fn head(&self) -> Head {
        self.common.generations.head()
    }

    pub fn now(&self) -> ClusterTime {
        self.common.clock.now()
    }

    /// Estimates the wall-clock time of `time`, for display.
    pub fn to_unix_ms(&self, time: ClusterTime) -> u64 {
        self.common.clock.to_unix_ms(time)
    }

    pub fn settings(&self) -> &Settings {
        &self.common.settings
    }

    pub fn cluster(&self) -> &Arc<ClusterInfo> {
        &self.cluster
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
        let members = &self.common.members;
        let list_ids = |nodes: &roaring::RoaringBitmap| {
            let ids = crate::node_map::iter_ids(nodes);
            ids.filter(|&id| members[id].membership != crate::membership::Membership::Removed)
                .collect()
        };
        Ok(match selection {
            NodeSelection::All => (members.iter_ids().collect(), "all nodes"),
            NodeSelection::Tag(tag) => (list_ids(members.get_tagged(tag)), &**tag),
            NodeSelection::Node(name) => (vec![self.find_node(name)?.id()], &**name),
            NodeSelection::Site(site) => (list_ids(members.get_site_nodes(site)), &**site),
        })
    }

    /// Returns the node that has `address`, or that had it before a retained renumber.
    pub fn find_node_by_address(&self, address: Ipv4Addr) -> Option<&Node> {
        let find_former_owner =
            || self.addresses.get_owner(self.addresses.find_successor(address)?);
        self.get_node(self.addresses.get_owner(address).or_else(find_former_owner)?)
    }

    /// Iterates over the nodes in ID order, reserved and revoked ones included.
    pub fn iter_nodes(&self) -> impl Iterator<Item = &Node> {
        self.common.members.iter()
    }

    /// Iterates over the same nodes as [`Mesh::iter_nodes`], in name order.
    pub fn iter_nodes_by_name(&self) -> impl Iterator<Item = &Node> {
        self.common.members.by_name().values().map(|&node_id| &self.common.members[node_id])
    }

    /// Iterates over the names from `first` on with their nodes, and reads no node.
    pub fn iter_names_from(
        &self,
        first: &str,
    ) -> impl Iterator<Item = (&smol_str::SmolStr, NodeId)> + use<'_> {
        let names = self.common.members.by_name().range(smol_str::SmolStr::from(first)..);
        names.map(|(name, &node_id)| (name, node_id))
    }

    /// Iterates over the replicas that are reporting, with the number of nodes on each.
    pub fn iter_replica_loads(&self) -> impl Iterator<Item = (ReplicaId, u32)> {
        self.common.members.iter_replica_loads()
    }

    /// Iterates over the replicas that are reporting, with the number of each one's last batch.
    pub fn iter_replica_sequences(&self) -> impl Iterator<Item = (ReplicaId, u64)> {
        self.common.members.iter_replica_sequences()
    }

    /// Iterates over the replicas whose last report is less than a second old.
    pub fn iter_reporting_replicas(&self) -> impl Iterator<Item = ReplicaId> {
        self.common.members.iter_reporting_replicas(self.now())
    }

    /// Iterates over the identity keys of `node_id`, the oldest first.
    pub fn iter_identity_keys(
        &self,
        node_id: NodeId,
    ) -> impl Iterator<Item = ceview_model::IdentityKey> {
        self.rotations.keys().iter_identity_keys(node_id)
    }

    /// Returns how many generations affect `node_id` and are unacknowledged.
    pub fn count_backlog(&self, node_id: NodeId) -> usize {
        self.common.generations.count_unacked(node_id, &self.common.members)
    }

    /// Returns the newest generation whose acknowledgement by `node_id` is committed.
    pub fn get_acked(&self, node_id: NodeId) -> Generation {
        self.common.members.get_acked(node_id)
    }

    /// Returns the generation after which the backlog of `node_id` is kept, for a replay after a restart.
    pub fn get_stored(&self, node_id: NodeId) -> Generation {
        self.common.members.get_ack_state(node_id).stored
    }

    /// Returns the view that `node_id` has once it has applied the head (R2).
    pub fn build_view(&self, node_id: NodeId) -> NodeView {
        let record = &self.common.members[node_id].record;
        let peerings = self.common.peerings.get(node_id).iter().filter(|(_, it)| !it.is_dropped);
        NodeView {
            head: self.head(),
            local: self.rotations.to_local_record(record),
            key_request: self.get_key_request(node_id),
            rules: self.select_rules(node_id, record.as_subject()),
            peers: (peerings.map(|(&id, end)| (id, self.build_peer(id, end.created))))
                .chain(self.iter_legacy_peers(node_id))
                .collect(),
            access: self.common.access.select_grants(record.as_subject()).into(),
        }
    }
}
