//! Parses the ends and the services of an access grant, with the parser of the policy.

use std::net::Ipv4Addr;

use ceview_model::{Selector, Service, subtract_services};
use ceview_policy::Policy;

use crate::mesh::policies::parse_saved_policies;
use crate::{Mesh, Refusal};

const END_HELP: &str = "give a node's name or address, a tag such as tag:db, a user, or *";

impl Mesh {
    /// Parses the source of a grant. An address, or a name in the selected part's `hosts`, becomes the name
    /// of its node.
    pub fn parse_grant_source(&self, text: &str) -> Result<Selector, Refusal> {
        let selector = parse_rules(text, "*", "tcp:1").map(|it| it.into_iter().map(|it| it.source));
        self.resolve_end("source", text, selector.map(Iterator::collect))
    }

    /// Like [`Self::parse_grant_source`], for the destination.
    pub fn parse_grant_destination(&self, text: &str) -> Result<Selector, Refusal> {
        let rules = parse_rules("autogroup:member", text, "tcp:1");
        let selectors = rules.map(|it| it.into_iter().map(|it| it.destination).collect());
        self.resolve_end("destination", text, selectors)
    }

    fn resolve_end(
        &self,
        role: &str,
        text: &str,
        parsed: Result<Vec<Selector>, String>,
    ) -> Result<Selector, Refusal> {
        let refuse = |cause: &str| {
            Refusal::invalid(format!("the {role} {text:?} is invalid: {cause}")).with_help(END_HELP)
        };
        let in_force = parse_saved_policies(&self.policies).next();
        let selectors = match in_force.as_ref().and_then(|(.., policy)| policy.find_host(text)) {
            Some(selectors) => selectors.to_vec(),
            None => parsed.map_err(|cause| refuse(&cause))?,
        };
        let find_owner = |address: Ipv4Addr| {
            self.find_node_by_address(address)
                .ok_or_else(|| Refusal::not_found(format!("no node has the address {address}")))
        };
        let node = match &selectors[..] {
            [Selector::Network(network)] if network.prefix_len() == 32 => {
                find_owner(network.addr())?
            }
            [Selector::Network(_)] => {
                return Err(refuse("a grant cannot select a range of addresses"));
            }
            [Selector::Node(name)] => self.find_node(name).map_err(|refusal| {
                refusal.with_help(format!("for the nodes of a tag, write tag:{name}"))
            })?,
            [selector] => return Ok(selector.clone()),
            _ => return Err(refuse("it is not one set of nodes")),
        };
        Ok(Selector::Node(node.name().clone()))
    }

    /// Parses `texts` as the `ip` of a policy's grant, except that a port alone is one of TCP, and that
    /// `icmp` needs no `:*`.
    pub fn parse_grant_services(texts: &[String]) -> Result<Vec<Service>, Refusal> {
        let mut services = Vec::new();
        for text in texts {
            let entry = match text.trim() {
                port if port.starts_with(|it: char| it.is_ascii_digit()) && !port.contains(':') => {
                    format!("tcp:{port}")
                }
                protocol if protocol.eq_ignore_ascii_case("icmp") => "icmp:*".into(),
                entry => entry.into(),
            };
            let rules = parse_rules("*", "*", &entry).map_err(|cause| {
                Refusal::invalid(format!("the service {text:?} is invalid: {cause}"))
                    .with_help("write tcp:22, udp:5000-5100, tcp:80,443, icmp or *")
            })?;
            services.extend(rules.iter().map(|rule| rule.service));
        }
        Ok(subtract_services(services, Vec::new()))
    }
}

/// Returns the rules of a policy with one grant, or the cause of its first error.
fn parse_rules(
    source: &str,
    destination: &str,
    service: &str,
) -> Result<Vec<ceview_model::Rule>, String> {
    if [source, destination, service].iter().any(|text| text.contains(char::is_control)) {
        return Err("it has a control character".into());
    }
    let grant =
        format!(r#"{{"src": [{source:?}], "dst": [{destination:?}], "ip": [{service:?}]}}"#);
    match Policy::parse(&format!(r#"{{"grants": [{grant}]}}"#)) {
        Ok(policy) => Ok(policy.rules().as_slice().to_vec()),
        Err(errors) => Err(errors.errors.first().map(|it| it.message.clone()).unwrap_or_default()),
    }
}
