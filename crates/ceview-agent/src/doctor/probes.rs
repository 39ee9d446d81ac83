//! Measures the paths from a node to each address of each controller.

use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant, SystemTime};

use ceview_node::StopReason;
use ceview_proto::create_frame_queue;
use ceview_tunnel::Transmit;
use ceview_tunnel::relay::{decode_public_address, encode_query};
use futures::future::{join_all, join3};
use smol_str::SmolStr;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::Subject;
use super::firewall::FirewallResult;
use super::time_limit::TimeLimit;
use crate::ProxyReport;
use crate::apps::tun::Collisions;
use crate::control::{DialError, NodeDialer};
use crate::platform::{DatagramSocket, ReceiveBuffer};
use crate::routes::find_source_address;

/// Allows for two silent nameservers, for each of which the resolver waits 5 s.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
const LARGE_FRAME_TIMEOUT: Duration = Duration::from_secs(5);
/// Takes more than one full TCP segment.
const LARGE_FRAME_SIZE: usize = 1500;
const QUERY_ROUND_COUNT: usize = 4;
const QUERY_INTERVAL: Duration = Duration::from_millis(700);
/// Bounds the time for which route lookups block a hub's thread.
const MAX_ROUTE_LOOKUP_COUNT: usize = 256;

/// The IP packet sizes at which a tunnel's behavior changes: fragments of a third and of half a
/// packet, the control connection's segments, and a whole packet through a relay over IPv6.
pub(super) const PROBED_MTUS: [usize; 4] = [576, 752, 1280, 1392];

#[derive(Default)]
pub(super) struct Measurements {
    pub stop_reason: Option<StopReason>,
    pub has_peers: bool,
    pub agent_error: Option<String>,
    pub network_error: Option<SmolStr>,
    pub controllers: Vec<Controller>,
    /// Each offered proxy, and the result of a handshake with a controller through it.
    pub proxies: Vec<(ProxyReport, Result<(), DialError>)>,
    /// The proxy that carries the node's session.
    pub current_proxy: Option<SocketAddr>,
    /// Why the node cannot listen as a proxy.
    pub proxy_error: Option<SmolStr>,
    /// The addresses that the node publishes for its socket.
    pub local_addresses: Vec<SocketAddr>,
    /// The peers that have endpoints, none of them in a family of `local_addresses`.
    pub other_family_peers: Vec<SmolStr>,
    /// The port of the socket that sent the UDP queries.
    pub probe_port: u16,
    /// The largest of [`PROBED_MTUS`] that reached a relay, or 0. `None` without UDP.
    pub mtu: Option<usize>,
    pub overlay_addresses: Vec<Ipv4Addr>,
    /// With `--tun`, the peers' addresses that the kernel does not route into the interface.
    pub unrouted_peers: Vec<Ipv4Addr>,
    pub firewall: Option<FirewallResult>,
    pub collisions: Option<Collisions>,
}

pub(super) struct Controller {
    /// A `host:port`.
    pub name: String,
    pub paths: Result<Vec<Path>, String>,
}

pub(super) struct Path {
    pub remote: SocketAddr,
    /// `None` if the kernel has no route.
    pub source: Option<IpAddr>,
    /// The `host:port` of the HTTP proxy that carries TCP, which then needs no route to `remote`.
    pub http_proxy: Option<String>,
    pub tls: Result<TlsMeasurement, DialError>,
    /// `None` if no UDP query was answered.
    pub public_address: Option<SocketAddr>,
}

pub(super) struct TlsMeasurement {
    /// The local clock minus the controller's.
    pub clock_offset_s: f64,
    pub handshake_time: Duration,
    pub carries_full_segments: bool,
}

impl Measurements {
    /// Returns whether the node's session goes through a proxy that reaches a controller.
    pub fn has_working_proxy(&self) -> bool {
        let mut proxies = self.proxies.iter();
        proxies.any(|(proxy, result)| Some(proxy.address) == self.current_proxy && result.is_ok())
    }

    pub fn iter_paths(&self) -> impl Iterator<Item = &Path> + Clone {
        self.controllers.iter().flat_map(Controller::iter_paths)
    }
}

impl Controller {
    pub fn iter_paths(&self) -> impl Iterator<Item = &Path> + Clone {
        self.paths.iter().flatten()
    }
}

