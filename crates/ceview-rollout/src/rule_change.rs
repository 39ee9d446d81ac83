//! Holds each rule change open while a removed flow can pass (R6-R9).

mod barriers;
mod drafts;
mod flow_index;
mod forecast;
mod lagging_pairs;
mod lost_flows;
mod open_flows;
mod queue;
mod rule_edits;
mod service_lookup;
mod shared_search;
mod silent_pairs;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ceview_model::{ChangeId, Generation, Identity, NodeId, RuleDelta, RuleSet, Subject};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use self::barriers::Barriers;
pub(crate) use self::drafts::draft_readdressed_rules;
use self::drafts::{changes_relations, draft_retags, draft_rule_edits};
pub(crate) use self::flow_index::OpenFlowIndex;
pub(crate) use self::forecast::list_offline_pairs;
use self::lagging_pairs::PairSearch;
pub(crate) use self::lagging_pairs::list_lagging_candidates;
pub(crate) use self::lost_flows::iter_unsynced_nodes;
use self::queue::QueueReview;
pub(crate) use self::queue::{Blocker, QueueContext, RuleQueue};
use self::rule_edits::draft_reclassified_rules;
pub(crate) use self::rule_edits::list_holders;
use self::silent_pairs::SilentPairs;
use crate::clock::SWEEP_INTERVAL;
use crate::common::Common;
use crate::generations::Draft;
use crate::invariant::ensure;
use crate::node_map::iter_ids;
use crate::parts::PartSet;
use crate::stages::RuleEdits;
use crate::{Behavior, Change, Observer, PartName};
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
    /// Its own part, and those whose verdicts its retags change.
    #[serde(with = "ceview_model::encoding::added")]
    pub parts: PartSet,
    /// A node that lacks the change can deny a flow that it allows.
    #[serde(with = "ceview_model::encoding::added")]
    pub has_additions: bool,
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
        /// If the change has several parts, the previous rules of each, in the same order.
        #[serde(with = "ceview_model::encoding::added")]
        previous_part_rules: Vec<Arc<RuleSet>>,
        /// As in [`StageEffect`].
        #[serde(with = "ceview_model::encoding::added")]
        closed_destinations: Arc<RoaringBitmap>,
        /// Set once a slice of the search has put its flows into [`SilentPairs`]. The changes that have
        /// one share it.
        #[serde(with = "ceview_model::encoding::added")]
        search: Option<Arc<PairSearch>>,
    },
    /// The search has put the flows into [`SilentPairs`]. The list is always empty, and keeps the
    /// position of a field of release 0.2.0.
    Flows(Arc<Vec<OpenFlow>>),
}

impl RuleChange {
    fn is_searched(&self) -> bool {
        matches!(self.exposure, Exposure::Flows(_))
    }

    fn get_search(&self) -> Option<&PairSearch> {
        match &self.exposure {
            Exposure::Unknown { search, .. } => search.as_deref(),
            Exposure::Flows(_) => None,
        }
    }

    /// Returns the rules before and after this change, which must not have been searched.
    fn get_rule_sets<'a>(&'a self, current_rules: &'a RuleSet) -> [&'a RuleSet; 2] {
        let Exposure::Unknown { previous_rules, rules, .. } = &self.exposure else {
            unreachable!("rule change {} has been searched", self.id);
        };
        [previous_rules, rules.as_deref().unwrap_or(current_rules)]
    }

    /// Returns `None` once the change has been searched.
    fn get_previous_identities(&self) -> Option<&Identities> {
        match &self.exposure {
            Exposure::Unknown { previous_identities, .. } => Some(previous_identities),
            Exposure::Flows(_) => None,
        }
    }
}

/// A change that leaves the queue, or a step of a staged one.
pub(crate) struct RuleStart<'a> {
    pub id: ChangeId,
    pub retags: &'a [(NodeId, Arc<Identity>)],
    pub parts: PartSet,
    /// The rules of all parts before and after the change, and their difference.
    pub previous_rules: Arc<RuleSet>,
    pub rules: &'a RuleSet,
    pub delta: RuleDelta,
    /// As in [`Exposure::Unknown`].
    pub previous_part_rules: Vec<Arc<RuleSet>>,
    pub stage: StageEffect,
}

