//! The versions of the state, and how each is encoded.
//!
//! A version also fixes what [`Mesh::apply`] does. Replicas of two releases apply one log during an
//! upgrade, and a restart applies it again, so a state keeps the behavior of its version until a
//! log entry upgrades it (`journal/state-versions.md`).

use ceview_model::encoding::{self, Encoding};
use serde::{Deserialize, Serialize};

use crate::{Behavior, Mesh};

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error(
        "mesh state has format_version={0}, and this release reads up to {latest}",
        latest = FormatVersion::LATEST
    )]
    UnknownVersion(u32),
    /// `ceview-migration` reads the state.
    #[error("mesh state has format_version={0}, and is not migrated yet")]
    NeedsMigration(u32),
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
    pub const V5: Self = Self(5);
    pub const V6: Self = Self(6);
    pub const V7: Self = Self(7);
    pub const LATEST: Self = Self::V7;
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::LATEST
    }
}

impl Mesh {
    pub fn format_version(&self) -> FormatVersion {
        self.common.version
    }

    /// Serializes the state. Equal states give equal bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.encode_into(&mut bytes);
        bytes
    }

    /// Appends the bytes of [`Mesh::encode`] to `sink`, a few at a time.
    pub fn encode_into(&self, sink: &mut impl Extend<u8>) {
        let mut mesh = self.clone();
        if self.common.version.supports(Behavior::DerivedKeyIndex) {
            mesh.rotations.omit_stored_index();
        }
        Encoding::V2.encode_into(&(self.common.version, mesh), sink);
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (version, body) = Encoding::V2.decode_prefix(bytes)?;
        let mut mesh: Self = match version {
            FormatVersion(earlier @ ..5) => return Err(DecodeError::NeedsMigration(earlier)),
            FormatVersion::V5 | FormatVersion::V6 | FormatVersion::V7 => {
                Encoding::V2.decode(body)?
            }
            FormatVersion(unknown) => return Err(DecodeError::UnknownVersion(unknown)),
        };
        mesh.common.version = version;
        Ok(mesh)
    }
}
