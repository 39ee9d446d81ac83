//! Selects the endpoints that a node publishes, and the relays that it uses.

use std::net::{IpAddr, SocketAddr};

use ceview_model::control::ClusterInfo;
use ceview_model::{NodeView, ProxyListener, is_public_address};
use ceview_tunnel::relay::NetworkFault;
use smol_str::{SmolStr, format_smolstr};

use crate::{ConnectionInfo, LinkConfig};

/// Returns the addresses at which peers can reach the tunnel's socket without a relay.
pub(crate) fn select_local_addresses(
    config: &LinkConfig,
    connection: &ConnectionInfo,
    second_address: Option<IpAddr>,
) -> Vec<SocketAddr> {
    match config.advertise.is_empty() {
        true => list_interface_addresses(config, connection, second_address),
        false => config.advertise.clone(),
    }
}

/// Returns the addresses by which the node is matched with proxies, and at which it is one.
pub(crate) fn list_lan_addresses(
    config: &LinkConfig,
    connection: &ConnectionInfo,
    second_address: Option<IpAddr>,
) -> Vec<SocketAddr> {
    let list_interfaces = || list_interface_addresses(config, connection, second_address);
    config.lan_address.map_or_else(list_interfaces, |address| vec![address])
}

/// Most hosts have a global IPv6 address behind a firewall, so one is public only if it is
/// advertised. A metered link serves no other site.
pub(crate) fn build_proxy_listener(
    config: &LinkConfig,
    lan_addresses: Vec<SocketAddr>,
) -> ProxyListener {
    let addresses = config.advertise.iter().chain(lan_addresses.iter().filter(|it| it.is_ipv4()));
    let mut public_addresses = Vec::from_iter(
        addresses.copied().filter(|it| is_public_address(it.ip()) && !config.is_metered),
    );
    public_addresses.dedup();
    ProxyListener { lan_addresses, public_addresses, ..ProxyListener::default() }
}

fn list_interface_addresses(
    config: &LinkConfig,
    connection: &ConnectionInfo,
    second_address: Option<IpAddr>,
) -> Vec<SocketAddr> {
    if config.listen.ip().is_unspecified() {
        let addresses = std::iter::once(connection.local.ip()).chain(second_address);
        let mut endpoints: Vec<_> = addresses
            .filter(|address| address.is_ipv4() || config.listen.is_ipv6())
            .map(|address| SocketAddr::new(address, config.listen.port()))
            .collect();
        // The order must not depend on the family of the connection, or each redial would publish.
        endpoints.sort_unstable();
        endpoints
    } else {
        vec![config.listen]
    }
}

/// Returns the text that the operator sees as the node's error.
pub(crate) fn describe_fault(fault: NetworkFault, view: &NodeView) -> Option<SmolStr> {
    let cause = match fault {
        NetworkFault::RelayUnreachable(relay) => {
            format!("relay={relay} answers neither over UDP nor over TLS")
        }
        NetworkFault::PeerUnreachable(peer_id) => {
            format!(
                "peer={} is live, but answers on no path",
                view.get_record(peer_id)?.identity.name
            )
        }
    };
    Some(format_smolstr!("cannot reach its peers: {cause}; run `ceview doctor` on the node"))
}

/// Returns the address of each controller and dedicated relay, or `None` if one of them needs a lookup.
pub(crate) fn parse_controllers(cluster: &ClusterInfo) -> Option<Vec<Vec<SocketAddr>>> {
    cluster.iter_addresses().map(|address| Some(vec![address.parse().ok()?])).collect()
}
