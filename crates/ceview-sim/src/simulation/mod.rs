//! A deterministic simulation of a small mesh in virtual time.
//!
//! The production state machines and relays run with real WireGuard packets. Raft, sockets, disks
//! and clocks are simulated. A [`Simulation`] checks the promises at every step; a script or
//! [`run_seed`] decides what happens in it.

mod clones;
mod cluster;
mod control_sockets;
mod devices;
mod faults;
mod fences;
mod fleet;
mod machine;
mod network;
mod old_keys;
mod proxy;
mod removals;
mod replica;
mod routing;
mod schedule;
mod stream;
mod traffic;
mod underlay;

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ceview_model::ChangeId;
use ceview_rollout::{Action, Change, ChangeKind, Mesh, Node, NodeState, Reply, Settings};
use rand::SeedableRng;

use self::clones::ClonedMachine;
use self::cluster::{Cluster, Proposal};
pub use self::fleet::Fleet;
pub use self::machine::Machine;
use self::network::Environment;
pub use self::proxy::{HeldMessages, ProxyFault, Tampering};
use self::proxy::{Proxy, Servers};
use self::removals::Removals;
use self::replica::Replica;
pub use self::replica::{PacketCounts, PacketKind, ReportCounts};
pub use self::schedule::{
    Coverage, run_seed, run_seed_beside_stage, run_seed_with_access, run_seed_with_parts,
    run_seed_with_sites, run_seed_with_stages,
};
pub use self::traffic::Flow;
pub use self::underlay::{AddressFamily, Attachment};
use self::underlay::{REPLICA_COUNT, describe_cluster};
use crate::oracle::RunningNode;
use crate::policy::format_name;
use crate::{Operation, Slot};

const INITIAL_UNIX_MS: u64 = 1_800_000_000_000;
/// How long after its last fault a node or flow has to work again.
const RECOVERY_TIMEOUT_MS: u64 = 12_000;
/// How long a connected node takes to store its keys, and to have its offer committed.
const MAX_REPORT_DELAY_MS: u64 = 1000;
/// How long a metered node takes to notice a failed controller without a check request.
const METERED_DETECTION_MS: u64 = 25_000;

pub struct Simulation {
    pub machines: Vec<Machine>,
    pub flows: Vec<Flow>,
    /// The resolution of virtual time.
    pub step_ms: u64,
    pub probe_interval_ms: u64,
    environment: Environment,
    cluster: Cluster,
    servers: Servers,
    removals: Removals,
    /// When the last fault of a controller ends.
    controller_fault_end_ms: u64,
    /// The version of the rules that each node enforces.
    versions_by_slot: Vec<usize>,
    /// What the invariants depend on, as of their last check.
    checked_state: Vec<u64>,
    clones: Vec<ClonedMachine>,
    clone_count: u16,
    device: Option<devices::Device>,
    restored_at_ms: Option<u64>,
    last_id: u64,
    delivery_count: u64,
}

impl Simulation {
    /// Returns a mesh without a policy, whose nodes enroll in its first steps.
    pub fn new(seed: u64, node_count: usize, settings: &Settings) -> Result<Self> {
        let mut environment = Environment {
            now_ms: 0,
            epoch: Instant::now(),
            random: SeedableRng::seed_from_u64(seed),
            max_delay_ms: 0,
            datagram_loss_rate: 0.0,
            is_tracing: false,
        };
        let create_replica =
            |index| Replica::new(&mut environment, index, 100 * (index as u64 % 2));
        let replicas = (0..REPLICA_COUNT).map(create_replica).collect();
        let mut simulation = Self {
            machines: (0..node_count).map(Machine::new).collect(),
            flows: Vec::new(),
            step_ms: 25,
            probe_interval_ms: 200,
            environment,
            cluster: Cluster::default(),
            servers: Servers {
                replicas,
                proxies: (0..node_count).map(|_| Proxy::default()).collect(),
            },
            removals: Removals::default(),
            controller_fault_end_ms: 0,
            versions_by_slot: vec![0; node_count],
            checked_state: Vec::new(),
            clones: Vec::new(),
            clone_count: 0,
            device: None,
            restored_at_ms: None,
            last_id: 2,
            delivery_count: 0,
        };
        for operation in Operation::list_setup(settings) {
            simulation.operate(operation, None)?;
        }
        simulation.operate(Operation::Other(Action::SetCluster(describe_cluster())), None)?;
        Ok(simulation)
    }