/// What a [`RuleStart`] does to staged changes (R38).
#[derive(Default)]
pub(crate) struct StageEffect {
    pub edits: RuleEdits,
    /// `edits` can give a node a rule that the union had before. They also repeat rules that it has.
    pub has_additions: bool,
    /// Both versions of the change stay in force, so it removes nothing yet.
    pub is_intermediate: bool,
    /// The nodes that have stopped accepting the removed rules in an earlier step.
    pub closed_destinations: RoaringBitmap,
}

/// The rule changes of all parts that have started and are not complete, in the order of their generations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RuleChanges {
    open: Vec<RuleChange>,
    #[serde(with = "ceview_model::encoding::added")]
    silent_pairs: SilentPairs,
    #[serde(with = "ceview_model::encoding::added")]
    pub barriers: Barriers,
    #[serde(with = "ceview_model::encoding::added")]
    reviews: imbl::OrdMap<PartName, Arc<QueueReview>>,
    #[serde(with = "ceview_model::encoding::added")]
    next_provisional_check_at: ClusterTime,
    /// Those of the rule changes that a node may lack, complete ones included.
    #[serde(with = "ceview_model::encoding::added")]
    pub generations: imbl::OrdSet<Generation>,
    /// Set while a search has further slices: when the next one is due.
    #[serde(with = "ceview_model::encoding::added")]
    next_slice_at: Option<ClusterTime>,
    /// The last entry has left closed pairs in `silent_pairs`.
    #[serde(with = "ceview_model::encoding::added")]
    has_closed_pairs: bool,
}

impl RuleChanges {
    pub fn iter(&self) -> impl Iterator<Item = &RuleChange> {
        self.open.iter()
    }

    pub fn has_unsearched_change(&self) -> bool {
        !self.iter().all(RuleChange::is_searched)
    }

    /// Returns, for each change, whether no flow can pass that it or an earlier change removed from one of
    /// its parts (R8).
    pub fn list_closed(&self) -> Vec<bool> {
        let mut held_parts = BTreeSet::new();
        let check_change = |change| {
            let &RuleChange { generation, ref parts, .. } = change;
            for part in parts.iter() {
                if !held_parts.contains(part)
                    && (!change.is_searched() || self.silent_pairs.has_removal(part, generation))
                {
                    held_parts.insert(part);
                }
            }
            Gate::RemovedFlows.is_open(parts.iter().all(|part| !held_parts.contains(part)))
        };
        self.open.iter().map(check_change).collect()
    }

    /// Marks the changes that have become provisional. That can read every pair, so it is done once in
    /// each [`SWEEP_INTERVAL`], and whenever `is_urgent` is set.
    pub fn mark_provisional(&mut self, is_urgent: bool, common: &Common) {
        if !common.version.supports(Behavior::ProvisionalChanges)
            || self.has_closed_pairs
            || !is_urgent && common.now() < self.next_provisional_check_at
        {
            return;
        }
        self.next_provisional_check_at = common.now() + SWEEP_INTERVAL;
        let mut held_parts = BTreeSet::new();
        for change in self.open.iter_mut().filter(|change| !change.is_provisional) {
            for part in change.parts.chunks(1) {
                let mut lagging =
                    self.silent_pairs.iter_lagging_pairs(change.generation, part, common);
                if !held_parts.contains(&part[0])
                    && (!change.is_searched() || lagging.next().is_some())
                {
                    held_parts.insert(part[0].clone());
                }
            }
            change.is_provisional = change.parts.iter().all(|part| !held_parts.contains(part));
        }
    }

    pub fn find_open(&self, change: &Change) -> Option<&RuleChange> {
        let index = self.open.binary_search_by_key(&change.generation?, |it| it.generation).ok()?;
        Some(&self.open[index]).filter(|it| it.id == change.id)
    }

