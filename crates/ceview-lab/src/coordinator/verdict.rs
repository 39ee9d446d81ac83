//! Declares the load that a run must have reached, and turns its histories into the report.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use ceview_checker::{
    Clocks, Event, History, Promise, Report, RunDeclaration, Violation, check_history,
};

use super::Coordinator;
use super::changes::SubmittedChange;
use crate::plan::{Flow, Plan, count_hub_pairs, list_pairs, list_steps};
use crate::scenario::{FaultKind, Protocol, Scenario, Settings};

/// The share of the scheduled probes that the hosts must have sent.
const MIN_SENT_FRACTION: f64 = 0.9;
const DAY: Duration = Duration::from_secs(24 * 3600);
const DEFAULT_OFFLINE_DEADLINE: Duration = DAY;
const DEFAULT_STEP_TIMEOUT: Duration = Duration::from_secs(2);
/// A shorter warm-up has too few heartbeats to extrapolate to a day.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(60);

/// What a finished run leaves to judge.
pub struct Recording {
    pub paths: Vec<PathBuf>,
    pub clocks: Clocks,
    pub changes: Vec<SubmittedChange>,
    /// Expectations that were not met, and parts of the timeline that did not happen.
    pub failures: Vec<String>,
}

impl Recording {
    pub fn judge(self) -> Result<Report> {
        let mut report = check_history(&History::load(&self.paths, &self.clocks)?);
        for change in &self.changes {
            if let Some((fault, added_ms)) =
                change.interrupted_by.as_ref().zip(self.estimate_added_time(&report, change))
            {
                let value = report.measurements.entry(format!("{fault}.added_ms")).or_default();
                *value = value.max(added_ms);
            }
        }
        let late_changes =
            Vec::from_iter(self.changes.iter().filter_map(|it| check_applied_time(&report, it)));
        for message in self.failures.into_iter().chain(late_changes) {
            report.violation_count += 1;
            *report.violation_counts.entry(Promise::Run).or_default() += 1;
            report.violations.push(Violation { promise: Promise::Run, message });
        }
        Ok(report)
    }

    /// Compares `change` with the median of the undisturbed changes of the same kind and audience.
    fn estimate_added_time(&self, report: &Report, change: &SubmittedChange) -> Option<f64> {
        let find_result =
            |change: &SubmittedChange| report.changes.iter().find(|result| result.id == change.id);
        let result = find_result(change)?;
        let undisturbed = self
            .changes
            .iter()
            .filter(|other| other.interrupted_by.is_none())
            .filter_map(find_result);
        let is_similar = |other: &&ceview_checker::ChangeReport| {
            other.kind == result.kind
                && other.audience_count.abs_diff(result.audience_count) <= result.audience_count / 2
        };
        let mut times =
            Vec::from_iter(undisturbed.filter(is_similar).filter_map(|other| other.enforced_ms));
        times.sort_by(f64::total_cmp);
        Some(result.enforced_ms? - times.get(times.len() / 2)?)
    }
}

/// Returns the failure if a node of the audience missed the `applied_within` of `change`.
fn check_applied_time(report: &Report, change: &SubmittedChange) -> Option<String> {
    let (limit, SubmittedChange { id, name, .. }) = (change.applied_within?, change);
    let result = report.changes.iter().find(|result| result.id == *id);
    let actual = match result.and_then(|result| result.node_max_ms) {
        Some(time_ms) if time_ms <= limit.as_secs_f64() * 1e3 => return None,
        Some(time_ms) => format!("its last node took {time_ms:.1} ms"),
        None => "no node applied it".into(),
    };
    Some(format!("{name}: change {id} has applied_within={limit:?}, but {actual}"))
}

