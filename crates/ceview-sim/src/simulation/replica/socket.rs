//! The controller's end of each simulated stream.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::task::{Wake, Waker};
use std::time::Instant;

use anyhow::{Result, bail};
use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_model::{Capability, IdentityKey, NodeId};
use ceview_proxy::{StreamId, Verdict};
use ceview_rollout::{Notice, Refusal, Report, SessionEnd};
use ceview_session::{
    BatchItem, CloseReason, Connection, Mailbox, MailboxClosed, Negotiation, NegotiationStep,
    OfflineTimer, ReplicaStatus, Route, SendProgress,
};

use super::tcp::TcpSender;
use super::{PacketKind, Replica};
use crate::Slot;
use crate::simulation::machine::Machine;
use crate::simulation::network::Environment;
use crate::simulation::stream::{RecordKind, SharedStream};

pub(super) type SocketId = u64;

/// Schedules a socket when its mailbox is released, so that sockets send in the fan-out's order.
struct SocketWaker(SocketId, mpsc::Sender<SocketId>);

impl Wake for SocketWaker {
    fn wake(self: Arc<Self>) {
        // A crash drops the receiver.
        let _ = self.1.send(self.0);
    }
}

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

/// The machine at the other end of a TCP connection: a node, or its proxy.
#[derive(Clone, Copy)]
pub(in crate::simulation) struct Origin {
    slot: Slot,
    is_from_clone: bool,
    pub route: Route,
    /// As a proxy, the machine supports short records.
    has_records: bool,
}

impl From<&Machine> for Origin {
    fn from(machine: &Machine) -> Self {
        let remote_address = machine.attachment.get_public_address(machine.slot).ip();
        Self {
            slot: machine.slot,
            is_from_clone: machine.is_clone(),
            route: Route { remote_address, proxy: None },
            has_records: machine.capabilities.contains(Capability::ShortRecords),
        }
    }
}

pub(super) struct Socket {
    pub id: SocketId,
    pub commit_outcome: Option<Result<(), Refusal>>,
    slot: Slot,
    is_from_clone: bool,
    route: Route,
    has_records: bool,
    /// The messages of verified reports, or `None` after an invalid one.
    reported: VecDeque<Option<NodeMessage>>,
    /// The connection has a delta to send.
    has_delta: bool,
    stream: SharedStream,
    sender: TcpSender,
    mailbox: Arc<Mailbox>,
    waker: Waker,
    phase: Phase,
    /// When a node that is not admitted yet is disconnected.
    deadline_ms: u64,
}

impl Socket {
    pub fn discard_state(&mut self) {
        (self.phase, self.sender) = (Phase::Unknown, TcpSender::default());
        self.stream.borrow_mut().to_node.discard_frames_in_transit();
    }

    /// Returns whether a step would do nothing.
    fn is_idle(&self, environment: &Environment) -> bool {
        matches!(&self.phase, Phase::Established(it) if environment.get_instant() < it.poll_timeout())
            && self.sender.is_idle()
            && self.reported.is_empty()
            && self.stream.borrow().to_controller.is_idle(environment.now_ms)
    }

    fn pass_notices(&mut self, connection: &mut Connection, now: Instant) -> Result<()> {
        let mut notices = Vec::new();
        let receipt_id = self.mailbox.take_notices(&mut notices)?;
        self.has_delta |= notices.iter().any(|it| matches!(it, Notice::Delta { .. }));
        Ok(connection.handle_notices(notices.into_iter(), receipt_id, now)?)
    }

    fn receive_message(&mut self) -> Result<Option<Option<NodeMessage>>> {
        match self.reported.pop_front() {
            None => self.stream.borrow_mut().to_controller.receive_message(),
            message => Ok(message),
        }
    }

    fn send_message(&mut self, message: &ControllerMessage) {
        self.sender.write_message(Some(message));
    }

    fn close(&mut self) -> Phase {
        self.sender.write_message(None);
        Phase::Ended
    }

    fn read_send_progress(&self, environment: &Environment) -> Option<SendProgress> {
        let pipe = &self.stream.borrow().to_node;
        let is_sending = pipe.has_frames_in_transit() || self.sender.has_unsent_frames();
        (is_sending && self.route.proxy.is_none()).then(|| SendProgress {
            acknowledged_byte_count: pipe.arrived_byte_count,
            acknowledged_at: environment.to_instant(pipe.last_arrival_ms),
        })
    }
}

