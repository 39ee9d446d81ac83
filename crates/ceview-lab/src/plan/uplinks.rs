//! How each node is connected: its link, its NAT and the LAN of its site.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Expander, Fleet, Scope};
use crate::scenario::{Group, Link, NatKind, Scenario};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Uplink {
    pub link: Link,
    pub nat: Option<NatKind>,
    pub lan: Option<Arc<Lan>>,
    pub scope: Scope,
    /// An index into the scenario's `regions`, or 0 without any.
    pub region: usize,
    /// The initial settings give the node a proxy that it can reach.
    pub has_proxy: bool,
}

/// The nodes of one site, which reach each other without their uplinks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Lan {
    pub link: Link,
    /// Otherwise only the connections to proxies use the LAN.
    pub carries_tunnels: bool,
    pub members: Vec<Range<u32>>,
}

impl Lan {
    pub fn contains(&self, node: u32) -> bool {
        self.members.iter().any(|range| range.contains(&node))
    }
}

/// Returns the uplink of each node.
pub(super) fn expand_uplinks(expander: &Expander, fleet: &Fleet) -> Result<Vec<Uplink>> {
    let Expander { scenario, first_site, .. } = *expander;
    let lans = list_lans(fleet, scenario.sites.lan);
    let mut uplinks = Vec::from_iter(fleet.nodes.iter().enumerate().map(|(index, node)| Uplink {
        link: scenario.groups[node.group_index].link,
        nat: None,
        lan: node.site.map(|site| lans[site].clone()),
        scope: match node.site {
            Some(site) => Scope::Site((first_site + site) as u32),
            None if scenario.groups[node.group_index].public => Scope::Public,
            None => Scope::Carrier,
        },
        region: node.site.unwrap_or(index) % scenario.regions.len().max(1),
        has_proxy: false,
    }));
    mark_proxied_nodes(scenario, fleet, &mut uplinks)?;
    for entry in &scenario.uplinks {
        ensure!(
            entry.link.is_some() || entry.nat.is_some(),
            "an entry of uplinks needs link or nat"
        );
        for node in fleet.select(&entry.nodes).context("in uplinks")? {
            let uplink = &mut uplinks[node as usize];
            uplink.link = entry.link.unwrap_or(uplink.link);
            uplink.nat = entry.nat.or(uplink.nat);
        }
    }
    Ok(uplinks)
}

/// A site has IPv6 addresses, so its nodes are never offered a public proxy, which has IPv4.
fn mark_proxied_nodes(scenario: &Scenario, fleet: &Fleet, uplinks: &mut [Uplink]) -> Result<()> {
    let mut served_scopes = HashSet::new();
    for (node, &Uplink { scope, .. }) in fleet.nodes.iter().zip(&*uplinks) {
        let Group { name, public, per_site, metered, .. } = &scenario.groups[node.group_index];
        ensure!(!(*public && *per_site), "group {name:?} cannot be both public and per_site");
        let is_proxy = |settings| Scenario::has_proxy_tag(settings, &node.tags);
        ensure!(
            scope != Scope::Carrier || !scenario.iter_settings().any(is_proxy),
            "no node can reach the proxies of group {name:?}; set public or per_site"
        );
        if is_proxy(&scenario.settings) {
            served_scopes.insert(scope);
            served_scopes.extend((*public && !metered).then_some(Scope::Carrier));
        }
    }
    uplinks.iter_mut().for_each(|uplink| uplink.has_proxy = served_scopes.contains(&uplink.scope));
    Ok(())
}

fn list_lans(fleet: &Fleet, link: Option<Link>) -> Vec<Arc<Lan>> {
    let mut members_by_site = vec![Vec::new(); fleet.site_count];
    let mut range = 0..0;
    for nodes in fleet.nodes.chunk_by(|first, second| first.site == second.site) {
        range = range.end..range.end + nodes.len() as u32;
        if let Some(site) = nodes[0].site {
            members_by_site[site].push(range.clone());
        }
    }
    let (link, carries_tunnels) = (link.unwrap_or_default(), link.is_some());
    members_by_site
        .into_iter()
        .map(|members| Arc::new(Lan { link, carries_tunnels, members }))
        .collect()
}
