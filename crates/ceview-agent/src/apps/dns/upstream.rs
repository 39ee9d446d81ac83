//! Forwards the queries for other domains, so that the agent can be a machine's only nameserver.
//!
//! musl asks all nameservers at once and takes the first answer, so another server's NXDOMAIN would
//! hide a node.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::timeout;

use crate::apps::arguments::Transport;
use crate::apps::server::receive_datagram;
use crate::descriptors::reserve_descriptor;

const DNS_PORT: u16 = 53;
/// Shorter than the 5 s after which a C library gives a nameserver up.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a server is asked alone.
const MAX_SERVER_DELAY: Duration = Duration::from_secs(1);

/// Where the queries for other domains go.
pub enum Upstreams {
    Fixed(Vec<SocketAddr>),
    /// The other nameservers of `/etc/resolv.conf`, while that lists the agent's `listen` address.
    System {
        listen: SocketAddr,
    },
}

impl Upstreams {
    /// Returns the first response to `query` that is no failure, or `None` if there is none in time.
    pub async fn forward_query(&self, query: &[u8], transport: Transport) -> Option<Vec<u8>> {
        let servers = match *self {
            Self::Fixed(ref servers) => servers.clone(),
            Self::System { listen } if listen.port() != DNS_PORT => return None,
            Self::System { listen } => {
                select_other_servers(&std::fs::read("/etc/resolv.conf").ok()?, listen.ip())
            }
        };
        let exchange = |server| exchange_query(server, query, transport);
        timeout(RESPONSE_TIMEOUT, ask_in_order(servers, exchange)).await.ok()?
    }
}

/// Asks each of `servers` once those before it have failed or are slow, because only the first may know a
/// private name. Returns the first response.
async fn ask_in_order<F: Future<Output = io::Result<Vec<u8>>>>(
    servers: Vec<SocketAddr>,
    exchange: impl Fn(SocketAddr) -> F,
) -> Option<Vec<u8>> {
    let delay = MAX_SERVER_DELAY.min(RESPONSE_TIMEOUT / servers.len().max(1) as u32);
    let (mut servers, mut exchanges) = (servers.into_iter(), FuturesUnordered::new());
    loop {
        exchanges.extend(servers.next().map(&exchange));
        match timeout(delay, exchanges.next()).await {
            Ok(Some(Ok(response))) => return Some(response),
            Ok(None) => return None,
            Ok(Some(Err(_))) | Err(_) => {}
        }
    }
}

pub fn list_system_servers() -> Vec<SocketAddr> {
    let resolv_conf = std::fs::read("/etc/resolv.conf").unwrap_or_default();
    let servers = resolv_conf::Config::parse_with_errors(&resolv_conf).0.nameservers;
    servers.into_iter().map(|address| SocketAddr::new(address.into(), DNS_PORT)).collect()
}

/// Omits loopback servers, which may forward to the agent.
fn select_other_servers(resolv_conf: &[u8], own: IpAddr) -> Vec<SocketAddr> {
    let servers = resolv_conf::Config::parse_with_errors(resolv_conf).0.nameservers;
    let servers = Vec::from_iter(servers.into_iter().map(IpAddr::from));
    let is_listed = servers.iter().any(|&it| it == own || own.is_unspecified() && it.is_loopback());
    let others = servers.into_iter().filter(|&it| is_listed && it != own && !it.is_loopback());
    others.map(|address| SocketAddr::new(address, DNS_PORT)).collect()
}

async fn exchange_query(
    server: SocketAddr,
    query: &[u8],
    transport: Transport,
) -> io::Result<Vec<u8>> {
    let _permit = reserve_descriptor()?;
    let response = match transport {
        Transport::Udp => {
            let socket = crate::routes::bind_unspecified(server)?;
            socket.set_nonblocking(true)?;
            let socket = UdpSocket::from_std(socket)?;
            socket.connect(server).await?;
            socket.send(query).await?;
            receive_datagram(&socket).await?.0
        }
        Transport::Tcp => {
            let mut stream = TcpStream::connect(server).await?;
            stream.write_all(&super::add_length_prefix(query)).await?;
            let mut response = vec![0; stream.read_u16().await?.into()];
            stream.read_exact(&mut response).await?;
            response
        }
    };
    let is_answer = response.get(..2) == query.get(..2)
        && matches!(
            super::read_response_code(&response),
            Some(super::ResponseCode::NoError | super::ResponseCode::NXDomain)
        );
    is_answer.then_some(response).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_later_server_answers_only_after_a_failure_or_a_second_of_silence() {
        // Each server has a delay in milliseconds, and answers with its index or fails.
        for (servers, expected_index, expected_ms) in [
            (&[(30, true), (1, true)][..], Some(0), 30),
            (&[(30, false), (1, true)], Some(1), 31),
            (&[(9000, true), (9000, true), (1, true)], Some(2), 2001),
            (&[(1200, true), (1, false)], Some(0), 1200),
            (&[(1, false), (1, false)], None, 2),
            (&[], None, 0),
        ] {
            let addresses = (0..servers.len() as u16).map(|port| ([127, 0, 0, 1], port).into());
            let exchange = |address: SocketAddr| async move {
                let (delay_ms, has_answer) = servers[usize::from(address.port())];
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                has_answer.then(|| vec![address.port() as u8]).ok_or(io::ErrorKind::Other.into())
            };
            let started_at = tokio::time::Instant::now();
            let index = ask_in_order(addresses.collect(), exchange).await.map(|it| it[0]);
            let actual = (index, started_at.elapsed().as_millis());
            assert_eq!(actual, (expected_index, expected_ms), "servers={servers:?}");
        }
    }

    #[test]
    fn the_other_nameservers_count_only_if_the_agent_is_one() {
        let text = b"nameserver 127.0.0.1\nnameserver 127.0.0.53\nnameserver 192.0.2.1\n";
        let expected = [SocketAddr::from(([192, 0, 2, 1], 53))];
        assert_eq!(select_other_servers(text, [127, 0, 0, 1].into()), expected);
        assert_eq!(select_other_servers(text, [127, 0, 0, 2].into()), []);
    }
}
