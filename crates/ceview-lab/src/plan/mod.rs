//! Expands a scenario into nodes, grants and flows. The result depends only on the scenario, the
//! seed, the scale and the machine count, so every machine of a run derives the same plan.

mod control_only;
mod first_proxies;
mod fleet;
mod flows;
mod lan_address;
mod node;
mod placement;
mod policy_tests;
mod rules;
mod summary;
mod timeline;
mod uplinks;

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

pub use control_only::{CONTROL_ONLY_PREFIX, ControlOnlyFleet};
pub use first_proxies::FirstProxies;
pub use fleet::Fleet;
pub use flows::Flow;
pub use lan_address::Scope;
pub use node::Node;
pub use placement::{NodeLocations, Placement, partition_nodes};
pub use rules::{
    RuleCatalog, render_grant, render_policy, render_selector, render_service, split_site,
};
pub use summary::{Summary, count_hub_pairs, list_pairs};
pub use timeline::{ALL_CHANGES, list_steps};
pub use uplinks::{Lan, Uplink};

use crate::scenario::{Fault, Group, Link, Scenario};

pub const MAX_CONTROLLER_COUNT: usize = 24;
const MAX_SITE_COUNT: usize = 100_000;

#[derive(Clone, Copy, Debug)]
pub struct PlanOptions {
    /// Replaces the scenario's seed.
    pub seed: Option<u64>,
    /// Multiplies the counts of sites, nodes, sets and flows.
    pub scale: f64,
    pub machine_count: usize,
}

impl Default for PlanOptions {
    fn default() -> Self {
        Self { seed: None, scale: 1.0, machine_count: 1 }
    }
}

#[derive(Debug)]
pub struct Plan {
    pub scenario: Scenario,
    pub seed: u64,
    pub scale: f64,
    pub placement: Placement,
    /// The full agents.
    pub fleet: Fleet,
    pub control_only: Option<ControlOnlyFleet>,
    /// By node.
    pub uplinks: Vec<Uplink>,
    pub rules: RuleCatalog,
    /// The lines of the `tests` of every policy.
    pub policy_tests: Vec<String>,
    pub flows: Vec<Flow>,
}

impl Plan {
    pub fn expand(scenario: Scenario, options: PlanOptions) -> Result<Self> {
        let PlanOptions { seed, scale: scale_option, machine_count } = options;
        let (seed, scale) = (seed.unwrap_or(scenario.seed), scale_option * scenario.scale);
        let controller_count = scenario.controllers.saturating_add(scenario.non_voters);
        ensure!(scale > 0.0 && scale.is_finite(), "scale={scale} is not a positive number");
        ensure!(machine_count > 0, "the machine count must be at least 1");
        ensure!(
            scenario.controllers > 0 && controller_count <= MAX_CONTROLLER_COUNT,
            "use at least 1 controller, and at most {MAX_CONTROLLER_COUNT} with the non-voters"
        );
        ensure!(
            scenario.relays <= MAX_CONTROLLER_COUNT,
            "use at most {MAX_CONTROLLER_COUNT} relays"
        );
        ensure!(scenario.nodes_per_process > 0, "nodes_per_process must be at least 1");
        ensure!(!scenario.groups.is_empty(), "the scenario has no [[groups]]");
        ensure!(
            (0.0..=4.0).contains(&scenario.sites.skew),
            "the sites' skew is not between 0 and 4"
        );
        let placement = Placement { machine_count, controller_count, relay_count: scenario.relays };
        let expander = Expander { scenario: &scenario, seed, scale, placement, first_site: 0 };
        let fleet = Fleet::expand(&expander)?;
        let control_only = scenario.control_only.map(|options| {
            let (scale, first_site) = (scale_option * options.scale, fleet.site_count);
            ensure!(scale > 0.0 && scale.is_finite(), "scale={scale} is not a positive number");
            ControlOnlyFleet::expand(&Expander { scale, first_site, ..expander })
        });
        let control_only = control_only.transpose().context("in control_only")?;
        let site_count =
            fleet.site_count + control_only.as_ref().map_or(0, |it| it.fleet.site_count);
        let rules = RuleCatalog::expand(&scenario.rules, &fleet, site_count)?;
        let flows = flows::expand_flows(&expander, &fleet)?;
        rules.validate_flows(&flows)?;
        let has_shared_addresses = (2..controller_count).contains(&machine_count);
        ensure!(
            !has_shared_addresses || !scenario.needs_peer_proxies(),
            "regions or a partition of controllers needs one machine, or at least {controller_count}"
        );
        ensure!(
            machine_count == 1 || scenario.controller_packets_per_second.is_none(),
            "controller_packets_per_second needs one machine"
        );
        timeline::validate(&scenario, &fleet, &rules)?;
        let uplinks = uplinks::expand_uplinks(&expander, &fleet)?;
        let policy_tests = policy_tests::render_tests(&scenario, &rules)?;
        Ok(Self {
            scenario,
            seed,
            scale,
            placement,
            fleet,
            control_only,
            uplinks,
            rules,
            policy_tests,
            flows,
        })
    }

    /// Scales `scenario` to exactly `node_count` nodes. Its last group takes up the rounding.
    pub fn expand_to_size(
        mut scenario: Scenario,
        options: PlanOptions,
        node_count: usize,
    ) -> Result<Self> {
        let scale = node_count as f64
            / scenario.groups.iter().map(|group| group.count).sum::<usize>() as f64;
        let options = PlanOptions { scale, ..options };
        let fleet = Self::expand(scenario.clone(), options)?.fleet;
        let last_index = scenario.groups.len() - 1;
        let other_count = fleet.nodes.iter().filter(|node| node.group_index != last_index).count();
        ensure!(other_count < node_count, "the scenario needs over {other_count} nodes");
        let last_group = &mut scenario.groups[last_index];
        (last_group.count, last_group.scale) = (node_count - other_count, false);
        Self::expand(scenario, options)
    }

