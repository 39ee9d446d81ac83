//! Starts rule changes in saved order, and holds each open while a removed flow can pass (R6-R9).

mod open_flows;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{
    ChangeId, Generation, Identity, NodeId, Operation, Rule, RuleDelta, RuleSet, Subject,
};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::classes::{Classifier, RuleIndex};
use crate::events::format_quantity;
use crate::generations::Draft;
use crate::node::Membership;
use crate::policy_store::QueuedRuleChange;
use crate::{ChangeKind, ClusterTime, Gate, Mesh, Observer, OpenFlow, PolicyRequest, Refusal};

const MAX_QUEUE_LENGTH: usize = 512;

/// How long the search for open flows waits for live nodes, whose acks each shorten it.
const SEARCH_DELAY: Duration = Duration::from_millis(500);

/// A rule change that has started and is not complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RuleChange {
    pub id: ChangeId,
    pub generation: Generation,
    pub started_at: ClusterTime,
    exposure: Exposure,
}

/// The traffic that a change removed and that may still flow.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Exposure {
    /// Not searched for yet. The search compares with the current state, so it has to run before
    /// rules, tags or target addresses change again.
    Unknown {
        previous_rules: Arc<RuleSet>,
        previous_identities: Arc<BTreeMap<NodeId, Arc<Identity>>>,
    },
    /// A superset of the open flows, which shrinks from its end.
    Flows(Arc<Vec<OpenFlow>>),
}

impl RuleChange {
    /// Returns whether nothing that this change removed can flow (R8).
    pub fn are_flows_closed(&self) -> bool {
        Gate::RemovedFlows
            .is_open(matches!(&self.exposure, Exposure::Flows(flows) if flows.is_empty()))
    }
}

impl Mesh {
    pub(crate) fn queue_rule_change(
        &mut self,
        request: &PolicyRequest,
        actor: &SmolStr,
    ) -> Result<ChangeId, Refusal> {
        self.check_if_match(request.if_match)?;
        let address_version = self.policies.current.address_version;
        if request.policy.as_ref().is_some_and(|policy| policy.address_version != address_version) {
            return Err(Refusal::conflict(
                "a renumber changed the addresses while the policy was checked",
            )
            .with_help("submit it again"));
        }
        if self.policies.queue.len() >= MAX_QUEUE_LENGTH && !request.is_overlapping {
            let message = format!("{MAX_QUEUE_LENGTH} rule changes are already queued");
            return Err(
                Refusal::conflict(message).with_help("`ceview change show` names the cause")
            );
        }
        let retags = self.resolve_retags(&request.retags)?;
        let description = describe_request(request);
        let id = self.save_change(ChangeKind::Policy, actor, description, request.deadline);
        if let Some(policy) = &request.policy {
            self.policies.remember_text(id, policy.text.clone());
        }
        let (policy, is_overlapping) = (request.policy.clone(), request.is_overlapping);
        self.policies.queue.push_back(QueuedRuleChange {
            id,
            policy,
            retags: retags.into(),
            is_overlapping,
        });
        Ok(id)
    }

    pub(crate) fn abort_rule_change(&mut self, id: ChangeId) -> Result<(), Refusal> {
        let Some(index) = self.policies.queue.iter().position(|queued| queued.id == id) else {
            return Err(Refusal::conflict(format!("change {id} has already reached nodes"))
                .with_help("`ceview policy rollback ID` submits an earlier policy again"));
        };
        self.policies.queue.remove(index);
        self.changes.get_mut(id).is_aborting = true;
        self.mark_ended(id);
        Ok(())
    }

    pub(crate) fn advance_rule_changes(&mut self, observer: &mut dyn Observer) {
        loop {
            if let Some(newest) = self.rule_changes.last()
                && (!self.policies.queue.is_empty()
                    || self.is_enforced(newest.generation)
                    || self.now() >= newest.started_at + SEARCH_DELAY)
            {
                self.search_open_flows();
            }
            self.settle_rule_changes();
            // Changes start in saved order, so an overlapping one releases those before it.
            let may_start = self.settings.is_overlapping
                || self.policies.queue.iter().any(|queued| queued.is_overlapping)
                || Gate::PreviousRuleChange
                    .is_open(self.rule_changes.iter().all(RuleChange::are_flows_closed));
            let Some(queued) = self.policies.queue.pop_front_if(|_| may_start) else { return };
            self.start_rule_change(queued, observer);
        }
    }

    /// Drops closed flows, and advances the state of each running change.
    fn settle_rule_changes(&mut self) {
        let mut changes = std::mem::take(&mut self.rule_changes);
        let (mut is_oldest, mut is_enforced) = (true, true);
        changes.retain_mut(|change| {
            if let Exposure::Flows(flows) = &mut change.exposure {
                while flows.last().is_some_and(|flow| !self.is_flow_open(flow, change.generation)) {
                    Arc::make_mut(flows).pop();
                }
            }
            self.check_rules_enforced(change.id, is_enforced);
            is_enforced = self.changes.get(change.id).enforced_unix_ms.is_some();
            // R8 needs no ack from a node that has just gone silent, and so still counts as live.
            // A silent replica is different: its nodes are up, and about to move to another.
            let is_overdue = self.now() >= change.started_at + self.settings.step_timeout;
            is_oldest &= change.are_flows_closed()
                && (is_enforced || is_overdue && self.are_replicas_reporting());
            if is_oldest {
                self.mark_ended(change.id);
            }
            !is_oldest
        });
        self.rule_changes = changes;
    }

