//! The underlay address of every controller and node of a run.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::plan::{MAX_CONTROLLER_COUNT, NodeLocations, Placement, Plan};
use crate::scenario::RegionOffset;

/// With up to 5,000 nodes on an address, every port stays below 16384.
pub const DEFAULT_BASE_PORT: u16 = 11_000;
const PORTS_PER_CONTROLLER: usize = 4;
const NODE_PORT_OFFSET: usize = 100;
/// Also keeps the control connections of one address well within the ephemeral ports.
const NODES_PER_LOOPBACK_ADDRESS: usize = 5000;
/// The ports of an emulated symmetric NAT start here, and belong to no fixed node.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Network {
    pub placement: Placement,
    /// One for each machine. A single machine has the first address of a loopback /24.
    pub machine_addresses: Vec<Ipv4Addr>,
    pub base_port: u16,
    /// Unused on a single machine.
    node_locations: Arc<NodeLocations>,
    regions: Vec<RegionOffset>,
}

#[derive(Clone, Copy, Debug)]
pub struct ControllerAddresses {
    pub nodes: SocketAddr,
    /// What the other controllers dial.
    pub peers: SocketAddr,
    pub api: SocketAddr,
    /// Where the controller listens for peers if a proxy owns `peers`.
    pub proxied_peers: SocketAddr,
}

impl Network {
    pub fn new(plan: &Plan, machine_addresses: Vec<Ipv4Addr>, base_port: u16) -> Self {
        let node_locations = plan.fleet.locations.clone();
        let regions = plan.scenario.regions.clone();
        Self { placement: plan.placement, machine_addresses, base_port, node_locations, regions }
    }

    /// Picks an unused loopback /24, so that parallel labs can all use the same ports. The
    /// listener reserves it until the controllers' own sockets do.
    pub fn reserve_loopback(controller_count: usize) -> Result<(Self, TcpListener)> {
        let try_subnet = || {
            let first = Ipv4Addr::new(127, rand::random_range(1..=254), rand::random(), 0);
            let placement = Placement { machine_count: 1, controller_count, relay_count: 0 };
            let network = Self {
                placement,
                machine_addresses: vec![first],
                base_port: DEFAULT_BASE_PORT,
                node_locations: Arc::default(),
                regions: Vec::new(),
            };
            let reservation = TcpListener::bind((first, DEFAULT_BASE_PORT - 1))?;
            for controller in 0..controller_count {
                TcpListener::bind(network.get_controller_addresses(controller).api)?;
            }
            std::io::Result::Ok((network, reservation))
        };
        let result = (0..16).fold(try_subnet(), |result, _| result.or_else(|_| try_subnet()));
        result.context("cannot listen on an address in 127.0.0.0/8")
    }

    pub fn get_controller_addresses(&self, controller: usize) -> ControllerAddresses {
        let address =
            self.get_address(self.placement.locate_controller(controller), 1 + controller);
        let at = |offset| self.add_port(address, controller * PORTS_PER_CONTROLLER + offset);
        ControllerAddresses { nodes: at(0), peers: at(1), api: at(2), proxied_peers: at(3) }
    }

    pub fn is_controller_address(&self, address: SocketAddr) -> bool {
        self.find_controller(address).is_some()
    }

    /// Returns the controller that serves nodes at `address`.
    pub fn find_controller(&self, address: SocketAddr) -> Option<usize> {
        let offset = usize::from(address.port().wrapping_sub(self.base_port));
        Some(offset / PORTS_PER_CONTROLLER).filter(|&controller| {
            controller < self.placement.controller_count
                && self.get_controller_addresses(controller).nodes == address
        })
    }

    /// The relays' ports descend from below that of [`Self::reserve_loopback`].
    pub fn get_relay_address(&self, relay: usize) -> SocketAddr {
        let address = self.get_address(self.placement.locate_relay(relay), 1 + relay);
        (address, self.base_port.saturating_sub(2 + relay as u16)).into()
    }

    /// Returns the index of the controller or the relay that serves nodes at `address`.
    pub fn find_server(&self, address: SocketAddr) -> Option<usize> {
        let relay = usize::from(self.base_port.wrapping_sub(address.port()).wrapping_sub(2));
        let is_relay = relay < MAX_CONTROLLER_COUNT && self.get_relay_address(relay) == address;
        is_relay.then_some(relay).or_else(|| self.find_controller(address))
    }

    /// The controllers take the regions in turn, and so do the relays.
    pub fn get_controller_region(&self, controller: usize) -> usize {
        controller % self.regions.len().max(1)
    }

