//! Finds the pairs of nodes that can still use a grant after it was taken from them (R39).

use std::collections::BTreeSet;
use std::sync::Arc;

use ceview_model::{AccessGrant, Generation, NodeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::common::Common;
use crate::membership::compute_lease_end;
use crate::node_map::iter_ids;
use crate::rule_change::list_lagging_candidates;
use crate::stages::{Removal, RemovalOrigin};
use crate::{ClusterTime, OpenFlow};

/// The end of a grant, or a retag that took nodes out of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Withdrawal {
    pub grant: Arc<AccessGrant>,
    pub generation: Generation,
    /// The sources and the destinations that lost the grant, and may lack `generation`.
    ends: [RoaringBitmap; 2],
    /// Those of the retags that wait for it: one that got the grant revoked, and the later ones of its nodes.
    #[serde(with = "ceview_model::encoding::added")]
    pub retag_generations: BTreeSet<Generation>,
}

impl Withdrawal {
    pub fn new(grant: Arc<AccessGrant>, generation: Generation, ends: [RoaringBitmap; 2]) -> Self {
        Self { grant, generation, retag_generations: BTreeSet::new(), ends }
    }

    pub fn has_end_in(&self, nodes: &RoaringBitmap) -> bool {
        self.ends.iter().any(|ends| !ends.is_disjoint(nodes))
    }

    /// Returns whether a retag waits for this withdrawal, and `node_id` can still use the grant.
    pub fn holds_retag_of(&self, node_id: ceview_model::NodeId) -> bool {
        !self.retag_generations.is_empty() && self.ends.iter().any(|ends| ends.contains(node_id.0))
    }

    /// Returns when every node has ended the grant by its own clock.
    pub fn get_countdown_end(&self) -> ClusterTime {
        compute_lease_end(ClusterTime(self.grant.started_at.replicated_ms), self.grant.duration)
    }

    pub fn to_removal(&self) -> Removal {
        let (id, countdown_end) = (self.grant.id, self.get_countdown_end());
        Removal {
            origin: RemovalOrigin::Grant { id, countdown_end, retag_generations: BTreeSet::new() },
            services: self.grant.services.clone(),
            ends: self.ends.clone(),
            is_same_site: false,
            is_same_user: false,
        }
    }

    /// Forgets the nodes that have acknowledged, so that a search reads only the others.
    pub fn forget_current_nodes(&mut self, common: &Common) {
        let lagging = list_lagging_candidates(self.generation, common);
        for nodes in &mut self.ends {
            let all = iter_ids(nodes).take_while(|_| common.legacy_peers.has_filters);
            let unfiltered = all.filter(|&it| common.is_unfiltered_machine(it)).map(|it| it.0);
            *nodes = RoaringBitmap::from_iter(unfiltered) | (&*nodes & &lagging);
        }
    }

    /// Iterates over the flows of the grant of which no end is known to have closed it (R8).
    pub fn iter_open_flows<'a>(&'a self, common: &'a Common) -> impl Iterator<Item = OpenFlow> {
        let (members, generation, now) = (&common.members, self.generation, common.now());
        let side = usize::from(self.ends[1].len() < self.ends[0].len());
        let nodes = iter_ids(&self.ends[side]).filter(|&id| members.get(id).is_some());
        let services = Arc::<[_]>::from(self.grant.services.as_slice());
        let pairs = nodes.flat_map(move |node_id| {
            let others = self.iter_other_ends(node_id, &self.ends[1 - side], common);
            others.map(move |other| if side == 0 { [node_id, other] } else { [other, node_id] })
        });
        pairs.filter_map(move |pair @ [source, destination]| {
            // A machine of an old mesh enforces nothing, so only the other end can close its flow (R35).
            let ends = Vec::from_iter(common.iter_enforcers(pair));
            (!ends.is_empty() && members.may_all_enforce_older(&ends, generation, now)).then(|| {
                let is_suspected = !members.are_all_lagging(&ends, generation, now);
                let (services, countdown_end) = (services.clone(), Some(self.get_countdown_end()));
                OpenFlow { source, destination, services, generation, is_suspected, countdown_end }
            })
        })
    }

    /// Iterates over those of `others` that `node_id` may have in its view from before the withdrawal.
    fn iter_other_ends<'a>(
        &'a self,
        node_id: NodeId,
        others: &'a RoaringBitmap,
        common: &'a Common,
    ) -> impl Iterator<Item = NodeId> {
        let (members, peerings) = (&common.members, common.peerings.get(node_id));
        let peers = peerings.iter().filter(|(_, peering)| { peering.created } < self.generation);
        // A flow between two revoked nodes outlives their peering.
        let is_revoked = move |id| !members.is_member(id) && !common.is_unenrolled(id);
        let inactive = is_revoked(node_id).then(|| others - members.active());
        let revoked = inactive.into_iter().flatten().map(NodeId).filter(move |&id| {
            id != node_id
                && members.get(id).is_some()
                && is_revoked(id)
                && !peerings.contains_key(&id)
        });
        let legacy = &common.legacy_peers;
        (peers.map(|(&peer, _)| peer))
            .chain(legacy.iter_machines(node_id))
            .chain(legacy.iter_holders(node_id))
            .filter(|&id| others.contains(id.0) && members.get(id).is_some())
            .chain(revoked)
    }
}
