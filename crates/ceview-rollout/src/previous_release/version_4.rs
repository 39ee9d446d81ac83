//! State version 4, that of release 0.3.0, and the upgrade from it.

use std::sync::Arc;
use std::time::Duration;

use ceview_model::Capability;

use crate::{FormatVersion, Mesh, Node, Notice, Observer};

impl FormatVersion {
    /// Returns whether [`Mesh::apply`] must decide as release 0.3.0 does, down to the texts of
    /// events. Every decision that version 5 corrects depends on this predicate.
    pub fn precedes_version_5(self) -> bool {
        self <= Self::V4
    }
}

impl Mesh {
    /// Returns whether the state had an earlier version.
    pub(crate) fn upgrade_to_version_5(&mut self, observer: &mut dyn Observer) -> bool {
        if !self.common.version.precedes_version_5() {
            return false;
        }
        self.upgrade_to_version_4(observer);
        self.common.version = FormatVersion::V5;
        let now = self.now();
        self.common.members.suspect_unrecorded_stored_leases(now, &self.common.settings);
        // Version 4 suspected no node after a restore, whose time only the epoch records.
        if let epoch @ 1.. = self.head().epoch {
            let age =
                Duration::from_secs((self.common.clock.unix_ms() / 1000).saturating_sub(epoch));
            self.common.members.suspect_lost_nodes(now - age, &self.common.settings);
        }
        if let Some(renumber) = &mut self.renumber {
            renumber.upgrade_to_version_5(&self.common);
        }
        // Version 4 stored its default, which cannot be told from an operator's choice.
        Arc::make_mut(&mut self.common.settings).is_overlapping = false;
        self.common.members.expire_enrollments_before(self.head().generation);
        // Only a new `Welcome` tells a node that every relay is upgraded.
        let is_upgraded =
            |node: &Node| node.release.capabilities.contains(Capability::RelayVersion2);
        for node_id in self.common.members.list_ids(is_upgraded) {
            observer.notify(node_id, Notice::StateUpgraded);
        }
        true
    }
}
