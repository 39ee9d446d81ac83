//! The time in the handshakes of a gateway and of its devices' nodes. It does no I/O.
//!
//! A WireGuard peer ignores an initiation whose timestamp is not the newest from its key. Gateways share
//! keys, so each follows the clock that is furthest ahead, and never goes backwards.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HandshakeTime {
    pub unix_ms: u64,
    /// The newest timestamp that a gateway has sent to a client. A restart continues from it.
    pub issued_unix_ms: u64,
}

#[derive(Default)]
pub(super) struct HandshakeClock {
    /// A moment, and the reading at it.
    origin: Option<(Instant, Duration)>,
    issued_unix_ms: u64,
}

impl HandshakeClock {
    /// Makes the clock read at least `time` at `now`.
    pub fn advance_to(&mut self, time: HandshakeTime, now: Instant) {
        self.issued_unix_ms = self.issued_unix_ms.max(time.issued_unix_ms);
        let reading = Duration::from_millis(time.unix_ms.max(time.issued_unix_ms));
        if self.get_reading(now) < reading {
            self.origin = Some((now, reading));
        }
    }

    fn get_reading(&self, now: Instant) -> Duration {
        self.origin.map_or(Duration::ZERO, |(origin, reading)| reading + (now - origin))
    }

    pub fn read_time(&mut self, now: Instant, wall_unix_ms: u64) -> HandshakeTime {
        self.advance_to(HandshakeTime { unix_ms: wall_unix_ms, issued_unix_ms: 0 }, now);
        let unix_ms = self.get_reading(now).as_millis() as u64;
        HandshakeTime { unix_ms, issued_unix_ms: self.issued_unix_ms }
    }

    /// Returns the timestamp for an initiation. Those for one client are at least a retry apart.
    pub fn issue_time(&mut self, now: Instant, wall_unix_ms: u64) -> u64 {
        self.issued_unix_ms = self.read_time(now, wall_unix_ms).unix_ms;
        self.issued_unix_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_clock_keeps_running_ahead_of_a_wall_clock_that_is_behind() {
        let (mut clock, start) = (HandshakeClock::default(), Instant::now());
        let after = |seconds| start + Duration::from_secs(seconds);
        assert_eq!(clock.issue_time(start, 1_000), 1_000);
        clock.advance_to(HandshakeTime { unix_ms: 61_000, issued_unix_ms: 50_000 }, start);
        let expected = HandshakeTime { unix_ms: 62_000, issued_unix_ms: 50_000 };
        assert_eq!(clock.read_time(after(1), 2_000), expected);
        // The wall clock steps forwards, and then backwards.
        assert_eq!(clock.issue_time(after(2), 90_000), 90_000);
        assert_eq!(clock.issue_time(after(3), 4_000), 91_000);
    }
}
