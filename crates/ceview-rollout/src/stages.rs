//! Rule changes of which both versions are in force, each for some destinations (R38,
//! `journal/staged-changes.md`).
//!
//! Such a change stays in its part's queue, and the union of the parts has the rules of both versions.
//! Peerings, barriers and the search for removed flows read only that union. A destination is not given the
//! rules of the version that it is not on, so its filter decides, and only it can close a [`StagedExposure`].

mod exposures;
mod former_access;
mod restrictions;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ceview_model::{ChangeId, Generation, NodeId, Rule, RuleDelta, subtract_services};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

pub(crate) use self::exposures::{Removal, RemovalOrigin, StagedExposure};
pub(crate) use self::former_access::{FormerAccess, FormerAccessLog, widen_networks};
use self::restrictions::StagedRules;
pub(crate) use self::restrictions::{
    RuleEdits, StageUpdate, count_narrowed_rules, select_destinations, select_matching_nodes,
};
use crate::common::Common;
use crate::rule_change::list_lagging_candidates;
use crate::{ClusterTime, Gate, PartName};

/// How a rule change waits for its operator. The default does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staging {
    /// Every node keeps the old rules until `Action::Advance` selects it.
    pub is_staged: bool,
    /// The change is aborted this long after its start, unless `Action::Confirm` comes first.
    pub revert_after: Option<Duration>,
}

impl Staging {
    pub fn is_enabled(self) -> bool {
        self != Self::default()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stage {
    pub id: ChangeId,
    /// The difference between the two versions of the part.
    pub rules: Arc<RuleDelta>,
    /// The version of the nodes outside `exceptions`, and so of those that enroll later.
    is_advanced_by_default: bool,
    exceptions: RoaringBitmap,
    /// A superset of the nodes that have been on the new version. `None` stands for all.
    once_advanced: Option<RoaringBitmap>,
    pub revert_at: Option<ClusterTime>,
    /// The generations that may have taken a staged service from a destination, oldest first. All but
    /// the last are dropped once no node lacks them.
    generations: Vec<Generation>,
}

impl Stage {
    pub fn new(id: ChangeId, rules: Arc<RuleDelta>, staging: Staging, now: ClusterTime) -> Self {
        Self {
            id,
            rules,
            is_advanced_by_default: !staging.is_staged,
            exceptions: RoaringBitmap::new(),
            once_advanced: staging.is_staged.then(RoaringBitmap::new),
            revert_at: staging.revert_after.map(|duration| now + duration),
            generations: Vec::new(),
        }
    }

    pub fn is_advanced(&self, node_id: NodeId) -> bool {
        self.is_advanced_by_default != self.exceptions.contains(node_id.0)
    }

    pub fn iter_exceptions(&self) -> impl Iterator<Item = NodeId> {
        self.exceptions.iter().map(NodeId)
    }

    pub fn are_all_advanced(&self) -> bool {
        self.is_advanced_by_default && self.exceptions.is_empty()
    }

    /// Returns those of `nodes` that are on the new version, or on the old one.
    pub fn select_side(&self, nodes: &RoaringBitmap, is_advanced: bool) -> RoaringBitmap {
        match is_advanced == self.is_advanced_by_default {
            true => nodes - &self.exceptions,
            false => nodes & &self.exceptions,
        }
    }

    /// Puts `nodes` on the new or the old version. `None` stands for all, later ones included.
    pub fn set_side(&mut self, nodes: Option<&RoaringBitmap>, is_advanced: bool) {
        if is_advanced {
            self.once_advanced = self.once_advanced.take().zip(nodes).map(|it| it.0 | it.1);
        }
        match nodes {
            None => (self.is_advanced_by_default, self.exceptions) = (is_advanced, [].into()),
            Some(nodes) if is_advanced == self.is_advanced_by_default => self.exceptions -= nodes,
            Some(nodes) => self.exceptions |= nodes,
        }
    }

    /// Returns those of `nodes` that have never been on the new version.
    pub fn select_never_advanced(&self, nodes: &RoaringBitmap) -> RoaringBitmap {
        self.once_advanced.as_ref().map(|advanced| nodes - advanced).unwrap_or_default()
    }

    /// Returns the rules that only the new version has, or only the old one.
    pub fn get_rules_of(&self, is_advanced: bool) -> &[Rule] {
        if is_advanced { &self.rules.added } else { &self.rules.removed }
    }

    pub fn iter_rules(&self) -> impl Iterator<Item = &Rule> {
        self.rules.added.iter().chain(&self.rules.removed)
    }

    /// Returns whether one of `rules` shares a port with a rule that only one version has.
    pub fn has_service_of(&self, rules: &[Rule]) -> bool {
        let staged = Vec::from_iter(self.iter_rules().map(|rule| rule.service));
        subtract_services(staged.clone(), rules.iter().map(|rule| rule.service).collect())
            != subtract_services(staged, Vec::new())
    }

    pub fn record_generation(&mut self, generation: Generation, common: &Common) {
        self.generations.retain(|&it| !common.generations.get_pending(it).is_empty());
        self.generations.push(generation);
    }

    /// Returns a superset of the nodes that may accept a flow which their version denies.
    pub fn list_lagging_nodes(&self, common: &Common) -> RoaringBitmap {
        let last = self.generations.last().filter(|_| !Gate::StagedDestination.is_removed());
        let candidates = last.map(|&it| list_lagging_candidates(it, common));
        candidates.map(|nodes| nodes | self.list_pending_nodes(common)).unwrap_or_default()
    }

    pub fn list_pending_nodes(&self, common: &Common) -> RoaringBitmap {
        let pending = self.generations.iter().map(|&it| common.generations.get_pending(it));
        roaring::MultiOps::union(pending)
    }
}

/// The started stages. A part has at most one, which is the only change in its queue.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stages {
    by_part: imbl::OrdMap<PartName, Arc<Stage>>,
    /// They can outlast their stage.
    pub exposures: Vec<Arc<StagedExposure>>,
    #[serde(skip)]
    rules: Arc<OnceLock<StagedRules>>,
}

impl Stages {
    pub fn is_empty(&self) -> bool {
        self.by_part.is_empty()
    }

