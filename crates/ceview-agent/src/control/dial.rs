//! Opens one TLS connection to the first of several controllers that accepts one.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::IdentityKey;
use ceview_model::control::ClusterInfo;
use ceview_node::{DialRequest, KeyPair};
use ceview_proto::{
    ConnectedController, HandshakeError, IdentityKeyPair, NodeConnector, RelayStream, SegmentSize,
    connect_any_address, interleave_families, resolve_or_use_cache,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, sleep_until, timeout};

use super::connect_timer::{ConnectTimer, MIN_CONNECT_TIMEOUT};
use crate::budget::CryptoBudget;
use crate::platform::{ByteStream, Platform};

/// For the connections of relays and proxies, besides their round trips.
const AUXILIARY_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A relay's handshake with full segments gets this time, besides its two round trips, before a dial
/// with minimal segments competes with it.
const SEGMENT_FALLBACK_DELAY: Duration = Duration::from_millis(300);
/// The handshakes of one [`DialPurpose`] that a host has in progress with one controller. More would only
/// wait in the controller's queue until they time out.
const MAX_HANDSHAKE_COUNT: usize = 96;

#[derive(Debug, thiserror::Error)]
pub enum DialError {
    #[error(transparent)]
    Connect(#[from] io::Error),
    #[error("timed out")]
    Timeout,
    #[error("this host has too many handshakes in progress")]
    Busy,
    #[error("the TLS handshake timed out")]
    HandshakeTimeout,
    #[error(transparent)]
    Handshake(#[from] HandshakeError),
}

impl DialError {
    pub fn is_no_route(&self) -> bool {
        matches!(self, Self::Connect(error) if ceview_proto::is_no_route(error))
    }
}

/// Each has its own queue at a controller, so none waits for another's slots here.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum DialPurpose {
    Session,
    QueuedSession,
    Uplink,
    Relay,
}

/// Limits a host's handshakes with one address.
struct HandshakeSlots {
    permits: Arc<Semaphore>,
    /// When the last handshake of a session succeeded.
    succeeded_at: Mutex<Option<tokio::time::Instant>>,
}

/// What the dials of one host share.
pub struct Dialer {
    budget: CryptoBudget,
    connector: Mutex<Option<(Vec<Vec<u8>>, NodeConnector)>>,
    handshake_slots: Mutex<HashMap<(SocketAddr, DialPurpose), Arc<HandshakeSlots>>>,
}

pub struct Dialed {
    pub controller: ConnectedController<Box<dyn ByteStream>>,
    pub target_index: usize,
    pub tls_key: IdentityKey,
    pub local: SocketAddr,
    pub remote: SocketAddr,
    pub round_trip_time: Duration,
}

/// An open TCP connection that holds one of the host's handshake slots.
struct TcpConnection {
    stream: Box<dyn ByteStream>,
    remote: SocketAddr,
    round_trip_time: Duration,
    slot: (OwnedSemaphorePermit, Arc<HandshakeSlots>),
}

/// What a node needs to dial any controller, proxy or relay.
#[derive(Clone)]
pub struct NodeDialer {
    pub dialer: Arc<Dialer>,
    pub platform: Arc<dyn Platform>,
    pub cluster: Arc<ClusterInfo>,
    pub source: Option<IpAddr>,
    pub segment_size: SegmentSize,
    pub connect_timer: ConnectTimer,
}

impl NodeDialer {
    pub fn with_minimal_segments(self) -> Self {
        Self { segment_size: SegmentSize::Minimal, ..self }
    }

    /// An error comes with the index of the target that came nearest to success.
    pub async fn dial_session(
        &self,
        request: DialRequest,
    ) -> Result<Box<Dialed>, (usize, DialError)> {
        let (target_index, tcp) = Box::pin(self.race_targets(&request)).await?;
        let TcpConnection { stream, remote, round_trip_time, slot } = tcp;
        let handshake = async {
            let local = stream.get_local_address()?;
            let connector = self.dialer.get_connector(&self.cluster.trust_anchors)?;
            let handshake_timeout = request.handshake_timeout + 2 * round_trip_time;
            let handshake = async {
                let identity = create_identity(&request.keys);
                match request.can_wait {
                    true => connector.connect_in_turn(stream, &identity).await,
                    false => connector.connect(stream, &identity).await,
                }
            };
            let controller = self.dialer.run_handshake(handshake_timeout, handshake).await?;
            *slot.1.succeeded_at.lock() = Some(tokio::time::Instant::now());
            let tls_key = request.keys.identity_key;
            Ok(Box::new(Dialed {
                controller,
                target_index,
                tls_key,
                local,
                remote,
                round_trip_time,
            }))
        };
        handshake.await.map_err(|error| (target_index, error))
    }

