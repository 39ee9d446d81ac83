//! What each end of a control connection says about its program.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// A behavior that an earlier release lacks. The value is a bit index, and is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Capability {
    /// Since 0.2.0: reads added fields, and ignores messages of a later release.
    ExtensibleMessages = 0,
    /// Since 0.2.0: a flow keeps its addresses in the tunnel, and those on old ones are reported.
    FlowAddresses = 1,
    /// Since 0.2.0: joins `Chunk` messages.
    Chunks = 8,
    /// Since 0.2.0: acts on a [`crate::model::Prompt`], and takes `Detached` as the answer to a heartbeat.
    Prompts = 9,
    // Release 0.2.0 used index 10 for answering a `Ping`.
    /// Since 0.3.0: takes an `EarlyAck`. A controller withholds it until the state is upgraded.
    EarlyAcks = 16,
    /// Since 0.3.0: reads `Rejection::LostEnrollment`.
    LostEnrollments = 17,
    /// Since 0.3.0: applies `Operation::AdvanceKeys`.
    KeySteps = 18,
    /// Since 0.4.0: relays verify tags that cover a frame's payload, and answer keepalives on request.
    /// A controller withholds it until the state is upgraded, because a node uses every relay.
    RelayVersion2 = 28,
    /// Since 0.4.0: an agent obeys `ResyncRequired::are_keys_optional`.
    OptionalKeys = 29,
    /// Since 0.4.0: applies `Operation::RemoveIdlePeer`.
    IdleDrops = 33,
    /// Since 0.4.0: reads `ResyncReason::Revoked`.
    StopConfirmations = 41,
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
