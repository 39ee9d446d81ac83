//! Finds the addresses of the controllers.

use std::net::SocketAddr;

use ceview_model::control::ClusterInfo;

use crate::platform::Platform;

/// Returns the addresses of each controller. One lookup at a time bounds the descriptors in use.
pub async fn resolve_controllers(
    platform: &dyn Platform,
    cluster: &ClusterInfo,
) -> Vec<Vec<SocketAddr>> {
    let mut controllers = Vec::new();
    for address in &cluster.controllers {
        let result = platform.resolve_host(address).await;
        let log_error =
            |error: &_| tracing::debug!(%address, %error, "cannot resolve a controller");
        controllers.push(result.inspect_err(log_error).unwrap_or_default());
    }
    controllers
}
