//! The task that runs one node: it connects the pure [`Node`] to sockets, the disk and timers.

mod bulk;
mod commands;
mod control_events;
mod crypto;
mod diagnostics;
mod flow_log;
mod handover;
mod inbox;
mod interface;
mod packets;
mod port_queue;
mod receive;
mod report;
mod send_queues;

use std::cell::RefCell;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Instant;

use ceview_node::{Node, Now};
use ceview_tunnel::Output;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Sleep;

use self::bulk::BulkDetector;
use self::commands::Lookup;
use self::crypto::HandshakeJobs;
pub(crate) use self::diagnostics::DiagnosticCommand;
use self::handover::HandoverState;
pub(crate) use self::handover::{FreezeReply, FrozenNode, RetiredNode};
use self::inbox::Inbox;
pub(crate) use self::interface::InterfaceState;
use self::packets::DriverDrops;
pub(crate) use self::port_queue::PortQueue;
use self::receive::ReceiveState;
use self::send_queues::SendQueues;
use crate::clock::{read_clocks, read_now};
use crate::command::Command;
use crate::control::ControlSockets;
use crate::flow_file::FlowFile;
use crate::hooks::NodeEvent;
use crate::host::Durability;
use crate::host_state::HostState;
use crate::platform::{DatagramSocket, DiskWrite};
use crate::scheduler::{Events, Slot, Task};
use crate::store::{Mutation, WriteResult, flatten_reply};
use crate::udp::ReceiveBuffer;
use crate::wakers::{Source, Wakers};
use crate::{AgentError, NodeConfig, NodeState, PacketBatch};

/// A hub gets more consecutive turns and more jobs than a leaf, because more nodes wait for it.
const MIN_WEIGHT: usize = 2;
const MAX_WEIGHT: usize = 128;
const PEERS_PER_EXTRA_WEIGHT: usize = 64;

thread_local! {
    /// Empty between turns, so the nodes of a thread share them.
    static BUFFERS: RefCell<(Output, ReceiveBuffer)> = RefCell::new((Output::with_deferred_encryption(), ReceiveBuffer::default()));
}

/// What the handlers of one turn share.
struct TurnContext<'a> {
    now: Now,
    output: &'a mut Output,
    /// Outbound packets that the packet handler produced.
    replies: PacketBatch,
}

/// Ends a node whose runtime shuts down.
struct SlotGuard(Arc<Slot>);

impl Drop for SlotGuard {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// Reports the result once `task`, and with it each socket, has been dropped.
struct RunningNode {
    task: NodeTask,
    _exit_guard: oneshot::Sender<()>,
    result: Arc<OnceLock<Result<(), AgentError>>>,
}

impl Task for RunningNode {
    fn run_turn(&mut self, events: Events, queued_at: Instant) -> bool {
        if let Some(events) = self.task.poll_handover(events) {
            self.task.run_turn(events, queued_at);
            self.task.try_freeze();
        }
        if self.task.exit.is_some() {
            self.task.flush_flow_log();
        }
        self.task.exit.take().map(|result| self.result.set(result)).is_none()
    }

