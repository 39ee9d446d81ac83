//! A summary of the log that outlasts compaction, and tells a prefix from a fork (R20). No I/O.
//!
//! A fork can reuse log IDs. It cannot repeat a command, whose stamp has the random `clock_id` of
//! the process that proposed it, and a process appends to only one history.

use std::collections::VecDeque;

use ceview_model::MembershipStamp;
use serde::{Deserialize, Serialize};

use super::types::LogId;

/// An election adds two segments.
const MAX_SEGMENT_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentKind {
    Commands { clock_id: u64 },
    Membership(MembershipStamp),
    Authority,
    Blank,
}

/// Consecutive commands of one process and term, or one other entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSegment {
    pub last_log: LogId,
    pub kind: SegmentKind,
}

impl LogSegment {
    fn get_clock_id(&self) -> Option<u64> {
        let SegmentKind::Commands { clock_id } = self.kind else { return None };
        Some(clock_id)
    }

    /// Returns whether both are parts of one segment.
    fn matches(&self, other: &Self) -> bool {
        (self.kind, self.last_log.leader_id) == (other.kind, other.last_log.leader_id)
            && (self.get_clock_id().is_some() || self.last_log.index == other.last_log.index)
    }
}

/// The last segments of a log, without gaps. Release 0.3.0 stores none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogHistory {
    segments: VecDeque<LogSegment>,
}

impl LogHistory {
    pub fn record_entry(&mut self, last_log: LogId, kind: SegmentKind) {
        let segment = LogSegment { last_log, kind };
        self.segments.pop_back_if(|last| last.matches(&segment));
        self.segments.push_back(segment);
        if self.segments.len() > MAX_SEGMENT_COUNT {
            self.segments.pop_front();
        }
    }

    pub fn get_last_command(&self) -> Option<LogSegment> {
        self.segments.iter().rfind(|segment| segment.get_clock_id().is_some()).copied()
    }

    fn find_position(&self, index: u64) -> usize {
        self.segments.partition_point(|segment| segment.last_log.index < index)
    }

    /// Returns `None` if `segment` may end outside this history.
    pub fn contains_segment(&self, segment: &LogSegment) -> Option<bool> {
        let position = self.find_position(segment.last_log.index);
        let is_match = self.segments.get(position)?.matches(segment);
        (is_match || position > 0).then_some(is_match)
    }

    /// Returns whether Raft can bring this log, which is applied through `last_applied`, to the
    /// `committed` one. Returns `None` if a history does not reach back to this log's last command.
    pub fn can_follow(&self, committed: &Self, last_applied: Option<LogId>) -> Option<bool> {
        let last = committed.segments.back()?;
        // Raft truncates an entry that a later leader has replaced.
        let is_replaced = |segment: &&LogSegment| {
            let other = committed.segments.get(committed.find_position(segment.last_log.index));
            Some(segment.last_log) > last_applied
                && segment.last_log.leader_id < other.unwrap_or(last).last_log.leader_id
        };
        // A part of such a segment can be applied, or can have the log IDs of committed entries.
        let get_kept_part = |segment: &LogSegment| {
            if !is_replaced(&segment) {
                return Some(*segment);
            }
            let ends = committed.segments.iter().map(|it| it.last_log).chain(last_applied);
            let last_log = ends.filter(|it| it.leader_id == segment.last_log.leader_id).max()?;
            (self.segments.get(self.find_position(last_log.index)) == Some(segment))
                .then_some(LogSegment { last_log, ..*segment })
        };
        for segment in self.segments.iter().rev().filter_map(get_kept_part) {
            let is_contained = committed
                .contains_segment(&segment)
                .or_else(|| (segment.last_log.index > last.last_log.index).then_some(false))?;
            if !is_contained || segment.get_clock_id().is_some() {
                return Some(is_contained);
            }
        }
        None
    }

    /// Returns the last index through which both logs are provably equal. Entry 0 creates a cluster,
    /// so all its logs share that one.
    pub fn find_last_shared_index(&self, other: &Self) -> u64 {
        let find_shared_end = |(position, segment): (usize, &LogSegment)| {
            let previous = position.checked_sub(1).map(|it| self.segments[it].last_log.index);
            let first_index = previous.map_or(segment.last_log.index, |index| index + 1);
            let counterpart = other.segments.get(other.find_position(first_index))?;
            (segment.get_clock_id().is_some() && counterpart.matches(segment))
                .then(|| segment.last_log.index.min(counterpart.last_log.index))
        };
        self.segments.iter().enumerate().rev().find_map(find_shared_end).unwrap_or(0)
    }

    /// Returns the `join_key` of controller `id`, if this history reaches back to its join.
    pub fn find_join_key(&self, id: u64) -> Option<u64> {
        self.segments.iter().find_map(|segment| {
            let SegmentKind::Membership(stamp) = segment.kind else { return None };
            stamp.newest_member.filter(|member| member.0 == id).map(|member| member.1)
        })
    }

