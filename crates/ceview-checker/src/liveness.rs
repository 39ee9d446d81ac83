//! Who is live at a given time, and how long a fault postpones a limit.

use std::time::Duration;

use crate::faults::Fault;
use crate::{FaultKind, History, NodeIndex, Timestamp};

/// How long the controllers take at most to notice a silent node or controller.
pub(crate) const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(10);

impl History {
    /// Iterates over the faults of `node` in the order of their start.
    pub(crate) fn iter_faults(&self, node: NodeIndex) -> impl Iterator<Item = &Fault> {
        self.get_node(node).faults.iter().map(|&index| &self.faults[index])
    }

    /// Returns the last fault of `kind` that `node` had at some time from `from` to `to`.
    pub(crate) fn find_fault(
        &self,
        node: NodeIndex,
        kind: FaultKind,
        from: Timestamp,
        to: Timestamp,
    ) -> Option<&Fault> {
        let overlaps = |fault: &Fault| {
            fault.start <= to + self.clock_error && from <= fault.end + self.clock_error
        };
        self.iter_faults(node).filter(|fault| fault.kind == kind && overlaps(fault)).last()
    }

    /// Returns whether `node` could follow the controllers at all times from `from` to `to`.
    pub(crate) fn is_live(&self, node: NodeIndex, from: Timestamp, to: Timestamp) -> bool {
        let recovered_by = from - self.run.recovery_timeout;
        let is_enrolled =
            self.get_node(node).declared_at <= self.steady.min(from).max(recovered_by);
        is_enrolled
            && !self.iter_faults(node).any(|fault| {
                fault.blocks_control()
                    && fault.start <= to + self.clock_error
                    && fault.end >= recovered_by
            })
    }

    /// Moves the `deadline` of a timer that runs from `start`: time that a controller's failure
    /// costs counts against nobody (R5, R18).
    pub(crate) fn postpone_for_controller_faults(
        &self,
        start: Timestamp,
        deadline: Timestamp,
    ) -> Timestamp {
        if deadline >= self.draining {
            return deadline;
        }
        let faults =
            self.faults.iter().filter(|fault| fault.end + self.run.recovery_timeout > start);
        faults.fold(deadline, |deadline, fault| match fault.kind {
            _ if fault.start > deadline => deadline,
            FaultKind::ControllerMajority => deadline + fault.end.since(fault.start.max(start)),
            FaultKind::ControllerMinority => deadline + HEARTBEAT_TIMEOUT,
            _ => deadline,
        })
    }

    /// Returns when the controllers have let a lease expire that was not renewed after `time` (R17).
    pub(crate) fn get_latest_lease_end(&self, time: Timestamp) -> Timestamp {
        let duration = self.timing.max_lease.mul_f64(1.01) + Duration::from_millis(500);
        self.postpone_for_controller_faults(time, time + duration)
    }

    /// Returns the end of the first `recovery_timeout` from `start` on in which no fault keeps one
    /// of `nodes` from the controllers.
    pub(crate) fn get_recovery_deadline(
        &self,
        nodes: &[NodeIndex],
        mut start: Timestamp,
    ) -> Timestamp {
        let mut faults: Vec<_> = nodes.iter().flat_map(|&node| self.iter_faults(node)).collect();
        faults.sort_by_key(|fault| fault.start);
        for fault in faults.into_iter().filter(|fault| fault.blocks_control()) {
            if fault.start <= start + self.run.recovery_timeout {
                start = start.max(fault.end);
            }
        }
        start + self.run.recovery_timeout
    }
}
