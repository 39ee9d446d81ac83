//! Keeps datagrams for absent hosts of a local subnet from filling a UDP socket's send buffer.
//!
//! Linux holds up to 208 KiB for each host that answers no ARP request or neighbor solicitation, for
//! 3 s, and charges that to the socket. A full buffer then refuses the datagrams for every other
//! host. So a socket whose buffer fills discards those whose next hop is unresolved.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use netlink_packet_core::{DefaultNla, NLM_F_ACK};
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourMessage, NeighbourState,
};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteVia};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::protocols::NETLINK_ROUTE;
use parking_lot::Mutex;
use socket2::SockRef;

use crate::BufferUsage;
use crate::netlink::{dump_objects, encode_request, exchange_messages};

/// The buffer's usage is read once for this many bytes, while it is low.
const CHECK_INTERVAL_BYTES: usize = 16 << 10;
/// About what the kernel charges for a send besides its payload.
const SEND_OVERHEAD_BYTES: usize = 1024;
/// The neighbor table is read again after this time, or once the usage has grown by a sixteenth of
/// the buffer.
const TABLE_LIFETIME: Duration = Duration::from_millis(50);
/// A destination's route is looked up at most once in this time, unless the cache overflows.
const ROUTE_CACHE_LIFETIME: Duration = Duration::from_secs(1);
const MAX_CACHED_ROUTE_COUNT: usize = 1 << 16;

/// Attributes of a route lookup that `netlink_packet_route` lacks.
const RTA_IP_PROTO: u16 = 27;
const RTA_SPORT: u16 = 28;

/// Belongs to one socket.
#[derive(Default)]
pub struct NeighborFilter {
    unchecked_byte_count: AtomicUsize,
    table: Mutex<Option<Box<NeighborTable>>>,
    routes: Mutex<Option<Box<RouteCache>>>,
}

struct RouteCache {
    next_hops: HashMap<IpAddr, IpAddr>,
    created_at: Instant,
}

struct NeighborTable {
    unresolved_states: HashMap<IpAddr, NeighbourState>,
    read_at: Instant,
    /// The usage of the send buffer at `read_at`.
    send_byte_count: u32,
}

impl NeighborFilter {
    /// Returns whether to send `byte_count` bytes from `socket` to `destination`.
    pub fn admit_send(&self, socket: &impl AsFd, destination: IpAddr, byte_count: usize) -> bool {
        let charge = byte_count + SEND_OVERHEAD_BYTES;
        let previous_count = self.unchecked_byte_count.fetch_add(charge, Ordering::Relaxed);
        if previous_count.saturating_add(charge) < CHECK_INTERVAL_BYTES {
            return true;
        }
        let BufferUsage { send_byte_count, send_capacity, .. } = BufferUsage::read(socket);
        if send_byte_count <= send_capacity / 4 {
            self.unchecked_byte_count.store(0, Ordering::Relaxed);
            return true;
        }
        let mut table = self.table.lock();
        table.take_if(|table| {
            table.read_at.elapsed() >= TABLE_LIFETIME
                || send_byte_count.saturating_sub(table.send_byte_count) > send_capacity / 16
        });
        let table = table.get_or_insert_with(|| {
            let unresolved_states = read_unresolved_states().unwrap_or_default();
            Box::new(NeighborTable { unresolved_states, read_at: Instant::now(), send_byte_count })
        });
        // Only a datagram makes the kernel ask again for a host that may have returned.
        let is_refused = |state: &NeighbourState| {
            *state != NeighbourState::Failed || send_byte_count > send_capacity / 2
        };
        // A buffer that a slow link has filled usually costs no route lookup.
        if !table.unresolved_states.values().any(is_refused) {
            return true;
        }
        let next_hop = self.find_next_hop(socket, destination.to_canonical());
        !table.unresolved_states.get(&next_hop).is_some_and(is_refused)
    }

    fn find_next_hop(&self, socket: &impl AsFd, destination: IpAddr) -> IpAddr {
        let mut routes = self.routes.lock();
        routes.take_if(|routes| {
            routes.created_at.elapsed() >= ROUTE_CACHE_LIFETIME
                || routes.next_hops.len() >= MAX_CACHED_ROUTE_COUNT
        });
        let routes = routes.get_or_insert_with(|| {
            Box::new(RouteCache { next_hops: HashMap::new(), created_at: Instant::now() })
        });
        let look_up = || read_gateway(socket, destination).ok().flatten().unwrap_or(destination);
        *routes.next_hops.entry(destination).or_insert_with(look_up)
    }
}

/// Returns the gateway of the route from `socket` to `destination`. Routing rules can select the
/// socket's mark, port and address, as those of `--tun` do.
fn read_gateway(socket: &impl AsFd, destination: IpAddr) -> io::Result<Option<IpAddr>> {
    let socket = SockRef::from(socket);
    let local = socket.local_addr()?.as_socket().ok_or(io::ErrorKind::InvalidInput)?;
    let mut request = RouteMessage::default();
    (request.header.address_family, request.header.destination_prefix_length) = match destination {
        IpAddr::V4(_) => (AddressFamily::Inet, 32),
        IpAddr::V6(_) => (AddressFamily::Inet6, 128),
    };
    request.attributes = vec![
        RouteAttribute::Destination(destination.into()),
        RouteAttribute::Mark(socket.mark()?),
        RouteAttribute::Other(DefaultNla::new(RTA_IP_PROTO, vec![libc::IPPROTO_UDP as u8])),
        RouteAttribute::Other(DefaultNla::new(RTA_SPORT, local.port().to_be_bytes().into())),
    ];
    let source = local.ip().to_canonical();
    if !source.is_unspecified() {
        request.header.source_prefix_length = request.header.destination_prefix_length;
        request.attributes.push(RouteAttribute::Source(source.into()));
    }
    let mut bytes = Vec::new();
    encode_request(&mut bytes, RouteNetlinkMessage::GetRoute(request), NLM_F_ACK);
    let Some(RouteNetlinkMessage::NewRoute(route)) =
        exchange_messages(NETLINK_ROUTE, &bytes)?.pop()
    else {
        return Ok(None);
    };
    Ok(route.attributes.iter().find_map(|attribute| match *attribute {
        RouteAttribute::Gateway(RouteAddress::Inet(ip))
        | RouteAttribute::Via(RouteVia::Inet(ip)) => Some(IpAddr::V4(ip)),
        RouteAttribute::Gateway(RouteAddress::Inet6(ip))
        | RouteAttribute::Via(RouteVia::Inet6(ip)) => Some(IpAddr::V6(ip)),
        _ => None,
    }))
}

fn read_unresolved_states() -> io::Result<HashMap<IpAddr, NeighbourState>> {
    let request = RouteNetlinkMessage::GetNeighbour(NeighbourMessage::default());
    let parse_entry = |message| {
        let RouteNetlinkMessage::NewNeighbour(entry) = message else { return None };
        let address = entry.attributes.iter().find_map(|attribute| match *attribute {
            NeighbourAttribute::Destination(NeighbourAddress::Inet(ip)) => Some(IpAddr::V4(ip)),
            NeighbourAttribute::Destination(NeighbourAddress::Inet6(ip)) => Some(IpAddr::V6(ip)),
            _ => None,
        })?;
        let state = entry.header.state;
        matches!(state, NeighbourState::Incomplete | NeighbourState::Failed)
            .then_some((address, state))
    };
    Ok(dump_objects(NETLINK_ROUTE, request)?.into_iter().filter_map(parse_entry).collect())
}
