//! The transitions of the model.

use anyhow::{Result, ensure};
use ceview_model::control::{ControllerMessage, PeerTarget};
use ceview_model::{InstanceId, LockId, NodeId};
use ceview_rollout::{Action, Command, Report};

use super::Configuration;
use super::agent::Agent;
use super::state::{Controller, REPLICA, Shared, StalledReports, State};
use crate::operation::create_proof;
use crate::policy::format_name;
use crate::{Operation, Slot};

/// The most that the replicated clock advances with one entry.
const TICK_MS: u64 = 1000;

/// A node that takes no step is a straggler, so delay and silent partitions need no step.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// The operator submits the next operation of the script.
    Operate,
    /// One second passes on every clock.
    Tick,
    /// One second passes, in which the nodes' controller is silent.
    SilentTick,
    /// The node applies the next message.
    Receive(Slot),
    /// The node gets a lease grant ahead of the updates before it.
    ReceiveGrantEarly(Slot),
    /// The node persists its state and sends its messages, and their reports commit.
    Report(Slot),
    /// As `Report`, but the messages leave before the write.
    ReportEarly(Slot),
    /// The node's writes fail until it restarts.
    FillDisk(Slot),
    /// The node's heartbeat fetches the generations that are empty for it.
    Heartbeat(Slot),
    Connect(Slot),
    /// The connection ends, and the node is reported offline.
    Disconnect(Slot),
    /// Another process continues the node from its memory, on a new connection.
    Reload(Slot),
    /// The node loses what it has not persisted, and starts again.
    Crash(Slot),
    /// The node starts again from its disk as it was before the script.
    RollBackDisk(Slot),
    /// The node releases its lease, and starts again.
    ShutDown(Slot),
    /// Both ends of a peering, by its index in the configuration, report it idle.
    DropPeering(usize),
    RequestPeering(usize),
    /// As `Report`, but the reports commit only with `CommitStalled`.
    DelayReports(Slot),
    /// As `DelayReports`, but the leader fails, and the node loses its connection before the commit.
    FailOver(Slot),
    /// As `DelayReports`, but the acknowledgements commit at once if they may overtake the others.
    DelayBulkReports(Slot),
    /// Stalled reports commit, possibly after later ones.
    CommitStalled,
    /// A copy of the node's disk starts on another machine, which gets the next free slot.
    CloneDisk(Slot),
    /// As `CloneDisk`, but the copy has the instance ID of the original.
    CloneMachine(Slot),
    /// The node's tunnel session on the first key of the second slot outlasts that key's switch.
    KeepSession(Slot, Slot),
    EndSession(Slot),
    BackUp,
    /// The controllers start again from the backup, in a new recovery epoch.
    Restore,
}

