//! Selects the endpoints that a node publishes, and the relays that it uses.

use std::net::{IpAddr, SocketAddr};

use ceview_model::NodeView;
use ceview_model::control::ClusterInfo;
use ceview_tunnel::relay::NetworkFault;
use smol_str::{SmolStr, format_smolstr};

use crate::{ConnectionInfo, LinkConfig};

/// Returns the addresses at which peers can reach the tunnel's socket without a relay.
pub(crate) fn select_local_addresses(
    config: &LinkConfig,
    connection: &ConnectionInfo,
    second_address: Option<IpAddr>,
) -> Vec<SocketAddr> {
    if !config.advertise.is_empty() {
        config.advertise.clone()
    } else if config.listen.ip().is_unspecified() {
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

/// Returns the address of each controller, or `None` if one of them needs a lookup.
pub(crate) fn parse_controllers(cluster: &ClusterInfo) -> Option<Vec<Vec<SocketAddr>>> {
    cluster.controllers.iter().map(|address| Some(vec![address.parse().ok()?])).collect()
}
