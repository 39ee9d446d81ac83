//! Queues rule changes, and starts and completes them in saved order (R6, R9).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ceview_model::{ChangeId, Identity, NodeId};

use crate::events::{format_examples, format_quantity};
use crate::membership::Membership;
use crate::policy_store::QueuedRuleChange;
use crate::{
    ChangeKind, ClusterTime, Gate, Mesh, Observer, PolicyBasis, PolicyRequest, PolicyVersion,
    Refusal, Request, Skip,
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
        let retags = self.resolve_retags(&request.retags)?;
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
        let (actor, description) = (&origin.actor, describe(rule_count));
        let id = self.save_change(ChangeKind::Policy, actor, description.clone(), request.deadline);

        let version = Arc::new(PolicyVersion {
            message: origin.message.clone(),
            is_text_from_actor: rules.is_some() && request.restored_id.is_none(),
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
        let later = self.iter_rule_changes_after(basis.newest_id);
        let mut retagged = later.flat_map(|entry| self.policies.iter_retagged(entry.version));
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
        if !self.policies.abort_queued(id, &self.common.members) {
            return Err(Refusal::conflict(format!("change {id} has already reached nodes"))
                .with_help("`ceview policy rollback ID` submits an earlier policy again"));
        }
        self.changes.mark_aborting(id);
        self.mark_ended(id);
        Ok(())
    }

    pub(super) fn release_rule_change(&mut self, id: ChangeId) -> Result<(), Refusal> {
        let change = self.changes.find(id)?;
        if self.policies.release_queued(id) {
            return Ok(());
        }
        Err(Refusal::conflict(match change.kind {
            ChangeKind::Policy => format!("change {id} is {}, not queued", change.state),
            kind => format!("change {id} has kind={kind}, and only a rule change can be started"),
        }))
    }

    /// Returns whether no replica may send `node_id` a generation before its return is committed.
    pub(super) fn has_admission_barrier(&self, node_id: NodeId) -> bool {
        !Gate::AdmissionBarrier
            .is_open(!self.rule_changes.barriers.contains_node(node_id, &self.common))
    }

    pub(super) fn advance_rule_changes(&mut self, observer: &mut dyn Observer) {
        let mut cost = 0;
        loop {
            let (queue, rules) = (self.policies.queue(), &self.policies.current().rules);
            if !queue.is_empty() && !queue.may_overlap(&self.common) {
                self.rule_changes.search_open_flows(&self.common, rules);
            } else {
                self.rule_changes.search_due_changes(&self.common, rules);
            }
            self.settle_rule_changes();
            if cost >= MAX_START_COST {
                return;
            }
            match self.rule_changes.count_startable(&self.policies, &self.common) {
                0 => return,
                count => self.start_rule_changes(count, observer),
            }
            cost += self.policies.current().rules.as_slice().len()
                + self.common.members.by_name().len();
        }
    }

    /// Forgets closed flows, and advances the state of each running change.
    fn settle_rule_changes(&mut self) {
        self.rule_changes.forget_closed_flows(&self.common);
        let (mut is_enforced, mut has_newly_enforced) = (true, false);
        let mut may_complete = self.has_lost_history_ended();
        let closed_count = self.rule_changes.count_closed();
        let changes = Vec::from_iter(self.rule_changes.iter().map(|it| (it.id, it.started_at)));
        for (index, (id, started_at)) in changes.into_iter().enumerate() {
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
            may_complete &=
                index < closed_count && (is_enforced || self.may_skip_silent_nodes(started_at));
            if may_complete {
                self.rule_changes.remove_oldest();
                self.mark_ended(id);
            }
        }
        self.rule_changes.mark_provisional(has_newly_enforced, &self.common);
    }

    /// R8 needs no ack from a node that has just gone silent, and so still counts as live. A silent
    /// replica is different: its nodes are up, and about to move to another. The replicated clock
    /// stands still in an election, so only a report after the timeout shows that a replica works.
    fn may_skip_silent_nodes(&self, started_at: ClusterTime) -> bool {
        let (now, members) = (self.now(), &self.common.members);
        let due_at = started_at + self.settings().step_timeout;
        now >= due_at
            && members.are_replicas_reporting(now)
            && members.find_oldest_report().is_none_or(|it| it >= due_at && it > started_at)
    }

    fn start_rule_changes(&mut self, count: usize, observer: &mut dyn Observer) {
        let previous_rules = self.policies.current().rules.clone();
        let started = self.policies.start_oldest(count, &self.common);
        // A retag is how an operator corrects an imported row.
        for (node_id, identity) in started.iter().flat_map(|queued| queued.retags.iter()) {
            if self.common.members[*node_id].membership == Membership::Reserved {
                self.tokens.record_import(identity);
            }
        }
        let rules = &self.policies.current().rules;
        let (last, skipped) = started.split_last().expect("a change starts");
        let (generation, affects_peerings) =
            self.rule_changes.start_change(last, previous_rules, rules, &mut self.common, observer);
        for (queued, is_undone) in
            Vec::from_iter(skipped.iter().map(|it| (it, it.is_undone_by(rules))))
        {
            self.changes.mark_skipped(queued.id, Skip { successor_id: last.id, is_undone });
            self.mark_ended(queued.id);
        }
        self.mark_started(last.id, generation);
        self.enforcements.insert_backlog(last.id, &self.changes, &self.common);
        if affects_peerings {
            self.prepeering.invalidate(self.now());
        }
    }
}

fn describe_request(request: &PolicyRequest, rule_count: Option<usize>) -> String {
    let rules = rule_count.map(|count| match request.restored_id {
        Some(id) => format!("roll back to change {id}"),
        None => format!("apply a policy of {}", format_quantity(count, "rule")),
    });
    let retags = match request.retags.as_slice() {
        [] => None,
        [identity] => {
            Some(format!("set the tags of {} to [{}]", identity.name, identity.tags.join(" ")))
        }
        identities => Some(format!("set the tags of {} nodes", identities.len())),
    };
    let parts: Vec<_> = rules.into_iter().chain(retags).collect();
    if parts.is_empty() { "keep the policy".into() } else { parts.join(" and ") }
}