impl Coordinator {
    /// `awaited_flows` worked at the start, and `duration` is the time since then.
    pub(super) fn declare_run(&self, awaited_flows: &[Flow], duration: Duration) -> Result<()> {
        let (plan, scenario) = (&*self.plan, &self.plan.scenario);
        let stopped_nodes = select_faulty_nodes(plan, |kind| {
            matches!(
                kind,
                FaultKind::Kill | FaultKind::Stop | FaultKind::Pause | FaultKind::External
            )
        })?;
        let scheduled_flows = plan
            .flows
            .iter()
            .filter(|flow| flow.protocol == Protocol::Udp && !stopped_nodes.contains(&flow.source));
        let scheduled_count: f64 =
            scheduled_flows.map(|flow| duration.div_duration_f64(flow.interval).floor()).sum();
        let faulty_nodes = select_faulty_nodes(plan, |kind| kind != FaultKind::HostileProxy)?;
        let mut tunnels = list_pairs(awaited_flows.iter());
        self.record_measurement("hub_tunnel_count", count_hub_pairs(&tunnels) as f64);
        tunnels =
            list_pairs(awaited_flows.iter().filter(|flow| flow.interval * 2 <= scenario.warmup));
        tunnels.retain(|ends| !ends.iter().any(|end| faulty_nodes.contains(end)));
        let transitions = scenario
            .changes
            .iter()
            .filter(|change| !list_steps(&change.action).is_empty() && change.refused.is_none());
        // A relay, or a degraded link, disk or proxy, has no window, and whether a node churns is up to chance.
        let recorded_faults = scenario.faults.iter().filter(|fault| {
            fault.relays.is_none()
                && !matches!(
                    fault.kind,
                    FaultKind::Degrade
                        | FaultKind::SlowDisk
                        | FaultKind::HostileProxy
                        | FaultKind::Churn
                )
        });
        self.history.record(Event::Run(Box::new(RunDeclaration {
            name: self.options.name.clone(),
            seed: plan.seed,
            range: scenario.range,
            offline_deadline: find_shortest_lease(scenario),
            step_timeout: find_shortest_setting(scenario, "step_timeout", DEFAULT_STEP_TIMEOUT),
            recovery_timeout: scenario.recovery_timeout,
            has_automatic_rotation: scenario
                .iter_settings()
                .any(|settings| settings.contains_key("key_lifetime")),
            min_node_count: plan.fleet.nodes.len() as u64,
            min_tunnel_count: tunnels.len() as u64,
            min_sent_count: (scheduled_count * MIN_SENT_FRACTION) as u64,
            min_change_count: transitions.map(|change| change.repeat as u64).sum(),
            min_fault_count: recorded_faults.count() as u64,
        })));
        Ok(())
    }

    /// Takes each metered node's bytes during the warm-up, and during the timeline.
    pub(super) fn record_control_bytes(
        &self,
        (idle_counts, idle_duration): (Vec<u64>, Duration),
        mut counts: Vec<u64>,
    ) {
        counts.sort_unstable();
        let Some(&max) = counts.last() else { return };
        let median = counts[counts.len() / 2] as f64;
        self.record_measurement("metered_control_bytes_median", median);
        self.record_measurement("metered_control_bytes_max", max as f64);
        if idle_duration >= MIN_IDLE_DURATION && !idle_counts.is_empty() {
            let idle_mean = idle_counts.iter().sum::<u64>() as f64 / idle_counts.len() as f64;
            self.record_measurement(
                "metered_control_bytes_per_day",
                median + idle_mean * DAY.div_duration_f64(idle_duration),
            );
        }
    }

    /// `open_measurements` has a name for each node that did not finish that measurement.
    pub(super) fn record_open_measurements(&self, open_measurements: Vec<String>) {
        let mut counts = BTreeMap::<_, f64>::new();
        open_measurements.into_iter().for_each(|name| *counts.entry(name).or_default() += 1.0);
        counts.into_iter().for_each(|(name, count)| {
            self.record_measurement(format!("{name}.unfinished_node_count"), count)
        });
    }
}

fn select_faulty_nodes(
    plan: &Plan,
    is_selected: impl Fn(FaultKind) -> bool,
) -> Result<HashSet<u32>> {
    let mut nodes = HashSet::new();
    for (index, _) in
        plan.scenario.faults.iter().enumerate().filter(|(_, fault)| is_selected(fault.kind))
    {
        nodes.extend(plan.select_fault_nodes(index)?);
    }
    Ok(nodes)
}

/// Returns the shortest value that the setting `name` has at any time of the run.
fn find_shortest_setting(scenario: &Scenario, name: &str, default: Duration) -> Duration {
    let get_value = |settings: &Settings| parse_duration(settings.get(name)?);
    let initial = get_value(&scenario.settings).unwrap_or(default);
    scenario.iter_settings().filter_map(get_value).fold(initial, Duration::min)
}

fn find_shortest_lease(scenario: &Scenario) -> Duration {
    let default = find_shortest_setting(scenario, "offline_deadline", DEFAULT_OFFLINE_DEADLINE);
    let by_tag = scenario
        .iter_settings()
        .filter_map(|settings| settings.get("offline_deadline_by_tag")?.as_object());
    by_tag
        .flat_map(|by_tag| by_tag.values())
        .filter_map(parse_duration)
        .fold(default, Duration::min)
}

fn parse_duration(value: &serde_json::Value) -> Option<Duration> {
    ceview_api::parse_duration(value.as_str()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_default_counts_only_if_the_scenario_starts_with_it() {
        let test_cases = [
            ("", 2),
            ("settings.step_timeout = '60s'", 60),
            ("changes = [{ name = 'c', action.settings.step_timeout = '60s' }]", 2),
            ("changes = [{ name = 'c', action.settings.step_timeout = '1s' }]", 1),
        ];
        for (text, expected_seconds) in test_cases {
            let scenario = Scenario::parse(text).unwrap();
            let actual = find_shortest_setting(&scenario, "step_timeout", DEFAULT_STEP_TIMEOUT);
            assert_eq!(actual.as_secs(), expected_seconds, "text={text}");
        }
    }
}
