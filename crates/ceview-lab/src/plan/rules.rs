//! Expands rule templates into the checker's grants, and renders grants as a policy file.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Context, Result, bail, ensure};
use ceview_checker::{Grant, Policy, Protocol, Selector, Service};
use ipnet::Ipv4Net;
use serde_json::json;

use super::{Fleet, Flow, fill_template};
use crate::scenario::RuleTemplate;
use ceview_checker::SITE_PREFIX;

const MAX_GRANT_COUNT: usize = 1_000_000;

/// Every grant that a run can use. A policy is a subset of them.
#[derive(Debug, Default)]
pub struct RuleCatalog {
    pub grants: Vec<Grant>,
    /// For each grant, whether the first policy contains it.
    pub initial_flags: Vec<bool>,
    filler_flags: Vec<bool>,
    /// For each grant, its part of the policy. `None` is `main`.
    pub parts: Vec<Option<String>>,
    /// The indexes of each rule's grants, by site for a per-site rule and else by repetition.
    instances: BTreeMap<String, Vec<Vec<usize>>>,
}

impl RuleCatalog {
    pub(super) fn expand(
        templates: &[RuleTemplate],
        fleet: &Fleet,
        site_count: usize,
    ) -> Result<Self> {
        let mut catalog = Self::default();
        for template in templates {
            let result = catalog.add_rule(template, fleet, site_count);
            result.with_context(|| format!("in rule {:?}", template.name))?;
        }
        Ok(catalog)
    }

    /// Returns the grants that `NAME` or `NAME/N` selects. N wraps around.
    pub fn select(&self, pattern: &str, repetition: usize) -> Result<Vec<usize>> {
        let pattern = fill_template(pattern, &[("{index}", Some(repetition))])?;
        let (name, number) = pattern.split_once('/').unzip();
        let name = name.unwrap_or(&pattern);
        let instances =
            self.instances.get(name).with_context(|| format!("no rule is named {name:?}"))?;
        let Some(number) = number else { return Ok(instances.concat()) };
        let number: usize =
            number.parse().with_context(|| format!("{pattern:?} is not NAME/NUMBER"))?;
        Ok(instances[number % instances.len()].clone())
    }

    pub fn build_policy(&self, flags: &[bool]) -> Policy {
        let enabled = self.grants.iter().zip(flags).filter(|(_, is_enabled)| **is_enabled);
        Policy { grants: enabled.map(|(grant, _)| grant.clone()).collect() }
    }

    /// Like [`Self::build_policy`], without the grants that the checker does not learn of.
    pub fn build_recorded_policy(&self, flags: &[bool]) -> Policy {
        let flags = flags.iter().zip(&self.filler_flags).map(|(flag, is_filler)| flag & !is_filler);
        self.build_policy(&Vec::from_iter(flags))
    }

    /// Refuses a `pattern` of a change that selects no rule, or a filler rule.
    pub(super) fn validate_edit(&self, pattern: &str) -> Result<()> {
        let is_filler = self.select(pattern, 0)?.into_iter().any(|index| self.filler_flags[index]);
        ensure!(!is_filler, "{pattern:?} has filler = true, so no change can edit it");
        Ok(())
    }

    /// Refuses a flow to a port of a filler grant. It ignores the selectors, because retags and
    /// renumbers change which nodes they match.
    pub(super) fn validate_flows(&self, flows: &[Flow]) -> Result<()> {
        let grants =
            self.grants.iter().zip(&self.filler_flags).filter(|(_, is_filler)| **is_filler);
        let services: HashSet<_> = grants.flat_map(|(grant, _)| &grant.services).collect();
        let mut checked_ports = HashSet::new();
        for flow in flows {
            let (protocol, port) = (flow.get_checker_protocol(), flow.port);
            ensure!(
                !checked_ports.insert((protocol, port))
                    || !services.iter().any(|service| service.contains(protocol, port)),
                "a flow uses {protocol:?} port={port}, which a rule with filler = true covers"
            );
        }
        Ok(())
    }

    fn add_rule(
        &mut self,
        template: &RuleTemplate,
        fleet: &Fleet,
        site_count: usize,
    ) -> Result<()> {
        let instance_count = if template.per_site { site_count } else { template.repeat };
        let total = template.repeat.saturating_mul(if template.per_site { site_count } else { 1 });
        ensure!(total > 0, "repeat must be at least 1");
        ensure!(
            total <= MAX_GRANT_COUNT - self.grants.len(),
            "there are over {MAX_GRANT_COUNT} grants"
        );
        let mut instances = vec![Vec::new(); instance_count];
        for number in 0..total {
            let index = number % template.repeat;
            let site = template.per_site.then_some(number / template.repeat);
            let parse_selectors = |texts: &[String]| -> Result<Vec<Selector>> {
                let values = [("{site}", site), ("{index}", Some(index))];
                texts
                    .iter()
                    .map(|text| parse_selector(&fill_template(text, &values)?, fleet))
                    .collect()
            };
            instances[site.unwrap_or(index)].push(self.grants.len());
            self.initial_flags.push(template.enabled);
            self.filler_flags.push(template.filler);
            let part = template.part.as_ref().map(|name| fill_template(name, &[("{site}", site)]));
            self.parts.push(part.transpose()?);
            self.grants.push(Grant {
                sources: parse_selectors(&template.src)?,
                destinations: parse_selectors(&template.dst)?
                    .into_iter()
                    .chain(template.same_site.then_some(Selector::SameSite))
                    .collect(),
                services: template
                    .ip
                    .iter()
                    .map(|text| parse_service(text, index))
                    .collect::<Result<_>>()?,
            });
        }
        let previous = self.instances.insert(template.name.clone(), instances);
        ensure!(previous.is_none(), "the name is already in use");
        Ok(())
    }
}

