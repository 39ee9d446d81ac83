//! Prints what a slow or failed phase waits for. The logs of a large run are spread over many machines.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;

use super::Coordinator;
use crate::host::messages::Tally;
use crate::machine::messages::{MachineReply, MachineRequest};

/// The interval at which a phase that has not ended is diagnosed.
pub const DIAGNOSIS_INTERVAL: Duration = Duration::from_secs(60);
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_FINDING_COUNT: usize = 24;
const MAX_DESTINATION_COUNT: usize = 4;

/// Adds up the counts of equal keys, and returns the `max_count` largest.
fn list_most_frequent<Key: Ord>(counts: Vec<(Key, u64)>, max_count: usize) -> Vec<(Key, u64)> {
    let mut sums = BTreeMap::new();
    counts.into_iter().for_each(|(key, count)| *sums.entry(key).or_default() += count);
    let mut sums = Vec::from_iter(sums);
    sums.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    sums.truncate(max_count);
    sums
}

impl Coordinator {
    pub(super) async fn print_diagnosis(&self) {
        tokio::join!(self.measure_pending_phases(), self.print_controller_states());
        let (hosts, _) = tokio::join!(
            self.ask_machines(MachineRequest::DiagnoseNodes),
            self.print_machine_findings()
        );
        self.print_findings(hosts.findings);
        let destinations = list_most_frequent(hosts.flow_counts, MAX_DESTINATION_COUNT);
        for &(node, count) in &destinations {
            let (name, machine) =
                (&self.plan.fleet.get_node(node).name, self.plan.fleet.locations.get_machine(node));
            self.print(&format!("diagnosis: {count} x a flow awaits {name} on machine {machine}"));
        }
        if !destinations.is_empty() {
            let request =
                MachineRequest::DescribeNodes(destinations.iter().map(|it| it.0).collect());
            self.print_findings(self.ask_machines(request).await.findings);
        }
    }

    pub(super) async fn print_machine_findings(&self) {
        self.print_findings(self.ask_machines(MachineRequest::DiagnoseMachine).await.findings);
    }

    fn print_findings(&self, findings: Vec<(String, u64)>) {
        for (finding, count) in list_most_frequent(findings, MAX_FINDING_COUNT) {
            self.print(&format!("diagnosis: {count} x {finding}"));
        }
    }

    async fn print_controller_states(&self) {
        let Some((_, client)) = self.operator.get() else { return };
        let Ok(Ok(cluster)) = timeout(REPLY_TIMEOUT, client.get_cluster_status()).await else {
            return self.print("diagnosis: no controller answers");
        };
        let states = cluster.controllers.iter().map(|controller| {
            let index = controller.status.as_ref().map_or(0, |status| status.applied_index);
            format!("{} at {index}", controller.role)
        });
        self.print(&format!(
            "diagnosis: the controllers are {}",
            Vec::from_iter(states).join(", ")
        ));
        self.print_findings(cluster.warnings.into_iter().map(|warning| (warning, 1)).collect());
    }

    /// A machine that does not answer is a finding too.
    async fn ask_machines(&self, request: MachineRequest) -> Tally {
        let ask = async |machine: usize| {
            let cause = match timeout(REPLY_TIMEOUT, self.machines.call(machine, &request)).await {
                Ok(Ok(MachineReply::Tally(tally))) => return tally,
                Ok(Ok(reply)) => format!("answers with {reply:?}"),
                Ok(Err(error)) => format!("fails: {error:#}"),
                Err(_) => format!("does not answer within {REPLY_TIMEOUT:?}"),
            };
            Tally { findings: vec![(format!("machine {machine} {cause}"), 1)], ..Tally::default() }
        };
        let calls = Vec::from_iter((0..self.plan.placement.machine_count).map(ask));
        join_all(calls).await.into_iter().sum()
    }
}
