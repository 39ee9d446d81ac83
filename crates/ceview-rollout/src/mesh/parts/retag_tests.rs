//! Runs the `tests` of the parts other than `main` on the tags that a retag sets.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{Identity, NodeId, Subject};
use ceview_policy::{Policy, TestedNodes};

use super::main_tests::keep_new_failures;
use crate::{Mesh, Refusal};

impl Mesh {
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
        for store in self.iter_stores().skip(1) {
            let part = store.part();
            for (id, text) in store.iter_saved_texts() {
                let policy = (store.compiler.parse(&text))
                    .or_else(|_| Policy::parse_saved(&text).map(Arc::new));
                let Some(policy) = policy.ok().filter(|it| it.has_tests() && is_tested(it)) else {
                    continue;
                };
                let range = self.get_range();
                let result = policy.run_tests(TestedNodes::new(&subjects_after, range));
                let run_before = || policy.run_tests(TestedNodes::new(&subjects_before, range));
                keep_new_failures(result, run_before).map_err(|errors| {
                    Refusal::invalid(format!(
                        "a test of part {part}, as of change {id}, would fail with the new tags: {errors}"
                    ))
                    .with_help(format!(
                        "first change that part's rules or tests with `ceview policy edit --part {part}`"
                    ))
                })?;
            }
        }
        Ok(())
    }
}
