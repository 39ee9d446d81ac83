//! Demultiplexing, listeners and scheduling of the TCP connections of one stack.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::task::{Context, Poll, Waker};

use foldhash::{HashMap, HashSet};
use slab::Slab;
use smoltcp::wire::{Ipv4Packet, TcpControl};
use tokio::time::Instant;

use super::connection::{Connection, Owner};
use super::engine::Engine;
use super::segment::{Tuple, build_reset, parse_segment};
use crate::ip::{Outbox, register_waker};
use crate::ports::PortAllocator;
use crate::{Flow, SocketError};

/// Each connection is one memory mapping, of which Linux allows a process 65,530 by default.
const MAX_CONNECTION_COUNT: usize = 50_000;
/// The most connections of one listener that are in their handshake or wait to be accepted.
const MAX_BACKLOG: usize = 4096;
/// Each direction's buffer size, which fills 90 Mbit/s at a round-trip time of 90 ms.
const LARGE_BUFFER_CAPACITY: usize = 1 << 20;
/// The size once this many connections are open. It bounds what stalled readers hold on a hub.
const SMALL_BUFFER_CAPACITY: usize = 64 << 10;
const MAX_LARGE_BUFFER_COUNT: usize = 128;

/// An index of the table, valid for as long as the connection has an owner.
pub(super) type ConnectionId = usize;

struct Entry {
    connection: Connection,
    holds_port: bool,
    is_scheduled: bool,
    /// The entry's key in `timers`, which can be earlier than the connection's deadline.
    timer: Option<Instant>,
}

#[derive(Default)]
struct Listener {
    /// Connections are accepted before their SYN-ACK.
    is_deferred: bool,
    accept_queue: VecDeque<ConnectionId>,
    handshaking: HashSet<ConnectionId>,
    wakers: Vec<Waker>,
}

#[derive(Default)]
pub(crate) struct TcpTable {
    entries: Slab<Box<Entry>>,
    ids_by_tuple: HashMap<Tuple, ConnectionId>,
    listeners: HashMap<u16, Listener>,
    /// The local ports of active opens. They are unique across remote addresses, because conntrack
    /// sees the old and the new address of a peer as the same peer.
    used_ports: HashSet<u16>,
    pub ports: PortAllocator,
    /// Connections that may have a packet to send, served in rotation.
    scheduled: VecDeque<ConnectionId>,
    timers: BTreeSet<(Instant, ConnectionId)>,
    /// The node is stopping, and would never reset a connection that opened now.
    is_closed: bool,
    /// The node is about to stop, and accepts no connection.
    pub(super) is_stopping: bool,
    /// The resets of the connections that were aborted since `is_stopping`.
    stop_resets: Vec<Vec<u8>>,
    pub(super) supports_notices: bool,
    /// The bytes that all connections have received, and those that their peers have acknowledged.
    pub(super) transferred_length: u64,
}

impl TcpTable {
    pub fn handle_packet(&mut self, packet: &Ipv4Packet<&[u8]>, outbox: &mut Outbox, now: Instant) {
        let Some(segment) = parse_segment(packet) else { return };
        let tuple = Tuple {
            local: SocketAddrV4::new(packet.dst_addr(), segment.dst_port),
            remote: SocketAddrV4::new(packet.src_addr(), segment.src_port),
        };
        let is_open_request = segment.control == TcpControl::Syn && segment.ack_number.is_none();
        let id = self.ids_by_tuple.get(&tuple).copied().filter(|&id| {
            let connection = &self.entries[id].connection;
            !is_open_request || !(connection.is_in_time_wait() || connection.is_finished())
        });
        let id = match id {
            Some(id) => id,
            // The SYN's retransmission can reach the restarted node.
            None if is_open_request && self.is_stopping => return,
            None if is_open_request && self.listeners.contains_key(&tuple.local.port()) => {
                // Over a limit the SYN is dropped, so that the peer retries.
                let Some(id) = self.open_passively(tuple, outbox.mtu, now) else { return };
                id
            }
            None => {
                if let Some(reset) = build_reset(&segment) {
                    outbox.push_packet(tuple.build_packet(&reset));
                }
                return;
            }
        };
        let connection = &mut self.entries[id].connection;
        self.transferred_length +=
            connection.handle_segment(packet.as_ref(), &segment, outbox, now) as u64;
        if connection.owner == Owner::Listener {
            let listener = self.listeners.get(&tuple.local.port());
            connection.is_deferred = listener.is_some_and(|listener| listener.is_deferred);
            if connection.is_deferred || connection.is_established() {
                self.queue_for_accept(id);
            }
        }
        self.schedule(id);
        outbox.wake_driver();
    }

