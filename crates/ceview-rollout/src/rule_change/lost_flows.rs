//! Which machines may still share a flow under the rules of a history that a restore lost. Those rules
//! are unknown, so any such flow counts as one that the restore removed (R9, R21).

use ceview_model::NodeId;

use super::queue::Blocker;
use crate::common::Common;
use crate::node_map::iter_ids;
use crate::{Behavior, Hold};

pub(super) fn iter_lost_history_blockers(common: &Common) -> impl Iterator<Item = Blocker> {
    let is_unknown = common.version.supports(Behavior::UnknownLostHistory);
    let peers = (!is_unknown).then(|| iter_unsynced_peers(common));
    // The lost history may have peered any two nodes, and granted them leases of any duration.
    let has_pair = is_unknown && iter_unsynced_nodes(common).nth(1).is_some();
    let nodes = has_pair.then(|| iter_unsynced_nodes(common));
    let hold = common.members.recovery().get_removal_hold(common.now());
    let has_lost_nodes = is_unknown && matches!(hold, Some(Hold::LostNodes { .. }));
    (peers.into_iter().flatten().chain(nodes.into_iter().flatten()))
        .map(Blocker::LostHistory)
        .chain(has_lost_nodes.then_some(Blocker::LostNodes))
}

pub(crate) fn iter_unsynced_nodes(common: &Common) -> impl Iterator<Item = NodeId> {
    let (members, recovery) = (&common.members, common.members.recovery());
    // A reserved name or an earlier instance is awaited only for its lease.
    let leased = iter_ids(recovery.awaited()).filter(move |&node_id| {
        !recovery.unconfirmed().contains(node_id.0)
            && members.are_all_lagging(&[node_id], recovery.first_generation(), common.now())
    });
    iter_ids(recovery.unconfirmed()).chain(leased)
}

/// State version 5 waits only for the peerings and the leases that the restored state has.
fn iter_unsynced_peers(common: &Common) -> impl Iterator<Item = NodeId> {
    let (members, recovery) = (&common.members, common.members.recovery());
    let is_lagging = move |ends: [NodeId; 2]| {
        recovery.awaited().contains(ends[1].0)
            && members.are_all_lagging(&ends, recovery.first_generation(), common.now())
    };
    iter_ids(recovery.awaited()).filter(move |&node_id| {
        common.peerings.get(node_id).keys().any(|&peer| is_lagging([node_id, peer]))
    })
}
