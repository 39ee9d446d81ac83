//! Checks whether a LAN device routes the new range of a renumber to its gateway (R25).
//!
//! The gateway sends it echo requests from the old and the new address of its own node, which no peer has.

use std::net::Ipv4Addr;
use std::time::Duration;

use ceview_model::{Addresses, DeviceRoute};
use etherparse::{Icmpv4Type, NetSlice, PacketBuilder, SlicedPacket, TransportSlice};
use tokio::sync::watch;

use super::device::{Device, LastHop};
use super::lan::TIME_TO_LIVE;
use super::neighbor::Neighbor;

const PROBE_PAYLOAD: &[u8] = b"ceview route check";
const FIRST_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// The probes before the first result that is not [`DeviceRoute::Present`].
const FIRST_PROBE_COUNT: u32 = 5;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub(super) struct RouteCheck {
    /// Those of the node, from which the probes come.
    addresses: Option<[Ipv4Addr; 2]>,
    has_old_reply: bool,
    has_new_reply: bool,
}

impl RouteCheck {
    /// Returns whether the device is known to reach only old addresses.
    pub fn is_route_missing(&self) -> bool {
        self.has_old_reply && !self.has_new_reply
    }

    /// Returns whether the device's `packet` answers a probe, and records it if so.
    pub fn take_reply(check: &watch::Sender<Self>, packet: &[u8]) -> bool {
        let Ok(SlicedPacket {
            net: Some(NetSlice::Ipv4(ip)),
            transport: Some(TransportSlice::Icmpv4(icmp)),
            ..
        }) = SlicedPacket::from_ip(packet)
        else {
            return false;
        };
        if !matches!(icmp.icmp_type(), Icmpv4Type::EchoReply(_)) || icmp.payload() != PROBE_PAYLOAD
        {
            return false;
        }
        let destination = ip.header().destination_addr();
        check.send_modify(|check| {
            check.has_old_reply |= check.addresses.is_some_and(|[old, _]| old == destination);
            check.has_new_reply |= check.addresses.is_some_and(|[_, new]| new == destination);
        });
        true
    }
}

impl Device {
    /// Checks the route in each renumber. Never returns.
    pub(super) async fn run_route_checks(&self) {
        let mut state = self.node.state.clone();
        while let LastHop::Lan(neighbor) = &self.last_hop {
            let addresses = state.borrow().addresses.and_then(Addresses::get_move);
            self.route_check.send_replace(RouteCheck { addresses, ..RouteCheck::default() });
            let check = async {
                if let Some(addresses) = addresses {
                    self.probe_route(neighbor, addresses).await;
                }
                std::future::pending().await
            };
            let next_move = async {
                state
                    .wait_for(|it| it.addresses.and_then(Addresses::get_move) != addresses)
                    .await
                    .is_ok()
            };
            tokio::select! {
                () = check => {}
                is_running = next_move => if !is_running { break },
            }
        }
        std::future::pending().await
    }

    /// Returns once the device has answered a probe from `new`.
    async fn probe_route(&self, neighbor: &Neighbor, [old, new]: [Ipv4Addr; 2]) {
        let (mut check, mut reported) = (self.route_check.subscribe(), DeviceRoute::Unchecked);
        for probe_count in 1.. {
            for source in [new, old] {
                let builder =
                    PacketBuilder::ipv4(source.octets(), neighbor.address.octets(), TIME_TO_LIVE);
                let mut packet = Vec::new();
                let _ = builder
                    .icmpv4_echo_request(0, probe_count as u16)
                    .write(&mut packet, PROBE_PAYLOAD);
                neighbor.send_packets(&packet[..].into(), |_| Some(()));
            }
            let interval = if probe_count <= FIRST_PROBE_COUNT {
                FIRST_PROBE_INTERVAL
            } else {
                PROBE_INTERVAL
            };
            let reply = async { check.wait_for(|it| it.has_new_reply).await.is_ok() };
            let route = match tokio::time::timeout(interval, reply).await {
                Ok(_) => return self.node.set_device_route(new, DeviceRoute::Present).await,
                Err(_) if probe_count < FIRST_PROBE_COUNT => DeviceRoute::Unchecked,
                Err(_) if check.borrow().is_route_missing() => DeviceRoute::Missing,
                Err(_) => DeviceRoute::Unknown,
            };
            if std::mem::replace(&mut reported, route) != route {
                self.node.set_device_route(new, route).await;
            }
        }
    }
}
