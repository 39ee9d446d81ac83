//! Connects to whichever address of a host answers first (RFC 8305).

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

/// How long the earlier addresses are tried before the next one joins them.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Alternates between the families, from that of the first address. Keeps each family's order.
pub fn interleave_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut family_counts = [0; 2];
    let mut ranked = Vec::from_iter(addresses.iter().map(|&address| {
        let family_index = usize::from(address.is_ipv4() != addresses[0].is_ipv4());
        family_counts[family_index] += 1;
        (family_counts[family_index], family_index, address)
    }));
    ranked.sort_unstable();
    ranked.into_iter().map(|(.., address)| address).collect()
}

/// Calls `connect`, which has its own timeout, for each of `addresses`: after [`ATTEMPT_DELAY`], or
/// at once when an attempt has failed. Returns the first connection, or else the last error for
/// which `is_no_route` is false, because a family without a route says nothing about the host.
pub async fn connect_any_address<T, E: From<io::Error>, Attempt: Future<Output = Result<T, E>>>(
    addresses: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> Attempt,
    is_no_route: fn(&E) -> bool,
) -> Result<T, E> {
    let (mut remaining, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = None;
    loop {
        attempts.extend(remaining.next().map(&connect));
        tokio::select! {
            biased;
            result = attempts.next() => match result {
                Some(Ok(connection)) => return Ok(connection),
                Some(Err(error)) if failure.is_some() && is_no_route(&error) => {}
                Some(Err(error)) => failure = Some(error),
                None => break,
            },
            () = tokio::time::sleep(ATTEMPT_DELAY), if remaining.len() > 0 => {}
        }
    }
    Err(failure.unwrap_or_else(|| io::Error::other("the host name has no address").into()))
}

/// Returns whether `error` says that this machine cannot send to an address of that family.
pub fn is_no_route(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error(),
        Some(libc::ENETUNREACH | libc::EADDRNOTAVAIL | libc::EAFNOSUPPORT)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The port of each address selects the outcome of its attempt. No socket is opened.
    async fn run_race(addresses: &[&str]) -> io::Result<SocketAddr> {
        let connect = async |address: SocketAddr| match address.port() {
            0 => std::future::pending().await,
            1 => Ok(address),
            2 => Err(io::Error::from_raw_os_error(libc::ECONNREFUSED)),
            _ => Err(io::Error::from_raw_os_error(libc::ENETUNREACH)),
        };
        connect_any_address(parse_addresses(addresses), connect, is_no_route).await
    }

    fn parse_addresses(addresses: &[&str]) -> Vec<SocketAddr> {
        addresses.iter().map(|address| address.parse().unwrap()).collect()
    }

    #[tokio::test]
    async fn a_silent_address_does_not_hide_a_working_one() {
        let address = run_race(&["[::1]:0", "127.0.0.1:2", "127.0.0.2:1"]).await.unwrap();
        assert_eq!(address.to_string(), "127.0.0.2:1");
    }

    #[tokio::test]
    async fn a_missing_route_does_not_hide_a_refusal() {
        for addresses in [["[::1]:3", "127.0.0.1:2"], ["127.0.0.1:2", "[::1]:3"]] {
            let error = run_race(&addresses).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
        }
    }

    #[test]
    fn the_second_attempt_uses_the_other_family() {
        let addresses = parse_addresses(&["[::1]:2", "[::1]:1", "127.0.0.1:1"]);
        let expected = parse_addresses(&["[::1]:2", "127.0.0.1:1", "[::1]:1"]);
        assert_eq!(interleave_families(addresses), expected);
    }
}
