//! Flow records that a node leaves with its peers while its own disk stores none.
//!
//! A ticket is a record under a MAC that only its issuer can compute. A plain direction would not do:
//! a peer could then claim that its packets are replies, and reach any port of the issuer.

use std::time::{Duration, Instant};

use ceview_model::{NodeId, NodeView};
use ceview_wireguard::PrivateKey;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::record::{EncodedFlow, FlowClock, FlowRecord};
use super::store::Header;
use super::tcp::ESTABLISHED_TIMEOUT;
use crate::HashMap;

const MAC_SIZE: usize = 16;
/// Exceeds the size of any record with its MAC.
const MAX_TICKET_SIZE: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ticket {
    /// A later ticket replaces one with the same key.
    pub key: u64,
    /// How long the holder keeps the ticket. 0 removes it.
    pub lifetime_s: u32,
    /// Opaque to the holder.
    pub contents: Vec<u8>,
}

/// Issues and verifies the tickets of one node in one boot and epoch.
pub(crate) struct TicketKey {
    secret: Zeroizing<[u8; 32]>,
    clock: FlowClock,
}

impl TicketKey {
    pub fn derive_from(private_key: &PrivateKey, clock: FlowClock) -> Option<Self> {
        // An agreement with the own public key yields a secret that no other node can compute.
        let secret =
            private_key.derive_shared_key(private_key.public_key(), "ceview flow ticket v1");
        Some(Self { secret: secret?, clock })
    }

    /// Returns the scope in which the tickets of the owner of `view` are valid.
    pub fn get_header(&self, view: &NodeView) -> Header {
        Header::new(view, self.clock)
    }

    fn compute_mac(
        &self,
        header: &Header,
        peer_id: NodeId,
        data: &impl Serialize,
    ) -> [u8; MAC_SIZE] {
        let input = (header, peer_id, data);
        let bytes = postcard::to_vec(&input).expect("a vector takes any write");
        let hash = blake3::keyed_hash(&self.secret, &bytes);
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    pub fn issue_ticket(
        &self,
        header: &Header,
        peer_id: NodeId,
        record: FlowRecord,
        now: Instant,
    ) -> Ticket {
        let key = self.compute_mac(header, peer_id, &("key", record.get_key()));
        let lifetime = record.flow.expires_at.saturating_duration_since(now);
        let flow = record.encode(self.clock);
        let mac = self.compute_mac(header, peer_id, &("flow", &flow));
        Ticket {
            key: u128::from_le_bytes(key) as u64,
            lifetime_s: lifetime.as_secs() as u32,
            contents: postcard::to_vec(&(mac, flow)).expect("a vector takes any write"),
        }
    }

    /// Returns the flow of a ticket that this node has issued to `peer_id`, unless it has expired.
    pub fn verify_ticket(
        &self,
        header: &Header,
        peer_id: NodeId,
        contents: &[u8],
        now: Instant,
    ) -> Option<FlowRecord> {
        let (mac, flow): ([u8; MAC_SIZE], EncodedFlow) = postcard::from_bytes(contents).ok()?;
        let is_authentic = self.compute_mac(header, peer_id, &("flow", &flow)).ct_eq(&mac).into();
        Some(flow.decode(self.clock, now)).filter(|it| is_authentic && it.flow.expires_at > now)
    }
}

/// The tickets that this node keeps for one peer, by their key.
#[derive(Default)]
pub(crate) struct HeldTickets(HashMap<u64, (Vec<u8>, Instant)>);

impl HeldTickets {
    /// Keeps at most `max_count` tickets. A full table gives up the one that would expire first.
    pub fn insert_ticket(&mut self, ticket: Ticket, max_count: usize, now: Instant) {
        self.0.remove(&ticket.key);
        if ticket.lifetime_s == 0 || ticket.contents.len() > MAX_TICKET_SIZE {
            return;
        }
        if self.0.len() >= max_count
            && let Some((&key, _)) = self.0.iter().min_by_key(|(_, (_, expires_at))| *expires_at)
        {
            self.0.remove(&key);
        }
        let lifetime = Duration::from_secs(ticket.lifetime_s.into()).min(ESTABLISHED_TIMEOUT);
        self.0.insert(ticket.key, (ticket.contents, now + lifetime));
    }

    pub fn iter_contents(&self, now: Instant) -> impl Iterator<Item = &[u8]> {
        self.0.values().filter(move |(_, expires_at)| *expires_at > now).map(|it| &it.0[..])
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::UDP;

    use super::super::flow::{Flow, FlowPorts};
    use super::super::{AddressPair, Direction, FlowAddresses};
    use super::*;

    #[test]
    fn ticket_that_another_key_signed_or_a_peer_altered_is_refused() {
        let (now, peer_id) = (Instant::now(), NodeId(1));
        let clock = FlowClock { boot_id: 1, instant: now, monotonic_time: Duration::ZERO };
        let header = Header { format_version: 3, boot_id: [1; 16], epoch: 0, node_id: NodeId(0) };
        let [key, other_key] = [[1; 32], [2; 32]]
            .map(|bytes| TicketKey::derive_from(&PrivateKey::from_bytes(bytes), clock).unwrap());
        let wire = AddressPair { local: [10, 0, 0, 1].into(), remote: [10, 0, 0, 2].into() };
        let mut flow =
            Flow::new(now, Direction::Outbound, FlowAddresses { application: wire, wire });
        flow.expires_at += Duration::from_secs(180);
        let ports = FlowPorts { protocol: UDP, local_port: 40_000, remote_port: 22 };
        let record = FlowRecord { ports, wire_remote_port: None, flow };
        let contents = key.issue_ticket(&header, peer_id, record, now).contents;

        assert!(key.verify_ticket(&header, peer_id, &contents, now).is_some());
        assert!(key.verify_ticket(&header, NodeId(2), &contents, now).is_none());
        assert!(other_key.verify_ticket(&header, peer_id, &contents, now).is_none());
        for index in 0..contents.len() {
            let mut altered = contents.clone();
            altered[index] ^= 1;
            assert!(key.verify_ticket(&header, peer_id, &altered, now).is_none(), "index={index}");
        }
    }
}
