//! Starts and aborts a renumber, and publishes its steps.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use ceview_model::control::ClusterInfo;
use ceview_model::{ChangeId, Generation, NodeId};
use ipnet::Ipv4Net;

use crate::events::format_quantity;
use crate::generations::Draft;
use crate::parts::Parts;
use crate::policy_store::PolicyStore;
use crate::renumber::Renumber;
use crate::rule_change::draft_readdressed_rules;
use crate::{
    AddressPlan, ChangeKind, Hold, Mesh, Node, NodeSelection, Observer, PolicyTranslation,
    PolicyVersion, Refusal, RenumberRequest, Request,
};

impl Mesh {
    /// Returns the range of the mesh, which is the new one during a renumber.
    pub fn get_range(&self) -> Option<Ipv4Net> {
        self.addresses.get_range().ok()
    }

    /// Chooses the new addresses for `request`, or says why it cannot start.
    pub fn plan_renumber(&self, request: &RenumberRequest) -> Result<AddressPlan, Refusal> {
        if let Some(open) = &self.renumber {
            return Err(Refusal::conflict(format!("change {} is still renumbering", open.id()))
                .with_help(format!("`ceview change show {}` says what it waits for", open.id())));
        }
        self.ensure_no_adoption()?;
        let plan =
            AddressPlan::new(request, &self.addresses, &self.exclusions, &self.common.members)?;
        self.address_reports.validate_plan(
            &plan,
            &self.addresses,
            &self.cluster,
            &self.iter_saved_rules().cloned().collect(),
            &self.common,
        )?;
        self.validate_captured_networks(&plan)?;
        Ok(plan)
    }

    /// Refuses a `request` that assigns one of `addresses`, which belong to controllers.
    pub fn check_controller_addresses(
        &self,
        request: &RenumberRequest,
        addresses: &[SocketAddrV4],
    ) -> Result<(), Refusal> {
        if !addresses.iter().any(|address| request.range.contains(address.ip())) {
            return Ok(());
        }
        let controllers = addresses.iter().map(SocketAddrV4::to_string).collect();
        let cluster = ClusterInfo { controllers, ..ClusterInfo::default() };
        let plan = self.plan_renumber(request)?;
        self.address_reports.validate_plan(
            &plan,
            &self.addresses,
            &cluster,
            self.get_rules_in_force(),
            &self.common,
        )
    }

    pub fn get_renumber_hold(&self) -> Option<Hold> {
        self.renumber.as_ref()?.get_hold(&self.common)
    }

    /// Returns the plan of an open renumber or of a recent one. That of an aborted one is reversed.
    pub fn get_address_plan(&self, id: ChangeId) -> Option<&AddressPlan> {
        let open = self.renumber.iter().map(|renumber| (renumber.id(), renumber.plan()));
        let retired = self.addresses.iter_retired_plans();
        open.chain(retired).find(|&(plan_id, _)| plan_id == id).map(|(_, plan)| plan)
    }

