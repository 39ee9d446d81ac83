//! The addresses and routes of the kernel interface.
//!
//! The kernel breaks a connection whose local address or route disappears. A retired address
//! therefore stays until no socket uses it, and the routes name the source for new connections.

use std::io;
use std::net::Ipv4Addr;

use anyhow::Context;
use ceview_model::Addresses;
use foldhash::HashSet;
use ipnet::Ipv4Net;
use parking_lot::Mutex;
use route_manager::{Route, RouteManager};
use tun_rs::{AsyncDevice, DeviceBuilder};

/// The kernel removes the interface, with its addresses and routes, when this is dropped.
pub(in crate::apps) struct Interface {
    pub device: AsyncDevice,
    index: u32,
    /// The `--tun-route` networks. Peers outside them get host routes.
    networks: Vec<Ipv4Net>,
    state: Mutex<State>,
}

struct State {
    route_manager: RouteManager,
    local_addresses: HashSet<Ipv4Addr>,
    routed_hosts: HashSet<Ipv4Addr>,
    /// `None` until the node has an address. No route is installed before then.
    source: Option<Source>,
}

/// What all routes share.
#[derive(Clone, Copy)]
struct Source {
    address: Ipv4Addr,
    /// Alternates, so that the routes for a new address are added before the old ones are deleted.
    metric: u32,
}

impl Interface {
    pub fn create(name: &str, networks: &[Ipv4Net]) -> anyhow::Result<Self> {
        let builder = DeviceBuilder::new().name(name).mtu(ceview_tunnel::DEFAULT_MTU as u16);
        let device = builder.offload(true).build_async().with_context(|| {
            format!("cannot create --tun {name:?}, which needs CAP_NET_ADMIN and /dev/net/tun")
        })?;
        let state = State {
            route_manager: RouteManager::new()?,
            local_addresses: HashSet::default(),
            routed_hosts: HashSet::default(),
            source: None,
        };
        let networks = Ipv4Net::aggregate(&networks.to_vec());
        Ok(Self { index: device.if_index()?, device, networks, state: Mutex::new(state) })
    }

    /// Adds the node's valid addresses, and makes the one in use the source of new connections.
    pub fn set_addresses(&self, addresses: Addresses) {
        let state = &mut *self.state.lock();
        for address in addresses.iter() {
            if state.local_addresses.insert(address) {
                log_failure(
                    "add address",
                    address.into(),
                    self.device.add_address_v4(address, 32u8),
                );
            }
        }
        let previous = state.source;
        if previous.is_some_and(|source| source.address == addresses.active()) {
            return;
        }
        let source = Source {
            address: addresses.active(),
            metric: previous.map_or(1, |source| 3 - source.metric),
        };
        state.source = Some(source);
        let hosts = state.routed_hosts.iter().map(|&address| Ipv4Net::from(address));
        for network in self.networks.iter().copied().chain(hosts) {
            log_failure(
                "add route",
                network,
                state.route_manager.add(&self.build_route(network, source)),
            );
            if let Some(previous) = previous {
                log_failure(
                    "delete route",
                    network,
                    state.route_manager.delete(&self.build_route(network, previous)),
                );
            }
        }
    }

    /// Routes each of `addresses` into the interface, unless it has a route or is local.
    pub fn add_routes(&self, addresses: impl IntoIterator<Item = Ipv4Addr>) {
        let state = &mut *self.state.lock();
        let Some(source) = state.source else { return };
        for address in addresses {
            if !self.networks.iter().any(|network| network.contains(&address))
                && !state.local_addresses.contains(&address)
                && state.routed_hosts.insert(address)
            {
                let result = state.route_manager.add(&self.build_route(address.into(), source));
                log_failure("add route", address.into(), result);
            }
        }
    }

    /// Returns the local addresses and routed hosts that are not in `valid_addresses`.
    pub fn list_other_addresses(&self, valid_addresses: &HashSet<Ipv4Addr>) -> Vec<Ipv4Addr> {
        let state = self.state.lock();
        let addresses = state.local_addresses.iter().chain(&state.routed_hosts).copied();
        addresses.filter(|address| !valid_addresses.contains(address)).collect()
    }

    /// Removes each of `addresses` as a local address and as a routed host.
    pub fn remove_addresses(&self, addresses: impl Iterator<Item = Ipv4Addr>) {
        let state = &mut *self.state.lock();
        let Some(source) = state.source else { return };
        for address in addresses.filter(|&address| address != source.address) {
            if state.local_addresses.remove(&address) {
                log_failure(
                    "remove address",
                    address.into(),
                    self.device.remove_address(address.into()),
                );
            }
            if state.routed_hosts.remove(&address) {
                let result = state.route_manager.delete(&self.build_route(address.into(), source));
                log_failure("delete route", address.into(), result);
            }
        }
    }

    fn build_route(&self, network: Ipv4Net, source: Source) -> Route {
        let route = Route::new(network.network().into(), network.prefix_len());
        route
            .with_if_index(self.index)
            .with_pref_source(source.address.into())
            .with_metric(source.metric)
    }
}

fn log_failure(operation: &str, network: Ipv4Net, result: io::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%network, %error, "cannot {operation} on the --tun interface");
    }
}
