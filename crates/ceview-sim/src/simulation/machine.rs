//! One machine: the production `Node` with a simulated disk, clocks and sockets.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use ceview_model::control::{NodeMessage, PeerTarget, Rejection};
use ceview_model::{Generation, Head, InstanceId, LockId, NodeId, NodeView};
use ceview_node::{
    ClientConfig, ClientError, ClientEvent, ClockReading, ControlClient, Header, HeartbeatSettings,
    KeyPair, LinkConfig, Node, Now, SecretKeys, StoredNode, Write,
};
use ceview_tunnel::relay::Hop;
use ceview_tunnel::{Entropy, Event, Output, PeerStatus, PrivateKey};
use rand::RngExt;

use super::INITIAL_UNIX_MS;
use super::cluster::Cluster;
use super::control_sockets::ControlSockets;
use super::fences::Service;
use super::network::{Datagram, Environment};
use super::proxy::Servers;
use super::underlay::{Attachment, REPLICA_COUNT, describe_cluster, get_address_slot};
use crate::Slot;
use crate::operation::{create_proof, get_token_secret};
use crate::oracle::{RunningNode, check_projection};
use crate::policy::{format_name, get_initial_tag};

struct Process {
    node: Node,
    sockets: ControlSockets,
    /// The write in flight, its due time, and the head that it makes durable.
    write: Option<(Write, u64, Head)>,
    durable_head: Head,
}

/// Each `*_until_ms` field is a fault that lasts until that virtual time.
pub struct Machine {
    pub down_until_ms: u64,
    pub paused_until_ms: u64,
    pub uplink_blocked_until_ms: u64,
    pub downlink_blocked_until_ms: u64,
    /// Datagrams from this machine are lost.
    pub tunnel_egress_blocked_until_ms: u64,
    pub tunnel_ingress_blocked_until_ms: u64,
    pub disk_full_until_ms: u64,
    /// No write that starts before this time ends before it.
    pub disk_stalled_until_ms: u64,
    /// For each replica: control connections and check requests do not pass. This exempts nothing.
    pub replica_blocked_until_ms: [u64; REPLICA_COUNT],
    /// The machine skips its egress check.
    pub is_hostile: bool,
    /// Takes effect when the process starts.
    pub is_metered: bool,
    pub has_sparse_heartbeats: bool,
    /// What the node announces in each `Hello`.
    pub capabilities: ceview_model::Capabilities,
    pub attachment: Attachment,
    pub dial_count: u64,
    pub warning_count: u64,
    /// The last final answer of a controller, until the node is welcomed again.
    pub rejection: Option<Rejection>,
    /// The generations of each update that the node has applied: its first, and its last.
    pub applied_ranges: Vec<(Generation, Generation)>,
    pub snapshot_count: u32,
    pub disk: StoredNode,
    /// The wall clock at virtual time 0.
    pub unix_offset_ms: u64,

    /// The packets that the node's applications have sent or answered.
    pub sent_packet_count: u64,

    pub(super) instance: InstanceId,
    /// Identifies the running process among those of all machines.
    pub(super) process_number: u64,
    pub(super) service: Service,
    /// A copy of the disk runs on another machine until this time.
    pub(super) cloned_until_ms: u64,
    pub(super) token_secret: [u8; 32],
    /// Set on the node of a device, which a gateway enrolls under this name.
    pub(super) device_name: Option<smol_str::SmolStr>,
    pub(super) clock: ClockReading,

    pub(super) booted_at_ms: u64,
    /// The rate of the machine's clocks in thousandths.
    pub(super) clock_rate: u64,
    pub(super) inbox: Vec<Datagram>,
    pub(super) output: Output,
    /// The last time at which the node was locked out, which counts as a fault.
    locked_out_at_ms: u64,
    /// A full disk counts as a fault only once it has refused a write that the protocol waits for.
    write_blocked_until_ms: u64,
    /// When the node first applied an update or a snapshot after the end of a control fault.
    pub(super) resumed_at_ms: u64,
    pub slot: Slot,
    epoch: Instant,
    /// Until this time, only input makes the process do anything.
    wakeup_ms: u64,
    /// The last step had a datagram or a timer.
    has_data_plane_run: bool,
    process: Option<Process>,
}

