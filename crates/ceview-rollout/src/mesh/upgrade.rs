//! Everything that only state version 2, that of release 0.1.0, needs: its layout, the behavior in
//! which it differs, and the upgrade from it. The next release can delete this module.

mod policies;

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::control::{ClusterInfo, NodeStatus};
use ceview_model::{
    ChangeId, Endpoints, Generation, IdentityKey, NodeId, NodeRecord, WireguardKey,
};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use self::policies::PolicyStoreV2;
pub(super) use self::policies::{TextHistoryV2, to_edit};
use crate::address_pool::AddressPool;
use crate::change::{ChangeLog, Enforcements};
use crate::clock::Clock;
use crate::common::Common;
use crate::events::EventLog;
use crate::generations::{Backlog, GenerationLog, History};
use crate::membership::{Members, Membership, Replicas};
use crate::node_map::NodeMap;
use crate::peering::{DroppedPeerings, NodePeerings, Peerings, Prepeering};
use crate::policy_store::PolicyStore;
use crate::renumber::Renumber;
use crate::requests::RequestCache;
use crate::revocation::{OpenRevocations, Revocations, RevokedPeers};
use crate::rotation::{
    KeyIndex, KeyPhase, KeySwitch, KeyTable, MissedRotation, NodeKeys, Rotation, Rotations,
};
use crate::rule_change::RuleChanges;
use crate::tokens::{TokenCleanup, Tokens};
use crate::{
    ClusterTime, DecodeError, FormatVersion, Lease, Mesh, Node, Notice, Observer, PublicKeys,
    ReplicaId, Settings,
};

/// Each predicate names one way in which version 2 behaves differently.
impl FormatVersion {
    /// One wave of a rotation takes every node that is ready.
    pub(crate) fn has_unbounded_waves(self) -> bool {
        self == Self::V2
    }

    /// A pending generation holds a copy of each record edit for each recipient.
    pub(crate) fn stores_whole_deltas(self) -> bool {
        self == Self::V2
    }

    /// The search for open flows runs ahead of the next rule change, also of one that overlaps.
    pub(crate) fn searches_before_each_start(self) -> bool {
        self == Self::V2
    }

    /// Revoking both ends of a removed flow completes the rule change.
    pub(crate) fn closes_flows_of_revoked_ends(self) -> bool {
        self == Self::V2
    }

    /// A deadline cuts a node off for any missing response, also a retire acknowledgement or one
    /// that a controller's failure delayed. Each response gets its own grace period, an abort keeps
    /// the deadline, and a change does not record whom it cut off.
    pub(crate) fn counts_all_lateness(self) -> bool {
        self == Self::V2
    }

    /// A node that resyncs with fresh keys drops its old key at once, even if a peer needs it.
    pub(crate) fn drops_old_key_at_resync(self) -> bool {
        self == Self::V2
    }

    /// A token enrolls any name, at any address that no rule names exactly, and the node does not
    /// record it. Any valid admin token lets the others be revoked.
    pub(crate) fn has_unrestricted_tokens(self) -> bool {
        self == Self::V2
    }

    pub(crate) fn refuses_second_rotation(self) -> bool {
        self == Self::V2
    }

    /// An entry carries the whole policy, and a renumber parses the saved ones inside `apply`.
    pub(crate) fn logs_whole_policies(self) -> bool {
        self == Self::V2
    }

    /// Each node gets one merged rule edit (`rule_change/merged_edits.rs`), and one entry starts
    /// every queued rule change that may start.
    pub(crate) fn has_unbounded_rule_changes(self) -> bool {
        self == Self::V2
    }

    /// Changes complete while nodes may still run a history that a restore lost.
    pub(crate) fn ignores_lost_history(self) -> bool {
        self == Self::V2
    }

    /// The state has neither the release nor the instance of a node.
    pub(crate) fn lacks_instances(self) -> bool {
        self == Self::V2
    }

    /// A connected node whose lease has expired counts as reachable until it is cut off.
    pub(crate) fn keeps_expired_lease_reachable(self) -> bool {
        self == Self::V2
    }

    /// Nodes report no kernel interface, and only a manual retirement collects new flows.
    pub(crate) fn lacks_address_reports(self) -> bool {
        self == Self::V2
    }
}

impl Mesh {
    /// Returns what version 2 can hold of this state, for tests of the upgrade.
    pub fn to_version_2(&self) -> Self {
        let mut mesh = self.clone();
        mesh.common.version = FormatVersion::V2;
        Self::decode(&mesh.encode()).expect("an encoded state decodes")
    }

