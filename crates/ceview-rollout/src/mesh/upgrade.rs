//! The upgrade from state version 5, that of release 0.4.0, to version 6.

use ceview_model::{Capability, Release};

use crate::{Behavior, FormatVersion, Mesh, Notice, Observer};

impl Mesh {
    /// Returns this program's release, without the capabilities that the state's version lacks.
    pub(super) fn get_announced_release(&self) -> Release {
        let mut release = Release::CURRENT;
        if !self.common.version.supports(Behavior::KeyWatermarks) {
            release.capabilities = release.capabilities.without(Capability::KeyWatermarks);
        }
        release
    }

    /// Describes what the upgrade would take from users, one line for each finding. An operator has
    /// to accept the findings before the upgrade is proposed.
    pub fn list_upgrade_warnings(&self) -> Vec<String> {
        let mut warnings = self.list_exclusion_warnings();
        warnings.extend(self.describe_unconfirmed_restore());
        warnings
    }

    /// Returns whether the state had an earlier version.
    pub(super) fn upgrade_to_version_6(&mut self, observer: &mut dyn Observer) -> bool {
        if self.common.version >= FormatVersion::V6 {
            return false;
        }

        self.common.version = FormatVersion::V6;
        self.convert_to_version_6(observer);
        true
    }

    /// Derives what version 6 adds from nothing but what version 5 stores, because a replica can
    /// have its state from release 0.4.0.
    fn convert_to_version_6(&mut self, observer: &mut dyn Observer) {
        self.create_upgrade_exclusions(observer);
        let rule_changes = self.changes.iter().filter(|it| it.kind == crate::ChangeKind::Policy);
        self.rule_changes.generations = rule_changes.filter_map(|it| it.generation).collect();
        self.record_unknown_former_rules();

        // A new `Welcome` announces the capabilities that version 5 withholds, and makes a node
        // repeat the reports that version 5 drops.
        for node_id in self.common.members.list_ids(|node| node.replica.is_some()) {
            observer.notify(node_id, Notice::StateUpgraded);
        }
    }
}
