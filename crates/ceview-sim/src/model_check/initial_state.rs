//! The state from which a search starts.

use anyhow::{Result, ensure};
use ceview_model::InstanceId;
use ceview_model::control::PeerTarget;
use ceview_node::StoredNode;

use super::agent::Agent;
use super::state::{Controller, Shared, State};
use super::{Configuration, Step};
use crate::policy::format_name;
use crate::{Operation, RuleChange};

impl State {
    /// Returns the state in which every node is enrolled, peered and current.
    pub fn set_up(configuration: &Configuration) -> Result<Self> {
        let start_agent =
            |slot| Agent::start(slot, InstanceId(1), 0, StoredNode::default(), 0).map(Shared::new);
        let mut state = Self {
            controller: Shared::new(Controller::default()),
            agents: (0..configuration.node_count).map(start_agent).collect::<Result<_>>()?,
            backups: Shared::new(Vec::new()),
            controller_backup: None,
            now_ms: 0,
            has_lost_keys: false,
            has_failed_write: false,
            clock_id: 1,
            has_wall_clock: configuration.has_wall_clock,
            operation_count: 0,
            budget: configuration.budget,
            stalled: None,
        };
        let mut keys = 1000..;
        for operation in Operation::list_setup(&configuration.settings) {
            ensure!(
                state.operate(configuration, &operation, keys.next().unwrap_or(0))?,
                "{operation:?} was refused"
            );
        }
        (0..configuration.node_count).try_for_each(|slot| state.connect(slot))?;
        let policy = Operation::ChangeRules(RuleChange::from_grants(configuration.grants.clone()));
        ensure!(state.operate(configuration, &policy, 2000)?, "the first policy was refused");
        for &(slot, peer) in configuration.peerings.iter().filter(|_| configuration.is_peered) {
            state.agents[slot]
                .get_mut()
                .client
                .request_peering(PeerTarget::Name(format_name(peer)));
        }
        for (operation, key) in configuration.prelude.iter().zip(3000..) {
            state.operate(configuration, operation, key)?;
        }
        let is_routine = |step: &Step| matches!(step, Step::Receive(_) | Step::Report(_));
        while let Some(step) = state.list_steps(configuration).into_iter().find(is_routine) {
            state.take_step(configuration, step)?;
        }
        if configuration.has_initial_backup {
            state.controller_backup = Some(state.controller.clone());
        }
        state.backups = Shared::new(state.agents.iter().map(|agent| agent.disk.clone()).collect());
        Ok(state)
    }
}
