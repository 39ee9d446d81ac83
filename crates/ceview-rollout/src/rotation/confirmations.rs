//! Counts the confirmations that the retirement of an old key waits for (R12).
//!
//! A node confirms with a list of owners, or with a watermark. Recording a watermark writes one table
//! entry. A scan then compares each switched key with the watermarks of its owner and its peers
//! (`journal/key-watermarks.md`).

use std::time::Duration;

use ceview_model::{ChangeId, Generation, NodeId};
use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use super::{KeySwitch, Rotation, Rotations};
use crate::common::Common;
use crate::node_map::{NodeMap, collect_sorted, iter_ids};
use crate::{Behavior, ClusterTime, Gate};

/// The cost at which an entry interrupts the scan, in lookups of a watermark (R23).
const MAX_SCAN_COST_PER_ENTRY: usize = 60_000;
/// The same without [`Behavior::LazyKeyScans`].
const MAX_EAGER_SCAN_COST_PER_ENTRY: usize = 150_000;
/// The cost of reading a switch, and that of reading its owner's peerings or editing it.
const SWITCH_COSTS: [usize; 2] = [6, 60];
/// A scan delays the next one by a millisecond for this much cost, so scans take about 3% of a core.
const SCAN_COST_PER_MS: usize = 3000;
const MAX_SCAN_PAUSE: Duration = Duration::from_secs(1);
/// A switch lists its confirmers once its owner has confirmed, when few are left, or at this age.
const MAX_UNLISTED_AGE: Duration = Duration::from_secs(2);

/// A node has no session on a key that was switched up to `generation`, except those of `exceptions`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Watermark {
    generation: Generation,
    /// Sorted.
    exceptions: Option<Arc<Vec<NodeId>>>,
}

impl Watermark {
    fn has_exception(&self, owner: NodeId) -> bool {
        self.exceptions.as_ref().is_some_and(|owners| owners.binary_search(&owner).is_ok())
    }
}

/// Empty while no rotation is open, because every later switch is above every watermark.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Watermarks {
    by_node: NodeMap<Watermark, 256>,
    /// A confirmation has arrived since the last scan started.
    needs_scan: bool,
    /// The next owner of an interrupted scan, and its cost so far.
    scan: Option<(NodeId, usize)>,
    next_scan_at: Option<ClusterTime>,
}

impl Watermarks {
    /// Returns whether `confirmer` has confirmed the key that `switch` gave `owner`.
    fn covers(&self, confirmer: NodeId, owner: NodeId, switch: &KeySwitch) -> bool {
        self.by_node.get(confirmer).is_some_and(|watermark| {
            Gate::WatermarkGeneration.is_open(watermark.generation >= switch.generation)
                && Gate::WatermarkExceptions.is_open(!watermark.has_exception(owner))
        })
    }
}

/// Iterates in ID order over the peers that had the old key of `owner` when `generation` switched it.
fn iter_earlier_peers(
    owner: NodeId,
    generation: Generation,
    common: &Common,
) -> impl Iterator<Item = NodeId> {
    let peerings = common.peerings.get(owner).as_slice().iter();
    let earlier = peerings.filter(move |(_, peering)| { peering.created } < generation);
    earlier.map(|&(peer, _)| peer).filter(|_| !Gate::PeersConfirmed.is_removed())
}

/// Returns the active nodes that `is_awaited` accepts, of `owner` and its earlier peers.
fn list_confirmers(
    owner: NodeId,
    generation: Generation,
    common: &Common,
    is_awaited: impl Fn(NodeId) -> bool,
) -> RoaringBitmap {
    let is_listed = |&id: &NodeId| is_awaited(id) && common.members.active().contains(id.0);
    let peers = iter_earlier_peers(owner, generation, common).filter(is_listed);
    let mut nodes =
        RoaringBitmap::from_sorted_iter(peers.map(|id| id.0)).expect("peers are sorted");
    if !Gate::OwnerConfirmed.is_removed() && is_listed(&owner) {
        nodes.insert(owner.0);
    }
    nodes
}

impl KeySwitch {
    pub(super) fn new(owner: NodeId, generation: Generation, common: &Common) -> Self {
        let (unconfirmed, confirmed) = match common.version.supports(Behavior::KeyWatermarks) {
            true => (RoaringBitmap::new(), Some(RoaringBitmap::new())),
            false => (list_confirmers(owner, generation, common, |_| true), None),
        };
        Self { generation, switched_at: common.now(), unconfirmed, confirmed }
    }
}

