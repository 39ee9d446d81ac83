//! One controller: a lagging copy of the mesh, and the production admission and session logic on
//! its connections.

use std::cell::RefCell;
use std::rc::Rc;

use anyhow::{Result, bail, ensure};
use ceview_model::control::{ControllerMessage, NodeMessage, Rejection};
use ceview_model::{IdentityKey, NodeId};
use ceview_rollout::{
    Admission, AdmissionRequest, Command, Enrollment, Mesh, Notice, ReplicaId, Report, Session,
    SessionEnd, SessionOutput,
};

use super::HEARTBEAT_TIMEOUT_MS;
use super::cluster::{Cluster, Commit, Proposal};
use super::machine::Machine;
use super::network::{Environment, Stream};
use crate::Slot;

const MAX_BATCH_INTERVAL_MS: u64 = 500;
const MAX_ROUND_COUNT: u8 = 5;

enum Phase {
    AwaitingHello(IdentityKey),
    /// Asks for admission once this many batches have been applied.
    Admitting(AdmissionRequest, u64),
    AwaitingResync(AdmissionRequest, NodeId, u32),
    Established(Session),
    /// The node is reported offline unless it returns within its heartbeat timeout.
    Closed(Option<NodeId>),
}

struct Connection {
    slot: Slot,
    stream: Rc<RefCell<Stream>>,
    phase: Phase,
    last_heard_ms: u64,
    round_count: u8,
}

/// The reports and enrollments on their way into the log, with one batch in flight.
#[derive(Default)]
struct Batcher {
    reports: Vec<(NodeId, Report)>,
    enrollments: Vec<Enrollment>,
    proposed_count: u64,
    applied_count: u64,
    proposed_at_ms: u64,
}

pub(super) struct Replica {
    pub id: ReplicaId,
    pub mesh: Mesh,
    pub applied_count: usize,
    /// The process is down until this time.
    pub down_until_ms: u64,
    /// The replica serves its nodes, but applies and proposes nothing until this time.
    pub isolated_until_ms: u64,
    lag_ms: u64,
    batcher: Batcher,
    connections: Vec<Connection>,
}

impl Replica {
    pub fn new(id: ReplicaId, lag_ms: u64) -> Self {
        let (mesh, batcher, connections) = Default::default();
        Self {
            id,
            mesh,
            applied_count: 0,
            down_until_ms: 0,
            isolated_until_ms: 0,
            lag_ms,
            batcher,
            connections,
        }
    }

    /// Loses everything but the mesh, which comes back from its snapshot format.
    pub fn crash(&mut self, id: ReplicaId, down_until_ms: u64) -> Result<()> {
        let mesh = Mesh::decode(&self.mesh.encode())?;
        *self = Self {
            mesh,
            applied_count: self.applied_count,
            down_until_ms,
            ..Self::new(id, self.lag_ms)
        };
        Ok(())
    }

    /// As in production, a replica turns nodes away while its batches do not commit.
    pub fn is_healthy(&self, now_ms: u64) -> bool {
        now_ms >= self.down_until_ms && now_ms < self.batcher.proposed_at_ms + HEARTBEAT_TIMEOUT_MS
    }

    pub fn accept(
        &mut self,
        slot: Slot,
        tls_key: IdentityKey,
        stream: Rc<RefCell<Stream>>,
        now_ms: u64,
    ) {
        let phase = Phase::AwaitingHello(tls_key);
        self.connections.push(Connection {
            slot,
            stream,
            phase,
            last_heard_ms: now_ms,
            round_count: 0,
        });
    }

