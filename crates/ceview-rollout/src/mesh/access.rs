//! Starts and ends access grants (R39). Neither reads or writes a queue.

mod checks;
mod parsing;

use std::sync::Arc;

use ceview_model::{
    AccessEdit, AccessGrant, Capability, ChangeId, Generation, NodeId, Operation, Release, RuleSet,
    Selector,
};
use roaring::RoaringBitmap;
use smol_str::SmolStr;

pub use self::checks::lacks_countdown;
use super::peerings::PeeringDraft;
use super::rotations::AUTOMATIC_ACTOR;
use crate::access::Withdrawal;
use crate::change::NO_DEADLINE;
use crate::generations::Draft;
use crate::node_map::iter_ids;
use crate::stages::RemovalOrigin;
use crate::{
    AccessEnd, AccessRecord, AccessRequest, Change, ChangeKind, ChangeState, ClusterTime, Gate,
    Mesh, Observer, OpenFlow, PendingResponse, Refusal, Request, ResponseKind, format_duration,
};

/// Bounds the work of one entry (R23). Nodes do not wait for it, because they end a grant themselves.
const MAX_EXPIRIES_PER_ENTRY: usize = 16;

impl Mesh {
    /// Iterates over the grants that are in force, oldest first.
    pub fn iter_active_grants(&self) -> impl Iterator<Item = &AccessRecord> {
        self.common.access.active().values().map(Arc::as_ref)
    }

    /// Iterates over the retained grants that have expired or were revoked, oldest first.
    pub fn iter_ended_grants(&self) -> impl Iterator<Item = &AccessRecord> {
        self.common.access.ended().values().map(Arc::as_ref)
    }

    pub fn find_grant(&self, id: ChangeId) -> Result<&AccessRecord, Refusal> {
        self.common.access.get(id).ok_or_else(|| {
            Refusal::not_found(format!("there is no access grant {id}"))
                .with_help("`ceview access list` prints the IDs")
        })
    }

    pub fn get_granted_rules(&self) -> &RuleSet {
        self.common.access.rules()
    }

    /// Returns the rules in force with those of the grants. Peerings follow these.
    pub fn get_rules_with_grants(&self) -> Arc<RuleSet> {
        self.common.access.extend_rules(self.get_rules_in_force())
    }

    /// Returns the time until `grant` expires, as of the last entry.
    pub fn get_remaining_ms(&self, grant: &AccessGrant) -> u64 {
        grant.get_remaining_ms(self.common.clock.read_both())
    }

    pub(super) fn grant_access(
        &mut self,
        request: &AccessRequest,
        origin: &Request,
        observer: &mut dyn Observer,
    ) -> Result<ChangeId, Refusal> {
        self.validate_access_request(request)?;
        if !request.basis.is_some_and(|basis| self.is_basis_of_parts_current(basis)) {
            let message = "the part main changed while the grant was checked against its tests";
            return Err(Refusal::conflict(message).with_help("submit it again"));
        }
        let grant = self.build_grant(request);
        let description =
            format!("grant {} for {}", describe_grant(&grant), format_duration(grant.duration));
        let id =
            self.save_change(ChangeKind::Access, &origin.actor, description, Some(NO_DEADLINE));
        let (part, actor, message) =
            (request.part.clone(), origin.actor.clone(), origin.message.clone());
        let record = AccessRecord { grant: Arc::new(grant), part, actor, message, end: None };
        let draft = self.common.access.start_grant(record, &self.common.members);
        // An edit of `main` that is being prepared has to run its tests on this grant.
        self.parts.revision += 1;
        self.publish_access_change(id, draft, observer);
        Ok(id)
    }

    /// Returns the grant that `request` makes if it is the next change.
    pub fn build_grant(&self, request: &AccessRequest) -> AccessGrant {
        AccessGrant {
            id: self.changes.get_next_id(),
            source: request.source.clone(),
            destination: request.destination.clone(),
            services: request.services.clone(),
            started_at: self.common.clock.read_both(),
            duration: request.duration,
        }
    }

    pub(super) fn revoke_access(
        &mut self,
        id: ChangeId,
        actor: &SmolStr,
        observer: &mut dyn Observer,
    ) -> Result<ChangeId, Refusal> {
        if let Some(AccessEnd { change_id, revoked_by, .. }) = &self.find_grant(id)?.end {
            let cause = if revoked_by.is_some() { "is already revoked" } else { "has expired" };
            return Err(Refusal::conflict(format!("access grant {id} {cause}"))
                .with_help(format!("`ceview change show {change_id}` reports on its end")));
        }
        Ok(self.end_grant(id, Some(actor), "", observer))
    }

