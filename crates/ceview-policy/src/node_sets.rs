//! Evaluates selectors to sets of nodes, and groups the nodes that no set tells apart.

use std::cell::{Cell, OnceCell};
use std::hash::BuildHasher;

use ceview_model::{Rule, Selector, Service, Subject};
use foldhash::HashMap;
use foldhash::fast::FixedState;
use roaring::RoaringBitmap;
use smallvec::SmallVec;

use crate::sites::SiteMap;

/// Identifies a set of nodes. Sets with the same members have the same ID.
pub type SetId = usize;

/// The steps after which a comparison or a test run gives up. A step takes about 10 ns.
const MAX_STEP_COUNT: u64 = 50_000_000;
/// Only rules with `SameUser` can yield more blocks than a policy has rules.
const MAX_BLOCK_COUNT: usize = 1_000_000;

/// The evaluation needs more than `MAX_STEP_COUNT` steps or `MAX_BLOCK_COUNT` blocks.
#[derive(Clone, Copy, Debug)]
pub struct WorkLimitExceeded;

pub type Bounded<T> = Result<T, WorkLimitExceeded>;

/// Lists the indexes of the `subjects` that each of `selectors` matches.
pub fn select_members<'a>(
    selectors: impl Iterator<Item = &'a Selector>,
    subjects: &[Subject<'_>],
) -> HashMap<&'a Selector, Vec<u32>> {
    let mut members: HashMap<_, _> = selectors.map(|selector| (selector, Vec::new())).collect();
    let prefix_lengths = members.keys().fold(0, |bits, key| bits | key.prefix_length_bit());
    for (index, subject) in (0..).zip(subjects) {
        for selector in subject.list_selectors(prefix_lengths) {
            members.get_mut(&selector).into_iter().for_each(|nodes| nodes.push(index));
        }
    }
    members
}

/// A rule, with its selectors evaluated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Block {
    pub source: SetId,
    pub destination: SetId,
    pub service: Service,
    pub is_same_site: bool,
}

#[derive(Default)]
pub struct NodeSetsBuilder {
    sets: Vec<RoaringBitmap>,
    ids_by_hash: HashMap<u64, SmallVec<[SetId; 1]>>,
}

impl NodeSetsBuilder {
    /// Returns the ID of the set of `nodes`, which must be ascending.
    pub fn intern(&mut self, nodes: &[u32]) -> SetId {
        let set = RoaringBitmap::from_sorted_iter(nodes.iter().copied()).expect("nodes ascend");
        let ids = self.ids_by_hash.entry(FixedState::default().hash_one(nodes)).or_default();
        ids.iter().copied().find(|&id| self.sets[id] == set).unwrap_or_else(|| {
            ids.push(self.sets.len());
            self.sets.push(set);
            self.sets.len() - 1
        })
    }

    pub fn get(&self, id: SetId) -> &RoaringBitmap {
        &self.sets[id]
    }

