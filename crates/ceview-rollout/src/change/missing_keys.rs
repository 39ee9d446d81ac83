//! Times the nodes that acknowledge a request for new keys and offer none, as one with a full disk
//! does. They are responsive, so only the deadline of a rotation that waits for the keys cuts them
//! off (R18).

use ceview_model::{Generation, NodeId};
use serde::{Deserialize, Serialize};

use super::responsiveness::{excuse_failover, get_response_timeout};
use crate::common::Common;
use crate::node_map::iter_ids;
use crate::rotation::Rotations;
use crate::{ClusterTime, Node};

/// The request of each such node, and when the node was first seen with it acknowledged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MissingKeys(imbl::OrdMap<NodeId, (Generation, ClusterTime)>);

impl MissingKeys {
    /// Call once in each sweep.
    pub fn update_nodes(&mut self, rotations: &Rotations, common: &Common) {
        let find_start = |node_id| {
            let request = rotations.keys().get_phase(node_id).get_request()?;
            let now = (common.members[node_id].acked >= request).then_some(common.now());
            let start = self.0.get(&node_id).filter(|it| it.0 == request).map(|it| it.1);
            Some((node_id, (request, start.or(now)?)))
        };
        self.0 = iter_ids(&rotations.list_generating_nodes()).filter_map(find_start).collect();
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns when the grace period for the keys of `node` ends, if they are missing.
    pub fn get_grace_end(&self, node: &Node, common: &Common) -> Option<ClusterTime> {
        let start = excuse_failover(node, self.0.get(&node.id())?.1, common);
        Some(start + common.settings.grace.max(get_response_timeout(node, common)))
    }
}
