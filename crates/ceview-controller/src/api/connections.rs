//! Bounds the API's connections, and the memory of their bodies, by evicting from whoever has the
//! most. No number of idle or slow clients can lock an operator out (`journal/connection-limits.md`).

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use ceview_rollout::TokenHash;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Whose share of the limit a connection counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Owner {
    /// The IPv4 address or IPv6 /64 of a client that has not presented a valid token.
    Network(IpAddr),
    Token(TokenHash),
}

impl Owner {
    fn from_address(address: IpAddr) -> Self {
        Self::Network(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }

    fn is_anonymous(self) -> bool {
        matches!(self, Self::Network(_))
    }
}

#[derive(Clone, Copy)]
pub enum BodyKind {
    Request,
    Response,
}

struct Entry {
    owner: Owner,
    has_request: bool,
    /// The table's `sequence` at the accept, or at the latest start or end of a request.
    used_sequence: u64,
    request_bytes: usize,
    response_bytes: usize,
    eviction: CancellationToken,
}

impl Entry {
    fn count_reserved_bytes(&self) -> usize {
        self.request_bytes + self.response_bytes
    }

    fn get_bytes_mut(&mut self, kind: BodyKind) -> &mut usize {
        match kind {
            BodyKind::Request => &mut self.request_bytes,
            BodyKind::Response => &mut self.response_bytes,
        }
    }
}

#[derive(Default)]
struct Entries {
    by_id: HashMap<u64, Entry>,
    sequence: u64,
    max_reserved_bytes: usize,
}

impl Entries {
    fn evict(&mut self, id: u64) {
        self.by_id.remove(&id).inspect(|victim| victim.eviction.cancel());
    }

    fn count_reserved_bytes(&self) -> usize {
        self.by_id.values().map(Entry::count_reserved_bytes).sum()
    }

    /// Chooses the connection that gives up its memory for `requester_id`: the least recently used
    /// one of the owner with the most. It yields only to an owner with less, or as a response to its
    /// own owner. Otherwise concurrent uploads would evict each other and none would finish.
    fn select_memory_victim(&self, requester_id: u64) -> Option<u64> {
        let mut totals = HashMap::<Owner, usize>::new();
        for entry in self.by_id.values() {
            *totals.entry(entry.owner).or_default() += entry.count_reserved_bytes();
        }
        let requester = self.by_id.get(&requester_id)?.owner;
        let candidates = self.by_id.iter().filter(|&(&id, entry)| {
            let has_more = totals[&entry.owner] > totals[&requester];
            let is_own_response = entry.owner == requester && entry.response_bytes > 0;
            id != requester_id && (is_own_response || has_more && entry.count_reserved_bytes() > 0)
        });
        let victim =
            candidates.min_by_key(|(_, it)| (Reverse(totals[&it.owner]), it.used_sequence));
        victim.map(|(&id, _)| id)
    }

    /// Chooses from the anonymous or the authenticated connections, whichever are more. Among
    /// those it prefers the owner with the most, then an idle one, then the least recently used.
    fn select_victim(&self) -> Option<u64> {
        let mut counts = HashMap::<Owner, usize>::new();
        self.by_id.values().for_each(|entry| *counts.entry(entry.owner).or_default() += 1);
        let anonymous_count = self.by_id.values().filter(|it| it.owner.is_anonymous()).count();
        let is_anonymous = anonymous_count * 2 >= self.by_id.len();
        let candidates =
            self.by_id.iter().filter(|(_, it)| it.owner.is_anonymous() == is_anonymous);
        let victim = candidates.min_by_key(|(_, entry)| {
            // Anyone can start a request, so only a token makes one count.
            let is_busy = entry.has_request && !is_anonymous;
            (Reverse(counts[&entry.owner]), is_busy, entry.used_sequence)
        });
        victim.map(|(&id, _)| id)
    }
}

pub struct ConnectionTable {
    entries: Arc<Mutex<Entries>>,
    max_count: usize,
}

impl ConnectionTable {
    pub fn new(max_count: usize, max_reserved_bytes: usize) -> Self {
        let entries = Entries { max_reserved_bytes, ..Entries::default() };
        Self { entries: Arc::new(Mutex::new(entries)), max_count }
    }

