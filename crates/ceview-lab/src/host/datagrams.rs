//! UDP echo flows. One thread sends for the whole host, and each node answers in its own turns, so
//! a probe costs no socket, timer or task of its own (`journal/lab-traffic.md`).

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::time::Duration;

use ceview_agent::hooks::PacketHandler;
use ceview_agent::{NodeHandle, PacketBatch};
use ceview_checker::{Event, HistoryWriter, Timestamp};
use ceview_model::control::PeerTarget;
use etherparse::{NetSlice, PacketBuilder, SlicedPacket, TransportSlice};
use parking_lot::Mutex;
use rand::RngExt;

use super::messages::OutgoingFlow;
use super::node::LabNode;
use super::probe::{PROBE_LENGTH, Probe};
use super::recorder::Recorder;

/// The sender wakes at most this often, and sends everything that is due.
const TICK: Duration = Duration::from_millis(2);
/// Probes that are later than this and than their interval are skipped. Others are sent late, so
/// that the load does not depend on how promptly the thread is scheduled.
const MAX_CATCH_UP: Duration = Duration::from_millis(100);
/// Up to this many flows of one node fall due together and share a batch.
const MAX_BUNDLE_LENGTH: usize = 4;
/// A flow looks up its addresses again after this long without a reply, beyond its interval.
const REPLY_TIMEOUT: Duration = Duration::from_millis(50);
const RESOLVE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const FIRST_SOURCE_PORT: u16 = 32_768;
const NEVER: i64 = Timestamp::MIN.0;

/// Like an application, a flow keeps the addresses that it started with while it gets replies.
pub struct DatagramFlow {
    outgoing: OutgoingFlow,
    last_reply_at: AtomicI64,
    route: Mutex<Route>,
}

