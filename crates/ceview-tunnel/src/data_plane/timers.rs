//! Runs the timers of the data plane, and keeps each peer's derived state current.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ceview_model::{EditedServices, NodeId, TCP, ViewChange};

use super::{Context, DataPlane, PeerState};
use crate::filter::FilterContext;
use crate::packet_queue::QUEUE_TIMEOUT;
use crate::time::Deadline;
use crate::tunnel::{LocalChange, TunnelContext, get_replaced_key};
use crate::{DropReason, Event, RefusalReason};

/// Bounds the time of one `handle_timeout` call on a hub.
const MAX_PEERS_PER_TIMEOUT: usize = 256;

/// Keeps the sweep out of the time in which nodes apply and acknowledge a rule change.
const REVOCATION_SWEEP_DELAY: Duration = Duration::from_millis(500);

/// Visits the active peers after a rule change, to reset idle connections that it revoked.
#[derive(Default)]
pub(super) struct RevocationSweep {
    /// When the next pass starts, or the current one continues.
    due_at: Option<Instant>,
    remaining: Vec<NodeId>,
    is_pass_needed: bool,
    /// The peers may have reset any connection, because this node did not forward.
    probes_all: bool,
    /// The edits that the sweep has yet to act on. If two concern one connection, the peer may have
    /// reset its end between them.
    rule_edits: Vec<EditedServices>,
    identity_edit_counts: BTreeMap<NodeId, usize>,
}

impl RevocationSweep {
    pub fn record_edits(&mut self, change: &ViewChange, now: Instant) {
        let affects_tcp = change.edited_services.may_include(|service| service.protocol == TCP);
        let rule_edit_count = if affects_tcp { change.rule_edit_count.min(2) } else { 0 };
        self.rule_edits.extend((0..rule_edit_count).map(|_| change.edited_services.clone()));
        for &node_id in &change.identity_edits {
            *self.identity_edit_counts.entry(node_id).or_default() += 1;
        }
        if rule_edit_count + change.identity_edits.len() > 0 {
            self.schedule(now);
        }
    }

    /// Counts the edits that can concern a TCP connection to `port` between `ends`.
    fn count_edits(&self, ends: [NodeId; 2], port: u16) -> usize {
        let has_port = |it: &&EditedServices| it.may_include(|service| service.contains(TCP, port));
        self.rule_edits.iter().filter(has_port).count()
            + ends.iter().filter_map(|id| self.identity_edit_counts.get(id)).sum::<usize>()
    }

    pub fn schedule_probes(&mut self, now: Instant) {
        self.probes_all = true;
        self.schedule(now);
    }

    pub fn schedule(&mut self, now: Instant) {
        self.is_pass_needed = true;
        self.due_at.get_or_insert(now + REVOCATION_SWEEP_DELAY);
    }
}

impl PeerState {
    /// Returns whether the last packet has changed a flow's record, or made a timer due earlier than
    /// `deadline`.
    pub(super) fn needs_poll(&self) -> bool {
        let timeouts = [
            self.filter.tracker.poll_timeout(),
            self.orphan_fragments.poll_timeout(),
            self.exchange.as_ref().and_then(|it| it.waiting_segments.poll_timeout()),
        ];
        self.tunnel.needs_poll()
            || self.exchange.as_ref().is_some_and(|it| !it.unanswered_segments.is_empty())
            || self.filter.tracker.has_changes()
            || self
                .deadline
                .is_none_or(|deadline| timeouts.iter().flatten().any(|&at| at < deadline))
    }
}

