//! Checks the whole state for consistency.

use ceview_model::{Addresses, ChangeId};

use crate::invariant::ensure;
use crate::renumber::Renumber;
use crate::{ChangeKind, InvariantError, Mesh};

impl Mesh {
    /// Recomputes every cache and index, and checks that the parts agree with each other. This
    /// reads the whole state, so only tests and simulations call it after every entry.
    pub fn check_invariants(&self) -> Result<(), InvariantError> {
        self.common.check_invariants()?;
        for prefix in self.exclusions.iter_prefixes() {
            let owner = self.addresses.iter_owners(prefix).next();
            crate::invariant::ensure!(owner.is_none(), "exclusion={prefix} has owner={owner:?}");
        }
        self.addresses.check_invariants(&self.common.members)?;
        self.policies.check_invariants()?;
        self.check_part_invariants()?;
        self.check_stage_invariants()?;
        self.changes.check_invariants()?;
        self.enforcements.check_invariants(&self.changes)?;
        self.deadlines.check_invariants(&self.changes)?;
        self.rule_changes.check_invariants()?;
        self.rotations.check_invariants(&self.common)?;
        self.revocations.check_invariants(&self.common)?;
        self.devices.check_invariants(&self.common.members)?;
        match &self.renumber {
            Some(renumber) => renumber.check_invariants(&self.common)?,
            None => {
                let mut addresses = self.iter_nodes().map(|node| node.record.addresses);
                let are_single = addresses.all(|it| matches!(it, Addresses::Single(_)));
                ensure!(are_single, "a node is moving without a renumber");
            }
        }
        let queued = self.iter_stores().flat_map(|store| store.queue().iter().map(|it| it.id));
        let mut ids = Vec::from_iter(self.rule_changes.iter().map(|it| it.id).chain(queued));
        ids.sort();
        self.check_open_changes(ChangeKind::Policy, ids.into_iter())?;
        self.check_open_changes(ChangeKind::Renumber, self.renumber.iter().map(Renumber::id))?;
        self.adoption.check_invariants(&self.common)?;
        self.check_open_changes(ChangeKind::Adoption, self.get_open_adoption_id().into_iter())?;
        self.check_open_changes(
            ChangeKind::Access,
            self.common.access.open_changes.keys().copied(),
        )?;
        self.check_open_changes(ChangeKind::KeyRotation, self.rotations.iter_ids())?;
        self.check_open_changes(ChangeKind::Revocation, self.revocations.iter_ids())
    }

    fn check_open_changes(
        &self,
        kind: ChangeKind,
        expected: impl Iterator<Item = ChangeId>,
    ) -> Result<(), InvariantError> {
        let open = self.iter_open_changes().filter(|change| change.kind == kind);
        ensure!(
            open.map(|change| change.id).eq(expected),
            "an open change of kind={kind} has no state, or an ended one has"
        );
        Ok(())
    }
}
