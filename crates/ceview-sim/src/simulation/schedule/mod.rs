//! Derives a whole run from a seed: settings, operations and faults, then a phase without faults in
//! which everything has to converge.

mod faults;
mod operations;

use std::time::Duration;

use anyhow::{Result, ensure};
use ceview_model::control::Rejection;
use ceview_node::StoredNode;
use ceview_rollout::{Action, ChangeKind, ChangeState, Hold, Settings};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::cluster::Cluster;
use super::{AddressFamily, Flow, Machine, RECOVERY_TIMEOUT_MS, Simulation};
use crate::oracle::is_member;
use crate::policy::{PART_COUNT, TAG_COUNT, format_part, format_tag};
use crate::{Grant, Operation, PORTS, RuleChange, Slot};

const FAULT_PHASE_MS: u64 = 25_000;
const MAX_REPLACEMENT_COUNT: usize = 100;
const MAX_FAULT_MS: u64 = 20_000;
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// What runs reached, so that a schedule that stops exercising something fails its test.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::Add, derive_more::Sum)]
pub struct Coverage {
    pub virtual_ms: u64,
    pub delivery_count: u64,
    pub fault_count: u64,
    pub rule_change_count: u64,
    pub renumber_count: u64,
    pub rotation_count: u64,
    pub revocation_count: u64,
    /// The starts and the ends of access grants.
    pub access_change_count: u64,
    pub abort_count: u64,
    pub advance_count: u64,
    pub revert_count: u64,
    pub cut_off_count: u64,
    pub resync_count: u64,
    pub restore_count: u64,
    /// Refused clones, and clones that replaced a leased instance.
    pub duplicate_count: u64,
    /// Rule changes and revocations for a node that had no fault, behind a proxy that had one.
    pub hostile_path_count: u64,
}

struct Schedule {
    simulation: Simulation,
    /// Some nodes resume from disk, which is safe only without the faults that R19 excludes.
    has_offline_start: bool,
    /// The last slot can be removed. It then enrolls with a new address and its first tag, so the
    /// run's policies have no literals and never retag it.
    has_removals: bool,
    /// Proxies can have faults, and a node can lose the route to one replica.
    has_path_faults: bool,
    /// Rule changes go to every part of the policy.
    has_parts: bool,
    /// A third of the operations grant or revoke access.
    has_access_grants: bool,
    /// Retags move nodes between sites, and grants select and compare sites.
    has_sites: bool,
    /// Some of them are staged, or are undone unless they are confirmed.
    has_stages: bool,
    /// The kinds of operation and of fault that this run uses. Runs that lack some kinds reach
    /// deeper into the others.
    operation_mask: u64,
    fault_mask: u64,
    backups: Vec<StoredNode>,
    may_lack_keys: Vec<bool>,
    /// The controllers' state at some point of the fault phase, if the run continues with a restore.
    controller_backup: Option<Cluster>,
    /// Stretches pauses and faults. A few runs are slow, so that faults outlast WireGuard sessions.
    time_scale: u64,
    fault_count: u64,
}

/// Runs the simulation of `seed`. The same seed gives the same run on every machine.
pub fn run_seed(seed: u64, is_tracing: bool) -> Result<Coverage> {
    run_schedule(Schedule::new(seed)?, is_tracing)
}

/// Like [`run_seed`], with rule changes in several parts, which wait in their queues.
pub fn run_seed_with_parts(seed: u64, is_tracing: bool) -> Result<Coverage> {
    run_schedule(create_schedule_with_parts(seed)?, is_tracing)
}

/// Like [`run_seed_with_parts`], with sites.
pub fn run_seed_with_sites(seed: u64, is_tracing: bool) -> Result<Coverage> {
    run_schedule(Schedule { has_sites: true, ..create_schedule_with_parts(seed)? }, is_tracing)
}

