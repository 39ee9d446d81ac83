//! Compares address translation with a reference model, on random renumbers and connections (R16).
//!
//! The model knows only what applications see. All connections share two source ports, and the two
//! nodes take the steps at different times.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use ceview_model::{Addresses, NodeId, Operation, TCP, UDP};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::filter::create_network;
use crate::support::packets::{Socket, build_tcp, build_udp, parse_reset};
use crate::support::{Network, build_rule, get_old_address};

const CLIENT: usize = 0;
const SERVER: usize = 1;
const SERVICE_PORT: u16 = 22;

/// The addresses of the client and of the server.
type Pair = [Ipv4Addr; 2];

#[derive(Clone, Copy, Debug)]
struct Connection {
    protocol: u8,
    source_port: u16,
    /// As the application on each node sees it.
    pairs: [Pair; 2],
}

impl Connection {
    /// Builds the packet from `sender` as the application on node `observer` sees it.
    fn build_packet(&self, sender: usize, observer: usize, flags: &str, sequence: u32) -> Vec<u8> {
        let [client, server] = self.pairs[observer];
        let ends: [Socket; 2] = [(client, self.source_port), (server, SERVICE_PORT)];
        let (source, destination) = (ends[sender], ends[1 - sender]);
        match self.protocol {
            TCP => build_tcp(source, destination, flags, sequence, flags.is_empty().then_some(1)),
            _ => build_udp(source, destination, &sequence.to_be_bytes()),
        }
    }
}

/// Lists the records of both nodes after each generation of three renumbers, each of which moves
/// one node or both, reverts stages, and retires either address.
fn draw_generations(network: &mut Network) -> Vec<[Addresses; 2]> {
    let mut current = [CLIENT, SERVER].map(get_old_address);
    let mut generations = vec![current.map(Addresses::Single)];
    for round in 0..3 {
        let moves = *[[true, true], [true, false], [false, true]].choose(&mut network.rng).unwrap();
        let ends = [CLIENT, SERVER].map(|index| {
            let new = Ipv4Addr::new(172, 16 + round, 0, 1 + index as u8);
            (current[index], if moves[index] { new } else { current[index] })
        });
        let mut records = ends.map(|(old, new)| Addresses::Accepting { old, new });
        // The repeated generation stands for the acknowledgement that a node's switch waits for.
        generations.extend([records; 2]);
        for _ in 0..4 {
            let index = network.rng.random_range(0..2);
            let (old, new) = ends[index];
            records[index] = match records[index] {
                Addresses::Accepting { .. } => Addresses::Switched { old, new },
                _ => Addresses::Accepting { old, new },
            };
            generations.push(records);
        }
        records = match network.rng.random_bool(0.3) {
            true => ends.map(|(old, new)| Addresses::Reverting { old, new }),
            false => ends.map(|(old, new)| Addresses::Switched { old, new }),
        };
        current = records.map(Addresses::target);
        generations.extend([records, current.map(Addresses::Single)]);
    }
    generations
}

/// Returns the source that the server sees, given the client's view and the sources that other
/// connections with the same ports and destination have.
fn predict_source(
    view: [Addresses; 2],
    [source, destination]: Pair,
    taken: &[Ipv4Addr],
) -> Ipv4Addr {
    let is_old_side = match view[SERVER] {
        Addresses::Single(_) => false,
        Addresses::Switched { old, new } => destination == old && old != new,
        Addresses::Accepting { old, .. } | Addresses::Reverting { old, .. } => destination == old,
    };
    let preferred = if is_old_side { view[CLIENT].original() } else { source };
    let mut candidates = [preferred].into_iter().chain(view[CLIENT].iter());
    candidates.find(|it| !taken.contains(it)).unwrap_or(preferred)
}

struct Run {
    network: Network,
    generations: Vec<[Addresses; 2]>,
    /// The index of the generation that each node has applied.
    applied: [usize; 2],
    connections: Vec<Connection>,
    sequence: u32,
}

impl Run {
    /// The nodes are at most one generation apart.
    fn apply_generation(&mut self, index: usize) {
        let next = self.applied[index] + 1;
        if let Some(records) = self.generations.get(next)
            && self.applied[index] <= self.applied[1 - index]
        {
            let set_addresses = |id: usize| Operation::SetAddresses(NodeId(id as u32), records[id]);
            self.network.apply(index, vec![set_addresses(CLIENT), set_addresses(SERVER)]);
            self.applied[index] = next;
        }
    }