pub(super) async fn measure_network(
    subject: &Subject,
    has_tun: bool,
    limit: &TimeLimit,
) -> Measurements {
    let Subject { status, dialer, peers, collisions } = subject;
    let names = dialer.cluster.controllers.iter();
    let lacks_family = |remote: &SocketAddr| {
        status.endpoints.iter().all(|local| local.is_ipv4() != remote.is_ipv4())
    };
    let other_family_peers = peers.iter().filter(|(.., endpoints)| {
        !endpoints.is_empty() && !status.endpoints.is_empty() && endpoints.iter().all(lacks_family)
    });
    let peer_addresses = peers.iter().filter(|_| has_tun).map(|&(_, address, _)| address);
    let peer_addresses = peer_addresses.take(MAX_ROUTE_LOOKUP_COUNT);
    let probe_proxy = async |it: ProxyReport| {
        let result = limit.run_probe("proxies", 100, dialer.probe_proxy(it.address)).await;
        (it, result.unwrap_or(Err(DialError::Timeout)))
    };
    let lookups = join_all(names.map(|name| resolve_controller(dialer, name, limit))).await;
    let relays = Vec::from_iter(lookups.iter().flat_map(|it| it.1.iter().flatten().copied()));
    let (mut controllers, proxies, udp) = join3(
        join_all(lookups.into_iter().map(|lookup| probe_controller(dialer, lookup, limit))),
        join_all(status.offered_proxies.clone().into_iter().map(probe_proxy)),
        probe_udp(subject, &relays, limit),
    )
    .await;
    let UdpMeasurement { probe_port, public_addresses, mtu } = udp.unwrap_or_default();
    let paths = controllers.iter_mut().flat_map(|it| it.paths.iter_mut().flatten());
    paths.zip(public_addresses).for_each(|(path, address)| path.public_address = address);
    Measurements {
        stop_reason: status.stop_reason,
        has_peers: !peers.is_empty(),
        agent_error: status.error.clone(),
        network_error: status.network_error.clone(),
        controllers,
        proxies,
        current_proxy: status.proxy,
        proxy_error: status.proxy_error.clone(),
        local_addresses: status.endpoints.clone(),
        other_family_peers: other_family_peers.map(|(name, ..)| name.clone()).collect(),
        overlay_addresses: status.addresses.clone(),
        unrouted_peers: peer_addresses.filter(|&it| is_unrouted(it, &status.addresses)).collect(),
        collisions: collisions.clone(),
        probe_port,
        mtu,
        firewall: None,
    }
}

/// Returns whether the kernel sends an application's packets for `destination` past the interface,
/// which has `local_addresses`.
pub(super) fn is_unrouted(destination: Ipv4Addr, local_addresses: &[Ipv4Addr]) -> bool {
    match find_application_source(destination) {
        Ok(source) => !local_addresses.iter().any(|&local| source == local),
        // The agent prohibits a range that it cannot store, and reports that itself.
        Err(error) => error.kind() != io::ErrorKind::PermissionDenied,
    }
}

/// Returns the source address that the kernel gives an application's packets. It sends nothing.
pub(super) fn find_application_source(destination: Ipv4Addr) -> io::Result<IpAddr> {
    ceview_proto::find_source_address((destination, 1).into())
}

/// A controller's name, and its addresses.
type Lookup = (String, Result<Vec<SocketAddr>, String>);

async fn resolve_controller(dialer: &NodeDialer, name: &str, limit: &TimeLimit) -> Lookup {
    let lookup = timeout(LOOKUP_TIMEOUT, dialer.platform.resolve_host(name));
    let addresses = match limit.run_probe("controllers", 30, lookup).await {
        Some(Ok(result)) => result.map_err(|error| error.to_string()),
        _ => Err("the lookup timed out".into()),
    };
    (name.into(), addresses)
}

async fn probe_controller(dialer: &NodeDialer, lookup: Lookup, limit: &TimeLimit) -> Controller {
    let probe_path = async |remote| Path {
        remote,
        source: find_source_address(remote).ok(),
        http_proxy: dialer.platform.find_http_proxy(remote),
        tls: probe_tls(dialer, remote, limit).await,
        public_address: None,
    };
    let paths = match lookup.1 {
        Ok(addresses) => Ok(join_all(addresses.into_iter().map(probe_path)).await),
        Err(error) => Err(error),
    };
    Controller { name: lookup.0, paths }
}