    /// Registers a connection from `address`, and evicts another if the table is full.
    pub fn insert(&self, address: IpAddr) -> Arc<Connection> {
        let mut entries = self.entries.lock();
        if entries.by_id.len() >= self.max_count
            && let Some(victim_id) = entries.select_victim()
        {
            entries.evict(victim_id);
        }
        entries.sequence += 1;
        let (id, eviction) = (entries.sequence, CancellationToken::new());
        let entry = Entry {
            owner: Owner::from_address(address),
            has_request: false,
            used_sequence: id,
            request_bytes: 0,
            response_bytes: 0,
            eviction: eviction.clone(),
        };
        entries.by_id.insert(id, entry);
        Arc::new(Connection { id, entries: self.entries.clone(), eviction })
    }
}

/// An entry of the table, which is removed when this is dropped.
pub struct Connection {
    id: u64,
    entries: Arc<Mutex<Entries>>,
    eviction: CancellationToken,
}

impl Connection {
    pub async fn wait_until_evicted(&self) {
        self.eviction.cancelled().await
    }

    pub fn set_token(&self, token_hash: TokenHash) {
        self.update_entry(|entry| entry.owner = Owner::Token(token_hash));
    }

    /// The connection counts as busy until the result is dropped.
    pub fn start_request(self: &Arc<Self>) -> RequestGuard {
        self.update_entry(|entry| entry.has_request = true);
        RequestGuard(self.clone())
    }

    /// Takes `byte_count` from the shared budget, and evicts other connections to free it. Returns
    /// `None` if none may be evicted. A body larger than the whole budget needs all of it.
    pub fn reserve_memory(
        self: &Arc<Self>,
        kind: BodyKind,
        byte_count: usize,
    ) -> Option<Reservation> {
        let mut entries = self.entries.lock();
        let byte_count = byte_count.min(entries.max_reserved_bytes);
        while entries.count_reserved_bytes() + byte_count > entries.max_reserved_bytes {
            let victim_id = entries.select_memory_victim(self.id)?;
            entries.evict(victim_id);
        }
        *entries.by_id.get_mut(&self.id)?.get_bytes_mut(kind) += byte_count;
        Some(Reservation { connection: self.clone(), kind, byte_count })
    }

    fn update_entry(&self, update: impl FnOnce(&mut Entry)) {
        let Entries { by_id, sequence, .. } = &mut *self.entries.lock();
        if let Some(entry) = by_id.get_mut(&self.id) {
            *sequence += 1;
            entry.used_sequence = *sequence;
            update(entry);
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.entries.lock().by_id.remove(&self.id);
    }
}

pub struct RequestGuard(Arc<Connection>);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.update_entry(|entry| entry.has_request = false);
    }
}

