//! The elliptic-curve arithmetic of handshakes, as values that borrow nothing from a data plane.

use std::time::Instant;

use ceview_model::{NodeId, WireguardKey};
use ceview_wireguard::{
    Cipher, EphemeralSource, Initiator, PrivateKey, Responder, Response, SessionIndex, Timestamp,
};

use super::ReceivedInitiation;
use crate::path::Path;

/// A response with a valid MAC1, and the handshake that it claims to answer.
pub(crate) struct ReceivedResponse {
    pub peer_id: NodeId,
    pub path: Path,
    pub initiator: Initiator,
    pub message: Response,
    /// When the tunnel forgets the handshake.
    pub deadline: Instant,
}

/// An authentic initiation whose response has been computed and not sent.
pub(crate) struct AnsweredInitiation {
    pub received: Box<ReceivedInitiation>,
    pub responder: Responder,
}

pub(crate) enum Job {
    CreateInitiation {
        local_key: PrivateKey,
        remote_key: WireguardKey,
        index: SessionIndex,
        timestamp: Timestamp,
        ephemeral: EphemeralSource,
    },
    AnswerInitiation {
        local_key: PrivateKey,
        received: Box<ReceivedInitiation>,
        ephemeral: EphemeralSource,
        deadline: Instant,
    },
    AcceptResponse(Box<ReceivedResponse>),
}

/// `None` marks an unusable key or a forged message.
pub(crate) enum JobResult {
    Initiation(Option<Initiator>),
    Answer(Box<ReceivedInitiation>, Option<Responder>),
    Session(Box<ReceivedResponse>, Option<Cipher>),
    /// The job was past its deadline, and computed nothing.
    ExpiredAnswer(Box<ReceivedInitiation>),
    ExpiredSession,
}

impl Job {
    fn compute_result(self, now: Instant) -> JobResult {
        match self {
            Self::AnswerInitiation { received, deadline, .. } if deadline <= now => {
                JobResult::ExpiredAnswer(received)
            }
            Self::AcceptResponse(received) if received.deadline <= now => JobResult::ExpiredSession,
            Self::CreateInitiation { local_key, remote_key, index, timestamp, ephemeral } => {
                let initiator =
                    Initiator::new(&local_key, remote_key, index, timestamp, &ephemeral);
                JobResult::Initiation(initiator)
            }
            Self::AnswerInitiation { local_key, received, ephemeral, .. } => {
                let responder = Responder::new(&local_key, &received.message, &ephemeral);
                JobResult::Answer(received, responder)
            }
            Self::AcceptResponse(received) => {
                let cipher = received.initiator.accept_response(&received.message);
                JobResult::Session(received, cipher)
            }
        }
    }
}

/// Handshake steps that any thread can compute while the data plane keeps running.
#[must_use = "the handshakes wait until the results reach `DataPlane::finish_handshakes`"]
#[derive(Default)]
pub struct HandshakeBatch(pub(crate) Vec<Job>);

#[must_use = "the handshakes wait until this reaches `DataPlane::finish_handshakes`"]
pub struct ComputedHandshakes(pub(crate) Vec<JobResult>);

impl HandshakeBatch {
    /// Takes 50 to 100 µs for each step. Skips the steps whose results are too late at `now`.
    pub fn compute_results(self, now: Instant) -> ComputedHandshakes {
        ComputedHandshakes(self.0.into_iter().map(|job| job.compute_result(now)).collect())
    }
}
