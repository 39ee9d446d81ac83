//! The proxies that a node has been offered, and how long it avoids those that failed it (R30).

use std::time::{Duration, Instant};

use ceview_model::ProxyCandidate;

use super::DialTarget;

/// How long a proxy is avoided after a failure that may have been the controllers'.
const MIN_AVOIDANCE: Duration = Duration::from_secs(5);
/// Each attempt on a metered link costs a dial.
const MAX_AVOIDANCE: Duration = Duration::from_secs(600);
const MAX_METERED_AVOIDANCE: Duration = Duration::from_secs(6 * 3600);
/// A proxy closes its sessions when it changes controllers, which an upgrade of five can cause this
/// often.
const MAX_EXCUSED_CLOSE_COUNT: u32 = 5;
/// A proxy that leaves the offer and returns keeps its failures, for this many proxies.
const MAX_WITHDRAWN_COUNT: usize = 8;

/// Each further proxy joins the race of a dial this much later.
const FALLBACK_DELAY: Duration = Duration::from_millis(100);

pub(super) fn list_staggered_targets(addresses: impl Iterator<Item = String>) -> Vec<DialTarget> {
    let build_target = |(index, address)| DialTarget { address, delay: FALLBACK_DELAY * index };
    (0..).zip(addresses).map(build_target).collect()
}

struct Entry {
    candidate: ProxyCandidate,
    failure_count: u32,
    close_count: u32,
    avoided_until: Option<Instant>,
}

impl Entry {
    /// `is_local` can differ between two offers of one proxy, because it follows the node's route.
    fn is_for(&self, proxy: ProxyCandidate) -> bool {
        (self.candidate.node_id, self.candidate.address) == (proxy.node_id, proxy.address)
    }
}

#[derive(Default)]
pub(super) struct ProxySelector {
    entries: Vec<Entry>,
    /// The proxies of earlier offers, the latest first.
    withdrawn: Vec<Entry>,
    /// The earliest time at which the node leaves a working connection for a proxy.
    moves_at: Option<Instant>,
}

impl ProxySelector {
    pub fn set_candidates(&mut self, candidates: &[ProxyCandidate]) {
        let previous = &mut self.withdrawn;
        previous.splice(..0, self.entries.drain(..));
        self.entries.extend(candidates.iter().map(|&candidate| {
            let index = previous.iter().position(|entry| entry.is_for(candidate));
            let new_entry =
                Entry { candidate, failure_count: 0, close_count: 0, avoided_until: None };
            index.map_or(new_entry, |index| Entry { candidate, ..previous.remove(index) })
        }));
        previous.truncate(MAX_WITHDRAWN_COUNT);
    }

    pub fn postpone_move(&mut self, time: Instant) {
        self.moves_at = self.moves_at.max(Some(time));
    }

    /// Lists the proxies that are not avoided, and that are better than `current`.
    pub fn list_usable(
        &self,
        current: Option<ProxyCandidate>,
        now: Instant,
    ) -> Vec<ProxyCandidate> {
        let entries = self.iter_better(current).filter(|entry| entry.avoided_until <= Some(now));
        entries.map(|entry| entry.candidate).collect()
    }

    fn find_entry(&mut self, proxy: ProxyCandidate) -> Option<&mut Entry> {
        self.entries.iter_mut().find(|it| it.is_for(proxy))
    }

    pub fn has_candidates(&self) -> bool {
        !self.entries.is_empty()
    }

    /// Returns the first time from `earliest` at which [`Self::list_usable`] has a result.
    pub fn get_usable_time(
        &self,
        current: Option<ProxyCandidate>,
        earliest: Instant,
    ) -> Option<Instant> {
        self.iter_better(current).map(|entry| entry.avoided_until).min()?.max(Some(earliest))
    }

    /// Ends the avoidance of the first proxy that has never been at fault, because the controllers
    /// have failed too. When they return, the node then needs no direct connection.
    pub fn excuse_first_proxy(&mut self) {
        let entry = self.entries.iter_mut().find(|entry| entry.failure_count == 0);
        entry.into_iter().for_each(|entry| entry.avoided_until = None);
    }

    /// Returns when a node with a working connection through `current` moves to a better proxy.
    pub fn get_move_time(&self, current: Option<ProxyCandidate>) -> Option<Instant> {
        self.iter_better(current).map(|entry| entry.avoided_until).min()?.max(self.moves_at)
    }

    /// `is_at_fault` says that the controllers were known to work, so the avoidance grows.
    pub fn record_failure(
        &mut self,
        proxy: ProxyCandidate,
        is_at_fault: bool,
        is_metered: bool,
        now: Instant,
    ) {
        let Some(entry) = self.find_entry(proxy) else { return };
        entry.failure_count +=
            u32::from(is_at_fault || entry.close_count > MAX_EXCUSED_CLOSE_COUNT);
        let limit = if is_metered { MAX_METERED_AVOIDANCE } else { MAX_AVOIDANCE };
        let duration = (MIN_AVOIDANCE * (1 << entry.failure_count.min(13))).min(limit);
        entry.avoided_until = Some(now + duration);
    }

    /// Counts a session that has ended, and returns whether `proxy` has ended too many.
    pub fn record_close(&mut self, proxy: ProxyCandidate) -> bool {
        self.find_entry(proxy).is_some_and(|entry| {
            entry.close_count += 1;
            entry.close_count > MAX_EXCUSED_CLOSE_COUNT
        })
    }

    /// Forgets the failures of a proxy that has served the node for longer than it was avoided.
    pub fn record_service(&mut self, proxy: ProxyCandidate, duration: Duration) {
        let entry = self.find_entry(proxy);
        if let Some(entry) = entry.filter(|_| duration >= MAX_AVOIDANCE) {
            (entry.failure_count, entry.close_count) = (0, 0);
        }
    }

    fn iter_better(&self, current: Option<ProxyCandidate>) -> impl Iterator<Item = &Entry> {
        let is_better = move |entry: &&Entry| {
            current.is_none_or(|it| {
                entry.candidate.is_local && !it.is_local && entry.candidate.node_id != it.node_id
            })
        };
        self.entries.iter().filter(is_better)
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::NodeId;

    use super::*;

    #[test]
    fn a_proxy_stays_avoided_when_it_is_offered_again_with_another_locality() {
        let (mut selector, now) = (ProxySelector::default(), Instant::now());
        let address = "192.0.2.1:7200".parse().unwrap();
        let [local, remote] =
            [true, false].map(|is_local| ProxyCandidate { node_id: NodeId(1), address, is_local });
        selector.set_candidates(&[local]);
        selector.record_failure(local, true, false, now);
        selector.set_candidates(&[remote]);
        assert_eq!(selector.list_usable(None, now), []);
        assert_eq!(selector.list_usable(None, now + MAX_AVOIDANCE), [remote]);
    }
}
