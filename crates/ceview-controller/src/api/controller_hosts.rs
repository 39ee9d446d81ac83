//! Commits the leader's lookups of the controllers' hosts, whose addresses are excluded from the mesh (R27).

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use ceview_proto::find_source_address;
use ceview_rollout::{Action, Command, HostAddresses, Request};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::context::Api;
use super::controller_addresses::{LOOKUP_TIMEOUT, resolve_endpoint};
use crate::provision::get_host;
use crate::raft::ControllerId;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOOKUP_INTERVAL: Duration = Duration::from_secs(60);

/// Maps each host to one node or peer address that has it. Omits the literals that no node can get.
fn list_endpoints(api: &Api) -> BTreeMap<String, String> {
    let members = api.replica.list_member_addresses().into_values();
    let endpoints = members.flat_map(|it| [it.node_address, it.peer_address]);
    let is_unassignable = |it: SocketAddr| it.is_ipv6() || it.ip().is_loopback();
    let endpoints = endpoints.filter(|it| !it.parse().is_ok_and(is_unassignable));
    endpoints.map(|it| (get_host(&it).into(), it)).collect()
}

/// Returns whether the mesh state lists other hosts than the membership, and can be updated.
fn are_hosts_outdated(api: &Api) -> bool {
    let (endpoints, mesh) = (list_endpoints(api), api.read_state());
    mesh.get_controller_hosts().keys().ne(endpoints.keys())
}

/// Waits for the leader's lookups, if they are in progress, as in a cluster that has just started.
pub async fn wait_for_hosts(api: &Api) {
    let deadline = Instant::now() + LOOKUP_TIMEOUT;
    while are_hosts_outdated(api) && Instant::now() < deadline {
        sleep(POLL_INTERVAL / 10).await;
    }
}

/// Never returns. A proposal that fails is repeated, and the leader corrects an outdated one.
pub async fn track_hosts(api: Api) {
    let (id, mut next_lookup_at) = (ControllerId(api.replica.get_status().id), Instant::now());
    loop {
        sleep(POLL_INTERVAL).await;
        if *api.replica.watch_leader().borrow() != Some(id)
            || Instant::now() < next_lookup_at && !are_hosts_outdated(&api)
        {
            continue;
        }
        next_lookup_at = Instant::now() + LOOKUP_INTERVAL;
        let mut hosts = resolve_hosts(&api).await;
        let previous = api.read_state().get_controller_hosts().clone();
        // A failed lookup, or one that gives loopback on this machine, frees no address.
        for (host, addresses) in hosts.iter_mut().filter(|(_, it)| it.is_empty()) {
            addresses.extend(previous.get(host).into_iter().flatten());
        }
        if previous != hosts {
            let action = Action::SetControllerHosts(hosts);
            let request = Request::new(rand::random(), "controller", action);
            if let Err(error) = api.replica.propose(Command::Operate(request.into())).await {
                tracing::info!(%error, "cannot commit the controllers' addresses; retrying");
                next_lookup_at = Instant::now();
            }
        }
    }
}

/// Debian resolves a machine's own name to loopback. That host gets the machine's source addresses
/// towards the other hosts, by which those reach it.
async fn resolve_hosts(api: &Api) -> HostAddresses {
    let lookups = (list_endpoints(api).into_iter())
        .map(|(host, endpoint)| async move { (host, resolve_endpoint(endpoint).await) });
    let results = join_all(lookups).await;
    let is_loopback = |address: &&SocketAddrV4| address.ip().is_loopback();
    let remotes = results.iter().flat_map(|it| &it.1).filter(|it| !is_loopback(it));
    let sources = remotes.filter_map(|&remote| find_source_address(remote.into()).ok());
    let mesh = api.read_state();
    let own_addresses = BTreeSet::from_iter(sources.filter_map(|source| match source {
        IpAddr::V4(source) if mesh.iter_address_owners(source.into()).next().is_none() => {
            Some(source)
        }
        _ => None,
    }));
    let list_addresses = |resolved: &[SocketAddrV4]| {
        let (loopback, others): (Vec<&SocketAddrV4>, Vec<_>) =
            resolved.iter().partition(is_loopback);
        let own = own_addresses.iter().filter(|_| !loopback.is_empty() && others.is_empty());
        others.iter().map(|it| it.ip()).chain(own).copied().collect()
    };
    results.iter().map(|(host, resolved)| (host.clone(), list_addresses(resolved))).collect()
}