    fn get_weight(&self) -> u16 {
        self.task.get_weight() as u16
    }
}

pub struct NodeTask {
    node: Node,
    host: Arc<HostState>,
    config: NodeConfig,
    wakers: Wakers,
    socket: Arc<dyn DatagramSocket>,
    receive: ReceiveState,
    outbound_bulk: BulkDetector,
    /// Started by the first bulk transfer.
    send_queues: Option<Box<SendQueues>>,
    control: ControlSockets,
    inbox: Inbox,
    commands: mpsc::Receiver<Command>,
    port: Option<Box<PortQueue>>,
    state: watch::Sender<NodeState>,
    /// A copy of what `state` holds, which is cheaper to compare against.
    published: NodeState,
    timer: Pin<Box<Sleep>>,
    /// When `timer` fires, or `None` if it has fired.
    timer_deadline: Option<Instant>,
    write: Option<DiskWrite>,
    pub(crate) durability: Durability,
    flow_file: Option<Box<FlowFile>>,
    /// The end of the interval, while the data plane has flow records.
    flow_log_deadline: Option<Instant>,
    pub(crate) usage_file: Option<Box<crate::usage_file::UsageFile>>,
    probe_captures: Vec<crate::doctor::ProbeCapture>,
    pub(crate) diagnostics: diagnostics::Diagnostics,
    lookups: Vec<Lookup>,
    started_at: Instant,
    interface: Option<Box<InterfaceState>>,
    handshake_jobs: HandshakeJobs,
    drops: DriverDrops,
    is_connected: bool,
    /// The ack and the write of an update wait for a turn of `Source::Acks`.
    is_ack_deferred: bool,
    /// A peer said that this node is cut off, and no controller has answered since.
    has_cut_off_notice: bool,
    handover: Option<Box<HandoverState>>,
    shutdown_deadline: Option<Instant>,
    exit: Option<Result<(), AgentError>>,
}

impl NodeTask {
    pub fn new(
        node: Node,
        flow_file: Option<Box<FlowFile>>,
        host: Arc<HostState>,
        config: NodeConfig,
        socket: Box<dyn DatagramSocket>,
        commands: mpsc::Receiver<Command>,
        state: watch::Sender<NodeState>,
    ) -> Self {
        let now = Instant::now();
        let published = state.borrow().clone();
        Self {
            control: ControlSockets::new(host.dialer.clone(), &config),
            wakers: Wakers::new(host.scheduler.create_slot()),
            node,
            host,
            config,
            socket: socket.into(),
            receive: ReceiveState::default(),
            outbound_bulk: BulkDetector::default(),
            send_queues: None,
            inbox: Inbox::default(),
            commands,
            port: None,
            state,
            published,
            timer: Box::pin(tokio::time::sleep_until(now.into())),
            timer_deadline: Some(now),
            write: None,
            durability: Durability::Immediate,
            flow_file,
            flow_log_deadline: None,
            usage_file: None,
            probe_captures: Vec::new(),
            diagnostics: diagnostics::Diagnostics::default(),
            lookups: Vec::new(),
            started_at: now,
            interface: None,
            handshake_jobs: HandshakeJobs::default(),
            drops: DriverDrops::default(),
            is_connected: false,
            is_ack_deferred: false,
            has_cut_off_notice: false,
            handover: None,
            shutdown_deadline: None,
            exit: None,
        }
    }

    /// Runs the node until it is stopped or cannot continue, and closes its sockets.
    pub async fn run(self: Box<Self>) -> Result<(), AgentError> {
        if self.handover.is_some() {
            Box::pin(crate::reload::gate::IS_COMMITTED.cancelled()).await;
        }
        if let Some(view) = self.node.client().view() {
            self.notify_observer(NodeEvent::Restored { view });
        }
        let (slot, result) = (SlotGuard(self.wakers.slot.clone()), Arc::new(OnceLock::new()));
        let (_exit_guard, dropped) = oneshot::channel();
        slot.0.set_task(Box::new(RunningNode { task: *self, _exit_guard, result: result.clone() }));
        let _ = dropped.await;
        result.get().cloned().expect("a node is dropped early only with this future")
    }

    fn get_weight(&self) -> usize {
        let peer_count = self.node.client().view().map_or(0, |view| view.peers.len());
        (MIN_WEIGHT + peer_count / PEERS_PER_EXTRA_WEIGHT).min(MAX_WEIGHT)
    }