impl Machine {
    pub(super) fn new(slot: Slot) -> Self {
        Self {
            down_until_ms: 0,
            paused_until_ms: 0,
            uplink_blocked_until_ms: 0,
            downlink_blocked_until_ms: 0,
            tunnel_egress_blocked_until_ms: 0,
            tunnel_ingress_blocked_until_ms: 0,
            disk_full_until_ms: 0,
            disk_stalled_until_ms: 0,
            replica_blocked_until_ms: Default::default(),
            is_hostile: false,
            is_metered: false,
            has_sparse_heartbeats: false,
            capabilities: ceview_model::Capabilities::SUPPORTED,
            attachment: Attachment::default(),
            dial_count: 0,
            warning_count: 0,
            rejection: None,
            applied_ranges: Vec::new(),
            snapshot_count: 0,
            disk: StoredNode::default(),
            sent_packet_count: 0,
            instance: InstanceId(1),
            process_number: 0,
            service: Service::default(),
            cloned_until_ms: 0,
            device_name: None,
            token_secret: get_token_secret(get_initial_tag(slot)),
            clock: ClockReading::default(),
            unix_offset_ms: INITIAL_UNIX_MS,
            booted_at_ms: 0,
            clock_rate: 1000,
            inbox: Vec::new(),
            output: Output::default(),
            locked_out_at_ms: 0,
            write_blocked_until_ms: 0,
            resumed_at_ms: 0,
            slot,
            // Only differences between instants matter, so this reading cannot affect a run.
            epoch: Instant::now(),
            wakeup_ms: 0,
            has_data_plane_run: false,
            process: None,
        }
    }

    pub fn get_client(&self) -> Option<&ControlClient> {
        self.process.as_ref().map(|process| process.node.client())
    }

    pub(super) fn get_node_mut(&mut self) -> Option<&mut Node> {
        self.process.as_mut().map(|process| &mut process.node)
    }

    pub fn get_link_error(&self) -> Option<&str> {
        self.process.as_ref()?.node.get_link_error()
    }

    /// Makes the request that an application's first use of `target` causes.
    pub fn request_peering(&mut self, target: PeerTarget) {
        self.process.iter_mut().for_each(|process| process.node.request_peering(target.clone()));
    }

    pub fn get_view(&self) -> Option<&NodeView> {
        self.get_client()?.view()
    }

    pub(super) fn get_peer_status(&self, peer_id: NodeId) -> Option<PeerStatus> {
        self.process.as_ref()?.node.data_plane()?.get_peer_status(peer_id, self.get_now().instant)
    }

