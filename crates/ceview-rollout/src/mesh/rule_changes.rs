//! Queues rule changes, and starts and completes those of each part in saved order (R6, R9).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ceview_model::{ChangeId, Generation, Identity, NodeId, Rule};
use ceview_policy::ElementDelta;

use crate::events::{format_examples, format_quantity};
use crate::membership::Membership;
use crate::parts::PartSet;
use crate::policy_store::{PolicyStore, QueuedRuleChange};
use crate::rule_change::{QueueContext, RuleStart, StageEffect};
use crate::{
    Action, ChangeKind, ChangeState, ClusterTime, Gate, Mesh, Observer, PartName, PolicyBasis,
    PolicyRequest, PolicyVersion, Refusal, Request, Skip, WriteScope,
};

const MAX_QUEUE_LENGTH: usize = 512;
/// One entry starts rule changes until they have visited this many rules and nodes (R23).
const MAX_START_COST: usize = 250_000;

impl Mesh {
    pub(super) fn queue_rule_change(
        &mut self,
        request: &PolicyRequest,
        origin: &Request,
    ) -> Result<ChangeId, Refusal> {
        self.check_if_match(request.if_match)?;
        self.check_address_version(request)?;
        self.check_nodes_joined_since_plan(request)?;
        if self.policies.queue().len() >= MAX_QUEUE_LENGTH && !request.is_overlapping {
            let message = format!("{MAX_QUEUE_LENGTH} rule changes are already queued");
            return Err(
                Refusal::conflict(message).with_help("`ceview change show` names the cause")
            );
        }
        self.check_part_bounds(request)?;
        if !self.is_part_basis_current(request) {
            let message =
                "another part changed while this one was checked against the tests of main";
            return Err(Refusal::conflict(message).with_help("submit it again"));
        }
        let retags = self.resolve_retags(&request.retags)?;
        self.check_against_stages(request, &retags)?;
        request.basis.map(|basis| self.check_basis(basis, &retags)).transpose()?;
        self.enqueue_rule_change(request, retags, origin, |count| describe_request(request, count))
    }

    /// Saves a validated `request`. `describe` gets the new number of rules, if it has a policy.
    pub(super) fn enqueue_rule_change(
        &mut self,
        request: &PolicyRequest,
        retags: Vec<(NodeId, Arc<Identity>)>,
        origin: &Request,
        describe: impl FnOnce(Option<usize>) -> String,
    ) -> Result<ChangeId, Refusal> {
        let whole = request.policy.as_ref();
        let edit = request.edit.clone().or_else(|| Some(self.policies.compute_edit(whole?)));
        let texts = self.policies.patch_texts(edit.as_ref())?;
        let rules = edit.map(|edit| edit.rules);
        let saved_count = self.get_saved_policy().1.rules.as_slice().len();
        let rule_count = rules.as_ref().map(|it| saved_count + it.added.len() - it.removed.len());
        let (actor, mut description) = (&origin.actor, describe(rule_count));
        let part = self.get_selected_part().clone();
        if !part.is_main() {
            description += &format!(" in part {part}");
        }
        let id = self.save_change(ChangeKind::Policy, actor, description.clone(), request.deadline);
        self.changes.set_part(id, part);

        let version = Arc::new(PolicyVersion {
            message: origin.message.clone(),
            is_text_from_actor: rules.is_some()
                && request.restored_id.is_none()
                && !request.is_merged,
            ..PolicyVersion::new(id, ChangeKind::Policy, actor, &description, &self.common)
        });
        let (retags, is_overlapping) = (retags.into(), request.is_overlapping);
        self.policies.enqueue(
            QueuedRuleChange {
                id,
                rules,
                retags,
                is_overlapping,
                is_serial: request.is_serial,
                version,
                staging: request.staging,
            },
            texts,
        );
        Ok(id)
    }

    /// Names the queued changes whose rules or tags the unprepared `rollback` undoes.
    pub fn describe_undone_changes(&self, rollback: &PolicyRequest) -> Option<String> {
        let identities = BTreeMap::from_iter(rollback.retags.iter().map(|it| (&it.name, it)));
        let is_retagged = |(_, identity): &(NodeId, Arc<Identity>)| {
            identities.get(&identity.name).is_some_and(|&restored| *restored != **identity)
        };
        let undone = Vec::from_iter(self.policies.queue().iter().filter(|queued| {
            rollback.restored_id.is_some_and(|id| id < queued.id)
                && (rollback.policy.as_ref().is_some_and(|it| queued.is_undone_by(&it.rules))
                    || queued.retags.iter().any(is_retagged))
        }));
        let names = undone.iter().map(|it| format!("change {} by {}", it.id, it.version.actor));
        let quantity = format_quantity(undone.len(), "queued change");
        (!undone.is_empty())
            .then(|| format!("this rollback undoes {quantity}: {}", format_examples(names, ", ")))
    }

