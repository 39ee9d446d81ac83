//! Finds the flows between two sets of nodes that a rule set does not allow, without visiting
//! pairs of nodes (`journal/flow-diff.md`).

use ceview_model::{Service, subtract_services};
use foldhash::HashMap;
use roaring::RoaringBitmap;
use smallvec::SmallVec;

use crate::node_sets::{Block, Bounded, NodeSets, SetId};
use crate::sites::{PairScope, SiteMap};

/// The blocks of one rule set, indexed by either end.
pub struct BlockIndex<'a> {
    sets: &'a NodeSets,
    /// Each list is sorted by the other end, which is the first element of the pair.
    by_source: HashMap<SetId, Vec<(SetId, Block)>>,
    by_destination: HashMap<SetId, Vec<(SetId, Block)>>,
}

impl<'a> BlockIndex<'a> {
    pub fn new(sets: &'a NodeSets, blocks: impl Iterator<Item = Block>) -> Self {
        let mut index =
            Self { sets, by_source: HashMap::default(), by_destination: HashMap::default() };
        let mut blocks: Vec<_> = blocks.collect();
        blocks.sort_unstable();
        blocks.dedup();
        for block in blocks {
            index.by_source.entry(block.source).or_default().push((block.destination, block));
            index.by_destination.entry(block.destination).or_default().push((block.source, block));
        }
        index
    }

    /// Lists the blocks that allow one of `services` from a node of `source` to a node of
    /// `destination`.
    pub fn find_overlapping(
        &self,
        source: SetId,
        destination: SetId,
        services: &[Service],
    ) -> Bounded<Vec<Block>> {
        let (sources, destinations) =
            (self.sets.get_neighbors(source)?, self.sets.get_neighbors(destination)?);
        let (index, near_ends, far_ends) = if sources.len() <= destinations.len() {
            (&self.by_source, sources, destinations)
        } else {
            (&self.by_destination, destinations, sources)
        };
        self.sets.count_steps(near_ends.len())?;
        let mut blocks = Vec::new();
        for entries in near_ends.iter().filter_map(|end| index.get(end)) {
            self.sets.count_steps(2 * entries.len().min(far_ends.len()))?;
            if entries.len() <= far_ends.len() {
                let is_far_end = |(end, _): &&(SetId, Block)| far_ends.binary_search(end).is_ok();
                blocks.extend(entries.iter().filter(is_far_end).map(|&(_, block)| block));
                continue;
            }
            for far_end in far_ends {
                let tail = &entries[entries.partition_point(|(end, _)| end < far_end)..];
                blocks.extend(
                    tail.iter().map_while(|(end, block)| (end == far_end).then_some(block)),
                );
            }
        }
        self.sets.count_steps(blocks.len())?;
        blocks.retain(|block| overlaps(services, block.service));
        Ok(blocks)
    }
}

/// Returns whether `service` overlaps `services`, which are sorted and disjoint.
fn overlaps(services: &[Service], service: Service) -> bool {
    let start = (service.protocol, service.first_port);
    let index = services.partition_point(|other| (other.protocol, other.last_port) < start);
    services.get(index).is_some_and(|other| {
        other.protocol == service.protocol && other.first_port <= service.last_port
    })
}

/// Source nodes to which the same blocks apply, and which share their site where that matters.
#[derive(Default)]
pub struct SourceGroup {
    /// The representatives of the classes in the group.
    pub representatives: Vec<u32>,
    pub node_count: u64,
    sets: SmallVec<[SetId; 4]>,
}

/// The pairs from a node of `source` to a node of `destination` that are in `scope` under `sites`.
#[derive(Clone, Copy)]
pub struct Pairs<'a> {
    pub source: SetId,
    pub destination: SetId,
    pub scope: PairScope,
    pub sites: &'a SiteMap,
}

/// What some blocks allow between two sets of nodes.
pub struct Coverage<'a> {
    sets: &'a NodeSets,
    pub destinations: &'a RoaringBitmap,
    pairs: Pairs<'a>,
    block_sites: &'a SiteMap,
    /// By source set: the destinations that each service is allowed to, and whether only within a site.
    allowed: HashMap<SetId, Vec<(Service, bool, RoaringBitmap)>>,
    /// A partition of the source nodes.
    pub groups: Vec<SourceGroup>,
}

