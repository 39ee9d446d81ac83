//! Finds the addresses of the controllers and the dedicated relays.

use std::net::SocketAddr;

use ceview_model::control::ClusterInfo;

use crate::platform::Platform;

/// Returns the addresses of each controller and dedicated relay. The nodes of a process share each lookup.
pub async fn resolve_controllers(
    platform: &dyn Platform,
    cluster: &ClusterInfo,
) -> Vec<Vec<SocketAddr>> {
    let lookups = cluster.iter_addresses().map(|address| async move {
        let log_error =
            |error: &_| tracing::debug!(%address, %error, "cannot resolve a controller or relay");
        platform.resolve_host(address).await.inspect_err(log_error).unwrap_or_default()
    });
    futures::future::join_all(lookups).await
}
