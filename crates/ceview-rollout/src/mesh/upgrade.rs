//! The upgrades from state versions 5 and 6, those of releases 0.4.0 and 0.5.0.

use ceview_model::{Capability, Release};

use crate::{Action, Behavior, FormatVersion, Mesh, Notice, Observer};

impl Action {
    /// Makes any state that [`Mesh`] supports [`FormatVersion::LATEST`].
    pub const UPGRADE_TO_LATEST: Self = Self::UpgradeToVersion7;

    /// Returns the version to which this action takes an earlier state of [`Mesh`].
    pub(crate) fn get_upgraded_version(&self) -> Option<FormatVersion> {
        match self {
            Self::UpgradeToVersion6 => Some(FormatVersion::V6),
            Self::UpgradeToVersion7 => Some(FormatVersion::V7),
            _ => None,
        }
    }
}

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
        if self.common.version >= FormatVersion::V6 {
            return Vec::new();
        }
        let mut warnings = self.list_exclusion_warnings();
        warnings.extend(self.describe_unconfirmed_restore());
        warnings
    }

    /// Returns whether the state had a version before `version`.
    pub(super) fn upgrade_to(
        &mut self,
        version: FormatVersion,
        observer: &mut dyn Observer,
    ) -> bool {
        if self.common.version >= version {
            return false;
        }
        if self.common.version < FormatVersion::V6 {
            self.common.version = FormatVersion::V6;
            self.convert_to_version_6(observer);
        }
        if version >= FormatVersion::V7 {
            self.common.version = FormatVersion::V7;
            self.convert_to_version_7();
        }

        // A new `Welcome` announces the capabilities that the earlier version withholds, and makes a
        // node repeat the reports that it drops.
        for node_id in self.common.members.list_ids(|node| node.replica.is_some()) {
            observer.notify(node_id, Notice::StateUpgraded);
        }
        true
    }

    /// Derives what version 6 adds from nothing but what version 5 stores, because a replica can
    /// have its state from release 0.4.0.
    fn convert_to_version_6(&mut self, observer: &mut dyn Observer) {
        self.create_upgrade_exclusions(observer);
        let rule_changes = self.changes.iter().filter(|it| it.kind == crate::ChangeKind::Policy);
        self.rule_changes.generations = rule_changes.filter_map(|it| it.generation).collect();
    }

    /// Derives what version 7 adds from nothing but what version 6 stores.
    fn convert_to_version_7(&mut self) {
        self.record_unknown_former_rules();
        self.rule_changes.barriers.sort_pairs();
        let rules = self.get_rules_in_force().clone();
        self.rule_changes.upgrade_removals(&rules, &self.common);
    }
}
