//! The versions of the state, and how each is encoded.
//!
//! A version also fixes what [`Mesh::apply`] does. Replicas of two releases apply one log during an
//! upgrade, and a restart applies it again, so a state keeps the behavior of its version until a
//! log entry upgrades it (`journal/state-versions.md`).

use ceview_model::encoding::{self, Encoding};
use serde::{Deserialize, Serialize};

use crate::Mesh;

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error(
        "mesh state has format_version={0}, and this release reads 2 to {latest}",
        latest = FormatVersion::LATEST
    )]
    UnknownVersion(u32),
    #[error(
        "mesh state has format_version=1, which this release does not read; run release 0.1.0 \
         until it has stored version 2, as CHANGELOG.md describes"
    )]
    ObsoleteVersion,
    /// [`Mesh::migrate_version_2`] reads the state.
    #[error("mesh state has format_version=2, that of release 0.1.0, and is not migrated yet")]
    NeedsMigration,
    #[error(
        "the snapshot is from release 0.1.0, and its log has an entry that 0.2.0 may have accepted \
         and this release refuses ({0}); the data is unchanged: run release 0.2.0 on every \
         controller for an hour, in which each stores a snapshot, and upgrade again"
    )]
    AmbiguousLog(String),
    #[error("mesh state is corrupt: {0}")]
    Corrupt(String),
}

impl From<encoding::Error> for DecodeError {
    fn from(error: encoding::Error) -> Self {
        Self::Corrupt(error.to_string())
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, derive_more::Display, Serialize, Deserialize,
)]
pub struct FormatVersion(pub u32);

impl FormatVersion {
    pub const V2: Self = Self(2);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);
    pub const LATEST: Self = Self::V5;
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::LATEST
    }
}

impl Mesh {
    /// Appends the encoded state to `sink`, a few at a time.
    pub fn encode_into(&self, sink: &mut impl Extend<u8>) {
        Encoding::V2.encode_into(&(self.common.version, self), sink);
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (version, body) = Encoding::V2.decode_prefix(bytes)?;
        let mut mesh: Self = match version {
            FormatVersion(1) => return Err(DecodeError::ObsoleteVersion),
            FormatVersion::V2 => return Err(DecodeError::NeedsMigration),
            FormatVersion::V3 | FormatVersion::V4 | FormatVersion::V5 => {
                Encoding::V2.decode(body)?
            }
            FormatVersion(unknown) => return Err(DecodeError::UnknownVersion(unknown)),
        };
        mesh.common.version = version;
        Ok(mesh)
    }
}