/// Like [`run_seed`], with staged and unconfirmed rule changes. Some seeds also have parts, sites or access
/// grants.
pub fn run_seed_with_stages(seed: u64, is_tracing: bool) -> Result<Coverage> {
    let mut schedule = match seed % 3 {
        0 => Schedule::new(seed)?,
        remainder => Schedule { has_sites: remainder == 1, ..create_schedule_with_parts(seed)? },
    };
    (schedule.has_stages, schedule.has_access_grants) = (true, seed.is_multiple_of(4));
    schedule.operation_mask |= operations::RULE_CHANGE_MASK;
    run_schedule(schedule, is_tracing)
}

/// Like [`run_seed_with_parts`], while the last part has staged every flow. Each removal and each end of an
/// access grant then concerns a flow that its source passes.
pub fn run_seed_beside_stage(seed: u64, is_tracing: bool) -> Result<Coverage> {
    let mut schedule = create_schedule_with_parts(seed)?;
    schedule.has_access_grants = seed.is_multiple_of(2);
    let change = RuleChange::from_grants(Vec::from_iter(PORTS.map(Grant::allow_all)));
    let change = RuleChange { part: PART_COUNT - 1, is_staged: true, ..change };
    schedule.simulation.operate(Operation::ChangeRules(change), None)?;
    run_schedule(schedule, is_tracing)
}

fn create_schedule_with_parts(seed: u64) -> Result<Schedule> {
    let mut schedule = Schedule { has_parts: true, ..Schedule::new(seed)? };
    schedule.operation_mask |= operations::RULE_CHANGE_MASK;
    let settings =
        Settings { is_overlapping: false, ..schedule.simulation.mesh().settings().clone() };
    let parts = (1..PART_COUNT).map(|part| Operation::create_part(format_part(part)));
    for operation in parts.chain([Operation::Other(Action::SetSettings(settings))]) {
        schedule.simulation.operate(operation, None)?;
    }
    Ok(schedule)
}

/// Like [`run_seed`], with access grants.
pub fn run_seed_with_access(seed: u64, is_tracing: bool) -> Result<Coverage> {
    run_schedule(Schedule { has_access_grants: true, ..Schedule::new(seed)? }, is_tracing)
}

fn run_schedule(mut schedule: Schedule, is_tracing: bool) -> Result<Coverage> {
    schedule.simulation.environment.is_tracing = is_tracing;
    let allow_all = RuleChange::from_grants([Grant::allow_all(PORTS.start)]);
    schedule.simulation.operate(Operation::ChangeRules(allow_all), None)?;
    schedule.prepare_proxies()?;
    schedule.run_fault_phase(FAULT_PHASE_MS)?;
    if let Some(backup) = schedule.controller_backup.take() {
        schedule.restore_backup(backup)?;
        schedule.run_fault_phase(FAULT_PHASE_MS / 2)?;
    }
    schedule.run_convergence_phase()?;
    Ok(schedule.measure_coverage())
}

/// Returns what an open renumber or a staged rule change needs from the operator.
fn find_operator_step(simulation: &Simulation) -> Option<Operation> {
    let mesh = simulation.mesh();
    if let Some(stage) = mesh.iter_open_changes().find_map(|change| mesh.summarize_stage(change)) {
        let advance = Operation::MoveStage { slot: None, is_advanced: true };
        return Some(if stage.awaits_confirmation { Operation::Confirm } else { advance });
    }
    match simulation.mesh().get_renumber_hold()? {
        Hold::Stage { .. } => Some(Operation::Advance(None)),
        Hold::RetireApproval => Some(Operation::ApproveRetire),
        _ => None,
    }
}

