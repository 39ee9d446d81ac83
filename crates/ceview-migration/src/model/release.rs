//! What each end of a control connection says about its program.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// A behavior that an earlier release lacks. The value is a bit index, and is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Capability {
    /// Since 0.4.0: an agent can decline fresh keys in a resync.
    OptionalKeys = 29,
}

/// A set of [`Capability`] values, which may include those of a later release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Capabilities(u64);

impl Capabilities {
    pub const NONE: Self = Self(0);

    pub const fn with(self, capability: Capability) -> Self {
        Self(self.0 | 1 << capability as u8)
    }

    pub fn contains(self, capability: Capability) -> bool {
        self == self.with(capability)
    }
}

/// The program at one end of a control connection. The default is that of a node that last
/// connected with release 0.1.0, which reported nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Release {
    /// The package version, for display. Behavior depends only on `capabilities`.
    pub version: SmolStr,
    pub capabilities: Capabilities,
}

impl Default for Release {
    fn default() -> Self {
        Self { version: SmolStr::new_static("0.1.0"), capabilities: Capabilities::NONE }
    }
}
