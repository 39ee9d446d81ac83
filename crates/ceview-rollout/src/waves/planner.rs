//! Chooses the owners of a wave so that each recipient gets few updates for a step.
//!
//! A node gets an update from each wave that has itself or a peer. Nodes that share their rarest tag
//! usually share their peers too, so such a group goes in one wave, with the group that it talks to
//! (`journal/wave-credit.md`).

use ceview_model::NodeId;
use roaring::RoaringBitmap;

use super::{MAX_WAVE_COST, OWNER_COST, Wave, get_max_recipient_count};
use crate::common::Common;
use crate::node_bits::NodeBits;
use crate::node_map::iter_ids;

/// A group is a node's partner if it has most of this many of the node's peers.
const PARTNER_SAMPLE_COUNT: usize = 8;

struct Planner<'a, F> {
    common: &'a Common,
    is_eligible: F,
    owners: Vec<u32>,
    cost: usize,
    recipients: NodeBits,
    recipient_count: usize,
    max_recipient_count: usize,
}

pub(super) fn plan_wave(
    ready: &mut RoaringBitmap,
    common: &Common,
    is_eligible: impl Fn(NodeId) -> bool,
) -> Wave {
    let mut planner = Planner {
        common,
        is_eligible,
        owners: Vec::new(),
        cost: 0,
        recipients: NodeBits::default(),
        recipient_count: 0,
        max_recipient_count: get_max_recipient_count(common),
    };
    while let Some(seed) = ready.min().map(NodeId).filter(|_| planner.get_fill_percent() < 100) {
        if !(planner.is_eligible)(seed) {
            ready.remove(seed.0);
            continue;
        }
        let own_group = find_group(seed, common).map(|group| group & &*ready);
        planner.add_nodes(&own_group.unwrap_or_else(|| [seed.0].into()), ready);
        if let Some(group) = find_partner_group(seed, common) {
            planner.add_nodes(&(group & &*ready), ready);
        }
    }
    planner.owners.sort_unstable();
    Wave { fill_percent: planner.get_fill_percent(), nodes: planner.owners.into_iter().collect() }
}

impl<F: Fn(NodeId) -> bool> Planner<'_, F> {
    fn get_fill_percent(&self) -> u32 {
        let recipient_percent = 100 * self.recipient_count / self.max_recipient_count;
        recipient_percent.max(100 * self.cost / MAX_WAVE_COST) as u32
    }

    /// Moves `nodes` from `ready` to the wave, until that is full.
    fn add_nodes(&mut self, nodes: &RoaringBitmap, ready: &mut RoaringBitmap) {
        for owner in iter_ids(nodes) {
            if self.get_fill_percent() >= 100 {
                return;
            }
            ready.remove(owner.0);
            if (self.is_eligible)(owner) {
                self.owners.push(owner.0);
                self.cost += OWNER_COST;
                for recipient in self.common.peerings.iter_peers(owner).chain([owner]) {
                    self.cost += 1;
                    self.recipient_count += usize::from(self.recipients.insert(recipient));
                }
            }
        }
    }
}

/// Returns the nodes of the rarest tag or site that `node_id` shares with another node.
fn find_group(node_id: NodeId, common: &Common) -> Option<&RoaringBitmap> {
    let identity = &common.members[node_id].record.identity;
    let site = identity.site.as_ref().map(|site| common.members.get_site_nodes(site));
    let groups = identity.tags.iter().map(|tag| common.members.get_tagged(tag)).chain(site);
    groups.filter(|nodes| nodes.len() > 1).min_by_key(|nodes| nodes.len())
}

fn find_partner_group(node_id: NodeId, common: &Common) -> Option<&RoaringBitmap> {
    let peers = common.peerings.get(node_id).as_slice();
    let step = peers.len().div_ceil(PARTNER_SAMPLE_COUNT).max(1);
    let sample = Vec::from_iter(peers.iter().step_by(step).map(|&(peer, _)| peer));
    let has_majority = |group: &&RoaringBitmap| {
        let member_count = sample.iter().filter(|peer| group.contains(peer.0)).count();
        member_count > 1 && 2 * member_count > sample.len()
    };
    let candidates = sample.iter().skip(sample.len() / 2).take(2);
    candidates.filter_map(|&peer| find_group(peer, common)).find(has_majority)
}
