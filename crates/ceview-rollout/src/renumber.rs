//! Moves nodes to new addresses in three steps: accept, switch and retire (R14, R15, R25, R26).

mod holds;
mod old_addresses;
mod progress;
mod reverts;
mod services;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{Addresses, ChangeId, Generation, Listener, NodeId, NodeRecord, Operation};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use self::holds::Holds;
use self::old_addresses::OldAddressUses;
pub use self::old_addresses::{OldAddressEntry, OldAddressKind, UnreportedReason};
use self::services::BoundServices;
use crate::address_pool::AddressPool;
use crate::change::Enforcements;
use crate::clock::WaveTimer;
use crate::common::Common;
use crate::events::format_examples;
use crate::generations::Draft;
use crate::invariant::ensure;
use crate::membership::Membership;
use crate::node_bits::NodeBits;
use crate::node_map::{collect_sorted, iter_ids};
use crate::waves::take_wave;
use crate::{AddressPlan, ClusterTime, Gate, InvariantError, Refusal, RenumberRequest};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Renumber {
    id: ChangeId,
    /// Reversed by an abort, so that it always leads to the addresses that remain.
    plan: Arc<AddressPlan>,
    /// The nodes that go through the steps: those that move, and their peers. A peer that keeps
    /// its address takes part so that others can tell when it accepts the new ones (R14).
    participants: RoaringBitmap,
    /// The nodes whose acknowledgement of `waves` the retirement waits for.
    users: RoaringBitmap,
    unswitched: RoaringBitmap,
    accept: Generation,
    /// The generations that switch, revert or cut off nodes, or restore peerings, and are not fully
    /// acknowledged.
    waves: Vec<Generation>,
    wave_timer: WaveTimer,
    is_reverting: bool,
    awaits_approval: bool,
    old_address_uses: OldAddressUses,
    drain_ends_at: Option<ClusterTime>,
    retire: Option<Generation>,
    #[serde(with = "ceview_model::encoding::added")]
    holds: Holds,
    /// The nodes that have reported their flows since the last wave that affected them.
    #[serde(with = "ceview_model::encoding::added")]
    reported: RoaringBitmap,
    #[serde(with = "ceview_model::encoding::added")]
    services: BoundServices,
    /// The nodes that `Action::Revert` has taken back after their switch.
    #[serde(with = "ceview_model::encoding::added")]
    reverted: RoaringBitmap,
    /// The last wave left out nodes that were ready to switch. The next entry continues with them.
    #[serde(with = "ceview_model::encoding::added")]
    has_due_wave: bool,
    /// It started before state version 5, which could turn a part of the old range into all of the new one.
    #[serde(with = "ceview_model::encoding::added")]
    pub may_have_widened_rules: bool,
    /// The nodes whose kernel interface would lack the new range after a reboot (R27), and the devices
    /// whose route to it is being checked.
    #[serde(with = "ceview_model::encoding::added")]
    unstored: RoaringBitmap,
    /// The devices that have lacked that route. They hold the renumber as a listener does (R25).
    #[serde(with = "ceview_model::encoding::added")]
    unrouted: RoaringBitmap,
}