    /// Revokes the grants that name the removed node `name`, so that no later node inherits them.
    pub(super) fn revoke_grants_of_node(
        &mut self,
        name: &SmolStr,
        actor: &SmolStr,
        observer: &mut dyn Observer,
    ) {
        let selector = Selector::Node(name.clone());
        let is_named =
            |it: &AccessRecord| [&it.grant.source, &it.grant.destination].contains(&&selector);
        for id in self.list_grant_ids(is_named) {
            self.end_grant(id, Some(actor), &format!(", because {name} was removed"), observer);
        }
    }

    /// Revokes the grants whose destination a retag or an edit of their part has taken out of that part.
    pub(super) fn revoke_unbounded_grants(&mut self, actor: &SmolStr, observer: &mut dyn Observer) {
        let is_unbounded =
            |it: &AccessRecord| !self.is_within_part(&it.grant.destination, &it.part);
        for id in self.list_grant_ids(is_unbounded) {
            let part = &self.common.access.active()[&id].part;
            let cause = format!(", because its destination is no longer in part {part}");
            self.end_grant(id, Some(actor), &cause, observer);
        }
    }

    fn list_grant_ids(&self, predicate: impl Fn(&AccessRecord) -> bool) -> Vec<ChangeId> {
        self.iter_active_grants().filter(|it| predicate(it)).map(|it| it.grant.id).collect()
    }

    /// `cause` is appended to the description. A grant without `revoked_by` has expired.
    fn end_grant(
        &mut self,
        id: ChangeId,
        revoked_by: Option<&SmolStr>,
        cause: &str,
        observer: &mut dyn Observer,
    ) -> ChangeId {
        let verb = if revoked_by.is_some() { "revoke" } else { "expire" };
        let flows = describe_grant(&self.common.access.active()[&id].grant);
        let description = format!("{verb} access grant {id} of {flows}{cause}");
        let actor = revoked_by.cloned().unwrap_or(AUTOMATIC_ACTOR.into());
        let change_id =
            self.save_change(ChangeKind::Access, &actor, description, Some(NO_DEADLINE));
        let (revoked_by, unix_ms) = (revoked_by.cloned(), self.common.clock.unix_ms());
        let (end, common) = (AccessEnd { change_id, revoked_by, unix_ms }, &mut self.common);
        let generation = common.generations.get_next_generation();
        let draft = common.access.end_grant(id, end, generation, &common.members);
        let withdrawal =
            common.access.withdrawals.last().expect("the end has a withdrawal").clone();
        self.record_former_grant(&withdrawal.grant, generation, withdrawal.get_countdown_end());
        self.publish_access_change(change_id, draft, observer);
        change_id
    }

    fn publish_access_change(&mut self, id: ChangeId, draft: Draft, observer: &mut dyn Observer) {
        let generation = self.common.publish(draft, observer);
        self.record_staged_exposures(generation, Vec::new());
        self.mark_started(id, generation);
        self.prepeering.invalidate(self.now());
    }

    /// Gives `node_id` its grants if it has just replaced an agent that skipped them with `release`.
    pub(super) fn resend_grants(
        &mut self,
        node_id: NodeId,
        release: &Release,
        peerings: &mut PeeringDraft,
        observer: &mut dyn Observer,
    ) {
        let node = &self.common.members[node_id];
        let counts_down = |it: &Release| it.capabilities.contains(Capability::AccessGrants);
        let mut records = self.iter_active_grants().chain(self.iter_ended_grants());
        let subject = node.record.as_subject();
        // A node without an earlier report has had no session, and starts with a snapshot.
        if counts_down(release)
            && !counts_down(&node.release)
            && node.release.is_supported()
            && records.any(|record| record.grant.involves(subject))
        {
            drop(records);
            let edit = AccessEdit::ReplaceAll(self.common.access.select_grants(subject));
            peerings.draft.send(node_id, Operation::EditAccess(Arc::new(edit)));
            self.common.publish(std::mem::take(peerings).draft, observer);
        }
    }

