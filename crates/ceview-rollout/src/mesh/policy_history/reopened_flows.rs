//! Finds the flows that a submitted policy opens and an earlier edit closed, however each wrote them.

use ceview_model::{Rule, RuleSet, Selector, subtract_services};
use foldhash::HashSet;

use crate::Mesh;

pub(super) struct OpenedRules<'a> {
    mesh: &'a Mesh,
    rules: Vec<Rule>,
}

impl<'a> OpenedRules<'a> {
    pub fn new(mesh: &'a Mesh, submitted: &RuleSet) -> Self {
        let saved = &mesh.get_saved_policy().1.rules;
        Self { mesh, rules: subtract_rules(&saved.diff(submitted).added, saved) }
    }

    pub fn count_rules(&self) -> usize {
        self.rules.len()
    }

    /// Lists what an edit from `before` to `after` removed, and the newest saved policy still lacks.
    pub fn list_closed_rules(&self, before: &RuleSet, after: &RuleSet) -> Vec<Rule> {
        subtract_rules(&before.diff(after).removed, &self.mesh.get_saved_policy().1.rules)
    }

    /// Returns, for each list of `closed`, whether one of its rules shares a flow with an opened one.
    pub fn find_reopened(&self, closed: &[Vec<Rule>]) -> Vec<bool> {
        let closed_rules = closed.iter().flatten();
        let shared = std::cell::LazyCell::new(|| self.list_shared_nodes(closed_rules));
        let overlaps = |opened: &Selector, closed: &Selector| match (opened, closed) {
            (Selector::Any, _) | (_, Selector::Any) => true,
            (Selector::Network(first), Selector::Network(second)) => {
                first.contains(second) || second.contains(first)
            }
            (Selector::Tagged, Selector::Tag(_))
            | (Selector::Tag(_), Selector::Tagged)
            | (Selector::Member | Selector::SameUser, Selector::User(_))
            | (Selector::User(_), Selector::Member | Selector::SameUser) => true,
            _ => opened == closed || shared.contains(&(opened.clone(), closed.clone())),
        };
        let is_reopened = |closed: &Rule| {
            self.rules.iter().any(|opened| {
                let (first, second) = (opened.service, closed.service);
                first.protocol == second.protocol
                    && first.first_port.max(second.first_port)
                        <= first.last_port.min(second.last_port)
                    && overlaps(&opened.source, &closed.source)
                    && overlaps(&opened.destination, &closed.destination)
            })
        };
        closed.iter().map(|rules| rules.iter().any(is_reopened)).collect()
    }

    /// Lists the pairs of an opened rule's selector and a closed rule's that match a common node.
    fn list_shared_nodes<'b>(
        &self,
        closed: impl Iterator<Item = &'b Rule>,
    ) -> HashSet<(Selector, Selector)> {
        let opened = HashSet::from_iter(super::iter_selectors(&self.rules));
        let closed = HashSet::from_iter(closed.flat_map(|it| [&it.source, &it.destination]));
        let lengths =
            opened.iter().chain(&closed).fold(0, |bits, it| bits | it.prefix_length_bit());
        let (queued, mut pairs) = (self.mesh.list_queued_identities(), HashSet::default());
        for node in self.mesh.iter_nodes() {
            let selectors = node.to_subject(&queued).list_selectors(lengths);
            for first in selectors.iter().filter(|it| opened.contains(it)) {
                let others = selectors.iter().filter(|it| closed.contains(it));
                pairs.extend(others.map(|second| (first.clone(), second.clone())));
            }
        }
        pairs
    }
}

/// Returns the sorted `rules` without the services that `saved` allows between the same selectors.
fn subtract_rules(rules: &[Rule], saved: &RuleSet) -> Vec<Rule> {
    let (saved, mut remainder) = (saved.as_slice(), Vec::new());
    for group in rules.chunk_by(Rule::has_same_relation) {
        let start = saved.partition_point(|it| it.get_relation() < group[0].get_relation());
        let allowed = saved[start..].iter().take_while(|it| it.has_same_relation(&group[0]));
        let services = subtract_services(
            group.iter().map(|it| it.service).collect(),
            allowed.map(|it| it.service).collect(),
        );
        remainder.extend(services.into_iter().map(|service| Rule { service, ..group[0].clone() }));
    }
    remainder
}