    /// Gives each later datagram, message, disk write and commit a random delay of at most `delay_ms`.
    pub fn set_max_delay(&mut self, delay_ms: u64) {
        self.environment.max_delay_ms = delay_ms;
    }

    pub fn now_ms(&self) -> u64 {
        self.environment.now_ms
    }

    /// Returns the state after the last committed entry.
    pub fn mesh(&self) -> &Mesh {
        &self.cluster.mesh
    }

    pub fn get_node_state(&self, slot: Slot) -> Option<NodeState> {
        self.mesh().find_node(&format_name(slot)).ok().map(|node| node.get_state(self.mesh().now()))
    }

    /// Returns whether the node on `slot` was removed, and has since been deleted.
    fn is_deleted(&self, slot: Slot) -> bool {
        let machine = &self.machines[slot];
        let view = machine.get_view().or(machine.disk.checkpoint.as_ref().map(|it| &it.view));
        view.is_some_and(|view| self.mesh().get_node(view.local.id).is_none())
    }

    fn build_proposal(
        &mut self,
        operation: Operation,
        deadline: Option<Duration>,
    ) -> Option<Proposal> {
        self.last_id += 1;
        let command = operation.to_command(&self.cluster.mesh, self.last_id.into(), deadline)?;
        Some(Proposal {
            due_ms: self.environment.draw_due_time(),
            command,
            operation: Some(Rc::new(operation)),
            proposer: None,
        })
    }

    /// Commits `operation` at once, and returns its change.
    pub fn operate(
        &mut self,
        operation: Operation,
        deadline: Option<Duration>,
    ) -> Result<Option<ChangeId>> {
        ensure!(self.cluster.has_quorum(self.now_ms()), "the controllers have no majority");
        let proposal =
            self.build_proposal(operation, deadline).context("the operation is invalid")?;
        match self.commit(proposal)? {
            Reply::Operated(outcome) => Ok(outcome?),
            reply => bail!("an operation was answered with {reply:?}"),
        }
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<()> {
        let end_ms = self.now_ms() + duration.as_millis() as u64;
        self.run_until(duration, |simulation| simulation.now_ms() >= end_ms)
    }

    pub fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let end_ms = self.now_ms() + timeout.as_millis() as u64;
        while !is_done(self) {
            ensure!(self.now_ms() < end_ms, "the condition is false after timeout={timeout:?}");
            self.advance().with_context(|| format!("at {} ms", self.now_ms()))?;
        }
        Ok(())
    }

    /// Runs until [`Self::find_unfinished_work`] finds none.
    pub fn converge(&mut self, timeout: Duration) -> Result<()> {
        let result =
            self.run_until(timeout, |simulation| simulation.find_unfinished_work().is_none());
        result.with_context(|| {
            format!("while {}", self.find_unfinished_work().unwrap_or_default())
        })?;
        self.checked_state.clear();
        self.check_invariants()?;
        for replica in self.servers.replicas.iter().filter(|replica| replica.applied_count > 0) {
            let mut mesh = replica.mesh.clone();
            self.cluster.log[replica.applied_count..]
                .iter()
                .for_each(|commit| drop(mesh.apply(&commit.entry, &mut ())));
            ensure!(
                mesh.encode() == self.cluster.mesh.encode(),
                "P1: {:?} has another state than the leader",
                replica.id
            );
        }
        Ok(())
    }

