//! Orders the Diffie-Hellman work of one node (R13, `journal/handshake-pacing.md`).
//!
//! Responses come first, so the rate at which a node initiates follows the rate at which it
//! completes handshakes. The other lanes take turns, so none can starve another.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ceview_model::{NodeId, WireguardKey};
use foldhash::fast::FixedState;

use crate::engine::{HandshakeResponse, InitiationDigest, OpenedInitiation, SealedInitiation};
use crate::transport::Path;
use crate::{HashMap, HashSet};

/// An initiator has given up on an initiation of this age.
const INITIATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Under a backlog, an initiation that has waited this long gives way to newer ones, which
/// retransmissions keep supplying. A queue that is deeper in time answers only initiations whose
/// senders have given up, and then completes no handshake at all.
const MAX_BACKLOG_DELAY: Duration = Duration::from_secs(1);
const MIN_BACKLOG: usize = 8;

/// Up to this backlog, every source counts as known, which saves building the set of sources.
const UNCLASSIFIED_BACKLOG: usize = 64;
const MAX_KNOWN_SOURCE_BACKLOG: usize = 32_768;
const MAX_UNKNOWN_SOURCE_BACKLOG: usize = 1024;
const MAX_BACKLOG_PER_SOURCE: u8 = 4;
const MAX_EARLY_COUNT: usize = 1024;
const KNOWN_SOURCES_MAX_AGE: Duration = Duration::from_secs(2);

pub(crate) struct Received<T> {
    pub path: Path,
    pub digest: InitiationDigest,
    pub expires_at: Instant,
    pub initiation: T,
}

pub(crate) struct QueuedResponse {
    pub peer_id: NodeId,
    pub path: Path,
    pub sender_index: u32,
    pub message: HandshakeResponse,
}

/// Whether traffic waits for an initiation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    Urgent,
    Background,
}

pub(crate) enum Job {
    AcceptResponse(QueuedResponse),
    OpenInitiation(Received<Box<SealedInitiation>>),
    AnswerInitiation(Received<OpenedInitiation>),
    Initiate(NodeId, Priority),
}

#[derive(Clone, Copy)]
enum Lane {
    KnownSource,
    Urgent,
    Background,
    UnknownSource,
}

const LANES: [Lane; 4] = [Lane::KnownSource, Lane::Urgent, Lane::Background, Lane::UnknownSource];

pub(crate) struct HandshakeQueue {
    /// Bounded by the sessions, each of which queues a few responses at most.
    responses: VecDeque<QueuedResponse>,
    /// Indexed by `Lane`. A tunnel has at most one `Job::Initiate` of each priority.
    lanes: [VecDeque<Job>; LANES.len()],
    next_lane: usize,
    /// Authentic initiations from keys that are not in the view yet, oldest first.
    early: VecDeque<Received<OpenedInitiation>>,
    /// The initiations in `lanes` and `early`.
    digests: HashSet<InitiationDigest>,
    backlog_by_source: HashMap<Path, u8>,
    known_sources: HashSet<Path>,
    known_sources_expire_at: Option<Instant>,
}

