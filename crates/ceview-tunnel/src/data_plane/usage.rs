//! Reports which services this node and its peers use (`journal/live-impact.md`).

use std::time::Instant;

use ceview_model::{NodeId, ServiceUse, UsageQuery, UsageReport};

use super::DataPlane;
use crate::HashMap;
use crate::filter::{Filter, ServiceHistory, ServiceKey};

/// The uses of the filters that the data plane has discarded.
pub(super) struct UsageArchive {
    started_at: Instant,
    peers: HashMap<NodeId, ServiceHistory>,
}

impl UsageArchive {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, peers: HashMap::default() }
    }

    pub fn record_filter(&mut self, peer_id: NodeId, filter: &Filter, now: Instant) {
        if filter.iter_uses(now).next().is_none() {
            return;
        }
        // Pruning only before the table would grow amortizes the scan.
        if self.peers.len() == self.peers.capacity() && !self.peers.contains_key(&peer_id) {
            self.peers.retain(|_, it| it.iter().any(|(_, at)| at + UsageQuery::MAX_AGE > now));
        }
        let history = self.peers.entry(peer_id).or_default();
        filter.iter_uses(now).for_each(|(key, used_at, _)| history.record_use(key, used_at));
        history.forgotten_until = history.forgotten_until.max(filter.get_forgotten_until());
    }
}

impl DataPlane {
    /// Answers `query`. Takes time in proportion to the number of all flows.
    pub fn report_usage(&self, query: &UsageQuery, now: Instant) -> UsageReport {
        let (mut uses, mut complete_from) = (Vec::new(), Some(self.usage.started_at));
        let mut add_use = |peer,
                           ServiceKey { is_inbound, protocol, port },
                           used_at,
                           is_open: bool| {
            let age_s = now.saturating_duration_since(used_at).as_secs() as u32;
            let usage =
                ServiceUse { peer, is_inbound, protocol, port, open_count: is_open.into(), age_s };
            uses.extend(query.includes(&usage).then_some(usage));
        };
        let active = self.peers.iter().map(|(&peer_id, state)| (peer_id, &state.filter));
        for (peer, filter) in active.chain(self.suspensions.iter_filters()) {
            filter.iter_uses(now).for_each(|(key, at, is_open)| add_use(peer, key, at, is_open));
            complete_from = complete_from.max(filter.get_forgotten_until());
        }
        for (&peer, history) in &self.usage.peers {
            history.iter().for_each(|(key, used_at)| add_use(peer, key, used_at, false));
            complete_from = complete_from.max(history.forgotten_until);
        }
        let get_key = |it: &ServiceUse| (it.peer, it.is_inbound, it.protocol, it.port);
        uses.sort_unstable_by_key(|it| (get_key(it), it.age_s));
        uses.dedup_by(|older, newest| {
            let is_same = get_key(older) == get_key(newest);
            newest.open_count += if is_same { older.open_count } else { 0 };
            is_same
        });
        let is_truncated = uses.len() > UsageReport::MAX_USE_COUNT;
        if is_truncated {
            uses.select_nth_unstable_by_key(UsageReport::MAX_USE_COUNT, |it| it.age_s);
            uses.truncate(UsageReport::MAX_USE_COUNT);
        }
        let coverage = now.saturating_duration_since(complete_from.unwrap_or(now));
        UsageReport { query_id: query.id, coverage, is_truncated, uses }
    }
}
