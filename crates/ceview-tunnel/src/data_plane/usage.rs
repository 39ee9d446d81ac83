//! Reports which services this node and its peers use (`journal/live-impact.md`).

use std::cmp::Reverse;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use ceview_model::{NodeId, ServiceUse, UsageQuery, UsageReport};

use super::DataPlane;
use crate::HashMap;
use crate::filter::{ConnectionTracker, ServiceHistory, ServiceKey};

/// A call visits no further peer after this many flows, so a hub forwards packets in between.
pub(super) const MAX_ENTRIES_PER_CALL: usize = 4096;

/// The query whose report is for the node's own disk.
static EXPORT_QUERY: LazyLock<Arc<UsageQuery>> = LazyLock::new(|| {
    let (services, excluded_peers) = (Vec::new(), Vec::new());
    Arc::new(UsageQuery { id: 0, max_age: UsageQuery::MAX_AGE, services, excluded_peers })
});

/// The uses of the filters that the data plane has discarded.
pub(super) struct UsageArchive {
    started_at: Instant,
    /// Before `started_at` if an earlier run has stored its uses.
    complete_from: Instant,
    pub peers: HashMap<NodeId, ServiceHistory>,
}

impl UsageArchive {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, complete_from: now, peers: HashMap::default() }
    }

    pub fn record_flows(&mut self, peer_id: NodeId, tracker: &ConnectionTracker, now: Instant) {
        if tracker.iter_uses(now).next().is_none() {
            return;
        }
        // Pruning only before the table would grow amortizes the scan.
        if self.peers.len() == self.peers.capacity() && !self.peers.contains_key(&peer_id) {
            self.peers.retain(|_, it| it.iter().any(|(_, at)| at + UsageQuery::MAX_AGE > now));
        }
        tracker.archive_flows(self.peers.entry(peer_id).or_default());
    }

    /// Moves the uses of the peers that `is_kept` rejects to [`ServiceUse::UNKNOWN_PEER`].
    pub fn retain_peers(&mut self, is_kept: impl Fn(NodeId) -> bool) {
        for (_, history) in Vec::from_iter(self.peers.extract_if(|&peer_id, _| !is_kept(peer_id))) {
            self.peers.entry(ServiceUse::UNKNOWN_PEER).or_default().merge_history(&history);
        }
    }
}

/// The queries that are not answered yet. One pass over the peers, in several calls, serves all that
/// were waiting when it began.
#[derive(Default)]
pub(super) struct UsageQueries {
    waiting: Vec<Arc<UsageQuery>>,
    pass: Option<UsagePass>,
    reports: Vec<UsageReport>,
    export: Option<UsageReport>,
    /// In the past while `waiting` or `pass` has a query.
    pub due_at: Option<Instant>,
}

impl UsageQueries {
    fn is_idle(&self) -> bool {
        self.reports.is_empty() && self.export.is_none() && self.due_at.is_none()
    }
}

struct UsagePass {
    remaining: Vec<NodeId>,
    reports: Vec<(Arc<UsageQuery>, UsageReport)>,
    complete_from: Instant,
}

impl UsagePass {
    /// Adds one peer's uses to each report. Returns the number of entries that it visited.
    fn record_peer(
        &mut self,
        peer: NodeId,
        entries: impl Iterator<Item = (ServiceKey, Instant, bool)>,
        open_counts: &mut HashMap<(bool, u8, u16, u32), u32>,
        now: Instant,
    ) -> usize {
        let mut entry_count = 1;
        for (ServiceKey { is_inbound, protocol, port }, used_at, is_open) in entries {
            let age_s = now.saturating_duration_since(used_at).as_secs() as u32;
            *open_counts.entry((is_inbound, protocol, port, age_s)).or_default() +=
                u32::from(is_open);
            entry_count += 1;
        }
        let to_use = |((is_inbound, protocol, port, age_s), open_count)| ServiceUse {
            peer,
            is_inbound,
            protocol,
            port,
            open_count,
            age_s,
        };
        let mut uses: Vec<_> = open_counts.drain().map(to_use).collect();
        let get_key = |it: &ServiceUse| (it.is_inbound, it.protocol, it.port);
        uses.sort_unstable_by_key(|it| (get_key(it), it.age_s));
        for (query, report) in &mut self.reports {
            for service in uses.chunk_by(|first, second| get_key(first) == get_key(second)) {
                let included = service.iter().copied().filter(|usage| query.includes(usage));
                report.uses.extend(included.reduce(|newest, older| ServiceUse {
                    open_count: newest.open_count + older.open_count,
                    ..newest
                }));
            }
            if report.uses.len() > 2 * UsageReport::MAX_USE_COUNT {
                truncate_report(report);
            }
        }
        entry_count + uses.len() * self.reports.len()
    }
}

