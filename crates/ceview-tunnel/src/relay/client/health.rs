//! Decides whether a node's own network is the reason why its traffic fails (R29).
//!
//! A silent peer alone proves nothing, because thousands are offline at any time. The node asks its
//! home relay whether the controllers count that peer as live.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::{NodeId, NodeView};

use crate::time::Deadline;

/// Longer than the 60 s for which a metered peer that has lost its signal still counts as live.
const LIVE_PEER_TIMEOUT: Duration = Duration::from_secs(70);
/// How long the control connection has to work while the same controller's relay is silent.
const RELAY_TIMEOUT: Duration = Duration::from_secs(8);

/// Leaves the home link time to derive its key.
const FIRST_PRESENCE_DELAY: Duration = Duration::from_secs(1);
const PRESENCE_INTERVAL: Duration = Duration::from_secs(10);
/// A peer is asked about this often once no traffic waits for it.
const IDLE_PRESENCE_INTERVAL: Duration = Duration::from_secs(60);
/// A failure is forgotten if no traffic has confirmed it for this long.
const FAILURE_LIFETIME: Duration = Duration::from_secs(3600);
/// Bounds the presence queries of a hub.
const MAX_SILENT_PEER_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NetworkFault {
    /// The home relay answers neither over UDP nor over TLS, and no tunnel works.
    RelayUnreachable(SocketAddr),
    /// This live peer does not answer, and such peers are no fewer than the working tunnels.
    PeerUnreachable(NodeId),
}

struct SilentPeer {
    failed_at: Instant,
    queried_at: Option<Instant>,
    /// Every presence answer since this instant said that the peer is live.
    live_since: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Health {
    pub fault: Option<NetworkFault>,
    silent_peers: BTreeMap<NodeId, SilentPeer>,
    queries_at: Option<Instant>,
    /// The first message from a controller since the home relay stopped answering.
    relay_silent_since: Option<Instant>,
    unreachable_relay: Option<SocketAddr>,
    needs_update: bool,
}

impl Health {
    pub(super) fn record_failure(&mut self, peer_id: NodeId, now: Instant) {
        if let Some(peer) = self.silent_peers.get_mut(&peer_id) {
            peer.failed_at = now;
        } else if self.silent_peers.len() < MAX_SILENT_PEER_COUNT {
            let peer = SilentPeer { failed_at: now, queried_at: None, live_since: None };
            self.silent_peers.insert(peer_id, peer);
            self.queries_at.get_or_insert(now + FIRST_PRESENCE_DELAY);
        }
    }

    /// Records that an authentic message from the peer arrived at `last_received_at`.
    pub fn record_answer(&mut self, peer_id: NodeId, last_received_at: Instant) {
        if self.silent_peers.get(&peer_id).is_some_and(|peer| peer.failed_at <= last_received_at) {
            self.silent_peers.remove(&peer_id);
        }
        self.needs_update |= self.fault.is_some();
    }

    pub(super) fn record_presence(&mut self, peer_id: NodeId, is_live: bool, now: Instant) {
        if !is_live {
            self.silent_peers.remove(&peer_id);
        } else if let Some(peer) = self.silent_peers.get_mut(&peer_id) {
            peer.live_since.get_or_insert(now);
        }
        self.needs_update = true;
    }

    /// `silent_relay` is the home relay if a query to it is unanswered.
    pub(super) fn record_relay_state(&mut self, silent_relay: Option<SocketAddr>, now: Instant) {
        self.relay_silent_since = silent_relay.and(self.relay_silent_since.or(Some(now)));
        let is_overdue = self.relay_silent_since.is_some_and(|at| now >= at + RELAY_TIMEOUT);
        self.needs_update |= is_overdue || self.unreachable_relay.is_some();
        self.unreachable_relay = silent_relay.filter(|_| is_overdue);
    }

    pub(super) fn was_relay_silent_before(&self, instant: Instant) -> bool {
        self.relay_silent_since.is_some_and(|at| at < instant)
    }

    /// Returns the peers whose presence to query now.
    pub(super) fn poll(&mut self, view: &NodeView, deadline: &mut Deadline) -> Vec<NodeId> {
        let (now, mut peer_ids) = (deadline.now, Vec::new());
        if self.queries_at.take_if(|at| deadline.has_passed(*at)).is_none() {
            return peer_ids;
        }
        self.silent_peers.retain(|peer_id, peer| {
            now < peer.failed_at + FAILURE_LIFETIME && view.peers.contains_key(peer_id)
        });
        for (&peer_id, peer) in &mut self.silent_peers {
            let is_due = |at| at < peer.failed_at || now >= at + IDLE_PRESENCE_INTERVAL;
            if peer.queried_at.is_none_or(is_due) {
                peer.queried_at = Some(now);
                peer_ids.push(peer_id);
            }
        }
        self.needs_update = true;
        self.queries_at = (!self.silent_peers.is_empty()).then_some(now + PRESENCE_INTERVAL);
        deadline.record(self.queries_at);
        peer_ids
    }

    /// Recomputes `fault` if an input has changed. `working_tunnels` has an item for each.
    pub fn update_fault(&mut self, mut working_tunnels: impl Iterator) {
        if !std::mem::take(&mut self.needs_update) {
            return;
        }
        let mut unreachable_peers = self.silent_peers.iter().filter(|(_, peer)| {
            peer.live_since.is_some_and(|at| peer.failed_at >= at + LIVE_PEER_TIMEOUT)
        });
        let unreachable_count = unreachable_peers.clone().count();
        let peer_fault = unreachable_peers.next().map(|(&id, _)| NetworkFault::PeerUnreachable(id));
        let fault = self.unreachable_relay.map(NetworkFault::RelayUnreachable).or(peer_fault);
        self.fault = fault.filter(|_| working_tunnels.nth(unreachable_count).is_none());
    }
}
