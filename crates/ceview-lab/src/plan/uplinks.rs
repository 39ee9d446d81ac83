//! How each node is connected: its link, its NAT and the LAN of its site.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::Fleet;
use crate::scenario::{Link, NatKind, Scenario};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Uplink {
    pub link: Link,
    pub nat: Option<NatKind>,
    pub lan: Option<Arc<Lan>>,
}

/// The nodes of one site, which reach each other without their uplinks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Lan {
    pub link: Link,
    pub members: Vec<Range<u32>>,
}

impl Lan {
    pub fn contains(&self, node: u32) -> bool {
        self.members.iter().any(|range| range.contains(&node))
    }
}

/// Returns the uplink of each node.
pub(super) fn expand_uplinks(scenario: &Scenario, fleet: &Fleet) -> Result<Vec<Uplink>> {
    let lans = scenario.sites.lan.map(|link| list_lans(fleet, link));
    let mut uplinks = Vec::from_iter(fleet.nodes.iter().map(|node| Uplink {
        link: scenario.groups[node.group_index].link,
        nat: None,
        lan: lans.as_ref().zip(node.site).map(|(lans, site)| lans[site].clone()),
    }));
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

fn list_lans(fleet: &Fleet, link: Link) -> Vec<Arc<Lan>> {
    let mut members_by_site = vec![Vec::new(); fleet.site_count];
    let mut range = 0..0;
    for nodes in fleet.nodes.chunk_by(|first, second| first.site == second.site) {
        range = range.end..range.end + nodes.len() as u32;
        if let Some(site) = nodes[0].site {
            members_by_site[site].push(range.clone());
        }
    }
    members_by_site.into_iter().map(|members| Arc::new(Lan { link, members })).collect()
}