    /// Ends the grants that are due, and forgets the withdrawals of which no flow can pass.
    pub(super) fn check_access_timers(&mut self, observer: &mut dyn Observer) {
        let expired = self.list_grant_ids(|it| self.get_remaining_ms(&it.grant) == 0);
        for id in expired.into_iter().take(MAX_EXPIRIES_PER_ENTRY) {
            self.end_grant(id, None, "", observer);
        }
        let mut withdrawals = std::mem::take(&mut self.common.access.withdrawals);
        withdrawals.retain_mut(|withdrawal| !self.check_withdrawal(withdrawal));
        self.common.access.withdrawals = withdrawals;
    }

    /// Returns whether no flow of `withdrawal` can pass.
    fn check_withdrawal(&self, withdrawal: &mut Arc<Withdrawal>) -> bool {
        let (common, generation) = (&self.common, withdrawal.generation);
        if self.now() >= withdrawal.get_countdown_end() {
            return true;
        }
        // Each acknowledgement of a live node shortens the search.
        let emitted_at = common.generations.get_emitted_at(generation);
        let is_spreading = !common.is_enforced(generation)
            && emitted_at.is_some_and(|it| self.now() < it + self.settings().step_timeout);
        if is_spreading || !self.has_lost_history_ended() {
            return false;
        }
        Arc::make_mut(withdrawal).forget_current_nodes(common);
        Gate::WithdrawnAccess.is_open(withdrawal.iter_open_flows(common).next().is_none())
    }

    pub(super) fn advance_access_changes(&mut self) {
        for id in Vec::from_iter(self.common.access.open_changes.keys().copied()) {
            let generation = self.changes.get(id).generation.expect("the change has started");
            if self.changes.get(id).state < ChangeState::Enforced {
                if !self.enforcements.have_awaited_nodes_acked(id, generation, &self.common) {
                    continue;
                }
                self.mark_enforced(id);
            }
            if self.has_lost_history_ended()
                && self.iter_withdrawals_of(self.changes.get(id)).next().is_none()
                && self.iter_exposures_of(self.changes.get(id)).next().is_none()
            {
                self.common.access.open_changes.remove(&id);
                self.mark_ended(id);
            }
        }
    }

    /// Returns the grant that the open `change` ends.
    pub(super) fn get_ended_grant_id(&self, change: &Change) -> Option<ChangeId> {
        self.common.access.open_changes.get(&change.id).filter(|&&id| id != change.id).copied()
    }

    /// Returns whether a pair of nodes may still use the ended grant `id`. After a restore, the change that
    /// ends it can stay open longer (R21).
    pub fn is_grant_usable(&self, id: ChangeId) -> bool {
        self.common.access.withdrawals.iter().any(|it| it.grant.id == id)
            || self.stages.exposures.iter().any(|it| it.get_grant_id() == Some(id))
    }

    /// Returns whether only a suspected instance can pass a flow of [`Self::list_withdrawn_flows`] (R33).
    pub(super) fn are_withdrawn_flows_suspected(&self, change: &Change) -> bool {
        let flows =
            self.iter_withdrawals_of(change).flat_map(|it| it.iter_open_flows(&self.common));
        flows.chain(self.iter_exposed_flows_of(change)).all(|flow| flow.is_suspected)
    }

    /// Returns whether [`Self::list_withdrawn_flows`] keeps `change` open.
    pub(super) fn has_withdrawn_flows(&self, change: &Change) -> bool {
        let mut flows =
            self.iter_withdrawals_of(change).flat_map(|it| it.iter_open_flows(&self.common));
        flows.next().is_some() || self.iter_exposures_of(change).next().is_some()
    }

    /// Iterates over the withdrawals that keep `change` open. The end of a grant also waits for the retags
    /// that took nodes out of it.
    pub(super) fn iter_withdrawals_of(&self, change: &Change) -> impl Iterator<Item = &Withdrawal> {
        let ended_id = self.get_ended_grant_id(change);
        let withdrawals = self.common.access.withdrawals.iter().map(Arc::as_ref);
        withdrawals.filter(move |it| {
            Some(it.generation) == change.generation
                || Some(it.grant.id) == ended_id
                || change
                    .generation
                    .is_some_and(|generation| it.retag_generations.contains(&generation))
        })
    }