    pub fn handle_refusal(&mut self, flow: Flow, error: SocketError, is_permanent: bool) {
        let tuple = Tuple { local: flow.source, remote: flow.destination };
        if let Some(&id) = self.ids_by_tuple.get(&tuple)
            && (is_permanent || !self.entries[id].connection.is_established())
        {
            self.entries[id].connection.abort(error);
            self.schedule(id);
        }
    }

    /// Keeps the reset that the abort of connection `id` is about to send, if the node is stopping.
    pub(super) fn keep_reset(&mut self, id: ConnectionId) {
        if self.is_stopping {
            self.stop_resets.extend(self.entries[id].connection.build_reset());
        }
    }

    /// Returns the kept resets, and one for each open connection.
    pub(super) fn take_resets(&mut self) -> Vec<Vec<u8>> {
        let open = self.entries.iter().filter_map(|(_, entry)| entry.connection.build_reset());
        std::mem::take(&mut self.stop_resets).into_iter().chain(open).collect()
    }

    /// Resets every connection, and opens no new ones.
    pub fn fail_all(&mut self, error: &SocketError) {
        (self.is_stopping, self.is_closed) = (true, true);
        for (id, entry) in &mut self.entries {
            entry.connection.abort(error.clone());
            if !std::mem::replace(&mut entry.is_scheduled, true) {
                self.scheduled.push_back(id);
            }
        }
        for listener in self.listeners.values_mut() {
            listener.wakers.drain(..).for_each(Waker::wake);
        }
    }

    /// Runs the expired timers, and appends packets to `output` until it holds `max_count`.
    pub fn transmit(&mut self, output: &mut Vec<Vec<u8>>, max_count: usize, now: Instant) {
        while let Some(&(_, id)) = self.timers.first().filter(|(deadline, _)| *deadline <= now) {
            self.timers.pop_first();
            self.entries[id].timer = None;
            self.schedule(id);
        }
        while output.len() < max_count
            && let Some(id) = self.scheduled.pop_front()
        {
            let entry = &mut self.entries[id];
            if !entry.connection.transmit(output, max_count, now) {
                self.scheduled.push_back(id);
                return;
            }
            entry.is_scheduled = false;
            if entry.connection.is_finished() {
                self.release_connection(id);
            } else if let Some(deadline) = entry.connection.get_deadline(now)
                && entry.timer.is_none_or(|timer| deadline < timer)
            {
                if let Some(timer) = entry.timer.replace(deadline) {
                    self.timers.remove(&(timer, id));
                }
                self.timers.insert((deadline, id));
            }
        }
    }

    /// Lists the local and the remote end of each connection that still exchanges segments.
    pub fn list_connections(&self) -> Vec<(SocketAddrV4, SocketAddrV4)> {
        let connections = self.ids_by_tuple.values().map(|&id| &self.entries[id].connection);
        connections
            .filter(|it| !it.is_in_time_wait())
            .map(|it| (it.tuple.local, it.tuple.remote))
            .collect()
    }

    pub(super) fn has_scheduled_connections(&self) -> bool {
        !self.scheduled.is_empty()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.timers.first().map(|&(deadline, _)| deadline)
    }

    pub(super) fn get_connection(&mut self, id: ConnectionId) -> &mut Connection {
        &mut self.entries[id].connection
    }

    /// Makes the next `transmit` call poll the connection.
    pub(super) fn schedule(&mut self, id: ConnectionId) {
        if !std::mem::replace(&mut self.entries[id].is_scheduled, true) {
            self.scheduled.push_back(id);
        }
    }

    pub fn select_port(&mut self, port: u16) -> io::Result<u16> {
        let is_used = |port| self.used_ports.contains(&port) || self.listeners.contains_key(&port);
        self.ports.select_port(port, is_used)
    }

