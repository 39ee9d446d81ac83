//! Whether a device answers its gateway, for `ceview trace` and `ceview doctor --node`.

use std::time::{Duration, Instant};

use super::ARP_WAIT;
use super::device::{Device, LastHop};

/// A stock client sends a keepalive every 25 s.
const MAX_CLIENT_SILENCE: Duration = Duration::from_secs(35);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

impl Device {
    /// Asks a LAN host for an ARP reply. Returns what [`Self::check_last_hop`] would without waiting.
    pub fn start_last_hop_check(&self) -> (Option<u64>, bool) {
        if let LastHop::Lan(neighbor) = &self.last_hop {
            neighbor.expedite_request();
        }
        self.read_last_hop(Instant::now())
    }

    /// Returns the milliseconds since the device was last heard, and whether it is silent. A LAN host
    /// is silent if it has sent no ARP packet `since` that time.
    pub async fn check_last_hop(&self, since: Instant) -> (Option<u64>, bool) {
        self.start_last_hop_check();
        while matches!(self.last_hop, LastHop::Lan(_))
            && self.read_last_hop(since).1
            && since.elapsed() < ARP_WAIT
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.read_last_hop(since)
    }

    fn read_last_hop(&self, since: Instant) -> (Option<u64>, bool) {
        let (seen_at, max_silence) = match &self.last_hop {
            LastHop::Lan(neighbor) => (neighbor.probe(), None),
            LastHop::Client(client, _) => {
                (client.tunnel.lock().received_at, Some(MAX_CLIENT_SILENCE))
            }
        };
        let is_silent = seen_at.is_none_or(|time| time + max_silence.unwrap_or_default() < since);
        (seen_at.map(|time| time.elapsed().as_millis() as u64), is_silent)
    }
}
