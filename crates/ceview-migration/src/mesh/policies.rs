//! Reads the stored policies, and compiles new ones against the mesh.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::model::{ChangeId, Identity, NodeId};

use super::enrollment::normalize_identity;
use crate::{CompiledPolicy, Mesh, Refusal};

impl Mesh {
    /// Fails if `expected` is set and is not the newest saved rule change.
    pub fn check_if_match(&self, expected: Option<ChangeId>) -> Result<(), Refusal> {
        let (newest_id, _) = self.get_saved_policy();
        let Some(expected) = expected.filter(|&expected| expected != newest_id) else {
            return Ok(());
        };
        let message = format!("the newest saved rule change is {newest_id}, not {expected}");
        Err(Refusal::conflict(message).with_help("merge it from `ceview policy get`"))
    }

    /// Returns the newest saved policy, and the ID that `if_match` has to name.
    pub fn get_saved_policy(&self) -> (ChangeId, &CompiledPolicy) {
        self.policies.get_saved()
    }

    /// Returns the new identity of each node that a queued change retags.
    pub fn list_queued_identities(&self) -> BTreeMap<NodeId, Arc<Identity>> {
        self.policies.queue().iter().flat_map(|queued| queued.retags.iter().cloned()).collect()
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
