//! The proxy service of one machine (R30), which works, stalls or is hostile.
//!
//! TLS leaves a hostile proxy the timing of each session's bytes, and their lengths. It can
//! also tamper with short records.

mod tampering;
mod uplinks;

use ceview_model::IdentityKey;
use ceview_model::control::ControllerMessage;
use ceview_model::encoding::Encoding;
use ceview_node::DialFailure;
use ceview_proxy::{ReportMerger, StreamId};

pub use self::tampering::Tampering;
use self::tampering::{Tamperer, forge_reports};
use self::uplinks::Uplinks;
use super::Simulation;
use super::machine::Machine;
use super::network::Environment;
use super::replica::{Replica, ReportCounts};
use super::stream::{RecordKind, SharedStream, Stream};
use super::underlay::REPLICA_COUNT;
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
    pub tampering: Option<Tampering>,
}

struct Session {
    slot: Slot,
    is_from_clone: bool,
    replica_index: usize,
    stream_id: StreamId,
    tamperer: Tamperer,
    is_close_hidden: bool,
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
    /// One for each replica.
    mergers: [ReportMerger; REPLICA_COUNT],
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
        let (to_client, to_replica) =
            [0; 2].map(|_| Stream::open(0, replica.get_next_secret())).into();
        let stream_id = replica.accept_stream(
            uplinks.get_origin(replica.index),
            tls_key,
            SharedStream::clone(&to_replica),
            now_ms,
        );
        self.sessions.push(Session {
            slot: client.slot,
            is_from_clone: client.is_clone(),
            replica_index: replica.index,
            stream_id,
            tamperer: Tamperer::default(),
            is_close_hidden: false,
            to_client: SharedStream::clone(&to_client),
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
        uplinks.report_silence(replicas, is_used, environment.get_instant(), now_ms);
        if !self.is_forwarding {
            return;
        }
        let closed_indexes = uplinks.advance(environment, machine, replicas);
        self.sessions.retain_mut(|session| {
            let is_open =
                session.forward_frames(environment, fault, machine, machines, &mut self.mergers)
                    && !closed_indexes.contains(&session.replica_index);
            if !is_open {
                session.close(environment);
            }
            is_open
        });
        replicas
            .iter_mut()
            .for_each(|replica| self.send_reports(environment, fault, machine, replica));
    }

    fn send_reports(
        &mut self,
        environment: &mut Environment,
        fault: ProxyFault,
        machine: &Machine,
        replica: &mut Replica,
    ) {
        let (now_ms, merger) = (environment.now_ms, &mut self.mergers[replica.index]);
        let can_receive = now_ms >= machine.downlink_blocked_until_ms
            && machine.can_reach_replica(replica.index, now_ms);
        let split_ids = replica
            .reports
            .to_proxies
            .take_items(now_ms, |slot| slot == machine.slot && can_receive);
        let mut reports =
            Vec::from_iter(split_ids.into_iter().flat_map(|(_, id)| merger.split_report(id)));
        if merger.has_pending_reports() {
            reports.extend(merger.take_reports(environment.get_instant()));
        }
        let is_victim = |it: &&Session| {
            fault.tampering == Some(Tampering::AcknowledgeFor(it.slot))
                && it.replica_index == replica.index
        };
        for victim in self.sessions.iter().filter(is_victim) {
            let others = reports
                .iter()
                .filter(|it| it.id != u32::MAX && !it.stream_ids.contains(&victim.stream_id));
            let forged = Vec::from_iter(others.flat_map(|it| forge_reports(it, victim.stream_id)));
            reports.extend(forged);
        }
        for report in reports {
            let due_ms = environment.draw_due_time().max(now_ms + fault.delay_ms);
            replica.reports.to_replica.push_item(machine.slot, due_ms, report);
        }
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
        mergers: &mut [ReportMerger],
    ) -> bool {
        let (now_ms, client) = (environment.now_ms, &machines[self.slot]);
        let (mut to_client, mut to_replica) =
            (self.to_client.borrow_mut(), self.to_replica.borrow_mut());
        if self.is_close_hidden {
            return true;
        } else if fault.tampering == Some(Tampering::HideClose(self.slot)) {
            to_replica.to_controller.close(environment);
            self.is_close_hidden = true;
            return true;
        }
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
        let is_held = |frame: &[u8]| match fault.held_messages {
            Some(HeldMessages::Updates) => {
                RecordKind::from_frame(frame) == Some(RecordKind::Update)
                    || matches!(Encoding::V2.decode(frame), Ok(ControllerMessage::Update(it)) if !it.deltas.is_empty())
            }
            held_messages => held_messages == Some(HeldMessages::ToNode),
        };
        while let Some(frame) = to_replica.to_node.take_frame(is_held) {
            let Some(frame) = frame else { return false };
            let frames = self.tamperer.tamper_with_frame(fault.tampering, self.slot, frame.clone());
            to_client.is_tampered |= frames != [Some(frame)];
            frames
                .into_iter()
                .for_each(|it| to_client.to_node.send_frame(environment, it, departure_ms));
        }
        let is_held = |_: &[u8]| fault.held_messages == Some(HeldMessages::ToController);
        while let Some(frame) = to_client.to_controller.take_frame(is_held) {
            let Some(frame) = frame else { return false };
            if RecordKind::from_frame(&frame).is_none() {
                to_replica.to_controller.send_frame(environment, Some(frame), departure_ms);
                continue;
            }
            for body in
                self.tamperer.tamper_with_report(fault.tampering, self.slot, frame[1..].to_vec())
            {
                assert!(mergers[self.replica_index].add_report(self.stream_id, body));
            }
        }
        let is_holding =
            to_replica.to_node.has_arrived_frames() || to_client.to_controller.has_arrived_frames();
        self.held_since_ms = is_holding.then(|| self.held_since_ms.unwrap_or(now_ms));
        let since_ms = fault.held_messages.map_or(Some(self.opened_at_ms), |_| self.held_since_ms);
        since_ms.zip(fault.closes_after_ms).is_none_or(|it| now_ms < it.0 + it.1)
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

    /// Sums the replicas' counts since their last crash.
    pub fn count_reports(&self) -> ReportCounts {
        let counts = self.servers.replicas.iter().map(|replica| replica.reports.counts);
        ReportCounts {
            merged_count: counts.clone().map(|it| it.merged_count).sum(),
            split_count: counts.map(|it| it.split_count).sum(),
        }
    }

    pub(super) fn advance_proxies(&mut self) {
        let Servers { replicas, proxies } = &mut self.servers;
        for (proxy, machine) in proxies.iter_mut().zip(&self.machines) {
            proxy.advance(&mut self.environment, machine, &self.machines, replicas);
        }
    }
}
