//! Resolves the controllers' addresses, which are also those of the relays.

use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use ceview_model::control::ClusterInfo;
use tokio_util::task::AbortOnDropHandle;

#[derive(Default)]
pub struct RelayResolver {
    /// What the newest result or lookup is for.
    cluster: Option<Arc<ClusterInfo>>,
    lookup: Option<AbortOnDropHandle<Vec<SocketAddr>>>,
}

impl RelayResolver {
    /// Returns the relays in the address family of `controller`, once for each `cluster`.
    pub fn poll_relays(
        &mut self,
        context: &mut Context<'_>,
        cluster: &Arc<ClusterInfo>,
        controller: SocketAddr,
    ) -> Poll<Vec<SocketAddr>> {
        let is_usable = move |relay: &SocketAddr| relay.is_ipv4() == controller.is_ipv4();
        if self.cluster.as_ref().is_none_or(|resolved| !Arc::ptr_eq(resolved, cluster)) {
            (self.cluster, self.lookup) = (Some(cluster.clone()), None);
            let literals = cluster.controllers.iter().map(|address| address.parse());
            if let Ok(relays) = literals.collect::<Result<Vec<SocketAddr>, _>>() {
                return Poll::Ready(relays.into_iter().filter(is_usable).collect());
            }
            let lookup = tokio::spawn(look_up_relays(cluster.clone(), is_usable));
            self.lookup = Some(AbortOnDropHandle::new(lookup));
        }
        let Some(lookup) = &mut self.lookup else { return Poll::Pending };
        let relays = ready!(Pin::new(lookup).poll(context));
        self.lookup = None;
        Poll::Ready(relays.unwrap_or_default())
    }
}

/// Skips the names that do not resolve. One lookup at a time bounds the descriptors in use.
async fn look_up_relays(
    cluster: Arc<ClusterInfo>,
    is_usable: impl Fn(&SocketAddr) -> bool,
) -> Vec<SocketAddr> {
    let mut relays = Vec::new();
    for address in &cluster.controllers {
        match tokio::net::lookup_host(address).await {
            Ok(addresses) => relays.extend(addresses.filter(&is_usable).min()),
            Err(error) => tracing::debug!(%address, %error, "cannot resolve a relay"),
        }
    }
    relays
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn each_cluster_is_resolved_once_to_addresses_of_the_controller_family() {
        let [first, second] = ["127.0.0.1:1", "127.0.0.1:3"].map(|it| it.parse().unwrap());
        let mut resolver = RelayResolver::default();
        for last in ["127.0.0.1:3", "localhost:3"] {
            let controllers = ["127.0.0.1:1", "[::1]:2", last].map(String::from).into();
            let cluster = Arc::new(ClusterInfo { controllers, ..ClusterInfo::default() });
            let mut relays = poll_fn(|context| resolver.poll_relays(context, &cluster, first));
            assert_eq!((&mut relays).await, [first, second]);
            assert_eq!(relays.now_or_never(), None);
        }
    }
}
