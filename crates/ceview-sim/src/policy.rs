//! The policies that tests submit, and what they mean according to a model of their own.

use std::ops::Range;

use ceview_model::{Identity, NodeId, NodeRecord};
use ceview_rollout::PartName;
use ipnet::Ipv4Net;
use smol_str::{SmolStr, format_smolstr};

/// Numbers the machines from 0. A slot keeps its name when its node is replaced.
pub type Slot = usize;

/// The UDP ports that grants and probes use.
pub const PORTS: Range<u16> = 1..3;

/// The parts of the policy, `main` included.
pub const PART_COUNT: usize = 3;

pub(crate) fn format_part(part: usize) -> PartName {
    if part == 0 {
        PartName::MAIN
    } else {
        PartName::parse(&format!("p{part}")).expect("the name is valid")
    }
}

pub(crate) fn format_name(slot: Slot) -> SmolStr {
    format_smolstr!("n{slot}")
}

pub(crate) fn format_tag(tag: u8) -> SmolStr {
    format_smolstr!("tag:t{tag}")
}

pub(crate) fn format_site(site: u8) -> SmolStr {
    format_smolstr!("s{site}")
}

/// Returns the attributes of a node with `tag` in `site`. A tag alone stands for a node without a site.
pub(crate) fn add_site(tag: u8, site: u8) -> u8 {
    tag + TAG_COUNT * (site + 1)
}

/// Returns the tag and the site of the result of [`add_site`].
fn split_attributes(attributes: u8) -> (u8, Option<u8>) {
    (attributes % TAG_COUNT, (attributes / TAG_COUNT).checked_sub(1))
}

pub(crate) fn create_identity(slot: Slot, attributes: u8) -> Identity {
    let (tag, site) = split_attributes(attributes);
    Identity {
        name: format_name(slot),
        tags: vec![format_tag(tag)],
        user: None,
        site: site.map(format_site),
    }
}

