//! Measures each phase when it ends, from the running machines. It needs no history, so a run that
//! fails keeps these figures.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use ceview_api::{Change, ChangeKind, ChangeState};
use ceview_checker::Timestamp;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Coordinator;
use super::clocks::measure_offset;
use super::phase_analysis::{FinishedNode, Loads};
use crate::host::messages::{Milestone, NodeFinish};
use crate::machine::messages::{MachineReply, MachineRequest};
use crate::phase::Phase;

const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a rule change that has completed past a silent node is read, until it is enforced.
const OVERDUE_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Outlives the coordinator.
#[derive(Default)]
pub struct PhaseLog {
    /// The phases without a final measurement. All maps have the start of the phase as their key.
    pending: Mutex<BTreeMap<Timestamp, PendingPhase>>,
    measured: Mutex<BTreeMap<Timestamp, Phase>>,
}

impl PhaseLog {
    pub fn list_phases(&self) -> Vec<Phase> {
        self.measured.lock().values().cloned().collect()
    }
}

#[derive(Clone)]
struct PendingPhase {
    milestone: Milestone,
    /// Has only what is known at the start.
    phase: Phase,
}

fn to_millis(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

impl Coordinator {
    /// Runs `task` as the phase `name`, in which `audience_count` nodes reach `milestone`.
    pub(super) async fn run_phase<T>(
        self: &Arc<Self>,
        name: &str,
        (milestone, audience_count): (Milestone, Option<u64>),
        task: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let start = Timestamp::now();
        self.open_phase(
            start,
            milestone,
            Phase { name: name.into(), audience_count, ..Phase::default() },
        );
        let output = task.await?;
        let coordinator = self.clone();
        self.spawn_background(async move {
            coordinator.end_phase(start).await;
            Ok(())
        });
        Ok(output)
    }

    /// Measures the running `change` once it is enforced.
    pub(super) fn start_change_phase(self: &Arc<Self>, name: &str, change: &Change) {
        if self.plan.has_phase_measurements() {
            self.spawn_background(self.clone().follow_change_phase(name.into(), change.clone()));
        }
    }

    async fn follow_change_phase(self: Arc<Self>, name: String, change: Change) -> Result<()> {
        let (milestone, audience_count) = match (change.kind, change.generation) {
            (ChangeKind::Policy, Some(generation)) if change.stage.is_none() => {
                (Milestone::Rules { generation }, Some(change.audience_count))
            }
            (ChangeKind::KeyRotation, _) => (Milestone::KeySwitch, None),
            (ChangeKind::Renumber, _) => (Milestone::AddressSwitch, None),
            _ => return Ok(()),
        };
        let Some(start) = self.request_times.lock().get(&change.id).copied() else { return Ok(()) };
        let phase = Phase { name, change_id: Some(change.id), audience_count, ..Phase::default() };
        self.open_phase(start, milestone, phase);
        let client = self.get_client();
        let is_overdue =
            |it: &Change| it.state == ChangeState::Complete && it.enforced_unix_ms.is_none();
        let Ok(mut change) = client.wait_for_change(change.id, ChangeState::Enforced).await else {
            return Ok(());
        };
        if is_overdue(&change) {
            self.measure_phase(start).await;
        }
        while is_overdue(&change) {
            tokio::time::sleep(OVERDUE_POLL_INTERVAL).await;
            let Ok(later) = client.wait_for_change(change.id, ChangeState::Enforced).await else {
                return Ok(());
            };
            change = later;
        }
        self.end_phase(start).await;
        Ok(())
    }

    /// Measures the phases that have not ended, or whose final measurement has not.
    pub(super) async fn measure_pending_phases(&self) {
        let starts = Vec::from_iter(self.phases.pending.lock().keys().copied());
        join_all(Vec::from_iter(starts.into_iter().map(|start| self.measure_phase(start)))).await;
    }

    fn open_phase(&self, start: Timestamp, milestone: Milestone, mut phase: Phase) {
        if self.plan.has_phase_measurements() {
            let age = Timestamp::now().since(start);
            phase.started_ms = to_millis(self.started_at.elapsed().saturating_sub(age));
            self.phases.pending.lock().insert(start, PendingPhase { milestone, phase });
        }
    }

    async fn end_phase(&self, start: Timestamp) {
        if let Some(pending) = self.phases.pending.lock().get_mut(&start) {
            pending.phase.has_ended = true;
        }
        self.measure_phase(start).await;
        self.phases.pending.lock().remove(&start);
    }

    async fn measure_phase(&self, start: Timestamp) {
        let Some(PendingPhase { milestone, mut phase }) =
            self.phases.pending.lock().get(&start).cloned()
        else {
            return;
        };
        phase.measured_ms = to_millis(Timestamp::now().since(start));
        let (offsets, nodes) = self.read_finished_nodes(start, milestone, &mut phase).await;
        let plan = self.plan.clone();
        let analyze = move || {
            let mut nodes = nodes;
            nodes.sort_by(|a, b| a.time_ms.total_cmp(&b.time_ms));
            phase.add_nodes(&plan, &nodes);
            phase
        };
        let Ok(mut phase) = tokio::task::spawn_blocking(analyze).await else { return };
        self.print(&phase.format_times());
        self.store_phase(start, &phase);
        let (leader, (loads, wall_offsets), performances) = tokio::join!(
            timeout(LEADER_TIMEOUT, self.find_leader()),
            self.read_loads(start, &phase, &offsets),
            timeout(REPLY_TIMEOUT, self.read_controller_counters()),
        );
        phase.add_loads(&self.plan, leader.ok().and_then(Result::ok), &loads);
        for (times, performance) in
            phase.controllers.iter_mut().zip(performances.unwrap_or_default())
        {
            let machine = self.plan.placement.locate_controller(times.controller);
            let Some((performance, offset_us)) = performance.zip(wall_offsets.get(&machine)) else {
                continue;
            };
            for entry in
                performance.stages.iter().filter(|it| Some(it.change_id) == phase.change_id)
            {
                let time_ms = (entry.unix_us as i64 + offset_us - start.0) as f64 / 1e3;
                times.stages_ms.entry(entry.stage.to_string()).or_insert(time_ms);
            }
        }
        phase.format_details().iter().for_each(|line| self.print(line));
        self.store_phase(start, &phase);
        if let Err(error) = self.append_phase(&phase) {
            self.print(&format!("cannot write phases.jsonl: {error:#}"));
        }
    }

    /// A measurement of the open phase can finish after the final one, which it must not replace.
    fn store_phase(&self, start: Timestamp, phase: &Phase) {
        let mut measured = self.phases.measured.lock();
        if measured.get(&start).is_none_or(|stored| stored.measured_ms <= phase.measured_ms) {
            measured.insert(start, phase.clone());
        }
    }

    fn append_phase(&self, phase: &Phase) -> Result<()> {
        let path = self.local.output_directory.join("phases.jsonl");
        let mut file = std::fs::File::options().create(true).append(true).open(path)?;
        Ok(file.write_all((serde_json::to_string(phase)? + "\n").as_bytes())?)
    }

    /// Also returns the clock offset of each machine that has answered. It is measured for each phase,
    /// because the drift of a whole run can be a tenth of a rule change.
    async fn read_finished_nodes(
        &self,
        start: Timestamp,
        milestone: Milestone,
        phase: &mut Phase,
    ) -> (BTreeMap<usize, i64>, Vec<FinishedNode>) {
        let read_machine = async |machine: usize| {
            let MachineReply::Tally(tally) =
                self.machines.call(machine, &MachineRequest::ListFinishes(milestone)).await?
            else {
                bail!("machine {machine} returned no finish times");
            };
            Ok((tally.finishes, measure_offset(&self.machines, machine).await?.1))
        };
        let machines = 0..self.plan.placement.machine_count;
        let reads = Vec::from_iter(machines.map(|it| timeout(REPLY_TIMEOUT, read_machine(it))));
        let (mut offsets, mut nodes) = (BTreeMap::new(), Vec::new());
        for (machine, result) in join_all(reads).await.into_iter().enumerate() {
            let Ok(Ok((finishes, bounds))) = result else {
                phase.silent_machines.push(machine);
                continue;
            };
            let (offset_us, error) = (bounds.get_midpoint(), bounds.get_width() / 2);
            offsets.insert(machine, offset_us);
            phase.clock_error_ms = phase.clock_error_ms.max(to_millis(error));
            let local_start = Timestamp(start.0 - offset_us);
            let convert = |finish: NodeFinish| FinishedNode {
                time_ms: to_millis(finish.time.since(local_start)),
                has_new_session: finish.connected_at > local_start,
                finish,
            };
            // An earlier time is that of an earlier switch of keys or addresses.
            let finishes = finishes.into_iter().filter(|it| it.time + error >= local_start);
            nodes.extend(finishes.map(convert));
        }
        (offsets, nodes)
    }

    /// Also returns for each machine what converts its Unix microseconds to the coordinator's clock.
    async fn read_loads(
        &self,
        start: Timestamp,
        phase: &Phase,
        offsets: &BTreeMap<usize, i64>,
    ) -> (Loads, BTreeMap<usize, i64>) {
        let p90_ms = phase.nodes.map_or(phase.measured_ms, |it| it.p90_ms);
        let end_ms =
            phase.nodes.filter(|_| phase.has_ended).map_or(phase.measured_ms, |it| it.last_ms);
        let read_machine = async |machine: usize, offset_us: i64| {
            let times =
                [0.0, p90_ms, end_ms].map(|ms| Timestamp(start.0 - offset_us + (ms * 1e3) as i64));
            let request = MachineRequest::ReadSamples(times.into());
            (machine, timeout(REPLY_TIMEOUT, self.machines.call(machine, &request)).await)
        };
        let reads = Vec::from_iter(offsets.iter().map(|(&it, &offset)| read_machine(it, offset)));
        let (mut loads, mut wall_offsets) = (Loads::default(), BTreeMap::new());
        for (machine, reply) in join_all(reads).await {
            let Ok(Ok(MachineReply::Samples { samples, wall_offset_us })) = reply else { continue };
            wall_offsets.insert(machine, wall_offset_us + offsets[&machine]);
            let [first, p90, last] = &samples[..] else { continue };
            for (by_machine, from, to) in [
                (&mut loads.until_p90, first, p90),
                (&mut loads.after_p90, p90, last),
                (&mut loads.overall, first, last),
            ] {
                by_machine.extend(from.compute_load(to).map(|load| (machine, load)));
            }
        }
        (loads, wall_offsets)
    }
}
