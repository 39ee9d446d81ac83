//! The reference policy: what a rule set means, stated without any product code.

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::NodeDeclaration;

/// Whatever no grant allows is denied.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    pub grants: Vec<Grant>,
}

impl Policy {
    /// Returns whether `source` may open a flow to `port` on `destination`, both as declared.
    pub fn allows(
        &self,
        source: &NodeDeclaration,
        destination: &NodeDeclaration,
        protocol: Protocol,
        port: u16,
    ) -> bool {
        let site = find_site(&source.tags);
        self.grants.iter().any(|grant| {
            grant.services.iter().any(|service| service.contains(protocol, port))
                && (!grant.is_same_site() || site.is_some() && site == find_site(&destination.tags))
                && grant.sources.iter().any(|selector| selector.matches(source))
                && grant.destinations.iter().any(|selector| selector.matches(destination))
        })
    }
}

/// Allows each source to open flows to each service on each destination.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub sources: Vec<Selector>,
    pub destinations: Vec<Selector>,
    pub services: Vec<Service>,
}

impl Grant {
    pub fn is_same_site(&self) -> bool {
        self.destinations.contains(&Selector::SameSite)
    }
}

/// A history has the site of a node among its tags, with this prefix.
pub const SITE_PREFIX: &str = "site:";

pub fn find_site(tags: &[String]) -> Option<&str> {
    tags.iter().find_map(|tag| tag.strip_prefix(SITE_PREFIX))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Selector {
    Any,
    /// Spelled as in [`crate::NodeDeclaration::tags`].
    Tag(String),
    Name(String),
    /// The nodes whose address is in this network when the policy is submitted. While a renumber
    /// is open, the old and the new address both count. Later renumbers change nothing (R10).
    Network(Ipv4Net),
    /// Selects no node. Among the destinations, it restricts the grant to two nodes of one site.
    SameSite,
}

impl Selector {
    pub fn matches(&self, node: &NodeDeclaration) -> bool {
        match self {
            Self::Any => true,
            Self::SameSite => false,
            Self::Tag(tag) => node.tags.contains(tag),
            Self::Name(name) => node.name == *name,
            Self::Network(network) => network.contains(&node.address),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Protocol {
    Icmp,
    Tcp,
    Udp,
}

/// An inclusive range of destination ports. ICMP is looked up with port 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Service {
    /// `None` matches every protocol.
    pub protocol: Option<Protocol>,
    pub first_port: u16,
    pub last_port: u16,
}

impl Service {
    pub const ANY: Self = Self { protocol: None, first_port: 0, last_port: u16::MAX };

    pub fn from_port(protocol: Protocol, port: u16) -> Self {
        Self { protocol: Some(protocol), first_port: port, last_port: port }
    }

    pub fn contains(self, protocol: Protocol, port: u16) -> bool {
        self.protocol.is_none_or(|own| own == protocol)
            && (self.first_port..=self.last_port).contains(&port)
    }
}