impl Rotations {
    /// Counts the statement of `confirmer`, made at `generation`, that it has no session on the
    /// old keys of `owners`.
    pub fn confirm_keys(
        &mut self,
        confirmer: NodeId,
        generation: Generation,
        owners: &[NodeId],
        common: &Common,
    ) {
        for &owner in owners {
            let switch = self.keys.get_phase(owner).get_switch();
            if switch.is_some_and(|switch| generation >= switch.generation)
                && (owner == confirmer || common.peerings.get(confirmer).contains_key(&owner))
            {
                self.remove_pending_confirmation(owner, confirmer, common);
            }
        }
    }

    /// Records a watermark of `confirmer`, unless it has a later one.
    pub fn confirm_keys_through(
        &mut self,
        confirmer: NodeId,
        generation: Generation,
        exceptions: &[NodeId],
        common: &Common,
    ) {
        let previous = self.watermarks.by_node.get(confirmer);
        if self.open.is_empty()
            || !common.members.active().contains(confirmer.0)
            || generation > common.generations.head().generation
            || previous.is_some_and(|previous| previous.generation > generation)
        {
            return;
        }
        let mut exceptions = exceptions.to_vec();
        // Two watermarks of one generation can commit in either order.
        if let Some(previous) = previous.filter(|previous| previous.generation == generation) {
            exceptions.retain(|&owner| previous.has_exception(owner));
        }
        exceptions.sort_unstable();
        let exceptions = (!exceptions.is_empty()).then(|| Arc::new(exceptions));
        self.watermarks.by_node.insert(confirmer, Watermark { generation, exceptions });
        self.watermarks.needs_scan = true;
    }

    /// Stops waiting for `confirmer` before retiring the old key of `owner`.
    pub fn remove_pending_confirmation(
        &mut self,
        owner: NodeId,
        confirmer: NodeId,
        common: &Common,
    ) {
        let Some((id, switch)) = self.keys.get_switch_mut(owner) else { return };
        if let Some(confirmed) = &mut switch.confirmed {
            self.watermarks.needs_scan |= confirmed.insert(confirmer.0);
        } else if switch.unconfirmed.remove(confirmer.0) {
            match switch.is_confirmed() {
                true => self.mark_confirmed(id, owner),
                // Watermarks may cover all the others.
                false => {
                    self.watermarks.needs_scan |= common.version.supports(Behavior::LazyKeyScans)
                        && self.watermarks.by_node.get_next_id().0 > 0
                }
            }
        }
    }

    fn mark_confirmed(&mut self, id: ChangeId, owner: NodeId) {
        let rotation = self.get_rotation_mut(id);
        rotation.switched.remove(owner.0);
        rotation.confirmed.insert(owner.0);
    }

    /// Returns the nodes whose confirmation `switch`, which is that of `owner`, waits for.
    pub(super) fn list_unconfirmed(
        &self,
        owner: NodeId,
        switch: &KeySwitch,
        common: &Common,
    ) -> RoaringBitmap {
        self.list_unconfirmed_among(owner, switch, common, |_| true)
    }

    /// Like [`Self::list_unconfirmed`], for the nodes that `is_included` accepts.
    pub(super) fn list_unconfirmed_among(
        &self,
        owner: NodeId,
        switch: &KeySwitch,
        common: &Common,
        is_included: impl Fn(NodeId) -> bool,
    ) -> RoaringBitmap {
        let lacks_watermark =
            |node_id| is_included(node_id) && !self.watermarks.covers(node_id, owner, switch);
        match &switch.confirmed {
            Some(confirmed) => list_confirmers(owner, switch.generation, common, |node_id| {
                lacks_watermark(node_id) && !confirmed.contains(node_id.0)
            }),
            None => {
                collect_sorted(switch.unconfirmed.iter().filter(|&id| lacks_watermark(NodeId(id))))
            }
        }
    }

    /// Returns whether the old key of `owner` waits for a confirmation from `confirmer`.
    pub fn awaits_confirmation(&self, owner: NodeId, confirmer: NodeId, common: &Common) -> bool {
        let Some(switch) = self.keys.get_phase(owner).get_switch() else { return false };
        let is_listed = match &switch.confirmed {
            Some(confirmed) => {
                let find_peering = || common.peerings.get(owner).get(&confirmer);
                (owner == confirmer
                    || find_peering().is_some_and(|it| { it.created } < switch.generation))
                    && common.members.active().contains(confirmer.0)
                    && !confirmed.contains(confirmer.0)
            }
            None => switch.unconfirmed.contains(confirmer.0),
        };
        is_listed && !self.watermarks.covers(confirmer, owner, switch)
    }

    /// Returns whether the next entry continues a scan.
    pub fn has_unfinished_scan(&self) -> bool {
        self.watermarks.scan.is_some()
    }

