//! Two stacks on a simulated link. With tokio's clock paused, the link runs in virtual time.

#![allow(dead_code, reason = "each test file uses a part of this module")]

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use ceview_stack::{Driver, Stack, TcpStream};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

pub const MTU: usize = 1280;
pub const CLIENT_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 10, 0, 1);
pub const SERVER_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 10, 0, 2);

/// Applies to each direction.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub delay: Duration,
    /// A random extra delay, which reorders packets.
    pub jitter: Duration,
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    /// The bits per second of a bottleneck, and the queueing delay at which it drops packets.
    pub bottleneck: Option<(f64, Duration)>,
}

pub struct Link {
    pub conditions: Conditions,
    pub drivers: [Driver; 2],
    /// Whether the link drops what the client sends, and what the server sends.
    pub is_blocked: [bool; 2],
    pub packet_count: usize,
    /// Includes the packets that the link then dropped.
    pub byte_count: usize,
    pub max_packet_length: usize,
    random: StdRng,
    resumed: Arc<Notify>,
    busy_until: [Instant; 2],
    /// Keyed by arrival time and packet number. The value holds the index of the receiver.
    in_flight: BTreeMap<(Instant, usize, bool), (usize, Vec<u8>)>,
    /// During an outage, the packets that were sent, each with its time and the index of its sender.
    outage_packets: Option<Vec<(Instant, usize, Vec<u8>)>>,
}

pub struct Network {
    pub client: Stack,
    pub server: Stack,
    pub link: Arc<Mutex<Link>>,
}

impl Network {
    pub fn start(conditions: Conditions, seed: u64) -> Self {
        let [(client, client_driver), (server, server_driver)] = [(); 2].map(|()| Stack::new(MTU));
        client.set_address(CLIENT_ADDRESS);
        server.set_address(SERVER_ADDRESS);
        let link = Arc::new(Mutex::new(Link {
            conditions,
            drivers: [client_driver, server_driver],
            is_blocked: [false; 2],
            packet_count: 0,
            byte_count: 0,
            max_packet_length: 0,
            random: StdRng::seed_from_u64(seed),
            resumed: Arc::default(),
            busy_until: [Instant::now(); 2],
            in_flight: BTreeMap::new(),
            outage_packets: None,
        }));
        tokio::spawn(run_link(link.clone()));
        Self { client, server, link }
    }

    /// Returns the client's and the server's end of a new connection.
    pub async fn connect(&self) -> (TcpStream, TcpStream) {
        let listener = self.server.listen(0).unwrap();
        let remote = SocketAddrV4::new(self.server.get_address().unwrap(), listener.local_port());
        let open = async { tokio::try_join!(self.client.connect(remote), listener.accept()) };
        tokio::time::timeout(Duration::from_secs(60), open).await.expect("no accept").unwrap()
    }
}

async fn run_link(link: Arc<Mutex<Link>>) {
    let (mut packets, resumed) = (Vec::new(), link.lock().resumed.clone());
    loop {
        let next_arrival = link.lock().deliver_packets();
        let poll_senders = poll_fn(|context| {
            let mut link = link.lock();
            let mut is_ready = false;
            for sender in 0..2 {
                is_ready |=
                    link.drivers[sender].poll_transmit(context, &mut packets, 128).is_ready();
                packets.drain(..).for_each(|packet| link.send_packet(sender, packet));
            }
            if is_ready { std::task::Poll::Ready(()) } else { std::task::Poll::Pending }
        });
        tokio::select! {
            biased;
            () = poll_senders => tokio::task::coop::consume_budget().await,
            () = resumed.notified() => {}
            () = async { sleep_until(next_arrival.unwrap()).await }, if next_arrival.is_some() => {}
        }
    }
}

impl Link {
    pub fn start_outage(&mut self) {
        self.outage_packets = Some(Vec::new());
    }

    /// Ends the outage like a tunnel, which sends what it has queued within `queue_timeout`.
    pub fn end_outage(&mut self, queue_timeout: Duration) {
        for (sent_at, sender, packet) in self.outage_packets.take().into_iter().flatten() {
            if sent_at.elapsed() < queue_timeout {
                self.send_packet(sender, packet);
            }
        }
        self.resumed.notify_one();
    }

    fn send_packet(&mut self, sender: usize, packet: Vec<u8>) {
        if let Some(packets) = &mut self.outage_packets {
            return packets.push((Instant::now(), sender, packet));
        }
        if self.is_blocked[sender] {
            return;
        }
        self.packet_count += 1;
        self.byte_count += packet.len();
        self.max_packet_length = self.max_packet_length.max(packet.len());
        let Conditions { delay, jitter, loss_probability, duplicate_probability, bottleneck } =
            self.conditions;
        let mut departure = Instant::now();
        if let Some((bits_per_second, max_queue_delay)) = bottleneck {
            if self.busy_until[sender] > departure + max_queue_delay {
                return;
            }
            departure = departure.max(self.busy_until[sender])
                + Duration::from_secs_f64(packet.len() as f64 * 8.0 / bits_per_second);
            self.busy_until[sender] = departure;
        }
        if self.random.random_bool(loss_probability) {
            return;
        }
        let arrival = departure + delay + jitter.mul_f64(self.random.random());
        if self.random.random_bool(duplicate_probability) {
            self.in_flight
                .insert((arrival + jitter, self.packet_count, true), (1 - sender, packet.clone()));
        }
        self.in_flight.insert((arrival, self.packet_count, false), (1 - sender, packet));
    }

    /// Delivers the packets that are due, and returns the arrival time of the next one.
    fn deliver_packets(&mut self) -> Option<Instant> {
        let now = Instant::now();
        loop {
            let entry = self.in_flight.first_entry()?;
            if entry.key().0 > now {
                return Some(entry.key().0);
            }
            let (receiver, packet) = entry.remove();
            self.drivers[receiver].handle_packets([&packet[..]]);
        }
    }
}

pub fn generate_bytes(length: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill(&mut bytes[..]);
    bytes
}

pub fn get_seed_count(default: u64) -> u64 {
    std::env::var("CEVIEW_SEED_COUNT").map_or(default, |count| count.parse().unwrap())
}