fn draw_settings(random: &mut Xoshiro256PlusPlus, has_path_faults: bool) -> Settings {
    let has_proxies = has_path_faults && random.random_bool(0.8);
    // A node whose lease has less than 8 s left avoids proxies.
    let leases_ms: &[u64] = if has_proxies {
        &[6000, 10_000, 16_000, 16_000, 86_400_000, 86_400_000]
    } else {
        &[6000, 10_000, 86_400_000]
    };
    let mut choose_ms = |values: &[u64]| {
        Duration::from_millis(values[random.random_range(0..values.len() as u32) as usize])
    };
    Settings {
        offline_deadline: choose_ms(leases_ms),
        step_timeout: choose_ms(&[0, 500, 2000]),
        drain: choose_ms(&[0, 500, 2000]),
        // An operator who sets less than the time to leave a broken path accepts the cut-off.
        grace: if has_path_faults { Settings::default().grace } else { choose_ms(&[3000, 5000]) },
        replica_timeout: choose_ms(&[3000, 10_000]),
        peering_idle_timeout: choose_ms(&[5000, 3_600_000]),
        key_lifetime: random.random_bool(0.05).then_some(Duration::from_secs(15)),
        is_overlapping: random.random_bool(0.7),
        offline_start_tags: (0..TAG_COUNT)
            .filter(|_| random.random_bool(0.05))
            .map(format_tag)
            .collect(),
        prepeer_small_group_size: if random.random_bool(0.3) { 1 } else { 0 },
        proxy_tags: (0..TAG_COUNT)
            .filter(|_| has_proxies && random.random_bool(0.6))
            .map(format_tag)
            .collect(),
        ..Settings::default()
    }
}

