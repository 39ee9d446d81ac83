//! Reads earlier versions of the policy, and plans a rollback to one (R22).

mod node_history;
mod reopened_flows;
mod rewritten_literals;
mod undeclared_part;
mod undone_edits;
mod undone_retags;
mod unseen_changes;
mod version_flows;

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{ChangeId, Identity, NodeId, Rule, Selector, Subject};
use ceview_policy::{Policy, PolicyErrors};
use foldhash::HashSet;

pub use self::unseen_changes::{BaseSource, TextBase, UnseenChanges};
use crate::policy_store::{PolicyStore, TextId};
use crate::{
    AddressPlan, Change, ChangeKind, Mesh, Node, PolicyRequest, PolicyVersion, Refusal,
    VersionEntry, VersionState,
};

/// The policy text, and the nodes' tags and addresses, at one point in the history.
pub struct PolicySnapshot<'a> {
    pub text: Arc<str>,
    mesh: &'a Mesh,
    /// By first node ID. The other nodes have their current identities.
    identities: BTreeMap<NodeId, &'a Arc<Identity>>,
    /// The renumbers since, oldest first.
    plans: Vec<&'a AddressPlan>,
    /// The history of `main` has forgotten one of them, so the nodes' addresses are unknown.
    lacks_plan: bool,
}

impl<'a> PolicySnapshot<'a> {
    /// Returns `node` as the rules of [`Self::text`] saw it.
    pub fn get_subject(&self, node: &'a Node) -> Subject<'a> {
        let identity =
            self.identities.get(&self.mesh.get_main_store().get_first_node_id(node.id()));
        let address = node.record.addresses.target();
        Subject {
            identity: identity.copied().unwrap_or(&node.record.identity),
            address: self.plans.iter().rfold(address, |address, plan| plan.trace_back(address)),
        }
    }
}

impl Mesh {
    /// Iterates over the retained versions, newest first. An aborted renumber appears once, with
    /// the edit of its abort.
    pub fn iter_policy_versions(&self) -> impl Iterator<Item = VersionEntry<'_>> {
        let mut renumber_id = None;
        self.policies.iter_versions().filter(move |VersionEntry { version, .. }| {
            version.kind == ChangeKind::Policy
                || renumber_id.replace(version.id) != Some(version.id)
        })
    }

