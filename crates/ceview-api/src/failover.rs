//! Tries the controllers in turn until one gives a definite answer (`journal/api-failover.md`).
//!
//! A controller that is slow to answer keeps its attempt while the next one is asked too, so a slow
//! request is never restarted. That happens after [`HEDGE_DELAY`], or once the controller fails a
//! readiness probe that another one passes.

use std::fmt::Display;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::Fuse;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, sleep_until};

use crate::transport::{Call, Failure};
use crate::{Problem, ProblemCode};

const HEDGE_DELAY: Duration = Duration::from_millis(500);

/// The time between readiness probes. It grows to an eighth of the attempt's age, within these bounds.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A probe's lead over those of the other controllers, and the time that it gets after theirs.
const PROBE_MARGIN: Duration = Duration::from_millis(40);

/// A second download would share the link with the first, so it starts only after this pause.
const BODY_STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The pause before a controller that has just failed is asked again.
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The cluster keeps the outcome of a write for 24 h. A later retry would be a new request.
const MAX_RETRY_AGE: Duration = Duration::from_hours(23);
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

/// What one call has learned from its attempts.
struct Attempts {
    candidates: Vec<Candidate>,
    next_index: usize,
    /// When to ask the next controller, even though an attempt is pending.
    hedge_at: Instant,
    is_write: bool,
    /// An attempt ended without an answer.
    has_lost_attempt: bool,
    /// A refusal that no controller can commit. It is definite once every other attempt has failed.
    uncommitted_refusal: Option<Problem>,
}

impl Attempts {
    /// Returns whether an attempt so far may have taken effect, or may yet.
    fn is_in_doubt(&self) -> bool {
        self.is_write && (self.has_lost_attempt || self.candidates.iter().any(|it| it.is_pending))
    }

    /// Returns the next idle controller, and when to ask it.
    fn select_next(&self) -> Option<(usize, Instant)> {
        if self.uncommitted_refusal.is_some() {
            return None;
        }
        let count = self.candidates.len();
        let mut indexes = (0..count).map(|offset| (self.next_index + offset) % count);
        let index = indexes
            .find(|&it| !self.candidates[it].is_pending && !self.candidates[it].is_untrusted)?;
        Some((index, self.hedge_at.max(self.candidates[index].retry_at.unwrap_or(self.hedge_at))))
    }

    /// Returns whether this is a final attempt, whose refusal the controller has to commit.
    fn record_start(&mut self, index: usize, hold_time: Duration) -> bool {
        let is_final = self.is_in_doubt();
        self.candidates[index].is_pending = true;
        self.next_index = index + 1;
        self.hedge_at = Instant::now() + hold_time + HEDGE_DELAY;
        is_final
    }

    fn record_failed_probe(&mut self, ready_index: usize) {
        (self.next_index, self.hedge_at) = (ready_index, Instant::now());
    }

    /// Returns the error that ends the call, if `failure` is definite.
    fn record_failure(
        &mut self,
        index: usize,
        is_final: bool,
        failure: Failure,
    ) -> Option<ClientError> {
        self.candidates[index].is_pending = false;
        let cause = match failure {
            Failure::Refused(problem) | Failure::AttemptRefused(problem) if !self.is_in_doubt() => {
                return Some(ClientError::Refused(problem));
            }
            Failure::Refused(problem) | Failure::AttemptRefused(problem) if !is_final => {
                problem.message
            }
            // A token that is refused cannot commit anything.
            Failure::Refused(
                problem @ Problem {
                    code: ProblemCode::Unauthenticated | ProblemCode::Forbidden,
                    ..
                },
            )
            | Failure::AttemptRefused(problem) => {
                self.uncommitted_refusal.insert(problem).message.clone()
            }
            Failure::Refused(problem) => return Some(ClientError::Refused(problem)),
            Failure::Unavailable(cause) => cause,
            Failure::Untrusted(cause) => {
                self.candidates[index].is_untrusted = true;
                format!("{cause}; check `trust_anchors` in the configuration file")
            }
            Failure::InDoubt(cause) => {
                self.has_lost_attempt = true;
                cause
            }
        };
        self.hedge_at = Instant::now();
        self.candidates[index].retry_at = Some(self.hedge_at + RETRY_DELAY);
        self.candidates[index].last_failure = Some(cause);
        None
    }

