//! The work that a proposer does so that `apply` need not: it reduces a policy to a difference,
//! translates policies for a renumber, and refuses what would cost too much (R23).

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{ChangeId, Identity, NodeId, Rule, RuleDelta, RuleSet, Selector, Subject};
use ceview_policy::{Policy, PolicyErrors, TextPatch};
use foldhash::{HashMap, HashSet};
use ipnet::Ipv4Net;

use crate::policy_store::PolicyStore;
use crate::rule_change::list_holders;
use crate::{
    Action, AddressPlan, Behavior, Change, ChangeKind, Mesh, PartName, PolicyBasis, PolicyEdit,
    PolicyRequest, PolicyTranslation, Refusal, Request, RuleBasis,
};

const MAX_MESSAGE_BYTES: usize = 1000;
/// Bounds a log entry, and the view of one node.
const MAX_RULE_BYTES: u64 = 16 << 20;
/// Bounds the rules that all nodes together hold, and with that what one change sends.
const MAX_FLEET_RULE_BYTES: u64 = 4 << 30;
/// A change that sends at most this much is not measured against [`MAX_FLEET_RULE_BYTES`].
const SMALL_CHANGE_BYTES: u64 = 64 << 20;
/// Bounds the rules in the queue and in the generations that offline nodes have yet to receive.
const MAX_PENDING_RULE_COUNT: usize = 4_000_000;
/// A change of at most this many rules is not measured against [`MAX_PENDING_RULE_COUNT`].
const SMALL_CHANGE_RULE_COUNT: usize = 1000;
/// Bounds the text differences of one part that are queued, or were aborted since its last start.
const MAX_UNSTARTED_TEXT_BYTES: usize = 64 << 20;
/// Bounds the texts and rules of the policies that one renumber translates.
const MAX_TRANSLATED_BYTES: u64 = 64 << 20;

impl Mesh {
    /// Returns `request` in the form in which it is proposed. That form is refused with a
    /// conflict if a change that it depends on is saved first.
    pub fn prepare_request(&self, mut request: Request) -> Result<Request, Refusal> {
        request.message.as_deref().map(validate_message).transpose()?;
        let renumber = self.renumber.as_ref();
        let plan = match &mut request.action {
            Action::ApplyPolicy(change) => self.prepare_rule_change(change).map(|()| None)?,
            Action::GrantAccess(grant) => self.prepare_grant(grant).map(|()| None)?,
            Action::Renumber(renumber) => Some(self.plan_renumber(renumber)?),
            Action::Abort(id) => renumber
                .filter(|renumber| renumber.id() == *id)
                .and_then(|renumber| renumber.get_unretired_plan().map(AddressPlan::reverse)),
            _ => None,
        };
        if matches!(request.action, Action::RenameNode { .. }) {
            request.policy_basis = Some(self.get_policy_basis());
        }
        request.translation = plan.map(|plan| self.prepare_translation(&plan)).transpose()?;
        Ok(request)
    }

    /// Returns what a prepared rule change or translation depends on.
    pub fn get_policy_basis(&self) -> PolicyBasis {
        PolicyBasis {
            revision: self.policies.get_saved_revision(),
            newest_id: self.get_saved_policy().0,
            parts_revision: self.parts.revision,
        }
    }

    pub fn get_rule_basis(&self) -> RuleBasis {
        let mut changes = self.iter_changes().rev();
        let newest = changes.find(|it| matches!(it.kind, ChangeKind::Policy | ChangeKind::Access));
        RuleBasis {
            newest_id: newest.map_or(ChangeId(0), |change| change.id),
            revision: self.iter_stores().map(PolicyStore::get_saved_revision).sum(),
        }
    }

    /// Returns `request` such that it commits only on `basis`, or `None` if this state has another.
    pub fn bind_to_basis(&self, request: Request, basis: RuleBasis) -> Option<Request> {
        (basis == self.get_rule_basis()).then(|| {
            match self.common.version.supports(Behavior::RuleBases) {
                true => Request { rule_basis: Some(basis), ..request },
                // Each change of the basis logs an event, and so do many other entries.
                false => {
                    Request { expected_event_sequence: Some(self.last_event_sequence()), ..request }
                }
            }
        })
    }

    pub(super) fn has_other_rule_basis(&self, request: &Request) -> bool {
        request.rule_basis.is_some_and(|basis| basis != self.get_rule_basis())
    }

