//! A hub whose CPU and socket buffer are too small for the moment at which all its peers need it.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use ceview_tunnel::{Backlog, Context, DataPlane, LoadShedder, Output};
use rand::RngExt;

use crate::support::packets::{build_echo_reply, build_udp};
use crate::support::{ECHO_PORT, Network, get_old_address, millis, seconds};

/// Like the agent, the hub reads batches of datagrams, and under a backlog runs a handshake step
/// only after several batches.
const BATCH_LENGTH: usize = 16;
const BATCHES_PER_STEP: usize = 16;
/// Discarding this many datagrams takes as long as handling one.
const DISCARDS_PER_DATAGRAM: u32 = 4;

/// The hub's resources, relative to the number of leaves. Each leaf sends one echo a second.
#[derive(Clone, Copy, Debug)]
struct Resources {
    /// The share of the hub's time that the echoes alone take.
    echo_load: f64,
    /// The time of one handshake step with every leaf.
    handshake_time: Duration,
    /// The capacity of the socket buffer, in datagrams for each leaf.
    buffer_ratio: f64,
}

enum Action {
    Deliver { sender: usize, receiver: usize, bytes: Vec<u8> },
    SendEcho(usize),
    WakeLeaf(usize),
    RunHub,
}

struct Simulation {
    network: Network,
    actions: BTreeMap<(Instant, u64), Action>,
    action_count: u64,
    /// The earliest `WakeLeaf` of each node that is still scheduled.
    wakeups: Vec<Option<Instant>>,
    one_way_delays: Vec<Duration>,
    /// With the sender and the time of arrival.
    socket_buffer: VecDeque<(usize, Instant, Vec<u8>)>,
    shedder: LoadShedder,
    buffer_capacity: usize,
    /// The cost of reading or sending one datagram, and of one handshake step.
    datagram_time: Duration,
    step_time: Duration,
    postponed_count: usize,
    arrival_count: usize,
    reply_count: usize,
}

impl Simulation {
    fn new(leaf_count: usize, resources: Resources) -> Self {
        let mut network = Network::new_star(1, leaf_count + 1);
        let one_way_delays =
            (0..=leaf_count).map(|_| millis(network.rng.random_range(5..150))).collect();
        let mut simulation = Self {
            network,
            actions: BTreeMap::new(),
            action_count: 0,
            wakeups: vec![None; leaf_count + 1],
            one_way_delays,
            socket_buffer: VecDeque::new(),
            shedder: LoadShedder::default(),
            buffer_capacity: (resources.buffer_ratio * leaf_count as f64) as usize,
            datagram_time: seconds(1).mul_f64(resources.echo_load / 2.0 / leaf_count as f64),
            step_time: resources.handshake_time / leaf_count as u32,
            postponed_count: 0,
            arrival_count: 0,
            reply_count: 0,
        };
        simulation.schedule(Duration::ZERO, Action::RunHub);
        for leaf in 1..=leaf_count {
            let phase = seconds(1).mul_f64(simulation.network.rng.random());
            simulation.schedule(phase, Action::SendEcho(leaf));
        }
        simulation
    }

    fn schedule(&mut self, delay: Duration, action: Action) {
        self.action_count += 1;
        self.actions.insert((self.network.now + delay, self.action_count), action);
    }

