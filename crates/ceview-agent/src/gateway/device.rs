//! Carries the packets of one device between its last hop and its node.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use ceview_model::{CLIENT_ADDRESS, CLIENT_DNS_ADDRESS};
use ceview_node::Node;
use ceview_tunnel::{DEFAULT_MTU, DeviceMapping, MappingRecord};
use etherparse::{
    Icmpv4Type, Ipv4HeaderSlice, NetSlice, PacketBuilder, SlicedPacket, TransportSlice,
};
use hickory_proto::op::ResponseCode;
use ipnet::Ipv4Net;
use parking_lot::Mutex;
use smol_str::SmolStr;
use tokio::sync::watch;

use super::clients::Client;
use super::fragmentation::fragment_packet;
use super::lan::TIME_TO_LIVE;
use super::mirror::InheritedFlows;
use super::nameserver::{DNS_PORT, Nameserver};
use super::neighbor::Neighbor;
use super::route_check::RouteCheck;
use crate::apps::Directory;
use crate::clock::read_now;
use crate::log_limit::log_limited;
use crate::{NodeHandle, PacketBatch, PacketSender, PortEvent, SharedLease};

const MAX_HELD_PACKET_COUNT: usize = 64;

pub(super) enum LastHop {
    Lan(Neighbor),
    /// With the nameservers for names outside the mesh.
    Client(Arc<Client>, Arc<[SocketAddr]>),
}

pub(crate) struct Device {
    pub(super) last_hop: LastHop,
    pub node: NodeHandle,
    sender: PacketSender,
    pub mapping: Mutex<DeviceMapping>,
    /// Changes when a pending alias is released.
    alias_releases: watch::Sender<()>,
    /// The mapped packets that come from a pending alias.
    held_packets: Mutex<Vec<Vec<u8>>>,
    pub(super) route_check: watch::Sender<RouteCheck>,
    pub(super) nameserver: Nameserver,
}

impl LastHop {
    /// Returns the addresses of the gateway and of the device.
    pub fn get_addresses(&self) -> (Ipv4Addr, Ipv4Addr) {
        match self {
            Self::Lan(neighbor) => (neighbor.lan.router_address, neighbor.address),
            Self::Client(..) => (CLIENT_DNS_ADDRESS, CLIENT_ADDRESS),
        }
    }

    pub fn send_packets(
        &self,
        packets: &PacketBatch,
        mut rewrite: impl FnMut(&mut [u8]) -> Option<()>,
    ) {
        match self {
            Self::Lan(neighbor) => neighbor.send_packets(packets, rewrite),
            Self::Client(client, _) if packets.iter().all(|it| it.len() <= DEFAULT_MTU) => {
                client.send_packets(packets.iter(), rewrite)
            }
            // A client's file has that MTU, and a LAN device or a nameserver can send more.
            Self::Client(client, _) => {
                let mut fragments = PacketBatch::default();
                for mut packet in packets.iter().map(<[u8]>::to_vec) {
                    if rewrite(&mut packet).is_some() {
                        fragment_packet(&packet, DEFAULT_MTU, |it| fragments.push(it));
                    }
                }
                client.send_packets(fragments.iter(), |_| Some(()));
            }
        }
    }
}

impl Device {
    /// `record` has the aliases that a WireGuard client got from an earlier node.
    pub(super) fn new(last_hop: LastHop, node: NodeHandle, record: MappingRecord) -> Self {
        let mut mapping = DeviceMapping::new(last_hop.get_addresses().1);
        if let LastHop::Client(client, _) = &last_hop {
            let aliases = mapping.import_record(record, Instant::now());
            let tunnel = client.tunnel.lock();
            tunnel.get_configs().current.iter().for_each(|it| aliases.routes = it.routes.clone());
        }
        Self {
            last_hop,
            sender: node.get_packet_sender(),
            node,
            mapping: Mutex::new(mapping),
            alias_releases: watch::Sender::default(),
            held_packets: Mutex::default(),
            route_check: watch::Sender::default(),
            nameserver: Nameserver::default(),
        }
    }