    /// Opens the uplink of a proxy, and also returns its round trip.
    pub async fn dial_uplink(
        &self,
        address: &str,
        keys: &KeyPair,
    ) -> Result<(impl AsyncRead + AsyncWrite + use<>, Duration), DialError> {
        let connect = |remote| self.connect_tcp(remote, DialPurpose::Uplink);
        let tcp = self.connect_any_family(address, AUXILIARY_HANDSHAKE_TIMEOUT, connect).await?;
        let connector = self.dialer.get_connector(&self.cluster.trust_anchors)?;
        let identity = create_identity(keys);
        let handshake = connector.connect_as_proxy(tcp.stream, &identity);
        let stream = self
            .dialer
            .run_handshake(get_auxiliary_timeout(tcp.round_trip_time), handshake)
            .await?;
        // Unlike a time taken here, the kernel's excludes the wait for a thread on a busy machine.
        let round_trip_time = stream.get_ref().0.read_statistics()?.min_round_trip_time;
        Ok((stream, round_trip_time))
    }

    /// Completes a TLS handshake with a controller through the proxy at `remote`. The key is a new
    /// one and no `Hello` follows, so the node's session is not affected.
    pub async fn probe_proxy(&self, remote: SocketAddr) -> Result<(), DialError> {
        let tcp = self.connect_tcp(remote, DialPurpose::Session).await?;
        let connector = self.dialer.get_connector(&self.cluster.trust_anchors)?;
        let identity = IdentityKeyPair::from_seed(rand::random());
        let handshake = connector.connect(tcp.stream, &identity);
        self.dialer
            .run_handshake(get_auxiliary_timeout(tcp.round_trip_time), handshake)
            .await
            .map(drop)
    }

    pub async fn dial_relay(
        &self,
        remote: SocketAddr,
    ) -> Result<RelayStream<Box<dyn ByteStream>>, DialError> {
        let tcp = self.connect_tcp(remote, DialPurpose::Relay).await?;
        let handshake = RelayStream::connect(tcp.stream, &self.cluster);
        self.dialer.run_handshake(get_auxiliary_timeout(tcp.round_trip_time), handshake).await
    }

    /// Like [`Self::dial_relay`], with full segments only if a probe shows that they pass. It also
    /// sends `first_frame`.
    pub async fn dial_relay_with_probe(
        &self,
        remote: SocketAddr,
        first_frame: &[u8],
    ) -> Result<(RelayStream<Box<dyn ByteStream>>, SegmentSize), DialError> {
        let dial_without_probe = |dialer: Self| async move {
            let mut stream = dialer.dial_relay(remote).await?;
            stream.send_frames(&[first_frame]).await?;
            Ok::<_, DialError>((stream, dialer.segment_size))
        };
        // Every IPv6 path carries full segments.
        if remote.is_ipv6() || self.segment_size == SegmentSize::Minimal {
            return dial_without_probe(self.clone()).await;
        }
        let TcpConnection { stream, round_trip_time, slot: _slot, .. } =
            self.connect_tcp(remote, DialPurpose::Relay).await?;
        let handshake = async {
            let mut stream = RelayStream::connect(stream, &self.cluster).await?;
            stream.probe_segments(first_frame).await.map(|()| stream)
        };
        // The timeout also covers the round trips of the fallback.
        let handshake =
            self.dialer.run_handshake(get_auxiliary_timeout(2 * round_trip_time), handshake);
        let fallback = async {
            sleep(SEGMENT_FALLBACK_DELAY + 2 * round_trip_time).await;
            dial_without_probe(self.clone().with_minimal_segments()).await
        };
        tokio::select! {
            biased;
            result = handshake => Ok((result?, SegmentSize::Full)),
            Ok(dialed) = fallback => Ok(dialed),
        }
    }

    /// Starts each target after its delay, or at once when another has failed. The delay restarts while the
    /// first target completes the handshakes of the host's other nodes, because it then works.
    async fn race_targets(
        &self,
        request: &DialRequest,
    ) -> Result<(usize, TcpConnection), (usize, DialError)> {
        let (mut started_at, targets) = (tokio::time::Instant::now(), &request.targets);
        let purpose =
            if request.can_wait { DialPurpose::QueuedSession } else { DialPurpose::Session };
        let first_remote = Mutex::new(None);
        let connect = async |index: usize| {
            let connect_tcp = |remote| {
                first_remote.lock().get_or_insert(remote);
                self.connect_tcp(remote, purpose)
            };
            let address = &targets[index].address;
            let result = self.connect_any_family(address, request.handshake_timeout, connect_tcp);
            result.await.map(|tcp| (index, tcp)).map_err(|error| (index, error))
        };
        let (mut attempts, mut next_index) = (FuturesUnordered::from_iter([connect(0)]), 1);
        let mut failure = (0, DialError::Timeout);
        while !attempts.is_empty() {
            let delay = targets.get(next_index).map(|target| target.delay);
            tokio::select! {
                biased;
                Some(result) = attempts.next() => match result {
                    Ok(connection) => return Ok(connection),
                    Err((_, DialError::Timeout)) => {}
                    Err(error) => failure = error,
                },
                () = sleep_until(started_at + delay.unwrap_or_default()), if delay.is_some() => {
                    let remote = first_remote.lock().filter(|_| next_index == 1);
                    let slots = remote.map(|it| self.dialer.get_handshake_slots(it, purpose));
                    let busy_slots = slots.filter(|it| it.permits.available_permits() == 0);
                    let succeeded_at = busy_slots.and_then(|it| *it.succeeded_at.lock());
                    if let Some(time) = succeeded_at.filter(|&time| time > started_at) {
                        started_at = time;
                        continue;
                    }
                }
            }
            if delay.is_some() {
                attempts.push(connect(next_index));
                next_index += 1;
            }
        }
        Err(failure)
    }

