//! Finds the machine's DNS servers, and queries them through a given socket.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::time::{Duration, Instant};

use hickory_proto::op::{Message, Query, ResponseCode};
use hickory_proto::rr::{Name, RecordType};
use resolv_conf::{Config, ScopedIp};

pub const DNS_PORT: u16 = 53;
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// The limit for a query without EDNS.
const MAX_RESPONSE_BYTES: usize = 512;

/// systemd-resolved and NetworkManager list their upstream servers in files of their own.
const RESOLVER_PATHS: [&str; 3] = [
    "/etc/resolv.conf",
    "/run/systemd/resolve/resolv.conf",
    "/run/NetworkManager/no-stub-resolv.conf",
];

fn read_configs() -> impl Iterator<Item = Config> {
    RESOLVER_PATHS.into_iter().flat_map(std::fs::read).map(|it| Config::parse_with_errors(&it).0)
}

pub fn list_resolvers() -> impl Iterator<Item = Ipv4Addr> {
    let servers = read_configs().flat_map(|config| config.nameservers);
    let addresses = servers.filter_map(|server| match server {
        ScopedIp::V4(address) => Some(address),
        ScopedIp::V6(..) => None,
    });
    BTreeSet::from_iter(addresses).into_iter()
}

/// Returns the addresses of `host`, or else of `host` in a search domain. It blocks.
pub fn query_resolvers(
    socket: &UdpSocket,
    resolvers: &[Ipv4Addr],
    host: &str,
) -> Option<Vec<IpAddr>> {
    let domains =
        read_configs().flat_map(|it| Vec::from_iter(it.get_last_search_or_domain().cloned()));
    let names = [host.to_owned()].into_iter().chain(domains.map(|it| format!("{host}.{it}")));
    for name in names.flat_map(Name::from_ascii) {
        let addresses = query_name(socket, resolvers, &name)?;
        if !addresses.is_empty() {
            return Some(addresses);
        }
    }
    None
}

/// Asks all `resolvers` at once. Returns `None` if none of them responds.
fn query_name(socket: &UdpSocket, resolvers: &[Ipv4Addr], name: &Name) -> Option<Vec<IpAddr>> {
    let first_id: u16 = rand::random();
    let mut pending = BTreeMap::from([(first_id, RecordType::A), (!first_id, RecordType::AAAA)]);
    let mut is_sent = false;
    for (&id, &record_type) in &pending {
        let mut query = Message::query();
        (query.metadata.id, query.metadata.recursion_desired) = (id, true);
        query.add_query(Query::query(name.clone(), record_type));
        let bytes = query.to_vec().ok()?;
        for &resolver in resolvers {
            is_sent |= socket.send_to(&bytes, (resolver, DNS_PORT)).is_ok();
        }
    }
    let (deadline, mut buffer) = (Instant::now() + RESPONSE_TIMEOUT, [0; MAX_RESPONSE_BYTES]);
    let mut addresses: Option<Vec<_>> = None;
    while is_sent
        && !pending.is_empty()
        && socket.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now()))).is_ok()
        && let Ok((length, source)) = socket.recv_from(&mut buffer)
    {
        if let Ok(Message { metadata, answers, .. }) = Message::from_vec(&buffer[..length])
            && resolvers.iter().any(|&resolver| source == (resolver, DNS_PORT).into())
            && matches!(metadata.response_code, ResponseCode::NoError | ResponseCode::NXDomain)
            && pending.remove(&metadata.id).is_some()
        {
            let found = answers.iter().filter_map(|record| record.data.ip_addr());
            addresses.get_or_insert_default().extend(found);
        }
    }
    addresses
}