    pub(super) fn get_running_node(&self) -> Option<RunningNode<'_>> {
        RunningNode::new(self.get_client()?, self.clock.boot_ms)
    }

    /// Returns whether a controller has told the node that only an operator can let it in again.
    pub(super) fn is_locked_out(&self) -> bool {
        matches!(
            self.rejection,
            Some(Rejection::UnknownKey | Rejection::Revoked | Rejection::Enrollment(_))
        )
    }

    pub fn block_control(&mut self, until_ms: u64) {
        (self.uplink_blocked_until_ms, self.downlink_blocked_until_ms) = (until_ms, until_ms);
    }

    pub fn block_tunnels(&mut self, until_ms: u64) {
        (self.tunnel_egress_blocked_until_ms, self.tunnel_ingress_blocked_until_ms) =
            (until_ms, until_ms);
    }

    /// Returns the time until which the process exchanges no control messages.
    pub(super) fn get_link_fault_end_ms(&self) -> u64 {
        let blocked_until_ms = self.uplink_blocked_until_ms.max(self.downlink_blocked_until_ms);
        blocked_until_ms.max(self.down_until_ms).max(self.paused_until_ms)
    }

    /// Returns the time until which a fault keeps the node from following the controllers.
    pub(super) fn get_control_fault_end_ms(&self) -> u64 {
        self.get_link_fault_end_ms()
            .max(self.write_blocked_until_ms)
            .max(self.locked_out_at_ms)
            .max(self.get_clone_fault_end_ms())
    }

    pub(super) fn get_tunnel_fault_end_ms(&self) -> u64 {
        let blocked_until_ms =
            self.tunnel_egress_blocked_until_ms.max(self.tunnel_ingress_blocked_until_ms);
        blocked_until_ms
            .max(self.down_until_ms)
            .max(self.paused_until_ms)
            .max(self.get_clone_fault_end_ms())
    }

    /// A clone that was switched off counts as connected for its heartbeat timeout.
    fn get_clone_fault_end_ms(&self) -> u64 {
        match self.cloned_until_ms {
            0 => 0,
            until_ms => until_ms + HeartbeatSettings::new(false).timeout.as_millis() as u64,
        }
    }

    /// Ends the process. A write in flight is durable or not.
    pub(super) fn crash(&mut self, environment: &mut Environment) {
        if let Some(Process { write: Some((write, ..)), .. }) = self.process.take()
            && environment.sample_bool(0.5)
        {
            self.disk.apply_write(write);
        }
        self.output.clear();
    }

    /// Stops forwarding and releases the lease. The process ends then, or at `down_until_ms`.
    pub(super) fn shut_down(&mut self) {
        self.process.iter_mut().for_each(|process| process.node.shut_down());
    }

    pub(super) fn update_clock(&mut self, now_ms: u64) {
        self.clock.boot_ms = (now_ms - self.booted_at_ms) * self.clock_rate / 1000;
        self.clock.unix_ms = self.unix_offset_ms + now_ms * self.clock_rate / 1000;
    }

    pub(super) fn get_now(&self) -> Now {
        let boot_ms = self.clock.boot_ms;
        Now { instant: self.epoch + Duration::from_millis(boot_ms), boot_ms }
    }

    /// Returns whether a step would do nothing, as of the last [`Self::schedule_wakeup`].
    pub(super) fn is_idle(&self, now_ms: u64) -> bool {
        let stream = self.process.as_ref().and_then(|process| process.sockets.stream.as_ref());
        now_ms < self.wakeup_ms
            && self.inbox.is_empty()
            && stream.is_some_and(|stream| stream.borrow().is_idle_at_node(now_ms))
    }

    pub(super) fn cancel_idle(&mut self) {
        self.wakeup_ms = 0;
    }

    pub(super) fn schedule_wakeup(&mut self, now_ms: u64) {
        let Some(Process { node, sockets, write, .. }) = &self.process else { return };
        // What a timer or a datagram causes is sent in the next step.
        let is_busy = self.has_data_plane_run || write.is_some() || sockets.is_dialing();
        let now = self.get_now();
        let delay = node.poll_timeout(now).map(|time| time.saturating_duration_since(now.instant));
        let delay_ms = delay.filter(|_| !is_busy).map_or(0, |delay| delay.as_millis() as u64);
        self.wakeup_ms = now_ms + delay_ms;
    }

    /// Hands the node a packet from an application.
    pub(super) fn send_packet(&mut self, packet: &[u8]) {
        let now = self.get_now();
        self.sent_packet_count += 1;
        if let Some(process) = &mut self.process {
            if self.is_hostile {
                #[expect(
                    clippy::disallowed_methods,
                    reason = "a hostile probe tests its receiver"
                )]
                process.node.handle_packet_ignoring_rules(packet, now, &mut self.output);
            } else {
                process.node.handle_packet(packet, now, &mut self.output);
            }
            process.node.reconcile(now, &mut self.output);
        }
    }

    pub(super) fn report_idle(&mut self, peer: ceview_model::NodeId) {
        let now = self.get_now();
        if let Some(process) = &mut self.process {
            self.output.events.push(Event::PeersIdle(vec![peer]));
            process.node.reconcile(now, &mut self.output);
        }
    }

    pub(super) fn reset_connection(&mut self, environment: &mut Environment) {
        let streams = self.process.iter().flat_map(|process| &process.sockets.stream);
        streams.for_each(|stream| stream.borrow_mut().reset(environment));
    }

    /// Returns the index of the replica to which the node is connected.
    pub fn get_replica_index(&self) -> Option<usize> {
        let remote = self.process.as_ref()?.node.get_controller_address()?;
        (0..).find(|&index| self.attachment.family.get_controller_address(index) == remote)
    }

    /// Returns the slot of the proxy that carries the node's connection.
    pub fn get_proxy_slot(&self) -> Option<Slot> {
        Some(get_address_slot(self.process.as_ref()?.node.get_proxy()?.address))
    }

    /// Returns whether `has_sparse_heartbeats` applies to the open connection.
    pub fn is_skipping_heartbeats(&self) -> bool {
        let proxy = self.process.as_ref().and_then(|process| process.node.get_proxy());
        self.is_metered && self.has_sparse_heartbeats && proxy.is_some_and(|it| !it.is_local)
    }

    /// Returns whether the machine's own link is what delays a message from its controller.
    pub(super) fn is_downlink_saturated(&self) -> bool {
        let sockets = self.process.as_ref().map(|process| &process.sockets);
        let direct =
            sockets.and_then(|it| it.stream.as_ref().filter(|_| it.replica_index.is_some()));
        direct.is_some_and(|stream| stream.borrow().to_node.has_partial_frame())
    }

    pub(super) fn is_proxy_enabled(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.sockets.is_proxy_enabled)
    }

    pub(super) fn can_reach_replica(&self, index: usize, now_ms: u64) -> bool {
        now_ms >= self.replica_blocked_until_ms[index]
    }

    /// Runs the data plane, and leaves its datagrams and packets in `output`.
    pub(super) fn advance_data_plane(&mut self, now_ms: u64) {
        let now = self.get_now();
        self.has_data_plane_run = !self.inbox.is_empty();
        let datagrams = self.inbox.extract_if(.., |datagram| datagram.due_ms <= now_ms);
        let Some(Process { node, .. }) = &mut self.process else { return datagrams.for_each(drop) };
        for datagram in datagrams {
            let (bytes, output) = (&datagram.bytes, &mut self.output);
            match datagram.source {
                Hop::Udp(source) => node.handle_datagram(source, bytes, now, output),
                Hop::Tls(relay) => node.handle_stream_frame(relay, bytes, now, output),
            }
        }
        if node.poll_timeout(now).is_some_and(|deadline| deadline <= now.instant) {
            self.has_data_plane_run = true;
            node.handle_timeout(now, &mut self.output);
        }
        while node.has_handshake_work() {
            node.step_handshake(now, &mut self.output);
        }
        node.reconcile(now, &mut self.output);
    }

    /// Runs the control connection and the disk. `output` must be empty.
    pub(super) fn advance_control(
        &mut self,
        environment: &mut Environment,
        cluster: &Cluster,
        servers: &mut Servers,
        step_ms: u64,
    ) -> Result<()> {
        let mut process = match self.process.take() {
            Some(process) => process,
            None if environment.now_ms < self.down_until_ms => return Ok(()),
            None => self.start_process(environment)?,
        };
        // A duplicate backs off, so it returns later than a node after any other fault.
        if self.is_locked_out() || self.rejection == Some(Rejection::Duplicate) {
            self.locked_out_at_ms = environment.now_ms;
        }
        process.sockets.run_actions(environment, self, &mut process.node);
        if let Some(stream) = &process.sockets.stream
            && environment.now_ms >= self.downlink_blocked_until_ms
            && process
                .sockets
                .replica_index
                .is_none_or(|it| self.can_reach_replica(it, environment.now_ms))
        {
            let rate = self.attachment.downlink_bytes_per_second;
            let max_byte_count = rate.map_or(usize::MAX, |rate| (rate * step_ms / 1000) as usize);
            stream.borrow_mut().to_node.transmit_bytes(max_byte_count, environment.now_ms);
            self.read_messages(environment, cluster, &mut process)?;
        }
        process.sockets.run_actions(environment, self, &mut process.node);
        self.advance_disk(environment, &mut process);
        process.node.reconcile(self.get_now(), &mut self.output);
        process.sockets.advance_dial(environment, self, &mut process.node, servers);
        self.write_messages(environment, &mut process)?;
        let client = process.node.client();
        let is_stopping =
            client.check_forwarding(self.clock.boot_ms) == Err(ceview_node::StopReason::ShutDown);
        let has_exited = client.is_shutdown_complete()
            || (is_stopping && environment.now_ms >= self.down_until_ms);
        self.process = Some(process);
        if has_exited {
            self.crash(environment);
        }
        Ok(())
    }

    fn start_process(&mut self, environment: &mut Environment) -> Result<Process> {
        environment.trace(|| format!("n{} starts", self.slot));
        let config = ClientConfig {
            name: self.device_name.clone().unwrap_or_else(|| format_name(self.slot)),
            instance: self.instance,
            token_secret: Some(self.token_secret),
            heartbeat_timeout: HeartbeatSettings::new(self.is_metered).timeout,
            seed: environment.random.random(),
        };
        (self.process_number, self.service) = (config.seed, Service::default());
        let mut client = ControlClient::restore(config, self.disk.clone(), self.clock)?;
        let port_offset = u64::from(self.attachment.port_offset);
        client.set_lock_id(LockId(port_offset << 32 | (self.clock.boot_id as u64 + 1)));
        if client.view().is_none() {
            client.set_cluster(describe_cluster().into());
        }
        let durable_head = client.persisted_head().unwrap_or_default();
        let link = LinkConfig {
            lan_address: None,
            is_metered: self.is_metered,
            has_sparse_heartbeats: self.has_sparse_heartbeats,
            listen: self.attachment.get_listen_address(),
            advertise: Vec::new(),
            fallback_controllers: Vec::new(),
            first_proxies: Vec::new(),
            seed: environment.random.random(),
        };
        let mut node = Node::new(
            client,
            link,
            Entropy::Seeded(environment.random.random()),
            self.get_now(),
            self.clock.unix_ms,
        );
        node.set_device(self.device_name.is_some());
        Ok(Process { node, sockets: ControlSockets::default(), write: None, durable_head })
    }

    fn read_messages(
        &mut self,
        environment: &mut Environment,
        cluster: &Cluster,
        process: &mut Process,
    ) -> Result<()> {
        let slot = self.slot;
        // One update for each step, since the packets of the old view have to leave first (R4).
        while self.output.is_empty()
            && let Some(stream) = process.sockets.stream.clone()
        {
            let Some(message) = stream.borrow_mut().receive_at_node()? else {
                if stream.borrow().to_node.has_partial_frame() {
                    process.node.handle_receive_progress(self.get_now());
                }
                break;
            };
            let disconnect = |cause: String| process.node.handle_disconnect(&cause, self.get_now());
            let Ok(message) = message.map_err(disconnect) else { break };
            let event = process.node.handle_message(message, self.get_now(), &mut self.output);
            process.sockets.run_actions(environment, self, &mut process.node);
            if event != Ok(None) {
                environment.trace(|| format!("n{slot} {event:?}"));
            }
            match event {
                Ok(Some(ClientEvent::Welcomed { .. })) => {
                    self.rejection = None;
                    continue;
                }
                Ok(Some(ClientEvent::Applied { update, .. })) => {
                    self.applied_ranges.push((update.from.generation, update.to.generation))
                }
                Ok(Some(ClientEvent::SnapshotApplied(_))) => self.snapshot_count += 1,
                Ok(_) => continue,
                // It stops forwarding, and then needs the same remedy as any unknown key.
                Err(ClientError::Rejected(Rejection::LostEnrollment)) => {
                    self.rejection = Some(Rejection::UnknownKey);
                    break;
                }
                Err(ClientError::Rejected(rejection)) => {
                    self.rejection = Some(rejection).filter(|it| *it != Rejection::Unavailable);
                    break;
                }
                // A deleted key enrolled again, and a restore has brought its first node back.
                Err(ClientError::DifferentNode { .. })
                    if (process.node.client().view())
                        .is_some_and(|view| view.head.epoch < cluster.mesh.head().epoch) =>
                {
                    self.rejection = Some(Rejection::UnknownKey);
                    break;
                }
                // An isolated replica has missed the entry that started the epoch (R21).
                Err(ClientError::ReplacedController { epoch })
                    if (process.sockets.replica_epoch..cluster.mesh.head().epoch)
                        .contains(&epoch) =>
                {
                    break;
                }
                Err(error) => bail!("P1: n{slot} refused a message: {error}"),
            }
            if self.resumed_at_ms <= self.get_control_fault_end_ms() {
                self.resumed_at_ms = environment.now_ms;
            }
            let Some(view) = process.node.client().view() else { bail!("n{slot} has no view") };
            if let Some(projection) =
                cluster.projections.get(&(view.head.epoch, view.head.generation, view.local.id))
            {
                check_projection(view, projection)?;
            }
        }
        Ok(())
    }

    fn advance_disk(&mut self, environment: &mut Environment, process: &mut Process) {
        let node = &mut process.node;
        if let Some(request) = node.client().get_key_request() {
            let secrets = SecretKeys {
                wireguard: environment.random.random(),
                identity: environment.random.random(),
            };
            let wireguard_key = PrivateKey::from_bytes(secrets.wireguard).public_key();
            node.add_keys(KeyPair::new(request, wireguard_key, secrets));
        }
        if let Some((write, _, head)) = process.write.take_if(|write| write.1 <= environment.now_ms)
        {
            let is_full = environment.now_ms < self.disk_full_until_ms;
            if is_full && self.is_write_required(&write, head, node.client()) {
                self.write_blocked_until_ms = self.disk_full_until_ms;
            }
            // A write that reports an error can be durable all the same.
            if !is_full || environment.sample_bool(0.2) {
                self.disk.apply_write(write);
                process.durable_head = head;
            }
            node.handle_write_result(
                if is_full { Err(crate::FULL_DISK_ERROR.into()) } else { Ok(()) },
                self.get_now(),
            );
        }
        if let Some(write) = node.poll_write(self.clock) {
            let head = node.client().view().map(|view| view.head).unwrap_or_default();
            let due_ms = environment.draw_due_time().max(self.disk_stalled_until_ms);
            process.write = Some((write, due_ms, head));
        }
    }

    /// Returns whether `write`, which is for `head`, has new keys or a new epoch, or concerns a lease
    /// for `offline_start` (R4).
    fn is_write_required(&self, write: &Write, head: Head, client: &ControlClient) -> bool {
        let is_required = |header: &Header| {
            header.lease.is_some() || header.keys.iter().any(|it| !client.keys().contains(it))
        };
        write.header.as_deref().is_some_and(is_required)
            || self.disk.header.lease.is_some()
            || client.persisted_head().is_none_or(|stored| stored.epoch != head.epoch)
    }

    fn write_messages(&self, environment: &mut Environment, process: &mut Process) -> Result<()> {
        while let Some(stream) = &process.sockets.stream
            && let Some(message) = process.node.poll_message(self.get_now(), create_proof)
        {
            // An early report is about a stored generation too if a restart would forward from the
            // disk, and is always about a stored epoch.
            let get_required = |generation, stored| match self.disk.header.lease {
                Some(_) => generation,
                None => stored,
            };
            let required = match message {
                NodeMessage::Ack { epoch, generation } => Some((epoch, generation)),
                NodeMessage::EarlyAck { epoch, generation, stored } => {
                    Some((epoch, get_required(generation, stored)))
                }
                NodeMessage::ConfirmKeys { epoch, generation, .. }
                | NodeMessage::ConfirmKeysThrough { epoch, generation, .. } => {
                    Some((epoch, get_required(generation, Generation(0))))
                }
                _ => None,
            };
            if let Some(required) = required {
                ensure!(
                    required <= (process.durable_head.epoch, process.durable_head.generation),
                    "P5: n{} sent {message:?} before it was on disk",
                    self.slot
                );
            }
            stream.borrow_mut().send_from_node(environment, &message);
        }
        process.sockets.stream.iter().for_each(|it| it.borrow_mut().flush_from_node(environment));
        Ok(())
    }
}
