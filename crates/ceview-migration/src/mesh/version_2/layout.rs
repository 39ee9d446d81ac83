//! How version 2 stores the state.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::model::control::{ClusterInfo, NodeStatus};
use crate::model::{ChangeId, Endpoints, Generation, NodeId, NodeRecord};
use roaring::RoaringBitmap;
use serde::Deserialize;
use smol_str::SmolStr;

use super::policies::PolicyStoreV2;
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
    ClusterTime, DecodeError, FormatVersion, Lease, Mesh, Node, PublicKeys, ReplicaId, Settings,
};

#[derive(Deserialize)]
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

#[derive(Deserialize)]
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
            prepeering: stored.prepeering,
            changes: stored.changes,
            rule_changes: stored.rule_changes,
            renumber: stored.renumber,
            address_reports: Default::default(),
            retired_ranges: <_>::default(),
            released_ranges: <_>::default(),
            controller_hosts: <_>::default(),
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
