//! The interface between a running node and its applications.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::task::Poll;

use ceview_model::control::PeerTarget;
use ceview_model::{Addresses, DeviceRoute, NodeId};
use ceview_node::{Node, Refusal, StopReason};
use smol_str::SmolStr;
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::apps::tun::{KernelSnapshot, LegacyLink, NodeSnapshot};
use crate::command::Command;
use crate::shared_lease::SharedLease;
use crate::task::{InterfaceState, PortQueue};
use crate::{AgentError, PacketPort, PacketSender, StatusReport, doctor};

const PORT_QUEUE_LENGTH: usize = 256;

/// The part of a node's state that applications follow. Rule changes do not touch it.
#[derive(Clone, Debug)]
pub struct NodeState {
    /// `None` until the node has a view.
    pub node_id: Option<NodeId>,
    /// The recovery epoch of the view. A restore can give `node_id` to another node.
    pub epoch: Option<u64>,
    /// Published before the first inbound packet to a new address.
    pub addresses: Option<Addresses>,
    pub forwarding: Result<(), StopReason>,
    /// The current or last period of `forwarding`.
    pub(crate) lease: SharedLease,
    /// Set when the node's task has ended.
    pub exit: Option<Result<(), AgentError>>,
}

/// A cheap reference to a running node. Dropping it leaves the node running.
#[derive(Clone)]
pub struct NodeHandle {
    pub(crate) name: Arc<SmolStr>,
    pub(crate) listen: SocketAddr,
    pub(crate) commands: mpsc::Sender<Command>,
    pub(crate) state: watch::Receiver<NodeState>,
}

impl NodeHandle {
    pub fn name(&self) -> &SmolStr {
        &self.name
    }

    /// Returns the bound address of the tunnel's UDP socket.
    pub fn listen_address(&self) -> SocketAddr {
        self.listen
    }

    pub fn get_state(&self) -> NodeState {
        self.state.borrow().clone()
    }

    pub fn watch_state(&self) -> watch::Receiver<NodeState> {
        self.state.clone()
    }

    /// Opens the node's packet port, which replaces any earlier one.
    pub async fn open_packet_port(&self) -> PacketPort {
        let (sender, receiver) = mpsc::channel(PORT_QUEUE_LENGTH);
        self.send_command(Command::OpenPort(Box::new(PortQueue::new(sender)))).await;
        PacketPort { sender: self.get_packet_sender(), receiver }
    }

    pub fn get_packet_sender(&self) -> PacketSender {
        PacketSender { commands: self.commands.clone() }
    }

    /// Returns the address to use for `target`, after peering with it if this is the first use.
    /// A name resolves to the address in use, and a valid address to itself.
    pub async fn resolve(&self, target: PeerTarget) -> Result<Ipv4Addr, Refusal> {
        let reply = self.request(|reply| Command::Resolve(target, reply)).await;
        reply.unwrap_or(Err(StopReason::ShutDown.into()))
    }

    /// Returns `None` also if the node has stopped.
    pub(crate) async fn find_node(&self, query: crate::node_query::NodeQuery) -> Option<NodeId> {
        self.request(|reply| Command::FindNode(query, reply)).await.ok()?
    }

    /// Runs `read` on the node's task. Returns `None` if the node has stopped, or the process drains.
    pub(crate) async fn read_node<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> Option<T> {
        let build_command = |reply: oneshot::Sender<T>| {
            Command::ReadNode(Box::new(move |node| drop(reply.send(read(node)))))
        };
        self.request(build_command).await.ok()
    }

    /// The node signals `update_request` whenever the kernel has to follow it.
    pub(crate) async fn attach_interface(
        &self,
        update_request: Arc<Notify>,
        inherited_ranges: BTreeSet<ipnet::Ipv4Net>,
        legacy_link: Option<Arc<LegacyLink>>,
    ) {
        let state = InterfaceState::new(update_request, inherited_ranges, legacy_link);
        self.send_command(Command::AttachInterface(Box::new(state))).await;
    }

    /// Returns `None` if the node has no view, or has stopped.
    pub(crate) async fn take_interface_snapshot(&self) -> Option<NodeSnapshot> {
        loop {
            if let Poll::Ready(snapshot) =
                self.request(Command::TakeInterfaceSnapshot).await.ok()?
            {
                return snapshot.map(|snapshot| *snapshot);
            }
        }
    }

    pub(crate) async fn finish_interface_update(
        &self,
        result: Result<Box<KernelSnapshot>, SmolStr>,
    ) {
        self.send_command(Command::FinishInterfaceUpdate(result)).await;
    }

    pub(crate) async fn set_former_exclusions(&self, prefixes: BTreeSet<ipnet::Ipv4Net>) {
        self.send_command(Command::SetFormerExclusions(prefixes)).await;
    }

    pub(crate) async fn receive_legacy_packets(&self, batch: crate::PacketBatch) {
        self.send_command(Command::ReceiveLegacyPackets(batch)).await;
    }

    pub(crate) async fn stop_with_error(&self, error: AgentError) {
        self.send_command(Command::Fail(Box::new(error))).await;
    }

