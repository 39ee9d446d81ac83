//! Makes the `tests` of `main` hold for the union of all parts, in whichever order their queues start.
//!
//! A `deny` test holds for a union exactly if it holds for each rule, so it runs on every rule that is in
//! force or queued. An `accept` test runs on each combination of the saved versions.
//!
//! Starts and aborts can leave `main` at any prefix of its queue, so an edit of another part is tested
//! with the text and the tags of each prefix.

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{ChangeId, RuleDelta};
use ceview_policy::{Compiler, Policy, PolicyErrors, TestedNodes, Verdict};

use super::build_overlap_test;
use crate::{Mesh, PartBasis, PartName, PolicyRequest, Refusal};

impl Mesh {
    /// Runs the tests of `policy`, which is a version of the selected part. Those of `main` also see the
    /// rules of the other parts.
    pub fn run_policy_tests(
        &self,
        policy: &Policy,
        nodes: TestedNodes<'_>,
    ) -> Result<(), PolicyErrors> {
        self.run_deny_tests(policy, self.get_granted_rules(), || nodes)?;
        if !self.tests_other_parts(policy) {
            return policy.run_tests(nodes);
        }
        let others = self.iter_stores().skip(1).flat_map(|store| store.iter_saved_rules());
        let possible = policy.rules().as_slice().iter().chain(others).cloned().collect();
        let describe_rule = |rule: &_| self.describe_rule_origin(rule);
        policy.run_tests_on(
            &possible,
            Verdict::Deny,
            TestedNodes { describe_rule: &describe_rule, ..nodes },
        )?;
        let is_tested = build_overlap_test(policy.iter_tested_services(Verdict::Accept));
        let states =
            self.list_queue_states(&[&PartName::MAIN], &|it| is_tested(&it.service), &|_| false);
        let (_, own_rules) = policy.share_parts();
        states.try_for_each(|state| {
            policy.run_tests_on(&states.build_union(&state, &own_rules), Verdict::Accept, nodes)
        })
    }

    /// Returns whether `policy`, a version of the selected part, has tests that bind other parts.
    pub(in crate::mesh) fn tests_other_parts(&self, policy: &Policy) -> bool {
        self.parts.union.is_some() && self.get_selected_part().is_main() && policy.has_tests()
    }

    /// Refuses the prepared `request` of the selected part if it makes a test of `main` fail. Returns
    /// what that verdict depends on.
    pub(in crate::mesh) fn check_against_main(
        &self,
        request: &PolicyRequest,
    ) -> Result<Option<PartBasis>, Refusal> {
        if !self.has_rules_outside_main() {
            return Ok(None);
        }
        if self.get_selected_part().is_main() {
            let main_revision = self.policies.get_saved_revision();
            // Only a request that read the nodes, or retags them, can have run tests.
            let parts_revision = (request.if_match.is_some() || !request.retags.is_empty())
                .then_some(self.parts.revision);
            return Ok(Some(PartBasis { main_revision, main_id: None, parts_revision }));
        }
        let delta = request.edit.as_ref().map(|edit| &*edit.rules);
        self.check_delta_against_main(delta, request.if_match.is_some()).map(Some)
    }

    fn has_rules_outside_main(&self) -> bool {
        self.parts.union.is_some() || !self.common.access.active().is_empty()
    }

    /// Like [`Self::check_against_main`], for a `delta` of the selected part or of an access grant.
    pub(in crate::mesh) fn check_delta_against_main(
        &self,
        delta: Option<&RuleDelta>,
        mut needs_main_id: bool,
    ) -> Result<PartBasis, Refusal> {
        let main = self.get_main_store();
        let mut basis = PartBasis {
            main_revision: main.get_saved_revision(),
            main_id: None,
            parts_revision: None,
        };
        let cached = self.parse_main_policies()?;
        let compiler = Compiler::default();
        let (mut policy, mut identities) = (cached[0].clone(), BTreeMap::new());
        for queued in [None].into_iter().chain(main.queue().iter().map(Some)) {
            if let Some(queued) = queued {
                identities.extend(queued.retags.iter().cloned());
                if queued.rules.is_some() {
                    let text = main.texts().build_text(queued.version.text);
                    policy = match cached.iter().find(|it| it.text() == &*text) {
                        Some(policy) => policy.clone(),
                        None => compiler.parse(&text).or_else(|_| parse_main_text(&text))?,
                    };
                }
            }
            needs_main_id |= policy.has_tests();
            let Some(delta) = delta else { continue };
            let subjects = std::cell::LazyCell::new(|| self.list_subjects(&identities));
            let get_nodes = || TestedNodes::new(&subjects, self.get_range());
            let to_refusal = |errors| describe_failure(errors, queued.map(|it| it.id));
            if policy.has_test_of(&delta.added, Verdict::Deny) {
                let added = delta.added.iter().cloned().collect();
                policy.run_tests_on(&added, Verdict::Deny, get_nodes()).map_err(to_refusal)?;
            }
            if policy.has_test_of(&delta.removed, Verdict::Accept) {
                basis.parts_revision = Some(self.parts.revision);
                self.check_accept_tests(&policy, delta, get_nodes()).map_err(to_refusal)?;
            }
        }
        basis.main_id = needs_main_id.then(|| main.get_saved().0);
        Ok(basis)
    }