    /// A lookup that exceeds `lookup_timeout` continues, and serves a later dial.
    async fn connect_any_family<F: Future<Output = Result<TcpConnection, DialError>>>(
        &self,
        address: &str,
        lookup_timeout: Duration,
        connect: impl Fn(SocketAddr) -> F,
    ) -> Result<TcpConnection, DialError> {
        let resolve = timeout(lookup_timeout, self.resolve_addresses(address));
        let remotes = resolve.await.map_err(|_| DialError::Timeout)??;
        connect_any_address(remotes, connect, DialError::is_no_route).await
    }

    async fn connect_tcp(
        &self,
        remote: SocketAddr,
        purpose: DialPurpose,
    ) -> Result<TcpConnection, DialError> {
        let route = timeout(MIN_CONNECT_TIMEOUT, self.platform.wait_for_route(remote));
        route.await.map_err(|_| DialError::Timeout)?;
        let slots = self.dialer.get_handshake_slots(remote, purpose);
        let permit = timeout(MIN_CONNECT_TIMEOUT, slots.permits.clone().acquire_owned());
        let slot = (permit.await.ok().and_then(Result::ok).ok_or(DialError::Busy)?, slots);
        let started_at = Instant::now();
        let (platform, source, segment_size) =
            (self.platform.clone(), self.source, self.segment_size);
        let connect = async move { platform.connect_tcp(source, remote, segment_size).await };
        let uses_http_proxy = self.platform.find_http_proxy(remote).is_some();
        let connect = self.connect_timer.run_connect(uses_http_proxy, Box::pin(connect));
        let stream = connect.await.ok_or(DialError::Timeout)??;
        Ok(TcpConnection { stream, remote, round_trip_time: started_at.elapsed(), slot })
    }

    /// Returns the addresses in a random order that starts with IPv4, whose headers cost a metered
    /// link less.
    async fn resolve_addresses(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let Self { source, platform, .. } = self;
        let mut remotes = resolve_or_use_cache(address, platform.resolve_host(address)).await?;
        remotes.retain(|it| source.is_none_or(|source| source.is_ipv4() == it.is_ipv4()));
        if remotes.is_empty() {
            return Err(io::Error::other("it has no address of the source address's family"));
        }
        remotes.shuffle(&mut rand::rng());
        remotes.sort_by_key(SocketAddr::is_ipv6);
        Ok(interleave_families(remotes))
    }
}

impl Dialer {
    pub fn new(budget: CryptoBudget) -> Self {
        Self { budget, connector: Mutex::default(), handshake_slots: Mutex::default() }
    }

    /// Runs a TLS handshake within the host's budget for cryptography. `handshake_timeout` includes
    /// the wait for the budget.
    async fn run_handshake<T, E>(
        &self,
        handshake_timeout: Duration,
        handshake: impl Future<Output = Result<T, E>>,
    ) -> Result<T, DialError>
    where
        DialError: From<E>,
    {
        let result = timeout(handshake_timeout, self.budget.run_future(handshake)).await;
        Ok(result.map_err(|_| DialError::HandshakeTimeout)??)
    }

    fn get_connector(&self, trust_anchors: &[Vec<u8>]) -> Result<NodeConnector, HandshakeError> {
        let mut cached = self.connector.lock();
        if let Some((_, connector)) = cached.as_ref().filter(|cached| cached.0 == trust_anchors) {
            return Ok(connector.clone());
        }
        let connector = NodeConnector::new(trust_anchors)?;
        *cached = Some((trust_anchors.to_vec(), connector.clone()));
        Ok(connector)
    }