/// Refuses what the product accepts and the checker does not model, such as an autogroup.
fn parse_selector(text: &str, fleet: &Fleet) -> Result<Selector> {
    Ok(match text.parse::<Ipv4Net>() {
        Ok(network) => Selector::Network(network.trunc()),
        Err(_) if text == "*" => Selector::Any,
        Err(_) if text.starts_with("tag:") || text.starts_with(SITE_PREFIX) => {
            Selector::Tag(text.into())
        }
        Err(_) if fleet.find_node(text).is_ok() => Selector::Name(text.into()),
        Err(_) => bail!("{text:?} is not *, a tag, a site, a node's name or a CIDR"),
    })
}

fn parse_service(text: &str, port_offset: usize) -> Result<Service> {
    let (protocol, ports) = match text.split_once(':') {
        None if text == "*" => return Ok(Service::ANY),
        Some(("tcp", ports)) => (Protocol::Tcp, ports),
        Some(("udp", ports)) => (Protocol::Udp, ports),
        Some(("icmp", "*")) => (Protocol::Icmp, "*"),
        _ => bail!("{text:?} is not tcp:PORTS, udp:PORTS, icmp:* or *"),
    };
    if ports == "*" {
        return Ok(Service { protocol: Some(protocol), ..Service::ANY });
    }
    let parse_port = |port: &str| {
        let shifted = usize::from(port.parse::<u16>().ok()?) + port_offset;
        u16::try_from(shifted).ok()
    };
    let (first, last) = ports.split_once('-').unwrap_or((ports, ports));
    let range = parse_port(first).zip(parse_port(last)).filter(|(first, last)| first <= last);
    let (first_port, last_port) =
        range.with_context(|| format!("{text:?} has no valid port range"))?;
    Ok(Service { protocol: Some(protocol), first_port, last_port })
}

/// Renders `policy` as HuJSON with one grant on each line. `node_tags` are declared as well.
pub fn render_policy(policy: &Policy, node_tags: &BTreeSet<String>, tests: &[String]) -> String {
    let mut tags: BTreeSet<_> = node_tags.iter().collect();
    let mut text = String::from("{\n  \"grants\": [\n");
    for grant in &policy.grants {
        for selector in grant.sources.iter().chain(&grant.destinations) {
            if let Selector::Tag(tag) = selector {
                tags.insert(tag);
            }
        }
        text += &render_grant(grant);
    }
    tags.retain(|tag| !tag.starts_with(SITE_PREFIX));
    if !tests.is_empty() {
        text += "  ],\n  \"tests\": [\n";
        text.extend(tests.iter().map(|test| format!("    {test},\n")));
    }
    text += "  ],\n  \"tagOwners\": {\n";
    text.extend(tags.iter().map(|tag| format!("    {}: [],\n", json!(tag))));
    text + "  },\n}\n"
}

pub fn render_grant(grant: &Grant) -> String {
    let render =
        |selectors: &[Selector]| Vec::from_iter(selectors.iter().filter_map(render_selector));
    let services = Vec::from_iter(grant.services.iter().map(render_service));
    let (sources, destinations) = (render(&grant.sources), render(&grant.destinations));
    let mut entry = json!({"src": sources, "dst": destinations, "ip": services});
    if grant.is_same_site() {
        entry["same"] = "site".into();
    }
    format!("    {entry},\n")
}

/// Separates the site of a node from the tags of a scenario.
pub fn split_site(tags: &[String]) -> (Vec<String>, Option<String>) {
    let others = tags.iter().filter(|tag| !tag.starts_with(SITE_PREFIX));
    (others.cloned().collect(), ceview_checker::find_site(tags).map(String::from))
}

pub fn render_selector(selector: &Selector) -> Option<String> {
    Some(match selector {
        Selector::SameSite => return None,
        Selector::Any => "*".into(),
        Selector::Tag(text) | Selector::Name(text) => text.clone(),
        Selector::Network(network) => network.to_string(),
    })
}

pub fn render_service(service: &Service) -> String {
    let protocol = match service.protocol {
        None => return "*".into(),
        Some(Protocol::Icmp) => "icmp",
        Some(Protocol::Tcp) => "tcp",
        Some(Protocol::Udp) => "udp",
    };
    match (service.first_port, service.last_port) {
        (0, u16::MAX) => format!("{protocol}:*"),
        (first, last) if first == last => format!("{protocol}:{first}"),
        (first, last) => format!("{protocol}:{first}-{last}"),
    }
}
