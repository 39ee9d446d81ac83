//! Measures the CPU time of the data plane on one thread, without sockets.
//!
//! Usage: `cargo bench -p ceview-tunnel --bench hub -- [LEAF_COUNT] [--fences] [--flow-log]`
//!
//! With `--fences`, every node has a fence, as after a restore (R34). With `--flow-log`, every
//! node aggregates its flows.

#[allow(dead_code, unused_imports, reason = "the benchmark uses a part of the module")]
#[path = "../tests/data_plane/support/mod.rs"]
mod support;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{FencingToken, LeaseNumber, Operation};
use ceview_tunnel::{Context, DEFAULT_MTU, DataPlane, Output};
use rustix::time::{ClockId, clock_gettime};
use support::packets::build_udp;
use support::{ECHO_PORT, Network, build_echo_rule, get_old_address, millis, seconds};

/// Node 0 and its leaves on a network without delay.
struct Star {
    network: Network,
    output: Output,
    in_flight: VecDeque<(SocketAddr, SocketAddr, Vec<u8>)>,
    /// The CPU time of the hub, and of all leaves together.
    cpu_times: [Duration; 2],
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

impl Star {
    fn call(&mut self, index: usize, action: impl FnOnce(&mut DataPlane, &mut Context<'_>)) {
        let (now, node) = (self.network.now, &mut self.network.nodes[index]);
        let context = &mut Context { view: &node.view, now, output: &mut self.output };
        let start = get_cpu_time();
        action(&mut node.data_plane, context);
        while node.data_plane.has_handshake_work() {
            node.data_plane.step_handshake(context);
        }
        self.cpu_times[index.min(1)] += get_cpu_time() - start;
        for transmit in self.output.iter_transmits() {
            let address =
                |bytes: &[u8]| (node.socket_address, transmit.destination, bytes.to_vec());
            self.in_flight.extend(transmit.iter_datagrams().map(address));
        }
        self.output.clear();
    }

    fn deliver_datagrams(&mut self) {
        while let Some((source, destination, bytes)) = self.in_flight.pop_front() {
            let index = usize::from(destination.port() - self.network[0].socket_address.port());
            self.call(index, |plane, context| plane.handle_datagram(context, source, &bytes));
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.network.now + duration;
        while self.network.now < end {
            self.deliver_datagrams();
            self.network.now += millis(100);
            for index in 0..self.network.nodes.len() {
                while self.network[index].get_wakeup().is_some_and(|at| at <= self.network.now) {
                    self.call(index, DataPlane::handle_timeout);
                }
            }
        }
    }

    /// Applies `operations[index]` on each node and its peers. Returns the CPU time of the hub's
    /// `handle_view_change`.
    fn apply_everywhere(&mut self, operations: &[Operation]) -> Duration {
        let change = self.network[0].apply(operations.to_vec());
        let mut cpu_time = Duration::ZERO;
        for index in 1..operations.len() {
            let change =
                self.network[index].apply(vec![operations[0].clone(), operations[index].clone()]);
            self.call(index, |plane, context| plane.handle_view_change(context, &change));
        }
        self.call(0, |plane, context| {
            let start = get_cpu_time();
            plane.handle_view_change(context, &change);
            cpu_time = get_cpu_time() - start;
        });
        cpu_time
    }

    fn report(&mut self, name: &str) {
        let [hub, leaves] = std::mem::take(&mut self.cpu_times);
        let initiation_count = self.network.count_initiations();
        println!(
            "{name}: hub {hub:.2?}, leaves {leaves:.2?}, {initiation_count} initiations so far"
        );
    }
}

fn build_request(leaf: usize, size: usize) -> Vec<u8> {
    build_udp((get_old_address(leaf), 1), (get_old_address(0), ECHO_PORT), &vec![0; size - 28])
}

fn read_resident_kilobytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux has /proc");
    let line = status.lines().find(|line| line.starts_with("VmRSS"));
    line.and_then(|line| line.split_whitespace().nth(1)?.parse().ok()).expect("VmRSS is a number")
}

fn measure_packets(star: &mut Star, name: &str, size: usize) {
    const BATCH_COUNT: u32 = 5000;
    const BATCH_LENGTH: u32 = 48;
    let (packet, now, mut received) = (build_request(1, size), star.network.now, Output::default());
    let [hub, leaf, ..] = &mut star.network.nodes[..] else { panic!("expected leaf_count >= 1") };
    let (mut send_time, mut receive_time) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..BATCH_COUNT {
        let start = Instant::now();
        let context = &mut Context { view: &leaf.view, now, output: &mut star.output };
        (0..BATCH_LENGTH).for_each(|_| leaf.data_plane.handle_packet(context, &packet));
        let sent_at = Instant::now();
        let context = &mut Context { view: &hub.view, now, output: &mut received };
        for datagram in star.output.iter_transmits().flat_map(|batch| batch.iter_datagrams()) {
            hub.data_plane.handle_datagram(context, leaf.socket_address, datagram);
        }
        (send_time, receive_time) =
            (send_time + (sent_at - start), receive_time + sent_at.elapsed());
        assert_eq!(received.iter_packets().len(), BATCH_LENGTH as usize);
        star.output.clear();
        received.clear();
    }
    let [send, receive] = [send_time, receive_time].map(|time| time / (BATCH_COUNT * BATCH_LENGTH));
    println!("{name} packet of {size} bytes: send {send:?}, receive {receive:?}");
}

fn main() {
    let leaf_count = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(8000);
    let initial_kilobytes = read_resident_kilobytes();
    let network = Network::new_star(1, leaf_count + 1);
    let idle_kilobytes = read_resident_kilobytes();
    let (output, in_flight, cpu_times) = Default::default();
    let mut star = Star { network, output, in_flight, cpu_times };
    let is_fence = std::env::args().any(|argument| argument == "--fences");
    let number = LeaseNumber { recovery_epoch: 0, lease_epoch: 1 };
    let token = FencingToken { process_id: [1; 4], number, is_fence };
    for index in 0..=leaf_count {
        for peer in star.network[index].view.peers.values_mut() {
            Arc::make_mut(&mut peer.endpoints).fence = is_fence.then(|| token.into());
        }
        star.call(index, |plane, context| plane.set_fencing_token(context, token));
        if std::env::args().any(|argument| argument == "--flow-log") {
            star.network[index].data_plane.enable_flow_log([].into());
        }
    }
    star.cpu_times = Default::default();

    for leaf in 1..=leaf_count {
        star.call(leaf, |plane, context| plane.handle_packet(context, &build_request(leaf, 64)));
    }
    star.run_for(seconds(1));
    star.report("connect");
    println!(
        "memory: {:.1} KB per idle node with its view, {:.1} KB per tunnel end",
        (idle_kilobytes - initial_kilobytes) as f64 / leaf_count as f64,
        (read_resident_kilobytes() - idle_kilobytes) as f64 / (2 * leaf_count) as f64,
    );
    for size in [100, DEFAULT_MTU] {
        measure_packets(&mut star, "plain", size);
    }

    let rules = ceview_model::RuleDelta { added: vec![build_echo_rule()], removed: Vec::new() };
    println!("rule swap: {:.2?}", star.apply_everywhere(&[Operation::EditRules(rules.into())]));
    let rotations: Vec<_> =
        (0..=leaf_count).map(|index| star.network.generate_key(index)).collect();
    let renumbers: Vec<_> = (0..=leaf_count).map(Network::plan_renumber).collect();
    for (name, plans) in [("rotation", rotations), ("renumber", renumbers)] {
        for (index, step) in ["accept", "switch", "retire"].into_iter().enumerate() {
            let operations: Vec<_> = plans.iter().map(|plan| plan[index].clone()).collect();
            println!("{name}, view change to {step}: {:.2?}", star.apply_everywhere(&operations));
            star.run_for(seconds(2));
        }
        star.report(name);
    }
    measure_packets(&mut star, "translated", DEFAULT_MTU);
}
