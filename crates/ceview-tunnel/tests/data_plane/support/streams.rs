//! TLS connections between nodes and relays: ordered, without loss, and slow to open.

use std::net::{Ipv6Addr, SocketAddr};
use std::time::Instant;

use ceview_model::NodeId;
use ceview_tunnel::StreamCommand;

use super::{Datagram, Network};

/// The length prefix, a TLS record, an IPv4 and TCP header, and an acknowledgement.
const FRAME_OVERHEAD: usize = 2 + 22 + 52 + 52;

pub struct Stream {
    local: SocketAddr,
    opens_at: Instant,
    /// Nothing passes, and neither end is told.
    pub is_stalled: bool,
    /// A larger inbound frame stalls the connection, whose segments exceed the path's MTU.
    pub max_frame_size: usize,
}

/// Returns the IPv6 address of the host that has the IPv4 `address`.
pub fn to_ipv6(address: SocketAddr) -> SocketAddr {
    let SocketAddr::V4(address) = address else { return address };
    let bits = 0x2001_0db8 << 96 | u128::from(address.ip().to_bits());
    (Ipv6Addr::from_bits(bits), address.port()).into()
}

pub(super) fn to_ipv4(address: SocketAddr) -> SocketAddr {
    let SocketAddr::V6(address) = address else { return address };
    ((address.ip().to_bits() as u32).to_be_bytes(), address.port()).into()
}

impl Network {
    /// Closes the node's connection to `relay` from the relay's end. Returns false if there is none.
    pub fn end_stream(&mut self, index: usize, relay: SocketAddr) -> bool {
        let was_open = self[index].streams.contains_key(&relay);
        self.run_stream_command(index, StreamCommand::Close(relay));
        self.call(index, |plane, context| plane.handle_stream_end(context, relay));
        was_open
    }

    pub(super) fn run_stream_command(&mut self, index: usize, command: StreamCommand<'_>) {
        let (now, delay, node) = (self.now, self.delay, &mut self.nodes[index]);
        match command {
            StreamCommand::Send(relay, frame, flow) => {
                self.stream_flows.push((frame.len(), flow));
                let port = 30_000 + (self.datagram_count % 30_000) as u16;
                let local = SocketAddr::new(node.socket_address.ip(), port);
                let stream = Stream {
                    local,
                    opens_at: now + 4 * delay,
                    is_stalled: false,
                    max_frame_size: usize::MAX,
                };
                node.dial_count += usize::from(!node.streams.contains_key(&relay));
                let stream = node.streams.entry(relay).or_insert(stream);
                let (source, sent_at) = (stream.local, stream.opens_at.max(now));
                node.wire_byte_count += frame.len() + FRAME_OVERHEAD;
                if node.is_reachable && !stream.is_stalled {
                    self.send_stream_frame(source, relay, frame, sent_at);
                }
            }
            StreamCommand::Replace(relay) => {
                let has_path = node.is_reachable && self.relays.contains_key(&to_ipv4(relay));
                match node.streams.get(&relay).filter(|stream| has_path && stream.opens_at <= now) {
                    Some(stream) if stream.is_stalled => drop(self.end_stream(index, relay)),
                    // The next frame cancels this dial.
                    Some(_) => node.dial_count += 1,
                    None => {}
                }
            }
            StreamCommand::Close(relay) => {
                let server = self.relays.get_mut(&to_ipv4(relay));
                if let Some((stream, server)) = node.streams.remove(&relay).zip(server) {
                    server.handle_stream_close(NodeId(index as u32), stream.local);
                }
            }
        }
    }

    pub(super) fn send_stream_frame(
        &mut self,
        source: SocketAddr,
        destination: SocketAddr,
        frame: &[u8],
        sent_at: Instant,
    ) {
        self.datagram_count += 1;
        let frame = Datagram { source, destination, bytes: frame.into(), is_stream_frame: true };
        self.in_flight.insert((sent_at + self.delay, self.datagram_count), frame);
    }

    pub(super) fn deliver_stream_frame(
        &mut self,
        relay: SocketAddr,
        local: SocketAddr,
        frame: &[u8],
    ) {
        let streams = self.nodes.iter_mut().filter_map(|node| node.streams.get_mut(&relay));
        for stream in streams.filter(|stream| stream.local == local) {
            stream.is_stalled |= frame.len() > stream.max_frame_size;
        }
        let is_open = |stream: &Stream| stream.local == local && !stream.is_stalled;
        let index = (self.nodes.iter())
            .position(|node| node.is_reachable && node.streams.get(&relay).is_some_and(is_open));
        if let Some(index) = index {
            self[index].wire_byte_count += frame.len() + FRAME_OVERHEAD;
            self.call(index, |plane, context| plane.handle_stream_frame(context, relay, frame));
        }
    }
}
