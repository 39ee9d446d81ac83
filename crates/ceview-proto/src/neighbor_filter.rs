//! Keeps datagrams for absent hosts of a local subnet from filling a UDP socket's send buffer.
//!
//! Linux holds up to 208 KiB for each host that answers no ARP request or neighbor solicitation, for
//! 3 s, and charges that to the socket. A full buffer then refuses the datagrams for every other
//! host. So a socket whose buffer fills discards those for the unresolved hosts.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourMessage, NeighbourState,
};
use netlink_sys::protocols::NETLINK_ROUTE;
use parking_lot::Mutex;

use crate::BufferUsage;
use crate::netlink::dump_objects;

/// The buffer's usage is read once for this many bytes, while it is low.
const CHECK_INTERVAL_BYTES: usize = 16 << 10;
/// About what the kernel charges for a send besides its payload.
const SEND_OVERHEAD_BYTES: usize = 1024;
/// The neighbor table is read again after this time, or once the usage has grown by a sixteenth of
/// the buffer.
const TABLE_LIFETIME: Duration = Duration::from_millis(50);

/// Belongs to one socket.
#[derive(Default)]
pub struct NeighborFilter {
    unchecked_byte_count: AtomicUsize,
    table: Mutex<Option<Box<NeighborTable>>>,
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
        match table.unresolved_states.get(&destination.to_canonical()) {
            None => true,
            // Only a datagram makes the kernel ask again for a host that may have returned.
            Some(NeighbourState::Failed) => send_byte_count <= send_capacity / 2,
            Some(_) => false,
        }
    }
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
