//! Says for which nodes of a rotation a key from before it still gives access (R12).
//!
//! A rotation does not wait for a node that is cut off, or for an offline peer's acknowledgement of
//! the retire step, so this outlasts the rotation.

use std::ops::Range;

use ceview_model::{ChangeId, NodeId};
use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};

use super::{KeyPhase, Rotation, Rotations};
use crate::common::Common;
use crate::node_map::iter_ids;
use crate::{Behavior, Gate, Hold, OldKey};

/// The nodes that each rotation selected. Once it has ended, only those that may have an old key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct OldKeyOwners(imbl::OrdMap<ChangeId, RoaringBitmap>);

impl Rotations {
    pub fn track_old_keys(&mut self, id: ChangeId, owners: RoaringBitmap) {
        self.old_key_owners.0.insert(id, owners);
    }

    pub fn untrack_old_keys(&mut self, id: ChangeId) {
        self.old_key_owners.0.remove(&id);
    }

    /// Lists the nodes of rotation `id` whose old key gives access, in ID order.
    pub fn list_old_keys(&self, id: ChangeId, common: &Common) -> Vec<OldKey> {
        let Some(owners) = self.old_key_owners.0.get(&id) else { return Vec::new() };
        let rotations =
            self.open.range(id..).filter(|(other_id, it)| **other_id == id || it.is_deferred);
        let unfinished = rotations.flat_map(|(_, rotation)| rotation.iter_sets()).union();
        self.find_old_keys(owners, &unfinished, common)
    }

    /// `unfinished` has the nodes that are still in the rotation of `owners`, or in a later deferred one.
    fn find_old_keys(
        &self,
        owners: &RoaringBitmap,
        unfinished: &RoaringBitmap,
        common: &Common,
    ) -> Vec<OldKey> {
        let find_old_key = |owner: NodeId| {
            common.members.get(owner).filter(|node| node.is_member())?;
            let is_missed = matches!(self.keys.get_phase(owner), KeyPhase::Missed(_));
            if is_missed || unfinished.contains(owner.0) {
                return Some(OldKey { owner, peer: None, has_lost_peer: false });
            }
            let (peer, recovery) = (find_unaware_peer(owner, common), common.members.recovery());
            let has_lost_peer = peer.is_none()
                && common.members[owner].key_dropped_in >= recovery.first_generation()
                && matches!(recovery.get_removal_hold(common.now()), Some(Hold::LostNodes { .. }));
            (peer.is_some() || has_lost_peer).then_some(OldKey { owner, peer, has_lost_peer })
        };
        iter_ids(owners).filter_map(find_old_key).collect()
    }

    /// Forgets the nodes of ended rotations whose old keys nobody accepts any more. Each second
    /// covers another range of node IDs.
    pub fn forget_refused_keys(&mut self, common: &Common) {
        let length = if common.version.supports(Behavior::PacedWaves) { 1024 } else { 8192 };
        let range = RoaringBitmap::from_iter(get_swept_range(length, common));
        let ended = self.old_key_owners.0.keys().filter(|id| !self.open.contains_key(id));
        // Newest first, so that each open rotation is read once.
        let (mut unfinished, mut unread_end) = (RoaringBitmap::new(), ChangeId(u64::MAX));
        for id in Vec::from_iter(ended.rev().copied()) {
            let later = self.open.range(id..std::mem::replace(&mut unread_end, id));
            let deferred = later.map(|(_, rotation)| rotation).filter(|it| it.is_deferred);
            unfinished |= deferred.flat_map(Rotation::iter_sets).union();
            let owners = &self.old_key_owners.0[&id];
            let old_keys = self.find_old_keys(&(owners & &range), &unfinished, common);
            let mut remaining = owners - &range;
            remaining.extend(old_keys.iter().map(|it| it.owner.0));
            match remaining.is_empty() {
                true => self.untrack_old_keys(id),
                false => self.track_old_keys(id, remaining),
            }
        }
    }
}

/// Returns the node IDs that the sweep of this second covers, which bounds its time (R23).
pub(crate) fn get_swept_range(length: u32, common: &Common) -> Range<u32> {
    let id_limit = common.members.get_next_id().0;
    let first = (common.now().0 / 1000 % u64::from(id_limit / length + 1)) as u32 * length;
    first..id_limit.min(first + length)
}

/// Returns a peer that may be forwarding with a view in which `owner` has a key that it has dropped.
fn find_unaware_peer(owner: NodeId, common: &Common) -> Option<NodeId> {
    let (members, dropped_in) = (&common.members, common.members[owner].key_dropped_in);
    let peerings = common.peerings.get(owner).iter();
    let mut peerings = peerings.filter(|(_, peering)| { peering.created } < dropped_in);
    // The lease and the peerings of a node that may run a lost history are unknown (R21).
    let unconfirmed = members.recovery().unconfirmed();
    let known = peerings.find(|&(&peer, peering)| {
        // A former peer is sent no key, so the drop of the peering is what it has to acknowledge.
        let generation = (common.peerings.get_drop_generation(peer, owner))
            .filter(|_| common.version.supports(Behavior::DroppedAcceptors))
            .map_or(dropped_in, |it| it.min(dropped_in));
        (members.has_lagging_instance(peer, generation, common.now())
            || unconfirmed.contains(peer.0) && members.get_acked(peer) < generation)
            && (!peering.is_dropped
                || common.peerings.may_use_dropped(peer, owner, members, common.now()))
    });
    let unknown = iter_ids(unconfirmed).find(|&peer| peer != owner);
    let unknown = unknown.filter(|_| dropped_in >= members.recovery().first_generation());
    known.map(|(&peer, _)| peer).or(unknown).filter(|_| !Gate::UnawarePeer.is_removed())
}