impl Replica {
    /// Returns the stream's ID on its uplink, if it has one.
    pub fn accept_stream(
        &mut self,
        Origin { slot, is_from_clone, route, has_records }: Origin,
        tls_key: IdentityKey,
        stream: SharedStream,
        now_ms: u64,
    ) -> StreamId {
        self.next_socket_id += 1;
        self.sockets.push(Socket {
            id: self.next_socket_id,
            commit_outcome: None,
            slot,
            is_from_clone,
            route,
            has_records: has_records && route.proxy.is_some(),
            reported: VecDeque::new(),
            has_delta: false,
            waker: Arc::new(SocketWaker(self.next_socket_id, self.woken_sockets.0.clone())).into(),
            sender: TcpSender::default(),
            mailbox: Mailbox::new(route).into(),
            stream,
            phase: Phase::AwaitingHello(tls_key),
            deadline_ms: now_ms + Negotiation::HELLO_TIMEOUT.as_millis() as u64,
        });
        self.next_socket_id as StreamId
    }

    pub(super) fn verify_reports(&mut self, environment: &mut Environment, machines: &[Machine]) {
        let now_ms = environment.now_ms;
        let is_working = |slot: Slot| {
            now_ms >= machines[slot].uplink_blocked_until_ms
                && machines[slot].can_reach_replica(self.index, now_ms)
        };
        for (slot, merged) in self.reports.to_replica.take_items(now_ms, is_working) {
            let find_index = |sockets: &[Socket], id| {
                sockets.binary_search_by_key(&SocketId::from(id), |socket| socket.id).ok()
            };
            let verdict = merged.verify(|id, report| {
                match &self.sockets[find_index(&self.sockets, id)?].phase {
                    Phase::Established(connection) => connection.compute_report_mac(report),
                    _ => None,
                }
            });
            environment.trace(|| {
                format!("replica {} has {verdict:?} for {:?}", self.index, merged.stream_ids)
            });
            if verdict == Verdict::Split {
                self.reports.counts.split_count += 1;
                self.reports.to_proxies.push_item(slot, environment.draw_due_time(), merged.id);
                continue;
            }
            self.reports.counts.merged_count += u64::from(merged.stream_ids.len() > 1);
            for &id in &merged.stream_ids {
                let Some(index) = find_index(&self.sockets, id) else { continue };
                let Socket { phase: Phase::Established(connection), reported, .. } =
                    &mut self.sockets[index]
                else {
                    continue;
                };
                match verdict {
                    Verdict::Accept(report) => {
                        reported.extend(connection.accept_report(report).map(Some))
                    }
                    _ => reported.push_back(None),
                }
            }
        }
    }

