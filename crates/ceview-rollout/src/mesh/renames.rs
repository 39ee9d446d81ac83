//! Renames nodes.

use std::sync::Arc;

use ceview_model::{ChangeId, Identity, Selector};
use smol_str::SmolStr;

use super::enrollment::normalize_identity;
use super::policies::parse_saved_policies;
use crate::{Mesh, PolicyRequest, Refusal, Request};

impl Mesh {
    /// A test of `name` would refuse every later policy of its part, and one of `new_name` has not run on
    /// that node.
    pub fn check_tests_after_rename(&self, name: &str, new_name: &str) -> Result<(), Refusal> {
        // The state machine refuses a name that is taken, with a better message.
        let free_name = Some(new_name).filter(|name| self.find_node(name).is_err());
        let names = [Some(self.find_node(name)?.name().as_str()), free_name];
        for (part, _, policy) in self.iter_stores().flat_map(parse_saved_policies) {
            if let Some(name) = names.iter().flatten().find(|name| policy.has_node_name(name)) {
                let subject =
                    if part.is_main() { "the policy".into() } else { format!("part {part}") };
                return Err(Refusal::conflict(format!(
                    "{subject} would fail after the rename: a rule or test names {name}"
                ))
                .with_help("select the node by tag or address until it is renamed"));
            }
        }
        Ok(())
    }

    /// Saves a rule change that starts in this entry, so that no other node can take `new_name`
    /// first. It may overlap earlier ones, because no rule selects the node by either name.
    pub(super) fn rename_node(
        &mut self,
        name: &str,
        new_name: &SmolStr,
        origin: &Request,
    ) -> Result<ChangeId, Refusal> {
        if origin
            .policy_basis
            .is_some_and(|basis| basis.revision != self.policies.get_saved_revision())
        {
            let message = "the policy changed while the rename was checked";
            return Err(Refusal::conflict(message).with_help("submit it again"));
        }
        let node = self.find_node(name)?;
        let (node_id, name) = (node.id(), node.name().clone());
        let identity = normalize_identity(&Identity {
            name: new_name.clone(),
            ..Identity::clone(&node.record.identity)
        })?;
        let new_name = identity.name.clone();
        if self.find_node(&new_name).is_ok() {
            return Err(Refusal::conflict(format!("a node named {new_name} exists")));
        }
        [&name, &new_name].into_iter().try_for_each(|it| self.validate_unselected_name(it))?;
        let selector = ceview_model::Selector::Node(name.clone());
        let mut grants = self.iter_active_grants().map(|record| &record.grant);
        if let Some(grant) = grants.find(|it| [&it.source, &it.destination].contains(&&selector)) {
            return Err(Refusal::conflict(format!("access grant {} names {name}", grant.id))
                .with_help(format!(
                    "wait for its end, or run `ceview access revoke {}`",
                    grant.id
                )));
        }
        drop(grants);
        let selected_names = self.list_named_nodes().names;
        if let Some(selected) =
            [&name, &new_name].into_iter().find(|it| selected_names.contains(*it))
        {
            let uses = self.describe_selector_uses(|it| *it == Selector::Node(selected.clone()));
            let uses = uses.as_deref().unwrap_or("a rule");
            return Err(Refusal::conflict(format!(
                "{uses} names {selected}, so the rename would change its verdicts"
            ))
            .with_help("select the node by tag or address until it is renamed"));
        }
        if let Some(queued) = self.policies.queue().back() {
            return Err(Refusal::conflict(format!("rule change {} is queued", queued.id))
                .with_help("wait until it has started, or abort it"));
        }
        let request = PolicyRequest { is_overlapping: true, ..PolicyRequest::default() };
        let retags = vec![(node_id, Arc::new(identity))];
        let id = self.enqueue_rule_change(&request, retags, origin, |_| {
            format!("rename {name} to {new_name}")
        })?;
        self.tokens.rename_node(&name, &new_name);
        Ok(id)
    }
}
