//! Reads the stored policies, and compiles new ones against the mesh.

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{ChangeId, Identity, NodeId, RuleSet, Subject};
use ceview_policy::{Policy, PolicyError, PolicyErrors, TestedNodes};
use ipnet::Ipv4Net;

use super::enrollment::normalize_identity;
use crate::membership::Subjects;
use crate::policy_store::PolicyStore;
use crate::{
    Action, Behavior, ChangeState, CompiledPolicy, Mesh, PartName, PolicyRequest, PolicyStep,
    Refusal, TextEdit,
};

fn to_invalid(error: PolicyErrors) -> Refusal {
    Refusal::invalid(error.to_string())
}

/// Iterates over the version of `store` that is in force and the queued ones, with their part and change.
pub(super) fn parse_saved_policies(
    store: &PolicyStore,
) -> impl Iterator<Item = (&PartName, ChangeId, Arc<Policy>)> {
    store.iter_saved_texts().filter_map(|(id, text)| {
        let policy =
            store.compiler.parse(&text).or_else(|_| Policy::parse_saved(&text).map(Arc::new));
        Some((store.part(), id, policy.ok()?))
    })
}

impl Mesh {
    /// Fails if `expected` is set and is not the newest saved rule change.
    pub fn check_if_match(&self, expected: Option<ChangeId>) -> Result<(), Refusal> {
        let (newest_id, _) = self.get_saved_policy();
        let Some(expected) = expected.filter(|&expected| expected != newest_id) else {
            return Ok(());
        };
        let option = self.get_selected_part().format_option();
        let message = format!("the newest saved rule change is {newest_id}, not {expected}");
        Err(Refusal::conflict(message)
            .with_help(format!("merge it from `ceview policy get{option}`")))
    }

    /// Returns the selected part's policy of the newest rule change that has started.
    pub fn get_current_policy(&self) -> &CompiledPolicy {
        self.policies.current()
    }

    /// Returns the newest saved policy, and the ID that `if_match` has to name.
    pub fn get_saved_policy(&self) -> (ChangeId, &CompiledPolicy) {
        self.policies.get_saved()
    }

    /// Returns the rules of all parts after the saved changes of the selected one, and then `request`.
    pub fn build_rules_after(&self, request: &PolicyRequest) -> Arc<RuleSet> {
        let policy = request.policy.as_ref().unwrap_or(self.get_saved_policy().1);
        self.build_union_with(&match &request.edit {
            Some(edit) => policy.apply_edit(Arc::default(), &edit.rules).rules,
            None => policy.rules.clone(),
        })
    }

    /// Returns the new identity of each node that a queued change or `retags` would retag.
    pub fn list_future_identities(
        &self,
        retags: &[Identity],
    ) -> Result<BTreeMap<NodeId, Arc<Identity>>, Refusal> {
        let mut identities = self.list_queued_identities();
        identities.extend(self.resolve_retags(retags)?);
        Ok(identities)
    }

    /// Returns whether each node of `identities` has that identity once the queued changes have started.
    pub fn has_saved_identities(&self, identities: &[Identity]) -> bool {
        let queued = self.list_queued_identities();
        identities.iter().all(|identity| {
            self.find_node(&identity.name)
                .is_ok_and(|it| it.to_subject(&queued).identity == identity)
        })
    }

    /// Returns whether change `id` is queued, retags a node, and keeps the policy.
    pub fn is_queued_retag(&self, id: ChangeId) -> bool {
        let mut queue = self.get_main_store().queue().iter();
        queue.any(|queued| queued.id == id && queued.rules.is_none() && !queued.retags.is_empty())
    }

    /// Returns the newest retained change that has put other tags in force.
    pub fn find_newest_started_retag(&self) -> Option<ChangeId> {
        let mut versions = self.get_main_store().iter_versions().map(|entry| entry.version);
        versions.find(|it| !it.retags.is_empty() && !it.is_aborted).map(|version| version.id)
    }

    /// Returns the new identity of each node that a queued change retags.
    pub fn list_queued_identities(&self) -> BTreeMap<NodeId, Arc<Identity>> {
        self.get_main_store()
            .queue()
            .iter()
            .flat_map(|queued| queued.retags.iter().cloned())
            .collect()
    }

    /// Lists each queued change, and then the prepared `request`, in the order in which they start.
    pub fn list_pending_steps(&self, request: &PolicyRequest) -> Result<Vec<PolicyStep>, Refusal> {
        let queued = self.policies.queue().iter().map(|queued| PolicyStep {
            queued_id: Some(queued.id),
            rules: queued.rules.as_ref().map(|it| self.to_union_delta(it)).unwrap_or_default(),
            retags: queued.retags.clone(),
            destinations: None,
        });
        let requested = PolicyStep {
            queued_id: None,
            rules: request
                .edit
                .as_ref()
                .map(|it| self.to_union_delta(&it.rules))
                .unwrap_or_default(),
            retags: self.resolve_retags(&request.retags)?.into(),
            destinations: None,
        };
        Ok(queued.chain([requested]).collect())
    }