    pub fn get(&self, part: &PartName) -> Option<&Stage> {
        self.by_part.get(part).map(Arc::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&PartName, &Stage)> {
        self.by_part.iter().map(|(part, stage)| (part, &**stage))
    }

    /// The caller must not change its `rules`. [`Self::insert`] does that.
    pub fn get_mut(&mut self, part: &PartName) -> &mut Stage {
        Arc::make_mut(self.by_part.get_mut(part).expect("the part has a stage"))
    }

    pub fn insert(&mut self, part: PartName, stage: Stage) {
        self.by_part.insert(part, Arc::new(stage));
        self.rules = Arc::default();
    }

    pub fn remove(&mut self, part: &PartName) -> Arc<Stage> {
        self.rules = Arc::default();
        self.by_part.remove(part).expect("the part has a stage")
    }

    pub fn delete_node(&mut self, node_id: NodeId) {
        self.replace_exception(node_id, None);
    }

    /// Puts `successor` on the versions of the node that it replaces.
    pub fn transfer_sides(&mut self, replaced: NodeId, successor: NodeId) {
        self.replace_exception(replaced, Some(successor));
    }

    fn replace_exception(&mut self, node_id: NodeId, successor: Option<NodeId>) {
        let stages = self.iter().filter(|(_, stage)| stage.exceptions.contains(node_id.0));
        for part in Vec::from_iter(stages.map(|(part, _)| part.clone())) {
            let Stage { exceptions, once_advanced, .. } = self.get_mut(&part);
            exceptions.remove(node_id.0);
            for nodes in once_advanced.iter_mut().chain([exceptions]) {
                nodes.extend(successor.map(|it| it.0));
            }
        }
    }
}