    pub fn advance(
        &mut self,
        environment: &mut Environment,
        cluster: &mut Cluster,
        machines: &[Machine],
    ) -> Result<()> {
        let now_ms = environment.now_ms;
        if now_ms < self.down_until_ms {
            return Ok(());
        }
        let has_leader = now_ms >= self.isolated_until_ms;
        let notices = if has_leader { self.apply_entries(cluster, now_ms)? } else { Vec::new() };
        let mut connections = std::mem::take(&mut self.connections);
        for connection in &mut connections {
            self.deliver_notices(environment, connection, &notices);
        }
        for index in 0..connections.len() {
            let connection = &mut connections[index];
            if now_ms >= machines[connection.slot].uplink_blocked_until_ms {
                self.read_messages(environment, connection)?;
            }
            let is_linearizable = has_leader && cluster.has_quorum(now_ms);
            if let Some(node_id) =
                self.admit(environment, connection, is_linearizable.then_some(cluster))?
            {
                for (_, other) in connections.iter_mut().enumerate().filter(|it| it.0 != index) {
                    other.supersede(environment, node_id);
                }
            }
        }
        connections.retain_mut(|connection| self.check_silence(environment, connection));
        self.connections = connections;
        if has_leader {
            self.propose_batch(environment, cluster);
        }
        Ok(())
    }

    fn apply_entries(&mut self, cluster: &Cluster, now_ms: u64) -> Result<Vec<(NodeId, Notice)>> {
        let mut notices = Vec::new();
        while let Some(Commit { time_ms, entry, head, proposer }) =
            cluster.log.get(self.applied_count)
            && now_ms >= time_ms + self.lag_ms
        {
            self.mesh.apply(entry, &mut notices);
            ensure!(
                self.mesh.head() == *head,
                "P1: replicas diverge at log_index={}",
                self.applied_count
            );
            self.applied_count += 1;
            self.batcher.applied_count += u64::from(*proposer == Some(self.id));
        }
        Ok(notices)
    }

    fn propose_batch(&mut self, environment: &mut Environment, cluster: &mut Cluster) {
        let batcher = &mut self.batcher;
        let is_empty = batcher.reports.is_empty() && batcher.enrollments.is_empty();
        let is_due =
            !is_empty || environment.now_ms >= batcher.proposed_at_ms + MAX_BATCH_INTERVAL_MS;
        if !is_due || batcher.applied_count < batcher.proposed_count {
            return;
        }
        (batcher.proposed_count, batcher.proposed_at_ms) =
            (batcher.proposed_count + 1, environment.now_ms);
        let due_ms = environment.draw_due_time();
        let mut propose = |command, proposer| {
            cluster.propose(environment, Proposal { due_ms, command, operation: None, proposer })
        };
        if !batcher.enrollments.is_empty() {
            propose(Command::Enroll(std::mem::take(&mut batcher.enrollments)), None);
        }
        propose(
            Command::Reports {
                replica: self.id,
                sequence: batcher.proposed_count,
                reports: std::mem::take(&mut batcher.reports),
            },
            Some(self.id),
        );
    }

    fn deliver_notices(
        &mut self,
        environment: &mut Environment,
        connection: &mut Connection,
        notices: &[(NodeId, Notice)],
    ) {
        let Phase::Established(session) = &mut connection.phase else { return };
        let (node_id, mut output) = (session.node_id(), SessionOutput::default());
        let mut own = notices.iter().filter(|notice| notice.0 == node_id);
        match own.try_for_each(|(_, notice)| session.handle_notice(notice.clone(), &mut output)) {
            Ok(()) => self.dispatch_output(environment, connection, node_id, output),
            Err(_) => connection.close(environment),
        }
    }

    fn dispatch_output(
        &mut self,
        environment: &mut Environment,
        connection: &Connection,
        node_id: NodeId,
        output: SessionOutput,
    ) {
        output.messages.into_iter().for_each(|message| connection.send(environment, message));
        self.batcher.reports.extend(output.reports.into_iter().map(|report| (node_id, report)));
    }

