//! One state of the model, and how an entry commits in it.

use std::hash::{BuildHasher, Hash, Hasher};
use std::ops::Deref;
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};
use ceview_model::NodeId;
use ceview_model::control::{ControllerMessage, NodeMessage, Rejection, ResyncReason};
use ceview_node::StoredNode;
use ceview_rollout::{
    Admission, AdmissionRequest, Command, Entry, Mesh, NodeSet, Notice, ReplicaId, Reply, Report,
    SessionOutput, Stamp, group_reports,
};
use foldhash::quality::FixedState;

use super::agent::Agent;
use super::{Budget, Configuration};
use crate::operation::create_proof;
use crate::oracle::{Oracle, RunningNode, check_projection};
use crate::{Operation, Slot};

pub(super) const REPLICA: ReplicaId = ReplicaId(1);

/// A part of the state that successors share until they edit it, with its hash.
#[derive(Clone)]
pub(super) struct Shared<T> {
    value: Rc<T>,
    hash: std::cell::Cell<Option<u64>>,
}

impl<T: Clone> Shared<T> {
    pub fn new(value: T) -> Self {
        Self { value: Rc::new(value), hash: None.into() }
    }

    pub fn get_mut(&mut self) -> &mut T {
        self.hash.set(None);
        Rc::make_mut(&mut self.value)
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Hash> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let hash = self.hash.get().unwrap_or_else(|| FixedState::default().hash_one(&self.value));
        self.hash.set(Some(hash));
        hasher.write_u64(hash);
    }
}

#[derive(Clone, Default)]
pub(super) struct Controller {
    pub mesh: Mesh,
    pub oracle: Oracle,
}

impl Hash for Controller {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.mesh.encode(), &self.oracle).hash(hasher);
    }
}

#[derive(Clone, Hash)]
pub(super) struct State {
    pub controller: Shared<Controller>,
    /// One for each slot, and then the clones.
    pub agents: Vec<Shared<Agent>>,
    /// Each node's disk at the end of the set-up.
    pub backups: Shared<Vec<StoredNode>>,
    pub controller_backup: Option<Shared<Controller>>,
    pub now_ms: u64,
    /// A disk was rolled back or copied, so a node may have lost a key that a peer uses.
    pub has_lost_keys: bool,
    pub has_failed_write: bool,
    pub clock_id: u64,
    pub has_wall_clock: bool,
    pub operation_count: usize,
    pub budget: Budget,
    /// A proposal that can commit at any later time, or never.
    pub stalled: Option<StalledReports>,
}

#[derive(Clone)]
pub(super) struct StalledReports(pub Rc<[(NodeId, Report)]>);

impl Hash for StalledReports {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        format!("{:?}", self.0).hash(hasher);
    }
}

impl State {
    pub fn get_fingerprint(&self) -> u64 {
        FixedState::default().hash_one(self)
    }

    pub fn is_finished(&self, configuration: &Configuration) -> bool {
        self.operation_count == configuration.script.len()
            && self.controller.mesh.iter_open_changes().next().is_none()
    }

    /// Returns whether the operation was saved.
    pub fn operate(
        &mut self,
        configuration: &Configuration,
        operation: &Operation,
        key: u128,
    ) -> Result<bool> {
        let Some(command) =
            operation.to_command(&self.controller.mesh, key, configuration.deadline)
        else {
            return Ok(false);
        };
        Ok(matches!(self.commit(command, Some(operation))?, Reply::Operated(Ok(_))))
    }

    /// Commits `reports` in the form that a replica gives them.
    pub fn commit_reports(&mut self, mut reports: Vec<(NodeId, Report)>) -> Result<()> {
        let to_set = |(node_id, report): &(_, Report)| {
            Some((NodeSet::new(vec![*node_id]), report.to_ack()?))
        };
        let acks = Vec::from_iter(reports.iter().map_while(to_set));
        let reports = group_reports(reports.split_off(acks.len()));
        let command = match (acks.is_empty(), reports.is_empty()) {
            (true, true) => return Ok(()),
            (false, true) => Command::Acks(acks),
            (_, false) => Command::ReportSets { replica: REPLICA, sequence: 0, acks, reports },
        };
        self.commit(command, None).map(drop)
    }

    pub fn commit(&mut self, command: Command, operation: Option<&Operation>) -> Result<Reply> {
        let unix_ms = if self.has_wall_clock { self.now_ms } else { 0 };
        let stamp = Stamp { clock_id: self.clock_id, monotonic_ms: self.now_ms, unix_ms };
        let Controller { mesh, oracle } = self.controller.get_mut();
        let mut notices: Vec<(NodeId, Notice)> = Vec::new();
        let reply = oracle.apply_entry(mesh, &Entry { stamp, command }, operation, &mut notices)?;
        // Nodes enroll in the order of their slots.
        for (node_id, notice) in notices {
            for agent in self.agents.iter_mut().filter(|agent| agent.slot == node_id.0 as usize) {
                agent.get_mut().handle_notice(notice.clone());
            }
        }
        self.check_invariants()?;
        Ok(reply)
    }

