//! Limits the packets that each controller sends in a second, as its network interface would.
//!
//! Receivers in several processes delay what they have read, so they share the queue in a mapped file.

use std::fs::File;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use ceview_checker::Timestamp;
use memmap2::MmapRaw;

use crate::plan::MAX_CONTROLLER_COUNT;

/// A cache line for each controller.
const SLOT_BYTES: usize = 64;

pub struct PacketBudget {
    /// For each controller: when its queue is empty, in nanoseconds of the monotonic clock.
    slots: MmapRaw,
    packet_time_ns: i64,
}

impl PacketBudget {
    /// Every process that opens `path` shares the queues.
    pub fn open(path: &Path, packets_per_second: NonZeroU32) -> Result<Self> {
        let map_file = || {
            let mut options = File::options();
            let file = options.read(true).write(true).create(true).truncate(false).open(path)?;
            file.set_len((MAX_CONTROLLER_COUNT * SLOT_BYTES) as u64)?;
            MmapRaw::map_raw(&file)
        };
        let slots = map_file().with_context(|| format!("cannot map {}", path.display()))?;
        Ok(Self { slots, packet_time_ns: 1_000_000_000 / i64::from(packets_per_second.get()) })
    }

    /// Queues `packet_count` packets of `controller`, and returns the time until the last has left.
    pub fn queue_packets(&self, controller: usize, packet_count: usize) -> Duration {
        assert!(controller < MAX_CONTROLLER_COUNT, "controller={controller} has no slot");
        // SAFETY: the slot is aligned and inside the mapping, and every process accesses it atomically.
        let drained_at = unsafe {
            AtomicI64::from_ptr(self.slots.as_mut_ptr().add(controller * SLOT_BYTES).cast())
        };
        let (now, duration) =
            (Timestamp::now().0 * 1000, self.packet_time_ns * packet_count as i64);
        drained_at.fetch_max(now, Ordering::Relaxed);
        let starts_at = drained_at.fetch_add(duration, Ordering::Relaxed);
        Duration::from_nanos((starts_at + duration - now).unsigned_abs())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mappings_of_one_file_share_each_controllers_queue() {
        let directory = tempfile::tempdir().unwrap();
        let open = || PacketBudget::open(&directory.path().join("budget"), 10.try_into().unwrap());
        let (first, second) = (open().unwrap(), open().unwrap());
        assert_eq!(first.queue_packets(1, 1000), Duration::from_secs(100));
        assert!((160..=200).contains(&second.queue_packets(1, 1000).as_secs()));
        assert_eq!(second.queue_packets(2, 1), Duration::from_millis(100));
    }
}
