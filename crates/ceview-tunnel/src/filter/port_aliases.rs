//! Other source ports for inbound TCP connections that the application could not tell apart.
//!
//! A peer that missed an abort can dial two addresses of this node from one port, and the
//! application sees both connections on the address in use.

use std::ops::Range;

use super::AddressPair;
use super::flow::FlowPorts;
use super::table::FlowTable;
use crate::packet::Port;

/// Neither privileged nor ephemeral.
const ALIAS_PORTS: Range<Port> = 1024..32_768;
/// Bounds a lookup. Further connections that need an alias are refused.
const MAX_ALIAS_COUNT: usize = 64;

struct PortAlias {
    wire: AddressPair,
    wire_ports: FlowPorts,
    /// The application's ports, which are the connection's key in the flow table.
    ports: FlowPorts,
}

#[derive(Default)]
pub(super) struct PortAliases(Vec<PortAlias>);

impl PortAliases {
    /// Returns the application's ports for a connection in the tunnel, if they differ.
    pub fn find_ports(&self, wire: AddressPair, wire_ports: FlowPorts) -> Option<FlowPorts> {
        self.0.iter().find(|it| (it.wire, it.wire_ports) == (wire, wire_ports)).map(|it| it.ports)
    }

    /// The inverse of [`Self::find_ports`].
    pub fn find_wire_ports(&self, wire: AddressPair, ports: FlowPorts) -> Option<FlowPorts> {
        self.0.iter().find(|it| (it.wire, it.ports) == (wire, ports)).map(|it| it.wire_ports)
    }

    /// Gives a new connection ports that none in `flows` has, and returns them.
    pub fn insert_alias(
        &mut self,
        flows: &FlowTable,
        wire: AddressPair,
        wire_ports: FlowPorts,
    ) -> Option<FlowPorts> {
        let ports = (ALIAS_PORTS.map(|remote_port| FlowPorts { remote_port, ..wire_ports }))
            .find(|&ports| flows.get(ports).is_empty())
            .filter(|_| self.0.len() < MAX_ALIAS_COUNT)?;
        self.0.push(PortAlias { wire, wire_ports, ports });
        Some(ports)
    }

    /// Gives the connection on `ports` the alias that it had in an earlier run.
    pub fn restore_alias(&mut self, wire: AddressPair, ports: FlowPorts, wire_remote_port: Port) {
        let wire_ports = FlowPorts { remote_port: wire_remote_port, ..ports };
        if self.0.len() < MAX_ALIAS_COUNT && self.find_ports(wire, wire_ports).is_none() {
            self.0.push(PortAlias { wire, wire_ports, ports });
        }
    }

    /// Forgets the aliases whose connections have left `flows`.
    pub fn remove_unused(&mut self, flows: &FlowTable) {
        self.0.retain(|it| flows.get(it.ports).iter().any(|flow| flow.addresses.wire == it.wire));
    }
}
