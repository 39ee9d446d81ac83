//! What the evaluation of rules needs to know about the sites of nodes (`journal/sites.md`).

use ceview_model::{Selector, Subject};
use foldhash::{HashMap, HashSet};
use roaring::RoaringBitmap;

/// Selects pairs of nodes by their sites. A node without a site shares none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PairScope {
    All,
    SameSite,
    DifferentSites,
}

/// The sites of a list of subjects. They are numbered from 1, and 0 stands for no site.
#[derive(PartialEq)]
pub struct SiteMap {
    numbers: Vec<u32>,
    /// By site number. The first set is empty.
    nodes: Vec<RoaringBitmap>,
}

impl SiteMap {
    /// Pass no subjects if nothing compares sites.
    pub fn new(subjects: &[Subject<'_>]) -> Self {
        let (mut numbers_by_site, mut nodes) = (HashMap::default(), vec![RoaringBitmap::new()]);
        let numbers = (0..).zip(subjects).map(|(index, subject)| {
            let Some(site) = &subject.identity.site else { return 0 };
            let number = *numbers_by_site.entry(site).or_insert_with(|| {
                nodes.push(RoaringBitmap::new());
                nodes.len() as u32 - 1
            });
            nodes[number as usize].insert(index);
            number
        });
        Self { numbers: numbers.collect(), nodes }
    }

    pub fn get_number(&self, node: u32) -> u32 {
        self.numbers.get(node as usize).copied().unwrap_or(0)
    }

    /// Returns the nodes that share a site with `node`.
    pub fn get_neighbors(&self, node: u32) -> &RoaringBitmap {
        &self.nodes[self.get_number(node) as usize]
    }

    /// Returns the nodes that share a site with one of `nodes`.
    pub fn list_neighbors(&self, nodes: impl Iterator<Item = u32>) -> RoaringBitmap {
        let numbers = RoaringBitmap::from_iter(nodes.map(|node| self.get_number(node)));
        roaring::MultiOps::union(numbers.iter().map(|number| &self.nodes[number as usize]))
    }
}

/// Keeps the first two of all sites that have the same kinds of node, and in them the first node of each
/// kind. Every pair of `subjects` then has a counterpart that `selectors` and a comparison of sites or
/// users cannot tell from it.
pub fn deduplicate_sites<'a>(
    selectors: &HashSet<&Selector>,
    subjects: Vec<Subject<'a>>,
) -> Vec<Subject<'a>> {
    let prefix_lengths = selectors.iter().fold(0, |bits, it| bits | it.prefix_length_bit());
    let compares_users = selectors.contains(&Selector::SameUser);
    let (sites, mut kinds) = (SiteMap::new(&subjects), HashMap::default());
    let mut kinds_by_site = vec![Vec::new(); sites.nodes.len()];
    let mut seen = HashSet::default();
    let mut distinct = Vec::from_iter((0..).map(|index| sites.get_number(index)).zip(subjects));
    distinct.retain(|&(site, subject)| {
        let mut matching = subject.list_selectors(prefix_lengths);
        matching.retain(|selector| selectors.contains(selector));
        let user = subject.identity.effective_user().filter(|_| compares_users);
        let next_kind = kinds.len();
        let kind = *kinds.entry((matching.into_vec(), user)).or_insert(next_kind);
        let is_first = seen.insert((site, kind));
        kinds_by_site[site as usize].extend(is_first.then_some(kind));
        is_first
    });
    let mut site_counts = HashMap::default();
    let is_kept = Vec::from_iter(kinds_by_site.into_iter().enumerate().map(|(site, mut kinds)| {
        kinds.sort_unstable();
        let count = site_counts.entry((site == 0, kinds)).or_insert(0);
        *count += 1;
        *count <= 2
    }));
    distinct.into_iter().filter(|it| is_kept[it.0 as usize]).map(|(_, subject)| subject).collect()
}
