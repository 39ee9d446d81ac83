//! Groups nodes that a list of rules cannot tell apart, so that rules are evaluated once for each
//! class and not once for each node (R3).

mod relations;

use ceview_model::{NodeId, Rule, Selector, Subject};
use foldhash::HashMap;
use smallvec::SmallVec;
use smol_str::SmolStr;

pub(crate) use self::relations::{Relations, ServiceSets, SetIds};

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

    /// Lists the `node_ids` of each class. `subjects` are those nodes, in the same order.
    pub fn group_by_class(
        &mut self,
        node_ids: Vec<NodeId>,
        subjects: &[Subject<'_>],
    ) -> Vec<Vec<NodeId>> {
        let classes = self.classify_all(subjects);
        let mut members = vec![Vec::new(); self.signatures.len()];
        for (node_id, class) in node_ids.into_iter().zip(classes) {
            members[class as usize].push(node_id);
        }
        members
    }

    /// Returns what [`Self::classify`] returns for each of `subjects`, in order.
    fn classify_all(&mut self, subjects: &[Subject<'_>]) -> Vec<u32> {
        if self.selectors.len() > Self::MAX_LINEAR_SELECTOR_COUNT || self.compares_users {
            return subjects.iter().map(|&subject| self.classify(subject)).collect();
        }
        // The subjects are not in the CPU's caches. A short loop for each selector lets their
        // loads overlap.
        let mut masks = vec![0_u16; subjects.len()];
        for (bit, selector) in self.selectors.iter().enumerate() {
            for (mask, &subject) in masks.iter_mut().zip(subjects) {
                *mask |= u16::from(selector.matches(subject)) << bit;
            }
        }
        let mut classes = vec![None; 1 << self.selectors.len()];
        let get_class = |(mask, &subject): (u16, _)| {
            *classes[usize::from(mask)].get_or_insert_with(|| self.classify(subject))
        };
        masks.into_iter().zip(subjects).map(get_class).collect()
    }

    /// Iterates over the selectors that match the nodes of `class`.
    pub fn iter_selectors(&self, class: u32) -> impl Iterator<Item = &'a Selector> {
        self.signatures[class as usize].0.iter().map(|&index| self.selectors[index as usize])
    }
}