fn truncate_report(report: &mut UsageReport) {
    if report.uses.len() > UsageReport::MAX_USE_COUNT {
        report.uses.select_nth_unstable_by_key(UsageReport::MAX_USE_COUNT, |it| it.age_s);
        report.uses.truncate(UsageReport::MAX_USE_COUNT);
        report.is_truncated = true;
    }
}

impl DataPlane {
    /// Starts the answer to `query`. A node with few flows has it at once, and a hub after some
    /// calls of [`Self::handle_timeout`].
    pub fn start_usage_query(&mut self, query: Arc<UsageQuery>, now: Instant) {
        let queries = self.usage_queries.get_or_insert_default();
        queries.waiting.push(query);
        if queries.due_at.replace(now).is_none() {
            self.scan_usage(now);
        }
    }

    pub fn poll_usage_report(&mut self) -> Option<UsageReport> {
        let report = self.usage_queries.as_mut()?.reports.pop();
        self.usage_queries.take_if(|queries| queries.is_idle());
        report
    }

    /// Starts a report of every use, for [`Self::restore_usage`] in the next run. A cancellation drops it.
    pub fn start_usage_export(&mut self, now: Instant) {
        self.start_usage_query(EXPORT_QUERY.clone(), now);
    }

    pub fn poll_usage_export(&mut self) -> Option<UsageReport> {
        let report = self.usage_queries.as_mut()?.export.take();
        self.usage_queries.take_if(|queries| queries.is_idle());
        report
    }

    /// Adds the uses of an earlier run, whose ages and coverage count from `now`.
    pub fn restore_usage(&mut self, report: &UsageReport, now: Instant) {
        let mut coverage = report.coverage;
        for &ServiceUse { peer, is_inbound, protocol, port, age_s, .. } in &report.uses {
            let age = Duration::from_secs(age_s.into());
            let (key, history) = (
                ServiceKey { is_inbound, protocol, port },
                self.usage.peers.entry(peer).or_default(),
            );
            match now.checked_sub(age) {
                Some(used_at) => history.record_use(key, used_at),
                None => coverage = coverage.min(age),
            }
        }
        self.usage.complete_from = now.checked_sub(coverage).unwrap_or(self.usage.complete_from);
    }

    pub fn cancel_usage_queries(&mut self) {
        self.usage_queries = None;
    }

    /// Visits the next peers of the current pass, or of a new one.
    pub(super) fn scan_usage(&mut self, now: Instant) {
        let Self { usage_queries: Some(queries), peers, suspensions, usage: archive, .. } = self
        else {
            return;
        };
        if queries.due_at.is_none() {
            return;
        }
        let pass = queries.pass.get_or_insert_with(|| {
            // A peer's filter can move between the three tables during the pass.
            let suspended = suspensions.iter_trackers().map(|(peer_id, _)| peer_id);
            let mut remaining: Vec<_> =
                peers.keys().chain(archive.peers.keys()).copied().chain(suspended).collect();
            remaining.sort_unstable_by_key(|&peer_id| Reverse(peer_id));
            remaining.dedup();
            let reports = queries.waiting.drain(..).map(|query| {
                let report = UsageReport { query_id: query.id, ..UsageReport::default() };
                (query, report)
            });
            UsagePass {
                remaining,
                reports: reports.collect(),
                complete_from: archive.complete_from,
            }
        });
        let (mut entry_count, mut open_counts) =
            (0, HashMap::with_hasher(self.shared.hasher.clone()));
        while let Some(peer_id) = pass.remaining.pop_if(|_| entry_count < MAX_ENTRIES_PER_CALL) {
            let trackers = [
                peers.get(&peer_id).map(|it| &it.filter.tracker),
                suspensions.get_tracker(peer_id),
            ];
            let (trackers, history) = (trackers.into_iter().flatten(), archive.peers.get(&peer_id));
            let forgotten_until =
                (trackers.clone().filter_map(ConnectionTracker::get_forgotten_until))
                    .chain(history.and_then(|it| it.forgotten_until));
            pass.complete_from = forgotten_until.fold(pass.complete_from, Instant::max);
            let archived = history.into_iter().flat_map(ServiceHistory::iter);
            let entries = (trackers.flat_map(|it| it.iter_uses(now)))
                .chain(archived.map(|(key, used_at)| (key, used_at, false)));
            entry_count += pass.record_peer(peer_id, entries, &mut open_counts, now);
        }
        if let Some(pass) = queries.pass.take_if(|pass| pass.remaining.is_empty()) {
            for (query, mut report) in pass.reports {
                truncate_report(&mut report);
                report.coverage = now.saturating_duration_since(pass.complete_from);
                report.uptime = Some(now.saturating_duration_since(archive.started_at));
                match Arc::ptr_eq(&query, &EXPORT_QUERY) {
                    true => queries.export = Some(report),
                    false => queries.reports.push(report),
                }
            }
            queries.due_at.take_if(|_| queries.waiting.is_empty());
        }
    }
}
