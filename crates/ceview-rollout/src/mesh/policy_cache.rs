//! Prepares the compiler's cache for the next rule change (`journal/pipelined-fan-out.md`).

use ceview_policy::NodeTable;

use crate::membership::Subjects;
use crate::{Mesh, PolicyBasis};

/// Differs after any change that outdates the result of [`Mesh::warm_policy_cache`].
#[derive(PartialEq)]
pub struct PolicyCacheKey(PolicyBasis, u128, u64);

impl Mesh {
    pub fn get_policy_cache_key(&self) -> PolicyCacheKey {
        let nodes = Subjects { members: &self.common.members, identities: &Default::default() };
        PolicyCacheKey(self.get_policy_basis(), nodes.get_version(), nodes.get_address_version())
    }

    /// Compiles and tests the saved policy of `main`, so that the next rule change costs only its
    /// edit. The copies of a state share the cache, and no result depends on it.
    pub fn warm_policy_cache(&self) {
        if let (Ok(policy), Ok(identities)) =
            (self.parse_saved_policy(), self.list_future_identities(&[]))
            && !self.tests_other_parts(&policy)
        {
            let nodes = Subjects { members: &self.common.members, identities: &identities };
            // The next rule change reports a test that fails.
            let _ = self.policies.compiler.check_nodes(&policy, &nodes, self.get_range());
        }
    }

    /// Returns how often the compiler has parsed a whole policy, and how often it has read every node.
    pub fn count_policy_cache_misses(&self) -> (u64, u64) {
        let compiler = &self.policies.compiler;
        (compiler.count_misses().0, compiler.count_classifications())
    }
}
