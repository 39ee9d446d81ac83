//! Moves nodes to new addresses in three steps: accept, switch and retire (R14, R15).

mod progress;

use std::sync::Arc;

use ceview_model::{Addresses, ChangeId, Generation, NodeId, NodeRecord, Operation, Subject};
use foldhash::HashMap;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::clock::WaveTimer;
use crate::events::format_quantity;
use crate::generations::Draft;
use crate::node::{Membership, iter_ids};
use crate::old_addresses::OldAddressUses;
use crate::policy_store::PolicyStore;
use crate::{AddressPlan, ChangeKind, ClusterTime, Gate, Mesh, Observer, Refusal, RenumberRequest};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Renumber {
    pub id: ChangeId,
    /// Reversed by an abort, so that it always leads to the addresses that remain.
    pub plan: Arc<AddressPlan>,
    /// The nodes that go through the steps: those that move, and their peers. A peer that keeps
    /// its address takes part so that others can tell when it accepts the new ones (R14).
    participants: RoaringBitmap,
    /// The nodes whose acknowledgement of `waves` the retirement waits for.
    users: RoaringBitmap,
    unswitched: RoaringBitmap,
    accept: Generation,
    /// The generations that switch, revert or restore peerings and are not fully acknowledged.
    waves: Vec<Generation>,
    wave_timer: WaveTimer,
    is_reverting: bool,
    pub awaits_approval: bool,
    pub old_address_uses: OldAddressUses,
    drain_ends_at: Option<ClusterTime>,
    retire: Option<Generation>,
}

impl Renumber {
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

    /// Adds a node that starts with `addresses` from its first snapshot, and returns its step.
    pub fn join(&mut self, node_id: NodeId, addresses: Addresses) -> Addresses {
        if self.retire.is_some() || matches!(addresses, Addresses::Single(_)) {
            return addresses;
        }
        self.participants.insert(node_id.0);
        self.users.insert(node_id.0);
        match addresses {
            // Without this, a steady stream of enrollments would restart the drain forever.
            Addresses::Accepting { old, new } if self.drain_ends_at.is_some() => {
                self.unswitched.remove(node_id.0);
                return Addresses::Switched { old, new };
            }
            Addresses::Accepting { .. } => drop(self.unswitched.insert(node_id.0)),
            _ => {}
        }
        addresses
    }
}

impl Mesh {
    /// Returns the plan of an open renumber or of a recent one. That of an aborted one is reversed.
    pub fn get_address_plan(&self, id: ChangeId) -> Option<&AddressPlan> {
        let open = self.renumber.iter().map(|renumber| (renumber.id, &*renumber.plan));
        let retired = self.addresses.retired_plans.iter().map(|(id, plan)| (*id, &**plan));
        open.chain(retired).find(|&(plan_id, _)| plan_id == id).map(|(_, plan)| plan)
    }

    pub(crate) fn start_renumber(
        &mut self,
        request: &RenumberRequest,
        actor: &SmolStr,
        observer: &mut dyn Observer,
    ) -> Result<ChangeId, Refusal> {
        let plan = self.plan_renumber(request)?;
        let policies = self.translate_policies(&plan)?;
        let description = match plan.is_within_range() {
            true => format!(
                "move {} within {}",
                format_quantity(plan.iter_moves().len(), "node"),
                plan.new_range
            ),
            false => format!("renumber from {} to {}", plan.old_range, plan.new_range),
        };
        let id = self.save_change(ChangeKind::Renumber, actor, description, request.deadline);
        let mut participants = RoaringBitmap::new();
        for (old, new) in plan.iter_moves() {
            let node_id = self.addresses.get_owner(old).expect("a plan moves owned addresses");
            self.addresses.assign(new, node_id);
            participants.insert(node_id.0);
            if plan.is_within_range() {
                let peers = self.nodes[node_id].peerings.keys();
                participants.extend(peers.filter(|&&id| self.nodes[id].is_member()).map(|id| id.0));
            }
        }
        self.addresses.range = Some(plan.new_range);
        let accept = self.retarget(&participants, policies, observer, |addresses| {
            let old = addresses.active();
            Addresses::Accepting { old, new: plan.get_new(old).unwrap_or(old) }
        });
        self.mark_started(id, accept);
        self.renumber = Some(Renumber {
            id,
            plan: Arc::new(plan),
            users: participants.clone(),
            unswitched: participants.clone(),
            participants,
            accept,
            waves: Vec::new(),
            wave_timer: WaveTimer::new(self.now()),
            is_reverting: false,
            awaits_approval: request.is_retire_manual,
            old_address_uses: OldAddressUses::new(),
            drain_ends_at: None,
            retire: None,
        });
        Ok(id)
    }