    /// Counts the full agents and the control-only nodes.
    pub fn count_nodes(&self) -> usize {
        self.iter_fleets().map(|fleet| fleet.nodes.len()).sum()
    }

    /// Returns whether the run is large enough to measure where the time of each phase goes.
    pub(crate) fn has_phase_measurements(&self) -> bool {
        self.placement.machine_count > 1 || self.fleet.nodes.len() >= 1000
    }

    /// Iterates over the full agents' fleet and that of the control-only nodes.
    pub fn iter_fleets(&self) -> impl Iterator<Item = &Fleet> {
        std::iter::once(&self.fleet).chain(self.control_only.as_ref().map(|it| &it.fleet))
    }

    pub fn get_group(&self, node: u32) -> &Group {
        &self.scenario.groups[self.fleet.get_node(node).group_index]
    }

    /// Returns for each node its even share of the sessions that the proxies of its scope carry.
    pub fn estimate_session_counts(&self) -> Vec<f64> {
        let is_proxy = |node: &Node| Scenario::has_proxy_tag(&self.scenario.settings, &node.tags);
        let nodes = || self.fleet.nodes.iter().zip(&self.uplinks);
        let mut counts_by_site = HashMap::<_, (f64, f64)>::new();
        for (node, _) in nodes().filter(|(_, uplink)| uplink.has_proxy) {
            let (session_count, proxy_count) = counts_by_site.entry(node.site).or_default();
            *session_count += 1.0;
            *proxy_count += f64::from(is_proxy(node));
        }
        let estimate = |node: &Node| {
            let counts = counts_by_site.get(&node.site).filter(|_| is_proxy(node));
            counts.map_or(0.0, |(session_count, proxy_count)| session_count / proxy_count)
        };
        self.fleet.nodes.iter().map(estimate).collect()
    }

    pub fn get_fault(&self, fault_index: usize) -> Result<&Fault> {
        self.scenario
            .faults
            .get(fault_index)
            .with_context(|| format!("fault_index={fault_index} does not exist"))
    }

    /// Lists the nodes and the link of each `degrade` fault.
    pub fn list_degradations(&self) -> Result<Vec<(Vec<u32>, Link)>> {
        let links = self
            .scenario
            .faults
            .iter()
            .enumerate()
            .filter_map(|(index, fault)| Some((index, fault.link?)));
        links.map(|(index, link)| Ok((self.select_fault_nodes(index)?, link))).collect()
    }

    /// Returns the nodes of the fault at `fault_index`, which are none for a controller fault.
    pub fn select_fault_nodes(&self, fault_index: usize) -> Result<Vec<u32>> {
        self.fleet.select(self.get_fault(fault_index)?.nodes.as_deref().unwrap_or_default())
    }

    /// Returns a hash of everything that the machines of a run must agree on.
    pub fn compute_digest(&self) -> String {
        let inputs = format!("{:?}", (&self.scenario, self.seed, self.scale, self.placement));
        blake3::hash(inputs.as_bytes()).to_hex()[..16].into()
    }
}

/// The inputs of an expansion.
struct Expander<'a> {
    scenario: &'a Scenario,
    seed: u64,
    scale: f64,
    placement: Placement,
    /// The number in tags and addresses of the first site.
    first_site: usize,
}

impl Expander<'_> {
    /// Scales `count`, but not below `min_count` unless it is written lower.
    fn scale_count(&self, count: usize, min_count: usize) -> usize {
        ((count as f64 * self.scale).round() as usize).max(min_count.min(count))
    }

    fn create_rng(&self, kind: &str, name: &str) -> Xoshiro256PlusPlus {
        create_rng(self.seed, &format!("{kind}/{name}"))
    }
}

/// Returns an independent generator for each `purpose`, so that editing one part of a scenario
/// does not change the draws of another.
pub fn create_rng(seed: u64, purpose: &str) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::from_seed(blake3::hash(format!("{seed}/{purpose}").as_bytes()).into())
}

/// Replaces each placeholder that has a value, and refuses any that remains.
fn fill_template(template: &str, values: &[(&str, Option<usize>)]) -> Result<String> {
    let mut text = template.to_owned();
    for (placeholder, value) in values {
        if let Some(value) = value {
            text = text.replace(placeholder, &value.to_string());
        }
    }
    ensure!(
        !text.contains('{'),
        "{template:?} has a placeholder without a value here; {{site}} needs per_site = true"
    );
    Ok(text)
}

fn accumulate_zipf_weights(count: usize, skew: f64) -> Vec<f64> {
    let add_weight = |sum: &mut f64, rank: usize| {
        *sum += (rank as f64).powf(-skew);
        Some(*sum)
    };
    (1..=count).scan(0.0, add_weight).collect()
}

/// Returns `count` of `items` in their order, or all of them if there are fewer.
fn sample_in_order<T: Copy>(items: &[T], count: usize, rng: &mut impl Rng) -> Vec<T> {
    let mut indexes = rand::seq::index::sample(rng, items.len(), count.min(items.len())).into_vec();
    indexes.sort_unstable();
    indexes.into_iter().map(|index| items[index]).collect()
}
