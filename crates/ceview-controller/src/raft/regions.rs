//! Groups the controllers into regions by their round trips. No I/O.
//!
//! Controllers that are near each other tend to fail together, so a node behind NAT keeps its standby
//! relay in another region than its controller.

use std::time::Duration;

/// Two controllers join a region below this round trip, and part at twice that.
const MAX_REGIONAL_ROUND_TRIP: Duration = Duration::from_millis(5);

/// Returns the value for `ClusterInfo::regions`. `previous` has each controller's announced region, if
/// it has been announced. A pair without a measurement stays as it was, and a new one starts together.
pub fn assign_regions(
    previous: &[Option<u8>],
    get_round_trip_time: impl Fn(usize, usize) -> Option<Duration>,
) -> Vec<u8> {
    let is_near = |first: usize, second: usize| {
        let was_near = previous[first].zip(previous[second]).is_none_or(|it| it.0 == it.1);
        let limit = MAX_REGIONAL_ROUND_TRIP * if was_near { 2 } else { 1 };
        get_round_trip_time(first, second).map_or(was_near, |time| time < limit)
    };
    let mut regions = Vec::<u8>::new();
    for index in 0..previous.len() {
        let new_region = regions.iter().max().map_or(0, |last| last.saturating_add(1));
        let neighbor = (0..index).find(|&earlier| is_near(earlier, index));
        regions.push(neighbor.map_or(new_region, |earlier| regions[earlier]));
    }
    if regions.iter().all(|&region| region == 0) { Vec::new() } else { regions }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A round trip is the difference of two positions.
    fn assign(previous: &[u8], positions_ms: &[Option<u64>]) -> Vec<u8> {
        let previous = Vec::from_iter((0..positions_ms.len()).map(|it| previous.get(it).copied()));
        assign_regions(&previous, |first, second| {
            Some(Duration::from_millis(positions_ms[first]?.abs_diff(positions_ms[second]?)))
        })
    }

    #[test]
    fn near_controllers_share_a_region() {
        assert_eq!(assign(&[], &[30, 0, 60, 31, 2].map(Some)), [0, 1, 2, 0, 1]);
        assert_eq!(assign(&[], &[Some(0), Some(3), None]), [0u8; 0]);
    }

    #[test]
    fn an_outage_or_a_small_change_moves_no_controller() {
        assert_eq!(assign(&[0, 1, 0], &[Some(0), None, None]), [0, 1, 0]);
        assert_eq!(assign(&[0, 1, 0], &[0, 7, 7].map(Some)), [0, 1, 0]);
        assert_eq!(assign(&[0, 1, 0], &[0, 4, 11].map(Some)), [0, 0, 1]);
    }
}
