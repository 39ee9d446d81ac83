//! The flows with one peer. Flows can share their ports and differ only in addresses (R16).

use std::time::{Duration, Instant};

use ceview_model::TCP;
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

pub(super) struct FlowTable {
    /// Each list has the newest flow first, and is never empty.
    flows: HashMap<FlowPorts, SmallVec<[Flow; 1]>>,
    flow_count: usize,
    next_sweep_at: Option<Instant>,
    /// The flows that have left the table.
    history: Option<Box<ServiceHistory>>,
    /// The ports whose last datagram flow has left the table, until [`Self::take_ended_ports`].
    ended_ports: Vec<FlowPorts>,
}

impl FlowTable {
    pub fn new(hasher: FixedState) -> Self {
        Self {
            flows: HashMap::with_hasher(hasher),
            flow_count: 0,
            next_sweep_at: None,
            history: None,
            ended_ports: Vec::new(),
        }
    }

    pub fn history(&self) -> Option<&ServiceHistory> {
        self.history.as_deref()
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
            self.evict_flows();
        }
        let flows = self.flows.entry(ports).or_default();
        self.flow_count -= flows.len();
        let mut kept_count = 0;
        retain_flows(flows, ports, &mut self.history, |other| {
            let is_kept = other.expires_at > now && !is_replaced(other);
            kept_count += usize::from(is_kept);
            is_kept && kept_count < MAX_FLOWS_PER_PORTS
        });
        flows.insert(0, flow);
        self.flow_count += flows.len();
        self.next_sweep_at.get_or_insert(now + SWEEP_INTERVAL_RANGE.0);
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(FlowPorts, &mut Flow) -> bool) {
        self.flow_count = 0;
        self.flows.retain(|&ports, flows| {
            retain_flows(flows, ports, &mut self.history, |flow| is_kept(ports, flow));
            self.flow_count += flows.len();
            if flows.is_empty() && ports.protocol != TCP && ports.needs_origin() {
                self.ended_ports.push(ports);
            }
            !flows.is_empty()
        });
    }

    pub fn take_ended_ports(&mut self) -> Vec<FlowPorts> {
        std::mem::take(&mut self.ended_ports)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_sweep_at
    }

    pub fn remove_expired(&mut self, now: Instant) {
        if self.next_sweep_at.is_none_or(|next_sweep_at| next_sweep_at > now) {
            return;
        }
        self.retain(|_, flow| flow.expires_at > now);
        self.flows.shrink_to(2 * self.flows.len());
        let (min_interval, max_interval) = SWEEP_INTERVAL_RANGE;
        let first_expiry = self.iter().map(|(_, flow)| flow.expires_at).min();
        self.next_sweep_at =
            first_expiry.map(|at| at.clamp(now + min_interval, now + max_interval));
    }

    /// Removes the eighth of the entries that would expire first, which amortizes the scan.
    /// Established TCP connections have the longest timeout, so they go last.
    fn evict_flows(&mut self) {
        let mut expiries: Vec<_> = self.iter().map(|(_, flow)| flow.expires_at).collect();
        let (evicted, &mut threshold, _) = expiries.select_nth_unstable(self.flow_count / 8);
        let mut ties = evicted.iter().filter(|&&expires_at| expires_at == threshold);
        self.retain(|_, flow| {
            flow.expires_at > threshold || flow.expires_at == threshold && ties.next().is_none()
        });
    }
}

/// Removes those of `flows` that `is_kept` rejects, and records them in `history`.
fn retain_flows(
    flows: &mut SmallVec<[Flow; 1]>,
    ports: FlowPorts,
    history: &mut Option<Box<ServiceHistory>>,
    mut is_kept: impl FnMut(&mut Flow) -> bool,
) {
    flows.retain(|flow| {
        let is_kept = is_kept(flow);
        if !is_kept {
            history.get_or_insert_default().record_flow(ports, flow);
        }
        is_kept
    });
}
