//! The limits on the log at state versions 5 and 6, which controllers of releases 0.4.0 and 0.5.0 may read.
//!
//! - **A changed behavior** depends on a [`crate::Behavior`]. Compare versions nowhere else.
//! - **A new field of the state** is an `added` field that keeps its default at those versions, because a
//!   replica can have its state from such a release. The upgrade fills it.
//! - **A new request, report or field of either** is a last variant or an `added` field, and needs no
//!   check: every proposal passes [`Command::restrict_to`]. At those versions that refuses a request with
//!   a new variant, or with a new field that is not at its default. It drops a report with a new
//!   variant, and resets the new fields of other reports. So [`Mesh::prepare_request`] and the API
//!   must not set a new field by themselves at those versions.

use ceview_model::encoding::{Encoding, PreviousRelease, encode_for_previous_release};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Command, FormatVersion, Mesh, Refusal};

impl FormatVersion {
    /// Returns the earlier release that may share the log, if there is one.
    pub fn get_previous_release(self) -> Option<PreviousRelease> {
        match self {
            Self::V6 => Some(PreviousRelease::V0_5),
            _ => (self < Self::V6).then_some(PreviousRelease::V0_4),
        }
    }
}

impl Mesh {
    /// Returns what the release of `version` stores of this state, for tests of the upgrade.
    ///
    /// # Panics
    /// If `version` is the latest, or if the state has a variant that its release lacks.
    pub fn to_previous_version(&self, version: FormatVersion) -> Self {
        let release = version.get_previous_release().expect("the version is an earlier one");
        let mut mesh: Self =
            convert_to_previous_release(self, release).expect("the release has every variant");
        mesh.common.version = version;
        mesh
    }
}

impl Command {
    /// Returns the command as it may enter the log of a state at `version`.
    pub fn restrict_to(mut self, version: FormatVersion) -> Result<Self, Refusal> {
        // The leader proposes the upgrade once every controller can read it.
        let is_upgrade =
            matches!(&self, Self::Operate(it) if it.action.get_upgraded_version().is_some());
        let Some(release) = version.get_previous_release().filter(|_| !is_upgrade) else {
            return Ok(self);
        };
        match &mut self {
            Self::Reports { reports, .. } => retain_known(reports, release),
            Self::ReportSets { reports, .. } => retain_known(reports, release),
            _ => {}
        }
        let is_request = matches!(self, Self::Operate(_));
        convert_to_previous_release(&self, release)
            .filter(|it| !is_request || *it == self)
            .ok_or_else(|| version.build_upgrade_refusal("this request"))
    }
}

/// Drops the `reports` that have a variant which `release` lacks.
fn retain_known<T: Serialize>(reports: &mut Vec<T>, release: PreviousRelease) {
    reports.retain(|report| encode_for_previous_release(report, release).is_ok());
}

/// Resets the fields of `value` that `release` lacks. Returns `None` for a variant that it lacks.
fn convert_to_previous_release<T: Serialize + DeserializeOwned>(
    value: &T,
    release: PreviousRelease,
) -> Option<T> {
    Encoding::V2.decode(&encode_for_previous_release(value, release).ok()?).ok()
}