impl State {
    pub fn list_steps(&self, configuration: &Configuration) -> Vec<Step> {
        let (budget, mesh) = (self.budget, &self.controller.mesh);
        let mut steps = vec![
            (Step::Operate, self.operation_count < configuration.script.len()),
            (Step::Tick, budget.ticks > 0),
            (Step::SilentTick, budget.silent_ticks > 0),
            (Step::BackUp, budget.restores > 0 && self.controller_backup.is_none()),
            (Step::Restore, self.controller_backup.is_some()),
            (Step::CommitStalled, self.stalled.is_some()),
        ];
        for (slot, agent) in self.agents.iter().enumerate() {
            let has_write =
                agent.client.get_key_request().is_some() || agent.client.is_write_due(self.now_ms);
            let has_messages = agent.session.is_some()
                && agent.client.clone().poll_message(self.now_ms, create_proof).is_some();
            let has_reports = has_write || has_messages;
            let is_behind = agent.client.view().is_some_and(|view| view.head != mesh.head());
            let has_later_grant =
                agent.client.is_established() && agent.inbox.iter().skip(1).any(is_grant);
            let is_connected = agent.session.is_some();
            let can_stall = is_connected && has_reports && self.stalled.is_none();
            steps.extend([
                (Step::Receive(slot), !agent.inbox.is_empty()),
                (Step::ReceiveGrantEarly(slot), configuration.reorders_grants && has_later_grant),
                (Step::Report(slot), has_reports),
                (
                    Step::Heartbeat(slot),
                    budget.heartbeats > 0
                        && agent.client.is_established()
                        && is_behind
                        && agent.inbox.is_empty(),
                ),
                (
                    Step::Connect(slot),
                    !is_connected
                        && (budget.displacements > 0 || self.find_exact_copy(slot).is_none()),
                ),
            ]);
            steps.push((Step::EndSession(slot), agent.lasting_session.is_some()));
            if slot < configuration.faulty_node_count {
                let can_keep = budget.lasting_sessions > 0 && self.operation_count == 0;
                let owners = 0..configuration.node_count;
                steps.extend(owners.map(|owner| (Step::KeepSession(slot, owner), can_keep)));
                steps.extend([
                    (Step::Disconnect(slot), budget.disconnects > 0 && is_connected),
                    (Step::Reload(slot), budget.reloads > 0),
                    (
                        Step::ReportEarly(slot),
                        budget.early_reports > 0 && has_write && has_messages,
                    ),
                    (Step::FillDisk(slot), budget.full_disks > 0 && !agent.is_disk_full),
                    (Step::CloneDisk(slot), budget.clones > 0),
                    (Step::CloneMachine(slot), budget.exact_clones > 0),
                    (Step::Crash(slot), budget.crashes > 0),
                    (Step::RollBackDisk(slot), budget.rollbacks > 0),
                    (Step::ShutDown(slot), budget.shutdowns > 0 && is_connected),
                    (Step::DelayReports(slot), budget.delays > 0 && can_stall),
                    (Step::DelayBulkReports(slot), budget.bulk_delays > 0 && can_stall),
                    (Step::FailOver(slot), budget.failovers > 0 && can_stall),
                ]);
            }
        }
        for (index, &(slot, peer)) in configuration.peerings.iter().enumerate() {
            let is_peered = mesh.are_peered(to_id(slot), to_id(peer));
            steps.push((Step::DropPeering(index), budget.peering_drops > 0 && is_peered));
            steps.push((Step::RequestPeering(index), budget.peering_requests > 0 && !is_peered));
        }
        steps.into_iter().filter(|(_, is_enabled)| *is_enabled).map(|(step, _)| step).collect()
    }

    pub fn take_step(&mut self, configuration: &Configuration, step: Step) -> Result<()> {
        self.spend_budget(step);
        match step {
            Step::Operate => {
                self.operation_count += 1;
                let operation = &configuration.script[self.operation_count - 1];
                self.operate(configuration, operation, self.operation_count as u128)?;
            }
            Step::Tick => {
                self.now_ms += TICK_MS;
                self.commit(
                    Command::Reports { replica: REPLICA, sequence: 0, reports: Vec::new() },
                    None,
                )?;
            }
            Step::SilentTick => self.tick_silently()?,
            Step::Connect(slot) => self.connect_beside_copies(slot)?,
            Step::CloneDisk(slot) => {
                let (instance, disk) =
                    (InstanceId(self.agents.len() as u64), self.agents[slot].disk.clone());
                self.add_clone(Agent::start(slot, instance, 0, disk, self.now_ms)?);
            }
            Step::CloneMachine(slot) => {
                let lock_id = LockId(self.agents.len() as u64);
                self.add_clone(self.agents[slot].start_exact_clone(lock_id, self.now_ms)?);
            }
            Step::KeepSession(slot, owner) => {
                let (agent, owner) = (self.agents[slot].get_mut(), to_id(owner));
                let record = agent.client.view().and_then(|view| view.get_record(owner));
                agent.lasting_session = record.map(|record| (owner, record.keys.active()));
            }
            Step::EndSession(slot) => {
                let agent = self.agents[slot].get_mut();
                agent.lasting_session = None;
                agent.confirm_keys();
            }
            Step::BackUp => self.controller_backup = Some(self.controller.clone()),
            Step::Restore => self.restore_backup(configuration)?,
            Step::CommitStalled => {
                let reports = self.stalled.take().map(|stalled| stalled.0.to_vec());
                self.commit_reports(reports.unwrap_or_default())?;
            }
            Step::DropPeering(index) => {
                let [first, second] = <[_; 2]>::from(configuration.peerings[index]).map(to_id);
                self.commit_reports(vec![
                    (first, Report::Idle(vec![second])),
                    (second, Report::Idle(vec![first])),
                ])?;
            }
            Step::RequestPeering(index) => {
                let (slot, peer) = configuration.peerings[index];
                self.commit_reports(vec![(
                    to_id(slot),
                    Report::RequestPeering(PeerTarget::Name(format_name(peer))),
                )])?;
            }
            Step::Receive(slot)
            | Step::ReceiveGrantEarly(slot)
            | Step::Report(slot)
            | Step::ReportEarly(slot)
            | Step::FillDisk(slot)
            | Step::Heartbeat(slot)
            | Step::Disconnect(slot)
            | Step::Reload(slot)
            | Step::Crash(slot)
            | Step::RollBackDisk(slot)
            | Step::ShutDown(slot)
            | Step::DelayReports(slot)
            | Step::DelayBulkReports(slot)
            | Step::FailOver(slot) => self.take_node_step(slot, step)?,
        }
        let has_grants = |agent: &&mut Shared<Agent>| {
            agent.client.view().is_some_and(|view| !view.access.as_slice().is_empty())
        };
        for agent in self.agents.iter_mut().filter(has_grants) {
            agent.get_mut().client.update_access(self.now_ms);
        }
        self.check_invariants()?;
        self.check_fences()
    }

