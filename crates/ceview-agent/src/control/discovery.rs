//! Finds the addresses of the controllers, and the round trip to each.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ceview_model::control::ClusterInfo;
use tokio::time::timeout;

use crate::platform::Platform;

const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);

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

/// Returns the kernel's time for a TCP handshake with each controller that accepts one. Unlike a
/// time taken here, it excludes the wait for a thread on a busy machine.
pub async fn measure_round_trips(
    platform: &dyn Platform,
    cluster: &ClusterInfo,
    source: Option<IpAddr>,
    is_ipv4: bool,
) -> Vec<(String, Duration)> {
    let mut round_trips = Vec::new();
    for (address, remotes) in
        cluster.controllers.iter().zip(resolve_controllers(platform, cluster).await)
    {
        if let Some(remote) = remotes.into_iter().find(|remote| remote.is_ipv4() == is_ipv4)
            && let Ok(Ok(stream)) =
                timeout(CONNECT_TIMEOUT, platform.connect_tcp(source, remote)).await
            && let Ok(statistics) = stream.read_statistics()
        {
            round_trips.push((address.clone(), statistics.min_round_trip_time));
        }
    }
    round_trips
}
