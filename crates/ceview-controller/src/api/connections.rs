//! Bounds the API's connections by evicting one for each that arrives beyond the limit, so that no
//! number of idle or slow clients can lock an operator out (`journal/connection-limits.md`).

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

struct Entry {
    owner: Owner,
    has_request: bool,
    /// The table's `sequence` at the accept, or at the latest start or end of a request.
    used_sequence: u64,
    eviction: CancellationToken,
}

#[derive(Default)]
struct Entries {
    by_id: HashMap<u64, Entry>,
    sequence: u64,
}

impl Entries {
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
    pub fn new(max_count: usize) -> Self {
        Self { entries: Arc::default(), max_count }
    }

    /// Registers a connection from `address`, and evicts another if the table is full.
    pub fn insert(&self, address: IpAddr) -> Arc<Connection> {
        let mut entries = self.entries.lock();
        if entries.by_id.len() >= self.max_count
            && let Some(victim) = entries.select_victim().and_then(|id| entries.by_id.remove(&id))
        {
            victim.eviction.cancel();
        }
        entries.sequence += 1;
        let (id, eviction) = (entries.sequence, CancellationToken::new());
        let entry = Entry {
            owner: Owner::from_address(address),
            has_request: false,
            used_sequence: id,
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

    fn update_entry(&self, update: impl FnOnce(&mut Entry)) {
        let Entries { by_id, sequence } = &mut *self.entries.lock();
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

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_COUNT: usize = 8;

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
    fn one_owner_evicts_only_its_own_connections() {
        for (prefix, token) in [("2001:db8::", None), ("2001:db8::", Some("leaky"))] {
            let table = ConnectionTable::new(MAX_COUNT);
            let others =
                [connect(&table, "192.0.2.1", None), connect(&table, "192.0.2.1", Some("admin"))];
            let flood: Vec<_> =
                (0..100).map(|index| connect(&table, &format!("{prefix}{index}"), token)).collect();
            assert_eq!((count_open(&others), count_open(&flood)), (2, MAX_COUNT - 2), "{token:?}");
        }
    }

    #[test]
    fn anonymous_clients_on_many_addresses_leave_half_of_the_table_to_tokens() {
        let table = ConnectionTable::new(MAX_COUNT);
        let operator: Vec<_> =
            (0..MAX_COUNT).map(|_| connect(&table, "192.0.2.1", Some("admin"))).collect();
        let _flood: Vec<_> =
            (0..100).map(|index| connect(&table, &format!("198.51.100.{index}"), None)).collect();
        assert_eq!(count_open(&operator), MAX_COUNT / 2);
    }

    #[test]
    fn a_request_in_progress_outlasts_newer_idle_connections_of_its_token() {
        let table = ConnectionTable::new(MAX_COUNT);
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
