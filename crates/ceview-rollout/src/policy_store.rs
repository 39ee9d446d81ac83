//! The policy in force, the queue behind it, and the texts of earlier ones.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ceview_model::{ChangeId, Identity, NodeId, Subject};
use ceview_policy::{Policy, PolicyError};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::enrollment::normalize_identity;
use crate::{CompiledPolicy, Mesh, Refusal};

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
    pub current: CompiledPolicy,
    /// The newest rule change that has started.
    pub current_id: ChangeId,
    pub queue: VecDeque<QueuedRuleChange>,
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
    pub fn remember_text(&mut self, id: ChangeId, text: Arc<str>) {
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

fn to_invalid(error: PolicyError) -> Refusal {
    Refusal::invalid(error.to_string())
}

impl Mesh {
    /// The text of a mesh that has no policy yet, which denies everything.
    pub const INITIAL_POLICY_TEXT: &str = "{\n  \"grants\": [],\n}\n";

    /// Fails if `expected` is set and is not the newest saved rule change.
    pub fn check_if_match(&self, expected: Option<ChangeId>) -> Result<(), Refusal> {
        let (newest_id, _) = self.get_saved_policy();
        let Some(expected) = expected.filter(|&expected| expected != newest_id) else {
            return Ok(());
        };
        let message = format!("the newest saved rule change is {newest_id}, not {expected}");
        Err(Refusal::conflict(message).with_help("merge it from `ceview policy get`"))
    }

    /// Returns the policy of the newest rule change that has started.
    pub fn get_current_policy(&self) -> &CompiledPolicy {
        &self.policies.current
    }

    /// Returns the newest saved policy, and the ID that `if_match` has to name.
    pub fn get_saved_policy(&self) -> (ChangeId, &CompiledPolicy) {
        let PolicyStore { current, current_id, queue, .. } = &self.policies;
        let policy = queue.iter().rev().find_map(|queued| queued.policy.as_ref());
        (queue.back().map_or(*current_id, |queued| queued.id), policy.unwrap_or(current))
    }

    /// Iterates over the retained policy texts as they were saved, oldest first.
    pub fn iter_policy_history(&self) -> impl DoubleEndedIterator<Item = (ChangeId, &Arc<str>)> {
        self.policies.history.iter().map(|(&id, text)| (id, text))
    }

    /// Rewrites the literals in `text` that earlier renumbers retired, for a rollback.
    pub fn translate_retired_literals(&self, text: &str) -> Result<String, Refusal> {
        let translate = |network| self.addresses.translate_retired(network);
        ceview_policy::rewrite_networks(text, translate).map_err(to_invalid)
    }

    /// Returns the new identity of each node that a queued change or `retags` would retag.
    pub fn list_future_identities(
        &self,
        retags: &[Identity],
    ) -> Result<BTreeMap<NodeId, Arc<Identity>>, Refusal> {
        let queued = self.policies.queue.iter().flat_map(|queued| queued.retags.iter().cloned());
        Ok(queued.chain(self.resolve_retags(retags)?).collect())
    }

    /// Lists every node as rules see it, with `identities` in place of the current ones.
    pub fn list_subjects<'a>(
        &'a self,
        identities: &'a BTreeMap<NodeId, Arc<Identity>>,
    ) -> Vec<Subject<'a>> {
        let subjects = self.nodes.iter().map(|node| Subject {
            identity: identities.get(&node.id()).unwrap_or(&node.record.identity),
            address: node.record.addresses.target(),
        });
        subjects.collect()
    }

    /// Compiles `text` for [`Action::ApplyPolicy`](crate::Action::ApplyPolicy): translates its
    /// literals during a renumber, and runs its tests against the nodes as `retags` leave them.
    pub fn compile_policy(
        &self,
        text: &str,
        retags: &[Identity],
    ) -> Result<CompiledPolicy, Refusal> {
        self.compile_policy_with_warnings(text, retags).map(|(policy, _)| policy)
    }

    /// Like [`Mesh::compile_policy`], and also lists the parts of `text` that have no effect.
    pub fn compile_policy_with_warnings(
        &self,
        text: &str,
        retags: &[Identity],
    ) -> Result<(CompiledPolicy, Vec<String>), Refusal> {
        let text = self.translate_for_saving(text)?;
        let policy = Policy::parse(&text).map_err(to_invalid)?;
        let identities = self.list_future_identities(retags)?;
        if policy.needs_subjects() {
            policy.check(&self.list_subjects(&identities)).map_err(to_invalid)?;
        }
        let warnings = policy.warnings().iter().map(PolicyError::to_string).collect();
        let address_version = self.policies.current.address_version;
        let rules = Arc::new(policy.into_rules());
        Ok((CompiledPolicy { text, rules, address_version }, warnings))
    }

    /// Translates the literals in `text` that an open renumber moves, and refuses retired ones.
    pub fn translate_for_saving(&self, text: &str) -> Result<Arc<str>, Refusal> {
        if self.policies.current.address_version == 0 {
            return Ok(text.into());
        }
        let open_plan = self.renumber.as_ref().and_then(|renumber| renumber.get_unretired_plan());
        let translate = |network: Ipv4Net| match self.addresses.translate_retired(network)? {
            successor if successor != network => {
                Err(format!("{network} was retired by a renumber and is now {successor}"))
            }
            _ => open_plan.map_or(Ok(network), |plan| plan.translate(network)),
        };
        ceview_policy::rewrite_networks(text, translate).map(Arc::from).map_err(|error| match self
            .translate_retired_literals(text)
        {
            Ok(translated) if translated != text => {
                to_invalid(error).with_help(format!("apply the translated policy:\n{translated}"))
            }
            _ => to_invalid(error),
        })
    }

    pub(crate) fn resolve_retags(
        &self,
        retags: &[Identity],
    ) -> Result<Vec<(NodeId, Arc<Identity>)>, Refusal> {
        let resolve = |identity: &Identity| {
            let identity = normalize_identity(identity)?;
            Ok((self.find_node(&identity.name)?.id(), Arc::new(identity)))
        };
        retags.iter().map(resolve).collect()
    }
}