    /// Opens the change of `start`, and publishes its generation. The flag says whether it relates or
    /// separates nodes, so that peerings have to follow.
    pub fn start_change(
        &mut self,
        start: RuleStart<'_>,
        common: &mut Common,
        observer: &mut dyn Observer,
    ) -> (Generation, bool) {
        let RuleStart {
            id,
            retags,
            parts,
            previous_rules,
            rules,
            delta,
            previous_part_rules,
            stage,
        } = start;
        let mut draft = Draft::default();
        let identities = draft_retags(&mut draft, retags, common);
        let has_retags = !identities.is_empty();
        draft_rule_edits(&mut draft, &delta, common, identities.keys().copied());
        if has_retags {
            let subjects = identities.iter().map(|(&node_id, &identity)| {
                let previous = common.members[node_id].record.as_subject();
                ([node_id], previous, Subject { identity, ..previous })
            });
            draft_reclassified_rules(&mut draft, [&previous_rules, rules], &delta, subjects);
        }
        let has_additions = common.version.supports(Behavior::EnforcedAdditions)
            && (has_retags || !delta.added.is_empty() || stage.has_additions);
        draft.append_rule_edits(stage.edits);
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
            rules.get_or_insert_with(|| previous_rules.clone());
        }
        let exposure = if delta.removed.is_empty() && !has_retags {
            Exposure::Flows(Arc::default())
        } else {
            let get_previous = |id| (id, common.members[id].record.identity.clone());
            let previous_identities = Arc::new(identities.into_keys().map(get_previous).collect());
            Exposure::Unknown {
                previous_rules,
                previous_identities,
                rules: None,
                previous_part_rules,
                closed_destinations: Arc::new(stage.closed_destinations),
                search: None,
            }
        };
        let (generation, started_at) = (common.publish(draft, observer), common.now());
        // The review of a queue is valid only for the removals of its parts, and for the current tags.
        for part in parts.iter().chain([&PartName::MAIN]) {
            self.reviews.remove(part);
        }
        if has_retags {
            self.reviews.clear();
        }
        let change = RuleChange {
            id,
            generation,
            started_at,
            exposure,
            is_provisional: false,
            parts,
            has_additions,
        };
        self.open.extend((!stage.is_intermediate).then_some(change));
        if common.version.supports(Behavior::EnforcedBacklogs) {
            let oldest = common.generations.find_oldest_pending().unwrap_or(generation);
            self.generations.insert(generation);
            while self.generations.get_min().is_some_and(|&it| it < oldest) {
                self.generations.remove_min();
            }
        }
        if has_retags || self.silent_pairs.has_service_of(&delta.added) {
            self.forget_allowed_flows(rules, common);
        }
        (generation, affects_peerings)
    }

    /// Sets the barriers of a large outage ahead of the next change, one slice at a time (R23).
    pub fn examine_outage(
        &mut self,
        rules: &RuleSet,
        common: &Common,
        observer: &mut dyn Observer,
    ) {
        if common.version.supports(Behavior::SlicedBarriers) && !self.has_unsearched_change() {
            self.barriers.insert_outage_pairs(rules, &self.silent_pairs, common, observer);
        }
    }

    pub fn remove(&mut self, id: ChangeId) {
        self.open.remove(self.open.iter().position(|it| it.id == id).expect("the change is open"));
    }

    /// Lists the ends of the flows that keep `change` open, and the reachable nodes that have
    /// not acknowledged it. `covers_earlier` extends its deadline to the flows of earlier changes.
    pub fn list_pending_responses(
        &self,
        change: &Change,
        flows: &OpenFlowIndex,
        covers_earlier: bool,
        common: &Common,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> Vec<PendingResponse> {
        let Some(&RuleChange { generation, started_at, ref parts, .. }) = self.find_open(change)
        else {
            return Vec::new();
        };
        let covered_ends = flows.list_ends(generation, if covers_earlier { parts } else { &[] });
        let reachable = common.generations.get_pending(generation) & common.members.reachable();
        let build_response = |node_id: NodeId| {
            let response = PendingResponse::new(node_id, ResponseKind::Ack, started_at);
            if covered_ends.contains(node_id.0) {
                response
            } else {
                response.exempt_from_deadline()
            }
        };
        let awaited = reachable | flows.list_all_ends(generation, parts);
        iter_ids(&awaited).filter(|&id| is_included(id)).map(build_response).collect()
    }

    pub fn check_invariants(&self) -> Result<(), InvariantError> {
        for (earlier, later) in self.iter().zip(self.iter().skip(1)) {
            let id = earlier.id;
            ensure!(
                earlier.generation < later.generation
                    && (id < later.id || earlier.parts[0] != later.parts[0]),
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