impl HandshakeQueue {
    pub fn new(hasher: &FixedState) -> Self {
        Self {
            responses: VecDeque::new(),
            lanes: Default::default(),
            next_lane: 0,
            early: VecDeque::new(),
            digests: HashSet::with_hasher(hasher.clone()),
            backlog_by_source: HashMap::with_hasher(hasher.clone()),
            known_sources: HashSet::with_hasher(hasher.clone()),
            known_sources_expire_at: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.responses.is_empty() && self.lanes.iter().all(VecDeque::is_empty)
    }

    /// Returns whether a peer's initiation or response is queued.
    pub fn has_received(&self) -> bool {
        let lanes = [Lane::KnownSource, Lane::UnknownSource];
        !self.responses.is_empty()
            || lanes.iter().any(|&lane| !self.lanes[lane as usize].is_empty())
    }

    pub fn push_response(&mut self, response: QueuedResponse) {
        self.responses.push_back(response);
    }

    pub fn push_initiate(&mut self, peer_id: NodeId, priority: Priority) {
        let lane = if priority == Priority::Urgent { Lane::Urgent } else { Lane::Background };
        self.lanes[lane as usize].push_back(Job::Initiate(peer_id, priority));
    }

    /// Queues an initiation unless it is queued already. Returns false if there is no room.
    /// `is_authenticated` tells that a trusted relay has verified the sender.
    /// `list_known_sources` is called only under a backlog, and at most every few seconds.
    pub fn push_initiation<I: Iterator<Item = Path>>(
        &mut self,
        path: Path,
        is_authenticated: bool,
        digest: InitiationDigest,
        initiation: Box<SealedInitiation>,
        now: Instant,
        list_known_sources: impl FnOnce() -> I,
    ) -> bool {
        if self.digests.contains(&digest) {
            return true;
        }
        let is_known = is_authenticated || self.is_known_source(path, now, list_known_sources);
        let (lane, max_backlog) = if is_known {
            (Lane::KnownSource, MAX_KNOWN_SOURCE_BACKLOG)
        } else {
            (Lane::UnknownSource, MAX_UNKNOWN_SOURCE_BACKLOG)
        };
        let lane = &mut self.lanes[lane as usize];
        if lane.len() >= max_backlog {
            return false;
        }
        let source_backlog = self.backlog_by_source.entry(path).or_default();
        if *source_backlog >= MAX_BACKLOG_PER_SOURCE {
            return false;
        }
        *source_backlog += 1;
        self.digests.insert(digest);
        let expires_at = now + INITIATION_TIMEOUT;
        lane.push_back(Job::OpenInitiation(Received { path, digest, expires_at, initiation }));
        true
    }

    /// Removes the initiations that have waited for `MAX_BACKLOG_DELAY`, and returns their number.
    pub fn shed_backlog(&mut self, now: Instant) -> usize {
        let is_stale = |job: &mut Job| {
            matches!(job, Job::OpenInitiation(received)
                if received.expires_at + MAX_BACKLOG_DELAY <= now + INITIATION_TIMEOUT)
        };
        let mut shed_count = 0;
        for lane in [Lane::KnownSource, Lane::UnknownSource].map(|lane| lane as usize) {
            while self.lanes[lane].len() > MIN_BACKLOG
                && let Some(job) = self.lanes[lane].pop_front_if(is_stale)
            {
                self.forget_job(&job);
                shed_count += 1;
            }
        }
        shed_count
    }

    pub fn pop_job(&mut self) -> Option<Job> {
        if let Some(response) = self.responses.pop_front() {
            return Some(Job::AcceptResponse(response));
        }
        let job = (0..LANES.len()).find_map(|_| {
            self.next_lane = (self.next_lane + 1) % LANES.len();
            self.lanes[self.next_lane].pop_front()
        })?;
        self.forget_job(&job);
        Some(job)
    }

    fn forget_job(&mut self, job: &Job) {
        match job {
            Job::OpenInitiation(Received { path, digest, .. }) => {
                self.digests.remove(digest);
                if let Some(backlog @ 2..) = self.backlog_by_source.remove(path) {
                    self.backlog_by_source.insert(*path, backlog - 1);
                }
            }
            Job::AnswerInitiation(received) => drop(self.digests.remove(&received.digest)),
            Job::AcceptResponse(_) | Job::Initiate(..) => {}
        }
    }

    /// Keeps an initiation until its key is known or it expires (R2). Returns whether that evicted
    /// an older one.
    pub fn hold_early(&mut self, received: Received<OpenedInitiation>) -> bool {
        self.digests.insert(received.digest);
        self.early.push_back(received);
        let evicted = (self.early.len() > MAX_EARLY_COUNT).then(|| self.early.pop_front());
        evicted.flatten().is_some_and(|received| self.digests.remove(&received.digest))
    }

    /// Queues the early initiations whose sender satisfies `is_known`.
    pub fn release_early(&mut self, is_known: impl Fn(WireguardKey) -> bool) {
        for received in std::mem::take(&mut self.early) {
            if is_known(received.initiation.keys.remote) {
                self.lanes[Lane::KnownSource as usize].push_back(Job::AnswerInitiation(received));
            } else {
                self.early.push_back(received);
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.early.front().map(|received| received.expires_at)
    }

    /// Returns the number of early initiations that it removed.
    pub fn remove_expired(&mut self, now: Instant) -> usize {
        let length = self.early.len();
        while let Some(received) = self.early.pop_front_if(|received| received.expires_at <= now) {
            self.digests.remove(&received.digest);
        }
        length - self.early.len()
    }

    fn is_known_source<I: Iterator<Item = Path>>(
        &mut self,
        path: Path,
        now: Instant,
        list_known_sources: impl FnOnce() -> I,
    ) -> bool {
        if self.lanes[Lane::KnownSource as usize].len() < UNCLASSIFIED_BACKLOG {
            return true;
        }
        if self.known_sources_expire_at.is_none_or(|expires_at| expires_at <= now) {
            self.known_sources_expire_at = Some(now + KNOWN_SOURCES_MAX_AGE);
            self.known_sources.clear();
            self.known_sources.extend(list_known_sources());
        }
        self.known_sources.contains(&path)
    }
}
