//! How version 2 stores policies: every queued and retained one whole.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::model::TextPatch;
use crate::model::{ChangeId, Identity, NodeId};
use serde::Deserialize;

use crate::policy_store::{INITIAL_POLICY_TEXT, PolicyStore, QueuedRuleChange, TextId, TextLog};
use crate::{Change, ChangeKind, ChangeState, CompiledPolicy, Mesh, PolicyVersion};

/// The texts of recent rule changes, as they were saved.
#[derive(Deserialize)]
struct TextHistoryV2 {
    texts: BTreeMap<ChangeId, Arc<str>>,
    _byte_count: usize,
}

#[derive(Deserialize)]
struct QueuedRuleChangeV2 {
    id: ChangeId,
    policy: Option<CompiledPolicy>,
    retags: Arc<[(NodeId, Arc<Identity>)]>,
    is_overlapping: bool,
}

#[derive(Deserialize)]
pub(super) struct PolicyStoreV2 {
    current: CompiledPolicy,
    current_id: ChangeId,
    queue: VecDeque<QueuedRuleChangeV2>,
    history: TextHistoryV2,
}

impl PolicyStoreV2 {
    pub fn into_store(self, mesh: &Mesh) -> PolicyStore {
        let saved_texts = &self.history.texts;
        let first_id = saved_texts.first_key_value().map_or(ChangeId(u64::MAX), |(id, _)| *id);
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
            let edit = policy.map(|policy| store.compute_edit(&policy));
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

impl Mesh {
    fn build_policy_version(&self, change: &Change) -> PolicyVersion {
        let Change { id, kind, ref actor, ref description, saved_unix_ms, .. } = *change;
        PolicyVersion {
            saved_unix_ms,
            is_text_from_actor: description.starts_with("apply a policy"),
            ..PolicyVersion::new(id, kind, actor, description, &self.common)
        }
    }
}
