//! One UDP echo flow at its source: its route and its probes.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::OnceLock;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ceview_agent::{NodeHandle, PacketBatch};
use ceview_checker::{Event, HistoryWriter, Timestamp};
use ceview_model::control::PeerTarget;
use etherparse::PacketBuilder;
use parking_lot::Mutex;

use super::messages::OutgoingFlow;
use super::probe::{PROBE_LENGTH, Probe};
use super::recorder::Recorder;

/// A flow looks up its addresses again after this long without a reply, beyond its interval.
const REPLY_TIMEOUT: Duration = Duration::from_millis(50);
const RESOLVE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const FIRST_SOURCE_PORT: u16 = 32_768;
const NEVER: i64 = Timestamp::MIN.0;

/// Like an application, a flow keeps the addresses that it started with while it gets replies.
pub struct DatagramFlow {
    pub outgoing: OutgoingFlow,
    pub first_reply_at: OnceLock<Timestamp>,
    last_reply_at: AtomicI64,
    route: Mutex<Route>,
}

#[derive(Clone, Copy)]
pub struct Route {
    source: Ipv4Addr,
    destination: Ipv4Addr,
    /// The node's address version at the last successful lookup.
    address_version: u32,
    next_lookup_at: Timestamp,
    source_port: u16,
}

impl DatagramFlow {
    pub fn new(outgoing: OutgoingFlow, recorder: &Recorder, source_port: u16) -> Self {
        let (source, address_version) = (recorder.get_address(), recorder.get_address_version());
        let destination = outgoing.destination_address;
        let route = Route {
            source,
            destination,
            address_version,
            next_lookup_at: Timestamp::MIN,
            source_port,
        };
        Self {
            outgoing,
            first_reply_at: OnceLock::new(),
            last_reply_at: NEVER.into(),
            route: route.into(),
        }
    }

    pub fn get_source_port(slot: usize) -> u16 {
        FIRST_SOURCE_PORT | slot as u16
    }

    pub fn record_reply(&self, now: Timestamp) {
        self.first_reply_at.get_or_init(|| now);
        self.last_reply_at.store(now.0, Relaxed);
    }

    /// Returns the route, and whether to look it up again: the flow gets no replies, and an address
    /// has changed since the last lookup.
    pub fn get_route(&self, now: Timestamp, recorder: &Recorder) -> (Route, bool) {
        let silence = now.since(Timestamp(self.last_reply_at.load(Relaxed)));
        let mut route = self.route.lock();
        if self.outgoing.flow.retired_by.is_some() {
            route.source = recorder.get_address();
            route.source_port = route.source_port % (FIRST_SOURCE_PORT - 1) + 1;
            return (*route, false);
        }
        let is_stale = silence > self.outgoing.flow.interval + REPLY_TIMEOUT
            && route.address_version != recorder.get_address_version()
            && route.next_lookup_at <= now;
        if is_stale {
            route.next_lookup_at = now + RESOLVE_RETRY_INTERVAL;
        }
        (*route, is_stale)
    }

    /// Looks the destination up again, and returns the route that results.
    pub async fn refresh_route(&self, handle: &NodeHandle, recorder: &Recorder) -> Route {
        // A lookup fails until the node forwards. The flow would then keep a retired address for
        // the whole retry interval, in which a renumber can give that address to another node.
        let _ = tokio::time::timeout(RESOLVE_RETRY_INTERVAL, handle.wait_until_forwarding()).await;
        let address_version = recorder.get_address_version();
        let target = PeerTarget::Name(self.outgoing.destination_name.as_str().into());
        let result = handle.resolve(target).await;
        let mut route = self.route.lock();
        route.source = recorder.get_address();
        if let Ok(destination) = result {
            *route =
                Route { destination, address_version, next_lookup_at: Timestamp::MIN, ..*route };
        }
        *route
    }

    pub fn push_probe(
        &self,
        batch: &mut PacketBatch,
        route: Route,
        slot: usize,
        now: Timestamp,
        history: &HistoryWriter,
    ) {
        let flow = &self.outgoing.flow;
        let source = SocketAddrV4::new(route.source, route.source_port);
        let destination = SocketAddrV4::new(route.destination, flow.port);
        push_datagram(batch, source, destination, Probe::new(flow, slot, now));
        history.record_at(now, Event::Sent { flow: flow.id });
    }

    pub fn send_batch(&self, handle: &NodeHandle, batch: PacketBatch) {
        let sender = handle.get_packet_sender();
        // A full queue loses the probes, and the checker sees the gap.
        #[expect(clippy::disallowed_methods, reason = "a hostile flow tests its receiver")]
        let _ = if self.outgoing.flow.skips_egress_check {
            sender.try_send_ignoring_rules(batch)
        } else {
            sender.try_send(batch)
        };
    }
}

pub fn push_datagram(
    batch: &mut PacketBatch,
    source: SocketAddrV4,
    destination: SocketAddrV4,
    probe: Probe,
) {
    let builder = PacketBuilder::ipv4(source.ip().octets(), destination.ip().octets(), 64)
        .udp(source.port(), destination.port());
    let mut packet = batch.push_zeroed(builder.size(PROBE_LENGTH));
    builder.write(&mut packet, &probe.encode()).expect("the buffer has the packet's size");
}
