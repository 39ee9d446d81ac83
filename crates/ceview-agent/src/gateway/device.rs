//! Carries the packets of one device between the LAN and its node.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_tunnel::DeviceMapping;
use etherparse::{Icmpv4Type, NetSlice, PacketBuilder, SlicedPacket, TransportSlice};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::frames::{MacAddress, build_arp_frame};
use super::lan::Lan;
use crate::apps::build_dns_response;
use crate::log_limit::log_limited;
use crate::{NodeHandle, PacketBatch, PacketSender, PortEvent};

const DNS_PORT: u16 = 53;
const TIME_TO_LIVE: u8 = 64;
/// A query waits while its peering is set up.
const MAX_PENDING_QUERY_COUNT: usize = 32;
/// The packets that wait for an ARP reply, and for how long.
const MAX_UNRESOLVED_PACKET_COUNT: usize = 16;
const UNRESOLVED_TIMEOUT: Duration = Duration::from_secs(1);
const ARP_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A known MAC address is requested again after this time, in case the device was replaced.
const ARP_REFRESH_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Device {
    lan_address: Ipv4Addr,
    lan: Arc<Lan>,
    node: NodeHandle,
    sender: PacketSender,
    mapping: Mutex<DeviceMapping>,
    neighbor: Mutex<Neighbor>,
    query_permits: Arc<Semaphore>,
}

struct Neighbor {
    mac: Option<MacAddress>,
    next_request_at: Instant,
    unresolved_packets: Vec<(Instant, Vec<u8>)>,
}

impl Device {
    pub fn new(lan_address: Ipv4Addr, lan: Arc<Lan>, node: NodeHandle) -> Self {
        let neighbor =
            Neighbor { mac: None, next_request_at: Instant::now(), unresolved_packets: Vec::new() };
        Self {
            lan_address,
            lan,
            sender: node.get_packet_sender(),
            node,
            mapping: Mutex::new(DeviceMapping::new(lan_address)),
            neighbor: Mutex::new(neighbor),
            query_permits: Arc::new(Semaphore::new(MAX_PENDING_QUERY_COUNT)),
        }
    }

    /// Sends what the node's filter has passed to the device. Returns when the node has stopped.
    pub async fn forward_inbound_packets(&self) {
        let mut port = self.node.open_packet_port().await;
        self.node.set_listeners_bound().await;
        while let Some(event) = port.receiver.recv().await {
            match event {
                PortEvent::Packets(batch) => self.forward_batch(&batch, Instant::now()),
                PortEvent::Refused(flows) => {
                    for flow in flows {
                        let (device, reason) = (self.lan_address, flow.reason);
                        log_limited!(info, %device, target = %flow.remote, %reason, "flow refused");
                    }
                }
            }
        }
    }

    fn forward_batch(&self, batch: &PacketBatch, now: Instant) {
        let map_to_lan = |packet: &mut [u8]| self.mapping.lock().map_to_lan(packet, now);
        let mac = self.resolve_mac(&mut self.neighbor.lock(), now);
        if let Some(mac) = mac {
            return self.lan.send_packets(mac, batch, map_to_lan);
        }
        for mut packet in batch.iter().map(<[u8]>::to_vec) {
            if map_to_lan(&mut packet).is_some() {
                self.send_to_device(&packet, now);
            }
        }
    }

    /// Passes the device's `packets` to the node's filter. A full queue drops them.
    pub fn forward_outbound_packets<'a>(&self, packets: impl Iterator<Item = &'a mut [u8]>) {
        let Some(addresses) = self.node.state.borrow().addresses else { return };
        let (mut batch, mut mapping) = (PacketBatch::default(), self.mapping.lock());
        let now = Instant::now();
        for packet in packets {
            if let Some(length) = mapping.map_to_overlay(packet, addresses.active(), now) {
                batch.push(&packet[..length]);
            }
        }
        let _ = self.sender.try_send(batch);
    }

    /// Answers a DNS query or an echo request to the router address, and drops anything else.
    pub fn answer_request(self: &Arc<Self>, packet: &[u8], runtime: &Handle) -> Option<()> {
        let SlicedPacket { net: Some(NetSlice::Ipv4(_)), transport, .. } =
            SlicedPacket::from_ip(packet).ok()?
        else {
            return None;
        };
        let (source, destination) = (self.lan.router_address.octets(), self.lan_address.octets());
        let (builder, mut reply) =
            (PacketBuilder::ipv4(source, destination, TIME_TO_LIVE), Vec::new());
        match transport? {
            TransportSlice::Udp(udp) if udp.destination_port() == DNS_PORT => {
                let permit = self.query_permits.clone().try_acquire_owned().ok()?;
                let (device, query, port) =
                    (self.clone(), udp.payload().to_vec(), udp.source_port());
                runtime.spawn(async move {
                    let response = build_dns_response(&query, &device.node).await?;
                    builder.udp(DNS_PORT, port).write(&mut reply, &response).ok()?;
                    device.send_to_device(&reply, Instant::now());
                    drop(permit);
                    Some(())
                });
            }
            TransportSlice::Icmpv4(icmp) => {
                let Icmpv4Type::EchoRequest(echo) = icmp.icmp_type() else { return None };
                builder
                    .icmpv4_echo_reply(echo.id, echo.seq)
                    .write(&mut reply, icmp.payload())
                    .ok()?;
                self.send_to_device(&reply, Instant::now());
            }
            _ => {}
        }
        Some(())
    }

    /// Records the sender of an ARP packet, and sends the packets that have waited for it.
    pub fn set_mac(&self, mac: MacAddress, now: Instant) {
        let mut neighbor = self.neighbor.lock();
        (neighbor.mac, neighbor.next_request_at) = (Some(mac), now + ARP_REFRESH_INTERVAL);
        for (expires_at, packet) in std::mem::take(&mut neighbor.unresolved_packets) {
            if now < expires_at {
                self.lan.send_packet(mac, &packet);
            }
        }
    }

    /// Returns the last known MAC address, and sends an ARP request if one is due.
    fn resolve_mac(&self, neighbor: &mut Neighbor, now: Instant) -> Option<MacAddress> {
        if now >= neighbor.next_request_at {
            neighbor.next_request_at = now + ARP_RETRY_INTERVAL;
            let router = (self.lan.router_mac, self.lan.router_address);
            self.lan.send_control_frame(&build_arp_frame(router, (None, self.lan_address)));
        }
        neighbor.mac
    }

    fn send_to_device(&self, packet: &[u8], now: Instant) {
        let mut neighbor = self.neighbor.lock();
        if let Some(mac) = self.resolve_mac(&mut neighbor, now) {
            return self.lan.send_packet(mac, packet);
        }
        neighbor.unresolved_packets.retain(|&(expires_at, _)| now < expires_at);
        if neighbor.unresolved_packets.len() < MAX_UNRESOLVED_PACKET_COUNT {
            neighbor.unresolved_packets.push((now + UNRESOLVED_TIMEOUT, packet.to_vec()));
        }
    }
}
