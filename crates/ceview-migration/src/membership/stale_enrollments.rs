//! Recognizes an enrollment that would undo something that was saved after its replica validated it.
//!
//! Such an entry is a second copy, or was held up while the node enrolled through another replica.
//! Its key may have been retired by then, or its name removed. Retired keys are not kept, so the
//! loss of a key by any node that enrolled meanwhile counts. Rotations of older nodes and removals
//! of other names do not (`journal/late-proposals.md`).

use crate::model::{Generation, NodeId};
use foldhash::HashMap;
use smol_str::SmolStr;

use super::Members;
use crate::Enrollment;

/// Judges the enrollments of one entry.
pub(crate) struct StalenessCheck {
    min_generation: Generation,
    /// The last removal of each name that was removed after one of the enrollments was validated.
    removals: HashMap<SmolStr, Generation>,
}

impl StalenessCheck {
    pub fn new(members: &Members, enrollments: &[Enrollment]) -> Self {
        let oldest = enrollments.iter().filter_map(|it| it.validated_in).min();
        let removed = members.iter_removed().map(|it| (it.name(), it.membership_generation));
        let mut removals = HashMap::default();
        for (name, generation) in removed.filter(|it| oldest.is_some_and(|oldest| oldest < it.1)) {
            let last = removals.entry(name.clone()).or_default();
            *last = generation.max(*last);
        }
        Self { min_generation: members.min_enrollment_generation, removals }
    }

    pub fn is_stale(&self, enrollment: &Enrollment) -> bool {
        let removal = self.removals.get(enrollment.name.to_ascii_lowercase().as_str()).copied();
        let min_generation = self.min_generation.max(removal.unwrap_or_default());
        enrollment.validated_in.is_some_and(|generation| generation < min_generation)
    }
}

impl Members {
    /// Makes every enrollment stale that was validated before `generation`.
    pub fn expire_enrollments_before(&mut self, generation: Generation) {
        self.min_enrollment_generation = self.min_enrollment_generation.max(generation);
    }

    /// Records that `generation` enrolls or removes `node_id`.
    pub fn set_membership_generation(&mut self, node_id: NodeId, generation: Generation) {
        self.nodes[node_id].membership_generation = generation;
    }
}