    /// Runs a whole admission, with any enrollment or resync, and leaves its messages in the inbox.
    pub fn connect(&mut self, slot: Slot) -> Result<()> {
        let (now_ms, agent) = (self.now_ms, self.agents[slot].get_mut());
        agent.disconnect();
        agent.persist(now_ms)?;
        let tls_key = agent.client.get_tls_keys().context("a node has keys")?.identity_key;
        let NodeMessage::Hello(hello) = agent.client.handle_connect(tls_key, create_proof) else {
            bail!("the first message is not Hello");
        };
        let mut request = AdmissionRequest::new(*hello, tls_key);
        for _ in 0..3 {
            let agent = self.agents[slot].get_mut();
            match request.admit(&self.controller.mesh, REPLICA) {
                Admission::Accept(session, SessionOutput { mut messages, reports }) => {
                    let reports =
                        reports.into_iter().map(|report| (session.node_id(), report)).collect();
                    messages.retain(|it| !matches!(it, ControllerMessage::Endpoints { .. }));
                    agent.session = Some(session);
                    agent.inbox = messages.split_off(1).into();
                    messages.into_iter().try_for_each(|welcome| agent.receive(welcome))?;
                    return self.commit_reports(reports);
                }
                Admission::Reject(rejection) => {
                    ensure!(
                        !matches!(rejection, Rejection::UnknownKey | Rejection::LostEnrollment)
                            || self.has_lost_keys,
                        "P4: slot={slot} kept its disk, and is locked out"
                    );
                    return agent.receive(ControllerMessage::Reject(rejection));
                }
                Admission::RequestKeyChain(_) => bail!("slot={slot} has over 16 rotations"),
                Admission::PrepareReplay { .. } => bail!("slot={slot} has a long backlog"),
                Admission::Return(node_id) => {
                    self.commit_reports(vec![(node_id, Report::Return)])?
                }
                // `connect_beside_copies` has ended the other session, and its replica reports that. The
                // generation of a probe would make the original resync, which hides `Gate::LatestLease`.
                Admission::Probe(node_id, _) => {
                    self.commit_reports(vec![(node_id, Report::Offline)])?
                }
                Admission::Enroll(enrollment) => {
                    drop(self.commit(Command::Enroll(vec![enrollment]), None)?)
                }
                Admission::Resync { node_id, resync, message } => {
                    let is_old_disk = matches!(
                        message,
                        ControllerMessage::ResyncRequired { reason: ResyncReason::OldDisk, .. }
                    );
                    ensure!(
                        !is_old_disk || self.has_lost_keys || self.controller.mesh.head().epoch > 0,
                        "P1: slot={slot} kept its disk, and cannot replay"
                    );
                    agent.receive(message)?;
                    agent.persist(now_ms)?;
                    let Some(NodeMessage::Resync(offer)) =
                        agent.client.poll_message(now_ms, create_proof)
                    else {
                        ensure!(
                            agent.is_disk_full,
                            "P4: slot={slot} did not answer ResyncRequired"
                        );
                        break;
                    };
                    self.commit_reports(vec![(
                        node_id,
                        request.handle_resync(resync, offer.as_deref()),
                    )])?;
                }
            }
        }
        // The resync's own entry can cut the node off again. It then connects anew.
        self.agents[slot].get_mut().disconnect();
        Ok(())
    }

    pub fn check_invariants(&self) -> Result<()> {
        let Controller { mesh, oracle } = &*self.controller;
        let nodes: Vec<_> = self
            .agents
            .iter()
            .filter_map(|agent| RunningNode::new(&agent.client, self.now_ms))
            .collect();
        for node in nodes.iter().filter(|node| node.view.head == mesh.head()) {
            if mesh.get_node(node.view.local.id).is_some_and(|node| node.is_active()) {
                check_projection(node.view, &mesh.build_view(node.view.local.id))?;
            }
        }
        for (owner, key) in self.agents.iter().filter_map(|agent| agent.lasting_session) {
            ensure!(
                mesh.get_node(owner).is_some_and(|node| node.record.keys.contains(key)),
                "R12: a session uses the retired key of node_id={owner}"
            );
        }
        // After a restore, a node may have retired the key that the backup gives its peers.
        if !self.has_lost_keys && mesh.head().epoch == 0 {
            oracle.check_keys_after_resyncs(&nodes)?;
        }
        crate::oracle::legacy_paths::check_legacy_paths(mesh, &nodes)?;
        oracle.check_access(
            mesh,
            nodes.iter().copied(),
            (self.now_ms, |[monotonic_ms, _]| monotonic_ms),
        )?;
        oracle.check_nodes(mesh, &nodes)
    }

    /// Checks R34 between two steps: the fence of a node excludes every process but the connected one.
    /// It excludes no process of a machine that was never copied.
    pub fn check_fences(&self) -> Result<()> {
        let forwarding = || {
            let agents = self.agents.iter().enumerate();
            agents.filter(|(_, agent)| agent.client.check_forwarding(self.now_ms).is_ok())
        };
        for (index, agent) in forwarding() {
            let node = self.controller.mesh.get_node(NodeId(agent.slot as u32));
            let fence = node.and_then(|node| node.endpoints.fence.as_ref());
            let is_admitted = |agent: &Agent| {
                fence
                    .zip(agent.client.get_fencing_token())
                    .is_none_or(|(it, token)| it.admits(&token))
            };
            // A failed write leaves the previous token in the lease for an offline start.
            ensure!(
                is_admitted(agent) || self.has_lost_keys || self.has_failed_write,
                "R34: the fence excludes slot={index}, which has no copy"
            );
            let mut copies =
                forwarding().filter(|it| it.0 != index && it.1.slot == agent.slot).peekable();
            if copies.peek().is_some() && self.stalled.is_none() && agent.is_settled(self.now_ms) {
                ensure!(is_admitted(agent), "R34: the fence excludes the connected slot={index}");
                if let Some((copy, _)) = copies.find(|(_, copy)| is_admitted(copy)) {
                    bail!("R34: slot={index} is connected, and the fence admits slot={copy}");
                }
            }
        }
        Ok(())
    }
}
