//! UDP echo flows. One thread sends for the whole host, and each node answers in its own turns, so
//! a probe costs no socket, timer or task of its own (`journal/lab-traffic.md`).

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ceview_agent::hooks::PacketHandler;
use ceview_agent::{NodeHandle, PacketBatch};
use ceview_checker::{Event, HistoryWriter, Timestamp};
use etherparse::{NetSlice, SlicedPacket, TransportSlice};
use rand::RngExt;

use super::datagram_flow::{DatagramFlow, push_datagram};
use super::node::LabNode;
use super::probe::Probe;

/// The sender wakes at most this often, and sends everything that is due.
const TICK: Duration = Duration::from_millis(2);
/// Probes that are later than this and than their interval are skipped. Others are sent late, so
/// that the load does not depend on how promptly the thread is scheduled.
const MAX_CATCH_UP: Duration = Duration::from_millis(100);
/// Up to this many flows of one node fall due together and share a batch.
const MAX_BUNDLE_LENGTH: usize = 4;

/// Sends the probe that was due once the route is current.
async fn refresh_route_and_send(node: Arc<LabNode>, handle: NodeHandle, slot: usize) {
    let Some(flow) = node.datagram_flows.get().and_then(|flows| flows.get(slot)) else { return };
    let route = flow.refresh_route(&handle, &node.recorder).await;
    let mut batch = PacketBatch::default();
    flow.push_probe(&mut batch, route, slot, Timestamp::now(), &node.history);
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
            flow.record_reply(now);
        }
        true
    }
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
