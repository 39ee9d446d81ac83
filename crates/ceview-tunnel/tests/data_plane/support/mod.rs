//! A simulated network of data planes. Each node has its own view, which tests edit directly.

mod nat;
mod node;
pub mod packets;
mod reload;
mod streams;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{
    Addresses, Endpoints, IdentityKey, Keys, NodeId, Operation, Peer, Rule, RuleSet, Selector,
    Service, UDP,
};
use ceview_tunnel::relay::{DedicatedRelay, Hop, RelayDirectory, RelayServer, Underlay};
use ceview_tunnel::{
    Context, DataPlane, Entropy, Event, FlowClock, FlowWrite, Output, PrivateKey, StoredFlows,
    StreamCommand,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub use nat::{Nat, NatKind};
pub use node::{Node, get_new_address, get_old_address};
use streams::to_ipv4;
pub use streams::to_ipv6;

pub const ECHO_PORT: u16 = 7;
pub const RELAYS: [SocketAddr; 3] = [build_relay(1), build_relay(2), build_relay(3)];
pub const RELAY: SocketAddr = RELAYS[0];

pub const fn build_relay(host: u8) -> SocketAddr {
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::new(198, 51, 100, host)), 7000)
}

/// Returns the size of the IP and UDP headers.
fn get_header_size(address: SocketAddr) -> usize {
    if address.is_ipv4() { 28 } else { 48 }
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn build_rule(source: usize, destination: usize, protocol: u8, port: Option<u16>) -> Rule {
    let service =
        Service { protocol, first_port: port.unwrap_or(0), last_port: port.unwrap_or(u16::MAX) };
    let select_node = |index| Selector::Node(format!("node-{index}").into());
    Rule {
        source: select_node(source),
        destination: select_node(destination),
        service,
        is_same_site: false,
    }
}

pub fn build_echo_rule() -> Rule {
    let service = Service { protocol: UDP, first_port: ECHO_PORT, last_port: ECHO_PORT };
    Rule { source: Selector::Any, destination: Selector::Any, service, is_same_site: false }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub bytes: Vec<u8>,
    pub is_stream_frame: bool,
}

/// What happened to the requests of [`Network::run_echoes`].
#[derive(Debug, Default)]
pub struct EchoReport {
    pub lost_count: usize,
    /// The longest time that any one client went without a reply.
    pub max_gap: Duration,
}

pub struct Network {
    pub now: Instant,
    pub nodes: Vec<Node>,
    pub delay: Duration,
    pub jitter: Duration,
    pub loss_rate: f64,
    /// Larger IP packets are dropped without an error.
    pub mtu: usize,
    pub is_blocked: fn(&Datagram) -> bool,
    /// Added to `delay`.
    pub get_extra_delay: fn(&Datagram) -> Duration,
    /// The virtual CPU time of one `step_handshake`.
    pub step_time: Duration,
    /// Every datagram that was sent, with its address after NAT, while this is `Some`.
    pub capture: Option<Vec<Datagram>>,
    /// The size and the flow of each frame that was sent over TLS.
    pub stream_flows: Vec<(usize, u64)>,
    /// The relays that run.
    pub relays: BTreeMap<SocketAddr, RelayServer>,
    pub relay_regions: Vec<u8>,
    /// What the next [`Self::connect_controller`] announces.
    pub dedicated_relays: Vec<SocketAddr>,
    /// The keys that a relay still has for a node, because its controller lags.
    pub outdated_keys: BTreeMap<(SocketAddr, NodeId), Keys>,
    /// The relays without a controller, each with a node whose peerings it lacks.
    pub missing_peerings: BTreeMap<SocketAddr, NodeId>,
    /// The relay that reads the directory.
    current_relay: SocketAddr,
    /// While set, the relays' directory answers from an empty cache.
    is_directory_stale: bool,
    pub rng: StdRng,
    started_at: Instant,
    in_flight: BTreeMap<(Instant, u64), Datagram>,
    /// When each request from a controller reaches its node.
    keepalive_requests: BTreeSet<(Instant, usize)>,
    datagram_count: u64,
}

impl Index<usize> for Network {
    type Output = Node;

    fn index(&self, index: usize) -> &Node {
        &self.nodes[index]
    }
}

impl IndexMut<usize> for Network {
    fn index_mut(&mut self, index: usize) -> &mut Node {
        &mut self.nodes[index]
    }
}

impl RelayDirectory for Network {
    fn get_keys(&mut self, node_id: NodeId) -> Option<Keys> {
        let node = self.nodes.get(node_id.0 as usize).filter(|_| !self.is_directory_stale);
        let outdated_keys = self.outdated_keys.get(&(self.current_relay, node_id)).copied();
        outdated_keys.or(node.map(|node| node.view.local.keys))
    }

    fn are_peered(&mut self, first: NodeId, second: NodeId) -> bool {
        let missing = self.missing_peerings.get(&self.current_relay);
        self[first.0 as usize].view.peers.contains_key(&second)
            && missing.is_none_or(|it| ![first, second].contains(it))
    }

    fn has_controller(&self) -> bool {
        !self.missing_peerings.contains_key(&self.current_relay)
    }

    fn get_endpoints(&mut self, node_id: NodeId) -> Option<Arc<Endpoints>> {
        Some(self[node_id.0 as usize].endpoints.clone())
    }

    fn is_live(&mut self, node_id: NodeId) -> Option<bool> {
        Some(self[node_id.0 as usize].has_controller)
    }

    fn request_keepalive(&mut self, node_id: NodeId) {
        if self[node_id.0 as usize].has_controller {
            self.keepalive_requests.insert((self.now + self.delay, node_id.0 as usize));
        }
    }

    fn is_stale(&self) -> bool {
        self.is_directory_stale
    }
}

impl Network {
    /// Creates forwarding nodes that have no peers and allow only UDP echoes.
    pub fn new(seed: u64, node_count: usize) -> Self {
        let (now, mut rng) = (Instant::now(), StdRng::seed_from_u64(seed));
        let nodes = (0..node_count).map(|index| Node::new(index, &mut rng, now)).collect();
        let mut network = Self {
            now,
            nodes,
            delay: millis(5),
            jitter: Duration::ZERO,
            loss_rate: 0.0,
            mtu: 1500,
            is_blocked: |_| false,
            get_extra_delay: |_| Duration::ZERO,
            step_time: Duration::from_micros(200),
            capture: None,
            stream_flows: Vec::new(),
            relay_regions: Vec::new(),
            dedicated_relays: Vec::new(),
            relays: BTreeMap::from([(
                RELAY,
                RelayServer::new(PrivateKey::from_bytes(rng.random())),
            )]),
            outdated_keys: BTreeMap::new(),
            missing_peerings: BTreeMap::new(),
            current_relay: RELAY,
            is_directory_stale: false,
            keepalive_requests: BTreeSet::new(),
            rng,
            started_at: now,
            in_flight: BTreeMap::new(),
            datagram_count: 0,
        };
        (0..node_count).for_each(|index| network.start_node(index));
        network
    }

    /// Creates a network in which node 0 is peered with each of the others.
    pub fn new_star(seed: u64, node_count: usize) -> Self {
        let mut network = Self::new(seed, node_count);
        for index in 1..node_count {
            network.add_peer(0, index);
            network.add_peer(index, 0);
        }
        network
    }

    pub fn new_pair(seed: u64) -> Self {
        Self::new_star(seed, 2)
    }

    /// Stops the node cleanly and starts it again. It loses its sessions, and restores its flows.
    pub fn restart(&mut self, index: usize) {
        self.restart_after_stop(index, Duration::ZERO);
    }

    /// Like [`Self::restart`], with a monotonic clock that has advanced by `stop_duration` meanwhile.
    pub fn restart_after_stop(&mut self, index: usize, stop_duration: Duration) {
        self[index].data_plane.request_flow_snapshot();
        self.write_flows(index);
        self[index].clock_offset += stop_duration;
        self.restart_after_crash(index);
    }

    /// Restarts a node with what it had stored at its last [`Self::write_flows`].
    pub fn restart_after_crash(&mut self, index: usize) {
        let stored = StoredFlows { bytes: self[index].flow_file.clone(), ..Default::default() };
        self.restart_with_flows(index, &stored);
    }

    /// Restarts a node whose last run has stored no flows.
    pub fn restart_without_flows(&mut self, index: usize) {
        self.restart_with_flows(index, &StoredFlows::default());
    }

    pub fn restart_with_flows(&mut self, index: usize, stored: &StoredFlows) {
        self.create_data_plane(index);
        let clock = self.get_flow_clock(index);
        self.call(index, |data_plane, context| data_plane.restore_flows(context, stored, clock));
        if let Some(host) = self[index].host_connections.clone() {
            self.nodes[index].data_plane.declare_connections(host, self.now);
        }
        self.call(index, |data_plane, context| data_plane.set_forwarding(context, true));
    }

    /// Brings the node's `flow_file` up to date. Returns the number of bytes that it wrote.
    pub fn write_flows(&mut self, index: usize) -> usize {
        let (clock, node) = (self.get_flow_clock(index), &mut self.nodes[index]);
        let bytes = match node.data_plane.take_flow_write(&node.view, clock, self.now) {
            Some(FlowWrite::Replace(bytes)) => {
                node.flow_file.clear();
                bytes
            }
            Some(FlowWrite::Append(bytes)) => bytes,
            None => Vec::new(),
        };
        node.flow_file.extend(&bytes);
        bytes.len()
    }

    pub fn get_flow_clock(&self, index: usize) -> FlowClock {
        let Node { boot_id, clock_offset, .. } = self[index];
        FlowClock { boot_id, instant: self.started_at, monotonic_time: clock_offset }
    }

    fn get_unix_time(&self) -> Duration {
        seconds(1_800_000_000) + (self.now - self.started_at)
    }

    fn start_node(&mut self, index: usize) {
        self.create_data_plane(index);
        self.call(index, |data_plane, context| data_plane.set_forwarding(context, true));
    }

    fn create_data_plane(&mut self, index: usize) {
        let unix_time = self.get_unix_time();
        let config =
            ceview_tunnel::Config { entropy: Entropy::Seeded(self.rng.random()), unix_time };
        self[index].data_plane = DataPlane::new(config, &self[index].view, self.now);
        self.install_keys(index);
    }

    /// Runs `action` on a node's data plane, and handles its output.
    pub fn call(&mut self, index: usize, action: impl FnOnce(&mut DataPlane, &mut Context<'_>)) {
        let (node, mut output) = (&mut self.nodes[index], Output::default());
        action(
            &mut node.data_plane,
            &mut Context { view: &node.view, now: self.now, output: &mut output },
        );
        let has_udp = node.is_reachable && node.has_udp;
        output.iter_stream_commands().for_each(|command| self.run_stream_command(index, command));
        for transmit in output.iter_transmits().filter(|_| has_udp) {
            for bytes in transmit.iter_datagrams() {
                let now = self.now;
                let source = self[index].translate_outbound(transmit.destination, bytes.len(), now);
                self.inject(source, transmit.destination, bytes);
            }
        }
        for event in std::mem::take(&mut output.events) {
            if let Event::EndpointsChanged(endpoints) = &event {
                self.publish_endpoints(index, endpoints.clone());
            }
            self[index].events.push(event);
        }
        self[index].legacy_outbox.extend(output.iter_legacy_packets().map(<[u8]>::to_vec));
        for packet in output.iter_packets() {
            packets::assert_valid_checksums(packet);
            match packets::build_echo_reply(packet) {
                Some(reply) => self.send(index, &reply),
                None => self.nodes[index].inbox.push((self.now, packet.to_vec())),
            }
        }
    }

    pub fn send(&mut self, index: usize, packet: &[u8]) {
        let handle_packet = if self[index].ignores_rules {
            DataPlane::handle_packet_ignoring_rules
        } else {
            DataPlane::handle_packet
        };
        self.call(index, |data_plane, context| handle_packet(data_plane, context, packet));
    }

    /// Sends `packet` from `sender`, waits 100 ms, and returns what `receiver` got meanwhile.
    pub fn transfer(&mut self, sender: usize, receiver: usize, packet: &[u8]) -> Vec<Vec<u8>> {
        self[receiver].inbox.clear();
        self.send(sender, packet);
        self.run_for(millis(100));
        self[receiver].take_packets()
    }

    pub fn inject(&mut self, source: SocketAddr, destination: SocketAddr, bytes: &[u8]) {
        let datagram =
            Datagram { source, destination, bytes: bytes.to_vec(), is_stream_frame: false };
        let packet_size = bytes.len() + get_header_size(destination);
        if let Some(capture) = &mut self.capture {
            capture.push(datagram.clone());
        }
        if !self.rng.random_bool(self.loss_rate)
            && !(self.is_blocked)(&datagram)
            && packet_size <= self.mtu
            && source.is_ipv4() == destination.is_ipv4()
        {
            let delay = self.delay + (self.get_extra_delay)(&datagram);
            let arrival = self.now + delay + self.jitter.mul_f64(self.rng.random());
            self.datagram_count += 1;
            self.in_flight.insert((arrival, self.datagram_count), datagram);
        }
    }

    /// Applies `operations` to one node's view as one generation.
    pub fn apply(&mut self, index: usize, operations: Vec<Operation>) {
        let change = self[index].apply(operations);
        self.call(index, |data_plane, context| data_plane.handle_view_change(context, &change));
    }

    /// Applies `operation` on its subject and on each node that has the subject as a peer.
    pub fn broadcast(&mut self, operation: Operation) {
        let subject = operation.get_node_id().unwrap();
        for index in 0..self.nodes.len() {
            if self[index].view.get_record(subject).is_some() {
                self.apply(index, vec![operation.clone()]);
            }
        }
    }

    pub fn add_peer(&mut self, index: usize, peer_index: usize) {
        let Node { view, endpoints, .. } = &self[peer_index];
        let peer = Peer { record: view.local.clone(), endpoints: endpoints.clone() };
        self.apply(index, vec![Operation::AddPeer(Arc::new(peer))]);
    }

    pub fn set_rules(&mut self, indexes: &[usize], rules: &[Rule]) {
        for &index in indexes {
            let delta = self[index].view.rules.diff(&RuleSet::from(rules.to_vec()));
            self.apply(index, vec![Operation::EditRules(Arc::new(delta))]);
        }
    }

    /// Gives the node a second key, and returns its accept, switch and retire operations.
    pub fn generate_key(&mut self, index: usize) -> [Operation; 3] {
        let key = PrivateKey::from_bytes(self.rng.random());
        let (old, new) = (self[index].view.local.keys.active(), key.public_key());
        self[index].private_keys.retain(|key| key.public_key() == old);
        self[index].private_keys.push(key);
        self.install_keys(index);
        [Keys::Accepting { old, new }, Keys::Switched { old, new }, Keys::Single(new)]
            .map(|keys| Operation::SetKeys(NodeId(index as u32), Arc::new(keys)))
    }

    /// Gives every node a second key, and switches to it in every view.
    pub fn switch_all_keys(&mut self) {
        let plans: Vec<_> = (0..self.nodes.len()).map(|index| self.generate_key(index)).collect();
        for step in 0..2 {
            for index in 0..self.nodes.len() {
                let view = &self[index].view;
                let operations = (plans.iter().map(|plan| plan[step].clone()))
                    .filter(|it| it.get_node_id().is_some_and(|id| view.get_record(id).is_some()));
                self.apply(index, operations.collect());
            }
        }
    }

    /// Returns the datagrams that are sent during `action`.
    pub fn capture_datagrams(&mut self, action: impl FnOnce(&mut Self)) -> Vec<Datagram> {
        self.capture = Some(Vec::new());
        action(self);
        self.capture.take().unwrap()
    }

    /// Returns the accept, switch and retire operations that renumber a node.
    pub fn plan_renumber(index: usize) -> [Operation; 3] {
        let (old, new) = (get_old_address(index), get_new_address(index));
        [
            Addresses::Accepting { old, new },
            Addresses::Switched { old, new },
            Addresses::Single(new),
        ]
        .map(|addresses| Operation::SetAddresses(NodeId(index as u32), addresses))
    }

    /// Tells a node its local address and the relay.
    pub fn connect_relay(&mut self, index: usize) {
        self.connect_controller(index, RELAY, &[RELAY], true);
    }

    /// Each of `relays` also has an IPv6 address.
    pub fn connect_controller(
        &mut self,
        index: usize,
        controller: SocketAddr,
        relays: &[SocketAddr],
        is_metered: bool,
    ) {
        let local_addresses = vec![self[index].socket_address];
        let relays = relays.iter().map(|&relay| vec![to_ipv6(relay), relay]).collect();
        let regions = self.relay_regions.clone();
        let dedicated_relays = self.list_dedicated_relays();
        let underlay =
            Underlay { local_addresses, controller, relays, regions, dedicated_relays, is_metered };
        self[index].underlay = Some(underlay.clone());
        self.call(index, |data_plane, context| data_plane.set_underlay(context, underlay));
    }

    pub fn list_dedicated_relays(&self) -> Vec<DedicatedRelay> {
        let describe = |address: &SocketAddr| DedicatedRelay {
            key: IdentityKey(blake3::hash(address.to_string().as_bytes()).into()),
            addresses: vec![*address],
        };
        self.dedicated_relays.iter().map(describe).collect()
    }

    /// Starts the relay at `address` with a new key and no state.
    pub fn restart_relay(&mut self, address: SocketAddr) {
        self.relays.insert(address, RelayServer::new(PrivateKey::from_bytes(self.rng.random())));
    }

    /// Runs `action` while the controllers apply an entry, and then hands the relays their deferred frames.
    pub fn run_with_stale_directory(&mut self, action: impl FnOnce(&mut Self)) {
        self.is_directory_stale = true;
        action(self);
        self.is_directory_stale = false;
        for (&destination, relay) in &mut self.relays {
            for (sender, frame) in relay.take_deferred_frames(self.now) {
                let (source, is_stream_frame) =
                    (sender.get_address(), matches!(sender, Hop::Tls(_)));
                let datagram =
                    Datagram { source, destination, bytes: frame.into(), is_stream_frame };
                self.datagram_count += 1;
                self.in_flight.insert((self.now, self.datagram_count), datagram);
            }
        }
    }

    pub fn count_initiations(&self) -> u64 {
        self.nodes.iter().map(|node| node.data_plane.get_counters().initiation_count).sum()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        let mut stalled_count = 0;
        loop {
            let arrival = self.in_flight.first_key_value().map(|(&(at, _), _)| (at, None));
            let wakeups = (self.nodes.iter().enumerate())
                .filter_map(|(index, node)| Some((node.get_wakeup()?, Some(index))));
            let request = self.keepalive_requests.first().map(|&(at, index)| (at, Some(index)));
            let Some((at, index)) =
                wakeups.chain(arrival).chain(request).min().filter(|&(at, _)| at <= end)
            else {
                return self.now = end;
            };
            stalled_count = if at > self.now { 0 } else { stalled_count + 1 };
            assert!(stalled_count < 100_000, "the timer of node {index:?} never advances");
            self.now = self.now.max(at);
            match index {
                Some(index) => self.wake(index),
                None => self.deliver_datagram(),
            }
        }
    }

    /// Sends an echo request on each `(client, server)` pair every `interval`, to the addresses in
    /// use at the start, and calls `on_tick` with the elapsed time before each round.
    pub fn run_echoes(
        &mut self,
        pairs: &[(usize, usize)],
        interval: Duration,
        duration: Duration,
        mut on_tick: impl FnMut(&mut Self, Duration),
    ) -> EchoReport {
        let build_request = |&(client, server): &(usize, usize)| {
            let view = &self[client].view;
            let server_address = view.peers[&NodeId(server as u32)].record.addresses.active();
            let source = (view.local.addresses.active(), 40_000);
            (client, packets::build_udp(source, (server_address, ECHO_PORT), b"request"))
        };
        let requests: Vec<_> = pairs.iter().map(build_request).collect();
        self.nodes.iter_mut().for_each(|node| node.inbox.clear());
        let (start, mut round_count) = (self.now, 0usize);
        while self.now < start + duration {
            on_tick(self, self.now - start);
            requests.iter().for_each(|(client, request)| self.send(*client, request));
            round_count += 1;
            self.run_for(interval);
        }
        let end = self.now;
        self.run_for(millis(500));
        let mut report = EchoReport::default();
        for (client, request) in &requests {
            let expected_reply = packets::build_echo_reply(request).unwrap();
            let replies = self[*client].inbox.iter().filter(|(_, reply)| *reply == expected_reply);
            let times: Vec<_> = [start].into_iter().chain(replies.map(|&(at, _)| at)).collect();
            report.lost_count += round_count.checked_sub(times.len() - 1).expect("no duplicates");
            let next_times = times[1..].iter().chain([&end]);
            let gaps = times.iter().zip(next_times).map(|(&earlier, &later)| later - earlier);
            report.max_gap = report.max_gap.max(gaps.max().unwrap());
        }
        report
    }

    /// Sends echoes from node 0 to node 1 every 20 ms for `duration`.
    pub fn echo_for(&mut self, duration: Duration) -> EchoReport {
        self.run_echoes(&[(0, 1)], millis(20), duration, |_, _| {})
    }

    fn install_keys(&mut self, index: usize) {
        let keys = self[index].private_keys.clone();
        self.call(index, |data_plane, context| data_plane.set_private_keys(context, &keys));
    }

    fn publish_endpoints(&mut self, index: usize, endpoints: Endpoints) {
        let version = self[index].endpoints.version + 1;
        let (id, endpoints) = (NodeId(index as u32), Arc::new(Endpoints { version, ..endpoints }));
        self[index].endpoints = endpoints.clone();
        for peer_index in 0..self.nodes.len() {
            if self[index].has_controller
                && self[peer_index].view.set_endpoints(id, endpoints.clone())
            {
                self.call(peer_index, |data_plane, context| {
                    data_plane.handle_endpoints_change(context, id);
                });
            }
        }
    }

    fn wake(&mut self, index: usize) {
        let (now, step_time, node) = (self.now, self.step_time, &mut self.nodes[index]);
        if self.keepalive_requests.remove(&(now, index)) {
            self.call(index, DataPlane::handle_keepalive_request);
        } else if node.data_plane.has_handshake_work() && node.busy_until <= now {
            node.busy_until = now + step_time;
            self.call(index, DataPlane::step_handshake);
        } else {
            self.call(index, DataPlane::handle_timeout);
        }
    }

    fn deliver_datagram(&mut self) {
        let Datagram { source, destination, bytes, is_stream_frame } =
            self.in_flight.pop_first().unwrap().1;
        let now = self.now;
        if let Some(mut relay) = self.relays.remove(&to_ipv4(destination)) {
            let mut output = Output::default();
            let sender = if is_stream_frame { Hop::Tls(source) } else { Hop::Udp(source) };
            self.current_relay = to_ipv4(destination);
            relay.handle_frame(self, sender, &bytes, now, &mut output);
            self.relays.insert(to_ipv4(destination), relay);
            let select_source = |node: SocketAddr| match node {
                SocketAddr::V4(_) => to_ipv4(destination),
                SocketAddr::V6(_) => to_ipv6(destination),
            };
            for command in output.iter_stream_commands() {
                let StreamCommand::Send(node, frame, flow) = command else { panic!("{command:?}") };
                self.stream_flows.push((frame.len(), flow));
                self.send_stream_frame(select_source(node), node, frame, now);
            }
            for transmit in output.iter_transmits() {
                assert!(transmit.contents.len() <= bytes.len(), "the relay amplifies");
                self.inject(
                    select_source(transmit.destination),
                    transmit.destination,
                    transmit.contents,
                );
            }
        } else if is_stream_frame {
            self.deliver_stream_frame(source, destination, &bytes);
        } else if let Some(index) =
            self.nodes.iter().position(|node| node.accepts(source, destination, now))
        {
            self[index].wire_byte_count += bytes.len() + get_header_size(source);
            self.call(index, |data_plane, context| {
                data_plane.handle_datagram(context, source, &bytes);
            });
        }
    }
}
