//! Opens one TLS connection to one controller.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::IdentityKey;
use ceview_model::control::ClusterInfo;
use ceview_node::KeyPair;
use ceview_proto::{ConnectedController, HandshakeError, IdentityKeyPair, NodeConnector};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::budget::CryptoBudget;
use crate::platform::{ByteStream, Platform};

/// Allows for one lost SYN, which Linux retransmits after a second.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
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

impl Dialer {
    pub fn new(budget: CryptoBudget) -> Self {
        Self { budget, connector: Mutex::default(), handshake_slots: Mutex::default() }
    }

    pub async fn dial(&self, request: DialRequest) -> Result<Box<Dialed>, DialError> {
        let connector = self.get_connector(&request.cluster.trust_anchors)?;
        let resolve = resolve_address(&request);
        let remote =
            timeout(request.handshake_timeout, resolve).await.map_err(|_| DialError::Timeout)??;
        let slots = self.get_handshake_slots(remote);
        let _slot = timeout(CONNECT_TIMEOUT, slots.acquire()).await.map_err(|_| DialError::Busy)?;
        let started_at = Instant::now();
        let connect = request.platform.connect_tcp(request.source, remote);
        let stream = timeout(CONNECT_TIMEOUT, connect).await.map_err(|_| DialError::Timeout)??;
        let round_trip_time = started_at.elapsed();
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

async fn resolve_address(request: &DialRequest) -> io::Result<SocketAddr> {
    let DialRequest { address, source, platform, .. } = request;
    let is_usable =
        |remote: &SocketAddr| source.is_none_or(|source| source.is_ipv4() == remote.is_ipv4());
    let remotes = platform.resolve_host(address).await?.into_iter().filter(is_usable);
    let remote = remotes.choose(&mut rand::rng());
    remote.ok_or_else(|| io::Error::other("it has no address of the source address's family"))
}
