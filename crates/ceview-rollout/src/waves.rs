//! Cuts a step of a transition into waves, each of which takes one entry (R23).

use ceview_model::NodeId;
use roaring::RoaringBitmap;

use crate::common::Common;
use crate::node_map::iter_ids;

/// Bounds the time for which a wave delays other entries (`journal/transition-steps.md`).
pub(crate) const MAX_WAVE_NODE_COUNT: usize = 8192;

/// Takes the nodes of the next wave from `ready`. A larger step continues in the next entries, so
/// that a rule change waits for one part of it. The nodes with the most peers go together, which
/// gives every other node two updates for the step and not one for each part.
pub(crate) fn take_wave(ready: &mut RoaringBitmap, common: &Common) -> RoaringBitmap {
    if ready.len() <= MAX_WAVE_NODE_COUNT as u64 {
        return std::mem::take(ready);
    }
    // The low half of a key is the node ID.
    let to_key =
        |id: NodeId| u64::from(!(common.peerings.get(id).len() as u32)) << 32 | u64::from(id.0);
    let mut keys = Vec::with_capacity(ready.len() as usize);
    iter_ids(ready).for_each(|id| keys.push(to_key(id)));
    let (first_keys, ..) = keys.select_nth_unstable(MAX_WAVE_NODE_COUNT);
    let mut ids = Vec::from_iter(first_keys.iter().map(|&key| key as u32));
    ids.sort_unstable();
    let wave = RoaringBitmap::from_iter(ids);
    *ready -= &wave;
    wave
}
