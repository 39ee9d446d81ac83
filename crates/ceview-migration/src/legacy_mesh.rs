//! The interface of the crate.

use ceview_model::encoding::Encoding;
use serde::Serialize;

use crate::{DecodeError, Entry, Mesh, Stamp};

/// A mesh state of version 3, 4 or 5. Cloning is cheap.
#[derive(Clone, Debug, Serialize)]
#[serde(transparent)]
pub struct LegacyMesh(Mesh);

impl LegacyMesh {
    /// A state of version 2 gives [`DecodeError::NeedsMigration`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Mesh::decode(bytes).map(Self)
    }

    /// Returns the version 3 state that the version 2 state in `bytes` has after `entries`, each with
    /// the arguments of [`Self::apply`]. The result has another history hash than release 0.1.0
    /// computed, so the caller must start a recovery epoch before it serves nodes.
    pub fn migrate_version_2<'a>(
        bytes: &[u8],
        entries: impl IntoIterator<Item = (Stamp, Encoding, &'a [u8])>,
    ) -> Result<Self, DecodeError> {
        let decode = |(stamp, encoding, command): (_, Encoding, _)| {
            Ok(Entry { stamp, command: encoding.decode(command)? })
        };
        let entries = entries.into_iter().map(decode).collect::<Result<Vec<_>, DecodeError>>()?;
        Mesh::migrate_version_2(bytes, entries).map(Self)
    }

    pub fn get_version(&self) -> u32 {
        self.0.common.version.0
    }

    /// Applies the log entry with `command`, and returns the reply in [`Encoding::V2`].
    pub fn apply(
        &mut self,
        stamp: Stamp,
        encoding: Encoding,
        command: &[u8],
    ) -> Result<Vec<u8>, DecodeError> {
        let entry = Entry { stamp, command: encoding.decode(command)? };
        Ok(Encoding::V2.encode(&self.0.apply(&entry)))
    }

    /// Makes the state version 5 without a log entry, for a state that no other replica shares.
    pub fn upgrade_to_version_5(&mut self) {
        if self.0.upgrade_to_version_5() {
            self.0.mark_former_peerings_incomplete();
        }
    }

    /// Appends the bytes that release 0.4.0 stores for this state to `sink`.
    pub fn encode_into(&self, sink: &mut impl Extend<u8>) {
        self.0.encode_into(sink);
    }
}
