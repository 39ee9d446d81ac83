//! Adds the dedicated relays, and plays their faults.

use anyhow::Result;
use ceview_api::{Operation, RelayRequest, RelayState};
use futures::future::try_join_all;

use super::Coordinator;
use super::setup::POLL_INTERVAL;
use crate::machine::messages::{MachineRequest, RelayOperation};
use crate::scenario::{Fault, FaultKind};

fn format_name(index: usize) -> String {
    format!("relay-{index}")
}

impl Coordinator {
    pub(super) async fn start_relays(&self) -> Result<()> {
        try_join_all((0..self.plan.scenario.relays).map(|it| self.add_relay(it))).await.map(drop)
    }

    /// Records no fault window, because the loss of a relay excuses no gap.
    pub(super) async fn inject_relay_fault(&self, fault: &Fault, relays: &[usize]) -> Result<()> {
        try_join_all(relays.iter().map(|&it| self.start_relay_fault(it, fault.kind))).await?;
        if self.wait_for_fault_end(fault, &format!("relays {relays:?}")).await {
            try_join_all(relays.iter().map(|&it| self.end_relay_fault(it, fault.kind))).await?;
        }
        Ok(())
    }

    async fn start_relay_fault(&self, index: usize, kind: FaultKind) -> Result<()> {
        let operation = match kind {
            FaultKind::Remove => {
                self.get_client().submit(&Operation::RemoveRelay(format_name(index))).await?;
                RelayOperation::AwaitExit
            }
            FaultKind::Pause => RelayOperation::SetPaused(true),
            _ => RelayOperation::Stop { is_clean: kind == FaultKind::Stop },
        };
        self.operate_relay(index, operation).await
    }

    async fn end_relay_fault(&self, index: usize, kind: FaultKind) -> Result<()> {
        match kind {
            FaultKind::Remove => self.add_relay(index).await,
            FaultKind::Pause => self.operate_relay(index, RelayOperation::SetPaused(false)).await,
            _ => self.operate_relay(index, RelayOperation::Start { token: None }).await,
        }
    }

    async fn add_relay(&self, index: usize) -> Result<()> {
        let (client, name) = (self.get_client(), format_name(index));
        let address = self.network.get_relay_address(index).to_string();
        let created = client.add_relay(&RelayRequest { name: name.clone(), address }).await?;
        self.operate_relay(index, RelayOperation::Start { token: Some(created.token) }).await?;
        let is_live = |it: &ceview_api::Relay| it.name == name && it.state == RelayState::Live;
        while !client.list_relays().await?.relays.iter().any(is_live) {
            tokio::time::sleep(POLL_INTERVAL).await;
            // This fails if the process has exited.
            self.operate_relay(index, RelayOperation::SetPaused(false)).await?;
        }
        Ok(())
    }

    async fn operate_relay(&self, index: usize, operation: RelayOperation) -> Result<()> {
        let machine = self.plan.placement.locate_relay(index);
        self.machines.call(machine, &MachineRequest::Relay(index, operation)).await.map(drop)
    }
}
