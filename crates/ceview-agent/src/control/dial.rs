//! Opens one TLS connection to one controller.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::IdentityKey;
use ceview_model::control::ClusterInfo;
use ceview_node::KeyPair;
use ceview_proto::{
    ConnectedController, HandshakeError, IdentityKeyPair, NodeConnector, RelayStream,
};
use futures::future::{Either, select};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::budget::CryptoBudget;
use crate::platform::{ByteStream, Platform};

/// Allows for one lost SYN, which Linux retransmits after a second.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
/// How long IPv4 is tried alone before IPv6 joins it (RFC 8305).
const SECOND_FAMILY_DELAY: Duration = Duration::from_millis(250);
const RELAY_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The handshakes that a host has in progress with one controller. More would only wait in the
/// controller's queue until they time out.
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
        let Self::Connect(error) = self else { return false };
        matches!(
            error.raw_os_error(),
            Some(libc::ENETUNREACH | libc::EADDRNOTAVAIL | libc::EAFNOSUPPORT)
        )
    }
}

/// What the dials of one host share.
pub struct Dialer {
    budget: CryptoBudget,
    connector: Mutex<Option<(Vec<Vec<u8>>, NodeConnector)>>,
    handshake_slots: Mutex<HashMap<SocketAddr, Arc<Semaphore>>>,
}

pub struct DialRequest {
    /// A `host:port`.
    pub address: String,
    pub cluster: Arc<ClusterInfo>,
    pub keys: KeyPair,
    pub source: Option<IpAddr>,
    pub handshake_timeout: Duration,
    pub platform: Arc<dyn Platform>,
}

pub struct Dialed {
    pub controller: ConnectedController<Box<dyn ByteStream>>,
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
    _slot: OwnedSemaphorePermit,
}

/// What a node needs to dial any relay.
#[derive(Clone)]
pub struct RelayDialer {
    pub dialer: Arc<Dialer>,
    pub platform: Arc<dyn Platform>,
    pub cluster: Arc<ClusterInfo>,
    pub source: Option<IpAddr>,
}

impl RelayDialer {
    /// Also returns the controller's time since the Unix epoch.
    pub async fn dial_relay(
        &self,
        remote: SocketAddr,
    ) -> Result<(RelayStream<Box<dyn ByteStream>>, Duration), DialError> {
        let tcp = self.dialer.connect_tcp(&*self.platform, self.source, remote).await?;
        let handshake = RelayStream::connect(tcp.stream, &self.cluster.trust_anchors);
        let handshake = timeout(RELAY_HANDSHAKE_TIMEOUT, self.dialer.budget.run_future(handshake));
        Ok(handshake.await.map_err(|_| DialError::HandshakeTimeout)??)
    }
}

impl Dialer {
    pub fn new(budget: CryptoBudget) -> Self {
        Self { budget, connector: Mutex::default(), handshake_slots: Mutex::default() }
    }

    pub async fn dial(&self, request: DialRequest) -> Result<Box<Dialed>, DialError> {
        let connector = self.get_connector(&request.cluster.trust_anchors)?;
        let TcpConnection { stream, remote, round_trip_time, _slot } =
            Box::pin(self.connect_any_family(&request)).await?;
        let local = stream.get_local_address()?;
        let handshake = self.budget.run_future(async {
            connector
                .connect(stream, &IdentityKeyPair::from_seed(request.keys.secrets.identity))
                .await
        });
        let handshake = timeout(request.handshake_timeout + 2 * round_trip_time, handshake);
        let controller = handshake.await.map_err(|_| DialError::HandshakeTimeout)??;
        Ok(Box::new(Dialed {
            controller,
            tls_key: request.keys.identity_key,
            local,
            remote,
            round_trip_time,
        }))
    }

    /// Prefers IPv4, whose headers cost a metered link less.
    async fn connect_any_family(&self, request: &DialRequest) -> Result<TcpConnection, DialError> {
        let resolve = timeout(request.handshake_timeout, resolve_addresses(request));
        let (first, second) = resolve.await.map_err(|_| DialError::Timeout)??;
        let connect = |remote| self.connect_tcp(&*request.platform, request.source, remote);
        let Some(second) = second else { return connect(first).await };
        let (mut first, second) = (pin!(connect(first)), pin!(connect(second)));
        let (result, other) = match timeout(SECOND_FAMILY_DELAY, &mut first).await {
            Ok(result) => (result, second),
            Err(_) => match select(first, second).await {
                Either::Left(outcome) | Either::Right(outcome) => outcome,
            },
        };
        match result {
            // A family without a route says nothing about the controller.
            Err(error) => other.await.map_err(|last| if last.is_no_route() { error } else { last }),
            connection => connection,
        }
    }

    async fn connect_tcp(
        &self,
        platform: &dyn Platform,
        source: Option<IpAddr>,
        remote: SocketAddr,
    ) -> Result<TcpConnection, DialError> {
        let slot = timeout(CONNECT_TIMEOUT, self.get_handshake_slots(remote).acquire_owned());
        let _slot = slot.await.ok().and_then(Result::ok).ok_or(DialError::Busy)?;
        let started_at = Instant::now();
        let connect = timeout(CONNECT_TIMEOUT, platform.connect_tcp(source, remote));
        let stream = connect.await.map_err(|_| DialError::Timeout)??;
        Ok(TcpConnection { stream, remote, round_trip_time: started_at.elapsed(), _slot })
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

    fn get_handshake_slots(&self, remote: SocketAddr) -> Arc<Semaphore> {
        let mut slots = self.handshake_slots.lock();
        slots.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
        slots.entry(remote).or_insert_with(|| Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT))).clone()
    }
}

/// Returns a random address of each family that the name has, IPv4 first.
async fn resolve_addresses(request: &DialRequest) -> io::Result<(SocketAddr, Option<SocketAddr>)> {
    let DialRequest { address, source, platform, .. } = request;
    let remotes = platform.resolve_host(address).await?;
    let mut choices = [true, false]
        .into_iter()
        .filter(|&is_ipv4| source.is_none_or(|source| source.is_ipv4() == is_ipv4))
        .filter_map(|is_ipv4| {
            remotes.iter().copied().filter(|it| it.is_ipv4() == is_ipv4).choose(&mut rand::rng())
        });
    let first = choices
        .next()
        .ok_or_else(|| io::Error::other("it has no address of the source address's family"))?;
    Ok((first, choices.next()))
}
