//! The types with which openraft is instantiated. They are part of the log and snapshot formats.

use std::fmt;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use ceview_api::controllers::ControllerAddresses;
use ceview_model::encoding::Encoding;
use ceview_proto::CertificateAuthority;
use ceview_rollout::{Command, FormatVersion, Refusal, Reply, Stamp};
use derive_more::{Display, From, FromStr};
use openraft::EntryPayload;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

/// Identifies one data directory. Never reused within a cluster.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Display,
    From,
    FromStr,
    Serialize,
    Deserialize,
)]
pub struct ControllerId(pub u64);

/// A controller in the Raft membership.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub addresses: ControllerAddresses,
    /// The leader promotes this controller to a voter once it has caught up.
    pub is_voting: bool,
    pub join_key: u64,
}

/// The payload of a log entry.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogData {
    /// `command` is from [`encode_command`], so that forwarding, storing and replicating it only
    /// copies bytes.
    Mesh { stamp: Stamp, command: Bytes },
    /// Ignored unless the current authority has the name `replaces`.
    SetAuthority { replaces: String, authority: Box<CertificateAuthority> },
}

impl fmt::Debug for LogData {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Mesh { command, .. } => write!(formatter, "Mesh({} bytes)", command.len()),
            Self::SetAuthority { authority, .. } => write!(formatter, "Set{authority:?}"),
        }
    }
}

impl fmt::Display for LogData {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

openraft::declare_raft_types!(
    pub TypeConfig: D = LogData, R = Reply, NodeId = ControllerId, Node = Member,
);

pub type LogEntry = alias::EntryOf<TypeConfig>;
pub type LogId = alias::LogIdOf<TypeConfig>;
pub type Vote = alias::VoteOf<TypeConfig>;
pub type Membership = alias::MembershipOf<TypeConfig>;
pub type StoredMembership = alias::StoredMembershipOf<TypeConfig>;

/// Returns the approximate size of `entry`, in memory and on the wire.
pub fn get_entry_bytes(entry: &LogEntry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(LogData::Mesh { command, .. }) => {
            size_of::<LogEntry>() + command.len()
        }
        _ => size_of::<LogEntry>(),
    }
}

/// Returns the vote of the leader that proposed `log_id`.
pub fn get_proposer_vote(log_id: &LogId) -> Vote {
    Vote::new_committed(log_id.leader_id.term, log_id.leader_id.node_id)
}

pub fn to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

pub fn is_joint(membership: &Membership) -> bool {
    membership.get_joint_config().len() > 1
}

/// The first byte of a command in [`Encoding::V2`]. One in [`Encoding::V1`] starts with its variant
/// index, which is lower.
const COMMAND_V2_PREFIX: u8 = 0x72;

pub fn encode_command(command: Command, version: FormatVersion) -> Result<Bytes, Refusal> {
    let command = command.restrict_to(version)?;
    Ok(Encoding::V2.encode(&(COMMAND_V2_PREFIX, command)).into_boxed_slice().into())
}

/// Returns the encoding of the command in `bytes`, and its bytes without the prefix.
pub fn split_command(bytes: &[u8]) -> (Encoding, &[u8]) {
    match bytes {
        [COMMAND_V2_PREFIX, body @ ..] => (Encoding::V2, body),
        body => (Encoding::V1, body),
    }
}

pub fn decode_command(bytes: &[u8]) -> std::io::Result<Command> {
    let (encoding, body) = split_command(bytes);
    decode(encoding, body)
}

pub fn decode<'a, T: Deserialize<'a>>(encoding: Encoding, bytes: &'a [u8]) -> std::io::Result<T> {
    encoding.decode(bytes).map_err(|error| {
        let message = format!("cannot decode {}: {error}", std::any::type_name::<T>());
        std::io::Error::new(std::io::ErrorKind::InvalidData, message)
    })
}
