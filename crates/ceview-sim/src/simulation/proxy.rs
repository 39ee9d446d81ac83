//! The proxy service of one machine (R30), which works, stalls or is hostile.
//!
//! TLS leaves a hostile proxy the timing of each session's bytes, and their lengths.

mod uplinks;

use ceview_model::IdentityKey;
use ceview_model::control::ControllerMessage;
use ceview_node::DialFailure;

use self::uplinks::Uplinks;
use super::Simulation;
use super::machine::Machine;
use super::network::Environment;
use super::replica::Replica;
use super::stream::{SharedStream, Stream};
use crate::Slot;

/// What a proxy stops forwarding. Every later message in that direction waits behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeldMessages {
    /// Heartbeats are answered until an update has a delta.
    Updates,
    ToNode,
    ToController,
}

/// What a proxy does to the sessions of other nodes. The default is an honest proxy.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProxyFault {
    pub until_ms: u64,
    /// The proxy does nothing at all, while its kernel accepts connections.
    pub is_stalled: bool,
    pub handshake_delay_ms: u64,
    /// In each direction.
    pub delay_ms: u64,
    /// Towards each node.
    pub bytes_per_step: Option<usize>,
    pub held_messages: Option<HeldMessages>,
    /// Counts from the first held message, or without `held_messages` from the start of a session.
    pub closes_after_ms: Option<u64>,
}

struct Session {
    slot: Slot,
    is_from_clone: bool,
    replica_index: usize,
    to_client: SharedStream,
    to_replica: SharedStream,
    opened_at_ms: u64,
    held_since_ms: Option<u64>,
}

#[derive(Default)]
pub(super) struct Proxy {
    pub fault: ProxyFault,
    /// Exists while the proxy listens.
    uplinks: Option<Uplinks>,
    sessions: Vec<Session>,
    /// The machine answers a SYN.
    is_reachable: bool,
    is_forwarding: bool,
}

/// What a node can dial.
pub(super) struct Servers {
    pub replicas: Vec<Replica>,
    /// One for each slot.
    pub proxies: Vec<Proxy>,
}

impl Proxy {
    pub fn get_fault(&self, now_ms: u64) -> ProxyFault {
        if now_ms < self.fault.until_ms { self.fault } else { ProxyFault::default() }
    }

    /// Returns the index of the replica with which a dial from `started_ms` finishes its handshake.
    pub fn check_dial(
        &self,
        replicas: &[Replica],
        started_ms: u64,
        now_ms: u64,
    ) -> Result<usize, DialFailure> {
        if !self.is_reachable {
            return Err(DialFailure::Unreachable);
        }
        let uplinks = self.uplinks.as_ref().ok_or(DialFailure::Refused)?;
        let is_ready =
            self.is_forwarding && now_ms >= started_ms + self.get_fault(now_ms).handshake_delay_ms;
        let index = uplinks.get_active_index().filter(|_| is_ready);
        let index = index.ok_or(DialFailure::HandshakeTimeout)?;
        // The proxy has accepted the connection, whatever its controller does.
        replicas[index].check_dial(now_ms).map(|()| index).map_err(|failure| match failure {
            DialFailure::Unreachable => DialFailure::HandshakeTimeout,
            failure => failure,
        })
    }

    /// Follows a successful [`Self::check_dial`], and returns the client's stream.
    pub fn accept_session(
        &mut self,
        client: &Machine,
        tls_key: IdentityKey,
        replica: &mut Replica,
        now_ms: u64,
    ) -> SharedStream {
        let uplinks = self.uplinks.as_ref().expect("the proxy listens");
        let (to_client, to_replica) = (Stream::open(0), Stream::open(0));
        replica.accept_stream(
            uplinks.get_origin(replica.index),
            tls_key,
            to_replica.clone(),
            now_ms,
        );
        self.sessions.push(Session {
            slot: client.slot,
            is_from_clone: client.is_clone(),
            replica_index: replica.index,
            to_client: to_client.clone(),
            to_replica,
            opened_at_ms: now_ms,
            held_since_ms: None,
        });
        to_client
    }

