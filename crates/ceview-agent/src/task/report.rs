//! Builds a node's [`StatusReport`].

use std::collections::BTreeMap;

use ceview_model::{NodeRecord, Peer, ProxyOffer};
use ceview_node::Now;
use ceview_tunnel::DataPlane;
use ceview_tunnel::relay::Hop;

use super::NodeTask;
use crate::doctor::Subject;
use crate::metrics::NodeMetrics;
use crate::{PeerReport, ProxyReport, RelayReport, StatusReport};

pub(super) const CUT_OFF_NOTICE: &str =
    "a peer says that this node was cut off; it resyncs when it reaches a controller";

impl NodeTask {
    pub(super) fn build_report(&self, now: Now) -> StatusReport {
        self.build_limited_report(usize::MAX, now)
    }

    /// `peers` and `tunnel_count` cover only the first `max_peer_count` peers.
    fn build_limited_report(&self, max_peer_count: usize, now: Now) -> StatusReport {
        let client = self.node.client();
        let view = client.view();
        let local = view.map(|view| &view.local);
        let peers = view.iter().flat_map(|view| view.peers.values()).take(max_peer_count);
        let peers: Vec<_> = peers.map(|peer| self.build_peer_report(peer, now)).collect();
        let proxy = self.node.get_proxy().filter(|_| self.is_connected);
        let iter_offered =
            || self.node.get_proxy_offer().into_iter().flat_map(ProxyOffer::iter_named_candidates);
        StatusReport {
            gateway: None,
            flow_log: self.config.flow_exporter.as_ref().map(|it| it.get_report()),
            name: local.map_or(&self.config.name, |local| &local.identity.name).clone(),
            node_id: local.map(|local| local.id),
            tags: local.map(|local| local.identity.tags.clone()).unwrap_or_default(),
            site: local.and_then(|local| local.identity.site.clone()),
            can_start_offline: client.can_start_offline(now.boot_ms),
            lacks_hardware_id: self.host.lacks_hardware_id,
            addresses: local.iter().flat_map(|local| local.addresses.iter()).collect(),
            public_keys: local.map(list_public_keys).unwrap_or_default(),
            generation: view.map(|view| view.head.generation).unwrap_or_default(),
            persisted_generation: client.persisted_head().unwrap_or_default().generation,
            stop_reason: client
                .check_forwarding(now.boot_ms)
                .err()
                .or(self.has_cut_off_notice.then_some(crate::StopReason::CutOff)),
            lease_remaining_ms: client
                .get_lease_expiry(now.boot_ms)
                .map(|expiry| expiry - now.boot_ms),
            controller: self.node.get_controller_address().filter(|_| self.is_connected),
            proxy: proxy.map(|proxy| proxy.address),
            proxy_name: iter_offered()
                .find(|(_, it)| proxy.is_some_and(|proxy| proxy.node_id == it.node_id))
                .map(|(name, _)| name.clone()),
            offered_proxies: iter_offered()
                .map(|(name, it)| ProxyReport { name: name.clone(), address: it.address })
                .collect(),
            proxy_error: self.node.get_proxy_error().cloned(),
            proxied_session_count: self.control.count_proxied_sessions(),
            error: self.describe_errors(),
            network_error: client.get_network_error(),
            listen: self.socket.local_address(),
            endpoints: client.get_endpoints().map(|it| it.direct.clone()).unwrap_or_default(),
            relay: self.node.data_plane().and_then(DataPlane::get_relay_hop).map(|hop| match hop {
                Hop::Udp(address) => RelayReport::Udp(address),
                Hop::Tls(address) => RelayReport::Tls(address),
            }),
            rule_count: view.map_or(0, |view| view.rules.as_slice().len()),
            tunnel_count: peers.iter().filter(|peer| peer.has_session).count(),
            peers,
            drops: self.count_drops(),
            control: self.control.get_counters(),
        }
    }

    pub(super) fn collect_metrics(&self, now: Now) -> NodeMetrics {
        let counters = self.node.data_plane().map(DataPlane::get_counters);
        NodeMetrics {
            status: self.build_limited_report(0, now),
            peer_count: self.node.client().view().map_or(0, |view| view.peers.len()),
            tunnel_count: self.node.data_plane().map_or(0, DataPlane::count_tunnels),
            sent_packet_count: counters.map_or(0, |it| it.sent_packet_count),
            received_packet_count: counters.map_or(0, |it| it.received_packet_count),
            session_count: counters.map_or(0, |it| it.session_count),
        }
    }

    pub(super) fn build_doctor_subject(&self, max_peer_count: usize, now: Now) -> Subject {
        let client = self.node.client();
        let describe_peer = |Peer { record, endpoints }: &Peer| {
            (record.identity.name.clone(), record.addresses.active(), endpoints.direct.clone())
        };
        let peers = client.view().into_iter().flat_map(|view| view.peers.values());
        Subject {
            status: self.build_limited_report(0, now),
            dialer: self.control.create_dialer(client.cluster()),
            peers: peers.take(max_peer_count).map(describe_peer).collect(),
            collisions: self
                .interface
                .as_ref()
                .map(|it| it.get_collisions(self.node.client().view())),
        }
    }

    fn build_peer_report(&self, peer: &Peer, now: Now) -> PeerReport {
        let session = self
            .node
            .data_plane()
            .and_then(|plane| plane.get_peer_status(peer.record.id, now.instant));
        let known_endpoint = peer.endpoints.direct.first().copied();
        PeerReport {
            name: peer.record.identity.name.clone(),
            addresses: peer.record.addresses.iter().collect(),
            public_keys: list_public_keys(&peer.record),
            is_cut_off: peer.record.is_cut_off,
            has_session: session.is_some(),
            is_relayed: session.as_ref().is_some_and(|session| session.is_relayed),
            endpoint: session.map(|session| session.endpoint).or(known_endpoint),
        }
    }

    fn describe_errors(&self) -> Option<String> {
        let errors = [
            self.has_cut_off_notice.then_some(CUT_OFF_NOTICE),
            self.node.client().get_error().map(|error| error.as_str()),
            self.node.get_link_error(),
        ];
        let errors: Vec<_> = errors.into_iter().flatten().collect();
        (!errors.is_empty()).then(|| errors.join("; "))
    }

    fn count_drops(&self) -> BTreeMap<String, u64> {
        let data_plane = self.node.data_plane();
        let drops = data_plane.iter().flat_map(|plane| plane.get_counters().iter_drops());
        let refused_count = self.send_queues.as_ref().map_or(0, |it| it.count_refused_datagrams());
        let driver_drops = [
            ("send_failed", self.drops.send_failed + refused_count),
            ("overload", self.drops.overload),
            ("port_full", self.drops.port_full),
        ];
        drops
            .map(|(reason, count)| (reason.to_string(), count))
            .chain(driver_drops.map(|(reason, count)| (reason.to_owned(), count)))
            .filter(|&(_, count)| count > 0)
            .collect()
    }
}

fn list_public_keys(record: &NodeRecord) -> Vec<String> {
    record.keys.iter().map(|key| key.to_string()).collect()
}