    pub(super) fn check_address_version(&self, request: &PolicyRequest) -> Result<(), Refusal> {
        let address_version = self.policies.current().address_version;
        if request.policy.as_ref().is_none_or(|policy| policy.address_version == address_version) {
            return Ok(());
        }
        let message = "a renumber changed the addresses while the policy was checked";
        Err(Refusal::conflict(message).with_help("submit it again"))
    }

    fn check_basis(
        &self,
        basis: PolicyBasis,
        retags: &[(NodeId, Arc<Identity>)],
    ) -> Result<(), Refusal> {
        let origins =
            BTreeSet::from_iter(retags.iter().map(|it| self.policies.get_first_node_id(it.0)));
        let mut retagged = self.policies.iter_retagged_after(basis.newest_id);
        if basis.revision == self.policies.get_saved_revision()
            && !retagged.any(|it| origins.contains(&it))
        {
            return Ok(());
        }
        let message =
            "another change to the same rules or tags was saved while this one was checked";
        Err(Refusal::conflict(message).with_help("submit it again"))
    }

    pub(super) fn abort_rule_change(&mut self, id: ChangeId) -> Result<(), Refusal> {
        if let Some(dependent_id) = self.policies.find_dependent_change(id) {
            let message = format!(
                "queued change {dependent_id} was computed and tested on the tags and rules that \
                 change {id} leaves"
            );
            return Err(Refusal::conflict(message).with_help(format!(
                "first abort the changes back to {dependent_id}, newest first, starting with \
                 `ceview change abort {}`; then submit them again",
                self.get_saved_policy().0
            )));
        }
        if !self.policies.abort_queued(id, &self.common) {
            return Err(Refusal::conflict(format!("change {id} has already reached nodes"))
                .with_help("`ceview policy rollback ID` submits an earlier policy again"));
        }
        self.rule_changes.set_review(self.policies.part(), None);
        self.changes.mark_aborting(id);
        self.mark_ended(id);
        Ok(())
    }

    pub(super) fn release_rule_change(&mut self, id: ChangeId) -> Result<(), Refusal> {
        let change = self.changes.find(id)?;
        if (change.kind, change.state) == (ChangeKind::Policy, ChangeState::Queued) {
            self.edit_part(&change.part.clone(), |mesh| mesh.policies.release_queued(id));
            return Ok(());
        }
        Err(Refusal::conflict(match change.kind {
            ChangeKind::Policy => format!("change {id} is {}, not queued", change.state),
            kind => format!("change {id} has kind={kind}, and only a rule change can be started"),
        }))
    }

    /// Lists the scopes of the queued changes that `action` starts although removed flows can pass.
    pub fn list_scopes_of_released_changes(&self, action: &Action) -> Vec<WriteScope> {
        let (part, last_id) = match action {
            Action::ApplyPolicy(request) if request.is_overlapping => (&request.part, None),
            &Action::StartChange(id) if let Ok(change) = self.get_change(id) => {
                (&change.part, Some(id))
            }
            _ => return Vec::new(),
        };
        let queue = self.check_part_exists(part).map(|()| self.get_store(part).queue());
        let queue = queue.iter().flat_map(|queue| queue.iter());
        let released = Vec::from_iter(queue.filter(|it| last_id.is_none_or(|id| it.id <= id)));
        let has_rules = released.iter().any(|queued| queued.rules.is_some());
        let has_retags = released.iter().any(|queued| !queued.retags.is_empty());
        let policy = has_rules.then(|| WriteScope::PolicyPart(part.clone()));
        policy.into_iter().chain(has_retags.then_some(WriteScope::Nodes)).collect()
    }

    /// Returns whether a later queued change makes the cluster refuse some operator's abort of `id`.
    pub fn has_dependent_change(&self, id: ChangeId) -> bool {
        let part = self.get_change(id).map(|change| &change.part);
        let Some(part) = part.ok().filter(|it| self.check_part_exists(it).is_ok()) else {
            return false;
        };
        self.get_store(part).find_dependent_change(id).is_some()
            || self.check_inherited_edits(id, "").is_err()
    }

