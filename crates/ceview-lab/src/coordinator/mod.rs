//! Drives a run: starts the cluster, the nodes and the traffic, plays the timeline, and collects
//! the histories.

mod access;
mod changes;
mod clocks;
mod controller_faults;
mod controller_load;
mod costs;
mod diagnosis;
mod events;
mod expectations;
mod faults;
mod impact;
mod machines;
mod merged_edits;
mod observations;
mod operations;
mod operators;
mod parts;
mod phase_analysis;
mod phases;
mod proxies;
mod relays;
mod restore;
mod setup;
mod timeline;
mod verdict;

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::AtomicU32;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use ceview_api::{Client, Config};
use ceview_checker::{Event, HistoryWriter, Timestamp};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub use machines::Machines;
pub use phases::PhaseLog;
pub use verdict::Recording;

use crate::host::messages::Milestone;
use crate::machine::messages::{ControllerOperation, MachineReply, MachineRequest};
use crate::machine::{MachineOptions, get_clock_name};
use crate::network::Network;
use crate::plan::{Flow, Plan};
use crate::run_options::RunOptions;

/// Lets the last probes arrive before the histories are closed.
const DRAIN_DURATION: Duration = Duration::from_millis(200);

/// A run of this size prints the warnings of its processes even if it passes.
const MIN_DIAGNOSED_NODE_COUNT: usize = 10_000;

pub struct Coordinator {
    plan: Arc<Plan>,
    options: RunOptions,
    local: MachineOptions,
    machines: Machines,
    network: Network,
    history: HistoryWriter,
    started_at: Instant,
    /// Set once controller 0 is initialized.
    operator: OnceLock<(Config, Client)>,
    /// By controller: a client that asks only that one.
    controller_clients: OnceLock<Vec<Option<Client>>>,
    /// What each machine has been asked in the set-up, to repeat if it restarts.
    setup_requests: Mutex<BTreeMap<usize, Vec<MachineRequest>>>,
    /// By node. Set when traffic starts.
    initial_addresses: OnceLock<Vec<Ipv4Addr>>,
    events: events::Events,
    /// Locked from the edit to the reply, so that the cluster saves edits in their order.
    mesh: tokio::sync::Mutex<operations::IntendedMesh>,
    /// By fault: the keys that its nodes had when their disks were copied.
    copied_keys: Mutex<BTreeMap<usize, faults::PublicKeys>>,
    backup: Mutex<Option<restore::Backup>>,
    /// By the name of the operator.
    operator_clients: tokio::sync::Mutex<BTreeMap<String, Client>>,
    /// The edits that were refused because another operator was first.
    conflict_count: AtomicU32,
    edit_log: Mutex<merged_edits::EditLog>,
    changes: Mutex<Vec<changes::SubmittedChange>>,
    revocations: Mutex<observations::Revocations>,
    controller_faults: Mutex<controller_faults::ControllerFaults>,
    controller_load: controller_load::ControllerLoad,
    phases: Arc<PhaseLog>,
    /// By change: when the request that saved it was sent.
    request_times: Mutex<BTreeMap<u64, Timestamp>>,
    /// Ends the set-up with an error, or the timeline with a failure.
    early_end: CancellationToken,
    /// Numbers the requests and the occurrences of faults. The first request of a change has that
    /// change's index instead, by which flows refer to it.
    next_id: AtomicU32,
    /// Ended with the run.
    background_tasks: Mutex<JoinSet<()>>,
    failures: Mutex<Vec<String>>,
}

impl Coordinator {
    pub async fn record_run(
        plan: Arc<Plan>,
        options: RunOptions,
        local: MachineOptions,
        machines: Machines,
        network: Network,
        phases: Arc<PhaseLog>,
        early_end: CancellationToken,
    ) -> Result<Recording> {
        let history_path = local.get_history_directory().join("coordinator");
        let coordinator = Arc::new(Self {
            history: HistoryWriter::create(&history_path, &get_clock_name(0))?,
            started_at: Instant::now(),
            initial_addresses: OnceLock::new(),
            operator: OnceLock::new(),
            controller_clients: OnceLock::new(),
            setup_requests: Mutex::default(),
            events: events::Events::default(),
            mesh: operations::IntendedMesh::new(&plan).into(),
            copied_keys: Mutex::default(),
            backup: Mutex::default(),
            operator_clients: Default::default(),
            conflict_count: AtomicU32::default(),
            edit_log: Mutex::default(),
            changes: Mutex::default(),
            revocations: Mutex::default(),
            controller_faults: Mutex::default(),
            controller_load: Default::default(),
            next_id: AtomicU32::new(plan.scenario.changes.len() as u32),
            background_tasks: Mutex::default(),
            failures: Mutex::default(),
            request_times: Mutex::default(),
            phases,
            early_end,
            plan,
            options,
            local,
            machines,
            network,
        });
        let result = coordinator.run_phases().await;
        if result.is_err() {
            coordinator.print_diagnosis().await;
        }
        coordinator.background_tasks.lock().abort_all();
        result
    }

