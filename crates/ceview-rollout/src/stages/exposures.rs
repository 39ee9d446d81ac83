//! Finds the removed flows that only their destination can close, because a staged rule makes their
//! source pass them (R38).

use std::collections::BTreeSet;
use std::sync::Arc;

use ceview_model::{ChangeId, Generation, NodeId, Service};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::common::Common;
use crate::parts::PartSet;
use crate::{ClusterTime, OpenFlow};

/// What a [`Removal`] takes its flows from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RemovalOrigin {
    Parts(PartSet),
    Grant {
        id: ChangeId,
        countdown_end: ClusterTime,
        #[serde(with = "ceview_model::encoding::added")]
        retag_generations: BTreeSet<Generation>,
    },
}

/// The flows that one rule or access grant allowed before a generation, and may not allow after it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Removal {
    pub origin: RemovalOrigin,
    pub services: Vec<Service>,
    /// The sources and the destinations.
    pub ends: [RoaringBitmap; 2],
    pub is_same_site: bool,
    pub is_same_user: bool,
}

/// The intersection of a [`Removal`] with a rule that only one version of a stage has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StagedExposure {
    pub removal: Removal,
    /// The destinations lose the flows in this generation.
    pub generation: Generation,
    pub stage_id: ChangeId,
    /// The last step of the stage, in which the sources can lose them.
    pub stage_end: Option<Generation>,
}

impl StagedExposure {
    pub fn get_grant_id(&self) -> Option<ChangeId> {
        match self.removal.origin {
            RemovalOrigin::Grant { id, .. } => Some(id),
            RemovalOrigin::Parts(_) => None,
        }
    }

    pub fn get_countdown_end(&self) -> Option<ClusterTime> {
        match self.removal.origin {
            RemovalOrigin::Grant { countdown_end, .. } => Some(countdown_end),
            RemovalOrigin::Parts(_) => None,
        }
    }

    /// Iterates over the flows that `destination` may still accept and their source may still pass,
    /// whatever the current rules allow.
    pub fn iter_flows_to<'a>(
        &'a self,
        destination: NodeId,
        common: &'a Common,
    ) -> impl Iterator<Item = OpenFlow> {
        let (members, now, generation) = (&common.members, common.now(), self.generation);
        let source_generation = self.stage_end.unwrap_or(common.generations.get_next_generation());
        let is_lagging = move |node_id, generation| {
            members.get(node_id).is_some() && members.may_enforce_older(node_id, generation, now)
        };
        let countdown_end = self.get_countdown_end();
        let is_open =
            is_lagging(destination, generation) && countdown_end.is_none_or(|it| now < it);
        let peerings = is_open.then(|| common.peerings.get(destination).iter());
        let services = Arc::<[_]>::from(self.removal.services.as_slice());
        peerings.into_iter().flatten().filter_map(move |(&source, peering)| {
            let is_exposed = { peering.created } < generation
                && self.removal.ends[0].contains(source.0)
                && is_lagging(source, source_generation)
                && self.relates_pair([source, destination], common);
            is_exposed.then(|| OpenFlow {
                source,
                destination,
                services: services.clone(),
                generation,
                is_suspected: !members.are_all_lagging(&[destination], generation, now)
                    || !members.are_all_lagging(&[source], source_generation, now),
                countdown_end,
            })
        })
    }

    fn relates_pair(&self, pair: [NodeId; 2], common: &Common) -> bool {
        let [from, to] = pair.map(|end| &common.members[end].record.identity);
        (!self.removal.is_same_site || from.shares_site(to))
            && (!self.removal.is_same_user || from.effective_user() == to.effective_user())
    }
}
