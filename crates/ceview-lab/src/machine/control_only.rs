//! Translates the plan into the set-up of a process of control-only nodes.

use std::collections::{BTreeMap, HashMap};
use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use ceview_proto::EnrollmentToken;

use crate::host::messages::{
    ConnectionGroupSetup, ControlOnlyNodeSetup, ControlOnlySetup, UnderlaySetup,
};
use crate::plan::Plan;

/// `process` is an index into [`crate::plan::ControlOnlyFleet::processes`].
pub fn build_setup(
    plan: &Plan,
    process: usize,
    underlay: UnderlaySetup,
    machine_address: Ipv4Addr,
    tokens: &BTreeMap<Vec<String>, String>,
) -> Result<ControlOnlySetup> {
    let (fleet, options) = (plan.control_only.as_ref().zip(plan.scenario.control_only))
        .context("the plan has no control-only nodes")?;
    let parse_token = |tags: &Vec<String>| -> Result<EnrollmentToken> {
        Ok(tokens.get(tags).with_context(|| format!("tags={tags:?} have no token"))?.parse()?)
    };
    let (mut groups, mut secrets) = (Vec::new(), HashMap::new());
    for group in &fleet.processes[process] {
        let mut nodes = Vec::new();
        for &index in &group.nodes {
            let node = fleet.fleet.get_node(index);
            if !secrets.contains_key(&node.tags) {
                secrets.insert(&node.tags, parse_token(&node.tags)?.secret);
            }
            let destinations = fleet.destinations[index as usize].iter();
            nodes.push(ControlOnlyNodeSetup {
                index,
                name: fleet.get_name(index),
                token_secret: secrets[&node.tags],
                lan_address: fleet.uplinks[index as usize].scope.encode_address(index),
                is_metered: options.slow_heartbeats
                    || plan.scenario.groups[node.group_index].metered,
                peer_names: destinations.map(|&peer| fleet.get_name(peer)).collect(),
            });
        }
        let uplink = fleet.uplinks[group.nodes[0] as usize].clone();
        groups.push(ConnectionGroupSetup { uplink, has_proxy: group.has_proxy, nodes });
    }
    let token = parse_token(secrets.keys().next().context("the process has no nodes")?)?;
    let source_address = underlay.network.get_control_only_address(process);
    Ok(ControlOnlySetup {
        source_address,
        advertised_address: source_address.unwrap_or(machine_address.into()),
        has_slow_heartbeats: options.slow_heartbeats,
        has_low_priority: options.low_priority,
        underlay,
        controllers: token.controllers,
        trust_anchors: token.trust_anchors,
        confirm_delay: options.confirm_delay,
        contact_interval: fleet.contact_interval,
        recovery_timeout: plan.scenario.recovery_timeout,
        groups,
    })
}