    /// Refuses the abort of the queued change `id` by `actor` if another operator's later change keeps one
    /// of its edits, which the abort would then not prevent. Returns a warning if only `actor`'s do.
    pub fn check_inherited_edits(
        &self,
        id: ChangeId,
        actor: &str,
    ) -> Result<Option<String>, Refusal> {
        let Ok(change) = self.get_change(id) else { return Ok(None) };
        let Ok(()) = self.check_part_exists(&change.part) else { return Ok(None) };
        let store = self.get_store(&change.part);
        let refuse = |message: String| {
            Refusal::conflict(message).with_help(format!(
                "first abort the later changes, newest first, starting with `ceview change abort {}`; \
                 then submit them again",
                store.get_saved().0
            ))
        };
        let mut queue = store.queue().iter().skip_while(|queued| queued.id != id);
        let Some(delta) = queue.next().and_then(|queued| queued.rules.as_deref()) else {
            return Ok(None);
        };
        let (mut edits, mut heirs) =
            (BTreeSet::from_iter(delta.added.iter().chain(&delta.removed)), Vec::new());
        for queued in queue {
            let Some(later) = queued.rules.as_deref() else { continue };
            later.added.iter().chain(&later.removed).for_each(|rule| _ = edits.remove(rule));
            let Some(&rule) = edits.first() else { break };
            heirs.push((&queued.version, rule));
        }
        let describe = |&(version, rule): &(&Arc<PolicyVersion>, &Rule)| {
            let edit = if delta.added.binary_search(rule).is_ok() { "addition" } else { "removal" };
            format!(
                "the queued change {} by {} builds on change {id}, and keeps its {edit} of {rule}",
                version.id, version.actor
            )
        };
        if let Some(heir) = heirs.iter().find(|(version, _)| version.actor != actor) {
            return Err(refuse(describe(heir)));
        }
        match find_text_heir(store, id, actor) {
            None => Ok(heirs.first().map(describe)),
            Some(version) => Err(refuse(format!(
                "the queued change {} by {} builds on change {id}, and keeps an edit of its text",
                version.id, version.actor
            ))),
        }
    }

    /// Returns whether no replica may send `node_id` a generation before its return is committed.
    pub(super) fn has_admission_barrier(&self, node_id: NodeId) -> bool {
        !Gate::AdmissionBarrier
            .is_open(!self.rule_changes.barriers.contains_node(node_id, &self.common))
    }

    /// Searches every started change for the flows that it removed.
    pub(super) fn search_open_flows(&mut self) {
        let rules = self.get_rules_in_force().clone();
        self.rule_changes.search_open_flows(&self.common, &rules);
    }

