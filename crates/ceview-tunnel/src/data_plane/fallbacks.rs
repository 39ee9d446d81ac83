//! The switched peers that need the old mesh, because their tunnel is not known to work (R35).
//!
//! A pair with an open flow counts from its switch until a message arrives through the tunnel. The node
//! reports that before it acknowledges the switch, so the retirement depends on no interval.

use std::time::{Duration, Instant};

use ceview_model::{NodeId, NodeView, PairPath};

use super::{Context, DataPlane};
use crate::HashMap;

/// A peer without an open flow counts for this long after its last packet on the old mesh.
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(60);
/// The first packet of a switched pair takes the old mesh during the handshake. If that counted, a large
/// fleet would never be without a fallback.
const HANDSHAKE_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Shorter than the time for which a tunnel repeats its handshake without traffic.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
struct Fallback {
    counts_from: Instant,
    used_at: Instant,
}

#[derive(Default)]
pub(super) struct Fallbacks {
    peers: HashMap<NodeId, Fallback>,
    pub probes_at: Option<Instant>,
    /// A peer may have started to count since [`DataPlane::take_has_new_fallback`].
    has_new_peer: bool,
}

impl Fallbacks {
    /// Returns whether `peer_id` is new.
    fn insert(&mut self, peer_id: NodeId, counts_from: Instant, now: Instant) -> bool {
        if let Some(fallback) = self.peers.get_mut(&peer_id) {
            fallback.used_at = now;
            return false;
        }
        self.peers.insert(peer_id, Fallback { counts_from, used_at: now });
        self.probes_at = Some(self.probes_at.map_or(counts_from, |at| at.min(counts_from)));
        self.has_new_peer |= counts_from <= now;
        true
    }

    /// Records a packet from the switched `peer_id` on the old mesh. Returns whether it is the first
    /// one since the tunnel last worked.
    pub fn record_legacy_packet(&mut self, peer_id: NodeId, now: Instant) -> bool {
        self.insert(peer_id, now + HANDSHAKE_GRACE_PERIOD, now)
    }

    pub fn record_tunnel_message(&mut self, peer_id: NodeId) {
        self.peers.remove(&peer_id);
    }
}

impl DataPlane {
    fn may_fall_back(&self, view: &NodeView, peer_id: NodeId) -> bool {
        view.peers.get(&peer_id).is_some_and(|peer| {
            let path = self.get_legacy_state(view).select_path(peer.record.legacy);
            path == PairPath::TunnelWithFallback && !peer.record.is_cut_off
        })
    }

    fn has_open_flow(&self, peer_id: NodeId, now: Instant) -> bool {
        let tracker = self.peers.get(&peer_id).map(|state| &state.filter.tracker);
        tracker.is_some_and(|it| it.iter_open_flows(peer_id, now).next().is_some())
    }

    /// Follows a step of `node_id` in an adoption. For the local node, it also follows a start.
    pub(super) fn add_fallbacks(&mut self, view: &NodeView, node_id: NodeId, now: Instant) {
        let peer_ids = match &self.legacy {
            None => return,
            Some(_) if node_id == view.local.id => Vec::from_iter(self.peers.keys().copied()),
            Some(_) => vec![node_id],
        };
        for peer_id in peer_ids {
            if self.may_fall_back(view, peer_id)
                && self.has_open_flow(peer_id, now)
                && !self.peers[&peer_id].tunnel.can_send(now)
            {
                self.legacy.get_or_insert_default().fallbacks.insert(peer_id, now, now);
            }
        }
    }

    fn iter_fallbacks(
        &self,
        view: &NodeView,
        now: Instant,
    ) -> impl Iterator<Item = (NodeId, Fallback)> {
        let all = self.legacy.iter().flat_map(|it| &it.fallbacks.peers).map(|(&id, &it)| (id, it));
        all.filter(move |&(peer_id, fallback)| {
            self.may_fall_back(view, peer_id)
                && (now < fallback.used_at + FALLBACK_TIMEOUT || self.has_open_flow(peer_id, now))
        })
    }

    pub(super) fn list_fallback_peers(&self, view: &NodeView, now: Instant) -> Vec<NodeId> {
        let counted = self.iter_fallbacks(view, now).filter(|(_, it)| it.counts_from <= now);
        counted.map(|(peer_id, _)| peer_id).collect()
    }

    /// Returns whether [`Self::build_legacy_report`] may list a further peer since the last call.
    pub fn take_has_new_fallback(&mut self) -> bool {
        self.legacy.as_mut().is_some_and(|it| std::mem::take(&mut it.fallbacks.has_new_peer))
    }

    /// Tests the tunnels of the peers that count, so that an idle pair also leaves the old mesh.
    pub(super) fn probe_fallbacks(&mut self, context: &mut Context<'_>) {
        let (view, now) = (context.view, context.now);
        if self.legacy.as_ref().and_then(|it| it.fallbacks.probes_at).is_none_or(|at| now < at) {
            return;
        }
        let peers = HashMap::from_iter(self.iter_fallbacks(view, now));
        let get_probe_time = |it: &Fallback| match it.counts_from > now {
            true => it.counts_from,
            false => now + PROBE_INTERVAL,
        };
        let probes_at = peers.values().map(get_probe_time).min();
        let counted = self.list_fallback_peers(view, now);
        self.legacy.get_or_insert_default().fallbacks =
            Fallbacks { peers, probes_at, has_new_peer: !counted.is_empty() };
        for peer_id in counted {
            if let Some(state) = self.peers.get_mut(&peer_id) {
                state.tunnel.request_answer(now);
                self.poll_peer(context, peer_id);
            }
        }
    }
}
