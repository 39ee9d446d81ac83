//! Holds each rule change open while a removed flow can pass (R6-R9).

mod barriers;
mod drafts;
mod flow_index;
mod forecast;
mod lost_flows;
mod open_flows;
mod queue;
mod rule_edits;
mod service_lookup;
mod silent_pairs;

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{ChangeId, Generation, Identity, NodeId, RuleSet, Subject};
use serde::{Deserialize, Serialize};

use self::barriers::Barriers;
pub(crate) use self::drafts::draft_readdressed_rules;
use self::drafts::{changes_relations, draft_retags, draft_rule_edits};
pub(crate) use self::flow_index::OpenFlowIndex;
pub(crate) use self::forecast::list_offline_pairs;
use self::queue::QueueReview;
pub(crate) use self::queue::{Blocker, RuleQueue};
use self::rule_edits::draft_reclassified_rules;
pub(crate) use self::rule_edits::list_holders;
use self::silent_pairs::SilentPairs;
use crate::clock::SWEEP_INTERVAL;
use crate::common::Common;
use crate::generations::Draft;
use crate::invariant::ensure;
use crate::node_map::iter_ids;
use crate::policy_store::QueuedRuleChange;
use crate::{Behavior, Observer};
use crate::{ClusterTime, Gate, InvariantError, OpenFlow, PendingResponse, ResponseKind};

type Identities = BTreeMap<NodeId, Arc<Identity>>;

/// A rule change that has started and is not complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RuleChange {
    pub id: ChangeId,
    pub generation: Generation,
    pub started_at: ClusterTime,
    exposure: Exposure,
    /// Only a suspected instance can pass what this change or an earlier one removed (R33).
    #[serde(with = "ceview_model::encoding::added")]
    pub is_provisional: bool,
}

/// The traffic that a change removed and that may still flow.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Exposure {
    /// Not searched for yet.
    Unknown {
        previous_rules: Arc<RuleSet>,
        previous_identities: Arc<Identities>,
        /// The rules that the change led to, once a later change has replaced them.
        #[serde(with = "ceview_model::encoding::added")]
        rules: Option<Arc<RuleSet>>,
    },
    /// The search has put the flows into [`SilentPairs`]. The list is always empty, and keeps the
    /// position of a field of release 0.2.0.
    Flows(Arc<Vec<OpenFlow>>),
}

impl RuleChange {
    fn is_searched(&self) -> bool {
        matches!(self.exposure, Exposure::Flows(_))
    }

    /// Returns `None` once the change has been searched.
    fn get_previous_identities(&self) -> Option<&Identities> {
        match &self.exposure {
            Exposure::Unknown { previous_identities, .. } => Some(previous_identities),
            Exposure::Flows(_) => None,
        }
    }
}

/// The rule changes that have started and are not complete, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RuleChanges {
    open: Vec<RuleChange>,
    #[serde(with = "ceview_model::encoding::added")]
    silent_pairs: SilentPairs,
    #[serde(with = "ceview_model::encoding::added")]
    pub barriers: Barriers,
    #[serde(with = "ceview_model::encoding::added")]
    review: Option<QueueReview>,
    #[serde(with = "ceview_model::encoding::added")]
    next_provisional_check_at: ClusterTime,
}

impl RuleChanges {
    pub fn iter(&self) -> impl Iterator<Item = &RuleChange> {
        self.open.iter()
    }

    /// Counts the changes before the oldest one of which a removed flow can pass (R8).
    pub fn count_closed(&self) -> usize {
        let oldest_removal = self.silent_pairs.find_oldest_removal();
        let is_closed = |change: &&RuleChange| {
            Gate::RemovedFlows.is_open(
                change.is_searched()
                    && oldest_removal.is_none_or(|oldest| change.generation < oldest),
            )
        };
        self.iter().take_while(is_closed).count()
    }

    /// Marks the changes that have become provisional. That can read every pair, so it is done once in
    /// each [`SWEEP_INTERVAL`], and whenever `is_urgent` is set.
    pub fn mark_provisional(&mut self, is_urgent: bool, common: &Common) {
        if !common.version.supports(Behavior::ProvisionalChanges)
            || !is_urgent && common.now() < self.next_provisional_check_at
        {
            return;
        }
        self.next_provisional_check_at = common.now() + SWEEP_INTERVAL;
        for change in self.open.iter_mut().skip_while(|change| change.is_provisional) {
            let mut lagging = self.silent_pairs.iter_lagging_pairs(change.generation, common);
            if !change.is_searched() || lagging.next().is_some() {
                return;
            }
            change.is_provisional = true;
        }
    }

