//! Lets other tasks and threads check a node's lease without waiting for that node's task.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ceview_node::Millis;

/// One uninterrupted period in which a node may forward. Once it has ended, no later lease extends it.
///
/// The controllers take the end of a gateway's lease as the end of its devices' nodes (R8). So the
/// packets of those nodes pass only during the period of the gateway in which they started.
#[derive(Clone, Debug, Default)]
pub struct SharedLease(Arc<AtomicU64>);

impl SharedLease {
    /// `expiry` is `None` for a node that does not forward.
    pub fn new(expiry: Option<Millis>) -> Self {
        Self(Arc::new(AtomicU64::new(expiry.unwrap_or_default())))
    }

    pub fn get_expiry(&self) -> Millis {
        self.0.load(Ordering::Relaxed)
    }

    pub fn is_valid(&self, now: Millis) -> bool {
        now < self.get_expiry()
    }

    /// Extends or ends the period, or else starts another one. Returns whether it has started one.
    pub fn update_expiry(&mut self, expiry: Option<Millis>, now: Millis) -> bool {
        if self.is_valid(now) {
            self.0.store(expiry.unwrap_or_default(), Ordering::Relaxed);
            return false;
        }
        expiry.inspect(|_| *self = Self::new(expiry)).is_some()
    }

    pub fn is_same_period(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renewal_extends_a_period_only_before_its_end() {
        let mut lease = SharedLease::new(Some(100));
        let first = lease.clone();
        assert!(!lease.update_expiry(Some(200), 99) && first.is_valid(199));
        assert!(lease.update_expiry(Some(300), 200) && !first.is_valid(200));
        let second = lease.clone();
        assert!(second.is_valid(200) && !second.is_same_period(&first));
        assert!(!lease.update_expiry(None, 210) && !second.is_valid(210));
        assert!(lease.update_expiry(Some(400), 220) && !second.is_valid(220));
    }
}
