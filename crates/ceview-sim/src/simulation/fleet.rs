//! Thousands of nodes in three regions, whose controllers have interfaces with a packet rate (R31).
//!
//! Nodes and replicas are those of a [`Simulation`]. The oracle is left out, because it compares
//! every pair of nodes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ceview_model::{ChangeId, Generation};
use ceview_rollout::{Mesh, NodeState, Settings};
use ceview_session::FanOut;
use ipnet::Ipv4Net;

use super::underlay::REPLICA_COUNT;
use super::{Machine, PacketCounts, Simulation};
use crate::policy::TAG_COUNT;
use crate::{Grant, Operation, PORTS, RuleChange, Selector};

/// Between the regions, each of which has the replica with its index. The first one leads.
const ROUND_TRIPS_MS: [[u64; REPLICA_COUNT]; REPLICA_COUNT] =
    [[2, 30, 60], [30, 2, 30], [60, 30, 2]];
/// Of every ten nodes, six are in the first region and three in the second.
const REGION_INDEXES: [usize; 10] = [0, 1, 0, 0, 1, 0, 2, 0, 1, 0];
/// The fan-out is simulated at the resolution of its timer, and heartbeats alone at a coarser one.
const BUSY_STEP_MS: u64 = FanOut::INTERVAL.as_millis() as u64;
const IDLE_STEP_MS: u64 = 20;
/// How long the steps stay short after a generation.
const BUSY_TIME_MS: u64 = 600;
const ENROLLMENTS_PER_MS: usize = 4;
const ENROLLMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// For the redirects that balance the replicas, and the nodes' search for relays.
const WARM_UP_TIME: Duration = Duration::from_secs(12);

pub struct Fleet {
    simulation: Simulation,
    /// The newest generation, and until when it keeps the steps short.
    busy_until: Option<(Generation, u64)>,
    /// The rule changes that some node has yet to apply.
    open_changes: Vec<OpenChange>,
    /// For each finished rule change, the time from its commit until each node applied it, sorted.
    pub latencies_ms: Vec<Vec<u64>>,
}

struct OpenChange {
    generation: Generation,
    committed_at_ms: u64,
    latencies_ms: Vec<u64>,
}

impl Fleet {
    /// Returns an idle fleet, in which each node is peered with the hub of its tag.
    pub fn start(seed: u64, node_count: usize, packets_per_second: u64) -> Result<Self> {
        let settings = Settings { prepeer_large_group_size: 65_536, ..Settings::default() };
        let mut simulation = Simulation::new(seed, node_count, &settings)?;
        simulation.cluster.skips_oracle = true;
        for (machine, &region) in simulation.machines.iter_mut().zip(REGION_INDEXES.iter().cycle())
        {
            machine.attachment.round_trips_ms = ROUND_TRIPS_MS[region];
            machine.down_until_ms = (machine.slot / ENROLLMENTS_PER_MS) as u64;
        }
        for (replica, round_trip_ms) in
            simulation.servers.replicas.iter_mut().zip(ROUND_TRIPS_MS[0])
        {
            replica.interface.packets_per_second = Some(packets_per_second);
            replica.lag_ms = round_trip_ms / 2;
            // A proposal travels to the leader, which then waits for its nearest follower.
            replica.commit_delay_ms = round_trip_ms / 2 + ROUND_TRIPS_MS[0][1];
        }
        let mut fleet = Self {
            simulation,
            busy_until: None,
            open_changes: Vec::new(),
            latencies_ms: Vec::new(),
        };
        fleet.run_until(ENROLLMENT_TIMEOUT, |it| it.count_live_nodes() == node_count)?;
        fleet.busy_until = Some(Default::default());
        fleet.change_rules(None)?;
        fleet.run_for(WARM_UP_TIME)?;
        fleet.latencies_ms.clear();
        fleet.take_packet_counts();
        Ok(fleet)
    }

    pub fn now_ms(&self) -> u64 {
        self.simulation.now_ms()
    }

    pub fn mesh(&self) -> &Mesh {
        self.simulation.mesh()
    }

    pub fn count_dials(&self) -> u64 {
        self.simulation.machines.iter().map(|machine| machine.dial_count).sum()
    }

    /// Returns the length of the log.
    pub fn count_entries(&self) -> usize {
        self.simulation.cluster.log.len()
    }