    /// Returns a function that finds the node which renumber `id` gave an address, unless it was removed.
    pub fn build_moved_node_lookup<'a>(
        &'a self,
        id: ChangeId,
    ) -> impl Fn(Ipv4Addr) -> Option<&'a Node> {
        let open = self.renumber.iter().filter_map(|it| Some((it.id(), it.get_unretired_plan()?)));
        let later = self.addresses.iter_retired_plans().chain(open).filter(|it| it.0 > id);
        let is_aborted = |id| self.get_change(id).ok().map(|change| change.is_aborting);
        let later = Vec::from_iter(later.map(|(id, plan)| (plan, is_aborted(id))));
        let next_node_id = self.addresses.get_next_node_id(id);
        move |address| {
            let address = later.iter().try_fold(address, |address, &(plan, is_aborted)| {
                match is_aborted {
                    // Its plan is the way back, from addresses that had no owner before.
                    Some(true) => plan.get_new(address).is_none().then_some(address),
                    Some(false) if plan.get_old(address).is_some() => None,
                    _ => Some(plan.get_new(address).unwrap_or(address)),
                }
            })?;
            let owner = self.addresses.get_owner(address)?;
            let is_later =
                next_node_id.is_some_and(|it| self.policies.get_first_node_id(owner) >= it);
            self.get_node(owner).filter(|_| !is_later)
        }
    }

    pub(super) fn start_renumber(
        &mut self,
        request: &RenumberRequest,
        origin: &Request,
        observer: &mut dyn Observer,
    ) -> Result<ChangeId, Refusal> {
        let plan = Arc::new(self.plan_renumber(request)?);
        let description = match plan.is_within_range() {
            true => format!(
                "move {} within {}",
                format_quantity(plan.count_moves(), "node"),
                plan.new_range
            ),
            false => format!("renumber from {} to {}", plan.old_range, plan.new_range),
        };
        let policies =
            self.translate_policies(&plan, self.changes.get_next_id(), &description, origin)?;
        let id =
            self.save_change(ChangeKind::Renumber, &origin.actor, description, request.deadline);
        let (renumber, draft) = Renumber::new(id, plan, request, &mut self.addresses, &self.common);
        self.addresses.translate_quarantine(renumber.plan());
        self.renumber = Some(renumber);
        self.announce_ranges(observer);
        let accept = self.publish_target_addresses(draft, policies, observer);
        self.hold_listening_nodes();
        let plan = self.get_open_renumber().plan();
        self.announce_resolver_nodes(|address| plan.get_old(address).is_some(), observer);
        self.mark_started(id, accept);
        Ok(id)
    }

    pub(super) fn abort_renumber(
        &mut self,
        origin: &Request,
        observer: &mut dyn Observer,
    ) -> Result<(), Refusal> {
        let id = self.get_open_renumber().id();
        let Some(plan) = self.get_open_renumber().get_unretired_plan().map(AddressPlan::reverse)
        else {
            return Err(build_retired_refusal(id));
        };
        self.get_open_renumber().validate_abort(&self.common)?;
        self.validate_reversed_literals(&plan, origin)?;
        self.validate_reversed_range(&plan, origin)?;
        let plan = Arc::new(plan);
        let policies = self.translate_policies(&plan, id, "abort the renumber", origin)?;
        let renumber = self.renumber.as_mut().expect("an open renumber has state");
        let draft = renumber.start_reverting(plan, &self.common);
        self.publish_target_addresses(draft, policies, observer);
        let renumber = self.renumber.as_mut().expect("an open renumber has state");
        renumber.update_listener_holds(&self.common);
        self.changes.mark_aborting(id);
        self.restart_deadline(id);
        Ok(())
    }

    /// Refuses an abort that would rewrite the address of one node to that of another (R10). Before
    /// state version 5, a new node could get one of the two addresses of a removed one.
    fn validate_reversed_literals(
        &self,
        plan: &AddressPlan,
        origin: &Request,
    ) -> Result<(), Refusal> {
        if !plan.is_within_range() {
            return Ok(());
        }
        for (before, after) in origin.translation.iter().flat_map(|it| &it.networks) {
            let [before, after] = [before.addr(), after.addr()];
            let owners = [before, after].map(|address| self.addresses.get_owner(address));
            if owners[0] != owners[1] {
                let [first, second] = owners
                    .map(|owner| owner.map_or("no node", |it| self.common.members[it].name()));
                let message =
                    format!("the abort would rewrite {before} ({first}) to {after} ({second})");
                return Err(Refusal::conflict(message)
                    .with_help("remove that address from the policy, and try again"));
            }
        }
        Ok(())
    }

    /// Refuses an abort that would rewrite the whole range to a larger one, if that literal may have
    /// been only a part of the larger one (R10).
    fn validate_reversed_range(&self, plan: &AddressPlan, origin: &Request) -> Result<(), Refusal> {
        let (before, after) = (plan.old_range, plan.new_range);
        if self.get_open_renumber().may_have_widened_rules
            && before.prefix_len() > after.prefix_len()
            && origin
                .translation
                .as_ref()
                .is_some_and(|it| it.networks.get(&before) == Some(&after))
        {
            let message = format!(
                "the abort would rewrite {before} to all of {after}, and release 0.3.0 may have \
                 made it from only a part of that"
            );
            let help = format!(
                "replace {before} in the policy by its two halves or by `*`, and try again"
            );
            return Err(Refusal::conflict(message).with_help(help));
        }
        Ok(())
    }

    pub(super) fn approve_retire(&mut self, id: ChangeId) -> Result<(), Refusal> {
        self.find_open_renumber(id)?;
        self.renumber.as_mut().expect("an open renumber has state").approve_retire(&self.common)
    }

    /// Returns a description of the selected nodes.
    pub(super) fn advance_nodes<'a>(
        &mut self,
        id: ChangeId,
        selection: &'a NodeSelection,
    ) -> Result<&'a str, Refusal> {
        let (node_ids, subject) = self.select_stage(id, selection)?;
        let renumber = self.renumber.as_mut().expect("an open renumber has state");
        renumber.advance_nodes(&node_ids, matches!(selection, NodeSelection::Node(_)));
        self.restart_deadline(id);
        Ok(subject)
    }

    /// Returns a description of the selected nodes.
    pub(super) fn revert_nodes<'a>(
        &mut self,
        id: ChangeId,
        selection: &'a NodeSelection,
        observer: &mut dyn Observer,
    ) -> Result<&'a str, Refusal> {
        let (node_ids, subject) = self.select_stage(id, selection)?;
        let node_ids = node_ids.iter().map(|node_id| node_id.0).collect();
        let renumber = self.renumber.as_mut().expect("an open renumber has state");
        if renumber.is_reverting() {
            return Err(Refusal::conflict(format!("change {id} is being aborted")));
        }
        if renumber.get_unretired_plan().is_none() {
            return Err(build_retired_refusal(id));
        }
        if !matches!(selection, NodeSelection::Node(_)) {
            renumber.validate_revert(&node_ids, &self.common)?;
        }
        if let Some(draft) = renumber.draft_revert(&node_ids, &self.common) {
            let wave = self.common.publish(draft, observer);
            renumber.observe_wave(wave, &self.common);
        }
        self.restart_deadline(id);
        Ok(subject)
    }

    /// Returns the nodes that `selection` names in the open renumber `id`, and a description.
    pub fn select_stage<'a>(
        &self,
        id: ChangeId,
        selection: &'a NodeSelection,
    ) -> Result<(Vec<NodeId>, &'a str), Refusal> {
        self.find_open_renumber(id)?;
        let (node_ids, subject) = self.select_nodes(selection)?;
        if node_ids.is_empty() {
            return Err(Refusal::not_found(format!("no node matches {subject:?}")));
        }
        Ok((node_ids, subject))
    }

    /// Returns how many nodes the operator or a listener keeps from switching in change `id`.
    pub fn count_held_nodes(&self, id: ChangeId) -> u64 {
        if self.get_open_adoption_id() == Some(id) {
            return self.count_staged_machines();
        }
        self.renumber
            .as_ref()
            .filter(|it| it.id() == id)
            .map_or(0, |renumber| renumber.count_held_nodes(&self.common))
    }

    /// Returns whether change `id` is a renumber whose deadline is suspended for the operator (R18).
    pub fn awaits_operator(&self, id: ChangeId) -> bool {
        self.renumber.as_ref().is_some_and(|it| it.id() == id && it.awaits_operator(&self.common))
    }

    pub(super) fn find_open_renumber(&self, id: ChangeId) -> Result<&Renumber, Refusal> {
        self.changes.find_open(id)?;
        let renumber = self.renumber.as_ref().filter(|renumber| renumber.id() == id);
        renumber.ok_or_else(|| Refusal::invalid(format!("change {id} is not a renumber")))
    }

    pub(super) fn advance_renumber(&mut self, observer: &mut dyn Observer) {
        let Some(renumber) = &mut self.renumber else { return };
        let (id, mut is_enforced, mut has_retired) = (renumber.id(), false, false);
        if renumber.get_unretired_plan().is_some() {
            if self.wave_credit.is_available(&self.common)
                && let Some((draft, switched)) = renumber.draft_switch_wave(&self.common)
            {
                let wave = self.common.publish_wave(draft, &mut self.wave_credit, observer);
                self.enforcements.record_switch_wave(id, wave, &switched);
                renumber.observe_wave(wave, &self.common);
            }
            renumber.forget_acked_waves(&self.common);
            is_enforced = self.changes.get(id).enforced_unix_ms.is_none()
                && renumber.is_enforced(&self.enforcements, &self.common);
            if let Some(draft) = renumber.draft_retirement(&mut self.addresses, &self.common) {
                let retire = self.common.publish(draft, observer);
                self.address_reports.record_retirement(retire, &self.addresses);
                has_retired = true;
            }
        }
        let is_finished = renumber.is_finished(self.changes.get(id).deadline, &self.common);
        if has_retired {
            self.retire_old_range(observer);
            self.trim_retired_plans();
            self.addresses.record_next_node_id(id, self.common.members.get_next_id());
        }
        if is_enforced {
            self.mark_enforced(id);
        }
        if is_finished && self.common.members.recovery().is_finished() {
            self.renumber = None;
            self.mark_ended(id);
        }
    }

    pub(super) fn get_open_renumber(&self) -> &Renumber {
        self.renumber.as_ref().expect("an open renumber has state")
    }

    /// Returns the store of `main` and the other parts with the translation of `origin` applied, as a version of change `id`.
    fn translate_policies(
        &self,
        plan: &Arc<AddressPlan>,
        id: ChangeId,
        description: &str,
        origin: &Request,
    ) -> Result<(PolicyStore, Parts), Refusal> {
        let is_current = |translation: &&PolicyTranslation| {
            self.is_translation_current(translation) && translation.is_valid_for(plan)
        };
        let Some(translation) = origin.translation.as_ref().filter(is_current) else {
            let message = "the policy or the nodes changed while the renumber was prepared";
            return Err(Refusal::conflict(message).with_help("submit it again"));
        };
        let version = PolicyVersion {
            plan: Some(plan.clone()),
            message: origin.message.clone(),
            ..PolicyVersion::new(id, ChangeKind::Renumber, &origin.actor, description, &self.common)
        };
        let format = self.common.version;
        // The other parts find the plan in the history of `main`, so that a snapshot has it once.
        let parts = self.translate_parts(plan, |store| {
            let edits = translation.part_edits.get(store.part()).map_or(&[][..], Vec::as_slice);
            store.translate(edits, PolicyVersion { plan: None, ..version.clone() }, format)
        })?;
        Ok((self.policies.translate(&translation.edits, version, format)?, parts))
    }

    /// Changes target addresses and the rules that match them in one generation (R10).
    fn publish_target_addresses(
        &mut self,
        mut draft: Draft,
        policies: (PolicyStore, Parts),
        observer: &mut dyn Observer,
    ) -> Generation {
        let previous_rules = self.get_rules_in_force().clone();
        self.search_open_flows();
        (self.policies, self.parts) = policies;
        let previous_stages = self.translate_stages();
        self.rebuild_union();
        self.set_target_range(self.get_open_renumber().plan().new_range);
        let rules = self.get_rules_in_force();
        if previous_rules != *rules {
            draft_readdressed_rules(&mut draft, [&previous_rules, rules], &self.common.members);
            self.prepeering.forget_literals(&self.common);
        }
        self.draft_readdressed_stages(&mut draft, &previous_stages);
        self.common.publish(draft, observer)
    }
}

fn build_retired_refusal(id: ChangeId) -> Refusal {
    Refusal::conflict(format!("change {id} has retired the old addresses"))
        .with_help("wait for it to complete, and renumber back")
}
