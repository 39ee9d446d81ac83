//! The flows with one peer. Flows can share their ports and differ only in addresses (R16).

use std::time::{Duration, Instant};

use foldhash::fast::FixedState;
use smallvec::SmallVec;

use super::flow::{Flow, FlowPorts};
use super::history::ServiceHistory;
use crate::HashMap;

/// The shortest and the longest time between two scans for expired entries.
const SWEEP_INTERVAL_RANGE: (Duration, Duration) =
    (Duration::from_secs(60), Duration::from_secs(600));

/// Bounds a lookup. The addresses that two nodes have over three renumbers make this many pairs.
const MAX_FLOWS_PER_PORTS: usize = 16;

/// What the node's flow store has yet to learn about one entry.
pub(super) enum FlowChange {
    Updated(Flow),
    /// The entry has left the table before its record expired.
    Removed(Flow),
    /// The entry of an established TCP connection has expired or was evicted.
    Untracked(Flow),
}

/// What remains of the flows that have left a table.
#[derive(Default)]
struct FormerFlows {
    history: Option<Box<ServiceHistory>>,
    changes: Vec<(FlowPorts, FlowChange)>,
}

impl FormerFlows {
    /// Removes those of `flows` that `is_kept` rejects, and records them.
    fn retain_flows(
        &mut self,
        flows: &mut SmallVec<[Flow; 1]>,
        ports: FlowPorts,
        now: Instant,
        mut is_kept: impl FnMut(&mut Flow) -> bool,
    ) {
        flows.retain(|flow| {
            let is_kept = is_kept(flow);
            if !is_kept {
                self.history.get_or_insert_default().record_flow(ports, flow);
                if flow.recorded_until > Some(now) {
                    self.changes.push((ports, FlowChange::Removed(flow.clone())));
                }
            }
            is_kept
        });
    }
}

pub(super) struct FlowTable {
    /// Each list has the newest flow first, and is never empty.
    flows: HashMap<FlowPorts, SmallVec<[Flow; 1]>>,
    flow_count: usize,
    next_sweep_at: Option<Instant>,
    former: FormerFlows,
}

impl FlowTable {
    pub fn new(hasher: FixedState) -> Self {
        Self {
            flows: HashMap::with_hasher(hasher),
            flow_count: 0,
            next_sweep_at: None,
            former: FormerFlows::default(),
        }
    }

    pub fn history(&self) -> Option<&ServiceHistory> {
        self.former.history.as_deref()
    }

    pub fn len(&self) -> usize {
        self.flow_count
    }

    /// Returns the flows on `ports`, newest first. They can be expired.
    pub fn get(&self, ports: FlowPorts) -> &[Flow] {
        self.flows.get(&ports).map_or(&[], SmallVec::as_slice)
    }

    pub fn get_mut(&mut self, ports: FlowPorts) -> &mut [Flow] {
        self.flows.get_mut(&ports).map_or(&mut [], SmallVec::as_mut_slice)
    }

    pub fn iter(&self) -> impl Iterator<Item = (FlowPorts, &Flow)> {
        self.flows.iter().flat_map(|(&ports, flows)| flows.iter().map(move |flow| (ports, flow)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (FlowPorts, &mut Flow)> {
        let lists = self.flows.iter_mut();
        lists.flat_map(|(&ports, flows)| flows.iter_mut().map(move |flow| (ports, flow)))
    }

    /// Adds `flow` in place of those on `ports` that satisfy `is_replaced`. A table that has
    /// `max_flow_count` entries evicts some first.
    pub fn insert(
        &mut self,
        ports: FlowPorts,
        flow: Flow,
        is_replaced: impl Fn(&Flow) -> bool,
        max_flow_count: usize,
        now: Instant,
    ) {
        if self.flow_count >= max_flow_count {
            self.evict_flows(now);
        }
        let flows = self.flows.entry(ports).or_default();
        self.flow_count -= flows.len();
        let mut kept_count = 0;
        self.former.retain_flows(flows, ports, now, |other| {
            let is_kept = other.expires_at > now && !is_replaced(other);
            kept_count += usize::from(is_kept);
            is_kept && kept_count < MAX_FLOWS_PER_PORTS
        });
        flows.insert(0, flow);
        self.flow_count += flows.len();
        self.next_sweep_at.get_or_insert(now + SWEEP_INTERVAL_RANGE.0);
    }

    pub fn retain(&mut self, now: Instant, mut is_kept: impl FnMut(FlowPorts, &Flow) -> bool) {
        self.flow_count = 0;
        self.flows.retain(|&ports, flows| {
            self.former.retain_flows(flows, ports, now, |flow| is_kept(ports, flow));
            self.flow_count += flows.len();
            !flows.is_empty()
        });
    }

    /// Like [`Self::retain`], for entries whose applications are not told.
    fn forget_flows(&mut self, now: Instant, mut is_kept: impl FnMut(&Flow) -> bool) {
        let mut untracked = Vec::new();
        self.retain(now, |ports, flow| {
            let is_kept = is_kept(flow);
            if !is_kept && flow.may_be_connected() {
                untracked.push((ports, FlowChange::Untracked(flow.clone())));
            }
            is_kept
        });
        self.former.changes.append(&mut untracked);
    }

    /// Queues a record of the flow at `index` on `ports`, if it needs one.
    pub fn update_record(&mut self, ports: FlowPorts, index: usize, now: Instant) {
        let flow = &mut self.get_mut(ports)[index];
        if flow.needs_record(ports.protocol, now) {
            flow.recorded_until = Some(flow.expires_at);
            let change = FlowChange::Updated(flow.clone());
            self.former.changes.push((ports, change));
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.former.changes.is_empty()
    }

    pub fn take_changes(&mut self) -> Vec<(FlowPorts, FlowChange)> {
        std::mem::take(&mut self.former.changes)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_sweep_at
    }

    pub fn remove_expired(&mut self, now: Instant) {
        if self.next_sweep_at.is_none_or(|next_sweep_at| next_sweep_at > now) {
            return;
        }
        self.forget_flows(now, |flow| flow.expires_at > now);
        self.flows.shrink_to(2 * self.flows.len());
        let (min_interval, max_interval) = SWEEP_INTERVAL_RANGE;
        let first_expiry = self.iter().map(|(_, flow)| flow.expires_at).min();
        self.next_sweep_at =
            first_expiry.map(|at| at.clamp(now + min_interval, now + max_interval));
    }

    /// Removes the eighth of the entries that would expire first, which amortizes the scan.
    /// Established TCP connections have the longest timeout, so they go last.
    fn evict_flows(&mut self, now: Instant) {
        let mut expiries: Vec<_> = self.iter().map(|(_, flow)| flow.expires_at).collect();
        let (evicted, &mut threshold, _) = expiries.select_nth_unstable(self.flow_count / 8);
        let mut ties = evicted.iter().filter(|&&expires_at| expires_at == threshold);
        self.forget_flows(now, |flow| {
            flow.expires_at > threshold || flow.expires_at == threshold && ties.next().is_none()
        });
    }
}
