//! Moves a node to the controllers' relays while dedicated relays refuse its key or a peering, because
//! their directories are outdated (`journal/dedicated-relays.md`).

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::NodeId;

use super::RelayClient;
use crate::Context;
use crate::time::Deadline;

/// A peer is reachable only at its home and its standby, so this many refusals can stop a tunnel.
const MIN_REFUSING_RELAY_COUNT: usize = 2;
/// Between the presence queries that test a refusing relay. The interval doubles.
const FIRST_TEST_INTERVAL: Duration = Duration::from_secs(2);
const MAX_TEST_INTERVAL: Duration = Duration::from_secs(30);
const MAX_METERED_TEST_INTERVAL: Duration = Duration::from_secs(600);
/// A relay that neither answers nor refuses this many tests is down, and no longer counts.
const MAX_UNANSWERED_TEST_COUNT: u8 = 3;

struct Refusal {
    relay: SocketAddr,
    /// That of the newest refused frame.
    destination: NodeId,
    unanswered_test_count: u8,
}

#[derive(Default)]
pub(super) struct Refusals {
    entries: Vec<Refusal>,
    test_due_at: Option<Instant>,
    test_count: u32,
    /// The relay of the node's controller has answered since the first entry. Otherwise the node
    /// stays, because the dedicated relays may still carry its other tunnels.
    has_controller_answered: bool,
    /// The node's home is its controller's relay, and it withdraws `Capability::DedicatedRelays`.
    pub is_fallback_active: bool,
}

impl Refusals {
    /// Records that `relay` has answered a presence query about `destination`.
    pub fn record_acceptance(&mut self, relay: SocketAddr, destination: NodeId) {
        self.entries.retain(|it| (it.relay, it.destination) != (relay, destination));
    }

    pub fn record_controller_answer(&mut self) {
        self.has_controller_answered = !self.entries.is_empty();
    }
}

impl RelayClient {
    /// Records that `relay` has refused a frame to `destination`, although the link's binding was current.
    pub(super) fn record_refusal(
        &mut self,
        context: &mut Context<'_>,
        relay: SocketAddr,
        destination: NodeId,
    ) {
        if !self.table.is_dedicated(relay) {
            return;
        }
        let refusals = &mut self.refusals;
        refusals.entries.retain(|it| it.relay != relay);
        refusals.entries.push(Refusal { relay, destination, unanswered_test_count: 0 });
        refusals.test_due_at.get_or_insert(context.now + FIRST_TEST_INTERVAL);
        let needs_query = !refusals.has_controller_answered;
        if let Some(controller) = self.table.get_controller().filter(|_| needs_query) {
            self.get_link(context, controller).selector.request_answer(context.now, Duration::ZERO);
        }
    }

    /// Tests the refusing relays, and starts or ends the fallback. Has to precede the home's selection.
    pub(super) fn poll_refusals(&mut self, context: &mut Context<'_>, deadline: &mut Deadline) {
        if self.refusals.test_due_at.is_none() {
            return;
        }
        self.refusals.entries.retain(|it| self.table.is_dedicated(it.relay));
        if self.refusals.test_due_at.is_some_and(|at| deadline.has_passed(at)) {
            self.test_refusing_relays(context);
            deadline.record(self.refusals.test_due_at);
        }
        if self.has_home_failed && !self.has_dedicated_home() {
            self.refusals.has_controller_answered = false;
        }
        let min_count = self.selection.count_answered().clamp(1, MIN_REFUSING_RELAY_COUNT);
        let refusals = &mut self.refusals;
        let is_active = refusals.has_controller_answered && refusals.entries.len() >= min_count;
        let has_changed =
            std::mem::replace(&mut refusals.is_fallback_active, is_active) != is_active;
        if refusals.entries.is_empty() {
            *refusals = Refusals::default();
        }
        if has_changed && let Some(home) = self.select_home() {
            self.move_home(context, home);
            self.announce_endpoints(context);
            // A node that publishes no relay also has to repeat what the relays have refused.
            self.has_moved |= is_active;
        }
    }

    fn test_refusing_relays(&mut self, context: &mut Context<'_>) {
        let mut entries = std::mem::take(&mut self.refusals.entries);
        entries.retain(|it| it.unanswered_test_count < MAX_UNANSWERED_TEST_COUNT);
        for entry in &mut entries {
            entry.unanswered_test_count += 1;
            if !context.view.peers.contains_key(&entry.destination) {
                entry.destination = context.view.local.id;
            }
            self.get_link(context, entry.relay).request_presence(entry.destination, context.now);
        }
        let limit = if self.is_metered { MAX_METERED_TEST_INTERVAL } else { MAX_TEST_INTERVAL };
        let refusals = &mut self.refusals;
        (refusals.entries, refusals.test_count) = (entries, refusals.test_count.saturating_add(1));
        let interval = FIRST_TEST_INTERVAL * (1 << refusals.test_count.min(16));
        refusals.test_due_at = Some(context.now + interval.min(limit));
    }
}