    fn read_messages(
        &mut self,
        environment: &mut Environment,
        connection: &mut Connection,
    ) -> Result<()> {
        let (now_ms, stream) = (environment.now_ms, connection.stream.clone());
        let receive = || stream.borrow_mut().to_controller.receive(now_ms);
        while let Some(message) = receive() {
            let next_batch = self.batcher.proposed_count + 1;
            match (&mut connection.phase, message) {
                (Phase::Closed(_), _) => continue,
                (_, None) => connection.close(environment),
                (_, Some(NodeMessage::Heartbeat)) if !self.is_healthy(now_ms) => {
                    connection.close(environment)
                }
                (&mut Phase::AwaitingHello(tls_key), Some(NodeMessage::Hello(hello))) => {
                    connection.phase = Phase::Admitting(AdmissionRequest::new(*hello, tls_key), 0);
                }
                (
                    Phase::AwaitingResync(request, node_id, incarnation),
                    Some(NodeMessage::Resync(offer)),
                ) => {
                    self.batcher
                        .reports
                        .push((*node_id, request.handle_resync(*incarnation, offer.as_deref())));
                    connection.phase = Phase::Admitting(request.clone(), next_batch);
                }
                (Phase::Established(session), Some(message)) => {
                    let (node_id, mut output) = (session.node_id(), SessionOutput::default());
                    match session.handle_message(message, self.mesh.head(), &mut output) {
                        Ok(()) => self.dispatch_output(environment, connection, node_id, output),
                        Err(SessionEnd::Readmit) => connection.close(environment),
                        Err(error) => bail!("slot={} broke the protocol: {error}", connection.slot),
                    }
                }
                (_, Some(message)) => {
                    bail!("slot={} sent {message:?} out of order", connection.slot)
                }
            }
            connection.last_heard_ms = now_ms;
        }
        Ok(())
    }

    /// Runs one round of an admission, and returns the node if that starts its session. `leader` is
    /// set if a linearizable read is possible.
    fn admit(
        &mut self,
        environment: &mut Environment,
        connection: &mut Connection,
        leader: Option<&Cluster>,
    ) -> Result<Option<NodeId>> {
        let Phase::Admitting(request, batch_count) = &mut connection.phase else {
            return Ok(None);
        };
        if self.batcher.applied_count < *batch_count {
            return Ok(None);
        }
        let is_up_to_date = leader.is_some_and(|cluster| cluster.mesh.head() == self.mesh.head());
        match request.admit(&self.mesh, self.id) {
            Admission::Accept(session, output) => {
                let node_id = session.node_id();
                connection.phase = Phase::Established(session);
                self.dispatch_output(environment, connection, node_id, output);
                return Ok(Some(node_id));
            }
            Admission::Reject(_) | Admission::Resync { .. } if !is_up_to_date => return Ok(None),
            Admission::Reject(rejection) => connection.reject(environment, rejection),
            Admission::Enroll(_) if connection.round_count > 0 => {
                connection.reject(environment, Rejection::Enrollment("refused".into()))
            }
            _ if connection.round_count >= MAX_ROUND_COUNT => {
                connection.reject(environment, Rejection::Unavailable)
            }
            Admission::Enroll(enrollment) => {
                self.batcher.enrollments.push(enrollment);
                *batch_count = self.batcher.proposed_count + 1;
            }
            Admission::Resync { node_id, incarnation, message } => {
                connection.phase = Phase::AwaitingResync(request.clone(), node_id, incarnation);
                connection.send(environment, message);
            }
        }
        connection.round_count += 1;
        Ok(None)
    }

    /// Ends a silent connection, and returns whether to keep it.
    fn check_silence(
        &mut self,
        environment: &mut Environment,
        connection: &mut Connection,
    ) -> bool {
        if environment.now_ms < connection.last_heard_ms + HEARTBEAT_TIMEOUT_MS {
            return true;
        }
        connection.close(environment);
        if let Phase::Closed(Some(node_id)) = connection.phase {
            self.batcher.reports.push((node_id, Report::Offline));
        }
        false
    }
}

impl Connection {
    fn send(&self, environment: &mut Environment, message: ControllerMessage) {
        self.stream.borrow_mut().to_node.send(environment, Some(message));
    }

    fn reject(&mut self, environment: &mut Environment, rejection: Rejection) {
        self.send(environment, ControllerMessage::Reject(rejection));
        self.close(environment);
    }

    fn get_node_id(&self) -> Option<NodeId> {
        match &self.phase {
            Phase::Established(session) => Some(session.node_id()),
            Phase::Closed(node_id) => *node_id,
            _ => None,
        }
    }

    fn close(&mut self, environment: &mut Environment) {
        self.phase = Phase::Closed(self.get_node_id());
        self.stream.borrow_mut().to_node.send(environment, None);
    }

    fn supersede(&mut self, environment: &mut Environment, node_id: NodeId) {
        if self.get_node_id() == Some(node_id) {
            self.close(environment);
            self.phase = Phase::Closed(None);
        }
    }
}
