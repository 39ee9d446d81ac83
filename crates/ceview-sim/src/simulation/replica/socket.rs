//! The controller's end of each simulated stream.

use anyhow::{Result, bail};
use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_model::{IdentityKey, InstanceId, NodeId};
use ceview_rollout::{Refusal, Report, SessionEnd};
use ceview_session::{
    BatchItem, CloseReason, Connection, Negotiation, NegotiationStep, OfflineTimer, ProxyDirectory,
    ReplicaStatus, Route, SendProgress,
};

use super::Replica;
use crate::Slot;
use crate::simulation::machine::Machine;
use crate::simulation::network::Environment;
use crate::simulation::stream::SharedStream;

pub(super) type SocketId = u64;

/// What the task of a negotiation waits for.
enum Wait {
    /// The replica has applied this many entries, once the leader has given the number.
    ReadIndex(Option<usize>),
    Commit,
    Message,
}

enum Phase {
    AwaitingHello(IdentityKey),
    Negotiating(Box<Negotiation>, Wait),
    Established(Box<Connection>),
    Closed(NodeId, OfflineTimer),
    /// The machine has restarted, and answers the next segment with a reset.
    Unknown,
    Ended,
}

pub(super) struct Socket {
    pub id: SocketId,
    pub commit_outcome: Option<Result<(), Refusal>>,
    slot: Slot,
    instance: InstanceId,
    route: Route,
    stream: SharedStream,
    phase: Phase,
    /// When a node that is not admitted yet is disconnected.
    deadline_ms: u64,
}

impl Socket {
    pub fn discard_state(&mut self) {
        self.phase = Phase::Unknown;
        self.stream.borrow_mut().to_node.discard_frames_in_transit();
    }

    fn get_node_id(&self) -> Option<NodeId> {
        match &self.phase {
            Phase::Established(connection) => Some(connection.node_id()),
            Phase::Closed(node_id, _) => Some(*node_id),
            _ => None,
        }
    }

    fn receive_message(&self) -> Result<Option<Option<NodeMessage>>> {
        self.stream.borrow_mut().to_controller.receive_message()
    }

    fn send_message(&self, environment: &mut Environment, message: &ControllerMessage) {
        self.stream.borrow_mut().to_node.send_message(environment, message);
    }

    fn close(&self, environment: &mut Environment) -> Phase {
        self.stream.borrow_mut().to_node.close(environment);
        Phase::Ended
    }

    fn read_send_progress(&self, environment: &Environment) -> Option<SendProgress> {
        let pipe = &self.stream.borrow().to_node;
        pipe.has_frames_in_transit().then(|| SendProgress {
            acknowledged_byte_count: pipe.arrived_byte_count,
            acknowledged_at: environment.to_instant(pipe.last_arrival_ms),
        })
    }
}

impl Replica {
    pub fn accept_stream(
        &mut self,
        machine: &Machine,
        tls_key: IdentityKey,
        stream: SharedStream,
        now_ms: u64,
    ) {
        self.next_socket_id += 1;
        self.sockets.push(Socket {
            id: self.next_socket_id,
            commit_outcome: None,
            slot: machine.slot,
            instance: machine.instance,
            route: Route {
                remote_address: machine.attachment.get_local_address(machine.slot).ip(),
                proxy: None,
            },
            stream,
            phase: Phase::AwaitingHello(tls_key),
            deadline_ms: now_ms + Negotiation::HELLO_TIMEOUT.as_millis() as u64,
        });
    }

    /// `read_index` is the length of the log, if a linearizable read is possible.
    pub(super) fn advance_sockets(
        &mut self,
        environment: &mut Environment,
        machines: &[Machine],
        read_index: Option<usize>,
    ) -> Result<()> {
        let mut sockets = std::mem::take(&mut self.sockets);
        for index in 0..sockets.len() {
            let socket = &mut sockets[index];
            let machine = &machines[socket.slot];
            let is_from_clone = machine.instance != socket.instance;
            if is_from_clone || environment.now_ms >= machine.uplink_blocked_until_ms {
                socket
                    .stream
                    .borrow_mut()
                    .to_controller
                    .transmit_bytes(usize::MAX, environment.now_ms);
            }
            let (socket_id, previous_node_id) = (socket.id, socket.get_node_id());
            socket.phase = self.advance_socket(environment, socket, read_index)?;
            if let Some(node_id) = socket.get_node_id().filter(|_| previous_node_id.is_none()) {
                let is_superseded =
                    |it: &&mut Socket| it.id != socket_id && it.get_node_id() == Some(node_id);
                sockets
                    .iter_mut()
                    .filter(is_superseded)
                    .for_each(|it| it.phase = it.close(environment));
            }
        }
        sockets.retain(|socket| !matches!(socket.phase, Phase::Ended));
        self.sockets = sockets;
        self.notices.clear();
        Ok(())
    }

