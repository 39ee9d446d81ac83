//! Expands flow groups into pairs of nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ceview_checker::FlowDeclaration;
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use super::{Expander, Fleet, accumulate_zipf_weights, sample_in_order};
use crate::scenario::{Action, Change, FlowGroup, Protocol, Selection};

const MAX_FLOW_COUNT: usize = 10_000_000;
const MIN_INTERVAL: Duration = Duration::from_millis(1);

/// A source and a destination.
type Pair = (u32, u32);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Flow {
    /// The flow's index in the plan.
    pub id: u32,
    pub source: u32,
    pub destination: u32,
    pub protocol: Protocol,
    pub port: u16,
    pub interval: Duration,
    pub skips_egress_check: bool,
    pub is_short: bool,
    /// The index of the renumber that retires the only address which this flow uses.
    pub retired_by: Option<u32>,
}

impl Flow {
    pub fn get_checker_protocol(&self) -> ceview_checker::Protocol {
        match self.protocol {
            Protocol::Udp => ceview_checker::Protocol::Udp,
            Protocol::Tcp => ceview_checker::Protocol::Tcp,
        }
    }

    pub fn declare(&self, source_port: u16) -> FlowDeclaration {
        FlowDeclaration {
            flow: self.id,
            source: self.source,
            destination: self.destination,
            protocol: self.get_checker_protocol(),
            port: self.port,
            source_port,
            interval: self.interval,
            has_replies: true,
            is_stream: self.protocol == Protocol::Tcp,
            is_hostile: self.skips_egress_check,
            retired_by: self.retired_by,
        }
    }
}

pub(super) fn expand_flows(expander: &Expander, fleet: &Fleet) -> Result<Vec<Flow>> {
    let mut flows = Vec::new();
    let mut pairs_by_group = BTreeMap::new();
    for group in &expander.scenario.flows {
        let pairs = expand_pairs(expander, fleet, group, &pairs_by_group)
            .with_context(|| format!("in flow group {:?}", group.name))?;
        ensure!(
            flows.len() + pairs.len() <= MAX_FLOW_COUNT,
            "there are over {MAX_FLOW_COUNT} flows"
        );
        let retired_by =
            group.retired_by.as_ref().map(|name| find_renumber(expander, name)).transpose()?;
        for &(source, destination) in &pairs {
            flows.push(Flow {
                id: flows.len() as u32,
                source,
                destination,
                protocol: group.protocol,
                port: group.port,
                interval: group.interval,
                skips_egress_check: group.skip_egress_check,
                is_short: group.short,
                retired_by,
            });
        }
        let previous = pairs_by_group.insert(group.name.as_str(), pairs);
        ensure!(previous.is_none(), "two flow groups are named {:?}", group.name);
    }
    Ok(flows)
}

fn find_renumber(expander: &Expander, name: &str) -> Result<u32> {
    let is_match =
        |change: &Change| change.name == name && matches!(change.action, Action::Renumber { .. });
    let index = expander.scenario.changes.iter().position(is_match);
    Ok(index.with_context(|| format!("retired_by={name:?} is not the name of a renumber"))? as u32)
}

