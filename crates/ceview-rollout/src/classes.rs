//! Groups nodes that a list of rules cannot tell apart, so that rules are evaluated once for each
//! class and not once for each node (R3).

mod few_nodes;
mod partition;
mod relations;
mod set_partition;

use ceview_model::encoding::Encoding;
use ceview_model::{NodeId, Rule, Selector, Subject};
use foldhash::HashMap;
use roaring::RoaringBitmap;
use smallvec::SmallVec;
use smol_str::SmolStr;

pub(crate) use self::few_nodes::select_rules_among;
pub(crate) use self::partition::Partition;
pub(crate) use self::relations::{MAX_LISTED_COUNT, Relations, ServiceSets, SetIds};
use self::set_partition::split_nodes;
use crate::membership::Members;

/// The indexes of the selectors that match a node, and its user if a rule compares users.
type Signature = (SmallVec<[u32; 6]>, Option<SmolStr>);

#[derive(Default)]
pub(crate) struct Classifier<'a> {
    selectors: Vec<&'a Selector>,
    selector_indexes: HashMap<&'a Selector, u32>,
    prefix_lengths: u64,
    compares_users: bool,
    compares_sites: bool,
    classes: HashMap<Signature, u32>,
    signatures: Vec<Signature>,
}

impl<'a> Classifier<'a> {
    /// Up to this many selectors, testing each one beats hashing those of the node.
    const MAX_LINEAR_SELECTOR_COUNT: usize = 12;

    pub fn new(rules: impl IntoIterator<Item = &'a Rule>) -> Self {
        let mut compares_sites = false;
        let rules = rules.into_iter().inspect(|rule| compares_sites |= rule.is_same_site);
        let classifier = Self::from_selectors(rules.flat_map(|it| [&it.source, &it.destination]));
        Self { compares_sites, ..classifier }
    }

    /// Returns whether a verdict also depends on whether the two nodes share a site. A class says nothing
    /// about that, so that the number of classes does not grow with the number of sites.
    pub fn compares_sites(&self) -> bool {
        self.compares_sites
    }

    pub fn from_selectors(selectors: impl Iterator<Item = &'a Selector>) -> Self {
        let mut classifier = Self::default();
        for selector in selectors {
            classifier.selector_indexes.entry(selector).or_insert_with(|| {
                classifier.prefix_lengths |= selector.prefix_length_bit();
                classifier.compares_users |= *selector == Selector::SameUser;
                classifier.selectors.push(selector);
                classifier.selectors.len() as u32 - 1
            });
        }
        classifier
    }

    /// Returns the class of `subject`. Classes are numbered from 0 in order of first appearance.
    pub fn classify(&mut self, subject: Subject<'_>) -> u32 {
        let indexes = if self.selectors.len() <= Self::MAX_LINEAR_SELECTOR_COUNT {
            let indexed = self.selectors.iter().zip(0..);
            indexed
                .filter(|(selector, _)| selector.matches(subject))
                .map(|(_, index)| index)
                .collect()
        } else {
            let selectors = subject.list_selectors(self.prefix_lengths);
            selectors
                .iter()
                .filter_map(|selector| self.selector_indexes.get(selector))
                .copied()
                .collect()
        };
        let user = subject.identity.effective_user().filter(|_| self.compares_users).cloned();
        *self.classes.entry((indexes, user)).or_insert_with_key(|signature| {
            self.signatures.push(signature.clone());
            self.signatures.len() as u32 - 1
        })
    }

    pub fn partition_nodes(&self, members: &Members) -> Partition {
        Partition::new(self.selectors.iter().copied(), members)
    }

    /// Returns [`Self::classify`] for the nodes of `members`.
    pub fn build_node_classifier(&mut self, members: &Members) -> impl FnMut(NodeId) -> u32 {
        self.partition_nodes(members).memoize(|id| self.classify(members[id].record.as_subject()))
    }

    /// Returns those of `nodes` in each class, for a classifier that has no class yet.
    pub fn group_by_class(
        &mut self,
        nodes: RoaringBitmap,
        members: &Members,
    ) -> Vec<RoaringBitmap> {
        let mut classes: Vec<RoaringBitmap> = Vec::new();
        for part in split_nodes(nodes, &self.selectors, members) {
            let first = NodeId(part.min().expect("no part is empty"));
            match classes.get_mut(self.classify(members[first].record.as_subject()) as usize) {
                Some(class) => *class |= part,
                None => classes.push(part),
            }
        }
        classes
    }

    pub fn count_classes(&self) -> usize {
        self.signatures.len()
    }

    /// Lists those of `nodes`, each given with its class, that each selector matches.
    pub fn group_by_selector(&self, nodes: &[(NodeId, u32)]) -> HashMap<&'a Selector, Vec<NodeId>> {
        let mut groups = vec![Vec::new(); self.selectors.len()];
        for &(node_id, class) in nodes {
            for &index in &self.signatures[class as usize].0 {
                groups[index as usize].push(node_id);
            }
        }
        self.selectors.iter().copied().zip(groups).collect()
    }

    /// Returns a number other than 0 that identifies `class` in every classifier of the same rules.
    pub fn compute_digest(&self, class: u32) -> u64 {
        let selectors = Vec::from_iter(self.iter_selectors(class));
        let bytes = Encoding::V1.encode(&(selectors, &self.signatures[class as usize].1));
        let digest = *blake3::hash(&bytes).as_bytes().first_chunk().expect("a digest has 32 bytes");
        u64::from_le_bytes(digest) | 1
    }

    /// Iterates over the selectors that match the nodes of `class`.
    pub fn iter_selectors(&self, class: u32) -> impl Iterator<Item = &'a Selector> {
        self.signatures[class as usize].0.iter().map(|&index| self.selectors[index as usize])
    }
}

/// Lists `nodes` by their results of `get_index`, which counts from 0 in order of first appearance.
pub(crate) fn group_nodes(
    nodes: impl Iterator<Item = NodeId>,
    mut get_index: impl FnMut(NodeId) -> u32,
) -> Vec<Vec<NodeId>> {
    let mut groups: Vec<Vec<NodeId>> = Vec::new();
    nodes.for_each(|node_id| match groups.get_mut(get_index(node_id) as usize) {
        Some(group) => group.push(node_id),
        None => groups.push(vec![node_id]),
    });
    groups
}
