//! Gives nodes their turns for a handshake, at the rates of the replica's [`AdmissionPacer`]s.
//!
//! A node behind a proxy needs one only if it says that it can wait. Any other would dial directly
//! after a wait, which costs more packets.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use ceview_session::{AdmissionPacer, InterfaceState};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::live_count::LiveCount;
use crate::raft::Replica;

/// The nodes that have had their turn and are not admitted yet. More would only wait for their
/// commits, where no pacer could slow them down any longer.
const MAX_PENDING_COUNT: usize = 256;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub struct HandshakeTurns {
    /// Follows this controller's own interface.
    direct: Semaphore,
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
            direct: Semaphore::new(0),
            proxied: Semaphore::new(0),
            pending: Semaphore::new(MAX_PENDING_COUNT),
            active_uplink_count: LiveCount::default(),
            ping_interval_ms: AtomicU64::new(0),
            was_congested: AtomicBool::new(false),
        }
    }
}

impl HandshakeTurns {
    /// For a node's own connection, its connection to the relay, or a proxy's uplink.
    pub async fn wait_for_direct_turn(&self) {
        self.direct.acquire().await.expect("it is never closed").forget();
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
    pub async fn grant_turns(&self, replica: &Replica) {
        let mut warns_at = Instant::now();
        let [mut direct, mut proxied] = [warns_at; 2].map(AdmissionPacer::new);
        loop {
            let (queues, now) = (replica.describe_queues(), Instant::now());
            for (pacer, turns, is_congested) in [
                (&mut direct, &self.direct, queues.has_own_queue),
                (&mut proxied, &self.proxied, queues.has_any_queue),
            ] {
                let failed_controller_count = queues.failed_controller_count;
                let state = InterfaceState { is_congested, failed_controller_count };
                turns.add_permits(pacer.poll_allowance(
                    turns.forget_permits(usize::MAX),
                    state,
                    now,
                ));
            }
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
