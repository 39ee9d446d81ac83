//! Virtual time, randomness, and datagrams in transit.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use ceview_tunnel::relay::Hop;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

/// What every part of a simulation shares.
pub(super) struct Environment {
    pub now_ms: u64,
    /// Virtual time 0. Only differences between instants matter, so it cannot affect a run.
    pub epoch: Instant,
    pub random: Xoshiro256PlusPlus,
    /// The longest delay of a link, a disk write or a commit.
    pub max_delay_ms: u64,
    pub datagram_loss_rate: f64,
    /// Prints every event, for the analysis of one seed.
    pub is_tracing: bool,
}

impl Environment {
    pub fn get_instant(&self) -> Instant {
        self.to_instant(self.now_ms)
    }

    pub fn to_instant(&self, time_ms: u64) -> Instant {
        self.epoch + Duration::from_millis(time_ms)
    }

    pub fn sample_range(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.random.random_range(range)
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.sample_range(0..=length as u64 - 1) as usize
    }

    pub fn draw_due_time(&mut self) -> u64 {
        self.now_ms + self.sample_range(0..=self.max_delay_ms)
    }

    pub fn sample_bool(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    pub fn trace(&self, format_event: impl FnOnce() -> String) {
        if self.is_tracing {
            eprintln!("{:>7} {}", self.now_ms, format_event());
        }
    }
}

/// A UDP datagram, or a relay frame over TLS.
pub(super) struct Datagram {
    pub source: Hop,
    pub due_ms: u64,
    pub bytes: Vec<u8>,
}