    /// Returns the newest saved rule change, if the prepared `request` of `actor` would leave the same
    /// text and tags and have no other effect.
    pub fn find_identical_change(&self, request: &PolicyRequest, actor: &str) -> Option<ChangeId> {
        // State version 5 can record the outcome of a request only by saving a change.
        if !self.common.version.supports(Behavior::RepeatedChanges) {
            return None;
        }
        let store = self.get_store(&request.part);
        let (id, saved) = store.get_saved();
        let newest = self.get_change(id).ok()?;
        // A queued change can be aborted. It stands only for the same text from the same operator, and
        // only if no abort of a retag can make the two differ.
        let queue = store.queue();
        let needs_queue_entry = queue.back().is_some_and(|queued| {
            request.is_overlapping
                || queued.rules.is_none()
                || queued.staging != request.staging
                || request.edit.is_none()
                || newest.actor != actor
                || queue.iter().any(|it| !it.retags.is_empty())
        });
        let sets_deadline = request.deadline.is_some() && newest.state < ChangeState::Complete;
        // What a change claimed before a restore says nothing about the nodes of the lost history.
        if needs_queue_entry || sets_deadline || !self.has_lost_history_ended() {
            return None;
        }
        let keeps_policy = request.edit.as_ref().is_none_or(|edit| {
            edit.rules.is_empty()
                && store.patch_texts(Some(edit)).is_ok_and(|it| *it.newest() == saved.text)
        });
        let keeps_identity = |(node_id, identity): &(NodeId, Arc<Identity>)| {
            self.common.members[*node_id].record.identity == *identity
        };
        let retags = self.resolve_retags(&request.retags).ok()?;
        // A wait for `id` has to cover each retag of these nodes that another part or a grant holds.
        let covered = self.rule_changes.find_open(newest).map_or(&[][..], |it| &it.parts);
        let covers_retags = (self.list_open_retags(&retags).iter())
            .all(|open| open.parts.iter().all(|part| covered.contains(part)))
            && self.awaits_withdrawals_of(newest, &retags.iter().map(|it| it.0.0).collect());
        (keeps_policy && covers_retags && retags.iter().all(keeps_identity)).then_some(id)
    }

    /// Returns the action that replaces `request`, which only repeats the saved change `id`.
    pub fn build_repetition(&self, request: &PolicyRequest, id: ChangeId) -> Action {
        let has_text =
            request.edit.is_some() && request.restored_id.is_none() && !request.is_merged;
        match has_text && self.common.version.supports(Behavior::SubmittedTexts) {
            true => Action::RepeatText(id),
            false => Action::RepeatChange(id),
        }
    }

