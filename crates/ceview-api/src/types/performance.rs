//! What one controller has spent since it started, and when it handled its newest changes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Performance {
    /// Of the whole process.
    pub cpu_time_us: u64,
    /// The applied entries of the log.
    pub entry_count: u64,
    /// The encoded commands of those entries.
    pub log_byte_count: u64,
    pub apply_time_us: u64,
    /// Each entry that took longer to apply than all later ones, oldest first.
    pub longest_entries: Vec<EntryTime>,
    /// The newest ones, oldest first.
    pub stages: Vec<StageTime>,
}

impl Performance {
    /// Returns the longest time of an entry that followed the first `entry_count` entries.
    pub fn find_longest_apply_us(&self, entry_count: u64) -> Option<u64> {
        let entry = self.longest_entries.iter().find(|entry| entry.number > entry_count);
        entry.map(|entry| entry.apply_time_us)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EntryTime {
    /// The `entry_count` after this entry.
    pub number: u64,
    pub apply_time_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageTime {
    pub change_id: u64,
    pub stage: Stage,
    /// Microseconds since the Unix epoch.
    pub unix_us: u64,
}

/// Only the controller that received the request has the first three.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, derive_more::Display, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum Stage {
    Received,
    /// The request is parsed, compiled and tested.
    Parsed,
    Proposed,
    /// The controller starts to apply the entry that saves the change.
    Committed,
    Applied,
    /// No session of this controller waits for its turn to send a rule change.
    Released,
    /// The controller has applied the acknowledgements that make the change `enforced`.
    AcksCommitted,
}