    /// Returns the clock offsets, the flows that have had a reply, and the last reading.
    async fn set_up_mesh(self: &Arc<Self>) -> Result<(clocks::Offsets, Vec<Flow>, costs::Reading)> {
        self.limit_phase("starting the controllers", self.start_controllers()).await?;
        self.spawn_background(self.clone().monitor_controllers());
        self.limit_phase("starting the relays", self.start_relays()).await?;
        let first_offsets = self
            .limit_phase("measuring the clocks", clocks::measure_offsets(&self.machines))
            .await?;
        let tokens = self.limit_phase("creating the tokens", self.prepare_enrollment()).await?;
        let reading = self.read_counters().await;
        let node_count = Some(self.plan.count_nodes() as u64);
        let enroll = self.run_phase(
            "enrollment",
            (Milestone::Enrolled, node_count),
            self.enroll_nodes(tokens),
        );
        let addresses = self.limit_phase("enrolling the nodes", enroll).await?;
        self.limit_phase("moving the nodes to proxies", self.wait_for_proxies()).await?;
        let reading = self.record_cost("enrollment", &reading).await;
        self.limit_phase("applying the first policy", self.apply_first_policy()).await?;
        let reading = self.record_cost("first policy", &reading).await;
        let awaited_flows =
            self.limit_phase("starting the traffic", self.start_traffic(&addresses)).await?;
        let reading = self.record_cost("first contact", &reading).await;
        Ok((first_offsets, awaited_flows, reading))
    }

    async fn run_phases(self: &Arc<Self>) -> Result<Recording> {
        let setup = self.early_end.run_until_cancelled(self.set_up_mesh()).await;
        let (first_offsets, awaited_flows, reading) =
            setup.context("interrupted in the set-up")??;
        self.spawn_background(self.clone().resume_restarted_machines());
        self.spawn_background(self.clone().sample_nodes());
        self.spawn_background(self.clone().sample_queue());
        self.count_control_bytes().await?;
        self.history.record(Event::Steady);
        let steady_at = Instant::now();
        tokio::time::sleep(self.plan.scenario.warmup).await;
        let reading = self.record_cost("warm-up", &reading).await;
        self.early_end.run_until_cancelled(self.wait_for_start()).await;
        self.start_load_sampling().await;
        let idle = (self.count_control_bytes().await?, steady_at.elapsed());
        self.play_timeline().await;
        if !self.failures.lock().is_empty() {
            self.print_diagnosis().await;
        }
        let pending = self.limit_phase("waiting for recovery", self.wait_for_recovery()).await?;
        tokio::time::sleep(self.plan.scenario.cooldown).await;
        self.finish_load_sampling().await;
        self.history.record(Event::Draining);
        self.declare_run(&awaited_flows, steady_at.elapsed())?;
        self.record_control_bytes(idle, self.count_control_bytes().await?);
        self.limit_phase("ending the traffic", self.end_traffic(&reading)).await?;
        self.record_open_measurements(pending);
        let last_offsets = self
            .limit_phase("measuring the clocks", clocks::measure_offsets(&self.machines))
            .await?;
        let history_directory = self.local.get_history_directory();
        self.machines
            .download_histories(&history_directory)
            .await
            .context("cannot collect the histories")?;
        if self.plan.count_nodes() >= MIN_DIAGNOSED_NODE_COUNT {
            self.print_machine_findings().await;
        }
        self.dismiss_machines().await;
        self.history.close()?;
        self.print("checking the history");
        Ok(Recording {
            paths: self.local.list_history_files()?,
            clocks: clocks::combine_offsets(&first_offsets, &last_offsets),
            changes: self.changes.lock().clone(),
            failures: self.failures.lock().clone(),
        })
    }

    async fn wait_for_start(&self) {
        let Some(start_at) = self.options.start_at else { return };
        match start_at.duration_since(std::time::SystemTime::now()) {
            Ok(delay) => {
                self.print(&format!("waiting {} s for the start time", delay.as_secs()));
                tokio::time::sleep(delay).await;
            }
            Err(late) => self.add_failure(format!(
                "the set-up ended {:?} after the start time",
                late.duration()
            )),
        }
    }

