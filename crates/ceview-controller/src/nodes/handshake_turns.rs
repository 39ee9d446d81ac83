//! Gives nodes their turns for a handshake, at the rates of the replica's [`AdmissionPacer`]s.
//!
//! A node behind a proxy needs one only if it says that it can wait. Any other would dial directly
//! after a wait, which costs more packets.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use ceview_session::{AdmissionPacer, InterfaceState, Recovery, TurnKind, TurnQueue};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

use crate::handshake_limit::{HandshakePermit, SourceSemaphore};
use crate::live_count::LiveCount;
use crate::raft::Replica;

/// The nodes that have had their turn and are not admitted yet. More would only wait for their
/// commits, where no pacer could slow them down any longer.
const MAX_PENDING_COUNT: usize = 256;
/// The same for direct sessions, until their first decision. The rest of the handshake permits stays
/// free for failovers.
const MAX_PENDING_DIRECT_COUNT: usize = super::MAX_HANDSHAKE_COUNT / 2;
/// This many more can be pending, one for each source address. A node therefore does not wait behind
/// the stalled handshakes of another address.
const RESERVED_PENDING_DIRECT_COUNT: usize = 128;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct DirectTurns {
    /// Zero while `queue` has a waiter.
    allowance: usize,
    queue: TurnQueue<oneshot::Sender<()>>,
}

impl DirectTurns {
    fn wake_waiters(&mut self) {
        self.allowance = self.queue.grant_turns(self.allowance, |waiter| waiter.send(()).is_ok());
    }
}

pub struct HandshakeTurns {
    /// Follows this controller's own interface.
    direct: Mutex<DirectTurns>,
    pending_direct: SourceSemaphore,
    /// Follows all controllers' interfaces, because an admitted node also queries the others' relays.
    proxied: Semaphore,
    pending: Semaphore,
    /// The uplinks that their proxies ping often.
    pub active_uplink_count: LiveCount,
    ping_interval_ms: AtomicU64,
    was_congested: AtomicBool,
}

impl Default for HandshakeTurns {
    fn default() -> Self {
        Self {
            direct: Mutex::default(),
            pending_direct: SourceSemaphore::new(
                MAX_PENDING_DIRECT_COUNT,
                RESERVED_PENDING_DIRECT_COUNT,
            ),
            proxied: Semaphore::new(0),
            pending: Semaphore::new(MAX_PENDING_COUNT),
            active_uplink_count: LiveCount::default(),
            ping_interval_ms: AtomicU64::new(0),
            was_congested: AtomicBool::new(false),
        }
    }
}

impl HandshakeTurns {
    /// For a node's own connection, its connection to the relay, or an uplink. The caller holds the
    /// result as long as its handshake permit.
    pub async fn wait_for_direct_turn(
        &self,
        kind: TurnKind,
        source: IpAddr,
    ) -> Option<HandshakePermit> {
        let pending = match kind {
            TurnKind::QueuedSession => self.pending_direct.acquire_permit(source).await,
            TurnKind::Uplink | TurnKind::Relay | TurnKind::Session => None,
        };
        let (waiter, turn) = oneshot::channel();
        {
            let mut direct = self.direct.lock();
            direct.queue.push_waiter(kind, waiter);
            direct.wake_waiters();
        }
        turn.await.expect("the queue drops only a waiter that has left");
        pending
    }

    /// The caller holds the result until the node is admitted. It is `None` if the node has left.
    pub async fn wait_for_proxied_turn(
        &self,
        has_left: impl Fn() -> bool,
    ) -> Option<SemaphorePermit<'_>> {
        let pending = self.pending.acquire().await.ok().filter(|_| !has_left())?;
        self.proxied.acquire().await.ok()?.forget();
        Some(pending)
    }

    /// See [`AdmissionPacer::get_ping_interval`].
    pub fn get_ping_interval(&self) -> Duration {
        Duration::from_millis(self.ping_interval_ms.load(Ordering::Relaxed))
    }

    /// See [`AdmissionPacer::was_congested`].
    pub fn was_congested(&self) -> bool {
        self.was_congested.load(Ordering::Relaxed)
    }

    /// Never returns.
    pub async fn grant_turns(
        &self,
        replica: &Replica,
        get_recovery: impl Fn() -> Option<Recovery>,
    ) {
        let mut warns_at = Instant::now();
        let [mut direct, mut proxied] = [warns_at; 2].map(AdmissionPacer::new);
        loop {
            let (queues, now) = (replica.describe_queues(), Instant::now());
            let failed_controller_count = queues.failed_controller_count;
            let recovery = get_recovery();
            {
                let (mut turns, is_congested) = (self.direct.lock(), queues.has_own_queue);
                let state = InterfaceState { is_congested, failed_controller_count, recovery };
                turns.allowance = direct.poll_allowance(turns.allowance, state, now);
                turns.wake_waiters();
            }
            let is_congested = queues.has_any_queue;
            let state = InterfaceState { is_congested, failed_controller_count, recovery: None };
            let unused_count = self.proxied.forget_permits(usize::MAX);
            self.proxied.add_permits(proxied.poll_allowance(unused_count, state, now));
            let interval = direct.get_ping_interval(self.active_uplink_count.get_count(), now);
            self.ping_interval_ms.store(interval.as_millis() as u64, Ordering::Relaxed);
            self.was_congested.store(direct.was_congested(now), Ordering::Relaxed);
            if (direct.is_slowing_down(now) || proxied.is_slowing_down(now)) && now >= warns_at {
                warns_at = now + WARNING_INTERVAL;
                let [direct_rate, proxied_rate] =
                    [&direct, &proxied].map(|it| it.get_rate().round());
                tracing::warn!(
                    direct_rate,
                    proxied_rate,
                    "the other controllers' answers are late; admitting nodes more slowly"
                );
            }
            tokio::time::sleep(AdmissionPacer::INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_queued_node_waits_behind_no_stalled_handshake_of_another_source() {
        let turns = Arc::new(HandshakeTurns::default());
        turns.direct.lock().allowance = usize::MAX;
        for _ in 0..4 * MAX_PENDING_DIRECT_COUNT {
            let turns = turns.clone();
            tokio::spawn(async move {
                let source = IpAddr::from([192, 0, 2, 1]);
                let _permit = turns.wait_for_direct_turn(TurnKind::QueuedSession, source).await;
                std::future::pending::<()>().await
            });
        }
        // The paused clock advances only once every task waits.
        tokio::time::sleep(Duration::from_secs(1)).await;
        // An address can share its group with the first.
        let mut turn_count = 0;
        for host in 2..12 {
            let turn =
                turns.wait_for_direct_turn(TurnKind::QueuedSession, [192, 0, 2, host].into());
            turn_count +=
                u32::from(tokio::time::timeout(Duration::from_secs(1), turn).await.is_ok());
        }
        assert!(turn_count > 0, "no other source gets a turn");
    }
}