    pub async fn get_status(&self) -> Result<StatusReport, AgentError> {
        self.request(Command::GetStatus).await
    }

    /// Returns OpenMetrics text, or `None` if the node has stopped.
    pub(crate) async fn render_metrics(&self) -> Option<String> {
        Some(self.request(Command::GetMetrics).await.ok()?.render_text())
    }

    /// Runs the checks of `ceview doctor`. `has_tun` adds those of the kernel interface.
    pub async fn run_checks(&self, has_tun: bool) -> Result<Vec<doctor::Check>, AgentError> {
        let subject = self.request(Command::GetDoctorSubject).await?;
        Ok(doctor::run_checks(self, &subject, has_tun, None).await)
    }

    /// Lets a node with [`crate::NodeConfig::waits_for_listeners`] forward.
    pub async fn set_listeners_bound(&self) {
        self.send_command(Command::SetListenersBound).await;
    }

    pub(crate) async fn set_gateway_report(&self, report: ceview_model::GatewayReport) {
        self.send_command(Command::SetGatewayReport(Box::new(report))).await;
    }

    /// See [`Node::import_udp_flows`].
    pub(crate) async fn import_udp_flows(
        &self,
        flows: ceview_tunnel::MirroredFlows,
        exported_at: std::time::Instant,
    ) {
        self.send_command(Command::ImportUdpFlows(Box::new((flows, exported_at)))).await;
    }

    /// See [`Node::set_device_route`].
    pub(crate) async fn set_device_route(&self, address: Ipv4Addr, route: DeviceRoute) {
        self.send_command(Command::SetDeviceRoute(address, route)).await;
    }

    /// See [`Node::set_local_endpoints`].
    pub(crate) async fn set_local_endpoints(
        &self,
        endpoints: Arc<std::collections::BTreeMap<NodeId, SocketAddr>>,
    ) {
        self.send_command(Command::SetLocalEndpoints(endpoints)).await;
    }

    pub(crate) async fn set_control_paused(&self, is_paused: bool) {
        self.send_command(Command::SetControlPaused(is_paused)).await;
    }

    pub(crate) async fn request_heartbeat(&self) {
        self.send_command(Command::RequestHeartbeat).await;
    }

    /// Makes the node check whether its address has changed. [`crate::watch_routes`] calls it.
    pub async fn handle_route_change(&self) {
        self.send_command(Command::HandleRouteChange).await;
    }

    /// Waits until the node has a view, and returns its addresses.
    pub async fn wait_until_enrolled(&self) -> Result<Addresses, AgentError> {
        self.wait_for_state(|state| state.addresses).await
    }

    /// Waits until the node's view belongs to the recovery epoch in `epoch`, which can change meanwhile.
    pub(crate) async fn wait_for_epoch(
        &self,
        mut epoch: watch::Receiver<u64>,
    ) -> Result<(), AgentError> {
        loop {
            let expected = Some(*epoch.borrow_and_update());
            let has_epoch = |state: &NodeState| (state.epoch == expected).then_some(());
            tokio::select! {
                biased;
                Ok(()) = epoch.changed() => {}
                result = self.wait_for_state(has_epoch) => return result,
            }
        }
    }

    pub async fn wait_until_forwarding(&self) -> Result<(), AgentError> {
        self.wait_for_state(|state| state.forwarding.ok()).await
    }

    /// Waits until the node's task has ended. The error says why it could not continue.
    pub async fn wait_until_stopped(&self) -> Result<(), AgentError> {
        self.wait_for_state(|state| state.exit.clone()).await?
    }

    /// Stops forwarding, releases the lease if a controller answers in time, and ends the node.
    pub async fn shut_down(&self) {
        self.send_command(Command::ShutDown).await;
        let _ = self.wait_until_stopped().await;
    }

    /// Ends the node at once, without releasing its lease.
    pub async fn crash(&self) {
        self.send_command(Command::Crash).await;
        let _ = self.wait_until_stopped().await;
    }

    /// A stopped node drops the command, and with it any reply channel.
    async fn send_command(&self, command: Command) {
        let _ = self.commands.send(command).await;
    }

    async fn request<T>(
        &self,
        build_command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Result<T, AgentError> {
        let (reply, receiver) = oneshot::channel();
        self.send_command(build_command(reply)).await;
        receiver.await.map_err(|_| self.get_exit_error())
    }

    async fn wait_for_state<T>(
        &self,
        select: impl Fn(&NodeState) -> Option<T>,
    ) -> Result<T, AgentError> {
        let mut state = self.state.clone();
        let is_final = |state: &NodeState| state.exit.is_some() || select(state).is_some();
        let value = state.wait_for(is_final).await.ok().and_then(|state| select(&state));
        value.ok_or_else(|| self.get_exit_error())
    }

    fn get_exit_error(&self) -> AgentError {
        let error = self.state.borrow().exit.clone().and_then(Result::err);
        error.unwrap_or_else(|| AgentError::Stopped { name: self.name().clone() })
    }
}
