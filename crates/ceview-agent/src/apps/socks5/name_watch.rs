//! Notices when the name of a UDP flow's target goes to another node.

use std::io;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_model::control::PeerTarget;
use parking_lot::Mutex;

use crate::apps::Sockets;
use crate::apps::target::parse_target;
use crate::node_query::NodeQuery;

/// The time between two lookups of a name that the flow's peer has lost, which is the DNS server's TTL.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// The flow waits this long for a controller. The next lookup finds a peering that comes later.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) struct NameWatch<'a> {
    sockets: &'a Sockets,
    target: PeerTarget,
    /// `None` for a flow to the node itself.
    peer_id: Option<NodeId>,
    next_lookup_at: Mutex<Instant>,
}

impl<'a> NameWatch<'a> {
    /// Watches `host`, which has just resolved to `address`.
    pub async fn new(sockets: &'a Sockets, host: &str, address: Ipv4Addr) -> io::Result<Self> {
        let (target, peer_id) = (parse_target(host)?, sockets.find_peer(address).await);
        Ok(Self { sockets, target, peer_id, next_lookup_at: Mutex::new(Instant::now()) })
    }

    /// Returns `false` also for a name that no node has, because a rename ends no flow.
    pub async fn has_name_moved(&self) -> bool {
        let PeerTarget::Name(name) = &self.target else { return false };
        if Instant::now() < *self.next_lookup_at.lock() {
            return false;
        }
        let peer_id = self.peer_id;
        let query = NodeQuery::SameNameOwner { name: name.clone(), peer_id };
        if self.sockets.find_node(query).await.is_some() {
            return false;
        }
        let _ = tokio::time::timeout(LOOKUP_TIMEOUT, self.sockets.resolve(name)).await;
        *self.next_lookup_at.lock() = Instant::now() + LOOKUP_INTERVAL;
        let query = NodeQuery::OtherNameOwner { name: name.clone(), peer_id };
        self.sockets.find_node(query).await.is_some()
    }
}