    /// Sends what the node's filter has passed to the device. Returns when the node has stopped.
    ///
    /// The node forwards only once its view has the `assignment_epoch`. In another epoch, its ID can
    /// belong to another device.
    pub(super) async fn forward_inbound_packets(
        &self,
        assignment_epoch: watch::Receiver<u64>,
        inherited_flows: Option<InheritedFlows>,
        gateway_lease: SharedLease,
    ) {
        let mut port = self.node.open_packet_port().await;
        if self.node.wait_for_epoch(assignment_epoch).await.is_err() {
            return;
        }
        if matches!(self.last_hop, LastHop::Client(..)) {
            self.recover_aliases().await;
        }
        if let Some((flows, exported_at)) = inherited_flows {
            self.node.import_udp_flows(flows, exported_at).await;
        }
        self.node.set_listeners_bound().await;
        while let Some(event) = port.receiver.recv().await {
            match event {
                PortEvent::Packets(_) if !gateway_lease.is_valid(read_now().boot_ms) => {}
                PortEvent::Packets(batch) => {
                    let now = Instant::now();
                    self.last_hop.send_packets(&batch, |packet| self.map_to_lan(packet, now));
                }
                PortEvent::Refused(flows) => {
                    for flow in flows {
                        let (device, reason) = (flow.local.ip(), flow.reason);
                        log_limited!(info, %device, target = %flow.remote, %reason, "flow refused");
                    }
                }
            }
        }
    }

    /// Returns `None` if `packet` is malformed, or has to wait for the release of its source's alias.
    fn map_to_lan(&self, packet: &mut [u8], now: Instant) -> Option<()> {
        let mut mapping = self.mapping.lock();
        mapping.map_to_lan(packet, now)?;
        if !is_source_pending(&mapping, packet) {
            return Some(());
        }
        let mut held_packets = self.held_packets.lock();
        if held_packets.len() < MAX_HELD_PACKET_COUNT {
            held_packets.push(packet.to_vec());
        }
        None
    }

    pub(super) fn list_pending_aliases(&self) -> Vec<Ipv4Addr> {
        self.mapping.lock().aliases.iter().flat_map(|it| &it.pending).copied().collect()
    }

    /// Lets the client learn `alias`.
    pub(super) fn release_alias(&self, alias: Ipv4Addr) {
        let (mut mapping, mut batch) = (self.mapping.lock(), PacketBatch::default());
        mapping.aliases.iter_mut().for_each(|it| _ = it.pending.remove(&alias));
        let is_released = |packet: &mut Vec<u8>| !is_source_pending(&mapping, packet);
        self.held_packets.lock().extract_if(.., is_released).for_each(|it| batch.push(&it));
        drop(mapping);
        if !batch.is_empty() {
            self.last_hop.send_packets(&batch, |_| Some(()));
        }
        self.alias_releases.send_replace(());
    }

    /// Returns `None` unless the device is a WireGuard client that has aliases.
    pub(super) fn export_aliases(&self) -> Option<MappingRecord> {
        self.mapping.lock().export_record(Instant::now())
    }

    /// The client may use aliases that an earlier gateway gave its peers after the last record.
    async fn recover_aliases(&self) -> Option<()> {
        let list_addresses = |node: &Node| {
            let peers = node.client().view()?.peers.values();
            Some(Vec::from_iter(peers.flat_map(|peer| peer.record.addresses.iter())))
        };
        let addresses = self.node.read_node(list_addresses).await??;
        self.mapping.lock().aliases.as_mut()?.recover_aliases(addresses);
        Some(())
    }

    /// Handles the decrypted `packets` of a WireGuard client, whose file has `routes`.
    pub fn forward_client_packets(
        self: &Arc<Self>,
        packets: &mut [Vec<u8>],
        routes: Arc<[Ipv4Net]>,
    ) {
        self.mapping.lock().aliases.iter_mut().for_each(|it| it.routes = routes.clone());
        let get_addresses = |packet: &[u8]| {
            Ipv4HeaderSlice::from_slice(packet)
                .ok()
                .map(|it| (it.source_addr(), it.destination_addr()))
        };
        let mut outbound = Vec::with_capacity(packets.len());
        for packet in packets {
            match get_addresses(packet) {
                Some((CLIENT_ADDRESS, CLIENT_DNS_ADDRESS)) => _ = self.answer_request(packet),
                Some((CLIENT_ADDRESS, _)) => outbound.push(packet.as_mut_slice()),
                _ => {}
            }
        }
        self.forward_outbound_packets(outbound.into_iter());
    }

