//! The flows of `ceview trace`, which the filter treats like any other except in usage reports.

use ceview_model::ICMP;
use ceview_model::diagnostics::ProbeFlow;

use super::flow::FlowPorts;
use super::{Direction, Filter, FilterContext};
use crate::packet::ECHO_PORT;

fn to_ports(initiator: Direction, flow: ProbeFlow) -> FlowPorts {
    let port = if flow.protocol == ICMP { ECHO_PORT } else { flow.port.into() };
    initiator.build_ports(flow.protocol, flow.source_port.into(), port)
}

impl FilterContext<'_> {
    pub fn allows_probe(&self, initiator: Direction, flow: ProbeFlow) -> bool {
        self.allows(initiator, to_ports(initiator, flow))
    }
}

impl Filter {
    pub fn mark_probe_flow(&mut self, initiator: Direction, flow: ProbeFlow) {
        if let Some(newest) = self.tracker.flows.get_mut(to_ports(initiator, flow)).first_mut() {
            newest.is_probe = true;
        }
    }
}