    fn add_clone(&mut self, clone: Agent) {
        self.agents[clone.slot].get_mut().publishes_fence = true;
        self.agents.push(Shared::new(Agent { publishes_fence: true, ..clone }));
        self.has_lost_keys = true;
    }

    /// Returns the connected agent that has the node and the instance ID of `slot`.
    fn find_exact_copy(&self, slot: Slot) -> Option<Slot> {
        let identify = |agent: &Agent| (agent.slot, agent.client.instance());
        let identity = identify(&self.agents[slot]);
        self.agents.iter().position(|agent| agent.session.is_some() && identify(agent) == identity)
    }

    /// Checks that the connection of `slot` displaces no copy that is connected and forwarding.
    fn connect_beside_copies(&mut self, slot: Slot) -> Result<()> {
        // An exact copy replaces a connection that has failed without the controller's knowledge.
        if let Some(copy) = self.find_exact_copy(slot) {
            self.agents[copy].get_mut().session = None;
            self.budget.displacements -= 1;
        }
        let is_serving_copy = |agent: &Shared<Agent>| {
            agent.slot == self.agents[slot].slot
                && agent.session.is_some()
                && agent.client.check_forwarding(self.now_ms).is_ok()
        };
        let first = self.agents.iter().position(is_serving_copy);
        self.connect(slot)?;
        ensure!(
            first.is_none_or(|first| self.agents[first].session.is_some()),
            "R28: slot={slot} displaced slot={first:?}"
        );
        Ok(())
    }

    fn restore_backup(&mut self, configuration: &Configuration) -> Result<()> {
        self.controller = self.controller_backup.take().expect("`BackUp` precedes `Restore`");
        self.agents.iter_mut().for_each(|agent| agent.get_mut().disconnect());
        (self.stalled, self.clock_id) = (None, self.clock_id + 1);
        let Controller { mesh, oracle } = self.controller.get_mut();
        oracle.record_restore(mesh);
        self.operate(configuration, &Operation::Other(Action::StartRecoveryEpoch), u128::MAX)?;
        // Every node is in the backup.
        let confirmation = Action::ConfirmDown(ceview_rollout::Node::LOST_NODES_NAME.into());
        self.operate(configuration, &Operation::Other(confirmation), u128::MAX - 1)?;
        Ok(())
    }

    fn tick_silently(&mut self) -> Result<()> {
        let connected = self.controller.mesh.iter_nodes().filter(|node| node.replica.is_some());
        let connected = Vec::from_iter(connected.map(|node| node.id()));
        self.now_ms += TICK_MS;
        self.commit(Command::Tick, None)?;
        for node in self.controller.mesh.iter_nodes().filter(|node| connected.contains(&node.id()))
        {
            ensure!(
                node.is_active(),
                "R18: {} was cut off for its controller's silence",
                node.name()
            );
        }
        Ok(())
    }