impl Schedule {
    fn new(seed: u64) -> Result<Self> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(!seed);
        let has_path_faults = random.random_bool(0.5);
        let (settings, node_count) =
            (draw_settings(&mut random, has_path_faults), random.random_range(2..=5u32) as usize);
        let mut simulation = Simulation::new(seed, node_count, &settings)?;
        let time_scale = if random.random_bool(0.01) { 20 } else { 1 };
        let environment = &mut simulation.environment;
        environment.max_delay_ms = [0, 30, 100][environment.draw_index(3)];
        environment.datagram_loss_rate = [0.0, 0.0, 0.01][environment.draw_index(3)];
        simulation.cluster.duplicate_rate = [0.0, 0.02, 0.2][environment.draw_index(3)];
        let family = [AddressFamily::Ipv4, AddressFamily::Ipv6][environment.draw_index(2)];
        let [metered_rate, nat_rate, slow_link_rate] =
            [(); 3].map(|()| [0.0, 0.0, 0.5][environment.draw_index(3)]);
        for machine in &mut simulation.machines {
            machine.is_metered = environment.sample_bool(metered_rate);
            machine.has_sparse_heartbeats = machine.slot % 2 == 1;
            let attachment = &mut machine.attachment;
            attachment.family = family;
            attachment.is_behind_nat = environment.sample_bool(nat_rate);
            attachment.downlink_bytes_per_second =
                environment.sample_bool(slow_link_rate).then_some(2000);
            attachment
                .round_trips_ms
                .fill_with(|| environment.sample_range(0..=environment.max_delay_ms));
            machine.clock_rate = environment.sample_range(995..=1005);
            machine.is_hostile = environment.sample_bool(0.1);
        }
        if environment.sample_bool(0.3) {
            simulation.machines[node_count - 1].down_until_ms =
                environment.sample_range(0..=FAULT_PHASE_MS);
        }
        for _ in 0..node_count + 2 {
            let source = environment.draw_index(node_count);
            let destination = (source + 1 + environment.draw_index(node_count - 1)) % node_count;
            simulation.flows.push(Flow::new(
                source,
                destination,
                PORTS.start + environment.draw_index(PORTS.len()) as u16,
            ));
        }
        let has_removals = random.random_bool(0.25);
        let mut draw_mask = || random.random::<u64>() | random.random::<u64>() | 1;
        Ok(Self {
            simulation,
            has_offline_start: !settings.offline_start_tags.is_empty(),
            has_removals,
            has_path_faults,
            has_parts: false,
            has_access_grants: false,
            has_sites: false,
            has_stages: false,
            operation_mask: draw_mask(),
            fault_mask: draw_mask(),
            backups: vec![StoredNode::default(); node_count],
            may_lack_keys: vec![false; node_count],
            controller_backup: None,
            time_scale,
            fault_count: 0,
        })
    }

    /// Lets the nodes move to their proxies, some of which are hostile for the whole run.
    fn prepare_proxies(&mut self) -> Result<()> {
        if self.simulation.mesh().settings().proxy_tags.is_empty() {
            return Ok(());
        }
        for slot in 0..self.simulation.machines.len() {
            if self.sample_range(2) == 0 {
                self.inject_proxy_fault(slot, u64::MAX);
            }
        }
        let duration_ms = self.choose(&[0, RECOVERY_TIMEOUT_MS]);
        self.simulation.run_for(Duration::from_millis(duration_ms))
    }

    fn sample_range(&mut self, max: u64) -> u64 {
        self.simulation.environment.sample_range(0..=max)
    }

    fn draw_index(&mut self, length: usize) -> usize {
        self.simulation.environment.draw_index(length)
    }

    fn choose<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.draw_index(items.len())]
    }

    fn draw_slot(&mut self) -> Slot {
        self.draw_index(self.simulation.machines.len())
    }

    fn restore_backup(&mut self, backup: Cluster) -> Result<()> {
        for (machine, may_lack_keys) in self.simulation.machines.iter().zip(&mut self.may_lack_keys)
        {
            *may_lack_keys |= machine.is_locked_out();
        }
        self.simulation.restore_backup(backup)
    }

    fn run_fault_phase(&mut self, duration_ms: u64) -> Result<()> {
        let end_ms = self.simulation.now_ms() + duration_ms * self.time_scale;
        let (max_pause_ms, fault_percent) = (500 + self.sample_range(2000), self.sample_range(60));
        while self.simulation.now_ms() < end_ms {
            // Short pauses put a fault between the steps of the operation before it.
            let max_ms = if self.sample_range(2) == 0 {
                max_pause_ms / 5
            } else {
                max_pause_ms * self.time_scale
            };
            let pause = Duration::from_millis(self.sample_range(max_ms));
            self.simulation.run_for(pause)?;
            let slot = self.draw_slot();
            if self.simulation.machines[slot].disk.checkpoint.is_some() {
                self.backups[slot] = self.simulation.machines[slot].disk.clone();
            }
            if self.sample_range(119) == 0
                && self.simulation.cluster.has_quorum(self.simulation.now_ms())
            {
                self.controller_backup = Some(self.simulation.cluster.clone());
            }
            if self.sample_range(99) < fault_percent {
                self.inject_fault()?;
            } else if let Some(operation) = self.draw_operation() {
                let deadline = (self.sample_range(1) == 0)
                    .then(|| Duration::from_millis(self.sample_range(8000)));
                let simulation = &mut self.simulation;
                if let Some(proposal) = simulation.build_proposal(operation, deadline) {
                    simulation.cluster.propose(&mut simulation.environment, proposal);
                }
            }
        }
        Ok(())
    }

    fn replace_machine(&mut self, slot: Slot) -> Result<()> {
        (self.backups[slot], self.may_lack_keys[slot]) = (StoredNode::default(), false);
        self.simulation.replace_machine(slot)
    }

    /// Waits for the faults to end, replaces the nodes that have lost all their keys or were
    /// revoked, and requires everything to become final.
    fn run_convergence_phase(&mut self) -> Result<()> {
        let machines = &self.simulation.machines;
        let fault_ends = machines.iter().map(|it| {
            it.get_control_fault_end_ms()
                .max(it.get_tunnel_fault_end_ms())
                .max(it.disk_full_until_ms)
        });
        let pause_ends = self.simulation.flows.iter().map(|flow| flow.paused_until_ms);
        let end_ms =
            fault_ends.chain(pause_ends).fold(self.simulation.controller_fault_end_ms, u64::max);
        self.simulation
            .run_for(Duration::from_millis(end_ms.saturating_sub(self.simulation.now_ms())))?;
        let find_rejected =
            |simulation: &Simulation| simulation.machines.iter().position(Machine::is_locked_out);
        for replacement_count in 0.. {
            ensure!(
                replacement_count <= MAX_REPLACEMENT_COUNT,
                "a node is still locked out after replacement_count={replacement_count}"
            );
            let is_decided = |simulation: &Simulation| {
                find_rejected(simulation).is_some()
                    || simulation.find_stopped_straggler().is_some()
                    || find_operator_step(simulation).is_some()
                    || simulation.find_unfinished_work().is_none()
            };
            let result = self.simulation.run_until(CONVERGENCE_TIMEOUT, is_decided);
            let work = self.simulation.find_unfinished_work().unwrap_or_default();
            result.map_err(|error| error.context(format!("while {work}")))?;
            if self.simulation.find_stopped_straggler().is_some() {
                self.simulation.confirm_straggler_down()?;
                continue;
            }
            if let Some(operation) = find_operator_step(&self.simulation) {
                let simulation = &mut self.simulation;
                if let Some(proposal) = simulation.build_proposal(operation, None) {
                    simulation.cluster.propose(&mut simulation.environment, proposal);
                }
                simulation.run_for(Duration::from_secs(1))?;
                continue;
            }
            let Some(slot) = find_rejected(&self.simulation) else { break };
            let is_justified = match self.simulation.machines[slot].rejection {
                Some(Rejection::UnknownKey) => {
                    self.may_lack_keys[slot] || self.simulation.is_deleted(slot)
                }
                // The name was revoked or removed before the node could claim it.
                Some(Rejection::Enrollment(_)) => {
                    self.has_removals && slot + 1 == self.simulation.machines.len()
                }
                _ => self.simulation.machines[slot]
                    .get_view()
                    .is_none_or(|view| !is_member(self.simulation.mesh(), &view.local)),
            };
            // A restore can lose a token, an enrollment or a revocation, but must not lose a node's keys.
            let (machine, oracle) =
                (&self.simulation.machines[slot], &self.simulation.cluster.oracle);
            let is_orphaned = machine.rejection == Some(Rejection::UnknownKey)
                && machine.get_running_node().is_some_and(|node| oracle.is_in_backup(&node));
            ensure!(
                is_justified || (self.simulation.restored_at_ms.is_some() && !is_orphaned),
                "P4: n{slot} kept its disk, and is locked out"
            );
            self.replace_machine(slot)?;
        }
        self.simulation.converge(Duration::ZERO)
    }

    fn measure_coverage(&self) -> Coverage {
        use ceview_rollout::EventKind::{NodeCutOff, NodeDuplicate, NodeResynced};
        let mesh = self.simulation.mesh();
        let count_changes =
            |kind| mesh.iter_changes().filter(|change| change.kind == kind).count() as u64;
        let count_events =
            |kind| mesh.iter_events_after(0).filter(|event| event.kind == kind).count() as u64;
        let count_actions = |prefix| {
            mesh.iter_events_after(0).filter(|event| event.message.starts_with(prefix)).count()
                as u64
        };
        Coverage {
            virtual_ms: self.simulation.now_ms(),
            delivery_count: self.simulation.delivery_count,
            fault_count: self.fault_count,
            rule_change_count: count_changes(ChangeKind::Policy),
            renumber_count: count_changes(ChangeKind::Renumber),
            rotation_count: count_changes(ChangeKind::KeyRotation),
            revocation_count: count_changes(ChangeKind::Revocation),
            access_change_count: count_changes(ChangeKind::Access),
            abort_count: mesh
                .iter_changes()
                .filter(|change| change.state == ChangeState::Aborted)
                .count() as u64,
            advance_count: count_actions("advance "),
            revert_count: count_actions("revert "),
            cut_off_count: count_events(NodeCutOff),
            resync_count: count_events(NodeResynced),
            restore_count: self.simulation.restored_at_ms.is_some().into(),
            hostile_path_count: self.simulation.removals.hostile_path_count,
            duplicate_count: count_events(NodeDuplicate),
        }
    }
}
