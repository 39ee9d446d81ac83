//! Expands groups into nodes, and resolves selections of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};

use super::{Expander, MAX_SITE_COUNT, Node, NodeLocations};
use crate::scenario::{Group, NodeSet};

/// Twice the largest supplied scenario.
const MAX_NODE_COUNT: usize = 1_000_000;

/// The nodes of a run. Everything else names a node by its index here.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Fleet {
    pub nodes: Vec<Node>,
    pub site_count: usize,
    pub locations: Arc<NodeLocations>,
    /// The sorted members of each group and set.
    members: BTreeMap<String, Vec<u32>>,
}

impl Fleet {
    pub(super) fn expand(expander: &Expander) -> Result<Self> {
        let scenario = expander.scenario;
        let site_count =
            expander.scale_count(scenario.sites.count, scenario.sites.min_count).max(1);
        ensure!(site_count <= MAX_SITE_COUNT, "there are over {MAX_SITE_COUNT} sites");
        let mut fleet = Self { site_count, ..Self::default() };
        for (group_index, group) in scenario.groups.iter().enumerate() {
            let result = fleet.add_group(expander, group_index, group);
            result.with_context(|| format!("in group {:?}", group.name))?;
        }
        fleet.locations = NodeLocations::assign(expander.placement, &fleet.nodes).into();
        fleet.define_members("all", (0..fleet.nodes.len() as u32).collect())?;
        for name in scenario.sets.keys() {
            ensure!(
                scenario.groups.iter().all(|group| group.name != *name),
                "{name:?} names both a group and a set"
            );
            fleet.add_set(expander, name, &mut Vec::new())?;
        }
        Ok(fleet)
    }

    /// Returns the sorted union of the named groups, sets and nodes.
    pub fn select(&self, names: &[String]) -> Result<Vec<u32>> {
        let mut selected = BTreeSet::new();
        for name in names {
            match self.members.get(name) {
                Some(members) => selected.extend(members),
                None => drop(selected.insert(self.find_node(name)?)),
            }
        }
        Ok(selected.into_iter().collect())
    }

    pub fn find_node(&self, name: &str) -> Result<u32> {
        let find = || {
            let (group, index) = name.rsplit_once('-')?;
            let node = *self.members.get(group)?.get(index.parse::<usize>().ok()?)?;
            (self.get_node(node).name == name).then_some(node)
        };
        find().with_context(|| {
            let known = self.members.keys().map(String::as_str).collect::<Vec<_>>().join(", ");
            format!("{name:?} is not a node, or one of the groups and sets ({known})")
        })
    }

    /// Returns the sorted members of the group or set `name`, which are none for another name.
    pub fn get_members(&self, name: &str) -> &[u32] {
        self.members.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn get_node(&self, index: u32) -> &Node {
        &self.nodes[index as usize]
    }

    fn add_group(&mut self, expander: &Expander, group_index: usize, group: &Group) -> Result<()> {
        ensure!(
            group.site_fraction.is_none_or(|it| group.per_site && it > 0.0 && it <= 1.0),
            "site_fraction needs per_site, and a value above 0 and at most 1"
        );
        let site_count =
            (self.site_count as f64 * group.site_fraction.unwrap_or(1.0)).ceil() as usize;
        let minimum = if group.per_site { site_count } else { 0 };
        let scaled_count = expander.scale_count(group.count, group.min_count.max(minimum));
        let count = if group.scale { scaled_count } else { group.count };
        let first = self.nodes.len();
        ensure!(count <= MAX_NODE_COUNT - first, "the fleet has over {MAX_NODE_COUNT} nodes");
        ensure!(count >= minimum, "count={count} is below the number of sites ({minimum})");
        ensure!(group.shards > 0, "shards must be at least 1");
        let sites = group
            .per_site
            .then(|| distribute_over_sites(count, site_count, expander.scenario.sites.skew));
        let templates = group.tags.clone().unwrap_or_else(|| vec![format!("tag:{}", group.name)]);
        for index in 0..count {
            let site = sites.as_ref().map(|sites| sites[index]);
            let mut tags = BTreeSet::new();
            for template in &templates {
                let values = [
                    ("{site}", site.map(|site| expander.first_site + site)),
                    ("{shard}", Some(index % group.shards)),
                ];
                tags.insert(super::fill_template(template, &values)?);
            }
            let name = format!("{}-{index}", group.name);
            self.nodes.push(Node { name, tags: tags.into_iter().collect(), group_index, site });
        }
        self.define_members(&group.name, (first as u32..self.nodes.len() as u32).collect())
    }

    /// Resolves the set `name` after the sets that it refers to. `path` detects cycles.
    fn add_set<'a>(
        &mut self,
        expander: &Expander<'a>,
        name: &'a String,
        path: &mut Vec<&'a String>,
    ) -> Result<()> {
        let Some(set) = expander.scenario.sets.get(name) else { return Ok(()) };
        if self.members.contains_key(name) {
            return Ok(());
        }
        ensure!(!path.contains(&name), "set {name:?} refers to itself through {path:?}");
        path.push(name);
        for dependency in set.from.iter().chain(set.except.iter()) {
            self.add_set(expander, dependency, path)?;
        }
        path.pop();
        let members = self.resolve_set(expander, name, set);
        self.define_members(name, members.with_context(|| format!("in set {name:?}"))?)
    }

    fn resolve_set(&self, expander: &Expander, name: &str, set: &NodeSet) -> Result<Vec<u32>> {
        let excluded = self.select(&set.except)?;
        let mut members = self.select(&set.from)?;
        members.retain(|node| excluded.binary_search(node).is_err());
        if let Some(sites) = &set.sites {
            // A scaled run has fewer sites, so the indexes wrap around.
            let sites: Vec<_> = sites.iter().map(|site| Some(site % self.site_count)).collect();
            members.retain(|&node| sites.contains(&self.get_node(node).site));
        }
        if let Some(machines) = &set.machines {
            members.retain(|&node| machines.contains(&self.locations.get_machine(node)));
        }
        let count = match (set.count, set.fraction) {
            (None, None) => members.len(),
            (Some(count), None) => expander.scale_count(count, set.min_count),
            (None, Some(fraction)) => (members.len() as f64 * fraction).ceil() as usize,
            (Some(_), Some(_)) => bail!("give either count or fraction"),
        };
        let available_count = members.len();
        ensure!(count > 0, "no node matches");
        ensure!(count <= available_count, "count={count}, but only {available_count} nodes match");
        Ok(super::sample_in_order(&members, count, &mut expander.create_rng("set", name)))
    }

    fn define_members(&mut self, name: &str, members: Vec<u32>) -> Result<()> {
        let previous = self.members.insert(name.into(), members);
        ensure!(previous.is_none(), "the name {name:?} is already in use");
        Ok(())
    }
}

/// Returns the site of each of `node_count` nodes. Every site gets one node, and the rest follow
/// a Zipf distribution with exponent `skew`.
fn distribute_over_sites(node_count: usize, site_count: usize, skew: f64) -> Vec<usize> {
    let cumulative_weights = super::accumulate_zipf_weights(site_count, skew);
    let share = (node_count - site_count) as f64 / cumulative_weights[site_count - 1];
    let mut sites = Vec::with_capacity(node_count);
    for (site, weight) in cumulative_weights.iter().enumerate() {
        sites.resize((weight * share).round() as usize + site + 1, site);
    }
    sites
}
