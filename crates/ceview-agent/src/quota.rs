//! Divides a limited resource among peers, so that none can lock the others out.

use std::net::Ipv4Addr;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;

/// A peer may hold this many times the units that are free: alone, three quarters of all.
const MAX_HELD_TO_FREE_RATIO: usize = 3;

#[derive(Clone)]
pub(crate) struct Quota(Arc<Mutex<Counts>>);

struct Counts {
    free_count: usize,
    by_peer: HashMap<Ipv4Addr, usize>,
}

/// One unit of a [`Quota`], which is returned when this is dropped.
pub(crate) struct QuotaPermit {
    quota: Quota,
    peer: Option<Ipv4Addr>,
}

impl Quota {
    pub fn new(unit_count: usize) -> Self {
        Self(Arc::new(Mutex::new(Counts { free_count: unit_count, by_peer: HashMap::default() })))
    }

    /// Takes a unit for `peer`. `None` is a local application, which may take any free unit.
    pub fn try_acquire(&self, peer: Option<Ipv4Addr>) -> Option<QuotaPermit> {
        let mut counts = self.0.lock();
        let held_count = peer.and_then(|peer| counts.by_peer.get(&peer).copied()).unwrap_or(0);
        if held_count >= counts.free_count.saturating_mul(MAX_HELD_TO_FREE_RATIO) {
            return None;
        }
        counts.free_count -= 1;
        counts.by_peer.extend(peer.map(|peer| (peer, held_count + 1)));
        Some(QuotaPermit { quota: self.clone(), peer })
    }
}

impl Drop for QuotaPermit {
    fn drop(&mut self) {
        let mut counts = self.quota.0.lock();
        counts.free_count += 1;
        if let Some(peer) = self.peer
            && let Some(held_count @ 2..) = counts.by_peer.remove(&peer)
        {
            counts.by_peer.insert(peer, held_count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_peer_leaves_a_quarter_of_what_was_free() {
        let quota = Quota::new(64);
        let acquire_all = |peer: Option<u32>| {
            Vec::from_iter(std::iter::from_fn(|| quota.try_acquire(peer.map(Ipv4Addr::from))))
        };
        for _ in 0..2 {
            let permits = [Some(1), Some(2), None].map(acquire_all);
            assert_eq!(permits.each_ref().map(Vec::len), [48, 12, 4]);
        }
        assert!(quota.0.lock().by_peer.is_empty());
    }
}