    /// Makes the retag of `nodes` in `generation` wait for each withdrawn grant that one of them can still use.
    pub(super) fn link_retag_to_withdrawals(
        &mut self,
        generation: Generation,
        nodes: &RoaringBitmap,
    ) {
        let withdrawals = self.common.access.withdrawals.iter_mut();
        for withdrawal in withdrawals.filter(|it| it.has_end_in(nodes)) {
            Arc::make_mut(withdrawal).retag_generations.insert(generation);
        }
        for exposure in &mut self.stages.exposures {
            if exposure.removal.ends.iter().any(|ends| !ends.is_disjoint(nodes))
                && let RemovalOrigin::Grant { retag_generations, .. } =
                    &mut Arc::make_mut(exposure).removal.origin
            {
                retag_generations.insert(generation);
            }
        }
    }

    /// Returns whether `change` waits for each withdrawn grant that one of `nodes` can still use.
    pub(super) fn awaits_withdrawals_of(&self, change: &Change, nodes: &RoaringBitmap) -> bool {
        let all = self.common.access.withdrawals.iter().filter(|it| it.has_end_in(nodes));
        all.count() == self.iter_withdrawals_of(change).filter(|it| it.has_end_in(nodes)).count()
    }

    /// Lists the flows of grants that `change` took away, and that can still pass, and the removed flows that a
    /// stage keeps open.
    pub(super) fn list_withdrawn_flows(&self, change: &Change) -> Vec<OpenFlow> {
        let flows =
            self.iter_withdrawals_of(change).flat_map(|it| it.iter_open_flows(&self.common));
        let mut known = foldhash::HashSet::default();
        let is_new = |it: &OpenFlow| {
            known.insert((it.source, it.destination, it.services.clone(), it.is_suspected))
        };
        flows.chain(self.iter_exposed_flows_of(change)).filter(is_new).collect()
    }

    /// Returns when the nodes have ended the flows of [`Self::list_withdrawn_flows`] by themselves.
    pub fn get_countdown_end(&self, change: &Change) -> Option<ClusterTime> {
        let exposures = self.iter_exposures_of(change).filter_map(|it| it.get_countdown_end());
        self.iter_withdrawals_of(change).map(Withdrawal::get_countdown_end).chain(exposures).max()
    }

    /// Lists the grants that were taken from the pair `ends` and still allow `protocol` and `port` there,
    /// each with the time by which the nodes end it.
    pub fn list_withdrawn_grants(
        &self,
        ends: [NodeId; 2],
        protocol: u8,
        port: u16,
    ) -> Vec<(ChangeId, ClusterTime)> {
        let withdrawals = self.common.access.withdrawals.iter().filter(|withdrawal| {
            withdrawal.grant.services.iter().any(|service| service.contains(protocol, port))
                && withdrawal
                    .iter_open_flows(&self.common)
                    .any(|it| [it.source, it.destination] == ends)
        });
        withdrawals.map(|it| (it.grant.id, it.get_countdown_end())).collect()
    }

    /// Lists the ends of the withdrawn flows of `change` and, if it starts or ends a grant, the reachable
    /// nodes that have not acknowledged it. No deadline applies, because a cut-off would end no flow.
    pub(super) fn list_access_responses(&self, change: &Change) -> Vec<PendingResponse> {
        let Some(generation) = change.generation else { return Vec::new() };
        let mut nodes = match change.kind {
            ChangeKind::Access => {
                self.common.generations.get_pending(generation) & self.common.members.reachable()
            }
            _ => Default::default(),
        };
        let flows =
            self.iter_withdrawals_of(change).flat_map(|it| it.iter_open_flows(&self.common));
        let ends = flows.flat_map(|it| self.common.iter_enforcers([it.source, it.destination]));
        let ends = ends.chain(self.iter_exposed_flows_of(change).map(|flow| flow.destination));
        nodes.extend(ends.filter(|&end| !self.common.is_unenrolled(end)).map(|end| end.0));
        let since = self.common.generations.get_emitted_at(generation).unwrap_or(self.now());
        let to_response = |id| PendingResponse::new(id, ResponseKind::Ack, since);
        iter_ids(&nodes).map(|id| to_response(id).exempt_from_deadline()).collect()
    }
}

fn describe_grant(AccessGrant { source, destination, services, .. }: &AccessGrant) -> String {
    let services = Vec::from_iter(services.iter().map(ToString::to_string));
    format!("{source} -> {destination} {}", services.join(" "))
}
