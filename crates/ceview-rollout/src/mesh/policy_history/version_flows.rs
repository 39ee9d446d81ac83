//! Compares the flows of two versions of one part, within the union of all parts at the time of the second.

use std::sync::Arc;

use ceview_model::{ChangeId, RuleSet, Subject};
use ceview_policy::{FlowDiff, Policy, diff_flows, may_have_literals};

use super::{PolicySnapshot, follow_renumbers};
use crate::policy_store::PolicyStore;
use crate::{ChangeState, Mesh, Node, PolicyVersion, Refusal, VersionState};

impl Mesh {
    /// Compares the flows between `nodes` under two `versions` of the selected part, of which the second is
    /// that of change `id`. The other parts have on both sides the rules with which that change started.
    pub fn diff_version_flows<'a>(
        &'a self,
        versions: [&PolicySnapshot<'a>; 2],
        id: ChangeId,
        nodes: &[&'a Node],
    ) -> Result<FlowDiff, Refusal> {
        let (mut other_rules, mut main, mut is_incomplete) = (Vec::new(), None, false);
        for store in self.iter_stores().skip(1) {
            let snapshot = self.find_snapshot_at_start(store, id);
            let rules = snapshot.as_ref().and_then(|it| compile_for_current_addresses(store, it));
            is_incomplete |= rules.is_none();
            other_rules.extend(rules.iter().flat_map(|rules| rules.as_slice()).cloned());
            if store.part().is_main() {
                main = snapshot;
            }
        }
        // One list of subjects serves all parts only if their literals refer to the same addresses.
        let translated = (!other_rules.is_empty())
            .then(|| versions.map(|it| compile_for_current_addresses(&self.policies, it)));
        let (rule_sets, has_current_addresses) = match translated {
            Some([Some(old), Some(new)]) => {
                let join =
                    |it: Arc<RuleSet>| Arc::new([it.as_slice(), &other_rules].concat().into());
                ([old, new].map(join), true)
            }
            _ => {
                is_incomplete |= translated.is_some()
                    || versions.iter().any(|it| it.lacks_plan && may_have_literals(&it.text));
                let [old, new] = versions.map(|it| compile_text(&self.policies, it));
                ([old?, new?], false)
            }
        };
        let [old, new] = versions.map(|version| {
            Vec::from_iter(nodes.iter().map(|node| {
                let subject = version.get_subject(node);
                Subject {
                    identity: main.as_ref().map_or(subject, |it| it.get_subject(node)).identity,
                    address: if has_current_addresses { node.record.as_subject() } else { subject }
                        .address,
                }
            }))
        });
        let diff = diff_flows((&rule_sets[0], &old), (&rule_sets[1], &new));
        Ok(FlowDiff { is_incomplete: is_incomplete || diff.is_incomplete, ..diff })
    }

    /// Returns what was in force in `store` when change `id` of another part started, or is now if that is
    /// queued. Returns `None` if the history of `store` is too short.
    fn find_snapshot_at_start<'a>(
        &'a self,
        store: &'a PolicyStore,
        id: ChangeId,
    ) -> Option<PolicySnapshot<'a>> {
        let get_generation = |id| self.get_change(id).ok()?.generation;
        let is_queued = self.get_change(id).is_ok_and(|it| it.state == ChangeState::Queued);
        let is_earlier = |version: &PolicyVersion| match [version.id, id].map(get_generation) {
            [Some(generation), Some(start)] => generation < start,
            _ => is_queued || version.id < id,
        };
        let mut started = store.iter_versions().filter(|it| {
            matches!(it.state, VersionState::InForce | VersionState::Superseded)
                && !it.version.is_skipped
        });
        match started.find(|entry| is_earlier(entry.version)) {
            Some(it) => {
                Some(self.build_policy_snapshot(store, it.position + 1, Some(it.version.text)))
            }
            None => store.has_whole_history().then(|| self.build_policy_snapshot(store, 0, None)),
        }
    }
}

fn compile_text(
    store: &PolicyStore,
    snapshot: &PolicySnapshot<'_>,
) -> Result<Arc<RuleSet>, Refusal> {
    if store.current().text == snapshot.text {
        return Ok(store.current().rules.clone());
    }
    Policy::parse_saved(&snapshot.text)
        .map(|policy| policy.into_rules().into())
        .map_err(|error| Refusal::conflict(format!("cannot parse the saved policy: {error}")))
}

/// Returns `None` if a literal of `snapshot` cannot follow its nodes.
fn compile_for_current_addresses(
    store: &PolicyStore,
    snapshot: &PolicySnapshot<'_>,
) -> Option<Arc<RuleSet>> {
    if !snapshot.lacks_plan && snapshot.plans.is_empty() || !may_have_literals(&snapshot.text) {
        return compile_text(store, snapshot).ok();
    }
    let policy = (!snapshot.lacks_plan).then(|| follow_renumbers(snapshot).ok())??;
    Some(policy.into_rules().into())
}
