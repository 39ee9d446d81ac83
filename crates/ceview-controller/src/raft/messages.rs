//! The messages between controllers.
//!
//! A connection starts with a [`PeerHello`] and its answer. One with [`Purpose::Append`] then carries
//! pipelined `AppendEntries`; one with [`Purpose::Call`] carries one [`Request`] at a time; one
//! with [`Purpose::Ping`] carries pipelined empty messages, which a `Pong` answers.

use std::time::Duration;

use bytes::Bytes;
use ceview_api::controllers::{ControllerAddresses, ReplicaStatus, RotateAuthorityRequest};
use ceview_rollout::{FormatVersion, Refusal, Reply};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use super::log_history::LogHistory;
use super::membership_report::MembershipReport;
use super::recovery::Probe;
use super::run_record::RunHistory;
use super::types::{ControllerId, LogId, Member, StoredMembership, TypeConfig, Vote};
use crate::node_queries::{DiagnosticRequest, UsageRequest, UsageResponse};

pub const STATUS_TIMEOUT: Duration = Duration::from_millis(700);
pub const MAX_COMMAND_BYTES: usize = 96 << 20;
pub const MAX_FRAME_BYTES: usize = MAX_COMMAND_BYTES + (8 << 20);
pub const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;
pub const MAX_SNAPSHOT_BYTES: usize = 4 << 30;

#[derive(Debug, Serialize, Deserialize)]
pub struct PeerHello {
    pub cluster_id: u64,
    pub sender: ControllerId,
    /// Lets a controller that moved be reached before the membership says so.
    pub sender_address: String,
    pub target: ControllerId,
    pub purpose: Purpose,
    #[serde(with = "ceview_model::encoding::added")]
    pub report: MembershipReport,
    /// Tests whether the path carries full segments.
    #[serde(with = "ceview_model::encoding::added")]
    pub padding: Bytes,
}

/// Release 0.3.0 has the first two variants, as a `Result<(), String>`.
#[derive(Serialize, Deserialize)]
pub enum PeerHelloResponse {
    Accepted,
    Refused(String),
    /// Answers a hello that has a report.
    AcceptedWithReport(Box<MembershipReport>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Purpose {
    Append,
    Call,
    Ping,
}

pub type AppendRequest = AppendEntriesRequest<TypeConfig>;

/// openraft's `AppendResult`, which has no serialization of its own.
#[derive(Serialize, Deserialize)]
pub enum AppendResponse {
    Matched(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<TypeConfig>> for AppendResponse {
    fn from(result: AppendResult<TypeConfig>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendResponse> for AppendResult<TypeConfig> {
    fn from(response: AppendResponse) -> Self {
        match response {
            AppendResponse::Matched(log_id) => Ok(log_id),
            AppendResponse::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    Probe,
    GetStatus,
    PreVote(VoteRequest<TypeConfig>),
    Vote(VoteRequest<TypeConfig>),
    TransferLeader(TransferLeaderRequest<TypeConfig>),
    /// Appends to the snapshot that this connection is receiving.
    SnapshotChunk(Bytes),
    InstallSnapshot(Vote),
    Leader(LeaderRequest),
    /// Asks for the newest version of the mesh state that the controller supports.
    GetFormatVersion,
    CollectUsage(Box<UsageRequest>),
    /// Asks for up to [`SNAPSHOT_CHUNK_BYTES`] of the stored snapshot.
    ReadSnapshot {
        offset: u64,
    },
    /// Like `ReadSnapshot`, for the state that was applied when this connection asked for offset 0.
    ReadState {
        offset: u64,
    },
    ReadHistory,
    /// Asks which controllers the receiver can dial and finds able to vote, itself included.
    ListReachableControllers,
    /// Has the leader's API merge and submit a policy edit. Needs state version 6.
    SubmitEdit(Bytes),
    /// Needs state version 7.
    DiagnoseNode(DiagnosticRequest),
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Probe(Box<ProbeResponse>),
    Status(Box<ReplicaStatus>),
    Vote(VoteResponse<TypeConfig>),
    TransferLeader(TransferLeaderResponse<TypeConfig>),
    ChunkReceived,
    SnapshotInstalled(Vote),
    Leader(Result<LeaderResponse, AdminError>),
    /// The controller did nothing, for this reason.
    Refused(String),
    FormatVersion(FormatVersion),
    Usage(UsageResponse),
    SnapshotChunk(Bytes),
    /// The stored snapshot is from release 0.1.0, and the log ends at `last_log`.
    Unmigrated {
        last_log: Option<LogId>,
    },
    /// The history of the applied entries.
    History(LogHistory),
    ReachableControllers(Vec<ControllerId>),
    EditResult(Bytes),
    /// `None` if the controller does not serve the node, or has no answer in time.
    Diagnosis(Option<ceview_model::diagnostics::DiagnosticResult>),
}

#[derive(Serialize, Deserialize)]
pub struct ProbeResponse {
    pub probe: Probe<Option<Vote>, Option<LogId>>,
    /// The membership that `probe` describes, with its addresses.
    pub membership: StoredMembership,
    pub is_leader: bool,
    /// The sender of the probe was a member, and a committed entry removed it.
    pub is_sender_removed: bool,
    #[serde(with = "ceview_model::encoding::added")]
    pub report: MembershipReport,
    /// Its data directory is a copy or may be an image, on which Raft has not run.
    #[serde(with = "ceview_model::encoding::added")]
    pub is_copy: bool,
    /// Its data directory has the `formation` file. `None` from release 0.5.0.
    #[serde(with = "ceview_model::encoding::added")]
    pub is_bound: Option<bool>,
    /// Empty from release 0.5.0, which therefore confirms no record.
    #[serde(with = "ceview_model::encoding::added")]
    pub run_history: RunHistory<Option<LogId>>,
}

/// Work that only the leader can do. Repeating a request is harmless, except for an enrollment.
#[derive(Clone, Serialize, Deserialize)]
pub enum LeaderRequest {
    /// An encoded `Command`.
    Propose(Bytes),
    GetReadIndex,
    /// Commits an empty entry.
    Fence,
    AddController(Member),
    RemoveController(ControllerId),
    SetAddresses(ControllerId, ControllerAddresses),
    TransferLeadership(ControllerId),
    RotateAuthority(RotateAuthorityRequest),
    RetireAuthorities,
    /// Like `AddController`, although images of a settled sole voter may exist.
    AddControllerAcceptingImages(Member),
}

#[derive(Serialize, Deserialize)]
pub struct LeaderResponse {
    /// The requester's state reflects the request once it has applied this entry.
    pub log_id: Option<LogId>,
    pub reply: Option<Reply>,
}

/// Why a request to the leader failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum AdminError {
    /// Nothing changed, and a later attempt can succeed.
    #[error("{0}")]
    NotSaved(String),
    #[error("the outcome is unknown: {0}")]
    OutcomeUnknown(String),
    #[error(transparent)]
    Refused(#[from] Refusal),
}
