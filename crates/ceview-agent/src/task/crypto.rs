//! Handshake steps and key generation, which run under the host's budget.

use std::task::Poll;
use std::time::{Duration, Instant};

use ceview_model::Generation;
use ceview_node::{KeyPair, SecretKeys};
use ceview_proto::IdentityKeyPair;
use ceview_tunnel::PrivateKey;

use super::{NodeTask, TurnContext};
use crate::budget::{Grant, GrantFuture, Priority};
use crate::wakers::Source;

/// No step starts after this much of a turn. A permit is idle while its holder waits to be
/// scheduled, so one step for each turn would waste much of the budget on a busy host.
const TIME_SLICE: Duration = Duration::from_micros(700);
/// Keeps a flood of packets from stopping handshakes altogether.
const MAX_POSTPONED_STEP_COUNT: usize = 16;

pub(super) enum Budget {
    Idle,
    Waiting(Priority, GrantFuture),
    Running(Priority, Grant),
}

impl NodeTask {
    /// Returns the priority of the node's most urgent budgeted work, if it has any.
    fn get_work_priority(&self) -> Option<Priority> {
        if self.node.has_received_handshakes() || self.node.client().get_key_request().is_some() {
            return Some(Priority::Respond);
        }
        self.node.has_handshake_work().then_some(Priority::Initiate)
    }

    /// Joins the budget's queue if there is work, and gives up its permit if there is none.
    pub(super) fn request_budget(&mut self) {
        match (&self.budget, self.get_work_priority()) {
            (_, None) => self.budget = Budget::Idle,
            (Budget::Waiting(queued, _), Some(priority)) if priority == *queued => {}
            (Budget::Running(granted, grant), Some(priority))
                if priority >= *granted && grant.remaining_step_count > 0 => {}
            (_, Some(priority)) => {
                let peer_count = self.node.client().view().map_or(0, |view| view.peers.len());
                let grant = self.host.budget.clone().acquire_grant(priority, peer_count);
                self.budget = Budget::Waiting(priority, Box::pin(grant));
                self.poll_budget();
            }
        }
    }

    fn poll_budget(&mut self) {
        if let Budget::Waiting(priority, future) = &mut self.budget
            && let Poll::Ready(grant) =
                future.as_mut().poll(&mut self.wakers.get_context(Source::Budget))
        {
            self.budget = Budget::Running(*priority, grant);
        }
    }

    pub(super) fn run_budgeted_steps(&mut self, turn: &mut TurnContext<'_>, is_budget_ready: bool) {
        if !matches!(self.budget, Budget::Running(..)) {
            // A new grant starts with a yield, for the reason that `budget` gives.
            if is_budget_ready {
                self.poll_budget();
            }
            return;
        }
        // A step takes as long as several batches of packets, so a hub cannot run one after each.
        if turn.has_backlog && self.postponed_step_count < MAX_POSTPONED_STEP_COUNT {
            self.postponed_step_count += 1;
            return;
        }
        self.postponed_step_count = 0;
        let slice_end = Instant::now() + TIME_SLICE;
        while let Some(priority) = self.get_work_priority()
            && let Budget::Running(granted, grant) = &mut self.budget
            && priority >= *granted
            && grant.remaining_step_count > 0
            && Instant::now() < slice_end
        {
            grant.remaining_step_count -= 1;
            // What is ready to send does not wait for the arithmetic.
            self.flush_output(turn);
            match self.node.client().get_key_request() {
                Some(request) => self.node.client_mut().add_keys(generate_keys(request)),
                None => self.node.step_handshake(turn.now, turn.output),
            }
        }
    }
}

fn generate_keys(request: Generation) -> KeyPair {
    let (wireguard, identity) =
        (PrivateKey::from_bytes(rand::random()), IdentityKeyPair::generate());
    KeyPair {
        request,
        wireguard_key: wireguard.public_key(),
        identity_key: identity.get_public_key(),
        secrets: SecretKeys { wireguard: *wireguard.as_bytes(), identity: *identity.get_seed() },
    }
}