fn expand_pairs(
    expander: &Expander,
    fleet: &Fleet,
    group: &FlowGroup,
    earlier_pairs: &BTreeMap<&str, Vec<Pair>>,
) -> Result<Vec<Pair>> {
    ensure!(group.interval >= MIN_INTERVAL, "interval={:?} is below 1ms", group.interval);
    ensure!(group.port != 0, "port must not be 0");
    ensure!(
        group.protocol == Protocol::Udp || !group.skip_egress_check && group.retired_by.is_none(),
        "only UDP flows take skip_egress_check and retired_by"
    );
    ensure!(group.protocol == Protocol::Tcp || !group.short, "only TCP flows take short");
    let rng = &mut expander.create_rng("flows", &group.name);
    let select = |selection: &Option<Selection>| match selection {
        Some(names) => fleet.select(names),
        None if group.over.is_empty() => bail!("give from and to, or over"),
        None => fleet.select(&["all".into()]),
    };
    let (sources, destinations) = (select(&group.from)?, select(&group.to)?);
    let mut pairs = Vec::new();
    if group.over.is_empty() {
        pairs = draw_pairs(fleet, group, &sources, &destinations, rng)?;
    }
    for name in group.over.iter() {
        let existing = earlier_pairs.get(name.as_str());
        let existing =
            existing.with_context(|| format!("{name:?} is not an earlier flow group"))?;
        let oriented = existing.iter().map(|&(a, b)| if group.reverse { (b, a) } else { (a, b) });
        pairs.extend(oriented.filter(|(source, destination)| {
            sources.binary_search(source).is_ok() && destinations.binary_search(destination).is_ok()
        }));
    }
    if let Some(count) = group.count_per_site {
        let by_site = group_by_site(pairs, |pair| fleet.get_node(pair.0).site);
        pairs = by_site.values().flat_map(|pairs| sample_in_order(pairs, count, rng)).collect();
    }
    if let Some(count) = group.count {
        pairs = sample_in_order(&pairs, expander.scale_count(count, 1), rng);
    }
    ensure!(!pairs.is_empty(), "no pair of nodes matches");
    Ok(pairs)
}

/// Gives each source `fanout` distinct destinations, or all of them if there are fewer.
fn draw_pairs(
    fleet: &Fleet,
    group: &FlowGroup,
    sources: &[u32],
    destinations: &[u32],
    rng: &mut impl Rng,
) -> Result<Vec<Pair>> {
    ensure!((0.0..=4.0).contains(&group.skew), "skew={} is not between 0 and 4", group.skew);
    let pair_count = sources.len().saturating_mul(group.fanout.min(destinations.len()));
    ensure!(pair_count <= MAX_FLOW_COUNT, "the group has over {MAX_FLOW_COUNT} pairs");
    let get_site = |node: &u32| fleet.get_node(*node).site.filter(|_| group.same_site);
    let candidates_by_site = group_by_site(destinations.to_vec(), get_site);
    let weights = accumulate_zipf_weights(destinations.len(), group.skew);
    let mut pairs = Vec::new();
    for &source in sources {
        let Some(candidates) = candidates_by_site.get(&get_site(&source)) else { continue };
        let mut excluded: Vec<usize> = candidates.binary_search(&source).into_iter().collect();
        for _ in 0..group.fanout.min(candidates.len() - excluded.len()) {
            let rank = draw_rank(&weights[..candidates.len()], &excluded, rng);
            excluded.push(rank);
            pairs.push((source, candidates[rank]));
        }
    }
    Ok(pairs)
}

/// Draws an index of `cumulative_weights` that is not in `excluded`. After repeated collisions it
/// takes the next free index, which bounds the time under a steep distribution.
fn draw_rank(cumulative_weights: &[f64], excluded: &[usize], rng: &mut impl Rng) -> usize {
    const MAX_DRAW_COUNT: usize = 16;
    let count = cumulative_weights.len();
    let mut rank = 0;
    for _ in 0..MAX_DRAW_COUNT {
        let point = rng.random::<f64>() * cumulative_weights[count - 1];
        rank = cumulative_weights.partition_point(|&weight| weight < point);
        if !excluded.contains(&rank) {
            break;
        }
    }
    while excluded.contains(&rank) {
        rank = (rank + 1) % count;
    }
    rank
}

fn group_by_site<T>(
    items: Vec<T>,
    get_site: impl Fn(&T) -> Option<usize>,
) -> BTreeMap<Option<usize>, Vec<T>> {
    let mut by_site = BTreeMap::<_, Vec<_>>::new();
    for item in items {
        by_site.entry(get_site(&item)).or_default().push(item);
    }
    by_site
}