/// A part of the memory budget, which is returned when this is dropped.
pub struct Reservation {
    connection: Arc<Connection>,
    kind: BodyKind,
    byte_count: usize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.connection.update_entry(|entry| *entry.get_bytes_mut(self.kind) -= self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_COUNT: usize = 8;
    const MAX_BYTES: usize = 100;

    fn connect(table: &ConnectionTable, address: &str, token: Option<&str>) -> Arc<Connection> {
        let connection = table.insert(address.parse().unwrap());
        if let Some(token) = token {
            connection.set_token(TokenHash::from_secret(token.as_bytes()));
        }
        connection
    }

    fn count_open(connections: &[Arc<Connection>]) -> usize {
        connections.iter().filter(|connection| !connection.eviction.is_cancelled()).count()
    }

    #[test]
    fn unread_responses_are_evicted_from_the_token_that_holds_the_most() {
        let table = ConnectionTable::new(MAX_COUNT, MAX_BYTES);
        let connections = ["admin", "leaky", "leaky", "leaky", "admin"]
            .map(|token| connect(&table, "192.0.2.1", Some(token)));
        let _reservations =
            connections.each_ref().map(|it| it.reserve_memory(BodyKind::Response, 30).unwrap());
        assert_eq!(
            connections.map(|it| it.eviction.is_cancelled()),
            [false, true, true, false, false]
        );
    }

    #[test]
    fn an_upload_yields_only_to_a_token_that_holds_less() {
        let table = ConnectionTable::new(MAX_COUNT, MAX_BYTES);
        let [first, second, admin] =
            ["leaky", "leaky", "admin"].map(|token| connect(&table, "192.0.2.1", Some(token)));
        let _stalled = first.reserve_memory(BodyKind::Request, MAX_BYTES).unwrap();
        assert!(second.reserve_memory(BodyKind::Request, 1).is_none());
        assert!(admin.reserve_memory(BodyKind::Request, 1).is_some());
        assert!(first.eviction.is_cancelled());
        assert!(second.reserve_memory(BodyKind::Request, MAX_BYTES).is_some());
    }

    #[test]
    fn the_token_that_holds_the_most_evicts_no_response_of_another() {
        let table = ConnectionTable::new(MAX_COUNT, MAX_BYTES);
        let [admin, first, second] =
            ["admin", "leaky", "leaky"].map(|token| connect(&table, "192.0.2.1", Some(token)));
        let _download = admin.reserve_memory(BodyKind::Response, 10).unwrap();
        let _upload = first.reserve_memory(BodyKind::Request, 60).unwrap();
        for kind in [BodyKind::Request, BodyKind::Response] {
            assert!(second.reserve_memory(kind, 35).is_none());
        }
        assert!(!admin.eviction.is_cancelled());
    }

    #[test]
    fn one_owner_evicts_only_its_own_connections() {
        for (prefix, token) in [("2001:db8::", None), ("2001:db8::", Some("leaky"))] {
            let table = ConnectionTable::new(MAX_COUNT, MAX_BYTES);
            let others =
                [connect(&table, "192.0.2.1", None), connect(&table, "192.0.2.1", Some("admin"))];
            let flood: Vec<_> =
                (0..100).map(|index| connect(&table, &format!("{prefix}{index}"), token)).collect();
            assert_eq!((count_open(&others), count_open(&flood)), (2, MAX_COUNT - 2), "{token:?}");
        }
    }

    /// A known issue: until its token arrives, only the address identifies a connection.
    #[test]
    #[should_panic(expected = "the flood has evicted the operator")]
    fn a_flood_from_the_operators_address_evicts_no_connection_of_the_operator() {
        let table = ConnectionTable::new(MAX_COUNT, MAX_BYTES);
        let operator = connect(&table, "192.0.2.1", None);
        let _flood = [(); MAX_COUNT].map(|()| connect(&table, "192.0.2.1", None));
        assert!(!operator.eviction.is_cancelled(), "the flood has evicted the operator");
    }

    #[test]
    fn anonymous_clients_on_many_addresses_leave_half_of_the_table_to_tokens() {
        let table = ConnectionTable::new(MAX_COUNT, MAX_BYTES);
        let operator: Vec<_> =
            (0..MAX_COUNT).map(|_| connect(&table, "192.0.2.1", Some("admin"))).collect();
        let _flood: Vec<_> =
            (0..100).map(|index| connect(&table, &format!("198.51.100.{index}"), None)).collect();
        assert_eq!(count_open(&operator), MAX_COUNT / 2);
    }

    #[test]
    fn a_request_in_progress_outlasts_newer_idle_connections_of_its_token() {
        let table = ConnectionTable::new(MAX_COUNT, MAX_BYTES);
        let open_idle = || -> Vec<_> {
            (0..MAX_COUNT).map(|_| connect(&table, "192.0.2.1", Some("admin"))).collect()
        };
        let stream = connect(&table, "192.0.2.1", Some("admin"));
        let request = stream.start_request();
        let _first_batch = open_idle();
        assert!(!stream.eviction.is_cancelled());
        drop(request);
        let _second_batch = open_idle();
        assert!(stream.eviction.is_cancelled());
    }
}
