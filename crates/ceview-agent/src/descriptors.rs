//! Limits the file descriptors that applications can make the process hold, so that the control
//! connection, the store and `ceview status` always find a free one
//! (`journal/connection-limits.md`).

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::LazyLock;

use tokio::sync::Semaphore;

use crate::log_limit::log_limited;
use crate::quota::{Quota, QuotaPermit};

/// The descriptors that the agent needs besides those of applications: about 20 of its own, those
/// of host name lookups, and the clients of the status socket.
pub const RESERVED_FILE_COUNT: usize = 64;
/// A lookup takes up to two descriptors and a blocking thread, of which a redial needs one too.
const MAX_LOOKUP_COUNT: usize = 8;

/// The right to hold one descriptor, until this is dropped.
pub(crate) type DescriptorPermit = QuotaPermit;

/// Reserves a descriptor for a local application.
pub(crate) fn reserve_descriptor() -> io::Result<DescriptorPermit> {
    reserve_descriptor_for(None)
}

pub(crate) fn reserve_descriptor_for(peer: Option<Ipv4Addr>) -> io::Result<DescriptorPermit> {
    // The limit on open files belongs to the process, so all of its nodes share one quota.
    static BUDGET: LazyLock<(usize, Quota)> = LazyLock::new(|| {
        let limit = ceview_proto::get_open_file_limit();
        (limit, Quota::new(limit.saturating_sub(RESERVED_FILE_COUNT).max(limit / 4)))
    });
    let (file_limit, quota) = &*BUDGET;
    quota.try_acquire(peer).ok_or_else(|| {
        let holder = peer.map_or("applications".into(), |peer| format!("the flows of peer={peer}"));
        let message = format!(
            "{holder} hold all of their share of open_file_limit={file_limit}; raise `ulimit -Hn`"
        );
        log_limited!(warn, "refusing connections: {message}");
        io::Error::other(message)
    })
}

/// Resolves `host` outside the mesh for an application. An IP address never waits.
pub(crate) async fn look_up_host(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    static LOOKUPS: Semaphore = Semaphore::const_new(MAX_LOOKUP_COUNT);
    if let Ok(address) = host.parse::<IpAddr>() {
        return Ok(vec![(address, port).into()]);
    }
    let _permit = LOOKUPS.acquire().await;
    Ok(tokio::net::lookup_host((host, port)).await?.collect())
}