    pub(super) fn connect(
        &mut self,
        source: Ipv4Addr,
        remote: SocketAddrV4,
        mtu: usize,
    ) -> io::Result<ConnectionId> {
        if self.is_closed {
            return Err(SocketError::new_stopped().into());
        }
        let port = self.select_port(0)?;
        let tuple = Tuple { local: SocketAddrV4::new(source, port), remote };
        let id = self.insert_connection(tuple, Owner::Stream, mtu, Instant::now())?;
        self.used_ports.insert(port);
        self.schedule(id);
        Ok(id)
    }

    fn open_passively(&mut self, tuple: Tuple, mtu: usize, now: Instant) -> Option<ConnectionId> {
        let listener = &self.listeners[&tuple.local.port()];
        if listener.handshaking.len() + listener.accept_queue.len() >= MAX_BACKLOG {
            return None;
        }
        let id = self.insert_connection(tuple, Owner::Listener, mtu, now).ok()?;
        self.listeners.get_mut(&tuple.local.port())?.handshaking.insert(id);
        Some(id)
    }

    fn insert_connection(
        &mut self,
        tuple: Tuple,
        owner: Owner,
        mtu: usize,
        now: Instant,
    ) -> io::Result<ConnectionId> {
        let capacity = match self.entries.len() {
            ..MAX_LARGE_BUFFER_COUNT => LARGE_BUFFER_CAPACITY,
            MAX_LARGE_BUFFER_COUNT..MAX_CONNECTION_COUNT => SMALL_BUFFER_CAPACITY,
            _ => {
                let message =
                    format!("the node has its limit of {MAX_CONNECTION_COUNT} connections");
                return Err(io::Error::new(ErrorKind::QuotaExceeded, message));
            }
        };
        let engine = Engine::new(*tuple.local.ip(), mtu, capacity, now)?;
        let mut connection = Connection::new(tuple, owner, engine, now)?;
        connection.supports_notices = self.supports_notices;
        let holds_port = owner == Owner::Stream;
        let entry = Entry { connection, holds_port, is_scheduled: false, timer: None };
        let id = self.entries.insert(Box::new(entry));
        self.ids_by_tuple.insert(tuple, id);
        Ok(id)
    }

    fn queue_for_accept(&mut self, id: ConnectionId) {
        let connection = &mut self.entries[id].connection;
        if let Some(listener) = self.listeners.get_mut(&connection.tuple.local.port()) {
            connection.owner = Owner::Stream;
            listener.handshaking.remove(&id);
            listener.accept_queue.push_back(id);
            listener.wakers.drain(..).for_each(Waker::wake);
        }
    }

    /// Frees the tuple and port of a finished connection, and its entry unless a stream owns it.
    fn release_connection(&mut self, id: ConnectionId) {
        let entry = &mut self.entries[id];
        let tuple = entry.connection.tuple;
        if self.ids_by_tuple.get(&tuple) == Some(&id) {
            self.ids_by_tuple.remove(&tuple);
        }
        if std::mem::take(&mut entry.holds_port) {
            self.used_ports.remove(&tuple.local.port());
        }
        if let Some(timer) = entry.timer.take() {
            self.timers.remove(&(timer, id));
        }
        if entry.connection.owner != Owner::Stream {
            if let Some(listener) = self.listeners.get_mut(&tuple.local.port()) {
                listener.handshaking.remove(&id);
            }
            self.entries.remove(id);
        }
    }

    pub(super) fn listen(&mut self, port: u16, is_deferred: bool) -> io::Result<u16> {
        let port = self.select_port(port)?;
        self.listeners.insert(port, Listener { is_deferred, ..Listener::default() });
        Ok(port)
    }

    pub(super) fn poll_accept(
        &mut self,
        port: u16,
        context: &mut Context<'_>,
    ) -> Poll<ConnectionId> {
        let listener = self.listeners.get_mut(&port).expect("a port listens until it is dropped");
        let id = listener.accept_queue.pop_front();
        if id.is_none() {
            register_waker(&mut listener.wakers, context.waker());
        }
        id.map_or(Poll::Pending, Poll::Ready)
    }

    /// Stops listening on `port`, and resets the connections that were not accepted.
    pub(super) fn close_listener(&mut self, port: u16) {
        let Some(listener) = self.listeners.remove(&port) else { return };
        for id in listener.accept_queue.into_iter().chain(listener.handshaking) {
            let connection = self.get_connection(id);
            connection.owner = Owner::None;
            connection.abort(SocketError::new_stopped());
            self.schedule(id);
        }
    }
}
