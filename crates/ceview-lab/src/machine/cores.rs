//! Divides a machine's cores between its controllers and its hosts.

use std::collections::BTreeMap;

use anyhow::Result;

use crate::plan::Plan;
use crate::process;

pub struct CoreAssignment {
    pub by_controller: BTreeMap<usize, Vec<usize>>,
    pub host_cores: Vec<usize>,
}

impl CoreAssignment {
    /// Returns `None` without `controller_cores`. Processes share cores only if there are too few.
    pub fn compute(plan: &Plan, machine: usize) -> Result<Option<Self>> {
        let Some(core_count) = plan.scenario.controller_cores else { return Ok(None) };
        let (cores, placement) = (process::list_cores()?, plan.placement);
        let mut next_cores = cores.iter().copied().cycle();
        let by_controller: BTreeMap<_, _> = (0..placement.controller_count)
            .filter(|&controller| placement.locate_controller(controller) == machine)
            .map(|controller| (controller, next_cores.by_ref().take(core_count.get()).collect()))
            .collect();
        let unused = cores.get(by_controller.len() * core_count.get()..);
        let host_cores = unused.filter(|unused| !unused.is_empty()).unwrap_or(&cores).to_vec();
        Ok(Some(Self { by_controller, host_cores }))
    }
}