    /// Runs the `accept` tests of `policy`, a version of `main`, on the pairs that `delta` of the selected
    /// part closes. A pair that fails without it, such as one with a later node, refuses nothing.
    fn check_accept_tests(
        &self,
        policy: &Policy,
        delta: &RuleDelta,
        nodes: TestedNodes<'_>,
    ) -> Result<(), PolicyErrors> {
        let saved = self.get_saved_policy().1.rules.as_slice();
        let previous = Arc::new([saved, policy.rules().as_slice()].concat().into());
        let edited = self.get_saved_policy().1.rules.with_delta(delta);
        let edited = Arc::new([edited.as_slice(), policy.rules().as_slice()].concat().into());
        let is_tested = build_overlap_test(policy.iter_tested_services(Verdict::Accept));
        let own_parts = [&PartName::MAIN, self.get_selected_part()];
        let states = self.list_queue_states(&own_parts, &|it| is_tested(&it.service), &|_| false);
        states.try_for_each(|state| {
            let [previous, edited] = [&previous, &edited].map(|it| states.build_union(&state, it));
            let nodes = TestedNodes { previous_rules: Some(&previous), ..nodes };
            policy.run_tests_on(&edited, Verdict::Accept, nodes)
        })
    }

    /// Returns the policy in force of `main` and then its newest saved one. Only these two are cached.
    fn parse_main_policies(&self) -> Result<Vec<Arc<Policy>>, Refusal> {
        let main = self.get_main_store();
        let mut texts = vec![&main.current().text, &main.get_saved().1.text];
        texts.dedup();
        let mut cache = self.parts.parsed_main.lock().unwrap_or_else(|it| it.into_inner());
        let parse = |text: &Arc<str>| match cache.iter().find(|it| it.text() == &**text) {
            Some(policy) => Ok(policy.clone()),
            None => parse_main_text(text),
        };
        *cache = texts.into_iter().map(parse).collect::<Result<_, _>>()?;
        Ok(cache.clone())
    }

    /// Returns whether no part has changed in a way that `request` was not checked against.
    pub(in crate::mesh) fn is_part_basis_current(&self, request: &PolicyRequest) -> bool {
        let needs_no_basis = !self.has_rules_outside_main() || request.basis.is_none();
        request.part_basis.map_or(needs_no_basis, |basis| self.is_basis_of_parts_current(basis))
    }

    pub(in crate::mesh) fn is_basis_of_parts_current(&self, basis: PartBasis) -> bool {
        let main = self.get_main_store();
        basis.main_revision == main.get_saved_revision()
            && basis.main_id.is_none_or(|id| id == main.get_saved().0)
            && basis.parts_revision.is_none_or(|it| it == self.parts.revision)
    }
}

fn parse_main_text(text: &str) -> Result<Arc<Policy>, Refusal> {
    Policy::parse_saved(text).map(Arc::new).map_err(|errors| {
        Refusal::conflict(format!("cannot parse the policy of the part main: {errors}"))
    })
}

/// `queued_id` is the queued change of `main` after which the test fails, or `None` if it fails before any.
fn describe_failure(errors: PolicyErrors, queued_id: Option<ChangeId>) -> Refusal {
    let Some(id) = queued_id else {
        return Refusal::invalid(format!("a test of the part main would fail: {errors}"))
            .with_help("`ceview policy get` prints that part");
    };
    Refusal::invalid(format!(
        "a test of the part main would fail after its queued change {id}: {errors}"
    ))
    .with_help(format!(
        "the tests apply with the text and tags of each queued change of main, until it is replaced \
         or aborted; `ceview change show {id}` says what it waits for"
    ))
}