    /// Returns whether the state had an earlier version.
    pub(super) fn upgrade_to_version_3(&mut self, observer: &mut dyn Observer) -> bool {
        if self.common.version >= FormatVersion::V3 {
            return false;
        }
        self.common.version = FormatVersion::V3;
        self.policies = PolicyStoreV2::new(self).into_store(self);
        self.text_history_v2 = TextHistoryV2::default();
        self.common.members.expire_reachable(self.now());
        for node in self.common.members.iter().filter(|it| it.membership == Membership::Reserved) {
            self.tokens.record_import(&node.record.identity);
        }
        // Version 2 stored its default, which cannot be told from an operator's choice.
        if !std::mem::replace(&mut Arc::make_mut(&mut self.common.settings).is_overlapping, true) {
            self.policies.mark_queue_serial();
        }
        for change in self.changes.iter_open() {
            self.deadlines.restart(change.id, self.common.settings.offline_deadline);
        }
        for node in self.common.members.iter() {
            observer.notify(node.id(), Notice::StateUpgraded);
        }
        true
    }
}

/// The keys of a node that never enrolled.
const PLACEHOLDER_KEYS: PublicKeys =
    PublicKeys { wireguard: WireguardKey([0; 32]), identity: IdentityKey([0; 32]) };

#[derive(Serialize, Deserialize)]
pub(super) struct MeshV2 {
    clock: Clock,
    settings: Arc<Settings>,
    cluster: Arc<ClusterInfo>,
    tokens: Tokens,
    replicas: Replicas,
    nodes: Vec<NodeV2>,
    by_name: imbl::OrdMap<SmolStr, NodeId>,
    key_index: KeyIndex,
    reachable: RoaringBitmap,
    addresses: AddressPool,
    policies: PolicyStoreV2,
    history: History,
    endpoints_version: u64,
    dropped_peerings: DroppedPeerings,
    prepeering: Prepeering,
    changes: ChangeLog,
    rule_changes: RuleChanges,
    renumber: Option<Renumber>,
    rotations: BTreeMap<ChangeId, Rotation>,
    revocations: OpenRevocations,
    requests: RequestCache,
    events: EventLog,
    next_timer_check_at: ClusterTime,
    next_sweep_at: ClusterTime,
    enforcements: Enforcements,
    revoked_peers: RevokedPeers,
    token_cleanup: TokenCleanup,
}

#[derive(Serialize, Deserialize)]
struct NodeV2 {
    record: NodeRecord,
    endpoints: Arc<Endpoints>,
    acked: Generation,
    incarnation: u32,
    lease: Lease,
    cut_off_at: ClusterTime,
    replica: Option<ReplicaId>,
    offline_since: ClusterTime,
    status: NodeStatus,
    keys_created_at: ClusterTime,
    rotation: Option<ChangeId>,
    membership: Membership,
    snapshot_generation: Generation,
    backlog: Backlog,
    peerings: NodePeerings,
    keys: PublicKeys,
    new_keys: Option<PublicKeys>,
    key_request: Option<Generation>,
    key_switch: Option<KeySwitch>,
}

impl NodeV2 {
    fn new(mesh: &Mesh, node: &Node) -> Self {
        let keys = mesh.rotations.keys().get(node.id());
        let phase = mesh.rotations.keys().get_phase(node.id());
        Self {
            record: node.record.clone(),
            endpoints: node.endpoints.clone(),
            status: node.status.clone(),
            acked: node.acked,
            incarnation: node.incarnation,
            lease: node.lease,
            cut_off_at: node.cut_off_at,
            replica: node.replica,
            offline_since: node.offline_since,
            membership: node.membership,
            snapshot_generation: node.snapshot_generation,
            backlog: mesh.common.generations.get_backlog(node.id()).clone(),
            peerings: mesh.common.peerings.get(node.id()).clone(),
            keys: keys.map_or(PLACEHOLDER_KEYS, |it| it.keys),
            keys_created_at: keys.map(|it| it.created_at).unwrap_or_default(),
            rotation: phase.get_rotation(),
            new_keys: phase.get_new_keys(),
            key_request: phase.get_request(),
            key_switch: phase.get_switch().cloned(),
        }
    }