    /// Returns what a prepared translation depends on. Unlike the basis, a start changes it.
    pub fn get_policy_revision(&self) -> u64 {
        self.policies.revision()
    }

    /// Returns whether the policy has changed since `request` was prepared on it.
    pub fn is_outdated(&self, request: &Request) -> bool {
        match (&request.action, &request.translation) {
            _ if self.has_other_rule_basis(request) => true,
            (Action::ApplyPolicy(change), _) => {
                self.check_part_exists(&change.part).is_ok()
                    && change.basis.is_some_and(|basis| {
                        let store = self.get_store(&change.part);
                        (basis.revision, basis.newest_id)
                            != (store.get_saved_revision(), store.get_saved().0)
                            || !self.is_part_basis_current(change)
                    })
            }
            (Action::GrantAccess(grant), _) => {
                grant.basis.is_some_and(|basis| !self.is_basis_of_parts_current(basis))
            }
            (_, Some(translation)) => !self.is_translation_current(translation),
            (_, None) => false,
        }
    }

    pub(super) fn is_translation_current(&self, translation: &PolicyTranslation) -> bool {
        (translation.revision, translation.parts_revision)
            == (self.policies.revision(), self.parts.revision)
    }

    fn prepare_rule_change(&self, request: &mut PolicyRequest) -> Result<(), Refusal> {
        self.check_address_version(request)?;
        let saved = &self.get_saved_policy().1.rules;
        let policy = request.policy.take();
        let rules = policy.as_ref().map_or(saved, |policy| &policy.rules);
        let delta = policy.as_ref().map(|_| saved.diff(rules)).unwrap_or_default();
        self.check_fleet_cost(request, saved, rules, &delta)?;
        let retags = self.resolve_retags(&request.retags)?;
        self.check_site_support(&delta.added, rules, &retags)?;
        let gained = self.list_new_selectors(&mut self.list_future_identities(&[])?, &retags);
        let is_gained = |rule: &&Rule| list_holders(rule).any(|it| gained.contains(it));
        let candidates = if gained.is_empty() { &[] } else { rules.as_slice() };
        let others = self.iter_stores().skip(1).take_while(|_| !gained.is_empty());
        let others = others.flat_map(PolicyStore::iter_saved_rules);
        let gained_count = candidates.iter().chain(others).filter(is_gained).count();
        self.check_pending_rules(delta.added.len().max(gained_count))?;
        request.edit = policy.map(|policy| PolicyEdit {
            text: TextPatch::compute(self.policies.texts().newest(), &policy.text),
            rules: Arc::new(delta),
        });
        self.check_unstarted_texts(request)?;
        request.basis = Some(self.get_policy_basis());
        request.part = self.get_selected_part().clone();
        self.check_part_bounds(request)?;
        self.validate_staging(request)?;
        self.check_retags_against_parts(&retags)?;
        request.part_basis = self.check_against_main(request)?;
        Ok(())
    }

    /// A change that cannot wait passes, and so does a rollback, which can end the wait of the others.
    fn check_unstarted_texts(&self, request: &PolicyRequest) -> Result<(), Refusal> {
        if request.edit.is_none() || request.restored_id.is_some() {
            return Ok(());
        }
        let byte_count = self.policies.count_unstarted_bytes();
        let is_in_part = |change: &Change| {
            change.kind == ChangeKind::Policy && change.part == *self.get_selected_part()
        };
        let may_wait = || {
            request.staging.is_enabled()
                || !request.is_overlapping && self.iter_open_changes().any(is_in_part)
        };
        if byte_count <= MAX_UNSTARTED_TEXT_BYTES || !may_wait() {
            return Ok(());
        }
        Err(Refusal::conflict(format!(
            "the queued and aborted policies differ by {} MiB in all, over the limit of {} MiB",
            byte_count >> 20,
            MAX_UNSTARTED_TEXT_BYTES >> 20
        ))
        .with_help(
            "submit it without a stage or a timer once no rule change is open, or roll back",
        ))
    }

