//! The policies that tests submit, and what they mean according to a model of their own.

use std::ops::Range;

use ceview_model::{Identity, NodeRecord};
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

pub(crate) fn create_identity(slot: Slot, tag: u8) -> Identity {
    Identity { name: format_name(slot), tags: vec![format_tag(tag)], user: None }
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
}

impl Selector {
    fn format(&self) -> SmolStr {
        match self {
            Self::Any => "*".into(),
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
        [&self.source, &self.destination].contains(&&Selector::Name(slot))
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
    /// The new tag of each retagged slot.
    pub retags: Vec<(Slot, u8)>,
    pub is_overlapping: bool,
    pub is_serial: bool,
}

impl RuleChange {
    pub fn from_grants(grants: impl Into<Vec<Grant>>) -> Self {
        Self { grants: Some(grants.into()), ..Self::default() }
    }

    pub(crate) fn format_policy(&self) -> Option<String> {
        let format_grant = |grant: &Grant| {
            let (source, destination) = (grant.source.format(), grant.destination.format());
            format!(
                r#"{{"src": ["{source}"], "dst": ["{destination}"], "ip": ["udp:{}"]}},"#,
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
        Self { grants, retags: [&self.retags[..], &change.retags].concat() }
    }

    pub fn allows(&self, source: Slot, destination: Slot, port: u16) -> bool {
        (0..PART_COUNT).any(|part| self.part_allows(part, (source, destination, port)))
    }

    pub fn part_allows(&self, part: usize, (source, destination, port): (Slot, Slot, u16)) -> bool {
        self.grants[part].iter().any(|grant| {
            grant.port == port
                && self.selects(&grant.source, source)
                && self.selects(&grant.destination, destination)
        })
    }

    pub fn iter_grants(&self) -> impl Iterator<Item = &Grant> {
        self.grants.iter().flatten()
    }

    fn selects(&self, selector: &Selector, slot: Slot) -> bool {
        match selector {
            Selector::Any => true,
            Selector::Tag(tag) => {
                let retag = self.retags.iter().rfind(|retag| retag.0 == slot);
                *tag == retag.map_or(get_initial_tag(slot), |retag| retag.1)
            }
            Selector::Name(named) => *named == slot,
            Selector::Network(_, slots) => slots.contains(&slot),
        }
    }
}
