//! The behavior in which version 3, that of release 0.2.0, differs, and the upgrade from it.

mod lateness;
mod version_4;

pub(crate) use self::lateness::LatenessByNode;
use crate::{FormatVersion, Mesh};

/// Each predicate names one way in which version 3 behaves differently.
impl FormatVersion {
    /// Deadlines follow [`lateness`], and a change that no operator submitted has one.
    pub(crate) fn counts_lateness_for_each_change(self) -> bool {
        self <= Self::V3
    }

    /// Each rule change has its own list of open flows.
    pub(crate) fn stores_flows_in_each_change(self) -> bool {
        self <= Self::V3
    }

    /// A rotation does not track old keys, and its audience is that of its first generation.
    pub(crate) fn omits_old_keys(self) -> bool {
        self <= Self::V3
    }

    /// One entry switches every node of a rotation or a renumber that is ready.
    pub(crate) fn has_unbounded_switch(self) -> bool {
        self <= Self::V3
    }

    /// A listener holds a renumber only while the latest report of its node shows it.
    pub(crate) fn forgets_stopped_listeners(self) -> bool {
        self <= Self::V3
    }

    /// A new node can get a retired address that a kernel interface holds.
    pub(crate) fn reserves_held_addresses(self) -> bool {
        self <= Self::V3
    }

    /// The nodes of a silent replica are offline after `replica_timeout`, even if none could move.
    pub(crate) fn ignores_blocked_failover(self) -> bool {
        self <= Self::V3
    }

    /// A restore waits for no reserved node, and reuses the IDs of the changes that it loses.
    pub(crate) fn ignores_lost_enrollments_and_changes(self) -> bool {
        self <= Self::V3
    }

    /// A replacement token outlives its node, and replaces the next one of that name.
    pub(crate) fn keeps_replace_tokens(self) -> bool {
        self <= Self::V3
    }

    /// An enrollment that commits late can bring back a retired key or a removed name.
    pub(crate) fn accepts_stale_enrollments(self) -> bool {
        self.precedes_version_5()
    }

    /// One entry plans and makes up to 50,000 edits of peerings, and the next pass plans again.
    pub(crate) fn edits_peerings_at_once(self) -> bool {
        self <= Self::V3
    }

    /// A retired range returns to the machines' own routes at once. The upgrade does not take those
    /// ranges back, because other networks may use them by then.
    pub(crate) fn releases_range_at_retirement(self) -> bool {
        self <= Self::V3
    }
}

impl Mesh {
    /// Returns whether the state had an earlier version.
    pub(crate) fn upgrade_to_version_4(&mut self) -> bool {
        if self.common.version >= FormatVersion::V4 {
            return false;
        }
        self.common.version = FormatVersion::V4;
        self.convert_to_version_4();
        true
    }

    /// Derives what version 4 adds from nothing but what version 3 stores.
    fn convert_to_version_4(&mut self) {
        self.hold_listening_nodes();
        let members = &self.common.members;
        self.tokens.revoke_replace_tokens(|name| members.find(name).is_err());
        self.convert_deadlines();
        self.rule_changes.share_flows_of_version_3(&self.common);
        self.rotations.track_old_keys_of_version_3();
    }
}
