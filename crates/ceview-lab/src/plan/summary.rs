//! The size of a plan, as `lab plan` prints it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

use super::{Flow, Plan};

#[derive(Debug, Serialize)]
pub struct Summary {
    pub controller_count: usize,
    /// Full agents. The flows and pairs are theirs.
    pub node_count: usize,
    pub control_only_node_count: usize,
    /// The peerings that the control-only nodes request.
    pub control_only_pair_count: usize,
    pub site_count: usize,
    /// In the first policy.
    pub grant_count: usize,
    pub flow_count: usize,
    /// Pairs of nodes with a flow, forbidden ones included.
    pub pair_count: usize,
    pub hub_pair_count: usize,
    /// Without replies.
    pub probes_per_second: u64,
    pub change_count: usize,
    pub fault_count: usize,
}

impl Plan {
    pub fn summarize(&self) -> Summary {
        let pairs = list_pairs(self.flows.iter());
        Summary {
            controller_count: self.placement.controller_count,
            node_count: self.fleet.nodes.len(),
            control_only_node_count: self.count_nodes() - self.fleet.nodes.len(),
            control_only_pair_count: self
                .control_only
                .iter()
                .flat_map(|it| &it.destinations)
                .map(Vec::len)
                .sum(),
            site_count: self.iter_fleets().map(|fleet| fleet.site_count).sum(),
            grant_count: self.rules.initial_flags.iter().filter(|&&is_enabled| is_enabled).count(),
            flow_count: self.flows.len(),
            pair_count: pairs.len(),
            hub_pair_count: count_hub_pairs(&pairs),
            probes_per_second: self
                .flows
                .iter()
                .map(|flow| flow.interval.as_secs_f64().recip())
                .sum::<f64>() as u64,
            change_count: self.scenario.changes.iter().map(|change| change.repeat).sum(),
            fault_count: self.scenario.faults.len(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            controller_count,
            node_count,
            site_count,
            grant_count,
            flow_count,
            pair_count,
            ..
        } = self;
        let Self { hub_pair_count, probes_per_second, change_count, fault_count, .. } = self;
        writeln!(
            formatter,
            "{controller_count} controllers, {node_count} nodes, {site_count} sites, {grant_count} grants"
        )?;
        if let (count @ 1.., pair_count) =
            (self.control_only_node_count, self.control_only_pair_count)
        {
            writeln!(formatter, "and {count} control-only nodes with {pair_count} pairs")?;
        }
        writeln!(
            formatter,
            "{flow_count} flows between {pair_count} pairs, {hub_pair_count} at the busiest node"
        )?;
        write!(
            formatter,
            "{probes_per_second} probes a second, {change_count} changes, {fault_count} faults"
        )
    }
}

/// Returns the distinct unordered pairs of nodes that `flows` connect.
pub fn list_pairs<'a>(flows: impl Iterator<Item = &'a Flow>) -> BTreeSet<[u32; 2]> {
    flows
        .map(|flow| [flow.source.min(flow.destination), flow.source.max(flow.destination)])
        .collect()
}

/// Returns the number of pairs of the node that is in the most.
pub fn count_hub_pairs(pairs: &BTreeSet<[u32; 2]>) -> usize {
    let mut counts = BTreeMap::<_, usize>::new();
    pairs.iter().flatten().for_each(|node| *counts.entry(node).or_default() += 1);
    counts.into_values().max().unwrap_or(0)
}