    fn to_error(&self, addresses: &[impl Display]) -> ClientError {
        let lines = addresses.iter().zip(&self.candidates).map(|(address, candidate)| {
            let fallback = if candidate.is_pending { "no answer" } else { "not tried" };
            format!("  {address}: {}", candidate.last_failure.as_deref().unwrap_or(fallback))
        });
        let report = lines.collect::<Vec<_>>().join("\n");
        if self.is_in_doubt() {
            ClientError::OutcomeUnknown(report)
        } else if let Some(problem) = &self.uncommitted_refusal {
            ClientError::Refused(problem.clone())
        } else {
            ClientError::Unreachable(report)
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Failover {
    /// The controller that answered last.
    preferred_index: AtomicUsize,
}

impl Failover {
    /// Calls `send(index, is_final)` for indexes of `addresses` until `call` has a definite result.
    /// `probe(index)` returns whether that controller is ready.
    pub async fn run<
        Response: Future<Output = Result<Bytes, Failure>>,
        Probe: Future<Output = bool>,
    >(
        &self,
        addresses: &[impl Display],
        call: &Call,
        timeout: Duration,
        send: impl Fn(usize, bool) -> Response,
        probe: impl Fn(usize) -> Probe,
    ) -> Result<Bytes, ClientError> {
        let timeout = timeout.min(MAX_TIMEOUT);
        let deadline = Instant::now() + timeout + call.hold_time;
        let mut attempts = Attempts {
            candidates: vec![Candidate::default(); addresses.len()],
            next_index: self.preferred_index.load(Ordering::Relaxed),
            hedge_at: Instant::now(),
            is_write: call.idempotency_key.is_some(),
            has_lost_attempt: false,
            uncommitted_refusal: None,
        };
        let mut pending = FuturesUnordered::new();
        // For the newest attempt.
        let mut monitor = pin!(Fuse::terminated());
        loop {
            let next = attempts.select_next();
            if next.is_none() && pending.is_empty() {
                return Err(attempts.to_error(addresses));
            }
            tokio::select! {
                biased;
                Some((index, is_final, result)) = pending.next() => match result {
                    Ok(body) => {
                        self.preferred_index.store(index, Ordering::Relaxed);
                        return Ok(body);
                    }
                    Err(failure) => attempts.record_failure(index, is_final, failure).map_or(Ok(()), Err)?,
                },
                () = wait_for_stall(call, deadline, timeout) => return Err(attempts.to_error(addresses)),
                ready_index = &mut monitor => attempts.record_failed_probe(ready_index),
                Some(index) = wait_for_turn(call, next) => {
                    if attempts.is_in_doubt() && call.started_at.elapsed().is_ok_and(|age| age > MAX_RETRY_AGE) {
                        return Err(attempts.to_error(addresses));
                    }
                    let is_final = attempts.record_start(index, call.hold_time);
                    monitor.set(wait_for_failed_probe(index, addresses.len(), &probe).fuse());
                    pending.push(send(index, is_final).map(move |result| (index, is_final, result)));
                }
            }
        }
    }
}

/// Returns the index of a ready controller, once controller `index` is not ready or takes twice as
/// long to say so. A slow link to the controllers delays all probes alike.
async fn wait_for_failed_probe<Probe: Future<Output = bool>>(
    index: usize,
    controller_count: usize,
    probe: &impl Fn(usize) -> Probe,
) -> usize {
    let started_at = Instant::now();
    if controller_count < 2 {
        return std::future::pending().await;
    }
    let find_other = async || {
        sleep(PROBE_MARGIN).await;
        let sent_at = Instant::now();
        let indexes = (1..controller_count).map(|offset| (index + offset) % controller_count);
        let mut probes = FuturesUnordered::from_iter(
            indexes.map(|other| probe(other).map(move |is_ready| is_ready.then_some(other))),
        );
        while let Some(result) = probes.next().await {
            if result.is_some() {
                sleep(sent_at.elapsed() + PROBE_MARGIN).await;
                return result;
            }
        }
        None
    };
    loop {
        sleep((started_at.elapsed() / 8).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL)).await;
        tokio::select! {
            biased;
            true = probe(index) => {}
            other = find_other() => match other {
                Some(ready_index) => return ready_index,
                None => continue,
            },
        }
    }
}

async fn wait_for_turn(call: &Call, next: Option<(usize, Instant)>) -> Option<usize> {
    let (index, start_at) = next?;
    wait_for_stall(call, start_at, BODY_STALL_TIMEOUT).await;
    Some(index)
}

/// Waits until `min_time`, and until no response to `call` has made progress for `limit`. Returns at
/// once if that time is past, which the timer would round up to its next millisecond.
async fn wait_for_stall(call: &Call, min_time: Instant, limit: Duration) {
    let get_end = || call.body_received_at.lock().map_or(min_time, |it| min_time.max(it + limit));
    while get_end() > Instant::now() {
        sleep_until(get_end()).await;
    }
}

#[cfg(test)]
mod tests;
