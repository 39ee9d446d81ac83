//! Tracks the requests that other controllers forward to the leader.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::types::ControllerId;

/// Shows which controllers reach the leader. Their answers to its appends do not, because those use
/// the connections that the leader has opened. Each request in progress holds a clone of its `Arc`.
#[derive(Default)]
pub struct ForwardedRequests(Mutex<BTreeMap<ControllerId, Arc<()>>>);

impl ForwardedRequests {
    /// The request lasts until the result is dropped.
    pub fn start_request(&self, sender: ControllerId) -> Arc<()> {
        self.0.lock().entry(sender).or_default().clone()
    }

    /// Returns the controllers that have had a request in progress since the last call.
    pub fn take_senders(&self) -> Vec<ControllerId> {
        let mut requests = self.0.lock();
        let senders = requests.keys().copied().collect();
        requests.retain(|_, guard| Arc::strong_count(guard) > 1);
        senders
    }
}