    /// Finds the first membership that `is_missing`, and returns the `clock_id` of the last command
    /// that its leader proposed before it.
    pub fn find_proposer(&self, is_missing: impl Fn(&MembershipStamp) -> bool) -> Option<u64> {
        let position = self.segments.iter().position(
            |segment| matches!(&segment.kind, SegmentKind::Membership(stamp) if is_missing(stamp)),
        )?;
        let leader_id = self.segments[position].last_log.leader_id;
        let earlier = self.segments.range(..position).rev();
        earlier
            .take_while(|it| it.last_log.leader_id == leader_id)
            .find_map(LogSegment::get_clock_id)
    }
}

#[cfg(test)]
mod tests {
    use super::super::storage_tests::build_log_id;
    use super::*;

    /// Each segment is a term, its last index, and a `clock_id`, which is 0 for a blank entry.
    fn build_history(segments: &[(u64, u64, u64)]) -> LogHistory {
        let mut history = LogHistory::default();
        for &(term, index, clock_id) in segments {
            let kind =
                if clock_id == 0 { SegmentKind::Blank } else { SegmentKind::Commands { clock_id } };
            history.record_entry(build_log_id(term, index), kind);
        }
        history
    }

    #[test]
    fn a_log_can_follow_unless_it_has_applied_another_entry_or_reused_a_log_id() {
        let committed = build_history(&[(2, 4, 0), (2, 10, 7), (4, 11, 0), (4, 20, 8)]);
        let test_cases: [(&[_], _, _); 12] = [
            (&[(2, 5, 7)], (2, 5), Some(true)),
            (&[(2, 10, 7), (4, 11, 0)], (2, 9), Some(true)),
            // Entries that a later leader has replaced.
            (&[(2, 15, 7)], (2, 9), Some(true)),
            (&[(2, 10, 7), (3, 11, 0), (3, 30, 9)], (2, 9), Some(true)),
            // Applied entries of a fork.
            (&[(2, 15, 7)], (2, 12), Some(false)),
            (&[(2, 10, 7), (3, 11, 0), (3, 30, 9)], (3, 25), Some(false)),
            // Reused log IDs, and a later term.
            (&[(2, 5, 7), (2, 15, 9)], (2, 5), Some(false)),
            (&[(2, 10, 7), (4, 11, 0), (4, 15, 9)], (2, 9), Some(false)),
            (&[(2, 10, 7), (5, 11, 0)], (2, 9), Some(false)),
            // Histories without a common command.
            (&[(1, 3, 6)], (1, 3), None),
            (&[(4, 11, 0)], (4, 11), None),
            (&[], (2, 5), None),
        ];
        for (segments, (term, index), expected) in test_cases {
            let last_applied = Some(build_log_id(term, index));
            let actual = build_history(segments).can_follow(&committed, last_applied);
            assert_eq!(actual, expected, "segments={segments:?}, index={index}");
        }
    }

    #[test]
    fn two_logs_are_equal_through_their_last_shared_command() {
        let committed = build_history(&[(2, 4, 0), (2, 10, 7), (4, 11, 0), (4, 20, 8)]);
        let test_cases: [(&[_], _); 8] = [
            (&[(2, 6, 7)], 6),
            (&[(2, 10, 7), (4, 11, 0), (4, 25, 8)], 20),
            // The image has entries that a later leader replaced.
            (&[(2, 4, 0), (2, 15, 7)], 10),
            // Reused log IDs, after one restart and after two.
            (&[(2, 5, 7), (2, 15, 9)], 5),
            (&[(2, 5, 7), (2, 8, 9), (2, 15, 6)], 5),
            (&[(2, 5, 7), (2, 10, 9), (4, 11, 0)], 5),
            // Histories without a common command.
            (&[(1, 3, 6)], 0),
            (&[], 0),
        ];
        for (segments, expected) in test_cases {
            let actual = build_history(segments).find_last_shared_index(&committed);
            assert_eq!(actual, expected, "segments={segments:?}");
        }
    }

    #[test]
    fn commands_of_one_process_share_a_segment_and_an_evicted_one_is_unknown() {
        let indexes = 1..=2 * MAX_SEGMENT_COUNT as u64;
        let first = build_history(&[(1, 1, 1)]).get_last_command().unwrap();
        let one_process = build_history(&Vec::from_iter(indexes.clone().map(|it| (1, it, 1))));
        assert_eq!(one_process.segments.len(), 1);
        assert_eq!(one_process.contains_segment(&first), Some(true));
        let many_processes = build_history(&Vec::from_iter(indexes.map(|it| (1, it, it))));
        assert_eq!(many_processes.segments.len(), MAX_SEGMENT_COUNT);
        assert_eq!(many_processes.contains_segment(&first), None);
    }
}
