//! Holds each rule change open while a removed flow can pass (R6-R9).

mod drafts;

mod flow_index;
mod open_flows;
mod rule_edits;
mod silent_pairs;

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::model::{ChangeId, Generation, Identity, NodeId, RuleSet, Subject};
use serde::{Deserialize, Serialize};

pub(crate) use self::drafts::draft_readdressed_rules;
use self::drafts::{changes_relations, draft_retags, draft_rule_edits};
pub(crate) use self::flow_index::OpenFlowIndex;
use self::rule_edits::draft_reclassified_rules;
use self::silent_pairs::SilentPairs;
use crate::common::Common;
use crate::generations::Draft;
use crate::node_map::iter_ids;
use crate::policy_store::QueuedRuleChange;
use crate::{ClusterTime, OpenFlow, PendingResponse, ResponseKind};

type Identities = BTreeMap<NodeId, Arc<Identity>>;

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
    /// Not searched for yet.
    Unknown {
        previous_rules: Arc<RuleSet>,
        previous_identities: Arc<Identities>,
        /// The rules that the change led to, once a later change has replaced them.
        #[serde(with = "ceview_model::encoding::added")]
        rules: Option<Arc<RuleSet>>,
    },
    /// Empty from version 4, where the search puts the flows into [`SilentPairs`]. Before that, a
    /// superset of the open flows, which shrinks from its end.
    Flows(Arc<Vec<OpenFlow>>),
}

impl RuleChange {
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
}

impl RuleChanges {
    pub fn iter(&self) -> impl Iterator<Item = &RuleChange> {
        self.open.iter()
    }

    /// Counts the changes before the oldest one of which a removed flow can pass (R8).
    pub fn count_closed(&self) -> usize {
        let oldest_removal = self.silent_pairs.find_oldest_removal();
        let is_closed = |change: &&RuleChange| {
            (matches!(&change.exposure, Exposure::Flows(flows) if flows.is_empty())
                && oldest_removal.is_none_or(|oldest| change.generation < oldest))
        };
        self.iter().take_while(is_closed).count()
    }

    /// Returns whether [`Self::count_known_closed`] counts every change, with one pass over the pairs.
    pub fn are_known_flows_closed(&self, common: &Common) -> bool {
        self.count_closed() == self.open.len()
            || !common.version.precedes_version_5()
                && self.iter().all(|it| it.get_previous_identities().is_none())
                && !self.silent_pairs.has_lagging_pair(common.generations.head().generation, common)
    }

    /// Opens the change that replaces `previous_rules` with `rules`, and returns its generation.
    /// The flag says whether it relates or separates nodes, so that peerings have to follow.
    pub fn draft_start(
        &mut self,
        queued: &QueuedRuleChange,
        previous_rules: Arc<RuleSet>,
        rules: &RuleSet,
        common: &Common,
    ) -> (Draft, bool) {
        let mut draft = Draft::default();
        let identities = draft_retags(&mut draft, &queued.retags, common);
        let delta = previous_rules.diff(rules);
        draft_rule_edits(&mut draft, &delta, common, identities.keys().copied());
        if !identities.is_empty() {
            let subjects = identities.iter().map(|(&node_id, &identity)| {
                let previous = common.members[node_id].record.as_subject();
                ([node_id], previous, Subject { identity, ..previous })
            });
            draft_reclassified_rules(&mut draft, [&previous_rules, rules], &delta, subjects);
        }
        let affects_peerings =
            !identities.is_empty() || changes_relations(&delta, &previous_rules, rules);
        if let Some(RuleChange { exposure: Exposure::Unknown { rules, .. }, .. }) =
            self.open.last_mut()
        {
            *rules = Some(previous_rules.clone());
        }
        let exposure = if delta.removed.is_empty() && identities.is_empty() {
            Exposure::Flows(Arc::default())
        } else {
            let get_previous = |id| (id, common.members[id].record.identity.clone());
            let previous_identities = Arc::new(identities.into_keys().map(get_previous).collect());
            Exposure::Unknown { previous_rules, previous_identities, rules: None }
        };
        let (generation, started_at) = (common.generations.get_next_generation(), common.now());
        self.open.push(RuleChange { id: queued.id, generation, started_at, exposure });
        (draft, affects_peerings)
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
        let Ok(index) = self.open.binary_search_by_key(&id, |change| change.id) else {
            return Vec::new();
        };
        let RuleChange { generation, started_at, .. } = self.open[index];
        let covered_ends = flows.list_ends(generation, covers_earlier);
        let reachable = common.generations.get_pending(generation) & common.members.reachable();
        let build_response = |node_id: NodeId| {
            let response = PendingResponse::new(node_id, ResponseKind::Ack, started_at);
            if covered_ends.contains(node_id.0) {
                response
            } else {
                response.exempt_from_deadline(common.version)
            }
        };
        let awaited = reachable | flows.list_all_ends(generation);
        iter_ids(&awaited).filter(|&id| is_included(id)).map(build_response).collect()
    }
}