#[derive(Clone, Copy)]
struct Route {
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
        Self { outgoing, last_reply_at: NEVER.into(), route: route.into() }
    }

    pub fn get_source_port(slot: usize) -> u16 {
        FIRST_SOURCE_PORT | slot as u16
    }

    pub fn is_unanswered(&self) -> bool {
        self.outgoing.is_awaited && self.last_reply_at.load(Relaxed) == NEVER
    }

    /// Returns the route, and whether to look it up again: the flow gets no replies, and an address
    /// has changed since the last lookup.
    fn get_route(&self, now: Timestamp, recorder: &Recorder) -> (Route, bool) {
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

    fn push_probe(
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

    fn send_batch(&self, handle: &NodeHandle, batch: PacketBatch) {
        let sender = handle.get_packet_sender();
        // A full queue loses the probes, and the checker sees the gap.
        let _ = if self.outgoing.flow.skips_egress_check {
            sender.try_send_ignoring_rules(batch)
        } else {
            sender.try_send(batch)
        };
    }
}

/// Sends the probe that was due once the route is current.
async fn refresh_route_and_send(node: Arc<LabNode>, handle: NodeHandle, slot: usize) {
    let Some(flow) = node.datagram_flows.get().and_then(|flows| flows.get(slot)) else { return };
    // A lookup fails until the node forwards. The flow would then keep a retired address for the
    // whole retry interval, in which a renumber can give that address to another node.
    let _ = tokio::time::timeout(RESOLVE_RETRY_INTERVAL, handle.wait_until_forwarding()).await;
    let address_version = node.recorder.get_address_version();
    let target = PeerTarget::Name(flow.outgoing.destination_name.as_str().into());
    let result = handle.resolve(target).await;
    let mut route = flow.route.lock();
    route.source = node.recorder.get_address();
    if let Ok(destination) = result {
        *route = Route { destination, address_version, next_lookup_at: Timestamp::MIN, ..*route };
    }
    let mut batch = PacketBatch::default();
    flow.push_probe(&mut batch, *route, slot, Timestamp::now(), &node.history);
    flow.send_batch(&handle, batch);
}

impl PacketHandler for LabNode {
    fn handle_packet(&self, packet: &[u8], replies: &mut PacketBatch) -> bool {
        let Ok(SlicedPacket {
            net: Some(NetSlice::Ipv4(ip)),
            transport: Some(TransportSlice::Udp(udp)),
            ..
        }) = SlicedPacket::from_ip(packet)
        else {
            return false;
        };
        let now = Timestamp::now();
        let Some(probe) = Probe::receive(udp.payload(), self.setup.index, now, &self.history)
        else {
            return true;
        };
        self.recorder.handle_delivery(now);
        if !probe.is_reply() {
            let local = SocketAddrV4::new(ip.header().destination_addr(), udp.destination_port());
            let remote = SocketAddrV4::new(ip.header().source_addr(), udp.source_port());
            push_datagram(replies, local, remote, probe.to_reply(now));
        } else if let Some(flow) =
            self.datagram_flows.get().and_then(|flows| flows.get(probe.get_slot()))
        {
            flow.last_reply_at.store(now.0, Relaxed);
        }
        true
    }
}

fn push_datagram(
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

/// Flows of one node with the same interval and egress mode.
struct Bundle {
    node: Arc<LabNode>,
    slots: Range<usize>,
    /// The offset into each interval.
    phase: Duration,
}

impl Bundle {
    fn send_probes(&self, runtime: &tokio::runtime::Handle) {
        let Some(flows) = self.node.datagram_flows.get() else { return };
        self.node.with_handle(|handle| {
            let now = Timestamp::now();
            let mut batch = PacketBatch::default();
            for slot in self.slots.clone() {
                let (route, is_stale) = flows[slot].get_route(now, &self.node.recorder);
                if is_stale {
                    runtime.spawn(refresh_route_and_send(self.node.clone(), handle.clone(), slot));
                } else {
                    flows[slot].push_probe(&mut batch, route, slot, now, &self.node.history);
                }
            }
            flows[self.slots.start].send_batch(handle, batch);
        });
    }
}

/// The bundles of one interval, sorted by phase, and a cursor that cycles through them.
struct Wheel {
    interval: Duration,
    bundles: Vec<Bundle>,
    cycle_start: Timestamp,
    cursor: usize,
}

impl Wheel {
    fn get_deadline(&self) -> Timestamp {
        self.cycle_start + self.bundles[self.cursor].phase
    }

    /// Sends what is due at `now`. A long stall causes no burst beyond [`MAX_CATCH_UP`].
    fn advance(&mut self, now: Timestamp, runtime: &tokio::runtime::Handle) {
        while self.get_deadline() + self.interval.max(MAX_CATCH_UP) <= now {
            self.cycle_start = self.cycle_start + self.interval;
        }
        while self.get_deadline() <= now {
            self.bundles[self.cursor].send_probes(runtime);
            self.cursor = (self.cursor + 1) % self.bundles.len();
            if self.cursor == 0 {
                self.cycle_start = self.cycle_start + self.interval;
            }
        }
    }
}

fn build_wheels<'a>(nodes: impl Iterator<Item = &'a Arc<LabNode>>, seed: u64) -> Vec<Wheel> {
    let mut bundles_by_interval = BTreeMap::<_, Vec<_>>::new();
    for node in nodes {
        let mut rng = crate::plan::create_rng(seed, &node.setup.name);
        let get_key = |flow: &DatagramFlow| {
            (flow.outgoing.flow.interval, flow.outgoing.flow.skips_egress_check)
        };
        let flows = node.datagram_flows.get().map_or(&[][..], Vec::as_slice);
        let runs = flows.chunk_by(|first, second| get_key(first) == get_key(second));
        let mut slots = 0..0;
        for chunk in runs.flat_map(|run| run.chunks(MAX_BUNDLE_LENGTH)) {
            slots = slots.end..slots.end + chunk.len();
            let interval = chunk[0].outgoing.flow.interval;
            let bundle = Bundle {
                node: node.clone(),
                slots: slots.clone(),
                phase: interval.mul_f64(rng.random()),
            };
            bundles_by_interval.entry(interval).or_default().push(bundle);
        }
    }
    let build_wheel = |(interval, mut bundles): (_, Vec<Bundle>)| {
        bundles.sort_by_key(|bundle| bundle.phase);
        Wheel { interval, bundles, cycle_start: Timestamp::now(), cursor: 0 }
    };
    bundles_by_interval.into_iter().map(build_wheel).collect()
}

/// Sends the nodes' probes until `is_stopped` is set. The thread is not part of the runtime, so a
/// busy node delays the probes no more than it would delay a separate application.
pub fn spawn_sender<'a>(
    nodes: impl Iterator<Item = &'a Arc<LabNode>>,
    seed: u64,
    is_stopped: Arc<AtomicBool>,
    history: HistoryWriter,
) -> std::io::Result<()> {
    let mut wheels = build_wheels(nodes, seed);
    let runtime = tokio::runtime::Handle::current();
    let send_until_stopped = move || {
        let mut max_delay = TICK;
        while let Some(deadline) = wheels.iter().map(Wheel::get_deadline).min() {
            std::thread::sleep(deadline.since(Timestamp::now()).max(TICK));
            if is_stopped.load(Relaxed) {
                return;
            }
            let now = Timestamp::now();
            wheels.iter_mut().for_each(|wheel| wheel.advance(now, &runtime));
            // A gap no longer than this delay may be the lab's, and not the product's.
            let delay = Timestamp::now().since(deadline);
            if delay > max_delay {
                max_delay = delay;
                let value = delay.as_secs_f64() * 1e3;
                history
                    .record(Event::Measurement { name: "probe_sender_max_delay_ms".into(), value });
            }
        }
    };
    std::thread::Builder::new().name("probes".into()).spawn(send_until_stopped).map(drop)
}