    /// Calls `read` with the context of the queue of `part`.
    pub(super) fn read_queue<T>(
        &self,
        part: &PartName,
        read: impl FnOnce(&QueueContext<'_>) -> T,
    ) -> T {
        read(&QueueContext {
            store: self.get_store(part),
            common: &self.common,
            list_parts: &|queued| self.list_parts_of(part, queued),
            // Only `main` has retags, and it is selected whenever a queue is reviewed.
            build_union: &|rules| self.build_union_with(rules),
        })
    }

    pub(super) fn advance_rule_changes(&mut self, observer: &mut dyn Observer) {
        let mut cost = 0;
        loop {
            let main = (!self.policies.queue().is_empty()).then_some(PartName::MAIN);
            let queued_parts = main.iter().chain(&self.parts.queued);
            let queued_parts =
                Vec::from_iter(queued_parts.filter(|it| self.stages.get(it).is_none()).cloned());
            let rules = self.get_rules_in_force().clone();
            let urgent_parts = self.list_gated_parts(&queued_parts);
            self.rule_changes.search_due_changes(&urgent_parts, &self.common, &rules);
            // Each can wait for the other to be enforced.
            self.mark_enforced_stages();
            self.settle_rule_changes();
            self.mark_enforced_stages();
            if cost >= MAX_START_COST {
                return;
            }
            let Some((part, count)) = queued_parts.into_iter().find_map(|part| {
                let (count, review) =
                    self.read_queue(&part, |it| self.rule_changes.count_startable(it));
                self.rule_changes.set_review(&part, review);
                (count > 0 && !self.check_reopened_flows(&part)).then_some((part, count))
            }) else {
                return;
            };
            let retags = self.get_store(&part).queue()[count - 1].retags.clone();
            self.edit_part(&part, |mesh| mesh.start_rule_changes(count, observer));
            let generation = self.head().generation;
            self.revoke_unbounded_grants(&super::rotations::AUTOMATIC_ACTOR.into(), observer);
            self.link_retag_to_withdrawals(generation, &retags.iter().map(|it| it.0.0).collect());
            cost +=
                self.get_rules_in_force().as_slice().len() + self.common.members.by_name().len();
        }
    }

    /// Lists the parts whose removals can hold the queues of `queued_parts`. A retag can touch any.
    fn list_gated_parts(&self, queued_parts: &[PartName]) -> Vec<PartName> {
        let is_gated = |part: &&PartName| !self.get_store(part).queue().may_overlap(&self.common);
        let mut parts = Vec::from_iter(queued_parts.iter().filter(is_gated).cloned());
        let oldest =
            self.policies.queue().front().filter(|_| parts.first() == Some(&PartName::MAIN));
        if let Some(oldest) = oldest.filter(|_| self.rule_changes.has_unsearched_change()) {
            parts.extend(self.list_retagged_parts(&oldest.retags).cloned());
        }
        parts
    }

    /// Forgets closed flows, and advances the state of each running change.
    fn settle_rule_changes(&mut self) {
        self.rule_changes.forget_closed_flows(&self.common);
        self.forget_closed_exposures();
        let (mut is_enforced, mut has_newly_enforced) = (true, false);
        let mut may_complete = self.has_lost_history_ended();
        let changes = self.rule_changes.iter().map(|it| (it.id, it.started_at, it.has_additions));
        let changes = Vec::from_iter(changes);
        for ((id, started_at, has_additions), is_closed) in
            changes.into_iter().zip(self.rule_changes.list_closed())
        {
            if self.changes.get(id).enforced_unix_ms.is_none()
                && self.enforcements.are_rules_enforced(
                    id,
                    is_enforced,
                    &self.changes,
                    &self.common,
                )
            {
                self.mark_enforced(id);
                has_newly_enforced = true;
            }
            is_enforced = self.changes.get(id).enforced_unix_ms.is_some();
            if !is_closed
                || self.iter_withdrawals_of(self.changes.get(id)).next().is_some()
                || self.iter_exposures_of(self.changes.get(id)).next().is_some()
            {
                continue;
            }
            may_complete &= is_enforced
                || self.may_skip_silent_nodes(started_at)
                    && (!has_additions || self.awaits_only_failing_nodes(id));
            if may_complete {
                self.rule_changes.remove(id);
                self.mark_ended(id);
            }
        }
        self.rule_changes.mark_provisional(has_newly_enforced, &self.common);
    }

    /// A removal needs no ack from a node that has just gone silent, and so still counts as live (R8).
    /// A silent replica is different: its nodes are up, and about to move to another. The replicated clock
    /// stands still in an election, so only a report after the timeout shows that a replica works.
    fn may_skip_silent_nodes(&self, started_at: ClusterTime) -> bool {
        let (now, members) = (self.now(), &self.common.members);
        let due_at = started_at + self.settings().step_timeout;
        now >= due_at
            && members.are_replicas_reporting(now)
            && members.find_oldest_report().is_none_or(|it| it >= due_at && it > started_at)
    }

    /// Returns whether each live node that owes the rule change `id` an ack has reported an error. Unlike a
    /// silent one, such a node can stay live for ever, and with a failed disk it enforces the change anyway.
    fn awaits_only_failing_nodes(&self, id: ChangeId) -> bool {
        let generation = self.changes.get(id).generation.expect("the change has started");
        let awaited = self.enforcements.get_awaited_nodes(id, &self.common);
        let nodes = self.common.generations.get_pending(generation) & awaited;
        // The last step of a stage omits the nodes that got its additions in an earlier one.
        let backlogged = self.enforcements.iter_backlogged_nodes(id, &self.common);
        let mut owing = crate::node_map::iter_ids(&nodes).chain(backlogged);
        owing.all(|it| self.common.members[it].status.error.is_some())
    }

    /// Takes `count` changes from the queue of the selected part, and starts the last of them.
    fn start_rule_changes(&mut self, count: usize, observer: &mut dyn Observer) {
        if count == 1 && self.start_stage(observer) {
            return;
        }
        let previous_rules = self.get_rules_in_force().clone();
        let previous_own_rules = self.policies.current().rules.clone();
        let queued = &self.policies.queue()[count - 1];
        let parts = self.list_parts_of(self.get_selected_part(), queued);
        let inherited = self.list_open_retags(&queued.retags).into_iter();
        let inherited = inherited.flat_map(|change| change.parts.iter());
        let parts = PartSet::from_iter(parts.iter().chain(inherited).cloned());
        let stores = parts.iter().filter(|_| parts.len() > 1).map(|part| self.get_store(part));
        let previous_part_rules = stores.map(|store| store.current().rules.clone()).collect();
        let started = self.policies.start_oldest(count, &self.common);
        // A retag is how an operator corrects an imported row.
        for (node_id, identity) in started.iter().flat_map(|queued| queued.retags.iter()) {
            if self.common.members[*node_id].membership == Membership::Reserved {
                self.tokens.record_import(identity);
            }
        }
        let own_rules = self.policies.current().rules.clone();
        let own_delta = previous_own_rules.diff(&own_rules);
        let union_delta = self.parts.union.as_mut().map(|it| it.apply_part_delta(&own_delta));
        let (last, skipped) = started.split_last().expect("a change starts");
        let edits = self.list_stage_edits(&self.stages, [].into(), &own_delta, &last.retags);
        let undone =
            if skipped.is_empty() { Vec::new() } else { self.list_undone_changes(&started) };
        for (queued, is_undone) in skipped.iter().zip(undone) {
            self.changes.mark_skipped(queued.id, Skip { successor_id: last.id, is_undone });
            self.mark_ended(queued.id);
        }
        let start = RuleStart {
            id: last.id,
            retags: &last.retags,
            parts,
            previous_rules,
            rules: &self.get_rules_in_force().clone(),
            delta: union_delta.unwrap_or_else(|| own_delta.clone()),
            previous_part_rules,
            stage: StageEffect {
                has_additions: !edits.is_empty() && !own_delta.added.is_empty(),
                edits,
                ..StageEffect::default()
            },
        };
        self.record_former_rules(&own_delta.removed, [].into(), &last.retags);
        self.publish_rule_start(start, &own_delta.removed, observer);
    }

    /// `part_removed` has the rules that the selected part loses, also those that stay in the union.
    pub(super) fn publish_rule_start(
        &mut self,
        start: RuleStart<'_>,
        part_removed: &[Rule],
        observer: &mut dyn Observer,
    ) -> Generation {
        let (id, has_retags) = (start.id, !start.retags.is_empty());
        let removed = if self.stages.is_empty() { Vec::new() } else { start.delta.removed.clone() };
        let removals =
            self.list_staged_removals(part_removed, &start.stage.closed_destinations, start.retags);
        let (generation, affects_peerings) =
            self.rule_changes.start_change(start, &mut self.common, observer);
        self.former_access.forget_blocking_flows();
        self.record_stage_removals(generation, &removed, has_retags);
        self.record_staged_exposures(generation, removals);
        match self.changes.get(id).generation {
            None => self.mark_started(id, generation),
            Some(_) => self.mark_step_started(id, generation),
        }
        let earlier = self.rule_changes.generations.iter().rev().filter(|&&it| it < generation);
        self.enforcements.insert_backlog(id, earlier.copied(), &self.common);
        if affects_peerings {
            self.prepeering.invalidate(self.now());
        }
        generation
    }
}

fn describe_request(request: &PolicyRequest, rule_count: Option<usize>) -> String {
    let rules = rule_count.map(|count| match request.restored_id {
        Some(id) => format!("roll back to change {id}"),
        None if request.staging.is_staged => {
            format!("stage a policy of {}", format_quantity(count, "rule"))
        }
        None => format!("apply a policy of {}", format_quantity(count, "rule")),
    });
    let retags = match request.retags.as_slice() {
        [] => None,
        [identity] => {
            let site =
                identity.site.as_ref().map(|site| format!(" in site {site}")).unwrap_or_default();
            Some(format!(
                "set the tags of {} to [{}]{site}",
                identity.name,
                identity.tags.join(" ")
            ))
        }
        identities => Some(format!("set the tags of {} nodes", identities.len())),
    };
    let parts: Vec<_> = rules.into_iter().chain(retags).collect();
    if parts.is_empty() { "keep the policy".into() } else { parts.join(" and ") }
}

/// Returns the first version of another operator than `actor` after the queued change `id`, if it keeps
/// an edit of that change's text. Such an edit, like a group's member, can outlast the rules that it gave.
fn find_text_heir<'a>(
    store: &'a PolicyStore,
    id: ChangeId,
    actor: &str,
) -> Option<&'a PolicyVersion> {
    let iter_versions =
        || store.queue().iter().filter(|it| it.rules.is_some()).map(|it| &*it.version);
    let previous = iter_versions().take_while(|it| it.id != id).last();
    let mut versions = iter_versions();
    let aborted = versions.find(|it| it.id == id)?;
    let heir = versions.find(|it| it.actor != actor)?;
    let build_text = |version: &PolicyVersion| store.texts().build_text(version.text);
    let base = previous.map_or_else(|| store.current().text.clone(), build_text);
    let [own, kept] = [aborted, heir].map(|it| ElementDelta::compute(&base, &build_text(it)));
    (own.added.intersects(&kept.added) || own.removed.intersects(&kept.removed)).then_some(heir)
}
