//! Hands the node's flow records to the process's exporter at the end of each interval.

use std::time::Instant;

use super::NodeTask;

impl NodeTask {
    /// Submits the records if their interval has ended, and sets the deadline of a new interval.
    pub(super) fn poll_flow_log(&mut self, now: Instant) {
        let Some(exporter) = &self.config.flow_exporter else { return };
        match self.flow_log_deadline {
            Some(deadline) if deadline <= now => self.flush_flow_log(),
            None if self.node.data_plane().is_some_and(|plane| plane.has_flow_records()) => {
                self.flow_log_deadline = Some(exporter.get_interval_end())
            }
            _ => {}
        }
    }

    pub(super) fn flush_flow_log(&mut self) {
        self.flow_log_deadline = None;
        if let Some(exporter) = &self.config.flow_exporter {
            exporter.submit_batch(self.node.take_flow_batch());
        }
    }
}
