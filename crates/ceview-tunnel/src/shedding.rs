//! Chooses the datagrams that an overloaded node discards before it decrypts them.
//!
//! A full socket buffer loses the same share of each sender's datagrams, so one bulk transfer would
//! cost every other peer its packets and its handshakes. Discarding the datagrams of the heaviest
//! senders is far cheaper than handling them, and keeps the buffer from filling.
//!
//! A slow node needs many seconds for a full buffer, and would answer only senders that have timed
//! out. So a backlog that lasts is also limited by age (`journal/handshake-pacing.md`).

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_wireguard::Message;

use crate::relay::Frame;

/// What a datagram costs apart from its bytes, in bytes.
const DATAGRAM_COST: usize = 512;
/// All usages are halved whenever this much more has been admitted.
const HALVING_INTERVAL: usize = 8 << 20;
/// A sender with a lower usage is never the cause of an overload.
const MIN_HEAVY_USAGE: usize = 64 << 10;

/// A backlog that the node has not cleared within this time is no burst.
const MAX_BURST_TIME: Duration = Duration::from_secs(2);
/// How long a datagram may then have waited. From half of it, the heaviest senders lose theirs.
const MAX_STANDING_DELAY: Duration = Duration::from_millis(500);
/// How long a handshake message may have waited in any backlog.
const MAX_HANDSHAKE_DELAY: Duration = Duration::from_secs(2);

/// The state of a socket when some datagrams were read from it.
#[derive(Clone, Copy)]
pub struct Backlog {
    pub read_at: Instant,
    /// How long those datagrams have waited in the socket.
    pub delay: Duration,
    /// The backlog is about to cause losses.
    pub is_congested: bool,
}

/// Lives for as long as the socket has a backlog.
#[derive(Default)]
pub struct LoadShedder {
    first_read_at: Option<Instant>,
    is_overrun: bool,
    /// The cost of the datagrams admitted from each address, and from each node behind a relay.
    usages: foldhash::HashMap<(SocketAddr, Option<NodeId>), usize>,
    max_usage: usize,
    cost_since_halving: usize,
}

impl LoadShedder {
    /// Returns whether datagrams arrive faster than the node can read and discard them. All of them
    /// are then too old, and only a smaller socket buffer lets any through.
    pub fn is_overrun(&self) -> bool {
        self.is_overrun
    }

    /// Returns whether to handle a datagram.
    pub fn admit_datagram(&mut self, source: SocketAddr, bytes: &[u8], backlog: Backlog) -> bool {
        let Backlog { read_at, delay, is_congested } = backlog;
        let is_detached = read_at >= *self.first_read_at.get_or_insert(read_at) + MAX_BURST_TIME;
        let is_stale = is_detached && delay > MAX_STANDING_DELAY;
        self.is_overrun = is_detached && delay > 2 * MAX_STANDING_DELAY;
        let is_congested = is_congested || (is_detached && delay > MAX_STANDING_DELAY / 2);
        let (sender, message) = match Frame::decode(bytes) {
            Some(Frame::Delivery { source: sender, payload }) => (Some(sender), payload),
            _ => (None, bytes),
        };
        // Handshake messages have their own fair queue, and a response saves repeating its work.
        match Message::parse(message) {
            Some(Message::Response(_)) => return delay <= MAX_HANDSHAKE_DELAY,
            _ if is_stale => return false,
            Some(Message::Initiation(_) | Message::CookieReply(_)) => {
                return delay <= MAX_HANDSHAKE_DELAY;
            }
            Some(Message::Transport(_)) | None => {}
        }
        let (usage, cost) =
            (self.usages.entry((source, sender)).or_default(), bytes.len() + DATAGRAM_COST);
        if is_congested && *usage > MIN_HEAVY_USAGE.max(self.max_usage / 2) {
            return false;
        }
        *usage += cost;
        self.max_usage = self.max_usage.max(*usage);
        self.cost_since_halving += cost;
        if self.cost_since_halving >= HALVING_INTERVAL {
            self.usages.values_mut().for_each(|usage| *usage /= 2);
            self.usages.retain(|_, usage| *usage >= DATAGRAM_COST);
            (self.max_usage, self.cost_since_halving) = (self.max_usage / 2, 0);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const BUFFER_CAPACITY: usize = 2000;
    /// In ticks. Discarding a datagram takes one.
    const HANDLING_TIME: usize = 8;

    /// Each sender offers the given share of the receiver's capacity. Returns the share of each
    /// sender's datagrams that were handled.
    fn measure_delivery(loads: &[f64], sheds: bool) -> Vec<f64> {
        let (mut rng, mut shedder) = (StdRng::seed_from_u64(1), LoadShedder::default());
        let (mut buffer, mut counts) = (VecDeque::new(), vec![(0.0, 0.0); loads.len()]);
        let (mut datagram, mut busy_until) = ([0; 1312], 0);
        datagram[0] = 4;
        let read_at = Instant::now();
        for tick in 0..1_000_000 {
            for (sender, load) in loads.iter().enumerate() {
                if rng.random_bool(load / HANDLING_TIME as f64) {
                    match buffer.len() {
                        BUFFER_CAPACITY => counts[sender].0 += 1.0,
                        _ => buffer.push_back(sender),
                    }
                }
            }
            if let Some(sender) = buffer.pop_front_if(|_| tick >= busy_until) {
                let source = SocketAddr::from(([192, 0, 2, 1], sender as u16));
                let is_congested = sheds && buffer.len() > BUFFER_CAPACITY * 3 / 4;
                counts[sender].0 += 1.0;
                let backlog = Backlog { read_at, delay: Duration::ZERO, is_congested };
                if shedder.admit_datagram(source, &datagram, backlog) {
                    counts[sender].1 += 1.0;
                    busy_until = tick + HANDLING_TIME;
                }
            }
        }
        counts.into_iter().map(|(total, handled)| handled / total).collect()
    }

    #[test]
    fn only_a_lasting_backlog_of_old_datagrams_is_an_overrun() {
        let (mut shedder, start) = (LoadShedder::default(), Instant::now());
        let source = SocketAddr::from(([192, 0, 2, 1], 1));
        for (elapsed_ms, delay_ms, expected) in
            [(0, 5000, false), (1900, 5000, false), (2100, 1500, true), (2200, 600, false)]
        {
            let read_at = start + Duration::from_millis(elapsed_ms);
            let delay = Duration::from_millis(delay_ms);
            shedder.admit_datagram(source, &[], Backlog { read_at, delay, is_congested: true });
            assert_eq!(shedder.is_overrun(), expected, "elapsed_ms={elapsed_ms}");
        }
    }

    #[test]
    fn senders_below_their_fair_share_lose_nothing_to_two_floods() {
        let loads = [2.0, 1.0, 0.1, 0.01, 0.001];
        assert!(measure_delivery(&loads, false).iter().all(|&share| share < 0.5));
        let shares = measure_delivery(&loads, true);
        assert_eq!(shares[2..], [1.0; 3]);
        let goodput: f64 = shares.iter().zip(loads).map(|(share, load)| share * load).sum();
        assert!(goodput > 0.65, "goodput={goodput}");
    }
}
