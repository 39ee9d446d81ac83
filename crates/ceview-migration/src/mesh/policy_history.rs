//! Reads earlier versions of the policy, and plans a rollback to one (R22).

mod node_history;

use crate::model::{ChangeId, NodeId, Rule, Selector};
use foldhash::HashSet;

use crate::{ChangeKind, Mesh, Node, PolicyRequest, Refusal, VersionEntry, VersionState};

impl Mesh {
    /// Iterates over the rule changes after `id` that were not aborted, newest first.
    pub(super) fn iter_rule_changes_after(
        &self,
        id: ChangeId,
    ) -> impl Iterator<Item = VersionEntry<'_>> {
        let entries = self.policies.iter_versions();
        entries
            .filter(|it| it.version.kind == ChangeKind::Policy && it.state != VersionState::Aborted)
            .take_while(move |entry| entry.version.id > id)
    }

    /// Refuses a prepared rollback that gives a rule to a node which joined after its plan.
    pub(super) fn check_nodes_joined_since_plan(
        &self,
        request: &PolicyRequest,
    ) -> Result<(), Refusal> {
        match (request.next_node_id, &request.edit) {
            (Some(next_node_id), Some(edit))
                if next_node_id < self.common.members.get_next_id() =>
            {
                self.check_later_nodes(iter_selectors(&edit.rules.added), next_node_id)
                    .map_err(|cause| Refusal::conflict(format!("cannot roll back: {cause}")))
            }
            _ => Ok(()),
        }
    }

    /// Fails if one of `literals` selects a node from `next_node_id` on, other than a replacement.
    fn check_later_nodes<'a>(
        &self,
        literals: impl Iterator<Item = &'a Selector>,
        next_node_id: NodeId,
    ) -> Result<(), String> {
        let literals = HashSet::from_iter(literals.filter(|literal| match literal {
            Selector::Network(network) => self.get_range().is_some_and(|it| !network.contains(&it)),
            literal => matches!(literal, Selector::Node(_)),
        }));
        let prefix_lengths = literals.iter().fold(0, |bits, it| bits | it.prefix_length_bit());
        let is_later = |node: &&Node| self.policies.get_first_node_id(node.id()) >= next_node_id;
        for node in self.iter_nodes().filter(is_later) {
            let selectors = node.record.as_subject().list_selectors(prefix_lengths);
            if let Some(literal) = selectors.iter().rfind(|it| literals.contains(it)) {
                return Err(describe_new_owner(literal, node));
            }
        }
        Ok(())
    }
}

fn describe_new_owner(literal: &Selector, node: &Node) -> String {
    format!("{literal} did not select the node that is now {}", node.name())
}

fn iter_selectors(rules: &[Rule]) -> impl Iterator<Item = &Selector> + Clone {
    rules.iter().flat_map(|rule| [&rule.source, &rule.destination])
}