    /// Handles a bounded amount of work from each source in `events`.
    fn run_turn(&mut self, events: Events, queued_at: Instant) {
        BUFFERS.with_borrow_mut(|(output, receive_buffer)| {
            let turn =
                &mut TurnContext { now: read_now(), output, replies: PacketBatch::default() };
            let is_timer_due = Source::Timer.is_in(events) && self.poll_timer();
            if Source::Socket.is_in(events) || Source::Commands.is_in(events) || is_timer_due {
                self.node.set_scheduling_delay(turn.now.instant - queued_at);
            }
            self.is_ack_deferred &= !Source::Acks.is_in(events);
            if Source::Store.is_in(events) {
                self.poll_write_result(turn.now);
            }
            if Source::Control.is_in(events) || is_timer_due {
                self.poll_control(turn, Source::Control.is_in(events));
            }
            if Source::Transitions.is_in(events) {
                self.drain_inbox(turn);
            }
            if Source::Jobs.is_in(events) {
                self.take_decrypted_batches(turn);
            }
            if Source::Socket.is_in(events) && self.handover.is_none() {
                self.poll_socket(turn, receive_buffer);
            }
            if Source::Commands.is_in(events) {
                self.poll_commands(turn);
            }
            if is_timer_due {
                self.handle_timeout(turn);
            }
            self.poll_crypto(turn, events);
            self.finish_turn(turn);
        });
    }

    fn finish_turn(&mut self, turn: &mut TurnContext<'_>) {
        // Packets leave before any ack does, because they were filtered under earlier rules (R4).
        self.flush_output(turn);
        self.run_link_actions();
        // The answer to a heartbeat has a timeout, and a shutdown may end in this turn.
        let is_urgent = self.node.client().is_heartbeat_due() || self.shutdown_deadline.is_some();
        if !self.is_ack_deferred || is_urgent {
            self.start_write(turn.now);
            self.send_messages(turn.now);
        }
        self.schedule_crypto();
        if let Some(file) = &mut self.flow_file {
            let context = &mut self.wakers.get_context(Source::Store);
            file.poll_writes(context, &mut self.node, turn.now, turn.output);
            if !turn.output.is_empty() {
                self.flush_output(turn);
            }
        }
        if let Some(file) = &mut self.usage_file {
            let (context, is_stopping) =
                (&mut self.wakers.get_context(Source::Store), self.shutdown_deadline.is_some());
            file.poll_writes(context, &mut self.node, turn.now.instant, is_stopping);
        }
        if let Some(deadline) = self.shutdown_deadline {
            let is_complete = self.node.client().is_shutdown_complete()
                && self.write.is_none()
                && self.usage_file.as_ref().is_none_or(|file| file.is_closed())
                && self.flow_file.as_ref().is_none_or(|file| !file.is_writing());
            if is_complete || deadline <= turn.now.instant {
                self.exit = Some(Ok(()));
            }
        }
        self.poll_flow_log(turn.now.instant);
        self.arm_timer(turn.now);
    }

    fn handle_timeout(&mut self, turn: &mut TurnContext<'_>) {
        let had_error = self.node.client().get_error().is_some();
        self.node.handle_timeout(turn.now, turn.output);
        if let Some(error) = self.node.client().get_error().filter(|_| !had_error) {
            self.log_problem(error);
        }
        self.answer_lookups(turn.now);
    }

    /// Returns whether the timer has fired.
    fn poll_timer(&mut self) -> bool {
        let has_fired =
            self.timer.as_mut().poll(&mut self.wakers.get_context(Source::Timer)).is_ready();
        if has_fired {
            self.timer_deadline = None;
        }
        has_fired
    }

    /// Moves the timer only to an earlier time. Most turns postpone a deadline, and one early
    /// wakeup is cheaper than a reset for each of them.
    fn arm_timer(&mut self, now: Now) {
        let deadlines = [
            self.node.poll_timeout(now),
            self.lookups.first().map(|lookup| lookup.deadline),
            self.shutdown_deadline,
            self.flow_log_deadline,
            self.port.as_ref().and_then(|port| port.poll_timeout(now.instant)),
        ];
        let Some(deadline) = deadlines.into_iter().flatten().min() else { return };
        if self.timer_deadline.is_none_or(|armed| deadline < armed) {
            self.timer_deadline = Some(deadline);
            self.timer.as_mut().reset(deadline.into());
            if self.timer.as_mut().poll(&mut self.wakers.get_context(Source::Timer)).is_ready() {
                self.wakers.mark_ready(Source::Timer);
            }
        }
    }

