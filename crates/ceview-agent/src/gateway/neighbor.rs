//! Resolves the MAC address of a LAN device, and sends its packets.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::frames::{MacAddress, build_arp_frame};
use super::lan::Lan;
use crate::PacketBatch;

/// The packets that wait for an ARP reply, and for how long.
const MAX_UNRESOLVED_PACKET_COUNT: usize = 16;
const UNRESOLVED_TIMEOUT: Duration = Duration::from_secs(1);
const ARP_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A known MAC address is requested again after this time, in case the device was replaced.
const ARP_REFRESH_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Neighbor {
    pub address: Ipv4Addr,
    pub lan: Arc<Lan>,
    state: Mutex<NeighborState>,
}

#[derive(Default)]
struct NeighborState {
    /// With the time of the ARP packet that had it.
    mac: Option<(MacAddress, Instant)>,
    next_request_at: Option<Instant>,
    unresolved_packets: Vec<(Instant, Vec<u8>)>,
}

impl Neighbor {
    pub fn new(address: Ipv4Addr, lan: Arc<Lan>) -> Self {
        Self { address, lan, state: Mutex::default() }
    }

    /// Sends those of `packets` that `rewrite` accepts.
    pub fn send_packets(
        &self,
        packets: &PacketBatch,
        mut rewrite: impl FnMut(&mut [u8]) -> Option<()>,
    ) {
        let now = Instant::now();
        let mut state = self.state.lock();
        if let Some(mac) = self.resolve_mac(&mut state, now) {
            drop(state);
            return self.lan.send_packets(mac, packets, rewrite);
        }
        let queue = &mut state.unresolved_packets;
        queue.retain(|&(expires_at, _)| now < expires_at);
        for mut packet in packets.iter().map(<[u8]>::to_vec) {
            if queue.len() < MAX_UNRESOLVED_PACKET_COUNT && rewrite(&mut packet).is_some() {
                queue.push((now + UNRESOLVED_TIMEOUT, packet));
            }
        }
    }

    /// Records the sender of an ARP packet, and sends the packets that have waited for it.
    pub fn set_mac(&self, mac: MacAddress, now: Instant) {
        let mut state = self.state.lock();
        (state.mac, state.next_request_at) = (Some((mac, now)), Some(now + ARP_REFRESH_INTERVAL));
        for (expires_at, packet) in std::mem::take(&mut state.unresolved_packets) {
            if now < expires_at {
                self.lan.send_packet(mac, &packet);
            }
        }
    }

    pub fn get_mac(&self) -> Option<(MacAddress, Instant)> {
        self.state.lock().mac
    }

    /// Returns the time of the device's last ARP packet, and asks for another if one is due.
    pub fn probe(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        self.resolve_mac(&mut state, Instant::now());
        state.mac.map(|(_, time)| time)
    }

    /// Makes an ARP request due now.
    pub fn expedite_request(&self) {
        self.state.lock().next_request_at = None;
    }

    /// Returns the last known MAC address, and sends an ARP request if one is due.
    fn resolve_mac(&self, state: &mut NeighborState, now: Instant) -> Option<MacAddress> {
        if state.next_request_at.is_none_or(|time| now >= time) {
            state.next_request_at = Some(now + ARP_RETRY_INTERVAL);
            let router = (self.lan.router_mac, self.lan.router_address);
            self.lan.send_control_frame(&build_arp_frame(router, (None, self.address)));
        }
        state.mac.map(|(mac, _)| mac)
    }
}
