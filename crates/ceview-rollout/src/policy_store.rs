//! The policy in force, the queue behind it, and its history. The queue and the history hold only
//! differences, and nothing here parses a policy (R23, `journal/policy-store.md`).

mod edits;
mod history;
mod holder_index;
mod texts;

use std::sync::{Arc, OnceLock};

use ceview_model::{ChangeId, Identity, NodeId, Rule, RuleDelta, RuleSet, Subject};
use ceview_policy::{Compiler, TextPatch};
use serde::{Deserialize, Serialize};

pub use self::edits::TextEdit;
use self::history::Retag;
pub use self::history::{PolicyVersion, VersionEntry, VersionState};
pub(crate) use self::holder_index::HolderIndex;
pub(crate) use self::texts::{TextId, TextLog};
use crate::common::Common;
use crate::invariant::ensure;
use crate::membership::Members;
use crate::rule_change::RuleQueue;
use crate::{
    Behavior, CompiledPolicy, FormatVersion, InvariantError, PartName, PolicyEdit, Refusal,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct QueuedRuleChange {
    pub id: ChangeId,
    /// The difference from the rules that the changes before it leave. `None` keeps their policy.
    pub rules: Option<Arc<RuleDelta>>,
    pub retags: Arc<[(NodeId, Arc<Identity>)]>,
    pub is_overlapping: bool,
    pub is_serial: bool,
    pub version: Arc<PolicyVersion>,
    #[serde(with = "ceview_model::encoding::added")]
    pub staging: crate::Staging,
}

impl QueuedRuleChange {
    /// Returns whether `rules` lack a rule that this change adds, or have one that it removes.
    pub fn is_undone_by(&self, rules: &RuleSet) -> bool {
        let is_present = |rule| rules.as_slice().binary_search(rule).is_ok();
        self.rules.as_ref().is_some_and(|delta| {
            !delta.added.iter().all(is_present) || delta.removed.iter().any(is_present)
        })
    }
}

/// What one rule change does to the rules and identities that the changes before it leave.
pub struct PolicyStep {
    /// `None` for a request that is not saved yet.
    pub queued_id: Option<ChangeId>,
    pub rules: Arc<RuleDelta>,
    pub retags: Arc<[(NodeId, Arc<Identity>)]>,
    /// The destinations to which a step of a staged change applies. `None` stands for all.
    pub destinations: Option<Arc<roaring::RoaringBitmap>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PolicyStore {
    current: CompiledPolicy,
    /// The newest rule change that has started.
    current_id: ChangeId,
    current_text: TextId,
    queue: RuleQueue,
    /// The policy that the queue leaves, if a change in it has rules.
    saved: Option<CompiledPolicy>,
    /// Increases with each change to the current or the queued policies.
    revision: u64,
    texts: TextLog,
    /// The versions that have left the queue, in that order.
    history: imbl::Vector<Arc<PolicyVersion>>,
    /// The number of versions that `history` has forgotten.
    first_position: u64,
    version_bytes: usize,
    /// For each node that replaced another, the first node of that line.
    first_node_ids: imbl::OrdMap<NodeId, NodeId>,
    /// The increments of `revision` by starts, which keep the saved policy. 0 at state version 5.
    #[serde(with = "ceview_model::encoding::added")]
    start_count: u64,
    #[serde(with = "ceview_model::encoding::added")]
    part: PartName,
    /// The text from before the first change names `part`.
    #[serde(with = "ceview_model::encoding::added")]
    is_initially_declared: bool,
    /// That of the current rules. The first view that needs it builds it, outside `apply`.
    #[serde(skip)]
    holder_index: Arc<OnceLock<HolderIndex>>,
    /// For the preparation of requests. `apply` never uses it.
    #[serde(skip)]
    pub compiler: Arc<Compiler>,
}

impl Default for PolicyStore {
    fn default() -> Self {
        Self::new_part(PartName::MAIN, 0, 0, false)
    }
}

impl PolicyStore {
    /// Returns a store with an empty queue. The text of `current` is the newest of `texts`.
    pub fn from_parts(
        current: CompiledPolicy,
        current_id: ChangeId,
        texts: TextLog,
        first_position: u64,
        history: Vec<PolicyVersion>,
    ) -> Self {
        let mut store = Self {
            current,
            current_id,
            current_text: texts.get_newest_id(),
            queue: RuleQueue::default(),
            saved: None,
            revision: 0,
            start_count: 0,
            texts,
            history: history.into_iter().map(Arc::new).collect(),
            first_position,
            version_bytes: 0,
            first_node_ids: imbl::OrdMap::new(),
            part: PartName::MAIN,
            is_initially_declared: false,
            holder_index: Arc::default(),
            compiler: Arc::default(),
        };
        store.version_bytes = store.count_version_bytes();
        store
    }

    /// Returns the store of the new, empty `part`.
    pub fn new_part(
        part: PartName,
        revision: u64,
        address_version: u64,
        is_declared: bool,
    ) -> Self {
        let text = part.build_initial_text(is_declared);
        let current = CompiledPolicy { text: text.clone(), rules: Arc::default(), address_version };
        let store = Self::from_parts(current, ChangeId(0), TextLog::new(text), 0, Vec::new());
        Self { part, revision, is_initially_declared: is_declared, ..store }
    }

    /// Returns the text from before the first change.
    pub fn build_initial_text(&self) -> Arc<str> {
        self.part.build_initial_text(self.is_initially_declared)
    }

    pub fn part(&self) -> &PartName {
        &self.part
    }

    pub fn current(&self) -> &CompiledPolicy {
        &self.current
    }

    /// Returns the current rules that involve `subject`.
    pub fn select_rules(&self, subject: Subject<'_>) -> RuleSet {
        let rules = &self.current.rules;
        self.holder_index.get_or_init(|| HolderIndex::new(rules)).select_rules(rules, subject)
    }

    fn set_current(&mut self, policy: CompiledPolicy) {
        (self.current, self.holder_index) = (policy, Arc::default());
    }

    pub fn queue(&self) -> &RuleQueue {
        &self.queue
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Returns a number that increases with each event that outdates a prepared [`PolicyEdit`].
    pub fn get_saved_revision(&self) -> u64 {
        self.revision - self.start_count
    }

    pub fn texts(&self) -> &TextLog {
        &self.texts
    }

    /// Returns the size of the differences that are queued, or were aborted since the last start. The
    /// history cannot forget those.
    pub fn count_unstarted_bytes(&self) -> usize {
        self.texts.count_bytes_after(self.current_text)
    }

    /// Returns the newest saved policy, and the ID of the newest saved rule change.
    pub fn get_saved(&self) -> (ChangeId, &CompiledPolicy) {
        let id = self.queue.back().map_or(self.current_id, |queued| queued.id);
        (id, self.saved.as_ref().unwrap_or(&self.current))
    }

    /// Iterates over the rules that are in force or that a queued change adds.
    pub fn iter_saved_rules(&self) -> impl Iterator<Item = &Rule> {
        let added = self.iter_queued_deltas().flat_map(|delta| &delta.added);
        self.current.rules.as_slice().iter().chain(added)
    }

    pub fn iter_queued_deltas(&self) -> impl Iterator<Item = &RuleDelta> {
        self.queue.iter().filter_map(|queued| queued.rules.as_deref())
    }

    /// Iterates over the text in force and that of each queued change with rules.
    pub fn iter_saved_texts(&self) -> impl Iterator<Item = (ChangeId, Arc<str>)> {
        let queued = self.queue.iter().filter(|queued| queued.rules.is_some());
        let queued = queued.map(|queued| (queued.id, self.texts.build_text(queued.version.text)));
        std::iter::once((self.current_id, self.current.text.clone())).chain(queued)
    }

    /// Returns the ID by which the history knows `node_id`, which a replacement keeps.
    pub fn get_first_node_id(&self, node_id: NodeId) -> NodeId {
        self.first_node_ids.get(&node_id).copied().unwrap_or(node_id)
    }

    /// Returns the last node of the line of replacements that starts with `first_node_id`.
    pub fn find_replacement(&self, first_node_id: NodeId) -> Option<NodeId> {
        self.first_node_ids
            .iter()
            .filter(|it| *it.1 == first_node_id)
            .map(|(&node_id, _)| node_id)
            .max()
    }

    /// Returns the edit that makes `policy` the newest saved one.
    pub fn compute_edit(&self, policy: &CompiledPolicy) -> PolicyEdit {
        PolicyEdit {
            text: TextPatch::compute_contiguous(self.texts().newest(), &policy.text),
            rules: Arc::new(self.get_saved().1.rules.diff(&policy.rules)),
        }
    }

    /// Returns the texts with that of `edit` appended, for [`Self::enqueue`].
    pub fn patch_texts(&self, edit: Option<&PolicyEdit>) -> Result<TextLog, Refusal> {
        let mut texts = self.texts.clone();
        edit.map(|edit| append_text(&mut texts, edit)).transpose()?;
        Ok(texts)
    }

    /// Appends `queued`. If it has rules, its text is the newest of `texts`.
    pub fn enqueue(&mut self, mut queued: QueuedRuleChange, texts: TextLog) {
        self.texts = texts;
        if let Some(delta) = &queued.rules {
            self.saved = Some(self.get_saved().1.apply_edit(self.texts.newest().clone(), delta));
            self.revision += 1;
        }
        let version = Arc::make_mut(&mut queued.version);
        version.text = self.texts.get_newest_id();
        version.byte_count = self.texts.newest().len() as u64;
        self.queue.push_back(queued);
        self.link_queued_texts(self.queue.len() - 1);
    }

    /// Finds the oldest queued change that is valid only after the queued change `id`.
    ///
    /// A retag stores whole identities, omits the nodes that the queue already gives theirs, and has
    /// passed the tests of the newest policy before it. A policy has passed its tests on the tags
    /// that the queue leaves, and depends on no earlier policy.
    pub fn find_dependent_change(&self, id: ChangeId) -> Option<ChangeId> {
        let mut queue = self.queue.iter().skip_while(|queued| queued.id != id);
        let dependent = match queue.next()?.retags.is_empty() {
            true => queue.take_while(|it| it.rules.is_none()).find(|it| !it.retags.is_empty()),
            false => queue.next(),
        };
        dependent.map(|queued| queued.id)
    }

    /// Aborts change `id`, and returns whether it was queued. Later changes keep their policies.
    pub fn abort_queued(&mut self, id: ChangeId, common: &Common) -> bool {
        let Some(index) = self.queue.iter().position(|queued| queued.id == id) else {
            return false;
        };
        let aborted = self.queue.remove(index).expect("the index was just found");
        self.link_queued_texts(index);
        let successor = self.queue.range_mut(index..).find_map(|queued| queued.rules.as_mut());
        match (&aborted.rules, successor) {
            (None, _) => {}
            (Some(delta), Some(successor)) => *successor = Arc::new(delta.compose(successor)),
            (Some(delta), None) => {
                let text = self.texts.build_text(aborted.version.previous_text);
                let saved =
                    self.saved.take().filter(|_| self.iter_queued_deltas().next().is_some());
                self.saved = saved.map(|saved| saved.apply_edit(text, &delta.invert()));
            }
        }
        self.revision += 1;
        let version = self.to_version(&aborted, &common.members);
        self.append_version(PolicyVersion { is_aborted: true, ..version }, common.version);
        true
    }

    /// Lets the queued change `id` and those before it overlap, and returns whether it is queued.
    pub fn release_queued(&mut self, id: ChangeId) -> bool {
        self.queue.release(id)
    }

    /// Dequeues the `count` oldest changes, and makes the policy that they leave the current one.
    /// The nodes still have the identities that they replace.
    pub fn start_oldest(&mut self, count: usize, common: &Common) -> Vec<QueuedRuleChange> {
        let members = &common.members;
        let started = Vec::from_iter(self.queue.drain(..count));
        let last = started.last().expect("count is positive");
        (self.current_id, self.current_text) = (last.id, last.version.text);
        let deltas = Vec::from_iter(started.iter().filter_map(|queued| queued.rules.as_deref()));
        if !deltas.is_empty() {
            let is_last = self.iter_queued_deltas().next().is_none();
            let policy = self.saved.take_if(|_| is_last).unwrap_or_else(|| {
                let text = self.texts.build_text(self.current_text);
                self.current.apply_edit(text, &RuleDelta::merge_all(&deltas))
            });
            self.set_current(policy);
            self.revision += 1;
            self.start_count += u64::from(common.version.supports(Behavior::EditsAcrossStarts));
        }
        for queued in &started {
            let is_skipped = queued.id != last.id;
            let version = PolicyVersion { is_skipped, ..self.to_version(queued, members) };
            self.append_version(version, common.version);
        }
        started
    }

    /// Returns this store with the literals of the current and queued policies translated (R10).
    /// `edits` is empty, or has one entry for each of [`Self::iter_saved_texts`].
    pub fn translate(
        &self,
        edits: &[PolicyEdit],
        version: PolicyVersion,
        format: FormatVersion,
    ) -> Result<Self, Refusal> {
        let mut store = self.clone();
        if let [first, others @ ..] = edits {
            store.current_text = append_text(&mut store.texts, first)?;
            store.set_current(self.current.apply_edit(store.texts.newest().clone(), &first.rules));
            let mut saved = store.current.clone();
            let queue = store.queue.iter_mut().filter(|queued| queued.rules.is_some());
            for (queued, edit) in queue.zip(others) {
                let version = Arc::make_mut(&mut queued.version);
                version.text = append_text(&mut store.texts, edit)?;
                version.byte_count = store.texts.newest().len() as u64;
                queued.rules = Some(edit.rules.clone());
                Arc::make_mut(&mut saved.rules).apply_delta(&edit.rules);
            }
            saved.text = store.texts.newest().clone();
            store.saved = (!others.is_empty()).then_some(saved);
            store.link_queued_texts(0);
        }
        store.saved.iter_mut().chain([&mut store.current]).for_each(|it| it.address_version += 1);
        store.revision += 1;
        let version = PolicyVersion {
            previous_text: self.current_text,
            text: store.current_text,
            byte_count: store.current.text.len() as u64,
            ..version
        };
        store.append_version(version, format);
        Ok(store)
    }

    /// Makes the queued and past retags of a replaced node apply to its `successor`.
    pub fn redirect_retags(&mut self, replaced: NodeId, successor: NodeId) {
        let first_node_id = self.first_node_ids.remove(&replaced).unwrap_or(replaced);
        self.first_node_ids.insert(successor, first_node_id);
        for retag in self.queue.iter_mut().flat_map(|queued| Arc::make_mut(&mut queued.retags)) {
            if retag.0 == replaced {
                retag.0 = successor;
            }
        }
    }

    pub fn delete_node(&mut self, node_id: NodeId) {
        self.first_node_ids.remove(&node_id);
    }

    pub fn check_invariants(&self) -> Result<(), InvariantError> {
        ensure!(self.texts.patch_bytes() == self.texts.count_patch_bytes(), "patch_bytes is wrong");
        ensure!(self.version_bytes == self.count_version_bytes(), "version_bytes is wrong");
        let text = self.texts.build_text(self.current_text);
        ensure!(text == self.current.text, "{:?} is not the text in force", self.current_text);
        let is_current = |index: &HolderIndex| *index == HolderIndex::new(&self.current.rules);
        ensure!(self.holder_index.get().is_none_or(is_current), "holder_index is outdated");
        let mut expected = None;
        for ((_, text), delta) in self.iter_saved_texts().skip(1).zip(self.iter_queued_deltas()) {
            expected = Some(expected.as_ref().unwrap_or(&self.current).apply_edit(text, delta));
        }
        ensure!(self.saved == expected, "the saved policy is not the one that the queue leaves");
        Ok(())
    }

    /// Makes each queued version from `start_index` on continue from the text before it.
    fn link_queued_texts(&mut self, start_index: usize) {
        let previous = start_index.checked_sub(1).map(|index| &self.queue[index].version);
        let (mut text, mut byte_count) = previous
            .map_or((self.current_text, self.current.text.len() as u64), |it| {
                (it.text, it.byte_count)
            });
        for queued in self.queue.range_mut(start_index..) {
            let version = Arc::make_mut(&mut queued.version);
            version.previous_text = text;
            match queued.rules {
                Some(_) => (text, byte_count) = (version.text, version.byte_count),
                None => (version.text, version.byte_count) = (text, byte_count),
            }
        }
    }

    fn to_version(&self, queued: &QueuedRuleChange, members: &Members) -> PolicyVersion {
        let retags = queued.retags.iter().map(|(node_id, identity)| Retag {
            first_node_id: self.get_first_node_id(*node_id),
            previous: members[*node_id].record.identity.clone(),
            identity: identity.clone(),
        });
        PolicyVersion { retags: retags.collect(), ..PolicyVersion::clone(&queued.version) }
    }
}

fn append_text(texts: &mut TextLog, edit: &PolicyEdit) -> Result<TextId, Refusal> {
    texts
        .append(&edit.text)
        .ok_or_else(|| Refusal::invalid("the patch does not fit the newest policy text"))
}

impl CompiledPolicy {
    pub(crate) fn apply_edit(&self, text: Arc<str>, delta: &RuleDelta) -> Self {
        let rules =
            if delta.is_empty() { self.rules.clone() } else { self.rules.with_delta(delta).into() };
        Self { text, rules, address_version: self.address_version }
    }
}
