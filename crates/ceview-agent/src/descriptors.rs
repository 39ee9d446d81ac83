//! Limits the file descriptors that applications can make the process hold, so that the control
//! connection, the store and `ceview status` always find a free one
//! (`journal/connection-limits.md`).

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The descriptors that the agent needs besides those of applications: about 20 of its own, those
/// of host name lookups, and the clients of the status socket.
pub const RESERVED_FILE_COUNT: usize = 64;
/// A lookup takes up to two descriptors and a blocking thread, of which a redial needs one too.
const MAX_LOOKUP_COUNT: usize = 8;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The limit on open files belongs to the process, so all of its nodes share one budget.
static BUDGET: LazyLock<Budget> = LazyLock::new(Budget::new);

struct Budget {
    file_limit: usize,
    permits: Semaphore,
    warned_at: Mutex<Option<Instant>>,
}

impl Budget {
    fn new() -> Self {
        let file_limit = ceview_proto::get_open_file_limit();
        let permit_count = file_limit.saturating_sub(RESERVED_FILE_COUNT).max(file_limit / 4);
        Self { file_limit, permits: Semaphore::new(permit_count), warned_at: Mutex::default() }
    }
}

/// The right to hold one descriptor, until this is dropped.
pub(crate) type DescriptorPermit = SemaphorePermit<'static>;

pub(crate) fn reserve_descriptor() -> io::Result<DescriptorPermit> {
    BUDGET.permits.try_acquire().map_err(|_| {
        let message = format!(
            "applications hold all of their share of open_file_limit={}; raise `ulimit -Hn`",
            BUDGET.file_limit
        );
        let mut warned_at = BUDGET.warned_at.lock();
        if warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
            *warned_at = Some(Instant::now());
            tracing::warn!("refusing connections: {message}");
        }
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