    fn get_handshake_slots(&self, remote: SocketAddr, purpose: DialPurpose) -> Arc<HandshakeSlots> {
        let mut slots = self.handshake_slots.lock();
        slots.retain(|_, it| Arc::strong_count(it) > 1);
        let create_slots = || {
            let permits = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
            Arc::new(HandshakeSlots { permits, succeeded_at: Mutex::default() })
        };
        slots.entry((remote, purpose)).or_insert_with(create_slots).clone()
    }
}

/// Allows for a handshake of two round trips, and one retransmission.
fn get_auxiliary_timeout(round_trip_time: Duration) -> Duration {
    AUXILIARY_HANDSHAKE_TIMEOUT + 4 * round_trip_time
}

fn create_identity(keys: &KeyPair) -> IdentityKeyPair {
    IdentityKeyPair::from_seed(keys.secrets.identity)
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::net::Ipv4Addr;

    use futures::future::BoxFuture;

    use super::*;
    use crate::platform::{DatagramSocket, DiskWrite, OperatingSystem, StreamListener};

    struct PartitionedPlatform;

    impl Platform for PartitionedPlatform {
        fn bind_udp(&self, address: SocketAddr, port: u16) -> io::Result<Box<dyn DatagramSocket>> {
            OperatingSystem.bind_udp(address, port)
        }

        fn resolve_host<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Vec<SocketAddr>>> {
            Box::pin(pending())
        }

        fn wait_for_route(&self, _: SocketAddr) -> BoxFuture<'_, ()> {
            Box::pin(pending())
        }

        fn connect_tcp(
            &self,
            _: Option<IpAddr>,
            _: SocketAddr,
            _: SegmentSize,
        ) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
            Box::pin(pending())
        }

        fn listen_tcp(&self, address: SocketAddr) -> io::Result<Box<dyn StreamListener>> {
            OperatingSystem.listen_tcp(address)
        }

        fn schedule_write(&self, write: DiskWrite) -> DiskWrite {
            write
        }
    }

    /// A known issue: the race between the targets ends at the first TCP connection.
    #[tokio::test]
    #[should_panic(expected = "a silent proxy holds the dial")]
    async fn dial_tries_another_proxy_while_the_first_is_silent() {
        let (mut targets, mut client_hellos) = (Vec::new(), tokio::task::JoinSet::new());
        for _ in 0..2 {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            targets.push(ceview_node::DialTarget { address, delay: Duration::ZERO });
            client_hellos.spawn(async move {
                loop {
                    let stream = listener.accept().await.unwrap().0;
                    if stream.peek(&mut [0]).await.is_ok_and(|length| length > 0) {
                        return stream;
                    }
                }
            });
        }
        let (now, lifetime) = (std::time::SystemTime::now(), Duration::from_secs(3600));
        let authority = ceview_proto::CertificateAuthority::generate(now, lifetime).unwrap();
        let trust_anchors = authority.get_trust_anchors();
        let node = NodeDialer {
            dialer: Arc::new(Dialer::new(CryptoBudget::new(1))),
            platform: Arc::new(OperatingSystem),
            cluster: Arc::new(ClusterInfo { trust_anchors, ..Default::default() }),
            source: None,
            segment_size: SegmentSize::Full,
            connect_timer: ConnectTimer::default(),
        };
        let request = DialRequest {
            targets,
            cluster: node.cluster.clone(),
            keys: KeyPair::new(
                KeyPair::ENROLLMENT,
                ceview_model::WireguardKey([9; 32]),
                Default::default(),
            ),
            handshake_timeout: Duration::from_secs(60),
            can_wait: false,
            needs_minimal_segments: false,
        };
        let _dial = tokio::spawn(async move { node.dial_session(request).await.is_ok() });
        let first_hello = timeout(Duration::from_secs(60), client_hellos.join_next()).await;
        let _silent_stream = first_hello.expect("no handshake has begun");
        let second_hello = timeout(Duration::from_secs(1), client_hellos.join_next()).await;
        assert!(second_hello.is_ok(), "a silent proxy holds the dial");
    }

    #[tokio::test]
    async fn partitioned_nodes_leave_the_handshake_slots_to_the_rest_of_their_host() {
        let remote = SocketAddr::from((Ipv4Addr::LOCALHOST, 1));
        let node = NodeDialer {
            dialer: Arc::new(Dialer::new(CryptoBudget::new(1))),
            platform: Arc::new(PartitionedPlatform),
            cluster: Arc::default(),
            source: None,
            segment_size: SegmentSize::Full,
            connect_timer: ConnectTimer::default(),
        };
        let mut dial = Box::pin(node.dial_relay(remote));
        assert!(futures::poll!(&mut dial).is_pending());
        let free_count =
            node.dialer.get_handshake_slots(remote, DialPurpose::Relay).permits.available_permits();
        assert_eq!(free_count, MAX_HANDSHAKE_COUNT);
        assert!(matches!(dial.await, Err(DialError::Timeout)));
    }
}
