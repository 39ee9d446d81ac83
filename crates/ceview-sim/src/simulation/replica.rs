//! One controller: a lagging copy of the mesh, and the production state machines that serve nodes.

mod interface;
mod relay;
mod reports;
mod socket;
mod tcp;

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use anyhow::{Result, ensure};
use ceview_model::NodeId;
use ceview_model::encoding::Encoding;
use ceview_node::DialFailure;
use ceview_proxy::Sealer;
use ceview_rollout::{Entry, Mesh, Notice, ReplicaId};
use ceview_session::{
    Batcher, CheckRequester, ChunkStore, FanOut, Health, Mailbox, ProxyDirectory, Redirects,
};
use ceview_tunnel::PrivateKey;
use ceview_tunnel::relay::RelayServer;
use rand::RngExt;

use self::interface::Interface;
pub use self::interface::{PacketCounts, PacketKind};
use self::reports::MergedReports;
pub use self::reports::ReportCounts;
pub(super) use self::socket::Origin;
use self::socket::{Socket, SocketId};
use super::cluster::{Cluster, Commit, Proposal};
use super::machine::Machine;
use super::network::{Datagram, Environment};
use super::underlay::{REPLICA_COUNT, format_controller_name};

/// The replica whose interface replicates the log.
const LEADER_INDEX: usize = 0;

pub(super) struct Replica {
    pub id: ReplicaId,
    pub mesh: Mesh,
    pub applied_count: usize,
    /// The machine has no power until this time.
    pub down_until_ms: u64,
    /// The process is stopped until this time, while its kernel accepts connections.
    pub paused_until_ms: u64,
    /// The replica serves its nodes, but applies and proposes nothing until this time.
    pub isolated_until_ms: u64,
    pub inbox: Vec<Datagram>,
    pub interface: Interface,
    /// The time from a commit until this replica applies it.
    pub lag_ms: u64,
    /// The shortest time from a proposal's departure until its commit.
    pub commit_delay_ms: u64,
    pub index: usize,
    batcher: Batcher<SocketId>,
    /// The batcher's commands, until the leader has them.
    proposals: Vec<Proposal>,
    redirects: Redirects,
    plans_redirects_at: Instant,
    pub proxies: ProxyDirectory,
    fan_out: FanOut,
    /// That of each node's newest connection.
    mailboxes: BTreeMap<NodeId, Arc<Mailbox>>,
    chunks: ChunkStore,
    is_detached: bool,
    pub check_requester: CheckRequester,
    pub reports: MergedReports,
    sealer: Sealer,
    relay: RelayServer,
    /// In the order of their IDs.
    sockets: Vec<Socket>,
    woken_sockets: (mpsc::Sender<SocketId>, mpsc::Receiver<SocketId>),
    next_socket_id: SocketId,
    notices: Vec<(NodeId, Notice)>,
}

fn expand_to_secret(replica: ReplicaId, number: u64) -> [u8; 32] {
    std::array::from_fn(|index| [replica.0, number][index / 8 % 2].to_le_bytes()[index % 8])
}

impl Replica {
    /// Returns what TLS exports for the next stream that this replica accepts.
    pub fn get_next_secret(&self) -> [u8; 32] {
        expand_to_secret(self.id, self.next_socket_id)
    }

    pub fn new(environment: &mut Environment, index: usize, lag_ms: u64) -> Self {
        let id = ReplicaId::new(&format_controller_name(index), environment.random.random());
        Self {
            id,
            mesh: Mesh::default(),
            applied_count: 0,
            down_until_ms: 0,
            paused_until_ms: 0,
            isolated_until_ms: 0,
            inbox: Vec::new(),
            index,
            lag_ms,
            interface: Interface::default(),
            commit_delay_ms: 0,
            proxies: ProxyDirectory::default(),
            fan_out: FanOut::new(environment.get_instant()),
            mailboxes: BTreeMap::new(),
            batcher: Batcher::new(id, environment.get_instant()),
            proposals: Vec::new(),
            check_requester: CheckRequester::new(id),
            redirects: Redirects::default(),
            plans_redirects_at: environment.get_instant(),
            relay: RelayServer::new(PrivateKey::from_bytes(environment.random.random())),
            chunks: ChunkStore::default(),
            reports: MergedReports::default(),
            sealer: Sealer::new(expand_to_secret(id, u64::MAX)),
            is_detached: false,
            sockets: Vec::new(),
            woken_sockets: mpsc::channel(),
            next_socket_id: 0,
            notices: Vec::new(),
        }
    }