    fn take_key_phase(&mut self) -> Result<KeyPhase, DecodeError> {
        Ok(match (self.rotation, self.key_request, self.new_keys, self.key_switch.take()) {
            (None, None, None, None) => KeyPhase::Stable,
            (None, Some(request), new_keys, None) => KeyPhase::Missed(MissedRotation {
                request,
                new_keys,
                old_keys: None,
                is_superseded: true,
            }),
            (Some(rotation), Some(request), None, None) => {
                KeyPhase::Generating { rotation, request }
            }
            (Some(rotation), Some(request), Some(new_keys), None) => {
                KeyPhase::Offered { rotation, request, new_keys }
            }
            (Some(rotation), None, Some(new_keys), None) => {
                KeyPhase::Accepting { rotation, new_keys }
            }
            (Some(rotation), None, Some(new_keys), Some(switch)) => {
                KeyPhase::Switched { rotation, new_keys, switch }
            }
            _ => {
                let message = format!("node_id={} is in no phase of a rotation", self.record.id);
                return Err(DecodeError::Corrupt(message));
            }
        })
    }
}

impl From<&Mesh> for MeshV2 {
    fn from(mesh: &Mesh) -> Self {
        let nodes = mesh.common.members.iter_all().map(|node| NodeV2::new(mesh, node)).collect();
        let policies = PolicyStoreV2::new(mesh);
        let mesh = mesh.clone();
        let Common { clock, settings, members, peerings, generations, .. } = mesh.common;
        let (revocations, revoked_peers) = mesh.revocations.into_parts();
        Self {
            clock,
            settings,
            nodes,
            replicas: members.replicas().clone(),
            by_name: members.by_name().clone(),
            reachable: members.reachable().clone(),
            endpoints_version: members.endpoints_version(),
            history: generations.history().clone(),
            dropped_peerings: peerings.dropped().clone(),
            key_index: mesh.rotations.keys().index().clone(),
            rotations: mesh.rotations.open().clone(),
            revocations,
            revoked_peers,
            cluster: mesh.cluster,
            tokens: mesh.tokens,
            addresses: mesh.addresses,
            policies,
            prepeering: mesh.prepeering,
            changes: mesh.changes,
            rule_changes: mesh.rule_changes,
            renumber: mesh.renumber,
            requests: mesh.requests,
            events: mesh.events,
            next_timer_check_at: mesh.next_timer_check_at,
            next_sweep_at: mesh.next_sweep_at,
            enforcements: mesh.enforcements,
            token_cleanup: mesh.token_cleanup,
        }
    }
}

impl TryFrom<MeshV2> for Mesh {
    type Error = DecodeError;

    fn try_from(stored: MeshV2) -> Result<Self, DecodeError> {
        let (mut nodes, mut keys) = (NodeMap::default(), NodeMap::default());
        let (mut backlogs, mut peerings) = (NodeMap::default(), NodeMap::default());
        for mut node in stored.nodes {
            let (id, phase) = (node.record.id, node.take_key_phase()?);
            if node.incarnation > 0 {
                keys.insert(
                    id,
                    NodeKeys { phase, ..NodeKeys::new(node.keys, node.keys_created_at) },
                );
            }
            backlogs.insert(id, node.backlog);
            peerings.insert(id, node.peerings);
            let node = Node {
                endpoints: node.endpoints,
                status: node.status,
                acked: node.acked,
                incarnation: node.incarnation,
                lease: node.lease,
                cut_off_at: node.cut_off_at,
                replica: node.replica,
                offline_since: node.offline_since,
                membership: node.membership,
                snapshot_generation: node.snapshot_generation,
                ..Node::new_reserved(node.record)
            };
            nodes.insert(id, node);
        }
        let MeshV2 { replicas, endpoints_version, by_name, reachable, .. } = stored;
        let common = Common {
            version: FormatVersion::V2,
            clock: stored.clock,
            settings: stored.settings,
            members: Members::from_parts(nodes, replicas, endpoints_version, by_name, reachable),
            peerings: Peerings::from_parts(peerings, stored.dropped_peerings),
            generations: GenerationLog::from_parts(stored.history, backlogs),
        };
        let keys = KeyTable::from_parts(keys, stored.key_index);
        let mut mesh = Self {
            common,
            deadlines: Default::default(),
            rotations: Rotations::from_parts(keys, stored.rotations),
            revocations: Revocations::from_parts(stored.revocations, stored.revoked_peers),
            cluster: stored.cluster,
            tokens: stored.tokens,
            addresses: stored.addresses,
            policies: PolicyStore::default(),
            text_history_v2: stored.policies.history.clone(),
            prepeering: stored.prepeering,
            changes: stored.changes,
            rule_changes: stored.rule_changes,
            renumber: stored.renumber,
            address_reports: Default::default(),
            requests: stored.requests,
            events: stored.events,
            next_timer_check_at: stored.next_timer_check_at,
            next_sweep_at: stored.next_sweep_at,
            enforcements: stored.enforcements,
            token_cleanup: stored.token_cleanup,
        };
        mesh.policies = stored.policies.into_store(&mesh);
        Ok(mesh)
    }
}
