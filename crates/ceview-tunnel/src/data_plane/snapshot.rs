//! Carries a running data plane to the node's next process (R40).
//!
//! Unlike a restart, peers notice nothing: the sessions keep their keys and counters, and the
//! applications keep their sockets. The packets that wait for a session or a peering are dropped.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Instant;

use ceview_model::{FencingToken, NodeId, WireguardKey};
use ceview_wireguard::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Context, DataPlane, PeerState};
use crate::FlowClock;
use crate::filter::{
    ConnectionTracker, DATAGRAM_TIMEOUT, Direction, EncodedFlow, FlowEnds, FlowRecord,
    ObservedSnapshot, get_max_flow_count,
};
use crate::local_keys::StaticKeys;
use crate::relay::{RelaySnapshot, Underlay};
use crate::tunnel::{Tunnel, TunnelContext, TunnelSnapshot};

/// The protocol, the local end and the remote end of a flow.
type FlowTuple = (u8, SocketAddrV4, SocketAddrV4);

/// It has session keys. Its encoding is a part of the agent's handover format.
#[derive(Serialize, Deserialize)]
pub struct DataPlaneSnapshot {
    peers: Vec<PeerSnapshot>,
    untracked_connections: Vec<(FlowEnds, Direction)>,
    observed_flows: Option<ObservedSnapshot>,
    /// With the peer and the expiry of each.
    ended_flows: Vec<(FlowTuple, NodeId, u64)>,
    retired_addresses: Vec<Ipv4Addr>,
    learned_fences: Vec<(NodeId, (FencingToken, WireguardKey))>,
    /// Those of the newest initiations, without which the next process would answer a replay.
    timestamps: Vec<(StaticKeys, Timestamp)>,
    /// The peers that have not acknowledged an earlier restart.
    uninformed_peers: Vec<NodeId>,
    relays: RelaySnapshot,
}

#[derive(Serialize, Deserialize)]
struct PeerSnapshot {
    id: NodeId,
    /// `None` while the flows wait for the return of their peering.
    tunnel: Option<TunnelSnapshot>,
    flows: Vec<EncodedFlow>,
}

impl DataPlane {
    /// If the result is ever imported, this data plane must have sent nothing after this call, because
    /// both would use the same nonces.
    pub fn export(&self, clock: FlowClock, now: Instant) -> DataPlaneSnapshot {
        let Self { shared, flow_store, .. } = self;
        let export_peer = |id, tunnel, tracker: &ConnectionTracker| {
            // A trace ends with its process, and the next one would count the probe as a use of its rule.
            let records = tracker.iter_records(now).filter(|record| !record.is_probe());
            let flows = records.map(|record| record.encode(clock)).collect();
            PeerSnapshot { id, tunnel, flows }
        };
        let active = self.peers.iter().map(|(&id, state)| {
            export_peer(id, Some(state.tunnel.export(shared, clock)), &state.filter.tracker)
        });
        let suspended = self.suspensions.iter_trackers().map(|(id, it)| export_peer(id, None, it));
        let ended_flows = (self.ended_flows.0.iter())
            .map(|(&tuple, &(peer_id, expires_at))| (tuple, peer_id, clock.to_millis(expires_at)));
        DataPlaneSnapshot {
            peers: active.chain(suspended).collect(),
            untracked_connections: flow_store.untracked.iter().collect(),
            observed_flows: flow_store.untracked.observed.as_ref().map(|it| it.export(clock)),
            ended_flows: ended_flows.collect(),
            retired_addresses: self.directory.iter_retired().collect(),
            learned_fences: shared.learned_fences.0.iter().map(|(&id, &it)| (id, it)).collect(),
            timestamps: shared.local_keys.iter_timestamps().collect(),
            uninformed_peers: self.flow_exchange.iter_uninformed_peers().collect(),
            relays: shared.relays.export(),
        }
    }

    /// Continues the data plane of `snapshot`. This one has the same view, keys, fencing token and
    /// forwarding state, and has had no other input. `build_underlay` gets the local addresses and the
    /// home relay. Returns false if there was no home relay yet.
    pub fn import(
        &mut self,
        context: &mut Context<'_>,
        snapshot: DataPlaneSnapshot,
        clock: FlowClock,
        build_underlay: impl FnOnce(Vec<SocketAddr>, SocketAddr) -> Underlay,
    ) -> bool {
        let now = context.now;
        self.flow_store.clock = Some(clock);
        let untracked = &mut self.flow_store.untracked;
        for (ends, initiator) in snapshot.untracked_connections {
            untracked.insert(ends, initiator);
        }
        if let Some((observed, flows)) = untracked.observed.as_mut().zip(snapshot.observed_flows) {
            observed.import(flows, clock, now);
        }
        for (tuple, peer_id, expires_at_ms) in snapshot.ended_flows {
            let expires_at = clock.to_instant(expires_at_ms, now + DATAGRAM_TIMEOUT);
            self.ended_flows.0.insert(tuple, (peer_id, expires_at));
        }
        snapshot.retired_addresses.into_iter().for_each(|it| self.directory.mark_retired(it));
        self.shared.learned_fences.0.extend(snapshot.learned_fences);
        for (keys, timestamp) in snapshot.timestamps {
            self.shared.local_keys.accept_timestamp(keys, timestamp, |_| true);
        }
        self.flow_exchange.announce_restart_to(snapshot.uninformed_peers);
        let has_home = self.shared.relays.import(context, snapshot.relays, build_underlay);
        self.peers.reserve(snapshot.peers.len());
        snapshot.peers.into_iter().for_each(|peer| self.import_peer(context, peer, clock));
        self.add_fallbacks(context.view, context.view.local.id, now);
        // The previous process may not have reset the idle connections that its last change revoked.
        self.revocation_sweep.schedule(now);
        self.poll_relays(context);
        has_home
    }

    fn import_peer(&mut self, context: &mut Context<'_>, snapshot: PeerSnapshot, clock: FlowClock) {
        let (PeerSnapshot { id, tunnel, flows }, view, now) = (snapshot, context.view, context.now);
        let records = Vec::from_iter(flows.into_iter().map(|flow| flow.decode(clock, now)));
        let Some(peer) = view.peers.get(&id) else {
            // These connections resume once a packet has caused the peering again.
            for (ends, initiator) in records.iter().filter_map(FlowRecord::to_connection) {
                self.flow_store.untracked.insert(ends, initiator);
            }
            return;
        };
        let mut state = PeerState::new(&self.shared);
        if let Some(tunnel) = tunnel {
            let context = &mut TunnelContext { node: context, shared: &mut self.shared, peer };
            state.tunnel = Tunnel::import(context, tunnel, clock);
        }
        let addresses = records.iter().map(FlowRecord::get_remote_address);
        let former_addresses =
            Vec::from_iter(addresses.filter(|&it| !peer.record.addresses.contains(it)));
        state.filter.tracker.import_flows(records, get_max_flow_count(view), now);
        self.peers.insert(id, state);
        former_addresses.into_iter().for_each(|address| self.add_former_owner(address, id));
        self.poll_peer(context, id);
    }
}
