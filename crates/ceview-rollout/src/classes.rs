//! Groups nodes that a list of rules cannot tell apart, so that rules are evaluated once for each
//! class and not once for each node (R3).

use ceview_model::{Rule, Selector, Subject};
use foldhash::HashMap;
use smallvec::SmallVec;
use smol_str::SmolStr;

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
        let mut classifier = Self::default();
        for selector in rules.into_iter().flat_map(|rule| [&rule.source, &rule.destination]) {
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

    /// Returns what [`Self::classify`] returns for each of `subjects`, in order.
    pub fn classify_all(&mut self, subjects: &[Subject<'_>]) -> Vec<u32> {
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

/// Finds the rules that involve a class without scanning all of them.
pub(crate) struct RuleIndex<'a> {
    rules: &'a [Rule],
    by_selector: HashMap<&'a Selector, Vec<usize>>,
}

impl<'a> RuleIndex<'a> {
    pub fn new(rules: &'a [Rule]) -> Self {
        let mut by_selector: HashMap<_, Vec<_>> = HashMap::default();
        for (index, rule) in rules.iter().enumerate() {
            by_selector.entry(&rule.source).or_default().push(index);
            by_selector.entry(&rule.destination).or_default().push(index);
        }
        Self { rules, by_selector }
    }

    /// Returns the rules that name any of `selectors`, in their original order.
    pub fn list_rules(&self, selectors: impl Iterator<Item = &'a Selector>) -> Vec<Rule> {
        let lists = selectors.filter_map(|selector| self.by_selector.get(selector));
        let mut indexes: Vec<usize> = lists.flatten().copied().collect();
        indexes.sort_unstable();
        indexes.dedup();
        indexes.into_iter().map(|index| self.rules[index].clone()).collect()
    }
}