    /// Describes something that keeps the mesh from being final everywhere, with every allowed flow
    /// working.
    pub fn find_unfinished_work(&self) -> Option<String> {
        let (mesh, oracle) = (self.mesh(), &self.cluster.oracle);
        // Only the end of a lease, which can take a day, ends the wait for a revoked peer.
        let awaits_only_revoked_peers = |id| {
            let responses = mesh.get_progress(id).pending_responses;
            let is_revoked_and_leased =
                |node: &Node| !node.is_member() && node.is_leased(mesh.now());
            !responses.is_empty()
                && responses
                    .iter()
                    .all(|it| mesh.get_node(it.node_id).is_some_and(is_revoked_and_leased))
        };
        let is_unfinished = |change: &&Change| match change.kind {
            ChangeKind::Revocation => !awaits_only_revoked_peers(change.id),
            ChangeKind::Policy => {
                let progress = mesh.get_progress(change.id);
                let is_only_held = progress.hold.is_some() && progress.pending_responses.is_empty();
                !is_only_held && !awaits_only_revoked_peers(change.id)
            }
            ChangeKind::Renumber
            | ChangeKind::KeyRotation
            | ChangeKind::Adoption
            | ChangeKind::Access => true,
        };
        if let Some(change) = mesh.iter_open_changes().find(is_unfinished) {
            return Some(format!(
                "change {} is {}: {:?}",
                change.id,
                change.state,
                mesh.get_progress(change.id)
            ));
        }
        if self.cluster.has_pending_operation() || mesh.is_reconciling_peerings() {
            return Some("an operation or peering is pending".into());
        }

        for (slot, machine) in self.machines.iter().enumerate() {
            let is_current = machine.get_running_node().is_some_and(|node| {
                // A metered node skips the generations that do not affect it only every 25 s.
                let has_every_edit = machine.is_metered
                    && node.view.head.epoch == mesh.head().epoch
                    && mesh.get_node(node.view.local.id).is_some()
                    && mesh
                        .get_node(node.view.local.id)
                        .is_some_and(|it| mesh.count_backlog(it.id()) == 0);
                node.is_forwarding
                    && (node.view.head == mesh.head() || has_every_edit)
                    && node.client.keys().len() == 1
                    && node.view.local.addresses.iter().count() == 1
            });
            if !is_current || self.get_node_state(slot) != Some(NodeState::Live) {
                return Some(format!(
                    "n{slot} is {:?} with {:?}",
                    self.get_node_state(slot),
                    machine.get_client()
                ));
            }
        }
        let newest = oracle.get_newest_version();
        let is_waiting = |flow: &&Flow| {
            oracle.iter_verdicts(newest..=newest, flow.get_key()).all(|is_allowed| is_allowed)
                && flow
                    .last_reply_ms
                    .is_none_or(|time_ms| time_ms + 2 * self.probe_interval_ms < self.now_ms())
        };
        self.flows
            .iter()
            .find(is_waiting)
            .map(|flow| format!("flow={:?} has no replies", flow.get_key()))
    }

    fn advance(&mut self) -> Result<()> {
        self.environment.now_ms += self.step_ms;
        let now_ms = self.now_ms();
        self.machines.iter_mut().for_each(|machine| machine.update_clock(now_ms));
        for machine in &self.machines {
            let Some(checkpoint) = &machine.disk.checkpoint else { continue };
            let (node_id, end_ms) = (checkpoint.view.local.id, machine.get_control_fault_end_ms());
            if now_ms < end_ms {
                let due_ms =
                    (end_ms - now_ms).saturating_add(self.mesh().now().0 + RECOVERY_TIMEOUT_MS);
                self.cluster.oracle.record_control_fault(node_id, due_ms);
            } else if machine.resumed_at_ms >= end_ms
                && now_ms >= machine.resumed_at_ms + MAX_REPORT_DELAY_MS
            {
                self.cluster.oracle.record_control_recovery(node_id);
            }
        }
        while let Some(proposal) = self.cluster.poll_proposal(now_ms) {
            // An operator confirms only a machine that really is down.
            let is_true = |operation: &Operation| {
                let &Operation::ConfirmDown(slot) = operation else { return true };
                !self.iter_all_machines().any(|it| it.slot == slot && it.get_client().is_some())
            };
            if proposal.operation.as_deref().is_none_or(is_true) {
                self.commit(proposal)?;
            }
        }
        self.advance_replicas()?;
        self.advance_proxies();
        for slot in 0..self.machines.len() {
            if now_ms >= self.machines[slot].paused_until_ms {
                self.advance_machine(slot)?;
            }
        }
        self.advance_clones()?;
        self.advance_gateways()?;
        self.record_services();
        self.check_invariants()?;
        self.check_confirmed_keys()?;
        self.check_availability()?;
        self.check_removals()?;
        self.check_gaps()
    }