impl DataPlane {
    /// Returns when to call [`Self::handle_timeout`], which can be in the past.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.timers.first().map(|&(deadline, _)| deadline),
            self.shared.handshakes.poll_timeout(),
            self.shared.relays.poll_timeout(),
            self.peerings.poll_timeout(),
            self.suspensions.poll_timeout(),
            self.idle.poll_timeout(),
            self.inherited.as_ref().and_then(|inherited| inherited.due_at),
            self.confirmations.poll_timeout(),
            self.revocation_sweep.due_at,
            self.refresh_sweep.due_at,
            self.legacy.as_ref().and_then(|legacy| legacy.fallbacks.probes_at),
            self.usage_queries.as_ref().and_then(|queries| queries.due_at),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Runs a bounded number of due timers. An early call is harmless.
    pub fn handle_timeout(&mut self, context: &mut Context<'_>) {
        let (view, now) = (context.view, context.now);
        for _ in 0..MAX_PEERS_PER_TIMEOUT {
            let Some(&(_, peer_id)) = self.timers.first().filter(|&&(at, _)| at <= now) else {
                break;
            };
            self.poll_peer(context, peer_id);
        }
        self.sweep_tunnels(context);
        self.sweep_revocations(context);
        self.scan_usage(now);
        if self.inherited.as_ref().is_some_and(|inherited| inherited.due_at.is_some()) {
            self.adopt_inherited_flows(context);
        }
        self.reset_expired_suspensions(context);
        self.expire_legacy_packets(now);
        self.probe_fallbacks(context);
        let Self { shared, peerings, .. } = self;
        let counters = &mut shared.counters;
        counters.count_drops(DropReason::UnknownKey, shared.handshakes.remove_expired(now));
        counters.count_drops(DropReason::NoSession, peerings.remove_expired(context));

        let idle_peers = self.idle.scan(view, now, |peer_id| self.peers.contains_key(&peer_id));
        if !idle_peers.is_empty() {
            context.output.events.push(Event::PeersIdle(idle_peers));
        }
        // A candidate that fails now is proposed again only if the sweep has seen its old sessions.
        if self.refresh_sweep.due_at.is_none() {
            let mut owners = self.confirmations.take_due(now);
            owners.retain(|&owner| self.can_confirm(view, owner));
            if !owners.is_empty() {
                context.output.events.push(Event::KeysConfirmed(owners));
            }
        }
        self.poll_relays(context);
    }

    /// Ends each public call that can send a datagram.
    pub(super) fn poll_relays(&mut self, context: &mut Context<'_>) {
        if self.shared.relays.take_has_moved() {
            self.announce_local_change(LocalChange::Address);
            self.sweep_tunnels(context);
        }
        self.shared.relays.poll(context, &mut self.shared.clock, 2 * self.shared.scheduling_delay);
        let working_tunnels =
            self.peers.values().filter(|state| state.tunnel.can_send(context.now));
        self.shared.relays.health.update_fault(working_tunnels);
    }

    /// Does whatever is due for an active peer, and then rearms its timer or drops its state.
    pub(super) fn poll_peer(&mut self, context: &mut Context<'_>, peer_id: NodeId) {
        let (view, now) = (context.view, context.now);
        let can_forward = self.can_forward(view);
        let Some(state) = self.peers.get_mut(&peer_id) else { return };
        let Some(peer) = view.peers.get(&peer_id) else {
            // The flows of a peer that the rules still relate have been suspended.
            return self.reset_peer(context, peer_id, RefusalReason::DeniedByPolicy);
        };
        if !can_forward {
            state.tunnel.close(&mut self.shared);
        }
        state.filter.tracker.remove_expired(now);
        let mut deadline = Deadline::new(now);
        self.store_flow_changes(context, peer_id);
        if can_forward && !peer.record.is_cut_off {
            self.poll_flow_messages(context, peer_id, &mut deadline);
        }
        let (Some(state), shared) = (self.peers.get_mut(&peer_id), &mut self.shared) else {
            return;
        };
        state.tunnel.poll(&mut TunnelContext { node: context, shared, peer }, &mut deadline);
        let counters = &mut shared.counters;
        counters.count_drops(DropReason::NoSession, state.outbound.remove_expired(now));
        counters
            .count_drops(DropReason::OrphanFragment, state.orphan_fragments.remove_expired(now));
        // The packets are routed and filtered again as they leave, and refused if that is due.
        let is_wait_over = state.tunnel.can_send(now)
            || state.tunnel.is_refused(context)
            || peer.record.is_cut_off
            || !can_forward;
        let released = is_wait_over.then(|| state.outbound.take_packets());
        let mut repeated = None;
        if let Some(segments) = state.exchange.as_mut().map(|it| &mut it.unanswered_segments) {
            segments.remove_expired(now);
            if !state.tunnel.is_probing() {
                repeated = Some(segments.take_packets()).filter(|_| state.tunnel.has_recovered());
            }
            deadline.record(segments.poll_timeout());
        }
        let keepalives = state.filter.poll_keepalives(&mut deadline);
        deadline.record(state.filter.tracker.poll_timeout());
        deadline.record(state.outbound.poll_timeout());
        deadline.record(state.orphan_fragments.poll_timeout());

        let is_unused = deadline.next.is_none() && state.tunnel.is_unused(now);
        self.set_deadline(peer_id, deadline.next);
        self.track_old_keys(context, peer_id);
        if is_unused {
            self.remove_peer(context, peer_id);
        }
        for packet in repeated.into_iter().chain(released).flatten() {
            self.send_packet(context, &packet.bytes, packet.expires_at);
        }
        for keepalive in keepalives {
            self.send_packet(context, &keepalive, now + QUEUE_TIMEOUT);
        }
    }

