//! Carries a running node to its next process (R40).

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use ceview_model::{AddressReport, NodeId, ProxyOffer};
use ceview_tunnel::relay::Underlay;
use ceview_tunnel::{DataPlaneSnapshot, FlowClock, Output};
use serde::{Deserialize, Serialize};

use super::Node;
use super::gateway::GatewayState;
use crate::{ClientSnapshot, ClockReading, Now};

/// What a node has besides its [`ClientSnapshot`]. Its encoding is a part of the agent's handover
/// format.
#[derive(Serialize, Deserialize)]
pub struct NodeSnapshot {
    data_plane: DataPlaneSnapshot,
    has_restarted: bool,
    is_uplink_ipv4: bool,
    controller_addresses: Vec<Vec<SocketAddr>>,
    dedicated_relays: Vec<ceview_tunnel::relay::DedicatedRelay>,
    second_address: Option<IpAddr>,
    gateway: Option<Box<GatewayState>>,
    released_addresses: BTreeSet<Ipv4Addr>,
    reported_idle_peers: BTreeSet<NodeId>,
    proxy_offer: Option<Arc<ProxyOffer>>,
    address_report: Option<Arc<AddressReport>>,
}

impl Node {
    /// Returns `None` while the node has no view. If the result is ever imported, this node must have
    /// had no input after this call.
    pub fn export_snapshot(
        &mut self,
        clock: FlowClock,
        now: Now,
        clocks: ClockReading,
    ) -> Option<(ClientSnapshot, NodeSnapshot)> {
        self.save_timestamp();
        let snapshot = NodeSnapshot {
            data_plane: self.data_plane.as_ref()?.export(clock, now.instant),
            has_restarted: self.has_restarted,
            is_uplink_ipv4: self.is_uplink_ipv4,
            controller_addresses: self.controller_addresses.clone(),
            dedicated_relays: self.dedicated_relays.clone(),
            second_address: self.second_address,
            gateway: self.gateway.clone(),
            released_addresses: self.released_addresses.clone(),
            reported_idle_peers: self.idle_peers.reported.clone(),
            proxy_offer: self.proxy_offer.clone(),
            address_report: self.address_reporter.export_report(),
        };
        Some((self.client.export_snapshot(clocks), snapshot))
    }

    /// Takes the place of [`Self::restore_flows`], for a node whose client is from
    /// [`crate::ControlClient::import_snapshot`]. Nothing in `output` may be sent before the previous
    /// process has stopped for good.
    pub fn import_snapshot(
        &mut self,
        snapshot: NodeSnapshot,
        has_interface: bool,
        clock: FlowClock,
        now: Now,
        output: &mut Output,
    ) {
        // A node that does not forward yet announces its restart when it does.
        self.has_restarted = false;
        self.reconcile(now, output);
        self.has_restarted = snapshot.has_restarted;
        (self.is_uplink_ipv4, self.second_address) =
            (snapshot.is_uplink_ipv4, snapshot.second_address);
        (self.gateway, self.released_addresses) = (snapshot.gateway, snapshot.released_addresses);
        self.idle_peers.reported = snapshot.reported_idle_peers;
        if let Some((report, view)) = snapshot.address_report.zip(self.client.view()) {
            self.address_reporter.import_report(report, view, now.instant);
        }
        self.proxy_offer = snapshot.proxy_offer;
        if let Some(offer) = &self.proxy_offer {
            self.link.handle_proxy_offer(offer, now.instant);
        }
        self.controller_addresses.clone_from(&snapshot.controller_addresses);
        let (regions, is_metered) =
            (self.client.cluster().regions.clone(), self.link.config.is_metered);
        self.dedicated_relays.clone_from(&snapshot.dedicated_relays);
        let (relays, dedicated) = (snapshot.controller_addresses, snapshot.dedicated_relays);
        self.run_unchecked(now, output, |plane, context| {
            let build_underlay = |local_addresses, controller| Underlay {
                local_addresses,
                controller,
                relays: relays.clone(),
                regions,
                dedicated_relays: dedicated.clone(),
                is_metered,
            };
            if !plane.import(context, snapshot.data_plane, clock, build_underlay)
                && !relays.is_empty()
            {
                plane.set_initial_relays(context, &relays, &dedicated, is_metered);
            }
            if has_interface {
                plane.expect_connections();
            }
        });
    }
}