    /// Continues the scan of the switched keys, or starts one if it is due.
    pub fn apply_watermarks(&mut self, common: &Common) {
        if self.open.is_empty() {
            self.watermarks = Watermarks::default();
        }
        let Watermarks { needs_scan, scan, next_scan_at, .. } = &mut self.watermarks;
        next_scan_at.take_if(|time| *time <= common.now());
        if scan.is_none() && next_scan_at.is_none() && std::mem::take(needs_scan) {
            *scan = Some((NodeId(0), 0));
        }
        let Some((first, earlier_cost)) = scan.take() else { return };
        let switched = self.open.values().map(|rotation| &rotation.switched).union();
        let max_cost = match common.version.supports(Behavior::LazyKeyScans) {
            true => MAX_SCAN_COST_PER_ENTRY,
            false => MAX_EAGER_SCAN_COST_PER_ENTRY,
        };
        let mut cost = 0;
        for owner in switched.range(first.0..).map(NodeId) {
            if cost >= max_cost {
                self.watermarks.scan = Some((owner, earlier_cost + cost));
                return;
            }
            cost += self.update_switch(owner, common);
        }
        let pause = Duration::from_millis(((earlier_cost + cost) / SCAN_COST_PER_MS) as u64);
        self.watermarks.next_scan_at =
            (!pause.is_zero()).then(|| common.now() + pause.min(MAX_SCAN_PAUSE));
    }

    /// Applies the watermarks to the switch of `owner`, and returns the cost.
    fn update_switch(&mut self, owner: NodeId, common: &Common) -> usize {
        let [read_cost, edit_cost] = SWITCH_COSTS;
        let switch = self.keys.get_phase(owner).get_switch().expect("the owner is switched");
        let is_lazy = common.version.supports(Behavior::LazyKeyScans);
        let (is_outdated, lookup_count) = match switch.confirmed {
            Some(_) => match Gate::OwnerConfirmed.is_open(
                common.now() >= switch.switched_at + MAX_UNLISTED_AGE
                    || !self.awaits_confirmation(owner, owner, common),
            ) {
                true => (true, common.peerings.get(owner).len()),
                false => (false, 0),
            },
            None if !is_lazy => (
                iter_ids(&switch.unconfirmed).any(|id| self.watermarks.covers(id, owner, switch)),
                2 * switch.unconfirmed.len() as usize + read_cost,
            ),
            // While the first confirmer is missing, the others decide nothing.
            None => (
                switch
                    .unconfirmed
                    .min()
                    .is_some_and(|id| self.watermarks.covers(NodeId(id), owner, switch)),
                read_cost,
            ),
        };
        if !is_outdated {
            return read_cost + lookup_count;
        }
        let lookup_count =
            lookup_count + if is_lazy { 2 * switch.unconfirmed.len() as usize } else { 0 };
        let unconfirmed = self.list_unconfirmed(owner, switch, common);
        let (id, switch) = self.keys.get_switch_mut(owner).expect("the owner is switched");
        (switch.unconfirmed, switch.confirmed) = (unconfirmed, None);
        if switch.is_confirmed() {
            self.mark_confirmed(id, owner);
        }
        edit_cost + lookup_count
    }

    /// Stops waiting for one end of a tunnel whose other end has confirmed. No session on the old
    /// key can carry traffic then, but an end keeps its half for long while its peer is silent.
    pub fn accept_one_sided_confirmations(
        &mut self,
        id: ChangeId,
        common: &Common,
        is_included: impl Fn(&NodeId) -> bool,
    ) {
        let Rotation { switched, queued, .. } = &self.open[&id];
        let is_switched = |&index: &u32| {
            let other_id = self.keys.get_phase(NodeId(index)).get_rotation();
            other_id.is_some_and(|other_id| self.open[&other_id].switched.contains(index))
        };
        let owners = switched | collect_sorted(queued.iter().filter(is_switched));
        for owner in iter_ids(&owners).filter(is_included) {
            let Some(switch) = self.keys.get_phase(owner).get_switch() else { continue };
            let unconfirmed = self.list_unconfirmed(owner, switch, common);
            if unconfirmed.len() > 1 && unconfirmed.contains(owner.0) {
                continue;
            }
            let has_switched = |&node_id: &NodeId| {
                common.members.get_acked(node_id) >= switch.generation
                    && !common.members.has_lagging_instance(
                        node_id,
                        switch.generation,
                        common.now(),
                    )
            };
            for node_id in Vec::from_iter(iter_ids(&unconfirmed).filter(has_switched)) {
                self.remove_pending_confirmation(owner, node_id, common);
            }
        }
    }
}
