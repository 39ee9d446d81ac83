//! The clocks that leases and handshakes run on.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use ceview_node::{ClockReading, Millis, Now};
use ceview_tunnel::FlowClock;
use nix::time::{ClockId, clock_gettime};

/// A random ID stands in for an unreadable one, which treats each restart as a reboot.
static BOOT_ID: LazyLock<u128> = LazyLock::new(|| {
    let text = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    u128::from_str_radix(&text.trim().replace('-', ""), 16).unwrap_or_else(|_| rand::random())
});

pub fn read_now() -> Now {
    let boot_time = clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has CLOCK_BOOTTIME");
    let boot_ms = Duration::from(boot_time).as_millis() as Millis;
    Now { instant: Instant::now(), boot_ms }
}

pub fn read_clocks() -> ClockReading {
    // The wall clock is read first, so that a delay between the two readings shortens a lease.
    let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    ClockReading { boot_id: *BOOT_ID, boot_ms: read_now().boot_ms, unix_ms }
}

/// `Instant` reads `CLOCK_MONOTONIC`, so one pair of readings holds for the life of the process.
pub fn get_flow_clock() -> FlowClock {
    static CLOCK: LazyLock<FlowClock> = LazyLock::new(|| {
        let time = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has CLOCK_MONOTONIC");
        FlowClock { boot_id: *BOOT_ID, instant: Instant::now(), monotonic_time: time.into() }
    });
    *CLOCK
}