    fn start_rule_change(&mut self, queued: QueuedRuleChange, observer: &mut dyn Observer) {
        let previous_rules = self.policies.current.rules.clone();
        if let Some(policy) = queued.policy {
            self.policies.current = policy;
        }
        self.policies.current_id = queued.id;
        let mut draft = Draft::default();
        let mut previous_identities = BTreeMap::new();
        for (node_id, identity) in queued.retags.iter() {
            let node = &self.nodes[*node_id];
            if node.membership != Membership::Removed && node.record.identity != *identity {
                previous_identities.entry(*node_id).or_insert(node.record.identity.clone());
                self.edit_record(&mut draft, Operation::SetIdentity(*node_id, identity.clone()));
                // A peer that has not applied its drop still sees the old tags. Repeating the drop
                // puts it in the audience, so that `enforced` waits for it.
                let peerings = self.nodes[*node_id].peerings.iter();
                for (&peer, _) in peerings.filter(|(_, peering)| peering.is_dropped) {
                    draft.send(peer, Operation::RemovePeer(*node_id));
                }
            }
        }
        let delta = previous_rules.diff(&self.policies.current.rules);
        self.draft_rule_edits(&mut draft, &delta, |node_id| {
            previous_identities.contains_key(&node_id)
        });
        let previous_subjects = previous_identities.iter().map(|(&node_id, identity)| {
            (node_id, Subject { identity, address: self.nodes[node_id].record.addresses.target() })
        });
        self.draft_reclassified_rules(&mut draft, &previous_rules, previous_subjects);
        let generation = self.emit(draft, observer);
        self.mark_started(queued.id, generation);

        if !previous_identities.is_empty()
            || changes_relations(&delta, &previous_rules, &self.policies.current.rules)
        {
            self.prepeering.request(self.now());
        }
        let exposure = if delta.removed.is_empty() && previous_identities.is_empty() {
            Exposure::Flows(Arc::default())
        } else {
            Exposure::Unknown { previous_rules, previous_identities: Arc::new(previous_identities) }
        };
        self.rule_changes.push(RuleChange {
            id: queued.id,
            generation,
            started_at: self.now(),
            exposure,
        });
    }

    /// Sends each class of nodes the part of `delta` that involves it.
    fn draft_rule_edits(
        &self,
        draft: &mut Draft,
        delta: &RuleDelta,
        is_retagged: impl Fn(NodeId) -> bool,
    ) {
        let mut classifier = Classifier::new(delta.removed.iter().chain(&delta.added));
        let mut members: Vec<Vec<NodeId>> = Vec::new();
        let nodes = self.nodes.iter().filter(|node| node.is_active() && !is_retagged(node.id()));
        let (node_ids, subjects): (Vec<_>, Vec<_>) =
            nodes.map(|node| (node.id(), node.record.as_subject())).unzip();
        for (node_id, class) in node_ids.into_iter().zip(classifier.classify_all(&subjects)) {
            members.resize_with(members.len().max(class as usize + 1), Vec::new);
            members[class as usize].push(node_id);
        }
        let (removed, added) = (RuleIndex::new(&delta.removed), RuleIndex::new(&delta.added));
        for (class, node_ids) in (0..).zip(members) {
            let delta = RuleDelta {
                removed: removed.list_rules(classifier.iter_selectors(class)),
                added: added.list_rules(classifier.iter_selectors(class)),
            };
            if !delta.is_empty() {
                draft.send_shared(node_ids, Operation::EditRules(Arc::new(delta)));
            }
        }
    }

    /// Sends new rules to nodes whose own attributes changed along with the policy.
    /// `previous_subjects` are those nodes as `previous_rules` saw them.
    pub(crate) fn draft_reclassified_rules<'a>(
        &self,
        draft: &mut Draft,
        previous_rules: &RuleSet,
        previous_subjects: impl ExactSizeIterator<Item = (NodeId, Subject<'a>)>,
    ) {
        if previous_subjects.len() == 0 {
            return;
        }
        let (previous_rules, rules) =
            (previous_rules.as_slice(), self.policies.current.rules.as_slice());
        let mut classifier = Classifier::new(previous_rules.iter().chain(rules));
        let mut members: BTreeMap<(u32, u32), Vec<NodeId>> = BTreeMap::new();
        for (node_id, previous) in previous_subjects {
            let subject = self.nodes[node_id].record.as_subject();
            let classes = (classifier.classify(previous), classifier.classify(subject));
            members.entry(classes).or_default().push(node_id);
        }
        let (previous_index, index) = (RuleIndex::new(previous_rules), RuleIndex::new(rules));
        for ((previous_class, class), node_ids) in members {
            let previous =
                RuleSet::from(previous_index.list_rules(classifier.iter_selectors(previous_class)));
            let delta = previous.diff(&index.list_rules(classifier.iter_selectors(class)).into());
            if !delta.is_empty() {
                draft.send_shared(node_ids, Operation::EditRules(Arc::new(delta)));
            }
        }
    }
}

/// Returns whether `delta` relates or separates a pair of groups, rather than editing services.
fn changes_relations(delta: &RuleDelta, previous: &RuleSet, current: &RuleSet) -> bool {
    let is_new_to = |rules: &RuleSet, rule: &Rule| {
        let groups = (&rule.source, &rule.destination);
        rules.as_slice().binary_search_by(|it| (&it.source, &it.destination).cmp(&groups)).is_err()
    };
    delta.added.iter().any(|rule| is_new_to(previous, rule))
        || delta.removed.iter().any(|rule| is_new_to(current, rule))
}

fn describe_request(request: &PolicyRequest) -> String {
    let policy = request.policy.as_ref();
    let rule_count = policy.map(|it| format_quantity(it.rules.as_slice().len(), "rule"));
    let rules = rule_count.map(|count| format!("apply a policy of {count}"));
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
