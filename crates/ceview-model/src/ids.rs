//! Identifiers and public keys.

use std::fmt;

use base64::display::Base64Display;
use base64::engine::general_purpose::STANDARD;
use derive_more::{Display, FromStr};
use serde::{Deserialize, Serialize};

macro_rules! define_integer_id {
    ($(#[$doc:meta])* $name:ident($integer:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Display, FromStr, Serialize, Deserialize)]
        pub struct $name(pub $integer);
    };
}

macro_rules! define_public_key {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; 32]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                Base64Display::new(&self.0, &STANDARD).fmt(formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }
    };
}

define_integer_id! {
    /// Identifies a node across key rotations and address changes. Never reused within an epoch.
    NodeId(u32)
}

define_integer_id! {
    /// Position in the gapless, mesh-wide sequence of state deltas.
    Generation(u64)
}

define_integer_id! {
    /// Identifies a change that an operator submitted. IDs increase in saved order.
    ChangeId(u64)
}

define_integer_id! {
    /// Identifies one copy of a node's data on one machine, which runs in one process at a time (R28).
    InstanceId(u64)
}

define_integer_id! {
    /// Identifies the lock of a data directory in one boot of one machine, or none if it is zero. A
    /// process that holds it shows that every earlier holder has ended (R33).
    LockId(u64)
}

impl InstanceId {
    /// That of an agent that reports none.
    pub const UNKNOWN: Self = Self(0);
}

define_public_key! {
    /// The X25519 static public key of a node's tunnels.
    WireguardKey
}

impl std::str::FromStr for WireguardKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = base64::Engine::decode(&STANDARD, text.trim()).ok();
        let key = bytes.and_then(|bytes| bytes.try_into().ok()).map(Self);
        key.ok_or("expected the 44 characters that `wg pubkey` prints")
    }
}

define_public_key! {
    /// The Ed25519 public key that authenticates a node's control connection.
    IdentityKey
}

/// Hash of a generation's content and of the previous generation's hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HistoryHash(pub [u8; 16]);

/// A generation together with the history that led to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    /// The recovery epoch (R21). Generations of different epochs are not comparable.
    pub epoch: u64,
    pub generation: Generation,
    pub hash: HistoryHash,
}
