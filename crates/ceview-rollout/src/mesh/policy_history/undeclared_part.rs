//! Keeps a text that does not name its part from replacing the rules of another part.

use ceview_model::RuleSet;
use ceview_policy::ElementDelta;

use crate::parts::check_destinations;
use crate::{CompiledPolicy, Mesh, Refusal};

impl Mesh {
    /// Refuses a `policy` without `"part"` that removes rules of the selected part, and has more rules
    /// of another part than of that one. Unless `is_part_stated`, a policy that keeps no rule is also
    /// refused if it is valid for another part.
    pub fn check_undeclared_part(
        &self,
        policy: &CompiledPolicy,
        is_part_stated: bool,
    ) -> Result<(), Refusal> {
        let (selected, rules) = (self.get_selected_part(), policy.rules.as_slice());
        let count_shared = |other: &RuleSet| {
            other.as_slice().iter().filter(|rule| rules.binary_search(rule).is_ok()).count()
        };
        let mut others = self.iter_parts().filter(|part| part.name != selected).peekable();
        if others.peek().is_none() || rules.is_empty() {
            return Ok(());
        }
        let saved = &self.get_saved_policy().1.rules;
        let kept_count = count_shared(saved);
        let parsed = self.policies.compiler.parse(&policy.text);
        if parsed.is_ok_and(|it| it.get_declared_part().is_some()) {
            return Ok(());
        }
        let removes_rules = kept_count < saved.as_slice().len();
        // A text can also remove only tests.
        let removes_entries = std::cell::LazyCell::new(|| {
            ElementDelta::compute(&self.get_saved_policy().1.text, &policy.text)
                .removed
                .has_statement()
        });
        let candidates = others.filter_map(|part| {
            let other = &self.get_store(part.name).get_saved().1.rules;
            let shared_count = count_shared(other);
            // A command that names its part can move a few rules from another one.
            let is_copy = shared_count > kept_count
                && (!is_part_stated || 2 * shared_count > other.as_slice().len());
            let is_candidate = (is_copy && (removes_rules || !is_part_stated && *removes_entries)
                || removes_rules && !is_part_stated && kept_count == 0)
                && check_destinations(part.name, part.destinations, rules).is_ok();
            is_candidate.then_some((shared_count, part.name))
        });
        let Some((_, other)) = candidates.max() else { return Ok(()) };
        let declaration = match self.common.version.supports(crate::Behavior::DeclaredParts) {
            true => format!("add \"part\": \"{selected}\", to it, or "),
            false => String::new(),
        };
        Err(Refusal::conflict(format!(
            "the policy has no \"part\", may belong to part {other}, and would remove entries of part {selected}"
        ))
        .with_help(format!(
            "give --part {other}; if it is meant for {selected}, {declaration}use `ceview policy apply` with --if-match {}",
            self.get_saved_policy().0
        )))
    }
}
