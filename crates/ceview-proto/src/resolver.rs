//! Resolves the controllers' names without making a connection depend on a slow nameserver.
//!
//! The system's resolver waits 5 s for each silent nameserver, which is longer than any dial. So a
//! lookup continues after its callers have timed out, and its answer serves their next attempts.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;

/// How long a dial waits for a current answer if it has an earlier one.
const CURRENT_ANSWER_TIMEOUT: Duration = Duration::from_millis(50);

type Answer = Result<Vec<SocketAddr>, Arc<io::Error>>;

#[derive(Default)]
struct Entry {
    /// From the last lookup that succeeded.
    addresses: Option<Vec<SocketAddr>>,
    /// The lookup in progress, which all callers share.
    lookup: Option<watch::Receiver<Option<Answer>>>,
    /// From [`ignore_mesh_address`].
    mesh_addresses: Vec<IpAddr>,
}

static ENTRIES: Mutex<BTreeMap<String, Entry>> = Mutex::new(BTreeMap::new());

/// Returns the current addresses of `host_and_port`, however long the lookup takes.
pub async fn resolve_host(host_and_port: &str) -> io::Result<Vec<SocketAddr>> {
    resolve_host_with_fallback(host_and_port, |_| None).await
}

/// Like [`resolve_host`], but calls `fallback`, which may block, if the system's resolver fails.
pub async fn resolve_host_with_fallback(
    host_and_port: &str,
    fallback: fn(&str) -> Option<Vec<SocketAddr>>,
) -> io::Result<Vec<SocketAddr>> {
    let look_up = move |name: &str| {
        let result =
            name.to_socket_addrs().and_then(|it| remove_mesh_addresses(name, it.collect()));
        result.or_else(|error| fallback(name).ok_or(error))
    };
    match host_and_port.parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => run_lookup(host_and_port, look_up).await,
    }
}

/// Returns the result of `lookup`, which is based on [`resolve_host`]. If that is slow or fails,
/// returns the previous addresses of `host_and_port`, if there are any.
pub async fn resolve_or_use_cache(
    host_and_port: &str,
    lookup: impl Future<Output = io::Result<Vec<SocketAddr>>>,
) -> io::Result<Vec<SocketAddr>> {
    let cached = ENTRIES.lock().get(host_and_port).and_then(|entry| entry.addresses.clone());
    let Some(cached) = cached else { return lookup.await };
    let current = tokio::time::timeout(CURRENT_ANSWER_TIMEOUT, lookup).await;
    Ok(current.ok().and_then(Result::ok).unwrap_or(cached))
}

/// Returns whether a lookup of `host`, with any port, is in progress in this process.
pub fn is_resolving_host(host: &str) -> bool {
    ENTRIES.lock().iter().any(|(name, entry)| entry.lookup.is_some() && has_host(name, host))
}

/// Records that this process's DNS server answers `host` with a node's `address`. If this process has looked
/// `host` up, it means a host outside the mesh, so its lookups omit that address from now on.
pub fn ignore_mesh_address(host: &str, address: IpAddr) {
    for (name, entry) in ENTRIES.lock().iter_mut() {
        if has_host(name, host) && !entry.mesh_addresses.contains(&address) {
            entry.mesh_addresses.push(address);
        }
    }
}

fn has_host(host_and_port: &str, host: &str) -> bool {
    let name = host_and_port.rsplit_once(':').map(|(name, _)| name.trim_end_matches('.'));
    name.is_some_and(|name| name.eq_ignore_ascii_case(host))
}

fn remove_mesh_addresses(
    name: &str,
    mut addresses: Vec<SocketAddr>,
) -> io::Result<Vec<SocketAddr>> {
    if let Some(entry) = ENTRIES.lock().get(name) {
        addresses.retain(|address| !entry.mesh_addresses.contains(&address.ip()));
    }
    match addresses.is_empty() {
        true => Err(io::Error::other("the name resolves only to the node of the same name")),
        false => Ok(addresses),
    }
}

/// Waits for the lookup of `name` that is in progress, or starts one that calls `look_up`.
async fn run_lookup(
    name: &str,
    look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let mut lookup = match &mut ENTRIES.lock().entry(name.into()).or_default().lookup {
        Some(lookup) => lookup.clone(),
        lookup @ None => {
            let ((sender, receiver), name) = (watch::channel(None), name.to_owned());
            // A runtime would wait for a blocking task when it shuts down.
            std::thread::Builder::new().name("resolver".into()).spawn(move || {
                let answer = look_up(&name).map_err(Arc::new);
                let mut entries = ENTRIES.lock();
                let entry = entries.entry(name).or_default();
                entry.addresses = answer.clone().ok().or(entry.addresses.take());
                entry.lookup = None;
                sender.send_replace(Some(answer));
            })?;
            lookup.insert(receiver).clone()
        }
    };
    let answer = lookup.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
    answer.expect("`wait_for` has checked it").map_err(|error| io::Error::new(error.kind(), error))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_late_answer_serves_later_dials_while_lookups_are_slow_or_fail() {
        const NAME: &str = "controller.test:7100";
        let [old, new] = [1, 2].map(|host| vec![SocketAddr::from(([127, 0, 0, host], 7100))]);
        // Each lookup ends with the result that the test sends it.
        let create_lookup = || {
            let (sender, receiver) = mpsc::channel();
            (sender, run_lookup(NAME, move |_| receiver.recv().unwrap()))
        };
        let finish_lookup = async |sender: mpsc::Sender<_>, result| {
            let mut shared = Box::pin(create_lookup().1);
            assert!((&mut shared).now_or_never().is_none());
            sender.send(result).unwrap();
            shared.await
        };

        let (sender, lookup) = create_lookup();
        assert!(resolve_or_use_cache(NAME, lookup).now_or_never().is_none());
        assert_eq!(finish_lookup(sender, Ok(old.clone())).await.unwrap(), old);

        let failure = || Err(io::Error::other("no nameserver"));
        for (expected, result) in [(&old, failure()), (&old, Ok(new.clone())), (&new, failure())] {
            let (sender, lookup) = create_lookup();
            assert_eq!(&resolve_or_use_cache(NAME, lookup).await.unwrap(), expected);
            let is_success = result.is_ok();
            assert_eq!(finish_lookup(sender, result).await.is_ok(), is_success);
        }
    }
}
