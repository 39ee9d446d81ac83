//! Everything that only the state versions of earlier releases need: the behavior in which they
//! differ, the limits on their logs, and the upgrades from them. Release 0.2.0 has version 3, and
//! 0.3.0 has version 4.
//!
//! Controllers of two releases apply one log until an entry upgrades the state. So at an earlier
//! version [`Mesh::apply`] does exactly what that release does, down to the texts of events, and
//! `tests/it/replay.rs` compares the two.
//!
//! - **A changed behavior** depends on a predicate on [`FormatVersion`] in this module. Call it as
//!   `common.version.predicate()`, and compare versions nowhere else.
//! - **A new field of the state** is an `added` field that keeps its default at earlier versions,
//!   because a replica can have its state from their releases. The upgrade fills it.
//! - **A new request, report or field of either** is a last variant or an `added` field, and needs no
//!   check: every proposal passes [`Command::restrict_to`]. At an earlier version that refuses a
//!   request with a new variant, or with a new field that is not at its default. It drops a report
//!   with a new variant, and resets the new fields of other reports. So [`Mesh::prepare_request`] and
//!   the API must not set a new field by themselves at such a version. If nodes have to repeat what
//!   was dropped, send their sessions [`crate::Notice::StateUpgraded`] in the upgrade.

mod lateness;
mod version_4;

use ceview_model::Capability;
use ceview_model::encoding::{Encoding, PreviousRelease, encode_for_previous_release};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::lateness::LatenessByNode;
use crate::{Action, Command, FormatVersion, Mesh, Node, Notice, Observer, Refusal};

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

    /// Controllers of release 0.2.0 may read the log.
    pub fn has_restricted_log(self) -> bool {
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

    /// A node acknowledges only what it has stored.
    pub(crate) fn lacks_early_acks(self) -> bool {
        self <= Self::V3
    }

    /// A retired range returns to the machines' own routes at once. The upgrade does not take those
    /// ranges back, because other networks may use them by then.
    pub(crate) fn releases_range_at_retirement(self) -> bool {
        self <= Self::V3
    }
}

impl FormatVersion {
    /// Returns the earliest release that may share the log, unless that is this one.
    pub fn get_previous_release(self) -> Option<PreviousRelease> {
        match self {
            Self::V2 | Self::V3 => Some(PreviousRelease::V0_2),
            Self::V4 => Some(PreviousRelease::V0_3),
            Self::V5 => Some(PreviousRelease::V0_4),
            _ => None,
        }
    }
}

impl Mesh {
    /// Returns what release 0.2.0 stores of this state, for tests of the upgrade.
    ///
    /// # Panics
    /// If the state has a variant that 0.2.0 lacks.
    pub fn to_version_3(&self) -> Self {
        self.to_previous_version(FormatVersion::V3)
    }

    /// Like [`Self::to_version_3`], for any earlier `version`.
    pub fn to_previous_version(&self, version: FormatVersion) -> Self {
        let release = version.get_previous_release().expect("the version is an earlier one");
        let mut mesh: Self =
            convert_to_previous_release(self, release).expect("the release has every variant");
        mesh.common.version = version;
        mesh
    }

    /// Returns whether the state had an earlier version.
    pub(crate) fn upgrade_to_version_4(&mut self, observer: &mut dyn Observer) -> bool {
        if self.common.version >= FormatVersion::V4 {
            return false;
        }
        self.common.version = FormatVersion::V4;
        self.convert_to_version_4(observer);
        true
    }

    /// Derives what version 4 adds from nothing but what version 3 stores.
    fn convert_to_version_4(&mut self, observer: &mut dyn Observer) {
        self.hold_listening_nodes();
        let members = &self.common.members;
        self.tokens.revoke_replace_tokens(|name| members.find(name).is_err());
        // Only a new `Welcome` lets a node acknowledge early.
        let is_upgraded = |node: &Node| node.release.capabilities.contains(Capability::EarlyAcks);
        for node_id in self.common.members.list_ids(is_upgraded) {
            observer.notify(node_id, Notice::StateUpgraded);
        }
        self.convert_deadlines();
        self.rule_changes.share_flows_of_version_3(&self.common);
        self.rotations.track_old_keys_of_version_3();
    }
}

impl Command {
    /// Returns the command as it may enter the log of a state at `version`.
    pub fn restrict_to(mut self, version: FormatVersion) -> Result<Self, Refusal> {
        // The leader proposes the upgrade once every controller can read it.
        let is_upgrade = matches!(&self, Self::Operate(it) if matches!(it.action, Action::UpgradeToVersion5 | Action::UpgradeToVersion6));
        let Some(release) = version.get_previous_release().filter(|_| !is_upgrade) else {
            return Ok(self);
        };
        if let Self::Reports { reports, .. } = &mut self {
            reports.retain(|report| encode_for_previous_release(report, release).is_ok());
        }
        let is_request = matches!(self, Self::Operate(_));
        convert_to_previous_release(&self, release)
            .filter(|it| !is_request || *it == self)
            .ok_or_else(|| version.build_upgrade_refusal("this request"))
    }
}

/// Resets the fields of `value` that `release` lacks. Returns `None` for a variant that it lacks.
fn convert_to_previous_release<T: Serialize + DeserializeOwned>(
    value: &T,
    release: PreviousRelease,
) -> Option<T> {
    Encoding::V2.decode(&encode_for_previous_release(value, release).ok()?).ok()
}