impl Renumber {
    /// Takes the new addresses of `plan` from `pool`. Also returns the accept step, which has to be
    /// the next generation.
    pub fn new(
        id: ChangeId,
        plan: Arc<AddressPlan>,
        request: &RenumberRequest,
        pool: &mut AddressPool,
        common: &Common,
    ) -> (Self, Draft) {
        let moves = pool.assign_plan(&plan);
        let movers = NodeBits::from_iter(moves.iter().map(|&(_, node_id)| node_id));
        let mut participants = collect_sorted(movers.iter().map(|node_id| node_id.0));
        for &(_, node_id) in moves.iter().take_while(|_| plan.is_within_range()) {
            let peers = common.peerings.get(node_id).keys();
            let members = peers.filter(|&&id| {
                common.members[id].is_member() && common.is_peering_in_use(node_id, id)
            });
            participants.extend(members.map(|id| id.0));
        }
        let mut moves = moves.into_iter().peekable();
        let draft = draft_addresses(&participants, common, |record| {
            let old = record.addresses.active();
            let new = moves.next_if(|&(_, node_id)| node_id == record.id).map_or(old, |it| it.0);
            Addresses::Accepting { old, new }
        });
        let renumber = Self {
            id,
            plan,
            users: participants.clone(),
            unswitched: participants.clone(),
            holds: Holds::new(match request.is_staged {
                true => participants.clone(),
                false => RoaringBitmap::new(),
            }),
            reported: RoaringBitmap::new(),
            services: BoundServices::default(),
            reverted: RoaringBitmap::new(),
            has_due_wave: false,
            unstored: RoaringBitmap::new(),
            unrouted: RoaringBitmap::new(),
            may_have_widened_rules: false,
            participants,
            accept: common.generations.get_next_generation(),
            waves: Vec::new(),
            wave_timer: WaveTimer::new(common.now()),
            is_reverting: false,
            awaits_approval: request.is_retire_manual || request.is_staged,
            old_address_uses: OldAddressUses::new(),
            drain_ends_at: None,
            retire: None,
        };
        (renumber, draft)
    }

    pub fn id(&self) -> ChangeId {
        self.id
    }

    pub fn plan(&self) -> &AddressPlan {
        &self.plan
    }

    /// Returns the plan while its old addresses are still valid.
    pub fn get_unretired_plan(&self) -> Option<&AddressPlan> {
        self.retire.is_none().then_some(&self.plan)
    }

    /// Returns whether a new node needs an address in each of two ranges.
    pub fn is_moving_all(&self) -> bool {
        !self.plan.is_within_range() && !self.is_reverting && self.retire.is_none()
    }

    /// Records that `node_id` has learned the addresses of `peer`.
    pub fn observe_peering(&mut self, node_id: NodeId, peer: &NodeRecord) {
        if peer.addresses.iter().count() > 1 {
            self.users.insert(node_id.0);
        }
    }

    /// Records that `generation` restores a dropped peering. An end that has not applied the drop
    /// has missed its peer's waves since, so this generation stands in for those (R2, R15).
    pub fn observe_restored_peering(&mut self, generation: Generation) {
        if self.retire.is_none() && self.waves.last() != Some(&generation) {
            self.waves.push(generation);
        }
    }

    /// Records that `generation` cuts off `node_ids`. The retirement no longer waits for their
    /// switch, so a peer has to learn of the cut-off before their old addresses go away (R15).
    pub fn observe_cut_offs(
        &mut self,
        node_ids: &[NodeId],
        generation: Generation,
        common: &Common,
    ) {
        let uses_old_address = |&node_id: &NodeId| {
            self.unswitched.contains(node_id.0)
                && common.members[node_id].record.addresses.retiring().is_some()
        };
        if node_ids.iter().any(uses_old_address) {
            self.waves.push(generation);
        }
    }

    /// Switches `node_id` in the `draft` that ends its cut-off, so that the retirement does not wait
    /// for it again. It forwards only from a snapshot, and its peers refuse it until they have `draft`.
    pub fn draft_switch_on_resync(&mut self, draft: &mut Draft, node_id: NodeId, common: &Common) {
        if let Addresses::Accepting { old, new } = common.members[node_id].record.addresses
            && !self.awaits_operator(common)
        {
            self.unswitched.remove(node_id.0);
            let operation = Operation::SetAddresses(node_id, Addresses::Switched { old, new });
            draft.edit_record(&common.peerings, operation);
        }
    }

    /// Gives a drain that has started the `current` duration in place of the `previous` one.
    pub fn resize_drain(&mut self, previous: Duration, current: Duration) {
        self.drain_ends_at = self.drain_ends_at.map(|ends_at| ends_at + current - previous);
    }

    /// Adds the move of a new node.
    pub fn add_move(&mut self, old: Ipv4Addr, new: Ipv4Addr) {
        Arc::make_mut(&mut self.plan).insert(old, new);
    }