    fn advance_machine(&mut self, slot: Slot) -> Result<()> {
        self.machines[slot].advance_control(
            &mut self.environment,
            &self.cluster,
            &mut self.servers,
            self.step_ms,
        )?;
        let generation = self.machines[slot].get_view().map(|view| view.head.generation);
        self.drain_output(slot)?;
        self.versions_by_slot[slot] =
            self.cluster.oracle.get_version_at(generation.unwrap_or_default());
        self.send_probes(slot);
        self.machines[slot].advance_data_plane(self.environment.now_ms);
        self.drain_output(slot)
    }

    fn commit(&mut self, proposal: Proposal) -> Result<Reply> {
        let reply = self.cluster.commit(&self.environment, proposal)?;
        if self.cluster.skips_oracle {
            return Ok(reply);
        }
        self.record_removals();
        if self.cluster.oracle.has_newly_enforced_change() {
            // The `enforced` time of a complete change comes without an event.
            self.checked_state.clear();
        }
        self.check_invariants()?;
        Ok(reply)
    }

    fn check_invariants(&mut self) -> Result<()> {
        let Cluster { mesh, oracle, .. } = &self.cluster;
        let machines = self.machines.iter().chain(self.clones.iter().map(|clone| &clone.machine));
        let nodes = || machines.clone().filter_map(Machine::get_running_node);
        let node_states = nodes().flat_map(|RunningNode { view, is_forwarding, .. }| {
            let acked =
                mesh.get_node(view.local.id).map_or(u64::MAX, |node| mesh.get_acked(node.id()).0);
            [view.head.generation.0, is_forwarding.into(), acked]
        });
        let state = node_states.chain([mesh.head().generation.0, mesh.last_event_sequence()]);
        if !state.clone().eq(self.checked_state.iter().copied()) {
            self.checked_state = state.collect();
            oracle.check_nodes(mesh, &nodes().collect::<Vec<_>>())?;
        }
        let time = (self.environment.now_ms, cluster::read_real_time as _);
        oracle.check_access(mesh, nodes(), time)?;
        for node in nodes().filter(|node| node.is_forwarding && !oracle.runs_lost_history(node)) {
            let is_leased = mesh.get_node(node.view.local.id).is_some_and(|state| {
                match oracle.is_replaced(&node) {
                    true => state.get_earlier_lease_end(mesh.now()).is_some(),
                    false => state.is_leased(mesh.now()),
                }
            });
            ensure!(
                is_leased,
                "R17: {} forwards without a lease on the controllers",
                node.view.local.identity.name
            );
        }
        Ok(())
    }

    /// Returns whether `slot` has been able to follow the controllers for [`RECOVERY_TIMEOUT_MS`].
    fn has_recovered(&self, slot: Slot) -> bool {
        let machine = &self.machines[slot];
        // A restored controller can lack the key or the endpoint that a check request needs.
        let can_miss_check_requests = self.mesh().head().epoch > 0
            || machine.get_tunnel_fault_end_ms().saturating_add(METERED_DETECTION_MS)
                > self.now_ms().saturating_sub(RECOVERY_TIMEOUT_MS);
        let detection_ms =
            if machine.is_metered && can_miss_check_requests { METERED_DETECTION_MS } else { 0 };
        let detected_ms = if self.controller_fault_end_ms > 0 {
            self.controller_fault_end_ms + detection_ms
        } else {
            0
        };
        let fault_end_ms = machine.get_control_fault_end_ms().max(detected_ms);
        self.now_ms() >= fault_end_ms.saturating_add(RECOVERY_TIMEOUT_MS)
    }

    /// Checks P4: a node without a recent fault is live, unless it has been told why it cannot be.
    fn check_availability(&self) -> Result<()> {
        for (slot, machine) in
            self.machines.iter().enumerate().filter(|entry| self.has_recovered(entry.0))
        {
            let node = machine.get_running_node();
            let state = node
                .and_then(|node| self.mesh().get_node(node.view.local.id))
                .map(|node| node.get_state(self.mesh().now()));
            let is_live =
                state == Some(NodeState::Live) && node.is_some_and(|node| node.is_forwarding);
            let is_exempt = state == Some(NodeState::Revoked) || machine.is_locked_out();
            ensure!(
                is_live || is_exempt,
                "P4: n{slot} has no fault, but is {state:?} with {:?}",
                machine.get_client()
            );
        }
        Ok(())
    }
}
