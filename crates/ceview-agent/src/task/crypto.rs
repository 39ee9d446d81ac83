//! Handshake steps and key generation.
//!
//! A node computes a few steps in its own turn. With more, it hands batches to the other workers
//! and keeps forwarding meanwhile.

use std::time::Instant;

use ceview_model::Generation;
use ceview_node::{KeyPair, SecretKeys};
use ceview_tunnel::{ComputedHandshakes, HandshakeClass, PrivateKey, generate_secret};

use super::{NodeTask, TurnContext};
use crate::scheduler::{Events, JobResults};
use crate::wakers::Source;

/// Keeps a batch near half a millisecond.
const STEPS_PER_BATCH: usize = 6;
/// The datagrams that this many results cause are fewer than a turn reads from the socket.
const MAX_BATCHES_PER_TURN: usize = 8;

const SOURCES: [(HandshakeClass, Source); HandshakeClass::ALL.len()] = [
    (HandshakeClass::Renewal, Source::Renewals),
    (HandshakeClass::Received, Source::Responses),
    (HandshakeClass::Connection, Source::Connections),
    (HandshakeClass::Background, Source::Background),
];

/// Indexed by `HandshakeClass`, so that no result waits behind a job of a later class.
pub(super) type HandshakeJobs = [JobResults<ComputedHandshakes>; HandshakeClass::ALL.len()];

impl NodeTask {
    /// Asks for a turn for each class of arithmetic that can start now.
    pub(super) fn schedule_crypto(&self) {
        if self.node.client().get_key_request().is_some() {
            self.wakers.mark_ready(Source::Transitions);
        }
        for (class, source) in SOURCES {
            if self.can_start_batch(class) {
                self.wakers.mark_ready(source);
            }
        }
    }

    /// Takes the finished batches, and starts new ones for the sources in `events`.
    pub(super) fn poll_crypto(&mut self, turn: &mut TurnContext<'_>, events: Events) {
        if Source::Transitions.is_in(events)
            && let Some(request) = self.node.client().get_key_request()
        {
            self.node.add_keys(generate_keys(request));
        }
        for (class, source) in SOURCES {
            if Source::Jobs.is_in(events) {
                self.finish_batches(turn, class);
            }
            if source.is_in(events) {
                self.start_batches(turn, class, source);
            }
        }
    }

    fn can_start_batch(&self, class: HandshakeClass) -> bool {
        self.node.has_handshakes(class)
            && self.handshake_jobs[class as usize].count_pending() < self.get_weight()
    }

    fn start_batches(&mut self, turn: &mut TurnContext<'_>, class: HandshakeClass, source: Source) {
        for _ in 0..MAX_BATCHES_PER_TURN {
            if !self.can_start_batch(class) {
                return;
            }
            let batch = self.node.take_handshakes(class, STEPS_PER_BATCH, turn.now, turn.output);
            let jobs = &mut self.handshake_jobs[class as usize];
            if jobs.count_pending() == 0 && !self.node.has_handshakes(class) {
                let results = batch.compute_results(turn.now.instant);
                return self.node.finish_handshakes(results, turn.now, turn.output);
            }
            let (scheduler, waker) =
                (self.host.get_job_scheduler(), self.wakers.clone_waker(Source::Jobs));
            let job = || batch.compute_results(Instant::now());
            jobs.spawn_job(scheduler, source.get_class(), waker, job);
        }
    }

    fn finish_batches(&mut self, turn: &mut TurnContext<'_>, class: HandshakeClass) {
        for _ in 0..MAX_BATCHES_PER_TURN {
            let Some(results) = self.handshake_jobs[class as usize].take_result() else { return };
            self.node.finish_handshakes(results, turn.now, turn.output);
        }
        self.wakers.mark_ready(Source::Jobs);
    }
}

fn generate_keys(request: Generation) -> KeyPair {
    let wireguard = PrivateKey::generate();
    let secrets = SecretKeys { wireguard: *wireguard.as_bytes(), identity: *generate_secret() };
    KeyPair::new(request, wireguard.public_key(), secrets)
}