    fn advance(
        &mut self,
        environment: &mut Environment,
        machine: &Machine,
        machines: &[Machine],
        replicas: &mut [Replica],
    ) {
        let (now_ms, fault) = (environment.now_ms, self.get_fault(environment.now_ms));
        let blocked_until_ms =
            machine.uplink_blocked_until_ms.max(machine.downlink_blocked_until_ms);
        self.is_reachable = machine.get_client().is_some() && now_ms >= blocked_until_ms;
        self.is_forwarding = now_ms >= machine.paused_until_ms && !fault.is_stalled;
        // A hostile proxy keeps its port open after it has lost its tag.
        let is_hostile = now_ms < fault.until_ms && machine.get_client().is_some();
        if machine.is_proxy_enabled() {
            self.uplinks.get_or_insert_with(|| Uplinks::new(machine));
        } else if !is_hostile && self.uplinks.take().is_some() {
            // A machine that loses power closes no connection.
            let is_closed = machine.get_client().is_some() || environment.sample_bool(0.5);
            self.sessions.drain(..).filter(|_| is_closed).for_each(|it| it.close(environment));
        }
        let Some(uplinks) = &mut self.uplinks else { return };
        let is_used = |index| self.sessions.iter().any(|it| it.replica_index == index);
        uplinks.report_silence(replicas, is_used, now_ms);
        if !self.is_forwarding {
            return;
        }
        let closed_indexes = uplinks.advance(environment, machine, replicas);
        self.sessions.retain_mut(|session| {
            let is_open = session.forward_frames(environment, fault, machine, machines)
                && !closed_indexes.contains(&session.replica_index);
            if !is_open {
                session.close(environment);
            }
            is_open
        });
    }
}

impl Session {
    /// Returns false if the session has ended.
    fn forward_frames(
        &mut self,
        environment: &mut Environment,
        fault: ProxyFault,
        proxy: &Machine,
        machines: &[Machine],
    ) -> bool {
        let (now_ms, client) = (environment.now_ms, &machines[self.slot]);
        let (mut to_client, mut to_replica) =
            (self.to_client.borrow_mut(), self.to_replica.borrow_mut());
        let can_receive = now_ms >= proxy.downlink_blocked_until_ms;
        if can_receive && (self.is_from_clone || now_ms >= client.uplink_blocked_until_ms) {
            to_client.to_controller.transmit_bytes(usize::MAX, now_ms);
        }
        if can_receive && proxy.can_reach_replica(self.replica_index, now_ms) {
            to_replica.to_node.transmit_bytes(usize::MAX, now_ms);
        }
        let can_send = now_ms >= proxy.uplink_blocked_until_ms;
        to_client.to_node.max_bytes_per_step =
            if can_send { fault.bytes_per_step } else { Some(0) };

        let departure_ms = now_ms + fault.delay_ms;
        let is_held = |message: &ControllerMessage| match (fault.held_messages, message) {
            (Some(HeldMessages::Updates), ControllerMessage::Update(it)) => !it.deltas.is_empty(),
            (held_messages, _) => held_messages == Some(HeldMessages::ToNode),
        };
        let is_open = to_replica.to_node.forward_frames(
            environment,
            &mut to_client.to_node,
            departure_ms,
            is_held,
        ) && to_client.to_controller.forward_frames(
            environment,
            &mut to_replica.to_controller,
            departure_ms,
            |_| fault.held_messages == Some(HeldMessages::ToController),
        );
        let is_holding =
            to_replica.to_node.has_arrived_frames() || to_client.to_controller.has_arrived_frames();
        self.held_since_ms = is_holding.then(|| self.held_since_ms.unwrap_or(now_ms));
        let since_ms = fault.held_messages.map_or(Some(self.opened_at_ms), |_| self.held_since_ms);
        is_open && since_ms.zip(fault.closes_after_ms).is_none_or(|it| now_ms < it.0 + it.1)
    }

    /// What the proxy has sent still arrives, at the rate of its last step.
    fn close(&self, environment: &mut Environment) {
        let pipe = &mut self.to_client.borrow_mut().to_node;
        pipe.max_bytes_per_step.take_if(|byte_count| *byte_count == 0);
        pipe.close(environment);
        self.to_replica.borrow_mut().to_controller.close(environment);
    }
}

impl Simulation {
    /// This is no fault of any node, so it exempts nothing from the checks.
    pub fn set_proxy_fault(&mut self, slot: Slot, fault: ProxyFault) {
        self.environment.trace(|| format!("n{slot} has {fault:?}"));
        self.servers.proxies[slot].fault = fault;
    }

    pub(super) fn advance_proxies(&mut self) {
        let Servers { replicas, proxies } = &mut self.servers;
        for (proxy, machine) in proxies.iter_mut().zip(&self.machines) {
            proxy.advance(&mut self.environment, machine, &self.machines, replicas);
        }
    }
}
