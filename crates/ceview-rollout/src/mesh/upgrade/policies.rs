//! How version 2 stores policies: every queued and retained one whole.

use std::collections::VecDeque;
use std::sync::Arc;

use ceview_model::{ChangeId, Identity, NodeId};
use ceview_policy::TextPatch;
use serde::{Deserialize, Serialize};

use crate::mesh::preparation::describe_untranslatable;
use crate::policy_store::{INITIAL_POLICY_TEXT, PolicyStore, QueuedRuleChange, TextId, TextLog};
use crate::{
    AddressPlan, Change, ChangeKind, ChangeState, CompiledPolicy, Mesh, PolicyEdit, PolicyVersion,
    Refusal,
};

const MAX_HISTORY_BYTES: usize = 32 << 20;

/// The texts of recent rule changes, as they were saved.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::mesh) struct TextHistoryV2 {
    texts: imbl::OrdMap<ChangeId, Arc<str>>,
    byte_count: usize,
}

impl TextHistoryV2 {
    pub fn insert(&mut self, id: ChangeId, text: Arc<str>) {
        self.byte_count += text.len();
        self.texts.insert(id, text);
        while self.byte_count > MAX_HISTORY_BYTES && self.texts.len() > 2 {
            let (oldest, text) = self.texts.get_min().expect("texts is not empty").clone();
            self.byte_count -= text.len();
            self.texts.remove(&oldest);
        }
    }
}

#[derive(Serialize, Deserialize)]
struct QueuedRuleChangeV2 {
    id: ChangeId,
    policy: Option<CompiledPolicy>,
    retags: Arc<[(NodeId, Arc<Identity>)]>,
    is_overlapping: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PolicyStoreV2 {
    current: CompiledPolicy,
    current_id: ChangeId,
    queue: VecDeque<QueuedRuleChangeV2>,
    pub history: TextHistoryV2,
}

impl PolicyStoreV2 {
    pub fn new(mesh: &Mesh) -> Self {
        let store = &mesh.policies;
        let mut saved = store.current().clone();
        let queue = store.queue().iter().map(|queued| QueuedRuleChangeV2 {
            id: queued.id,
            policy: queued.rules.as_ref().map(|delta| {
                saved = saved.apply_edit(store.texts().build_text(queued.version.text), delta);
                saved.clone()
            }),
            retags: queued.retags.clone(),
            is_overlapping: queued.is_overlapping,
        });
        Self {
            queue: queue.collect(),
            current: store.current().clone(),
            current_id: store.current_id(),
            history: mesh.text_history_v2.clone(),
        }
    }

    /// Builds the store of `mesh` from nothing but what version 2 stores, so that every replica
    /// gets the same one whenever it was upgraded.
    pub fn into_store(self, mesh: &Mesh) -> PolicyStore {
        let saved_texts = &self.history.texts;
        let first_id = saved_texts.get_min().map_or(ChangeId(u64::MAX), |(id, _)| *id);
        let mut earlier = mesh.iter_changes().take_while(|change| change.id < first_id);
        let is_whole = mesh.iter_changes().next().is_none_or(|change| change.id == ChangeId(1))
            && !earlier.any(|change| change.description.starts_with("apply a policy"));
        let mut texts = TextLog::new(INITIAL_POLICY_TEXT.into());
        let (mut text, mut byte_count) = (texts.get_newest_id(), INITIAL_POLICY_TEXT.len());
        let mut history = Vec::new();
        let is_version = |change: &&Change| {
            matches!(change.kind, ChangeKind::Policy | ChangeKind::Renumber)
                && change.state != ChangeState::Queued
                && (is_whole || change.id >= first_id)
        };
        for change in mesh.iter_changes().filter(is_version) {
            let own =
                saved_texts.get(&change.id).map(|it| (append_whole(&mut texts, it), it.len()));
            let own = own.unwrap_or((text, byte_count));
            let plan = mesh.get_address_plan(change.id).filter(|_| !change.is_aborting);
            let is_aborted = change.kind == ChangeKind::Policy && change.is_aborting;
            history.push(PolicyVersion {
                previous_text: text,
                text: own.0,
                byte_count: own.1 as u64,
                is_aborted,
                plan: plan.cloned().map(Arc::new),
                is_irreversible: match change.kind {
                    ChangeKind::Policy => change.description.contains("set the tags of"),
                    _ => plan.is_none(),
                },
                ..mesh.build_policy_version(change)
            });
            if !is_aborted {
                (text, byte_count) = own;
            }
        }
        append_whole(&mut texts, &self.current.text);
        let mut store = PolicyStore::from_parts(
            self.current,
            self.current_id,
            texts,
            (!is_whole).into(),
            history,
        );
        for QueuedRuleChangeV2 { id, policy, retags, is_overlapping } in self.queue {
            let edit = policy.map(|policy| to_edit(&store, &policy));
            let texts = store.patch_texts(edit.as_ref()).expect("the patch was just computed");
            let version = Arc::new(mesh.build_policy_version(mesh.changes.get(id)));
            let rules = edit.map(|edit| edit.rules);
            store.enqueue(
                QueuedRuleChange { id, rules, retags, is_overlapping, is_serial: false, version },
                texts,
            );
        }
        store
    }
}

fn append_whole(texts: &mut TextLog, text: &str) -> TextId {
    let patch = TextPatch::compute_contiguous(texts.newest(), text);
    texts.append(&patch).expect("the patch was just computed")
}

/// Returns the edit for a log entry that carries the whole `policy`.
pub(in crate::mesh) fn to_edit(store: &PolicyStore, policy: &CompiledPolicy) -> PolicyEdit {
    let previous =
        CompiledPolicy { text: store.texts().newest().clone(), ..store.get_saved().1.clone() };
    compute_edit(&previous, policy)
}

fn compute_edit(previous: &CompiledPolicy, policy: &CompiledPolicy) -> PolicyEdit {
    let text = TextPatch::compute_contiguous(&previous.text, &policy.text);
    PolicyEdit { text, rules: Arc::new(previous.rules.diff(&policy.rules)) }
}

impl Mesh {
    fn build_policy_version(&self, change: &Change) -> PolicyVersion {
        let Change { id, kind, ref actor, ref description, saved_unix_ms, .. } = *change;
        PolicyVersion {
            saved_unix_ms,
            is_text_from_actor: description.starts_with("apply a policy"),
            ..PolicyVersion::new(id, kind, actor, description, &self.common)
        }
    }

    /// Parses and translates the saved policies inside `apply`, because the entry has no edits.
    pub(in crate::mesh) fn translate_as_version_2(
        &self,
        plan: &AddressPlan,
    ) -> Result<Vec<PolicyEdit>, Refusal> {
        let PolicyStoreV2 { current, current_id, queue, .. } = PolicyStoreV2::new(self);
        let mut previous =
            CompiledPolicy { text: self.policies.texts().newest().clone(), ..current.clone() };
        let queued = queue.into_iter().filter_map(|queued| Some((queued.id, queued.policy?)));
        let (mut edits, mut translate) = (Vec::new(), plan.build_exact_translator());
        for (id, mut policy) in std::iter::once((current_id, current)).chain(queued) {
            let result = ceview_policy::translate_as_previous_release(&policy.text, &mut translate);
            if let Some((text, rules)) =
                result.map_err(|errors| describe_untranslatable(id, errors))?
            {
                (policy.text, policy.rules) = (text.into(), Arc::new(rules));
            }
            edits.push(compute_edit(&previous, &policy));
            previous = policy;
        }
        Ok(edits)
    }
}
