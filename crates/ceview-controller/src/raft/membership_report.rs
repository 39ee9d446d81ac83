//! What controllers tell each other about their memberships, to detect old disks (R20).

use ceview_model::MembershipStamp;
use serde::{Deserialize, Serialize};

use super::log_history::LogSegment;

/// What a controller tells its peers about its membership. One that is migrating names no cluster.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MembershipReport {
    pub committed: MembershipStamp,
    /// The last membership in its log, if that has one or two voters.
    pub upper_bound: Option<MembershipStamp>,
    /// Identifies its process.
    pub clock_id: u64,
    /// The last command that it has applied.
    pub last_command: Option<LogSegment>,
}

impl MembershipReport {
    pub fn lacks_membership(&self, stamp: &MembershipStamp) -> bool {
        self.upper_bound.is_some_and(|bound| stamp.is_ahead_of(&bound))
    }
}