async fn probe_tls(
    dialer: &NodeDialer,
    remote: SocketAddr,
    limit: &TimeLimit,
) -> Result<TlsMeasurement, DialError> {
    let started_at = Instant::now();
    let read_time = async {
        let mut stream = dialer.clone().with_minimal_segments().dial_relay(remote).await?;
        let controller_time = timeout(LARGE_FRAME_TIMEOUT, stream.receive_time()).await;
        Ok::<_, DialError>(controller_time.map_err(|_| DialError::HandshakeTimeout)??)
    };
    let controller_time =
        limit.run_probe("controllers", 100, read_time).await.ok_or(DialError::Timeout)??;
    let local_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let clock_offset_s = local_time.as_secs_f64() - controller_time.as_secs_f64();
    let handshake_time = started_at.elapsed();

    let result = limit.run_probe("mtu", 100, probe_full_segments(dialer, remote)).await;
    let carries_full_segments = match result.unwrap_or(Ok(false)) {
        // The controller's certificate is the first large segment.
        Err(DialError::HandshakeTimeout) => false,
        result => result?,
    };
    Ok(TlsMeasurement { clock_offset_s, handshake_time, carries_full_segments })
}

async fn probe_full_segments(dialer: &NodeDialer, remote: SocketAddr) -> Result<bool, DialError> {
    let stream = dialer.dial_relay(remote).await?;
    let ((frames, mut queue), (sender, mut answers)) = (create_frame_queue(), mpsc::channel(1));
    frames.send_frame(&build_padded_query(0, LARGE_FRAME_SIZE));
    tokio::select! {
        Err(error) = stream.exchange_frames(&mut queue, &sender, drop) => Err(error.into()),
        answer = timeout(LARGE_FRAME_TIMEOUT, answers.recv()) => Ok(answer.is_ok()),
    }
}

#[derive(Default)]
struct UdpMeasurement {
    probe_port: u16,
    /// What each relay has answered.
    public_addresses: Vec<Option<SocketAddr>>,
    mtu: Option<usize>,
}

/// Returns `None` if it cannot bind a socket.
async fn probe_udp(
    subject: &Subject,
    relays: &[SocketAddr],
    limit: &TimeLimit,
) -> Option<UdpMeasurement> {
    let socket =
        subject.dialer.platform.bind_udp((subject.status.listen.ip(), 0).into(), 0).ok()?;
    let exchange = async |check_name, percent, queries: &[(SocketAddr, usize)]| {
        let mut answers = vec![None; queries.len()];
        let exchange = exchange_queries(socket.as_ref(), queries, &mut answers);
        limit.run_probe(check_name, percent, exchange).await;
        answers
    };
    let queries = Vec::from_iter(relays.iter().map(|&relay| (relay, 0)));
    let public_addresses = exchange("udp", 65, &queries).await;

    let answering =
        relays.iter().zip(&public_addresses).filter_map(|(&relay, it)| it.and(Some(relay)));
    let mut mtu = None;
    if let Some(relay) = answering.min() {
        let header_size = if relay.is_ipv4() { 28 } else { 48 };
        let answers =
            exchange("mtu", 100, &PROBED_MTUS.map(|mtu| (relay, mtu - header_size))).await;
        let passed_mtus = answers.iter().zip(PROBED_MTUS).filter_map(|(it, mtu)| it.and(Some(mtu)));
        mtu = Some(passed_mtus.max().unwrap_or(0));
    }
    Some(UdpMeasurement { probe_port: socket.local_address().port(), public_addresses, mtu })
}

/// Sends a query of each size to its relay, and stores the public address from each answer.
async fn exchange_queries(
    socket: &dyn DatagramSocket,
    queries: &[(SocketAddr, usize)],
    answers: &mut [Option<SocketAddr>],
) {
    let first_nonce = u64::from(rand::random::<u32>()) << 32;
    let mut buffer = ReceiveBuffer::default();
    for _ in 0..QUERY_ROUND_COUNT {
        for ((&(destination, size), answer), nonce) in
            queries.iter().zip(&*answers).zip(first_nonce..)
        {
            if answer.is_none() {
                let contents = &build_padded_query(nonce, size);
                socket.send_transmit(Transmit {
                    destination,
                    contents,
                    segment_size: contents.len(),
                });
            }
        }
        let receive_answers = async {
            while answers.contains(&None) {
                poll_fn(|context| socket.poll_receive(context, &mut buffer)).await;
                for (_, datagram) in buffer.iter_datagrams() {
                    if let Some((nonce, address)) = decode_public_address(datagram)
                        && let Some(answer) =
                            answers.get_mut(nonce.wrapping_sub(first_nonce) as usize)
                    {
                        *answer = Some(address);
                    }
                }
            }
        };
        if timeout(QUERY_INTERVAL, receive_answers).await.is_ok() {
            break;
        }
    }
}

fn build_padded_query(nonce: u64, size: usize) -> Vec<u8> {
    let mut query = encode_query(nonce).to_vec();
    query.resize(size.max(query.len()), 0);
    query
}
