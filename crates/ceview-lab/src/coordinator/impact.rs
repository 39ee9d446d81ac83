//! Compares the connections that a dry run names with the scenario's flows that the change ends.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use tokio::time::Instant;

use super::Coordinator;
use super::operations::IntendedMesh;
use crate::scenario::PolicyEdit;

impl Coordinator {
    /// Makes a dry run of `edit`, and fails unless it names exactly the flows that the edit ends.
    pub(super) async fn check_impact(
        &self,
        mesh: &IntendedMesh,
        edit: &PolicyEdit,
        repetition: usize,
    ) -> Result<()> {
        // The first policy is applied before there is traffic.
        let Some(addresses) = self.initial_addresses.get() else { return Ok(()) };
        ensure!(edit.retag.is_empty(), "check_impact does not support retags");
        let mut draft = mesh.clone();
        let (operation, _) = draft.edit_policy(&self.plan, edit, repetition)?;

        let [before, after] =
            [mesh, &draft].map(|it| self.evaluate_policy(&it.grant_flags, addresses));
        let mut expected = BTreeMap::<_, BTreeSet<_>>::new();
        for flow in
            self.plan.flows.iter().filter(|it| before[it.id as usize] && !after[it.id as usize])
        {
            let service = format!("{:?}:{}", flow.protocol, flow.port).to_lowercase();
            let names =
                [flow.source, flow.destination].map(|it| &self.plan.fleet.get_node(it).name);
            expected.entry(service).or_default().insert(names);
        }

        let started_at = Instant::now();
        let preview = self.get_client().preview(&operation).await?.preview;
        let elapsed = started_at.elapsed();
        let impact = preview.and_then(|it| it.impact).context("the dry run has no impact")?;
        let mut pair_counts = BTreeMap::new();
        for group in &impact.groups {
            *pair_counts.entry(&group.service).or_default() += group.pair_count as usize;
            let is_expected =
                |names| expected.get(&group.service).is_some_and(|it| it.contains(&names));
            ensure!(
                group.examples.iter().all(|it| is_expected([&it.source, &it.destination])),
                "the dry run names a flow that the change does not end: {group:?}"
            );
        }
        let expected_counts = BTreeMap::from_iter(expected.iter().map(|(key, it)| (key, it.len())));
        ensure!(
            pair_counts == expected_counts,
            "the dry run names pair_counts={pair_counts:?}, and the change ends {expected_counts:?}; \
             it has unknown_pair_count={} and unheard_count={}",
            impact.unknown_pair_count,
            impact.unheard_nodes.total_count
        );
        self.print(&format!(
            "dry run named {pair_counts:?} after {elapsed:.1?}; {} nodes did not report",
            impact.unheard_nodes.total_count
        ));
        Ok(())
    }
}
