//! Checks that each rule change gets a generation of its own, unless a later one skips it (P1, R9).

use anyhow::{Result, ensure};
use ceview_model::{ChangeId, Generation};

/// A rule change that the last entry started.
#[derive(Clone, Copy, Debug)]
pub(super) struct RuleStart {
    pub id: ChangeId,
    pub generation: Generation,
    /// The change that the mesh says has superseded it.
    pub successor_id: Option<ChangeId>,
    /// It was queued before the entry, was not allowed to overlap, and retags no node.
    pub is_skippable: bool,
}

/// Checks the `starts` of one entry, in saved order. `previous` is the generation of the last rule
/// change that an earlier entry started.
pub(super) fn check_rule_starts(starts: &[RuleStart], mut previous: Generation) -> Result<()> {
    for batch in starts.chunk_by(|first, second| first.generation == second.generation) {
        let (last, skipped) = batch.split_last().expect("a chunk is not empty");
        let RuleStart { id, generation, successor_id, .. } = *last;
        ensure!(generation > previous, "P1: change={id} did not start after an earlier one");
        ensure!(successor_id.is_none(), "P1: change={id} is superseded, but was published");
        for start in skipped {
            ensure!(
                start.is_skippable && start.successor_id == Some(id),
                "P1: {start:?} shares the generation of change={id}, and is not superseded by it"
            );
        }
        previous = generation;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_skipped_change_shares_a_generation() {
        let build_start = |id, generation, successor_id: Option<u64>| RuleStart {
            id: ChangeId(id),
            generation: Generation(generation),
            successor_id: successor_id.map(ChangeId),
            is_skippable: true,
        };
        let (skipped, last) = (build_start(1, 7, Some(2)), build_start(2, 7, None));
        for (starts, is_valid) in [
            ([skipped, last], true),
            ([build_start(1, 6, None), last], true),
            ([build_start(1, 5, None), last], false),
            ([build_start(1, 8, None), last], false),
            ([build_start(1, 7, None), last], false),
            ([build_start(1, 7, Some(3)), last], false),
            ([build_start(1, 6, Some(2)), last], false),
            ([RuleStart { is_skippable: false, ..skipped }, last], false),
        ] {
            assert_eq!(check_rule_starts(&starts, Generation(5)).is_ok(), is_valid, "{starts:?}");
        }
    }
}
