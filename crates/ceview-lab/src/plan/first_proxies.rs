//! The proxies that an operator would give each full agent as `--control-proxy`.

use std::collections::HashMap;
use std::net::SocketAddr;

use super::control_only::ACTIVE_PROXY_COUNT;
use super::{Plan, Scope};
use crate::scenario::Scenario;

pub struct FirstProxies<'a> {
    plan: &'a Plan,
    /// The first proxies of each site, and every public one.
    proxies: HashMap<Scope, Vec<u32>>,
}

impl<'a> FirstProxies<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let mut proxies = HashMap::<_, Vec<_>>::new();
        for (index, node) in (0..).zip(&plan.fleet.nodes) {
            if plan.scenario.enroll_through_proxies
                && Scenario::has_proxy_tag(&plan.scenario.settings, &node.tags)
            {
                let scope = plan.uplinks[index as usize].scope;
                let nodes = proxies.entry(scope).or_default();
                if scope == Scope::Public || nodes.len() < ACTIVE_PROXY_COUNT {
                    nodes.push(index);
                }
            }
        }
        Self { plan, proxies }
    }

    /// Returns none for a node that is such a proxy itself.
    pub fn list_addresses(&self, node: u32) -> Vec<SocketAddr> {
        let uplink = &self.plan.uplinks[node as usize];
        let scope = if uplink.scope == Scope::Carrier { Scope::Public } else { uplink.scope };
        let proxies = self.proxies.get(&scope).filter(|it| it.binary_search(&node).is_err());
        let Some(proxies) = proxies.filter(|_| uplink.has_proxy) else { return Vec::new() };
        let indexes = (node as usize..).take(ACTIVE_PROXY_COUNT.min(proxies.len()));
        indexes.map(|index| scope.encode_address(proxies[index % proxies.len()])).collect()
    }
}
