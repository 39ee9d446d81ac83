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

pub type HandshakePermit = [OwnedSemaphorePermit; 2];

pub struct HandshakeLimit {
    max_silent_count: usize,
    /// Connections without a ClientHello, oldest first. Dropping a sender closes one.
    silent_connections: Mutex<VecDeque<oneshot::Sender<()>>>,
    permits: Arc<Semaphore>,
    source_permits: Vec<Arc<Semaphore>>,
    hasher: RandomState,
}

impl HandshakeLimit {
    /// One source address gets at most three quarters of `max_handshake_count`.
    pub fn new(max_handshake_count: usize, max_silent_count: usize) -> Self {
        let create_permits = |_| Arc::new(Semaphore::new(max_handshake_count * 3 / 4));
        Self {
            max_silent_count,
            silent_connections: Mutex::default(),
            permits: Arc::new(Semaphore::new(max_handshake_count)),
            source_permits: (0..SOURCE_GROUP_COUNT).map(create_permits).collect(),
            hasher: RandomState::new(),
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
        let acquire = async {
            let source_permit = self.get_source_permits(source).acquire_owned().await.ok()?;
            Some([source_permit, self.permits.clone().acquire_owned().await.ok()?])
        };
        tokio::time::timeout(PERMIT_TIMEOUT, acquire).await.ok()?
    }

    /// Like [`Self::acquire_permit`], for a listener that does not bound its waiting connections.
    pub fn try_acquire_permit(&self, source: IpAddr) -> Option<HandshakePermit> {
        let source_permit = self.get_source_permits(source).try_acquire_owned().ok()?;
        Some([source_permit, self.permits.clone().try_acquire_owned().ok()?])
    }

    fn get_source_permits(&self, source: IpAddr) -> Arc<Semaphore> {
        self.source_permits[self.hasher.hash_one(source) as usize % SOURCE_GROUP_COUNT].clone()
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
