//! Cuts a step of a transition into waves, each of which takes one entry (R23, R32).

mod credit;
mod planner;

use ceview_model::NodeId;
use roaring::RoaringBitmap;

pub(crate) use self::credit::WaveCredit;
use crate::Behavior;
use crate::common::Common;
use crate::node_map::iter_ids;

/// The nodes of a wave at state version 5, and of other work that one entry does for each node.
pub(crate) const MAX_UNPACED_NODE_COUNT: usize = 8192;
/// Bounds the time for which a wave delays other entries, in the time of one delivery.
const MAX_WAVE_COST: usize = 250_000;
/// The time to edit one owner's record and keys.
const OWNER_COST: usize = 100;
/// Bounds what a wave adds to the queue of each replica, and so to a rule change behind it.
const MAX_RECIPIENTS_PER_REPLICA: usize = 2048;
const MIN_REQUEST_WEIGHT: usize = 4;

/// The owners whose records one generation edits.
#[derive(Default)]
pub(crate) struct Wave {
    pub nodes: RoaringBitmap,
    /// The percentage of the limits that it uses. It is zero at state version 5.
    pub fill_percent: u32,
}

/// Returns the number of replicas by which the limits scale.
fn count_replicas(common: &Common) -> usize {
    common.members.iter_replica_loads().filter(|&(_, load)| load > 0).count().clamp(2, 16)
}

/// Returns how many other updates a request for keys counts as. The leader's one interface sends each
/// answer to every follower, so the requests that may be unanswered do not grow with their number.
fn get_request_weight(common: &Common) -> usize {
    match common.version.supports(Behavior::LagAwareWaves) {
        true => MIN_REQUEST_WEIGHT.max(count_replicas(common) - 1),
        false => MIN_REQUEST_WEIGHT,
    }
}

fn get_max_recipient_count(common: &Common) -> usize {
    common
        .version
        .limit_slice(Behavior::PacedWaves, MAX_RECIPIENTS_PER_REPLICA * count_replicas(common))
}

pub(crate) fn has_single_node_waves() -> bool {
    #[cfg(feature = "gate-mutation")]
    return HAS_SINGLE_NODE_WAVES.get();
    #[cfg(not(feature = "gate-mutation"))]
    false
}

/// Takes the next wave from `ready`. It drops nodes that `is_eligible` rejects, as it meets them.
pub(crate) fn take_wave(
    ready: &mut RoaringBitmap,
    common: &Common,
    is_eligible: impl Fn(NodeId) -> bool,
) -> Wave {
    if common.version.supports(Behavior::PacedWaves) {
        return planner::plan_wave(ready, common, is_eligible);
    }
    *ready = iter_ids(ready).filter(|&id| is_eligible(id)).map(|id| id.0).collect();
    // The nodes with the most peers go first.
    let mut node_ids = Vec::from_iter(iter_ids(ready));
    node_ids.sort_by_cached_key(|&id| std::cmp::Reverse(common.peerings.get(id).len()));
    let nodes = node_ids.into_iter().take(MAX_UNPACED_NODE_COUNT).map(|id| id.0).collect();
    *ready -= &nodes;
    Wave { nodes, fill_percent: 0 }
}

/// Takes the nodes that the next generation asks for keys from `ready`.
pub(crate) fn take_request_wave(ready: &mut RoaringBitmap, common: &Common) -> RoaringBitmap {
    if !common.version.supports(Behavior::PacedWaves) {
        return std::mem::take(ready);
    }
    let max_count = get_max_recipient_count(common).div_ceil(get_request_weight(common));
    let nodes = ready.iter().take(max_count).collect();
    *ready -= &nodes;
    nodes
}

/// Joins earlier waves into one for their next step.
#[derive(Default)]
pub(crate) struct WaveMerger {
    node_count: u64,
    fill_percent: u32,
}

impl WaveMerger {
    /// The first wave always fits.
    pub fn has_room(&self, fill_percent: u32) -> bool {
        self.node_count < MAX_UNPACED_NODE_COUNT as u64
            && (self.node_count == 0 || self.fill_percent + fill_percent <= 100)
    }

    pub fn add_wave(&mut self, nodes: &RoaringBitmap, fill_percent: u32) {
        self.node_count += nodes.len();
        self.fill_percent += fill_percent;
    }
}

#[cfg(feature = "gate-mutation")]
thread_local! {
    static HAS_SINGLE_NODE_WAVES: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Limits each wave, and each slice of other work, on the calling thread to one node, so that a mesh of
/// two has several in a step.
#[cfg(feature = "gate-mutation")]
pub fn set_single_node_waves(is_enabled: bool) {
    HAS_SINGLE_NODE_WAVES.set(is_enabled);
}