    /// Returns the one-way delay between `region` and `controller`.
    pub fn get_controller_delay(&self, region: usize, controller: usize) -> Duration {
        let get_offset = |region: usize| self.regions.get(region).map_or(Duration::ZERO, |it| it.0);
        get_offset(region).abs_diff(get_offset(self.get_controller_region(controller))) / 2
    }

    /// Returns a loopback source address for a process of control-only nodes, so that the processes
    /// do not share ephemeral ports.
    pub fn get_control_only_address(&self, process: usize) -> Option<IpAddr> {
        let address = self.get_address(0, 254 - process % 128);
        (self.placement.machine_count == 1 && address.is_loopback()).then_some(address.into())
    }

    /// Returns whether each controller has a kernel to itself. Loopback addresses share one.
    pub fn has_dedicated_controller_machines(&self) -> bool {
        self.placement.has_reserved_machines()
            && !self.machine_addresses.iter().any(Ipv4Addr::is_loopback)
    }

    pub fn get_node_address(&self, node: u32) -> SocketAddr {
        let (address, index) = if self.placement.machine_count == 1 {
            let block = node as usize / NODES_PER_LOOPBACK_ADDRESS;
            let address = self.get_address(0, 1 + MAX_CONTROLLER_COUNT + block);
            (address, node as usize % NODES_PER_LOOPBACK_ADDRESS)
        } else {
            let machine = self.node_locations.get_machine(node);
            let nodes = self.node_locations.get_nodes(machine);
            (self.machine_addresses[machine], nodes.partition_point(|&other| other < node))
        };
        self.add_port(address, NODE_PORT_OFFSET + index)
    }

    /// The inverse of [`Self::get_node_address`], for a fleet of any size.
    pub fn find_node(&self, address: SocketAddr) -> Option<u32> {
        let SocketAddr::V4(address) = address else { return None };
        let first_port = usize::from(self.base_port) + NODE_PORT_OFFSET;
        let index = usize::from(address.port()).checked_sub(first_port)?;
        if address.port() >= FIRST_EPHEMERAL_PORT {
            return None;
        }
        if let [first] = self.machine_addresses[..] {
            let offset = address.ip().to_bits().checked_sub(first.to_bits())? as usize;
            let block = offset.checked_sub(1 + MAX_CONTROLLER_COUNT)?;
            return u32::try_from(block * NODES_PER_LOOPBACK_ADDRESS + index).ok();
        }
        let machine = self.machine_addresses.iter().position(|other| other == address.ip())?;
        self.node_locations.get_nodes(machine).get(index).copied()
    }

    fn get_address(&self, machine: usize, loopback_offset: usize) -> Ipv4Addr {
        let offset = if self.placement.machine_count == 1 { loopback_offset as u32 } else { 0 };
        Ipv4Addr::from_bits(self.machine_addresses[machine].to_bits() + offset)
    }

    /// A port past the range saturates, and then fails to bind with an error that names it.
    fn add_port(&self, address: Ipv4Addr, offset: usize) -> SocketAddr {
        (address, u16::try_from(usize::from(self.base_port) + offset).unwrap_or(u16::MAX)).into()
    }
}

/// Prepares a connection between the coordinator and a machine. Keepalives end it some minutes
/// after the other end has vanished, which is longer than any partition in a run.
pub fn configure_lab_link(stream: &tokio::net::TcpStream) -> std::io::Result<()> {
    let interval = Duration::from_secs(30);
    let keepalive =
        socket2::TcpKeepalive::new().with_time(interval).with_interval(interval).with_retries(30);
    socket2::SockRef::from(stream).set_tcp_keepalive(&keepalive)?;
    stream.set_nodelay(true)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PlanOptions, Scenario};

    #[test]
    fn address_leads_back_to_its_node() {
        let text = "sites.count = 7
            groups = [{ name = 'a', count = 9 }, { name = 'b', count = 6000, per_site = true }]";
        for machine_count in [1, 3, 9] {
            let options = PlanOptions { machine_count, ..PlanOptions::default() };
            let plan = Plan::expand(Scenario::parse(text).unwrap(), options).unwrap();
            let addresses = (0..machine_count as u8).map(|index| Ipv4Addr::new(127, 0, index, 0));
            let network = Network::new(&plan, addresses.collect(), DEFAULT_BASE_PORT);
            for node in 0..6009 {
                assert_eq!(network.find_node(network.get_node_address(node)), Some(node));
            }
        }
    }
}
