//! The policy in force, the queue behind it, and the texts of earlier ones.

use std::collections::VecDeque;
use std::sync::Arc;

use ceview_model::{ChangeId, Identity, NodeId};
use ceview_policy::Policy;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::invariant::ensure;
use crate::{CompiledPolicy, InvariantError, Mesh, Refusal};

/// Earlier texts are kept for rollback until they exceed this size in all.
const MAX_HISTORY_BYTES: usize = 32 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct QueuedRuleChange {
    pub id: ChangeId,
    pub policy: Option<CompiledPolicy>,
    pub retags: Arc<[(NodeId, Arc<Identity>)]>,
    pub is_overlapping: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PolicyStore {
    current: CompiledPolicy,
    /// The newest rule change that has started.
    current_id: ChangeId,
    queue: VecDeque<QueuedRuleChange>,
    history: imbl::OrdMap<ChangeId, Arc<str>>,
    history_bytes: usize,
}

impl Default for PolicyStore {
    fn default() -> Self {
        Self {
            current: CompiledPolicy {
                text: Mesh::INITIAL_POLICY_TEXT.into(),
                ..CompiledPolicy::default()
            },
            current_id: ChangeId(0),
            queue: VecDeque::new(),
            history: imbl::OrdMap::new(),
            history_bytes: 0,
        }
    }
}

impl PolicyStore {
    pub fn current(&self) -> &CompiledPolicy {
        &self.current
    }

    pub fn queue(&self) -> &VecDeque<QueuedRuleChange> {
        &self.queue
    }

    /// Returns the newest saved policy, and the ID of the newest saved rule change.
    pub fn get_saved(&self) -> (ChangeId, &CompiledPolicy) {
        let policy = self.queue.iter().rev().find_map(|queued| queued.policy.as_ref());
        (self.queue.back().map_or(self.current_id, |it| it.id), policy.unwrap_or(&self.current))
    }

    pub fn iter_history(&self) -> impl DoubleEndedIterator<Item = (ChangeId, &Arc<str>)> {
        self.history.iter().map(|(&id, text)| (id, text))
    }

    pub fn enqueue(&mut self, queued: QueuedRuleChange) {
        if let Some(policy) = &queued.policy {
            self.remember_text(queued.id, policy.text.clone());
        }
        self.queue.push_back(queued);
    }

    /// Returns whether change `id` was queued.
    pub fn remove_queued(&mut self, id: ChangeId) -> bool {
        let index = self.queue.iter().position(|queued| queued.id == id);
        index.and_then(|index| self.queue.remove(index)).is_some()
    }

    /// Dequeues the oldest change, and makes its policy the current one.
    pub fn start_next(&mut self) -> Option<QueuedRuleChange> {
        let queued = self.queue.pop_front()?;
        self.current_id = queued.id;
        if let Some(policy) = &queued.policy {
            self.current = policy.clone();
        }
        Some(queued)
    }

    pub fn check_invariants(&self) -> Result<(), InvariantError> {
        let expected: usize = self.history.values().map(|text| text.len()).sum();
        ensure!(self.history_bytes == expected, "history_bytes is not {expected}");
        Ok(())
    }

    fn remember_text(&mut self, id: ChangeId, text: Arc<str>) {
        self.history_bytes += text.len();
        self.history.insert(id, text);
        while self.history_bytes > MAX_HISTORY_BYTES && self.history.len() > 2 {
            let (oldest, text) = self.history.get_min().expect("history is not empty").clone();
            self.history_bytes -= text.len();
            self.history.remove(&oldest);
        }
    }

    /// Makes queued retags of a replaced node apply to its `successor`.
    pub fn redirect_retags(&mut self, replaced: NodeId, successor: NodeId) {
        for retag in self.queue.iter_mut().flat_map(|queued| Arc::make_mut(&mut queued.retags)) {
            if retag.0 == replaced {
                retag.0 = successor;
            }
        }
    }

    /// Returns this store with the literals of the current and queued policies translated, or the
    /// first literal that cannot be (R10).
    pub fn translate(
        &self,
        mut translate_network: impl FnMut(Ipv4Net) -> Result<Ipv4Net, String>,
    ) -> Result<Self, Refusal> {
        let mut store = self.clone();
        let queued = store.queue.iter_mut().filter_map(|it| Some((it.id, it.policy.as_mut()?)));
        for (id, policy) in queued.chain([(self.current_id, &mut store.current)]) {
            let to_refusal = |error| {
                Refusal::conflict(format!("cannot translate the policy of change {id}: {error}"))
                    .with_help("name those nodes by tag, or remove the literal, and try again")
            };
            let text = ceview_policy::rewrite_networks(&policy.text, &mut translate_network);
            let text = text.map_err(to_refusal)?;
            if text != *policy.text {
                policy.rules = Arc::new(Policy::parse(&text).map_err(to_refusal)?.into_rules());
                policy.text = text.into();
            }
            policy.address_version += 1;
        }
        Ok(store)
    }
}
