//! Decides whether a node's traffic is worth handing to other workers.

use std::net::SocketAddr;

/// Less than this is encrypted or decrypted faster than another worker wakes.
pub(super) const MIN_BULK_BYTE_COUNT: usize = 16 << 10;

/// Watches one direction. A single stream stays on one core, because the latency of each handoff
/// slows it more than the other cores gain (`journal/multi-core-hub.md`).
#[derive(Default)]
pub(super) struct BulkDetector {
    previous_address: Option<SocketAddr>,
}

impl BulkDetector {
    /// Records the remote `addresses` of a batch. Returns whether it is large, and has another address
    /// than the previous large one.
    pub fn record_batch(
        &mut self,
        byte_count: usize,
        mut addresses: impl Iterator<Item = SocketAddr>,
    ) -> bool {
        byte_count >= MIN_BULK_BYTE_COUNT
            && addresses.any(|address| {
                self.previous_address.replace(address).is_some_and(|previous| previous != address)
            })
    }
}
