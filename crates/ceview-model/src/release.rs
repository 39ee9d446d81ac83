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
    /// Since 0.2.0: acts on a [`crate::ConnectionCheckRequest`], and takes `Detached` as the answer to a heartbeat.
    CheckRequests = 9,
    // Release 0.2.0 used index 10 for answering a `Ping`.
    /// Since 0.3.0: takes an `EarlyAck`.
    EarlyAcks = 16,
    /// Since 0.3.0: reads `Rejection::LostEnrollment`.
    LostEnrollments = 17,
    /// Since 0.3.0: applies `Operation::AdvanceKeys`.
    KeySteps = 18,
    /// Since 0.4.0: relays verify tags that cover a frame's payload, and answer keepalives on request.
    RelayVersion2 = 28,
    /// Since 0.4.0: an agent obeys `ResyncRequired::are_keys_optional`.
    OptionalKeys = 29,
    /// Since 0.4.0: applies `Operation::RemoveIdlePeer`.
    IdleDrops = 33,
    /// Since 0.5.0: a controller takes `ConfirmKeysThrough`. State version 5 withholds it.
    KeyWatermarks = 36,
    /// Since 0.4.0: reads `ResyncReason::Revoked`.
    StopConfirmations = 41,
    /// Since 0.5.0: a kernel interface follows [`crate::Exclusions`].
    Exclusions = 42,
    /// Since 0.5.0: an agent exchanges short records through a proxy, after a `ShortRecordCount`.
    ShortRecords = 43,
    /// Since 0.6.0: an agent reaches its peers at dedicated relays. Its endpoints omit this while none
    /// of those answers it.
    DedicatedRelays = 44,
    /// Since 0.6.0: an agent labels the flow of each relay frame, and acts on an empty delivery.
    RelayVersion3 = 45,
    /// Since 0.5.0: an agent presents its fencing token to peers and relays, and checks those of peers.
    FencingTokens = 46,
    /// Since 0.6.0: applies `Operation::ReplaceRules`.
    RuleReplacements = 47,
    /// Since 0.6.0: stores the sites of nodes, and enforces the rules that refer to sites (R36).
    Sites = 49,

    /// Since 0.6.0: applies `Operation::EditAccess`, and ends each access grant by its own clock.
    AccessGrants = 53,
    /// Since 0.5.0: reads `PeeringRefusal::NotEnrolled` and `PeeringRefusal::Revoked`.
    MembershipRefusals = 54,
    /// Since 0.5.0: tells a peer which end has opened one of their TCP connections.
    InitiatorQueries = 55,
    /// Since 0.6.0: reads `Rejection::EphemeralEnded`.
    EphemeralEnds = 56,
    /// Since 0.5.0: applies `Operation::SetLegacyState`.
    LegacyStates = 59,
    /// Since 0.6.0: an agent answers `QueryDiagnostics`.
    Diagnostics = 61,
    /// Since 0.6.0: an agent reads and clears the flag of a peer's datagram that is no reply.
    UnsolicitedFlag = 62,
}

/// A set of [`Capability`] values, which may include those of a later release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Capabilities(u64);

impl Capabilities {
    pub const NONE: Self = Self(0);
    /// Those of release 0.4.0. Agents and controllers refuse a program that lacks any of these.
    pub const REQUIRED: Self = Self(0x202_3007_0303);
    /// The capabilities of this program.
    pub const SUPPORTED: Self = Self::NONE
        .with(Capability::ExtensibleMessages)
        .with(Capability::FlowAddresses)
        .with(Capability::Chunks)
        .with(Capability::CheckRequests)
        .with(Capability::Exclusions)
        .with(Capability::ShortRecords)
        .with(Capability::DedicatedRelays)
        .with(Capability::RelayVersion3)
        .with(Capability::EarlyAcks)
        .with(Capability::LostEnrollments)
        .with(Capability::KeySteps)
        .with(Capability::FencingTokens)
        .with(Capability::RuleReplacements)
        .with(Capability::Sites)
        .with(Capability::IdleDrops)
        .with(Capability::KeyWatermarks)
        .with(Capability::StopConfirmations)
        .with(Capability::AccessGrants)
        .with(Capability::MembershipRefusals)
        .with(Capability::InitiatorQueries)
        .with(Capability::EphemeralEnds)
        .with(Capability::LegacyStates)
        .with(Capability::Diagnostics)
        .with(Capability::UnsolicitedFlag)
        .with(Capability::RelayVersion2)
        .with(Capability::OptionalKeys);

    pub const fn with(self, capability: Capability) -> Self {
        Self(self.0 | 1 << capability as u8)
    }

    pub const fn without(self, capability: Capability) -> Self {
        Self(self.0 & !(1 << capability as u8))
    }

    pub fn contains(self, capability: Capability) -> bool {
        self == self.with(capability)
    }

    pub fn contains_all(self, other: Self) -> bool {
        self.0 & other.0 == other.0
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

impl Release {
    pub const CURRENT: Self = Self {
        version: SmolStr::new_static(env!("CARGO_PKG_VERSION")),
        capabilities: Capabilities::SUPPORTED,
    };
    const MAX_VERSION_BYTES: usize = 32;

    /// Returns whether this program can talk to the one that has this release.
    pub fn is_supported(&self) -> bool {
        self.capabilities.contains_all(Capabilities::REQUIRED)
    }

    /// Returns whether `version` is short and safe to print.
    pub fn is_valid(&self) -> bool {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".+-".contains(&byte);
        self.version.len() <= Self::MAX_VERSION_BYTES
            && self.version.starts_with(|first: char| first.is_ascii_digit())
            && self.version.bytes().all(is_allowed)
    }
}

impl Default for Release {
    fn default() -> Self {
        Self { version: SmolStr::new_static("0.1.0"), capabilities: Capabilities::NONE }
    }
}