    /// Switches every node back at once. No accept step is needed, since all accept the old
    /// addresses already.
    pub(crate) fn abort_renumber(&mut self, observer: &mut dyn Observer) -> Result<(), Refusal> {
        let mut renumber = self.renumber.clone().expect("an open renumber has state");
        if renumber.retire.is_some() {
            return Err(Refusal::conflict(format!(
                "change {} has retired the old addresses",
                renumber.id
            ))
            .with_help("wait for it to complete, and renumber back"));
        }
        let plan = renumber.plan.reverse();
        let policies = self.translate_policies(&plan)?;
        self.addresses.range = Some(plan.new_range);
        let revert = self.retarget(&renumber.participants, policies, observer, |addresses| {
            Addresses::Reverting { old: addresses.original(), new: addresses.target() }
        });
        // A node that was never switched has never sent to a new address.
        renumber.users -= std::mem::take(&mut renumber.unswitched);
        self.changes.get_mut(renumber.id).is_aborting = true;
        self.renumber = Some(Renumber {
            plan: Arc::new(plan),
            waves: vec![revert],
            is_reverting: true,
            awaits_approval: false,
            drain_ends_at: None,
            ..renumber
        });
        Ok(())
    }

    pub(crate) fn approve_retire(&mut self, id: ChangeId) -> Result<(), Refusal> {
        self.get_open_change(id)?;
        let renumber = self.renumber.as_mut().filter(|renumber| renumber.id == id);
        let not_renumber = || Refusal::invalid(format!("change {id} is not a renumber"));
        renumber.ok_or_else(not_renumber)?.awaits_approval = false;
        Ok(())
    }

    fn translate_policies(&self, plan: &AddressPlan) -> Result<PolicyStore, Refusal> {
        let mut translations = HashMap::default();
        self.policies.translate(|network| {
            translations.entry(network).or_insert_with(|| plan.translate_exactly(network)).clone()
        })
    }