    /// Gives `successor`, which is about to be added, the stage and the services of the node that
    /// it replaces (R25, R26).
    pub fn transfer_holds(&mut self, replaced: NodeId, successor: NodeId) {
        if self.retire.is_none() && self.participants.contains(replaced.0) {
            self.participants.insert(successor.0);
            self.holds.transfer_holds(replaced, successor);
            self.services.transfer_services(replaced, successor);
        }
    }

    /// Adds a node that starts with `addresses` from its first snapshot, and returns its step.
    pub fn add_node(
        &mut self,
        node_id: NodeId,
        addresses: Addresses,
        common: &Common,
    ) -> Addresses {
        if self.retire.is_some() || matches!(addresses, Addresses::Single(_)) {
            return addresses;
        }

        if self.participants.insert(node_id.0) {
            self.holds.add_node(node_id, common);
        }
        let is_held = self.holds.is_held(node_id);
        self.users.insert(node_id.0);
        match addresses {
            // Without this, a steady stream of enrollments would restart the drain forever.
            Addresses::Accepting { old, new } if self.drain_ends_at.is_some() && !is_held => {
                self.unswitched.remove(node_id.0);
                self.holds.release_stage(&RoaringBitmap::from([node_id.0]));
                return Addresses::Switched { old, new };
            }
            Addresses::Accepting { .. } => drop(self.unswitched.insert(node_id.0)),
            _ => {}
        }
        addresses
    }

    /// Returns the generation that switches every node back along `reversed_plan`, which has to be
    /// the next one. No accept step is needed, since all accept the old addresses already.
    pub fn start_reverting(&mut self, reversed_plan: Arc<AddressPlan>, common: &Common) -> Draft {
        self.plan = reversed_plan;
        (self.holds, self.unrouted) = Default::default();
        // A node that was never switched still sends from its old address, and a peer accepts its
        // packets whichever of the peer's addresses they name.
        let mut never_switched = std::mem::take(&mut self.unswitched);
        if !Gate::RevertedNodes.is_removed() {
            never_switched -= &self.reverted;
        }
        self.users -= never_switched;
        self.waves = vec![common.generations.get_next_generation()];
        (self.is_reverting, self.awaits_approval, self.drain_ends_at) = (true, false, None);
        draft_addresses(&self.participants, common, |NodeRecord { addresses, .. }| {
            Addresses::Reverting { old: addresses.original(), new: addresses.target() }
        })
    }

    pub fn is_reverting(&self) -> bool {
        self.is_reverting
    }

    /// Lets `node_ids` switch, without waiting for the next wave.
    pub fn advance_nodes(&mut self, node_ids: &[NodeId], overrides_listeners: bool) {
        self.holds.release_stage(&node_ids.iter().map(|node_id| node_id.0).collect());
        if overrides_listeners {
            node_ids.iter().for_each(|&node_id| self.holds.force_node(node_id));
        }
        self.wave_timer = WaveTimer::new(ClusterTime::default());
    }

    pub fn approve_retire(&mut self, common: &Common) -> Result<(), Refusal> {
        let (id, staged) = (self.id, self.holds.list_staged(common));
        if !staged.is_empty() {
            let names =
                format_examples(iter_ids(&staged).map(|it| common.members[it].name()), ", ");
            return Err(Refusal::conflict(format!("change {id} has not advanced {names}"))
                .with_help(format!("run `ceview change advance {id} --all` first")));
        }
        self.holds.release_stage(&self.participants);
        self.awaits_approval = false;
        Ok(())
    }

    pub fn is_listening(&self, node_id: NodeId) -> bool {
        self.holds.is_listening(node_id)
    }

    /// Lists the services of `node_id` that listen only on the address that is going away.
    pub fn list_listeners(&self, node_id: NodeId, common: &Common) -> Vec<Listener> {
        match common.members[node_id].record.addresses.retiring() {
            Some(address) => self.services.list_services(node_id, address),
            None => Vec::new(),
        }
    }

    /// Call it when an abort has changed which address is going away.
    pub fn update_listener_holds(&mut self, common: &Common) {
        for node_id in Vec::from_iter(self.services.iter_nodes()) {
            self.update_listener_hold(node_id, common);
        }
    }