    /// Waits for the nodes that are recovering from a fault. Returns the measurements left open.
    async fn wait_for_recovery(&self) -> Result<Vec<String>> {
        let deadline = Instant::now() + self.plan.scenario.recovery_timeout;
        loop {
            let pending =
                self.machines.call_hosts(&MachineRequest::CountPending).await?.open_measurements;
            if pending.is_empty() || self.early_end.is_cancelled() || Instant::now() >= deadline {
                return Ok(pending);
            }
            tokio::time::sleep(setup::POLL_INTERVAL).await;
        }
    }

    async fn count_control_bytes(&self) -> Result<Vec<u64>> {
        let tally = self.machines.call_hosts(&MachineRequest::CountControlBytes);
        Ok(self.limit_phase("counting control bytes", tally).await?.control_byte_counts)
    }

    /// `start` is the reading at the start of the timeline.
    async fn end_traffic(&self, start: &costs::Reading) -> Result<()> {
        self.machines.call_hosts(&MachineRequest::StopTraffic).await?;
        tokio::time::sleep(DRAIN_DURATION).await;
        self.record_final_counters(&self.record_cost("timeline", start).await);
        self.background_tasks.lock().abort_all();
        self.measure_pending_phases().await;
        if let Err(error) = self.observe_final_state().await {
            self.add_failure(format!("cannot read the final state: {error:#}"));
        }
        self.machines.call_hosts(&MachineRequest::Finish).await.map(drop)
    }

    /// Tells each machine that the run has ended in order. One that is down does not matter now.
    async fn dismiss_machines(&self) {
        let machines = 0..self.plan.placement.machine_count;
        let calls = Vec::from_iter(
            machines.map(|machine| self.machines.call(machine, &MachineRequest::Dismiss)),
        );
        let _ =
            tokio::time::timeout(Duration::from_secs(5), futures::future::join_all(calls)).await;
    }

    async fn limit_phase<T>(
        &self,
        name: &str,
        phase: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let timeout = self.plan.scenario.timeout;
        let diagnose_periodically = async {
            loop {
                tokio::time::sleep(diagnosis::DIAGNOSIS_INTERVAL).await;
                self.print_diagnosis().await;
            }
        };
        let result = tokio::select! {
            result = tokio::time::timeout(timeout, phase) => result,
            result = diagnose_periodically => result,
        };
        result
            .unwrap_or_else(|_| Err(anyhow::anyhow!("it took over timeout={timeout:?}")))
            .with_context(|| format!("failed while {name}"))
    }

    fn get_config(&self) -> &Config {
        &self.operator.get().expect("the controllers are started first").0
    }

    fn get_client(&self) -> &Client {
        &self.operator.get().expect("the controllers are started first").1
    }

    async fn operate_controller(
        &self,
        controller: usize,
        operation: ControllerOperation,
    ) -> Result<MachineReply> {
        let machine = self.plan.placement.locate_controller(controller);
        self.machines.call(machine, &MachineRequest::Controller(controller, operation)).await
    }

    fn allocate_id(&self) -> u32 {
        self.next_id.fetch_add(1, std::sync::atomic::Ordering::Relaxed)
    }

    /// Runs `task` until the run ends. Its error fails the run.
    fn spawn_background(self: &Arc<Self>, task: impl Future<Output = Result<()>> + Send + 'static) {
        let coordinator = self.clone();
        self.background_tasks.lock().spawn(async move {
            if let Err(error) = catch_panic(task).await {
                coordinator.add_failure(format!("{error:#}"));
            }
        });
    }

    fn add_failure(&self, message: String) {
        self.print(&format!("failure: {message}"));
        self.failures.lock().push(message);
    }

    fn record_measurement(&self, name: impl Into<String>, value: f64) {
        self.history.record(Event::Measurement { name: name.into(), value });
    }

    fn record_time_since(&self, name: impl Into<String>, start: Instant) {
        self.record_measurement(name, start.elapsed().as_secs_f64() * 1e3);
    }

    fn print(&self, message: &str) {
        (self.options.print_progress)(&format!(
            "[{:7.2}s] {message}",
            self.started_at.elapsed().as_secs_f64()
        ));
    }
}

/// A build that unwinds would otherwise lose the task, and could pass the run without its checks.
async fn catch_panic(task: impl Future<Output = Result<()>>) -> Result<()> {
    let result = AssertUnwindSafe(task).catch_unwind().await;
    result.unwrap_or_else(|_| Err(anyhow::anyhow!("a task of the lab panicked")))
}