    pub fn find_policy_version(&self, id: ChangeId) -> Result<VersionEntry<'_>, Refusal> {
        self.iter_policy_versions().find(|entry| entry.version.id == id).ok_or_else(|| {
            let refusal = match self.get_change(id) {
                Ok(Change { kind, .. }) if *kind != ChangeKind::Policy => {
                    Refusal::invalid(format!("change {id} is a {kind}, not a rule change"))
                }
                Ok(Change { part, .. }) if part != self.get_selected_part() => {
                    let selected = self.get_selected_part();
                    Refusal::invalid(format!("change {id} belongs to part {part}, not {selected}"))
                }
                Err(refusal) if id > self.get_saved_policy().0 => refusal,
                _ => Refusal::not_found(format!("no policy is retained for change {id}")),
            };
            let option = self.get_selected_part().format_option();
            refusal.with_help(format!("`ceview policy history{option}` prints the IDs"))
        })
    }

    /// Returns what version `id` left. `ChangeId(0)` stands for the initial policy.
    pub fn get_policy_after(&self, id: ChangeId) -> Result<PolicySnapshot<'_>, Refusal> {
        if id == ChangeId(0) && self.policies.has_whole_history() {
            return Ok(self.build_policy_snapshot(&self.policies, 0, None));
        }
        let VersionEntry { position, version, .. } = self.find_policy_version(id)?;
        let mut snapshot =
            self.build_policy_snapshot(&self.policies, position + 1, Some(version.text));
        snapshot
            .identities
            .extend(version.retags.iter().map(|it| (it.first_node_id, &it.identity)));
        Ok(snapshot)
    }

    /// Returns what the version of `entry` replaced, or would have replaced.
    pub fn get_policy_before(&self, entry: VersionEntry<'_>) -> PolicySnapshot<'_> {
        self.build_policy_snapshot(
            &self.policies,
            entry.position,
            Some(entry.version.previous_text),
        )
    }

    /// Returns the oldest version that the start of `entry` skipped. No node had the skipped ones, so `entry`
    /// replaced what preceded them.
    pub fn find_oldest_skipped(&self, entry: VersionEntry<'_>) -> Option<VersionEntry<'_>> {
        if entry.state == VersionState::Aborted || entry.version.is_skipped {
            return None;
        }
        let earlier = self.iter_policy_versions().skip_while(|it| it.position >= entry.position);
        earlier.take_while(|it| it.version.is_skipped).last()
    }

    /// Returns the rule change that restores the verdicts of version `id` between the same nodes,
    /// and the warnings of its policy.
    pub fn plan_rollback(&self, id: ChangeId) -> Result<(PolicyRequest, Vec<String>), Refusal> {
        let refuse = |cause: String| {
            Refusal::conflict(format!("cannot roll back to change {id}: {cause}")).with_help(
                format!(
                    "`ceview policy get {id}` prints its text, which you can review, edit and apply"
                ),
            )
        };
        // This changes nothing, and with `--overlap` releases the queue. An error that the saved
        // policy has gained since, such as the name of a removed node, must not prevent that.
        if self.policies.queue().back().is_some_and(|newest| newest.id == id) {
            return Ok((
                PolicyRequest { if_match: Some(id), ..PolicyRequest::default() },
                Vec::new(),
            ));
        }
        let snapshot = self.get_policy_after(id)?;
        let entry = self.find_policy_version(id).ok();
        entry
            .map(|entry| self.check_reversible(entry, &snapshot.text))
            .transpose()
            .map_err(refuse)?;
        let policy = follow_renumbers(&snapshot).map_err(|errors| refuse(errors.to_string()))?;
        let queued = self.list_future_identities(&[])?;
        // Only the history of `main` has tags.
        let nodes = self.iter_nodes().take_while(|_| self.get_selected_part().is_main());
        let retags = nodes.filter_map(|node| {
            let then = snapshot.get_subject(node).identity;
            let saved = queued.get(&node.id()).unwrap_or(&node.record.identity);
            let is_changed =
                (&then.tags, &then.user, &then.site) != (&saved.tags, &saved.user, &saved.site);
            is_changed.then(|| Identity { name: node.name().clone(), ..then.clone() })
        });
        let (request, warnings) = self.check_policy(policy.into(), retags.collect())?;
        let rules = &request.policy.as_ref().expect("the plan has a policy").rules;

        // A CIDR whose rule is in force already gives a later node nothing new. A name or a single
        // address stands for one node, which loses the rule to its successor.
        let added = self.get_saved_policy().1.rules.diff(rules).added;
        let is_single =
            |it: &&Selector| !matches!(it, Selector::Network(it) if it.prefix_len() < 32);
        if let Some(entry) = entry {
            let literals = iter_selectors(rules.as_slice()).filter(is_single);
            let literals = literals.chain(iter_selectors(&added));
            self.check_literal_owners(literals, entry, &snapshot).map_err(refuse)?;
        }
        let next_node_id = self.common.members.get_next_id();
        let request = PolicyRequest {
            if_match: Some(self.get_saved_policy().0),
            restored_id: Some(id),
            next_node_id: Some(next_node_id),
            ..request
        };
        Ok((request, warnings))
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

    fn check_reversible(&self, entry: VersionEntry<'_>, text: &str) -> Result<(), String> {
        if entry.state == VersionState::Aborted {
            let was_staged =
                self.get_change(entry.version.id).is_ok_and(|it| it.generation.is_some());
            let cause =
                if was_staged { "or was not confirmed in time" } else { "and never in force" };
            return Err(format!("it was aborted, {cause}"));
        }
        if ceview_policy::may_have_literals(text)
            && let Some(renumber) = self.find_lost_plan(&self.policies, entry.position + 1)
        {
            return Err(format!(
                "the addresses that change {} replaced are not retained",
                renumber.id
            ));
        }
        let mut irreversible =
            self.policies.iter_started_from(entry.position + 1).filter(|it| it.is_irreversible);
        match irreversible
            .find(|it| it.kind == ChangeKind::Policy || ceview_policy::may_have_literals(text))
        {
            Some(PolicyVersion { id, .. }) => Err(format!(
                "release 0.1.0 kept no record of the tags or addresses that change {id} replaced"
            )),
            None => Ok(()),
        }
    }

    /// Fails if a name, address or part of the range in `literals` selects a node which it did not
    /// select while the version of `entry` was in force.
    fn check_literal_owners<'a>(
        &self,
        mut literals: impl Iterator<Item = &'a Selector> + Clone,
        VersionEntry { position, version, .. }: VersionEntry<'_>,
        snapshot: &PolicySnapshot<'_>,
    ) -> Result<(), String> {
        // While a version is in force, only an operator can give a node a literal that it names.
        let successor = self.policies.iter_started_from(position + 1).find(|it| it.edits_text());
        if let Some(successor) = successor {
            let next_node_id = successor.next_node_id.max(version.next_node_id);
            self.check_later_nodes(literals.clone(), next_node_id)?;
        }
        let former_names = std::cell::LazyCell::new(|| self.list_names_at(version.id));
        literals.try_for_each(|literal| match literal {
            Selector::Node(name)
                if let Ok(node) = self.find_node(name)
                    && !literal.matches(snapshot.get_subject(node)) =>
            {
                Err(describe_new_owner(literal, node))
            }
            Selector::Node(name)
                if !self.get_selected_part().is_main()
                    && let Ok(node) = self.find_node(name) =>
            {
                let names = former_names.as_ref().ok_or_else(|| {
                    format!("the history of main no longer shows which node was named {name}")
                })?;
                match names.get(&self.get_main_store().get_first_node_id(node.id())) {
                    Some(&former) if former != name => Err(describe_new_owner(literal, node)),
                    _ => Ok(()),
                }
            }
            _ => Ok(()),
        })
    }

    /// Returns, by first node ID, the name that each node which was retagged or renamed since change `id`
    /// had then. Only the history of `main` has them, so the result is `None` if that is too short.
    fn list_names_at(&self, id: ChangeId) -> Option<BTreeMap<NodeId, &smol_str::SmolStr>> {
        let (main, mut names) = (self.get_main_store(), BTreeMap::new());
        let entries = main.iter_versions().filter(|it| it.state != VersionState::Aborted);
        // A rename starts at once, and only if no change of `main` is queued.
        for version in entries.map(|it| it.version).filter(|it| it.kind == ChangeKind::Policy) {
            if version.id < id {
                return Some(names);
            }
            names.extend(version.retags.iter().map(|it| (it.first_node_id, &it.previous.name)));
        }
        main.has_whole_history().then_some(names)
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
        let is_later =
            |node: &&Node| self.get_main_store().get_first_node_id(node.id()) >= next_node_id;
        for node in self.iter_nodes().filter(is_later) {
            let selectors = node.record.as_subject().list_selectors(prefix_lengths);
            if let Some(literal) = selectors.iter().rfind(|it| literals.contains(it)) {
                return Err(describe_new_owner(literal, node));
            }
        }
        Ok(())
    }

    fn find_lost_plan<'a>(
        &self,
        store: &'a PolicyStore,
        position: u64,
    ) -> Option<&'a PolicyVersion> {
        store.iter_started_from(position).find(|it| {
            it.kind == ChangeKind::Renumber
                && !it.is_irreversible
                && self.get_main_store().find_plan(it).is_none()
        })
    }

    fn build_policy_snapshot<'a>(
        &'a self,
        store: &'a PolicyStore,
        position: u64,
        text: Option<TextId>,
    ) -> PolicySnapshot<'a> {
        PolicySnapshot {
            lacks_plan: self.find_lost_plan(store, position).is_some(),
            text: text
                .map_or_else(|| store.build_initial_text(), |id| store.texts().build_text(id)),
            mesh: self,
            identities: store.list_identities_before(position),
            plans: store
                .iter_started_from(position)
                .filter_map(|it| self.get_main_store().find_plan(it))
                .collect(),
        }
    }
}

/// Returns the policy of `snapshot` as the renumbers since would have rewritten it.
fn follow_renumbers(snapshot: &PolicySnapshot<'_>) -> Result<Policy, PolicyErrors> {
    let mut translations = foldhash::HashMap::default();
    let translate = |network| {
        let follow =
            || snapshot.plans.iter().try_fold(network, |it, plan| plan.translate_exactly(it));
        translations.entry(network).or_insert_with(follow).clone()
    };
    let policy = Policy::parse_saved(&snapshot.text)?;
    policy.rewrite_networks(translate)?.map_or(Ok(policy), |text| Policy::parse_saved(&text))
}

fn describe_new_owner(literal: &Selector, node: &Node) -> String {
    format!("{literal} did not select the node that is now {}", node.name())
}

fn iter_selectors(rules: &[Rule]) -> impl Iterator<Item = &Selector> + Clone {
    rules.iter().flat_map(|rule| [&rule.source, &rule.destination])
}