    fn update_listener_hold(&mut self, node_id: NodeId, common: &Common) {
        let retiring = common.members[node_id].record.addresses.retiring();
        let services = retiring.map(|address| self.services.list_services(node_id, address));
        let has_services = services.is_some_and(|it| !it.is_empty());
        self.holds.set_listening(node_id, has_services || self.unrouted.contains(node_id.0));
    }

    /// Returns how many active nodes the operator or a listener keeps from switching.
    pub fn count_held_nodes(&self, common: &Common) -> u64 {
        let unswitched = &self.unswitched & common.members.active();
        unswitched.len() - self.holds.exclude_held(&unswitched).len()
    }

    /// Returns the nodes whose listeners hold the renumber.
    pub fn list_listening_nodes(&self, common: &Common) -> RoaringBitmap {
        self.holds.list_listening(common)
    }

    /// Records that `wave` has been published, which outdates the reports of its audience.
    pub fn observe_wave(&mut self, wave: Generation, common: &Common) {
        self.reported -= common.generations.get_pending(wave);
    }

    /// Lets the nodes switch that cannot store the new range. A cut-off would not store it either.
    pub fn release_unstored_nodes(&mut self) {
        self.unstored -= self.holds.exclude_held(&self.unstored);
    }

    pub fn has_due_wave(&self) -> bool {
        self.has_due_wave
    }

    /// Also returns the nodes that the wave switches.
    pub fn draft_switch_wave(&mut self, common: &Common) -> Option<(Draft, RoaringBitmap)> {
        let expects_more = !Gate::AddressAccepted.is_open(common.is_enforced(self.accept));
        if !std::mem::take(&mut self.has_due_wave)
            && !self.wave_timer.is_due(common.now(), common.settings.step_timeout, expects_more)
        {
            return None;
        }
        let mut ready = self.holds.exclude_held(&self.unswitched) & common.members.active();
        ready -= &self.unstored;
        if !Gate::AddressAccepted.is_removed() {
            ready -= common.generations.get_pending(self.accept);
        }
        // An acknowledgement from before a restore says nothing about a node's addresses (R21).
        let required_ack = self.accept.max(common.members.recovery().first_generation());
        // Those that have enrolled or resynced since have to acknowledge their snapshots.
        let has_accepted = |node_id| {
            Gate::AddressAccepted.is_open(common.members.get_acked(node_id) >= required_ack)
        };
        let nodes = take_wave(&mut ready, common, has_accepted).nodes;
        if nodes.is_empty() {
            return None;
        }
        self.has_due_wave = !ready.is_empty();
        self.waves.push(common.generations.get_next_generation());
        self.unswitched -= &nodes;
        self.cancel_drain();
        self.wave_timer.record_wave(common.now());
        let draft = draft_addresses(&nodes, common, |NodeRecord { addresses, .. }| {
            Addresses::Switched { old: addresses.original(), new: addresses.target() }
        });
        Some((draft, nodes))
    }

    pub fn forget_acked_waves(&mut self, common: &Common) {
        self.waves.retain(|&wave| !common.generations.get_pending(wave).is_empty());
    }

    /// A node that waits for the operator only has to accept its new address.
    pub fn is_enforced(&self, enforcements: &Enforcements, common: &Common) -> bool {
        let released = self.holds.exclude_held(&self.unswitched);
        let unaccepted = &self.unswitched & common.generations.get_pending(self.accept);
        enforcements.is_switch_enforced(self.id, [&released, &unaccepted], &self.waves, common)
    }

