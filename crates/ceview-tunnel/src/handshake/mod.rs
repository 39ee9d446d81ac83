//! Admits, orders and computes the handshakes of one node (R13, `journal/handshake-pacing.md`).

mod admission;
mod fallback_tag;
mod job;
mod queue;

pub(crate) use admission::{Admission, InitiationDigest, ReceivedInitiation, SourceProof};
pub(crate) use fallback_tag::{FallbackTag, issue_initiation_timestamp};
pub(crate) use job::{AnsweredInitiation, Job, JobResult, ReceivedResponse};
pub use job::{ComputedHandshakes, HandshakeBatch};
pub use queue::HandshakeClass;
pub(crate) use queue::{HandshakeQueue, QueueEntry};