    fn advance_socket(
        &mut self,
        environment: &mut Environment,
        socket: &mut Socket,
        read_index: Option<usize>,
    ) -> Result<Phase> {
        let now_ms = environment.now_ms;
        Ok(match std::mem::replace(&mut socket.phase, Phase::Ended) {
            Phase::AwaitingHello(_) | Phase::Negotiating(..) if now_ms >= socket.deadline_ms => {
                socket.close(environment)
            }
            Phase::AwaitingHello(tls_key) => match socket.receive_message()?.flatten() {
                Some(hello) => {
                    socket.deadline_ms = now_ms + Negotiation::TIMEOUT.as_millis() as u64;
                    let negotiation =
                        Negotiation::new(hello, tls_key, socket.route, |_| true)?.into();
                    self.run_steps(environment, socket, negotiation, NegotiationStep::Admit)
                }
                None => Phase::AwaitingHello(tls_key),
            },
            Phase::Negotiating(mut negotiation, mut wait) => {
                let step = match &mut wait {
                    Wait::ReadIndex(index) => {
                        *index = index.or(read_index);
                        index.filter(|&it| it <= self.applied_count).map(|_| NegotiationStep::Admit)
                    }
                    Wait::Commit => {
                        socket.commit_outcome.take().map(|it| negotiation.handle_commit(it))
                    }
                    Wait::Message => (socket.receive_message()?.flatten())
                        .map(|message| negotiation.handle_message(message, |_| true))
                        .transpose()?,
                };
                match step {
                    Some(step) => self.run_steps(environment, socket, negotiation, step),
                    None => Phase::Negotiating(negotiation, wait),
                }
            }
            Phase::Established(mut connection) => {
                let result = self.exchange_messages(environment, socket, &mut connection);
                match result.map_err(anyhow::Error::downcast) {
                    Ok(true) => Phase::Established(connection),
                    Ok(false)
                    | Err(Ok(
                        CloseReason::Silence
                        | CloseReason::Stalled
                        | CloseReason::Session(SessionEnd::Readmit),
                    )) => {
                        socket.close(environment);
                        Phase::Closed(
                            connection.node_id(),
                            connection.close(environment.get_instant()),
                        )
                    }
                    Err(error) => bail!("slot={} broke the protocol: {error:?}", socket.slot),
                }
            }
            Phase::Closed(node_id, timer) => match timer.get_deadline(self.batcher.health()) {
                Some(deadline) if deadline <= environment.get_instant() => {
                    self.batcher.push_item(BatchItem::Report(node_id, Report::Offline), None);
                    Phase::Ended
                }
                _ => Phase::Closed(node_id, timer),
            },
            Phase::Unknown if socket.receive_message()?.is_some() => socket.close(environment),
            phase @ (Phase::Unknown | Phase::Ended) => phase,
        })
    }

    /// Runs `step` and its successors until one has to wait.
    fn run_steps(
        &mut self,
        environment: &mut Environment,
        socket: &Socket,
        mut negotiation: Box<Negotiation>,
        mut step: NegotiationStep,
    ) -> Phase {
        let wait = loop {
            match step {
                NegotiationStep::Admit => {
                    let admission = negotiation.request().admit(&self.mesh, self.id);
                    step = negotiation.handle_admission(admission, environment.get_instant());
                }
                NegotiationStep::CatchUp => break Wait::ReadIndex(None),
                NegotiationStep::Commit(item) => {
                    self.batcher.push_item(item, Some(socket.id));
                    break Wait::Commit;
                }
                NegotiationStep::Request(message) => {
                    socket.send_message(environment, &message);
                    break Wait::Message;
                }
                NegotiationStep::Reject(rejection) => {
                    socket.send_message(environment, &ControllerMessage::Reject(rejection));
                    return socket.close(environment);
                }
                NegotiationStep::Accept(mut connection) => {
                    self.dispatch_output(environment, socket, &mut connection);
                    return Phase::Established(connection);
                }
            }
        };
        Phase::Negotiating(negotiation, wait)
    }

    /// Returns false if the node has closed the stream.
    fn exchange_messages(
        &mut self,
        environment: &mut Environment,
        socket: &Socket,
        connection: &mut Connection,
    ) -> Result<bool> {
        let (node_id, now) = (connection.node_id(), environment.get_instant());
        let notices = self.notices.iter().filter(|notice| notice.0 == node_id);
        connection.handle_notices(notices.map(|notice| notice.1.clone()), None, now)?;
        let status = ReplicaStatus {
            head: self.mesh.head(),
            health: self.batcher.health(),
            is_detached: self.is_detached,
            proxies: &ProxyDirectory::default(),
        };
        loop {
            self.dispatch_output(environment, socket, connection);
            let Some(message) = socket.receive_message()? else { break };
            let Some(message) = message else { return Ok(false) };
            connection.handle_message(
                message,
                status,
                |_| true,
                || self.redirects.take_message(),
                now,
            )?;
        }
        if connection.poll_timeout() <= now {
            connection.handle_timeout(|| socket.read_send_progress(environment), now)?;
        }
        Ok(true)
    }

    fn dispatch_output(
        &mut self,
        environment: &mut Environment,
        socket: &Socket,
        connection: &mut Connection,
    ) {
        while let Some(message) = connection.poll_message(&self.chunks) {
            socket.send_message(environment, &message);
        }
        while let Some(report) = connection.poll_report(environment.get_instant()) {
            self.batcher.push_item(BatchItem::Report(connection.node_id(), report), None);
        }
    }
}