    fn set_deadline(&mut self, peer_id: NodeId, deadline: Option<Instant>) {
        let Some(state) = self.peers.get_mut(&peer_id) else { return };
        let previous = std::mem::replace(&mut state.deadline, deadline);
        if previous != deadline {
            if let Some(previous) = previous {
                self.timers.remove(&(previous, peer_id));
            }
            self.timers.extend(deadline.map(|deadline| (deadline, peer_id)));
        }
    }

    /// Proposes a confirmation for each old key that has just lost its last session (R12).
    fn track_old_keys(&mut self, context: &Context<'_>, peer_id: NodeId) {
        let Some(state) = self.peers.get_mut(&peer_id) else { return };
        let view = context.view;
        let old_local = get_replaced_key(&view.local.keys);
        let peer = view.peers.get(&peer_id);
        let is_on_local = state.tunnel.has_live_session(|keys| Some(keys.local) == old_local);
        let is_on_remote =
            peer.is_some_and(|peer| state.tunnel.uses_old_remote_key(&peer.record.keys));
        if std::mem::replace(&mut state.is_on_old_remote_key, is_on_remote) && !is_on_remote {
            self.confirmations.push(peer_id, context.now);
        }
        let was_on_local = std::mem::replace(&mut state.is_on_old_local_key, is_on_local);
        self.old_local_key_peer_count += usize::from(is_on_local);
        self.old_local_key_peer_count -= usize::from(was_on_local);
        if was_on_local && self.old_local_key_peer_count == 0 {
            self.confirmations.push(view.local.id, context.now);
        }
    }

    /// Ends the flows and the tunnel of the former peer `peer_id`.
    pub(super) fn reset_peer(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        reason: RefusalReason,
    ) {
        if let Some(state) = self.peers.get(&peer_id) {
            self.ended_flows.end_flows(
                context,
                peer_id,
                &state.filter,
                &state.former_addresses,
                reason,
            );
            self.remove_peer(context, peer_id);
        }
    }

    pub(super) fn remove_peer(&mut self, context: &Context<'_>, peer_id: NodeId) {
        if let Some(state) = self.peers.get_mut(&peer_id) {
            state.tunnel.close(&mut self.shared);
        }
        self.set_deadline(peer_id, None);
        self.track_old_keys(context, peer_id);
        let Some(state) = self.peers.remove(&peer_id) else { return };
        self.usage.record_flows(peer_id, &state.filter.tracker, context.now);
        state.filter.tracker.close(&mut self.flow_store, peer_id, context.now);
        for address in &state.former_addresses {
            if let Some(mut owners) = self.former_owners.remove(address) {
                owners.retain(|owner| *owner != peer_id);
                self.former_owners.extend((!owners.is_empty()).then_some((*address, owners)));
            }
        }
        if context.view.peers.contains_key(&peer_id) {
            self.idle.record_use(peer_id, context.now);
        }
    }

    fn sweep_revocations(&mut self, context: &mut Context<'_>) {
        let (view, now, sweep) = (context.view, context.now, &mut self.revocation_sweep);
        if sweep.due_at.take_if(|due_at| *due_at <= now).is_none() {
            return;
        }
        if sweep.remaining.is_empty() && std::mem::take(&mut sweep.is_pass_needed) {
            sweep.remaining = self.peers.keys().copied().collect();
        }
        let batch_start = sweep.remaining.len().saturating_sub(MAX_PEERS_PER_TIMEOUT);
        let mut probed_peers = Vec::new();
        let batch = sweep.remaining.split_off(batch_start);
        for &peer_id in &batch {
            if let Some((state, peer)) = self.peers.get_mut(&peer_id).zip(view.peers.get(&peer_id))
            {
                let untracked = &self.flow_store.untracked;
                let filter_context =
                    FilterContext::new(view, &peer.record, &self.rule_version, untracked, now);
                state.filter.reset_revoked(&filter_context, context.output);
                let may_be_reset = |port| {
                    sweep.probes_all || sweep.count_edits([view.local.id, peer_id], port) > 1
                };
                if state.filter.start_keepalives(now, may_be_reset) {
                    probed_peers.push(peer_id);
                }
            }
        }
        if !sweep.remaining.is_empty() {
            sweep.due_at = Some(now);
        } else if sweep.is_pass_needed {
            sweep.schedule(now);
        } else {
            *sweep = RevocationSweep::default();
        }
        probed_peers
            .extend(batch.into_iter().filter(|&it| self.report_revoked_connections(context, it)));
        probed_peers.into_iter().for_each(|peer_id| self.poll_peer(context, peer_id));
    }
}
