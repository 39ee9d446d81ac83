//! The adoption of an old mesh: each machine filters, then switches, then retires that path (R35).
//!
//! The operator's requests and the nodes' reports only change which state each node should have.
//! [`Adoption::take_next_wave`] moves the nodes there, in waves of bounded size.

mod blocked_machines;
mod enforcers;
mod legacy_peers;

use ceview_model::{ChangeId, Generation, LegacyReport, LegacyState, NodeId};
use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};

use self::blocked_machines::BlockedMachines;
pub(crate) use self::legacy_peers::LegacyPeers;
use crate::common::Common;
use crate::invariant::ensure;
use crate::node_map::iter_ids;
use crate::waves::take_wave;
use crate::{ClusterTime, Gate, InvariantError, PendingResponse, ResponseKind};

const STATES: [LegacyState; 4] =
    [LegacyState::Observing, LegacyState::Filtering, LegacyState::Switched, LegacyState::Retired];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Adoption {
    /// The members that have an interface of the old mesh, or have not said otherwise yet.
    machines: RoaringBitmap,
    /// The nodes whose records have each of [`STATES`].
    published: [RoaringBitmap; 4],
    /// The nodes that have reported a switched peer without a tunnel.
    falling_back: RoaringBitmap,
    /// The waves, and the earlier drops of their nodes' peerings, that some node has not acknowledged.
    waves: Vec<Generation>,
    pub change: Option<AdoptionChange>,
    /// An adoption has retired the old mesh.
    pub is_retired: bool,
    #[serde(with = "ceview_model::encoding::added")]
    pub blocked: BlockedMachines,
    /// The imported members that enrolled before any machine was known, and have never forwarded. Their
    /// start may have been refused, which leaves them on the old mesh.
    #[serde(with = "ceview_model::encoding::added")]
    pub unstarted: RoaringBitmap,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct AdoptionChange {
    pub id: ChangeId,
    pub is_aborting: bool,
    pub awaits_approval: bool,
    /// Whether the nodes outside `exceptions` may switch.
    is_advanced_by_default: bool,
    exceptions: RoaringBitmap,
    /// Every machine with a lower ID has enrolled or is revoked.
    pub next_unenrolled_id: NodeId,
    pub drain_ends_at: Option<ClusterTime>,
}

impl AdoptionChange {
    pub fn new(id: ChangeId, is_staged: bool) -> Self {
        Self {
            id,
            is_aborting: false,
            awaits_approval: is_staged,
            is_advanced_by_default: !is_staged,
            exceptions: RoaringBitmap::new(),
            next_unenrolled_id: NodeId(0),
            drain_ends_at: None,
        }
    }

    /// Advances or reverts `nodes`, or else all nodes. A revert withdraws the approval to retire.
    pub fn set_advanced(&mut self, nodes: Option<RoaringBitmap>, is_advanced: bool) {
        self.awaits_approval |= !is_advanced;
        match nodes {
            None => (self.is_advanced_by_default, self.exceptions) = (is_advanced, <_>::default()),
            Some(nodes) if is_advanced == self.is_advanced_by_default => self.exceptions -= nodes,
            Some(nodes) => self.exceptions |= nodes,
        }
    }

    /// Returns those of `nodes` that wait for the operator.
    pub fn select_staged(&self, nodes: &RoaringBitmap) -> RoaringBitmap {
        match self.is_advanced_by_default {
            true => nodes & &self.exceptions,
            false => nodes - &self.exceptions,
        }
    }
}

impl Adoption {
    pub fn machines(&self) -> &RoaringBitmap {
        &self.machines
    }

    pub fn falling_back(&self) -> &RoaringBitmap {
        &self.falling_back
    }

    /// Returns the nodes whose records have `state`, which is one of [`STATES`].
    pub fn get_nodes(&self, state: LegacyState) -> &RoaringBitmap {
        &self.published[STATES.iter().position(|&it| it == state).expect("the state is published")]
    }

    /// Returns whether some enrolled machine may still use the old mesh.
    pub fn is_in_progress(&self) -> bool {
        self.change.is_some() || !self.is_retired && !self.machines.is_empty()
    }

    /// Returns whether no entry has anything to do.
    pub fn is_idle(&self) -> bool {
        let state = if self.is_retired { LegacyState::Retired } else { LegacyState::Observing };
        self.change.is_none()
            && self.waves.is_empty()
            && self.published.iter().map(RoaringBitmap::len).sum::<u64>() == self.machines.len()
            && *self.get_nodes(state) == self.machines
    }

    /// Records whether the member `node_id` has an interface of the old mesh, and what it sees there.
    pub fn record_report(&mut self, node_id: NodeId, report: Option<&LegacyReport>) {
        self.unstarted.remove(node_id.0);
        if report.is_some() {
            self.machines |= std::mem::take(&mut self.unstarted);
        }
        let is_falling_back = report.is_some_and(|it| !it.fallback_peers.is_empty());
        for (set, is_included) in
            [(&mut self.machines, report.is_some()), (&mut self.falling_back, is_falling_back)]
        {
            _ = if is_included { set.insert(node_id.0) } else { set.remove(node_id.0) };
        }
    }

    /// Forgets `node_id`, which is no longer a member.
    pub fn remove_node(&mut self, node_id: NodeId) {
        self.record_report(node_id, None);
        self.published.iter_mut().for_each(|nodes| _ = nodes.remove(node_id.0));
    }

    /// Returns the nodes that should take a step now, and their next state.
    fn find_next_step(&self, common: &Common) -> Option<(LegacyState, RoaringBitmap)> {
        let get_missing = |state| (state, &self.machines - self.get_nodes(state));
        let departed = (LegacyState::Absent, self.published.iter().union() - &self.machines);
        let steps = match &self.change {
            _ if self.is_retired => vec![departed, get_missing(LegacyState::Retired)],
            Some(change) if !change.is_aborting => {
                let switched = self.get_nodes(LegacyState::Switched);
                let (_, unfiltered) = get_missing(LegacyState::Filtering);
                let filtering = self.get_nodes(LegacyState::Filtering);
                let mut ready = filtering - change.select_staged(filtering);
                if !Gate::LegacyFiltered.is_removed() {
                    ready -= self.list_unacked(common);
                }
                let to_filter = (unfiltered - switched) | change.select_staged(switched);
                vec![departed, (LegacyState::Filtering, to_filter), (LegacyState::Switched, ready)]
            }
            _ => vec![departed, get_missing(LegacyState::Observing)],
        };
        steps.into_iter().find(|(_, nodes)| !nodes.is_empty())
    }

    pub fn has_due_wave(&self, common: &Common) -> bool {
        !self.is_idle() && self.find_next_step(common).is_some()
    }

    /// Returns the nodes of the next generation, which the caller has to publish, and their state.
    pub fn take_next_wave(&mut self, common: &Common) -> Option<(LegacyState, RoaringBitmap)> {
        self.waves.retain(|&wave| !common.generations.get_pending(wave).is_empty());
        let (state, mut ready) = self.find_next_step(common)?;
        let wave = take_wave(&mut ready, common, |_| true).nodes;
        for (nodes, other) in self.published.iter_mut().zip(STATES) {
            if other == state { *nodes |= &wave } else { *nodes -= &wave }
        }
        // A peer that lacks the drop of their peering keeps the node's previous state, and gets no step.
        let drops = iter_ids(&wave).flat_map(|node_id| common.peerings.iter_dropped_peers(node_id));
        self.waves.extend(drops.map(|it| it.1).filter(|_| !Gate::DroppedPeering.is_removed()));
        self.waves.push(common.generations.get_next_generation());
        self.waves.sort_unstable();
        self.waves.dedup();
        Some((state, wave))
    }

    /// Lists the nodes that lack a step of their own or of a peer.
    pub fn list_unacked(&self, common: &Common) -> RoaringBitmap {
        self.waves.iter().map(|&wave| common.generations.get_pending(wave)).union()
    }

    /// Iterates over the nodes that may hold a lease without having acknowledged their state.
    pub fn iter_lagging_machines(&self, common: &Common) -> impl Iterator<Item = NodeId> {
        let members = &common.members;
        // A node that is cut off has no backlog, and forwards on the old mesh until its lease ends.
        let lagging = (self.list_unacked(common) & &self.machines)
            | (&self.machines - members.active())
            | members.select_resyncing(&(&self.machines & members.active()));
        let lagging = lagging.into_iter().map(NodeId);
        lagging.filter(|&node_id| members.may_hold_lease(&members[node_id], common.now()))
    }

    pub fn list_pending_responses(&self, common: &Common) -> Vec<PendingResponse> {
        let acks = self.waves.iter().flat_map(|&it| common.generations.list_pending_acks(it, None));
        let is_final = self.is_retired || self.change.as_ref().is_some_and(|it| it.is_aborting);
        let lagging = self.is_retired.then(|| self.iter_lagging_machines(common));
        let cut_off = lagging.into_iter().flatten().map(|node_id| &common.members[node_id]);
        let cut_off = cut_off.filter(|node| !node.is_active());
        let acks = acks
            .chain(cut_off.map(|node| {
                PendingResponse::new(node.id(), ResponseKind::Ack, node.offline_since)
            }));
        acks.map(|it| if is_final { it.exempt_from_deadline() } else { it }).collect()
    }

    /// Returns whether every reachable node has the state that it can have without the operator.
    pub fn is_enforced(&self, common: &Common) -> bool {
        self.find_next_step(common).is_none() && self.waves.iter().all(|&it| common.is_enforced(it))
    }

    /// Returns whether no enrolled machine needs the old mesh to reach another one.
    pub fn are_all_switched(&self, common: &Common) -> bool {
        let switched = self.get_nodes(LegacyState::Switched);
        let is_advanced = |change: &AdoptionChange| change.select_staged(switched).is_empty();
        Gate::LegacySwitched
            .is_open(self.machines.is_subset(switched) && self.change.iter().all(is_advanced))
            && Gate::LegacyWavesAcked.is_open(self.list_unacked(common).is_empty())
            && self.falling_back.is_disjoint(common.members.active())
    }

    pub fn check_invariants(&self, common: &Common) -> Result<(), InvariantError> {
        for node in common.members.iter().filter(|node| node.is_member()) {
            let mut states =
                STATES.into_iter().filter(|&it| self.get_nodes(it).contains(node.id().0));
            let expected = states.next().unwrap_or_default();
            ensure!(
                node.record.legacy == expected && states.next().is_none(),
                "node={} has legacy={}, and expected={expected}",
                node.name(),
                node.record.legacy
            );
        }
        let known = self.published.iter().union() | &self.machines | &self.unstarted;
        ensure!(iter_ids(&known).all(|id| common.members.is_member(id)), "a machine is no member");
        Ok(())
    }
}
