//! Whether the controllers that survive a failure could hold every connection.

use std::cmp::Reverse;

/// A controller with at most one in this many connections free refuses sessions, or soon will.
const NEARLY_FULL_DIVISOR: u64 = 8;

/// The connections of one controller that answers.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionLoad {
    pub connection_count: u64,
    pub max_connection_count: u64,
    pub is_voter: bool,
    /// `None` if all controllers are near each other.
    pub region: Option<u8>,
}

impl ConnectionLoad {
    /// Returns how many further connections the controller takes, unless it is nearly full.
    pub fn count_free_connections(&self) -> Option<u64> {
        let count = self.max_connection_count.saturating_sub(self.connection_count);
        (count > self.max_connection_count / NEARLY_FULL_DIVISOR).then_some(count)
    }
}

/// Returns how many connections would find no controller after the worst failure that leaves a
/// majority of `voter_count`: that of as many voters as can be spared, or of a region.
pub fn count_excess_connections(loads: &[ConnectionLoad], voter_count: usize) -> u64 {
    let voters = || loads.iter().filter(|it| it.is_voter);
    let Some(spare_count) = voters().count().checked_sub(voter_count / 2 + 1) else { return 0 };
    let mut limits = Vec::from_iter(voters().map(|it| it.max_connection_count));
    limits.sort_by_key(|&limit| Reverse(limit));
    let regional_losses = loads.iter().filter_map(|load| load.region).filter_map(|region| {
        let members = || loads.iter().filter(|it| it.region == Some(region));
        let is_survivable = members().filter(|it| it.is_voter).count() <= spare_count;
        is_survivable.then(|| members().map(|it| it.max_connection_count).sum())
    });
    let non_voters = loads.iter().filter(|it| !it.is_voter).map(|it| it.max_connection_count);
    let loss = regional_losses.chain(non_voters).fold(limits[..spare_count].iter().sum(), u64::max);
    let capacity = loads.iter().map(|it| it.max_connection_count).sum::<u64>() - loss;
    loads.iter().map(|it| it.connection_count).sum::<u64>().saturating_sub(capacity)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_worst_survivable_failure_decides() {
        // The voters that answer, all voters, the non-voters, the regions, the expected excess.
        let test_cases = [
            (1, 1, 0, 0, 0),
            (3, 3, 0, 0, 40),
            (5, 5, 0, 0, 100),
            (4, 5, 0, 0, 20),
            (2, 5, 0, 0, 0),
            (1, 1, 1, 0, 60),
            (3, 3, 6, 0, 0),
            (3, 3, 6, 3, 120),
        ];
        for (answer_count, voter_count, non_voter_count, region_count, expected) in test_cases {
            let loads = Vec::from_iter((0_u8..answer_count + non_voter_count).map(|index| {
                let (is_voter, region) = (index < answer_count, index.checked_rem(region_count));
                ConnectionLoad { connection_count: 80, max_connection_count: 100, is_voter, region }
            }));
            let actual = count_excess_connections(&loads, voter_count);
            assert_eq!(actual, expected, "loads={loads:?} voter_count={voter_count}");
        }
    }
}