    /// Returns the number of nodes that each replica serves.
    pub fn count_connections(&self) -> Vec<usize> {
        let indexes = || self.simulation.machines.iter().map(Machine::get_replica_index);
        (0..REPLICA_COUNT).map(|index| indexes().filter(|&it| it == Some(index)).count()).collect()
    }

    /// Returns what all replicas have sent since the last call.
    pub fn take_packet_counts(&mut self) -> PacketCounts {
        let mut total = PacketCounts::default();
        for replica in &mut self.simulation.servers.replicas {
            let counts = std::mem::take(&mut replica.interface.counts);
            total.drop_count += counts.drop_count;
            total.max_queue_length = total.max_queue_length.max(counts.max_queue_length);
            counts.sent.into_iter().for_each(|it| *total.sent.entry(it.0).or_default() += it.1);
        }
        total
    }

    pub fn rotate_keys(&mut self) -> Result<ChangeId> {
        self.simulation.operate(Operation::Rotate(None), None)?.context("no rotation started")
    }

    pub fn renumber(&mut self, range: Ipv4Net) -> Result<ChangeId> {
        self.simulation.operate(Operation::Renumber(range), None)?.context("no renumber started")
    }

    /// Commits a rule change for every node, after which only `open_port` is open among all of them.
    pub fn change_rules(&mut self, open_port: Option<u16>) -> Result<ChangeId> {
        let hub_grants = (0..TAG_COUNT).map(|tag| Grant {
            source: Selector::Tag(tag),
            destination: Selector::Name(tag.into()),
            port: PORTS.start,
        });
        let grants = Vec::from_iter(hub_grants.chain(open_port.map(Grant::allow_all)));
        let operation = Operation::ChangeRules(RuleChange::from_grants(grants));
        let id = self.simulation.operate(operation, None)?.context("the rules are unchanged")?;
        self.open_changes.push(OpenChange {
            generation: self.mesh().get_change(id)?.generation.context("the change is queued")?,
            committed_at_ms: self.now_ms(),
            latencies_ms: Vec::new(),
        });
        Ok(id)
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<()> {
        let end_ms = self.now_ms() + duration.as_millis() as u64;
        self.run_until(duration, |fleet| fleet.now_ms() >= end_ms)
    }

    pub fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let started_at_ms = self.now_ms();
        while !is_done(self) {
            let elapsed = Duration::from_millis(self.now_ms() - started_at_ms);
            ensure!(elapsed < timeout, "the fleet's condition is false after timeout={timeout:?}");
            self.advance()?;
        }
        Ok(())
    }

    fn count_live_nodes(&self) -> usize {
        let mesh = self.mesh();
        mesh.iter_nodes().filter(|node| node.get_state(mesh.now()) == NodeState::Live).count()
    }

    fn advance(&mut self) -> Result<()> {
        let simulation = &mut self.simulation;
        let (generation, now_ms) = (simulation.mesh().head().generation, simulation.now_ms());
        if let Some(busy_until) = self.busy_until.as_mut().filter(|it| it.0 != generation) {
            *busy_until = (generation, now_ms + BUSY_TIME_MS);
        }
        let is_busy = self.busy_until.is_some_and(|it| now_ms < it.1);
        simulation.step_ms = if is_busy { BUSY_STEP_MS } else { IDLE_STEP_MS };
        simulation.environment.now_ms += simulation.step_ms;
        let (now_ms, node_count) = (simulation.now_ms(), simulation.machines.len());
        while let Some(proposal) = simulation.cluster.poll_proposal(now_ms) {
            simulation.cluster.commit(&simulation.environment, proposal)?;
        }
        simulation.advance_replicas()?;
        let get_generation = |it: &Machine| it.get_view().map(|view| view.head.generation);
        for slot in 0..node_count {
            let machine = &mut simulation.machines[slot];
            if machine.is_idle(now_ms) {
                continue;
            }
            machine.update_clock(now_ms);
            let previous = get_generation(machine);
            simulation.advance_machine(slot)?;
            let machine = &mut simulation.machines[slot];
            machine.schedule_wakeup(now_ms);
            for change in &mut self.open_changes {
                if previous < Some(change.generation)
                    && get_generation(machine) >= Some(change.generation)
                {
                    change.latencies_ms.push(now_ms - change.committed_at_ms);
                }
            }
        }
        let finished = self.open_changes.extract_if(.., |it| it.latencies_ms.len() == node_count);
        self.latencies_ms.extend(finished.map(|change| change.latencies_ms));
        Ok(())
    }
}