    /// Runs `action` on a node, answers echoes, and returns the number of datagrams sent.
    fn call(&mut self, index: usize, action: impl FnOnce(&mut DataPlane, &mut Context<'_>)) -> u32 {
        let (now, first_port) = (self.network.now, self.network[0].socket_address.port());
        let (node, mut output) = (&mut self.network[index], Output::default());
        let context = &mut Context { view: &node.view, now, output: &mut output };
        action(&mut node.data_plane, context);
        while index != 0 && node.data_plane.has_handshake_work() {
            node.data_plane.step_handshake(context);
        }
        let replies: Vec<_> = context.output.iter_packets().filter_map(build_echo_reply).collect();
        self.reply_count += context.output.iter_packets().len() - replies.len();
        replies.iter().for_each(|reply| node.data_plane.handle_packet(context, reply));
        if let Some(at) = node.data_plane.poll_timeout().filter(|_| index != 0)
            && self.wakeups[index].is_none_or(|scheduled_at| at < scheduled_at)
        {
            self.wakeups[index] = Some(at.max(now));
            self.schedule(at.saturating_duration_since(now), Action::WakeLeaf(index));
        }
        let mut sent_count = 0;
        for transmit in output.iter_transmits() {
            let receiver = usize::from(transmit.destination.port() - first_port);
            for bytes in transmit.iter_datagrams().map(<[u8]>::to_vec) {
                let delay = self.one_way_delays[index.max(receiver)];
                self.schedule(delay, Action::Deliver { sender: index, receiver, bytes });
                sent_count += 1;
            }
        }
        sent_count
    }

    fn deliver(&mut self, sender: usize, receiver: usize, bytes: &[u8]) -> u32 {
        let source = self.network[sender].socket_address;
        self.call(receiver, |plane, context| plane.handle_datagram(context, source, bytes))
    }

    /// Runs one turn of the hub, and returns how long it took.
    fn run_hub(&mut self) -> Duration {
        let batch_length = self.socket_buffer.len().min(BATCH_LENGTH);
        let (mut datagram_count, mut discard_count, read_at) = (0, 0, self.network.now);
        for (sender, arrived_at, bytes) in Vec::from_iter(self.socket_buffer.drain(..batch_length))
        {
            let backlog = Backlog { read_at, delay: read_at - arrived_at, is_congested: false };
            match self.shedder.admit_datagram(self.network[sender].socket_address, &bytes, backlog)
            {
                true => datagram_count += 1 + self.deliver(sender, 0, &bytes),
                false => discard_count += 1,
            }
        }
        if batch_length < BATCH_LENGTH {
            self.shedder = LoadShedder::default();
        }
        datagram_count += self.call(0, DataPlane::handle_timeout);
        self.postponed_count += 1;
        let is_step_due = self.network[0].data_plane.has_handshake_work()
            && (batch_length < BATCH_LENGTH || self.postponed_count >= BATCHES_PER_STEP);
        if is_step_due {
            self.postponed_count = 0;
            datagram_count += self.call(0, DataPlane::step_handshake);
        }
        let busy_time = self.datagram_time * datagram_count
            + self.datagram_time * discard_count / DISCARDS_PER_DATAGRAM
            + self.step_time * u32::from(is_step_due);
        if busy_time.is_zero() { millis(1) } else { busy_time }
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.network.now + duration;
        while let Some(entry) = self.actions.first_entry().filter(|entry| entry.key().0 <= end) {
            self.network.now = entry.key().0;
            match entry.remove() {
                Action::Deliver { sender, receiver: 0, bytes } => {
                    self.arrival_count += 1;
                    if self.socket_buffer.len() < self.buffer_capacity {
                        self.socket_buffer.push_back((sender, self.network.now, bytes));
                    }
                }
                Action::Deliver { sender, receiver, bytes } => {
                    self.deliver(sender, receiver, &bytes);
                }
                Action::SendEcho(leaf) => {
                    let (source, destination) = (get_old_address(leaf), get_old_address(0));
                    let request = build_udp((source, 1), (destination, ECHO_PORT), b"request");
                    self.call(leaf, |plane, context| plane.handle_packet(context, &request));
                    self.schedule(seconds(1), Action::SendEcho(leaf));
                }
                Action::WakeLeaf(leaf) => {
                    if self.wakeups[leaf].take_if(|at| *at <= self.network.now).is_some() {
                        self.call(leaf, DataPlane::handle_timeout);
                    }
                }
                Action::RunHub => {
                    let busy_time = self.run_hub();
                    self.schedule(busy_time, Action::RunHub);
                }
            }
        }
        self.network.now = end;
    }

    /// Runs until `is_done`, for at least 10 s and at most 200 s.
    fn measure(&mut self, is_done: impl Fn(&Network) -> bool) -> Measurement {
        (self.arrival_count, self.reply_count) = (0, 0);
        let (mut second_count, mut done_after_seconds) = (0, None);
        while second_count < 10 || (done_after_seconds.is_none() && second_count < 200) {
            self.run_for(seconds(1));
            second_count += 1;
            done_after_seconds =
                done_after_seconds.or(is_done(&self.network).then_some(second_count));
        }
        let echo_count = (second_count * (self.network.nodes.len() - 1)) as f64;
        Measurement {
            done_after_seconds,
            goodput: self.reply_count as f64 / echo_count,
            arrivals_per_echo: self.arrival_count as f64 / echo_count,
        }
    }

    fn switch_keys(&mut self) {
        let node_count = self.network.nodes.len();
        let switches: Vec<_> =
            (0..node_count).map(|index| self.network.generate_key(index)[1].clone()).collect();
        for index in 0..node_count {
            let operations = match index {
                0 => switches.clone(),
                _ => vec![switches[0].clone(), switches[index].clone()],
            };
            let change = self.network[index].apply(operations);
            self.call(index, |plane, context| plane.handle_view_change(context, &change));
        }
    }
}

#[derive(Debug)]
struct Measurement {
    done_after_seconds: Option<usize>,
    /// The share of the echoes that were answered.
    goodput: f64,
    /// All datagrams that were sent to the hub, for each echo.
    arrivals_per_echo: f64,
}

/// `CEVIEW_LEAF_COUNT` runs the same ratios at another size.
fn get_leaf_count() -> usize {
    std::env::var("CEVIEW_LEAF_COUNT").map_or(900, |count| count.parse().unwrap())
}

/// Returns the measurements of the first contact, of the steady state and of a rotation.
fn run_scenario(resources: Resources) -> [Measurement; 3] {
    let leaf_count = get_leaf_count();
    let mut simulation = Simulation::new(leaf_count, resources);
    let contact = simulation.measure(|network| network[0].data_plane.count_tunnels() == leaf_count);
    simulation.run_for(seconds(5));
    let steady = simulation.measure(|_| true);
    simulation.switch_keys();
    let rotation = simulation.measure(|network| {
        let count_confirmed = |node: &crate::support::Node| {
            node.data_plane.list_confirmed_owners(&node.view).len() == node.view.peers.len() + 1
        };
        network.nodes.iter().all(count_confirmed)
    });
    println!("{resources:?}\n  {contact:.2?}\n  {steady:.2?}\n  {rotation:.2?}");
    [contact, steady, rotation]
}

#[test]
fn starved_hub_connects_and_rotates_all_peers_near_its_capacity() {
    for buffer_ratio in [0.03, 1.2] {
        // The echoes leave 75% of the CPU, so 12 s for one step with each leaf. A rotation has two.
        let resources = Resources { echo_load: 0.25, handshake_time: seconds(9), buffer_ratio };
        let [contact, steady, rotation] = run_scenario(resources);
        assert!(contact.done_after_seconds.is_some_and(|elapsed| elapsed <= 18), "{contact:?}");
        assert!(steady.goodput > 0.99 && steady.arrivals_per_echo < 1.01, "{steady:?}");
        assert!(rotation.done_after_seconds.is_some_and(|elapsed| elapsed <= 32), "{rotation:?}");
        assert!(rotation.goodput > 0.98 && rotation.arrivals_per_echo < 1.2, "{rotation:?}");
    }
}

#[test]
fn hub_without_enough_cpu_for_its_traffic_keeps_its_goodput() {
    let resources = Resources { echo_load: 1.0, handshake_time: seconds(35), buffer_ratio: 0.1 };
    let mut simulation = Simulation::new(get_leaf_count(), resources);
    simulation.run_for(seconds(90));
    let measurement = simulation.measure(|_| true);
    println!("{resources:?}\n  {measurement:.2?}");
    assert!(measurement.goodput > 0.55 && measurement.arrivals_per_echo < 1.5, "{measurement:?}");
}

#[test]
fn large_socket_buffer_does_not_stop_the_handshakes_of_a_slow_hub() {
    // The hub has too little CPU for the initiations alone, so its socket always has a backlog.
    let [small, large] = [0.1, 10.0].map(|buffer_ratio| {
        let resources = Resources { echo_load: 1.5, handshake_time: seconds(35), buffer_ratio };
        let mut simulation = Simulation::new(get_leaf_count(), resources);
        simulation.run_for(seconds(90));
        simulation.network[0].data_plane.count_tunnels()
    });
    assert!(small > get_leaf_count() / 4 && large > small * 4 / 5, "small={small} large={large}");
}
