//! Decides which received initiations get CPU time, and in which order.
//!
//! Anyone who knows a public key can send initiations, from any source address. Under a backlog a
//! sender therefore has to prove its address with a cookie, and the proven sources take turns. No
//! source has a fixed rate limit, so a site behind one NAT gets all the time that others leave.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv6Addr};
use std::time::{Duration, Instant};

use ceview_model::WireguardKey;
use ceview_wireguard::Initiation;
use foldhash::fast::FixedState;

use crate::path::Path;
use crate::{HashMap, HashSet};

/// An answer has to be computed within this time of the initiation's newest copy. The initiator
/// waits 4 s for the last copy, which leaves 1 s for the socket and the network.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// Under a backlog, an initiation is discarded if it has not been retransmitted for this long.
/// Otherwise a deep queue would answer only senders that have given up, and complete no handshake.
const BACKLOG_TIMEOUT: Duration = Duration::from_millis(1500);
const MIN_BACKLOG: usize = 8;

/// One more initiation without proof makes the node demand cookies for `COOKIE_DEMAND_TIME`.
const MAX_UNPROVEN_BACKLOG: usize = 64;
const COOKIE_DEMAND_TIME: Duration = Duration::from_secs(1);

/// Up to this backlog of a network, its peers need no queues of their own, which saves listing them.
const SHARED_NETWORK_BACKLOG: usize = 16;
const MAX_NETWORK_BACKLOG: usize = 1024;
const MAX_PEER_BACKLOG: usize = 4;
/// Beyond it only peers are admitted.
const MAX_BACKLOG: usize = 32_768;
const PEER_PATHS_MAX_AGE: Duration = Duration::from_secs(2);

/// Equal for the retransmissions of one initiation.
pub(crate) type InitiationDigest = [u8; 16];

/// An initiation with a valid MAC1, whose sender is unknown.
pub(crate) struct ReceivedInitiation {
    pub path: Path,
    pub digest: InitiationDigest,
    pub local_key: WireguardKey,
    pub message: Initiation,
}

/// Why the path of an initiation is not forged.
#[derive(Clone, Copy)]
pub(crate) enum SourceProof {
    Cookie,
    /// A cookie that a relay has delivered to the sender, which it has authenticated.
    Relay,
}

pub(crate) enum Admission {
    Queued,
    NeedsCookie,
    Refused,
}

/// The senders that share one queue.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Group {
    Unproven,
    /// An IPv4 address or an IPv6 /64.
    Network(IpAddr),
    /// A path that a peer has published or uses. A flood from its own network does not delay it.
    Peer(Path),
}

impl Group {
    fn for_network(path: Path) -> Self {
        Self::Network(match path.get_next_hop().ip() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address @ IpAddr::V4(_) => address,
        })
    }
}

pub(crate) struct InitiationQueue {
    /// No queue is empty.
    queues: HashMap<Group, VecDeque<Box<ReceivedInitiation>>>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<Group>,
    backlog: usize,
    /// When the newest copy of each initiation arrived, from its admission to `forget_digest`.
    arrivals: HashMap<InitiationDigest, Instant>,
    demands_cookies_until: Option<Instant>,
    /// With the instant at which the set expires.
    peer_paths: Option<(HashSet<Path>, Instant)>,
}

impl InitiationQueue {
    pub fn new(hasher: &FixedState) -> Self {
        Self {
            queues: HashMap::with_hasher(hasher.clone()),
            turns: VecDeque::new(),
            backlog: 0,
            arrivals: HashMap::with_hasher(hasher.clone()),
            demands_cookies_until: None,
            peer_paths: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.backlog == 0
    }

    /// `list_peer_paths` is called only under a backlog, and at most every few seconds.
    pub fn admit_initiation<Paths: Iterator<Item = Path>>(
        &mut self,
        received: ReceivedInitiation,
        proof: Option<SourceProof>,
        now: Instant,
        list_peer_paths: impl FnOnce() -> Paths,
    ) -> Admission {
        if let Some(arrived_at) = self.arrivals.get_mut(&received.digest) {
            *arrived_at = now;
            return Admission::Queued;
        }
        let (path, network) = (received.path, Group::for_network(received.path));
        let is_full = self.backlog >= MAX_BACKLOG;
        let is_contended = is_full || self.get_backlog(network) >= SHARED_NETWORK_BACKLOG;
        let (group, max_backlog) = match proof {
            None if self.demands_cookies(now) => return Admission::NeedsCookie,
            None => (Group::Unproven, MAX_UNPROVEN_BACKLOG),
            Some(SourceProof::Cookie)
                if !(is_contended && self.is_peer_path(path, now, list_peer_paths)) =>
            {
                (network, if is_full { 0 } else { MAX_NETWORK_BACKLOG })
            }
            Some(SourceProof::Cookie | SourceProof::Relay) => (Group::Peer(path), MAX_PEER_BACKLOG),
        };
        match self.get_backlog(group) {
            backlog if backlog >= max_backlog => return Admission::Refused,
            0 => self.turns.push_back(group),
            _ => {}
        }
        self.arrivals.insert(received.digest, now);
        self.queues.entry(group).or_default().push_back(Box::new(received));
        self.backlog += 1;
        Admission::Queued
    }

    /// Removes the next initiation, and unless it has timed out, returns it with the deadline of
    /// its answer.
    pub fn pop_initiation(&mut self, now: Instant) -> Option<(Box<ReceivedInitiation>, Instant)> {
        let group = self.turns.pop_front()?;
        let mut queue = self.queues.remove(&group)?;
        let received = queue.pop_front()?;
        if !queue.is_empty() {
            self.queues.insert(group, queue);
            self.turns.push_back(group);
        }
        self.backlog -= 1;
        let timeout = if self.backlog < MIN_BACKLOG { ANSWER_TIMEOUT } else { BACKLOG_TIMEOUT };
        let arrived_at = self.arrivals[&received.digest];
        if arrived_at + timeout <= now {
            self.forget_digest(received.digest, now);
            return None;
        }
        Some((received, arrived_at + ANSWER_TIMEOUT))
    }

    /// Ends the time in which copies of a popped initiation are ignored.
    pub fn forget_digest(&mut self, digest: InitiationDigest, now: Instant) {
        self.arrivals.remove(&digest);
        if self.arrivals.is_empty() {
            self.arrivals.shrink_to_fit();
            self.queues.shrink_to_fit();
            self.turns.shrink_to_fit();
            self.peer_paths.take_if(|(_, expires_at)| *expires_at <= now);
        }
    }

    fn get_backlog(&self, group: Group) -> usize {
        self.queues.get(&group).map_or(0, VecDeque::len)
    }

    fn demands_cookies(&mut self, now: Instant) -> bool {
        if self.get_backlog(Group::Unproven) >= MAX_UNPROVEN_BACKLOG {
            self.demands_cookies_until = Some(now + COOKIE_DEMAND_TIME);
        }
        self.demands_cookies_until.is_some_and(|until| now < until)
    }

    fn is_peer_path<Paths: Iterator<Item = Path>>(
        &mut self,
        path: Path,
        now: Instant,
        list_peer_paths: impl FnOnce() -> Paths,
    ) -> bool {
        self.peer_paths.take_if(|(_, expires_at)| *expires_at <= now);
        let (paths, _) = self.peer_paths.get_or_insert_with(|| {
            let mut paths = HashSet::with_hasher(self.queues.hasher().clone());
            paths.extend(list_peer_paths());
            (paths, now + PEER_PATHS_MAX_AGE)
        });
        paths.contains(&path)
    }
}
