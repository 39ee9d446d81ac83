//! Cuts a step of a transition into waves, each of which takes one entry (R23).

use roaring::RoaringBitmap;

use crate::common::Common;
use crate::node_map::iter_ids;

/// Bounds the time for which a wave delays other entries (`journal/transition-steps.md`).
pub(crate) const MAX_WAVE_NODE_COUNT: usize = 8192;

/// Takes the nodes of the next wave from `ready`. A larger step continues in the next entries, so
/// that a rule change waits for one part of it. The nodes with the most peers go together, which
/// gives every other node two updates for the step and not one for each part.
pub(crate) fn take_wave(ready: &mut RoaringBitmap, common: &Common) -> RoaringBitmap {
    if ready.len() <= MAX_WAVE_NODE_COUNT as u64 || common.version.is_migrating() {
        return std::mem::take(ready);
    }
    let mut node_ids = Vec::from_iter(
        iter_ids(ready).map(|id| (std::cmp::Reverse(common.peerings.get(id).len()), id.0)),
    );
    node_ids.select_nth_unstable(MAX_WAVE_NODE_COUNT);
    let wave = RoaringBitmap::from_iter(node_ids[..MAX_WAVE_NODE_COUNT].iter().map(|it| it.1));
    *ready -= &wave;
    wave
}