    /// Passes the device's `packets` to the node's filter. A full queue drops them.
    pub fn forward_outbound_packets<'a>(&self, packets: impl Iterator<Item = &'a mut [u8]>) {
        let Some(addresses) = self.node.state.borrow().addresses else { return };
        let (mut batch, mut mapping) = (PacketBatch::default(), self.mapping.lock());
        let (now, packet_count) = (Instant::now(), packets.size_hint().0);
        let is_probing = addresses.retiring().is_some() && matches!(self.last_hop, LastHop::Lan(_));
        for packet in packets {
            if is_probing && RouteCheck::take_reply(&self.route_check, packet) {
                continue;
            }
            if batch.is_empty() {
                batch.reserve(packet_count, packet_count * packet.len());
            }
            if let Some(length) = mapping.map_to_overlay(packet, addresses.active(), now) {
                batch.push(&packet[..length]);
            }
        }
        if !batch.is_empty() {
            let _ = self.sender.try_send(batch);
        }
    }

    /// Answers a DNS query or an echo request to the gateway's address, and drops anything else. Must
    /// run inside the runtime.
    pub fn answer_request(self: &Arc<Self>, packet: &[u8]) -> Option<()> {
        let SlicedPacket { net: Some(NetSlice::Ipv4(_)), transport, .. } =
            SlicedPacket::from_ip(packet).ok()?
        else {
            return None;
        };
        match transport? {
            TransportSlice::Udp(udp) if udp.destination_port() == DNS_PORT => {
                self.handle_dns_datagram(udp.payload().to_vec(), udp.source_port())
            }
            TransportSlice::Tcp(tcp) if tcp.destination_port() == DNS_PORT => {
                self.handle_dns_segment(packet.to_vec())
            }
            TransportSlice::Icmpv4(icmp) => {
                let Icmpv4Type::EchoRequest(echo) = icmp.icmp_type() else { return None };
                let (source, destination) = self.last_hop.get_addresses();
                let builder =
                    PacketBuilder::ipv4(source.octets(), destination.octets(), TIME_TO_LIVE);
                let mut reply = Vec::new();
                builder
                    .icmpv4_echo_reply(echo.id, echo.seq)
                    .write(&mut reply, icmp.payload())
                    .ok()?;
                self.last_hop.send_packets(&reply[..].into(), |_| Some(()));
            }
            _ => {}
        }
        Some(())
    }
}

fn is_source_pending(mapping: &DeviceMapping, packet: &[u8]) -> bool {
    mapping.aliases.is_some()
        && Ipv4HeaderSlice::from_slice(packet)
            .is_ok_and(|it| mapping.is_alias_pending(it.source_addr()))
}

/// The names of the mesh, with the addresses that the device routes to its gateway.
impl Directory for Device {
    async fn find_address(&self, name: SmolStr) -> Result<Ipv4Addr, ResponseCode> {
        let mut address = self.node.find_address(name).await?;
        if self.route_check.borrow().is_route_missing() {
            let find_old_address = move |node: &Node| {
                let view = node.client().view()?;
                let mut records = view.peers.values().map(|it| &it.record).chain([&view.local]);
                Some(records.find(|it| it.addresses.contains(address))?.addresses.original())
            };
            address = self.node.read_node(find_old_address).await.flatten().unwrap_or(address);
        }
        let mut releases = self.alias_releases.subscribe();
        let alias =
            self.mapping.lock().aliases.as_mut().map_or(address, |it| it.assign_alias(address));
        while self.mapping.lock().is_alias_pending(alias) {
            releases.changed().await.map_err(|_| ResponseCode::ServFail)?;
        }
        Ok(alias)
    }

    async fn find_name(&self, alias: Ipv4Addr) -> Result<SmolStr, ResponseCode> {
        let address =
            self.mapping.lock().aliases.as_ref().map_or(Some(alias), |it| it.find_address(alias));
        self.node.find_name(address.ok_or(ResponseCode::NXDomain)?).await
    }
}