    pub fn find_open(&self, id: ChangeId) -> Option<&RuleChange> {
        Some(&self.open[self.open.binary_search_by_key(&id, |change| change.id).ok()?])
    }

    /// Opens the change `started`, which replaces `previous_rules` with `rules`, and publishes its
    /// generation. The flag says whether it relates or separates nodes, so that peerings have to follow.
    pub fn start_change(
        &mut self,
        started: &QueuedRuleChange,
        previous_rules: Arc<RuleSet>,
        rules: &RuleSet,
        common: &mut Common,
        observer: &mut dyn Observer,
    ) -> (Generation, bool) {
        let mut draft = Draft::default();
        let identities = draft_retags(&mut draft, &started.retags, common);
        let delta = previous_rules.diff(rules);
        let has_retags = !identities.is_empty();
        draft_rule_edits(&mut draft, &delta, common, identities.keys().copied());
        if has_retags {
            let subjects = identities.iter().map(|(&node_id, &identity)| {
                let previous = common.members[node_id].record.as_subject();
                ([node_id], previous, Subject { identity, ..previous })
            });
            draft_reclassified_rules(&mut draft, [&previous_rules, rules], &delta, subjects);
        }
        let affects_peerings = has_retags || changes_relations(&delta, &previous_rules, rules);
        if (has_retags || !delta.added.is_empty())
            && common.version.supports(Behavior::ExactRemovedFlows)
            && self.iter().all(RuleChange::is_searched)
        {
            self.barriers.insert_offline_pairs(
                &previous_rules,
                &self.silent_pairs,
                common,
                observer,
            );
        }
        if let Some(RuleChange { exposure: Exposure::Unknown { rules, .. }, .. }) =
            self.open.last_mut()
        {
            *rules = Some(previous_rules.clone());
        }
        let exposure = if delta.removed.is_empty() && !has_retags {
            Exposure::Flows(Arc::default())
        } else {
            let get_previous = |id| (id, common.members[id].record.identity.clone());
            let previous_identities = Arc::new(identities.into_keys().map(get_previous).collect());
            Exposure::Unknown { previous_rules, previous_identities, rules: None }
        };
        let (generation, started_at) = (common.publish(draft, observer), common.now());
        let id = started.id;
        self.open.push(RuleChange { id, generation, started_at, exposure, is_provisional: false });
        if has_retags || self.silent_pairs.has_service_of(&delta.added) {
            self.forget_allowed_flows(rules, common);
        }
        (generation, affects_peerings)
    }

    pub fn remove_oldest(&mut self) {
        self.open.remove(0);
    }

    /// Lists the ends of the flows that keep change `id` open, and the reachable nodes that have
    /// not acknowledged it. `covers_earlier` extends its deadline to the flows of earlier changes.
    pub fn list_pending_responses(
        &self,
        id: ChangeId,
        flows: &OpenFlowIndex,
        covers_earlier: bool,
        common: &Common,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> Vec<PendingResponse> {
        let Some(&RuleChange { generation, started_at, .. }) = self.find_open(id) else {
            return Vec::new();
        };
        let covered_ends = flows.list_ends(generation, covers_earlier);
        let reachable = common.generations.get_pending(generation) & common.members.reachable();
        let build_response = |node_id: NodeId| {
            let response = PendingResponse::new(node_id, ResponseKind::Ack, started_at);
            if covered_ends.contains(node_id.0) {
                response
            } else {
                response.exempt_from_deadline()
            }
        };
        let awaited = reachable | flows.list_all_ends(generation);
        iter_ids(&awaited).filter(|&id| is_included(id)).map(build_response).collect()
    }

    pub fn check_invariants(&self) -> Result<(), InvariantError> {
        for (earlier, later) in self.iter().zip(self.iter().skip(1)) {
            let id = earlier.id;
            ensure!(
                id < later.id && earlier.generation < later.generation,
                "rule change {id} is out of order"
            );
            ensure!(
                !matches!(earlier.exposure, Exposure::Unknown { rules: None, .. }),
                "rule change {id} has lost the rules to search"
            );
        }
        Ok(())
    }
}