    /// Loses everything but the mesh, which comes back from its snapshot format.
    pub fn crash(&mut self, environment: &mut Environment, down_until_ms: u64) -> Result<()> {
        self.sockets.iter_mut().for_each(Socket::discard_state);
        *self = Self {
            mesh: Mesh::decode(&self.mesh.encode())?,
            applied_count: self.applied_count,
            down_until_ms,
            // The sockets stay until their nodes notice the crash, so their IDs are still in use.
            sockets: std::mem::take(&mut self.sockets),
            next_socket_id: self.next_socket_id,
            ..Self::new(environment, self.index, self.lag_ms)
        };
        Ok(())
    }

    pub fn is_running(&self, now_ms: u64) -> bool {
        now_ms >= self.down_until_ms.max(self.paused_until_ms)
    }

    /// What the replica tells proxies.
    pub fn is_serving(&self) -> bool {
        self.batcher.health() != Health::Stalled && !self.is_detached
    }

    pub fn check_dial(&self, now_ms: u64) -> Result<(), DialFailure> {
        if now_ms < self.down_until_ms {
            Err(DialFailure::Unreachable)
        } else if now_ms < self.paused_until_ms {
            Err(DialFailure::HandshakeTimeout)
        } else if self.batcher.health() == Health::Stalled {
            Err(DialFailure::Refused)
        } else {
            Ok(())
        }
    }

    pub fn advance(
        &mut self,
        environment: &mut Environment,
        cluster: &mut Cluster,
        machines: &[Machine],
    ) -> Result<()> {
        let (now_ms, now) = (environment.now_ms, environment.get_instant());
        let has_leader = now_ms >= self.isolated_until_ms;
        if has_leader {
            self.apply_entries(cluster, now_ms, now)?;
        }
        if now >= self.plans_redirects_at {
            self.redirects = Redirects::new(self.id, &self.mesh);
            self.proxies.build_successor(&self.mesh).into_iter().for_each(|it| self.proxies = it);
            self.plans_redirects_at = now + Redirects::INTERVAL;
        }
        let read_index = (has_leader && cluster.has_quorum(now_ms)).then_some(cluster.log.len());
        self.is_detached = read_index.is_none();
        self.deliver_notices();
        self.fan_out.release_mailboxes(now);
        self.verify_reports(environment, machines);
        self.advance_sockets(environment, machines, read_index)?;
        self.batcher.set_format_version(self.mesh.format_version());
        self.batcher.set_acks_urgent(self.mesh.has_unenforced_change());
        self.batcher.record_queue_delay(self.fan_out.measure_delay(now));
        while let Some((batch_id, command)) = self.batcher.poll_command(now) {
            let byte_count = Encoding::V2.encode(&command).len();
            let delay_ms = self.interface.send_raft_message(byte_count, now_ms);
            let due_ms = environment.draw_due_time() + delay_ms + self.commit_delay_ms;
            let proposer = Some((self.id, batch_id));
            self.proposals.push(Proposal { due_ms, command, operation: None, proposer });
        }
        for proposal in self.proposals.extract_if(.., |_| has_leader) {
            cluster.propose(environment, proposal);
        }
        Ok(())
    }

    fn deliver_notices(&mut self) {
        for (node_id, notice) in self.notices.drain(..) {
            if let Some(mailbox) = self.mailboxes.get(&node_id) {
                self.fan_out.deliver_notice(mailbox, notice);
            }
        }
    }

    /// The leader sends `entry` to each follower, and a follower acknowledges it.
    fn send_raft_packets(&mut self, entry: &Entry, now_ms: u64) {
        let byte_count = match self.index {
            LEADER_INDEX => (REPLICA_COUNT - 1) * Encoding::V2.encode(&entry.command).len(),
            _ => 0,
        };
        self.interface.send_raft_message(byte_count, now_ms);
    }

    fn apply_entries(&mut self, cluster: &Cluster, now_ms: u64, now: Instant) -> Result<()> {
        while let Some(Commit { time_ms, entry, head, proposer }) =
            cluster.log.get(self.applied_count)
            && now_ms >= time_ms + self.lag_ms
        {
            let reply = self.mesh.apply(entry, &mut self.notices);
            ensure!(
                self.mesh.head() == *head,
                "P1: replicas diverge at log_index={}",
                self.applied_count
            );
            self.applied_count += 1;
            self.deliver_notices();
            if self.mesh.has_unfinished_step() {
                self.batcher.request_batch();
            }
            self.send_raft_packets(entry, now_ms);
            if let Some((_, batch_id)) = proposer.filter(|it| it.0 == self.id) {
                for (socket_id, outcome) in self.batcher.handle_commit(batch_id, reply, now) {
                    if let Some(socket) = self.sockets.iter_mut().find(|it| it.id == socket_id) {
                        socket.commit_outcome = Some(outcome);
                    }
                }
            }
        }
        Ok(())
    }
}
