//! The control-only nodes of a run: a second expansion of the scenario's groups, sets and flows, in
//! sites that follow those of the full agents (`journal/control-only-nodes.md`).

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use ceview_proxy::MAX_STREAM_COUNT;

use super::{Expander, Fleet, Scope, Uplink, flows, uplinks};
use crate::scenario::{Action, Direction, Fault, FaultKind, Links, Scenario};

/// Precedes the name that a node has in [`ControlOnlyFleet::fleet`].
pub const CONTROL_ONLY_PREFIX: &str = "control-only-";
/// The nodes of a site use this many of its proxies, as controllers advise them to.
pub(super) const ACTIVE_PROXY_COUNT: usize = 2;
/// Leaves streams for sessions that are being replaced.
const MAX_CONNECTION_GROUP_SIZE: usize = MAX_STREAM_COUNT * 7 / 8;
/// A process has one thread, which takes 0.1 s to pass a rule change to this many. It also has a
/// socket for each at most.
const MAX_NODES_PER_PROCESS: usize = 8000;

#[derive(Debug)]
pub struct ControlOnlyFleet {
    /// Its node and site indexes count from 0.
    pub fleet: Fleet,
    /// By node. The scopes have the site numbers of the whole run.
    pub uplinks: Vec<Uplink>,
    /// By node: the nodes with which it requests a peering.
    pub destinations: Vec<Vec<u32>>,
    /// The longest interval of a flow, over which first contacts are spread.
    pub contact_interval: Duration,
    /// The connection groups of each process.
    pub processes: Vec<Vec<ConnectionGroup>>,
}

/// The nodes whose sessions share one TCP connection.
#[derive(Debug)]
pub struct ConnectionGroup {
    /// The first one is a proxy that carries them all. Otherwise there is one, with a direct session.
    pub has_proxy: bool,
    pub nodes: Vec<u32>,
}

impl ControlOnlyFleet {
    pub(super) fn expand(expander: &Expander) -> Result<Self> {
        validate_timeline(expander.scenario)?;
        let fleet = Fleet::expand(expander)?;
        let mut uplinks = uplinks::expand_uplinks(expander, &fleet)?;
        uplinks.iter_mut().for_each(|uplink| uplink.lan = None);
        let (mut destinations, mut pairs) = (vec![Vec::new(); fleet.nodes.len()], HashSet::new());
        let mut contact_interval = Duration::ZERO;
        for flow in flows::expand_flows(expander, &fleet)? {
            contact_interval = contact_interval.max(flow.interval);
            if pairs.insert([flow.source.min(flow.destination), flow.source.max(flow.destination)])
            {
                destinations[flow.source as usize].push(flow.destination);
            }
        }
        let processes = assign_processes(group_connections(expander.scenario, &fleet, &uplinks));
        Ok(Self { fleet, uplinks, destinations, contact_interval, processes })
    }

    pub fn get_name(&self, node: u32) -> String {
        format!("{CONTROL_ONLY_PREFIX}{}", self.fleet.get_node(node).name)
    }

    /// Returns the members of the groups and sets among `names`. A node's name means a full agent.
    pub fn select(&self, names: &[String]) -> BTreeSet<u32> {
        names.iter().flat_map(|name| self.fleet.get_members(name)).copied().collect()
    }

    /// Returns the nodes that `fault` takes offline. Only a complete partition affects any.
    pub fn select_fault_nodes(&self, fault: &Fault) -> BTreeSet<u32> {
        match (fault.kind, fault.direction, fault.links) {
            (FaultKind::Partition, Direction::Both, Links::All) => {
                self.select(fault.nodes.as_deref().unwrap_or_default())
            }
            _ => BTreeSet::new(),
        }
    }
}

/// Refuses what needs a data plane or a disk on every node, or a list of all nodes.
fn validate_timeline(scenario: &Scenario) -> Result<()> {
    let names_all_nodes = |action: &Action| matches!(action, Action::Renumber { staged, shuffle, .. } if *staged || *shuffle);
    ensure!(
        !scenario.check_impact
            && !scenario.changes.iter().any(|change| names_all_nodes(&change.action))
            && !scenario.faults.iter().any(|fault| fault.kind == FaultKind::Restore),
        "control_only excludes check_impact, a restore, and a staged or shuffled renumber"
    );
    Ok(())
}

/// Spreads the nodes of each site over its first proxies, and those without a site over the public ones.
fn group_connections(
    scenario: &Scenario,
    fleet: &Fleet,
    uplinks: &[Uplink],
) -> Vec<ConnectionGroup> {
    let get_site = |node: u32| match uplinks[node as usize].scope {
        Scope::Site(site) => Some(site),
        Scope::Carrier | Scope::Public => None,
    };
    let mut groups = Vec::new();
    let mut groups_by_site = BTreeMap::<_, Vec<usize>>::new();
    let mut other_nodes = Vec::new();
    for (index, node) in (0..).zip(&fleet.nodes) {
        let site_groups = groups_by_site.entry(get_site(index)).or_default();
        if Scenario::has_proxy_tag(&scenario.settings, &node.tags)
            && (node.site.is_none() || site_groups.len() < ACTIVE_PROXY_COUNT)
        {
            site_groups.push(groups.len());
            groups.push(ConnectionGroup { has_proxy: true, nodes: vec![index] });
        } else {
            other_nodes.push(index);
        }
    }
    for node in other_nodes {
        let candidates = &groups_by_site[&get_site(node)];
        let group = (uplinks[node as usize].has_proxy && !candidates.is_empty())
            .then(|| candidates[node as usize % candidates.len()])
            .filter(|&group| groups[group].nodes.len() < MAX_CONNECTION_GROUP_SIZE);
        match group {
            Some(group) => groups[group].nodes.push(node),
            None => groups.push(ConnectionGroup { has_proxy: false, nodes: vec![node] }),
        }
    }
    groups
}

/// Deals the groups out in turn, so that each process gets large and small sites, and some hubs.
fn assign_processes(groups: Vec<ConnectionGroup>) -> Vec<Vec<ConnectionGroup>> {
    let node_count: usize = groups.iter().map(|group| group.nodes.len()).sum();
    let process_count = node_count.div_ceil(MAX_NODES_PER_PROCESS).min(groups.len());
    let mut processes = Vec::from_iter((0..process_count).map(|_| Vec::new()));
    for (index, group) in groups.into_iter().enumerate() {
        processes[index % process_count].push(group);
    }
    processes
}
