//! Takes a backup, and later replaces the cluster with it as the runbook says.

use anyhow::{Context, Result, ensure};
use ceview_api::{ChangeFilter, ChangeState, Operation};
use ceview_checker::Event;
use futures::future::try_join_all;

use super::Coordinator;
use super::changes::SubmittedChange;
use super::operations::IntendedMesh;
use crate::machine::messages::ControllerOperation;

/// What the backup holds.
pub struct Backup {
    mesh: IntendedMesh,
    last_change: u64,
}

impl Coordinator {
    pub(super) async fn take_backup(&self) -> Result<()> {
        // The lock keeps changes out from the listing to the end of the backup.
        let mesh = self.mesh.lock().await;
        let newest = self.get_client().list_changes(&ChangeFilter::default(), 1).await?;
        self.operate_controller(0, ControllerOperation::WriteBackup(self.get_config().clone()))
            .await?;
        let last_change = newest.first().map_or(0, |change| change.id);
        *self.backup.lock() = Some(Backup { mesh: mesh.clone(), last_change });
        Ok(())
    }

    /// Every controller must be stopped.
    pub(super) async fn restore_backup(&self) -> Result<()> {
        let backup = self.backup.lock().take().context("no backup has been taken")?;
        let is_open = |change: &SubmittedChange| change.state < ChangeState::Complete;
        ensure!(
            !self.changes.lock().iter().any(is_open),
            "the checker cannot judge a restore while a change is open"
        );
        self.history.record(Event::Restored { last_kept_change: backup.last_change });
        self.changes.lock().retain(|change| change.id <= backup.last_change);
        self.controller_faults.lock().member_ids.clear();
        let controllers = 0..self.plan.placement.controller_count;
        for controller in controllers.clone() {
            self.operate_controller(controller, ControllerOperation::EraseDisk).await?;
        }
        self.operate_controller(0, ControllerOperation::RestoreBackup).await?;
        self.operate_controller(0, ControllerOperation::Start).await?;
        try_join_all(controllers.skip(1).map(|index| self.add_controller(index, None))).await?;
        // Every node enrolls before the backup is taken.
        let confirmation = Operation::ConfirmDown("nodes~lost".into());
        self.get_client().submit(&confirmation).await?;
        *self.mesh.lock().await = backup.mesh;
        Ok(())
    }
}
