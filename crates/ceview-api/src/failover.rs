//! Tries the controllers in turn until one gives a definite answer (`journal/api-failover.md`).
//!
//! A controller that is slow to answer keeps its attempt while the next one is asked too, so a
//! paused controller costs [`HEDGE_DELAY`] and a slow request is never restarted.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use crate::transport::{Call, Failure, Transport};
use crate::{Problem, ProblemCode};

const HEDGE_DELAY: Duration = Duration::from_millis(500);

/// The pause before a controller that has just failed is asked again.
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Stands for "no limit", and keeps deadline arithmetic from overflowing.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The request changed nothing, and never will.
    #[error(transparent)]
    Refused(Problem),
    /// No controller acted on the request.
    #[error("cannot reach a controller majority:\n{0}")]
    Unreachable(String),
    /// A write may have been saved, or may yet be.
    #[error("the outcome of the request is unknown:\n{0}")]
    OutcomeUnknown(String),
    #[error("cannot parse the controller's response: {0}")]
    Response(String),
}

#[derive(Clone, Debug, Default)]
struct Candidate {
    is_pending: bool,
    is_untrusted: bool,
    retry_at: Option<Instant>,
    last_failure: Option<String>,
}

#[derive(Debug)]
pub(crate) struct Failover {
    transport: Transport,
    /// The controller that answered last.
    preferred_index: AtomicUsize,
}

impl Failover {
    pub fn new(transport: Transport) -> Self {
        Self { transport, preferred_index: AtomicUsize::new(0) }
    }

    pub async fn send(&self, call: &Call, timeout: Duration) -> Result<Bytes, ClientError> {
        let deadline = Instant::now() + timeout.min(MAX_TIMEOUT) + call.hold_time;
        let is_write = call.idempotency_key.is_some();
        let mut candidates = vec![Candidate::default(); self.transport.addresses.len()];
        let mut next_index = self.preferred_index.load(Ordering::Relaxed);
        let mut hedge_at = Instant::now();
        let mut attempts = FuturesUnordered::new();
        let mut has_lost_attempt = false;
        loop {
            let next = select_candidate(&candidates, next_index, hedge_at);
            if next.is_none() && attempts.is_empty() {
                break;
            }
            let (next_candidate, start_at) = next.unwrap_or((0, deadline));
            let is_in_doubt = is_write && (has_lost_attempt || !attempts.is_empty());
            tokio::select! {
                biased;
                Some(attempt) = attempts.next() => {
                    let (index, is_final, result): (usize, bool, _) = attempt;
                    let candidate = &mut candidates[index];
                    candidate.is_pending = false;
                    candidate.retry_at = Some(Instant::now() + RETRY_DELAY);
                    hedge_at = Instant::now();
                    let others_in_doubt = is_write && (has_lost_attempt || !attempts.is_empty());
                    candidate.last_failure = Some(match result {
                        Ok(body) => {
                            self.preferred_index.store(index, Ordering::Relaxed);
                            return Ok(body);
                        }
                        Err(Failure::Refused(problem)) if !others_in_doubt || is_final && is_committed(&problem) => {
                            self.preferred_index.store(index, Ordering::Relaxed);
                            return Err(ClientError::Refused(problem));
                        }
                        // The credential expired, or was revoked, after an earlier attempt.
                        Err(Failure::Refused(problem)) if is_final && has_lost_attempt => {
                            return Err(ClientError::OutcomeUnknown(format!("  {problem}")));
                        }
                        Err(Failure::Refused(problem)) if is_final => return Err(ClientError::Refused(problem)),
                        Err(Failure::Refused(problem)) => problem.message,
                        Err(Failure::Unavailable(cause)) => cause,
                        Err(Failure::Untrusted(cause)) => {
                            candidate.is_untrusted = true;
                            format!("{cause}; check `trust_anchors` in the configuration file")
                        }
                        Err(Failure::InDoubt(cause)) => {
                            has_lost_attempt = true;
                            cause
                        }
                    });
                }
                () = sleep_until(deadline) => break,
                () = wait_until(start_at), if next.is_some() => {
                    let index = next_candidate;
                    candidates[index].is_pending = true;
                    next_index = index + 1;
                    hedge_at = Instant::now() + call.hold_time + HEDGE_DELAY;
                    attempts.push(async move {
                        (index, is_in_doubt, self.transport.send(index, call, is_in_doubt).await)
                    });
                }
            }
        }
        let report = self.describe_failures(&candidates);
        Err(match is_write && (has_lost_attempt || !attempts.is_empty()) {
            true => ClientError::OutcomeUnknown(report),
            false => ClientError::Unreachable(report),
        })
    }

    fn describe_failures(&self, candidates: &[Candidate]) -> String {
        let lines = self.transport.addresses.iter().zip(candidates).map(|(address, candidate)| {
            let fallback = if candidate.is_pending { "no answer" } else { "not tried" };
            format!("  {address}: {}", candidate.last_failure.as_deref().unwrap_or(fallback))
        });
        lines.collect::<Vec<_>>().join("\n")
    }
}

/// Returns whether a controller commits `problem` when it refuses a final attempt.
fn is_committed(problem: &Problem) -> bool {
    problem.code != ProblemCode::Unauthenticated
}

/// Returns at once for a past `time`, which the timer would round up to its next millisecond.
async fn wait_until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

/// Returns the first idle controller from `first_index` on, and when to ask it.
fn select_candidate(
    candidates: &[Candidate],
    first_index: usize,
    hedge_at: Instant,
) -> Option<(usize, Instant)> {
    let mut indexes = (0..candidates.len()).map(|offset| (first_index + offset) % candidates.len());
    let index = indexes.find(|&it| !candidates[it].is_pending && !candidates[it].is_untrusted)?;
    Some((index, candidates[index].retry_at.map_or(hedge_at, |retry_at| retry_at.max(hedge_at))))
}
