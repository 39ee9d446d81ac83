//! The versions of the state: how each is encoded, and the upgrade from one to the next.
//!
//! A version also fixes what [`Mesh::apply`] does. Replicas of two releases apply one log during an
//! upgrade, and a restart applies it again, so a state keeps the behavior of its version until a
//! log entry upgrades it (`journal/state-versions.md`).

use serde::{Deserialize, Serialize};

use crate::{ChangeState, Mesh, Node};

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error(
        "mesh state has format_version={0}, and this release reads 1 to {latest}",
        latest = FormatVersion::LATEST
    )]
    UnknownVersion(u32),
    #[error("mesh state is corrupt: {0}")]
    Corrupt(String),
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, derive_more::Display, Serialize, Deserialize,
)]
pub struct FormatVersion(pub u32);

impl FormatVersion {
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    pub const LATEST: Self = Self::V2;
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::LATEST
    }
}

impl Mesh {
    pub fn format_version(&self) -> FormatVersion {
        self.version
    }

    /// Serializes the state. Equal states give equal bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.encode_into(&mut bytes);
        bytes
    }

    /// Appends the bytes of [`Mesh::encode`] to `sink`, a few at a time.
    pub fn encode_into(&self, sink: &mut impl Extend<u8>) {
        let encoded = postcard::to_extend(&(self.version, self), &mut *sink).map(drop);
        encoded.expect("every field is serializable");
        if self.version >= FormatVersion::V2 {
            let fields = (&self.enforcements, &self.revoked_peers, &self.token_cleanup);
            postcard::to_extend(&fields, sink).expect("every field is serializable");
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let to_error = |error| DecodeError::Corrupt(format!("{error}"));
        let (version, body) = postcard::take_from_bytes(bytes).map_err(to_error)?;
        if !(FormatVersion::V1..=FormatVersion::LATEST).contains(&version) {
            return Err(DecodeError::UnknownVersion(version.0));
        }
        let (mut mesh, rest): (Self, _) = postcard::take_from_bytes(body).map_err(to_error)?;
        mesh.version = version;
        if version >= FormatVersion::V2 {
            (mesh.enforcements, mesh.revoked_peers, mesh.token_cleanup) =
                postcard::from_bytes(rest).map_err(to_error)?;
        }
        Ok(mesh)
    }

    /// Returns whether the state had an earlier version.
    pub(crate) fn upgrade_to_version_2(&mut self) -> bool {
        if self.version >= FormatVersion::V2 {
            return false;
        }
        self.version = FormatVersion::V2;
        let running = self.iter_open_changes().filter(|it| it.state == ChangeState::Running);
        for id in running.map(|change| change.id).collect::<Vec<_>>() {
            self.track_enforcement(id);
        }
        for node_id in self.nodes.iter_removed().map(Node::id).collect::<Vec<_>>() {
            self.postpone_deletion(node_id);
        }
        true
    }
}