    /// Starts or cancels the drain. Once it has ended, releases the old addresses to `pool` and
    /// returns the generation that retires them.
    pub fn draft_retirement(&mut self, pool: &mut AddressPool, common: &Common) -> Option<Draft> {
        let now = common.now();
        self.drain_ends_at = self
            .may_drain(common)
            .then(|| self.drain_ends_at.unwrap_or(now + common.settings.drain));
        if self.awaits_approval
            || now < self.drain_ends_at?
            || self.holds.get_hold(common).is_some()
        {
            return None;
        }
        let mut released = Vec::new();
        let draft = draft_addresses(&self.participants, common, |record| {
            let is_removed = common.members[record.id].membership == Membership::Removed;
            released.extend(record.addresses.retiring().filter(|_| !is_removed));
            Addresses::Single(record.addresses.target())
        });
        pool.retire_plan(self.id, self.plan.clone(), released, now);
        self.retire = Some(common.generations.get_next_generation());
        Some(draft)
    }

    pub fn is_finished(&self, deadline: ClusterTime, common: &Common) -> bool {
        self.retire.is_some_and(|retire| common.is_retirement_settled(retire, deadline))
    }

    /// Call it for each wave that changes which address a node uses.
    fn cancel_drain(&mut self) {
        self.drain_ends_at = None;
    }

    fn may_drain(&self, common: &Common) -> bool {
        // A node that runs a lost history may have undone a switch that it had acknowledged (R21).
        common.members.recovery().is_finished()
            && match self.drain_ends_at {
                // Every user has every switch, so no peering that is dropped or restored can hide one.
                Some(_) => self.are_all_switched(common),
                None => self.are_old_addresses_unused(common),
            }
    }

    fn are_all_switched(&self, common: &Common) -> bool {
        Gate::AddressesSwitched.is_open(self.iter_unswitched(common).next().is_none())
    }

    /// The gate of R15.
    fn are_old_addresses_unused(&self, common: &Common) -> bool {
        let is_acked =
            |&wave: &Generation| common.generations.get_pending(wave).is_disjoint(&self.users);
        Gate::AddressWavesAcked.is_open(self.waves.iter().all(is_acked))
            && self.are_all_switched(common)
            && self.iter_dropped_users(common).next().is_none()
    }

    fn iter_unswitched(&self, common: &Common) -> impl Iterator<Item = NodeId> {
        iter_ids(&self.unswitched).filter(|&node_id| common.members[node_id].is_active())
    }

    /// Iterates over the nodes that have not acknowledged dropping a peering with a moving end.
    /// They receive none of the peer's waves, so the drop stands in for those (R2).
    fn iter_dropped_users(&self, common: &Common) -> impl Iterator<Item = (NodeId, Generation)> {
        let ends = common.peerings.dropped().iter().flat_map(|(&(first, second), &generation)| {
            [(first, second, generation), (second, first, generation)]
        });
        ends.filter(|&(node_id, peer, generation)| {
            self.users.contains(node_id.0)
                && common.generations.get_pending(generation).contains(node_id.0)
                && common.members[peer].is_member()
                && [node_id, peer]
                    .iter()
                    .any(|&end| common.members[end].record.addresses.iter().count() > 1)
        })
        .map(|(node_id, _, generation)| (node_id, generation))
    }

    pub fn check_invariants(&self, common: &Common) -> Result<(), InvariantError> {
        ensure!(self.unswitched.is_subset(&self.participants), "an unswitched node takes no part");
        for node in common.members.iter() {
            let (id, addresses) = (node.id(), node.record.addresses);
            let is_moving = self.retire.is_none() && self.participants.contains(id.0);
            let is_unswitched = self.unswitched.contains(id.0);
            let is_consistent = match addresses {
                Addresses::Single(_) => !is_moving,
                Addresses::Accepting { .. } => is_moving && is_unswitched,
                Addresses::Switched { .. } => is_moving && !is_unswitched && !self.is_reverting,
                Addresses::Reverting { .. } => is_moving && self.is_reverting,
            };
            ensure!(
                is_consistent,
                "the renumber contradicts addresses={addresses:?} of node_id={id}"
            );
        }
        Ok(())
    }
}

fn draft_addresses(
    node_ids: &RoaringBitmap,
    common: &Common,
    mut get_next: impl FnMut(&NodeRecord) -> Addresses,
) -> Draft {
    Draft::from_step(&common.peerings, node_ids, |node_id| {
        [Operation::SetAddresses(node_id, get_next(&common.members[node_id].record))]
    })
}
