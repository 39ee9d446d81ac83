//! Bounds what unauthenticated clients occupy on a listener, so that they keep no other client out.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use ceview_proto::ClientKind;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

const CLIENT_HELLO_TIMEOUT: Duration = Duration::from_secs(5);
/// Every client has given up by then.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(2);
/// Addresses are hashed to this many groups, so that they need no memory of their own.
const SOURCE_GROUP_COUNT: usize = 4096;

/// A permit of the shared pool, or one of the reserved pool with that of its source.
pub type HandshakePermit = (OwnedSemaphorePermit, Option<OwnedSemaphorePermit>);

/// A semaphore that no single source address can exhaust.
pub struct SourceSemaphore {
    shared_permits: Arc<Semaphore>,
    /// A source holds at most one of these, so those that stall leave them to the others.
    reserved_permits: Arc<Semaphore>,
    /// One permit for each group of sources.
    source_permits: Vec<Arc<Semaphore>>,
    hasher: RandomState,
}

impl SourceSemaphore {
    pub fn new(shared_count: usize, reserved_count: usize) -> Self {
        let create_permits = |count| Arc::new(Semaphore::new(count));
        Self {
            shared_permits: create_permits(shared_count),
            reserved_permits: create_permits(reserved_count),
            source_permits: (0..SOURCE_GROUP_COUNT).map(|_| create_permits(1)).collect(),
            hasher: RandomState::new(),
        }
    }

    pub async fn acquire_permit(&self, source: IpAddr) -> Option<HandshakePermit> {
        let reserved = async {
            let source_permit = self.get_source_permits(source).acquire_owned().await.ok()?;
            Some((self.reserved_permits.clone().acquire_owned().await.ok()?, Some(source_permit)))
        };
        tokio::select! {
            biased;
            permit = reserved => permit,
            permit = self.shared_permits.clone().acquire_owned() => Some((permit.ok()?, None)),
        }
    }

    pub fn try_acquire_permit(&self, source: IpAddr) -> Option<HandshakePermit> {
        let acquire_reserved = || {
            let source_permit = self.get_source_permits(source).try_acquire_owned().ok()?;
            Some((self.reserved_permits.clone().try_acquire_owned().ok()?, Some(source_permit)))
        };
        acquire_reserved()
            .or_else(|| Some((self.shared_permits.clone().try_acquire_owned().ok()?, None)))
    }

    fn get_source_permits(&self, source: IpAddr) -> Arc<Semaphore> {
        self.source_permits[self.hasher.hash_one(source) as usize % SOURCE_GROUP_COUNT].clone()
    }
}

pub struct HandshakeLimit {
    max_silent_count: usize,
    /// Connections without a ClientHello, oldest first. Dropping a sender closes one.
    silent_connections: Mutex<VecDeque<oneshot::Sender<()>>>,
    permits: SourceSemaphore,
}

impl HandshakeLimit {
    /// One source address gets at most three quarters of `max_handshake_count`, and each further one
    /// can take only one permit of the last quarter.
    pub fn new(max_handshake_count: usize, max_silent_count: usize) -> Self {
        let shared_count = max_handshake_count * 3 / 4 - 1;
        Self {
            max_silent_count,
            silent_connections: Mutex::default(),
            permits: SourceSemaphore::new(shared_count, max_handshake_count - shared_count),
        }
    }

    /// Needs no permit. Returns `None` after a timeout, or if too many later connections are silent.
    pub async fn wait_for_client_hello(&self, socket: &TcpStream) -> Option<ClientKind> {
        let eviction = self.add_silent_connection();
        tokio::select! {
            biased;
            kind = tokio::time::timeout(CLIENT_HELLO_TIMEOUT, ClientKind::peek(socket)) => kind.ok()?.ok(),
            _ = eviction => None,
        }
    }

    fn add_silent_connection(&self) -> oneshot::Receiver<()> {
        let (sender, eviction) = oneshot::channel();
        let mut connections = self.silent_connections.lock();
        if connections.len() >= self.max_silent_count {
            connections.retain(|sender| !sender.is_closed());
            let excess_count = connections.len().saturating_sub(self.max_silent_count * 3 / 4);
            connections.drain(..excess_count);
        }
        connections.push_back(sender);
        eviction
    }

    /// Waits for a turn to compute a handshake with `source`.
    pub async fn acquire_permit(&self, source: IpAddr) -> Option<HandshakePermit> {
        tokio::time::timeout(PERMIT_TIMEOUT, self.permits.acquire_permit(source)).await.ok()?
    }

    /// Like [`Self::acquire_permit`], for a listener that does not bound its waiting connections.
    pub fn try_acquire_permit(&self, source: IpAddr) -> Option<HandshakePermit> {
        self.permits.try_acquire_permit(source)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_handshakes_of_one_source_leave_permits_for_others() {
        let (limit, mut permits) = (HandshakeLimit::new(4, 8), Vec::new());
        for _ in 0..4 {
            permits.extend(limit.acquire_permit([192, 0, 2, 1].into()).await);
        }
        assert_eq!(permits.len(), 3);
        for host in 2..10 {
            permits.extend(limit.acquire_permit([192, 0, 2, host].into()).await);
        }
        assert_eq!(permits.len(), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_handshakes_of_several_sources_leave_permits_for_others() {
        let (limit, mut permits) = (HandshakeLimit::new(64, 8), Vec::new());
        for host in (0..8).cycle().take(100) {
            permits.extend(limit.acquire_permit([192, 0, 2, host].into()).await);
        }
        // An address can share its group with a stalled one.
        let mut others = (100..110).map(|host| IpAddr::from([192, 0, 2, host]));
        let other = others.find(|&it| limit.try_acquire_permit(it).is_some()).unwrap();
        assert!(limit.acquire_permit(other).await.is_some());
    }

    /// A known issue: see `journal/bugs/stalled-handshakes-of-several-hosts.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "no permit is left")]
    async fn stalled_handshakes_of_hundreds_of_sources_leave_permits_for_others() {
        let limit = HandshakeLimit::new(512, 8);
        let sources = (0..=u8::MAX).cycle().take(1000).map(|host| IpAddr::from([192, 0, 2, host]));
        let _permits = Vec::from_iter(sources.filter_map(|it| limit.try_acquire_permit(it)));
        assert!(
            limit.acquire_permit([198, 51, 100, 1].into()).await.is_some(),
            "no permit is left"
        );
    }

    #[test]
    fn only_later_silent_connections_evict_one() {
        let limit = HandshakeLimit::new(4, 8);
        let mut oldest = limit.add_silent_connection();
        (0..100).for_each(|_| drop(limit.add_silent_connection()));
        assert_eq!(oldest.try_recv(), Err(TryRecvError::Empty));
        let mut later = [(); 8].map(|()| limit.add_silent_connection());
        assert_eq!(oldest.try_recv(), Err(TryRecvError::Closed));
        assert_eq!(later[7].try_recv(), Err(TryRecvError::Empty));
    }
}