pub(crate) fn get_slot(record: &NodeRecord) -> Slot {
    record.identity.name[1..].parse().expect("names come from format_name")
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Selector {
    Any,
    Tag(u8),
    Name(Slot),
    /// A literal, and the slots that it selects when it is submitted and ever after (R10).
    Network(Ipv4Net, Vec<Slot>),
    Site(u8),
    /// As a destination: those of these nodes that are in the site of the source.
    SameSite(Box<Selector>),
}

impl Selector {
    pub(crate) fn format(&self) -> SmolStr {
        match self {
            Self::Any => "*".into(),
            Self::Site(site) => format_smolstr!("site:{}", format_site(*site)),
            Self::SameSite(selector) => selector.format(),
            Self::Tag(tag) => format_tag(*tag),
            Self::Name(slot) => format_name(*slot),
            Self::Network(network, _) => format_smolstr!("{network}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Grant {
    pub source: Selector,
    pub destination: Selector,
    pub port: u16,
}

impl Grant {
    pub fn between(source: Slot, destination: Slot, port: u16) -> Self {
        Self { source: Selector::Name(source), destination: Selector::Name(destination), port }
    }

    pub(crate) fn has_name(&self, slot: Slot) -> bool {
        let name = Selector::Name(slot);
        [&self.source, &self.destination].contains(&&name)
            || self.destination == Selector::SameSite(name.into())
    }

    pub fn restrict_to_site(self) -> Self {
        Self { destination: Selector::SameSite(self.destination.into()), ..self }
    }

    pub fn allow_all(port: u16) -> Self {
        Self { source: Selector::Any, destination: Selector::Any, port }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RuleChange {
    /// The index of the part. 0 is `main`, the only one that can retag.
    pub part: usize,
    /// `None` keeps the rules.
    pub grants: Option<Vec<Grant>>,
    /// The new tag of each retagged slot, or its tag and site from [`add_site`].
    pub retags: Vec<(Slot, u8)>,
    pub is_overlapping: bool,
    pub is_serial: bool,
    pub is_staged: bool,
    pub revert_after: Option<std::time::Duration>,
}

impl RuleChange {
    pub fn from_grants(grants: impl Into<Vec<Grant>>) -> Self {
        Self { grants: Some(grants.into()), ..Self::default() }
    }

    pub(crate) fn format_policy(&self) -> Option<String> {
        let format_grant = |grant: &Grant| {
            let (source, destination) = (grant.source.format(), grant.destination.format());
            let same = if let Selector::SameSite(_) = grant.destination {
                r#", "same": "site""#
            } else {
                ""
            };
            format!(
                r#"{{"src": ["{source}"], "dst": ["{destination}"], "ip": ["udp:{}"]{same}}},"#,
                grant.port
            )
        };
        let grants: String = self.grants.as_ref()?.iter().map(format_grant).collect();
        let owners = r#""tag:t0": [], "tag:t1": [], "tag:t2": []"#;
        Some(format!(r#"{{"tagOwners": {{{owners}}}, "grants": [{grants}]}}"#))
    }

    pub(crate) fn list_identities(&self) -> Vec<Identity> {
        self.retags.iter().map(|&(slot, tag)| create_identity(slot, tag)).collect()
    }
}

/// The rules and tags that result from a sequence of rule changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Rules {
    grants: [Vec<Grant>; PART_COUNT],
    /// The last entry for a slot counts.
    retags: Vec<(Slot, u8)>,
    /// For each part: the second version, while a staged change has both in force (R38).
    pub stages: [Option<StagedGrants>; PART_COUNT],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct StagedGrants {
    pub grants: Vec<Grant>,
    pub is_advanced_by_default: bool,
    /// The nodes that have been moved by name. The last entry for a node counts.
    pub moves: Vec<(NodeId, bool)>,
}

impl StagedGrants {
    fn is_advanced(&self, node_id: NodeId) -> bool {
        self.moves.iter().rfind(|it| it.0 == node_id).map_or(self.is_advanced_by_default, |it| it.1)
    }
}

pub(crate) const TAG_COUNT: u8 = 3;

/// Returns the tag with which `slot` enrolls.
pub(crate) fn get_initial_tag(slot: Slot) -> u8 {
    slot as u8 % TAG_COUNT
}

impl Rules {
    pub fn apply_change(&self, change: &RuleChange) -> Self {
        let mut grants = self.grants.clone();
        change.grants.iter().for_each(|it| grants[change.part] = it.clone());
        Self {
            grants,
            retags: [&self.retags[..], &change.retags].concat(),
            stages: self.stages.clone(),
        }
    }

    /// Either version of a staged part counts, as it does for P2 and for the filter of the source.
    pub fn allows(&self, source: Slot, destination: Slot, port: u16) -> bool {
        (0..PART_COUNT).any(|part| self.part_allows(part, (source, destination, port)))
    }

    pub fn part_allows(&self, part: usize, flow: (Slot, Slot, u16)) -> bool {
        self.grants_allow(&self.grants[part], flow)
            || self.stages[part].as_ref().is_some_and(|it| self.grants_allow(&it.grants, flow))
    }

    /// Returns the verdict of the destination of `flow`, which is the node `node_id`.
    pub fn accepts(&self, flow: (Slot, Slot, u16), node_id: NodeId) -> bool {
        self.grants.iter().zip(&self.stages).any(|(grants, stage)| {
            let stage = stage.as_ref().filter(|stage| stage.is_advanced(node_id));
            self.grants_allow(stage.map_or(grants, |it| &it.grants), flow)
        })
    }

    fn grants_allow(&self, grants: &[Grant], flow: (Slot, Slot, u16)) -> bool {
        grants.iter().any(|grant| self.is_granted_by(grant, flow))
    }

    /// Returns whether `grant` allows the flow with these tags.
    pub fn is_granted_by(
        &self,
        grant: &Grant,
        (source, destination, port): (Slot, Slot, u16),
    ) -> bool {
        grant.port == port
            && self.selects(&grant.source, source)
            && self.selects(&grant.destination, destination)
            && (!matches!(grant.destination, Selector::SameSite(_))
                || self.get_attributes(source).1 == self.get_attributes(destination).1)
    }

    pub fn iter_grants(&self) -> impl Iterator<Item = &Grant> {
        self.grants.iter().chain(self.stages.iter().flatten().map(|it| &it.grants)).flatten()
    }

    fn get_attributes(&self, slot: Slot) -> (u8, Option<u8>) {
        let retag = self.retags.iter().rfind(|retag| retag.0 == slot);
        split_attributes(retag.map_or(get_initial_tag(slot), |retag| retag.1))
    }

    fn selects(&self, selector: &Selector, slot: Slot) -> bool {
        match selector {
            Selector::Any => true,
            Selector::Tag(tag) => *tag == self.get_attributes(slot).0,
            Selector::Site(site) => Some(*site) == self.get_attributes(slot).1,
            Selector::SameSite(selector) => {
                self.get_attributes(slot).1.is_some() && self.selects(selector, slot)
            }
            Selector::Name(named) => *named == slot,
            Selector::Network(_, slots) => slots.contains(&slot),
        }
    }
}
