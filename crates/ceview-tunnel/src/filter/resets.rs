//! Ends the connections that have no packet that would end them: by a reset, or by a keepalive that
//! the peer answers with one.

use std::time::{Duration, Instant};

use ceview_model::TCP;

use super::{Filter, FilterContext};
use crate::time::{Backoff, Deadline};
use crate::{FlowRefusal, Output, RefusalReason};

/// The first and the longest interval between two keepalives of a connection.
const KEEPALIVE_INTERVAL_RANGE: (Duration, Duration) =
    (Duration::from_secs(1), Duration::from_secs(600));

impl Filter {
    /// Resets the TCP connections that the rules no longer allow. An idle connection has no packet
    /// that would trigger its revalidation.
    pub fn reset_revoked(&mut self, context: &FilterContext<'_>, output: &mut Output) {
        for (ports, flow) in self.tracker.flows.iter_mut() {
            if ports.protocol == TCP
                && flow.has_known_initiator()
                && !flow.revalidate(context, ports)
                && flow.take_unreported_revocation()
            {
                flow.report_end(output, ports, context.get_denial_reason());
            }
        }
    }

    /// Starts to probe the TCP connections whose service port satisfies `is_selected`. Returns whether
    /// there is one, which makes [`Self::poll_keepalives`] due.
    pub fn start_keepalives(&mut self, now: Instant, is_selected: impl Fn(u16) -> bool) -> bool {
        let mut is_due = false;
        for (ports, flow) in self.tracker.flows.iter_mut() {
            if ports.protocol == TCP && is_selected(ports.get_service_port(flow.initiator)) {
                flow.tcp.needs_keepalive = true;
                is_due |= flow.needs_keepalive(now);
            }
        }
        if is_due {
            self.keepalive_backoff = Some(Backoff::default());
        }
        is_due
    }

    /// Returns the keepalives that are due. A connection gets them until its peer sends a segment.
    pub fn poll_keepalives(&mut self, deadline: &mut Deadline) -> Vec<Vec<u8>> {
        let ((first_interval, max_interval), now) = (KEEPALIVE_INTERVAL_RANGE, deadline.now);
        let backoff = self.keepalive_backoff.as_mut();
        if backoff.and_then(|it| it.take_round(deadline, first_interval, max_interval)).is_none() {
            return Vec::new();
        }
        let mut flows =
            self.tracker.flows.iter().filter(|(_, flow)| flow.needs_keepalive(now)).peekable();
        if flows.peek().is_none() {
            self.keepalive_backoff = None;
        }
        flows.filter_map(|(ports, flow)| flow.build_keepalive(ports, now)).collect()
    }

    /// Tells the application of every flow that it has ended with the peering, and passes each
    /// datagram flow to `record_flow`.
    pub fn reset_all(
        &self,
        now: Instant,
        output: &mut Output,
        reason: RefusalReason,
        mut record_flow: impl FnMut(FlowRefusal),
    ) {
        for (ports, flow) in self.tracker.flows.iter().filter(|(_, flow)| flow.expires_at > now) {
            flow.report_end(output, ports, reason);
            if ports.protocol != TCP {
                record_flow(flow.to_refusal(ports, reason));
            }
        }
    }
}