    /// `read_index` is the length of the log, if a linearizable read is possible.
    pub(super) fn advance_sockets(
        &mut self,
        environment: &mut Environment,
        machines: &[Machine],
        read_index: Option<usize>,
    ) -> Result<()> {
        let mut sockets = std::mem::take(&mut self.sockets);
        let now_ms = environment.now_ms;
        let find_index = |id| sockets.binary_search_by_key(&id, |socket| socket.id).ok();
        let mut indexes = Vec::from_iter(self.woken_sockets.1.try_iter().filter_map(find_index));
        indexes.extend((0..sockets.len()).filter(|&index| !sockets[index].is_idle(environment)));
        for index in indexes {
            let socket = &mut sockets[index];
            let machine = &machines[socket.slot];
            let is_from_clone = socket.is_from_clone;
            let is_blocked = now_ms < machine.uplink_blocked_until_ms
                || !machine.can_reach_replica(self.index, now_ms);
            if is_from_clone || !is_blocked {
                let pipe = &mut socket.stream.borrow_mut().to_controller;
                let previous_byte_count = pipe.arrived_byte_count;
                pipe.transmit_bytes(usize::MAX, now_ms);
                if pipe.arrived_byte_count > previous_byte_count {
                    socket.sender.record_arrival(&mut self.interface, now_ms);
                }
            }
            socket.phase = self.advance_socket(environment, socket, read_index)?;
            if matches!(socket.phase, Phase::Established(_)) {
                socket.mailbox.poll_ready(&socket.waker);
            }
            let pipe = &mut socket.stream.borrow_mut().to_node;
            socket.sender.flush(environment, &mut self.interface, pipe);
        }
        sockets.retain(|it| !matches!(it.phase, Phase::Ended) || it.sender.has_unsent_frames());
        self.sockets = sockets;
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
                socket.close()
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
                let is_expected = |error: &anyhow::Error| {
                    use CloseReason::{Session, Silence, Stalled};
                    error.is::<MailboxClosed>()
                        || matches!(
                            error.downcast_ref(),
                            Some(Silence | Stalled | Session(SessionEnd::Readmit))
                        )
                };
                match result {
                    Ok(true) => Phase::Established(connection),
                    Err(error) if !is_expected(&error) => {
                        bail!("slot={} broke the protocol: {error:?}", socket.slot)
                    }
                    Ok(false) | Err(_) => {
                        socket.close();
                        socket.mailbox.close(MailboxClosed::Disconnected);
                        if connection.needs_check_after_close() {
                            self.check_requester.record_closed_session(
                                connection.node_id(),
                                environment.get_instant(),
                            );
                        }
                        Phase::Closed(
                            connection.node_id(),
                            connection.close(environment.get_instant()),
                        )
                    }
                }
            }
            Phase::Closed(..)
                if socket.mailbox.take_notices(&mut Vec::new())
                    == Err(MailboxClosed::Superseded) =>
            {
                Phase::Ended
            }
            Phase::Closed(node_id, timer) => match timer.get_deadline(self.batcher.health()) {
                Some(deadline) if deadline <= environment.get_instant() => {
                    self.batcher.push_item(BatchItem::Report(node_id, Report::Offline), None);
                    Phase::Ended
                }
                _ => Phase::Closed(node_id, timer),
            },
            Phase::Unknown if socket.receive_message()?.is_some() => socket.close(),
            phase @ (Phase::Unknown | Phase::Ended) => phase,
        })
    }

    /// Runs `step` and its successors until one has to wait.
    fn run_steps(
        &mut self,
        environment: &mut Environment,
        socket: &mut Socket,
        mut negotiation: Box<Negotiation>,
        mut step: NegotiationStep,
    ) -> Phase {
        let wait = loop {
            match step {
                NegotiationStep::Admit => {
                    let admission = negotiation.request().admit(&self.mesh, self.id);
                    step = negotiation.handle_admission(admission, environment.get_instant());
                }
                NegotiationStep::PrepareReplay => {
                    negotiation.prepare_replay(&self.mesh, self.id, &Default::default());
                    step = NegotiationStep::Admit;
                }
                NegotiationStep::CatchUp => break Wait::ReadIndex(None),
                NegotiationStep::Commit(item) => {
                    self.batcher.push_item(item, Some(socket.id));
                    break Wait::Commit;
                }
                NegotiationStep::Request(message) => {
                    socket.send_message(&message);
                    break Wait::Message;
                }
                NegotiationStep::Reject(rejection) => {
                    socket.send_message(&ControllerMessage::Reject(rejection));
                    return socket.close();
                }
                NegotiationStep::Accept(mut connection) => {
                    if connection
                        .enable_records(&socket.stream.borrow().secret, || socket.has_records)
                    {
                        socket.mailbox.enable_records();
                    }
                    let previous =
                        self.mailboxes.insert(connection.node_id(), socket.mailbox.clone());
                    previous.inspect(|mailbox| mailbox.close(MailboxClosed::Superseded));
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
        socket: &mut Socket,
        connection: &mut Connection,
    ) -> Result<bool> {
        let now = environment.get_instant();
        if socket.mailbox.is_ready() {
            socket.pass_notices(connection, now)?;
        }
        loop {
            self.dispatch_output(environment, socket, connection);
            let Some(message) = socket.receive_message()? else { break };
            let Some(message) = message else { return Ok(false) };
            let is_held = socket.mailbox.is_held();
            if message == NodeMessage::Heartbeat && !is_held {
                socket.pass_notices(connection, now)?;
            }
            let status = ReplicaStatus {
                head: (!is_held).then(|| self.mesh.head()),
                health: self.batcher.health(),
                is_detached: self.is_detached,
                proxies: &self.proxies,
            };
            let take_redirect = || self.redirects.take_message();
            connection.handle_message(message, status, |_| true, take_redirect, now)?;
        }
        if connection.poll_timeout() <= now {
            connection.handle_timeout(|| socket.read_send_progress(environment), now)?;
        }
        Ok(true)
    }

    fn dispatch_output(
        &mut self,
        environment: &mut Environment,
        socket: &mut Socket,
        connection: &mut Connection,
    ) {
        connection.take_receipt().into_iter().for_each(|it| self.fan_out.handle_receipt(it));
        let (record_kind, packet_kind) = match std::mem::take(&mut socket.has_delta) {
            true => (RecordKind::Update, PacketKind::Update),
            false => (RecordKind::Other, PacketKind::HeartbeatAnswer),
        };
        connection.send_record(&mut self.sealer, |sealed, tag| {
            socket.sender.write_frame(packet_kind, record_kind.encode_frame(&[&tag, sealed]));
            true
        });
        while let Some(message) = connection.poll_message(&self.chunks) {
            socket.send_message(&message);
        }
        while let Some(report) = connection.poll_report(environment.get_instant()) {
            self.batcher.push_item(BatchItem::Report(connection.node_id(), report), None);
        }
    }
}