    /// Changes target addresses and the rules that match them in one generation (R10).
    fn retarget(
        &mut self,
        participants: &RoaringBitmap,
        policies: PolicyStore,
        observer: &mut dyn Observer,
        get_next: impl Fn(Addresses) -> Addresses,
    ) -> Generation {
        self.search_open_flows();
        let previous_rules = std::mem::replace(&mut self.policies, policies).current.rules;
        let previous_records: Vec<_> = self.nodes.iter().map(|node| node.record.clone()).collect();
        let mut draft = self.draft_addresses(participants, get_next);
        if previous_rules != self.policies.current.rules {
            let subjects = previous_records
                .iter()
                .map(|record| -> (_, Subject<'_>) { (record.id, record.as_subject()) });
            self.draft_reclassified_rules(&mut draft, &previous_rules, subjects);
            self.prepeering.clear(self.now());
        }
        self.emit(draft, observer)
    }

    fn draft_addresses(
        &mut self,
        node_ids: &RoaringBitmap,
        get_next: impl Fn(Addresses) -> Addresses,
    ) -> Draft {
        let mut draft = Draft::default();
        for node_id in iter_ids(node_ids) {
            let addresses = get_next(self.nodes[node_id].record.addresses);
            self.edit_record(&mut draft, Operation::SetAddresses(node_id, addresses));
        }
        draft
    }

    pub(crate) fn advance_renumber(&mut self, observer: &mut dyn Observer) {
        let Some(mut renumber) = self.renumber.take() else { return };
        if renumber.retire.is_none() {
            self.switch_ready_nodes(&mut renumber, observer);
            renumber.waves.retain(|&wave| !self.log.get_pending(wave).is_empty());
            self.check_switch_enforced(renumber.id, [&renumber.unswitched], &renumber.waves);
            renumber.drain_ends_at = self
                .are_old_addresses_unused(&renumber)
                .then(|| renumber.drain_ends_at.unwrap_or(self.now() + self.settings.drain));
            if !renumber.awaits_approval
                && renumber.drain_ends_at.is_some_and(|end| self.now() >= end)
            {
                renumber.retire = Some(self.retire_addresses(&renumber, observer));
            }
        }
        if renumber.retire.is_some_and(|retire| self.is_enforced(retire)) {
            self.mark_ended(renumber.id);
        } else {
            self.renumber = Some(renumber);
        }
    }

    fn switch_ready_nodes(&mut self, renumber: &mut Renumber, observer: &mut dyn Observer) {
        let expects_more = !Gate::AddressAccepted.is_open(self.is_enforced(renumber.accept));
        if !renumber.wave_timer.is_due(self.now(), self.settings.step_timeout, expects_more) {
            return;
        }
        let has_accepted = |&index: &u32| {
            let node = &self.nodes[NodeId(index)];
            node.is_active() && Gate::AddressAccepted.is_open(node.acked >= renumber.accept)
        };
        let ready: RoaringBitmap = renumber.unswitched.iter().filter(has_accepted).collect();
        if ready.is_empty() {
            return;
        }
        let draft = self.draft_addresses(&ready, |addresses| Addresses::Switched {
            old: addresses.original(),
            new: addresses.target(),
        });
        let wave = self.emit(draft, observer);
        self.record_switch_wave(renumber.id, wave, &ready);
        renumber.waves.push(wave);
        renumber.unswitched -= ready;
        renumber.wave_timer.record_wave(self.now());
    }

    /// The gate of R15.
    fn are_old_addresses_unused(&self, renumber: &Renumber) -> bool {
        let is_acked = |&wave: &Generation| self.log.get_pending(wave).is_disjoint(&renumber.users);
        Gate::AddressWavesAcked.is_open(renumber.waves.iter().all(is_acked))
            && Gate::AddressesSwitched.is_open(self.iter_unswitched(renumber).next().is_none())
            && self.iter_dropped_users(renumber).next().is_none()
    }

    fn iter_unswitched(&self, renumber: &Renumber) -> impl Iterator<Item = NodeId> {
        iter_ids(&renumber.unswitched).filter(|&node_id| self.nodes[node_id].is_active())
    }

    /// Iterates over the nodes that have not acknowledged dropping a peering with a moving end.
    /// They receive none of the peer's waves, so the drop stands in for those (R2).
    fn iter_dropped_users(
        &self,
        renumber: &Renumber,
    ) -> impl Iterator<Item = (NodeId, Generation)> {
        let ends = self.dropped_peerings.iter().flat_map(|(&(first, second), &generation)| {
            [(first, second, generation), (second, first, generation)]
        });
        ends.filter(|&(node_id, peer, generation)| {
            renumber.users.contains(node_id.0)
                && self.log.get_pending(generation).contains(node_id.0)
                && self.nodes[peer].is_member()
                && [node_id, peer]
                    .iter()
                    .any(|&end| self.nodes[end].record.addresses.iter().count() > 1)
        })
        .map(|(node_id, _, generation)| (node_id, generation))
    }

    fn retire_addresses(&mut self, renumber: &Renumber, observer: &mut dyn Observer) -> Generation {
        for node in iter_ids(&renumber.participants).map(|node_id| &self.nodes[node_id]) {
            let addresses = node.record.addresses;
            let retired = addresses.iter().find(|&address| address != addresses.target());
            if let Some(address) = retired.filter(|_| node.membership != Membership::Removed) {
                self.addresses.release(address, self.clock.now());
            }
        }
        self.addresses.retire(renumber.id, renumber.plan.clone());
        let draft =
            self.draft_addresses(&renumber.participants, |it| Addresses::Single(it.target()));
        self.emit(draft, observer)
    }
}