    fn start_write(&mut self, now: Now) {
        if self.durability == Durability::AfterLease
            && self.node.client().get_lease_expiry(now.boot_ms).is_some()
        {
            self.durability = Durability::Immediate;
            self.node.request_full_write();
        }
        let is_due = self.node.client().is_write_due(now.boot_ms);
        let Some(write) = is_due.then(|| self.node.poll_write(read_clocks())).flatten() else {
            return;
        };
        if self.durability != Durability::Immediate {
            self.handle_write_result(Ok(()), now);
            return self.wakers.mark_ready(Source::Store);
        }
        let mutation = Mutation { name: self.config.name.clone(), write, is_reset: false };
        let host = self.host.clone();
        let commit = async move { flatten_reply(host.store.submit_write(mutation).await) };
        let mut write = self.config.platform.schedule_write(Box::pin(commit));
        match write.as_mut().poll(&mut self.wakers.get_context(Source::Store)) {
            Poll::Ready(result) => {
                self.handle_write_result(result, now);
                self.wakers.mark_ready(Source::Store);
            }
            Poll::Pending => self.write = Some(write),
        }
    }

    fn poll_write_result(&mut self, now: Now) {
        if let Some(write) = &mut self.write
            && let Poll::Ready(result) =
                write.as_mut().poll(&mut self.wakers.get_context(Source::Store))
        {
            self.write = None;
            self.handle_write_result(result, now);
        }
    }

    fn handle_write_result(&mut self, result: WriteResult, now: Now) {
        let previous_head = self.node.client().persisted_head();
        if let Err(cause) = &result
            && self.node.client().get_error() != Some(cause)
        {
            self.log_problem(cause);
        }
        self.node.handle_write_result(result, now);
        self.check_range_storage();
        if let Some(head) =
            self.node.client().persisted_head().filter(|&head| previous_head != Some(head))
        {
            self.notify_observer(NodeEvent::Persisted(head));
        }
    }

    /// Publishes the node's addresses and forwarding state if they changed.
    fn publish_state(&mut self, now: Now) {
        let client = self.node.client();
        let local = client.view().map(|view| &view.local);
        let addresses = local.map(|local| local.addresses);
        let forwarding = client.check_forwarding(now.boot_ms);
        let expiry = client.get_lease_expiry(now.boot_ms).filter(|_| forwarding.is_ok());
        let is_new_period = self.published.lease.update_expiry(expiry, now.boot_ms);
        let (epoch, published) = (client.view().map(|view| view.head.epoch), &self.published);
        if !is_new_period
            && (epoch, addresses, forwarding)
                == (published.epoch, published.addresses, published.forwarding)
        {
            return;
        }
        if forwarding != self.published.forwarding {
            self.notify_observer(NodeEvent::Forwarding(forwarding));
        }
        let (node_id, lease) = (local.map(|local| local.id), self.published.lease.clone());
        self.published = NodeState { node_id, epoch, addresses, forwarding, lease, exit: None };
        self.state.send_replace(self.published.clone());
        self.answer_lookups(now);
    }

    fn notify_observer(&self, event: NodeEvent<'_>) {
        if let Some(observer) = &self.config.hooks.observer {
            observer.observe(event);
        }
    }

    fn log_problem(&self, problem: &str) {
        if self.host.should_warn() {
            tracing::warn!(name = %self.config.name, "{problem}");
        } else {
            tracing::debug!(name = %self.config.name, "{problem}");
        }
    }
}