    /// A change that lowers the cost always passes, because enrollments can exceed the limit.
    fn check_fleet_cost(
        &self,
        request: &PolicyRequest,
        saved: &Arc<RuleSet>,
        rules: &Arc<RuleSet>,
        delta: &RuleDelta,
    ) -> Result<(), Refusal> {
        let others = self.iter_stores().skip(1).map(|store| &store.get_saved().1.rules);
        let rule_bytes: u64 = others.chain([rules]).map(|it| count_rule_bytes(it.as_slice())).sum();
        if rule_bytes > MAX_RULE_BYTES && !delta.added.is_empty() {
            return Err(Refusal::invalid(format!(
                "the compiled rules take {rule_bytes} bytes, over the limit of {MAX_RULE_BYTES}"
            ))
            .with_help("select nodes by tag instead of listing users or names"));
        }
        let max_sent_bytes = count_rule_bytes(&delta.added)
            * self.common.members.by_name().len() as u64
            + rule_bytes * request.retags.len() as u64;
        if max_sent_bytes <= SMALL_CHANGE_BYTES {
            return Ok(());
        }
        let measure = |rules, retags| -> Result<u64, Refusal> {
            let identities: BTreeMap<_, _> = self.list_future_identities(retags)?;
            Ok(count_fleet_rule_bytes(
                &self.build_union_with(rules),
                &self.list_subjects(&identities),
            ))
        };
        let fleet_bytes = measure(rules, &request.retags)?;
        if fleet_bytes <= MAX_FLEET_RULE_BYTES || fleet_bytes <= measure(saved, &[])? {
            return Ok(());
        }
        Err(Refusal::invalid(format!(
            "the nodes would hold {} MiB of rules in all, over the limit of {} MiB",
            fleet_bytes >> 20,
            MAX_FLEET_RULE_BYTES >> 20
        ))
        .with_help(
            "a node holds one rule for each user, name or address that a grant relates it to; \
             select large sets by tag, CIDR or autogroup:member",
        ))
    }

    /// Lists the selectors that come to match a node by `retags`, and adds those to `identities`.
    fn list_new_selectors(
        &self,
        identities: &mut BTreeMap<NodeId, Arc<Identity>>,
        retags: &[(NodeId, Arc<Identity>)],
    ) -> HashSet<Selector> {
        let mut selectors = HashSet::default();
        for (node_id, identity) in retags {
            let subject = self.common.members[*node_id].to_subject(identities);
            let previous = subject.list_selectors(0);
            let current = Subject { identity, ..subject }.list_selectors(0);
            selectors.extend(current.into_iter().filter(|it| !previous.contains(it)));
            identities.insert(*node_id, identity.clone());
        }
        selectors
    }

    /// Estimates how many rules the queued retags will give their nodes.
    fn count_rules_of_queued_retags(&self) -> usize {
        let (mut identities, mut retag_counts) = (BTreeMap::new(), HashMap::default());
        for queued in self.get_main_store().queue().iter() {
            for selector in self.list_new_selectors(&mut identities, &queued.retags) {
                *retag_counts.entry(selector).or_insert(0) += 1;
            }
        }
        let holders = self.iter_saved_rules().flat_map(list_holders);
        holders.filter_map(|holder| retag_counts.get(holder)).sum()
    }

    /// Removals always pass: they are bounded by the additions before them.
    fn check_pending_rules(&self, added_count: usize) -> Result<(), Refusal> {
        if added_count <= SMALL_CHANGE_RULE_COUNT {
            return Ok(());
        }
        let undelivered = self.common.generations.list_rule_edits();
        let deltas =
            self.iter_stores().flat_map(PolicyStore::iter_queued_deltas).chain(undelivered);
        let rule_count = deltas.map(|it| it.added.len() + it.removed.len()).sum::<usize>()
            + self.count_rules_of_queued_retags();
        if rule_count <= MAX_PENDING_RULE_COUNT {
            return Ok(());
        }
        Err(Refusal::conflict(format!(
            "{rule_count} rules are queued or wait for offline nodes, over the limit of \
             {MAX_PENDING_RULE_COUNT} for a change that adds more than {SMALL_CHANGE_RULE_COUNT}"
        ))
        .with_help(
            "add fewer rules at once, abort queued changes, or use `ceview node confirm-down`",
        ))
    }

