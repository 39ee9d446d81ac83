//! Splits a set of nodes by selectors, at a cost that depends on the selectors and not on the fleet (R23).

use std::borrow::Cow;

use ceview_model::{NodeId, Selector};
use foldhash::HashMap;
use roaring::{MultiOps, RoaringBitmap};

use super::Partition;
use crate::membership::Members;
use crate::node_map::{collect_sorted, iter_ids};

/// A selector that matches one in this many nodes is applied to whole bitmaps, and a smaller one to
/// each of its nodes.
const LARGE_SET_RATIO: u64 = 32;
/// Each large selector can double the number of bitmaps. Beyond this count, the others are applied
/// like small ones.
const MAX_BITMAP_COUNT: usize = 64;

/// Returns the non-empty parts of `nodes`, in the order of their lowest IDs. Each of `selectors`
/// matches all nodes of a part or none.
pub(super) fn split_nodes(
    nodes: RoaringBitmap,
    selectors: &[&Selector],
    members: &Members,
) -> Vec<RoaringBitmap> {
    let mut sets = list_matching_sets(selectors, &nodes, members);
    sets.sort_by_cached_key(|set| std::cmp::Reverse(set.len()));
    let min_large_count = nodes.len() / LARGE_SET_RATIO;
    let (mut parts, mut sets) = (vec![nodes], sets.into_iter().peekable());
    while let Some(set) =
        sets.next_if(|set| set.len() > min_large_count && parts.len() < MAX_BITMAP_COUNT)
    {
        let halves = parts.into_iter().flat_map(|part| [&part & &*set, part - &*set]);
        parts = halves.filter(|part| !part.is_empty()).collect();
    }
    let small_sets = Vec::from_iter(sets);
    if !small_sets.is_empty() {
        let mut partition = Partition::new_undivided(members);
        small_sets.iter().for_each(|set| partition.split_off(iter_ids(set)));
        let (touched, mut small_parts) = (small_sets.iter().map(AsRef::as_ref).union(), Vec::new());
        for part in &mut parts {
            let mut groups = HashMap::<_, Vec<_>>::default();
            for index in &*part & &touched {
                groups.entry(partition.get_part(NodeId(index))).or_default().push(index);
            }
            *part -= &touched;
            small_parts.extend(groups.into_values().map(collect_sorted));
        }
        parts.append(&mut small_parts);
    }
    parts.retain(|part| !part.is_empty());
    parts.sort_by_cached_key(RoaringBitmap::min);
    parts
}

/// Lists sets such that no selector tells apart two of `nodes` that are in the same ones.
fn list_matching_sets<'a>(
    selectors: &[&Selector],
    nodes: &RoaringBitmap,
    members: &'a Members,
) -> Vec<Cow<'a, RoaringBitmap>> {
    let (mut sets, mut boundaries, mut reads_users) = (Vec::new(), Vec::new(), false);
    for selector in selectors {
        match selector {
            Selector::Any => {}
            Selector::Tag(tag) => sets.push(Cow::Borrowed(members.get_tagged(tag))),
            Selector::Site(site) => sets.push(Cow::Borrowed(members.get_site_nodes(site))),
            Selector::Node(name) => {
                sets.extend(members.by_name().get(name).map(|id| Cow::Owned([id.0].into())))
            }
            Selector::Network(network) => {
                let [first, last] = [network.network(), network.broadcast()].map(|it| it.to_bits());
                boundaries.extend([u64::from(first), u64::from(last) + 1]);
            }
            Selector::Member | Selector::SameUser | Selector::Tagged | Selector::User(_) => {
                reads_users = true
            }
        }
    }
    if reads_users {
        let mut nodes_by_user = HashMap::<_, RoaringBitmap>::default();
        for node_id in iter_ids(&(members.get_untagged() & nodes)) {
            let user = &members[node_id].record.identity.user;
            nodes_by_user.entry(user).or_default().insert(node_id.0);
        }
        sets.extend(nodes_by_user.into_values().map(Cow::Owned));
    }
    if !boundaries.is_empty() {
        boundaries.sort_unstable();
        boundaries.dedup();
        let mut intervals = vec![Vec::new(); boundaries.len() + 1];
        nodes.iter().for_each(|index| {
            let address = members.get_target_address(NodeId(index)).to_bits().into();
            intervals[boundaries.partition_point(|&it| it <= address)].push(index);
        });
        sets.extend(intervals.into_iter().map(|ids| Cow::Owned(collect_sorted(ids))));
    }
    sets
}