    /// Lists every node as rules see it, with `identities` in place of the current ones.
    pub fn list_subjects<'a>(
        &'a self,
        identities: &'a BTreeMap<NodeId, Arc<Identity>>,
    ) -> Vec<Subject<'a>> {
        self.iter_nodes().map(|node| node.to_subject(identities)).collect()
    }

    /// Compiles `text` for [`Action::ApplyPolicy`](crate::Action::ApplyPolicy): translates its
    /// literals during a renumber, and runs its tests against the nodes as `retags` leave them.
    pub fn compile_policy(
        &self,
        text: &str,
        retags: &[Identity],
    ) -> Result<CompiledPolicy, Refusal> {
        let (request, _) = self.plan_policy(text, retags.to_vec())?;
        Ok(request.policy.expect("the plan has a policy"))
    }

    /// Returns the newest saved text with `edit` merged into it (R23).
    pub fn merge_policy_edit(&self, edit: &TextEdit) -> Result<String, Refusal> {
        let text = self.policies.merge_edit(edit)?;
        self.check_merged_literals(edit, &text)?;
        Ok(text)
    }

    /// Refuses a merge that would drop an aborted or undone edit which the file of `actor` still has.
    pub fn check_aborted_base(&self, base_id: ChangeId, actor: &str) -> Result<(), Refusal> {
        self.policies.check_aborted_base(base_id, actor)?;
        let is_undone =
            |id| self.get_change(id).is_ok_and(|change| change.skip.is_some_and(|it| it.is_undone));
        self.policies.check_skipped_base(base_id, actor, is_undone)
    }

    /// Refuses a `text` that the previous release cannot parse, while a downgrade is possible. An entry
    /// can use sites and compile to no rule.
    pub fn check_site_syntax(&self, text: &str) -> Result<(), Refusal> {
        let version = self.common.version;
        match !version.supports(Behavior::Sites) && Policy::has_site_syntax(text) {
            true => version.require(Behavior::Sites, "the use of sites"),
            false => Ok(()),
        }
    }

    /// Returns the newest saved policy, which is parsed only as far as it has changed.
    pub fn parse_saved_policy(&self) -> Result<Arc<Policy>, PolicyErrors> {
        let text = &self.get_saved_policy().1.text;
        self.policies.compiler.parse(text).or_else(|_| Policy::parse_saved(text).map(Arc::new))
    }

    /// Returns the rule change that applies `text` and `retags`, and the parts of `text` that have
    /// no effect.
    pub fn plan_policy(
        &self,
        text: &str,
        retags: Vec<Identity>,
    ) -> Result<(PolicyRequest, Vec<String>), Refusal> {
        match self.policies.compiler.parse(&text.into()) {
            Ok(policy) => self.check_policy(self.translate_for_saving(policy)?, retags),
            Err(errors) => {
                let identities = self.list_future_identities(&retags)?;
                let result = Policy::parse_and_check(text, || self.list_subjects(&identities));
                Err(to_invalid(result.err().unwrap_or(errors)))
            }
        }
    }

    /// Runs the tests of `policy`, whose literals name the addresses that rules match now.
    /// If they or a node name make it depend on the nodes, the request is conditional on the newest
    /// rule change.
    pub(super) fn check_policy(
        &self,
        policy: Arc<Policy>,
        retags: Vec<Identity>,
    ) -> Result<(PolicyRequest, Vec<String>), Refusal> {
        let identities = self.list_future_identities(&retags)?;
        self.check_grants_against(&policy, || self.list_subjects(&identities))?;
        if self.tests_other_parts(&policy) {
            let subjects = self.list_subjects(&identities);
            policy.check_node_names(&subjects).map_err(to_invalid)?;
            self.run_policy_tests(&policy, TestedNodes::new(&subjects, self.get_range()))
                .map_err(to_invalid)?;
        } else {
            let nodes = Subjects { members: &self.common.members, identities: &identities };
            self.policies
                .compiler
                .check_nodes(&policy, &nodes, self.get_range())
                .map_err(to_invalid)?;
            debug_assert!(
                !policy.needs_subjects()
                    || policy
                        .check_nodes(TestedNodes::new(
                            &self.list_subjects(&identities),
                            self.get_range()
                        ))
                        .is_ok(),
                "a change to the nodes did not renew subject_version"
            );
        }
        self.check_earlier_tags(&policy)?;
        let if_match = policy.needs_subjects().then_some(self.get_saved_policy().0);
        let mut warnings = policy.warnings();
        if self.get_range().is_some() {
            let is_in_mesh = |network| self.addresses.overlaps_current_ranges(network);
            warnings.extend(policy.list_foreign_literals(is_in_mesh));
        }
        let warnings = warnings.iter().map(PolicyError::to_string).collect();
        let address_version = self.policies.current().address_version;
        let (text, rules) = policy.share_parts();
        let policy = Some(CompiledPolicy { text, rules, address_version });
        Ok((PolicyRequest { policy, retags, if_match, ..PolicyRequest::default() }, warnings))
    }

    /// Translates the literals in `text` that an open renumber moves, and refuses retired ones.
    pub(super) fn translate_for_saving(&self, policy: Arc<Policy>) -> Result<Arc<Policy>, Refusal> {
        let open_plan = self.renumber.as_ref().and_then(|renumber| renumber.get_unretired_plan());
        // A move rewrites the saved policies, so an address that they name is that of a later owner.
        let named = std::cell::LazyCell::new(|| {
            foldhash::HashSet::from_iter(self.list_named_nodes().networks)
        });
        let translate_retired = |network| {
            let successor = self.translate_retired(network);
            let is_in_use = successor != Ok(network)
                && self.addresses.overlaps_current_ranges(network)
                && named.contains(&network);
            if is_in_use { Ok(network) } else { successor }
        };
        let translate = |network: Ipv4Net| match translate_retired(network)? {
            successor if successor != network => {
                Err(format!("{network} was retired by a renumber and is now {successor}"))
            }
            _ => open_plan.map_or(Ok(network), |plan| plan.translate(network)),
        };
        let describe_error = |errors| match policy.rewrite_networks(translate_retired) {
            Ok(Some(translated)) => {
                to_invalid(errors).with_help(format!("apply the translated policy:\n{translated}"))
            }
            _ => to_invalid(errors),
        };
        match policy.rewrite_networks(translate).map_err(describe_error)? {
            Some(text) => self.policies.compiler.parse(&text.into()).map_err(to_invalid),
            None => Ok(policy),
        }
    }

    pub(super) fn resolve_retags(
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
