//! Times the nodes that acknowledge a request for new keys and offer none, as one with a full disk
//! does. They are responsive, so only the deadline of a rotation that waits for the keys cuts them
//! off (R18).

use ceview_model::{Generation, NodeId};
use serde::{Deserialize, Serialize};

use super::responsiveness::{get_response_timeout, get_unresponsive_start};
use crate::common::Common;
use crate::node_map::iter_ids;
use crate::rotation::Rotations;
use crate::{ClusterTime, Node};

/// When each such node was first seen with the request acknowledged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MissingKeys(imbl::OrdMap<NodeId, ClusterTime>);

/// The request that each entry of [`MissingKeys`] times.
pub(crate) type TimedRequests = imbl::OrdMap<NodeId, Generation>;

impl MissingKeys {
    /// Call once in each sweep.
    pub fn update_nodes(
        &mut self,
        requests: &mut TimedRequests,
        rotations: &Rotations,
        common: &Common,
    ) {
        let find_start = |node_id| {
            let request = rotations.keys().get_phase(node_id).get_request()?;
            let now = (common.members.get_acked(node_id) >= request).then_some(common.now());
            let start = self.0.get(&node_id).filter(|_| requests.get(&node_id) == Some(&request));
            Some(((node_id, start.copied().or(now)?), (node_id, request)))
        };
        (self.0, *requests) =
            iter_ids(&rotations.list_generating_nodes()).filter_map(find_start).unzip();
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns when the grace period for the keys of `node` ends, if they are missing.
    pub fn get_grace_end(&self, node: &Node, common: &Common) -> Option<ClusterTime> {
        let start = get_unresponsive_start(node, *self.0.get(&node.id())?, common);
        Some(start + common.settings.grace.max(get_response_timeout(node, common)))
    }
}