    /// Evaluates `rules` on `subjects`. A rule with `SameUser` yields one block for each user,
    /// and a rule that matches no source or no destination yields none.
    pub fn evaluate<'r>(
        &mut self,
        rules: &[&'r Rule],
        subjects: &[Subject<'_>],
    ) -> Bounded<Vec<(&'r Rule, Block)>> {
        let selectors = rules.iter().flat_map(|rule| [&rule.source, &rule.destination]);
        let ids: HashMap<_, _> = select_members(selectors, subjects)
            .into_iter()
            .filter(|(_, nodes)| !nodes.is_empty())
            .map(|(selector, nodes)| (selector, self.intern(&nodes)))
            .collect();
        let mut same_user_pairs = HashMap::default();
        let mut blocks = Vec::with_capacity(rules.len());
        for &rule in rules {
            let Some((&source, &destination)) =
                ids.get(&rule.source).zip(ids.get(&rule.destination))
            else {
                continue;
            };
            let pairs = if rule.destination == Selector::SameUser {
                let entry = same_user_pairs.entry(source);
                entry.or_insert_with(|| self.split_by_user(source, subjects)).as_slice()
            } else {
                &[(source, destination)]
            };
            blocks.extend(pairs.iter().map(|&(source, destination)| {
                (
                    rule,
                    Block {
                        source,
                        destination,
                        service: rule.service,
                        is_same_site: rule.is_same_site,
                    },
                )
            }));
            if blocks.len() > MAX_BLOCK_COUNT {
                return Err(WorkLimitExceeded);
            }
        }
        Ok(blocks)
    }

    /// Returns, for each user with nodes in `source`, those nodes and all nodes of the user.
    fn split_by_user(&mut self, source: SetId, subjects: &[Subject<'_>]) -> Vec<(SetId, SetId)> {
        let mut nodes_by_user: HashMap<_, Vec<u32>> = HashMap::default();
        for (index, subject) in (0..).zip(subjects) {
            if let Some(user) = subject.identity.effective_user() {
                nodes_by_user.entry(user).or_default().push(index);
            }
        }
        let to_pair = |nodes: Vec<u32>| {
            let mut sources = nodes.clone();
            sources.retain(|&node| self.sets[source].contains(node));
            (!sources.is_empty()).then(|| (self.intern(&sources), self.intern(&nodes)))
        };
        nodes_by_user.into_values().filter_map(to_pair).collect()
    }

    /// The nodes of a class also have the same site in each of `sites`.
    pub fn build(self, node_count: usize, sites: [&SiteMap; 2]) -> NodeSets {
        let mut signatures = vec![SmallVec::new(); node_count];
        for (id, set) in self.sets.iter().enumerate() {
            set.iter().for_each(|node| signatures[node as usize].push(id));
        }
        let mut class_sizes = vec![0; node_count];
        let mut representatives = HashMap::default();
        for (node, signature) in signatures.iter().enumerate() {
            let key = (signature, sites.map(|it| it.get_number(node as u32)));
            class_sizes[*representatives.entry(key).or_insert(node)] += 1;
        }
        NodeSets {
            representatives: representatives.into_values().map(|node| node as u32).collect(),
            neighbors: vec![OnceCell::new(); self.sets.len()],
            sets: self.sets,
            signatures,
            class_sizes,
            step_count: Cell::new(0),
        }
    }
}

/// Sets of nodes. Nodes that are in exactly the same sets form a class, which the first of them
/// represents, so that an algorithm can visit classes instead of nodes.
pub struct NodeSets {
    sets: Vec<RoaringBitmap>,
    /// By node: the sets that contain it.
    signatures: Vec<SmallVec<[SetId; 6]>>,
    /// By node: the size of the class that it represents, or 0.
    class_sizes: Vec<u64>,
    representatives: RoaringBitmap,
    neighbors: Vec<OnceCell<Vec<SetId>>>,
    step_count: Cell<u64>,
}

impl NodeSets {
    pub fn count_steps(&self, step_count: usize) -> Bounded<()> {
        self.step_count.set(self.step_count.get() + step_count as u64);
        if self.step_count.get() > MAX_STEP_COUNT { Err(WorkLimitExceeded) } else { Ok(()) }
    }

    /// Counts the steps of `operation_count` unions, intersections or differences with `set`.
    pub fn count_set_operations(&self, operation_count: usize, set: &RoaringBitmap) -> Bounded<()> {
        // A container is a sorted array up to 4,096 members, and a faster bitmap beyond.
        let step_count = if set.len() > 4096 { 64 } else { 4 + set.len() as usize / 16 };
        self.count_steps(operation_count * step_count)
    }

    pub fn get(&self, id: SetId) -> &RoaringBitmap {
        &self.sets[id]
    }

    pub fn list_representatives(&self, id: SetId) -> RoaringBitmap {
        &self.sets[id] & &self.representatives
    }

    pub fn get_class_size(&self, representative: u32) -> u64 {
        self.class_sizes[representative as usize]
    }

    pub fn get_signature(&self, node: u32) -> &[SetId] {
        &self.signatures[node as usize]
    }

    /// Returns the sets that intersect set `id`, in ascending order.
    pub fn get_neighbors(&self, id: SetId) -> Bounded<&[SetId]> {
        if let Some(neighbors) = self.neighbors[id].get() {
            return Ok(neighbors);
        }
        let representatives = self.list_representatives(id).into_iter();
        let mut neighbors: Vec<_> =
            representatives.flat_map(|node| self.get_signature(node)).copied().collect();
        self.count_steps(2 * neighbors.len())?;
        neighbors.sort_unstable();
        neighbors.dedup();
        neighbors.shrink_to_fit();
        Ok(self.neighbors[id].get_or_init(|| neighbors))
    }
}