    fn prepare_translation(&self, plan: &AddressPlan) -> Result<PolicyTranslation, Refusal> {
        let (mut networks, mut part_edits, mut translated_bytes) =
            (BTreeMap::new(), BTreeMap::new(), 0);
        let has_literals = |store: &&PolicyStore| {
            store.iter_saved_texts().any(|(_, text)| ceview_policy::may_have_literals(&text))
        };
        let mut translator = None;
        for store in self.iter_stores().filter(has_literals) {
            let translate_exactly = translator.get_or_insert_with(|| plan.build_exact_translator());
            let translate = |network| {
                translate_exactly(network).inspect(|&new| _ = networks.insert(network, new))
            };
            let edits = translate_store(store, translate, &mut translated_bytes)?;
            part_edits.extend((!edits.is_empty()).then(|| (store.part().clone(), edits)));
        }
        Ok(PolicyTranslation {
            revision: self.policies.revision(),
            networks,
            edits: part_edits.remove(&PartName::MAIN).unwrap_or_default(),
            part_edits,
            parts_revision: self.parts.revision,
        })
    }
}

/// Returns an edit for each saved text of `store`, or none if `translate` changes no literal. Adds their
/// sizes to `translated_bytes`.
fn translate_store(
    store: &PolicyStore,
    mut translate: impl FnMut(Ipv4Net) -> Result<Ipv4Net, String>,
    translated_bytes: &mut u64,
) -> Result<Vec<PolicyEdit>, Refusal> {
    let mut previous_text = store.texts().newest().clone();
    let mut previous_rules = store.current().rules.clone();
    let (mut edits, mut is_changed) = (Vec::new(), false);
    for (id, mut text) in store.iter_saved_texts() {
        if *translated_bytes > MAX_TRANSLATED_BYTES {
            return Err(Refusal::conflict(format!(
                "the {} queued rule changes have over {} MiB of policies to translate",
                store.queue().len(),
                MAX_TRANSLATED_BYTES >> 20
            ))
            .with_help("abort them, or release them with a rule change that has --overlap"));
        }
        let to_refusal = |errors| describe_untranslatable(store.part(), id, errors);
        let mut policy = Policy::parse_saved(&text).map_err(to_refusal)?;
        if let Some(rewritten) = policy.rewrite_networks(&mut translate).map_err(to_refusal)? {
            policy = Policy::parse_saved(&rewritten).map_err(to_refusal)?;
            (text, is_changed) = (rewritten.into(), true);
        }
        let rules = Arc::new(policy.into_rules());
        *translated_bytes += text.len() as u64 + count_rule_bytes(rules.as_slice());
        edits.push(PolicyEdit {
            text: TextPatch::compute(&previous_text, &text),
            rules: Arc::new(previous_rules.diff(&rules)),
        });
        (previous_text, previous_rules) = (text, rules);
    }
    edits.retain(|_| is_changed);
    Ok(edits)
}

impl PolicyTranslation {
    /// Repeats the checks that depend on the nodes, which can change after the preparation.
    pub(super) fn is_valid_for(&self, plan: &AddressPlan) -> bool {
        self.networks.iter().all(|(&old, &new)| plan.translate_for_planned_nodes(old) == Ok(new))
    }
}

fn describe_untranslatable(part: &PartName, id: ChangeId, errors: PolicyErrors) -> Refusal {
    let suffix = if part.is_main() { String::new() } else { format!(" in part {part}") };
    Refusal::conflict(format!("cannot translate the policy of change {id}{suffix}: {errors}"))
        .with_help("name those nodes by tag, or remove the literal, and try again")
}

fn validate_message(message: &str) -> Result<(), Refusal> {
    if message.len() > MAX_MESSAGE_BYTES {
        let byte_count = message.len();
        return Err(Refusal::invalid(format!(
            "the message has {byte_count} bytes, over the limit of {MAX_MESSAGE_BYTES}"
        )));
    }
    Ok(())
}

fn count_rule_bytes(rules: &[Rule]) -> u64 {
    rules.iter().map(Rule::estimate_encoded_bytes).sum()
}

/// Estimates the size of all nodes' rules. A rule counts twice for a node that is at both ends.
fn count_fleet_rule_bytes(rules: &RuleSet, subjects: &[Subject<'_>]) -> u64 {
    let (mut bytes_by_holder, mut prefix_lengths) = (HashMap::default(), 0);
    for rule in rules.as_slice() {
        for holder in list_holders(rule) {
            *bytes_by_holder.entry(holder).or_insert(0) += rule.estimate_encoded_bytes();
            prefix_lengths |= holder.prefix_length_bit();
        }
    }
    let selectors = subjects.iter().flat_map(|subject| subject.list_selectors(prefix_lengths));
    selectors.filter_map(|selector| bytes_by_holder.get(&selector).copied()).sum()
}
