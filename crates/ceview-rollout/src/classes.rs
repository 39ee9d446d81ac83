//! Groups nodes that a list of rules cannot tell apart, so that rules are evaluated once for each
//! class and not once for each node (R3).

mod relations;

use ceview_model::{NodeId, Rule, Selector, Subject};
use foldhash::HashMap;
use roaring::RoaringBitmap;
use smallvec::SmallVec;
use smol_str::SmolStr;

pub(crate) use self::relations::{MAX_LISTED_COUNT, Relations, ServiceSets, SetIds};
use crate::membership::Members;
use crate::node_map::iter_ids;

/// The indexes of the selectors that match a node, and its user if a rule compares users.
type Signature = (SmallVec<[u32; 6]>, Option<SmolStr>);

#[derive(Default)]
pub(crate) struct Classifier<'a> {
    selectors: Vec<&'a Selector>,
    selector_indexes: HashMap<&'a Selector, u32>,
    prefix_lengths: u64,
    compares_users: bool,
    classes: HashMap<Signature, u32>,
    signatures: Vec<Signature>,
}

impl<'a> Classifier<'a> {
    /// Up to this many selectors, testing each one beats hashing those of the node.
    const MAX_LINEAR_SELECTOR_COUNT: usize = 12;

    pub fn new(rules: impl IntoIterator<Item = &'a Rule>) -> Self {
        Self::from_selectors(rules.into_iter().flat_map(|rule| [&rule.source, &rule.destination]))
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

    /// Lists those of the active `nodes` in each class, for a classifier that has no class yet.
    pub fn group_by_class(&mut self, nodes: RoaringBitmap, members: &Members) -> Vec<Vec<NodeId>> {
        let parts = self.partition_by_selectors(&nodes, members);
        let mut groups: Vec<Vec<NodeId>> = Vec::new();
        let mut add_part = |part: &[NodeId]| {
            let class = self.classify(members[part[0]].record.as_subject()) as usize;
            groups.resize_with(groups.len().max(class + 1), Vec::new);
            groups[class].extend(part);
        };
        match parts {
            Some(parts) => parts.iter().for_each(|part| add_part(&Vec::from_iter(iter_ids(part)))),
            None => iter_ids(&nodes).for_each(|node_id| add_part(&[node_id])),
        }
        groups
    }

    /// Splits `nodes` into classes with set operations, in order of their first nodes. Returns
    /// `None` where classifying each node costs less.
    fn partition_by_selectors(
        &self,
        nodes: &RoaringBitmap,
        members: &Members,
    ) -> Option<Vec<RoaringBitmap>> {
        if self.selectors.len() > Self::MAX_LINEAR_SELECTOR_COUNT || self.compares_users {
            return None;
        }
        let mut parts = Vec::from_iter(Some(nodes.clone()).filter(|nodes| !nodes.is_empty()));
        for selected in self.selectors.iter().map(|selector| members.select_active(selector)) {
            let halves = parts.iter().flat_map(|part| [part & &selected, part - &selected]);
            parts = halves.filter(|half| !half.is_empty()).collect();
        }
        parts.sort_by_key(RoaringBitmap::min);
        Some(parts)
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

    /// Iterates over the selectors that match the nodes of `class`.
    pub fn iter_selectors(&self, class: u32) -> impl Iterator<Item = &'a Selector> {
        self.signatures[class as usize].0.iter().map(|&index| self.selectors[index as usize])
    }
}