impl<'a> Coverage<'a> {
    /// `block_sites` are the sites that `blocks` compare.
    pub fn new(
        sets: &'a NodeSets,
        pairs: Pairs<'a>,
        mut blocks: Vec<Block>,
        block_sites: &'a SiteMap,
    ) -> Bounded<Self> {
        let destinations = sets.get(pairs.destination);
        let compares_sites =
            pairs.scope != PairScope::All || blocks.iter().any(|it| it.is_same_site);
        let mut allowed: HashMap<_, Vec<_>> = HashMap::default();
        let get_key = |block: &Block| (block.source, block.service, block.is_same_site);
        blocks.sort_unstable_by_key(get_key);
        for run in blocks.chunk_by(|a, b| get_key(a) == get_key(b)) {
            let mut union = RoaringBitmap::new();
            for allowed in run.iter().map(|block| sets.get(block.destination)) {
                sets.count_set_operations(
                    2,
                    std::cmp::min_by_key(allowed, destinations, |set| set.len()),
                )?;
                union |= allowed & destinations;
            }
            allowed.entry(run[0].source).or_default().push((
                run[0].service,
                run[0].is_same_site,
                union,
            ));
        }
        let mut groups: HashMap<(SmallVec<[SetId; 4]>, _), SourceGroup> = HashMap::default();
        for node in sets.list_representatives(pairs.source) {
            let signature = sets.get_signature(node).iter().copied();
            sets.count_steps(4 + signature.len())?;
            let sites =
                compares_sites.then(|| [pairs.sites, block_sites].map(|it| it.get_number(node)));
            let group =
                groups.entry((signature.filter(|id| allowed.contains_key(id)).collect(), sites));
            let group = group.or_default();
            group.representatives.push(node);
            group.node_count += sets.get_class_size(node);
        }
        let mut groups: Vec<_> =
            groups.into_iter().map(|((sets, _), group)| SourceGroup { sets, ..group }).collect();
        // Groups with few blocks come first, because they end a search for a denied flow soonest.
        groups.sort_unstable_by_key(|group| (group.sets.len(), group.representatives[0]));
        Ok(Self { sets, destinations, pairs, block_sites, allowed, groups })
    }

    /// Lists the destinations of the pairs of `group`.
    pub fn list_destinations(&self, group: &SourceGroup) -> Bounded<RoaringBitmap> {
        let neighbors = self.pairs.sites.get_neighbors(group.representatives[0]);
        let destinations = match self.pairs.scope {
            PairScope::All => self.destinations.clone(),
            PairScope::SameSite => neighbors & self.destinations,
            PairScope::DifferentSites => self.destinations - neighbors,
        };
        self.sets.count_set_operations(1, &destinations)?;
        Ok(destinations)
    }

    /// Returns the destinations on which `group` may not use `port`.
    pub fn find_denied(
        &self,
        group: &SourceGroup,
        protocol: u8,
        port: u16,
    ) -> Bounded<RoaringBitmap> {
        let mut denied = self.list_destinations(group)?;
        let neighbors = self.block_sites.get_neighbors(group.representatives[0]);
        for (service, is_same_site, destinations) in
            group.sets.iter().flat_map(|id| &self.allowed[id])
        {
            self.sets.count_steps(1)?;
            if service.contains(protocol, port) {
                self.sets.count_set_operations(1, &denied)?;
                match is_same_site {
                    true => denied -= neighbors & destinations,
                    false => denied -= destinations,
                }
            }
        }
        Ok(denied)
    }

    /// Cuts `services` into ranges in each of which every port has the same verdicts. The ranges
    /// that no block mentions come first.
    pub fn split_services(&self, services: &[Service]) -> Vec<Service> {
        let mentioned: Vec<_> =
            self.allowed.values().flatten().map(|(service, ..)| *service).collect();
        let mut cuts: Vec<(u8, u32)> = mentioned
            .iter()
            .flat_map(|service| {
                [u32::from(service.first_port), u32::from(service.last_port) + 1]
                    .map(|port| (service.protocol, port))
            })
            .collect();
        cuts.sort_unstable();
        cuts.dedup();
        let mut ranges = subtract_services(services.to_vec(), mentioned);
        for mut rest in subtract_services(services.to_vec(), ranges.clone()) {
            let (start, end) = (rest.first_port.into(), rest.last_port.into());
            let inner = cuts.partition_point(|&cut| cut <= (rest.protocol, start))
                ..cuts.partition_point(|&cut| cut <= (rest.protocol, end));
            for &(_, port) in &cuts[inner] {
                ranges.push(Service { last_port: port as u16 - 1, ..rest });
                rest.first_port = port as u16;
            }
            ranges.push(rest);
        }
        ranges
    }
}