    fn take_node_step(&mut self, slot: Slot, step: Step) -> Result<()> {
        let (now_ms, agent) = (self.now_ms, self.agents[slot].get_mut());
        match step {
            Step::Receive(_) | Step::ReceiveGrantEarly(_) => {
                let is_next = |message| matches!(step, Step::Receive(_)) || is_grant(message);
                let index = agent.inbox.iter().position(is_next);
                index
                    .and_then(|index| agent.inbox.remove(index))
                    .map_or(Ok(()), |message| agent.receive(message))
            }
            Step::Disconnect(_) => {
                agent.disconnect();
                self.commit_reports(vec![(to_id(slot), Report::Offline)])
            }
            Step::Reload(_) => agent.reload(now_ms),
            Step::ReportEarly(_) => {
                let reports = self.send_messages(slot)?;
                self.commit_reports(reports)
            }
            Step::FillDisk(_) => {
                (agent.is_disk_full, self.has_failed_write) = (true, true);
                Ok(())
            }
            Step::Crash(_) => agent.restart(agent.disk.clone(), now_ms),
            Step::RollBackDisk(_) => {
                self.has_lost_keys = true;
                if self.backups[slot].header.lease.is_some() {
                    let Controller { mesh, oracle, .. } = self.controller.get_mut();
                    oracle.record_old_disk(mesh, to_id(slot));
                }
                agent.restart(self.backups[slot].clone(), now_ms)
            }
            Step::DelayReports(_) => {
                self.stalled = Some(StalledReports(self.collect_reports(slot)?.into()));
                Ok(())
            }
            Step::DelayBulkReports(_) => {
                let mut reports = self.collect_reports(slot)?;
                let is_ack = |(_, report): &(_, Report)| report.to_ack().is_some();
                let is_unordered = |it: &&(_, Report)| is_ack(it) || it.1.commutes_with_acks();
                let end = reports.iter().take_while(is_unordered).count();
                let acks = reports.extract_if(..end, |it| is_ack(it)).collect();
                self.stalled = Some(StalledReports(reports.into()));
                self.commit_reports(acks)
            }
            Step::FailOver(_) => {
                self.take_node_step(slot, Step::DelayReports(slot))?;
                self.clock_id += 1;
                self.agents[slot].get_mut().disconnect();
                Ok(())
            }
            _ => {
                match step {
                    Step::Heartbeat(_) => agent.client.request_heartbeat(),
                    Step::ShutDown(_) => agent.client.shut_down(),
                    _ => {}
                }
                let reports = self.collect_reports(slot)?;
                self.commit_reports(reports)?;
                match step {
                    Step::ShutDown(_) => self.take_node_step(slot, Step::Crash(slot)),
                    _ => Ok(()),
                }
            }
        }
    }

    fn collect_reports(&mut self, slot: Slot) -> Result<Vec<(NodeId, Report)>> {
        self.agents[slot].get_mut().persist(self.now_ms)?;
        self.send_messages(slot)
    }

    fn send_messages(&mut self, slot: Slot) -> Result<Vec<(NodeId, Report)>> {
        let agent = self.agents[slot].get_mut();
        let reports = agent.send_messages(self.controller.mesh.head(), self.now_ms)?;
        Ok(reports.into_iter().map(|report| (to_id(agent.slot), report)).collect())
    }

    fn spend_budget(&mut self, step: Step) {
        let budget = &mut self.budget;
        *match step {
            Step::Tick => &mut budget.ticks,
            Step::SilentTick => &mut budget.silent_ticks,
            Step::Heartbeat(_) => &mut budget.heartbeats,
            Step::Disconnect(_) => &mut budget.disconnects,
            Step::Reload(_) => &mut budget.reloads,
            Step::CloneDisk(_) => &mut budget.clones,
            Step::CloneMachine(_) => &mut budget.exact_clones,
            Step::ReportEarly(_) => &mut budget.early_reports,
            Step::FillDisk(_) => &mut budget.full_disks,
            Step::KeepSession(..) => &mut budget.lasting_sessions,
            Step::Restore => &mut budget.restores,
            Step::Crash(_) => &mut budget.crashes,
            Step::RollBackDisk(_) => &mut budget.rollbacks,
            Step::ShutDown(_) => &mut budget.shutdowns,
            Step::DelayReports(_) => &mut budget.delays,
            Step::DelayBulkReports(_) => &mut budget.bulk_delays,
            Step::FailOver(_) => &mut budget.failovers,
            Step::DropPeering(_) => &mut budget.peering_drops,
            Step::RequestPeering(_) => &mut budget.peering_requests,
            _ => return,
        } -= 1;
    }
}

/// Nodes enroll in the order of their slots.
fn to_id(slot: Slot) -> NodeId {
    NodeId(slot as u32)
}

fn is_grant(message: &ControllerMessage) -> bool {
    matches!(message, ControllerMessage::Lease(_))
}
