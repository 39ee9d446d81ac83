//! Runs the `tests` of the parts other than `main` on the tags that a queued or new retag sets.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{Identity, NodeId, Subject};
use ceview_policy::{Policy, PolicyErrors, TestedNodes};

use crate::mesh::policies::parse_saved_policies;
use crate::{Mesh, Refusal};

impl Mesh {
    /// Runs the tests of `policy`, a version of the selected part, with the tags that it can meet before the
    /// queue of `main` has started.
    pub(in crate::mesh) fn check_earlier_tags(&self, policy: &Policy) -> Result<(), Refusal> {
        let own_part = self.get_selected_part();
        let queue = self.get_main_store().queue();
        if own_part.is_main() || !policy.has_tests() || queue.iter().all(|it| it.retags.is_empty())
        {
            return Ok(());
        }
        let states = self.list_queue_states(&[own_part], &|_| false, &|it| policy.has_test_for(it));
        states.try_for_each(|state| {
            let subjects = self.list_subjects(state.identities);
            policy.run_tests(TestedNodes::new(&subjects, self.get_range())).map_err(|errors| {
                let tags = match state.main_id {
                    Some(id) => format!("the tags of the queued change {id}"),
                    None => "the tags in force".into(),
                };
                Refusal::invalid(format!("a test would fail with {tags}: {errors}")).with_help(format!(
                    "a change of part {own_part} can start before the queued retags; wait until they have started"
                ))
            })
        })
    }

    /// Refuses `retags` of `main`, which is selected, if they make a test fail in a version of another part
    /// that is in force or queued.
    pub(in crate::mesh) fn check_retags_against_parts(
        &self,
        retags: &[(NodeId, Arc<Identity>)],
    ) -> Result<(), Refusal> {
        if retags.is_empty() || self.parts.union.is_none() {
            return Ok(());
        }
        let before = self.list_queued_identities();
        let after = BTreeMap::from_iter(before.clone().into_iter().chain(retags.iter().cloned()));
        let [subjects_before, subjects_after] =
            [&before, &after].map(|identities| LazyCell::new(|| self.list_subjects(identities)));
        let is_tested = |policy: &Policy| {
            retags.iter().any(|(node_id, identity)| {
                let previous = self.common.members[*node_id].to_subject(&before);
                policy.has_test_for(previous)
                    || policy.has_test_for(Subject { identity, ..previous })
            })
        };
        let policies = self.iter_stores().skip(1).flat_map(parse_saved_policies);
        for (part, id, policy) in policies.filter(|it| it.2.has_tests() && is_tested(&it.2)) {
            let nodes = TestedNodes::new(&subjects_after, self.get_range());
            let Err(errors) = policy.run_tests(nodes) else { continue };
            let earlier = policy.run_tests(TestedNodes { subjects: &subjects_before, ..nodes });
            // A test that fails already blocks only the retags of the nodes for which it still fails.
            let run_on_retagged = || {
                let retagged = retags.iter().map(|it| self.common.members[it.0].to_subject(&after));
                let required_ends = &Vec::from_iter(retagged);
                policy.run_tests(TestedNodes { required_ends, ..nodes })
            };
            keep_new_failures(errors, earlier).and_then(|()| run_on_retagged()).map_err(|errors| {
                    Refusal::invalid(format!(
                        "a test of part {part}, as of change {id}, would fail with the new tags: {errors}"
                    ))
                    .with_help(format!(
                        "first change that part's rules or tests with `ceview policy edit --part {part}`"
                    ))
                })?;
        }
        Ok(())
    }
}

/// Removes from `errors` the tests that also fail in the `earlier` run.
fn keep_new_failures(
    mut errors: PolicyErrors,
    earlier: Result<(), PolicyErrors>,
) -> Result<(), PolicyErrors> {
    if let Err(earlier) = earlier.map_err(|it| it.errors)
        && !errors.is_truncated
    {
        errors.errors.retain(|error| earlier.iter().all(|it| it.location != error.location));
    }
    if errors.errors.is_empty() { Ok(()) } else { Err(errors) }
}
