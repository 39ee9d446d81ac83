//! Peers the groups of same-site rules ahead of use. Each site counts as a mesh of its own, so the
//! `prepeer` sizes apply to the groups within it (R36).

use std::sync::Arc;

use ceview_model::{NodeId, NodeRecord, Rule, RuleSet, Selector};
use foldhash::HashMap;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{RECORD_COST, Slice, select_small_rules};
use crate::node_map::iter_ids;

/// The site, the index of its selected rule and the node at which a pass continues.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::peering) struct SiteCursor(SmolStr, usize, NodeId);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::peering) struct SiteRules {
    /// One rule for each same-site relation.
    rules: Arc<RuleSet>,
    /// The selected rules of each site that has groups which are too large for another of `rules`.
    by_large_site: imbl::OrdMap<SmolStr, Arc<RuleSet>>,
}

type Groups = HashMap<Selector, Vec<NodeId>>;

impl SiteRules {
    /// Returns whether the two nodes are peered ahead of use.
    pub fn covers(&self, first: &NodeRecord, second: &NodeRecord) -> bool {
        first.identity.site.as_ref().is_some_and(|site| {
            let rules = self.by_large_site.get(site).unwrap_or(&self.rules);
            rules.relates(first.as_subject(), second.as_subject())
        })
    }

    /// Iterates over the rules of which each site has some selected.
    pub fn iter_rules(&self) -> impl Iterator<Item = &Rule> {
        self.rules.as_slice().iter()
    }

    /// Returns the first cursor, or `None` if no rule compares sites.
    pub fn start_pass(&mut self, slice: &Slice<'_>) -> Option<SiteCursor> {
        self.rules = select_relations(slice);
        let has_nodes = |site: &SmolStr| !slice.common.members.get_site_nodes(site).is_empty();
        let sites = std::mem::take(&mut self.by_large_site).into_iter();
        (!self.rules.as_slice().is_empty()).then(|| {
            self.by_large_site = sites.filter(|(site, _)| has_nodes(site)).collect();
            SiteCursor::default()
        })
    }

    /// Fills `slice` from `cursor` on, and returns the next cursor unless the last site is done.
    pub fn add_peerings(
        &mut self,
        slice: &mut Slice<'_>,
        cursor: SiteCursor,
    ) -> Option<SiteCursor> {
        self.rules = select_relations(slice);
        let common = slice.common;
        for (site, nodes) in common.members.iter_sites_from(&cursor.0) {
            let (first_index, mut first_node) =
                if *site == cursor.0 { (cursor.1, cursor.2) } else { Default::default() };
            if slice.is_full() {
                return Some(SiteCursor(site.clone(), first_index, first_node));
            }
            let groups = self.group_members(slice, nodes);
            let relations = self.list_relations(&groups);
            let count = groups.get(&Selector::Any).map_or(0, Vec::len);
            let count_members = |selector: &Selector| groups[selector].len();
            let selected =
                select_small_rules(common, relations.iter().copied(), count_members, count, count);
            let selected = Arc::new(selected);
            if selected.as_slice().len() < relations.len() {
                self.by_large_site.insert(site.clone(), selected.clone());
            } else {
                self.by_large_site.remove(site);
            }
            for (index, rule) in selected.as_slice().iter().enumerate().skip(first_index) {
                let ends = [&rule.source, &rule.destination].map(|end| groups[end].as_slice());
                let first = std::mem::take(&mut first_node);
                if let Some(node_id) = slice.add_group_peerings(rule, ends, first) {
                    return Some(SiteCursor(site.clone(), index, node_id));
                }
            }
            // It counts only now, so that a slice also makes progress in a site that fills it.
            slice.cost += RECORD_COST * (nodes.len() as usize + groups.len());
        }
        None
    }

    /// Lists the members among `nodes` that each selector matches, in ID order.
    fn group_members(&self, slice: &Slice<'_>, nodes: &RoaringBitmap) -> Groups {
        let (members, mut groups) = (&slice.common.members, Groups::default());
        for node_id in iter_ids(nodes).filter(|&node_id| members.is_member(node_id)) {
            let subject = members[node_id].record.as_subject();
            for selector in subject.list_selectors(self.rules.prefix_lengths()) {
                groups.entry(selector).or_default().push(node_id);
            }
        }
        groups
    }

    /// Lists the rules of which `groups` has both ends. The cost does not grow with the rules for
    /// other sites.
    fn list_relations(&self, groups: &Groups) -> Vec<&Rule> {
        let (rules, mut relations) = (self.rules.as_slice(), Vec::new());
        for source in groups.keys() {
            let tail = &rules[rules.partition_point(|rule| rule.source < *source)..];
            let run = &tail[..tail.partition_point(|rule| rule.source == *source)];
            if run.len() <= groups.len() {
                relations.extend(run.iter().filter(|it| groups.contains_key(&it.destination)));
            } else {
                let find = |end| run.binary_search_by_key(&end, |rule| &rule.destination).ok();
                relations.extend(groups.keys().filter_map(find).map(|index| &run[index]));
            }
        }
        relations
    }
}

fn select_relations(slice: &Slice<'_>) -> Arc<RuleSet> {
    Arc::new(slice.iter_relations().filter(|rule| rule.is_same_site).cloned().collect())
}
