//! Measures what each phase and change costs, and collects the stages of the changes.

use std::sync::Arc;
use std::time::Duration;

use ceview_api::{Client, Config, Performance};
use ceview_checker::{Cost, Event, Timestamp};
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use super::Coordinator;
use crate::host::messages::Usage;
use crate::machine::messages::MachineRequest;
use crate::scenario::Change;

/// A controller or host that takes longer than this, and `TIMEOUT_PER_NODE`, is left out.
const BASE_TIMEOUT: Duration = Duration::from_secs(1);
const TIMEOUT_PER_NODE: Duration = Duration::from_micros(40);
/// A reading delays the request, which only a change that pauses anyway can tolerate.
pub const MIN_MEASURED_PAUSE: Duration = Duration::from_millis(300);

/// The counters of a run at one time.
pub struct Reading {
    time: Instant,
    /// By controller.
    controllers: Vec<Option<Performance>>,
    hosts: Option<Usage>,
}

impl Coordinator {
    fn get_reading_timeout(&self) -> Duration {
        BASE_TIMEOUT + TIMEOUT_PER_NODE * self.plan.count_nodes() as u32
    }

    pub(super) async fn read_controller_counters(&self) -> Vec<Option<Performance>> {
        let limit = self.get_reading_timeout();
        let create_client = |address: &String| {
            let mut config = Config::clone(self.get_config());
            config.controllers = vec![address.clone()];
            Client::new(&config).ok().map(|client| client.with_timeout(limit))
        };
        let clients = (self.controller_clients)
            .get_or_init(|| self.get_config().controllers.iter().map(create_client).collect());
        let read_controller =
            async |client: &Option<Client>| client.as_ref()?.get_performance().await.ok();
        join_all(Vec::from_iter(clients.iter().map(read_controller))).await
    }

    pub(super) async fn read_counters(&self) -> Reading {
        let (time, limit) = (Instant::now(), self.get_reading_timeout());
        let (controllers, hosts) = tokio::join!(
            self.read_controller_counters(),
            timeout(limit, self.machines.call_hosts(&MachineRequest::ReadUsage))
        );
        Reading { time, controllers, hosts: hosts.ok().and_then(Result::ok).map(|it| it.usage) }
    }

    /// Records the cost since `start` as `name`, and returns the reading at its end.
    pub(super) async fn record_cost(&self, name: &str, start: &Reading) -> Reading {
        let end = self.read_counters().await;
        if let Some(cost) = self.compute_cost(name, start, &end) {
            // Such a run takes minutes, and reports no costs if its set-up fails.
            if self.plan.control_only.is_some() || self.plan.placement.machine_count > 1 {
                self.print(&format!("cost of {name}: {}", cost.summarize()));
            }
            self.history
                .record_at(Timestamp::now() - start.time.elapsed(), Event::Cost(cost.into()));
        }
        end
    }

    /// Returns `None` if a reading would disturb the timing of `change` or of a controller fault.
    pub(super) async fn start_change_cost(&self, change: &Change) -> Option<Reading> {
        let has_controller_faults =
            self.plan.scenario.faults.iter().any(|it| it.controllers.is_some());
        match change.pause >= MIN_MEASURED_PAUSE && !has_controller_faults {
            true => Some(self.read_counters().await),
            false => None,
        }
    }

    pub(super) fn finish_change_cost(self: &Arc<Self>, name: String, start: Reading) {
        let coordinator = self.clone();
        self.spawn_background(async move {
            coordinator.record_cost(&name, &start).await;
            Ok(())
        });
    }

    /// Records the stages and the peak memory from the last reading of the run.
    pub(super) fn record_final_counters(&self, reading: &Reading) {
        let offset_us = crate::machine::get_wall_offset_us();
        for entry in reading.controllers.iter().flatten().flat_map(|it| &it.stages) {
            let time = Timestamp(entry.unix_us as i64 + offset_us);
            let stage = entry.stage.to_string().into();
            self.history.record_at(time, Event::Stage { change: entry.change_id, stage });
        }
        let Some(usage) = &reading.hosts else { return };
        let agent_bytes =
            usage.agents.peak_memory_bytes as f64 / self.plan.fleet.nodes.len() as f64;
        self.record_measurement("agent.memory_bytes_per_node", agent_bytes);
        let Some(control_only) = &self.plan.control_only else { return };
        let node_count = control_only.fleet.nodes.len() as f64;
        for (name, value) in [
            ("memory_bytes_per_node", usage.control_only.peak_memory_bytes as f64 / node_count),
            ("late_answer_count", usage.late_answer_count as f64),
            ("lost_session_count", usage.lost_session_count as f64),
        ] {
            self.record_measurement(format!("control_only.{name}"), value);
        }
    }

    /// Returns `None` without a reading of the hosts, or of any controller that has kept running.
    fn compute_cost(&self, name: &str, start: &Reading, end: &Reading) -> Option<Cost> {
        let pairs = start.controllers.iter().zip(&end.controllers);
        let pairs = pairs.filter_map(|(start, end)| start.as_ref().zip(end.as_ref()));
        let pairs =
            Vec::from_iter(pairs.filter(|(start, end)| start.cpu_time_us <= end.cpu_time_us));
        let iter_increases = |get: fn(&Performance) -> u64| {
            pairs.iter().map(move |(start, end)| get(end).saturating_sub(get(start)))
        };
        let (first, last) = start.hosts.as_ref().zip(end.hosts.as_ref())?;
        let get_increase = |get: fn(&Usage) -> u64| get(last).saturating_sub(get(first)) as f64;
        let longest_us =
            pairs.iter().filter_map(|(start, end)| end.find_longest_apply_us(start.entry_count));
        let (node_count, agent_count) =
            (self.plan.count_nodes() as f64, self.plan.fleet.nodes.len() as f64);
        let control_only_us =
            self.plan.control_only.as_ref().map(|_| get_increase(|it| it.control_only.cpu_time_us));
        Some(Cost {
            name: name.into(),
            duration_ms: (end.time - start.time).as_secs_f64() * 1e3,
            entry_count: iter_increases(|it| it.entry_count).max()?,
            longest_apply_ms: longest_us.max().unwrap_or(0) as f64 / 1e3,
            log_bytes_per_node: iter_increases(|it| it.log_byte_count).max()? as f64 / node_count,
            apply_us_per_node: iter_increases(|it| it.apply_time_us).max()? as f64 / node_count,
            packets_per_node: get_increase(|it| it.traffic.segment_count) / node_count,
            bytes_per_node: get_increase(|it| it.traffic.byte_count) / node_count,
            controller_cpu_us_per_node: iter_increases(|it| it.cpu_time_us).sum::<u64>() as f64
                / node_count,
            agent_cpu_us_per_node: get_increase(|it| it.agents.cpu_time_us) / agent_count,
            control_only_cpu_us_per_node: control_only_us.map(|it| it / (node_count - agent_count)),
            control_only_cpu_us_per_message: control_only_us
                .map(|time_us| time_us / get_increase(|it| it.message_count).max(1.0)),
        })
    }
}
