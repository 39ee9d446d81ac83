//! Reads earlier versions of the policy, and plans a rollback to one (R22).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ceview_model::{ChangeId, Identity, NodeId, Rule, RuleSet, Selector, Subject};
use ceview_policy::{Policy, PolicyErrors};
use ipnet::Ipv4Net;

use crate::address_pool::NetworkSet;
use crate::policy_store::{INITIAL_POLICY_TEXT, TextId};
use crate::{
    AddressPlan, Change, ChangeKind, Mesh, Node, PolicyRequest, PolicyVersion, Refusal,
    VersionEntry, VersionState, format_examples,
};

const HISTORY_HELP: &str = "`ceview policy history` prints the IDs";
/// A new policy is compared with this many of the newest renumbers that rewrote a literal.
const MAX_FOLLOWED_PLAN_COUNT: usize = 64;

/// The policy text, and the nodes' tags and addresses, at one point in the history.
pub struct PolicySnapshot<'a> {
    pub text: Arc<str>,
    mesh: &'a Mesh,
    /// By origin. The other nodes have their current identities.
    identities: BTreeMap<NodeId, &'a Arc<Identity>>,
    /// The renumbers since, oldest first.
    plans: Vec<&'a AddressPlan>,
}

impl<'a> PolicySnapshot<'a> {
    /// Returns `node` as the rules of [`Self::text`] saw it.
    pub fn get_subject(&self, node: &'a Node) -> Subject<'a> {
        let identity = self.identities.get(&self.mesh.policies.get_origin(node.id()));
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
                Err(refusal) if id > self.get_saved_policy().0 => refusal,
                _ => Refusal::not_found(format!("no policy is retained for change {id}")),
            };
            refusal.with_help(HISTORY_HELP)
        })
    }

    /// Returns what version `id` left. `ChangeId(0)` stands for the initial policy.
    pub fn get_policy_after(&self, id: ChangeId) -> Result<PolicySnapshot<'_>, Refusal> {
        if id == ChangeId(0) && self.policies.has_whole_history() {
            return Ok(self.build_policy_snapshot(0, None));
        }
        let VersionEntry { position, version, .. } = self.find_policy_version(id)?;
        let mut snapshot = self.build_policy_snapshot(position + 1, Some(version.text));
        snapshot.identities.extend(version.retags.iter().map(|it| (it.origin, &it.identity)));
        Ok(snapshot)
    }

    /// Returns what the version of `entry` replaced, or would have replaced.
    pub fn get_policy_before(&self, entry: VersionEntry<'_>) -> PolicySnapshot<'_> {
        self.build_policy_snapshot(entry.position, Some(entry.version.previous_text))
    }

    /// Lists the changes by other operators, newest first, that a policy and `retags` from `actor`
    /// would overwrite unseen. `actor` has seen change `last_read_id`, and its own texts.
    pub fn list_unseen_versions(
        &self,
        actor: &str,
        last_read_id: ChangeId,
        retags: &[Identity],
    ) -> Vec<VersionEntry<'_>> {
        let nodes = retags.iter().filter_map(|identity| self.find_node(&identity.name).ok());
        let origins: BTreeSet<_> = nodes.map(|node| self.policies.get_origin(node.id())).collect();
        self.iter_rule_changes_after(last_read_id)
            .take_while(|entry| !(entry.version.actor == actor && entry.version.is_text_from_actor))
            .filter(|&VersionEntry { version, .. }| {
                let mut retagged = self.policies.iter_retagged(version);
                version.actor != actor
                    && (version.edits_text() || retagged.any(|origin| origins.contains(&origin)))
            })
            .collect()
    }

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
        let snapshot = self.get_policy_after(id)?;
        let entry = self.find_policy_version(id).ok();
        entry
            .map(|entry| self.check_reversible(entry, &snapshot.text))
            .transpose()
            .map_err(refuse)?;
        let policy = follow_renumbers(&snapshot).map_err(|errors| refuse(errors.to_string()))?;
        let queued = self.list_future_identities(&[])?;
        let retags = self.iter_nodes().filter_map(|node| {
            let then = snapshot.get_subject(node).identity;
            let saved = queued.get(&node.id()).unwrap_or(&node.record.identity);
            let is_changed = (&then.tags, &then.user) != (&saved.tags, &saved.user);
            is_changed.then(|| Identity { name: node.name().clone(), ..then.clone() })
        });
        let retags: Vec<_> = retags.collect();
        let (policy, warnings) = self.check_policy(policy, &retags)?;

        // A rule that is in force already gives no node anything new.
        let added = self.get_saved_policy().1.rules.diff(&policy.rules).added;
        if let Some((literal, node)) = self.find_new_match(&added, entry, &snapshot) {
            let name = node.name();
            return Err(refuse(format!("{literal} did not select the node that is now {name}")));
        }
        let request = PolicyRequest {
            policy: Some(policy),
            retags,
            if_match: Some(self.get_saved_policy().0),
            restored_id: Some(id),
            ..PolicyRequest::default()
        };
        Ok((request, warnings))
    }

    fn check_reversible(&self, entry: VersionEntry<'_>, text: &str) -> Result<(), String> {
        if entry.state == VersionState::Aborted {
            return Err("it was aborted, and never in force".into());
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

    /// Finds a name, address or part of the range in `rules` that selects a node which it did not
    /// select while the version of `entry` was in force.
    fn find_new_match(
        &self,
        rules: &[Rule],
        entry: Option<VersionEntry<'_>>,
        snapshot: &PolicySnapshot<'_>,
    ) -> Option<(Selector, &Node)> {
        let VersionEntry { position, version, .. } = entry?;
        // While a version is in force, only an operator can give a node a literal that it names.
        let successor = self.policies.iter_started_from(position + 1).find(|it| it.edits_text());
        let next_node_id = successor.unwrap_or(version).next_node_id.max(version.next_node_id);
        let is_new = |node: &Node| self.policies.get_origin(node.id()) >= next_node_id;
        let range = self.get_range()?;
        let networks = list_networks(rules).into_iter().filter(|it| !it.contains(&range));
        let networks = NetworkSet::from_iter(networks);
        let by_address = self.iter_nodes().filter(|node| is_new(node)).find_map(|node| {
            let address = node.record.addresses.target();
            networks.find_network(address)?;
            let literal = list_networks(rules).into_iter().rfind(|it| it.contains(&address))?;
            Some((Selector::Network(literal), node))
        });
        by_address.or_else(|| {
            iter_selectors(rules).find_map(|literal| {
                let Selector::Node(name) = literal else { return None };
                let node = self.find_node(name).ok()?;
                let is_renamed = !literal.matches(snapshot.get_subject(node));
                (is_renamed || is_new(node)).then(|| (literal.clone(), node))
            })
        })
    }

    /// Refuses `rules` if they undo a renumber's rewrite of a literal, as a file from before that
    /// renumber does. The literal would no longer select the nodes that it was written for.
    pub fn check_rewritten_literals(&self, rules: &RuleSet) -> Result<(), Refusal> {
        let versions = self.policies.iter_versions().map(|entry| entry.version);
        let plans = versions.filter_map(|version| Some((version.id, version.plan.as_deref()?)));
        let plans = Vec::from_iter(plans.take(MAX_FOLLOWED_PLAN_COUNT));
        if plans.is_empty() {
            return Ok(());
        }
        let delta = self.get_saved_policy().1.rules.diff(rules);
        let [added, removed] = [&delta.added, &delta.removed].map(|rules| list_networks(rules));
        let kept = list_networks(rules.as_slice());
        // Where nodes have swapped addresses, both literals stay, and only the rules differ.
        let is_undone = |old: Ipv4Net, new: Ipv4Net| {
            let rewrite = |selector: &Selector| match *selector == Selector::Network(old) {
                true => Selector::Network(new),
                false => selector.clone(),
            };
            let was_rewritten = |rule: &Rule| {
                let [source, destination] = [&rule.source, &rule.destination].map(rewrite);
                delta.removed.binary_search(&Rule { source, destination, ..*rule }).is_ok()
            };
            removed.contains(&new)
                && (!kept.contains(&new) || delta.added.iter().any(was_rewritten))
        };
        for literal in added.into_iter().take_while(|_| !removed.is_empty()) {
            // The file can be from before any of the renumbers.
            let mut successors = BTreeSet::from([literal]);
            for (id, plan) in plans.iter().rev() {
                let translated = successors.iter().filter_map(|&it| plan.translate(it).ok());
                for successor in Vec::from_iter(translated) {
                    if successors.insert(successor) && is_undone(literal, successor) {
                        return Err(self.describe_rewritten_literal(literal, successor, *id));
                    }
                }
            }
        }
        Ok(())
    }

    fn describe_rewritten_literal(&self, old: Ipv4Net, new: Ipv4Net, id: ChangeId) -> Refusal {
        let nodes = self.iter_nodes().filter(|it| old.contains(&it.record.addresses.target()));
        let names = Some(format_examples(nodes.map(Node::name), ", ")).filter(|it| !it.is_empty());
        let [old, new] = [old, new].map(Selector::Network);
        Refusal::conflict(format!(
            "change {id} rewrote {old} to {new}, and this policy has {old} again, which now selects {}",
            names.as_deref().unwrap_or("no node")
        ))
        .with_help("take the addresses from `ceview policy get`, or give --force to keep these")
    }

    fn build_policy_snapshot(&self, position: u64, text: Option<TextId>) -> PolicySnapshot<'_> {
        PolicySnapshot {
            text: text.map_or_else(
                || INITIAL_POLICY_TEXT.into(),
                |id| self.policies.texts().build_text(id),
            ),
            mesh: self,
            identities: self.policies.list_identities_before(position),
            plans: self
                .policies
                .iter_started_from(position)
                .filter_map(|it| it.plan.as_deref())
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

fn iter_selectors(rules: &[Rule]) -> impl Iterator<Item = &Selector> {
    rules.iter().flat_map(|rule| [&rule.source, &rule.destination])
}

fn list_networks(rules: &[Rule]) -> BTreeSet<Ipv4Net> {
    let to_network = |it: &Selector| if let Selector::Network(it) = it { Some(*it) } else { None };
    iter_selectors(rules).filter_map(to_network).collect()
}