    /// Opens a connection between any two addresses that the nodes have had, and names the outcome.
    fn open_connection(&mut self) -> &'static str {
        let [view, server_view] = self.applied.map(|index| self.generations[index]);
        let rng = &mut self.network.rng;
        let dialed = [CLIENT, SERVER].map(|index| {
            let age =
                if rng.random_bool(0.1) { rng.random_range(0..=self.applied[CLIENT]) } else { 0 };
            let addresses = self.generations[self.applied[CLIENT] - age][index];
            *Vec::from_iter(addresses.iter()).choose(rng).unwrap()
        });
        // A datagram socket owns its port.
        let (protocol, source_port) = match rng.random_bool(0.7) {
            true => (TCP, rng.random_range(1..=2)),
            false => (UDP, self.sequence as u16),
        };
        let has_ports = |it: &&Connection| (it.protocol, it.source_port) == (protocol, source_port);
        let others = Vec::from_iter(self.connections.iter().filter(has_ports).copied());
        // The flows to addresses that the server lacks are in `addresses.rs`.
        if others.iter().any(|it| it.pairs[CLIENT] == dialed)
            || view[SERVER].contains(dialed[SERVER])
                && !server_view[SERVER].contains(dialed[SERVER])
        {
            return "skipped";
        }
        let taken =
            others.iter().map(|it| it.pairs[SERVER]).filter(|it| it[SERVER] == dialed[SERVER]);
        let taken = Vec::from_iter(taken.map(|pair| pair[CLIENT]));
        let source = predict_source(view, dialed, &taken);
        let connection =
            Connection { protocol, source_port, pairs: [dialed, [source, dialed[SERVER]]] };
        let [sent, expected] =
            [CLIENT, SERVER].map(|it| connection.build_packet(CLIENT, it, "S", self.sequence));
        self.network[CLIENT].inbox.clear();
        let received = self.network.transfer(CLIENT, SERVER, &sent);
        let is_valid = [CLIENT, SERVER].iter().all(|&index| view[index].contains(dialed[index]));
        if !is_valid || taken.contains(&source) || !server_view[CLIENT].contains(source) {
            let answers = self.network[CLIENT].take_packets();
            // Only a controller knows whether another node has a destination that the server lost.
            if received.is_empty() && !view[SERVER].contains(dialed[SERVER]) {
                return "refused by the client";
            }
            assert_eq!((received.len(), answers.len()), (0, 1), "{connection:?} is not refused");
            assert_eq!(parse_reset(&answers[0]).is_some(), protocol == TCP);
            return if is_valid { "refused by the server" } else { "refused by the client" };
        }
        assert_eq!(received, [expected], "{connection:?}, view={view:?}");
        self.connections.push(connection);
        if source == dialed[CLIENT] { "untranslated" } else { "translated" }
    }

    /// An unbound server socket replies from the address in use.
    fn check_connection(&mut self, connection: Connection) {
        for sender in [CLIENT, SERVER] {
            let mut seen = connection;
            if (sender, connection.protocol) == (SERVER, UDP)
                && connection.source_port.is_multiple_of(2)
            {
                seen.pairs[SERVER][SERVER] =
                    self.generations[self.applied[SERVER]][SERVER].active();
            }
            let [sent, expected] =
                [sender, 1 - sender].map(|it| seen.build_packet(sender, it, "", self.sequence));
            assert_eq!(self.network.transfer(sender, 1 - sender, &sent), [expected], "{seen:?}");
            let index = self.connections.iter().position(|it| {
                (it.protocol, it.source_port, it.pairs)
                    == (seen.protocol, seen.source_port, connection.pairs)
            });
            self.connections[index.unwrap()] = seen;
        }
    }
}

/// Returns how often each outcome of a new connection occurred.
fn run_seeds(seeds: std::ops::Range<u64>) -> BTreeMap<&'static str, usize> {
    let mut outcome_counts = BTreeMap::new();
    for seed in seeds {
        println!("seed={seed}");
        let mut network = create_network(&[TCP, UDP].map(|it| build_rule(0, 1, it, None)));
        network.rng = rand::SeedableRng::seed_from_u64(seed);
        let generations = draw_generations(&mut network);
        let mut run =
            Run { network, generations, applied: [0; 2], connections: Vec::new(), sequence: 100 };
        for _ in 0..200 {
            run.sequence += 1;
            match run.network.rng.random_range(0..6) {
                index @ (CLIENT | SERVER) => run.apply_generation(index),
                2 | 3 => *outcome_counts.entry(run.open_connection()).or_default() += 1,
                _ => {
                    let connection = run.connections.choose(&mut run.network.rng).copied();
                    connection.into_iter().for_each(|it| run.check_connection(it));
                }
            }
        }
        run.connections.clone().into_iter().for_each(|it| run.check_connection(it));
    }
    outcome_counts
}

#[test]
fn a_connection_opens_beside_a_translated_one_with_the_same_ports() {
    run_seeds(579..580);
}

/// The case of the previous test, independent of the network's random numbers.
#[test]
fn a_refused_connection_leaves_its_source_to_a_translation() {
    let mut network = create_network(&[build_rule(0, 1, TCP, None)]);
    let (old, server) = (get_old_address(CLIENT), (get_old_address(SERVER), SERVICE_PORT));
    let [aborted, new] = [16, 17].map(|octet| Ipv4Addr::new(172, octet, 0, 1));
    let build_accept = |new| {
        let staying = Addresses::Accepting { old: server.0, new: server.0 };
        vec![
            Operation::SetAddresses(NodeId(0), Addresses::Accepting { old, new }),
            Operation::SetAddresses(NodeId(1), staying),
        ]
    };
    let build_syn = |source, sequence| build_tcp((source, 2), server, "S", sequence, None);
    network.apply(CLIENT, build_accept(aborted));
    assert_eq!(network.transfer(CLIENT, SERVER, &build_syn(aborted, 1)), [build_syn(old, 1)]);
    network.apply(CLIENT, build_accept(new));
    assert!(network.transfer(CLIENT, SERVER, &build_syn(new, 2)).is_empty());
    network.apply(SERVER, build_accept(new));
    assert_eq!(network.transfer(CLIENT, SERVER, &build_syn(old, 3)), [build_syn(new, 3)]);
}

#[test]
fn applications_see_the_addresses_of_the_reference_model() {
    let outcome_counts = run_seeds(0..200);
    assert!(
        outcome_counts.len() == 5 && outcome_counts.values().all(|&count| count >= 10),
        "{outcome_counts:?}"
    );
}
