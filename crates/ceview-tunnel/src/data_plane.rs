//! The interface of the data plane.
#![allow(unused_variables, dead_code)]

use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use ceview_model::control::PeeringRefusal;
use ceview_model::{NodeId, NodeView, ViewChange};

use crate::{Counters, Output, PeerStatus, PrivateKey};

pub struct Config {
    /// Fresh entropy for each data plane and each start. A repeated seed repeats ephemeral keys,
    /// which is safe only in tests.
    pub seed: [u8; 32],
    /// The time since the Unix epoch at creation: the later of the wall clock and the persisted
    /// [`DataPlane::get_timestamp_high_water`]. Peers reject handshakes if it goes backwards.
    pub unix_time: Duration,
}

/// What each call borrows from the driver.
pub struct Context<'a> {
    pub view: &'a NodeView,
    /// Must not decrease between calls.
    pub now: Instant,
    pub output: &'a mut Output,
}

/// The tunnels, filter and address translation of one node.
///
/// After any call that takes a [`Context`], the driver:
///
/// 1. drains the [`Output`]. It does so before it acknowledges a later generation, because the
///    packets in it were filtered by the rules of their time (R4);
/// 2. calls [`Self::step_handshake`] while [`Self::has_handshake_work`], between batches of packets;
/// 3. arms a timer for [`Self::poll_timeout`].
///
/// A new data plane has no keys and does not forward.
pub struct DataPlane {
    counters: Counters,
}

impl DataPlane {
    pub fn new(config: Config, view: &NodeView, now: Instant) -> Self {
        Self { counters: Counters::default() }
    }

    /// Replaces the keys on which the node listens: those in its record, and one that it has
    /// generated but not yet seen there. [`Self::handle_view_change`] erases a retired key by
    /// itself, and the driver must not pass that key again.
    pub fn set_private_keys(&mut self, context: &mut Context<'_>, keys: &[PrivateKey]) {}

    /// Starts or stops all traffic (R17, R19). Stopping drops the sessions and keeps the flows.
    pub fn set_forwarding(&mut self, context: &mut Context<'_>, is_forwarding: bool) {}

    /// Sets `peering_idle_timeout`. No peer is reported idle before the first call.
    pub fn set_idle_timeout(&mut self, timeout: Duration) {}

    /// Test hook: sends packets that the rules deny, as a hostile node would.
    pub fn set_egress_check_skipped(&mut self, is_skipped: bool) {}

    /// Sets the addresses of the UDP socket and the relay, which is the address of the controller
    /// that the node is connected to. The data plane then finds out whether it is behind NAT and
    /// emits [`Event::EndpointsChanged`](crate::Event::EndpointsChanged). Call it after each
    /// `Welcome` and whenever a local address changes.
    pub fn set_network(
        &mut self,
        context: &mut Context<'_>,
        local_addresses: &[SocketAddr],
        relay: Option<SocketAddr>,
    ) {
    }

    /// Must follow each `NodeView::apply_update` and `apply_snapshot`, before any other call.
    pub fn handle_view_change(&mut self, context: &mut Context<'_>, change: &ViewChange) {}

    /// Must follow each `NodeView::set_endpoints` that returned true.
    pub fn handle_endpoints_change(&mut self, context: &mut Context<'_>, peer_id: NodeId) {}

    /// Fails the packets that wait for `address`, and those that follow within a few seconds.
    pub fn handle_peering_refusal(
        &mut self,
        context: &mut Context<'_>,
        address: Ipv4Addr,
        refusal: PeeringRefusal,
    ) {
    }

    /// Handles one UDP datagram. The driver splits a GRO buffer into its segments.
    pub fn handle_datagram(&mut self, context: &mut Context<'_>, source: SocketAddr, bytes: &[u8]) {
    }

    /// Handles one IP packet from a local application, with complete checksums or with none.
    pub fn handle_packet(&mut self, context: &mut Context<'_>, packet: &[u8]) {}

    /// Runs a bounded number of due timers. An early call is harmless.
    pub fn handle_timeout(&mut self, context: &mut Context<'_>) {}

    /// Returns when to call [`Self::handle_timeout`], which can be in the past.
    pub fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    pub fn has_handshake_work(&self) -> bool {
        false
    }

    /// Runs one queued handshake operation, which takes up to about 0.4 ms. No other method but
    /// [`Self::set_private_keys`] does elliptic-curve arithmetic.
    pub fn step_handshake(&mut self, context: &mut Context<'_>) {}

    /// Lists every owner whose switch this node can confirm now, for use after a reconnect.
    pub fn list_confirmed_owners(&self, view: &NodeView) -> Vec<NodeId> {
        Vec::new()
    }

    /// Lists every peer that is idle now, for use after a reconnect.
    pub fn list_idle_peers(&self, view: &NodeView, now: Instant) -> Vec<NodeId> {
        Vec::new()
    }

    /// Returns the peer that owns `address` now.
    pub fn find_peer(&self, address: Ipv4Addr) -> Option<NodeId> {
        None
    }

    /// Returns `None` for a peer without a session.
    pub fn get_peer_status(&self, peer_id: NodeId, now: Instant) -> Option<PeerStatus> {
        None
    }

    /// Returns the number of peers with a session. Takes time in proportion to that number.
    pub fn count_tunnels(&self) -> usize {
        0
    }

    pub fn get_counters(&self) -> &Counters {
        &self.counters
    }

    /// Returns the TAI64N timestamp of the newest handshake, as a time since the Unix epoch.
    pub fn get_timestamp_high_water(&self) -> Duration {
        Duration::ZERO
    }
}
